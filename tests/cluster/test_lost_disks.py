"""Lost and old disks, up to a majority of them, and a controller that misjudges the nodes."""

import shutil
import signal
import threading
import time

import pytest
from support.proxy import TcpProxy
from support.waiting import wait_until

NODES = ("node-0", "node-1", "node-2")


def write_passages(cluster, prefix):
    """Write to every shard, and return the IDs."""
    passages = [{"id": f"{prefix}{index}", "text": f"{prefix} clause {index}"} for index in range(30)]
    cluster.client.load_passages(passages)
    return {passage["id"] for passage in passages}


def search_all(cluster):
    return cluster.client.send_request(
        "POST", "/v1/search", {"query": "clause", "k": 100, "allow_partial": False}
    )


def assert_passage_ids(cluster, expected_ids):
    def fetch_full_answer():
        response = search_all(cluster)
        return response.parse_json() if response.status == 200 else None

    assert {hit["id"] for hit in wait_until(fetch_full_answer, "a full answer")["hits"]} == expected_ids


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


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, controllers=1)


def test_two_old_disks_wait_for_the_intact_third(cluster, tmp_path):
    expected_ids = write_passages(cluster, "old")
    copy_disks(cluster, tmp_path, NODES[:2])
    expected_ids |= write_passages(cluster, "new")
    time.sleep(2)  # The controller records the commit positions.
    cluster.kill_processes("controller-0", *NODES)
    restore_disks(cluster, tmp_path, NODES[:2])
    cluster.start_processes("controller-0", *NODES[:2])
    state = wait_for_blocked_shards(cluster, "blocked_reason", "a log that reaches position")
    assert not any("unblock_command" in shard for shard in state["shards"])
    assert search_all(cluster).status == 503
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    assert_passage_ids(cluster, expected_ids)


def test_log_with_unrecorded_writes_survives_two_old_disks(cluster, tmp_path):
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("controller-0")
    copy_disks(cluster, tmp_path, NODES[:2])
    expected_ids |= write_passages(cluster, "new")
    time.sleep(1)  # The secondaries apply the writes.
    cluster.kill_processes(*NODES)
    restore_disks(cluster, tmp_path, NODES[:2])
    cluster.start_processes("controller-0", *NODES[:2])
    cluster.wait_for_full_answers()
    cluster.start_processes("node-2")
    wait_for_blocked_shards(cluster, "blocked_reason", "node-2 holds acknowledged writes")
    wait_until(lambda: search_all(cluster).status == 503, "the shards stop serving")

    cluster.kill_processes(*NODES[:2])
    cluster.wait_for_state(
        lambda state: sum(node["alive"] for node in state["nodes"]) == 1, "two nodes are dead"
    )
    cluster.run_command("nodes", "remove", *NODES[:2], "--lost")
    assert_passage_ids(cluster, expected_ids)


def test_idle_shard_recovers_with_a_member_that_was_away(cluster):
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("node-0")
    time.sleep(3)  # Outlasts the failure timeout.
    cluster.kill_processes("node-1", "node-2")
    cluster.start_processes("node-0", "node-2")
    assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))


@pytest.mark.parametrize("is_disk_corrupt", [False, True])
def test_status_names_the_command_that_gives_up_an_in_sync_disk(cluster, is_disk_corrupt):
    cluster.kill_processes("node-0")
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("node-1", "node-2", signal_number=signal.SIGTERM)
    if is_disk_corrupt:
        for path in (cluster.get_data_directory("node-1") / "database").glob("MANIFEST-*"):
            path.write_bytes(b"\xa5" * 64 + path.read_bytes()[64:])
        cluster.start_processes("node-1")
    cluster.start_processes("node-0", "node-2")
    run_unblock_command(cluster, "node-1")
    assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))

    if not is_disk_corrupt:
        shutil.rmtree(cluster.get_data_directory("node-1"))
        cluster.start_processes("node-1")
    cluster.wait_until_verified()
    cluster.wait_for_state(lambda state: not any(node["lost"] for node in state["nodes"]), "no node is lost")


def test_single_survivor_serves_once_the_majority_is_declared_lost(cluster):
    expected_ids = write_passages(cluster, "old")
    assert cluster.client.send_request("DELETE", "/v1/nodes/node-0?lost=true").status == 409
    assert cluster.client.send_request("DELETE", "/v1/nodes/node-0?lost=yes").status == 400
    cluster.kill_processes(*NODES[:2])
    run_unblock_command(cluster, *NODES[:2])
    assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))


def test_healthy_majority_answers_while_the_controller_reaches_no_node(cluster):
    expected_ids = write_passages(cluster, "old")
    with TcpProxy(f"127.0.0.1:{cluster.get_process('controller-0')['ports'][0]}") as proxy:
        cluster.kill_processes(*NODES)
        for name in NODES:
            argv = cluster.get_process(name)["argv"]
            argv[argv.index("--controllers") + 1] = proxy.address
            cluster.update_process(name, argv=argv)
        cluster.start_processes(*NODES)
        write_passages(cluster, "old")
        cluster.wait_until_verified()
        proxy.pause()
        cluster.kill_processes("node-0")
        cluster.start_processes("node-0")
        cluster.wait_for_state(
            lambda state: not any(node["alive"] for node in state["nodes"]), "all are dead"
        )
        for _ in range(200):
            assert {hit["id"] for hit in search_all(cluster).expect_json()["hits"]} == expected_ids

        # A saturated machine stalls its processes for a moment.
        for names in [NODES[1:2], NODES[2:], NODES[1:]] * 2:
            cluster.pause_processes(*names)
            resumption = threading.Timer(0.3, cluster.resume_processes, names)
            resumption.start()
            answer = cluster.client.search("clause", k=100)
            resumption.join()
            assert {hit["id"] for hit in answer["hits"]} == expected_ids, answer["shards"]
