"""After an interrupted update or delete by filter, only a document that it has changed in part is unreadable."""

import contextlib
import http.client
import json
import select
import time
import uuid
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from support.client import encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.waiting import wait_until

UPDATE_FIELDS = {"set": {"client": "acme"}}


def interrupt_change(cluster, path, **fields):
    """The change finishes one document of its group, changes a part of the next, and does not reach the last."""

    def try_interruption():
        prefix = uuid.uuid4().hex
        ids = {name: f"{prefix}-{index}" for index, name in enumerate(["finished", "partial", "unreached"])}
        lines = [
            make_document(document_id, make_clauses(3000 if name == "partial" else 4), client=prefix)
            for name, document_id in ids.items()
        ]
        write_documents(cluster, *lines)
        body = json.dumps({"filter": {"client": prefix}, **fields}).encode()
        request = ("POST", path, body, {"Idempotency-Key": prefix})

        def count_remaining(name):
            return cluster.client.count_passages({"document": ids[name], "client": prefix})

        with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
            connection.request(*request)
            wait_until(lambda: not count_remaining("finished"), "the change has begun", interval_s=0)
        # A refused line waits for the group's lock.
        assert write_documents(cluster, make_document(ids["partial"], ["Text."], document="other"))["errors"]
        if count_remaining("unreached") == 4 and count_remaining("partial") > 1:
            return SimpleNamespace(**ids, prefix=prefix, request=request)
        write_documents(cluster, *({"id": document_id, "delete": True} for document_id in ids.values()))
        return None

    return wait_until(try_interruption, "a change is interrupted")


def has_document_lock(cluster):
    return bool(cluster.client.send_request("GET", "/v1/export/state").expect_json()["locked_id_hashes"])


def interrupt_request(cluster, request, condition):
    """Close the request's connection once condition() holds or the reply has arrived."""
    wait_until(lambda: not has_document_lock(cluster), "the earlier requests have ended")
    with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
        connection.request(*request)
        wait_until(
            lambda: condition() or select.select([connection.sock], [], [], 0)[0],
            "the request has begun",
            interval_s=0,
        )
    wait_until(lambda: not has_document_lock(cluster), "the request has ended")


def get_read_status(cluster, document_id):
    return cluster.client.send_request("GET", f"/v1/document?id={document_id}&limit=1").status


def list_marks(cluster):
    return cluster.client.send_request("GET", "/v1/export/state").expect_json()["unfinished_id_digests"]


def update_document(cluster, document_id, **values):
    body = {"filter": {"document": document_id}, "set": values}
    cluster.client.send_request("POST", "/v1/update", body).expect_json()


@pytest.mark.parametrize(("path", "fields"), [("/v1/delete", {}), ("/v1/update", UPDATE_FIELDS)])
def test_completed_repetition_leaves_no_mark(start_cluster, path, fields):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, path, **fields)
    assert len(list_marks(cluster)) == 3
    cluster.client.send_request(*change.request).expect_json()
    assert list_marks(cluster) == []


def test_later_writes_do_not_look_like_the_remains_of_an_abandoned_delete(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/delete")
    cluster.client.put_passage(f"{change.finished}#0", "Later.")
    cluster.client.delete_passage(f"{change.unreached}#1")
    update_document(cluster, change.partial, state="signed")
    statuses = [
        get_read_status(cluster, each) for each in (change.finished, change.partial, change.unreached)
    ]
    assert statuses == [200, 503, 200]


def test_partly_updated_document_is_unreadable_until_its_passages_agree(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    cluster.client.put_passage(f"{change.finished}#0", "Later.", {"client": "globex"})
    cluster.client.put_passage(f"{change.unreached}#0", "Later.", {"client": change.prefix})
    statuses = [
        get_read_status(cluster, each) for each in (change.finished, change.partial, change.unreached)
    ]
    assert statuses == [200, 503, 200]
    update_document(cluster, change.partial, state="signed")
    assert get_read_status(cluster, change.partial) == 503
    update_document(cluster, change.partial, client="acme")
    assert get_read_status(cluster, change.partial) == 200


@pytest.mark.parametrize(("path", "fields"), [("/v1/delete", {}), ("/v1/update", UPDATE_FIELDS)])
def test_backup_marks_a_partly_changed_document(start_cluster, tmp_path, path, fields):
    source, target = start_cluster(shards=2), start_cluster(shards=3)
    change = interrupt_change(source, path, **fields)
    source.run_command("backup", tmp_path)
    target.run_command("restore", tmp_path)
    assert [get_read_status(target, each) for each in (change.partial, change.unreached)] == [503, 200]
    target.client.send_request(*change.request).expect_json()
    check_document(target, change.partial, make_clauses(3000) if fields else [], client="acme")
    assert list_marks(target) == []


def test_restored_mark_ignores_the_single_deletes_of_the_target(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=16)  # Each shard lists 256 deletes.
    change = interrupt_change(source, "/v1/delete")
    source.run_command("backup", tmp_path)
    # A backup has such lines too, if the delete begins after it has saved those passages.
    target.client.load_passages(
        [{"id": f"{change.partial}#{index}", "delete": True} for index in range(3000)]
    )
    target.run_command("restore", tmp_path)
    assert get_read_status(target, change.partial) == 503
    write_documents(target, make_document(change.partial, make_clauses(2)))
    assert get_read_status(target, change.partial) == 200


def test_second_interrupted_delete_leaves_a_restored_remainder_unreadable(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    send_request = cluster.client.send_request
    change = interrupt_change(cluster, "/v1/delete")
    cluster.run_command("backup", tmp_path)
    (row,) = json.loads((tmp_path / "manifest.json").read_text())["unfinished_documents"]
    # The lines of a backup that has saved the passages before the delete began.
    ids = [f"{change.partial}#{index}" for index in range(3000)]
    puts = [{"id": each, "text": "Text.", "metadata": {"client": change.prefix}} for each in ids]
    deletes = [{"id": each, "delete": True} for each in ids[-400:]]  # Each shard lists 256 deletes.
    for attempt_id in range(1, 4):
        send_request(*change.request[:3]).expect_json()
        send_request("POST", f"/v1/restore/begin?backup=1&attempt={attempt_id}").expect_json()
        headers = {"Driftless-Restore-Attempt": str(attempt_id)}
        for lines in (puts, deletes):
            assert not send_request("POST", "/v1/bulk", encode_json_lines(lines), headers).expect_json()[
                "errors"
            ]
        send_request("POST", f"/v1/restore/finish?attempt={attempt_id}", row.encode()).expect_json()
        # The delete marks both documents, and begins with this one. The assertion holds for any timing.
        write_documents(cluster, make_document(change.finished, make_clauses(1400), client=change.prefix))
        interrupt_request(cluster, change.request[:3], lambda: len(list_marks(cluster)) == 2)
        remaining_count = cluster.client.count_passages({"document": change.partial})
        assert get_read_status(cluster, change.partial) == (503 if remaining_count else 404)


@pytest.mark.parametrize("names_document", [False, True])
@pytest.mark.parametrize(("path", "fields"), [("/v1/delete", {}), ("/v1/update", {"set": {"wall": "a"}})])
def test_change_of_one_part_of_a_partly_updated_document_is_refused(
    start_cluster, path, fields, names_document
):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    document_filter = {"document": change.partial} if names_document else {}
    for client in (change.prefix, "acme"):
        body = {"filter": document_filter | {"client": client}, **fields}
        cluster.client.send_request("POST", path, body).expect_error(409)
    # Without its key, the repetition is another change of one part, but it makes the passages agree.
    cluster.client.send_request(*change.request[:3]).expect_json()
    check_document(cluster, change.partial, make_clauses(3000), client="acme")
    cluster.client.send_request("POST", path, body).expect_json()
    check_document(cluster, change.partial, make_clauses(3000) if fields else [], client="acme", wall="a")


def create_walled_key(cluster):
    """Return the headers of a write key that cannot see client=acme."""
    headers = {}
    for key in ({"role": "admin"}, {"role": "write", "deny": {"client": "acme"}}):
        reply = cluster.client.send_request("POST", "/v1/keys", key | {"name": key["role"]}, headers)
        headers = {"Authorization": f"Bearer {reply.expect_json()['secret']}"}
    return headers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A mark also covers the hidden passages")
def test_walled_read_ignores_the_hidden_part_of_an_update(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    path = f"/v1/document?id={change.partial}&limit=1"
    assert cluster.client.send_request("GET", path, None, create_walled_key(cluster)).status == 200


def test_refusal_of_a_walled_key_does_not_depend_on_hidden_values(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", set={"client": "acme", "deal": "merger"})
    headers = create_walled_key(cluster)
    for deal in ("lease", "merger"):
        body = {"filter": {"document": change.partial}, "set": {"deal": deal}}
        cluster.client.send_request("POST", "/v1/update", body, headers).expect_error(409)


def test_advice_of_a_refusal_completes_the_document(start_cluster):
    cluster = start_cluster(shards=2)
    values = {"client": "acme", "reviewer": "ann"}
    change = interrupt_change(cluster, "/v1/update", set=values)
    update_document(cluster, change.partial, reviewer="bob")
    message = cluster.client.send_request(*change.request[:3]).expect_error(409)
    assert "a new request whose filter has only this document's ID" in message
    update_document(cluster, change.partial, **values)
    check_document(cluster, change.partial, make_clauses(3000), **values)


def test_refused_update_does_not_prevent_a_repetition(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    body = {"filter": {"client": "acme"}, "set": {"wall": "a"}}
    cluster.client.send_request("POST", "/v1/update", body).expect_error(409)
    assert cluster.client.send_request(*change.request).status == 200
    check_document(cluster, change.partial, make_clauses(3000), client="acme")


@pytest.mark.parametrize("is_finished", [False, True])
def test_repetition_that_visits_no_target_does_not_prevent_another(start_cluster, is_finished):
    cluster = start_cluster(shards=2)
    earlier = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    if is_finished:
        cluster.client.send_request(*earlier.request).expect_json()
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    assert cluster.client.send_request(*earlier.request).status == (200 if is_finished else 409)
    assert cluster.client.send_request(*change.request).status == 200
    check_document(cluster, change.partial, make_clauses(3000), client="acme")
    assert get_read_status(cluster, earlier.partial) == (200 if is_finished else 503)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A mark lacks the ID of its document")
def test_update_that_is_completed_with_a_new_key_leaves_no_mark(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    update_document(cluster, "absent", state="signed")
    cluster.client.send_request(*change.request).expect_error(409)
    cluster.client.send_request(*change.request[:3], {"Idempotency-Key": "new"}).expect_json()
    assert list_marks(cluster) == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A version does not show which request wrote it"
)
def test_put_of_the_updated_field_leaves_an_unreached_document_readable(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    cluster.client.put_passage(f"{change.unreached}#0", "Later.", {"client": "globex"})
    assert get_read_status(cluster, change.unreached) == 200


@pytest.mark.parametrize("target", ["document", "absent document", "passage", "absent passage"])
def test_update_that_writes_nothing_prevents_a_repetition(start_cluster, target):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    cluster.client.put_passage("note", "Text.", {"kind": "passage"})
    document_id = change.unreached if target == "document" else "absent"
    conditions = {"document": document_id} if "document" in target else {"kind": target}
    body = {"filter": conditions, "remove": ["unused"]}
    cluster.client.send_request("POST", "/v1/update", body).expect_json()
    cluster.client.send_request(*change.request).expect_error(409)


def test_update_that_fails_after_it_has_changed_a_passage_prevents_a_repetition(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    cluster.client.put_passage("0", "Text.", {"client": "acme"})
    body = {"filter": {"client": "acme"}, "set": {"wall": "a"}}
    cluster.client.send_request("POST", "/v1/update", body).expect_error(503)
    cluster.client.send_request(*change.request).expect_error(409)


def test_interrupted_update_of_other_documents_prevents_a_repetition(start_cluster):
    cluster = start_cluster(shards=2)
    write_documents(cluster, make_document("other", make_clauses(3000)))
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    body = json.dumps({"filter": {"document": "other"}, "set": {"run": 1}})
    with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
        connection.request("POST", "/v1/update", body)
        wait_until(lambda: cluster.client.count_passages({"run": 1}), "it has begun", interval_s=0)
    cluster.client.send_request(*change.request).expect_error(409)


def test_dry_run_reports_a_partly_updated_document(start_cluster):
    cluster = start_cluster(shards=2)
    interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)
    body = {"filter": {"client": "acme"}, "dry_run": True}
    assert cluster.client.send_request("POST", "/v1/delete", body).expect_json()["refusal"]


def test_dry_run_predicts_which_changes_of_a_partly_updated_document_are_refused(start_cluster):
    cluster = start_cluster(shards=2)
    change = interrupt_change(cluster, "/v1/update", **UPDATE_FIELDS)

    def get_refusal(path, body):
        return cluster.client.send_request("POST", path, body | {"dry_run": True}).expect_json()["refusal"]

    for conditions in ({"client": "acme"}, {"client": change.prefix, "document": change.partial}):
        body = {"filter": conditions, "set": {"wall": "a"}, "confirm": True}
        refusal = get_refusal("/v1/update", body)
        assert refusal == cluster.client.send_request("POST", "/v1/update", body).expect_error(409)
    for document_id in (change.finished, change.partial, change.unreached):
        assert get_refusal("/v1/delete", {"filter": {"document": document_id}}) is None
    assert get_refusal("/v1/update", {"filter": {"client": change.prefix}, **UPDATE_FIELDS}) is None
    cluster.client.send_request(*change.request).expect_json()


def test_dry_run_reports_no_refusal_during_an_update(start_cluster):
    cluster = start_cluster(shards=2)
    write_documents(cluster, make_document("lease", make_clauses(3000), client="globex"))
    update = json.dumps({"filter": {"client": "globex"}, **UPDATE_FIELDS})
    with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
        connection.request("POST", "/v1/update", update)
        wait_until(lambda: cluster.client.count_passages({"client": "acme"}), "it has begun", interval_s=0)
        body = {"filter": {"client": "acme"}, "dry_run": True}
        assert cluster.client.send_request("POST", "/v1/delete", body).expect_json()["refusal"] is None


def test_update_of_very_many_fields_has_small_marks(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    fields = UPDATE_FIELDS | {"remove": [f"field{index}" for index in range(5000)]}
    change = interrupt_change(cluster, "/v1/update", **fields)
    statuses = [
        get_read_status(cluster, each) for each in (change.finished, change.partial, change.unreached)
    ]
    assert statuses == [200, 503, 200]
    cluster.run_command("backup", tmp_path)
    (row,) = json.loads((tmp_path / "manifest.json").read_text())["unfinished_documents"]
    assert len(json.dumps(row)) < 1000
    cluster.client.send_request(*change.request).expect_json()
    assert list_marks(cluster) == []


def test_update_by_ids_locks_one_page_of_passages_at_a_time(start_cluster):
    cluster = start_cluster(shards=2)

    def try_interruption():
        run = uuid.uuid4().hex
        write_documents(cluster, *(make_document(name, make_clauses(3000)) for name in "abc"))
        body = json.dumps({"filter": {"document": list("abc")}, "set": {"run": run}})
        with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)) as connection:
            connection.request("POST", "/v1/update", body)
            wait_until(lambda: cluster.client.count_passages({"run": run}), "it has begun", interval_s=0)
        return list_marks(cluster)

    # The documents under one lock are marked together.
    assert len(wait_until(try_interruption, "an update is interrupted")) == 1


@pytest.mark.parametrize("values", [{"state": "draft"}, {"matter": 8}])
def test_update_during_a_repetition_does_not_split_a_document(start_cluster, values):
    cluster = start_cluster(shards=2)
    address = urlsplit(cluster.urls[0]).netloc
    body = json.dumps({"filter": {"matter": 7}, "set": {"state": "signed"}})

    def count_signed():
        return cluster.client.count_passages({"document": "z", "state": "signed"})

    def try_interruption():
        for name in "abcdefz":
            write_documents(cluster, make_document(name, make_clauses(3000), matter=7, state="draft"))
        request = ("POST", "/v1/update", body, {"Idempotency-Key": uuid.uuid4().hex})
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request(*request)
            wait_until(count_signed, "the update has reached the last document", interval_s=0)
        # A refused line waits for the group's lock.
        assert write_documents(cluster, make_document("z", ["Text."], document="other"))["errors"]
        return request if count_signed() < 3000 else None

    request = wait_until(try_interruption, "an update is interrupted")
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request(*request)
        time.sleep(0.03)  # The repetition reads the finished documents. The assertions hold for any delay.
        update_document(cluster, "z", **values)
        status = connection.getresponse().status
    assert status in (200, 409, 503)
    if "state" in values:
        check_document(cluster, "z", make_clauses(3000), matter=7, state="draft")
    elif count_signed() < 3000:
        assert status != 200 and get_read_status(cluster, "z") == 503


@pytest.mark.parametrize(
    "attempt_count",
    [
        1,
        pytest.param(
            2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="The progress has another lock owner"
            ),
        ),
    ],
)
def test_interrupted_amendment_leaves_an_unreached_document_readable(start_cluster, attempt_count):
    cluster = start_cluster(shards=2)

    def has_sent_barriers():
        # A write takes as long as the barriers that follow the grant of the lock.
        return has_document_lock(cluster) and cluster.client.put_passage("note", "Text.")

    def try_interruption():
        run = uuid.uuid4().hex
        write_documents(cluster, *(make_document(name, make_clauses(3000), run="old") for name in "az"))
        lines = [make_document(name, make_clauses(3000), run=run) for name in "az"]
        request = ("POST", "/v1/documents", encode_json_lines(lines), {"Idempotency-Key": run})
        if attempt_count == 2:
            interrupt_request(cluster, request, has_sent_barriers)
        if list_marks(cluster):
            return None
        interrupt_request(cluster, request, lambda: list_marks(cluster))
        if cluster.client.count_passages({"document": "z", "run": run}):
            return None
        return get_read_status(cluster, "z")

    assert [wait_until(try_interruption, "an amendment is interrupted") for _ in range(3)] == [200] * 3
