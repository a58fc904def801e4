"""A large amendment gets its turn beside small writes of the same document."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from support.keys import connect
from support.waiting import wait_until


def test_large_amendment_applies_beside_small_ones(start_cluster, sample_passages):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=2, controllers=1)
    text = "\n\n".join(passage["text"] for passage in sample_passages * 4)[:2_000_000]
    is_stopped = threading.Event()
    write_indexes = itertools.count()

    def write_document(client, text, metadata):
        line = {"id": "lease", "text": text, "metadata": metadata}
        assert client.send_request("POST", "/v1/documents", line).expect_json()["errors"] == []

    def write_drafts():
        client = connect(cluster, gateway_index=1)
        while not is_stopped.is_set():
            write_document(client, "Draft.", {"revision": next(write_indexes)})

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(write_drafts) for _ in range(4)]
        try:
            wait_until(lambda: cluster.client.get_passage("lease#0"), "the small writes have begun")
            write_document(cluster.client, text, {"editor": "ann"})
        finally:
            is_stopped.set()
    for future in futures:
        future.result()
    assert cluster.client.get_passage("lease#0")["metadata"]["editor"] == "ann"
