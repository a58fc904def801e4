#!/usr/bin/python3
"""Loads the mixed corpus into one replica, and measures load rate, size, restart, cold reads and erasure.

The first four of --cores run the node, and the fifth runs the gateway. The loader, the corpus generator, the
controller and etcd share the rest. The results are printed as one JSON object.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

NODE_CORE_COUNT = 4
# One passage in this many is replaced before the erasure: a day's writes at 3 million in 2 billion.
REPLACEMENT_STRIDE = 667


class Cluster:
    def __init__(self, binary: Path, directory: Path, port: int, cores: list[int]) -> None:
        self.binary = binary
        self.directory = directory
        self.url = f"http://127.0.0.1:{port}"
        self.node_cores = cores[:NODE_CORE_COUNT]
        self.gateway_cores = cores[NODE_CORE_COUNT : NODE_CORE_COUNT + 1]
        self.other_cores = cores[NODE_CORE_COUNT + 1 :]

    def make_command(self, cores: list[int], *arguments: object) -> list[str]:
        return ["taskset", "-c", ",".join(map(str, cores)), str(self.binary), *map(str, arguments)]

    def run_command(self, cores: list[int], *arguments: object) -> None:
        subprocess.run(self.make_command(cores, *arguments), check=True, stdout=subprocess.DEVNULL)

    def get_process(self, role: str) -> dict[str, Any]:
        processes: list[dict[str, Any]] = json.loads((self.directory / "cluster.json").read_text())[
            "processes"
        ]
        return next(process for process in processes if process["role"] == role)

    def restart_process(self, role: str, cores: list[int]) -> None:
        process = self.get_process(role)
        os.kill(process["pid"], signal.SIGKILL)
        while read_status_kib(process["pid"], "RssAnon") > 0:
            time.sleep(0.01)
        self.run_command(cores, "cluster", "start", "--directory", self.directory, process["name"])

    def wait_until_searchable(self) -> None:
        body = json.dumps({"query": "termination", "allow_partial": False}).encode()
        request = urllib.request.Request(f"{self.url}/v1/search", body, {"Content-Type": "application/json"})
        deadline = time.monotonic() + 300
        while True:
            try:
                urllib.request.urlopen(request).close()
                return
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.05)


def read_status_kib(pid: int, field: str) -> int:
    """Returns a field of /proc/PID/status, or 0 once the process has exited."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((int(line.split()[1]) for line in lines if line.startswith(f"{field}:")), 0)


def read_processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def wait_until_idle(pid: int) -> int:
    """Waits for compactions and index builds to end, and returns the peak anonymous memory in KiB."""
    peak_kib = 0
    while True:
        start_seconds = read_processor_seconds(pid)
        for _ in range(10):
            peak_kib = max(peak_kib, read_status_kib(pid, "RssAnon"))
            time.sleep(0.2)
        if read_processor_seconds(pid) - start_seconds < 0.4:
            return peak_kib


def load_corpus(cluster: Cluster, corpus_options: list[object]) -> None:
    generate = cluster.make_command(cluster.other_cores, "bench", "corpus", "--documents", *corpus_options)
    with subprocess.Popen(generate, stdout=subprocess.PIPE) as generator:
        load = cluster.make_command(cluster.other_cores, "load", "--documents", "--url", cluster.url, "-")
        subprocess.run(load, stdin=generator.stdout, check=True)


def measure_load(cluster: Cluster, corpus_options: list[object], count: int) -> dict[str, float]:
    node, gateway = cluster.get_process("node"), cluster.get_process("gateway")
    start = time.monotonic()
    load_corpus(cluster, corpus_options)
    results = {
        "passages_per_second": count / (time.monotonic() - start),
        "node_microseconds_per_passage": read_processor_seconds(node["pid"]) * 1e6 / count,
        "gateway_microseconds_per_passage": read_processor_seconds(gateway["pid"]) * 1e6 / count,
        "peak_memory_after_load_mib": wait_until_idle(node["pid"]) / 1024,
        "memory_after_load_mib": read_status_kib(node["pid"], "RssAnon") / 1024,
    }
    counters = dict(line.split(": ") for line in Path(f"/proc/{node['pid']}/io").read_text().splitlines())
    results["written_bytes_per_passage"] = int(counters["write_bytes"]) / count
    stored_files = (Path(node["data_directory"]) / "database").rglob("*")
    results["disk_bytes_per_passage"] = sum(file.stat().st_size for file in stored_files) / count
    return results


def measure_restart(cluster: Cluster) -> dict[str, float]:
    start = time.monotonic()
    cluster.restart_process("node", cluster.node_cores)
    cluster.wait_until_searchable()
    pid = cluster.get_process("node")["pid"]
    return {
        "restart_seconds": time.monotonic() - start,
        "peak_memory_after_restart_mib": wait_until_idle(pid) / 1024,
        "memory_after_restart_mib": read_status_kib(pid, "RssAnon") / 1024,
    }


def measure_searches(
    cluster: Cluster, name: str, run_options: list[object], work: Callable[[subprocess.Popen[bytes]], object]
) -> dict[str, float]:
    """Calls work with the running load generator, and returns its duration and the searches' latency."""
    command = cluster.make_command(cluster.other_cores, "bench", "run", "--url", cluster.url, *run_options)
    with tempfile.TemporaryFile() as report:
        with subprocess.Popen(command, stdout=report) as generator:
            time.sleep(8)
            start = time.monotonic()
            work(generator)
            seconds = time.monotonic() - start
        report.seek(0)
        (step,) = json.load(report)["steps"]
    searches = step["searches"]
    return {
        f"{name}_seconds": seconds,
        f"{name}_p50_ms": searches["answered_p50_ms"],
        f"{name}_p99_ms": searches["answered_p99_ms"],
        f"{name}_miss_count": searches["count"] - searches["full"],
    }


def measure_cold_reads_and_erasure(
    cluster: Cluster, corpus_options: list[object], run_options: list[object]
) -> dict[str, float]:
    def evict_packs(generator: subprocess.Popen[bytes]) -> None:
        while generator.poll() is None:
            for path in cluster.directory.rglob("*.pack"):
                with open(path, "rb") as pack:
                    os.posix_fadvise(pack.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(0.1)

    def erase_passages(_: object) -> None:
        cluster.run_command(cluster.other_cores, "erase", "--wait", "--url", cluster.url)

    results = measure_searches(cluster, "warm", run_options, subprocess.Popen.wait)
    results |= measure_searches(cluster, "cold", run_options, evict_packs)
    load_corpus(cluster, [*corpus_options, "--shards=0", f"--shard-count={REPLACEMENT_STRIDE}"])
    return results | measure_searches(cluster, "erasure", run_options, erase_passages)


def measure_first_searches(
    cluster: Cluster, corpus_options: list[object], run_options: list[object]
) -> dict[str, float]:
    """Searches at once after the load and after a restart, while the background work still runs."""
    run_options = [*run_options, "--warmup=0"]
    load_corpus(cluster, corpus_options)
    results = measure_searches(cluster, "after_load", run_options, subprocess.Popen.wait)
    wait_until_idle(cluster.get_process("node")["pid"])
    results |= measure_searches(cluster, "idle", run_options, subprocess.Popen.wait)
    start = time.monotonic()
    cluster.restart_process("node", cluster.node_cores)
    cluster.wait_until_searchable()
    results["restart_seconds"] = time.monotonic() - start
    return results | measure_searches(cluster, "after_restart", run_options, subprocess.Popen.wait)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="passage files to splice")
    parser.add_argument("--count", type=int, default=5_000_000)
    parser.add_argument("--binary", type=Path, default=Path("build/driftless"))
    parser.add_argument("--model", type=Path, help="by default, one is fitted on the files")
    parser.add_argument("--rate", type=int, default=1000, help="searches per second")
    parser.add_argument("--search-seconds", type=int, default=60, help="should outlast the erasure")
    parser.add_argument("--first-searches", action="store_true", help="measure only those")
    parser.add_argument("--base-port", type=int, default=7700)
    parser.add_argument("--cores", type=int, nargs="+", default=sorted(os.sched_getaffinity(0))[:8])
    options = parser.parse_args()
    if len(options.cores) < NODE_CORE_COUNT + 2:
        parser.error(f"--cores needs at least {NODE_CORE_COUNT + 2} cores, got {len(options.cores)}")

    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(options.binary, Path(directory) / "cluster", options.base_port, options.cores)
        model = options.model or Path(directory) / "model.bin"
        if not options.model:
            cluster.run_command(options.cores, "model", "fit", *options.files, "--output", model)
        layout = [
            "--shards",
            "1",
            "--replicas",
            "1",
            "--nodes",
            "1",
            "--gateways",
            "1",
            "--etcd-members",
            "1",
        ]
        settings = ["--model", model, "--base-port", options.base_port, "--node-threads", NODE_CORE_COUNT]
        cluster.run_command(
            cluster.other_cores, "cluster", "up", "--directory", cluster.directory, *layout, *settings
        )
        try:
            # A process sizes its thread pools by the cores that it starts on.
            cluster.restart_process("node", cluster.node_cores)
            cluster.restart_process("gateway", cluster.gateway_cores)
            cluster.wait_until_searchable()
            corpus_options = [*options.files, "--profile=mixed", f"--count={options.count}"]
            traffic = [f"--rate={options.rate}", f"--duration={options.search_seconds}", "--check-count=0"]
            run_options = [*corpus_options, *traffic]
            if options.first_searches:
                results = measure_first_searches(cluster, corpus_options, run_options)
            else:
                results = measure_load(cluster, corpus_options, options.count) | measure_restart(cluster)
                results |= measure_cold_reads_and_erasure(cluster, corpus_options, run_options)
        finally:
            cluster.run_command(cluster.other_cores, "cluster", "down", "--directory", cluster.directory)
    print(json.dumps({name: round(value, 1) for name, value in results.items()}))


if __name__ == "__main__":
    main()
