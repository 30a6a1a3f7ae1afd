# Unless a test says otherwise, a series is normal for 100 minutes and abnormal for 100. Then all
# servers are down for 100 minutes, after which the series is normal again.
rule_files:
  - ../../distribution/monitoring/alerts.yml
tests:
  - name: stopped servers
    interval: 1m
    input_series:
      - &member_up {series: 'up{job="chainfs-metadata",instance="m",cluster="c"}', values: '1+0x199 0+0x99 1+0x99'}
      - &node_up {series: 'up{job="chainfs-storage",instance="s",cluster="c"}', values: '1+0x199 0+0x99 1+0x99'}
      - &leader {series: 'chainfs_raft_leader{job="chainfs-metadata",instance="m",cluster="c"}', values: '1+0x99 1+0x99 stale _x99 1+0x99'}
      - &no_missing_blocks {series: 'chainfs_leader_missing_blocks{job="chainfs-metadata",instance="m",cluster="c"}', values: '0+0x99 0+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 199m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})', eval_time: 203m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsMemberDown", alertstate="firing"})', eval_time: 203m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsMemberDown", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsStorageNodeDown", alertstate="firing"})', eval_time: 203m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsStorageNodeDown", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 301m, exp_samples: []}
  - name: TooFewWritableNodes
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_writable_nodes{job="chainfs-metadata",instance="m",cluster="c"}', values: '3+0x99 2+0x99 stale _x99 3+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsTooFewWritableNodes", alertstate="firing"})', eval_time: 102m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsTooFewWritableNodes", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: gateways
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'up{job="chainfs-gateway",instance="g",cluster="c"}', values: '1+0x199 0+0x99 1+0x99'}
      - {series: 'chainfs_gateway_ready{job="chainfs-gateway",instance="g",cluster="c"}', values: '1+0x99 0+0x99 stale _x99 1+0x99'}
      - {series: 'chainfs_gateway_transfer_limit{job="chainfs-gateway",instance="g",cluster="c"}', values: '100+0x199 stale _x99 100+0x99'}
      - {series: 'chainfs_gateway_transfers{job="chainfs-gateway",instance="g",cluster="c",kind="appender"}', values: '70+0x199 stale _x99 70+0x99'}
      - {series: 'chainfs_gateway_transfers{job="chainfs-gateway",instance="g",cluster="c",kind="request"}', values: '10+0x99 11+0x99 stale _x99 10+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsGatewayNotReady", alertstate="firing"})', eval_time: 102m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsGatewayNotReady", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsGatewayNearLimit", alertstate="firing"})', eval_time: 106m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsGatewayNearLimit", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsGatewayDown", alertstate="firing"})', eval_time: 202m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: MissingBlocks
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - {series: 'chainfs_leader_missing_blocks{job="chainfs-metadata",instance="m",cluster="c"}', values: '0+0x99 1+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsMissingBlocks", alertstate="firing"})', eval_time: 102m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsMissingBlocks", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: MemberNotVoting
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_raft_voting{job="chainfs-metadata",instance="m",cluster="c"}', values: '1+0x99 0+0x99 stale _x99 1+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsMemberNotVoting", alertstate="firing"})', eval_time: 117m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsMemberNotVoting", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: UnderReplicatedBlocks
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_under_replicated_blocks{job="chainfs-metadata",instance="m",cluster="c"}', values: '0+0x99 1+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsUnderReplicatedBlocks", alertstate="firing"})', eval_time: 192m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsUnderReplicatedBlocks", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: UnhealthyNodes
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_nodes{job="chainfs-metadata",instance="m",cluster="c",state="unreachable"}', values: '0+0x99 1+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsUnhealthyNodes", alertstate="firing"})', eval_time: 103m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsUnhealthyNodes", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: LengthUndecided
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_events_total{job="chainfs-metadata",instance="m",cluster="c",event="length_undecided"}', values: '0+0x99 1+1x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsLengthUndecided", alertstate="firing"})', eval_time: 105m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsLengthUndecided", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: LeaseRecoveryPending
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_pending_recoveries{job="chainfs-metadata",instance="m",cluster="c"}', values: '0+0x99 1+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsLeaseRecoveryPending", alertstate="firing"})', eval_time: 107m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsLeaseRecoveryPending", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: QuarantinedReplicas
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_quarantined_replicas{job="chainfs-metadata",instance="m",cluster="c"}', values: '0+0x99 1+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsQuarantinedReplicas", alertstate="firing"})', eval_time: 112m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsQuarantinedReplicas", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: LowSpace
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_available_bytes{job="chainfs-metadata",instance="m",cluster="c"}', values: '16+0x99 14+0x99 stale _x99 16+0x99'}
      - {series: 'chainfs_leader_capacity_bytes{job="chainfs-metadata",instance="m",cluster="c"}', values: '100+0x99 100+0x99 stale _x99 100+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsLowSpace", alertstate="firing"})', eval_time: 112m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsLowSpace", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: SlowFlushes
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_storage_flush_p99_seconds{job="chainfs-storage",instance="s",cluster="c"}', values: '0.02+0x99 0.2+0x99 stale _x99 0.02+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsSlowFlushes", alertstate="firing"})', eval_time: 112m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsSlowFlushes", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: DiskFailed
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_storage_failed_disks{job="chainfs-storage",instance="s",cluster="c"}', values: '0+0x99 1+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsDiskFailed", alertstate="firing"})', eval_time: 103m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsDiskFailed", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: ClockOffset
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_storage_clock_offset_seconds{job="chainfs-storage",instance="s",cluster="c"}', values: '0+0x99 -7200+0x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsClockOffset", alertstate="firing"})', eval_time: 103m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsClockOffset", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: DiskLosesData
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_leader_events_total{job="chainfs-metadata",instance="m",cluster="c",event="replica_damaged"}', values: '0+0x99 1+1x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsDiskLosesData", alertstate="firing"})', eval_time: 103m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsDiskLosesData", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: CorruptPackets
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_storage_corrupt_packets_total{job="chainfs-storage",instance="s",cluster="c"}', values: '0+0x99 1+1x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsCorruptPackets", alertstate="firing"})', eval_time: 103m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsCorruptPackets", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: JournalStalls
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_storage_journal_stalls_total{job="chainfs-storage",instance="s",cluster="c"}', values: '0+0x99 1+1x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsJournalStalls", alertstate="firing"})', eval_time: 103m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsJournalStalls", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: MetadataOverloaded
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_metadata_requests_rejected_total{job="chainfs-metadata",instance="m",cluster="c",class="BULK"}', values: '0+0x99 1+1x99 stale _x99 0+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsMetadataOverloaded", alertstate="firing"})', eval_time: 103m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsMetadataOverloaded", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: CertificateExpires
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'chainfs_certificate_expiry_seconds{job="chainfs-storage",instance="s",cluster="c"}', values: '3456000+0x99 1728000+0x99 stale _x99 3456000+0x99'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 99m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsCertificateExpires", alertstate="firing"})', eval_time: 112m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsCertificateExpires", alertstate="firing"})', eval_time: 299m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 302m, exp_samples: []}
  - name: the last follower stops
    interval: 1m
    input_series:
      - {series: 'up{job="chainfs-metadata",instance="m",cluster="c"}', values: '1+0x9 0+0x99'}
      - {series: 'chainfs_raft_leader{job="chainfs-metadata",instance="m",cluster="c"}', values: '0+0x9 stale'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})', eval_time: 9m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})', eval_time: 10m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})', eval_time: 100m, exp_samples: [{value: 1}]}
  - name: no targets
    interval: 1m
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})', eval_time: 2m, exp_samples: [{value: 1}]}
  - name: another cluster has a leader
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'up{job="chainfs-metadata",instance="n",cluster="d"}', values: '0+0x99'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})', eval_time: 2m, exp_samples: [{value: 1}]}
  - name: all storage nodes stop
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - {series: 'chainfs_leader_missing_blocks{job="chainfs-metadata",instance="m",cluster="c"}', values: '0+0x99 5+0x99'}
      - {series: 'chainfs_leader_under_replicated_blocks{job="chainfs-metadata",instance="m",cluster="c"}', values: '5+0x99 0+0x99'}
      - {series: 'chainfs_leader_available_bytes{job="chainfs-metadata",instance="m",cluster="c"}', values: '14+0x99 0+0x99'}
      - {series: 'chainfs_leader_capacity_bytes{job="chainfs-metadata",instance="m",cluster="c"}', values: '100+0x99 0+0x99'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ChainFsLowSpace", alertstate="firing"})', eval_time: 199m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="ChainFsUnderReplicatedBlocks", alertstate="firing"})', eval_time: 199m, exp_samples: [{value: 1}]}
  - name: a slow node stops and its target is removed
    interval: 1m
    input_series:
      - *member_up
      - *node_up
      - *leader
      - *no_missing_blocks
      - {series: 'up{job="chainfs-storage",instance="t",cluster="c"}', values: '1+0x19 0+0x19 stale'}
      - {series: 'chainfs_storage_flush_p99_seconds{job="chainfs-storage",instance="t",cluster="c"}', values: '0.2+0x19 stale'}
      - {series: 'chainfs_storage_flush_p99_seconds{job="chainfs-storage",instance="s",cluster="c"}', values: '0.02+0x99'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ChainFsSlowFlushes", alertstate="firing"})', eval_time: 39m, exp_samples: [{value: 1}]}
      - {expr: ALERTS, eval_time: 41m, exp_samples: []}
  - name: an upgrade is finalized after 30 hours
    interval: 1m
    input_series:
      - {series: 'chainfs_supported_feature_level{job="chainfs-metadata",instance="m",cluster="c"}', values: '5+0x1899'}
      - {series: 'chainfs_feature_level{job="chainfs-metadata",instance="m",cluster="c"}', values: '4+0x1799 5+0x99'}
      - {series: 'chainfs_feature_level{job="chainfs-metadata",instance="lagging",cluster="c"}', values: '4+0x1899'}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="ChainFsUpgradeNotFinalized", alertstate="firing"}', eval_time: 23h, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="ChainFsUpgradeNotFinalized", alertstate="firing"})', eval_time: 25h, exp_samples: [{value: 1}]}
      - {expr: 'ALERTS{alertname="ChainFsUpgradeNotFinalized"}', eval_time: 31h, exp_samples: []}
