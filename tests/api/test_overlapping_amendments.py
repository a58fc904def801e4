"""Requests that amend overlapping sets of documents do not wait for each other until their timeout."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.keys import connect

LARGE_CLIENT_COUNT = 5
SMALL_CLIENT_COUNT = 4
REQUEST_COUNT = 40  # Of each client.


@pytest.mark.long
def test_amendments_of_overlapping_documents_all_apply(start_cluster, sample_passages):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=2, controllers=1)
    large_passages = [passage["text"][:200] for passage in sample_passages[:1024]]
    revisions = itertools.count()

    def amend_documents(client_index):
        client, generator = connect(cluster, gateway_index=client_index % 2), random.Random(client_index)
        passages = large_passages if client_index < LARGE_CLIENT_COUNT else ["Draft."]
        for _ in range(REQUEST_COUNT):
            lines = [
                {"id": each, "passages": passages, "metadata": {"revision": next(revisions)}}
                for each in generator.sample(["deed", "lease", "nda"], generator.randint(1, 3))
            ]
            assert (
                client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()["errors"]
                == []
            )

    client_count = LARGE_CLIENT_COUNT + SMALL_CLIENT_COUNT
    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(amend_documents, range(client_count)))
