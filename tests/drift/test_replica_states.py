"""What a replica does while its reported state is not "verified"."""

from pathlib import Path

from support.cluster import list_replicas
from support.preload import preload_library
from support.waiting import wait_until


def test_drifted_replica_takes_a_write_and_gives_no_full_answer_without_it(start_cluster, sample_passages):
    """The shard's only replica is in sync, because it acknowledges the write."""
    cluster = start_cluster(shards=1, replicas=1, nodes=1)
    cluster.client.load_passages(sample_passages)
    cluster.client.inject_fault(kind="weights", shard=0, stored_fraction=1, hold_repair_seconds=1800)
    cluster.wait_for_state(lambda state: list_replicas(state)[0]["state"] == "drifted", "shard 0 is drifted")
    text = "The tenant shall repaint the lighthouse."
    cluster.client.put_passage("new", text)
    answer = cluster.client.search(text, k=1)

    cluster.client.inject_fault(shard=0, hold_repair_seconds=0)
    cluster.wait_until_verified()
    expected_hits = cluster.client.search(text, k=1)["hits"]
    assert [hit["id"] for hit in expected_hits] == ["new"]
    assert answer["partial"] and answer["hits"] == []


def test_replica_that_answers_while_it_builds_its_index_is_shown_as_indexing(
    start_cluster, tmp_path, monkeypatch
):
    passage_count = 21_000  # Below min_warmed_row_count, a replica is verified without a layout.
    # With 8 threads, PlainScanLimiter admits a scan of passage_count rows.
    cluster = start_cluster(shards=1, replicas=1, nodes=1, node_threads=8)
    cluster.client.load_passages(
        [{"id": f"p{index}", "text": f"The rent is {index} pounds."} for index in range(passage_count)]
    )
    expected_hits = cluster.client.search("rent")["hits"]
    cluster.kill_processes("node-0")
    block_path = tmp_path / "blocked"
    block_path.touch()
    monkeypatch.setenv("BLOCKED_MAPPING_PATH", str(block_path))
    preload_library(monkeypatch, Path(__file__).with_name("blocked_mapping.c"), tmp_path)
    cluster.start_processes("node-0")

    def find_full_answer():
        body = {"query": "rent", "allow_partial": False, "timeout_ms": 30_000}
        response = cluster.client.send_request("POST", "/v1/search", body)
        return response.status == 200 and response.parse_json()

    cluster.wait_for_state(
        lambda state: list_replicas(state)[0]["state"] == "indexing", "shard 0 is indexing"
    )
    assert wait_until(find_full_answer, "an answer is full")["hits"] == expected_hits
    assert list_replicas(cluster.client.get_cluster_state())[0]["state"] == "indexing"
    block_path.unlink()
    cluster.wait_until_verified()
