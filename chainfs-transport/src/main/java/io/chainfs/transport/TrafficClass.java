package io.chainfs.transport;

/** Selects the threads that perform a connection's socket I/O, at both ends. */
public enum TrafficClass {
  /** The state machine's event loop reads and writes the socket. */
  LOW_LATENCY,
  /** Other threads read and write the socket, so large transfers do not occupy the event loop. */
  BULK
}
