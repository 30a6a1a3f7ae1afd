package io.chainfs.transport;

/** Keeps large transfers off the connections on which flushes and calls wait. */
public enum TrafficClass {
  LOW_LATENCY,
  /** A loop reads such a connection only once per iteration. */
  BULK
}
