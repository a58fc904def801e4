"""Expected failures for known issues of repeated requests."""

import contextlib
import http.client
import uuid
from urllib.parse import urlsplit

import pytest
from support.client import encode_json_lines
from support.documents import make_clauses, make_document, write_documents
from support.waiting import wait_until

# Only pytest.fail() counts as the expected failure, so that a failed setup is reported.
pytestmark = [
    pytest.mark.xdist_group("open_document_bugs"),
    pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="see the README's known issues"),
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


def test_repetition_without_the_date_order_header_keeps_a_later_put(cluster):
    request, headers = ("PUT", "/v1/passages/ordered", {"text": "First."}), {"Idempotency-Key": "ordered"}
    cluster.client.send_request(*request, headers | {"Date-Order": "signed=dmy"}).expect_json()
    cluster.client.put_passage("ordered", "Later.")
    cluster.client.send_request(*request, headers).expect_json()
    if cluster.client.get_passage("ordered")["text"] != "Later.":
        pytest.fail("the repetition was applied")


def test_repetition_keeps_a_later_delete_in_a_group_that_it_had_not_reached(cluster):
    def try_interruption():
        first_id, last_id = uuid.uuid4().hex, uuid.uuid4().hex
        write_documents(cluster, make_document(last_id, ["Old."]))
        lines = [make_document(first_id, make_clauses(4000), note="x" * 8000)]
        lines += [make_document(f"{first_id}-{index}", ["New."]) for index in range(500)]
        body = encode_json_lines([*lines, make_document(last_id, ["New."])])
        request = ("POST", "/v1/documents", body, {"Idempotency-Key": first_id})
        with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
            connection.request(*request)
            wait_until(
                lambda: cluster.client.get_passage(f"{first_id}#0"), "the write has begun", interval_s=0
            )
        # A refused line waits for the first group's lock.
        assert write_documents(cluster, make_document(first_id, ["Text."], document="other"))["errors"]
        return cluster.client.get_passage(f"{last_id}#0")["text"] == "Old." and (
            cluster.client.get_passage(f"{first_id}#3999") is None and (last_id, request)
        )

    document_id, request = wait_until(try_interruption, "a request is interrupted in its first group")
    write_documents(cluster, {"id": document_id, "delete": True})
    cluster.client.send_request(*request).expect_json()
    if cluster.client.get_passage(f"{document_id}#0"):
        pytest.fail("the deleted document is back")
