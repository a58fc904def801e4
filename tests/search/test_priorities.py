"""Searches with priority batch get the same answers, and wait at the gateway instead of being refused."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from support.binary import run_driftless
from support.client import Client
from support.corpus import make_queries

pytestmark = pytest.mark.xdist_group("priorities")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, sample_passages):
    cluster = start_module_cluster(shards=2, nodes=3)
    cluster.client.load_passages(sample_passages)
    return cluster


def test_more_batch_searches_than_the_limit_all_get_the_interactive_answer(cluster, sample_passages):
    queries = make_queries(sample_passages, 10, seed=1)
    expected_hits = [cluster.client.search(query, priority="interactive")["hits"] for query in queries]

    def search_all(_):
        with closing(Client(cluster.urls[0])) as client:
            return [client.search(query, priority="batch")["hits"] for query in queries]

    with ThreadPoolExecutor(150) as pool:
        assert all(hits == expected_hits for hits in pool.map(search_all, range(150)))


def test_command_sends_the_priority(cluster):
    arguments = ["search", "notice", "--json", "--timeout-ms=30000", "--url", cluster.urls[0]]
    output = run_driftless(*arguments, "--priority", "batch").stdout
    assert json.loads(output)["hits"] == cluster.client.search("notice")["hits"]


@pytest.mark.parametrize("priority", ["Batch", "", 1, True])
def test_unknown_priority_is_refused(cluster, priority):
    response = cluster.client.send_request("POST", "/v1/search", {"query": "notice", "priority": priority})
    assert 'expected "interactive" or "batch"' in response.expect_error(400)
