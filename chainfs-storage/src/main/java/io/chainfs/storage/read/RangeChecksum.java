package io.chainfs.storage.read;

import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.message.ChecksumReplicaResponse;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReadReplicaResponse;
import io.chainfs.transport.rpc.RpcReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.zip.CRC32;

/** Reduces the verified chunks of a read to the checksum of exactly the requested range. */
final class RangeChecksum {
  private RangeChecksum() {}

  /** Releases the attachment of {@code chunks}. */
  static RpcReply<ChecksumReplicaResponse> createReply(
      ReadReplicaRequest request, RpcReply<ReadReplicaResponse> chunks) {
    ByteBuf data = chunks.attachment();
    try {
      int index = (int) (request.getOffset() - chunks.message().getOffset());
      int endIndex = index + request.getLength();
      CRC32 crc32 = new CRC32();
      Checksums.update(crc32, data, data.readerIndex() + index, request.getLength());
      int checksum = 0;
      while (index < endIndex) {
        int length =
            Math.min(Checksums.CHUNK_BYTES - index % Checksums.CHUNK_BYTES, endIndex - index);
        int chunkChecksum =
            length == Checksums.CHUNK_BYTES
                ? chunks.message().getChecksums(index / Checksums.CHUNK_BYTES)
                : Checksums.compute(data, data.readerIndex() + index, length);
        checksum = Checksums.concatenate(checksum, chunkChecksum, length);
        index += length;
      }
      return new RpcReply<>(
          ChecksumReplicaResponse.newBuilder()
              .setChecksum(checksum)
              .setCrc32((int) crc32.getValue())
              .build(),
          Unpooled.EMPTY_BUFFER);
    } finally {
      data.release();
    }
  }
}
