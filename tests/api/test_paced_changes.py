"""A change by filter takes few steps at a time, and small ones while its node answers searches."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.metrics import read_node_metric
from support.waiting import wait_until

PASSAGE_COUNT = 12_000


# Each of 96 shards has under 128 KiB of text, so it takes a paced step only if its first step is smaller.
@pytest.mark.parametrize("shard_count", [3, 96])
def test_large_change_yields_to_searches_and_ends(start_cluster, shard_count):
    cluster = start_cluster(shards=shard_count, replicas=1, nodes=1, gateways=1, etcd_members=1)
    client = cluster.client
    text = "The rent is due. " * 40
    client.load_passages(
        [
            {"id": f"p{index}", "text": f"{index} {text}", "metadata": {"kind": "lease"}}
            for index in range(PASSAGE_COUNT)
        ]
    )
    is_finished, answers = threading.Event(), []

    def send_searches():
        searcher = Client(cluster.urls[0])
        while not is_finished.is_set():
            answers.append(
                searcher.send_request("POST", "/v1/search", {"query": "rent", "timeout_ms": 30_000}).status
            )

    with ThreadPoolExecutor(1) as executor:
        searches = executor.submit(send_searches)
        try:
            wait_until(lambda: 200 in answers, "a search is answered")
            cluster.run_command("update", "--filter=kind=lease", "--set=stage=signed", "--confirm")
        finally:
            is_finished.set()
        searches.result()
    assert cluster.run_command("count", "--filter=stage=signed").stdout.strip() == str(PASSAGE_COUNT)
    assert read_node_metric(cluster, "node-0", "driftless_node_paced_change_steps_total") > 0


def test_node_limits_the_pending_steps_of_all_its_shards(start_cluster):
    shard_count, passage_count = 12, 18_000
    cluster = start_cluster(
        shards=shard_count, replicas=1, nodes=1, gateways=1, etcd_members=1, node_threads=1
    )
    text = "The rent is due. " * 150
    cluster.client.load_passages(
        [
            {"id": f"p{index}", "text": f"{index} {text}", "metadata": {"kind": "lease"}}
            for index in range(passage_count)
        ]
    )
    entry_counts = []
    with ThreadPoolExecutor(1) as executor:
        update = executor.submit(
            cluster.run_command, "update", "--filter=kind=lease", "--set=stage=signed", "--confirm"
        )
        while not update.done():
            entry_counts.append(read_node_metric(cluster, "node-0", "driftless_node_unapplied_entries"))
        update.result()
    assert cluster.run_command("count", "--filter=stage=signed").stdout.strip() == str(passage_count)
    # Each shard starts with one small step. Without a limit for the node, it would then have three.
    assert max(entry_counts) < 2 * shard_count
