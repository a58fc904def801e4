#!/usr/bin/python3
"""Measures how long splits take, how long writes wait meanwhile, and how many answers are not full."""

import argparse
import json
import tempfile
import time

from support.binary import get_model_space, run_driftless
from support.cluster import Cluster
from support.corpus import generate_passages
from support.embedder import Embedder
from support.history import ACKNOWLEDGED
from support.splits import split_shards
from support.workload import Workload

# The workload writes these. Any further passages are filler, which the checker of searches does not know.
CHECKED_PASSAGE_COUNT = 40000
FILLER_TEXT = " ".join(f"qz{index}x" for index in range(100))


def load_filler(cluster, passage_count):
    for start in range(0, passage_count, 10000):
        indexes = range(start, min(passage_count, start + 10000))
        lines = [
            {"id": f"filler-{index // 100}#{index % 100}", "text": f"{FILLER_TEXT} qz{index}y"}
            for index in indexes
        ]
        cluster.client.load_passages(lines, len(lines))


def summarize_period(history, start_time, end_time):
    searches = [search for search in history.searches if start_time <= search.start < end_time]
    writes = [write for write in history.writes if start_time <= write.start < end_time]
    durations_s = sorted(write.end - write.start for write in writes)
    return {
        "seconds": round(end_time - start_time, 1),
        "searches": len(searches),
        "not_full": sum(not search.is_full for search in searches),
        "search_max_s": round(max(search.end - search.start for search in searches), 3),
        "writes": len(writes),
        "not_acknowledged": sum(write.outcome != ACKNOWLEDGED for write in writes),
        "write_p99_s": round(durations_s[len(durations_s) * 99 // 100], 3),
        "write_max_s": round(durations_s[-1], 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=4, help="Each is split once")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--passages", type=int, default=200000)
    parser.add_argument("--rate", type=int, default=100, help="Of searches, and of writes")
    arguments = parser.parse_args()
    passages = generate_passages(min(arguments.passages, CHECKED_PASSAGE_COUNT), seed=1)
    filler_count = arguments.passages - len(passages)
    with tempfile.TemporaryDirectory() as directory:
        model_path = f"{directory}/default.model"
        run_driftless("model", "create", "--output", model_path)
        options = {"shards": arguments.shards, "nodes": arguments.nodes, "node_threads": 2}
        with Cluster(f"{directory}/cluster", model=model_path, **options) as cluster:
            load_filler(cluster, filler_count)
            cluster.client.load_passages(passages)
            rates = {"search_rate": arguments.rate, "write_rate": arguments.rate}
            with Workload(cluster.urls, passages, writers_per_process=16, **rates) as workload:
                time.sleep(5)
                times = [time.monotonic()]
                time.sleep(5)
                times.append(time.monotonic())
                split_shards(cluster, 2 * arguments.shards, timeout_s=3600)
                times.append(time.monotonic())
            for name, period in (("before", times[:2]), ("during", times[1:])):
                print(name, json.dumps(summarize_period(workload.history, *period)), flush=True)
            if filler_count:
                workload.history.searches.clear()
            embedders = {get_model_space(model_path): Embedder(model_path)}
            final_passages = workload.check_promises(embedders, arguments.shards, arguments.shards)
            assert cluster.client.count_passages() == len(final_passages) + filler_count


if __name__ == "__main__":
    main()
