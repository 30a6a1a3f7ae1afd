package io.chainfs.gateway.s3;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failure with S3's error code. */
final class S3Exception extends ChainFsException {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(S3Exception.class);

  private final S3Error error;

  S3Exception(S3Error error, String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
    this.error = error;
  }

  /** Clients retry a status of 500 or more, which is also that of every unknown outcome. */
  static S3Exception convertException(Throwable failure) {
    Throwable cause = failure.getCause();
    if (failure instanceof CompletionException && cause != null) {
      return convertException(cause);
    }
    if (failure instanceof S3Exception exception) {
      return exception;
    }
    return new S3Exception(selectError(failure), String.valueOf(failure.getMessage()));
  }

  S3Error getError() {
    return error;
  }

  XmlWriter createDocument() {
    // XML cannot hold most control characters, and the client must be able to read the code.
    String message = String.valueOf(getMessage()).replaceAll("[\\p{Cntrl}\\x{FFFE}\\x{FFFF}]", "?");
    return new XmlWriter("Error").addElement("Code", error.code).addElement("Message", message);
  }

  private static S3Error selectError(Throwable failure) {
    if (failure instanceof ChainFsException exception) {
      return switch (exception.getCode()) {
        case INVALID_ARGUMENT, LIMIT_EXCEEDED -> S3Error.INVALID_ARGUMENT;
        case PERMISSION_DENIED -> S3Error.ACCESS_DENIED;
        case FILE_NOT_FOUND -> S3Error.NO_SUCH_KEY;
        case UPLOAD_NOT_FOUND -> S3Error.NO_SUCH_UPLOAD;
        case FILE_ALREADY_EXISTS, NOT_A_DIRECTORY, IS_A_DIRECTORY, LEASE_HELD ->
            S3Error.OPERATION_ABORTED;
        case DIRECTORY_NOT_EMPTY -> S3Error.BUCKET_NOT_EMPTY;
        case PRECONDITION_FAILED -> S3Error.PRECONDITION_FAILED;
        case QUOTA_EXCEEDED -> S3Error.QUOTA_EXCEEDED;
        case OVERLOADED -> S3Error.SLOW_DOWN;
        case UNSUPPORTED_VERSION -> S3Error.NOT_IMPLEMENTED;
        case INTERNAL -> S3Error.INTERNAL_ERROR;
        default -> S3Error.SERVICE_UNAVAILABLE;
      };
    }
    if (failure instanceof IOException || failure instanceof TimeoutException) {
      return S3Error.SERVICE_UNAVAILABLE;
    }
    LOG.error("An S3 request failed unexpectedly", failure);
    return S3Error.INTERNAL_ERROR;
  }
}
