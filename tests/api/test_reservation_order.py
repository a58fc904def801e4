"""Requests that reserve several documents do so in one order, so that they cannot wait for each other."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.client import encode_json_lines
from support.proxy import delay_requests, start_proxy
from support.waiting import wait_until

FULL_BATCH_PASSAGE_COUNT = 1024
RESERVATION_DELAY_S = 0.25
DOCUMENT_IDS = ["lease", "deed"]


def test_round_that_reserves_sends_its_documents_in_the_order_of_their_ids(start_cluster, sample_passages):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=2, controllers=1, insecure=True)
    large_passages = [passage["text"][:200] for passage in sample_passages[:FULL_BATCH_PASSAGE_COUNT]]

    def write_documents(client, passages, editor):
        lines = [{"id": each, "passages": passages, "metadata": {"editor": editor}} for each in DOCUMENT_IDS]
        assert (
            client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()["errors"]
            == []
        )

    with start_proxy(cluster, "node-0", "node-0", "--advertise") as proxy, ThreadPoolExecutor() as executor:
        write_documents(cluster.client, ["Draft."], "bob")

        # The first round conflicts in both documents, and is slow enough for the second to reserve them.
        with delay_requests(proxy, lambda data: len(data) > 4096) as is_delayed:
            amendment = executor.submit(write_documents, cluster.client, large_passages, "eve")
            wait_until(is_delayed.is_set, "the first round sends a batch")
            write_documents(cluster.get_client(1), ["Draft."], "max")
            time.sleep(RESERVATION_DELAY_S)
        amendment.result()
        assert (
            cluster.client.get_passage("deed#1")["version"] < cluster.client.get_passage("lease#1")["version"]
        )
