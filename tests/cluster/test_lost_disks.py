"""Lost and old disks, up to a majority of them, and a controller that misjudges the nodes."""

import contextlib
import errno
import os
import shutil
import signal
import threading
import time

import pytest
from support.database_files import get_current_manifest, get_database, list_synced_logs
from support.disk_faults import DiskFaults
from support.proxy import TcpProxy
from support.recovery import (
    NODES,
    SPARE_NODE,
    assert_passage_ids,
    assert_shards_wait,
    copy_disks,
    erase_disks,
    restore_changed_files,
    restore_disks,
    run_unblock_command,
    search_all,
    set_argument,
    simulate_separate_machines,
    simulate_snapshots,
    start_cluster_with_spare,
    wait_for_blocked_shards,
    write_passages,
)
from support.waiting import wait_until


@pytest.fixture
def cluster(start_cluster, monkeypatch, tmp_path):
    simulate_snapshots(monkeypatch, tmp_path)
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


def roll_back_unrecorded_writes(cluster, directory, erased_names=(), entry_count=1, restore=restore_disks):
    """Restart two nodes without writes that no controller has recorded, and return all acknowledged IDs."""
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("controller-0")
    copy_disks(cluster, directory, NODES[:2])
    for _ in range(entry_count):
        expected_ids |= write_passages(cluster, "new")
    cluster.kill_processes(*NODES, *erased_names)
    restore(cluster, directory, NODES[:2])
    erase_disks(cluster, erased_names)
    cluster.start_processes("controller-0", *erased_names, *NODES[:2])
    return expected_ids


def test_gateway_keeps_two_old_disks_from_serving_without_its_writes(cluster, tmp_path):
    expected_ids = roll_back_unrecorded_writes(cluster, tmp_path)
    assert_shards_wait(cluster, expected_ids, "a log that reaches position")
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    assert_passage_ids(cluster, expected_ids)


def test_two_old_disks_wait_a_while_for_the_third_if_no_gateway_knows_the_writes(cluster, tmp_path):
    roll_back_unrecorded_writes(cluster, tmp_path, cluster.list_names("gateway"))
    cluster.wait_for_state(lambda state: all(shard["searchable"] for shard in state["shards"]), "recovery")
    assert "waiting up to 5 s for node-2" in cluster.read_current_log("controller-0")


@pytest.mark.parametrize("restore", [restore_disks, restore_changed_files])
def test_two_copied_directories_wait_for_the_third_although_no_process_knows_its_writes(
    start_cluster, tmp_path, restore
):
    cluster = start_cluster(shards=2, controllers=1)
    gateways = cluster.list_names("gateway")
    expected_ids = roll_back_unrecorded_writes(cluster, tmp_path, gateways, restore=restore)
    assert_shards_wait(cluster, expected_ids, "copied directories")
    cluster.kill_processes("controller-0", *NODES[:2], signal_number=signal.SIGTERM)
    cluster.start_processes("controller-0", *NODES[:2])
    assert_shards_wait(cluster, expected_ids, "copied directories")
    wait_for_blocked_shards(cluster, "unblock_command", "driftless nodes remove node-2 --lost")
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    assert_passage_ids(cluster, expected_ids)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_majority_that_is_copied_to_other_machines_needs_an_operator_only_after_a_crash(
    start_cluster, monkeypatch, tmp_path, signal_number
):
    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    cluster.wait_until_verified()
    cluster.kill_processes("controller-0")
    cluster.kill_processes(*NODES, signal_number=signal_number)
    for name in NODES[:2]:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    restore_disks(cluster, tmp_path, NODES[:2])
    cluster.start_processes("controller-0", *NODES)
    if signal_number == signal.SIGKILL:
        wait_for_blocked_shards(cluster, "blocked_reason", "[node-0, node-1] started without")
        run_unblock_command(cluster, "node-1")
    assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))


def test_writes_that_two_rolled_back_disks_lack_are_recovered_when_the_third_returns(cluster, tmp_path):
    expected_ids = roll_back_unrecorded_writes(cluster, tmp_path, cluster.list_names("gateway"))
    wait_until(lambda: search_all(cluster).status == 200, "the rolled-back nodes serve")
    cluster.start_processes("node-2")
    wait_for_blocked_shards(cluster, "blocked_reason", "node-2")
    wait_until(lambda: search_all(cluster).status == 503, "the outdated answers end")
    cluster.kill_processes(*NODES[:2])
    command = ("nodes", "remove", *NODES[:2], "--lost")
    wait_until(lambda: cluster.run_command(*command, check=False).returncode == 0, "the nodes are lost")
    assert_passage_ids(cluster, expected_ids)


def test_nodes_that_are_moved_off_full_disks_need_no_operator(start_cluster, monkeypatch, tmp_path):
    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    with contextlib.ExitStack() as stack:
        for faults in [stack.enter_context(DiskFaults(cluster, name)) for name in NODES]:
            faults.set_rule("write", ".log", errno.ENOSPC)
        cluster.client.send_request("PUT", "/v1/passages/old0", {"text": "clause"})
        wait_until(
            lambda: sum("out of service" in cluster.read_current_log(name) for name in NODES) >= 2,
            "a majority has a full disk",
        )
        cluster.kill_processes("controller-0", *NODES, signal_number=signal.SIGTERM)
    for name in NODES:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / name)
    restore_disks(cluster, tmp_path, NODES)
    cluster.start_processes("controller-0", *NODES)
    assert_passage_ids(cluster, expected_ids)


def copy_stopped_disks(cluster, directory, names):
    """Overwrite any earlier copy and keep its surplus files, as `rsync` without `--delete` does."""
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), directory / name, dirs_exist_ok=True)


def wait_for_node_logs(cluster, names, text):
    wait_until(lambda: all(text in cluster.read_current_log(name) for name in names), f"{names} log {text!r}")


def test_copy_in_two_passes_needs_no_operator_after_a_shutdown(start_cluster, monkeypatch, tmp_path):
    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    copy_disks(cluster, tmp_path, NODES)
    expected_ids |= write_passages(cluster, "new")
    cluster.kill_processes("controller-0", *NODES, signal_number=signal.SIGTERM)
    copy_stopped_disks(cluster, tmp_path, NODES)
    restore_disks(cluster, tmp_path, NODES)
    cluster.start_processes("controller-0", *NODES)
    assert_passage_ids(cluster, expected_ids)


@pytest.mark.parametrize("kind", ["log", "manifest"])
def test_copy_in_two_passes_may_hold_an_incomplete_obsolete_file(start_cluster, tmp_path, kind):
    def pause_if_logs_are_synced():
        cluster.resume_processes(*NODES)
        cluster.client.put_passage("old0", "old clause 0")
        cluster.pause_processes(*NODES)
        return all(list_synced_logs(get_database(cluster, name)) for name in NODES)

    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    cluster.wait_until_verified()
    wait_until(pause_if_logs_are_synced, "every node has a synced log")
    copy_disks(cluster, tmp_path, NODES)
    cluster.kill_processes(*NODES, signal_number=signal.SIGTERM)
    cluster.start_processes(*NODES)  # Replaces the logs and the manifest.
    expected_ids |= write_passages(cluster, "new")
    cluster.wait_until_verified()
    cluster.kill_processes("controller-0", *NODES, signal_number=signal.SIGTERM)
    for name in NODES:
        database = tmp_path / name / "database"
        path = max(list_synced_logs(database)) if kind == "log" else get_current_manifest(database)
        assert not (get_database(cluster, name) / path.name).exists()
        os.truncate(path, path.stat().st_size // 2)
    copy_stopped_disks(cluster, tmp_path, NODES)
    restore_disks(cluster, tmp_path, NODES)
    cluster.start_processes("controller-0", *NODES)
    assert_passage_ids(cluster, expected_ids)


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_move_needs_no_operator_after_a_crash_a_restart_and_a_shutdown(
    start_cluster, monkeypatch, tmp_path, is_disk_full
):
    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1)
    with contextlib.ExitStack() as stack:
        node_faults = [stack.enter_context(DiskFaults(cluster, name)) for name in NODES if is_disk_full]
        expected_ids = write_passages(cluster, "old")
        cluster.wait_until_verified()
        cluster.kill_processes("controller-0", *NODES)
        if is_disk_full:
            cluster.start_processes("controller-0")
            for faults in node_faults:
                faults.set_rule("write", ".sst", errno.ENOSPC)
                faults.start_process()
        else:
            cluster.start_processes(*NODES)
        wait_for_node_logs(cluster, NODES, "out of service" if is_disk_full else "listens on")
        cluster.kill_processes(*NODES, signal_number=signal.SIGTERM)
    copy_stopped_disks(cluster, tmp_path, NODES)
    restore_disks(cluster, tmp_path, NODES)
    cluster.start_processes(*NODES, *([] if is_disk_full else ["controller-0"]))
    assert_passage_ids(cluster, expected_ids)


def log_epoch_without_activation(cluster, node_faults):
    """Start the nodes, and kill the controller once they own their replicas. Their syncs stay blocked."""
    cluster.start_processes("controller-0")
    for name, faults in node_faults.items():
        faults.clear_rule()
        faults.start_process()
        wait_for_node_logs(cluster, [name], "opened with")
        cluster.pause_processes(name)
        faults.set_rule("sync", ".log")
    cluster.resume_processes(*node_faults)

    def has_owner_row(name):
        return any(b"owner" in path.read_bytes() for path in get_database(cluster, name).glob("*.log"))

    wait_until(lambda: all(map(has_owner_row, node_faults)), "the nodes have logged the new epoch")
    cluster.kill_processes("controller-0")


@pytest.mark.parametrize("is_interrupted_again", [False, True])
def test_move_needs_no_operator_after_a_crash_during_an_activation(
    start_cluster, monkeypatch, tmp_path, is_interrupted_again
):
    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1)
    with contextlib.ExitStack() as stack:
        node_faults = {name: stack.enter_context(DiskFaults(cluster, name)) for name in NODES[:2]}
        expected_ids = write_passages(cluster, "old")
        cluster.wait_until_verified()
        cluster.kill_processes("controller-0", *NODES)
        log_epoch_without_activation(cluster, node_faults)
        cluster.kill_processes(*node_faults)
        if is_interrupted_again:
            log_epoch_without_activation(cluster, node_faults)
        else:
            cluster.start_processes(*node_faults)
            wait_for_node_logs(cluster, node_faults, "listens on")
    cluster.kill_processes(*node_faults, signal_number=signal.SIGTERM)
    copy_stopped_disks(cluster, tmp_path, NODES)
    restore_disks(cluster, tmp_path, NODES)
    cluster.start_processes("controller-0", *NODES)
    assert_passage_ids(cluster, expected_ids)


@pytest.mark.parametrize("first_signal", [signal.SIGTERM, signal.SIGKILL])
def test_move_needs_no_operator_after_a_shutdown_during_an_activation(
    start_cluster, monkeypatch, tmp_path, first_signal
):
    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1)
    with contextlib.ExitStack() as stack:
        node_faults = [stack.enter_context(DiskFaults(cluster, name)) for name in NODES[:2]]
        expected_ids = write_passages(cluster, "old")
        cluster.wait_until_verified()
        cluster.kill_processes("controller-0")
        cluster.kill_processes(*NODES, signal_number=first_signal)
        cluster.start_processes("controller-0")
        # No epoch is issued before both rules are set, because only one node runs at a time.
        for name, faults in zip(NODES[:2], node_faults, strict=True):
            faults.start_process()
            wait_for_node_logs(cluster, [name], "opened with")
            cluster.pause_processes(name)
            faults.set_rule("write", ".log")
        cluster.resume_processes(*NODES[:2])
        wait_for_node_logs(cluster, ["controller-0"], "primary=")
        for faults in node_faults:
            faults.wait_for_match()
        cluster.kill_processes("controller-0")
    cluster.kill_processes(*NODES[:2], signal_number=signal.SIGTERM)
    copy_stopped_disks(cluster, tmp_path, NODES)
    restore_disks(cluster, tmp_path, NODES)
    cluster.start_processes("controller-0", *NODES)
    assert_passage_ids(cluster, expected_ids)


@pytest.mark.parametrize("has_crashed", [False, True])
def test_old_copy_over_a_directory_cancels_its_shutdown_record(
    start_cluster, monkeypatch, tmp_path, has_crashed
):
    def start_and_stop_nodes():
        cluster.start_processes(*NODES[:2])
        wait_for_node_logs(cluster, NODES[:2], "listens on")
        cluster.kill_processes(*NODES[:2], signal_number=signal.SIGTERM)

    simulate_separate_machines(monkeypatch, tmp_path)
    cluster = start_cluster(shards=1, controllers=1)
    gateways = cluster.list_names("gateway")
    expected_ids = write_passages(cluster, "old")
    cluster.wait_until_verified()
    cluster.kill_processes("controller-0")
    copy_disks(cluster, tmp_path, NODES[:2])
    expected_ids |= write_passages(cluster, "new")
    cluster.kill_processes(*NODES, *gateways, signal_number=signal.SIGKILL if has_crashed else signal.SIGTERM)
    start_and_stop_nodes()
    for name in NODES[:2]:
        source, destination = tmp_path / name, cluster.get_data_directory(name)
        for path in [path for path in source.rglob("*") if path.is_file()]:
            path.replace(destination / path.relative_to(source))
    start_and_stop_nodes()  # A shutdown on a copy proves nothing about the original.
    erase_disks(cluster, gateways)
    cluster.start_processes("controller-0", *gateways, *NODES[:2])
    assert_shards_wait(cluster, expected_ids, "copied directories")


def test_late_gateway_stops_two_old_disks_that_lack_its_writes(cluster, tmp_path):
    write_passages(cluster, "old")
    cluster.kill_processes("controller-0")
    copy_disks(cluster, tmp_path, NODES[:2])
    write_passages(cluster, "new")
    cluster.kill_processes(*NODES, "gateway-0", signal_number=signal.SIGTERM)
    restore_disks(cluster, tmp_path, NODES[:2])
    cluster.start_processes("controller-0", *NODES[:2])
    cluster.wait_for_state(lambda state: all(shard["searchable"] for shard in state["shards"]), "recovery")
    cluster.start_processes("gateway-0")
    wait_for_blocked_shards(cluster, "blocked_reason", "node-2 holds acknowledged writes")


@pytest.fixture
def cluster_with_spare(start_cluster, monkeypatch, tmp_path):
    simulate_snapshots(monkeypatch, tmp_path)
    return start_cluster_with_spare(start_cluster, shards=2, controllers=1)


@contextlib.contextmanager
def declare_isolated_majority_lost(cluster, is_paused):
    """Delete old0 while node-1, node-2 and gateway-1 are cut off, and yield the proxy of their controller."""
    with contextlib.ExitStack() as stack:

        def create_proxy(name):
            return stack.enter_context(TcpProxy(f"127.0.0.1:{cluster.get_process(name)['ports'][0]}"))

        isolated_names = (*NODES[1:], "gateway-1")
        proxies = {name: create_proxy(name) for name in ("controller-0", *NODES)}
        cluster.kill_processes(*NODES, "gateway-1")
        for name in isolated_names:
            set_argument(cluster, name, "--controllers", proxies["controller-0"].address)
        for name in NODES:
            set_argument(cluster, name, "--advertise", proxies[name].address)
        cluster.start_processes(*NODES, "gateway-1")
        cluster.wait_until_verified()
        write_passages(cluster, "old")
        cluster.wait_until_verified()

        paused_names = isolated_names if is_paused else ["gateway-1"]
        cluster.pause_processes(*paused_names)
        proxies["controller-0"].pause()
        # Otherwise node-0 would forward the heartbeats of the isolated nodes.
        proxies["node-0"].exempt_pids.append(cluster.get_process("gateway-0")["pid"])
        for name in NODES:
            proxies[name].is_disconnected = True
        wait_for_blocked_shards(cluster, "unblock_command", "node-1 node-2 --lost")
        cluster.run_command("nodes", "remove", *NODES[1:], "--lost")
        cluster.start_processes(SPARE_NODE)
        proxies["node-0"].exempt_pids.append(cluster.get_process(SPARE_NODE)["pid"])
        wait_until(cluster.can_write_all_shards, "the spare node has a replica of each shard")
        cluster.client.send_request("DELETE", "/v1/passages/old0").expect_json()
        cluster.kill_processes("node-0", SPARE_NODE)
        for name in NODES[1:]:
            proxies[name].is_disconnected = False
        cluster.resume_processes(*paused_names)
        yield proxies["controller-0"]


def assert_deleted_passage_is_not_served(client):
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        client.send_request("GET", "/v1/passages/old0").expect_error(404, 503)
        time.sleep(0.1)


def test_paused_majority_that_was_declared_lost_gives_no_outdated_answer(cluster_with_spare):
    cluster = cluster_with_spare
    with declare_isolated_majority_lost(cluster, is_paused=True):
        assert_deleted_passage_is_not_served(cluster.get_client(1))


def test_isolated_majority_that_was_declared_lost_takes_no_write_and_stops_when_reconnected(
    cluster_with_spare,
):
    cluster = cluster_with_spare
    with declare_isolated_majority_lost(cluster, is_paused=False) as controller_proxy:
        client = cluster.get_client(1)
        wait_until(lambda: client.send_request("GET", "/v1/passages/old1").status == 200, "it still serves")
        client.send_request("PUT", "/v1/passages/new", {"text": "clause"}).expect_error(503)
        controller_proxy.resume()
        wait_until(lambda: client.send_request("GET", "/v1/passages/old0").status != 200, "it stops")
        assert_deleted_passage_is_not_served(client)


def test_both_branches_of_a_fork_keep_their_writes(cluster, tmp_path):
    expected_ids = roll_back_unrecorded_writes(cluster, tmp_path, cluster.list_names("gateway"), 10)
    cluster.wait_for_state(lambda state: all(shard["searchable"] for shard in state["shards"]), "recovery")
    write_passages(cluster, "shorter")
    cluster.start_processes("node-2")
    wait_for_blocked_shards(cluster, "blocked_reason", "node-2 holds acknowledged writes")
    wait_until(lambda: search_all(cluster).status == 503, "the shards stop serving")

    cluster.kill_processes(*NODES[:2])
    cluster.wait_for_state(
        lambda state: sum(node["alive"] for node in state["nodes"]) == 1, "two nodes are dead"
    )
    cluster.run_command("nodes", "remove", *NODES[:2], "--lost")
    assert_passage_ids(cluster, expected_ids)

    cluster.wait_for_state(lambda state: all(shard["searchable"] for shard in state["shards"]), "recovery")
    cluster.run_command("erase")  # Trims the log, so that a returning node would need a snapshot.
    cluster.start_processes("node-0")
    wait_until(lambda: "opened with" in cluster.read_current_log("node-0"), "node-0 has opened a replica")
    time.sleep(5)  # Time in which its replicas would be replaced.
    assert "snapshot" not in cluster.read_current_log("node-0")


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
    assert_passage_ids(cluster, expected_ids)
    erase_disks(cluster, NODES[:1])
    cluster.start_processes(NODES[0])
    wait_until(
        lambda: cluster.client.send_request("DELETE", "/v1/passages/absent").status == 200, "a copy exists"
    )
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


def test_last_intact_in_sync_replica_waits_for_the_printed_command_and_loses_nothing(cluster):
    cluster.kill_processes("node-0")
    expected_ids = write_passages(cluster, "clause")
    cluster.kill_processes("node-1", "node-2", signal_number=signal.SIGTERM)
    manifest = get_current_manifest(get_database(cluster, "node-1"))
    manifest.write_bytes(b"\xa5" * 64 + manifest.read_bytes()[64:])
    cluster.start_processes(*NODES)
    run_unblock_command(cluster, "node-1")
    assert_passage_ids(cluster, expected_ids)
