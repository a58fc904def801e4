"""Builds documents that split into known passages, and compares them with the stored ones."""

from support.client import encode_json_lines


def make_clauses(count, party="Supplier"):
    return [
        f"{index % 900 + 1}. Duty\n\nThe {party} shall {'deliver and ' * 10}report on lot {index}."
        for index in range(count)
    ]


def make_document(document_id, clauses, **metadata):
    return {"id": document_id, "text": "\n\n".join(clauses), "metadata": metadata}


def write_documents(cluster, *lines):
    return cluster.client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()


def check_document(cluster, document_id, clauses, *, has_source=False, **metadata):
    stored = list(cluster.client.list_passages({"document": document_id}))
    for passage in stored:
        # The value depends on the host and the test's directory.
        assert (passage["metadata"].pop("document_source", None) is not None) == has_source
        for field in ("document_load", "document_digest", "document_content") if has_source else ():
            passage["metadata"].pop(field, None)
    assert {passage["id"]: (passage["text"], passage["metadata"]) for passage in stored} == {
        f"{document_id}#{index}": (text, metadata | {"document": document_id})
        for index, text in enumerate(clauses)
    }
