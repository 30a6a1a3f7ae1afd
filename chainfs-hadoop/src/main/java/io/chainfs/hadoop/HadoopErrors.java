package io.chainfs.hadoop;

import io.chainfs.protocol.ChainFsException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.apache.hadoop.fs.ClusterStorageCapacityExceededException;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.security.AccessControlException;

/**
 * Converts errors to the exception types, and message prefixes, that Hadoop's contract requires.
 */
final class HadoopErrors {
  static final String NOT_A_FILE = "Path is not a file: ";

  interface Call<T> {
    T call() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }

  private HadoopErrors() {}

  static <T> T call(Call<T> call) throws IOException {
    try {
      return call.call();
    } catch (ChainFsException e) {
      throw translateError(e);
    }
  }

  static void run(Action action) throws IOException {
    try {
      action.run();
    } catch (ChainFsException e) {
      throw translateError(e);
    }
  }

  static Throwable translateFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return cause instanceof ChainFsException coded ? translateError(coded) : error;
  }

  static IOException translateError(ChainFsException error) {
    String message = error.toResponse().getMessage();
    IOException translated =
        switch (error.getCode()) {
          case FILE_NOT_FOUND -> new FileNotFoundException("File does not exist: " + message);
          case IS_A_DIRECTORY -> new FileNotFoundException(NOT_A_FILE + message);
          case FILE_ALREADY_EXISTS -> new FileAlreadyExistsException(message);
          case NOT_A_DIRECTORY -> new ParentNotDirectoryException(message);
          case DIRECTORY_NOT_EMPTY -> new PathIsNotEmptyDirectoryException(message);
          case PERMISSION_DENIED -> new AccessControlException(message);
          case QUOTA_EXCEEDED -> new ClusterStorageCapacityExceededException(message);
          default -> new IOException(error.getCode() + ": " + message);
        };
    translated.initCause(error);
    return translated;
  }
}
