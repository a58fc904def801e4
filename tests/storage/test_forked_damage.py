"""A damaged database keeps the acknowledged writes that no other node has, even after --lost."""

import secrets
import signal

import pytest
from support.corpus import generate_passages
from support.database_files import flip_bit, get_current_manifest, get_database, list_live_tables
from support.erasure import is_erasure_blocked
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
    cluster.kill_processes(*filter(cluster.is_running, NODES), "gateway-0")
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
    wait_until(lambda: not (quarantine / "forked").exists(), "the second database is quarantined")
    cluster.wait_until_verified()
    assert is_erasure_blocked(cluster, "may hold acknowledged writes")
    (retained,) = database.parent.glob("database.corrupt-*")
    assert any(passage_id.encode() in path.read_bytes() for path in retained.glob("*.log"))
    retained.rename(tmp_path / "retained")
    cluster.run_command("erase", "--wait")


@pytest.mark.parametrize(
    "damaged_file",
    [
        "table",
        pytest.param(
            "manifest",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only the unreadable log shows the fork"
            ),
        ),
    ],
)
def test_damaged_database_with_an_unreported_fork_is_retained(
    start_cluster, monkeypatch, tmp_path, damaged_file
):
    simulate_snapshots(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1, gateways=1)
    cluster.client.load_passages(generate_passages(3000, seed=5), batch_size=50)
    cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    roll_back_write(cluster, tmp_path, NODES[:2])
    cluster.start_processes("controller-0", "gateway-0", *NODES[:2])
    cluster.wait_for_full_answers()
    database = get_database(cluster, "node-2")
    if damaged_file == "table":
        table = max(list_live_tables(database, "texts"), key=lambda path: path.stat().st_size)
        table.write_bytes(table.read_bytes()[:1000])
    else:
        flip_bit(get_current_manifest(database), 10)
    cluster.start_processes("node-2")
    assert_database_is_retained(cluster, "node-2")
