"""Writes by a client whose timeout covers only a few commits."""

import contextlib
from pathlib import Path

from support.client import Client
from support.preload import preload_library

PUT_DURATION_S = 0.4  # Two calls of the fdatasync in slow_sync.c.


def test_document_write_ends_within_the_time_of_four_puts(start_cluster, monkeypatch, tmp_path):
    preload_library(monkeypatch, Path(__file__).with_name("slow_sync.c"), tmp_path)
    monkeypatch.setenv("SLOW_SYNC_PATH", str(tmp_path / "slow"))
    cluster = start_cluster(shards=1)
    (tmp_path / "slow").touch()
    with contextlib.closing(Client(cluster.client.url, timeout_s=4 * PUT_DURATION_S)) as client:
        client.send_request("POST", "/v1/documents", {"id": "lease", "text": "Rent is due."}).expect_json()
