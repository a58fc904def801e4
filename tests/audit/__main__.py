"""Runs the audit: PYTHONPATH=tests /usr/bin/python3 -m audit --output-directory DIR --seed 1 --duration-s 300"""

import argparse
import collections
import functools
import gc
import gzip
import json
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

from support.network import ISOLATION_PREFIX

from .administrator import Administrator
from .checker import Checker
from .client_processes import run_client_process, run_final_process, run_load_process
from .dataset import fit_models, generate_texts
from .deployment import Deployment
from .fault_injector import FaultInjector
from .pair_monitor import PairMonitor
from .scenario import SCENARIOS
from .workload import Settings

CLIENT_PROCESS_COUNT = 4


def parse_arguments():
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    parser.add_argument(
        "--output-directory", type=Path, required=True, help="a new directory for records and logs"
    )
    parser.add_argument("--scenario", choices=SCENARIOS, default="direct")
    parser.add_argument("--seed", type=int, default=1, help="fixes the random choices, not the timing")
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--binary", default=os.environ.get("DRIFTLESS_BINARY", "build/driftless"))
    parser.add_argument(
        "--gateways",
        nargs="+",
        metavar="NAME=URL",
        help="audit this empty cluster, which has fault injection enabled. The audit injects only drift and "
        "upgrades: start your own faults when it prints 'load started', and undo them within --duration-s.",
    )
    parser.add_argument(
        "--node-metrics", nargs="+", default=[], metavar="URL", help="with --gateways: each node's /metrics"
    )
    arguments = parser.parse_args()
    if arguments.gateways and SCENARIOS[arguments.scenario].has_layouts and not arguments.node_metrics:
        parser.error(f"--scenario {arguments.scenario} with --gateways needs --node-metrics")
    return arguments


def start_processes(function, settings, argument):
    processes = [
        multiprocessing.Process(target=function, args=(settings, index, argument), daemon=True)
        for index in range(CLIENT_PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    return processes


def join_processes(processes):
    """Wait for all processes, and return a violation for each that failed."""
    for process in processes:
        process.join()
    return [
        {"kind": "client_failed", "detail": "see its traceback"} for process in processes if process.exitcode
    ]


def record_history(settings, administrator, run_fault_round, metrics_urls, duration_s):
    """Run the load and the faults, then read everything. Return the violations of liveness."""
    if violations := join_processes(start_processes(run_load_process, settings, CLIENT_PROCESS_COUNT)):
        return violations
    stop_event = multiprocessing.Event()
    processes = start_processes(run_client_process, settings, stop_event)
    pair_monitor = PairMonitor(metrics_urls)

    def wait_for_layouts():
        if settings.scenario.has_layouts:
            pair_monitor.wait_until_pruned(settings.scenario.recovery_timeout_s)
            administrator.log_event("pruned", pair_monitor.get_counts())

    try:
        administrator.check_jitter()
        wait_for_layouts()
        print("load started", flush=True)
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            run_fault_round()
            wait_for_layouts()
        state = administrator.wait_until_healthy(is_upgrade_allowed=False)
        administrator.log_event("final_state", state)
        wait_for_layouts()
        administrator.pair_counts = pair_monitor.get_counts()
        if administrator.fault_counts["drift"] and not state["drift_alarm_count"]:
            raise AssertionError("drift_alarm_count is 0 after drifts")
    except (AssertionError, TimeoutError) as error:
        print(error, flush=True)
        stop_event.set()
        return [{"kind": "cluster_failed", "detail": str(error)}, *join_processes(processes)]
    stop_event.set()
    violations = join_processes(processes)
    return violations + join_processes(start_processes(run_final_process, settings, CLIENT_PROCESS_COUNT))


def check_history(directory, distances, shard_count, max_split_count):
    gc.disable()  # The records hold millions of objects and no cycles.
    records = []
    for path in directory.glob("*.record.gz"):
        with gzip.open(path, "rt") as lines:
            records.extend(map(json.loads, lines))
    checker = Checker(distances, shard_count, max_split_count)
    return checker.check_records(records), checker.counts


def build_local_round(deployment, administrator, generator, settings):
    """Return the function that runs one round of faults on deployment."""
    from .maintenance import Maintenance  # A deployed cluster is audited without the package zstandard.

    scenario = settings.scenario
    maintenance = Maintenance(deployment, administrator, generator, settings)
    fault_injector = FaultInjector(deployment, administrator, generator, scenario.has_restores)
    fault_injector.save_etcd_snapshot()
    run_round = maintenance.run_damage_round if scenario.has_file_damage else fault_injector.run_round
    return (
        functools.partial(maintenance.run_erasure_during, run_round) if scenario.has_features else run_round
    )


def main():
    arguments = parse_arguments()
    if not arguments.gateways and "DRIFTLESS_AUDIT_ISOLATED" not in os.environ:
        os.environ["DRIFTLESS_AUDIT_ISOLATED"] = "1"
        os.execvp(ISOLATION_PREFIX[0], [*ISOLATION_PREFIX, sys.executable, "-m", "audit", *sys.argv[1:]])
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    generator = random.Random(arguments.seed)
    scenario = SCENARIOS[arguments.scenario]
    texts = generate_texts(arguments.seed, scenario.text_count)
    model_paths, distances = fit_models(arguments.binary, texts, directory, scenario.has_features)
    if arguments.gateways:
        gateways = dict(gateway.split("=", 1) for gateway in arguments.gateways)
        metrics_urls, foreign_urls = arguments.node_metrics, []
    else:
        deployment = Deployment(arguments.binary, directory, scenario)
        metrics_urls, foreign_urls = deployment.metrics_urls, deployment.foreign_urls
        gateways = dict(zip(deployment.list_names("gateway"), deployment.urls, strict=True))
    urls = list(gateways.values())

    with open(directory / "faults.jsonl", "w") as log_file:
        administrator = Administrator(
            urls, list(gateways), random.Random(generator.random()), model_paths, log_file, scenario
        )
        administrator.prepare_cluster()
        settings = Settings(
            urls,
            administrator.secrets,
            texts,
            administrator.shard_count,
            arguments.seed,
            directory,
            scenario,
            foreign_urls,
        )
        if arguments.gateways:
            run_fault_round = functools.partial(administrator.run_api_faults, 15)
        else:
            run_fault_round = build_local_round(deployment, administrator, generator, settings)
        administrator.revoke_key()
        (directory / "secrets.json").write_text(json.dumps(administrator.secrets))
        violations = record_history(
            settings, administrator, run_fault_round, metrics_urls, arguments.duration_s
        )
    if not arguments.gateways and not violations:
        deployment.kill_processes(deployment.names)

    history_violations, counts = check_history(
        directory, distances, administrator.shard_count, scenario.max_split_count
    )
    violations += history_violations
    (directory / "violations.jsonl").write_text(
        "".join(json.dumps(violation) + "\n" for violation in violations)
    )
    summary = {
        "counts": dict(sorted(counts.items())),
        "faults": administrator.fault_counts,
        "index_pairs": administrator.pair_counts,
        "violations": collections.Counter(violation["kind"] for violation in violations),
    }
    (directory / "summary.json").write_text(json.dumps(summary, indent=2))
    print(json.dumps(summary))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
