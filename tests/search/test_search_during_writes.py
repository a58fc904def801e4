"""Searches stay exact while writes aim at the guesses of the search path and at the index's layouts.

Stable passages are only ever rewritten with the same content, which moves them between layouts. Volatile passages
nearly equal the queries, lie on two shards, and come and go, so reduced limits often guess wrong. An
answer without its volatile hits must be a prefix of the stable ranking.
"""

import itertools
import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from support.client import Client
from support.corpus import generate_passages, make_queries
from support.drift import DRIFTS
from support.oracle import Oracle, compute_shard
from support.phrases import matches_phrases

SHARD_COUNT = 12
VOLATILE_PREFIX = "volatile-"
CONDITIONS = [
    {},
    {"filter": {"contract": {"none_of": [0, 1]}}},
    {"filter": {"contract": [7, 300]}},
    {"contains": ["agreement"]},
    {"excludes": ["party"]},
]


def generate_skewed_ids(prefix):
    ids = (f"{prefix}{number}" for number in itertools.count())
    return (passage_id for passage_id in ids if compute_shard(passage_id, SHARD_COUNT) < 2)


def make_stable_passages(passage_count, queries):
    """Half of the queries have 40 exact copies, which tie."""
    generator = random.Random(1)
    copies = zip(queries[::2] * 40, generate_skewed_ids("copy-"), strict=False)
    passages = generate_passages(passage_count, seed=3) + [{"id": key, "text": text} for text, key in copies]
    return [
        passage | {"metadata": {"contract": int(generator.paretovariate(0.3)) % 500}} for passage in passages
    ]


def list_expected_hits(oracle, query, conditions, collapse):
    """Return the first hits as (id, distance)."""
    hits_by_group = {}
    for passage, distance in oracle.rank_passages(query, conditions.get("filter")):
        if matches_phrases(passage["text"], conditions.get("contains", ()), conditions.get("excludes", ())):
            groups = {
                False: passage["id"],
                True: passage["text"],
                "contract": passage["metadata"]["contract"],
            }
            hits_by_group.setdefault(groups[collapse], (passage["id"], distance))
        if len(hits_by_group) == 400:
            break
    return list(hits_by_group.values())


def write_until_stopped(url, stable_passages, queries, stop_event):
    generator = random.Random(2)
    ids = list(itertools.islice(generate_skewed_ids(VOLATILE_PREFIX), 30 * len(queries)))
    # Each has a text and, lacking the field, a group of its own. Punctuation leaves the vector as it is.
    volatile_passages = [
        {"id": passage_id, "text": queries[index % len(queries)] + " " + "!" * (1 + index // len(queries))}
        for index, passage_id in enumerate(ids)
    ]
    deletes = [{"id": passage_id, "delete": True} for passage_id in ids]
    with closing(Client(url)) as client:
        while not stop_event.is_set():
            for records in (volatile_passages, deletes, generator.sample(stable_passages, 200)):
                client.send_bulk(records)


def check_pages(client, generator, case, expected_hits):
    """Return the outcome of up to three pages."""
    query, conditions, collapse = case
    hits, cursor = [], None
    for _ in range(3):
        k = generator.choice((1, 3, 10, 10, 100))
        body = {"query": query, "k": k, "collapse": collapse, "cursor": cursor, "timeout_ms": 30_000}
        response = client.send_request("POST", "/v1/search", body | conditions)
        if response.status in (429, 503) or response.expect_json()["partial"]:
            return "not full"
        answer = response.parse_json()
        hits += [(hit["id"], hit["distance"]) for hit in answer["hits"]]
        stable_hits = [hit for hit in hits if not hit[0].startswith(VOLATILE_PREFIX)]
        assert hits == sorted(set(hits), key=lambda hit: hit[::-1]), case
        cursor = answer["next_cursor"]
        assert stable_hits == expected_hits[: len(stable_hits) if cursor else None], case
        if not cursor:
            break
    return "full"


def disturb_cluster(cluster, generator):
    """Cause hedges, and make a gateway's or a node's embedder drift."""
    name = generator.choice(cluster.list_names("node"))
    cluster.pause_processes(name)
    time.sleep(generator.uniform(0.02, 0.4))
    cluster.resume_processes(name)
    drift = generator.choice([DRIFTS[kind] for kind in ("weights", "scale_tiny", "cells", "terms")])
    targets = [
        {"gateway": cluster.list_names("gateway")[0]},
        {"shard": 0, "replica": 0, "stored_fraction": 0.1},
    ]
    cluster.client.send_request("POST", "/v1/faults", drift | generator.choice(targets)).expect_json()
    time.sleep(1)


@pytest.mark.parametrize("fetches", [False, True], ids=["spare_texts", "fetched"])
@pytest.mark.parametrize(
    ("passage_count", "min_answer_count"),
    [(6000, 1500), pytest.param(150_000, 10_000, marks=pytest.mark.long)],
)
def test_stable_passages_keep_their_ranking(
    start_cluster, sample_passages, embedder, fetches, passage_count, min_answer_count
):
    queries = make_queries(sample_passages, 8, seed=4)
    passages = make_stable_passages(passage_count, queries)
    oracle = Oracle(embedder, passages)
    cases = [
        (case, list_expected_hits(oracle, *case))
        for case in itertools.product(queries, CONDITIONS, (False, True, "contract"))
    ]
    arguments = ["--max-spare-texts=0", "--fan-out-threads=2"] * fetches
    cluster = start_cluster(shards=SHARD_COUNT, nodes=SHARD_COUNT, node_threads=1, gateway_argument=arguments)
    cluster.client.load_passages(passages)
    stop_event = threading.Event()
    outcomes = Counter()

    def search_until_stopped(index):
        generator = random.Random(index)
        with closing(Client(cluster.urls[index % 2])) as client:
            while not stop_event.is_set():
                outcomes[check_pages(client, generator, *generator.choice(cases))] += 1

    with ThreadPoolExecutor(5) as pool:
        futures = [pool.submit(search_until_stopped, index) for index in range(4)]
        futures.append(pool.submit(write_until_stopped, cluster.urls[1], passages, queries, stop_event))
        generator = random.Random(5)
        try:
            while outcomes["full"] < min_answer_count and not any(future.done() for future in futures):
                disturb_cluster(cluster, generator)
                cluster.wait_until_verified()
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    pages = [cluster.get_client(index).send_request("GET", "/metrics").body for index in (0, 1)]
    assert any(
        re.search(rb"^driftless_search_repeated_scans_total [1-9]", page, re.MULTILINE) for page in pages
    )
