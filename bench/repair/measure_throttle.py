#!/usr/bin/python3
"""Measures query latency while a node repairs one replica and serves another.

The cluster needs two loaded shards on one node, fault injection, and --controller-argument=--repair-limit=0.
Shard 1 is drifted and then waits for a grant that never comes. Pausing the controllers lets its repair run,
so runs with and without repair alternate on the same data and the same serving work. Arguments after `--`
go to `driftless bench run`. Each run is printed as one JSON line.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

from measure_repair import call_api, wait_until

# The resumed controllers need this long to take over and to withdraw the permission to repair.
CONTROLLER_TAKEOVER_S = 8
MAX_P99_MS = 50
MIN_RATE = 800
CAPACITY_STEP_S = 3
RUN_S = 10


def read_repaired_count(metrics_url: str) -> float:
    with urllib.request.urlopen(metrics_url) as response:
        lines = response.read().decode().splitlines()
    prefix = 'driftless_indexed_vectors_total{source="reembedded"}'
    return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))


def wait_for_repair_progress(metrics_url: str) -> None:
    start_count = read_repaired_count(metrics_url)
    wait_until(lambda: read_repaired_count(metrics_url) > start_count)


def signal_controllers(manifest: dict[str, Any], signal_number: int) -> None:
    for process in manifest["processes"]:
        if process["role"] == "controller":
            os.kill(process["pid"], signal_number)


def run_load(command: list[str], rate: int, duration_s: int, metrics_url: str) -> dict[str, Any]:
    command = [*command, "--rate", str(rate), "--duration", str(duration_s), "--warmup", "1"]
    start_count, start_time = read_repaired_count(metrics_url), time.monotonic()
    report = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
    repair_rate = (read_repaired_count(metrics_url) - start_count) / (time.monotonic() - start_time)
    searches = report["steps"][0]["searches"]
    return {
        "p50_ms": searches["answered_p50_ms"],
        "p99_ms": searches["answered_p99_ms"],
        "unanswered_count": searches["count"] - searches["full"] - searches["partial"],
        "repaired_per_s": round(repair_rate),
    }


def find_capacity(command: list[str], metrics_url: str) -> int:
    """Return the highest rate at which every search is answered, if only in part, with p99 within the objective."""
    # The rate only rises, because a gateway admits less for a while after an overload.
    capacity, rate, failure_count = MIN_RATE, MIN_RATE, 0
    while failure_count < 2:
        result = run_load(command, rate, CAPACITY_STEP_S, metrics_url)
        print(
            f"{rate}/s: p99 {result['p99_ms']} ms, {result['unanswered_count']} unanswered", file=sys.stderr
        )
        if result["unanswered_count"] <= rate * CAPACITY_STEP_S / 1000 and result["p99_ms"] <= MAX_P99_MS:
            capacity, failure_count = rate, 0
        else:
            failure_count += 1
        rate = round(rate * 1.25)
    return capacity


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="that of `cluster up`")
    parser.add_argument("--pair-count", type=int, default=3)
    parser.add_argument("bench_arguments", nargs="+")
    arguments = parser.parse_args()
    manifest = json.loads((arguments.directory / "cluster.json").read_text())
    url = manifest["gateways"][0]
    argv = next(process["argv"] for process in manifest["processes"] if process["role"] == "node")
    metrics_url = f"http://{argv[argv.index('--metrics-listen') + 1]}/metrics"
    command = [argv[0], "bench", "run", "--url", url, *arguments.bench_arguments]

    def get_state() -> str:
        return str(call_api(f"{url}/v1/cluster")["shards"][1]["replicas"][0]["state"])

    # The capacity is kept, so that runs with other node flags get the same load.
    capacity_path = arguments.directory / "capacity"
    for pair_index in range(arguments.pair_count):
        time.sleep(CONTROLLER_TAKEOVER_S if pair_index > 0 else 0)
        if get_state() == "verified":
            call_api(f"{url}/v1/faults", {"kind": "weights", "shard": 1, "stored_fraction": 1})
        wait_until(lambda: get_state() == "drifted")
        if not capacity_path.exists():
            capacity_path.write_text(str(find_capacity(command, metrics_url)))
        rate = int(capacity_path.read_text()) // 2
        print(json.dumps({"rate": rate, **run_load(command, rate, RUN_S, metrics_url)}), flush=True)
        signal_controllers(manifest, signal.SIGSTOP)
        try:
            wait_for_repair_progress(metrics_url)
            print(json.dumps({"rate": rate, **run_load(command, rate, RUN_S, metrics_url)}), flush=True)
        finally:
            signal_controllers(manifest, signal.SIGCONT)


if __name__ == "__main__":
    main()
