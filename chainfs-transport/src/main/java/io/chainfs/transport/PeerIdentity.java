package io.chainfs.transport;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Role;
import io.chainfs.protocol.message.ErrorCode;
import java.util.List;

/**
 * The remote end of a connection.
 *
 * @param authenticated whether a certificate proves this identity. Without TLS the name is the
 *     peer's own claim, the role is {@link Role#NODE}, and no permission or token is checked.
 * @param address the remote socket address of an accepted connection, or empty
 * @param certificateId the issuer and serial number of the certificate, or empty
 */
public record PeerIdentity(
    String name,
    List<String> groups,
    Role role,
    boolean authenticated,
    String address,
    String certificateId) {
  public PeerIdentity(String name, List<String> groups, Role role, boolean authenticated) {
    this(name, groups, role, authenticated, "", "");
  }

  public static PeerIdentity createUnauthenticated(String name) {
    return new PeerIdentity(name, List.of(), Role.NODE, false);
  }

  public PeerIdentity withAddress(String address) {
    return new PeerIdentity(name, groups, role, authenticated, address, certificateId);
  }

  public PeerIdentity withCertificateId(String certificateId) {
    return new PeerIdentity(name, groups, role, authenticated, address, certificateId);
  }

  /** Returns {@code delegated} if this peer has all of its privileges. */
  public PeerIdentity assumeIdentity(PeerIdentity delegated) throws ChainFsException {
    if (!role.includes(Role.ADMIN) || !role.includes(delegated.role)) {
      throw new ChainFsException(
          ErrorCode.PERMISSION_DENIED,
          "user=%s with role=%s cannot act as user=%s with role=%s"
              .formatted(name, role, delegated.name, delegated.role));
    }
    return delegated;
  }
}
