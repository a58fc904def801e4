"""Audits documents: PYTHONPATH=tests /usr/bin/python3 -m audit.documents --output-directory DIR --seed 1"""

import argparse
import collections
import gzip
import json
import multiprocessing
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from support.network import ISOLATION_PREFIX

from ..administrator import Administrator
from ..client_processes import open_record_file, open_worker
from ..dataset import fit_models, generate_texts
from ..deployment import Deployment
from ..fault_injector import FaultInjector
from ..node_files import find_tags
from ..scenario import Scenario
from .checker import check_records
from .dataset import DOCUMENT_IDS, FIELDS
from .model import VISIBLE_CLIENT
from .workload import Worker

SCENARIO = Scenario(shard_count=6, think_time_s=0.03, upgrade_probability=0.3, max_drift_interval_s=6)
SCENARIOS = {
    "direct": SCENARIO,
    "fetched": replace(SCENARIO, gateway_arguments=("--max-spare-texts=0",), has_restores=True),
    "splits": replace(
        SCENARIO,
        shard_count=1,
        upgrade_probability=0.1,
        has_restores=True,
        max_split_count=31,
        has_handovers=True,
        first_model_index=1,
    ),
}
# Each list is a process, and each element a thread: its method of Worker, and whether it uses the long group.
CLIENT_PROCESSES = [
    [("run_writes", False)] * 5 + [("run_reads", False)] * 6,
    [("run_writes", True)] * 2 + [("run_reads", True)] * 3 + [("run_backups", True)],
]
# Only one round in this many has an erasure, because no fault is active while it is awaited.
ERASURE_ROUND_INTERVAL = 4


@dataclass(frozen=True)
class Settings:
    binary: str
    urls: list
    secrets: dict
    texts: list
    seed: int
    directory: Path
    scenario: Scenario


def parse_arguments():
    parser = argparse.ArgumentParser(prog="audit.documents", description=__doc__)
    parser.add_argument(
        "--output-directory", type=Path, required=True, help="a new directory for records and logs"
    )
    parser.add_argument("--scenario", choices=SCENARIOS, default="direct")
    parser.add_argument("--seed", type=int, default=1, help="fixes the random choices, not the timing")
    parser.add_argument("--round-count", type=int, default=20, help="a round of faults takes about 20 s")
    parser.add_argument("--binary", default=os.environ.get("DRIFTLESS_BINARY", "build/driftless"))
    return parser.parse_args()


def run_client_process(settings, process_index, stop_event):
    def run_thread(thread_index):
        method, uses_long_group = CLIENT_PROCESSES[process_index][thread_index]
        name = f"p{process_index}t{thread_index}"
        with open_worker(settings, name, Worker, uses_long_group=uses_long_group) as worker:
            getattr(worker, method)(stop_event)

    thread_count = len(CLIENT_PROCESSES[process_index])
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(run_thread, range(thread_count)))


def run_round_with_erasure(deployment, administrator, run_round):
    """Record the tags that the nodes' files hold after an erasure that overlaps the round."""
    start, erasure_id = time.monotonic(), administrator.start_erasure()
    run_round()
    administrator.wait_for_erasure(erasure_id)
    paths = {}
    for name in deployment.list_names("node"):
        paths |= find_tags(deployment.get_data_directory(name))
    with open_record_file(deployment.directory, "erasures") as output:
        print(json.dumps({"operation": "erasure", "start": start, "paths": paths}), file=output)


def record_history(settings, deployment, administrator, round_count):
    """Run the load and the faults, then take a last backup. Return the violations of liveness."""
    with open_worker(settings, "load", Worker) as worker:
        for document_id in DOCUMENT_IDS:
            worker.amend_document(document_id, "admin")
    stop_event = multiprocessing.Event()
    processes = [
        multiprocessing.Process(target=run_client_process, args=(settings, index, stop_event), daemon=True)
        for index in range(len(CLIENT_PROCESSES))
    ]
    for process in processes:
        process.start()
    fault_injector = FaultInjector(
        deployment, administrator, random.Random(settings.seed), settings.scenario.has_restores
    )
    fault_injector.save_etcd_snapshot()
    violations = []
    try:
        for round_index in range(round_count):
            if round_index % ERASURE_ROUND_INTERVAL == 1:
                run_round_with_erasure(deployment, administrator, fault_injector.run_round)
            else:
                fault_injector.run_round()
    except (AssertionError, TimeoutError) as error:
        violations.append({"kind": "cluster_failed", "detail": str(error)})
    stop_event.set()
    for process in processes:
        process.join()
    violations += [{"kind": "client_failed"} for process in processes if process.exitcode]
    with open_worker(settings, "final", Worker) as worker:
        return violations or ([] if worker.record_backup() else [{"kind": "final_backup_failed"}])


def read_records(directory):
    return [
        json.loads(line)
        for path in directory.glob("*.record.gz")
        for line in gzip.decompress(path.read_bytes()).splitlines()
    ]


def main():
    arguments = parse_arguments()
    if "DRIFTLESS_AUDIT_ISOLATED" not in os.environ:
        os.environ["DRIFTLESS_AUDIT_ISOLATED"] = "1"
        os.execvp(
            ISOLATION_PREFIX[0], [*ISOLATION_PREFIX, sys.executable, "-m", "audit.documents", *sys.argv[1:]]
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
        administrator.prepare_cluster(dict.fromkeys(FIELDS, "keyword"), {"allow": {"client": VISIBLE_CLIENT}})
        settings = Settings(
            arguments.binary,
            deployment.urls,
            administrator.secrets,
            texts,
            arguments.seed,
            directory,
            scenario,
        )
        violations = record_history(settings, deployment, administrator, arguments.round_count)
    if not violations:
        deployment.kill_processes(deployment.names)
    history_violations, counts = check_records(read_records(directory))
    violations += history_violations
    (directory / "violations.jsonl").write_text(
        "".join(json.dumps(violation) + "\n" for violation in violations)
    )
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
