"""A replica that lags beyond the retained log receives a snapshot, which must carry all of its state."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.corpus import generate_passages, make_queries, write_passages
from support.oracle import Oracle
from support.waiting import wait_until


@pytest.fixture(scope="module")
def passages():
    """About 12 MB, far more than the log that the cluster keeps."""
    return generate_passages(30_000, seed=3)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(shards=2, node_argument=["--max-log-mib=1"])


def replace_disks(cluster, *names):
    for name in names:
        cluster.kill_processes(name)
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_processes(name)
        cluster.wait_until_verified()


def start_snapshot_transfer(cluster, name):
    """Start the stopped node, and return as soon as it receives a snapshot."""

    def read_applied_positions():
        positions = re.findall(r"opened with applied_position=(\d+)", cluster.read_current_log(name))
        return len(positions) == cluster.options["shards"] and positions

    cluster.start_processes(name)
    if "0" not in wait_until(read_applied_positions, "the replicas are open", interval_s=0.005):
        # The earlier transfers ended before the node was killed, so it needs no snapshot with this disk.
        cluster.kill_processes(name)
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_processes(name)
    wait_until(lambda: "snapshot" in cluster.read_current_log(name), "the transfer starts", interval_s=0.005)


def check_contents(cluster, embedder, passages):
    oracle = Oracle(embedder, passages)
    for query in make_queries(passages, 40, seed=1):
        oracle.check_search(cluster.client, query, k=1000)
    assert cluster.client.count_passages() == len(passages)
    cluster.wait_for_state(
        lambda state: state["passage_count"] == len(passages), "heartbeats report passage_count"
    )


def test_snapshot_carries_deletes_versions_and_idempotency_keys(cluster, passages, embedder):
    client = cluster.client
    client.load_passages(passages[:10_000])
    cluster.kill_processes("node-0")
    headers = {"Idempotency-Key": "first-request"}
    put_version = client.put_passage("retried", "text", headers=headers)
    client.load_passages([{"id": passage["id"], "delete": True} for passage in passages[:5000]])
    client.load_passages(passages[10_000:])
    delete_version = client.delete_passage("retried")
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    # Afterwards every disk descends from a snapshot.
    replace_disks(cluster, "node-1", "node-2")
    assert client.put_passage("retried", "text", headers=headers) == put_version
    check_contents(cluster, embedder, passages[5000:])
    assert client.put_passage("retried", "text") > delete_version


def test_crash_during_snapshot_transfer_loses_nothing(cluster, passages, embedder):
    cluster.client.load_passages(passages)
    cluster.kill_processes("node-0")
    shutil.rmtree(cluster.get_data_directory("node-0"))
    for crashed_names in (["node-0"], ["node-1"], ["node-0", "node-2"]):
        if not cluster.is_running("node-0"):
            start_snapshot_transfer(cluster, "node-0")
        cluster.kill_processes(*crashed_names)
        cluster.start_processes(*(name for name in crashed_names if name != "node-0"))
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    replace_disks(cluster, "node-1", "node-2")
    check_contents(cluster, embedder, passages)


def test_load_keeps_line_order_through_failovers(cluster, passages, embedder, tmp_path):
    lines = [passage | {"id": f"repeated-{index % 7001}"} for index, passage in enumerate(passages * 5)]
    path = write_passages(tmp_path / "repeated.jsonl", lines)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(cluster.run_command, "load", path)
        cluster.wait_for_state(lambda state: state["passage_count"] > 0, "the load starts")
        for name in ("node-0", "gateway-0", "node-1"):
            cluster.kill_processes(name)
            cluster.start_processes(name)
            cluster.wait_until_verified()
        load.result()
    path.unlink()
    check_contents(cluster, embedder, list({line["id"]: line for line in lines}.values()))
