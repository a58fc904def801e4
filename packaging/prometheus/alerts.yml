# Prometheus alert rules for one cluster. Each has a summary of the problem, and the action that ends it.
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
          action: "Run `driftless status`. A repair needs only time. Start the nodes of unreachable replicas."
      - alert: DriftlessShardUnwritable
        expr: max(driftless_cluster_shards{condition="unwritable"}) > 0 or max(driftless_gateway_unwritable_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards cannot commit writes."
          action: "Start the nodes that `driftless status` names. Do not delete their directories. If all nodes run, check that they reach each other, and that the gateways reach them."
      - alert: DriftlessRestoreUnfinished
        expr: max(driftless_cluster_shards{condition="restoring"}) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards refuse reads and writes until a restore finishes."
          action: "If the restore's command has ended, run it again."
      - alert: DriftlessMigrationUnfinished
        expr: max(driftless_cluster_migrating) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "The migration from an earlier release pauses all writes."
          action: "`driftless status` shows its progress, and what it waits for."
      - alert: DriftlessEtcdMemberDead
        expr: max(driftless_cluster_dead_etcd_members) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members of etcd do not answer. Without a majority of them, no failed primary is replaced."
          action: "Start or replace the members that `driftless status` names."
      - alert: DriftlessEtcdAlarm
        expr: max(driftless_cluster_etcd_alarms) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd refuses writes, so no key is revoked and no failed primary is replaced."
          action: "`driftless status` names the alarm. For NOSPACE, run `etcdctl compact` with the current revision and `etcdctl defrag`. For CORRUPT, replace the member that `etcdctl alarm list` names. Then run `etcdctl alarm disarm`."
      - alert: DriftlessNoActiveController
        expr: absent(driftless_controller_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is active, so a failed primary is not replaced."
          action: "Check etcd's quorum and the controllers' logs. For 'database space exceeded', run `etcdctl compact` with the current revision, `etcdctl defrag` and `etcdctl alarm disarm`."
      - alert: DriftlessZoneLossUnsurvivable
        expr: max by (lost_zone) (driftless_cluster_zone_loss_unsurvivable) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of {{ $labels.lost_zone }} would stop searches, writes or failovers."
          action: "Run `driftless status`, which says what the other zones lack. Start their stopped processes, or add some."
      - alert: DriftlessEtcdCompactionFailing
        expr: increase(driftless_controller_compaction_failures_total[30m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "The controller cannot compact etcd's history, so etcd grows until no controller can be active."
          action: "Read the controller's log. If etcd denies the permission, grant the controller's user the role root."
      - alert: DriftlessSearchesNotFull
        expr: sum(rate(driftless_searches_total{outcome!="full"}[5m])) / sum(rate(driftless_searches_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of searches are partial, refused or failed."
          action: "See driftless_searches_total by outcome. For refused searches, add nodes or gateways; otherwise see the other alerts."
      - alert: DriftlessStorageFailure
        expr: increase(driftless_node_storage_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A storage failure took the replicas on {{ $labels.instance }} out."
          action: "Read the node's log. Free space, or replace the disk. The node retries by itself."
      - alert: DriftlessTextsDamaged
        expr: max(driftless_cluster_shards{condition="damaged"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have damaged texts that no other replica supplies, so reads of them, backups and erasures may fail."
          action: "`driftless status` names the nodes, and their logs name the texts. Start the other replicas. If none has an intact copy, put the damaged file back from a copy, or write those passages again or delete them."
      - alert: DriftlessResourceShortage
        expr: max(driftless_cluster_shortages) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Writes, moves, splits or an upgrade wait for disk space or memory."
          action: "`driftless status` names the nodes and what they lack. Enlarge them, add nodes, or delete passages."
      - alert: DriftlessKeysUnverified
        expr: driftless_gateway_keys_verified == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot verify its API keys, and refuses requests."
          action: "Start the nodes that the gateway's /readyz names."
      - alert: DriftlessAuditLogFailing
        expr: driftless_gateway_audit_log_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write or sync its audit log, and refuses requests."
          action: "The gateway's /readyz names the cause. Collect and remove old audit files, or replace the disk."
      - alert: DriftlessCertificateExpiring
        expr: driftless_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: "Run `driftless certificates create` again, and restart the process."
      - alert: DriftlessCertificateRefused
        expr: increase(driftless_tls_handshake_failures_total{peer="member"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "TLS handshakes between {{ $labels.instance }} and another process keep failing."
          action: "The process's log names the peer and the reason."
      - alert: DriftlessScrapeFailing
        expr: up{job="driftless"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or its certificate or that of Prometheus is invalid."
          action: "Start the process. If it runs, its log says why it refuses the handshake."
      - alert: DriftlessProcessDead
        expr: max by (role) (driftless_cluster_members{alive="false"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} processes of role {{ $labels.role }} send no heartbeat."
          action: "Start the process. If it is gone for good, run driftless nodes remove NAME, also for a gateway or controller."
      - alert: DriftlessShardDegraded
        expr: max(driftless_cluster_shards{condition="degraded"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have fewer verified replicas than they should."
          action: "Add a node if none is free for a rebuild. If repairs are queued, raise the controllers' --repair-limit."
      - alert: DriftlessDriftDetected
        expr: >-
          driftless:drift_alarms > min_over_time(driftless:drift_alarms[15m])
          or driftless:drift_alarms > last_over_time(driftless:drift_alarms[1d] offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "A drift was confirmed in the last 15 minutes."
          action: "Repair is automatic. Run `driftless drift explain`, and remove the cause. Repeats on one machine suggest bad hardware: drain it."
      - alert: DriftlessNodeSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(driftless_node_scan_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of scans on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          action: "If one node is slow, check its machine. If all are, add nodes."
      # A counter would miss a controller that restarts, and becomes active again, between two scrapes.
      - alert: DriftlessControllerUnstable
        expr: changes(max(driftless_controller_activation_timestamp_seconds)[15m:15s]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The active controller has changed {{ $value | humanize }} times in 15 minutes."
          action: "Look for 'the tenure ends' in the controllers' logs, and at etcd's disk latency."
      - alert: DriftlessErasureOverdue
        expr: time() - (driftless_node_erased_until_timestamp_seconds > 0) > 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has completed no erasure for 24 hours."
          action: "Run `driftless erase --wait`, which prints what the erasure waits for."
      - alert: DriftlessUpgradeStalled
        expr: max(driftless_cluster_upgrading) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "A model upgrade has not switched after 6 hours."
          action: "`driftless status` names the replica that the upgrade waits for. Stop that node, or run `driftless space abort`."
      - alert: DriftlessSplitStalled
        expr: max(driftless_cluster_remaining_splits) > 0 and changes(max(driftless_cluster_remaining_splits)[10m:1m]) == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "No split has finished for 2 hours, and {{ $value }} remain."
          action: "`driftless status` says what the split waits for."
