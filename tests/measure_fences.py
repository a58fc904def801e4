#!/usr/bin/python3
"""Measures scans without a fence on a local cluster whose nodes are behind proxies with a network's delay.

Prints one JSON line for each run: the latency, and the nodes' queries by the reason for their fence. Then it kills
nodes, and prints for how long each shard accepted no write.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import multiprocessing
import random
import re
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.binary import BINARY
from support.client import Client
from support.cluster import Cluster
from support.oracle import compute_shard


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, round_trip_ms: list[float]
) -> None:
    loop = asyncio.get_running_loop()
    send_time = 0.0
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            # Timers with equal times could run in any order.
            send_time = max(send_time + 1e-6, loop.time() + random.uniform(*round_trip_ms) / 2000)
            loop.call_at(send_time, writer.write, data)
    loop.call_at(send_time + 1e-6, writer.close)


def run_proxy(listener: socket.socket, target: str, round_trip_ms: list[float]) -> None:
    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            target_reader, target_writer = await asyncio.open_connection(*target.split(":"))
        except OSError:
            writer.close()
            return
        await asyncio.gather(
            forward_bytes(reader, target_writer, round_trip_ms),
            forward_bytes(target_reader, writer, round_trip_ms),
        )

    async def serve_connections() -> None:
        await (await asyncio.start_server(handle_connection, sock=listener)).serve_forever()

    asyncio.run(serve_connections())


def insert_proxies(cluster: Cluster, round_trip_ms: list[float]) -> None:
    cluster.stop_all()
    for name in cluster.list_names("node"):
        process = cluster.get_process(name)
        listener = socket.create_server(("127.0.0.1", 0))
        multiprocessing.Process(
            target=run_proxy, args=(listener, process["address"], round_trip_ms), daemon=True
        ).start()
        cluster.update_process(
            name, argv=[*process["argv"], "--advertise", f"127.0.0.1:{listener.getsockname()[1]}"]
        )
    cluster.start_processes(*cluster.list_names())
    cluster.wait_until_verified()


def read_counters(cluster: Cluster) -> collections.Counter[str]:
    counters: collections.Counter[str] = collections.Counter()
    for name in cluster.list_names("node"):
        process = cluster.get_process(name)
        address = process["argv"][process["argv"].index("--metrics-listen") + 1]
        with contextlib.closing(Client(f"http://{address}")) as client:
            metrics = client.send_request("GET", "/metrics").body.decode()
        for reason, value in re.findall(r'node_query_fences_total\{reason="(\w+)"\} (\S+)', metrics):
            counters[reason] += int(float(value))
        counters["cpu_ticks"] += sum(
            map(int, Path(f"/proc/{process['pid']}/stat").read_text().split()[13:15])
        )
    return counters


def measure_searches(cluster: Cluster, gateway_binary: str, command: list[str]) -> dict[str, Any]:
    cluster.kill_processes("gateway-0")
    cluster.update_process("gateway-0", argv=[gateway_binary, *cluster.get_process("gateway-0")["argv"][1:]])
    cluster.start_processes("gateway-0")
    cluster.wait_for_full_answers()
    counters = read_counters(cluster)
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    return {"gateway_binary": gateway_binary, "nodes": read_counters(cluster) - counters, "report": report}


def measure_write_pauses(cluster: Cluster, shard_count: int, nodes: list[str]) -> list[float]:
    """Kill the nodes, and return for each shard the time until a put has succeeded."""

    def write_passage(shard: int) -> float:
        name = next(
            name
            for name in (f"pause-{index}" for index in range(9999))
            if compute_shard(name, shard_count) == shard
        )
        with contextlib.closing(Client(cluster.urls[0])) as client:
            while client.send_request("PUT", f"/v1/passages/{name}", {"text": "notice"}).status != 200:
                pass
        return round(time.monotonic() - start_time, 2)

    start_time = time.monotonic()
    cluster.kill_processes(*nodes)
    with ThreadPoolExecutor(shard_count) as executor:
        pauses = list(executor.map(write_passage, range(shard_count)))
    cluster.start_processes(*nodes)
    cluster.wait_until_verified()
    return pauses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("files", nargs="+", help="passage files for `driftless bench`")
    parser.add_argument("--gateway-binaries", nargs="+", default=[str(BINARY)], help="are run alternately")
    parser.add_argument("--write-rates", nargs="*", default=["35", "3500"])
    parser.add_argument("--round-trip-ms", nargs=2, type=float, default=[4, 7])
    for name, default in {
        "shards": 12,
        "nodes": 9,
        "count": 100000,
        "rate": 200,
        "duration": 10,
        "runs": 3,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--base-port", type=int)
    arguments = parser.parse_args()

    arguments.directory.mkdir()
    model = str(arguments.directory / "model")
    subprocess.run([BINARY, "model", "create", "--output", model], check=True, stdout=subprocess.DEVNULL)
    corpus = [*arguments.files, "--profile", "mixed", "--count", str(arguments.count)]
    options = {
        "shards": arguments.shards,
        "nodes": arguments.nodes,
        "gateways": 1,
        "etcd_members": 1,
        "node_threads": 1,
    }
    with Cluster(arguments.directory / "cluster", arguments.base_port, model=model, **options) as cluster:
        documents = subprocess.check_output([BINARY, "bench", "corpus", "--documents", *corpus])
        subprocess.run(
            [BINARY, "load", "--documents", "-", "--url", cluster.urls[0]],
            input=documents,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        insert_proxies(cluster, arguments.round_trip_ms)
        command = [
            str(BINARY),
            "bench",
            "run",
            *corpus,
            "--model",
            model,
            "--url",
            cluster.urls[0],
            "--check-count",
            "100",
        ]
        command += ["--rate", str(arguments.rate), "--duration", str(arguments.duration), "--warmup", "1"]
        for write_rate in arguments.write_rates:
            for run in range(arguments.runs):
                for binary in arguments.gateway_binaries:
                    result = measure_searches(
                        cluster, binary, [*command, "--write-rate", write_rate, "--query-seed", str(run + 1)]
                    )
                    print(json.dumps({"write_rate": write_rate, **result}), flush=True)
        for run in range(arguments.runs):
            # One node of the last group, and then one of each group, as when a zone is lost.
            all_nodes = cluster.list_names("node")[run % 3 :: 3]
            for nodes in (all_nodes[-1:], all_nodes):
                pauses = measure_write_pauses(cluster, arguments.shards, nodes)
                print(json.dumps({"killed_nodes": nodes, "write_pauses_s": pauses}), flush=True)


if __name__ == "__main__":
    main()
