package io.chainfs.gateway.support;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.EOFException;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failure as a WebHDFS {@code RemoteException}, with the ChainFS error code in addition. */
public record RemoteError(int status, ErrorCode code, String json) {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteError.class);

  public static RemoteError convertException(Throwable error) {
    Throwable cause = error.getCause();
    if (error instanceof CompletionException && cause != null) {
      return convertException(cause);
    }
    ErrorCode code = selectCode(error);
    String className = selectClassName(code);
    int status = selectStatus(code);
    if (error instanceof UnsupportedOperationException) {
      className = error.getClass().getName();
    } else if (error instanceof EOFException) {
      // After an EOFException, Hadoop's client can report an early EOF for valid offsets too.
      className = IOException.class.getName();
      status = HttpStatus.FORBIDDEN_403;
    } else if (error instanceof UnknownOutcomeException) {
      status = HttpStatus.INTERNAL_SERVER_ERROR_500;
    }
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.putObject("RemoteException")
        .put("exception", className.substring(className.lastIndexOf('.') + 1))
        .put("javaClassName", className)
        .put("message", formatMessage(code, String.valueOf(error.getMessage())))
        .put("code", code.name());
    return new RemoteError(status, code, body.toString());
  }

  /** Converts an error that the HTTP server has raised itself. */
  public static ChainFsException convertStatus(int status, String message) {
    ErrorCode code =
        switch (status) {
          case HttpStatus.URI_TOO_LONG_414, HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431 ->
              ErrorCode.LIMIT_EXCEEDED;
          case HttpStatus.TOO_MANY_REQUESTS_429 -> ErrorCode.OVERLOADED;
          case HttpStatus.SERVICE_UNAVAILABLE_503 -> ErrorCode.UNAVAILABLE;
          case HttpStatus.INTERNAL_SERVER_ERROR_500 -> ErrorCode.INTERNAL;
          default -> ErrorCode.INVALID_ARGUMENT;
        };
    return new ChainFsException(code, message);
  }

  public void sendResponse(Response response, Callback callback) {
    response.setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, Exchange.JSON_TYPE);
    Content.Sink.write(response, true, json, callback);
  }

  /** Clients recognize an absent path by the words of HDFS. */
  private static String formatMessage(ErrorCode code, String message) {
    return code == ErrorCode.FILE_NOT_FOUND
        ? message.replaceFirst("^no such file( or directory)?", "File does not exist")
        : message;
  }

  static ErrorCode selectCode(Throwable error) {
    if (error instanceof ChainFsException exception) {
      return exception.getCode();
    }
    if (error instanceof IllegalArgumentException
        || error instanceof UnsupportedOperationException
        || error instanceof EOFException
        || error instanceof HttpException) {
      return ErrorCode.INVALID_ARGUMENT;
    }
    if (error instanceof IOException || error instanceof TimeoutException) {
      return ErrorCode.UNAVAILABLE;
    }
    LOG.error("A request failed unexpectedly", error);
    return ErrorCode.INTERNAL;
  }

  /** Some clients take any status that WebHDFS does not specify, such as 503, for success. */
  private static int selectStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED -> HttpStatus.BAD_REQUEST_400;
      case FILE_NOT_FOUND, IS_A_DIRECTORY -> HttpStatus.NOT_FOUND_404;
      case INTERNAL -> HttpStatus.INTERNAL_SERVER_ERROR_500;
      default -> HttpStatus.FORBIDDEN_403;
    };
  }

  /** Hadoop's client throws an instance of this class. */
  private static String selectClassName(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> "java.lang.IllegalArgumentException";
      case FILE_NOT_FOUND, IS_A_DIRECTORY -> "java.io.FileNotFoundException";
      case PERMISSION_DENIED -> "org.apache.hadoop.security.AccessControlException";
      case FILE_ALREADY_EXISTS -> "org.apache.hadoop.fs.FileAlreadyExistsException";
      case NOT_A_DIRECTORY -> "org.apache.hadoop.fs.ParentNotDirectoryException";
      case DIRECTORY_NOT_EMPTY -> "org.apache.hadoop.fs.PathIsNotEmptyDirectoryException";
      case QUOTA_EXCEEDED -> "org.apache.hadoop.hdfs.protocol.QuotaExceededException";
      case LEASE_HELD -> "org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException";
      default -> "java.io.IOException";
    };
  }
}
