"""The writes of a document have one order, and no read sees a part of one, also across pauses and failovers."""

import collections
import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import CONNECTION_ERRORS, Client
from support.documents import check_document, make_clauses, make_document, write_documents
from support.oracle import compute_shard
from support.waiting import wait_until

# The size of a version follows from its metadata.
VERSION_SIZES = {"Vendor": 40, "Seller": 25, "Lessor": 90}
# About 2 MB of text and 40 MB of metadata.
LONG_CLAUSES = make_clauses(10_000, "Vendor")
LONG_DOCUMENT = make_document("lease", LONG_CLAUSES, note="x" * 4000)


def find_replica_node(cluster, shard_index, is_primary):
    replicas = cluster.client.get_cluster_state()["shards"][shard_index]["replicas"]
    return next(replica["node"] for replica in replicas if replica["primary"] == is_primary)


def send_after_uncommitted_put(cluster, passage, path, body):
    """Return the reply of a request that reads its shard while a put is logged, but not committed."""
    paused_names = [find_replica_node(cluster, 0, is_primary=False), *cluster.list_names("controller")]
    cluster.pause_processes(*paused_names)
    with pytest.raises(TimeoutError):
        Client(cluster.urls[0], timeout_s=0.5).put_passage(*passage)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(cluster.get_client(1).send_request, "POST", path, body)
        time.sleep(1)  # A write that did not wait for the abandoned one would be done by now.
        cluster.resume_processes(*paused_names)
        return write.result().expect_json()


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
    cluster.client.declare_field("client")
    send_after_uncommitted_put(
        cluster, ("lease#5", "Abandoned.", {"client": "acme", "document": "lease"}), path, body
    )
    cluster.client.put_passage("other", "This commits all earlier entries.")
    passages = cluster.client.list_passages()
    assert [passage["id"] for passage in passages] == [*expected_ids, "other"]
    assert all(passage["metadata"]["client"] == "acme" for passage in passages[:-1])


@pytest.mark.parametrize(
    ("stored", "edited", "index"),
    [({}, {"client": "acme"}, 1), ({}, {"client": "acme"}, 7), ({"client": "acme"}, {}, 1)],
    ids=["added_field", "added_passage", "removed_field"],
)
def test_amendment_undoes_no_field_of_a_put_between_its_read_and_its_entry(
    start_cluster, stored, edited, index
):
    cluster = start_cluster(shards=1)
    write_documents(cluster, make_document("lease", make_clauses(3), **stored))
    passage = (f"lease#{index}", "Edited.", edited | {"document": "lease"})
    reply = send_after_uncommitted_put(
        cluster, passage, "/v1/documents", make_document("lease", ["Amended."])
    )
    assert [error["status"] for error in reply["errors"]] == [409]
    assert cluster.client.get_passage(passage[0])["metadata"] == passage[2]
    assert cluster.client.count_passages(contains=["Amended"]) == 0


def test_concurrent_amendments_all_succeed_and_each_keeps_the_fields_of_the_others(start_cluster):
    cluster = start_cluster()
    versions = [make_clauses(20 + 7 * index, f"Party{index}") for index in range(8)]

    def write_version(index):
        with contextlib.closing(Client(cluster.urls[index % 2])) as client:
            document = make_document("lease", versions[index], draft=index, **{f"reviewer{index}": True})
            return client.send_request("POST", "/v1/documents", document).expect_json()["errors"]

    with ThreadPoolExecutor(len(versions)) as executor:
        assert not any(list(executor.map(write_version, range(len(versions)))))
    draft = cluster.client.get_passage("lease#0")["metadata"]["draft"]
    reviewers = {f"reviewer{index}": True for index in range(len(versions))}
    check_document(cluster, "lease", versions[draft], draft=draft, **reviewers)


@pytest.mark.parametrize(
    ("search_filter", "expected_outcomes"),
    [({"document": "lease"}, [(25, 0), (40, 25)]), ({"note": "old"}, [(0, 25), (40, 25)])],
    ids=["still_matches", "moved_out"],
)
def test_delete_by_filter_and_an_uncommitted_amendment_have_one_order(
    start_cluster, search_filter, expected_outcomes
):
    cluster = start_cluster(shards=1)
    write_documents(cluster, make_document("lease", make_clauses(40), note="old"))
    paused_names = [find_replica_node(cluster, 0, is_primary=False), *cluster.list_names("controller")]
    cluster.pause_processes(*paused_names)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(
            write_documents, cluster, make_document("lease", make_clauses(25), note="new")
        )
        time.sleep(0.5)
        body = {"filter": search_filter, "confirm": True}
        delete = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/delete", body)
        time.sleep(0.5)
        cluster.resume_processes(*paused_names)
    assert write.result()["errors"] == []
    passage_count = cluster.client.count_passages()
    assert (delete.result().expect_json()["deleted_count"], passage_count) in expected_outcomes
    check_document(cluster, "lease", make_clauses(passage_count), note="new")


def test_long_write_succeeds_although_its_primary_is_killed_before_the_commit(start_cluster):
    cluster = start_cluster(shards=1)
    write_documents(cluster, make_document("lease", make_clauses(5)))
    primary_node = find_replica_node(cluster, 0, is_primary=True)
    paused_names = [find_replica_node(cluster, 0, is_primary=False), *cluster.list_names("controller")]
    database = cluster.get_data_directory(primary_node) / "database"

    def get_log_bytes():
        return sum(path.stat().st_size for path in database.glob("*.log"))

    min_log_bytes = get_log_bytes() + 50_000
    cluster.pause_processes(*paused_names)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(write_documents, cluster, LONG_DOCUMENT)
        wait_until(lambda: write.done() or get_log_bytes() > min_log_bytes, "the primary logs the write")
        assert not write.done()
        cluster.kill_processes(primary_node)
        cluster.resume_processes(*paused_names)
    assert write.result()["errors"] == []
    check_document(cluster, "lease", LONG_CLAUSES, note="x" * 4000)


def test_paused_gateway_blocks_no_write_and_its_update_undoes_no_later_one(start_cluster):
    cluster = start_cluster(shards=1)
    write_documents(cluster, make_document("a", LONG_CLAUSES, client="acme"), LONG_DOCUMENT)
    cluster.client.declare_field("state")
    body = {"filter": {"document": {"exists": True}}, "set": {"state": "first"}}
    with ThreadPoolExecutor() as executor:
        update = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/update", body)
        wait_until(lambda: cluster.client.count_passages({"state": "first"}), "an update", interval_s=0)
        cluster.pause_processes("gateway-1")
        try:
            assert write_documents(cluster, make_document("0", make_clauses(3)))["errors"] == []
            cluster.client.send_request(
                "POST", "/v1/update", body | {"set": {"state": "second"}}
            ).expect_json()
        finally:
            cluster.resume_processes("gateway-1")
    assert update.result().status in (200, 503)
    assert cluster.client.count_passages({"state": "second"}) == 2 * len(LONG_CLAUSES) + 3


def count_parties(passages):
    assert all(passage["metadata"]["party"] in passage["text"] for passage in passages)
    return collections.Counter(passage["metadata"]["party"] for passage in passages)


def count_hit_parties(answer):
    return None if answer["partial"] else count_parties(answer["hits"])


def count_group_parties(reply):
    return {group["value"]: group["count"] for group in reply["groups"]}


# Each request, and a function that returns the number of passages by party in its reply.
READS = {
    "search": (("POST", "/v1/search", {"query": "report on lot", "k": 200}), count_hit_parties),
    "phrase search": (
        ("POST", "/v1/search", {"query": "duty", "k": 200, "contains": ["shall deliver"]}),
        count_hit_parties,
    ),
    "count": (("POST", "/v1/count", {"group_by": "party"}), count_group_parties),
    "phrase count": (
        ("POST", "/v1/count", {"group_by": "party", "contains": ["shall deliver"]}),
        count_group_parties,
    ),
    "list": (("POST", "/v1/list", {"limit": 100}), lambda page: count_parties(page["passages"])),
    "read": (("GET", "/v1/document?id=lease"), lambda page: count_parties(page["passages"])),
}


def test_no_read_sees_a_part_of_an_amendment_whatever_fails(start_cluster):
    cluster = start_cluster(shards=8)
    documents = [
        make_document("lease", make_clauses(size, party), party=party)
        for party, size in VERSION_SIZES.items()
    ]
    write_documents(cluster, documents[0])
    shard_index = cluster.client.get_passage("lease#0")["shard"]
    stop_event, counts = threading.Event(), collections.Counter()

    def send_requests(url, requests, record_reply):
        with contextlib.closing(Client(url)) as client:
            for request in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.cycle(requests)):
                with contextlib.suppress(*CONNECTION_ERRORS):
                    if (response := client.send_request(*request)).status not in (429, 503):
                        record_reply(response.expect_json())
                        continue
                time.sleep(0.05)

    def check_read(name, reply):
        if (parties := READS[name][1](reply)) is not None:
            assert parties in [{party: size} for party, size in VERSION_SIZES.items()], name
            counts[name] += 1

    def count_write(reply):
        counts["write"] += reply["acknowledged"]

    def wait_for_progress():
        initial_counts = counts.copy()
        wait_until(
            lambda: (
                any(task.done() for task in tasks)
                or all(counts[name] >= initial_counts[name] + 20 for name in [*READS, "write"])
            ),
            "all kinds of requests succeed",
        )

    with ThreadPoolExecutor(len(READS) + 1) as executor:
        writes = [("POST", "/v1/documents", document) for document in documents]
        tasks = [executor.submit(send_requests, cluster.urls[0], writes, count_write)] + [
            executor.submit(
                send_requests, cluster.urls[1], [request], lambda reply, name=name: check_read(name, reply)
            )
            for name, (request, _) in READS.items()
        ]
        try:
            wait_for_progress()
            for name in (find_replica_node(cluster, shard_index, is_primary=True), "gateway-0"):
                cluster.kill_processes(name)
                time.sleep(0.5)  # The reads see what the interrupted write has left.
                cluster.start_processes(name)
                wait_for_progress()
        finally:
            stop_event.set()
    for task in tasks:
        task.result()


def test_retried_line_with_alternative_ids_changes_only_one_document(start_cluster):
    """The first attempt creates the last ID, and is still uncommitted when another client creates the first."""
    cluster = start_cluster(shards=2, nodes=6, node_threads=1)
    first_id, last_id = (
        next(
            name
            for name in map("lease-{}".format, itertools.count())
            if compute_shard(f"{name}#0", 2) == shard
        )
        for shard in (0, 1)
    )
    request = (
        "POST",
        "/v1/documents",
        {"id": [first_id, last_id], "text": "Retried."},
        {"Idempotency-Key": "once"},
    )
    paused_names = [find_replica_node(cluster, 1, is_primary=False), *cluster.list_names("controller")]
    cluster.pause_processes(*paused_names)
    with pytest.raises(TimeoutError):
        Client(cluster.urls[0], timeout_s=0.5).send_request(*request)
    write_documents(cluster, {"id": first_id, "text": "Unrelated."})
    with ThreadPoolExecutor() as executor:
        retry = executor.submit(cluster.get_client(1).send_request, *request)
        time.sleep(1)  # A retry that did not wait for the first attempt would be done by now.
        cluster.resume_processes(*paused_names)
        assert retry.result().expect_json()["errors"] == []
    cluster.client.delete_passage(f"{last_id}#1")  # This commits all earlier entries.
    assert {passage["id"]: passage["text"] for passage in cluster.client.list_passages()} == {
        f"{first_id}#0": "Unrelated.",
        f"{last_id}#0": "Retried.",
    }
