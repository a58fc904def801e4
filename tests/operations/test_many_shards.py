"""An upgrade, a failover and a rebuild on 400 shards x 3 replicas. With `-s`, it prints their durations."""

import time

import pytest
from support.binary import get_model_space
from support.cluster import list_replicas
from support.corpus import generate_passages
from support.embedder import Embedder
from support.history import ACKNOWLEDGED
from support.workload import Workload

SHARD_COUNT = 400


def print_period(history, name, start_time, end_time):
    searches = [search for search in history.searches if start_time <= search.start < end_time]
    writes = [write for write in history.writes if start_time <= write.start < end_time]
    print(
        f"{name}: seconds={end_time - start_time:.1f} searches={len(searches)} "
        f"not_full={sum(not search.is_full for search in searches)} writes={len(writes)} "
        f"not_acknowledged={sum(write.outcome != ACKNOWLEDGED for write in writes)} "
        f"write_max_s={max(write.end - write.start for write in writes):.2f}"
    )


@pytest.mark.long
def test_promises_hold_through_upgrade_and_rebuild(start_cluster, other_model_path, embedders_by_space):
    passages = generate_passages(40000, seed=3)
    start_time = time.monotonic()
    cluster = start_cluster(
        shards=SHARD_COUNT, nodes=12, etcd_members=3, controller_argument="--rebuild-timeout-seconds=5"
    )
    print(f"\ncluster up: seconds={time.monotonic() - start_time:.1f}")
    cluster.client.load_passages(passages)

    def upgrade_model():
        cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")

    def rebuild_node():
        cluster.kill_processes("node-0")
        cluster.wait_for_state(
            lambda state: all(replica["node"] != "node-0" for replica in list_replicas(state)),
            "node-0 is replaced",
            interval_s=0.5,
        )

    periods = []
    with Workload(cluster.urls, passages, search_rate=200, write_rate=200) as workload:
        workload.wait_for_progress()
        for operation in (upgrade_model, rebuild_node, cluster.start_all):
            start_time = time.monotonic()
            operation()
            periods.append((operation.__name__, start_time, time.monotonic()))
        workload.wait_for_progress()
    for period in periods:
        print_period(workload.history, *period)
    embedders = embedders_by_space | {get_model_space(other_model_path): Embedder(other_model_path)}
    workload.check_promises(embedders, SHARD_COUNT)
