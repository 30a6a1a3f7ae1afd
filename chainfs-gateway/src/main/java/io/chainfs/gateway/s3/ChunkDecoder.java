package io.chainfs.gateway.s3;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the {@code aws-chunked} encoding, and verifies its signatures. It buffers only one line,
 * so it returns a chunk's bytes before their signature is verified.
 */
final class ChunkDecoder {
  private static final int MAX_LINE_BYTES = 256;
  private static final int MAX_TRAILER_COUNT = 8;
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
  private static final Pattern CHUNK_HEADER =
      Pattern.compile("(\\p{XDigit}{1,15})(?:;chunk-signature=(\\p{XDigit}{64}))?");

  private enum State {
    HEADER,
    DATA,
    DATA_END,
    TRAILERS
  }

  private final Signature.@Nullable Chain signatures;
  private final MessageDigest chunkHash = ChecksumAlgorithm.SHA256.createDigest();
  private final StringBuilder line = new StringBuilder();
  private final Map<String, String> trailers = new TreeMap<>();
  private State state = State.HEADER;
  private long remainingBytes;
  private String chunkSignature = "";
  private int trailerLineCount;

  /** {@code signatures} is null for unsigned chunks. */
  ChunkDecoder(Signature.@Nullable Chain signatures) {
    this.signatures = signatures;
  }

  /** Consumes {@code input}, and returns the slices of it that are content. */
  List<ByteBuffer> decodeBytes(ByteBuffer input) throws S3Exception {
    List<ByteBuffer> slices = new ArrayList<>();
    while (input.hasRemaining()) {
      if (state == State.DATA) {
        slices.add(readData(input));
      } else if (readLine(input)) {
        acceptLine(line.toString());
        line.setLength(0);
      }
    }
    return slices;
  }

  /** Returns the verified trailers by lowercase name, once the input has ended. */
  Map<String, String> finishBody() throws S3Exception {
    if (state != State.TRAILERS || !line.isEmpty()) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "the aws-chunked body ends before its last chunk");
    }
    String signature = trailers.remove(TRAILER_SIGNATURE);
    if (signatures != null && (signature != null || !trailers.isEmpty())) {
      StringBuilder text = new StringBuilder();
      trailers.forEach((name, value) -> text.append(name).append(':').append(value).append('\n'));
      signatures.verifyTrailer(text.toString(), requireNonNullElse(signature, ""));
    }
    return trailers;
  }

  private ByteBuffer readData(ByteBuffer input) {
    int byteCount = (int) Math.min(remainingBytes, input.remaining());
    ByteBuffer slice = input.slice(input.position(), byteCount);
    input.position(input.position() + byteCount);
    if (signatures != null) {
      chunkHash.update(slice.duplicate());
    }
    remainingBytes -= byteCount;
    state = remainingBytes == 0 ? State.DATA_END : State.DATA;
    return slice;
  }

  /** Returns whether the line is complete. Some clients end a trailer without a carriage return. */
  private boolean readLine(ByteBuffer input) throws S3Exception {
    while (input.hasRemaining()) {
      char character = (char) Byte.toUnsignedInt(input.get());
      if (character == '\n') {
        if (!line.isEmpty() && line.charAt(line.length() - 1) == '\r') {
          line.setLength(line.length() - 1);
        } else if (state != State.TRAILERS) {
          throw createSyntaxError("a line does not end with CRLF");
        }
        return true;
      }
      if (line.append(character).length() > MAX_LINE_BYTES) {
        throw createSyntaxError("a line exceeds " + MAX_LINE_BYTES + " bytes");
      }
    }
    return false;
  }

  private void acceptLine(String text) throws S3Exception {
    if (state == State.TRAILERS) {
      acceptTrailer(text);
    } else if (state == State.HEADER) {
      Matcher header = CHUNK_HEADER.matcher(text);
      if (!header.matches() || (header.group(2) == null) != (signatures == null)) {
        throw createSyntaxError("a chunk header does not fit x-amz-content-sha256");
      }
      remainingBytes = Long.parseLong(header.group(1), 16);
      chunkSignature = requireNonNullElse(header.group(2), "");
      state = remainingBytes == 0 ? finishChunk(State.TRAILERS) : State.DATA;
    } else if (text.isEmpty()) {
      state = finishChunk(State.HEADER);
    } else {
      throw createSyntaxError("a chunk is longer than its header says");
    }
  }

  private State finishChunk(State nextState) throws S3Exception {
    if (signatures != null) {
      signatures.verifyChunk(chunkHash.digest(), chunkSignature);
    }
    return nextState;
  }

  private void acceptTrailer(String text) throws S3Exception {
    String[] parts = text.split(":", 2);
    if (++trailerLineCount > 2 * MAX_TRAILER_COUNT
        || (!text.isEmpty()
            && (parts.length < 2
                || trailers.put(parts[0].toLowerCase(Locale.ROOT), parts[1].trim()) != null))) {
      throw createSyntaxError("the trailers are malformed, repeated or too many");
    }
  }

  private static S3Exception createSyntaxError(String reason) {
    return S3Error.INVALID_REQUEST.createException("invalid aws-chunked body: " + reason);
  }
}
