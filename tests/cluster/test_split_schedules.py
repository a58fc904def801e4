"""Arranges the schedules in which a request or a fault meets a split."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.oracle import compute_shard
from support.recovery import erase_disks, kill_all_processes, restore_etcd_snapshot, save_etcd_snapshot
from support.splits import list_shard_ids, split_shards
from support.waiting import wait_until

NOTES = [{"id": f"note-{index}", "text": "a note", "metadata": {"kind": "note"}} for index in range(40)]


def start_split(client, shard_count):
    client.send_request("POST", "/v1/shards/split", {"shard_count": shard_count}).expect_json()


def wait_for_shards(cluster, shard_count):
    cluster.wait_for_state(
        lambda state: not state["split"] and len(state["shards"]) == shard_count, "the splits finish"
    )


def read_versions(cluster):
    return {passage["id"]: passage["version"] for passage in cluster.client.list_passages()}


def list_nodes(cluster, shard_index):
    return [replica["node"] for replica in cluster.wait_until_verified()["shards"][shard_index]["replicas"]]


def find_primary(cluster):
    replicas = cluster.wait_until_verified()["shards"][0]["replicas"]
    return next(replica["node"] for replica in replicas if replica["primary"])


def test_change_that_is_cancelled_after_a_split_starts_on_no_child(start_cluster):
    """Its gateway has surveyed the parent, and is paused before the start reaches a log."""
    cluster = start_cluster(shards=1)
    client = cluster.get_client(1)
    client.load_passages(NOTES)
    primary = find_primary(cluster)
    request = ("POST", "/v1/delete", {"filter": {"kind": "note"}, "confirm": True})
    headers = {"Idempotency-Key": "delete"}
    with ThreadPoolExecutor(1) as executor, contextlib.closing(Client(cluster.urls[0])) as first_client:
        cluster.pause_processes(primary)
        first_attempt = executor.submit(first_client.send_request, *request, headers)
        time.sleep(0.8)
        cluster.pause_processes("gateway-0")
        try:
            cluster.resume_processes(primary)
            start_split(client, 2)
            wait_until(lambda: list_shard_ids(client.get_cluster_state()) == [1, 2], "the map is switched")
            # On a busy machine, a failover can let the first attempt start before the pause.
            assert client.send_request(*request, headers | {"Cancel-Request": "true"}).status in (200, 409)
            client.load_passages(NOTES)
        finally:
            cluster.resume_processes("gateway-0")
        response = first_attempt.result()
    assert client.count_passages() == len(NOTES), response


def test_export_of_a_child_that_is_being_copied_is_complete_or_refused(start_cluster, sample_passages):
    cluster = start_cluster(shards=1)
    cluster.client.load_passages(sample_passages)
    expected_count = sum(compute_shard(passage["id"], 1, 1) == 1 for passage in sample_passages)
    start_split(cluster.client, 2)
    path = "/v1/export/passages?shard=1"
    response = wait_until(
        lambda: (reply := cluster.client.send_request("GET", path)).status == 200 and reply,
        "shard 1 is exported",
        interval_s=0,
    )
    assert int(response.headers["Driftless-Passage-Count"]) == expected_count


@pytest.mark.parametrize(
    "delay_s", [0.05, *(pytest.param(each, marks=pytest.mark.long) for each in (0, 0.15, 0.4))]
)
def test_last_replica_finishes_a_split_after_a_declared_loss(start_cluster, sample_passages, delay_s):
    cluster = start_cluster(shards=1, nodes=5)
    cluster.client.load_passages(sample_passages)
    cluster.client.declare_field("fee", "number")
    versions, lost_nodes = read_versions(cluster), list_nodes(cluster, 0)[:2]
    start_split(cluster.client, 2)
    time.sleep(delay_s)
    cluster.kill_processes(*lost_nodes)
    cluster.wait_for_state(
        lambda state: not any(node["alive"] for node in state["nodes"] if node["name"] in lost_nodes),
        "both nodes are dead",
    )
    cluster.run_command("nodes", "remove", *lost_nodes, "--lost")
    wait_for_shards(cluster, 2)
    cluster.wait_until_verified()
    assert read_versions(cluster) == versions
    passage = {"text": "A fee.", "metadata": {"fee": "none"}}
    cluster.client.send_request("PUT", "/v1/passages/fee", passage).expect_error(400)


def test_parent_and_children_leave_nodes_that_are_drained_during_a_split(start_cluster, sample_passages):
    cluster = start_cluster(shards=1, nodes=6)
    cluster.client.load_passages(sample_passages)
    versions, drained_nodes = read_versions(cluster), list_nodes(cluster, 0)
    start_split(cluster.client, 4)
    for name in drained_nodes:
        cluster.client.send_request("PUT", f"/v1/drains/{name}").expect_json()
    wait_for_shards(cluster, 4)
    cluster.wait_for_state(
        lambda state: (
            not any(node["replica_count"] for node in state["nodes"] if node["name"] in drained_nodes)
        ),
        "the drains finish",
    )
    cluster.kill_processes(*drained_nodes)
    cluster.wait_for_full_answers()
    assert read_versions(cluster) == versions
    cluster.client.declare_field("fee", "number")


def test_restored_etcd_does_not_create_children_again_while_their_nodes_are_away(start_cluster, tmp_path):
    """The other group of nodes reports the shard map, and no configuration of those children."""
    cluster = start_cluster(shards=2, nodes=6, zones=3, controllers=1)
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    emptied_node, *absent_nodes = list_nodes(cluster, 1)
    split_shards(cluster, 4)
    cluster.client.load_passages(NOTES)
    versions = read_versions(cluster)
    kill_all_processes(cluster)
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    erase_disks(cluster, ["controller-0", emptied_node, *cluster.list_names("gateway")])
    cluster.start_processes(*(name for name in cluster.list_names() if name not in absent_nodes))
    cluster.wait_for_state(
        lambda state: [shard["shard"] for shard in state["shards"] if shard.get("blocked_reason")] == [4, 5],
        "the children of shard 1 wait",
    )
    cluster.client.send_request("POST", "/v1/count", {}).expect_error(503)
    cluster.start_all()
    cluster.wait_until_verified()
    assert read_versions(cluster) == versions
