# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a controller outage is not a drift
    interval: 1m
    input_series:
      - {series: 'driftless_controller_active{instance="a"}', values: 1x29 0x29 1x29}
      - {series: 'driftless_cluster_drift_alarms{instance="a"}', values: 7x29 0x29 7x29}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="DriftlessDriftDetected"}[2h])', eval_time: 89m, exp_samples: []}

  - name: only repeated compaction failures fire
    interval: 5m
    input_series:
      - {series: 'driftless_controller_compaction_failures_total', values: 0x5 1x12 1+1x12}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="DriftlessEtcdCompactionFailing"})', eval_time: 40m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="DriftlessEtcdCompactionFailing"})', eval_time: 140m, exp_samples: [{value: 1}]}

  - name: a drift during an outage fires after the takeover, and then resolves
    interval: 1m
    input_series:
      - {series: 'driftless_controller_active{instance="a"}', values: 1x29 stale}
      - {series: 'driftless_cluster_drift_alarms{instance="a"}', values: 7x29 stale}
      - {series: 'driftless_controller_active{instance="b"}', values: 0x59 1x29}
      - {series: 'driftless_cluster_drift_alarms{instance="b"}', values: 0x59 8x29}
    alert_rule_test:
      - alertname: DriftlessDriftDetected
        eval_time: 62m
        exp_alerts: &drift
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A drift was confirmed in the last 15 minutes.
              action: "Repair is automatic. Run `driftless drift explain`, and remove the cause. Repeats on one machine suggest bad hardware: drain it."
      - {alertname: DriftlessDriftDetected, eval_time: 80m, exp_alerts: []}

  - name: a drift in a new cluster fires
    interval: 1m
    input_series:
      - {series: 'driftless_controller_active{instance="a"}', values: 1x5}
      - {series: 'driftless_cluster_drift_alarms{instance="a"}', values: 0 0 1x3}
    alert_rule_test:
      - {alertname: DriftlessDriftDetected, eval_time: 3m, exp_alerts: *drift}

  - name: only a certificate with under 30 days left fires
    interval: 1m
    input_series:
      - {series: 'driftless_certificate_expiry_timestamp_seconds{instance="a", certificate="member"}', values: 864000x1}
      - {series: 'driftless_certificate_expiry_timestamp_seconds{instance="a", certificate="authority"}', values: 8640000x1}
    alert_rule_test:
      - alertname: DriftlessCertificateExpiring
        eval_time: 0m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, certificate: member}
            exp_annotations:
              summary: The member certificate of a expires in 10d 0h 0m 0s.
              action: Run `driftless certificates create` again, and restart the process.

  - name: controllers that restart and take over in rotation fire, and a single takeover does not
    interval: 1m
    input_series:
      - {series: 'driftless_controller_activation_timestamp_seconds{instance="a"}', values: 1x19 1200x9 1800x1 1920x1 2040x30}
      - {series: 'driftless_controller_activation_timestamp_seconds{instance="b"}', values: _x31 1860x1 1980x1 2100x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="DriftlessControllerUnstable"})', eval_time: 25m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="DriftlessControllerUnstable"})', eval_time: 36m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname="DriftlessControllerUnstable"})', eval_time: 55m, exp_samples: []}

  - name: a gateway's failures fire although the controller sees none
    interval: 1m
    input_series:
      - {series: 'driftless_cluster_shards{condition="unwritable"}', values: 0x10}
      - {series: 'driftless_gateway_unwritable_shards{instance="a"}', values: 0x4 2x5}
      - {series: 'driftless_gateway_audit_log_failing{instance="a"}', values: 0x4 1x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"Driftless(ShardUnwritable|AuditLogFailing)"})', eval_time: 4m, exp_samples: []}
      - expr: 'count(ALERTS{alertname=~"Driftless(ShardUnwritable|AuditLogFailing)", alertstate="firing"})'
        eval_time: 8m
        exp_samples: [{value: 2}]

  - name: a lasting shortage fires
    interval: 1m
    input_series:
      - {series: 'driftless_cluster_shortages{instance="a"}', values: 0x4 1x5}
      - {series: 'driftless_cluster_shortages{instance="b"}', values: 0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="DriftlessResourceShortage"})', eval_time: 4m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="DriftlessResourceShortage", alertstate="firing"})'
        eval_time: 8m
        exp_samples: [{value: 1}]

  - name: a lasting restore, migration or loss of an etcd member fires
    interval: 1m
    input_series:
      - {series: 'driftless_cluster_shards{condition="restoring"}', values: 0x4 3x20 0x5}
      - {series: 'driftless_cluster_migrating', values: 0x4 1x20 0x5}
      - {series: 'driftless_cluster_dead_etcd_members', values: 0x4 1x20 0x5}
    promql_expr_test:
      - expr: &lasting 'count(ALERTS{alertname=~"Driftless(RestoreUnfinished|MigrationUnfinished|EtcdMemberDead)", alertstate="firing"})'
        eval_time: 22m
        exp_samples: [{value: 3}]
      - {expr: *lasting, eval_time: 6m, exp_samples: []}
      - {expr: *lasting, eval_time: 28m, exp_samples: []}

  - name: damaged texts and an alarm of etcd fire while they last, and a repair of 2 minutes does not
    interval: 1m
    input_series:
      - {series: 'driftless_cluster_shards{instance="a", condition="damaged"}', values: 0x1 1x1 0x5 1x9 0x5}
      - {series: 'driftless_cluster_shards{instance="b", condition="damaged"}', values: 0x25}
      - {series: 'driftless_cluster_etcd_alarms{instance="a"}', values: 0x9 1x9 0x5}
      - {series: 'driftless_cluster_etcd_alarms{instance="b"}', values: 0x25}
    promql_expr_test:
      - expr: 'count(count_over_time(ALERTS{alertname=~"Driftless(TextsDamaged|EtcdAlarm)", alertstate="firing"}[10m]))'
        eval_time: 9m
        exp_samples: []
      - expr: &needs_operator 'count(ALERTS{alertname=~"Driftless(TextsDamaged|EtcdAlarm)", alertstate="firing"})'
        eval_time: 17m
        exp_samples: [{value: 2}]
      - {expr: *needs_operator, eval_time: 22m, exp_samples: []}

  - name: splits fire only once they make no progress
    interval: 5m
    input_series:
      - {series: 'driftless_cluster_remaining_splits', values: 4x11 3x11 2x11 1x35 0x35}
    promql_expr_test:
      - {expr: &stalled 'count(ALERTS{alertname="DriftlessSplitStalled", alertstate="firing"})', eval_time: 4h, exp_samples: []}
      - {expr: *stalled, eval_time: 350m, exp_samples: [{value: 1}]}
      - {expr: *stalled, eval_time: 530m, exp_samples: []}
