package io.chainfs.mount;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.protocol.Role;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.util.Optional;

/** Answers {@code access} and {@code opendir}, which no call of the cluster checks. Thread-safe. */
record AccessChecks(ChainFsClient client, PathResolver resolver) {
  static final int R_OK = 4;
  static final int X_OK = 1;

  /** Applies the cluster's rule for the certificate's user to the bits of {@code access}. */
  void checkAccess(Node node, int access) throws IOException {
    if ((access & X_OK) != 0
        && !node.attributes.directory()
        && (node.attributes.mode() & 0111) == 0) {
      throw new ErrnoException(Errno.EACCES, "the file is not executable");
    }
    Optional<String> subject = access == 0 ? Optional.empty() : client.findSubject();
    if (subject.isEmpty()) {
      return;
    }
    PeerIdentity user = TlsContext.parseSubject(subject.get());
    if (user.role().includes(Role.ADMIN)) {
      return;
    }
    FileStatus status = resolver.runAtPath(node, current -> current);
    if (!status.grantsAccess(user.name(), user.groups(), access)) {
      throw new ErrnoException(
          Errno.EACCES,
          "user=%s lacks access=%d to %s".formatted(user.name(), access, status.path()));
    }
  }
}
