#!/usr/bin/python3
"""Measures how long writes pause, and how many answers are not full, when a whole zone stops."""

import argparse
import itertools
import json
import re
import tempfile
import time

from measure_failover import SHARD_COUNT, summarize_history
from support.binary import get_model_space, run_driftless
from support.cluster import Cluster
from support.corpus import generate_passages
from support.embedder import Embedder
from support.workload import Workload
from support.zones import list_zone_processes

OPTIONS = {"shards": SHARD_COUNT, "nodes": 6, "zones": 3, "controllers": 3, "gateways": 3, "node_threads": 1}


def find_leader_zone(cluster, role):
    """Return the zone of the active controller, or of the etcd member that was elected last."""
    if role == "controller":
        name = cluster.wait_until_verified()["active_controller"]
    else:
        name = max(
            (int(term), name)
            for name in cluster.list_names("etcd")
            for term in re.findall(r"became leader at term (\d+)", cluster.read_log(name))
        )[1]
    return "zone-" + name.split("-")[1]


def measure_loss(cluster, passages, fault, role, seed):
    """Return the workload that ran during the loss of the zone, and its summary."""
    zones = {leader_role: find_leader_zone(cluster, leader_role) for leader_role in ("controller", "etcd")}
    names = list_zone_processes(cluster, zones[role])
    gateways = zip(cluster.list_names("gateway"), cluster.urls, strict=True)
    urls = [url for name, url in gateways if name not in names]
    options = {"search_rate": 100, "write_rate": 100, "searchers_per_process": 16, "writers_per_process": 16}
    with Workload(urls, passages, seed=seed, **options) as workload:
        time.sleep(1)
        start = time.monotonic()
        (cluster.kill_processes if fault == "kill" else cluster.pause_processes)(*names)
        time.sleep(7)
        end = time.monotonic()
        if fault == "pause":
            cluster.resume_processes(*names)
    lost_leaders = [leader_role for leader_role, zone in zones.items() if zone == zones[role]]
    return workload, {"fault": fault, "lost_leaders": lost_leaders} | summarize_history(
        workload.history, start, end
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--faults", nargs="+", choices=("kill", "pause"), default=("kill", "pause"))
    arguments = parser.parse_args()
    passages = generate_passages(2000, seed=1)
    for seed, fault, role in itertools.product(
        range(arguments.repetitions), arguments.faults, ("controller", "etcd")
    ):
        with tempfile.TemporaryDirectory() as directory:
            model_path = f"{directory}/default.model"
            run_driftless("model", "create", "--output", model_path)
            with Cluster(f"{directory}/cluster", model=model_path, **OPTIONS) as cluster:
                cluster.client.load_passages(passages)
                workload, summary = measure_loss(cluster, passages, fault, role, seed)
                workload.check_promises({get_model_space(model_path): Embedder(model_path)}, SHARD_COUNT)
        print(json.dumps(summary), flush=True)


if __name__ == "__main__":
    main()
