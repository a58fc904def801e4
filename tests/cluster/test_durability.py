"""Acknowledged writes and deletes survive crashes and restarts."""

import shutil

import pytest
from support.checker import check_history
from support.corpus import make_queries
from support.oracle import Oracle
from support.workload import Workload


@pytest.mark.smoke
def test_acknowledged_writes_survive_kill_of_every_process(
    start_cluster, sample_passages, embedder, embedders_by_space
):
    cluster = start_cluster(etcd_members=3)
    cluster.client.load_passages(sample_passages)
    with Workload(cluster.urls, sample_passages, write_rate=200, writers_per_process=8) as workload:
        for _ in range(2):
            workload.wait_for_progress(write_count=200)
            cluster.kill_processes(*cluster.list_names())
            cluster.start_all()
        workload.wait_for_progress()
    passages = workload.check_promises(embedders_by_space, 4)
    oracle = Oracle(embedder, passages)
    for query in make_queries(passages, 20, seed=1):
        oracle.check_search(cluster.client, query, k=100)
    state = cluster.wait_for_state(lambda state: state["passage_count"] == len(passages), "all are counted")
    assert state["drift_alarm_count"] == 0


def test_cluster_up_resumes_without_repeating_options(start_cluster, sample_passages, sample_oracle):
    cluster = start_cluster(shards=6)
    cluster.client.load_passages(sample_passages)
    version = cluster.client.delete_passage("deleted")
    cluster.stop_all()
    assert not any(map(cluster.is_running, cluster.list_names()))
    cluster.options = {}
    cluster.start_all()
    assert sample_oracle.check_search(cluster.client, "assignment", k=1000)["shards"]["total"] == 6
    assert cluster.client.put_passage("deleted", "text") > version


def test_idempotency_key_survives_kill_of_every_process(start_cluster):
    cluster = start_cluster()
    headers = {"Idempotency-Key": "first-request"}
    version = cluster.client.put_passage("a", "text", headers=headers)
    cluster.client.delete_passage("a")
    cluster.kill_processes(*cluster.list_names())
    cluster.start_all()
    assert cluster.client.put_passage("a", "text", headers=headers) == version
    assert cluster.client.get_passage("a") is None


def test_unreachable_shards_are_excluded(start_cluster, sample_passages, embedders_by_space):
    cluster = start_cluster(shards=6, replicas=1)
    cluster.client.load_passages(sample_passages)
    shards = cluster.client.get_cluster_state()["shards"]
    lost_shards = [shard["shard"] for shard in shards if shard["replicas"][0]["node"] == "node-1"]
    with Workload(cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        cluster.kill_processes("node-1")
        shard_report = cluster.client.search("audit", timeout_ms=5000)["shards"]
        assert shard_report["excluded"] == [
            {"shard": shard, "reason": "unreachable"} for shard in lost_shards
        ]
        body = {"query": "audit", "allow_partial": False}
        cluster.client.send_request("POST", "/v1/search", body).expect_error(503)
        workload.wait_for_progress(answer_count=30, full_answer_count=0, write_count=0)
        cluster.start_processes("node-1")
        cluster.wait_until_verified()
        workload.wait_for_progress()
    workload.check_promises(embedders_by_space, 6)
    assert workload.history.count_operations()["partial_answers"] > 0


def test_checker_detects_rollback_of_every_disk(
    loaded_cluster, sample_passages, embedders_by_space, tmp_path
):
    """The control for all other tests: beyond the fault model writes are lost, and the checker says so."""
    cluster = loaded_cluster
    directories = {name: cluster.get_data_directory(name) for name in cluster.list_names()}
    cluster.stop_all()
    for name, directory in directories.items():
        shutil.copytree(directory, tmp_path / name)
    cluster.start_all()
    with Workload(cluster.urls, sample_passages) as workload:
        workload.wait_for_progress(write_count=200)
        cluster.stop_all()
        for name, directory in directories.items():
            shutil.rmtree(directory)
            shutil.move(tmp_path / name, directory)
        cluster.start_all()
        workload.wait_for_progress(full_answer_count=1000)
    workload.read_final_state()
    violations = check_history(workload.history, embedders_by_space, 4)
    assert violations.counts.keys() >= {"lost_write", "stale_get", "stale_hit", "missing_hit"}
