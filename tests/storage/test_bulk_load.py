"""A sustained load skips the write-ahead log for all but the replicated log, and still loses nothing."""

import json
import random

from support.waiting import wait_until


def test_keeps_acknowledged_passages_when_all_nodes_die_in_bulk_mode(start_cluster):
    cluster = start_cluster(shards=1)
    nodes = cluster.list_names("node")
    expected = {}

    def write_and_check_mode():
        write_batch(cluster, expected)
        return all("entering bulk mode" in cluster.read_log(name) for name in nodes)

    wait_until(write_and_check_mode, "all nodes are in bulk mode")
    write_batch(cluster, expected)
    cluster.kill_processes(*nodes)
    cluster.start_processes(*nodes)
    cluster.wait_until_verified()
    lines = cluster.run_command("list").stdout.splitlines()
    assert {passage["id"]: passage["metadata"] for passage in map(json.loads, lines)} == expected


def write_batch(cluster, expected):
    """Nothing embeds metadata, so it gives a high write rate on a slow machine too."""
    batch = {str(random.randrange(3000)): {"notes": random.randbytes(4000).hex()} for _ in range(500)}
    cluster.client.load_passages(
        [{"id": key, "text": "clause", "metadata": value} for key, value in batch.items()]
    )
    expected |= batch
