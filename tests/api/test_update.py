"""POST /v1/update changes the metadata of a filter's matches, and nothing else."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.documents import check_document, make_clauses, make_document, write_documents

pytestmark = pytest.mark.xdist_group("update")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def send_update(cluster, search_filter, **fields):
    return cluster.client.send_request("POST", "/v1/update", {"filter": search_filter} | fields)


def list_contents(cluster, search_filter):
    passages = cluster.client.list_passages(search_filter)
    return {passage["id"]: (passage["text"], passage["metadata"]) for passage in passages}


def test_update_changes_every_match_and_keeps_texts_and_other_fields(cluster):
    passages = [
        {
            "id": f"move-{index}",
            "text": f"Clause {index}. " + "x " * (30_000 if index % 50 == 0 else 1),
            "metadata": {"test": "move", "matter": index % 2, "serial": 10**30 + index, "caf\u00e9": 1},
        }
        for index in range(3000)
    ]
    cluster.client.load_passages(passages)
    change = {"set": {"matter": 2, "readers": ["ann", "bob"]}, "remove": ["cafe\u0301", "absent"]}
    selection = {"test": "move", "matter": 0}
    assert send_update(cluster, selection, dry_run=True, **change).expect_json()["updated_count"] == 1500
    assert send_update(cluster, selection, **change).expect_json() == {"updated_count": 1500}
    for passage in passages[::2]:
        del passage["metadata"]["caf\u00e9"]
        passage["metadata"] |= change["set"]
    assert list_contents(cluster, {"test": "move"}) == {
        passage["id"]: (passage["text"], passage["metadata"]) for passage in passages
    }
    assert cluster.client.search("Clause 2.", k=1, filter={"readers": "bob"})["hits"]


def test_repeated_update_counts_its_matches_and_writes_nothing(cluster):
    cluster.client.put_passage("repeat", "Text.", {"state": "draft", "test": "repeat"})
    versions = []
    for _ in range(2):
        assert (
            send_update(cluster, {"test": "repeat"}, set={"state": "signed"}).expect_json()["updated_count"]
            == 1
        )
        versions.append(cluster.client.get_passage("repeat")["version"])
    assert versions[0] == versions[1]


def test_update_by_document_includes_a_passage_that_lost_the_field(cluster):
    write_documents(cluster, make_document("walled", make_clauses(3)))
    cluster.client.put_passage("walled#1", "Edited.")
    assert (
        send_update(cluster, {"document": "walled"}, set={"client": "zorbex"}).expect_json()["updated_count"]
        == 3
    )
    assert cluster.client.count_passages({"client": "zorbex"}) == 3


@pytest.mark.parametrize(
    ("cause", "fields"),
    [
        ("at least one field", {}),
        ("set is invalid", {"set": {"nested": {}}}),
        ("set is invalid", {"set": "state"}),
        ("list of field names", {"remove": "state"}),
        ("twice", {"set": {"state": 1}, "remove": ["state"]}),
        ("document", {"remove": ["document"]}),
        ('"invalid-99" would have', {"set": {"note": "x" * 1000}}),
        ("filter is empty", {"filter": {}, "set": {"state": 1}}),
        ("clinet", {"filter": {"clinet": {"none_of": "acme"}}, "set": {"state": 1}}),
    ],
)
def test_invalid_update_names_its_cause_and_changes_nothing(cluster, cause, fields):
    cluster.client.load_passages(
        [
            {
                "id": f"invalid-{index}",
                "text": "Text.",
                "test": "invalid",
                "padding": "x" * (16_000 * (index == 99)),
            }
            for index in range(100)
        ]
    )
    stored_passages = cluster.client.list_passages({"test": "invalid"})
    assert cause in send_update(cluster, {"test": "invalid"}, **fields).expect_error(400)
    assert cluster.client.list_passages({"test": "invalid"}) == stored_passages


def test_update_neither_undoes_nor_skips_a_concurrent_put(cluster):
    stop_event = threading.Event()

    def edit_text():
        """Replace the text on the condition that the metadata has not changed."""
        client, edit_count = cluster.get_client(1), 0
        while not stop_event.is_set():
            passage = client.get_passage("raced")
            assert passage["text"] == f"Edit {edit_count}"
            body = {"text": f"Edit {edit_count + 1}", "metadata": passage["metadata"]}
            response = client.send_request(
                "PUT", "/v1/passages/raced", body, {"If-Match": f'"{passage["version"]}"'}
            )
            edit_count += response.status == 200
            stop_event.wait(0.005)

    cluster.client.put_passage("raced", "Edit 0", {"test": "raced"})
    with ThreadPoolExecutor() as executor:
        edits = executor.submit(edit_text)
        try:
            for index in range(30):
                assert (
                    send_update(cluster, {"test": "raced"}, set={"round": index}).expect_json()[
                        "updated_count"
                    ]
                    == 1
                )
                assert cluster.client.get_passage("raced")["metadata"]["round"] == index
        finally:
            stop_event.set()
        edits.result()


def test_concurrent_amendment_keeps_the_wall_that_an_update_sets(cluster):
    clauses = make_clauses(500)
    write_documents(cluster, make_document("moved", clauses))
    with ThreadPoolExecutor() as executor:
        for index in range(10):
            document = make_document("moved", clauses)
            amendment = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/documents", document)
            send_update(cluster, {"document": "moved"}, set={"wall": index}).expect_json()
            assert amendment.result().expect_json()["errors"] == []
            check_document(cluster, "moved", clauses, wall=index)


def test_update_and_delete_count_each_match_once_across_pages(cluster):
    """A gateway lists 4,096 matches at a time, and locks 500 documents at a time."""
    ids = [f"paged#{index}" for index in range(3000)]
    # These IDs sort between those of the document `paged`.
    ids += [f"paged#1#{index}" for index in range(9000)] + [f"paged#2-{index}" for index in range(9000)]
    ids += [f"paged-{index}#{index % 3}" for index in range(1200)]
    cluster.client.load_passages(
        [
            {"id": passage_id, "text": "Clause.", "metadata": {"test": "paged", "is_target": index % 5 != 0}}
            for index, passage_id in enumerate(ids)
        ]
    )
    match_count, selection = len(ids) * 4 // 5, {"test": "paged", "is_target": True}
    assert (
        send_update(cluster, selection, set={"state": "paged"}).expect_json()["updated_count"] == match_count
    )
    assert cluster.client.count_passages(selection | {"state": "paged"}) == match_count
    response = cluster.client.send_request("POST", "/v1/delete", {"filter": {"state": "paged"}})
    assert response.expect_json()["deleted_count"] == match_count
    assert set(list_contents(cluster, {"test": "paged"})) == set(ids[::5])


def test_update_command(cluster):
    cluster.client.put_passage("command", "Text.", {"test": "command", "state": "draft"})
    arguments = ["update", "--filter", "test=command", "--remove", "state", "--date-order", "dmy"]
    arguments += ["--set", "signed=01/03/2024", "--set", "readers=ann", "--set", "readers=bob"]
    assert cluster.run_command(*arguments, "--dry-run").stdout == "1 passages would be updated\n"
    assert cluster.run_command(*arguments).stdout == "1 passages updated\n"
    metadata = cluster.client.get_passage("command")["metadata"]
    assert metadata == {"test": "command", "signed": "2024-03-01", "readers": ["ann", "bob"]}


def test_update_may_set_the_field_of_its_range_to_an_unreadable_date(start_cluster):
    client = start_cluster(shards=1).client
    client.load_passages(
        [{"id": index, "text": "A clause.", "review": "2024-03-01"} for index in range(5000)]
    )
    body = {"filter": {"review": {"lte": "2024-12-31"}}, "set": {"review": "Q1 2026"}}
    assert client.send_request("POST", "/v1/update", body).expect_json() == {"updated_count": 5000}


def test_update_may_not_enlarge_a_document_beyond_the_limit_of_a_write(cluster):
    """Every replica applies a document in one log entry, with a copy of the metadata for each passage."""
    passages = [f"Clause {index}." for index in range(9000)]
    lines = [{"id": "annex", "passages": passages[:2]}, {"id": "register", "passages": passages}]
    write_documents(cluster, *(line | {"metadata": {"test": "enlarged"}} for line in lines))
    for search_filter in ({"test": "enlarged"}, {"document": "register"}):
        message = send_update(cluster, search_filter, set={"test": "x" * 16_000}).expect_error(400)
        assert '"register"' in message and "128 MiB" in message
    assert cluster.client.count_passages({"test": "enlarged"}) == 9002
    reply = send_update(cluster, {"test": "enlarged"}, set={"test": "x" * 1100}).expect_json()
    assert reply == {"updated_count": 9002}


def test_update_rewrites_no_more_of_a_document_that_puts_have_enlarged(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    metadata = {"state": "draft", "padding": "x" * 16_000}
    cluster.client.load_passages(
        [{"id": f"invoice#{index}", "text": "Text.", "metadata": metadata} for index in range(8500)]
    )
    assert "128 MiB" in send_update(cluster, {"state": "draft"}, set={"state": "paid"}).expect_error(400)
    assert send_update(cluster, {"state": "draft"}, remove=["padding"]).expect_json() == {
        "updated_count": 8500
    }
