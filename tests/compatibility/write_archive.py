"""Stores a cluster directory, a backup and the replies of a released binary, for test_released_data.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_archive.py ARCHIVE

The archive holds the fitted model once, as cluster/initial.model. Its other copies are emptied.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from support.binary import run_driftless
from support.client import Client
from support.cluster import Cluster
from support.corpus import generate_passages, make_multilingual_passages, make_queries, write_passages
from support.drift import wait_for_repair

BASE_PORT = 15800
METADATA_VALUES = ["Mu\u0308ller", "M\u00fcller", " Acme ", 7.0, "7", 2**53 + 1, 2**64 - 1, 0.1, 1e300, True, None,
    [1, "a"], "2024-03-01T10:00Z", "2024-03-01 10:00:00"]  # fmt: skip
SIGNING_DATES = ["2019-12-31", "2024-03-01", "2024-03-31T23:30:00-02:00", "5 March 2024", "1st March 2024",
    "31.03.2024", "01/03/2024", 2024]  # fmt: skip
# Files that are loaded under these spellings of their paths, with the client in their metadata.
DOCUMENT_CLIENTS = {"plain.txt": "Vandelay", "./dotted.txt": "Vandelay", "contracts//nested.md": "Initech"}
# As metadata values, the first two IDs compare equal.
DOCUMENT_IDS = ["2024-03-01", "2024-03-01T10:00", "lease#2"]


def make_document_text(name):
    clause = "The tenant keeps the premises in good repair, and returns every key when the lease ends. " * 3
    return "\n\n".join(f"{number}. Clause {number} of {name}. {clause}" for number in range(1, 5))


def load_documents(cluster, directory):
    (directory / "contracts").mkdir(parents=True)
    for path, client in DOCUMENT_CLIENTS.items():
        (directory / path).write_text(make_document_text(path))
        cluster.run_command("load", "--documents", path, "--metadata", f"client={client}", cwd=directory)
    records = [{"id": document_id, "text": make_document_text(document_id)} for document_id in DOCUMENT_IDS]
    cluster.run_command("load", "--documents", write_passages(directory / "documents.jsonl", records))
    cluster.client.delete_passage("plain.txt#0")


def create_keys(cluster):
    admin_secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()

    def run_key_command(*arguments):
        return cluster.run_command("key", *arguments, "--api-key", admin_secret).stdout.strip()

    wall = ["--allow", "group=edge", "--deny", "value=Mu\u0308ller", "--deny", "value=7"]
    secrets = {
        "admin": admin_secret,
        "walled": run_key_command("create", "walled", "--role", "read", *wall),
        "conflicted": run_key_command("create", "conflicted", "--role", "read", "--deny", "client=Vandelay"),
        "dated": run_key_command("create", "dated", "--role", "read", "--allow", "executed>=2020"),
        "revoked": run_key_command("create", "revoked", "--role", "read"),
    }
    run_key_command("revoke", "revoked")
    return secrets


def write_cluster(cluster, backup_directory, input_directory):
    """Leave data in tables, packs and write-ahead logs, and return the replies that must not change."""
    passages = generate_passages(400, seed=7) + make_multilingual_passages(28)
    passages += [
        {"id": f"edge-{index}", "text": f"Edge case {index}", "metadata": {"group": "edge", "value": value}}
        for index, value in enumerate(METADATA_VALUES)
    ]
    passages += [
        {"id": f"dated-{index}", "text": f"Signature page {index}", "metadata": {"executed": date}}
        for index, date in enumerate(SIGNING_DATES)
    ]
    # Both field names have the same NFC form.
    passages.append({"id": "a/../b \u00e9", "text": "Field names", "metadata": {"e\u0301": 1, "\u00e9": 2}})
    cluster.client.load_passages(passages[:300])
    cluster.client.inject_fault(kind="scale", shard=0, stored_fraction=1)
    wait_for_repair(cluster, 0)
    cluster.stop_all()
    cluster.start_all()
    assert cluster.client.send_bulk(passages[300:], {"Date-Order": "keep"}).expect_json()["errors"] == []
    for passage in passages[:400:20]:
        cluster.client.delete_passage(passage["id"])
    for passage in passages[1:400:20]:
        cluster.client.put_passage(passage["id"], passage["text"] + " As amended.", passage["metadata"])
    load_documents(cluster, input_directory)
    passage_ids = {passage["id"] for passage in passages + cluster.client.list_passages()} | {"plain.txt#0"}

    secrets = create_keys(cluster)
    client = Client(cluster.urls[0], headers={"Authorization": f"Bearer {secrets['admin']}"})
    cluster.run_command("backup", backup_directory, "--api-key", secrets["admin"])
    return {
        "base_port": BASE_PORT,
        "secrets": secrets,
        "space": client.get_cluster_state()["space"],
        "incident_count": len(client.send_request("GET", "/v1/incidents").expect_json()["incidents"]),
        "passages": {passage_id: client.get_passage(passage_id) for passage_id in sorted(passage_ids)},
        "hits": {query: client.search(query)["hits"] for query in make_queries(passages, 20, seed=1)},
    }


def pack_directory(directory, archive_path, emptied_paths):
    shutil.rmtree(directory / "cluster/logs")
    (directory / "cluster/logs").mkdir()
    for path in [*emptied_paths, *directory.rglob("wal/*.tmp")]:
        path.write_bytes(b"")
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".")


def write_archive(archive_path, directory, input_directory):
    sample_path = write_passages(input_directory / "sample.jsonl", generate_passages(400, seed=7))
    run_driftless("model", "fit", sample_path, "--output", input_directory / "model")
    options = {"shards": 2, "gateways": 1, "controllers": 1, "etcd_members": 1, "node_threads": 2}
    options["model"] = input_directory / "model"
    with Cluster(directory / "cluster", BASE_PORT, enable_fault_injection=True, **options) as cluster:
        expected = write_cluster(cluster, directory / "backup", input_directory)
        (directory / "expected.json").write_text(json.dumps(expected))
        cluster.kill_processes("node-0", "node-1")
    model_paths = {*directory.rglob("*.model"), directory / "backup/model.bin"}
    pack_directory(directory, archive_path, model_paths - {directory / "cluster/initial.model"})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory, tempfile.TemporaryDirectory() as input_directory:
        write_archive(sys.argv[1], Path(output_directory), Path(input_directory))
