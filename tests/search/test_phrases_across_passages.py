"""A phrase matches on a document's text, and its hit is the passage in which it starts."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client, encode_json_lines
from support.phrases import list_match_ids

pytestmark = pytest.mark.xdist_group("phrases_across_passages")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def write_document(client, document_id, **fields):
    client.send_request(
        "POST", "/v1/documents", encode_json_lines([{"id": document_id, **fields}])
    ).expect_json()


def test_phrase_is_found_at_each_cut_of_the_splitter(cluster):
    words = [f"term{index}x" for index in range(900)]
    write_document(cluster.client, "long", text=" ".join(words))
    passages = cluster.client.send_request("GET", "/v1/document?id=long").expect_json()["passages"]
    assert len(passages) > 2
    for passage in passages[:-1]:
        cut_index = words.index(passage["text"].split()[-1]) + 1
        for length in (1, 3):
            phrase = " ".join(words[cut_index - length : cut_index + length])
            assert list_match_ids(cluster.client, contains=[phrase]) == [passage["id"]]
            other_ids = list_match_ids(cluster.client, {"document": "long"}, excludes=[phrase])
            assert other_ids == sorted(other["id"] for other in passages if other != passage)


def test_phrase_is_found_at_a_reference_that_resembles_the_next_clause(cluster):
    text = (
        "5.1 The buyer pays each invoice as is described in Sections 4.1 (Credit) and\n5.2 (Transfer) below."
    )
    write_document(cluster.client, "reference", text=text)
    assert list_match_ids(cluster.client, contains=["4.1 (Credit) and 5.2 (Transfer)"]) == ["reference#0"]


def test_phrase_spans_several_passages_in_any_order_of_writes(cluster):
    texts = ["It ends upon a swap", "* * *", "of", "ownership, as agreed."]
    for index in (2, 0, 3, 1):
        cluster.client.put_passage(f"spread#{index}", texts[index])
    assert list_match_ids(cluster.client, contains=["swap of ownership"]) == ["spread#0"]
    assert list_match_ids(cluster.client, match="agreed /4 swap") == ["spread#0"]
    assert list_match_ids(cluster.client, match="agreed /3 swap") == []
    cluster.client.delete_passage("spread#1")
    assert list_match_ids(cluster.client, contains=["swap of ownership"]) == []


def test_phrase_continues_neither_into_another_document_nor_past_a_barrier(cluster):
    ids_and_texts = [
        ("first#0", "alpha"), ("second#1", "omega alpha"), ("plain1", "omega alpha"), ("plain2", "omega"),
        ("table#0", "alpha\u2063"), ("table#1", "omega"), ("whole#0", "alpha"), ("whole#1", "omega"),
    ]  # fmt: skip
    cluster.client.load_passages([{"id": passage_id, "text": text} for passage_id, text in ids_and_texts])
    assert list_match_ids(cluster.client, contains=["alpha omega"]) == ["whole#0"]


def test_phrase_never_matches_across_two_versions_of_a_document(cluster):
    versions = [["Fees rise northward", "yearly."], ["Fees fall southward", "monthly."]]
    write_document(cluster.client, "amended", passages=[{"text": text} for text in versions[0]])
    stop_event = threading.Event()

    def amend_document():
        client, amendment_count = Client(cluster.urls[0]), 0
        while not stop_event.is_set() or amendment_count < 20:
            amendment_count += 1
            write_document(
                client, "amended", passages=[{"text": text} for text in versions[amendment_count % 2]]
            )

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(amend_document)
        try:
            for _ in range(150):
                assert cluster.client.count_passages(match='"northward monthly" OR "southward yearly"') == 0
                whole_match = '"northward yearly" OR "southward monthly"'
                assert len(cluster.client.search("fees", match=whole_match)["hits"]) == 1
        finally:
            stop_event.set()
        future.result()
