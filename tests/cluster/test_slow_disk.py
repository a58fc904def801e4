"""A node whose disk is far slower than those of its peers is evicted."""

from support.binary import REPOSITORY
from support.preload import preload_library
from support.waiting import wait_until


def test_replica_with_a_slow_disk_is_evicted(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(shards=1, nodes=3, gateways=1, controllers=1)
    cluster.kill_processes("node-2")
    preload_library(monkeypatch, REPOSITORY / "tests/api/slow_sync.c", tmp_path)
    monkeypatch.setenv("SLOW_SYNC_PATH", str(tmp_path / "slow"))
    cluster.start_processes("node-2")
    cluster.wait_until_verified()
    (tmp_path / "slow").touch()  # Each sync of node-2 now takes 0.2 s longer.

    def is_evicted_after_put():
        cluster.client.put_passage("lease", "Rent.")
        replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
        return [replica["node"] for replica in replicas if replica["state"] == "recovering"] == ["node-2"]

    wait_until(is_evicted_after_put, "node-2 is evicted")
    assert "node-2 stores or applies writes far more slowly" in cluster.read_log("controller-0")
