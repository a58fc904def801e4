"""Stores a cluster of release 0.2.0 that has two packs and a vector file, for test_legacy_files.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_file_archive.py ARCHIVE
"""

import sys
import tempfile
from pathlib import Path

from support.cluster import Cluster
from support.format1_model import write_format1_model
from support.waiting import wait_until
from write_archive import pack_directory

BASE_PORT = 10900
CLAUSES = (
    "The tenant shall pay the rent monthly.",
    "Either party may terminate.",
    "Der Mieter haftet für Schäden.",
)
PASSAGES = [
    {
        "id": f"lease-{index // 100}#{index % 100}",
        "text": CLAUSES[index % 3],
        "metadata": {"lot": index // 100},
    }
    for index in range(1500)
]


def write_archive(archive_path, directory, model_path):
    options = {"shards": 1, "nodes": 1, "replicas": 1, "gateways": 1, "controllers": 1, "etcd_members": 1}
    with Cluster(
        directory / "cluster", BASE_PORT, model=write_format1_model(model_path), **options
    ) as cluster:
        # A pack is written once its shard has issued all of the pack's versions.
        for passages in (PASSAGES[:750], PASSAGES[750:]):
            cluster.client.load_passages(passages)
            cluster.client.load_passages([{"id": "absent", "delete": True}] * 7500)
        wait_until(lambda: list(directory.rglob("000001.pack")), "the shard has two packs")
    pack_directory(directory, archive_path, list(directory.rglob("*.model")))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory, tempfile.TemporaryDirectory() as input_directory:
        write_archive(sys.argv[1], Path(output_directory), Path(input_directory) / "model")
