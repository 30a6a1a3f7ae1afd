# Expects the jobs chainfs-metadata, chainfs-storage and, if there are gateways, chainfs-gateway.
# With several clusters, give every target a "cluster" label. See docs/operate/monitoring.md.
#
# An alert resolves only when its source reports a normal value, or its target is removed. The
# term "or ... ALERTS" of each rule keeps it active while the source is down.
groups:
  - name: chainfs
    rules:
      # Only a leader that serves exports the chainfs_leader gauges.
      - record: cluster:chainfs_no_leader
        expr: |
          group by (cluster) (up{job=~"chainfs-(metadata|storage)"})
          unless on (cluster) (chainfs_leader_missing_blocks and chainfs_raft_leader == 1)
      - record: instance:chainfs_down
        expr: up{job=~"chainfs-(metadata|storage|gateway)"} == 0
      - alert: ChainFsNoLeader
        expr: cluster:chainfs_no_leader or group(absent(up{job="chainfs-metadata"}))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata member leads, so no file can be opened or closed.
          description: Run chainfs admin members, and start the stopped members. If one leads, check the job chainfs-metadata.
      - alert: ChainFsTooFewWritableNodes
        expr: |
          max by (cluster) (chainfs_leader_writable_nodes and chainfs_raft_leader == 1) < 3
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsTooFewWritableNodes"})
            and on (cluster) cluster:chainfs_no_leader
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Fewer than three storage nodes can receive new blocks.
          description: chainfs admin nodes gives the reasons.
      - alert: ChainFsMissingBlocks
        expr: |
          max by (cluster) (chainfs_leader_missing_blocks) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsMissingBlocks"})
            and on (cluster) cluster:chainfs_no_leader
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
      - alert: ChainFsStorageNodeDown
        expr: up{job="chainfs-storage"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A storage node does not answer.
          description: Restart it before repair.delay ends, and read its log. Silence this alert for a maintenance.
      - alert: ChainFsMemberNotVoting
        expr: |
          chainfs_raft_voting == 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsMemberNotVoting"})
            and on (job, instance) (up unless chainfs_raft_voting)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A metadata member runs but does not vote.
          description: Its log says what it waits for.
      - alert: ChainFsUnderReplicatedBlocks
        expr: |
          max by (cluster) (chainfs_leader_under_replicated_blocks) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsUnderReplicatedBlocks"})
            and on (cluster) (cluster:chainfs_no_leader or chainfs_leader_missing_blocks > 0)
        for: 90m
        labels: {severity: warning}
        annotations:
          summary: Blocks have lacked replicas for longer than a repair takes.
          description: Run chainfs fsck, and check the free space.
      - alert: ChainFsUnhealthyNodes
        expr: |
          max by (cluster) (sum without (state) (chainfs_leader_nodes{state=~"unreachable|dead|changed|slow|full"})) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsUnhealthyNodes"})
            and on (cluster) cluster:chainfs_no_leader
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A storage machine, disk or link has failed or is full.
          description: chainfs admin nodes gives the reason.
      - alert: ChainFsLengthUndecided
        expr: |
          sum by (cluster) (increase(chainfs_leader_events_total{event="length_undecided"}[2m])) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsLengthUndecided"})
            and on (cluster) cluster:chainfs_no_leader
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: An open file can be neither read nor closed until a missing replica answers.
          description: Start the nodes that chainfs admin recoveries or the reader's error names. If one is gone for good, run chainfs admin declare-lost NODE.
      - alert: ChainFsLeaseRecoveryPending
        expr: |
          max by (cluster) (chainfs_leader_pending_recoveries) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsLeaseRecoveryPending"})
            and on (cluster) cluster:chainfs_no_leader
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A file cannot be closed.
          description: Start the nodes that chainfs admin recoveries names.
      - alert: ChainFsQuarantinedReplicas
        expr: |
          max by (cluster) (chainfs_leader_quarantined_replicas) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsQuarantinedReplicas"})
            and on (cluster) cluster:chainfs_no_leader
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Nodes hold replicas that the metadata does not know.
          description: Check that the right metadata runs before chainfs admin quarantine --purge.
      - alert: ChainFsLowSpace
        expr: |
          max by (cluster) (chainfs_leader_available_bytes) < 0.15 * max by (cluster) (chainfs_leader_capacity_bytes)
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsLowSpace"})
            and on (cluster) (cluster:chainfs_no_leader or max by (cluster) (chainfs_leader_capacity_bytes) == 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Less than 15% of the capacity is left for writers and repair.
          description: Add nodes or delete files.
      - alert: ChainFsSlowFlushes
        expr: |
          chainfs_storage_flush_p99_seconds > 0.1
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsSlowFlushes"})
            and on (job, instance) instance:chainfs_down
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of flushes exceeds 100 ms on a storage node.
          description: chainfs admin open-files lists the slowest writers and their chains.
      - alert: ChainFsDiskFailed
        expr: |
          chainfs_storage_failed_disks > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsDiskFailed"})
            and on (job, instance) instance:chainfs_down
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A storage node runs without one of its data directories.
          description: The node's log names the directory. Mount or replace its disk.
      - alert: ChainFsClockOffset
        expr: |
          abs(chainfs_storage_clock_offset_seconds) > 30
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsClockOffset"})
            and on (job, instance) instance:chainfs_down
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock of a storage node differs from the leader's by over 30 s. At an hour, block tokens fail.
          description: Synchronize the node's clock, or the leader's if all nodes report an offset.
      - alert: ChainFsDiskLosesData
        expr: |
          sum by (cluster) (increase(chainfs_leader_events_total{event=~"replica_damaged|node_old_disk"}[1h])) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsDiskLosesData"})
            and on (cluster) cluster:chainfs_no_leader
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A disk corrupts or loses data.
          description: The leader's log names the node. Replace its disk.
      - alert: ChainFsCorruptPackets
        expr: |
          increase(chainfs_storage_corrupt_packets_total[1h]) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsCorruptPackets"})
            and on (job, instance) instance:chainfs_down
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A storage node receives corrupt packets.
          description: Check the memory and network hardware of this node and its upstream peers.
      - alert: ChainFsJournalStalls
        expr: |
          rate(chainfs_storage_journal_stalls_total[5m]) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsJournalStalls"})
            and on (job, instance) instance:chainfs_down
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Flushes wait for journal space.
          description: Raise storage.journal.max.size, or check the data disks of this node.
      - alert: ChainFsMetadataOverloaded
        expr: |
          rate(chainfs_metadata_requests_rejected_total[5m]) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsMetadataOverloaded"})
            and on (job, instance) instance:chainfs_down
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A metadata queue is full.
          description: Reduce the load of the labelled request class.
      - alert: ChainFsGatewayDown
        expr: up{job="chainfs-gateway"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A gateway does not answer.
          description: Restart it, and read journalctl -u chainfs-gateway. Its writers fail unless they reach another gateway within lease.timeout.
      - alert: ChainFsGatewayNotReady
        expr: |
          chainfs_gateway_ready == 0 unless on (cluster) cluster:chainfs_no_leader
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsGatewayNotReady"})
            and on (job, instance) (instance:chainfs_down or chainfs_gateway_ready == 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A gateway cannot reach the metadata leader.
          description: Check its network and its certificate.
      - alert: ChainFsGatewayNearLimit
        expr: |
          sum without (kind) (chainfs_gateway_transfers) > 0.8 * chainfs_gateway_transfer_limit
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsGatewayNearLimit"})
            and on (job, instance) instance:chainfs_down
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A gateway runs over 80% of the streams and requests that it admits.
          description: Add a gateway or raise its heap, so that it can take over the streams of a failed one.
      - alert: ChainFsSnapshotScheduleFailing
        expr: |
          sum by (cluster) (increase(chainfs_leader_snapshot_schedule_failures_total[2m])) > 0
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsSnapshotScheduleFailing"})
            and on (cluster) cluster:chainfs_no_leader
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A scheduled snapshot keeps failing, so recent changes are in no snapshot.
          description: The leader's log names the cause, which is usually an open file that chainfs admin recoveries lists.
      - alert: ChainFsUpgradeNotFinalized
        expr: |
          max by (cluster) (chainfs_supported_feature_level) > max by (cluster) (chainfs_feature_level)
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsUpgradeNotFinalized"})
            and on (cluster) cluster:chainfs_no_leader
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: An upgrade has not been finalized for a day, so the new release's features are refused.
          description: chainfs admin upgrade lists the servers. Upgrade the rest and add --finalize, or roll back.
      - alert: ChainFsCertificateExpires
        expr: |
          chainfs_certificate_expiry_seconds - time() < 30 * 86400
          or max without (alertname, alertstate, severity) (ALERTS{alertname="ChainFsCertificateExpires"})
            and on (job, instance) instance:chainfs_down
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The certificate of a server expires within 30 days.
          description: Renew it, and run chainfs admin reload.
