package io.chainfs.metadata.log.ratis;

import java.nio.ByteBuffer;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** An entry that may be appended only in {@code term}. */
record Proposal(long term, ByteString content) implements Message {
  static Proposal create(long term, ByteBuffer entry) {
    return new Proposal(term, ByteString.copyFrom(entry));
  }

  @Override
  public ByteString getContent() {
    return content;
  }
}
