"""Searches without a read fence, while replicas, controllers and the floor shard fail.

The schedule needs network namespaces of its own, so the test runs this file as a program.
"""

import itertools
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.corpus import generate_passages
from support.metrics import read_node_metric
from support.network import ISOLATION_PREFIX, PartitionableCluster, find_isolation_error
from support.oracle import compute_shard
from support.waiting import wait_until

SHARD_COUNT = 2
TEXT = "The zanzibar escrow is released at midnight."
PASSAGE_IDS = [
    name for name in (f"escrow-{index}" for index in range(40)) if compute_shard(name, SHARD_COUNT) == 1
]


def list_links(first_names, second_names):
    return [*itertools.product(first_names, second_names), *itertools.product(second_names, first_names)]


def list_nodes(cluster, shard):
    """The primary comes first."""
    replicas = cluster.client.get_cluster_state()["shards"][shard]["replicas"]
    return [replica["node"] for replica in sorted(replicas, key=lambda replica: not replica["primary"])]


def count_queries(cluster, nodes, reason):
    series = f'driftless_node_query_fences_total{{reason="{reason}"}}'
    return sum(read_node_metric(cluster, node, series) for node in nodes)


def search_ids(client):
    """Return the IDs of PASSAGE_IDS in the answer, or None if it lacks shard 1."""
    response = client.send_request("POST", "/v1/search", {"query": TEXT, "k": 40, "timeout_ms": 2000})
    if response.status != 200:
        return None
    answer = response.parse_json()
    if any(shard["shard"] == 1 for shard in answer["shards"]["excluded"]):
        return None
    return {hit["id"] for hit in answer["hits"]} & set(PASSAGE_IDS)


def wait_for_unfenced_searches(cluster, client, nodes, expected_ids):
    """Wait for ten right answers in a row, for which none of the nodes has fenced."""

    def count_fences():
        return sum(read_node_metric(cluster, node, "driftless_node_fence_seconds_count") for node in nodes)

    def are_searches_unfenced():
        fence_count, query_count = count_fences(), count_queries(cluster, nodes, "none")
        answers = [search_ids(client) for _ in range(10)]
        assert all(ids in (None, expected_ids) for ids in answers), answers
        return (
            None not in answers
            and count_fences() == fence_count
            and count_queries(cluster, nodes, "none") >= query_count + 10
        )

    wait_until(are_searches_unfenced, f"{nodes} answer without fences")


def check_evicted_replica(cluster, node, live_ids):
    """gateway-1 reaches only this replica of shard 1, which reaches neither a peer nor a controller."""
    peers = [peer for peer in list_nodes(cluster, 1) if peer != node]
    others = [name for name in cluster.list_names("node", "controller") if name != node]
    links = list_links([node], [*others, "gateway-0"]) + list_links(["gateway-1"], peers)
    client = cluster.get_client(1)
    wait_for_unfenced_searches(cluster, client, [node, *peers], live_ids)
    cluster.cut_links(links)
    # No write has evicted it yet, so it is provably current without a majority.
    wait_for_unfenced_searches(cluster, client, [node], live_ids)

    deleted_id = live_ids.pop()
    path = f"/v1/passages/{deleted_id}"
    old_epoch_count = count_queries(cluster, [node], "old_epoch")
    with ThreadPoolExecutor(1) as executor:
        deletion = executor.submit(
            wait_until,
            lambda: cluster.client.send_request("DELETE", path).status == 200,
            "the delete succeeds",
        )
        while not deletion.done():
            search_ids(client)
        deletion.result()
    for _ in range(3):
        assert search_ids(client) is None

    def has_refused_for_its_epoch():
        assert search_ids(client) is None
        return count_queries(cluster, [node], "old_epoch") > old_epoch_count

    wait_until(has_refused_for_its_epoch, f"{node} gets a floor above its epoch")
    cluster.restore_links(links)
    cluster.wait_until_verified()


def check_floor_shard_outage(cluster, live_ids):
    floor_nodes, nodes = list_nodes(cluster, 0), list_nodes(cluster, 1)
    cluster.kill_processes(*floor_nodes[:2])
    wait_until(lambda: search_ids(cluster.client) == live_ids, "shard 1 answers with fences")
    cluster.kill_processes(*nodes)
    cluster.start_processes(*nodes)
    path = f"/v1/passages/{live_ids.pop()}"
    wait_until(lambda: cluster.client.send_request("DELETE", path).status == 200, "shard 1 accepts writes")
    wait_until(lambda: search_ids(cluster.client) == live_ids, "shard 1 answers after its restart")
    cluster.start_processes(*floor_nodes[:2])
    cluster.wait_until_verified()
    wait_for_unfenced_searches(cluster, cluster.client, nodes, live_ids)


def check_controller_outage(cluster, live_ids):
    floor_nodes, nodes = list_nodes(cluster, 0), list_nodes(cluster, 1)
    cluster.kill_processes(*cluster.list_names("controller", "etcd"))
    wait_for_unfenced_searches(cluster, cluster.client, nodes, live_ids)
    cluster.kill_processes(floor_nodes[0], nodes[0])
    for client in (cluster.client, cluster.get_client(1)):
        wait_for_unfenced_searches(cluster, client, nodes[1:], live_ids)


def run_schedule(directory, model_path):
    options = {"shards": SHARD_COUNT, "nodes": 6, "etcd_members": 1, "node_threads": 1}
    with PartitionableCluster(directory, model=model_path, **options) as cluster:
        escrow_passages = [{"id": name, "text": TEXT} for name in PASSAGE_IDS]
        cluster.client.load_passages(generate_passages(200, seed=1) + escrow_passages)
        live_ids = set(PASSAGE_IDS)
        wait_for_unfenced_searches(cluster, cluster.client, list_nodes(cluster, 0), live_ids)
        for index in (0, 2):
            check_evicted_replica(cluster, list_nodes(cluster, 1)[index], live_ids)
        check_floor_shard_outage(cluster, live_ids)
        check_controller_outage(cluster, live_ids)


def test_unfenced_searches_are_current_and_survive_failures(tmp_path, model_path):
    if error := find_isolation_error():
        pytest.fail(error)
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    subprocess.run(
        [*ISOLATION_PREFIX, sys.executable, __file__, tmp_path, model_path], env=environment, check=True
    )


if __name__ == "__main__":
    run_schedule(*sys.argv[1:])
