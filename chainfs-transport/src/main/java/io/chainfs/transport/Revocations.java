package io.chainfs.transport;

import java.util.Collection;
import java.util.Set;

/**
 * The certificates that a process refuses, by {@link PeerIdentity#certificateId}. The set only
 * grows. Thread-safe.
 */
public interface Revocations {
  /** The most IDs that the metadata service stores and sends to a node. */
  int MAX_SHARED_COUNT = 50_000;

  /** Returns a live view. */
  Set<String> getCertificateIds();

  /** Also closes the connections of these certificates. */
  void addCertificateIds(Collection<String> certificateIds);
}
