"""Clusters that run this build beside that of next_release.cpp, which supports cluster versions 1 to 3."""

import contextlib
import functools
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.binary import BINARY, run_driftless
from support.client import CONNECTION_ERRORS
from support.recovery import erase_disks, kill_all_processes, restore_etcd_snapshot, save_etcd_snapshot
from support.releases import set_binary
from support.waiting import wait_until
from support.workload import Workload

NEXT_BINARY = BINARY.parent / "tests/rolling_upgrade/driftless_next"
ROLES = ("controller", "gateway", "node")
NEW_FORMAT_MESSAGE = "read a log entry with a checksum"
REFUSAL = "has cluster version 3, but release"


def restart_with_binary(cluster, names, binary, signal_number=signal.SIGKILL):
    cluster.kill_processes(*names, signal_number=signal_number)
    for name in names:
        set_binary(cluster, name, binary)
    cluster.start_processes(*names)
    wait_for_release(cluster, names, binary)


def list_members(state):
    return [member for role in ROLES for member in state[f"{role}s"]]


def wait_for_release(cluster, names, binary):
    def has_release(state):
        members = [member for member in list_members(state) if member["name"] in names]
        return len(members) == len(names) and all(
            member["alive"] and (member["release"]["name"] == "next") == (binary == NEXT_BINARY)
            for member in members
        )

    return cluster.wait_for_state(has_release, f"{names} run {binary}")


def finalize_upgrade(cluster, gateway_index=0):
    return run_driftless("cluster", "finalize-upgrade", "--url", cluster.urls[gateway_index], check=False)


def read_stored_version(cluster, name):
    return int((cluster.get_data_directory(name) / "cluster-id").read_text().split()[2])


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def roll_processes(cluster, workload, generator, binary):
    """Replace the processes in a random order. Each is stopped or killed at a random moment."""
    names = cluster.list_names(*ROLES)
    for name in generator.sample(names, len(names)):
        time.sleep(generator.uniform(0, 0.3))
        restart_with_binary(cluster, [name], binary, generator.choice([signal.SIGTERM, signal.SIGKILL]))
        cluster.wait_until_verified()
        workload.wait_for_progress(full_answer_count=10, write_count=3)


def finalize_during_kill(cluster, generator):
    """Kill the active controller, and perhaps a node, while the command is under way."""
    names = [cluster.wait_until_verified()["active_controller"]]
    names += generator.sample(cluster.list_names("node"), generator.randrange(2))
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(finalize_upgrade, cluster)
        time.sleep(generator.uniform(0, 0.1))
        cluster.kill_processes(*names)
        cluster.start_processes(*names)
    assert result.result().stdout == "the cluster version is 3\n", result.result().stderr


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(2, 7))])
def test_promises_hold_through_upgrade_rollback_and_finalization(
    start_cluster, sample_passages, embedders_by_space, seed
):
    cluster = start_cluster(controllers=2)
    cluster.client.load_passages(sample_passages)
    nodes = cluster.list_names("node")
    generator = random.Random(seed)
    with Workload(cluster.urls, sample_passages, seed, search_rate=40, write_rate=30) as workload:
        for binary in (NEXT_BINARY, BINARY, NEXT_BINARY):
            roll_processes(cluster, workload, generator, binary)
        assert not any(NEW_FORMAT_MESSAGE in cluster.read_log(node) for node in nodes)
        assert {read_stored_version(cluster, name) for name in cluster.list_names(*ROLES)} == {2}

        finalize_during_kill(cluster, generator)
        wait_until(
            lambda: all(NEW_FORMAT_MESSAGE in cluster.read_log(node) for node in nodes),
            "every node has applied an entry of the new format",
        )
        cluster.wait_until_verified()
        restart_with_binary(cluster, [generator.choice(nodes)], NEXT_BINARY)
        cluster.wait_until_verified()
        workload.wait_for_progress()
    passages = workload.check_promises(embedders_by_space, 4)
    assert cluster.client.count_passages() == len(passages)
    assert [search for search in workload.history.searches if search.partial] == []
    print(f"\n{workload.history.count_operations()}")


def test_member_that_is_down_prevents_finalization_until_it_is_upgraded_or_removed(start_cluster):
    cluster = start_cluster(shards=1)
    assert finalize_upgrade(cluster).stdout == "the cluster version is 2\n"
    assert cluster.client.get_cluster_state()["release_upgrade"] is None

    # The last report of node-2 follows its rollback.
    restart_with_binary(
        cluster, [name for name in cluster.list_names(*ROLES) if name != "gateway-1"], NEXT_BINARY
    )
    restart_with_binary(cluster, ["node-2"], BINARY)
    cluster.wait_until_verified()
    cluster.kill_processes("node-2", "gateway-1")
    restart_with_binary(cluster, cluster.list_names("controller"), NEXT_BINARY)
    result = finalize_upgrade(cluster)
    assert result.returncode == 1 and "do not support cluster version 3 (gateway-1, node-2)" in result.stderr
    status = cluster.run_command("status").stdout
    assert "release       mixed: " in status and " on gateway-1, node-2; next on " in status
    assert "cluster version 3 needs the newer release on gateway-1, node-2" in status

    set_binary(cluster, "node-2", NEXT_BINARY)
    cluster.start_processes("node-2")
    wait_for_release(cluster, ["node-2"], NEXT_BINARY)
    assert "do not support cluster version 3 (gateway-1)" in finalize_upgrade(cluster).stderr
    cluster.wait_for_state(lambda state: not state["gateways"][1]["alive"], "gateway-1 is dead")
    cluster.run_command("nodes", "remove", "gateway-1")
    assert (
        "cluster version 3 is pending: run `driftless cluster finalize-upgrade`"
        in cluster.run_command("status").stdout
    )

    # A member that supports the version may be down, and learns it later.
    cluster.kill_processes("node-2")
    for _ in range(2):
        assert finalize_upgrade(cluster).stdout == "the cluster version is 3\n"
    assert "release       next; cluster version 3\n" in cluster.run_command("status").stdout
    assert read_stored_version(cluster, "node-2") == 2

    # Neither of these directories has the new version, so the processes start, but cannot join.
    set_binary(cluster, "node-2", BINARY)
    for name in ("node-2", "gateway-1"):
        with subprocess.Popen(
            cluster.get_process(name)["argv"], stderr=subprocess.STDOUT, stdout=subprocess.PIPE, text=True
        ) as process:
            try:
                assert any(REFUSAL in line for line in process.stdout)
            finally:
                process.kill()
        assert read_stored_version(cluster, name) == 2
    state = cluster.wait_for_state(lambda state: not state["nodes"][2]["alive"], "node-2 is dead")
    assert [member["release"]["name"] for member in list_members(state)] == ["next"] * len(
        list_members(state)
    )
    assert len(state["gateways"]) == 1

    assert cluster.can_write_all_shards()
    set_binary(cluster, "node-2", NEXT_BINARY)
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    assert read_stored_version(cluster, "node-2") == 3


def test_node_without_controller_learns_the_version_from_its_peers(start_cluster):
    cluster = start_cluster(shards=1, gateways=1, controllers=1)
    restart_with_binary(cluster, cluster.list_names(*ROLES), NEXT_BINARY)
    cluster.wait_until_verified()
    cluster.pause_processes("node-2")
    assert finalize_upgrade(cluster).stdout == "the cluster version is 3\n"
    wait_until(lambda: read_stored_version(cluster, "node-0") == 3, "node-0 stores version 3")
    cluster.kill_processes("controller-0")
    assert read_stored_version(cluster, "node-2") == 2
    cluster.resume_processes("node-2")
    wait_until(lambda: read_stored_version(cluster, "node-2") == 3, "node-2 stores version 3")


def test_finalized_version_refuses_rollback_and_survives_restore_of_etcd(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, gateways=1)
    names, controllers = cluster.list_names(*ROLES), cluster.list_names("controller")
    cluster.kill_processes("etcd-0")
    shutil.copytree(cluster.get_data_directory("etcd-0"), tmp_path / "snapshot")
    cluster.start_processes("etcd-0")
    restart_with_binary(cluster, names, NEXT_BINARY)
    assert finalize_upgrade(cluster).stdout == "the cluster version is 3\n"
    wait_until(cluster.can_write_all_shards, "the cluster accepts writes")
    wait_until(lambda: {read_stored_version(cluster, name) for name in names} == {3}, "all store version 3")
    cluster.wait_until_verified()
    kill_all_processes(cluster)

    for name in ("controller-0", "gateway-0", "node-0"):
        directory = cluster.get_data_directory(name)
        files = read_files(directory)
        result = run_driftless(*cluster.get_process(name)["argv"][1:], check=False, timeout_s=60)
        assert result.returncode == 1 and f"{directory} {REFUSAL}" in result.stderr
        assert read_files(directory) == files

    # Only the nodes and the gateway still know the version.
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    erase_disks(cluster, controllers)
    cluster.start_processes("etcd-0", *names)
    assert cluster.wait_until_verified()["cluster_version"] == 3
    assert any("recovered cluster version 3" in cluster.read_log(name) for name in controllers)
    assert cluster.client.count_passages() == 30

    # A controller of the earlier release with an empty directory does not take over.
    cluster.kill_processes(*controllers)
    erase_disks(cluster, controllers)
    set_binary(cluster, "controller-0", BINARY)
    cluster.start_processes("controller-0")
    wait_until(
        lambda: f"cannot campaign: the cluster in etcd {REFUSAL}" in cluster.read_current_log("controller-0"),
        "controller-0 refuses the cluster",
    )
    assert "active for cluster" not in cluster.read_current_log("controller-0")


def send_finalization_until_answered(cluster, final_message=None):
    """Return the first response that is not a 503, or that contains final_message."""

    def send_finalization():
        with contextlib.suppress(*CONNECTION_ERRORS):
            response = cluster.client.send_request("POST", "/v1/cluster/finalize-upgrade")
            is_final = response.status != 503 or (final_message and final_message in response.body)
            return is_final and response

    return wait_until(send_finalization, "a controller answers the finalization", interval_s=0)


def test_rollback_while_no_controller_runs_prevents_finalization(start_cluster):
    """The new controller has only the records in etcd, which still name the newer release."""
    cluster = start_cluster(shards=1, controllers=1, controller_argument="--failure-timeout-ms=30000")
    restart_with_binary(cluster, cluster.list_names(*ROLES), NEXT_BINARY)
    cluster.wait_until_verified()
    cluster.kill_processes("controller-0", "gateway-1")
    set_binary(cluster, "gateway-1", BINARY)
    cluster.start_processes("gateway-1")
    cluster.pause_processes("gateway-1")  # Its heartbeat arrives after those of the nodes.
    cluster.start_processes("controller-0")
    cluster.wait_for_state(lambda _state: True, "controller-0 is active")
    response = cluster.client.send_request("POST", "/v1/cluster/finalize-upgrade")
    cluster.resume_processes("gateway-1")
    assert response.status == 503, response
    assert "(gateway-1)" in send_finalization_until_answered(cluster).expect_error(409)


def test_member_that_only_etcd_knows_prevents_finalization(start_cluster):
    """The controller of a copy of the cluster has such a record for each process that only the original runs."""
    cluster = start_cluster(shards=1, controllers=1)
    restart_with_binary(cluster, cluster.list_names(*ROLES), NEXT_BINARY)
    cluster.wait_until_verified()
    cluster.kill_processes("controller-0", "node-2")
    cluster.start_processes("controller-0")
    cluster.wait_for_state(lambda state: not state["nodes"][2]["alive"], "node-2 is dead")
    send_finalization = functools.partial(cluster.client.send_request, "POST", "/v1/cluster/finalize-upgrade")
    wait_until(lambda: "node-2 has not reported" in send_finalization().expect_error(503), "node-2 is named")
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    assert finalize_upgrade(cluster).stdout == "the cluster version is 3\n"


def finalize_beside_paused_rollback(cluster, name):
    """Return False if the controller has noticed the rollback, or has been replaced during its own pause."""
    controllers = [controller for controller in cluster.list_names("controller") if controller != name]
    cluster.kill_processes(name, *controllers)
    cluster.start_processes(*controllers)
    cluster.wait_for_state(lambda state: state["active_controller"] != name, "another controller is active")
    set_binary(cluster, name, NEXT_BINARY)
    cluster.start_processes(name)
    # The changes of its release show that it has reported to that controller.
    for binary in (BINARY, NEXT_BINARY):
        restart_with_binary(cluster, [name], binary)
    controller = cluster.wait_until_verified()["active_controller"]
    cluster.kill_processes(name)
    set_binary(cluster, name, BINARY)
    cluster.pause_processes(controller)
    cluster.start_processes(name)
    cluster.pause_processes(name)
    cluster.resume_processes(controller)
    response = send_finalization_until_answered(cluster, final_message=f"{name} has not reported".encode())
    cluster.resume_processes(name)
    if response.status in (409, 503):
        assert name in response.expect_error(response.status)
        return False
    assert response.expect_json() == {"cluster_version": 3}
    return True


def check_exclusion(cluster, workload, name):
    wait_until(lambda: REFUSAL in cluster.read_current_log(name), f"{name} logs its refusal")
    workload.wait_for_progress()
    assert read_stored_version(cluster, name) == 2


@pytest.mark.parametrize("name", ["node-2", "gateway-1", "controller-1"])
def test_promises_hold_beside_a_process_that_a_finalization_has_excluded(
    start_cluster, sample_passages, embedders_by_space, name
):
    """It is rolled back after its last heartbeat, is paused during the finalization, and then restarts."""
    cluster = start_cluster(controllers=2)
    cluster.client.load_passages(sample_passages)
    restart_with_binary(cluster, cluster.list_names(*ROLES), NEXT_BINARY)
    cluster.wait_until_verified()
    with Workload(cluster.urls, sample_passages, search_rate=40) as workload:
        wait_until(
            lambda: finalize_beside_paused_rollback(cluster, name), "the finalization succeeds", timeout_s=120
        )
        check_exclusion(cluster, workload, name)
        cluster.kill_processes(name)
        cluster.start_processes(name)
        check_exclusion(cluster, workload, name)
        restart_with_binary(cluster, [name], NEXT_BINARY)
        cluster.wait_until_verified()
        workload.wait_for_progress()
    workload.check_promises(embedders_by_space, 4)
    assert [search for search in workload.history.searches if search.partial] == []


def test_outdated_controller_does_not_keep_a_restored_etcd(start_cluster, tmp_path):
    """Neither its directory nor etcd has the finalized version, so it wins the election."""
    cluster = start_cluster(shards=1, gateways=1, controllers=2)
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    names = cluster.list_names(*ROLES)
    restart_with_binary(cluster, names, NEXT_BINARY)
    assert finalize_upgrade(cluster).stdout == "the cluster version is 3\n"
    wait_until(cluster.can_write_all_shards, "the cluster accepts writes")
    wait_until(lambda: {read_stored_version(cluster, name) for name in names} == {3}, "all store version 3")
    cluster.kill_processes("etcd-0", "controller-0", "controller-1")
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    erase_disks(cluster, ["controller-0"])
    set_binary(cluster, "controller-0", BINARY)
    cluster.start_processes("etcd-0", "controller-0")
    wait_until(
        lambda: "active for cluster" in cluster.read_current_log("controller-0"), "controller-0 is active"
    )
    cluster.start_processes("controller-1")
    state = cluster.wait_until_verified()
    assert (state["active_controller"], state["cluster_version"]) == ("controller-1", 3)
    assert cluster.client.count_passages() == 30
