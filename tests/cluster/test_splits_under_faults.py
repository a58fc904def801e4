"""Splits under load, while random processes are killed. With `-s`, it prints the longest write."""

import random
import time

import pytest
from support.corpus import generate_passages
from support.splits import assert_no_operation_failed, split_shards
from support.workload import Workload


def print_operations(history, duration_s):
    longest_write_s = max(write.end - write.start for write in history.writes)
    print(f"\nseconds={duration_s:.1f} write_max_s={longest_write_s:.2f} {history.count_operations()}")


def kill_until_split(cluster, generator, shard_count):
    """Kill one process at a time, at a random moment after the cluster has healed. Return their names."""
    cluster.run_command("shards", "split", "--to", shard_count)
    names = []
    while (state := cluster.wait_until_verified())["split"]:
        time.sleep(generator.uniform(0, 1.5))
        role = generator.choice(["node", "node", "node", "controller", "gateway"])
        names.append(
            state["active_controller"] if role == "controller" else generator.choice(cluster.list_names(role))
        )
        cluster.kill_processes(names[-1])
        time.sleep(generator.choice([0, 0.5, 2.5]))
        cluster.start_processes(names[-1])
    return names


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(2, 7))])
def test_promises_hold_while_processes_are_killed(loaded_cluster, sample_passages, embedders_by_space, seed):
    with Workload(loaded_cluster.urls, sample_passages, seed, write_rate=60) as workload:
        workload.wait_for_progress()
        start_time = time.monotonic()
        killed_names = kill_until_split(loaded_cluster, random.Random(seed), 16)
        duration_s = time.monotonic() - start_time
        workload.wait_for_progress()
    print_operations(workload.history, duration_s)
    print(f"killed: {killed_names}")
    passages = workload.check_promises(embedders_by_space, 4, max_split_count=12)
    assert killed_names and len(loaded_cluster.client.get_cluster_state()["shards"]) == 16
    assert loaded_cluster.client.count_passages() == len(passages)
    assert [search for search in workload.history.searches if search.partial] == []


@pytest.mark.long
def test_400_shards_split_without_a_failed_operation(start_cluster, embedders_by_space):
    passages = generate_passages(40000, seed=3)
    cluster = start_cluster(shards=400, nodes=6)
    cluster.client.load_passages(passages)
    with Workload(cluster.urls, passages, search_rate=20, write_rate=20) as workload:
        workload.wait_for_progress()
        start_time = time.monotonic()
        split_shards(cluster, 800, timeout_s=900)
        duration_s = time.monotonic() - start_time
        workload.wait_for_progress()
    print_operations(workload.history, duration_s)
    workload.check_promises(embedders_by_space, 400, max_split_count=400)
    assert_no_operation_failed(workload.history)


@pytest.mark.long
def test_400_shards_split_while_processes_are_killed(start_cluster, embedders_by_space):
    passages = generate_passages(40000, seed=3)
    cluster = start_cluster(shards=400, nodes=6)
    cluster.client.load_passages(passages)
    with Workload(cluster.urls, passages, search_rate=20, write_rate=20) as workload:
        workload.wait_for_progress()
        start_time = time.monotonic()
        killed_names = kill_until_split(cluster, random.Random(1), 800)
        duration_s = time.monotonic() - start_time
        workload.wait_for_progress()
    print_operations(workload.history, duration_s)
    print(f"killed: {killed_names}")
    final_passages = workload.check_promises(embedders_by_space, 400, max_split_count=400)
    assert killed_names and len(cluster.client.get_cluster_state()["shards"]) == 800
    assert cluster.client.count_passages() == len(final_passages)
    assert [search for search in workload.history.searches if search.partial] == []


@pytest.mark.long
def test_writes_resume_without_a_primary_that_dies_at_any_stage(start_cluster):
    cluster = start_cluster(shards=1, gateways=1)
    for attempt in range(24):
        shards = cluster.wait_until_verified()["shards"]
        primary = next(replica["node"] for replica in shards[0]["replicas"] if replica["primary"])
        cluster.client.send_request(
            "POST", "/v1/shards/split", {"shard_count": len(shards) + 1}
        ).expect_json()
        time.sleep(0.01 * attempt)
        cluster.kill_processes(primary)
        lines = [{"id": f"note-{index}", "text": f"attempt {attempt}"} for index in range(500)]
        cluster.client.load_passages(lines)
        cluster.start_processes(primary)
        cluster.wait_for_state(lambda state: not state["split"], "the split finishes")
