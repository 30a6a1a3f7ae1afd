package io.chainfs.cli.cluster;

import io.chainfs.protocol.message.NodeInfo;
import java.io.IOException;
import java.net.URI;

/** A storage node waits for an operator, who needs the cluster to keep running. */
final class ChangedNodeException extends IOException {
  private static final long serialVersionUID = 1;

  ChangedNodeException(LocalNode node, NodeInfo change, URI clusterUri) {
    super(
        "%s waits, because its directories have changed: %s. Mount its disks and restart it. If the change is intended, run 'chainfs admin accept-directories %s' on %s"
            .formatted(node, change.getStateReason(), change.getAddress(), clusterUri));
  }
}
