"""A damaged database keeps the acknowledged writes that no other node has, until the operator deletes it."""

import secrets
import shutil
import signal
import time

import pytest
from support.corpus import generate_passages
from support.database_files import flip_bit, get_current_manifest, get_database, list_live_tables
from support.disk_faults import DiskFaults
from support.erasure import delete_damaged_database, is_erasure_blocked
from support.recovery import (
    NODES,
    copy_disks,
    erase_disks,
    restore_disks,
    run_unblock_command,
    simulate_snapshots,
)
from support.waiting import wait_until


def roll_back_write(cluster, directory, names):
    """Write a passage, stop all processes, and restore the earlier disks of names. Returns the ID."""
    cluster.kill_processes("controller-0")
    copy_disks(cluster, directory, names)
    passage_id = secrets.token_hex(32)
    cluster.client.put_passage(passage_id, "later write")
    cluster.kill_processes(*filter(cluster.is_running, cluster.list_names("node")), "gateway-0")
    restore_disks(cluster, directory, names)
    erase_disks(cluster, ["gateway-0"])
    return passage_id


def assert_database_is_retained(cluster, name):
    quarantine = get_database(cluster, name).with_suffix(".corrupt")
    wait_until(quarantine.exists, "the database is quarantined")
    cluster.wait_until_verified()
    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    assert "deleting the damaged replica" not in cluster.read_log(name)
    assert any(quarantine.glob("*.sst")) or any(quarantine.glob("*.log"))
    return quarantine


def test_unreadable_database_of_a_lost_node_outlasts_erasures_and_rebuilds(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    cluster.kill_processes("node-2")
    cluster.client.load_passages([{"id": "evict", "text": "notice"}])
    passage_id = roll_back_write(cluster, tmp_path, ["node-1"])
    database = get_database(cluster, "node-0")
    flip_bit(get_current_manifest(database), 10)
    cluster.start_processes("controller-0", "gateway-0", *NODES)
    run_unblock_command(cluster, "node-0")
    quarantine = assert_database_is_retained(cluster, "node-0")

    cluster.kill_processes("node-0")
    flip_bit(get_current_manifest(database), 10)
    cluster.start_processes("node-0")
    wait_until(
        lambda: any(database.parent.glob("database.corrupt-*")) and quarantine.exists(),
        "the second database is quarantined",
    )
    cluster.wait_until_verified()
    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    (retained,) = database.parent.glob("database.corrupt-*")
    assert any(passage_id.encode() in path.read_bytes() for path in retained.glob("*.log"))
    retained.rename(tmp_path / "retained")
    delete_damaged_database(cluster)
    cluster.run_command("erase", "--wait")


def list_replica_nodes(cluster):
    return [replica["node"] for replica in cluster.client.get_cluster_state()["shards"][0]["replicas"]]


def write_tables(cluster, name):
    cluster.client.load_passages(generate_passages(3000, seed=5), batch_size=50)
    cluster.kill_processes(name, signal_number=signal.SIGTERM)
    cluster.start_processes(name)
    cluster.wait_until_verified()


def fork_unnoticed(cluster, directory, name):
    """Let the shard continue without a write that only the stopped node called name has."""
    write_tables(cluster, name)
    other_names = [other for other in cluster.list_names("node") if other != name]
    roll_back_write(cluster, directory, other_names)
    cluster.start_processes("controller-0", "gateway-0", *other_names)
    cluster.wait_for_full_answers()


def damage_files(database, kinds):
    if "table" in kinds:
        table = max(list_live_tables(database, "texts"), key=lambda path: path.stat().st_size)
        table.write_bytes(table.read_bytes()[:1000])
    if "manifest" in kinds:
        flip_bit(get_current_manifest(database), 10)


@pytest.mark.parametrize("kinds", ["table", "manifest"])
def test_damaged_database_with_an_unreported_fork_is_retained(start_cluster, monkeypatch, tmp_path, kinds):
    simulate_snapshots(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    fork_unnoticed(cluster, tmp_path, "node-2")
    damage_files(get_database(cluster, "node-2"), kinds)
    cluster.start_processes("node-2")
    assert_database_is_retained(cluster, "node-2")


@pytest.mark.parametrize("kinds", ["table", "manifest"])
def test_fork_of_a_moved_shard_is_retained_after_a_crash_during_the_quarantine(
    start_cluster, monkeypatch, tmp_path, kinds
):
    simulate_snapshots(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, nodes=4, controllers=1, gateways=1)
    name = list_replica_nodes(cluster)[-1]
    with DiskFaults(cluster, name) as faults:
        fork_unnoticed(cluster, tmp_path, name)
        cluster.run_command("nodes", "drain", name)
        wait_until(lambda: name not in list_replica_nodes(cluster), "the shard has moved")
        # A new controller sends no assignment of a shard that the node does not report.
        cluster.kill_processes("controller-0")
        cluster.start_processes("controller-0")
        damage_files(get_database(cluster, name), kinds)
        # The node writes this file between the move of its database and its next report.
        faults.set_rule("sync", ".running")
        faults.start_process()
        faults.wait_for_match()
        cluster.kill_processes(name)
    assert get_database(cluster, name).with_suffix(".corrupt").exists()
    cluster.start_processes(name)
    assert_database_is_retained(cluster, name)


@pytest.mark.parametrize("kinds", ["manifest", "table"])
def test_damaged_database_without_a_fork_stays_until_the_operator_deletes_it(start_cluster, kinds):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    write_tables(cluster, "node-2")
    cluster.kill_processes(*NODES)
    cluster.start_processes(*NODES[:2])
    cluster.wait_for_full_answers()
    damage_files(get_database(cluster, "node-2"), kinds)
    cluster.start_processes("node-2")
    quarantine = assert_database_is_retained(cluster, "node-2")
    delete_damaged_database(cluster)
    cluster.run_command("erase", "--wait")
    assert list(quarantine.parent.glob("database.*")) == []


def test_damaged_database_is_retained_if_it_appears_after_the_start(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    database = get_database(cluster, "node-2")
    cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
    moved_directory = shutil.copytree(database, tmp_path / "moved")
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    cluster.run_command("erase", "--wait")
    moved_directory.rename(database.with_suffix(".corrupt"))
    assert_database_is_retained(cluster, "node-2")


def test_retained_database_does_not_repeat_the_erasure_pass(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    database = get_database(cluster, "node-0")
    database.with_suffix(".corrupt").mkdir()
    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    # A pass deletes every write-ahead log.
    logs = set(database.glob("*.log"))
    cluster.client.put_passage("later", "later write")
    time.sleep(5)
    assert max(logs).exists()
    delete_damaged_database(cluster)
    cluster.run_command("erase", "--wait")
