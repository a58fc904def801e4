#!/usr/bin/python3
"""Measures searches during the loss of a zone, the onset of a storm, and a node's return.

The nodes are in three zones, and behind proxies with a network's delay. Prints one JSON line for each run, with
the p99 of each window and the growth of the counters that explain it.
"""

import argparse
import collections
import contextlib
import json
import multiprocessing
import re
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measure_fences import insert_proxies
from support.binary import BINARY
from support.client import Client
from support.cluster import Cluster
from support.zones import list_zone_processes

WINDOW_S = 5
STORM_SHARE = 30 / 400
COUNTER_PATTERN = re.compile(
    r"^driftless_((?:node_query_fences|node_excluded_shards|gateway_floor_checks|gateway_node_requests)_total\S*"
    r"|node_fence_seconds_count) (\S+)",
    re.MULTILINE,
)


def list_lost_nodes(cluster: Cluster) -> list[str]:
    return [name for name in list_zone_processes(cluster, "zone-1") if name.startswith("node")]


def pause_zone(cluster: Cluster) -> None:
    cluster.pause_processes(*list_lost_nodes(cluster))


def drift_shards(cluster: Cluster) -> None:
    def drift_shard(shard: int) -> None:
        fault = {"shard": shard, "kind": "weights", "stored_fraction": 1, "perturb_stored": True}
        with contextlib.closing(Client(cluster.urls[0])) as client:
            client.send_request("POST", "/v1/faults", fault | {"hold_repair_seconds": WINDOW_S})

    shards = range(0, cluster.options["shards"], round(1 / STORM_SHARE))
    with ThreadPoolExecutor(len(shards)) as executor:
        list(executor.map(drift_shard, shards))


def restart_node(cluster: Cluster) -> None:
    node = list_lost_nodes(cluster)[-1]
    cluster.kill_processes(node)
    time.sleep(WINDOW_S)
    cluster.start_processes(node)


EVENTS: dict[str, Callable[[Cluster], None]] = {
    "none": lambda cluster: None,
    "zone_loss": pause_zone,
    "storm": drift_shards,
    "node_return": restart_node,
}


def read_counters(cluster: Cluster) -> collections.Counter[str]:
    """Sums them over the gateway and the nodes that no event stops."""
    counters: collections.Counter[str] = collections.Counter()
    for name in set(cluster.list_names("node", "gateway")) - set(list_lost_nodes(cluster)):
        argv = cluster.get_process(name)["argv"]
        url = f"http://{argv[argv.index('--metrics-listen') + 1]}" if "node" in name else cluster.urls[0]
        with contextlib.closing(Client(url)) as client:
            metrics = client.send_request("GET", "/metrics").body.decode()
        for series, value in COUNTER_PATTERN.findall(metrics):
            counters[series.replace('"', "")] += int(float(value))
    return counters


def measure_event(cluster: Cluster, event: str, command: list[str]) -> dict[str, Any]:
    """The event begins with the second window."""
    start_time = time.time() + 3
    with subprocess.Popen([*command, f"--start-time={start_time}"], stdout=subprocess.PIPE) as traffic:
        time.sleep(start_time + WINDOW_S + 0.5 - time.time())
        counters = read_counters(cluster)
        time.sleep(max(0, start_time + WINDOW_S + 1.2 - time.time()))
        EVENTS[event](cluster)
        report = json.loads(traffic.communicate()[0])
    counters = read_counters(cluster) - counters
    cluster.resume_processes(*list_lost_nodes(cluster))
    cluster.wait_until_verified()
    step = report["steps"][0]
    return {
        **{
            name: [window["searches"][name] for window in step["windows"]]
            for name in ("answered_p50_ms", "answered_p99_ms", "partial", "refused")
        },
        "tail_mean_ms": {name: part["tail_mean_ms"] for name, part in step["latency_parts"].items()},
        "max_write_ms": step["writes"]["answered_max_ms"],
        "checked_count": report["check"]["checked"],
        "wrong_count": report["check"]["wrong"],
        "counters": dict(sorted(counters.items())),
    }


def measure_binary(arguments: argparse.Namespace, binary: str, directory: Path, seed: int) -> None:
    model = str(directory / "model")
    subprocess.run([BINARY, "model", "create", "--output", model], check=True, stdout=subprocess.DEVNULL)
    corpus = [*arguments.files, "--profile=mixed", f"--count={arguments.count}"]
    options = {"shards": arguments.shards, "nodes": arguments.nodes, "zones": 3, "node_threads": 1}
    options |= {"gateways": 1, "controllers": 1, "etcd_members": 1, "enable_fault_injection": True}
    with Cluster(directory / "cluster", arguments.base_port, model=model, **options) as cluster:
        documents = subprocess.check_output([BINARY, "bench", "corpus", "--documents", *corpus])
        load_command = [str(BINARY), "load", "--documents", "-", "--url", cluster.urls[0]]
        subprocess.run(load_command, input=documents, check=True, stdout=subprocess.DEVNULL)
        for name in cluster.list_names("node", "gateway", "controller"):
            cluster.update_process(name, argv=[binary, *cluster.get_process(name)["argv"][1:]])
        insert_proxies(cluster, arguments.round_trip_ms)
        command = [str(BINARY), "bench", "run", *corpus, f"--model={model}", f"--url={cluster.urls[0]}"]
        command += [f"--rate={arguments.rate}", f"--duration={4 * WINDOW_S}", f"--window={WINDOW_S}"]
        command += ["--warmup=1", "--check-count=100", f"--query-seed={seed}"]
        for event in arguments.events:
            figures = measure_event(cluster, event, command)
            print(json.dumps({"binary": binary, "event": event, **figures}), flush=True)
    cluster.remove_data()
    for proxy in multiprocessing.active_children():
        proxy.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("files", nargs="+", help="passage files for `driftless bench`")
    parser.add_argument("--binaries", nargs="+", default=[str(BINARY)], help="are run alternately")
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--round-trip-ms", nargs=2, type=float, default=[4, 7])
    for name, default in {"shards": 200, "nodes": 9, "count": 20000, "rate": 200, "runs": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--base-port", type=int)
    arguments = parser.parse_args()
    for run in range(arguments.runs):
        for index, binary in enumerate(arguments.binaries):
            directory = arguments.directory / f"{run}-{index}"
            directory.mkdir(parents=True)
            measure_binary(arguments, binary, directory, seed=run + 1)


if __name__ == "__main__":
    main()
