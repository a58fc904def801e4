#!/usr/bin/python3
"""Measures the share of full answers and the longest write outage while processes are down or paused.

Prints one JSON line for each scenario and repetition. Every answer is checked against P1 to P4. Searches are
open-loop: one that is refused, partial, or answered over a second after its scheduled time is not full.
"""

import argparse
import json
import tempfile
import time
from collections import defaultdict

import numpy as np
from support.binary import get_model_space, run_driftless
from support.cluster import Cluster
from support.corpus import generate_passages
from support.embedder import Embedder
from support.history import ACKNOWLEDGED
from support.oracle import compute_shard
from support.workload import Workload

SHARD_COUNT = 4
SCENARIOS = ("kill_node", "pause_node", "kill_control_plane")


def measure_write_outage(history, start, end):
    """The longest time within start..end in which some shard acknowledged no write."""
    times_by_shard = defaultdict(lambda: [start, end])
    for write in history.writes:
        times = times_by_shard[compute_shard(write.passage_id, SHARD_COUNT)]
        if write.outcome == ACKNOWLEDGED and start < write.end < end:
            times.append(write.end)
    return max(np.diff(sorted(times)).max() for times in times_by_shard.values())


def summarize_history(history, start, end):
    searches = [search for search in history.searches if start <= search.start < end]
    latencies = np.array([search.end - search.start + search.schedule_delay_s for search in searches])
    is_full = np.array([search.is_full for search in searches]) & (latencies <= 1)
    return {
        "searches": len(searches),
        "not_full": int((~is_full).sum()),
        "full_percent": round(100 * is_full.mean(), 3),
        "p99_ms": round(1000 * np.quantile(latencies, 0.99), 1),
        "maximum_ms": round(1000 * latencies.max(), 1),
        "write_outage_s": round(measure_write_outage(history, start, end), 2),
    }


def run_scenario(scenario, repetition, passages, arguments):
    with tempfile.TemporaryDirectory() as directory:
        model_path = f"{directory}/default.model"
        run_driftless("model", "create", "--output", model_path)
        with Cluster(f"{directory}/cluster", shards=SHARD_COUNT, model=model_path, node_threads=2) as cluster:
            cluster.client.load_passages(passages)
            names = [f"node-{repetition % 3}"]
            if scenario == "kill_control_plane":
                names = cluster.list_names("etcd", "controller")
            stop, restore = cluster.kill_processes, cluster.start_processes
            if scenario == "pause_node":
                stop, restore = cluster.pause_processes, cluster.resume_processes
            options = {"search_rate": arguments.search_rate, "write_rate": 100, "searchers_per_process": 32}
            with Workload(cluster.urls, passages, seed=repetition, process_count=4, **options) as workload:
                time.sleep(2)
                start = time.monotonic()
                stop(*names)
                time.sleep(arguments.duration_s / 2)
                restore(*reversed(names))
                time.sleep(arguments.duration_s / 2)
                end = time.monotonic()
            workload.check_promises({get_model_space(model_path): Embedder(model_path)}, SHARD_COUNT)
    return summarize_history(workload.history, start, end)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS, help="faults to measure"
    )
    parser.add_argument("--repetitions", type=int, default=3, help="each stops another node")
    parser.add_argument("--duration-s", type=float, default=10, help="half during the fault, half after it")
    parser.add_argument("--search-rate", type=float, default=1000, help="scheduled searches per second")
    arguments = parser.parse_args()
    passages = generate_passages(20_000, seed=1)
    for scenario in arguments.scenarios:
        for repetition in range(arguments.repetitions):
            summary = run_scenario(scenario, repetition, passages, arguments)
            print(json.dumps({"scenario": scenario} | summary), flush=True)


if __name__ == "__main__":
    main()
