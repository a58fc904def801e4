#!/usr/bin/python3
"""Runs a cluster under load and random faults, then checks the clients' history against P1 to P4.

Exits 0 only if the history has no violation, no process crashed, and the cluster recovered by itself after
every round of faults. The output directory keeps the logs, the fault schedule and the history.
"""

import argparse
import json
import os
import pickle
import random
import shutil
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

from support.binary import get_model_space, run_driftless
from support.checker import check_history
from support.corpus import generate_passages, write_passages
from support.drift import SENSITIVE_TEXTS, make_sensitive_passages
from support.embedder import Embedder
from support.nemesis import FAULT_WEIGHTS, Nemesis
from support.network import ISOLATION_PREFIX, PartitionableCluster
from support.workload import Workload

ISOLATION_VARIABLE = "DRIFTLESS_FAULT_TEST_ISOLATED"
# Longer than the controller takes to notice a restart, so that "verified" describes the new process.
SETTLING_TIME_S = 3


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--seed", type=int, default=1, help="seeds the faults and the workload")
    parser.add_argument("--duration-s", type=float, default=1800, help="time under load")
    parser.add_argument(
        "--minimum-answers", type=int, default=0, help="extends the run until it has that many"
    )
    parser.add_argument("--round-s", type=float, default=30, help="time between two full recoveries")
    parser.add_argument(
        "--faults", nargs="+", choices=FAULT_WEIGHTS, default=list(FAULT_WEIGHTS), help="kinds"
    )
    parser.add_argument("--mean-gap-s", type=float, default=1.3, help="time between two steps of faults")
    parser.add_argument("--shards", type=int, default=8, help="shards")
    parser.add_argument("--splits-per-round", type=int, default=0, help="shards that split beside the faults")
    parser.add_argument("--replicas", type=int, default=3, choices=range(3, 8), help="of each shard")
    parser.add_argument("--nodes", type=int, default=4, help="node processes")
    parser.add_argument("--passages", type=int, default=10_000, help="passages loaded before the faults")
    parser.add_argument("--search-rate", type=float, default=800, help="scheduled searches per second")
    parser.add_argument("--write-rate", type=float, default=50, help="write requests per second")
    parser.add_argument("--insecure", action="store_true", help="as for `cluster up`")
    for role in ("node", "gateway", "controller"):
        parser.add_argument(f"--{role}-argument", action="append", default=[], help="as for `cluster up`")
    return parser.parse_args()


def log_event(message):
    """Print both clocks: process logs use the wall clock, and the history uses the monotonic one."""
    print(f"{datetime.now(UTC):%H:%M:%S.%f}"[:-3], f"{time.monotonic():.3f}", message, flush=True)


def fit_models(directory, passages):
    """Return the paths of two models, by space."""
    passage_path = write_passages(directory / "passages.jsonl", passages)
    paths = [directory / f"seed-{seed}.model" for seed in (1, 2)]
    for seed, path in enumerate(paths, 1):
        run_driftless("model", "fit", passage_path, "--output", path, "--seed", seed)
    return {get_model_space(path): path for path in paths}


def run_rounds(arguments, cluster, nemesis, workload):
    deadline = time.monotonic() + arguments.duration_s
    while time.monotonic() < deadline or workload.get_counters()[0] < arguments.minimum_answers:
        if arguments.splits_per_round:
            state = cluster.wait_for_state(
                lambda state: not state["split"] and not state["upgrade"], "it is idle"
            )
            cluster.run_command("shards", "split", "--to", len(state["shards"]) + arguments.splits_per_round)
        nemesis.run_round(arguments.round_s, arguments.mean_gap_s)
        healed_at = time.monotonic()
        time.sleep(SETTLING_TIME_S)
        if defects := cluster.list_defects():
            raise AssertionError("\n".join(defects))
        cluster.wait_until_verified()
        workload.wait_for_progress()
        log_event(f"recovered in {time.monotonic() - healed_at:.1f} s; counters={workload.get_counters()}")
    cluster.wait_for_state(lambda state: state["target_space"] is None, "the upgrade finishes")
    cluster.wait_for_state(lambda state: not state["split"], "the splits finish")


def run_fault_test(arguments):
    """Return the list of failures."""
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    passages = generate_passages(arguments.passages, arguments.seed) + make_sensitive_passages(200)
    models = fit_models(directory, passages)
    cluster = PartitionableCluster(
        directory / "cluster",
        shards=arguments.shards,
        replicas=arguments.replicas,
        nodes=arguments.nodes,
        node_threads=2,
        model=next(iter(models.values())),
        enable_fault_injection=True,
        insecure=arguments.insecure,
        node_argument=arguments.node_argument,
        gateway_argument=arguments.gateway_argument,
        controller_argument=arguments.controller_argument,
    )
    nemesis = Nemesis(cluster, random.Random(arguments.seed), arguments.faults, models, log_event)
    workload = None
    failures = []
    try:
        with cluster:
            cluster.client.load_passages(passages)
            workload = Workload(
                cluster.urls,
                passages,
                seed=arguments.seed,
                search_rate=arguments.search_rate,
                write_rate=arguments.write_rate,
                process_count=1 + int(arguments.search_rate) // 250,
                searchers_per_process=32,
                extra_texts=SENSITIVE_TEXTS,
            )
            with workload:
                run_rounds(arguments, cluster, nemesis, workload)
            passage_count = len(workload.read_final_state())
            cluster.wait_for_state(lambda state: state["passage_count"] == passage_count, f"{passage_count=}")
    except (AssertionError, TimeoutError) as error:
        if workload is None:
            raise
        failures.append(f"{error!s}\n{error.__context__ or ''}")
    with open(directory / "history.pickle", "wb") as output:
        pickle.dump(workload.history, output)
    log_event("checking the history")
    embedders = {space: Embedder(path) for space, path in models.items()}
    if violations := check_history(
        workload.history, embedders, arguments.shards, sys.maxsize if arguments.splits_per_round else 0
    ):
        failures.append(str(violations))
    summary = workload.history.count_operations() | {"faults": nemesis.fault_counts}
    log_event(json.dumps(summary | {"violations": violations.counts}))
    if not failures:
        shutil.rmtree(cluster.directory / "old-disks", ignore_errors=True)
        cluster.remove_data()
    return failures


def main():
    arguments = parse_arguments()
    if ISOLATION_VARIABLE not in os.environ:
        command = [*ISOLATION_PREFIX, sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {ISOLATION_VARIABLE: "1"})
    failures = run_fault_test(arguments)
    log_event("\n".join(["FAILED", *failures]) if failures else "PASSED")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
