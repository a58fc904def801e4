"""Document writes and deletes by filter are ordered after failed writes, and across pauses and failovers."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.documents import check_document, make_clauses, make_document, write_documents
from support.waiting import wait_until

# About 2 MB of text and 40 MB of metadata, which the gateway writes in several steps.
LONG_CLAUSES = make_clauses(10_000, "Vendor")
LONG_DOCUMENT = make_document("lease", LONG_CLAUSES, note="x" * 4000)


def find_replica_node(cluster, shard_index, is_primary):
    replicas = cluster.client.get_cluster_state()["shards"][shard_index]["replicas"]
    return next(replica["node"] for replica in replicas if replica["primary"] == is_primary)


@contextlib.contextmanager
def start_long_write(cluster):
    """Yield the future response of gateway 1, once it has written a passage."""
    with ThreadPoolExecutor() as executor:
        write = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/documents", LONG_DOCUMENT)
        wait_until(lambda: cluster.client.get_passage("lease#0"), "passage 0 is written", interval_s=0)
        yield write


@pytest.mark.parametrize(
    ("path", "body", "expected_ids"),
    [
        ("/v1/documents", {"id": "lease", "delete": True}, []),
        ("/v1/documents", {"id": "lease", "text": "Amended."}, ["lease#0"]),
        ("/v1/delete", {"filter": {"client": "acme"}, "confirm": True}, []),
    ],
    ids=["document_delete", "amendment", "filter_delete"],
)
def test_write_follows_an_abandoned_one_that_is_logged_but_not_committed(
    start_cluster, path, body, expected_ids
):
    cluster = start_cluster(shards=1)
    paused_names = [find_replica_node(cluster, 0, is_primary=False), *cluster.list_names("controller")]
    cluster.pause_processes(*paused_names)
    with pytest.raises(TimeoutError):
        Client(cluster.urls[0], timeout_s=0.5).put_passage(
            "lease#5", "Abandoned.", {"client": "acme", "document": "lease"}
        )
    with ThreadPoolExecutor() as executor:
        write = executor.submit(cluster.get_client(1).send_request, "POST", path, body)
        time.sleep(1)  # A write that did not wait for the abandoned one would be done by now.
        cluster.resume_processes(*paused_names)
        write.result().expect_json()
    cluster.client.put_passage("other", "This commits all earlier entries.")
    assert [passage["id"] for passage in cluster.client.list_passages()] == [*expected_ids, "other"]


def test_paused_gateway_loses_its_lock_and_writes_nothing_into_the_next_version(start_cluster):
    cluster = start_cluster()
    clauses = make_clauses(5)
    with start_long_write(cluster) as write:
        cluster.pause_processes("gateway-1")
        try:
            assert write_documents(cluster, make_document("lease", clauses, note="new"))["errors"] == []
        finally:
            cluster.resume_processes("gateway-1")
        assert write.result().status in (200, 503)
    check_document(cluster, "lease", clauses, note="new")


def test_document_write_survives_the_failover_of_the_lock_shard(start_cluster):
    cluster = start_cluster()
    primary_node = find_replica_node(cluster, 0, is_primary=True)
    with start_long_write(cluster) as write:
        cluster.kill_processes(primary_node)
        assert write.result().expect_json()["errors"] == []
    assert cluster.client.count_passages({"document": "lease"}) == len(LONG_CLAUSES)


@pytest.mark.parametrize("field", ["document", "note"])
def test_delete_by_filter_waits_for_an_amendment(start_cluster, field):
    cluster = start_cluster()
    with start_long_write(cluster) as write:
        value = cluster.client.get_passage("lease#0")["metadata"][field]
        cluster.client.send_request("POST", "/v1/delete", {"filter": {field: value}}).expect_json()
        assert write.result().expect_json()["errors"] == []
    assert cluster.client.count_passages() == 0


def test_delete_by_filter_spares_a_document_that_an_amendment_moves_out_of_it(start_cluster):
    cluster = start_cluster()
    write_documents(cluster, make_document("lease", LONG_CLAUSES[:-1], note="old"))
    cluster.client.delete_passage("lease#0")  # Its return shows that the amendment has started.
    with start_long_write(cluster) as write:
        response = cluster.client.send_request("POST", "/v1/delete", {"filter": {"note": "old"}})
        assert response.expect_json() == {"deleted_count": 0}
        assert write.result().expect_json()["errors"] == []
    assert cluster.client.count_passages() == len(LONG_CLAUSES)


@contextlib.contextmanager
def pause_during_update(cluster):
    """Yield the future response of gateway 1, which is paused after it has set state=first on a passage."""
    write_documents(cluster, make_document("a", LONG_CLAUSES, client="acme"), LONG_DOCUMENT)
    body = {"filter": {"document": {"exists": True}}, "set": {"state": "first"}}
    with ThreadPoolExecutor() as executor:
        update = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/update", body)
        wait_until(lambda: cluster.client.count_passages({"state": "first"}), "an update", interval_s=0)
        cluster.pause_processes("gateway-1")
        try:
            yield update
        finally:
            cluster.resume_processes("gateway-1")


def test_update_does_not_lock_other_documents(start_cluster):
    cluster = start_cluster()
    with pause_during_update(cluster) as update:
        # A write that waited for the paused gateway would revoke its lock, and so fail the update.
        assert write_documents(cluster, make_document("0", make_clauses(3)))["errors"] == []
    assert update.result().expect_json() == {"updated_count": 2 * len(LONG_CLAUSES)}


def test_paused_update_writes_nothing_after_the_next_one(start_cluster):
    cluster = start_cluster()
    with pause_during_update(cluster) as update:
        body = {"filter": {"document": {"exists": True}}, "set": {"state": "second"}}
        cluster.client.send_request("POST", "/v1/update", body).expect_json()
    assert update.result().status in (200, 503)
    assert cluster.client.count_passages({"state": "second"}) == 2 * len(LONG_CLAUSES)


@pytest.mark.parametrize(
    ("is_stored", "index"),
    [(False, len(LONG_CLAUSES) - 1), (True, len(LONG_CLAUSES) - 1), (True, len(LONG_CLAUSES))],
    ids=["new_passage", "stored_passage", "removed_passage"],
)
@pytest.mark.parametrize("metadata", [{}, {"client": "acme"}], ids=["text_edit", "wall"])
def test_amendment_drops_no_field_that_a_concurrent_put_adds(start_cluster, is_stored, index, metadata):
    cluster = start_cluster()
    last_id = f"lease#{index}"
    if is_stored:
        cluster.client.put_passage(last_id, "Stored.", {"document": "lease"})
    with start_long_write(cluster) as write:
        cluster.client.put_passage(last_id, "Edited.", metadata)
        status = write.result().status
    assert status in ((200, 503) if metadata else (200,))
    assert cluster.client.count_passages({"client": "acme"}) == len(metadata)
    cluster.client.send_request("GET", "/v1/document?id=lease&limit=1").expect_json()
    assert cluster.client.count_passages(contains=["Vendor"]) >= len(LONG_CLAUSES) - 1
    if status == 503:
        assert [error["status"] for error in write_documents(cluster, LONG_DOCUMENT)["errors"]] == [409]
        write_documents(cluster, LONG_DOCUMENT | metadata)
        assert cluster.client.count_passages(metadata) == len(LONG_CLAUSES)


def test_amendment_restores_no_field_that_a_concurrent_put_removes(start_cluster):
    cluster = start_cluster()
    last_id = f"lease#{len(LONG_CLAUSES) - 1}"
    cluster.client.put_passage(last_id, "Stored.", {"document": "lease", "office": "paris"})
    with start_long_write(cluster):
        cluster.client.put_passage(last_id, "Edited.", {"document": "lease"})
    assert "office" not in cluster.client.get_passage(last_id)["metadata"]


def test_many_concurrent_amendments_all_succeed_and_leave_one_version(start_cluster):
    cluster = start_cluster()
    versions = [make_clauses(20 + 7 * index, f"Party{index}") for index in range(8)]

    def write_version(index):
        with contextlib.closing(Client(cluster.urls[index % 2])) as client:
            document = make_document("lease", versions[index], draft=index)
            return client.send_request("POST", "/v1/documents", document).expect_json()["errors"]

    with ThreadPoolExecutor(len(versions)) as executor:
        assert not any(list(executor.map(write_version, range(len(versions)))))
    draft = cluster.client.get_passage("lease#0")["metadata"]["draft"]
    check_document(cluster, "lease", versions[draft], draft=draft)
