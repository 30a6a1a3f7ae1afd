package io.chainfs.gateway.stream;

import io.chainfs.gateway.support.ClientPool;
import io.chainfs.transport.PeerIdentity;
import java.util.Optional;
import org.eclipse.jetty.util.thread.Scheduler;

/** What a socket needs to open its file once the handshake is complete. */
record StreamRequest(
    ClientPool clients,
    PeerIdentity user,
    Scheduler scheduler,
    String path,
    Optional<Long> offset) {}
