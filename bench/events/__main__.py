"""Measures searches and writes during failures and maintenance, and prints one line of JSON for each event.

Run it as `python3 -m bench.events`. It exits with 1 if an answer was wrong. See docs/internals/benchmark.md.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from .injection import EVENTS, Experiment
from .local_cluster import NODE_COUNT, LocalCluster, wait_until

CAPACITY_SHARE = 0.6
WINDOW_S = 5
MAX_P99_MS = 50
MAX_MISSED_SHARE = 0.001
THREAD_NAME_COUNT = 6  # The busiest are reported.
WARM_UP_S = 2  # Of unreported traffic, while the connections open.
MARGIN_S = 2  # Of traffic before each event, and after the recovery.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="passage files to splice")
    parser.add_argument("--binary", type=Path, default=Path("build/driftless"))
    parser.add_argument("--models", nargs=2, type=Path, required=True, help="the initial and the next model")
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--count", type=int, default=400_000, help="passages")
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--node-cores", type=int, default=1, help="cores of each of the three nodes")
    parser.add_argument("--rate", type=int, help="searches per second (default: 60%% of the capacity)")
    parser.add_argument("--duration", type=float, default=15, help="seconds of each failure and of the burst")
    parser.add_argument("--check-count", type=int, default=200, help="answers to check for each event")
    parser.add_argument("--base-port", type=int, default=7700)
    parser.add_argument("--directory", type=Path, help="keeps the loaded cluster there for later runs")
    arguments = parser.parse_args()
    if (core_count := len(os.sched_getaffinity(0))) <= NODE_COUNT * arguments.node_cores:
        parser.error(f"--node-cores={arguments.node_cores} leaves none of {core_count} cores to the gateways")
    return arguments


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, experiment: Experiment) -> None:
        self._arguments, self._experiment, self._cluster = arguments, experiment, experiment.cluster
        self._corpus_options = [*arguments.files, "--profile=mixed", f"--count={arguments.count}"]

    def load_corpus(self) -> None:
        command = self._cluster.build_command("bench", "corpus", "--documents", *self._corpus_options)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as corpus:
            self._cluster.run_command("load", "--documents", "-", stdin=corpus.stdout)

    def find_rate(self) -> int:
        with self._start_traffic(
            "--find-capacity", "--rate=4000", "--duration=3", "--check-count=0"
        ) as traffic:
            capacity = json.loads(traffic.communicate()[0])["capacity_per_s"]
        if not capacity:
            sys.exit(f"no rate has p99 <= {MAX_P99_MS} ms: use an idle machine, or set --rate")
        print(json.dumps({"capacity_per_s": capacity}), flush=True)
        return round(CAPACITY_SHARE * float(capacity))

    def measure_event(self, event: str, rate: int) -> dict[str, Any]:
        answer_log = self._experiment.directory / "answers"
        burst_s = self._experiment.duration_s if event == "write_burst" else 0
        models = {self._experiment.models[0]}
        with self._start_traffic(
            f"--rate={rate}",
            f"--warmup={WARM_UP_S}",
            f"--window={WINDOW_S}",
            "--timeline-step=1",
            f"--duration={WINDOW_S * (1 + (MARGIN_S + burst_s) // WINDOW_S)}",
            "--extend-until-input",
            f"--burst-start={MARGIN_S}",
            f"--burst-duration={burst_s}",
            f"--check-count={self._arguments.check_count}",
            f"--answer-log={answer_log}",
            stderr=subprocess.PIPE,
        ) as traffic:
            if b"sending traffic\n" not in (traffic.stderr or ()):  # Reads only up to that line.
                sys.exit(f"the load generator ended with exit code {traffic.wait()} before {event}")
            start_time = time.time() + WARM_UP_S
            time.sleep(WARM_UP_S + MARGIN_S)
            start_thread_times_ns = self._cluster.read_thread_times_ns()
            EVENTS[event](self._experiment)
            end_time = time.time()
            time.sleep(1)  # The controller learns of the event's last step with a heartbeat.
            wait_until(self._cluster.is_verified)
            recovery_s = time.time() - end_time
            thread_times_ns = self._cluster.read_thread_times_ns() - start_thread_times_ns
            time.sleep(MARGIN_S)
            step = json.loads(traffic.communicate(b"\n")[0])["steps"][0]
        models = models | {self._experiment.models[0]} if self._arguments.check_count else set()
        checks = [self._check_answers(answer_log, model) for model in models]
        return {
            "event": event,
            "rate": rate,
            "event_s": round(end_time - start_time - MARGIN_S, 1),
            "recovery_s": round(recovery_s, 1),
            **summarize_step(step, allows_partial=event == "drift_storm"),
            "full_answers_after_s": round(max(find_last_partial_time(step) - end_time, 0), 1),
            "core_s": {
                name: round(time_ns / 1e9) for name, time_ns in thread_times_ns.most_common(THREAD_NAME_COUNT)
            },
            "checked_count": sum(check["checked"] for check in checks),
            "wrong_count": sum(check["wrong"] for check in checks),
            "wrong_examples": [example for check in checks for example in check["examples"]],
        }

    def _start_traffic(self, *options: str, stderr: int | None = None) -> subprocess.Popen[bytes]:
        urls = ",".join(self._cluster.list_urls())
        command = self._cluster.build_command(
            "bench", "run", *self._corpus_options, "--url", urls, "--threads=4", *options
        )
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr)

    def _check_answers(self, answer_log: Path, model: Path) -> Any:
        options = [*self._corpus_options, f"--model={model}", f"--answer-log={answer_log}"]
        # It prints its report even if an answer is wrong, or none is in the model's space.
        command = self._cluster.build_command("bench", "check", *options)
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)["check"]


def find_last_partial_time(step: dict[str, Any]) -> float:
    points = [point for point in step["timeline"] if point["searches"]["partial"]]
    return float(step["start_unix_s"] + points[-1]["start_s"] + points[-1]["duration_s"]) if points else 0


def summarize_step(step: dict[str, Any], allows_partial: bool) -> dict[str, Any]:
    searches, writes, windows = step["searches"], step["writes"], step["windows"]
    answered_count = searches["full"] + (searches["partial"] if allows_partial else 0)
    missed_share = 1 - answered_count / searches["count"]
    p99s_ms = [window["searches"]["answered_p99_ms"] for window in windows]
    return {
        "meets_target": missed_share <= MAX_MISSED_SHARE
        and all(p99_ms is not None and p99_ms <= MAX_P99_MS for p99_ms in p99s_ms),
        "missed_percent": round(100 * missed_share, 2),
        "p99_ms_by_window": p99s_ms,
        "partial_count_by_window": [window["searches"]["partial"] for window in windows],
        "write_p50_ms_by_window": [window["writes"]["answered_p50_ms"] for window in windows],
        "write_count": writes["count"],
        "accepted_write_count": writes["full"],
        "max_write_ms": writes["answered_max_ms"],
    }


def main() -> int:
    arguments = parse_arguments()
    wrong_count = 0
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        binary, models = arguments.binary.resolve(), [model.resolve() for model in arguments.models]
        cluster_directory = (arguments.directory or directory) / "cluster"
        is_loaded = cluster_directory.exists()
        cluster = LocalCluster(binary, cluster_directory, arguments.base_port, arguments.node_cores)
        benchmark = Benchmark(
            arguments, Experiment(cluster, directory, models, arguments.shards, arguments.duration)
        )
        try:
            cluster.start_cluster(models[0], arguments.shards)
            if not is_loaded:
                benchmark.load_corpus()
            wait_until(cluster.is_idle)
            rate = arguments.rate or benchmark.find_rate()
            for event in arguments.events:
                figures = benchmark.measure_event(event, rate)
                wrong_count += figures["wrong_count"]
                print(json.dumps(figures), flush=True)
        finally:
            cluster.stop_cluster()
    return 1 if wrong_count else 0


if __name__ == "__main__":
    sys.exit(main())
