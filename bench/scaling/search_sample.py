"""Compares a gateway that has a search sample with one that has none, on one cluster of one machine.

Each run prints a line of JSON. Times are processor time for each search, of all nodes or of the gateway.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

WARMUP_S = 2
COUNTERS = {
    "guessed": "search_guessed_thresholds_total",
    "repeated": "search_repeated_scans_total",
    "fetched": 'search_stage_seconds_count{stage="fetch"}',
    "texts": 'search_texts_total{source="scan"}',
}


def read_metric(url: str, series: str) -> float:
    with urllib.request.urlopen(url + "/metrics") as response:
        match = re.search(rf"^driftless_{re.escape(series)} (\S+)", response.read().decode(), re.MULTILINE)
    return float(match[1]) if match else 0


def read_processor_us(pids: list[int], thread_name: str = "") -> float:
    threads = [thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()]
    return sum(
        int((thread / "schedstat").read_text().split()[0]) / 1000
        for thread in threads
        if thread_name in ("", (thread / "comm").read_text().strip())
    )


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.corpus = [*arguments.files, "--profile=mixed", f"--count={arguments.count}"]
        self.urls = [f"http://127.0.0.1:{arguments.base_port + index}" for index in (0, 1)]
        self.manifest_path: Path = arguments.directory / "cluster.json"

    def make_command(self, *arguments: object) -> list[str]:
        return [self.arguments.driftless, *map(str, arguments)]

    def run_cluster_command(self, *arguments: object) -> None:
        command = self.make_command("cluster", *arguments, "--directory", self.arguments.directory)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def list_pids(self, role: str) -> list[int]:
        processes = json.loads(self.manifest_path.read_text())["processes"]
        return [process["pid"] for process in processes if process["role"] == role]

    def load_corpus(self) -> None:
        loaders = []
        step = self.arguments.count // self.arguments.loaders
        for index in range(self.arguments.loaders):
            bounds = f"--begin={index * step}", f"--end={(index + 1) * step}"
            command = self.make_command("bench", "corpus", "--documents", *self.corpus, *bounds)
            corpus = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            command = self.make_command("load", "--documents", "-", "--url", self.urls[index % 2])
            quiet = subprocess.DEVNULL
            loaders.append(subprocess.Popen(command, stdin=corpus.stdout, stdout=quiet, stderr=quiet))
        if any(loader.wait() for loader in loaders):
            raise RuntimeError("a load has failed")

    def enable_sample(self) -> None:
        """Restarts the first gateway with a sample, and waits for that."""
        os.kill(self.list_pids("gateway")[0], signal.SIGTERM)
        manifest = json.loads(self.manifest_path.read_text())
        gateway = next(process for process in manifest["processes"] if process["role"] == "gateway")
        gateway["argv"][gateway["argv"].index("--sample-share=0")] = f"--sample-share={self.arguments.share}"
        self.manifest_path.write_text(json.dumps(manifest))
        time.sleep(3)
        self.run_cluster_command("start", gateway["name"])
        while True:
            time.sleep(1)
            if read_metric(self.urls[0], "search_sample_passages") and not read_metric(
                self.urls[0], "search_sample_loading"
            ):
                return

    def read_totals(self, gateway_index: int) -> dict[str, float]:
        url = self.urls[gateway_index]
        return {name: read_metric(url, series) for name, series in COUNTERS.items()} | {
            "searches": read_metric(url, 'searches_total{outcome="full"}'),
            "node_us": read_processor_us(self.list_pids("node")),
            "scan_thread_us": read_processor_us(self.list_pids("node"), "scan"),
            "gateway_us": read_processor_us([self.list_pids("gateway")[gateway_index]]),
        }

    def measure_run(self, gateway_index: int, seed: int, check_count: int) -> dict[str, Any]:
        arguments = self.arguments
        start_time = int(time.time()) + 3
        command = self.make_command(
            *("bench", "run", *self.corpus, "--model", arguments.model, "--url", self.urls[gateway_index]),
            *("--rate", arguments.rate, "--warmup", WARMUP_S, "--duration", arguments.duration),
            *("--query-seed", seed, "--check-count", check_count, "--start-time", start_time),
        )
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as generator:
            time.sleep(start_time + WARMUP_S - time.time())
            before = self.read_totals(gateway_index)
            time.sleep(arguments.duration - 0.5)
            after = self.read_totals(gateway_index)
            report = json.loads(generator.communicate()[0])
        search_count = after.pop("searches") - before["searches"]
        means = {name: (total - before[name]) / search_count for name, total in after.items()}
        searches = report["steps"][0]["searches"]
        return (
            {"sample": gateway_index == 0}
            | {name: round(mean, 4) if mean < 10 else round(mean) for name, mean in means.items()}
            | {name: searches[name] for name in ("full_share", "answered_p50_ms", "answered_p99_ms")}
            | ({"wrong": report["check"]["wrong"]} if check_count else {})
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", help="passage files to splice")
    parser.add_argument("--driftless", default="build/driftless")
    parser.add_argument("--model", required=True)
    parser.add_argument("--directory", type=Path, required=True, help="for the cluster's data, which stays")
    parser.add_argument("--count", type=int, default=64_000_000, help="a multiple of 50 times --loaders")
    parser.add_argument("--loaders", type=int, default=4)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--share", type=float, default=0.02)
    parser.add_argument("--rate", type=int, default=1000)
    parser.add_argument("--duration", type=int, default=8)
    parser.add_argument("--warmup-runs", type=int, default=2, help="for the last layout merges")
    parser.add_argument("--base-port", type=int, default=7700)
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments)
    benchmark.run_cluster_command(
        *("up", "--model", arguments.model, "--base-port", arguments.base_port, "--replicas=1"),
        *("--nodes", arguments.nodes, "--shards", arguments.shards, "--node-threads=1"),
        *("--controllers=1", "--etcd-members=1", "--gateway-argument=--sample-share=0"),
    )
    try:
        benchmark.load_corpus()
        benchmark.enable_sample()
        for _ in range(arguments.warmup_runs):
            benchmark.measure_run(1, seed=9, check_count=0)
        for seed in (1, 2, 3):
            for gateway_index in (1, 0):
                check_count = 300 if (seed, gateway_index) == (3, 0) else 0
                print(json.dumps(benchmark.measure_run(gateway_index, seed, check_count)), flush=True)
    finally:
        benchmark.run_cluster_command("down")


if __name__ == "__main__":
    main()
