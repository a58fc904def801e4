"""Lateness gives a 429, and neither a partial answer nor a 400."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event

import pytest
from support.client import Client
from support.phrases import wait_for_word_index
from support.preload import preload_library
from support.waiting import wait_until

# Each passage has the phrase's words and its pairs of words, so each one is read.
PHRASE_SEARCH = {"query": "rent", "contains": ["pay the landlord"]}


@contextmanager
def run_searches(cluster, body, client_count):
    """Yield a list that collects the outcome of each search: "partial" or the status."""
    outcomes, stop_event = [], Event()

    def send_searches():
        client = Client(cluster.urls[0])
        while not stop_event.wait(0.001):
            response = client.send_request("POST", "/v1/search", body)
            outcomes.append("partial" if response.parse_json().get("partial") else response.status)

    with ThreadPoolExecutor(client_count) as executor:
        futures = [executor.submit(send_searches) for _ in range(client_count)]
        try:
            yield outcomes
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def load_leases(cluster, passage_count):
    text = "The tenant shall pay the rent to the landlord. " * 20
    cluster.client.load_passages(
        [{"id": f"p{index}", "text": f"{text}{index}"} for index in range(passage_count)]
    )


def test_paused_gateway_leaves_out_no_shard(start_cluster):
    cluster = start_cluster(replicas=1)
    load_leases(cluster, 5000)
    with run_searches(cluster, PHRASE_SEARCH | {"timeout_ms": 1000}, 4) as outcomes:
        for _ in range(4):
            min_count = outcomes.count(200) + 5
            wait_until(lambda min_count=min_count: outcomes.count(200) >= min_count, "full answers")
            cluster.pause_processes("gateway-0")
            time.sleep(1.5)
            cluster.resume_processes("gateway-0")
    assert "partial" not in outcomes, Counter(outcomes)


def test_overload_does_not_make_a_phrase_search_invalid(start_cluster):
    cluster = start_cluster(shards=1)
    load_leases(cluster, 50_000)
    with run_searches(cluster, PHRASE_SEARCH | {"timeout_ms": 1000}, 64) as outcomes:
        time.sleep(6)
    assert outcomes and 400 not in outcomes, Counter(outcomes)


def test_impossible_phrase_search_is_invalid_on_an_idle_cluster(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, node_threads=1)
    load_leases(cluster, 50_000)
    wait_for_word_index(cluster)
    # One thread reads 45,000 texts in 450 ms. A node whose refusal takes longer than timeout_ms causes a 429.
    for timeout_ms in (1, 450):
        response = cluster.client.send_request(
            "POST", "/v1/search", PHRASE_SEARCH | {"timeout_ms": timeout_ms}
        )
        assert "timeout_ms" in response.expect_error(400)

    def is_refused_by_the_read_budget():
        """The shortest valid timeout_ms is 10. On a busy machine it may pass before the node replies."""
        response = cluster.client.send_request("POST", "/v1/search", PHRASE_SEARCH | {"timeout_ms": 10})
        return "would read more texts" in response.expect_error(400, 429)

    wait_until(is_refused_by_the_read_budget, "a node refuses the search with timeout_ms=10")


@pytest.fixture
def starve_nodes(tmp_path, monkeypatch):
    """starve_nodes(cluster, names) returns the path of a file whose removal ends the starvation."""

    def starve(cluster, names):
        starvation_path = tmp_path / "starvation"
        cluster.kill_processes(*names)
        monkeypatch.setenv("STARVATION_PATH", str(starvation_path))
        preload_library(monkeypatch, Path(__file__).with_name("starved_loop.c"), tmp_path)
        cluster.start_processes(*names)
        cluster.wait_until_verified()
        starvation_path.touch()
        time.sleep(2)  # On a busy machine, the report can take longer than a search's second of silence.
        return starvation_path

    return starve


@pytest.mark.parametrize(("replica_count", "starved_count"), [(1, 1), (3, 2), (3, 3)])
def test_starved_node_is_not_left_out(start_cluster, starve_nodes, replica_count, starved_count):
    """With two starved nodes of three, the third refuses because no peer confirms its fences."""
    cluster = start_cluster(replicas=replica_count)
    starvation_path = starve_nodes(cluster, cluster.list_names("node")[:starved_count])
    with run_searches(cluster, {"query": "rent", "timeout_ms": 2000}, 4) as outcomes:
        time.sleep(4)
    starvation_path.unlink()
    assert 429 in outcomes and set(outcomes) <= {200, 429}, Counter(outcomes)
    cluster.wait_for_full_answers()


@pytest.mark.parametrize("has_controller", [True, False])
def test_starved_node_is_left_out_once_it_has_failed(start_cluster, starve_nodes, has_controller):
    cluster = start_cluster(replicas=1)
    starve_nodes(cluster, ["node-0"])
    cluster.kill_processes(*([] if has_controller else cluster.list_names("controller")), "node-0")
    with run_searches(cluster, {"query": "rent"}, 1) as outcomes:
        wait_until(lambda: "partial" in outcomes, "an answer is partial")


def test_node_without_any_processor_time_is_left_out_by_name_until_it_runs(start_cluster):
    cluster = start_cluster(replicas=1)
    load_leases(cluster, 30)
    expected_shards = {
        shard["shard"]
        for shard in cluster.client.get_cluster_state()["shards"]
        if shard["replicas"][0]["node"] == "node-0"
    }
    all_hits = cluster.client.search("rent", k=30, allow_partial=False)["hits"]
    expected_hits = [
        hit for hit in all_hits if cluster.client.get_passage(hit["id"])["shard"] not in expected_shards
    ]
    assert 0 < len(expected_hits) < len(all_hits)
    cluster.pause_processes("node-0")
    cluster.wait_for_state(lambda state: not all(node["alive"] for node in state["nodes"]), "node-0 is dead")
    answer = cluster.client.search("rent", k=30, timeout_ms=10_000)
    assert answer["hits"] == expected_hits
    assert answer["partial"]
    assert {entry["shard"] for entry in answer["shards"]["excluded"]} == expected_shards
    body = {"query": "rent", "timeout_ms": 10_000, "allow_partial": False}
    cluster.client.send_request("POST", "/v1/search", body).expect_error(503)
    cluster.resume_processes("node-0")
    cluster.wait_for_full_answers()
    assert cluster.client.search("rent", k=30, allow_partial=False)["hits"] == all_hits


def test_starved_node_is_not_left_out_without_a_controller(start_cluster, starve_nodes):
    cluster = start_cluster(replicas=1)
    starvation_path = starve_nodes(cluster, ["node-0"])
    cluster.kill_processes(*cluster.list_names("controller"))
    with run_searches(cluster, {"query": "rent", "timeout_ms": 10_000}, 1) as outcomes:
        # After 20 s, the request thread would count as hung.
        deadline = time.monotonic() + 15
        wait_until(lambda: "partial" in outcomes or time.monotonic() > deadline, "the searches have ended")
    starvation_path.unlink()
    assert 429 in outcomes and "partial" not in outcomes, Counter(outcomes)


def test_no_thread_of_a_node_is_in_the_idle_class(start_cluster):
    """Such a thread can be preempted for over a second while it holds a lock that searches need."""
    cluster = start_cluster(shards=1)
    threads = Path(f"/proc/{cluster.get_process('node-0')['pid']}/task").iterdir()
    assert {os.sched_getscheduler(int(thread.name)) for thread in threads} == {os.sched_getscheduler(0)}


def test_first_search_after_the_return_of_a_node_is_full(start_cluster):
    cluster = start_cluster(replicas=1, gateways=1, controllers=1)
    load_leases(cluster, 2000)
    for _ in range(3):
        cluster.kill_processes("node-0")
        assert cluster.client.search("rent")["partial"]
        time.sleep(0.2)  # A failure counts for 100 ms.
        cluster.start_all()
        response = cluster.client.send_request("POST", "/v1/search", PHRASE_SEARCH | {"timeout_ms": 10000})
        assert not response.expect_json()["partial"]
