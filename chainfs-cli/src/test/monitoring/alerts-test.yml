# Each series is normal for 100 minutes and then abnormal.
rule_files:
  - ../../distribution/monitoring/alerts.yml
tests:
  - interval: 1m
    input_series:
      - {series: 'chainfs_raft_leader', values: '1+0x100 0+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsNoLeader", alertstate="firing"})'
        eval_time: 103m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_raft_leader', values: '1+0x100 1+0x100'}
      - {series: 'chainfs_leader_writable_nodes', values: '3+0x100 2+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsTooFewWritableNodes", alertstate="firing"})'
        eval_time: 103m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_leader_missing_blocks', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsMissingBlocks", alertstate="firing"})'
        eval_time: 103m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="chainfs-metadata"}', values: '1+0x100 0+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsMemberDown", alertstate="firing"})'
        eval_time: 104m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_raft_voting', values: '1+0x100 0+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsMemberNotVoting", alertstate="firing"})'
        eval_time: 117m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_leader_under_replicated_blocks', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsUnderReplicatedBlocks", alertstate="firing"})'
        eval_time: 192m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_leader_nodes{state="dead"}', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsUnhealthyNodes", alertstate="firing"})'
        eval_time: 112m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_leader_pending_recoveries', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsLeaseRecoveryPending", alertstate="firing"})'
        eval_time: 107m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_leader_quarantined_replicas', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsQuarantinedReplicas", alertstate="firing"})'
        eval_time: 112m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_leader_available_bytes', values: '16+0x100 14+0x100'}
      - {series: 'chainfs_leader_capacity_bytes', values: '100+0x100 100+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsLowSpace", alertstate="firing"})'
        eval_time: 112m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_storage_flush_p99_seconds', values: '0.02+0x100 0.2+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsSlowFlushes", alertstate="firing"})'
        eval_time: 112m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_leader_events_total{event="replica_damaged"}', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsDiskLosesData", alertstate="firing"})'
        eval_time: 103m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_storage_corrupt_packets_total', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsCorruptPackets", alertstate="firing"})'
        eval_time: 103m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_storage_journal_stalls_total', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsJournalStalls", alertstate="firing"})'
        eval_time: 103m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_metadata_requests_rejected_total', values: '0+0x100 1+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsMetadataOverloaded", alertstate="firing"})'
        eval_time: 103m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'chainfs_certificate_expiry_seconds', values: '3456000+0x100 1728000+0x100'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 100m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="ChainFsCertificateExpires", alertstate="firing"})'
        eval_time: 112m
        exp_samples: [{value: 1}]
