#!/usr/bin/python3
"""Checks P1 to P4 on an empty cluster that runs elsewhere, while something else injects faults.

Loads generated passages, records search and write load, reads every ID back, and checks the history. The
faults must have ended within three minutes after --duration-s. Exits 0 only if there is no violation.
"""

import argparse
import json
import sys
import time

from support.checker import check_history
from support.client import Client
from support.corpus import generate_passages
from support.embedder import Embedder
from support.workload import Workload


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--urls", nargs="+", required=True, help="gateways")
    parser.add_argument("--models", nargs="+", required=True, help="the bundle of each space that may answer")
    parser.add_argument("--seed", type=int, default=1, help="seeds the passages and the workload")
    parser.add_argument("--duration-s", type=float, default=120, help="time under load")
    parser.add_argument("--passages", type=int, default=10_000, help="passages loaded first")
    parser.add_argument("--search-rate", type=float, default=200, help="scheduled searches per second")
    parser.add_argument("--write-rate", type=float, default=300, help="write requests per second")
    arguments = parser.parse_args()

    client = Client(arguments.urls[0])
    state = client.get_cluster_state()
    if state["passage_count"] != 0:
        parser.error(f"the cluster must be empty: passage_count={state['passage_count']}")
    passages = generate_passages(arguments.passages, arguments.seed)
    client.load_passages(passages)
    rates = {"search_rate": arguments.search_rate, "write_rate": arguments.write_rate}
    with Workload(
        arguments.urls, passages, arguments.seed, process_count=3, writers_per_process=12, **rates
    ) as workload:
        for second in range(0, int(arguments.duration_s), 5):
            print(
                f"{second} s: (answers, full answers, acknowledged writes)={workload.get_counters()}",
                flush=True,
            )
            time.sleep(5)
        workload.wait_for_progress()
    workload.read_final_state()
    embedders = {embedder.compute_space_id(): embedder for embedder in map(Embedder, arguments.models)}
    violations = check_history(workload.history, embedders, len(state["shards"]))
    print(violations, json.dumps(workload.history.count_operations()), sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
