"""Audits named walls: PYTHONPATH=tests /usr/bin/python3 -m audit.walls --output-directory DIR --seed 1"""

import argparse
import collections
import json
import os
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

from support.network import ISOLATION_PREFIX

from ..administrator import Administrator
from ..client_processes import open_worker
from ..dataset import fit_models, generate_texts
from ..deployment import Deployment
from ..documents.__main__ import read_records
from ..fault_injector import FaultInjector
from ..scenario import Scenario
from .checker import check_records
from .workload import LAWYERS, MATTERS, Worker

SCENARIO = Scenario(shard_count=4, upgrade_probability=0, max_drift_interval_s=12, has_restores=True)
SCENARIOS = {"direct": SCENARIO, "splits": replace(SCENARIO, shard_count=1, max_split_count=31)}
# The method of Worker that each thread runs, and its argument.
CLIENT_THREADS = [
    *(("run_wall_changes", matter) for matter in MATTERS),
    *[("run_requests", False)] * 6,
    *[("run_requests", True)] * 3,
]


def parse_arguments():
    parser = argparse.ArgumentParser(prog="audit.walls", description=__doc__)
    parser.add_argument(
        "--output-directory", type=Path, required=True, help="a new directory for records and logs"
    )
    parser.add_argument("--scenario", choices=SCENARIOS, default="direct")
    parser.add_argument("--seed", type=int, default=1, help="fixes the random choices, not the timing")
    parser.add_argument("--round-count", type=int, default=20, help="every third round restores etcd")
    parser.add_argument("--binary", default=os.environ.get("DRIFTLESS_BINARY", "build/driftless"))
    return parser.parse_args()


def record_history(settings, fault_injector, round_count):
    """Run the load and the faults. Return the violations of liveness."""
    with open_worker(settings, "load", Worker) as worker:
        worker.load_passages()
    stop_event, violations = threading.Event(), []

    def run_thread(index, method, argument):
        with open_worker(settings, f"t{index}", Worker) as worker:
            getattr(worker, method)(stop_event, argument)

    with ThreadPoolExecutor(len(CLIENT_THREADS)) as executor:
        clients = [executor.submit(run_thread, index, *each) for index, each in enumerate(CLIENT_THREADS)]
        try:
            fault_injector.save_etcd_snapshot()
            for _ in range(round_count):
                fault_injector.run_round()
        except (AssertionError, TimeoutError) as error:
            violations.append({"kind": "cluster_failed", "detail": str(error)})
        finally:
            stop_event.set()
    errors = filter(None, (client.exception() for client in clients))
    return violations + [{"kind": "client_failed", "detail": repr(error)} for error in errors]


def main():
    arguments = parse_arguments()
    if "DRIFTLESS_AUDIT_ISOLATED" not in os.environ:
        os.environ["DRIFTLESS_AUDIT_ISOLATED"] = "1"
        os.execvp(
            ISOLATION_PREFIX[0], [*ISOLATION_PREFIX, sys.executable, "-m", "audit.walls", *sys.argv[1:]]
        )
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    scenario = SCENARIOS[arguments.scenario]
    texts = generate_texts(arguments.seed, scenario.text_count)
    model_paths, _ = fit_models(arguments.binary, texts, directory, False)
    deployment = Deployment(arguments.binary, directory, scenario)
    with open(directory / "faults.jsonl", "w") as log_file:
        generator, gateway_names = random.Random(arguments.seed), deployment.list_names("gateway")
        administrator = Administrator(
            deployment.urls, gateway_names, generator, model_paths, log_file, scenario
        )
        administrator.prepare_cluster(
            dict.fromkeys(["matter", "kind"], "keyword"), {"deny": {"matter": "other"}}
        )
        for name, fields in LAWYERS.items():
            administrator.create_key(name, {"role": "write", **fields})
        settings = SimpleNamespace(
            urls=deployment.urls, secrets=administrator.secrets, seed=arguments.seed, directory=directory
        )
        fault_injector = FaultInjector(deployment, administrator, random.Random(arguments.seed), True)
        violations = record_history(settings, fault_injector, arguments.round_count)
    history_violations, counts = check_records(read_records(directory))
    violations += history_violations
    (directory / "violations.jsonl").write_text("".join(json.dumps(each) + "\n" for each in violations))
    summary = {
        "counts": dict(sorted(counts.items())),
        "faults": administrator.fault_counts,
        "violations": collections.Counter(violation["kind"] for violation in violations),
    }
    (directory / "summary.json").write_text(json.dumps(summary, indent=2))
    print(json.dumps(summary))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
