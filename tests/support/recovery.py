"""Steps of the tests that lose or restore disks and etcd."""

import shutil
from pathlib import Path

from .client import CONNECTION_ERRORS
from .preload import preload_library
from .waiting import wait_until

NODES = ("node-0", "node-1", "node-2")
SPARE_NODE = "node-3"


def start_cluster_with_spare(start_cluster, **options):
    """Return a cluster that consists of NODES. SPARE_NODE has been removed from it, and is stopped."""
    cluster = start_cluster(nodes=len(NODES) + 1, **options)
    cluster.run_command("nodes", "drain", SPARE_NODE, "--wait")
    cluster.kill_processes(SPARE_NODE)
    wait_until(
        lambda: cluster.run_command("nodes", "remove", SPARE_NODE, check=False).returncode == 0,
        "the spare node is removed",
    )
    erase_disks(cluster, [SPARE_NODE])
    return cluster


def write_passages(cluster, prefix):
    """Write to every shard, and return the IDs."""
    passages = [{"id": f"{prefix}{index}", "text": f"{prefix} clause {index}"} for index in range(30)]
    cluster.client.load_passages(passages)
    return {passage["id"] for passage in passages}


def search_all(cluster):
    return cluster.client.send_request(
        "POST", "/v1/search", {"query": "clause", "k": 100, "allow_partial": False}
    )


def check_full_answer(cluster, expected_ids):
    """Return whether a search gets a full answer, which must have exactly expected_ids."""
    try:
        response = search_all(cluster)
    except CONNECTION_ERRORS:
        return False
    if response.status == 200:
        assert {hit["id"] for hit in response.parse_json()["hits"]} == expected_ids
    return response.status == 200


def assert_passage_ids(cluster, expected_ids):
    wait_until(lambda: check_full_answer(cluster, expected_ids), "a full answer")


def assert_shards_wait(cluster, expected_ids, expected_reason):
    """Wait until every shard is blocked for expected_reason, and fail on a wrong full answer meanwhile."""

    def is_blocked(state):
        check_full_answer(cluster, expected_ids)
        return all(expected_reason in shard.get("blocked_reason", "") for shard in state["shards"])

    cluster.wait_for_state(is_blocked, f"every shard's blocked_reason contains {expected_reason}")
    assert search_all(cluster).status == 503


def set_argument(cluster, name, flag, value):
    """Set a flag for the next start of the process."""
    argv = cluster.get_process(name)["argv"]
    index = argv.index(flag) if flag in argv else len(argv)
    argv[index : index + 2] = [flag, str(value)]
    cluster.update_process(name, argv=argv)


def kill_all_processes(cluster):
    cluster.kill_processes(*filter(cluster.is_running, cluster.list_names()))


def erase_disks(cluster, names):
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))


def wait_for_blocked_shards(cluster, field, expected_text):
    return cluster.wait_for_state(
        lambda state: all(expected_text in shard.get(field, "") for shard in state["shards"]),
        f"every shard's {field} contains {expected_text}",
    )


def run_unblock_command(cluster, *names):
    command = f"driftless nodes remove {' '.join(names)} --lost"
    wait_for_blocked_shards(cluster, "unblock_command", command)
    assert search_all(cluster).status == 503
    assert command in cluster.run_command("status").stdout
    cluster.run_command(*command.split()[1:])


def copy_disks(cluster, directory, names):
    cluster.pause_processes(*names)
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), directory / name)
    cluster.resume_processes(*names)


def restore_disks(cluster, directory, names):
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.move(directory / name, cluster.get_data_directory(name))


def restore_changed_files(cluster, directory, names):
    """Like restore_disks, but keep the directories and the unchanged files, as `rsync --delete` does."""
    for name in names:
        source, destination = directory / name, cluster.get_data_directory(name)
        for path in [path for path in destination.rglob("*") if path.is_file()]:
            copy = source / path.relative_to(destination)
            if copy.exists() and copy.read_bytes() == path.read_bytes():
                copy.unlink()
            else:
                path.unlink()
        shutil.copytree(source, destination, dirs_exist_ok=True)


def simulate_separate_machines(monkeypatch, directory, are_disks_cloned=False):
    """Hide the processes that start from now on from each other. With are_disks_cloned, a copy of a directory
    looks like a clone of its block device.
    """
    preload_library(monkeypatch, Path(__file__).with_name("separate_machines.c"), directory)
    if are_disks_cloned:
        monkeypatch.setenv("CLONED_BLOCK_DEVICES", "1")


def simulate_snapshots(monkeypatch, directory):
    """Make a restored copy look like a rollback of the file system to the processes that start from now on."""
    simulate_separate_machines(monkeypatch, directory, are_disks_cloned=True)
    monkeypatch.setenv("SHARED_MACHINE", "1")


def save_etcd_snapshot(cluster, snapshot_directory):
    cluster.kill_processes("etcd-0")
    shutil.copytree(cluster.get_data_directory("etcd-0"), snapshot_directory)
    cluster.start_all()


def restore_etcd_snapshot(cluster, snapshot_directory):
    """Requires that etcd-0 is stopped."""
    shutil.rmtree(cluster.get_data_directory("etcd-0"))
    shutil.copytree(snapshot_directory, cluster.get_data_directory("etcd-0"))
