"""A replica that is cut off and keeps running, while shard 0 can store no floor.

The schedules need network namespaces of their own, so the tests run this file as a program.
"""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.client import Client
from support.network import ISOLATION_PREFIX, PartitionableCluster, find_isolation_error
from support.recovery import simulate_separate_machines
from support.waiting import wait_until
from test_unfenced_scans import (
    PASSAGE_IDS,
    SHARD_COUNT,
    TEXT,
    count_queries,
    list_links,
    list_nodes,
    search_ids,
    wait_for_unfenced_searches,
)

DELETED_ID = PASSAGE_IDS[0]


class Outage:
    """gateway-1 reaches only shard 0 and `node`, a secondary of shard 1. Those reach no controller."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.client = cluster.get_client(1)
        floor_nodes = list_nodes(cluster, 0)
        *self.peers, self.node = list_nodes(cluster, 1)
        cluster.client.load_passages([{"id": name, "text": TEXT} for name in PASSAGE_IDS])
        wait_for_unfenced_searches(cluster, self.client, [*self.peers, self.node], set(PASSAGE_IDS))
        connected_names = [*self.peers, "controller-0"]
        self._floor_links = list_links(floor_nodes, ["controller-0"])
        cluster.cut_links(
            self._floor_links
            # These stay cut, so that no rebuild takes `node` out of the routes.
            + list_links(floor_nodes, self.peers)
            + list_links([self.node], [*connected_names, *floor_nodes, "gateway-0"])
            + list_links(["gateway-1"], connected_names)
        )

    def delete_passage(self):
        path = f"/v1/passages/{DELETED_ID}"
        client = Client(self.cluster.urls[0])
        wait_until(lambda: client.send_request("DELETE", path).status in (200, 404), "the delete succeeds")

    def find_unblock_command(self):
        shard = self.cluster.client.get_cluster_state()["shards"][1]
        return shard.get("unblock_command") if "wait for shard 0" in shard.get("blocked_reason", "") else None

    def reconnect_floor_shard(self):
        self.cluster.restore_links(self._floor_links)


def check_owed_floor(outage, executor):
    cluster = outage.cluster
    deletion = executor.submit(outage.delete_passage)
    cluster.run_command(*wait_until(outage.find_unblock_command, "shard 1 waits for shard 0").split()[1:])
    deletion.result()
    wait_until(lambda: search_ids(outage.client) == set(PASSAGE_IDS), "the false declaration has its effect")
    cluster.kill_processes("controller-0")
    outage.reconnect_floor_shard()
    cluster.start_processes("controller-0")
    refusal_count = count_queries(cluster, [outage.node], "old_epoch")
    wait_until(
        lambda: (
            search_ids(outage.client) is None
            and count_queries(cluster, [outage.node], "old_epoch") > refusal_count
        ),
        f"{outage.node} gets a floor above its epoch",
    )
    assert search_ids(outage.client) is None


def check_clone(outage, executor):
    cluster = outage.cluster

    def count_admissions():
        return len(re.findall(rf"in_sync=\[[^]]*{outage.node}", cluster.read_log("controller-0")))

    admission_count = count_admissions()
    cluster.start_copy(outage.node, host_name=outage.peers[0])
    wait_until(lambda: count_admissions() > admission_count, "an epoch admits the clone")
    deletion = executor.submit(outage.delete_passage)
    wait_until(lambda: deletion.done() or outage.find_unblock_command(), "the delete ends, or waits")
    wait_until(lambda: search_ids(outage.client) == set(PASSAGE_IDS), "the original still answers")
    assert not deletion.done()
    outage.reconnect_floor_shard()
    deletion.result()
    assert search_ids(outage.client) is None


def run_schedule(check_name, directory, model_path):
    options = {"shards": SHARD_COUNT, "nodes": 6, "controllers": 1, "etcd_members": 1, "node_threads": 1}
    with (
        PartitionableCluster(directory, model=model_path, **options) as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        globals()[check_name](Outage(cluster), executor)


def run_isolated(check, directory, model_path):
    if error := find_isolation_error():
        pytest.fail(error)
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    command = [*ISOLATION_PREFIX, sys.executable, __file__, check.__name__, directory, model_path]
    subprocess.run(command, env=environment, check=True)


def test_next_controller_stores_the_floor_of_a_node_that_was_declared_lost(tmp_path, model_path):
    run_isolated(check_owed_floor, tmp_path, model_path)


def test_clone_does_not_end_the_wait_for_the_floor(tmp_path, model_path, monkeypatch):
    simulate_separate_machines(monkeypatch, tmp_path, are_disks_cloned=True)
    run_isolated(check_clone, tmp_path / "cluster", model_path)


def test_machines_that_crash_need_no_operator_unless_shard_0_stays_down(start_cluster, tmp_path, monkeypatch):
    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=SHARD_COUNT, nodes=6, controllers=1)
    floor_nodes, nodes = list_nodes(cluster, 0), list_nodes(cluster, 1)

    def restart_nodes(*names):
        cluster.kill_processes(*names)
        cluster.start_processes(*names)

    def put_passage():
        return cluster.client.send_request("PUT", f"/v1/passages/{DELETED_ID}", {"text": TEXT}).status == 200

    def is_restart_awaited():
        state = cluster.client.get_cluster_state()["shards"][1]
        return "opened with" in cluster.read_current_log(nodes[2]) and state.get("unblock_command")

    restart_nodes(*floor_nodes, nodes[2])
    cluster.wait_until_verified()
    cluster.kill_processes(*floor_nodes[:2])
    restart_nodes(*nodes)
    wait_until(put_passage, "shard 1 recovers without shard 0")
    cluster.wait_for_state(
        lambda state: all(replica["state"] == "verified" for replica in state["shards"][1]["replicas"]),
        "all replicas of shard 1 serve",
    )
    restart_nodes(nodes[2])
    command = wait_until(is_restart_awaited, "shard 1 waits for the floor")
    wait_until(lambda: search_ids(cluster.client) == {DELETED_ID}, "shard 1 answers meanwhile")
    assert command == f"driftless nodes remove {nodes[2]} --lost"
    cluster.run_command(*command.split()[1:])
    wait_until(put_passage, "the declaration ends the wait")


if __name__ == "__main__":
    run_schedule(*sys.argv[1:])
