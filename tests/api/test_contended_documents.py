"""A large amendment gets its turn beside small writes of the same document."""

import itertools
import json
import random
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


def test_every_acknowledged_line_of_overlapping_requests_is_applied(start_cluster, sample_passages):
    cluster = start_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1)
    text = "\n\n".join(passage["text"] for passage in sample_passages * 4)[:400_000]

    def amend_documents(client_index, round_index):
        indexes = random.Random(round_index * 8 + client_index).sample(range(12), 6)
        metadata = {f"review{client_index}": round_index}
        lines = [{"id": f"lease-{index}", "text": text, "metadata": metadata} for index in indexes]
        body = "\n".join(map(json.dumps, lines)).encode()
        response = connect(cluster).send_request("POST", "/v1/documents", body)
        # On a slow machine, a request can time out while it waits for its turn (bug 210).
        if response.status == 503:
            return []
        assert response.expect_json()["errors"] == []
        return [(line["id"], metadata) for line in lines]

    checked_count = 0
    for round_index in range(4):
        with ThreadPoolExecutor(8) as executor:
            results = list(executor.map(amend_documents, range(8), [round_index] * 8))
        for document_id, metadata in itertools.chain.from_iterable(results):
            assert metadata.items() <= cluster.client.get_passage(f"{document_id}#0")["metadata"].items()
            checked_count += 1
    assert checked_count > 0
