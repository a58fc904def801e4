"""Stores a cluster and a backup of release 0.2.0, for test_migration.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_migration_archive.py ARCHIVE

One node lacks the last log entries, and an amendment is unfinished. The copies of the model are emptied.
"""

import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from migration_checks import list_hits, store_contents
from support.client import Client, encode_json_lines
from support.cluster import Cluster
from support.documents import make_clauses, make_document
from support.format1_model import write_format1_model
from support.waiting import wait_until
from write_archive import pack_directory

BASE_PORT = 10100
SHARD_COUNT = 4
LAGGING_NODE = "node-2"
MIXED_CLAUSE_COUNT = 1500
KEYED_LINES = [{"id": f"keyed#{index}", "text": "Sent with a key."} for index in range(8)]


def connect(cluster, secret, gateway_index=0):
    return Client(cluster.urls[gateway_index], headers={"Authorization": f"Bearer {secret}"})


def send_documents(client, *lines):
    return client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()


def write_while_a_node_is_down(admin, walled):
    """Log locks, fencing tokens, filters and conditions, some of which skip their mutations."""
    for name, party in (("lease", "Landlord"), ("loan", "Lender"), ("expired", "Seller")):
        assert (
            send_documents(admin, make_document(name, make_clauses(12, party), matter=name))["errors"] == []
        )
    assert (
        send_documents(admin, make_document("lease", make_clauses(9, "Tenant"), matter="lease"))["errors"]
        == []
    )
    update = {"filter": {"document": "loan"}, "set": {"state": "signed"}}
    assert admin.send_request("POST", "/v1/update", update).expect_json()["updated_count"] == 12
    admin.send_request("POST", "/v1/delete", {"filter": {"document": "expired"}}).expect_json()
    admin.load_passages(
        [
            {"id": f"memo-{each}", "text": "A memo.", "metadata": {"matter": each}}
            for each in ("loan", "lease")
        ]
    )
    walled.send_bulk([{"id": each, "delete": True} for each in ("memo-loan", "memo-lease")]).expect_json()
    assert admin.get_passage("memo-loan") and not admin.get_passage("memo-lease")
    admin.send_request("PUT", "/v1/passages/memo-loan", {"text": "Reloaded without its wall."}).expect_error(
        409
    )
    admin.send_request("PUT", "/v1/passages/memo-loan", {"text": "Stale."}, {"If-Match": '"1"'}).expect_error(
        412
    )
    assert admin.send_bulk(KEYED_LINES, {"Idempotency-Key": "first"}).expect_json()["errors"] == []


def interrupt_amendment(cluster, secret):
    """The note makes the gateway write the amendment in several steps. It is killed after the first."""
    writer, reader = connect(cluster, secret, 1), connect(cluster, secret)
    send_documents(writer, make_document("mixed", make_clauses(MIXED_CLAUSE_COUNT, "Seller"), matter="mixed"))
    amendment = make_document("mixed", make_clauses(MIXED_CLAUSE_COUNT, "Vendor"), note="x" * 10_000)
    with ThreadPoolExecutor() as executor:
        executor.submit(writer.send_request, "POST", "/v1/documents", amendment)
        wait_until(lambda: "Vendor" in reader.get_passage("mixed#0")["text"], "it has begun", interval_s=0)
        cluster.kill_processes("gateway-1")
    reader.send_request("GET", "/v1/document?id=mixed").expect_error(503)
    assert all(
        reader.count_passages({"document": "mixed"}, contains=[party]) for party in ("Seller", "Vendor")
    )


def write_cluster(cluster, backup_directory):
    stored = store_contents(cluster.client, 3000)
    secrets = {"admin": cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()}
    wall = ["--deny", "matter=loan", "--deny", "client=vandelay", "--api-key", secrets["admin"]]
    secrets["walled"] = cluster.run_command("key", "create", "ann", "--role", "write", *wall).stdout.strip()
    admin, walled = (connect(cluster, secrets[name]) for name in ("admin", "walled"))
    cluster.kill_processes(LAGGING_NODE)
    write_while_a_node_is_down(admin, walled)
    interrupt_amendment(cluster, secrets["admin"])
    cluster.run_command("backup", backup_directory, "--api-key", secrets["admin"])
    stored["hits"] = {query: list_hits(admin.search(query)) for query in stored["hits"]}
    other_passages = admin.list_passages({"client": {"exists": False}})
    return {
        "stored": stored,
        "secrets": secrets,
        "other_passages": {each["id"]: [each["text"], each["metadata"]] for each in other_passages},
        "walled_count": walled.count_passages({}),
    }


def write_archive(archive_path, directory, model_path):
    options = {"shards": SHARD_COUNT, "etcd_members": 1, "node_threads": 2}
    with Cluster(
        directory / "cluster", BASE_PORT, model=write_format1_model(model_path), **options
    ) as cluster:
        (directory / "expected.json").write_text(json.dumps(write_cluster(cluster, directory / "backup")))
        cluster.kill_processes("node-0")
    pack_directory(directory, archive_path, [*directory.rglob("*.model"), directory / "backup/model.bin"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory, tempfile.TemporaryDirectory() as input_directory:
        write_archive(sys.argv[1], Path(output_directory), Path(input_directory) / "model")
