#!/usr/bin/python3
"""Loads the mixed corpus into one node, and measures its disk space by kind of file, with the peaks.

It then restarts the node, replaces a share of the documents and erases them. Each step prints one JSON object.
Sizes are allocated bytes for each passage, and include deleted files that the node still has open.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

KIND_DIRECTORIES = ("texts", "vectors", "words")
KINDS_BY_SUFFIX = {".sst": "tables", ".log": "logs"}


class Node:
    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self.binary: Path = options.binary
        self.directory = directory
        self.idle_seconds: int = options.idle_seconds
        self.prints_samples: bool = options.print_samples
        self.url = f"http://127.0.0.1:{options.base_port}"

    def make_command(self, *arguments: object) -> list[str]:
        return [str(self.binary), *map(str, arguments)]

    def run_command(self, *arguments: object) -> None:
        subprocess.run(self.make_command(*arguments), check=True, stdout=subprocess.DEVNULL)

    def get_process(self) -> dict[str, Any]:
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return dict(next(process for process in processes if process["role"] == "node"))

    def read_processor_seconds(self) -> float:
        fields = Path(f"/proc/{self.get_process()['pid']}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_anonymous_bytes(self) -> int:
        with contextlib.suppress(OSError):
            for line in Path(f"/proc/{self.get_process()['pid']}/status").read_text().splitlines():
                if line.startswith("RssAnon:"):
                    return int(line.split()[1]) * 1024
        return 0

    def measure_mappings(self) -> collections.Counter[str]:
        """Layouts and encoded vectors ask for huge pages, and the columns of segments refuse them."""
        sizes: collections.Counter[str] = collections.Counter()
        mappings = Path(f"/proc/{self.get_process()['pid']}/smaps").read_text()
        for kibibytes, flags in re.findall(r"Anonymous: +(\d+).*?VmFlags:([^\n]*)", mappings, re.DOTALL):
            kind = "layouts" if " hg" in flags else "segments" if " nh" in flags else "heap"
            sizes[kind] += int(kibibytes) * 1024
        return sizes

    def measure_files(self) -> collections.Counter[str]:
        process = self.get_process()
        database = Path(process["data_directory"]) / "database"
        sizes: collections.Counter[str] = collections.Counter()
        for parent, _, names in os.walk(database):
            directory_name = Path(parent).parent.name
            for path in (Path(parent, name) for name in names):
                with contextlib.suppress(FileNotFoundError):
                    kind = (
                        directory_name
                        if directory_name in KIND_DIRECTORIES
                        else KINDS_BY_SUFFIX.get(path.suffix, "other")
                    )
                    sizes[kind] += path.stat().st_blocks * 512
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{process['pid']}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if (status := path.stat()).st_nlink == 0:
                        sizes["deleted"] += status.st_blocks * 512
        return sizes

    def wait_until_idle(self) -> None:
        idle_seconds = 0
        while idle_seconds < self.idle_seconds:
            start_seconds = self.read_processor_seconds()
            time.sleep(2)
            idle_seconds = idle_seconds + 2 if self.read_processor_seconds() - start_seconds < 1 else 0

    def load_documents(self, *corpus_options: object) -> None:
        generate = self.make_command("bench", "corpus", "--documents", *corpus_options)
        with subprocess.Popen(generate, stdout=subprocess.PIPE) as generator:
            load = self.make_command("load", "--documents", "--url", self.url, "-")
            subprocess.run(load, stdin=generator.stdout, stdout=subprocess.DEVNULL, check=True)

    def restart(self, cores: str | None) -> None:
        process = self.get_process()
        os.kill(process["pid"], signal.SIGKILL)
        while any(Path(f"/proc/{process['pid']}/fd").glob("*")):
            time.sleep(0.01)
        start = self.make_command("cluster", "start", "--directory", self.directory, process["name"])
        subprocess.run(
            ["taskset", "-c", cores, *start] if cores else start, check=True, stdout=subprocess.DEVNULL
        )
        body = json.dumps({"query": "termination", "allow_partial": False}).encode()
        request = urllib.request.Request(f"{self.url}/v1/search", body, {"Content-Type": "application/json"})
        deadline = time.monotonic() + 600
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                urllib.request.urlopen(request).close()
                return
            time.sleep(0.05)
        raise TimeoutError("the node did not answer within 600 s of its start")


def measure_step(node: Node, passage_count: int, name: str, run_step: Callable[[], None]) -> None:
    """The processor time and the peak include the background work after the step."""
    samples = [node.measure_files()]
    memory_samples = [0]
    is_finished = threading.Event()

    def sample_files() -> None:
        while not is_finished.wait(1):
            samples.append(node.measure_files())
            memory_samples.append(node.read_anonymous_bytes())
            if node.prints_samples:
                mebibytes = {kind: size >> 20 for kind, size in sorted(samples[-1].items())}
                print(name, len(samples), "memory", memory_samples[-1] >> 20, mebibytes, file=sys.stderr)

    sampler = threading.Thread(target=sample_files, daemon=True)
    sampler.start()
    start_pid, start_processor_seconds = node.get_process()["pid"], node.read_processor_seconds()
    start_time = time.monotonic()
    run_step()
    seconds = time.monotonic() - start_time
    start_processor_seconds *= node.get_process()["pid"] == start_pid
    step_processor_seconds = node.read_processor_seconds() - start_processor_seconds
    node.wait_until_idle()
    is_finished.set()
    sampler.join()
    sizes = node.measure_files()
    peak_sizes = max([*samples, sizes], key=collections.Counter.total)
    results = {
        "seconds": seconds,
        "node_seconds": step_processor_seconds,
        "node_seconds_until_idle": node.read_processor_seconds() - start_processor_seconds,
        "peak_memory_bytes": max(memory_samples) / passage_count,
        "memory_bytes": node.read_anonymous_bytes() / passage_count,
        "peak_bytes": peak_sizes.total() / passage_count,
        "bytes": sizes.total() / passage_count,
    } | {kind: size / passage_count for kind, size in sorted(sizes.items())}
    results |= {f"{kind}_at_peak": size / passage_count for kind, size in sorted(peak_sizes.items())}
    results |= {f"memory_of_{kind}": size / passage_count for kind, size in node.measure_mappings().items()}
    print(name, json.dumps({key: round(value, 1) for key, value in results.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="passage files to splice")
    parser.add_argument("--count", type=int, default=5_000_000, help="passages of all shards")
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=Path("build/driftless"))
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--replacement-stride", type=int, default=667, help="0 skips the erasure")
    parser.add_argument("--idle-seconds", type=int, default=22, help="end a step; a purge may wait for 20")
    parser.add_argument("--restart-cores", help="a list for taskset, on which the node restarts")
    parser.add_argument("--node-threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--command", help="a shell command to run after the restart, such as another benchmark"
    )
    parser.add_argument("--print-samples", action="store_true", help="MiB of each kind, every second")
    parser.add_argument("--base-port", type=int, default=7700)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as directory:
        node = Node(Path(directory) / "cluster", options)
        layout = [
            f"--shards={options.shards}",
            "--replicas=1",
            "--nodes=1",
            "--gateways=1",
            "--etcd-members=1",
        ]
        settings = ["--model", options.model, "--base-port", options.base_port]
        threads = f"--node-threads={options.node_threads}"
        corpus = [*options.files, "--profile=mixed", f"--count={options.count}"]

        def replace_and_erase() -> None:
            node.load_documents(
                *corpus, "--shards=0", f"--shard-count={options.replacement_stride}", "--seed=2"
            )
            node.run_command("erase", "--wait", "--url", node.url)

        try:
            node.run_command("cluster", "up", "--directory", node.directory, *layout, *settings, threads)
            measure_step(node, options.count, "load", lambda: node.load_documents(*corpus))
            measure_step(node, options.count, "restart", lambda: node.restart(options.restart_cores))
            if options.command:
                subprocess.run(options.command, shell=True, check=True)
            if options.replacement_stride:
                measure_step(node, options.count, "erasure", replace_and_erase)
        finally:
            node.run_command("cluster", "down", "--directory", node.directory)


if __name__ == "__main__":
    main()
