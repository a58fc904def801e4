"""A controller that is paused while etcd is restored, which then uses its revisions and leases again."""

import shutil
import signal

import pytest
from support.recovery import assert_passage_ids, restore_etcd_snapshot, write_passages
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    """No controller runs, and etcd has no leader key."""
    cluster = start_cluster(shards=1, controllers=2)
    cluster.kill_processes(*cluster.list_names("controller"), signal_number=signal.SIGTERM)
    return cluster


def copy_etcd_directory(cluster, snapshot_directory):
    cluster.kill_processes("etcd-0")
    shutil.copytree(cluster.get_data_directory("etcd-0"), snapshot_directory)
    cluster.start_processes("etcd-0")


def restart_etcd_from_snapshot(cluster, snapshot_directory):
    cluster.kill_processes("etcd-0")
    restore_etcd_snapshot(cluster, snapshot_directory)
    cluster.start_processes("etcd-0")


def start_active_controller(cluster, name):
    cluster.start_processes(name)
    cluster.wait_for_state(lambda state: state["active_controller"] == name, f"{name} is active")
    cluster.wait_until_verified()


def resume_deposed_controller(cluster, name):
    log_size = len(cluster.read_log(name))
    cluster.resume_processes(name)
    wait_until(lambda: "the tenure ends" in cluster.read_log(name)[log_size:], f"{name} steps down")


def test_controller_steps_down_if_its_successor_has_the_same_revision(cluster, tmp_path):
    copy_etcd_directory(cluster, tmp_path / "snapshot")
    start_active_controller(cluster, "controller-0")
    cluster.pause_processes("controller-0")
    restart_etcd_from_snapshot(cluster, tmp_path / "snapshot")
    start_active_controller(cluster, "controller-1")
    resume_deposed_controller(cluster, "controller-0")
    assert_passage_ids(cluster, write_passages(cluster, "new"))


def test_restore_does_not_revive_the_tenure_of_a_paused_controller(cluster, tmp_path):
    start_active_controller(cluster, "controller-0")
    cluster.pause_processes("controller-0")
    copy_etcd_directory(cluster, tmp_path / "snapshot")
    start_active_controller(cluster, "controller-1")
    cluster.kill_processes("node-0")
    expected_ids = write_passages(cluster, "new")
    cluster.kill_processes("controller-1")
    restart_etcd_from_snapshot(cluster, tmp_path / "snapshot")
    resume_deposed_controller(cluster, "controller-0")
    assert_passage_ids(cluster, expected_ids)
