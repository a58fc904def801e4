# Bug 1201: lost texts and etcd's alarms were in neither the status nor an alert

**Found by** an independent tester (a model), with a real Prometheus.

**How it showed.** With a pack of texts that had no intact copy, gets and backups failed while `status` said `verified`, and `erase --wait` printed only "rewriting text packs".
With etcd's `NOSPACE` alarm, revocations failed, and the first alert came only once a node failure had ended the controller's tenure.

**Cause.** A node only logged and counted an unrepaired text, once. The controller probed etcd with reads, which succeed during an alarm.

**Fix.**

- A replica reports `has_unrepaired_texts` from a failed repair until a pass has repaired everything. `status` names the node, `DriftlessTextsDamaged` fires after 5 minutes, and a waiting erasure adds the cause.
  `has_intact_texts` could not serve, because it is also false after each restart until the texts are reread. Neither could the counter, which does not show when the state ends.
- The active controller reads etcd's alarms with its probes. `status` names them, and `DriftlessEtcdAlarm` fires after 1 minute. It uses etcd's status method, because the alarm method goes through etcd's log.

**Cost.** One more request to etcd for each round of probes. The new field needs cluster version 2, so before the finalization only the erasure and the node's log name damaged texts.

**Tests.** `tests/operations/test_operator_states.py`, and `packaging/prometheus/alerts_test.yml`.

## A later find

An independent tester (a model) saw the alarm vanish from `status` once a refused write had ended the controller's tenure, since alarms are read only during one.
The critical `DriftlessNoActiveController` then fires, and its action has the commands for a full etcd. That was left as it is, and the manual states it.
