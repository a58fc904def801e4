"""A damaged database keeps the acknowledged writes that no other node has, even after --lost."""

import errno
import secrets
import shutil
import signal
import time

import pytest
from support.corpus import generate_passages
from support.database_files import flip_bit, get_current_manifest, get_database, list_live_tables
from support.disk_faults import DiskFaults
from support.erasure import is_erasure_blocked
from support.etcd import delete_record_field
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


def assert_database_is_erased(cluster, name):
    quarantine = get_database(cluster, name).with_suffix(".corrupt")
    wait_until(quarantine.exists, "the database is quarantined")
    cluster.wait_until_verified()
    assert not is_erasure_blocked(cluster, "may hold acknowledged writes")
    assert not quarantine.exists()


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
    wait_until(lambda: not (quarantine / "forked").exists(), "the second database is quarantined")
    cluster.wait_until_verified()
    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    (retained,) = database.parent.glob("database.corrupt-*")
    assert any(passage_id.encode() in path.read_bytes() for path in retained.glob("*.log"))
    retained.rename(tmp_path / "retained")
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
    if "published" in kinds:
        flip_bit(database / "published", 10)
    if "unlink" in kinds:
        (database / "published").unlink()


@pytest.mark.parametrize("kinds", ["table", "manifest", "manifest+published"])
def test_damaged_database_with_an_unreported_fork_is_retained(start_cluster, monkeypatch, tmp_path, kinds):
    simulate_snapshots(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    fork_unnoticed(cluster, tmp_path, "node-2")
    damage_files(get_database(cluster, "node-2"), kinds)
    cluster.start_processes("node-2")
    assert_database_is_retained(cluster, "node-2")


@pytest.mark.parametrize("kinds", ["table", "manifest", "manifest+unlink"])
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


@pytest.mark.parametrize("kinds", ["manifest", "table+published"])
def test_damaged_database_without_a_fork_is_erased_after_a_crash_of_all_nodes(start_cluster, kinds):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    write_tables(cluster, "node-2")
    cluster.kill_processes(*NODES)
    cluster.start_processes(*NODES[:2])
    cluster.wait_for_full_answers()
    database = get_database(cluster, "node-2")
    damage_files(database, kinds)
    cluster.start_processes("node-2")
    assert_database_is_erased(cluster, "node-2")


def delete_recoveries(cluster):
    """Restart the controller on a record of shard 0 without recoveries, as 41f7d39 stored it."""
    cluster.kill_processes("controller-0")
    # StoredRecord.shard, ShardRecord.configuration, ShardConfiguration.recoveries
    delete_record_field(cluster, "/driftless/state/shards/00000", [5, 1, 6])
    cluster.start_processes("controller-0")


@pytest.mark.parametrize("kinds", ["table", "table+link", "table+unrecorded", "manifest"])
def test_forked_quarantine_of_a_release_is_retained(start_cluster, monkeypatch, tmp_path, kinds):
    simulate_snapshots(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    fork_unnoticed(cluster, tmp_path, "node-2")
    damage_files(get_database(cluster, "node-2"), kinds)
    cluster.start_processes("node-2")
    quarantine = assert_database_is_retained(cluster, "node-2")
    cluster.kill_processes("node-2")
    for name in ("published", "forked", "handed-over"):  # No release writes these.
        (quarantine / name).unlink()
    if "unrecorded" in kinds:
        delete_recoveries(cluster)
        (cluster.get_data_directory("node-2") / "view").unlink()
    if "link" in kinds:  # The running database has reused the target.
        vector_directory = get_database(cluster, "node-2") / "vectors"
        target = vector_directory.rename(cluster.directory / "vectors")
        shutil.rmtree(quarantine / "vectors")
        for link in (vector_directory, quarantine / "vectors"):
            link.symlink_to(target)
    cluster.start_processes("node-2")
    assert_database_is_retained(cluster, "node-2")


def test_database_is_not_quarantined_without_published(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    database = get_database(cluster, "node-2")
    quarantine = database.with_suffix(".corrupt")
    with DiskFaults(cluster, "node-2") as faults:
        cluster.kill_processes("node-2")
        damage_files(database, "manifest+unlink")
        faults.set_rule("sync", "published.tmp", errno.ENOSPC, is_one_shot=True)
        faults.start_process()
        faults.wait_for_match()
        wait_until(quarantine.exists, "the database is quarantined")
        assert (quarantine / "published").exists()


def test_quarantine_of_a_release_or_an_interrupted_deletion_is_erased(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    cluster.kill_processes(*NODES)
    # Both leave a directory with neither `published` nor `handed-over`.
    quarantine = get_database(cluster, "node-2").with_suffix(".corrupt")
    quarantine.mkdir()
    (quarantine / "CURRENT").write_text("MANIFEST-000005\n")
    cluster.start_processes(*NODES[:2])
    cluster.wait_for_full_answers()
    cluster.start_processes("node-2")
    assert_database_is_erased(cluster, "node-2")


def restart_with_released_quarantine(cluster):
    database = get_database(cluster, "node-2")
    cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
    quarantine = shutil.copytree(database, database.with_suffix(".corrupt"))
    (quarantine / "published").unlink()
    cluster.start_processes("node-2")
    return quarantine


def test_quarantine_of_a_release_blocks_erasures_only_until_it_is_moved(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    quarantine = restart_with_released_quarantine(cluster)
    assert_database_is_retained(cluster, "node-2")
    quarantine.rename(tmp_path / "retained")
    cluster.run_command("erase", "--wait")
    assert list(quarantine.parent.glob("database.*")) == []


def test_erasure_recreates_no_marker_while_the_operator_deletes_a_quarantine(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    quarantine = restart_with_released_quarantine(cluster)
    wait_until((quarantine / "handed-over").exists, "the quarantine is handed over")
    cluster.wait_until_verified()
    for name in ("handed-over", "forked"):
        (quarantine / name).unlink()
    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    assert not (quarantine / "forked").exists()


def test_quarantine_of_a_release_is_retained_if_it_appears_after_the_start(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    database = get_database(cluster, "node-2")
    cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
    moved_directory = shutil.copytree(database, tmp_path / "moved")
    damage_files(moved_directory, "unlink")
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    cluster.run_command("erase", "--wait")
    moved_directory.rename(database.with_suffix(".corrupt"))
    assert_database_is_retained(cluster, "node-2")


def test_unreadable_database_of_a_release_is_retained_without_a_recorded_absence(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
    damage_files(get_database(cluster, "node-2"), "manifest+unlink")  # No release writes `published`.
    cluster.start_processes("node-2")
    assert_database_is_retained(cluster, "node-2")


def test_quarantine_of_a_release_is_retained_despite_a_full_disk(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    database = get_database(cluster, "node-2")
    with DiskFaults(cluster, "node-2") as faults:
        cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        (shutil.copytree(database, database.with_suffix(".corrupt")) / "published").unlink()
        faults.set_rule("sync", "forked.tmp", errno.ENOSPC, is_one_shot=True)
        faults.start_process()
        assert_database_is_retained(cluster, "node-2")
        assert any((cluster.directory / "node-2.faults").glob("rule matched *"))


def test_damaged_database_is_erased_if_it_never_held_a_shard_that_recovered_without_its_node(start_cluster):
    cluster = start_cluster(shards=1, nodes=4, controllers=1, gateways=1)
    *other_names, name = list_replica_nodes(cluster)
    cluster.kill_processes(name, *other_names)
    erase_disks(cluster, [name])
    cluster.start_processes(*other_names)
    cluster.wait_for_full_answers()
    cluster.run_command("nodes", "remove", name, "--lost")
    wait_until(lambda: name not in list_replica_nodes(cluster), "the shard has moved")
    cluster.start_processes(name)
    cluster.wait_until_verified()
    database = get_database(cluster, name)
    wait_until(lambda: any(database.glob("processes/*.running")), "the database is open")
    cluster.kill_processes(name, signal_number=signal.SIGTERM)
    damage_files(database, "manifest")
    cluster.start_processes(name)
    assert_database_is_erased(cluster, name)


def test_retained_database_does_not_repeat_the_erasure_pass(start_cluster):
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    database = get_database(cluster, "node-0")
    marker = database.with_suffix(".corrupt") / "forked"
    marker.parent.mkdir()
    marker.touch()
    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    # A pass deletes every write-ahead log.
    logs = set(database.glob("*.log"))
    cluster.client.put_passage("later", "later write")
    time.sleep(5)
    assert max(logs).exists()
    marker.unlink()
    cluster.run_command("erase", "--wait")
    assert not marker.parent.exists()


def test_damaged_database_of_a_node_that_was_replaced_after_lost_is_erased(start_cluster):
    cluster = start_cluster(shards=16, nodes=4, controllers=1, gateways=1)
    cluster.client.load_passages(generate_passages(3000, seed=5))
    cluster.kill_processes("node-3")
    erase_disks(cluster, ["node-3"])
    cluster.wait_for_state(lambda state: not all(node["alive"] for node in state["nodes"]), "node-3 is dead")
    cluster.run_command("nodes", "remove", "node-3", "--lost")
    wait_until(lambda: "moving the replica on node-3" in cluster.read_log("controller-0"), "a move begins")
    cluster.start_processes("node-3")
    wait_until(lambda: "opened with" in cluster.read_current_log("node-3"), "node-3 runs a replica")
    cluster.wait_until_verified()
    cluster.kill_processes("node-3", signal_number=signal.SIGTERM)
    damage_files(get_database(cluster, "node-3"), "manifest")
    cluster.start_processes("node-3")
    assert_database_is_erased(cluster, "node-3")
