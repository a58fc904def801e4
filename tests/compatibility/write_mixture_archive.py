"""Stores a released binary's backup of an interrupted amendment, for test_released_mixture.py.

Usage: DRIFTLESS_BINARY=RELEASED_BINARY PYTHONPATH=tests python3 tests/compatibility/write_mixture_archive.py ARCHIVE

The archive's copy of the model is emptied.
"""

import sys
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import Cluster
from support.documents import make_clauses, make_document, write_documents
from support.format1_model import write_format1_model
from support.waiting import wait_until

CLAUSE_COUNT = 4000


def interrupt_amendment(cluster):
    """The note makes the gateway write the amendment in several steps. It is killed after the first."""
    write_documents(cluster, make_document("lease", make_clauses(CLAUSE_COUNT, "Seller")))
    amendment = make_document("lease", make_clauses(CLAUSE_COUNT, "Vendor"), note="x" * 8000)
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.client.send_request, "POST", "/v1/documents", amendment)
        reader = cluster.get_client(1)
        wait_until(lambda: "Vendor" in reader.get_passage("lease#0")["text"], "it has begun", interval_s=0)
        cluster.kill_processes("gateway-0")
    assert "Seller" in reader.get_passage(f"lease#{CLAUSE_COUNT - 1}")["text"]


def write_archive(archive_path, directory):
    model_path = write_format1_model(directory / "model")
    with Cluster(directory / "cluster", shards=1, model=model_path) as cluster:
        interrupt_amendment(cluster)
        cluster.start_processes("gateway-0")
        cluster.wait_for_full_answers()
        cluster.run_command("backup", directory / "backup")
    (directory / "backup/model.bin").write_bytes(b"")
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory / "backup", ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as output_directory:
        write_archive(sys.argv[1], Path(output_directory))
