package io.chainfs.metadata.log;

import io.chainfs.protocol.message.Authority;
import java.util.List;

/** What the applied state says about the cluster. The methods run on the service's event loop. */
public interface ClusterView {
  /** Returns an empty string until the first entry has been applied. */
  String getClusterUuid();

  /** Returns the storage nodes whose witnessed entries the log must have. */
  List<String> getWitnessAddresses();

  /** Returns the feature level that the log entries use, including uncommitted ones. */
  int getFeatureLevel();

  /** Returns the feature level of the applied state, or 0 if the service has none. */
  default int getAppliedFeatureLevel() {
    return 0;
  }

  /** Returns whether the storage node that reports {@code history} belongs to this cluster. */
  boolean isOwnNode(Authority history);

  /** Returns whether the entry that {@code history} names is one of the applied ones. */
  boolean containsEntry(Authority history);
}
