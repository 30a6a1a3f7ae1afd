/**
 * The event loop and network interfaces, which Netty and the simulator implement.
 *
 * <p>docs/internals/wire-format.md has the main limits. These are the others:
 *
 * <ul>
 *   <li>HELLO must arrive within 30 s and have at most 256 KiB. A TLS handshake may take 10 s, and
 *       a certificate chain may have 32 KiB, which holds about 400 groups.
 *   <li>The buffer of an incomplete frame is at most twice the bytes received, or 4 KiB.
 *   <li>While a shard's memory for read responses is exhausted, it closes a connection whose peer
 *       reads nothing for 10 s.
 *   <li>A client closes an RPC connection that is idle for 4 s, except that to the leader while it
 *       has open files; see {@code Limits.MAX_CONNECTED_WRITERS}.
 *   <li>A chain link closes after 10 s without an answer. TCP keepalive closes any other idle
 *       connection to an unreachable host after 30 s.
 *   <li>A metadata member relays at most 32,768 calls and 64 MiB at a time.
 * </ul>
 */
package io.chainfs.transport;
