"""Injected drift never changes an answer, and is detected and repaired without an operator."""

import pytest
from support.cluster import list_replicas
from support.drift import DRIFTS, SENSITIVE_TEXTS, wait_for_repair
from support.oracle import Oracle
from support.workload import Workload


@pytest.mark.parametrize(
    "drift_name", [pytest.param(name, marks=[pytest.mark.smoke] * (name == "weights")) for name in DRIFTS]
)
def test_whole_shard_drift_is_repaired_under_load(
    sensitive_cluster, sensitive_passages, embedder, embedders_by_space, drift_name
):
    cluster = sensitive_cluster
    with Workload(cluster.urls, sensitive_passages, extra_texts=SENSITIVE_TEXTS) as workload:
        workload.wait_for_progress()
        cluster.client.inject_fault(**DRIFTS[drift_name], shard=2, seed=1, stored_fraction=1.0)
        state = wait_for_repair(cluster, previous_alarm_count=0)
        workload.wait_for_progress(full_answer_count=200, write_count=50)
    oracle = Oracle(embedder, workload.check_promises(embedders_by_space, 4))
    for query in SENSITIVE_TEXTS:
        oracle.check_search(cluster.client, query, k=1000)
    assert {replica["space"] for replica in list_replicas(state)} == set(embedders_by_space)
    exclusions = {entry for search in workload.history.searches for entry in search.excluded}
    assert {shard for shard, reason in exclusions if reason in ("drifted", "repairing")} <= {2}


@pytest.mark.parametrize("magnitude", [1e-6, 1e-4])
def test_jitter_raises_no_alarm(sensitive_cluster, sensitive_passages, embedders_by_space, magnitude):
    cluster = sensitive_cluster
    with Workload(cluster.urls, sensitive_passages, write_rate=100, extra_texts=SENSITIVE_TEXTS) as workload:
        for shard in range(4):
            cluster.client.inject_fault(kind="jitter", magnitude=magnitude, shard=shard, stored_fraction=1.0)
        cluster.client.inject_fault(kind="jitter", magnitude=magnitude, gateway="gateway-0")
        workload.wait_for_progress(full_answer_count=2000, write_count=1000)
    workload.check_promises(embedders_by_space, 4)
    assert cluster.client.get_cluster_state()["drift_alarm_count"] == 0
    reasons = {reason for search in workload.history.searches for _, reason in search.excluded}
    assert reasons <= {"overloaded", "unreachable"}
