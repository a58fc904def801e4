"""A `--lost` declaration ends when its node starts, even if that node crashes or etcd is restored."""

import re

import pytest
from support.erasure import assert_erasure_awaits
from support.etcd import run_etcdctl
from support.keys import connect, create_admin_key
from support.recovery import (
    assert_passage_ids,
    assert_shards_wait,
    copy_disks,
    erase_disks,
    kill_all_processes,
    restore_disks,
    restore_etcd_snapshot,
    run_unblock_command,
    wait_for_blocked_shards,
    write_passages,
)
from support.waiting import wait_until


@pytest.fixture
def cluster(request, start_cluster, tmp_path):
    """node-0 has lost its disk and is declared lost. tmp_path has a snapshot of etcd from that time."""
    cluster = start_cluster(shards=getattr(request, "param", 1), controllers=1, gateways=1)
    cluster.kill_processes("node-0")
    erase_disks(cluster, ["node-0"])
    write_passages(cluster, "old")
    wait_until(lambda: declare_lost(cluster, "node-0"), "node-0 is declared lost")
    copy_disks(cluster, tmp_path, ["etcd-0"])
    return cluster


def declare_lost(cluster, name):
    return cluster.client.send_request("DELETE", f"/v1/nodes/{name}?lost=true").status == 200


def restart_after_outage(cluster, snapshot_directory, names):
    erase_disks(cluster, ["controller-0", "gateway-0"])
    restore_etcd_snapshot(cluster, snapshot_directory)
    cluster.start_processes("etcd-0", "controller-0", "gateway-0", *names)


def test_shard_waits_for_a_node_whose_declaration_a_restore_has_revived(cluster, tmp_path):
    cluster.kill_processes("node-1")
    cluster.start_processes("node-0")
    wait_until(lambda: "in sync again" in cluster.read_log("controller-0"), "the declaration ends")
    expected_ids = write_passages(cluster, "old") | write_passages(cluster, "new")
    kill_all_processes(cluster)
    erase_disks(cluster, ["node-2"])
    restart_after_outage(cluster, tmp_path / "etcd-0", ["node-1", "node-2"])
    assert_shards_wait(cluster, expected_ids, "[node-0] have not reported")
    wait_for_blocked_shards(cluster, "unblock_command", "node-0")
    cluster.start_processes("node-0")
    assert_passage_ids(cluster, expected_ids)


def test_repeated_declaration_ends_the_wait(cluster):
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("controller-0", "node-1")
    cluster.start_processes("controller-0")
    run_unblock_command(cluster, "node-0", "node-1")
    assert_passage_ids(cluster, expected_ids)


def test_revived_declaration_gives_up_no_later_write(cluster, tmp_path):
    copy_disks(cluster, tmp_path, ["node-1", "node-2"])
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    write_passages(cluster, "new")
    kill_all_processes(cluster)
    restore_disks(cluster, tmp_path, ["node-1", "node-2"])
    restart_after_outage(cluster, tmp_path / "etcd-0", ["node-1", "node-2"])
    cluster.wait_for_state(lambda state: state["shards"][0]["searchable"], "the old disks serve")
    cluster.start_processes("node-0")
    wait_for_blocked_shards(cluster, "blocked_reason", "node-0 holds acknowledged writes")


def test_erasure_awaits_a_node_whose_declaration_a_restore_has_revived(cluster, tmp_path):
    cluster.options["nodes"] = 4
    cluster.start_all()
    cluster.kill_processes("node-0", "etcd-0", "controller-0")
    restore_etcd_snapshot(cluster, tmp_path / "etcd-0")
    cluster.start_processes("etcd-0", "controller-0")
    cluster.wait_for_state(
        lambda state: state["nodes"][0]["name"] != "node-0" or state["nodes"][0]["replica_count"] == 0,
        "the replica of node-0 is rebuilt",
    )
    assert_erasure_awaits(cluster, "node-0")
    cluster.run_command("nodes", "remove", "node-0")
    cluster.run_command("erase", "--wait")


def test_declaration_does_not_cover_the_replicas_of_a_running_node(start_cluster):
    def list_nodes(shard):
        return {replica["node"] for replica in shard["replicas"]}

    def count_serving_replicas(state):
        return sum(replica["state"] == "verified" for replica in state["shards"][0]["replicas"])

    cluster = start_cluster(shards=2, nodes=4, controllers=1)
    write_passages(cluster, "old")
    first_nodes, second_nodes = map(list_nodes, cluster.wait_until_verified()["shards"])
    lost_nodes = sorted(first_nodes & second_nodes)
    assert len(lost_nodes) == 2
    # Shard 1 waits for its last disk, so the declaration outlasts the rebuild of shard 0.
    cluster.kill_processes(*second_nodes)
    erase_disks(cluster, lost_nodes)
    cluster.wait_for_state(lambda state: sum(node["alive"] for node in state["nodes"]) == 1, "three are dead")
    cluster.run_command("nodes", "remove", *lost_nodes, "--lost")
    cluster.start_processes(*lost_nodes)
    cluster.wait_for_state(lambda state: count_serving_replicas(state) == 3, "shard 0 is rebuilt")
    cluster.run_command("nodes", "remove", *lost_nodes, "--lost")

    # A majority that is only cut off would keep serving beside the third replica.
    cluster.pause_processes(*lost_nodes)
    state = cluster.wait_for_state(
        lambda state: (
            sum(node["alive"] for node in state["nodes"]) == 1
            and (state["shards"][0]["searchable"] or "unblock_command" in state["shards"][0])
        ),
        "the controller has planned shard 0",
    )
    assert "no majority" in state["shards"][0].get("blocked_reason", "")
    cluster.resume_processes(*lost_nodes)


@pytest.mark.parametrize("cluster", [4], indirect=True, ids=["4_shards"])
def test_revocation_awaits_a_voter_whose_declaration_a_restore_has_revived(cluster, tmp_path):
    def list_voter_names():
        output = run_etcdctl(cluster, "get", "/driftless/keys-voters", "--print-value-only", "--hex")
        return re.findall(rb"node-\d", bytes.fromhex(output.replace("\\x", "")))

    cluster.options["nodes"] = 4
    cluster.start_all()
    wait_until(lambda: len(set(names := list_voter_names())) == len(names) == 4, "all four nodes vote")
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    create_admin_key(admin, "former")
    # Half of the voters can renew the lease of a gateway on their side of a partition.
    cluster.kill_processes("node-0", "node-1", "etcd-0", "controller-0")
    restore_etcd_snapshot(cluster, tmp_path / "etcd-0")
    cluster.start_processes("etcd-0", "controller-0")

    def is_declaration_revived():
        response = admin.send_request("GET", "/v1/cluster")
        return response.status == 200 and response.parse_json()["nodes"][0].get("lost")

    wait_until(is_declaration_revived, "the declaration is revived")
    assert "2 of 4 nodes do not answer" in admin.send_request("DELETE", "/v1/keys/former").expect_error(503)
