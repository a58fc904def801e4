"""A key cannot write single passages of a document that its wall hides, and so cannot expose it."""

import pytest
from support.audit_log import read_audit_lines
from support.client import make_passage_path
from support.documents import make_clauses, make_document

pytestmark = pytest.mark.xdist_group("hidden_documents")

NOTE = {"text": "A note.", "metadata": {"office": "paris"}}


@pytest.fixture(scope="module")
def walled(secured):
    secured.admin.declare_field("office")
    return secured.connect(secured.create_key("paris-writer", role="write", allow={"office": "paris"}))


def write_document(client, document_id, /, **metadata):
    document = make_document(document_id, make_clauses(5), **metadata)
    return client.send_request("POST", "/v1/documents", document).expect_json()


def test_key_cannot_add_a_passage_to_a_hidden_document(secured, walled):
    write_document(secured.admin, "merger")
    write_document(secured.admin, "lease", office="paris")
    secured.admin.put_passage("invoice#1041", "A passage of no document.")
    walled.send_request("PUT", make_passage_path("merger#999"), NOTE).expect_error(403)
    reply = walled.send_bulk([NOTE | {"id": each} for each in ("lease#9", "merger#999", "invoice#1042")])
    assert [(error["line"], error["status"]) for error in reply.expect_json()["errors"]] == [(2, 403)]
    assert write_document(secured.admin, "merger")["errors"] == []
    walled.send_request("GET", "/v1/document?id=merger").expect_error(404)


def test_amendment_does_not_expose_a_document_of_which_one_clause_is_shared(secured, walled):
    write_document(secured.admin, "shared")
    path = make_passage_path("shared#1")
    secured.admin.send_request("PUT", path, NOTE, {"Wall-Removal": "allow"}).expect_json()
    walled.send_request("PUT", path, NOTE).expect_error(403)
    walled.send_request("DELETE", path).expect_error(403)
    assert [error["status"] for error in write_document(secured.admin, "shared")["errors"]] == [409]
    assert len(walled.send_request("GET", "/v1/document?id=shared").expect_json()["passages"]) == 1


def test_repeated_put_returns_its_first_result_after_the_document_is_hidden(secured, walled):
    write_document(secured.admin, "moved", office="paris")
    arguments = ("PUT", make_passage_path("moved#1"), NOTE, {"Idempotency-Key": "moved"})
    reply = walled.send_request(*arguments).expect_json()
    write_document(secured.admin, "moved", office="london")
    assert walled.send_request(*arguments).expect_json() == reply
    assert walled.get_passage("moved#1") is None


def test_wall_on_document_tests_the_stored_field(secured):
    secured.admin.put_passage("part#1", "A clause.", {"document": "secret", "test": "stored"})
    secured.admin.put_passage("part#2", "A clause.", {"test": "stored"})
    for index, (wall, expected_ids) in enumerate(
        [
            ({"deny": {"document": "secret"}}, ["part#2"]),
            ({"allow": {"document": "secret"}}, ["part#1"]),
            ({"allow": {"document": "part"}}, []),
            ({"allow": {"document": {"exists": True}}}, ["part#1"]),
            ({"allow": {"document": {"exists": False}}}, []),
        ]
    ):
        reader = secured.connect(secured.create_key(f"document-wall-{index}", **wall))
        for search_filter in ({"test": "stored"}, {"document": "part"}):
            assert [passage["id"] for passage in reader.list_passages(search_filter)] == expected_ids
        assert [each for each in ("part#1", "part#2") if reader.get_passage(each)] == expected_ids


def test_passage_that_is_added_to_a_document_keeps_its_wall(secured):
    secured.admin.declare_field("client")
    reader = secured.connect(secured.create_key("acme-denied", role="read", deny={"client": "acme"}))
    write_document(secured.admin, "sealed", client="acme")
    secured.admin.send_request("PUT", make_passage_path("sealed#9"), {"text": "An annex."}).expect_error(409)
    secured.admin.put_passage("sealed#9", "An annex.", {"client": "acme", "document": "sealed"})
    reader.send_request("GET", "/v1/document?id=sealed").expect_error(404)


def test_audit_log_names_the_documents_of_a_grouped_count(secured):
    write_document(secured.admin, "counted", test="grouped")
    reader = secured.connect(secured.create_key("counter", role="read"))
    body = {"filter": {"test": "grouped"}, "group_by": "document"}
    reader.send_request("POST", "/v1/count", body).expect_json()
    assert read_audit_lines(secured.cluster, "counter")[-1]["documents"] == ["counted"]
