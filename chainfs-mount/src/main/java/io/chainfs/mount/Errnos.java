package io.chainfs.mount;

import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.mount.fuse.Opcode;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Converts the client's errors to error numbers. */
final class Errnos {
  private Errnos() {}

  /** An error whose outcome is unknown, such as a timeout, becomes {@code EIO}. */
  static Errno convertError(Opcode opcode, IOException error) {
    if (error instanceof ErrnoException errnoError) {
      return errnoError.getErrno();
    }
    if (!(error instanceof ChainFsException clusterError)) {
      return Errno.EIO;
    }
    return switch (clusterError.getCode()) {
      case FILE_NOT_FOUND ->
          switch (opcode) {
            // After ESTALE, the kernel looks the path of an open up again.
            case OPEN, READ, READDIR, WRITE, FSYNC, FLUSH -> Errno.ESTALE;
            default -> Errno.ENOENT;
          };
      case INVALID_ARGUMENT ->
          switch (opcode) {
            // Programs take EINVAL from fsync to mean that the file needs none.
            case READ, WRITE, FSYNC, FLUSH -> Errno.EIO;
            // The move leaves a directory with snapshots. After EXDEV, mv would copy and delete,
            // and lose what a writer appends meanwhile.
            case RENAME, RENAME2 -> Errno.EPERM;
            // The directory has snapshots. rm -f takes EINVAL to mean that the name is absent.
            case UNLINK, RMDIR -> Errno.EPERM;
            default -> Errno.EINVAL;
          };
      case LIMIT_EXCEEDED ->
          switch (opcode) {
            // Every new name is looked up first.
            case LOOKUP, RENAME, RENAME2 -> Errno.ENAMETOOLONG;
            default -> Errno.EIO;
          };
      case FILE_ALREADY_EXISTS -> Errno.EEXIST;
      case NOT_A_DIRECTORY -> Errno.ENOTDIR;
      case IS_A_DIRECTORY -> Errno.EISDIR;
      case DIRECTORY_NOT_EMPTY -> Errno.ENOTEMPTY;
      case PERMISSION_DENIED -> Errno.EACCES;
      case LEASE_HELD -> Errno.EBUSY;
      case LEASE_LOST, STALE_STAMP, FILE_TRUNCATED, PRECONDITION_FAILED -> Errno.ESTALE;
      case NO_SPACE -> Errno.ENOSPC;
      case QUOTA_EXCEEDED -> Errno.EDQUOT;
      default -> Errno.EIO;
    };
  }

  static IOException unwrapError(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return cause instanceof IOException ioError ? ioError : new IOException(cause);
  }

  static void awaitResult(CompletableFuture<?> future) throws IOException {
    try {
      future.join();
    } catch (CompletionException e) {
      throw unwrapError(e);
    }
  }
}
