"""A replica whose writes were given up supplies no text, although it has passages under the same versions."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.recovery import (
    NODES,
    copy_disks,
    erase_disks,
    restore_disks,
    simulate_snapshots,
    wait_for_blocked_shards,
)
from support.waiting import wait_until

PASSAGE_COUNT = 1200


@pytest.fixture(autouse=True)
def keep_birth_times(monkeypatch, tmp_path):
    simulate_snapshots(monkeypatch, tmp_path)


def write_branch(cluster, name):
    # Long texts need many fetches.
    text = f"The supplier signs the {name} terms. " * 900
    cluster.client.load_passages(
        [{"id": f"p-{index}", "text": text, "branch": name, "matter": 7} for index in range(PASSAGE_COUNT)]
    )


def try_request(client, path, body):
    response = client.send_request("POST", path, body)
    return response.status not in (429, 503) and response.expect_json()


def give_up_draft_branch(cluster, directory):
    """Leave node-2 running with the branch `draft`, while the others serve the branch `final`."""
    gateways = cluster.list_names("gateway")
    cluster.kill_processes("controller-0")
    copy_disks(cluster, directory, NODES[:2])
    write_branch(cluster, "draft")
    cluster.kill_processes(*NODES, *gateways, signal_number=signal.SIGTERM)
    restore_disks(cluster, directory, NODES[:2])
    erase_disks(cluster, gateways)
    cluster.start_processes("controller-0", *gateways, *NODES[:2])
    cluster.wait_for_full_answers()
    write_branch(cluster, "final")
    cluster.start_processes("node-2")
    wait_for_blocked_shards(cluster, "blocked_reason", "node-2 holds acknowledged writes")
    cluster.run_command("nodes", "remove", "node-2", "--lost")
    cluster.wait_for_full_answers()


def test_list_fetches_no_text_from_a_forked_replica(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    give_up_draft_branch(cluster, tmp_path)
    stop_event = threading.Event()

    def list_branches():
        branches, client = set(), Client(cluster.urls[0])
        while not (stop_event.is_set() and branches):
            page = try_request(client, "/v1/list", {"limit": 100})
            branches |= {passage["metadata"]["branch"] for passage in page["passages"]} if page else set()
        return branches

    with ThreadPoolExecutor(8) as executor:
        listings = [executor.submit(list_branches) for _ in range(8)]
        try:
            for _ in range(4):
                time.sleep(0.5)
                cluster.pause_processes(*NODES[:2])
                time.sleep(1)  # A fetch that is under way asks one more replica every 250 ms.
                cluster.resume_processes(*NODES[:2])
        finally:
            stop_event.set()
    assert set().union(*(listing.result() for listing in listings)) == {"final"}


def test_update_stores_no_text_of_a_forked_replica(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    give_up_draft_branch(cluster, tmp_path)
    body = {"filter": {"matter": 7}, "set": {"reviewed": True}}
    with ThreadPoolExecutor() as executor:
        update = executor.submit(
            wait_until, lambda: try_request(cluster.get_client(1), "/v1/update", body), "the update succeeds"
        )
        wait_until(
            lambda: "reviewed" in cluster.client.get_passage("p-0")["metadata"], "it begins", interval_s=0
        )
        # A gateway prefers the other replicas only while they are verified.
        for replica in range(2):
            cluster.client.inject_fault(kind="weights", shard=0, replica=replica)
    assert update.result() == {"updated_count": PASSAGE_COUNT}
    body = {"filter": {"branch": "final", "reviewed": True}}
    assert wait_until(lambda: try_request(cluster.client, "/v1/count", body), "a count") == {
        "count": PASSAGE_COUNT
    }


def test_comparison_of_passages_leaves_a_forked_replica_alone(start_cluster, tmp_path):
    cluster = start_cluster(shards=1, controllers=1)
    give_up_draft_branch(cluster, tmp_path)
    time.sleep(6)  # A comparison without a result is repeated after 5 s.
    assert "differ from those" not in cluster.read_log("node-2")
    assert [path.name for path in cluster.get_data_directory("node-2").glob("database*")] == ["database"]
