package io.chainfs.metadata.state;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.protocol.Role;
import io.chainfs.transport.PeerIdentity;

/** POSIX owner, group and mode checks. They apply only to authenticated peers of role USER. */
public final class Permissions {
  private Permissions() {}

  public static Caller createCaller(PeerIdentity peer) {
    Caller.Builder caller = Caller.newBuilder().setUser(peer.name());
    if (peer.authenticated() && !peer.role().includes(Role.ADMIN)) {
      caller.setRestricted(true).addAllGroups(peer.groups());
    }
    return caller.build();
  }

  /** Handles are guessable, so only the user who opened a file may use its lease. */
  public static boolean mayUseLease(Caller caller, OpenFile file) {
    return !caller.getRestricted() || caller.getUser().equals(file.getUser());
  }
}
