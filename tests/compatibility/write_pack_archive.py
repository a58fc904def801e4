"""Stores a cluster of release 0.1.2 that has a document's texts in packs, for test_migration_faults.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_pack_archive.py ARCHIVE
"""

import sys
import tempfile
from pathlib import Path

from support.cluster import Cluster
from support.format1_model import write_format1_model
from support.waiting import wait_until
from write_archive import pack_directory

BASE_PORT = 11800
TEXTS = {f"lease#{index}": f"Clause {index} of the lease." for index in range(12)}


def write_archive(archive_path, directory, model_path):
    options = {"shards": 2, "nodes": 1, "replicas": 1, "gateways": 1, "controllers": 1, "etcd_members": 1}
    with Cluster(
        directory / "cluster", BASE_PORT, model=write_format1_model(model_path), **options
    ) as cluster:
        cluster.client.load_passages([{"id": each, "text": text} for each, text in TEXTS.items()])
        # A pack is written once its shard has issued all of the pack's versions.
        cluster.client.load_passages(
            [{"id": f"absent-{index % 8}", "delete": True} for index in range(80_000)]
        )
        wait_until(lambda: len(list(directory.rglob("000000.pack"))) == 2, "both shards have a pack")
    pack_directory(directory, archive_path, list(directory.rglob("*.model")))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory, tempfile.TemporaryDirectory() as input_directory:
        write_archive(sys.argv[1], Path(output_directory), Path(input_directory) / "model")
