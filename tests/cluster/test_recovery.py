"""Single failures under load: each may cost time, never a right answer."""

import shutil
import signal
import time

import pytest
from support.cluster import list_replicas
from support.workload import Workload


def find_primary(cluster, shard=0):
    replicas = cluster.client.get_cluster_state()["shards"][shard]["replicas"]
    return next(replica["node"] for replica in replicas if replica["primary"])


def list_other_nodes(cluster, *names):
    return [name for name in cluster.list_names("node") if name not in names]


def wait_for_rejoin(cluster, name):
    """Start a stopped node once the cluster has noticed its absence, and wait until it is verified."""
    cluster.wait_for_state(
        lambda state: all(r["state"] != "verified" for r in list_replicas(state) if r["node"] == name),
        f"{name} is not verified",
    )
    cluster.start_processes(name)
    return cluster.wait_until_verified()


def wipe_disk(directory, _old_copy):
    shutil.rmtree(directory)


def roll_back_disk(directory, old_copy):
    shutil.rmtree(directory)
    shutil.copytree(old_copy, directory)


def corrupt_disk(directory, _old_copy):
    for path in directory.rglob("*"):
        if path.is_file() and (size := path.stat().st_size) > 10_000:
            with open(path, "r+b") as file:
                file.seek(size // 3)
                file.write(b"\xa5" * 64)


def truncate_disk(directory, _old_copy):
    for path in directory.rglob("*"):
        if path.is_file():
            with open(path, "r+b") as file:
                file.truncate(path.stat().st_size // 2)


@pytest.mark.smoke
def test_serves_through_loss_of_each_node(loaded_cluster, sample_passages, embedders_by_space):
    with Workload(loaded_cluster.urls, sample_passages) as workload:
        for name in loaded_cluster.list_names("node"):
            workload.wait_for_progress()
            loaded_cluster.kill_processes(name)
            workload.wait_for_progress(write_count=50)
            wait_for_rejoin(loaded_cluster, name)
    workload.check_promises(embedders_by_space, 4)
    assert loaded_cluster.client.get_cluster_state()["drift_alarm_count"] == 0


def test_resumed_primary_serves_nothing_stale(loaded_cluster, sample_passages, embedders_by_space):
    with Workload(loaded_cluster.urls, sample_passages, search_rate=300, write_rate=100) as workload:
        for shard in range(3):
            primary = find_primary(loaded_cluster, shard)
            loaded_cluster.pause_processes(primary)
            workload.wait_for_progress(write_count=150)
            loaded_cluster.resume_processes(primary)
            workload.wait_for_progress(write_count=50)
            loaded_cluster.wait_until_verified()
    workload.check_promises(embedders_by_space, 4)


def test_serves_without_etcd_and_controllers(loaded_cluster, sample_passages, embedders_by_space):
    control_names = loaded_cluster.list_names("etcd", "controller")
    with Workload(loaded_cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        loaded_cluster.kill_processes(*control_names)
        time.sleep(15)  # Outlasts any lease.
        workload.wait_for_progress(full_answer_count=200, write_count=100)
        assert loaded_cluster.client.get_cluster_state()["shards"]
        loaded_cluster.start_processes(*reversed(control_names))
        loaded_cluster.kill_processes("node-0")
        workload.wait_for_progress(write_count=50)
    workload.check_promises(embedders_by_space, 4)


@pytest.mark.parametrize("damage_disk", [wipe_disk, roll_back_disk, corrupt_disk, truncate_disk])
def test_node_with_damaged_disk_catches_up(
    loaded_cluster, sample_passages, embedders_by_space, tmp_path, damage_disk
):
    cluster = loaded_cluster
    name = find_primary(cluster)
    with Workload(cluster.urls, sample_passages, write_rate=100) as workload:
        cluster.kill_processes(name, signal_number=signal.SIGTERM)
        shutil.copytree(cluster.get_data_directory(name), tmp_path / "old")
        wait_for_rejoin(cluster, name)
        workload.wait_for_progress(write_count=200)
        cluster.kill_processes(name)
        damage_disk(cluster.get_data_directory(name), tmp_path / "old")
        wait_for_rejoin(cluster, name)
        # The recovered node is now one of only two copies.
        cluster.kill_processes(list_other_nodes(cluster, name)[0])
        workload.wait_for_progress(full_answer_count=300, write_count=50)
    workload.check_promises(embedders_by_space, 4)
    shutil.rmtree(tmp_path / "old")


@pytest.mark.parametrize("damage_disk", [wipe_disk, roll_back_disk])
def test_stale_majority_does_not_serve_while_last_copy_is_down(
    loaded_cluster, sample_passages, embedders_by_space, tmp_path, damage_disk
):
    """Writes reach only node-1 and node-2. Then node-1 loses them, and node-2 is down."""
    cluster = loaded_cluster
    cluster.kill_processes("node-1")
    shutil.copytree(cluster.get_data_directory("node-1"), tmp_path / "old")
    wait_for_rejoin(cluster, "node-1")
    with Workload(cluster.urls, sample_passages, write_rate=100) as workload:
        cluster.kill_processes("node-0")
        workload.wait_for_progress(write_count=300)
        cluster.kill_processes("node-1", "node-2")
        damage_disk(cluster.get_data_directory("node-1"), tmp_path / "old")
        cluster.start_processes("node-0", "node-1")
        time.sleep(8)  # Time in which a wrong election would happen.
        cluster.start_processes("node-2")
        cluster.wait_until_verified()
        workload.wait_for_progress()
    workload.check_promises(embedders_by_space, 4)
    shutil.rmtree(tmp_path / "old")


def test_two_replicas_restart_while_third_stays_dead(loaded_cluster, sample_passages, embedders_by_space):
    with Workload(loaded_cluster.urls, sample_passages) as workload:
        loaded_cluster.kill_processes("node-0")
        workload.wait_for_progress(write_count=50)
        loaded_cluster.kill_processes("node-1", "node-2")
        loaded_cluster.start_processes("node-1", "node-2")
        workload.wait_for_progress(write_count=50)
    workload.check_promises(embedders_by_space, 4)


def test_minority_acknowledges_no_write(loaded_cluster):
    primary = find_primary(loaded_cluster)
    loaded_cluster.kill_processes(*list_other_nodes(loaded_cluster, primary))
    response = loaded_cluster.client.send_bulk([{"id": str(index), "text": "text"} for index in range(40)])
    assert response.status >= 429 or response.expect_json()["acknowledged"] == 0


@pytest.mark.parametrize("role", ["gateway", "controller"])
def test_stateless_role_restarts_on_empty_disk(loaded_cluster, sample_passages, embedders_by_space, role):
    names = loaded_cluster.list_names(role)
    with Workload(loaded_cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        loaded_cluster.kill_processes(*names)
        for name in names:
            shutil.rmtree(loaded_cluster.get_data_directory(name))
        loaded_cluster.start_processes(*names)
        loaded_cluster.kill_processes("node-0")
        workload.wait_for_progress(write_count=50)
    workload.check_promises(embedders_by_space, 4)
