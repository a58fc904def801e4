"""Searches whose floors rise while they run, beside an evicted replica that still answers them.

The schedule needs network namespaces of its own, so the test runs this file as a program.
"""

import collections
import contextlib
import itertools
import os
import random
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.client import Client, make_passage_path
from support.corpus import generate_passages
from support.network import ISOLATION_PREFIX, PartitionableCluster, find_isolation_error
from support.oracle import compute_shard
from support.waiting import wait_until

SHARD_COUNT = 8
TEXT = "The zanzibar escrow is released at midnight."
SEARCH_THREAD_COUNT = 6
# Each shard has one or two markers, so every k includes all of them.
HIT_COUNTS = (2 * SHARD_COUNT, 2 * SHARD_COUNT + 5, 60)
FLOOR_FAULTS = ("delay", "cut_primary", "cut_secondary", "cut_gateway")
DEFAULT_ROUND_COUNT = len(FLOOR_FAULTS)


class Markers:
    """One shard's writes of passages with TEXT: it alternately puts a new one, and deletes the older one."""

    def __init__(self, shard):
        names = (f"marker-{index}" for index in itertools.count())
        self._new_ids = (name for name in names if compute_shard(name, SHARD_COUNT) == shard)
        self.states = [()]  # The live IDs after each write that has begun.
        self.acknowledged_count = 0

    def write_next(self, client):
        live_ids = self.states[-1]
        if len(live_ids) < 2:
            self.states.append((*live_ids, next(self._new_ids)))
            request = "PUT", make_passage_path(self.states[-1][-1]), {"text": TEXT}
        else:
            self.states.append(live_ids[1:])
            request = "DELETE", make_passage_path(live_ids[0]), None
        headers = {"Idempotency-Key": f"{request[0]}-{request[1]}"}
        wait_until(lambda: client.send_request(*request, headers).status == 200, f"{request} succeeds")
        self.acknowledged_count += 1


class FloorSchedule:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.counts = collections.Counter()
        cluster.client.load_passages(generate_passages(400, seed=1))
        self.static_ids = [hit["id"] for hit in cluster.client.search(TEXT, k=400)["hits"]]
        self.markers = [Markers(shard) for shard in range(SHARD_COUNT)]
        for markers in self.markers:
            markers.write_next(cluster.client)

    def check_search(self, client, k):
        first_indexes = [markers.acknowledged_count for markers in self.markers]
        response = client.send_request("POST", "/v1/search", {"query": TEXT, "k": k, "timeout_ms": 800})
        if response.status != 200:
            self.counts["failed"] += 1
            return
        answer = response.parse_json()
        excluded_shards = {shard["shard"] for shard in answer["shards"]["excluded"]}
        self.counts["partial" if excluded_shards else "full"] += 1
        hit_ids = [hit["id"] for hit in answer["hits"]]
        marker_ids = [name for name in hit_ids if name.startswith("marker-")]
        for shard, markers in enumerate(self.markers):
            found_ids = {name for name in marker_ids if compute_shard(name, SHARD_COUNT) == shard}
            states = [()] if shard in excluded_shards else markers.states[first_indexes[shard] :]
            assert found_ids in map(set, states), (
                f"shard {shard}: found {found_ids}, expected one of {states}"
            )
        static_ids = [
            name for name in self.static_ids if compute_shard(name, SHARD_COUNT) not in excluded_shards
        ]
        assert hit_ids == (sorted(marker_ids) + static_ids)[:k]

    def run_search_burst(self, search_count):
        def run_searches(index):
            with contextlib.closing(Client(self.cluster.urls[1])) as client:
                for _ in range(search_count):
                    self.check_search(client, HIT_COUNTS[index % len(HIT_COUNTS)])

        with ThreadPoolExecutor(SEARCH_THREAD_COUNT) as executor:
            list(executor.map(run_searches, range(SEARCH_THREAD_COUNT)))

    def write_markers(self, shards):
        def write_twice(shard):
            with contextlib.closing(Client(self.cluster.urls[0])) as client:
                for _ in range(2):
                    self.markers[shard].write_next(client)

        with ThreadPoolExecutor(len(shards)) as executor:
            list(executor.map(write_twice, shards))

    def delay_floor_read(self, floor_nodes):
        """The scans' replies then precede the verdict."""
        self.cluster.pause_processes(*floor_nodes)
        threading.Timer(0.06, self.cluster.resume_processes, floor_nodes).start()

    def list_nodes_by_shard(self):
        """The primary comes first."""
        return [
            [replica["node"] for replica in sorted(shard["replicas"], key=lambda each: not each["primary"])]
            for shard in self.cluster.client.get_cluster_state()["shards"]
        ]

    @contextlib.contextmanager
    def cut_pairs(self, pairs):
        links = pairs + [pair[::-1] for pair in pairs]
        self.cluster.cut_links(links)
        yield
        self.cluster.restore_links(links)

    def raise_floor(self, shard, floor_fault, search_duration_s):
        """gateway-1 searches for search_duration_s of the writes, and again with its floors of that time."""
        primary, *secondaries = floor_nodes = self.list_nodes_by_shard()[0]
        pairs = {
            "delay": [],
            # The primary logs an update that it cannot commit, and gateway-1 may read that.
            "cut_primary": [(primary, secondary) for secondary in secondaries],
            "cut_secondary": [(primary, secondaries[0])],
            "cut_gateway": [("gateway-1", self.generator.choice(floor_nodes))],
        }[floor_fault]
        with self.cut_pairs(pairs), ThreadPoolExecutor(1) as executor:
            writes = executor.submit(self.write_markers, [shard, 0])
            deadline = time.monotonic() + search_duration_s
            while not writes.done() and time.monotonic() < deadline:
                self.run_search_burst(1)
            writes.result()
            if floor_fault == "delay":
                self.delay_floor_read(floor_nodes)
            self.run_search_burst(2)
        self.counts[floor_fault] += 1

    def run_round(self, floor_fault):
        """gateway-1 reaches only one replica of some shards. Their first writes evict it one by one."""
        self.cluster.wait_until_verified()
        nodes_by_shard = self.list_nodes_by_shard()
        group = next(nodes for nodes in nodes_by_shard if set(nodes).isdisjoint(nodes_by_shard[0]))
        shards = [shard for shard, nodes in enumerate(nodes_by_shard) if set(nodes) == set(group)]
        self.generator.shuffle(shards)
        node = self.generator.choice(group)
        others = [name for name in self.cluster.list_names("node", "controller") if name != node]
        pairs = [(node, name) for name in [*others, "gateway-0"]]
        # Its routes then stay old, so it asks the evicted replica first.
        pairs += [
            ("gateway-1", name) for name in [*group, *self.cluster.list_names("controller")] if name != node
        ]
        self.run_search_burst(5)
        with self.cut_pairs(pairs):
            self.cluster.wait_for_state(
                lambda state: not next(each for each in state["nodes"] if each["name"] == node)["alive"],
                f"{node} is dead",
            )
            self.run_search_burst(5)
            for shard, search_duration_s in zip(shards, itertools.cycle((0, 0.7, 60)), strict=False):
                self.raise_floor(shard, floor_fault, search_duration_s)
        self.run_search_burst(20)


def run_schedule(directory, model_path, seed="1", round_count=DEFAULT_ROUND_COUNT):
    options = {"shards": SHARD_COUNT, "nodes": 6, "etcd_members": 1, "node_threads": 1}
    with PartitionableCluster(directory, model=model_path, **options) as cluster:
        schedule = FloorSchedule(cluster, int(seed))
        for floor_fault in itertools.islice(itertools.cycle(FLOOR_FAULTS), int(round_count)):
            schedule.run_round(floor_fault)
        metrics = cluster.get_client(1).send_request("GET", "/metrics").body.decode()
        verdict_counts = dict(re.findall(r'floor_checks_total{outcome="(\w+)"} (\d+)', metrics))
        print(dict(schedule.counts), verdict_counts)
        assert int(verdict_counts.get("changed", 0)) > 0


def test_evicted_replica_adds_nothing_to_searches_whose_floors_rise(tmp_path, model_path):
    if error := find_isolation_error():
        pytest.fail(error)
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    subprocess.run(
        [*ISOLATION_PREFIX, sys.executable, __file__, tmp_path, model_path], env=environment, check=True
    )


if __name__ == "__main__":
    run_schedule(*sys.argv[1:])
