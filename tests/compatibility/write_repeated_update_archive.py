"""Stores a cluster of release 0.2.0 whose interrupted update was repeated, for test_repeated_update.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_repeated_update_archive.py ARCHIVE

The result depends on the moment of the kill, so check that release 0.3.0 fails the test with a new archive.
"""

import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import Cluster
from support.documents import write_documents
from support.format1_model import write_format1_model
from support.waiting import wait_until
from write_archive import pack_directory

BASE_PORT = 3900
DOCUMENT_IDS = [f"lease-{index}" for index in range(400)]
TEXT = "\n\n".join(f"{number}. The tenant pays the rent. " + "word " * 300 for number in range(1, 21))
UPDATE = ("POST", "/v1/update", {"filter": {"status": "draft"}, "set": {"status": "signed"}})


def list_unreadable_documents(client):
    return [
        each for each in DOCUMENT_IDS if client.send_request("GET", f"/v1/document?id={each}").status != 200
    ]


def write_archive(archive_path, directory, model_path):
    options = {"shards": 2, "nodes": 1, "replicas": 1, "gateways": 2, "controllers": 1, "etcd_members": 1}
    with Cluster(
        directory / "cluster", BASE_PORT, model=write_format1_model(model_path), **options
    ) as cluster:
        write_documents(
            cluster, *({"id": each, "text": TEXT, "metadata": {"status": "draft"}} for each in DOCUMENT_IDS)
        )
        client = cluster.get_client(1)
        passage_count = client.count_passages({})
        with ThreadPoolExecutor() as executor:
            executor.submit(cluster.client.send_request, *UPDATE)
            wait_until(
                lambda: client.count_passages({"status": "signed"}) > passage_count // 3,
                "it has begun",
                interval_s=0,
            )
            cluster.kill_processes("gateway-0")
        wait_until(lambda: client.send_request(*UPDATE).status == 200, "the repetition succeeds")
        assert client.count_passages({"status": "signed"}) == passage_count
        assert list_unreadable_documents(client) == []
    pack_directory(directory, archive_path, list(directory.rglob("*.model")))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory, tempfile.TemporaryDirectory() as input_directory:
        write_archive(sys.argv[1], Path(output_directory), Path(input_directory) / "model")
