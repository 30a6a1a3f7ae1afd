package io.chainfs.client.internal.write;

/** Receives the events of one client's writers, from the event loop of each. */
public interface WriteStatistics {
  void recordFlush(long latencyMicros);

  void recordWastedReplacement();

  void recordRecovery(RecoveryReport recovery);

  void logRecovery(String path, RecoveryReport recovery);
}
