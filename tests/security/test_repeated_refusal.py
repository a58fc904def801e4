"""A repetition of a refused write returns the first status."""

import pytest
from support.client import make_passage_path
from support.documents import make_clauses, make_document

pytestmark = pytest.mark.xdist_group("repeated_refusal")

NOTE = {"text": "A note.", "metadata": {"client": "globex"}}


@pytest.fixture(scope="module")
def walled_client(secured):
    secured.admin.declare_field("client")
    return secured.connect(secured.create_key("acme-denied", role="write", deny={"client": "acme"}))


def write_document(admin_client, document_id, **metadata):
    document = make_document(document_id, make_clauses(2), **metadata)
    assert (
        admin_client.send_request("POST", "/v1/documents", document, {"Wall-Removal": "allow"}).expect_json()[
            "errors"
        ]
        == []
    )


def send_write(client, method, passage_id, headers):
    """Return the status of the write, or of its only line if method is BULK."""
    if method == "BULK":
        errors = client.send_bulk([NOTE | {"id": passage_id}], headers).expect_json()["errors"]
        return errors[0]["status"] if errors else 200
    body = NOTE if method == "PUT" else None
    return client.send_request(method, make_passage_path(passage_id), body, headers).status


@pytest.mark.parametrize(
    "changes_visibility",
    [pytest.param(False, id="control"), pytest.param(True, id="trigger")],
)
@pytest.mark.parametrize(
    ("method", "condition", "client_names", "expected_status"),
    [
        pytest.param("PUT", {}, ("acme", "globex"), 403, id="put"),
        pytest.param("DELETE", {}, ("acme", "globex"), 403, id="delete"),
        pytest.param("BULK", {}, ("acme", "globex"), 403, id="bulk"),
        pytest.param("PUT", {"If-None-Match": "*"}, ("globex", "acme"), 412, id="conditional_put"),
    ],
)
def test_repeated_refusal_returns_its_first_status(
    secured, walled_client, method, condition, client_names, expected_status, changes_visibility
):
    document_id = f"{method}-{expected_status}-{changes_visibility}"
    passage_id = f"{document_id}#0"
    headers = {"Idempotency-Key": document_id} | condition
    write_document(secured.admin, document_id, client=client_names[0])
    assert send_write(walled_client, method, passage_id, headers) == expected_status
    if changes_visibility:
        write_document(secured.admin, document_id, client=client_names[1])
    stored_passage = secured.admin.get_passage(passage_id)
    repeated_status = send_write(walled_client, method, passage_id, headers)
    assert secured.admin.get_passage(passage_id) == stored_passage
    assert repeated_status == expected_status
