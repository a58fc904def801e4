"""Data directories under other node names, and node names on other data directories."""

import contextlib
import os
import shutil
import signal
import time

import pytest
from support.proxy import TcpProxy
from support.recovery import (
    NODES,
    assert_passage_ids,
    copy_disks,
    set_argument,
    simulate_separate_machines,
    wait_for_blocked_shards,
    write_passages,
)
from support.waiting import wait_until


def wait_for_restarted_replicas(cluster, shard_count):
    wait_until(
        lambda: all(
            cluster.read_current_log(name).count("opened with") >= shard_count
            for name in cluster.list_names("node")
        ),
        "every node has opened its replicas",
    )
    wait_for_blocked_shards(cluster, "blocked_reason", "a log that reaches position")


def test_renamed_nodes_keep_the_only_copies(start_cluster):
    cluster = start_cluster(shards=2, controllers=1)
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes(*NODES)
    for name in NODES:
        set_argument(cluster, name, "--name", f"{name}.example.com")
    cluster.start_processes(*NODES)
    wait_for_restarted_replicas(cluster, 2)
    assert not any("deleting" in cluster.read_current_log(name) for name in NODES)
    wait_for_blocked_shards(cluster, "blocked_reason", "start each under its earlier --name")

    cluster.kill_processes(*NODES)
    for name in NODES:
        set_argument(cluster, name, "--name", name)
    cluster.start_processes(*NODES)
    assert_passage_ids(cluster, expected_ids)


def test_groups_with_swapped_directories_keep_the_only_copies(start_cluster, tmp_path):
    cluster = start_cluster(shards=2, nodes=6, controllers=1)
    expected_ids = write_passages(cluster, "old")
    names = cluster.list_names("node")

    def swap_directories():
        cluster.kill_processes(*names)
        directories = [cluster.get_data_directory(name) for name in names]
        for first, second in zip(directories[:3], directories[3:], strict=True):
            first.rename(tmp_path / "swapped")
            second.rename(first)
            (tmp_path / "swapped").rename(second)
        cluster.start_processes(*names)

    swap_directories()
    wait_for_restarted_replicas(cluster, 2)
    assert not any("deleting" in cluster.read_current_log(name) for name in names)
    swap_directories()
    assert_passage_ids(cluster, expected_ids)


@contextlib.contextmanager
def replace_paused_node(cluster, name, directory):
    """Start a second process under the name, at another port, while the first stays paused."""
    pid = cluster.get_process(name)["pid"]
    try:
        set_argument(cluster, name, "--data-directory", directory)
        for flag in {"--listen", "--metrics-listen"} & set(cluster.get_process(name)["argv"]):
            set_argument(cluster, name, flag, "127.0.0.1:0")
        cluster.update_process(name, pid=0, start_token="", ports=[0, 0], data_directory=str(directory))
        cluster.start_processes(name)
        yield
    finally:
        os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize(
    ("directory_state", "copy_kind"),
    [
        ("empty", "local files"),
        ("outdated", "local files"),
        ("outdated", "remote clone"),
        ("current", "local files"),
        ("current", "remote files"),
    ],
)
def test_replacement_of_a_paused_node_forms_no_second_majority(
    start_cluster, monkeypatch, tmp_path, directory_state, copy_kind
):
    if copy_kind != "local files":
        simulate_separate_machines(monkeypatch, tmp_path, are_disks_cloned=copy_kind == "remote clone")
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    directory = cluster.directory / "replacement" / "node-1"
    if directory_state == "outdated":
        copy_disks(cluster, directory.parent, ["node-1"])
        expected_ids |= write_passages(cluster, "later")
    cluster.pause_processes("node-1", "node-2")
    if directory_state == "current":
        shutil.copytree(cluster.get_data_directory("node-1"), directory)
    with replace_paused_node(cluster, "node-1", directory):
        wait_until(lambda: cluster.read_log("node-1").count("opened with") == 2, "the replacement reports")
        if cluster.client.send_request("PUT", "/v1/passages/old0", {"text": "clause"}).status != 503:
            pytest.fail("a write was acknowledged that the paused majority would not serve")
    wait_for_blocked_shards(cluster, "unblock_command", "driftless nodes remove node-1 --lost")
    cluster.run_command("nodes", "remove", "node-1", "--lost")
    assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))


@pytest.mark.parametrize("are_remote_clones", [False, True])
def test_majority_replaced_by_outdated_copies_gives_no_outdated_answer(
    start_cluster, monkeypatch, tmp_path, are_remote_clones
):
    if are_remote_clones:
        simulate_separate_machines(monkeypatch, tmp_path, are_disks_cloned=True)
    cluster = start_cluster(shards=1, controllers=1)
    replaced_names, directory = NODES[1:], cluster.directory / "replacement"
    with contextlib.ExitStack() as stack:
        proxies = {
            name: stack.enter_context(TcpProxy(f"127.0.0.1:{cluster.get_process(name)['ports'][0]}"))
            for name in ("controller-0", *NODES)
        }
        cluster.kill_processes(*NODES, "gateway-1")
        for name in (*NODES, "gateway-1"):
            original_argv = cluster.get_process(name)["argv"]
            set_argument(cluster, name, "--controllers", proxies["controller-0"].address)
            if name in NODES:
                set_argument(cluster, name, "--advertise", proxies[name].address)
            cluster.start_processes(name)
            cluster.update_process(name, argv=original_argv)  # Its next process uses no proxy.
        cluster.wait_until_verified()
        write_passages(cluster, "old")
        copy_disks(cluster, directory, replaced_names)
        write_passages(cluster, "later")
        cluster.wait_until_verified()

        # node-2 is only partitioned, because a majority that was paused as a whole waits for a controller.
        paused_pid = cluster.get_process("node-1")["pid"]
        cluster.pause_processes("node-1", "gateway-1")
        for proxy in proxies.values():
            proxy.is_disconnected = True
        cluster.kill_processes("node-0")
        cluster.start_processes("node-0")
        for name in replaced_names:
            stack.enter_context(replace_paused_node(cluster, name, directory / name))
        wait_until(
            lambda: all(cluster.read_log(name).count("opened with") >= 3 for name in NODES),
            "the third process of each node has opened its replica",
        )
        response = cluster.client.send_request("DELETE", "/v1/passages/old0")
        if response.status == 503:
            wait_for_blocked_shards(cluster, "blocked_reason", "[node-1, node-2] started without")
            return  # Without an acknowledged write, the replaced majority is not outdated.
        response.expect_json()

        # The replaced processes reach each other, but no process that knows of the delete.
        cluster.kill_processes("controller-0", "gateway-0", *NODES)
        for name in replaced_names:
            proxies[name].is_disconnected = False
        os.kill(paused_pid, signal.SIGCONT)
        cluster.resume_processes("gateway-1")
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            if cluster.get_client(1).send_request("GET", "/v1/passages/old0").status == 200:
                pytest.fail("the replaced majority served a deleted passage")
            time.sleep(0.1)


def test_paused_node_that_resumes_beside_its_block_clone_gives_no_outdated_answer(
    start_cluster, monkeypatch, tmp_path
):
    simulate_separate_machines(monkeypatch, tmp_path, are_disks_cloned=True)
    cluster = start_cluster(shards=1, controllers=1)
    write_passages(cluster, "old")
    directory = cluster.directory / "replacement" / "node-1"
    paused_pid = cluster.get_process("node-1")["pid"]
    cluster.pause_processes("node-1", "node-2", "gateway-1")  # That gateway keeps the routes to the two.
    shutil.copytree(cluster.get_data_directory("node-1"), directory)
    with replace_paused_node(cluster, "node-1", directory):
        wait_until(
            lambda: cluster.client.send_request("DELETE", "/v1/passages/old0").status in (200, 404),
            "the clone and node-0 acknowledge a delete",
        )
        time.sleep(2)  # A node notices a pause of over 1.5 s.
        os.kill(paused_pid, signal.SIGCONT)
        cluster.resume_processes("node-2", "gateway-1")
        for _ in range(50):
            cluster.get_client(1).send_request("GET", "/v1/passages/old0").expect_error(404, 503)
            time.sleep(0.05)
    wait_until(lambda: cluster.get_client(1).send_request("GET", "/v1/passages/old0").status == 404, "a 404")
