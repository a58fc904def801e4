"""A gateway guesses thresholds from its sample of the passages, and answers stay exact when it is wrong."""

import re
import time
from pathlib import Path

import pytest
from support.corpus import make_queries
from support.drift import DRIFTS, wait_for_repair
from support.embedder import Embedder
from support.keys import connect, create_admin_key
from support.oracle import Oracle, list_hits
from support.preload import preload_library
from support.splits import split_shards
from support.waiting import wait_until
from support.walls import create_key, put_wall
from support.workload import Workload

RARE_TEXT = "The zeppelin hangar is leased to the aeronaut."
RARE_PASSAGES = [
    {"id": f"rare-{index}", "text": RARE_TEXT, "metadata": {"matter": "rare"}} for index in range(12)
]


def read_metric(client, name):
    page = client.send_request("GET", "/metrics").body.decode()
    match = re.search(rf"^driftless_search_{name} (\S+)", page, re.MULTILINE)
    return float(match[1]) if match else 0


def count_guesses(client):
    return read_metric(client, "guessed_thresholds_total")


def count_repeated_scans(client):
    return read_metric(client, "repeated_scans_total")


def wait_for_sample(client, min_passage_count=1):
    wait_until(
        lambda: (
            read_metric(client, "sample_passages") >= min_passage_count
            and read_metric(client, "sample_loading") == 0
        ),
        "the search sample is complete",
    )


def delete_passages(client, passages):
    client.load_passages([{"id": passage["id"], "delete": True} for passage in passages])


def wait_until_rare_passages_leave_sample(client, oracle):
    def is_guess_right():
        counts = count_guesses(client), count_repeated_scans(client)
        oracle.check_search(client, RARE_TEXT, 1)
        return (count_guesses(client), count_repeated_scans(client)) == (counts[0] + 1, counts[1])

    wait_until(is_guess_right, "the sample has no deleted passage")


def copy_passages(passages, copy_count):
    return [
        passage | {"id": f"copy-{number}-{passage['id']}"}
        for number in range(copy_count)
        for passage in passages
    ]


@pytest.fixture(scope="module")
def passages(sample_passages):
    """Documents of four passages."""
    return [
        {
            "id": f"document-{index // 4}#{index % 4}",
            "text": passage["text"],
            "metadata": {"group": index // 4 % 5, "contract": index // 4},
        }
        for index, passage in enumerate(sample_passages * 2)
    ]


@pytest.fixture(scope="module")
def oracle(embedder, passages):
    return Oracle(embedder, passages)


@pytest.fixture
def start_sampled_cluster(start_cluster):
    def start(passages, share=0.5, **options):
        cluster = start_cluster(gateway_argument=[f"--sample-share={share}"], **options)
        cluster.client.declare_field("matter")
        cluster.client.load_passages(passages)
        wait_for_sample(cluster.client, 0.7 * share * len(passages))
        return cluster

    return start


def test_guessed_thresholds_give_exact_answers_and_rarely_a_second_scan(
    start_sampled_cluster, passages, oracle
):
    client = start_sampled_cluster(passages, share=0.3).client
    assert read_metric(client, "sample_passages") == pytest.approx(0.3 * len(passages), rel=0.25)
    queries = make_queries(passages, 120, seed=1)
    for index, query in enumerate(queries):
        k = (1, 10, 60)[index % 3]
        cursor = oracle.check_search(client, query, k, {"group": index % 5} if index % 2 else None)[
            "next_cursor"
        ]
        if index % 2 == 0:
            assert list_hits(client.search(query, k=7, cursor=cursor)) == oracle.search(query, k + 7)[k:]
    assert count_guesses(client) >= 170
    for contract in range(30):
        assert len(oracle.check_search(client, "notice", 10, {"contract": contract})["hits"]) == 4
    assert count_repeated_scans(client) <= 3

    guess_count = count_guesses(client)
    assert len(client.search("notice", collapse=True)["hits"]) == 10
    assert client.search("notice", contains=["the"])["hits"]
    assert count_guesses(client) == guess_count


def test_deleted_passages_cost_a_second_scan_until_an_erasure_removes_them_from_every_sample(
    start_sampled_cluster, passages, oracle
):
    cluster = start_sampled_cluster(passages + RARE_PASSAGES)
    clients = [cluster.get_client(index) for index in (0, 1)]
    wait_for_sample(clients[1], 0.35 * len(passages))
    delete_passages(cluster.client, RARE_PASSAGES)
    for client in clients:
        oracle.check_search(client, RARE_TEXT, 1)
        assert oracle.check_search(client, RARE_TEXT, 1, {"matter": "rare"})["hits"] == []
        assert count_repeated_scans(client) == 2

    cluster.run_command("erase", "--wait")
    for client in clients:
        oracle.check_search(client, RARE_TEXT, 1)
        wait_for_sample(client, 0.35 * len(passages))
        oracle.check_search(client, RARE_TEXT, 1, {"matter": "rare"})
        assert count_repeated_scans(client) == 2


def test_scheduled_erasure_reaches_the_sample(start_sampled_cluster, passages, oracle):
    cluster = start_sampled_cluster(passages + RARE_PASSAGES, node_argument=["--erasure-interval-seconds=3"])
    client = cluster.client
    delete_passages(client, RARE_PASSAGES)
    wait_until_rare_passages_leave_sample(client, oracle)


def test_gateway_that_misses_an_erasure_deletes_its_sample_although_the_nodes_have_restarted(
    start_sampled_cluster, passages, oracle
):
    cluster = start_sampled_cluster(passages + RARE_PASSAGES)
    client, nodes = cluster.get_client(1), cluster.list_names("node")
    wait_for_sample(client, 0.35 * len(passages))
    cluster.pause_processes("gateway-1")
    cluster.wait_for_state(lambda state: not state["gateways"][1]["alive"], "gateway-1 is dead")
    delete_passages(cluster.client, RARE_PASSAGES)
    cluster.run_command("erase", "--wait")
    cluster.kill_processes(*nodes)
    cluster.start_processes(*nodes)
    cluster.resume_processes("gateway-1")
    cluster.wait_until_verified()
    wait_until_rare_passages_leave_sample(client, oracle)


def test_sample_is_kept_while_one_node_restarts(start_sampled_cluster, passages):
    cluster = start_sampled_cluster(passages, gateways=1)
    cluster.kill_processes("node-0")
    load_count = cluster.read_log("gateway-0").count("the search sample has")
    cluster.start_processes("node-0")
    cluster.wait_until_verified()
    time.sleep(8)  # Four polls.
    assert cluster.read_log("gateway-0").count("the search sample has") == load_count
    assert read_metric(cluster.client, "sample_loading") == 0


def test_sample_follows_a_large_delete_and_a_load(start_sampled_cluster, passages):
    client = start_sampled_cluster(passages).client
    delete_passages(client, passages[400:])
    wait_until(lambda: 0 < read_metric(client, "sample_passages") < 400, "the sample shrinks")
    client.load_passages(passages)
    wait_for_sample(client, 0.4 * len(passages))


def test_hidden_passages_do_not_affect_a_guess(start_sampled_cluster, passages, oracle):
    cluster = start_sampled_cluster(passages + RARE_PASSAGES)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    put_wall(admin, "rare", {"matter": "rare"}, deny=["key:named"])
    lawyers = [
        connect(cluster, create_key(admin, "named")),
        connect(cluster, create_key(admin, "filtered", deny={"matter": "rare"})),
    ]
    for lawyer in lawyers:
        guess_count = count_guesses(admin)

        def has_guess(lawyer=lawyer, guess_count=guess_count):
            oracle.check_search(lawyer, RARE_TEXT, 1)
            return count_guesses(admin) > guess_count

        wait_until(has_guess, "a search behind a wall gets a threshold")
        assert lawyer.search(RARE_TEXT, k=1, filter={"matter": "rare"})["hits"] == []
        assert count_guesses(admin) == guess_count + 1
    assert count_repeated_scans(admin) == 0


def test_sample_serves_after_a_repair_and_an_upgrade(
    start_sampled_cluster, passages, oracle, other_model_path
):
    cluster = start_sampled_cluster(passages)
    client = cluster.client
    queries = make_queries(passages, 20, seed=2)
    for shard in range(4):
        alarm_count = client.get_cluster_state()["drift_alarm_count"]
        client.inject_fault(shard=shard, **DRIFTS["weights"])
        wait_for_repair(cluster, alarm_count)

    def check_searches(expected):
        wait_until(
            lambda: count_guesses(client) < (client.search("notice") and count_guesses(client)),
            "a search gets a threshold",
        )
        guess_count = count_guesses(client)
        for query in queries:
            expected.check_search(client, query)
        assert count_guesses(client) == guess_count + len(queries)

    check_searches(oracle)
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    check_searches(Oracle(Embedder(other_model_path), passages))
    assert count_repeated_scans(client) <= 1


def test_sample_stays_within_its_memory(start_cluster, passages):
    client = start_cluster(shards=10, gateway_argument=["--sample-share=0.5", "--sample-memory-mib=1"]).client
    client.load_passages(copy_passages(passages, 8))
    wait_for_sample(client)
    assert 2**19 < read_metric(client, "sample_bytes") < 1.1 * 2**20


def test_sample_yields_memory_to_other_processes_by_default(start_cluster, passages, monkeypatch, tmp_path):
    def set_available_memory(size_kib):
        (tmp_path / "next").write_text(f"MemFree: 0 kB\nMemAvailable: {size_kib} kB\n")
        (tmp_path / "next").rename(tmp_path / "meminfo")

    cluster = start_cluster(shards=10, gateways=1, gateway_argument=["--sample-share=0.5"])
    # Only the gateway gets the fake, because a node without memory refuses writes.
    cluster.kill_processes("gateway-0")
    preload_library(monkeypatch, Path(__file__).with_name("fake_meminfo.c"), tmp_path)
    monkeypatch.setenv("FAKE_MEMINFO_PATH", str(tmp_path / "meminfo"))
    set_available_memory(2048)
    cluster.start_processes("gateway-0")
    cluster.wait_until_verified()
    client = cluster.client
    client.load_passages(copy_passages(passages, 8))
    wait_for_sample(client)
    # The fake does not subtract the sample, so a third of the sum is half of the available memory.
    assert 2**19 < read_metric(client, "sample_bytes") < 1.1 * 2**20

    set_available_memory(0)
    wait_until(lambda: read_metric(client, "sample_bytes") == 0, "the sample is deleted")
    set_available_memory(2**20)
    wait_for_sample(client, 3.5 * len(passages))


def test_promises_hold_with_a_sample_through_splits_and_kills(
    start_sampled_cluster, sample_passages, embedders_by_space
):
    cluster = start_sampled_cluster(sample_passages)
    client = cluster.client
    with Workload(cluster.urls, sample_passages, search_rate=40, write_rate=4) as workload:
        for node, shard_count in zip(cluster.list_names("node"), (5, 6, 8), strict=True):
            cluster.kill_processes(node)
            workload.wait_for_progress(write_count=3)
            cluster.start_processes(node)
            split_shards(cluster, shard_count)
            cluster.wait_until_verified()
            guess_count = count_guesses(client)
            wait_until(
                lambda count=guess_count: count_guesses(client) > count + 20, "searches get thresholds"
            )
    workload.check_promises(embedders_by_space, 4, max_split_count=4)


def test_narrow_cluster_has_no_sample_by_default(loaded_cluster):
    loaded_cluster.client.search("notice")
    metrics = loaded_cluster.client.send_request("GET", "/metrics").body
    assert b'stage="sample"' not in metrics
    assert read_metric(loaded_cluster.client, "sample_loading") == 0
