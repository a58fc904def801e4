"""A document write, update or delete that is repeated with its idempotency key undoes no later write."""

import contextlib
import http.client
import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from support.client import Client, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("repeated_changes")

# With this note in each passage, the gateway writes a document in several steps.
NOTE = "x" * 8000
OLD_CLAUSES, NEW_CLAUSES = make_clauses(4000, "Seller"), make_clauses(3990, "Vendor")
LAST_INDEX = len(NEW_CLAUSES) - 1


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


class Request:
    """A POST request with an idempotency key of its own."""

    def __init__(self, cluster, path, *lines):
        self.cluster = cluster
        self.arguments = ("POST", path, encode_json_lines(lines), {"Idempotency-Key": uuid.uuid4().hex})

    def send(self, gateway_index=1):
        with contextlib.closing(Client(self.cluster.urls[gateway_index])) as client:
            return client.send_request(*self.arguments)

    def abandon_when(self, has_begun):
        with contextlib.closing(
            http.client.HTTPConnection(urlsplit(self.cluster.urls[0]).netloc)
        ) as connection:
            connection.request(*self.arguments)
            wait_until(has_begun, "the request has begun", interval_s=0)


def read_document(cluster, document_id):
    return cluster.client.send_request("GET", f"/v1/document?id={document_id}&limit=3")


def get_text(cluster, document_id, index):
    passage = cluster.client.get_passage(f"{document_id}#{index}")
    return passage and passage["text"]


def change_by_filter(cluster, path, document_id, **fields):
    body = {"filter": {"document": document_id}, "confirm": True, **fields}
    return cluster.client.send_request("POST", path, body).expect_json()


def wait_for_document_lock(cluster, document_id):
    # A refused line waits for the document's lock, and changes nothing.
    assert write_documents(cluster, make_document(document_id, ["Text."], document="other"))["errors"]


def interrupt_amendment(cluster, *line_metadata):
    """Return a document's ID, and the request that has left it a mixture."""

    def try_interruption():
        document_id = uuid.uuid4().hex
        write_documents(
            cluster, make_document(document_id, OLD_CLAUSES, client="acme", state="draft", tier=1)
        )
        lines = [make_document(document_id, NEW_CLAUSES, note=NOTE, **fields) for fields in line_metadata]
        request = Request(cluster, "/v1/documents", *lines)
        request.abandon_when(lambda: get_text(cluster, document_id, 0) == NEW_CLAUSES[0])
        wait_for_document_lock(cluster, document_id)
        return get_text(cluster, document_id, LAST_INDEX) == OLD_CLAUSES[LAST_INDEX] and (
            document_id,
            request,
        )

    return wait_until(try_interruption, "an amendment is interrupted")


def count_new_passages(cluster, document_id, **metadata):
    """Return the number of passages, and of those that have the new text and this metadata."""
    document_filter = {"document": document_id}
    return (
        cluster.client.count_passages(document_filter),
        cluster.client.count_passages(document_filter | metadata, contains=["Vendor"]),
    )


def test_finished_document_write_returns_its_first_reply(cluster):
    write_documents(cluster, make_document("finished", make_clauses(5), client="acme"))
    cluster.client.put_passage("unrelated#7", "No document.")
    lines = [make_document(name, make_clauses(3, "Vendor")) for name in ("finished", "unrelated", "created")]
    request = Request(cluster, "/v1/documents", *lines, {"id": "deleted", "delete": True}, {"id": "invalid"})
    reply = request.send(0).expect_json()
    assert (reply["acknowledged"], reply["passage_count"]) == (3, 6)
    later_lines = [make_document(name, make_clauses(4)) for name in ("created", "deleted")]
    write_documents(cluster, {"id": "finished", "delete": True}, *later_lines)
    assert request.send().expect_json() == reply
    check_document(cluster, "finished", [])
    for name in ("created", "deleted"):
        check_document(cluster, name, make_clauses(4))


def test_reused_key_applies_a_request_with_other_content(cluster):
    for clauses in (make_clauses(2), make_clauses(3, "Vendor")):
        document = make_document("reused", clauses)
        cluster.client.send_request("POST", "/v1/documents", document, {"Idempotency-Key": "a"}).expect_json()
        check_document(cluster, "reused", clauses)


@pytest.mark.parametrize("path", ["/v1/passages/sorted%230", "/v1/bulk", "/v1/documents", "/v1/update"])
def test_repetition_may_serialize_its_content_differently(cluster, path):
    metadata = {"state": "sign\u00e9", "client": "acme"}
    body = {"id": "sorted" if path == "/v1/documents" else "sorted#0", "text": "First.", "metadata": metadata}
    if path == "/v1/update":
        body = {"set": metadata, "filter": {"document": "sorted"}}
    later_lines = [{"id": "sorted", "delete": True}, make_document("sorted", ["Later."])]
    for text in (json.dumps(body), json.dumps(body, sort_keys=True, ensure_ascii=False, separators=",:")):
        write_documents(cluster, *later_lines)
        method = "PUT" if "passages" in path else "POST"
        cluster.client.send_request(method, path, text.encode(), {"Idempotency-Key": path}).expect_json()
    check_document(cluster, "sorted", ["Later."])


def send_dated_write(cluster, path, document_id, signed, **headers):
    metadata = {"signed": signed, "document": document_id}
    body = {"id": f"{document_id}#0", "text": "First.", "metadata": metadata}
    if path == "documents":
        body["id"] = document_id
    elif path == "update":
        body = {"filter": {"document": document_id}, "set": {"signed": signed}}
    elif path == "delete":
        body = {"filter": {"document": document_id}}
    method, path = ("PUT", f"passages/{document_id}%230") if path == "passages" else ("POST", path)
    return cluster.client.send_request(
        method, f"/v1/{path}", body, headers | {"Idempotency-Key": document_id}
    )


@pytest.mark.parametrize("path", ["passages", "bulk", "documents", "update", "delete"])
def test_repetition_without_the_date_order_header_keeps_a_later_put(cluster, path):
    document_id = uuid.uuid4().hex
    for headers in ({"Date-Order": "signed=dmy"}, {}, {"Date-Order": "mdy"}):
        cluster.client.put_passage(f"{document_id}#0", "Later.", {"document": document_id})
        send_dated_write(cluster, path, document_id, "2024-03-01", **headers).expect_json()
        if headers != {"Date-Order": "signed=dmy"}:
            check_document(cluster, document_id, ["Later."])


@pytest.mark.parametrize("path", ["passages", "bulk", "documents", "update"])
def test_date_order_is_content_by_the_values_that_it_changes(cluster, path):
    document_id = uuid.uuid4().hex
    write_documents(cluster, make_document(document_id, ["First."]))
    send_dated_write(cluster, path, document_id, "01/03/2024")
    check_document(cluster, document_id, ["First."])
    # The last request repeats the first that was accepted.
    for order, expected in (("dmy", "2024-03-01"), ("mdy", "2024-01-03"), ("signed=dmy", "2024-01-03")):
        send_dated_write(cluster, path, document_id, "01/03/2024", **{"Date-Order": order}).expect_json()
        check_document(cluster, document_id, ["First."], signed=expected)


def test_finished_update_and_delete_return_their_first_counts(cluster):
    document = make_document("counted", make_clauses(5), only_here=1)
    write_documents(cluster, document)
    update = Request(cluster, "/v1/update", {"filter": {"only_here": 1}, "set": {"client": "public"}})
    assert update.send(0).expect_json() == {"updated_count": 5}
    change_by_filter(cluster, "/v1/update", "counted", set={"client": "globex"})
    assert update.send().expect_json() == {"updated_count": 5}
    check_document(cluster, "counted", make_clauses(5), only_here=1, client="globex")

    delete = Request(cluster, "/v1/delete", {"filter": {"only_here": 1}})
    with ThreadPoolExecutor() as executor:
        for response in [*executor.map(delete.send, [0, 1, 0, 1]), delete.send()]:
            assert response.expect_json() == {"deleted_count": 5}
    write_documents(cluster, document)
    assert delete.send().expect_json() == {"deleted_count": 5}
    check_document(cluster, "counted", make_clauses(5), only_here=1)


@pytest.mark.parametrize("has_same_key", [True, False])
def test_mixture_is_not_read_as_the_document_and_a_repetition_repairs_it(cluster, has_same_key):
    document_id, request = interrupt_amendment(cluster, {"state": "signed"}, {"tier": 2})
    assert "write or delete it again" in read_document(cluster, document_id).expect_error(503)
    if not has_same_key:
        request.arguments[-1].clear()
    assert request.send().expect_json()["errors"] == []
    counts = count_new_passages(cluster, document_id, client="acme", state="signed", tier=2)
    assert counts == (len(NEW_CLAUSES),) * 2
    read_document(cluster, document_id).expect_json()


def send_cancellation(cluster, request):
    *arguments, headers = request.arguments
    return cluster.client.send_request(*arguments, headers | {"Cancel-Request": "true"})


def test_cancelled_amendment_is_not_continued(cluster):
    document_id, request = interrupt_amendment(cluster, {})
    for response in (send_cancellation(cluster, request), request.send()):
        assert [error["status"] for error in response.expect_json()["errors"]] == [409]
    assert get_text(cluster, document_id, LAST_INDEX) == OLD_CLAUSES[LAST_INDEX]
    read_document(cluster, document_id).expect_error(503)


def test_cancellation_leaves_a_partly_applied_update_to_its_repetition(cluster):
    def try_interruption():
        document_id = uuid.uuid4().hex
        write_documents(cluster, make_document(document_id, OLD_CLAUSES))
        request = Request(
            cluster,
            "/v1/update",
            {"filter": {"document": document_id}, "set": {"note": NOTE, "run": document_id}},
        )
        request.abandon_when(lambda: cluster.client.count_passages({"run": document_id}))
        return send_cancellation(cluster, request).status == 409 and request

    request = wait_until(try_interruption, "an update is interrupted")
    assert request.send().expect_json() == {"updated_count": len(OLD_CLAUSES)}


def test_field_of_a_failed_amendment_does_not_spread(cluster):
    document_id, _ = interrupt_amendment(cluster, {"office": "paris"})
    original = make_document(document_id, ["Original."], note=None)
    assert "metadata.office" in write_documents(cluster, original)["errors"][0]["message"]
    assert write_documents(cluster, original | {"office": None})["errors"] == []
    assert cluster.client.count_passages({"office": "paris"}) == 0


def test_completed_amendment_keeps_later_writes_of_single_passages(cluster):
    document_id, request = interrupt_amendment(cluster, {"state": "signed"})
    cluster.client.delete_passage(f"{document_id}#0")
    edited_indexes = [1, LAST_INDEX, LAST_INDEX + 1]
    for index in edited_indexes:
        cluster.client.put_passage(
            f"{document_id}#{index}", "Edited.", {"document": document_id, "matter": 7}
        )
    assert request.send().expect_json()["errors"] == []
    assert [get_text(cluster, document_id, index) for index in (0, *edited_indexes)] == [None] + [
        "Edited."
    ] * 3
    counts = count_new_passages(cluster, document_id, client="acme", matter={"exists": False})
    assert counts == (len(NEW_CLAUSES), len(NEW_CLAUSES) - 3)


def test_repeated_amendment_keeps_a_later_put_and_update(cluster):
    document_id, request = interrupt_amendment(cluster, {"client": "public", "state": "signed", "tier": 2})
    metadata = cluster.client.get_passage(f"{document_id}#{LAST_INDEX}")["metadata"]
    cluster.client.put_passage(f"{document_id}#{LAST_INDEX}", "Edited.", metadata)
    change_by_filter(cluster, "/v1/update", document_id, set={"client": "globex"}, remove=["tier"])
    assert [error["status"] for error in request.send().expect_json()["errors"]] == [409]
    assert get_text(cluster, document_id, LAST_INDEX) == "Edited."
    updated_filter = {"document": document_id, "client": "globex", "tier": {"exists": False}}
    assert cluster.client.count_passages(updated_filter) == len(OLD_CLAUSES)
    read_document(cluster, document_id).expect_error(503)


def test_repeated_amendment_keeps_a_later_delete_of_a_pending_passage(cluster):
    document_id, request = interrupt_amendment(cluster, {})
    cluster.client.delete_passage(f"{document_id}#{LAST_INDEX}")
    assert [error["status"] for error in request.send().expect_json()["errors"]] == [409]
    assert get_text(cluster, document_id, LAST_INDEX) is None


def interrupt_extension(cluster):
    """Return a document's ID, and the request that has added only some of its new passages."""

    def try_interruption():
        document_id = uuid.uuid4().hex
        write_documents(cluster, make_document(document_id, ["Old."]))
        request = Request(cluster, "/v1/documents", make_document(document_id, NEW_CLAUSES, note=NOTE))
        request.abandon_when(lambda: get_text(cluster, document_id, 0) == NEW_CLAUSES[0])
        wait_for_document_lock(cluster, document_id)
        return get_text(cluster, document_id, LAST_INDEX) is None and (document_id, request)

    return wait_until(try_interruption, "an amendment is interrupted")


def delete_unrelated_passages(cluster, count):
    ids = [f"{uuid.uuid4().hex}#0" for _ in range(count)]
    for fields in ({"text": "Unrelated."}, {"delete": True}):
        assert cluster.client.send_bulk([{"id": each} | fields for each in ids]).expect_json()["errors"] == []


def test_repeated_amendment_is_completed_after_unrelated_deletes(cluster):
    delete_unrelated_passages(cluster, 2000)
    document_id, request = interrupt_extension(cluster)
    delete_unrelated_passages(cluster, 20)
    assert request.send().expect_json()["errors"] == []
    assert count_new_passages(cluster, document_id) == (len(NEW_CLAUSES),) * 2


@pytest.mark.parametrize("unrelated_count", [1, 2000])  # 2000 exceeds what the shards record.
def test_repeated_amendment_keeps_a_later_delete_beyond_the_old_end(cluster, unrelated_count):
    document_id, request = interrupt_extension(cluster)
    cluster.client.put_passage(f"{document_id}#{LAST_INDEX}", "Edited.", {"document": document_id})
    cluster.client.delete_passage(f"{document_id}#{LAST_INDEX}")
    assert get_text(cluster, document_id, LAST_INDEX) is None
    delete_unrelated_passages(cluster, unrelated_count)
    assert [error["status"] for error in request.send().expect_json()["errors"]] == [409]
    assert get_text(cluster, document_id, LAST_INDEX) is None


def test_repeated_amendment_keeps_a_later_delete_of_a_passage_that_never_existed(cluster):
    document_id, request = interrupt_extension(cluster)
    cluster.client.delete_passage(f"{document_id}#{LAST_INDEX}")
    assert [error["status"] for error in request.send().expect_json()["errors"]] == [409]
    assert get_text(cluster, document_id, LAST_INDEX) is None


def test_document_that_an_interrupted_request_has_not_reached_is_readable(cluster):
    def try_interruption():
        first_id, last_id = sorted(uuid.uuid4().hex for _ in range(2))
        write_documents(cluster, make_document(last_id, ["Old."]))
        lines = [make_document(first_id, NEW_CLAUSES, note=NOTE), make_document(last_id, ["New."])]
        Request(cluster, "/v1/documents", *lines).abandon_when(lambda: get_text(cluster, first_id, 0))
        response = read_document(cluster, last_id)
        return get_text(cluster, last_id, 0) == "Old." and response.status

    assert wait_until(try_interruption, "a request is interrupted") == 200


@pytest.mark.parametrize("later_write", ["amendment", "delete", "filter"])
def test_interrupted_amendment_stays_replaced_by_a_later_write(cluster, later_write):
    document_id, request = interrupt_amendment(cluster, {})
    if later_write == "filter":
        change_by_filter(cluster, "/v1/delete", document_id)
    elif later_write == "delete":
        write_documents(cluster, {"id": document_id, "delete": True})
    else:
        write_documents(cluster, make_document(document_id, ["Later."], note=None))
    assert [error["status"] for error in request.send().expect_json()["errors"]] == [409]
    assert count_new_passages(cluster, document_id) == (later_write == "amendment", 0)
    cluster.client.put_passage(f"{document_id}#0", "Edited.")
    read_document(cluster, document_id).expect_json()


def delete_added_passage(cluster, document_id, index):
    metadata = {"document": document_id, "part": "annex"}
    cluster.client.put_passage(f"{document_id}#{index}", "Annex.", metadata)
    assert change_by_filter(cluster, "/v1/delete", document_id, filter=metadata) == {"deleted_count": 1}


@pytest.mark.parametrize("field", ["document", "matter"])
def test_partly_deleted_document_is_not_read_as_the_whole(cluster, field):
    passage_count = 9000  # The delete lists them in several pages.

    def try_interruption():
        document_id = f"d{uuid.uuid4().hex}"
        write_documents(cluster, make_document(document_id, make_clauses(passage_count), matter=document_id))
        request = Request(cluster, "/v1/delete", {"filter": {field: document_id}})
        request.abandon_when(lambda: cluster.client.count_passages({field: document_id}) < passage_count)
        wait_for_document_lock(cluster, document_id)
        return cluster.client.count_passages({field: document_id}) > 1 and (document_id, request)

    document_id, request = wait_until(try_interruption, "a delete is interrupted")
    read_document(cluster, document_id).expect_error(503)
    delete_added_passage(cluster, document_id, passage_count)
    read_document(cluster, document_id).expect_error(503)
    request.send().expect_json()
    read_document(cluster, document_id).expect_error(404)
    cluster.client.put_passage(f"{document_id}#0", "Edited.")
    read_document(cluster, document_id).expect_json()


def test_finished_delete_of_some_passages_leaves_the_document_readable(cluster):
    write_documents(cluster, make_document("shortened", make_clauses(3)))
    delete_added_passage(cluster, "shortened", 1)
    assert len(read_document(cluster, "shortened").expect_json()["passages"]) == 2


# A change by filter takes these documents in three steps, in the order of their IDs.
DOCUMENT_COUNT = 1500


def interrupt_change(cluster, path, **fields):
    """Return a filter, a changed and an unchanged document's ID, and the request."""

    def try_interruption():
        matter_filter = {"matter": f"m{uuid.uuid4().hex}"}
        ids = [f"{matter_filter['matter']}-{index:04}" for index in range(DOCUMENT_COUNT)]
        write_documents(
            cluster, *(make_document(each, ["Old."], client="acme", **matter_filter) for each in ids)
        )

        def is_unchanged(document_id):
            return cluster.client.count_passages({"document": document_id, "client": "acme"})

        request = Request(cluster, path, {"filter": matter_filter, **fields})
        request.abandon_when(lambda: not is_unchanged(ids[0]))
        write_documents(cluster, {"id": "barrier", "delete": True})
        return is_unchanged(ids[-1]) and (matter_filter, ids[0], ids[-1], request)

    return wait_until(try_interruption, "a change is interrupted")


def check_refused(request, first_status=409):
    """A first status of 503 means that this attempt has changed passages too."""
    for status in (first_status, 409, 409):
        assert "send a request with a new key" in request.send().expect_error(status)


@pytest.mark.parametrize("name", ["update", "delete"])
def test_completed_change_counts_all_attempts(cluster, name):
    fields = {"set": {"client": "globex"}} if name == "update" else {}
    matter_filter, _, _, request = interrupt_change(cluster, f"/v1/{name}", **fields)
    write_documents(cluster, make_document(uuid.uuid4().hex, ["Unrelated."]))
    assert request.send().expect_json() == {f"{name}d_count": DOCUMENT_COUNT}
    assert cluster.client.count_passages(matter_filter | {"client": "acme"}) == 0


def test_repeated_delete_by_id_drops_no_later_write_silently(cluster):
    def try_interruptions():
        first_id, document_id, last_id = sorted(uuid.uuid4().hex for _ in range(3))
        write_documents(cluster, make_document(document_id, ["Old."]), make_document(last_id, OLD_CLAUSES))
        delete = Request(cluster, "/v1/delete", {"filter": {"document": [document_id, last_id]}})
        delete.abandon_when(lambda: not get_text(cluster, document_id, 0))
        lines = [make_document(first_id, NEW_CLAUSES, note=NOTE), make_document(document_id, ["New."])]
        write = Request(cluster, "/v1/documents", *lines)
        write.abandon_when(lambda: get_text(cluster, first_id, 0))
        wait_for_document_lock(cluster, document_id)
        is_delete_unfinished = cluster.client.count_passages({"document": last_id})
        return is_delete_unfinished and not get_text(cluster, document_id, 0) and (document_id, delete, write)

    document_id, delete, write = wait_until(try_interruptions, "both requests are interrupted")
    delete.send().expect_json()
    errors = [(error["line"], error["status"]) for error in write.send().expect_json()["errors"]]
    assert (errors, get_text(cluster, document_id, 0)) == ([(2, 409)], None)


def test_repeated_delete_keeps_later_documents(cluster):
    matter_filter, deleted_id, _, request = interrupt_change(cluster, "/v1/delete")
    write_documents(
        cluster, *(make_document(each, ["Later."], **matter_filter) for each in (deleted_id, "z"))
    )
    check_refused(request, first_status=503)
    assert [each["id"] for each in cluster.client.list_passages(matter_filter)] == [f"{deleted_id}#0", "z#0"]


@pytest.mark.parametrize("client", ["acme", "globex"])
def test_repeated_update_keeps_the_values_of_a_later_update(cluster, client):
    """With `acme`, the later update writes only the passages that the first attempt has changed."""
    matter_filter, _, _, request = interrupt_change(cluster, "/v1/update", set={"client": "public"})
    Request(cluster, "/v1/update", {"filter": matter_filter, "set": {"client": client}}).send().expect_json()
    check_refused(request)
    assert cluster.client.count_passages(matter_filter | {"client": client}) == DOCUMENT_COUNT


@pytest.mark.parametrize("later_write", ["update", "amendment", "put"])
@pytest.mark.parametrize("path", ["/v1/update", "/v1/delete"])
def test_repetition_reports_no_success_if_a_later_write_has_copied_what_it_had_to_change(
    cluster, path, later_write
):
    fields = {"set": {"client": "globex"}} if path == "/v1/update" else {}
    matter_filter, _, other_id, request = interrupt_change(cluster, path, **fields)
    if later_write == "update":
        change_by_filter(cluster, "/v1/update", other_id, set={"state": "signed"})
    elif later_write == "amendment":
        write_documents(cluster, make_document(other_id, ["Later."]))
    else:
        cluster.client.put_passage(f"{other_id}#0", "Later.", matter_filter | {"client": "acme"})
    expected = cluster.client.get_passage(f"{other_id}#0")
    check_refused(request, first_status=503 if later_write == "put" else 409)
    assert cluster.client.get_passage(f"{other_id}#0") == expected


@pytest.mark.parametrize("path", ["/v1/update", "/v1/delete"])
def test_repetition_reports_no_success_after_an_update_of_plain_passages(cluster, path):
    def try_interruption():
        matter_filter = {"matter": f"m{uuid.uuid4().hex}"}
        metadata = matter_filter | {"client": "acme"}
        passages = [{"id": uuid.uuid4().hex, "text": "Old.", "metadata": metadata} for _ in range(6000)]
        cluster.client.load_passages(passages)
        fields = {"set": {"client": "globex"}} if path == "/v1/update" else {}
        request = Request(cluster, path, {"filter": matter_filter, **fields})
        request.abandon_when(lambda: cluster.client.count_passages(metadata) < len(passages))
        Request(cluster, "/v1/update", {"filter": matter_filter, "set": {"tier": 2}}).send().expect_json()
        return cluster.client.count_passages(metadata) and request

    check_refused(wait_until(try_interruption, "a change is interrupted"))


@pytest.mark.parametrize("path", ["/v1/update", "/v1/delete"])
def test_repetition_keeps_a_later_put_if_the_first_attempt_has_changed_nothing(start_cluster, path):
    cluster = start_cluster(shards=2)

    def is_unchanged(document_id):
        return cluster.client.count_passages({"document": document_id, "client": {"exists": False}})

    def count_locked_ids():
        return len(cluster.client.send_request("GET", "/v1/export/state").expect_json()["locked_id_hashes"])

    def try_interruption():
        locked_id, document_id = uuid.uuid4().hex, uuid.uuid4().hex
        write_documents(cluster, make_document(document_id, ["Old."]))
        fields = {"set": {"client": "globex"}} if path == "/v1/update" else {}
        request = Request(cluster, path, {"filter": {"document": [locked_id, document_id]}, **fields})
        holder = Request(cluster, "/v1/documents", make_document(locked_id, NEW_CLAUSES, note=NOTE))
        with ThreadPoolExecutor() as executor:
            executor.submit(holder.send, 1)
            wait_until(lambda: get_text(cluster, locked_id, 0), "the lock is held", interval_s=0)
            cluster.pause_processes("gateway-1")
            try:
                # The change locks its own ID, records its start, and then waits for both documents.
                request.abandon_when(lambda: count_locked_ids() >= 3 or not is_unchanged(document_id))
            finally:
                cluster.resume_processes("gateway-1")
        wait_for_document_lock(cluster, document_id)
        return is_unchanged(document_id) and (document_id, request)

    document_id, request = wait_until(try_interruption, "a change is interrupted before its first write")
    cluster.client.put_passage(f"{document_id}#0", "Later.", {"document": document_id, "client": "acme"})
    response = request.send()
    check_document(cluster, document_id, ["Later."], client="acme")
    # The repetition may have changed the other document.
    assert "send a request with a new key" in response.expect_error(409, 503)


def test_writes_after_a_refused_attempt_are_no_later_writes(cluster):
    cluster.client.put_passage("undated", "Text.", {"expiry": "01/03/2024"}, {"Date-Order": "keep"})
    request = Request(cluster, "/v1/delete", {"filter": {"expiry": {"lt": "2025-01-01"}}, "confirm": True})
    request.send().expect_error(400)
    cluster.client.put_passage("undated", "Text.", {"expiry": "2024-03-01"})
    assert request.send().expect_json() == {"deleted_count": 1}


def test_backup_of_a_mixture_needs_no_write(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    interrupt_amendment(cluster, {})
    cluster.kill_processes(*cluster.list_names("controller"), "node-1")
    cluster.run_command("backup", tmp_path)
    assert len(json.loads((tmp_path / "manifest.json").read_text())["unfinished_documents"]) == 1


def test_backup_after_a_gateway_crash_needs_no_write(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    gateway_name = cluster.list_names("gateway")[0]

    def try_crash():
        document_id = uuid.uuid4().hex
        request = Request(cluster, "/v1/documents", make_document(document_id, NEW_CLAUSES, note=NOTE))
        with ThreadPoolExecutor() as executor, contextlib.closing(Client(cluster.urls[1])) as client:
            executor.submit(request.send, 0)
            wait_until(lambda: client.get_passage(f"{document_id}#0"), "the write has begun", interval_s=0)
            cluster.kill_processes(gateway_name)
            cluster.start_processes(gateway_name)
            return client.get_passage(f"{document_id}#{LAST_INDEX}") is None

    wait_until(try_crash, "a gateway crashes during a write")
    wait_until(lambda: cluster.run_command("count", check=False).returncode == 0, "the gateway serves")
    cluster.kill_processes(*cluster.list_names("controller"), "node-1")
    cluster.run_command("backup", tmp_path)
    assert json.loads((tmp_path / "manifest.json").read_text())["unfinished_documents"]


def test_restore_into_an_emptied_cluster_supersedes_a_failed_amendment(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=2)
    document_id, request = interrupt_amendment(target, {})
    write_documents(source, make_document(document_id, make_clauses(2)))
    source.run_command("backup", tmp_path)
    target.client.send_request("POST", "/v1/restore/finish?attempt=1", b"").expect_error(412)
    read_document(target, document_id).expect_error(503)
    # Unlike a delete of the document, these keep the mark of the failed amendment.
    target.client.load_passages(
        [{"id": passage["id"], "delete": True} for passage in target.client.list_passages()]
    )
    target.run_command("restore", tmp_path)
    read_document(target, document_id).expect_json()
    request.send().expect_json()
    check_document(target, document_id, make_clauses(2))


@pytest.mark.parametrize("restored_id", ["lease", "other"])
def test_write_that_spans_a_restore_stores_no_passage_after_it(start_cluster, tmp_path, restored_id):
    source, target = start_cluster(shards=1), start_cluster(shards=2)
    write_documents(source, make_document(restored_id, make_clauses(2), client="acme"))
    source.run_command("backup", tmp_path)
    request = Request(target, "/v1/documents", make_document("lease", NEW_CLAUSES, note=NOTE))

    def has_unfinished_document():
        return target.client.send_request("GET", "/v1/export/state").expect_json()["unfinished_id_digests"]

    def try_restore():
        # The gateway may have sent some puts before its pause.
        target.client.load_passages(
            [{"id": f"lease#{index}", "delete": True} for index in range(len(NEW_CLAUSES))]
        )
        return target.run_command("restore", tmp_path, "--merge", check=False).returncode == 0

    with ThreadPoolExecutor() as executor:
        write = executor.submit(request.send)
        wait_until(lambda: has_unfinished_document() or write.done(), "the write has begun", interval_s=0)
        target.pause_processes("gateway-1")
        try:
            wait_until(try_restore, "the restore succeeds")
        finally:
            target.resume_processes("gateway-1")
        write.result()
    assert target.client.count_passages() == 2
    check_document(target, restored_id, make_clauses(2), client="acme")
    read_document(target, restored_id).expect_json()


def test_restored_mixture_is_not_read_as_the_document(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=3)
    document_id, _ = interrupt_amendment(source, {})
    source.run_command("backup", tmp_path)
    target.run_command("restore", tmp_path)
    assert "write or delete it again" in read_document(target, document_id).expect_error(503)
    assert (
        write_documents(
            target, {"id": document_id, "delete": True}, make_document(document_id, make_clauses(2))
        )["errors"]
        == []
    )
    assert len(read_document(target, document_id).expect_json()["passages"]) == 2
