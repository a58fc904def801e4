"""Nodes are asked for few hits and get late thresholds, and answers stay exact."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from support.binary import run_driftless
from support.client import Client
from support.corpus import make_queries, write_passages
from support.embedder import Embedder
from support.oracle import Oracle, list_hits
from support.waiting import wait_until

SHARD_COUNT = 24
BOILERPLATE = "This agreement is governed by the laws of the State of New York."
LATENCY_OBJECTIVE_MS = 25
FAILURE_TIMEOUT_S = 20 * LATENCY_OBJECTIVE_MS / 1000


class SilenceTolerantClient(Client):
    """Repeats a search that lacks a shard because its only node was silent for FAILURE_TIMEOUT_S.

    A starved machine causes that. It appends the duration of each such attempt to failed_durations_s.
    """

    def __init__(self, url, failed_durations_s):
        super().__init__(url)
        self._failed_durations_s = failed_durations_s

    def send_request(self, *arguments):
        def send_attempt():
            start_time = time.monotonic()
            response = Client.send_request(self, *arguments)
            if re.search(rb'"reason":"unreachable"|a node of shard \d+ is too overloaded', response.body):
                self._failed_durations_s.append(time.monotonic() - start_time)
                return None
            return response

        return wait_until(send_attempt, "all nodes answer")


def count_stage(cluster, stage):
    pattern = rf'stage_seconds_count{{stage="{stage}"}} (\d+)'.encode()
    pages = [cluster.get_client(index).send_request("GET", "/metrics").body for index in (0, 1)]
    return sum(int(count) for page in pages for count in re.findall(pattern, page))


@pytest.mark.parametrize(
    ("text_arguments", "fetches"),
    [
        (["--max-spare-texts=48"], True),
        (["--max-spare-texts=200", "--fan-out-threads=2"], False),
        ([], False),
    ],
    ids=["fetched", "spare_texts", "default"],
)
def test_wide_searches_are_exact_and_fetch_unless_spare_texts_are_allowed(
    start_cluster, sample_passages, tmp_path, text_arguments, fetches
):
    model_path = tmp_path / "cells.model"
    source_path = write_passages(tmp_path / "passages.jsonl", sample_passages)
    run_driftless("model", "fit", source_path, "--output", model_path)
    copies = [{"id": f"copy-{index}", "text": BOILERPLATE} for index in range(300)]
    passages = [
        passage | {"metadata": {"group": index % 40}}
        for index, passage in enumerate(sample_passages + copies)
    ]
    oracle = Oracle(Embedder(model_path), passages)
    # The short objective makes the gateways check their open requests every millisecond.
    arguments = [f"--latency-objective-ms={LATENCY_OBJECTIVE_MS}", "--batch-interval-ms=5"]
    cluster = start_cluster(
        model=model_path,
        shards=SHARD_COUNT,
        replicas=1,
        nodes=SHARD_COUNT,
        node_threads=1,
        gateway_argument=arguments + text_arguments,
    )
    cluster.client.load_passages(passages)
    queries = [*make_queries(sample_passages, 59, seed=1), BOILERPLATE]

    failed_durations_s = []
    with closing(SilenceTolerantClient(cluster.urls[0], failed_durations_s)) as client:
        for query in queries:
            oracle.check_search(client, query)
    min_fetch_count, max_fetch_count = (len(queries), len(queries)) if fetches else (0, len(queries) // 10)
    assert min_fetch_count <= count_stage(cluster, "fetch") <= max_fetch_count + len(failed_durations_s)
    assert count_stage(cluster, "confirm") == 0

    def check_query(index):
        with closing(SilenceTolerantClient(cluster.urls[index % 2], failed_durations_s)) as client:
            query, k = queries[-1 - index], (1, 10, 60, 1000)[index % 4]
            search_filter = {"group": index % 40} if index % 3 == 1 else None
            cursor = oracle.check_search(client, query, k, search_filter)["next_cursor"]
            if cursor and not search_filter:
                assert list_hits(client.search(query, k=7, cursor=cursor)) == oracle.search(query, k + 7)[k:]

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(check_query, range(len(queries))))
    # The search that meets the silence first waits for the node. The silence may begin just before it.
    assert not failed_durations_s or max(failed_durations_s) >= FAILURE_TIMEOUT_S / 2


def test_hits_of_one_document_need_no_second_scan_or_fetch(start_cluster, sample_passages, embedder):
    passages = [
        {
            "id": f"contract-{index // 20}#{index % 20}",
            "text": f"Party{'x' * (index // 20)}corp agrees. {passage['text'][:80]}",
            "metadata": {"contract": index // 20},
        }
        for index, passage in enumerate(sample_passages[:800])
    ]
    oracle = Oracle(embedder, passages)
    cluster = start_cluster(shards=12, replicas=1, nodes=12, node_threads=1)
    cluster.client.load_passages(passages)
    for contract in range(40):
        oracle.check_search(cluster.client, f"Party{'x' * contract}corp")
        hits = oracle.check_search(cluster.client, "notice", 10, {"contract": contract})["hits"]
        assert len(hits) == 10
        assert (
            cluster.client.search("notice", contains=["agrees"], filter={"contract": contract})["hits"]
            == hits
        )
    metrics = cluster.client.send_request("GET", "/metrics").body
    assert re.findall(rb"^driftless_search_repeated_scans_total (\d+)", metrics, re.MULTILINE) == [b"0"]
    assert count_stage(cluster, "fetch") <= 6
