"""Collapsed and paged answers equal the oracle's, alone and combined with filters."""

import random
from collections import Counter

import pytest
from support.corpus import make_queries
from support.filters import list_texts
from support.oracle import Oracle

pytestmark = pytest.mark.xdist_group("collapse_and_paging")

FILTERS = [None, {"office": "1"}, {"office": {"none_of": ["0", "1"]}}]


def draw_contract(generator):
    """A few contracts have most passages. Some passages have none, or several, or spell one as a string."""
    number = int(generator.paretovariate(0.3)) % 500
    value = generator.choice([number] * 10 + [str(number), [number], [number, 1], [1, number], None])
    return {} if generator.random() < 0.03 else {"contract": value}


def make_copies(sample_passages, generator):
    """Texts with 1 to 1,200 copies. Texts that differ in case or punctuation share a code, and so tie."""
    texts = [passage["text"] for passage in sample_passages[:700]]
    texts += [variant for text in texts[:40] for variant in (text.upper(), text + " ", text + "!")] * 3
    texts += texts[:100] * 4 + texts[:1] * 1200
    generator.shuffle(texts)
    return [
        {
            "id": f"copy-{index}",
            "text": text,
            "metadata": {"office": str(generator.randrange(4))} | draw_contract(generator),
        }
        for index, text in enumerate(texts)
    ]


@pytest.fixture(
    scope="module", params=[(1, False), (16, False), (16, True)], ids=["1_shard", "16_shards", "fetched"]
)
def deployment(request, start_module_cluster, sample_passages, embedder):
    """(cluster, oracle), after edits and deletes have changed the counts and the smallest IDs."""
    generator = random.Random(1)
    shard_count, fetches = request.param
    cluster = start_module_cluster(shards=shard_count, nodes=4)
    if fetches:
        gateways = cluster.list_names("gateway")
        cluster.kill_processes(*gateways)
        for name in gateways:
            cluster.update_process(name, argv=[*cluster.get_process(name)["argv"], "--max-spare-texts=0"])
        cluster.start_processes(*gateways)
        cluster.wait_for_full_answers()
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
    hits_by_group = {}
    for passage, distance in ranking:
        copy_count = copy_counts[passage["text"]] if collapse is True else None
        hit = (passage["id"], distance, passage["text"], passage["metadata"], copy_count)
        values = frozenset(list_texts(passage["metadata"].get(collapse)))
        hits_by_group.setdefault(passage["text"] if collapse is True else values or passage["id"], hit)
    return list(hits_by_group.values())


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
@pytest.mark.parametrize("collapse", [True, "contract", "office", "absent"])
def test_collapsed_answers_equal_exhaustive_scan(deployment, search_filter, collapse):
    cluster, oracle = deployment
    for query in make_queries(oracle.passages, 40, seed=1):
        expected_hits = list_expected_hits(oracle, query, search_filter, collapse)
        for k in (1, 2, 10, 1000):
            assert search_page(cluster.client, query, k, search_filter, collapse)[0] == expected_hits[:k]


@pytest.mark.parametrize("collapse", [False, True, "contract"], ids=["plain", "by_text", "by_field"])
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
        {"query": "audit", "cursor": cursor, "collapse": "contract"},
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


def test_collapse_by_field_pages_through_the_maximum_number_of_hits(start_cluster):
    client, max_hit_count = start_cluster(shards=1, replicas=1).client, 65536
    client.load_passages(
        [{"id": f"p{index}", "text": "Rent.", "contract": index} for index in range(max_hit_count)], 10000
    )
    ids, cursor = [], {}
    while cursor.get("cursor", True):
        page = client.search("rent", k=1000, collapse="contract", timeout_ms=10000, **cursor)
        ids += [hit["id"] for hit in page["hits"]]
        cursor = {"cursor": page["next_cursor"]}
    assert len(ids) == len(set(ids)) == max_hit_count
