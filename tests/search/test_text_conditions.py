"""Searches, counts and lists with contains and excludes equal an exhaustive check of the texts."""

import json
import random
from collections import Counter

import pytest
from support.corpus import generate_passages, make_queries
from support.embedder import Embedder
from support.filters import matches_filter
from support.oracle import Oracle
from support.phrases import matches_phrases, wait_for_word_index

pytestmark = pytest.mark.xdist_group("text_conditions")

# Each sentence is appended to this share of the passages.
SENTENCES = {
    'The goods are sold "AS IS".': 0.3,
    "They come as-\nis, with all faults.": 0.02,
    "The vendor has issued a notice.": 0.2,
    "Société Générale's consent is required.": 0.003,
    "SOCIETE, GENERALE agrees.": 0.001,
    "See Section 10.2(b) of the non-compete of Kruger L.L.C.": 0.01,
}
CONDITIONS = [
    {"contains": ["as is"]},
    {"contains": ["societe generale"]},
    {"contains": ["as is", "with all faults"], "excludes": ["has issued"]},
    {"contains": ["10.2 b of the NON compete", "kruger l l"]},
    {"excludes": ["as is", "notice"]},
    {"contains": ["generale societe"]},
    {"contains": ["compete"]},
    {"excludes": ["vendor has issued", "generale societe", "goods are sold"]},
]
FILTERS = [None, {"contract": {"gte": 40}}]


@pytest.fixture(scope="module", params=[(1, 3), (7, 3), (2, 2)], ids=["1_shard", "7_shards", "format_2"])
def deployment(request, start_module_cluster, fit_model):
    """(cluster, oracle), with copies, edits and deletes, and too many passages to read for each search."""
    generator = random.Random(1)
    originals = [passage["text"] for passage in generate_passages(15_000, seed=3)]
    texts = [
        " ".join([text, *(sentence for sentence, share in SENTENCES.items() if generator.random() < share)])
        for text in originals
    ]
    texts += texts[:20] * 200
    generator.shuffle(texts)
    passages = [
        {"id": f"p{index}", "text": text, "metadata": {"contract": generator.randrange(50)}}
        for index, text in enumerate(texts)
    ]
    deletes = [{"id": passage["id"], "delete": True} for passage in passages[:1000]]
    edits = [passage | {"text": generator.choice(texts)} for passage in passages[1000:2000]]
    shard_count, model_format = request.param
    model_path = (
        request.getfixturevalue("format2_model_path")
        if model_format == 2
        else fit_model("phrases", passages[:2000], seed=0)
    )
    cluster = start_module_cluster(shards=shard_count, model=model_path)
    cluster.client.load_passages(passages + deletes + edits)
    wait_for_word_index(cluster)
    return cluster, Oracle(Embedder(model_path), edits + passages[2000:])


def list_expected_hits(oracle, query, search_filter, conditions, collapse):
    """Return every hit as (id, distance, copy_count)."""
    ranking = [
        (passage, distance)
        for passage, distance in oracle.rank_passages(query, search_filter)
        if matches_phrases(passage["text"], **conditions)
    ]
    copy_counts = Counter(passage["text"] for passage, _ in ranking)
    hits = {}
    for passage, distance in ranking:
        group = {False: passage["id"], True: passage["text"], "contract": passage["metadata"]["contract"]}
        copy_count = copy_counts[passage["text"]] if collapse is True else None
        hits.setdefault(group[collapse], (passage["id"], distance, copy_count))
    return list(hits.values())


@pytest.mark.parametrize("conditions", CONDITIONS, ids=str)
def test_counts_and_lists_equal_the_matching_passages(deployment, conditions):
    cluster, oracle = deployment
    for search_filter in FILTERS:
        expected_ids = [
            passage["id"]
            for passage in oracle.passages
            if matches_filter(passage["metadata"], search_filter)
            and matches_phrases(passage["text"], **conditions)
        ]
        assert cluster.client.count_passages(search_filter, **conditions) == len(expected_ids)
        for limit in (max(3, len(expected_ids) // 40), 1000):
            passages = cluster.client.list_passages(search_filter, limit, **conditions)
            assert [passage["id"] for passage in passages] == expected_ids


@pytest.mark.parametrize("collapse", [False, True, "contract"], ids=["plain", "by_text", "by_field"])
@pytest.mark.parametrize("conditions", CONDITIONS, ids=str)
def test_search_pages_equal_the_exhaustive_ranking(deployment, conditions, collapse):
    cluster, oracle = deployment
    copied_text = Counter(passage["text"] for passage in oracle.passages).most_common(1)[0][0]
    for query, search_filter in zip(
        [copied_text, *make_queries(oracle.passages, 3, seed=1)], FILTERS * 2, strict=True
    ):
        expected_hits = list_expected_hits(oracle, query, search_filter, conditions, collapse)
        cursor = None
        for k in (1, 10, 3, 300):
            answer = cluster.client.search(
                query, k=k, filter=search_filter, collapse=collapse, cursor=cursor, **conditions
            )
            hits = [(hit["id"], hit["distance"], hit.get("copy_count")) for hit in answer["hits"]]
            assert not answer["partial"] and hits == expected_hits[:k]
            expected_hits, cursor = expected_hits[k:], answer["next_cursor"]
            if cursor is None:
                break


def test_commands_take_repeated_phrases(deployment):
    cluster, oracle = deployment
    flags = ["--contains", "as is", "--contains", "with all faults", "--excludes", "has issued"]
    expected_ids = [
        passage["id"] for passage in oracle.passages if matches_phrases(passage["text"], **CONDITIONS[2])
    ]
    assert cluster.run_command("count", *flags).stdout == f"{len(expected_ids)}\n"
    assert [
        json.loads(line)["id"] for line in cluster.run_command("list", *flags).stdout.splitlines()
    ] == expected_ids
    answer = json.loads(
        cluster.run_command("search", "goods", "--k", 1000, "--timeout-ms", 30_000, "--json", *flags).stdout
    )
    assert sorted(hit["id"] for hit in answer["hits"]) == expected_ids


def test_match_selects_before_the_top_k_through_each_interface(deployment):
    cluster, oracle = deployment
    match = '("with all fault!" OR société /1 générale) AND NOT "has issued"'
    alternatives = [["with all faults"], ["societe generale"]]
    expected_ids = [
        passage["id"]
        for passage, _ in oracle.rank_passages("goods", None)
        if any(matches_phrases(passage["text"], phrases, ["has issued"]) for phrases in alternatives)
    ]
    assert len(expected_ids) > 100
    assert [hit["id"] for hit in cluster.client.search("goods", k=50, match=match)["hits"]] == expected_ids[
        :50
    ]
    assert [passage["id"] for passage in cluster.client.list_passages(match=match)] == sorted(expected_ids)
    assert cluster.run_command("count", "--match", match).stdout == f"{len(expected_ids)}\n"
    assert cluster.client.count_passages(match=match, excludes=["faults", "societe"]) == 0
    for path, body in (("/v1/search", {"query": "goods"}), ("/v1/count", {}), ("/v1/list", {})):
        response = cluster.client.send_request("POST", path, body | {"match": "goods AND (sold"})
        assert "position 16" in response.expect_error(400)


def test_rejects_invalid_phrases(deployment):
    client = deployment[0].client
    for phrases, cause in (
        ([""], "one word"),
        (["§ -"], "one word"),
        ([7], "strings"),
        (["a"] * 65, "64"),
        (["a" * 4097], "4096"),
    ):
        for path, body in (("/v1/search", {"query": "goods"}), ("/v1/count", {}), ("/v1/list", {})):
            message = client.send_request("POST", path, body | {"excludes": phrases}).expect_error(400)
            assert "excludes" in message and cause in message
    body = {"filter": {"contract": 1}, "contains": ["as is"]}
    assert "contains" in client.send_request("POST", "/v1/delete", body).expect_error(400)


def test_search_that_runs_out_of_time_is_not_cut_short(deployment):
    cluster, oracle = deployment
    expected_hits = list_expected_hits(oracle, "goods", None, CONDITIONS[1], False)
    for timeout_ms in range(1, 40, 2):
        body = {
            "query": "goods",
            "k": 1000,
            "timeout_ms": timeout_ms,
            "allow_partial": False,
            **CONDITIONS[1],
        }
        response = cluster.client.send_request("POST", "/v1/search", body)
        if response.status == 200:
            assert [
                (hit["id"], hit["distance"], None) for hit in response.parse_json()["hits"]
            ] == expected_hits
        else:
            response.expect_error(400, 429, 503, 504)
