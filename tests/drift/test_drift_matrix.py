"""No wrong answer between injection and detection, for each kind, stored fraction and target."""

import pytest
from support.drift import DRIFTS, SENSITIVE_TEXTS, wait_for_repair
from support.workload import Workload

# In each case the first target is injected first. Equal parameters give identical drift.
TARGETS = {
    "replica": [{"shard": 1, "replica": 0}],
    "shard": [{"shard": 2}],
    "most_shards": [{"shard": 0}, {"shard": 1}, {"shard": 3}],
    "gateway": [{"gateway": "gateway-0"}],
    "gateway_and_shard": [{"gateway": "gateway-1"}, {"shard": 0}],
    "everything": [{"gateway": "gateway-0"}, {"gateway": "gateway-1"}]
    + [{"shard": shard} for shard in range(4)],
}
STORED_FRACTIONS = (0, 0.01, 1)


@pytest.mark.parametrize("drift_name", DRIFTS)
def test_drift_changes_no_answer(sensitive_cluster, sensitive_passages, embedders_by_space, drift_name):
    cluster = sensitive_cluster
    alarm_count = 0
    with Workload(cluster.urls, sensitive_passages, write_rate=60, extra_texts=SENSITIVE_TEXTS) as workload:
        for targets in TARGETS.values():
            has_shard = any("shard" in target for target in targets)
            for stored_fraction in STORED_FRACTIONS if has_shard else (0,):
                for target in targets:
                    stored = {"stored_fraction": stored_fraction} if "shard" in target else {}
                    cluster.client.inject_fault(**DRIFTS[drift_name], **target, **stored, seed=1)
                wait_for_repair(cluster, alarm_count)
                workload.wait_for_progress()
                alarm_count = cluster.wait_until_verified()["drift_alarm_count"]
    workload.check_promises(embedders_by_space, 4)
