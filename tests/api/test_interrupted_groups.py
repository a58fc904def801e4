"""A document request of several groups is interrupted in its first, and other writes precede its repetition."""

import contextlib
import http.client
import uuid
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from support.client import Client, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.keys import connect
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("interrupted_groups")

GROUP_LINE_COUNT = 500
# With this note in each passage, the gateway writes the document in several steps.
NOTE, LONG_CLAUSES = "x" * 8000, make_clauses(4000)
OLD_CLAUSES, NEW_CLAUSES = make_clauses(3, "Seller"), make_clauses(4, "Vendor")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


def interrupt_request(cluster, make_lines, stored_names, prefix_start="", **headers):
    """Return a prefix of IDs and the request. A group writes its documents in the order of their IDs."""

    def try_interruption():
        prefix = prefix_start + uuid.uuid4().hex
        write_documents(
            cluster, *(make_document(prefix + name, OLD_CLAUSES, client="acme") for name in stored_names)
        )
        lines = [make_document(f"{prefix}-long", LONG_CLAUSES, note=NOTE), *make_lines(prefix)]
        request = ("POST", "/v1/documents", encode_json_lines(lines), headers | {"Idempotency-Key": prefix})
        with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
            connection.request(*request)
            wait_until(
                lambda: cluster.client.get_passage(f"{prefix}-long#100"), "the write has begun", interval_s=0
            )
        # A refused line waits for the group's lock.
        assert write_documents(cluster, make_document(f"{prefix}-long", ["Text."], document="other"))[
            "errors"
        ]
        return cluster.client.get_passage(f"{prefix}-long#3999") is None and (prefix, request)

    return wait_until(try_interruption, "a request is interrupted in its first group")


def make_filler_lines(prefix):
    return [make_document(f"{prefix}filler-{index}", ["New."]) for index in range(GROUP_LINE_COUNT)]


def change_by_filter(cluster, path, document_id, **fields):
    cluster.client.send_request("POST", path, {"filter": {"document": document_id}, **fields}).expect_json()


def list_document(cluster, document_id):
    return list(cluster.client.list_passages({"document": document_id}))


def delete_single_passages(cluster, document_id):
    for index in range(len(OLD_CLAUSES)):
        cluster.client.delete_passage(f"{document_id}#{index}")


LATER_WRITES = {
    "amendment": lambda cluster, name: write_documents(cluster, make_document(name, ["Later."])),
    "delete": lambda cluster, name: write_documents(cluster, {"id": name, "delete": True}),
    "filter": lambda cluster, name: change_by_filter(cluster, "/v1/delete", name),
    "update": lambda cluster, name: change_by_filter(cluster, "/v1/update", name, set={"client": "globex"}),
    "confirmation": lambda cluster, name: change_by_filter(
        cluster, "/v1/update", name, set={"client": "acme"}
    ),
    "put": lambda cluster, name: cluster.client.put_passage(
        f"{name}#1", "Later.", {"client": "acme", "document": name}
    ),
    "single_delete": lambda cluster, name: cluster.client.delete_passage(f"{name}#1"),
    "single_deletes": delete_single_passages,
}


def test_repetition_keeps_later_writes_in_a_group_that_it_had_not_reached(cluster):
    refused_names = [*LATER_WRITES, "absent", "alternative", "deleted_by_line"]

    def make_lines(prefix):
        lines = {name: make_document(prefix + name, NEW_CLAUSES, client="public") for name in refused_names}
        lines["alternative"]["id"] = [f"{prefix}alternative", f"{prefix}other"]
        lines["deleted_by_line"] = {"id": f"{prefix}deleted_by_line", "delete": True}
        accepted_lines = [make_document(prefix + name, NEW_CLAUSES) for name in ("unchanged", "created")]
        return [*make_filler_lines(prefix), *lines.values(), *accepted_lines]

    prefix, request = interrupt_request(
        cluster, make_lines, [*LATER_WRITES, "alternative", "deleted_by_line", "unchanged"]
    )
    for name, write in LATER_WRITES.items():
        write(cluster, prefix + name)
    write_documents(cluster, *({"id": prefix + name, "delete": True} for name in ("absent", "alternative")))
    write_documents(cluster, make_document(f"{prefix}deleted_by_line", ["Later."]))
    write_documents(cluster, *({"id": f"{prefix}unrelated-{index}", "delete": True} for index in range(2000)))
    expected = {name: list_document(cluster, prefix + name) for name in [*refused_names, "other"]}

    for _ in range(2):
        errors = cluster.client.send_request(*request).expect_json()["errors"]
        assert {name: list_document(cluster, prefix + name) for name in expected} == expected
        assert [error["status"] for error in errors] == [409] * len(refused_names)
    check_document(cluster, f"{prefix}unchanged", NEW_CLAUSES, client="acme")
    check_document(cluster, f"{prefix}created", NEW_CLAUSES)


def test_repetition_does_not_take_its_own_writes_for_later_ones(cluster):
    names = ["-early", "late", "-deleted"]  # The first attempt writes the first, and not the second.

    def make_lines(prefix):
        first_lines = [make_document(prefix + name, ["First."]) for name in names[:2]]
        first_lines.append({"id": prefix + names[2], "delete": True})
        last_lines = [make_document(prefix + name, NEW_CLAUSES, client="globex") for name in names]
        fillers = make_filler_lines(prefix)
        return [*first_lines, *fillers, *last_lines, *fillers, *last_lines]

    prefix, request = interrupt_request(cluster, make_lines, names)
    assert cluster.client.send_request(*request).expect_json()["errors"] == []
    for name in names:
        check_document(cluster, prefix + name, NEW_CLAUSES, client="globex")


@pytest.mark.parametrize("is_group_begun", [True, False])
def test_repetition_creates_no_document_that_a_filter_has_deleted_by_its_id(cluster, is_group_begun):
    def make_lines(prefix):
        lines = [make_document(prefix + name, NEW_CLAUSES, client="acme") for name in ("deleted", "created")]
        return lines if is_group_begun else [*make_filler_lines(prefix), *lines]

    prefix, request = interrupt_request(cluster, make_lines, ["unused"])
    change_by_filter(cluster, "/v1/delete", f"{prefix}deleted")
    other_filter = {"document": f"{prefix}created", "client": "globex"}
    change_by_filter(cluster, "/v1/delete", None, filter=other_filter, confirm=True)
    errors = cluster.client.send_request(*request).expect_json()["errors"]
    check_document(cluster, f"{prefix}deleted", [])
    check_document(cluster, f"{prefix}created", NEW_CLAUSES, client="acme")
    assert [error["status"] for error in errors] == [409]


@pytest.mark.parametrize("is_group_begun", [True, False])
def test_repetition_keeps_a_later_delete_by_a_request_that_began_earlier(cluster, is_group_begun):
    def make_delete_lines(prefix):
        lines = [{"id": f"{prefix}lease", "delete": True}]
        return lines if is_group_begun else [*make_filler_lines(prefix), *lines]

    prefix, delete_request = interrupt_request(cluster, make_delete_lines, ["lease"])
    amendment = make_document(f"{prefix}lease", NEW_CLAUSES)
    _, request = interrupt_request(cluster, lambda other: [*make_filler_lines(other), amendment], ["unused"])
    assert cluster.client.send_request(*delete_request).expect_json()["errors"] == []
    errors = cluster.client.send_request(*request).expect_json()["errors"]
    check_document(cluster, f"{prefix}lease", [])
    assert [error["status"] for error in errors] == [409]


def test_own_deletes_are_no_later_writes_after_their_eviction(cluster):
    def make_lines(prefix):
        # Each group lists the delete again, and a row of that list has 8 entries.
        deletes = [{"id": f"{prefix}lease", "delete": True}] * (12 * GROUP_LINE_COUNT)
        return [*deletes, *make_filler_lines(prefix), make_document(f"{prefix}lease", NEW_CLAUSES)]

    prefix, request = interrupt_request(cluster, make_lines, ["lease"])
    assert cluster.client.send_request(*request).expect_json()["errors"] == []
    check_document(cluster, f"{prefix}lease", NEW_CLAUSES)


def test_repetition_stores_no_second_document_beside_a_later_load_of_its_file(cluster):
    def make_file_line(prefix, name, id_names, **metadata):
        line = make_document(
            [prefix + each for each in id_names],
            make_clauses(3, prefix + name),
            document_source=prefix + id_names[-1],
            **metadata,
        )
        return line | {"possible_duplicates": [f"{prefix}{name}-duplicate"]}

    later_names = {"a": "a-alternative", "b": "b-duplicate", "c": "c-copy"}

    def make_lines(prefix):
        return [
            make_file_line(prefix, name, [f"{name}-alternative", name])
            for name in [*later_names, "unchanged"]
        ]

    prefix, request = interrupt_request(cluster, make_lines, ["unused"])
    later_lines = [
        make_file_line(prefix, name, [other], client="acme") for name, other in later_names.items()
    ]
    assert write_documents(cluster, *later_lines)["errors"] == []
    for _ in range(2):
        errors = cluster.client.send_request(*request).expect_json()["errors"]
        assert [name for name in [*later_names, "unchanged"] if list_document(cluster, prefix + name)] == [
            "unchanged"
        ]
        assert [(error["line"], error["status"]) for error in errors] == [(2, 409), (3, 409), (4, 409)]


def start_walled_cluster(start_cluster, role):
    """Return the cluster with an admin's client, its headers, and a client that denies office=paris."""
    processes = start_cluster(shards=2)
    secret = processes.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    headers = {"Authorization": f"Bearer {secret}"}
    cluster = SimpleNamespace(urls=processes.urls, client=Client(processes.urls[0], headers=headers))
    wall = {"name": "walled", "role": role, "deny": {"office": "paris"}}
    walled_secret = cluster.client.send_request("POST", "/v1/keys", wall).expect_json()["secret"]
    return cluster, headers, connect(processes, walled_secret)


@pytest.mark.parametrize("later_write", ["delete", "filter"])
def test_delete_from_outside_the_wall_drops_no_line_silently(start_cluster, later_write):
    cluster, headers, walled_client = start_walled_cluster(start_cluster, "write")
    prefix, request = interrupt_request(
        cluster,
        lambda prefix: [make_document(f"{prefix}new", NEW_CLAUSES, office="paris")],
        ["unused"],
        **headers,
    )
    LATER_WRITES[later_write](SimpleNamespace(client=walled_client), f"{prefix}new")
    errors = cluster.client.send_request(*request).expect_json()["errors"]
    assert [(error["line"], error["status"]) for error in errors] == [(2, 409)]


@pytest.mark.parametrize(("office", "expected_errors"), [("paris", [(2, 409)]), ("rome", [])])
def test_repetition_keeps_a_later_put_that_omits_the_field_of_a_wall(start_cluster, office, expected_errors):
    cluster, headers, _ = start_walled_cluster(start_cluster, "read")
    prefix, request = interrupt_request(
        cluster,
        lambda prefix: [make_document(f"{prefix}late", NEW_CLAUSES, office=office)],
        ["late"],
        **headers,
    )
    LATER_WRITES["put"](cluster, f"{prefix}late")
    errors = cluster.client.send_request(*request).expect_json()["errors"]
    assert cluster.client.get_passage(f"{prefix}late#1")["text"] == "Later."
    assert [(error["line"], error["status"]) for error in errors] == expected_errors


def read_texts(cluster, document_id):
    response = cluster.client.send_request("GET", f"/v1/document?id={document_id}")
    return None if response.status == 503 else [each["text"] for each in response.expect_json()["passages"]]


def test_cancellation_acknowledges_the_lines_that_were_applied(cluster):
    names = ["-early", "late"]
    prefix, (*arguments, headers) = interrupt_request(
        cluster, lambda prefix: [make_document(prefix + name, NEW_CLAUSES) for name in names], names
    )
    for extra_headers in ({"Cancel-Request": "true"}, {}):
        reply = cluster.client.send_request(*arguments, headers | extra_headers).expect_json()
        assert [(error["line"], error["status"]) for error in reply["errors"]] == [(1, 409), (3, 409)]
    assert [read_texts(cluster, prefix + name) for name in [*names, "-long"]] == [
        NEW_CLAUSES,
        OLD_CLAUSES,
        None,
    ]


def test_only_a_partly_written_document_is_unreadable(cluster):
    names = ["-early", "late", "edited", "updated"]

    def make_lines(prefix):
        lines = [make_document(prefix + name, NEW_CLAUSES) for name in names]
        return [*lines, {"id": f"{prefix}deleted", "delete": True}]

    prefix, _ = interrupt_request(cluster, make_lines, [*names, "deleted"])
    LATER_WRITES["put"](cluster, f"{prefix}edited")
    LATER_WRITES["update"](cluster, f"{prefix}updated")
    assert {name: read_texts(cluster, prefix + name) for name in [*names, "deleted", "-long"]} == {
        "-early": NEW_CLAUSES,
        "late": OLD_CLAUSES,
        "edited": [OLD_CLAUSES[0], "Later.", OLD_CLAUSES[2]],
        "updated": OLD_CLAUSES,
        "deleted": OLD_CLAUSES,
        "-long": None,
    }


def test_repetition_of_an_applied_line_keeps_the_mark_of_a_later_update(cluster):
    def try_interruption():
        prefix, request = interrupt_request(
            cluster, lambda prefix: [make_document(f"{prefix}-early", LONG_CLAUSES)], ["unused"]
        )
        update = {"filter": {"document": f"{prefix}-early"}, "set": {"note": NOTE, "run": prefix}}
        with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
            connection.request("POST", "/v1/update", encode_json_lines([update]))
            wait_until(lambda: cluster.client.count_passages({"run": prefix}), "it has begun", interval_s=0)
        # A refused line waits for the document's lock.
        assert write_documents(cluster, make_document(f"{prefix}-early", ["Text."], document="other"))[
            "errors"
        ]
        return cluster.client.count_passages({"run": prefix}) < len(LONG_CLAUSES) and (prefix, request)

    prefix, request = wait_until(try_interruption, "an update is interrupted")
    assert cluster.client.send_request(*request).expect_json()["errors"] == []
    assert read_texts(cluster, f"{prefix}-early") is None
    change_by_filter(cluster, "/v1/update", f"{prefix}-early", remove=["note", "run"])
    assert read_texts(cluster, f"{prefix}-early")


def test_second_interrupted_request_changes_the_state_of_no_document_that_it_has_not_reached(cluster):
    def make_lines(prefix):
        return [make_document(f"{prefix}late", NEW_CLAUSES)]

    prefix, _ = interrupt_request(cluster, make_lines, ["late"], prefix_start="z")
    lines = [*make_lines(prefix), make_document(f"{prefix}-long", NEW_CLAUSES)]
    interrupt_request(cluster, lambda _: lines, ["unused"])
    assert read_texts(cluster, f"{prefix}late") == OLD_CLAUSES
    assert read_texts(cluster, f"{prefix}-long") is None
