"""Filters, groups, distinct counts, collapse and sorting agree on which values are the same."""

import threading
import unicodedata
import uuid

import pytest
from support.client import Client
from support.documents import write_documents

pytestmark = pytest.mark.xdist_group("equal_values")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


@pytest.fixture
def field():
    return f"f{uuid.uuid4().hex}"


def write_values(client, field, values):
    """Store one passage for each value, and return the IDs. The first is the best hit for the query `rent`."""
    passages = [
        {"id": f"{field}-{index}", "text": "Rent" + " is due on notice" * index, "metadata": {field: value}}
        for index, value in enumerate(values)
    ]
    client.load_passages(passages)
    return [passage["id"] for passage in passages]


def count_values(client, **body):
    return client.send_request("POST", "/v1/count", body).expect_json()


@pytest.mark.parametrize(
    ("declaration", "values"),
    [
        ((), ["31.03.2024", "2024-03-31", "31 March 2024", "3/31/2024", "2024-03-31T02:00:00+02:00"]),
        ((), ["2024-03", "March 2024", "03/2024"]),
        ((), ["31.03.2024 10:00", "2024-03-31T10:00:00Z"]),
        ((), [12.345, "12.345"]),
        ((), [2024, "2024", 2024.0]),
        (("keyword",), [-12.345, "-12.345"]),
        (("number",), [1500, "1,500", "$1500.00"]),
        (("date", "dmy"), ["01.03.2024", "2024-03-01"]),
        (("date", "unix_seconds"), [1709251200, "2024-03-01", "1709251200"]),
        (("date", "unix_seconds"), [3600, "3600", "1970-01-01T01:00:00Z"]),
        (("date", "unix_milliseconds"), [2024, "1970-01-01T00:00:02.024Z"]),
        (("date", "unix_milliseconds"), [1709287200000, "2024-03-01T10:00:00Z"]),
    ],
    ids=str,
)
def test_spellings_of_a_value_form_one_group(cluster, field, declaration, values):
    client, search_filter = cluster.client, {field: {"exists": True}}
    if declaration:
        client.declare_field(field, *declaration)
    for index in range(len(values)):  # Each spelling is that of the best hit once.
        ids = write_values(client, field, values[index:] + values[:index])
        answer = client.search("rent", filter=search_filter, collapse=field, hits_per_group=10)
        assert sorted((hit["id"], hit["group_index"]) for hit in answer["hits"]) == [(id, 0) for id in ids]
    [group] = count_values(client, group_by=field)["groups"]
    assert (group["count"], group["value"] in values) == (len(values), True)
    assert count_values(client, distinct=field)["count"] == 1


def test_different_keywords_stay_apart(cluster, field):
    cluster.client.declare_field(field)
    values = ["12.345", "12-345", "12.3450", "012.345", "-12.345", "Acme", "acme"]
    write_values(cluster.client, field, values)
    groups = count_values(cluster.client, group_by=field)["groups"]
    assert sorted(group["value"] for group in groups) == sorted(values)


@pytest.mark.parametrize("form", ["NFC", "NFD"])
def test_distinct_counts_a_document_once_if_a_plain_passage_names_it(cluster, field, form):
    document_id = unicodedata.normalize(form, f"Müller {field}.pdf")
    write_documents(cluster, {"id": document_id, "passages": ["Rent.", "Term."], "metadata": {field: 1}})
    cluster.client.put_passage(field, "The rent was raised.", {"document": document_id, field: 1})
    assert count_values(cluster.client, filter={field: 1}, distinct="document")["count"] == 1


def test_keywords_that_differ_in_case_or_punctuation_sort_by_id(cluster, field):
    cluster.client.declare_field(field)
    ids = write_values(cluster.client, field, ["Acme", "acme.", "ACME", "Acme", "Acme Inc", "beta"])
    passages = cluster.client.list_passages({field: {"exists": True}}, sort=field)
    assert [passage["id"] for passage in passages] == ids


def test_hits_per_group_omits_no_passage_that_changes_its_group(cluster, field):
    """Each passage moves once, to a new group. Every state has fewer than k groups."""
    ids = write_values(cluster.client, field, ["first"] * 40)
    may_move = threading.Semaphore(0)

    def move_passages():
        client = Client(cluster.urls[1])
        for index in range(1, len(ids)):
            may_move.acquire()
            client.put_passage(ids[index], "Rent" + " is due on notice" * index, {field: f"group {index}"})

    thread = threading.Thread(target=move_passages, daemon=True)
    thread.start()
    options = {"k": 50, "collapse": field, "hits_per_group": 50, "timeout_ms": 30000, "allow_partial": False}
    for _ in ids[1:]:
        may_move.release()
        answer = cluster.client.search("rent", filter={field: {"exists": True}}, **options)
        assert sorted(hit["id"] for hit in answer["hits"]) == sorted(ids)
    thread.join()


def test_hits_per_group_answers_while_inserts_land_among_its_hits(cluster, field):
    def make_passage(name, text, group):
        return {"id": f"{field}-{name}", "text": text, "metadata": {field: f"group {group}"}}

    cluster.client.load_passages([make_passage(f"best{group}", "rent", group) for group in range(30)])
    cluster.client.load_passages(
        [make_passage(f"z{index}", "The rent is due.", index % 30) for index in range(3000)]
    )
    is_stopped = threading.Event()

    def insert_passages(group):
        """Each ID sorts before the earlier ones of its group, and so displaces one of them."""
        client, number = Client(cluster.urls[1]), 999_999
        while not is_stopped.is_set():
            client.load_passages([make_passage(f"{number}-{group}", "The rent is due.", group)])
            number -= 1

    threads = [threading.Thread(target=insert_passages, args=[group]) for group in range(4)]
    for thread in threads:
        thread.start()
    try:
        options = {"k": 30, "collapse": field, "hits_per_group": 100, "timeout_ms": 30000}
        for _ in range(5):
            assert (
                len(cluster.client.search("rent", filter={field: {"exists": True}}, **options)["hits"])
                == 3000
            )
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
