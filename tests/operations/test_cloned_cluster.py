"""A second cluster runs on copies of etcd and of two of the three nodes, and can reach the original's third node."""

import shutil
import signal
import time

from support.recovery import (
    assert_passage_ids,
    copy_disks,
    wait_for_blocked_shards,
    write_passages,
)

COPIED_NODES = ["node-0", "node-1"]
OPTIONS = {"shards": 3, "controllers": 1, "gateways": 1, "etcd_members": 1, "insecure": True}


def start_clone(start_cluster, original, stopped_names):
    clone = start_cluster(**OPTIONS)
    clone.kill_processes(*clone.list_names())
    names = ["etcd-0", "controller-0", *COPIED_NODES, "gateway-0"]
    for name in names:
        shutil.rmtree(clone.get_data_directory(name))
    original.kill_processes(*stopped_names, signal_number=signal.SIGTERM)
    for name in stopped_names:
        shutil.copytree(original.get_data_directory(name), clone.get_data_directory(name))
    copy_disks(original, clone.directory, [name for name in names if name not in stopped_names])
    original.start_processes(*stopped_names)
    original.wait_until_verified()
    return clone, names


def test_clone_without_its_controller_does_not_join_the_original(start_cluster):
    original = start_cluster(**OPTIONS)
    expected_ids = write_passages(original, "old")
    clone, names = start_clone(start_cluster, original, stopped_names=COPIED_NODES)
    original.kill_processes("node-2")  # The clone knows only its earlier incarnation.
    original.start_processes("node-2")
    expected_state = original.wait_until_verified()
    clone.start_processes(*names)
    assert_passage_ids(clone, expected_ids)

    clone.kill_processes("controller-0")
    time.sleep(7)  # A node would use a relay after 4 s.
    state = original.client.get_cluster_state()
    for role in ("nodes", "gateways"):
        assert [member["address"] for member in state[role]] == [
            member["address"] for member in expected_state[role]
        ]
    for name in (*COPIED_NODES, "gateway-0"):
        assert "only through" not in clone.read_current_log(name).rpartition("the active controller is")[2]
    assert_passage_ids(original, expected_ids | write_passages(original, "new"))


def test_clone_does_not_call_a_standby_of_the_original(start_cluster):
    original = start_cluster(**OPTIONS | {"controllers": 2})
    expected_ids = write_passages(original, "old")
    clone, names = start_clone(start_cluster, original, stopped_names=COPIED_NODES)
    clone.start_processes(*names)
    assert_passage_ids(clone, expected_ids)
    address = original.get_process("controller-1")["address"]
    assert address in [member["address"] for member in clone.client.get_cluster_state()["controllers"]]
    for name in (*COPIED_NODES, "gateway-0"):
        assert b"discovered" not in (clone.get_data_directory(name) / "controllers").read_bytes()


def test_clone_of_running_nodes_waits_and_leaves_the_original_alone_without_a_declaration(start_cluster):
    original = start_cluster(**OPTIONS)
    expected_ids = write_passages(original, "old")
    clone, names = start_clone(start_cluster, original, stopped_names=[])
    clone.start_processes(*names)
    wait_for_blocked_shards(clone, "blocked_reason", "copied directories")
    wait_for_blocked_shards(clone, "unblock_command", "node-1 node-2")
    assert_passage_ids(original, expected_ids | write_passages(original, "new"))
    assert "etcd was rolled back" not in original.read_log("controller-0")
