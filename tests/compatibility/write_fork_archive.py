"""Stores a cluster of release 0.1.0 that has continued from old disks, for test_released_fork.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_fork_archive.py ARCHIVE

The directory `forked` is the former disk of node-2, which has the only copy of a write.
"""

import shutil
import sys
import tempfile
from pathlib import Path

from support.cluster import Cluster
from support.format1_model import write_format1_model
from write_archive import pack_directory

BASE_PORT = 10200
FORKED_ID = "only-on-the-forked-disk"


def write_archive(archive_path, directory, scratch_directory):
    options = {"shards": 1, "gateways": 1, "controllers": 1, "etcd_members": 1, "node_threads": 2}
    model_path = write_format1_model(scratch_directory / "model")
    with Cluster(directory / "cluster", BASE_PORT, model=model_path, **options) as cluster:
        cluster.client.put_passage("first", "On all disks.")
        cluster.stop_all()
        shutil.copytree(cluster.directory, scratch_directory / "old")
        cluster.start_all()
        cluster.client.put_passage(FORKED_ID, "Acknowledged.")
        cluster.stop_all()
        cluster.get_data_directory("node-2").rename(directory / "forked")
        shutil.rmtree(cluster.directory)
        shutil.copytree(scratch_directory / "old", cluster.directory)
        for index in range(3):  # The epochs and positions pass those of the forked disk.
            cluster.start_all()
            cluster.client.put_passage(f"later-{index}", "Written after the rollback.")
            cluster.stop_all()
    pack_directory(directory, archive_path, list(directory.rglob("*.model")))


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as output_directory,
        tempfile.TemporaryDirectory() as scratch_directory,
    ):
        write_archive(sys.argv[1], Path(output_directory), Path(scratch_directory))
