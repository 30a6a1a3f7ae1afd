package io.chainfs.transport;

/** Keeps large transfers off the connections on which flushes and calls wait. */
public enum TrafficClass {
  LOW_LATENCY,
  /** The socket of such a connection belongs to a loop that carries no flushes. */
  BULK
}
