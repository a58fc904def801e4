"""Measures single writes, searches and the nodes' memory beside one bulk operation, and prints them as JSON.

Run it as `python3 -m bench.events.interference`. The three nodes get one core each, and the other processes the rest.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .local_cluster import NODE_COUNT, LocalCluster, wait_until

PROBE_INTERVAL_S = 0.1
FLOOD_CLIENT_COUNT = 4
FLOOD_ID_COUNT = 120_000
FLOOD_ID_BYTES = 500


def send_request(url: str, method: str, body: bytes) -> int:
    """Returns the HTTP status."""
    try:
        with urllib.request.urlopen(
            urllib.request.Request(url, body, method=method), timeout=600
        ) as response:
            response.read()
            return int(response.status)
    except urllib.error.HTTPError as error:
        return error.code


def load_corpus(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    command = cluster.build_command("bench", "corpus", *arguments.files, f"--count={arguments.count}")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as corpus:
        cluster.run_command("load", "-", stdin=corpus.stdout)


def update_half(cluster: LocalCluster, _: argparse.Namespace) -> None:
    cluster.run_command("update", "--filter=office=office-0", "--set=stage=signed", "--confirm")


def flood_gateway(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    lines = (
        json.dumps({"id": f"{index:0{FLOOD_ID_BYTES}}", "delete": True}) for index in range(FLOOD_ID_COUNT)
    )
    url, body = cluster.list_urls()[0] + "/v1/bulk", "\n".join(lines).encode()
    deadline = time.monotonic() + arguments.duration

    def send_deletes(_: int) -> None:
        while time.monotonic() < deadline:
            # The gateway may close the connection of a request that it refuses before the body has arrived.
            with contextlib.suppress(urllib.error.URLError):
                if (status := send_request(url, "POST", body)) not in (200, 429):
                    raise RuntimeError(f"a bulk delete got status={status}")

    with ThreadPoolExecutor(FLOOD_CLIENT_COUNT) as executor:
        list(executor.map(send_deletes, range(FLOOD_CLIENT_COUNT)))


OPERATIONS: dict[str, Callable[[LocalCluster, argparse.Namespace], None]] = {
    "none": lambda _, arguments: time.sleep(arguments.duration),
    "load": load_corpus,
    "update": update_half,
    "flood": flood_gateway,
}


def measure_puts(url: str, operation: Future[None]) -> dict[str, Any]:
    statuses: collections.Counter[int] = collections.Counter()
    max_put_s = 0.0
    for index in itertools.takewhile(lambda _: not operation.done(), itertools.count()):
        start_time = time.monotonic()
        statuses[send_request(f"{url}/v1/passages/probe-{index}", "PUT", b'{"text": "Notice."}')] += 1
        max_put_s = max(max_put_s, time.monotonic() - start_time)
        time.sleep(PROBE_INTERVAL_S)
    return {"put_count_by_status": statuses, "max_put_s": round(max_put_s, 2)}


def measure_memory(cluster: LocalCluster, operation: Future[None]) -> dict[str, int]:
    """Reports the anonymous memory of the largest node."""
    processes = json.loads((cluster.directory / "cluster.json").read_text())["processes"]
    paths = [Path(f"/proc/{process['pid']}/status") for process in processes if process["role"] == "node"]
    samples_mib: list[int] = []
    while not samples_mib or not operation.done():
        sizes_kib = [int(path.read_text().partition("RssAnon:")[2].split()[0]) for path in paths]
        samples_mib.append(max(sizes_kib) // 1024)
        time.sleep(PROBE_INTERVAL_S)
    return {"initial_memory_mib": samples_mib[0], "peak_memory_mib": max(samples_mib)}


def measure_operation(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    url = cluster.list_urls()[0]
    options = [f"--count={arguments.count}", f"--url={url}", f"--rate={arguments.rate}", "--write-rate=0"]
    options += ["--check-count=0", "--warmup=0", "--duration=1", "--window=1", "--extend-until-input"]
    if arguments.query_kind:
        options.append(f"--query-kind={arguments.query_kind}")
    command = cluster.build_command("bench", "run", *arguments.files, *options)
    pipe = subprocess.PIPE
    with (
        subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe) as traffic,
        ThreadPoolExecutor() as executor,
    ):
        if b"sending traffic\n" not in (traffic.stderr or ()):  # Reads only up to that line.
            sys.exit(f"the load generator ended with exit code {traffic.wait()}")
        start_time = time.monotonic()
        operation = executor.submit(OPERATIONS[arguments.operation], cluster, arguments)
        memory = executor.submit(measure_memory, cluster, operation)
        figures = measure_puts(url, operation) | memory.result()
        operation.result()
        figures["operation_s"] = round(time.monotonic() - start_time, 1)
        step = json.loads(traffic.communicate(b"\n")[0])["steps"][0]
    return figures | {
        "missed_percent": round(100 * (1 - step["searches"]["full_share"]), 2),
        "p50_ms": step["searches"]["answered_p50_ms"],
        "p99_ms_by_second": [window["searches"]["answered_p99_ms"] for window in step["windows"]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="passage files to splice")
    parser.add_argument("--operation", choices=OPERATIONS, required=True)
    parser.add_argument("--binary", type=Path, default=Path("build/driftless"))
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--count", type=int, default=400_000, help="passages")
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--rate", type=float, default=100, help="searches per second")
    parser.add_argument("--query-kind", help="as in `driftless bench run`")
    parser.add_argument("--duration", type=float, default=10, help="seconds of the operations none and flood")
    parser.add_argument("--base-port", type=int, default=7700)
    arguments = parser.parse_args()
    if (core_count := len(os.sched_getaffinity(0))) <= NODE_COUNT:
        parser.error(f"expected more than {NODE_COUNT} cores, got {core_count}")

    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(
            arguments.binary.resolve(), Path(directory) / "cluster", arguments.base_port, 1
        )
        try:
            cluster.start_cluster(arguments.model.resolve(), arguments.shards)
            if arguments.operation != "load":
                load_corpus(cluster, arguments)
            wait_until(cluster.is_idle)
            print(json.dumps(measure_operation(cluster, arguments)))
        finally:
            cluster.stop_cluster()


if __name__ == "__main__":
    main()
