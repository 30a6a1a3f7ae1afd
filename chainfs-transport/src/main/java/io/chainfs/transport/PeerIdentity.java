package io.chainfs.transport;

import io.chainfs.protocol.Role;
import java.util.List;

/**
 * The remote end of a connection.
 *
 * @param authenticated whether a certificate proves this identity. Without TLS the name is the
 *     peer's own claim, the role is {@link Role#NODE}, and no permission or token is checked.
 */
public record PeerIdentity(String name, List<String> groups, Role role, boolean authenticated) {
  public static PeerIdentity createUnauthenticated(String name) {
    return new PeerIdentity(name, List.of(), Role.NODE, false);
  }
}
