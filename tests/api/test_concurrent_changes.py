"""A change by filter beside other writes and changes."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client

PENDING_COUNT = 20_000  # The update takes many steps.
CURRENT_COUNT = 10
PART_COUNT = 80


def make_passages(prefix, count, state):
    metadata = {"matter": "m1", "state": state}
    return [
        {"id": f"{prefix}-{index}", "text": f"Rent {index}", "metadata": metadata} for index in range(count)
    ]


def test_updated_count_includes_a_match_that_is_rewritten_meanwhile(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    cluster.client.load_passages(make_passages("pending", PENDING_COUNT, "draft"))
    for state in ("signed", "filed", "closed", "archived"):  # One write during one of the updates suffices.
        current = make_passages("current", CURRENT_COUNT, state)
        cluster.client.load_passages(current)
        body = {"filter": {"matter": "m1"}, "set": {"state": state}}
        with ThreadPoolExecutor() as executor:
            update = executor.submit(Client(cluster.urls[0]).send_request, "POST", "/v1/update", body)
            while not update.done():
                cluster.client.load_passages(current)
        assert update.result().expect_json()["updated_count"] == PENDING_COUNT + CURRENT_COUNT


@pytest.mark.long
def test_limit_of_running_changes_leaves_no_update_half_done(start_cluster):
    """Each part has a large document on one shard, which therefore stays at its limit, and a small one on the
    other."""
    cluster = start_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1)
    client = cluster.client
    client.load_passages([{"id": f"first#{index}", "text": "Rent"} for index in range(1000)])
    large_ids, small_ids = [], []
    while min(len(large_ids), len(small_ids)) < PART_COUNT:
        name = f"d{len(large_ids) + len(small_ids)}"
        client.put_passage(f"{name}#0", "Rent")
        (large_ids if client.get_passage(f"{name}#0")["version"] > 1000 else small_ids).append(name)
    for part in range(PART_COUNT):
        ids = [f"{small_ids[part]}#0", *(f"{large_ids[part]}#{index}" for index in range(2500))]
        client.load_passages([{"id": each, "text": "Rent", "metadata": {"part": part}} for each in ids], 5000)

    def update_part(part):
        """Return the message of the first update that fails."""
        for number in range(4):
            body = {"filter": {"part": part}, "set": {"number": number, "notes": "x" * 2000}}
            response = Client(cluster.urls[0]).send_request("POST", "/v1/update", body)
            if response.status != 200:
                return response.parse_json()["error"]["message"]
        return ""

    with ThreadPoolExecutor(PART_COUNT) as executor:
        messages = list(executor.map(update_part, range(PART_COUNT)))
    assert "" in messages
    assert [message for message in messages if "has started" in message and "limit" in message] == []
