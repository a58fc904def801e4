"""Stores a cluster directory, a backup and the replies of a released binary, for test_released_data.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_archive.py ARCHIVE

The model bundles are emptied, because each has 12 MB and `model create` writes the same bytes again.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from support.client import Client
from support.cluster import Cluster
from support.corpus import generate_passages, make_multilingual_passages, make_queries
from support.drift import wait_for_repair

BASE_PORT = 15900
METADATA_VALUES = ["Mu\u0308ller", "M\u00fcller", " Acme ", 7.0, "7", 2**53 + 1, 2**64 - 1, 0.1, 1e300, True, None,
    [1, "a"], "2024-03-01T10:00Z", "2024-03-01 10:00:00"]  # fmt: skip


def create_keys(cluster):
    admin_secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()

    def run_key_command(*arguments):
        return cluster.run_command("key", *arguments, "--api-key", admin_secret).stdout.strip()

    wall = ["--allow", "group=edge", "--deny", "value=Mu\u0308ller", "--deny", "value=7"]
    secrets = {
        "admin": admin_secret,
        "walled": run_key_command("create", "walled", "--role", "read", *wall),
        "revoked": run_key_command("create", "revoked", "--role", "read"),
    }
    run_key_command("revoke", "revoked")
    return secrets


def write_cluster(cluster, backup_directory):
    """Leave data in tables, packs and write-ahead logs, and return the replies that must not change."""
    passages = generate_passages(400, seed=7) + make_multilingual_passages(28)
    passages += [
        {"id": f"edge-{index}", "text": f"Edge case {index}", "metadata": {"group": "edge", "value": value}}
        for index, value in enumerate(METADATA_VALUES)
    ]
    # Both field names have the same NFC form.
    passages.append({"id": "a/../b \u00e9", "text": "Field names", "metadata": {"e\u0301": 1, "\u00e9": 2}})
    cluster.client.load_passages(passages[:300])
    cluster.client.inject_fault(kind="scale", shard=0, stored_fraction=1)
    wait_for_repair(cluster, 0)
    cluster.stop_all()
    cluster.start_all()
    cluster.client.load_passages(passages[300:])
    for passage in passages[:400:20]:
        cluster.client.delete_passage(passage["id"])
    for passage in passages[1:400:20]:
        cluster.client.put_passage(passage["id"], passage["text"] + " As amended.", passage["metadata"])

    secrets = create_keys(cluster)
    client = Client(cluster.urls[0], headers={"Authorization": f"Bearer {secrets['admin']}"})
    cluster.run_command("backup", backup_directory, "--api-key", secrets["admin"])
    return {
        "base_port": BASE_PORT,
        "secrets": secrets,
        "space": client.get_cluster_state()["space"],
        "incident_count": len(client.send_request("GET", "/v1/incidents").expect_json()["incidents"]),
        "passages": {passage["id"]: client.get_passage(passage["id"]) for passage in passages},
        "hits": {query: client.search(query)["hits"] for query in make_queries(passages, 20, seed=1)},
    }


def write_archive(archive_path, directory):
    options = {"shards": 2, "gateways": 1, "controllers": 1, "etcd_members": 1, "node_threads": 2}
    with Cluster(directory / "cluster", BASE_PORT, enable_fault_injection=True, **options) as cluster:
        (directory / "expected.json").write_text(json.dumps(write_cluster(cluster, directory / "backup")))
        cluster.kill_processes("node-0", "node-1")
    shutil.rmtree(directory / "cluster/logs")
    (directory / "cluster/logs").mkdir()
    for path in [*directory.rglob("*.model"), *directory.rglob("wal/*.tmp"), directory / "backup/model.bin"]:
        path.write_bytes(b"")
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory))
