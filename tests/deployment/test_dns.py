"""Connections to DNS names that resolve slowly, or to several addresses."""

import contextlib
import signal
import socket
from pathlib import Path

import pytest
from support.preload import preload_library
from support.waiting import wait_until


@pytest.fixture(params=[False, True], ids=["tls", "plain"])
def cluster(request, start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(insecure=request.param)
    if not request.param:
        cluster.stop_all()
        cluster.issue_certificate(["live.test", "multihomed.test"])
        cluster.start_all()
    preload_library(monkeypatch, Path(__file__).with_name("slow_resolver.c"), tmp_path)
    return cluster


def restart_members(cluster, edit_controller_addresses):
    names = cluster.list_names("node", "gateway")
    cluster.kill_processes(*names)
    for name in names:
        argv = cluster.get_process(name)["argv"]
        index = argv.index("--controllers") + 1
        argv[index] = edit_controller_addresses(argv[index])
        cluster.update_process(name, argv=argv)
    cluster.start_processes(*names)


def test_lookup_that_hangs_blocks_neither_failover_nor_shutdown(cluster):
    restart_members(cluster, lambda addresses: "dead.test:1," + addresses.replace("127.0.0.1", "live.test"))
    cluster.kill_processes(cluster.wait_until_verified()["active_controller"], "node-0")
    wait_until(cluster.can_write_all_shards, "the other controller has replaced the primaries")
    cluster.kill_processes("node-1", signal_number=signal.SIGTERM)


def test_second_address_is_tried_if_the_first_is_silent(cluster):
    with contextlib.ExitStack() as stack:
        for name in cluster.list_names("controller"):
            # The kernel ignores connection attempts while a listener's backlog is full.
            address = ("127.0.0.2", cluster.get_process(name)["ports"][0])
            stack.enter_context(socket.create_server(address, backlog=0))
            stack.enter_context(socket.create_connection(address))
        restart_members(cluster, lambda addresses: addresses.replace("127.0.0.1", "multihomed.test"))
        cluster.wait_until_verified(timeout_s=60)


def test_nodes_accept_writes_at_the_limit_on_threads(cluster, tmp_path, monkeypatch):
    limit_path = tmp_path / "thread-limit"
    monkeypatch.setenv("THREAD_LIMIT_PATH", str(limit_path))
    preload_library(monkeypatch, Path(__file__).with_name("thread_limit.c"), tmp_path)
    node_names = cluster.list_names("node")
    cluster.kill_processes(*node_names)
    cluster.start_processes(*node_names)
    cluster.wait_until_verified()
    wait_until(cluster.can_write_all_shards, "every shard accepts writes")

    limit_path.touch()
    cluster.client.put_passage("notice", "The lease ends in June.")
    limit_path.unlink()
    assert not cluster.list_defects()


def test_processes_survive_the_limit_on_threads(cluster, tmp_path, monkeypatch):
    limit_path = tmp_path / "thread-limit"
    monkeypatch.setenv("THREAD_LIMIT_PATH", str(limit_path))
    preload_library(monkeypatch, Path(__file__).with_name("thread_limit.c"), tmp_path)
    controller_names = cluster.list_names("controller")
    cluster.kill_processes(*controller_names)
    cluster.start_processes(*controller_names)
    restart_members(cluster, lambda addresses: addresses.replace("127.0.0.1", "live.test"))
    active_name = cluster.wait_until_verified()["active_controller"]
    (standby_name,) = set(controller_names) - {active_name}

    limit_path.touch()
    cluster.kill_processes(active_name)
    wait_until(
        lambda: "cannot start the tenure" in cluster.read_log(standby_name) or cluster.list_defects(),
        "the standby has tried to take over",
    )
    assert not cluster.list_defects()
    assert cluster.can_write_all_shards()

    limit_path.unlink()
    cluster.wait_for_state(lambda state: state["active_controller"] == standby_name, "the standby is active")
