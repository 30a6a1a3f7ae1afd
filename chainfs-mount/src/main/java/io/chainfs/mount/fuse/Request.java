package io.chainfs.mount.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * One request of the kernel.
 *
 * @param id identifies the request in its reply
 * @param body the arguments, in native byte order. They are valid until the handler returns.
 */
public record Request(Opcode opcode, long id, long nodeId, ByteBuffer body) {
  /** The size of {@code fuse_in_header}. */
  private static final int HEADER_SIZE = 40;

  static Request parse(ByteBuffer message) {
    return new Request(
        Opcode.fromNumber(message.getInt(4)),
        message.getLong(8),
        message.getLong(16),
        message.slice(HEADER_SIZE, message.getInt(0) - HEADER_SIZE).order(message.order()));
  }

  /** Decodes the name at {@code offset} of the body, and positions the body after it. */
  public String readName(int offset) throws ErrnoException {
    int endOffset = offset;
    while (body.get(endOffset) != 0) {
      endOffset++;
    }
    body.position(endOffset + 1);
    try {
      // With replacement characters, different names would select the same file.
      return UTF_8.newDecoder().decode(body.slice(offset, endOffset - offset)).toString();
    } catch (CharacterCodingException e) {
      throw new ErrnoException(Errno.EILSEQ, "the name is not valid UTF-8");
    }
  }
}
