"""A search sees what an earlier request saw, also before that write is acknowledged and while replicas lag."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.waiting import wait_until

TEXT = "The escrow agent releases the deposit."
ROUND_COUNT = 50


def is_found_by_search(client):
    return bool(client.search(TEXT, filter={"matter": 7}, allow_partial=False)["hits"])


def wait_until_absent(is_found):
    wait_until(lambda: not is_found(), "the passage is absent", interval_s=0)


def observe_by_get(client):
    wait_until_absent(lambda: client.get_passage("escrow"))


def observe_by_filtered_delete(client):
    wait_until_absent(lambda: client.count_passages({"matter": 7}))
    client.send_request("POST", "/v1/delete", {"filter": {"matter": 7}, "confirm": True}).expect_json()


def observe_by_search(client):
    wait_until_absent(lambda: is_found_by_search(client))


@pytest.mark.parametrize("observe_delete", [observe_by_get, observe_by_filtered_delete, observe_by_search])
def test_deleted_passage_does_not_reappear(start_cluster, sample_passages, observe_delete):
    cluster = start_cluster(shards=1)
    cluster.client.declare_field("matter")
    is_finished = threading.Event()

    def write_batches():
        client = Client(cluster.urls[0])
        while not is_finished.is_set():
            client.send_bulk(sample_passages)

    reappearance_count = 0
    with ThreadPoolExecutor(3) as executor:
        writers = [executor.submit(write_batches) for _ in range(2)]
        try:
            for _ in range(ROUND_COUNT):
                cluster.client.put_passage("escrow", TEXT, {"matter": 7})
                delete = executor.submit(Client(cluster.urls[0]).delete_passage, "escrow")
                observe_delete(cluster.client)
                reappearance_count += any(is_found_by_search(cluster.get_client(index)) for index in (1, 0))
                delete.result()
        finally:
            is_finished.set()
    assert [writer.result() for writer in writers] == [None, None]
    assert reappearance_count == 0
