"""min_score, fields, hits_per_group and POST /v1/searches, against an exhaustive scan."""

import json
import math
import re
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.documents import make_clauses, make_document, write_documents
from support.oracle import Oracle, list_hits

pytestmark = pytest.mark.xdist_group("batch_searches")

QUERIES = ["termination for convenience", "governing law", "payment of fees"]
# The values of each list are one group.
EQUAL_VALUES = [
    [7, "7"],
    ["007"],
    [True, "true"],
    ["2024-03-01", "1 March 2024"],
    ["01/03/2024"],
    ["2024-03-01T10:00:00Z"],
    ["2024-03"],
    [2024],
    [20240301],
    ["Zürich", "Zu\u0308rich"],
    ["zürich"],
    ["$1,200.00"],
    [1.5],
    [10**30],
    ["a", ["a"], [None, "a"]],
    [["a", "b"], ["b", "a"]],
    [""],
]


@pytest.fixture(scope="module")
def passages(sample_passages):
    def make_passage(index, passage):
        document_id = f"contract-{index % 97}"
        metadata = {"document": document_id, "size": "rare" if index % 400 == 0 else f"common-{index % 3}"}
        metadata |= {"matter": f"m{index % 41}"} if index % 5 else {}
        values = EQUAL_VALUES[index % len(EQUAL_VALUES)]
        metadata |= {"mixed": values[index // 100 % len(values)], "mixed_group": index % len(EQUAL_VALUES)}
        passage_id = f"{document_id}#{index // 97}" if index % 7 else f"plain-{index}"
        return {"id": passage_id, "text": passage["text"], "metadata": metadata}

    return [make_passage(index, passage) for index, passage in enumerate(sample_passages)]


@pytest.fixture(scope="module")
def cluster(start_module_cluster, passages):
    cluster = start_module_cluster(shards=6, replicas=1)
    cluster.client.load_passages(passages)
    return cluster


@pytest.fixture(scope="module")
def oracle(embedder, passages):
    return Oracle(embedder, passages)


def rank_groups(oracle, query, field, ranks, hits_per_group, predicate=None):
    """Return (id, distance, group_index) for the groups with these ranks."""
    group_ranks, counts, hits = {}, Counter(), []
    for passage, distance in oracle.rank_passages(query):
        if predicate is None or predicate(passage, distance):
            key = passage["metadata"].get(field, passage["id"])
            rank = group_ranks.setdefault(key, len(group_ranks))
            counts[key] += 1
            if rank in ranks and counts[key] <= hits_per_group:
                hits.append((passage["id"], distance, rank - ranks.start))
    return hits


def list_grouped_hits(answer):
    return [(hit["id"], hit["distance"], hit["group_index"]) for hit in answer["hits"]]


@pytest.mark.parametrize(
    "options", [{}, {"collapse": True}, {"collapse": "matter"}, {"contains": "the"}], ids=str
)
def test_min_score_cuts_the_ranking_exactly(cluster, options):
    for query in QUERIES:
        hits = cluster.client.search(query, k=200, **options)["hits"]
        for index in (0, 9, 30):
            score = hits[index]["score"]
            for min_score in (score, math.nextafter(score, math.inf)):
                answer = cluster.client.search(query, k=200, min_score=min_score, **options)
                assert answer["hits"] == [hit for hit in hits if hit["score"] >= min_score]
                assert answer["next_cursor"] is None
        assert cluster.client.search(query, k=200, min_score=-1e300, **options)["hits"] == hits
        assert cluster.client.search(query, min_score=10**30, **options)["hits"] == []


def count_received_texts(cluster):
    metrics = cluster.client.send_request("GET", "/metrics").body.decode()
    return sum(map(float, re.findall(r"^driftless_search_texts_total\S* (\S+)", metrics, re.MULTILINE)))


@pytest.mark.parametrize("k", [3, 500])
@pytest.mark.parametrize(
    "fields", [["id"], ["score", "version"], ["id", "metadata"], ["text"], ["copy_count"]], ids=str
)
def test_fields_select_the_members_of_each_hit(cluster, fields, k):
    for options in ({}, {"collapse": True}, {"rerank": True}, {"collapse": "matter", "hits_per_group": 2}):
        answer = cluster.client.search(QUERIES[0], k=k, **options)
        text_count = count_received_texts(cluster)
        reduced_answer = cluster.client.search(QUERIES[0], k=k, fields=fields, **options)
        expected_hits = [{name: hit[name] for name in fields if name in hit} for hit in answer["hits"]]
        assert reduced_answer["hits"] == expected_hits
        assert reduced_answer["next_cursor"] == answer["next_cursor"]
        assert count_received_texts(cluster) > text_count, "the gateway checks each hit against its text"


@pytest.mark.parametrize("field", ["document", "matter", "size"])
@pytest.mark.parametrize(("k", "hits_per_group"), [(1, 1), (10, 3), (40, 2), (100, 100)])
def test_each_of_the_best_groups_has_its_best_hits(cluster, oracle, field, k, hits_per_group):
    for query in QUERIES:
        answer = cluster.client.search(
            query, k=k, collapse=field, hits_per_group=hits_per_group, timeout_ms=30_000
        )
        assert list_grouped_hits(answer) == rank_groups(oracle, query, field, range(k), hits_per_group)


def test_groups_of_any_value_are_those_of_collapse(cluster, oracle):
    answer = cluster.client.search(QUERIES[0], k=50, collapse="mixed", hits_per_group=20, timeout_ms=30_000)
    assert list_grouped_hits(answer) == rank_groups(oracle, QUERIES[0], "mixed_group", range(50), 20)


def test_groups_continue_on_the_next_page(cluster, oracle):
    cursor = None
    for start in range(0, 21, 7):
        answer = cluster.client.search(QUERIES[1], k=7, collapse="document", hits_per_group=3, cursor=cursor)
        assert list_grouped_hits(answer) == rank_groups(
            oracle, QUERIES[1], "document", range(start, start + 7), 3
        )
        cursor = answer["next_cursor"]


def test_groups_respect_the_filter_the_phrases_and_min_score(cluster, oracle):
    selection = {"filter": {"size": {"none_of": ["common-1"]}}, "contains": "agreement"}
    last_hit = cluster.client.search(QUERIES[0], k=60, **selection)["hits"][-1]
    selected_ids = {
        passage["id"] for passage in cluster.client.list_passages(selection["filter"], contains="agreement")
    }
    answer = cluster.client.search(
        QUERIES[0], k=20, collapse="matter", hits_per_group=3, min_score=last_hit["score"], **selection
    )

    def is_selected(passage, distance):
        return passage["id"] in selected_ids and distance <= last_hit["distance"]

    assert list_grouped_hits(answer) == rank_groups(oracle, QUERIES[0], "matter", range(20), 3, is_selected)


def test_groups_keep_the_document_scope_of_phrases(cluster, oracle):
    selection = {"contains": "insurance", "scope": "document"}
    selected_ids = {passage["id"] for passage in cluster.client.list_passages(**selection)}
    answer = cluster.client.search(QUERIES[0], k=20, collapse="matter", hits_per_group=5, **selection)
    assert list_grouped_hits(answer) == rank_groups(
        oracle, QUERIES[0], "matter", range(20), 5, lambda passage, _: passage["id"] in selected_ids
    )


def test_reranked_groups_are_those_of_their_reranked_best_hits(cluster):
    options = {"k": 5, "collapse": "document", "rerank": True}
    leaders = cluster.client.search(QUERIES[0], **options)["hits"]
    hits = cluster.client.search(QUERIES[0], hits_per_group=3, **options)["hits"]
    assert len(hits) == 15 and hits == sorted(hits, key=lambda hit: -hit["rerank_score"])
    assert all(leader | {"group_index": index} in hits for index, leader in enumerate(leaders))


def test_groups_show_one_version_of_a_document_that_changes(start_cluster):
    cluster = start_cluster(shards=2, replicas=1)
    has_ended = threading.Event()

    def write_version(version):
        document = make_document("lease", make_clauses(6), version=version, matter=f"m{version % 2}")
        write_documents(
            cluster,
            document,
            make_document(f"other-{version % 2}", make_clauses(1), matter=f"m{version % 2}"),
        )

    def write_versions():
        for version in range(10**6):
            write_version(version)
            if has_ended.wait(0.01):
                return

    write_version(1)
    client = Client(cluster.urls[0])
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_versions)
        try:
            for _ in range(200):
                hits = client.search("duty", collapse="matter", hits_per_group=10, timeout_ms=30_000)["hits"]
                versions = [hit["metadata"]["version"] for hit in hits if hit["id"].startswith("lease")]
                assert versions == versions[:1] * 6
        finally:
            has_ended.set()
    writer.result()


def test_page_and_clause_come_without_the_text(start_cluster):
    cluster = start_cluster(shards=1, replicas=1)
    write_documents(cluster, {"id": "a", "passages": [{"text": "Rent.", "page": 2, "clause": "4.1"}]})
    hit = {"text": "Rent.", "page": 2, "clause": "4.1"}
    for fields in (["page"], ["clause", "page"], ["text", "clause"], list(hit)):
        assert cluster.client.search("rent", fields=fields)["hits"] == [{name: hit[name] for name in fields}]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"min_score": "0.5"}, 'min_score is "0.5"'),
        ({"fields": []}, "fields is []"),
        ({"fields": "id"}, 'fields is "id"'),
        ({"fields": ["id", "client"]}, 'fields has "client"'),
        ({"hits_per_group": 2}, "collapse names no field"),
        ({"hits_per_group": 2, "collapse": True}, "collapse names no field"),
        ({"hits_per_group": 0, "collapse": "document"}, "hits_per_group is 0"),
        ({"hits_per_group": 11, "collapse": "document", "k": 1000}, "up to 10000"),
    ],
)
def test_invalid_option_is_named(cluster, options, message):
    response = cluster.client.send_request("POST", "/v1/search", {"query": "rent"} | options)
    assert message in response.expect_json(400)["error"]["message"]


def test_results_have_the_order_of_the_searches_and_fail_singly(cluster, oracle):
    searches = [
        {"query": f"{QUERIES[index % 3]} {index}", "k": index % 5, "priority": "batch", "timeout_ms": 60_000}
        for index in range(1000)
    ]
    searches[1], searches[2]["filter"] = "rent", {"unknown": 1}
    results = cluster.client.send_request("POST", "/v1/searches", {"searches": searches}).expect_json()[
        "results"
    ]
    for index, (search, result) in enumerate(zip(searches, results, strict=True)):
        if index in (1, 2) or search["k"] == 0:
            assert result == {"status": 400} | cluster.client.send_request(
                "POST", "/v1/search", json.dumps(search).encode()
            ).expect_json(400)
        else:
            assert list_hits(result) == oracle.search(search["query"], search["k"])


def test_invalid_list_of_searches_is_refused(cluster):
    for body in ([], {}, {"searches": {}}, {"searches": [], "k": 1}, {"searches": [{"query": "a"}] * 1001}):
        response = cluster.client.send_request("POST", "/v1/searches", json.dumps(body).encode())
        assert "searches" in response.expect_json(400)["error"]["message"]
    assert cluster.client.send_request("POST", "/v1/searches", {"searches": []}).expect_json() == {
        "results": []
    }


def test_commands_pass_the_options(cluster, oracle, tmp_path):
    flags = ["--k=2", "--collapse-field=document", "--hits-per-group=2", "--min-score=-5", "--json"]
    output = cluster.run_command("search", QUERIES[0], *flags, "--fields", "id,distance,group_index").stdout
    assert list_grouped_hits(json.loads(output)) == rank_groups(oracle, QUERIES[0], "document", range(2), 2)
    searches = [{"query": f"rent {index}", "k": index % 120} for index in range(130)]
    (tmp_path / "searches.jsonl").write_text("\ufeff" + "\r\n\r\n".join(map(json.dumps, searches)))
    result = cluster.run_command("searches", tmp_path / "searches.jsonl", check=False)
    assert result.returncode == 1 and "2 of 130 searches failed" in result.stderr
    hit_counts = [len(json.loads(line).get("hits", [])) for line in result.stdout.split("\n")[:-1]]
    assert hit_counts == [search["k"] for search in searches]


@pytest.mark.parametrize(
    ("declaration", "groups"),
    [
        (("number",), [["$1,200.00", 1200], ["7", 7.0]]),
        (("date", "dmy"), [["01/03/2024", "2024-03-01"], ["2024-03-01T10:00:00Z"]]),
        (("date", "unix_seconds"), [[1709251200, "1709251200"], [1709251201]]),
        (("keyword",), [["2024-03-01"], ["1 March 2024"], [7, "7"]]),
    ],
    ids=str,
)
def test_groups_follow_the_declared_type(start_cluster, declaration, groups):
    client = start_cluster(shards=2, replicas=1, nodes=1).client
    client.declare_field("value", *declaration)
    expected_groups = [
        [f"{rank}-{index}" for index in range(len(values))] for rank, values in enumerate(groups)
    ]
    for ids, values in zip(expected_groups, groups, strict=True):
        for passage_id, value in zip(ids, values, strict=True):
            client.put_passage(passage_id, "Rent.", {"value": value})
    hits = client.search("rent", collapse="value", hits_per_group=5)["hits"]
    assert [(hit["group_index"], hit["id"]) for hit in hits] == [
        (rank, passage_id) for rank, ids in enumerate(expected_groups) for passage_id in ids
    ]
