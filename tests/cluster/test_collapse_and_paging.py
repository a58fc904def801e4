"""Collapsed and paged answers equal the oracle's, alone and combined with filters."""

import random
from collections import Counter

import pytest
from support.corpus import make_queries
from support.oracle import Oracle

pytestmark = pytest.mark.xdist_group("collapse_and_paging")

FILTERS = [None, {"office": "1"}, {"office": {"none_of": ["0", "1"]}}]


def make_copies(sample_passages, generator):
    """Texts with 1 to 1,200 copies. Texts that differ in case or punctuation share a code, and so tie."""
    texts = [passage["text"] for passage in sample_passages[:700]]
    texts += [variant for text in texts[:40] for variant in (text.upper(), text + " ", text + "!")] * 3
    texts += texts[:100] * 4 + texts[:1] * 1200
    generator.shuffle(texts)
    return [
        {"id": f"copy-{index}", "text": text, "metadata": {"office": str(generator.randrange(4))}}
        for index, text in enumerate(texts)
    ]


@pytest.fixture(scope="module", params=[1, 16], ids=lambda count: f"{count}_shards")
def deployment(request, start_module_cluster, sample_passages, embedder):
    """(cluster, oracle), after edits and deletes have changed the counts and the smallest IDs."""
    generator = random.Random(1)
    cluster = start_module_cluster(shards=request.param, nodes=4)
    passages = make_copies(sample_passages, generator)
    cluster.client.load_passages(passages)
    generator.shuffle(passages)
    deletes = [{"id": passage["id"], "delete": True} for passage in passages[:300]]
    edits = [passage | {"text": generator.choice(passages)["text"]} for passage in passages[300:600]]
    cluster.client.load_passages(deletes + edits)
    return cluster, Oracle(embedder, edits + passages[600:])


def list_expected_hits(oracle, query, search_filter, collapse):
    """Return every hit as (id, distance, text, metadata, copy_count)."""
    ranking = list(oracle.rank_passages(query, search_filter))
    copy_counts = Counter(passage["text"] for passage, _ in ranking)
    hits = []
    for passage, distance in ranking:
        if not collapse or passage["text"] in copy_counts:
            copy_count = copy_counts.pop(passage["text"]) if collapse else None
            hits.append((passage["id"], distance, passage["text"], passage["metadata"], copy_count))
    return hits


def search_page(client, query, k, search_filter, collapse, cursor=None):
    fields = {"filter": search_filter, "cursor": cursor}
    answer = client.search(
        query, k=k, collapse=collapse, **{name: value for name, value in fields.items() if value}
    )
    assert not answer["partial"]
    hits = [
        (hit["id"], hit["distance"], hit["text"], hit["metadata"], hit.get("copy_count"))
        for hit in answer["hits"]
    ]
    return hits, answer["next_cursor"]


@pytest.mark.parametrize("search_filter", FILTERS, ids=str)
def test_collapsed_answers_equal_exhaustive_scan(deployment, search_filter):
    cluster, oracle = deployment
    for query in make_queries(oracle.passages, 40, seed=1):
        expected_hits = list_expected_hits(oracle, query, search_filter, collapse=True)
        for k in (1, 2, 10, 1000):
            assert search_page(cluster.client, query, k, search_filter, collapse=True)[0] == expected_hits[:k]


@pytest.mark.parametrize("collapse", [False, True], ids=["plain", "collapsed"])
@pytest.mark.parametrize("search_filter", FILTERS, ids=str)
def test_pages_concatenate_to_whole_ranking(deployment, search_filter, collapse):
    cluster, oracle = deployment
    generator = random.Random(2)
    for query in make_queries(oracle.passages, 8, seed=2):
        hits, cursor = [], None
        while cursor or not hits:
            k = generator.choice((1, 1, 2, 10, 100, 1000))
            client = cluster.get_client(generator.randrange(2))
            page, cursor = search_page(client, query, k, search_filter, collapse, cursor)
            assert (cursor is not None) == (len(page) == k) and len(hits) <= len(oracle.passages)
            hits += page
        assert hits == list_expected_hits(oracle, query, search_filter, collapse)


def test_rejects_foreign_or_damaged_cursor(deployment):
    client = deployment[0].client
    cursor = client.search("audit")["next_cursor"]
    for fields in (
        {"query": "indemnity", "cursor": cursor},
        {"query": "audit", "cursor": cursor, "collapse": True},
        {"query": "audit", "cursor": cursor[: len(cursor) // 2]},
        {"query": "audit", "cursor": "%%%"},
        {"query": "audit", "cursor": 7},
    ):
        assert "cursor" in client.send_request("POST", "/v1/search", fields).expect_error(400)


def test_page_sees_writes_after_previous_page(start_cluster):
    client = start_cluster().client
    client.load_passages([{"id": name, "text": "boilerplate"} for name in "bdfh"])
    cursor = client.search("boilerplate", k=2)["next_cursor"]
    deletes = [{"id": name, "delete": True} for name in "df"]
    client.load_passages(deletes + [{"id": name, "text": "boilerplate"} for name in "ace"])
    assert [hit["id"] for hit in client.search("boilerplate", cursor=cursor)["hits"]] == ["e", "h"]
