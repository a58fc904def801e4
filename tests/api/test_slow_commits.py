"""Writes on disks whose commits are slow."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.client import Client
from support.preload import preload_library
from support.splits import split_shards
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

PUT_DURATION_S = 0.4  # Two calls of the fdatasync in slow_sync.c.


@pytest.fixture
def cluster(start_cluster, monkeypatch, tmp_path):
    """One shard. Its commits are slow once the file `slow` exists in tmp_path."""
    preload_library(monkeypatch, Path(__file__).with_name("slow_sync.c"), tmp_path)
    monkeypatch.setenv("SLOW_SYNC_PATH", str(tmp_path / "slow"))
    return start_cluster(shards=1)


def load_matters(cluster, matter_count):
    cluster.client.load_passages(
        [
            {"id": f"note-{index}", "text": "a note", "metadata": {"matter": f"m{index // 5}", "round": "r"}}
            for index in range(5 * matter_count)
        ]
    )


def update_matter(cluster, matter_index, value, timeout_s):
    body = {"filter": {"matter": f"m{matter_index}"}, "set": {"round": value}, "confirm": True}
    with contextlib.closing(Client(cluster.client.url, timeout_s=timeout_s)) as client:
        return client.send_request("POST", "/v1/update", body).expect_json()["updated_count"]


def test_document_write_ends_within_the_time_of_four_puts(cluster, tmp_path):
    (tmp_path / "slow").touch()
    with contextlib.closing(Client(cluster.client.url, timeout_s=4 * PUT_DURATION_S)) as client:
        client.send_request("POST", "/v1/documents", {"id": "lease", "text": "Rent is due."}).expect_json()


def test_concurrent_changes_by_filter_share_their_commits(cluster, tmp_path):
    change_count = 32
    load_matters(cluster, change_count)
    (tmp_path / "slow").touch()
    timeout_s = change_count / 2 * PUT_DURATION_S
    with ThreadPoolExecutor(change_count) as executor:
        counts = executor.map(
            lambda index: update_matter(cluster, index, "new", timeout_s), range(change_count)
        )
        assert list(counts) == [5] * change_count
    assert cluster.client.count_passages({"round": "new"}) == 5 * change_count


def test_continuous_changes_by_filter_do_not_starve_a_split(cluster, tmp_path):
    client_count = 12
    load_matters(cluster, client_count)
    (tmp_path / "slow").touch()
    is_stopped = threading.Event()
    last_values = {}

    def repeat_updates(matter_index):
        # The offsets keep the clients from finishing together, which would empty the queue.
        is_stopped.wait(matter_index * PUT_DURATION_S / 3)
        for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            assert update_matter(cluster, matter_index, f"r{index}", DEFAULT_TIMEOUT_S) == 5
            last_values[matter_index] = f"r{index}"

    with ThreadPoolExecutor(client_count) as executor:
        futures = [executor.submit(repeat_updates, index) for index in range(client_count)]
        try:
            wait_until(lambda: len(last_values) == client_count, "every client has made an update")
            split_shards(cluster, 2, DEFAULT_TIMEOUT_S)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
    for index, value in last_values.items():
        assert cluster.client.count_passages({"matter": f"m{index}", "round": value}) == 5
