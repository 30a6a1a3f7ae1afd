package io.chainfs.gateway.stream;

import io.chainfs.gateway.support.GatewayContext;
import io.chainfs.transport.PeerIdentity;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * What a socket needs to open its file once the handshake is complete.
 *
 * @param executor runs the stream's blocking calls
 */
record StreamRequest(
    GatewayContext context, PeerIdentity user, Executor executor, Duration pingInterval) {}
