"""Drift incidents name their cause, and repair needs no control plane."""

import shutil

from support.drift import DRIFTS, SENSITIVE_TEXTS, wait_for_repair
from support.oracle import Oracle
from support.waiting import wait_until
from support.workload import Workload

SHARD_COUNT = 4


def list_model_files(cluster, name):
    return sorted(cluster.get_data_directory(name).rglob("*.model"))


def list_incidents(cluster):
    return cluster.client.send_request("GET", "/v1/incidents").expect_json()["incidents"]


def test_replaced_model_files_are_reported_and_restored(
    sensitive_cluster, sensitive_passages, embedders_by_space, model_path, other_model_path
):
    cluster = sensitive_cluster
    names = ["node-0", "node-1", "gateway-1"]
    paths = [path for name in names for path in list_model_files(cluster, name)]
    assert len(paths) == len(names)
    with Workload(cluster.urls, sensitive_passages, extra_texts=SENSITIVE_TEXTS) as workload:
        cluster.kill_processes("node-1")
        for path in paths:
            shutil.copyfile(other_model_path, path.with_suffix(".new"))
            path.with_suffix(".new").replace(path)
        cluster.start_processes("node-1")
        wait_for_repair(cluster, previous_alarm_count=len(names) - 1)
        workload.wait_for_progress(full_answer_count=200, write_count=50)
    workload.check_promises(embedders_by_space, SHARD_COUNT)
    incidents = {(incident["process"], incident["detector"]) for incident in list_incidents(cluster)}
    assert incidents == {(name, "model_file") for name in names}
    assert all(path.read_bytes() == model_path.read_bytes() for path in paths)


def test_held_repair_waits_for_its_release(sensitive_cluster):
    cluster = sensitive_cluster
    for shard in (1, 2):
        cluster.client.inject_fault(kind="weights", shard=shard, stored_fraction=1, hold_repair_seconds=600)

    def wait_for_states(*expected):
        def has_states(state):
            return [
                {replica["state"] for replica in shard["replicas"]} for shard in state["shards"][1:3]
            ] == [{name} for name in expected]

        cluster.wait_for_state(has_states, f"shards 1 and 2 are {expected}")

    wait_for_states("drifted", "drifted")
    cluster.client.inject_fault(shard=2, hold_repair_seconds=0)
    wait_for_states("drifted", "verified")
    for body in ({"shard": 1, "hold_repair_seconds": -1}, {"gateway": "gateway-0", "hold_repair_seconds": 1}):
        cluster.client.send_request("POST", "/v1/faults", body).expect_error(400)
    cluster.client.inject_fault(shard=1, hold_repair_seconds=0)
    cluster.wait_until_verified()


def test_idle_drift_is_found_by_the_anchor_probe_and_explained(sensitive_cluster, embedders_by_space):
    cluster = sensitive_cluster
    cluster.client.inject_fault(**DRIFTS["scale_up"], shard=1, replica=0)
    wait_for_repair(cluster, previous_alarm_count=0)
    wait_until(lambda: list_incidents(cluster)[0]["repaired_unix_ms"], "the incident is closed")
    [incident] = list_incidents(cluster)
    assert (incident["shard"], incident["detector"]) == (1, "anchor_probe")
    assert incident["measured_space"] not in embedders_by_space
    assert incident["explanation"]["cause"] == "scale"
    assert incident["damaged_vector_count"] == 0


def test_drift_is_repaired_while_the_control_plane_is_down(start_cluster, sensitive_passages, embedder):
    cluster = start_cluster(shards=1)
    cluster.client.load_passages(sensitive_passages)
    oracle = Oracle(embedder, sensitive_passages)
    control_names = cluster.list_names("etcd", "controller")
    cluster.kill_processes(*control_names)
    cluster.client.inject_fault(**DRIFTS["weights"], shard=0, stored_fraction=1.0)
    wait_until(
        lambda: all("repaired shard 0" in cluster.read_log(name) for name in cluster.list_names("node")),
        "every replica is repaired",
    )
    cluster.wait_for_full_answers()
    for query in SENSITIVE_TEXTS:
        oracle.check_search(cluster.client, query, k=1000)

    cluster.start_processes(*control_names)
    assert wait_for_repair(cluster, previous_alarm_count=2)["drift_alarm_count"] == 3
