"""Faults that are arranged inside the narrow windows of a change by filter, an export and a second scan."""

import contextlib
import itertools
import json
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from audit.node_files import list_files, read_decoded_parts
from support.client import CONNECTION_ERRORS, Client
from support.documents import make_clauses, make_document, write_documents
from support.oracle import compute_shard
from support.waiting import wait_until

DOCUMENT_IDS = [f"lease-{index}" for index in range(40)]
PASSAGE_COUNT = 250
# A node purges a superseded version after two of its periods of 10 s.
PURGE_DELAY_S = 22


def load_documents(cluster, party="Supplier", **metadata):
    clauses = make_clauses(PASSAGE_COUNT, party)
    reply = write_documents(cluster, *(make_document(name, clauses, **metadata) for name in DOCUMENT_IDS))
    assert reply["errors"] == []


def list_replica_nodes(cluster):
    """Return the nodes of shard 0, the primary first."""
    replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
    return [replica["node"] for replica in sorted(replicas, key=lambda replica: not replica["primary"])]


def replace_disk(cluster, name):
    cluster.kill_processes(name)
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_processes(name)


def send_until_answered(url, path, body, headers=None):
    def try_request():
        with contextlib.closing(Client(url)) as client, contextlib.suppress(*CONNECTION_ERRORS):
            response = client.send_request("POST", path, body, headers)
            return response.status not in (429, 503) and response
        return None

    return wait_until(try_request, f"{path} is answered")


def test_changes_continue_on_replicas_that_copied_the_shard_in_their_middle(start_cluster):
    """Several changes run at all times, while each disk is replaced, the primary's last."""
    cluster = start_cluster(shards=1, node_argument=["--max-log-mib=1"])
    fields = ["first", "second", "third"]
    load_documents(cluster, matter=7, **dict.fromkeys(fields, 0))
    stop_event, url = threading.Event(), cluster.urls[0]

    def increment_field(field):
        """Each update matches only if the previous one has changed every passage exactly once."""
        value = 0
        while not stop_event.is_set():
            body = {"filter": {field: value}, "set": {field: value + 1}}
            reply = send_until_answered(url, "/v1/update", body, {"Idempotency-Key": f"{field}-{value}"})
            assert reply.expect_json() == {"updated_count": len(DOCUMENT_IDS) * PASSAGE_COUNT}
            value += 1
        return value

    def check_counts():
        for value in itertools.takewhile(lambda _: not stop_event.wait(0.05), itertools.cycle([0, 1])):
            body = {"distinct": fields[value], "group_by": "document"}
            groups = send_until_answered(url, "/v1/count", body).expect_json()["groups"]
            assert [group["count"] for group in groups] == [1] * len(DOCUMENT_IDS)

    with ThreadPoolExecutor(len(fields) + 1) as executor:
        values = executor.map(increment_field, fields)
        reader = executor.submit(check_counts)
        try:
            for name in reversed(list_replica_nodes(cluster)):
                replace_disk(cluster, name)
                cluster.wait_until_verified()
                assert "snapshot" in cluster.read_current_log(name)
        finally:
            stop_event.set()
        reader.result()
        expected_metadata = {"matter": 7, **dict(zip(fields, values, strict=True))}
    clauses = make_clauses(PASSAGE_COUNT)
    assert {each["id"]: (each["text"], each["metadata"]) for each in cluster.client.list_passages()} == {
        f"{name}#{index}": (text, expected_metadata | {"document": name})
        for name in DOCUMENT_IDS
        for index, text in enumerate(clauses)
    }


def test_pinned_export_outlasts_the_purge_and_the_erasure_of_its_passages(start_cluster):
    cluster = start_cluster(shards=1)
    client = cluster.client
    load_documents(cluster, matter=7, padding="x" * 1000)
    first_page = client.send_request("GET", "/v1/export/passages?shard=0&snapshot=new")
    path = f"/v1/export/passages?shard=0&snapshot={first_page.headers['Driftless-Snapshot']}&after="
    load_documents(cluster, "Vendor", matter=8)
    client.send_request("POST", "/v1/delete", {"filter": {"matter": 8}}).expect_json()
    erasure_path = "/v1/erasures/" + client.send_request("POST", "/v1/erasures").expect_json()["id"]
    time.sleep(PURGE_DELAY_S)
    assert not client.send_request("GET", erasure_path).expect_json()["done"]
    pages = [first_page]
    while cursor := pages[-1].headers["Driftless-Next-Cursor"]:
        pages.append(client.send_request("GET", path + cursor))
        assert pages[-1].status == 200, pages[-1].body
    passages = [json.loads(line) for page in pages for line in page.body.splitlines()]
    assert len(pages) > 2 and {passage["id"]: passage["text"] for passage in passages} == {
        f"{name}#{index}": text
        for name in DOCUMENT_IDS
        for index, text in enumerate(make_clauses(PASSAGE_COUNT))
    }
    wait_until(lambda: client.send_request("GET", erasure_path).expect_json()["done"], "the erasure is done")
    assert not any("corrupt" in cluster.read_log(name) for name in cluster.list_names("node"))


def count_second_scans(cluster):
    metrics = cluster.client.send_request("GET", "/metrics").body.decode()
    match = re.search(r"^driftless_search_repeated_scans_total (\S+)", metrics, re.MULTILINE)
    return float(match[1]) if match else 0


def test_second_scan_and_text_fetch_that_straddle_an_amendment_show_one_version(start_cluster):
    """One node has more documents among the best hits than the gateway expects, so each search scans twice."""
    shard_count, k, query = 8, 30, "The Supplier shall deliver the goods on time."
    cluster = start_cluster(shards=shard_count, nodes=shard_count, replicas=1, node_threads=1, insecure=True)
    names = (f"note-{index}" for index in itertools.count())
    note_ids = list(itertools.islice((name for name in names if compute_shard(name, shard_count) == 0), k))
    document_id = next(
        name
        for name in map("lease-{}".format, itertools.count())
        if compute_shard(f"{name}#0", shard_count) == 0
    )
    cluster.client.load_passages([{"id": name, "text": f"{query} It bears the risk."} for name in note_ids])
    cluster.client.load_passages(
        [{"id": f"other-{index}", "text": "Rent is due monthly."} for index in range(200)]
    )
    # The number of passages of each version that are better than the notes, and of those that are worse.
    sizes = [(12, 0), (0, 20), (3, 9), (8, 1)]
    stop_event = threading.Event()

    def amend_document():
        for revision in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            near_count, far_count = sizes[revision % len(sizes)]
            passages = [query] * near_count + ["Rent is due monthly."] * far_count
            line = {"id": document_id, "passages": passages, "metadata": {"revision": revision}}
            assert (
                cluster.get_client(1).send_request("POST", "/v1/documents", line).expect_json()["errors"]
                == []
            )

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(amend_document)
        try:
            seen_revisions = set()
            while len(seen_revisions) < 200 and not writer.done():
                hits = cluster.client.search(query, k=k, allow_partial=False)["hits"]
                revisions = {hit["metadata"]["revision"] for hit in hits if "#" in hit["id"]}
                assert len(revisions) <= 1
                near_count = sum(sizes[revision % len(sizes)][0] for revision in revisions)
                expected_ids = sorted(f"{document_id}#{index}" for index in range(near_count)) + sorted(
                    note_ids
                )
                assert [hit["id"] for hit in hits] == expected_ids[:k]
                seen_revisions |= revisions
        finally:
            stop_event.set()
        writer.result()
    assert count_second_scans(cluster) >= 200


def test_erasure_beside_running_changes_removes_ids_texts_metadata_and_filters(start_cluster):
    cluster = start_cluster(shards=1)
    url = cluster.urls[0]
    load_documents(cluster, matter=7, stage="secretstage", round=0)
    clauses = make_clauses(PASSAGE_COUNT, "Secretparty")
    write_documents(
        cluster,
        *(
            make_document(f"secretid-{index}", clauses, matter=7, client="secretclient")
            for index in range(30)
        ),
    )
    stop_event = threading.Event()

    def run_updates():
        for value in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            send_until_answered(
                url, "/v1/update", {"filter": {"matter": 7}, "set": {"round": value}}
            ).expect_json()

    def find_secrets():
        paths = [
            path
            for name in cluster.list_names("node")
            for path in list_files(cluster.get_data_directory(name))
        ]
        parts = (part for path in paths for part in read_decoded_parts(path))
        return {
            secret.lower()
            for part in parts
            for secret in re.findall(rb"(?i)secret(?:stage|party|id|client)", part)
        }

    cluster.pause_processes(*cluster.list_names("node"))
    assert len(find_secrets()) == 4
    cluster.resume_processes(*cluster.list_names("node"))
    with ThreadPoolExecutor() as executor:
        updates = executor.submit(run_updates)
        try:
            for path, body in [
                ("/v1/update", {"filter": {"stage": "secretstage"}, "set": {"stage": "signed"}}),
                ("/v1/delete", {"filter": {"document": "secretid-0"}}),
                ("/v1/delete", {"filter": {"client": "secretclient"}}),
            ]:
                send_until_answered(url, path, body).expect_json()
            cluster.run_command("erase", "--wait")
        finally:
            stop_event.set()
        updates.result()
    cluster.kill_processes(*cluster.list_names("node"))
    assert find_secrets() == set()
