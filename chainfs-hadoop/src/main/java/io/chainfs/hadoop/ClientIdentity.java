package io.chainfs.hadoop;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.FileStatus;
import io.chainfs.config.Settings;
import io.chainfs.protocol.Role;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.TlsContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;

/** The user that the cluster sees: the certificate's subject, or without TLS the claimed name. */
final class ClientIdentity {
  private final Settings settings;
  private volatile PeerIdentity identity;

  private ClientIdentity(Settings settings) throws IOException {
    this.settings = settings;
    identity = readIdentity(settings);
  }

  /**
   * Returns the identity under which {@code user} acts, and completes {@code settings} for it. The
   * login user acts as the configured identity. Another user, as in {@code doAs}, needs a
   * certificate with that name, or one that may delegate.
   */
  static ClientIdentity selectIdentity(UserGroupInformation user, Map<String, String> settings)
      throws IOException {
    String userName = user.getShortUserName();
    settings.putIfAbsent(TransportSettings.USER_NAME.key(), userName);
    PeerIdentity configured = readIdentity(Settings.of(settings));
    boolean loginUser =
        user.getRealUser() == null
            && userName.equals(UserGroupInformation.getLoginUser().getShortUserName());
    if (loginUser || userName.equals(configured.name())) {
      return new ClientIdentity(Settings.of(settings));
    }
    if (!configured.role().includes(Role.ADMIN)) {
      throw new AccessControlException(
          "cannot act as user=%s with the certificate of user=%s; set chainfs.tls.directory to that user's certificate or an admin's"
              .formatted(userName, configured.name()));
    }
    settings.put(TransportSettings.USER_NAME.key(), userName);
    if (configured.authenticated()) {
      settings.put(TransportSettings.DELEGATED_SUBJECT.key(), createSubject(user));
    }
    return new ClientIdentity(Settings.of(settings));
  }

  String getName() {
    return identity.name();
  }

  /** Like the cluster, restricts only certificates of the role {@code user}. */
  void checkAccess(FileStatus status, FsAction action) throws IOException {
    identity = readIdentity(settings);
    if (!identity.authenticated() || identity.role().includes(Role.ADMIN)) {
      return;
    }
    int access = new FsPermission(FsAction.NONE, FsAction.NONE, action).toShort();
    if (!status.grantsAccess(getName(), identity.groups(), access)) {
      throw new AccessControlException(
          "permission denied for %s: user=%s needs access=%s with owner=%s group=%s mode=%04o"
              .formatted(
                  status.path(), getName(), action, status.owner(), status.group(), status.mode()));
    }
  }

  private static String createSubject(UserGroupInformation user) {
    return TlsContext.formatSubject(
        new PeerIdentity(user.getShortUserName(), List.of(user.getGroupNames()), Role.USER, true));
  }

  private static PeerIdentity readIdentity(Settings settings) throws IOException {
    if (settings.get(TransportSettings.TLS_DIRECTORY).isEmpty()) {
      return PeerIdentity.createUnauthenticated(TransportSettings.getUserName(settings));
    }
    String delegatedSubject = settings.get(TransportSettings.DELEGATED_SUBJECT);
    return TlsContext.parseSubject(
        delegatedSubject.isEmpty()
            ? ChainFsClient.findCertificateSubject(settings.asMap()).orElseThrow()
            : delegatedSubject);
  }
}
