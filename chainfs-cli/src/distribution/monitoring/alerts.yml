# Expects the jobs chainfs-metadata and chainfs-storage. With several clusters, give every target
# a "cluster" label. See docs/runbook.md.
groups:
  - name: chainfs
    rules:
      - alert: ChainFsNoLeader
        expr: max by (cluster) (chainfs_raft_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata member leads, so no file can be opened or closed.
          description: Run chainfs admin members, and start the stopped members.
      - alert: ChainFsTooFewWritableNodes
        expr: max by (cluster) (chainfs_leader_writable_nodes and chainfs_raft_leader == 1) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Fewer than three storage nodes can receive new blocks.
          description: chainfs admin nodes gives the reasons.
      - alert: ChainFsMissingBlocks
        expr: max by (cluster) (chainfs_leader_missing_blocks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some blocks have no reachable replica.
          description: Start the stopped nodes, and erase none of their disks. chainfs fsck names the files.
      - alert: ChainFsMemberDown
        expr: up{job="chainfs-metadata"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A metadata member does not answer.
          description: Restart it, and read its log.
      - alert: ChainFsMemberNotVoting
        expr: chainfs_raft_voting == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A metadata member runs but does not vote.
          description: Its log says what it waits for.
      - alert: ChainFsUnderReplicatedBlocks
        expr: max by (cluster) (chainfs_leader_under_replicated_blocks) > 0
        for: 90m
        labels: {severity: warning}
        annotations:
          summary: Blocks have lacked replicas for longer than a repair takes.
          description: Run chainfs fsck, and check the free space.
      - alert: ChainFsUnhealthyNodes
        expr: max by (cluster, state) (chainfs_leader_nodes{state=~"dead|slow|full"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A storage machine, disk or link has failed or is full.
          description: chainfs admin nodes gives the reason.
      - alert: ChainFsLeaseRecoveryPending
        expr: max by (cluster) (chainfs_leader_pending_recoveries) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A file cannot be closed.
          description: Start the nodes that chainfs admin recoveries names.
      - alert: ChainFsQuarantinedReplicas
        expr: max by (cluster) (chainfs_leader_quarantined_replicas) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Nodes hold replicas that the metadata does not know.
          description: Check that the right metadata runs before chainfs admin quarantine --purge.
      - alert: ChainFsLowSpace
        expr: max by (cluster) (chainfs_leader_available_bytes) < 0.15 * max by (cluster) (chainfs_leader_capacity_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the capacity is left for writers and repair.
          description: Add nodes or delete files.
      - alert: ChainFsSlowFlushes
        expr: max by (cluster) (chainfs_storage_flush_p99_seconds) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of flushes exceeds 100 ms on a storage node.
          description: chainfs admin open-files lists the slowest writers and their chains.
      - alert: ChainFsDiskLosesData
        expr: sum by (cluster) (increase(chainfs_leader_events_total{event=~"replica_damaged|node_old_disk"}[1h])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A disk corrupts or loses data.
          description: The leader's log names the node. Replace its disk.
      - alert: ChainFsCorruptPackets
        expr: increase(chainfs_storage_corrupt_packets_total[1h]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A storage node receives corrupt packets.
          description: Check the memory and network hardware of this node and its upstream peers.
      - alert: ChainFsJournalStalls
        expr: rate(chainfs_storage_journal_stalls_total[5m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Flushes wait for journal space.
          description: Raise storage.journal.max.size, or check the data disks of this node.
      - alert: ChainFsMetadataOverloaded
        expr: rate(chainfs_metadata_requests_rejected_total[5m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A metadata queue is full.
          description: Reduce the load of the labelled request class.
      - alert: ChainFsCertificateExpires
        expr: chainfs_certificate_expiry_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The certificate of a server expires within 30 days.
          description: Renew it, and run chainfs admin reload.
