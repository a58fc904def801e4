"""The start of a phrase at the end of a passage is highlighted if the next passages complete it."""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client, encode_json_lines
from support.documents import write_documents

pytestmark = pytest.mark.xdist_group("highlights_across_passages")

FIRST_TEXT = "Rent is due without force"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1)
    write_documents(
        cluster, {"id": "lease", "passages": [FIRST_TEXT, "majeure", "in", "any", "one", "country."]}
    )
    return cluster


def list_highlighted_texts(passage):
    return [passage["text"][highlight["start"] : highlight["end"]] for highlight in passage["highlights"]]


@pytest.mark.parametrize(
    ("conditions", "expected_texts"),
    [
        ({"contains": ["force majeure", "rent"]}, ["Rent", "force"]),
        ({"contains": ["without force majeure in any one country"]}, ["without force"]),
        ({"contains": ["force majeure"], "scope": "document"}, ["force"]),
        ({"match": '"force of law" OR NOT arbitration'}, []),
        ({"match": '"force majeure in any one country whatsoever" OR rent'}, ["Rent"]),
    ],
    ids=str,
)
def test_highlight_depends_on_the_next_passages(cluster, conditions, expected_texts):
    options = conditions | {"highlight": True}
    listed = list(cluster.client.list_passages({"document": "lease"}, **options))
    hits = cluster.client.search("rent", filter={"document": "lease"}, **options)["hits"]
    for passages in (listed, hits):
        (passage,) = (passage for passage in passages if passage["id"] == "lease#0")
        assert list_highlighted_texts(passage) == expected_texts


def test_each_of_many_passages_gets_its_own_highlights(cluster):
    endings = ["majeure.", "of law."] * 75
    write_documents(
        cluster,
        *(
            {"id": f"deed-{index:03}", "passages": ["A fee without force", ending]}
            for index, ending in enumerate(endings)
        ),
    )
    passages = cluster.client.list_passages(match='fee OR "fee without force majeure"', highlight=True)
    assert [list_highlighted_texts(passage) for passage in passages] == [
        ["fee without force"],
        ["fee"],
    ] * 75


@pytest.mark.parametrize(
    "versions",
    [
        [[f"A sum of {amount} is due on a change of", "control."] for amount in (1, 2)],
        [["A sum is due on a change of", ending] for ending in ("control.", "law.")],
    ],
    ids=["first passage", "successor"],
)
@pytest.mark.parametrize(
    ("path", "fields", "result_field"),
    [("/v1/search", {"query": "sum", "timeout_ms": 10000}, "hits"), ("/v1/list", {}, "passages")],
    ids=["search", "list"],
)
def test_hit_keeps_its_highlight_during_amendments(cluster, versions, path, fields, result_field):
    stop = threading.Event()

    def amend_document():
        writer = Client(cluster.urls[0])
        for passages in itertools.cycle(versions):
            body = encode_json_lines([{"id": "deal", "passages": passages}])
            writer.send_request("POST", "/v1/documents", body).expect_json()
            if stop.wait(0.01):
                return

    body = fields | {"contains": ["change of control"], "highlight": True}
    hit_count = 0
    with ThreadPoolExecutor(1) as executor:
        amendments = executor.submit(amend_document)
        try:
            while hit_count < 300 and not amendments.done():
                response = cluster.client.send_request("POST", path, body)
                if response.status == 503:
                    assert "writes kept changing" in response.expect_error(503)
                    continue
                for hit in response.expect_json()[result_field]:
                    assert list_highlighted_texts(hit) == ["change of"]
                    hit_count += 1
        finally:
            stop.set()
        amendments.result()


def test_highlight_reveals_nothing_about_a_hidden_passage(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    cluster.client.put_passage("lease#0", FIRST_TEXT, {"client": "open"})
    cluster.client.put_passage("lease#1", "majeure.", {"client": "acme"})
    cluster.client.put_passage("lease#2", "majeure.", {"client": "open"})
    admin = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    arguments = ("key", "create", "reader", "--role", "read", "--deny", "client=acme", "--api-key", admin)
    reader = cluster.run_command(*arguments).stdout.strip()
    for key, expected_texts in ((admin, ["Rent", "force"]), (reader, ["Rent"])):
        arguments = ("list", "--match", 'rent OR "force majeure"', "--highlight", "--api-key", key)
        assert list_highlighted_texts(json.loads(cluster.run_command(*arguments).stdout)) == expected_texts
