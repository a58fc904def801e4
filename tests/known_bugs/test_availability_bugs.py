"""Splits, moves and requests that stall."""

import itertools
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_bugs.conditions import holds_within
from support.binary import REPOSITORY
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.preload import preload_library
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until
from support.walls import create_key

pytestmark = pytest.mark.long


def write_passages(cluster, count):
    passages = [{"id": f"p{index}", "text": f"Clause {index}."} for index in range(count)]
    cluster.client.load_passages(passages)


def has_split_finished(cluster):
    return "the split has finished" in cluster.read_log("controller-0")


def measure_median_s(function, count):
    durations_s = []
    for _ in range(count):
        start_time = time.monotonic()
        function()
        durations_s.append(time.monotonic() - start_time)
    return statistics.median(durations_s)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 212: a split does not throttle a load")
def test_split_ends_during_a_load(start_small_cluster, sample_passages):
    cluster = start_small_cluster(replicas=3, nodes=3)
    is_stopped = threading.Event()
    batch_indexes = itertools.count()

    def load_passages():
        client = connect(cluster)
        while not is_stopped.is_set():
            prefix = f"{next(batch_indexes)}-"
            client.send_bulk(
                [{"id": prefix + line["id"], "text": line["text"]} for line in sample_passages[:1000]]
            )

    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(load_passages) for _ in range(4)]
        try:
            wait_until(lambda: cluster.client.count_passages() >= 20_000, "20,000 passages are loaded")
            cluster.run_command("shards", "split", "--to", 2)
            has_finished = holds_within(lambda: has_split_finished(cluster), 30)
        finally:
            is_stopped.set()
    for future in futures:
        future.result()
    assert has_finished


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 213: a slow disk causes no eviction")
def test_writes_stop_waiting_for_a_replica_with_a_slow_disk(start_small_cluster, tmp_path, monkeypatch):
    cluster = start_small_cluster(replicas=3, nodes=3)
    cluster.kill_processes("node-2")
    preload_library(monkeypatch, REPOSITORY / "tests/api/slow_sync.c", tmp_path)
    monkeypatch.setenv("SLOW_SYNC_PATH", str(tmp_path / "slow"))
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    (tmp_path / "slow").touch()  # Each sync of node-2 now takes 0.2 s longer.

    def are_writes_fast():
        return measure_median_s(lambda: cluster.client.put_passage("lease", "Rent."), 9) < 0.1

    assert holds_within(are_writes_fast, 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 214: a read of 200 walls has 3 s")
def test_key_is_revoked_with_large_walls_and_a_slow_link_to_etcd(start_small_cluster):
    cluster = start_small_cluster(insecure=True)
    cluster.client.declare_field("matter")
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    create_key(admin, "bob")
    users = [f"user:00u{index:020}" for index in range(8000)]
    for index in range(40):
        wall = {"name": f"wall-{index}", "filter": {"matter": f"m{index}"}, "deny": users}
        admin.send_request("POST", "/v1/walls", encode_json_lines([wall])).expect_json()
    with TcpProxy(cluster.get_process("etcd-0")["address"]) as proxy:
        proxy.response_bytes_per_s = 3_000_000
        cluster.kill_processes("controller-0")
        set_argument(cluster, "controller-0", "--etcd", f"http://{proxy.address}")
        cluster.start_processes("controller-0")
        assert holds_within(lambda: admin.send_request("DELETE", "/v1/keys/bob").status == 200, 25)
