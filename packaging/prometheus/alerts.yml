# Prometheus alert rules for one cluster. docs/operations.md says what to do about each.
groups:
  - name: driftless
    rules:
      # A standby controller reports 0, so only the active one counts. The series is absent during an outage.
      - record: driftless:drift_alarms
        expr: max(driftless_cluster_drift_alarms and driftless_controller_active == 1)
      - alert: DriftlessShardExcluded
        expr: max(driftless_cluster_shards{condition="excluded"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no verified replica or no live majority, so answers are partial."
      - alert: DriftlessShardUnwritable
        expr: max(driftless_cluster_shards{condition="unwritable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards cannot commit writes."
      - alert: DriftlessNoActiveController
        expr: absent(driftless_controller_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is active, so a failed primary is not replaced."
      - alert: DriftlessSearchesNotFull
        expr: sum(rate(driftless_searches_total{outcome!="full"}[5m])) / sum(rate(driftless_searches_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of searches are partial, refused or failed."
      - alert: DriftlessStorageFailure
        expr: increase(driftless_node_storage_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A storage failure took the replicas on {{ $labels.instance }} out."
      - alert: DriftlessKeysUnverified
        expr: driftless_gateway_keys_verified == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot verify its API keys, and refuses requests."
      - alert: DriftlessCertificateExpiring
        expr: driftless_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: DriftlessCertificateRefused
        expr: increase(driftless_tls_handshake_failures_total{peer="member"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "TLS handshakes between {{ $labels.instance }} and another process keep failing."
      - alert: DriftlessScrapeFailing
        expr: up{job="driftless"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or its certificate or that of Prometheus is invalid."
      - alert: DriftlessProcessDead
        expr: max by (role) (driftless_cluster_members{alive="false"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} processes of role {{ $labels.role }} send no heartbeat."
      - alert: DriftlessShardDegraded
        expr: max(driftless_cluster_shards{condition="degraded"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have fewer verified replicas than they should."
      - alert: DriftlessDriftDetected
        expr: >-
          driftless:drift_alarms > min_over_time(driftless:drift_alarms[15m])
          or driftless:drift_alarms > last_over_time(driftless:drift_alarms[1d] offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "A drift was confirmed in the last 15 minutes."
      - alert: DriftlessNodeSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(driftless_node_scan_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of scans on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: DriftlessControllerUnstable
        expr: sum(increase(driftless_controller_terms_total[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "The active controller has changed {{ $value | humanize }} times in 15 minutes."
      - alert: DriftlessErasureOverdue
        expr: time() - (driftless_node_erased_until_timestamp_seconds > 0) > 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has completed no erasure for 24 hours. `driftless erase --wait` shows why."
      - alert: DriftlessUpgradeStalled
        expr: max(driftless_cluster_upgrading) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "A model upgrade has not switched after 6 hours."
