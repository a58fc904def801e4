"""Service through the failure of one node, or of the whole control plane, on real processes.

The tests assert the promises and progress. With `-s` they also print availability and latency, which depend
on the machine.
"""

import signal
import time

import numpy as np
import pytest
from support.history import ACKNOWLEDGED
from support.workload import Workload

SHARD_COUNT = 4
LOAD = {"search_rate": 400, "write_rate": 200, "process_count": 2, "searchers_per_process": 8}
# The writes that prove progress. They are enough to reach every shard.
WRITE_COUNT = 400


def print_availability(label, history, start_time):
    searches = [search for search in history.searches if search.end >= start_time]
    writes = [write for write in history.writes if write.end >= start_time]
    latencies_ms = [1000 * (search.end - search.start + search.schedule_delay_s) for search in searches]
    print(
        f"\n{label}: searches={len(searches)} not_full={sum(not search.is_full for search in searches)} "
        f"search_p99_ms={np.percentile(latencies_ms, 99):.1f} search_max_ms={max(latencies_ms):.1f} "
        f"writes={len(writes)} not_acknowledged={sum(write.outcome != ACKNOWLEDGED for write in writes)} "
        f"write_max_s={max(write.end - write.start for write in writes):.2f}"
    )


@pytest.mark.parametrize("failure", ["kill", "pause"])
def test_searches_and_writes_continue_without_one_node(
    loaded_cluster, sample_passages, embedders_by_space, failure
):
    cluster = loaded_cluster
    with Workload(cluster.urls, sample_passages, **LOAD) as workload:
        workload.wait_for_progress()
        start_time = time.monotonic()
        # Each node is the primary of some shard, and a secondary of the others.
        for node in cluster.list_names("node"):
            (cluster.kill_processes if failure == "kill" else cluster.pause_processes)(node)
            workload.wait_for_progress(full_answer_count=1000, write_count=WRITE_COUNT)
            (cluster.start_processes if failure == "kill" else cluster.resume_processes)(node)
            workload.wait_for_progress(write_count=WRITE_COUNT)
            cluster.wait_until_verified()
    print_availability(failure, workload.history, start_time)
    workload.check_promises(embedders_by_space, SHARD_COUNT)


def test_a_node_hands_over_its_shards_before_it_exits(loaded_cluster, sample_passages, embedders_by_space):
    cluster = loaded_cluster
    with Workload(cluster.urls, sample_passages, **LOAD) as workload:
        workload.wait_for_progress()
        start_time = time.monotonic()
        for node in cluster.list_names("node"):
            cluster.kill_processes(node, signal_number=signal.SIGTERM)
            assert f"handed over {SHARD_COUNT} of {SHARD_COUNT} shards" in cluster.read_log(node)
            workload.wait_for_progress(write_count=WRITE_COUNT)
            cluster.start_processes(node)
            workload.wait_for_progress(write_count=WRITE_COUNT)
            cluster.wait_until_verified()
    print_availability("rolling restart", workload.history, start_time)
    workload.check_promises(embedders_by_space, SHARD_COUNT)


def test_searches_and_writes_continue_without_control_plane(
    loaded_cluster, sample_passages, embedders_by_space
):
    cluster = loaded_cluster
    with Workload(cluster.urls, sample_passages, **LOAD) as workload:
        workload.wait_for_progress()
        start_time = time.monotonic()
        cluster.kill_processes(*cluster.list_names("controller", "etcd"))
        workload.wait_for_progress(full_answer_count=4000, write_count=3 * WRITE_COUNT)
    print_availability("no control plane", workload.history, start_time)
    workload.check_promises(embedders_by_space, SHARD_COUNT)
