"""Lets a gateway with an outdated topology reach only a deposed replica, and checks all its reads.

Usage, under ISOLATION_PREFIX: python3 -m audit.partition_schedules DIRECTORY MODEL primary|secondary
"""

import itertools
import sys
from pathlib import Path

from support.network import PartitionableCluster

from .reference_store import ReferenceStore

# The three nodes of shard 1 renew the key lease of a gateway that reaches no controller.
SHARD_COUNT, NODE_COUNT = 2, 6
READMISSION_ROUND_COUNT = 5


def list_links(first_names, second_names):
    return [*itertools.product(first_names, second_names), *itertools.product(second_names, first_names)]


def run_schedule(cluster, store, is_primary):
    replicas = store.require_success("GET", "/v1/cluster")["shards"][0]["replicas"]
    deposed_node = next(replica["node"] for replica in replicas if replica["primary"] == is_primary)
    peers = [replica["node"] for replica in replicas if replica["node"] != deposed_node]
    controllers = cluster.list_names("controller")
    control_links, peer_links = list_links([deposed_node], controllers), list_links([deposed_node], peers)
    gateway_links = list_links(["gateway-1"], peers + controllers)
    store.check_reads([1])

    # The replica holds the state before these writes, and nobody tells it or the gateway of its eviction.
    cluster.cut_links(gateway_links + control_links + peer_links)
    store.change_passages()
    store.check_reads([0, 1], requires_full_replies=False)

    # It catches up, but no controller can admit it, so later writes do not wait for it.
    cluster.restore_links(peer_links)
    store.change_passages()
    store.check_reads([1], requires_full_replies=False)

    # Each read directly follows an acknowledged write, before and after the admission.
    cluster.restore_links(control_links)
    for _ in range(READMISSION_ROUND_COUNT):
        store.change_passages()
        store.check_reads([1], requires_full_replies=False)
    cluster.restore_links(gateway_links)
    store.check_reads([0, 1])
    store.check_all_passages()


def main():
    directory, model_path, role = sys.argv[1:]
    options = {"shards": SHARD_COUNT, "nodes": NODE_COUNT, "etcd_members": 1, "node_threads": 1}
    with PartitionableCluster(directory, model=model_path, **options) as cluster:
        store = ReferenceStore(cluster, [Path(model_path)], SHARD_COUNT)
        store.load_passages(2000)
        run_schedule(cluster, store, is_primary=role == "primary")
    print(store.reply_counts)


if __name__ == "__main__":
    main()
