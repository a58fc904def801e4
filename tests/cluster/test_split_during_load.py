"""A split slows a load of its shard down, and so catches up with it."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.keys import connect
from support.waiting import wait_until


@pytest.mark.long
def test_split_ends_during_a_load(start_cluster, sample_passages):
    cluster = start_cluster(shards=1, nodes=3, gateways=1, controllers=1)
    is_stopped = threading.Event()
    batch_indexes = itertools.count()

    def load_passages():
        client = connect(cluster)
        acknowledged_count = 0
        while not is_stopped.is_set():
            prefix = f"{next(batch_indexes)}-"
            lines = [{"id": prefix + line["id"], "text": line["text"]} for line in sample_passages[:1000]]
            client.load_passages(lines)
            acknowledged_count += len(lines)
        return acknowledged_count

    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(load_passages) for _ in range(4)]
        try:
            wait_until(lambda: cluster.client.count_passages() >= 20_000, "20,000 passages are loaded")
            cluster.run_command("shards", "split", "--to", 2)
            wait_until(lambda: "the split has finished" in cluster.read_log("controller-0"), "the split ends")
        finally:
            is_stopped.set()
    assert cluster.client.count_passages() == sum(future.result() for future in futures)
