"""A move waits for a searchable replica on another node, but does not block the eviction of its source."""

from support.disk_faults import DiskFaults
from support.recovery import write_passages
from support.waiting import wait_until


def list_nodes(state, replica_state):
    return [
        replica["node"] for replica in state["shards"][0]["replicas"] if replica["state"] == replica_state
    ]


def test_stalled_source_is_evicted_although_it_is_the_last_searchable_replica(start_cluster):
    cluster = start_cluster(shards=1, nodes=4, controllers=1, enable_fault_injection=True)
    write_passages(cluster, "old")
    with DiskFaults(cluster, "node-2") as faults:
        cluster.kill_processes("node-1")  # The move does not end while a voter is down.
        cluster.run_command("nodes", "drain", "node-2")
        cluster.wait_for_state(
            lambda state: list_nodes(state, "verified") == ["node-0", "node-2", "node-3"], "node-3 has joined"
        )
        for index in (0, 3):
            cluster.client.inject_fault(
                kind="weights", shard=0, replica=index, stored_fraction=1, hold_repair_seconds=1800
            )
        cluster.wait_for_state(lambda state: list_nodes(state, "verified") == ["node-2"], "two have drifted")
        assert cluster.can_write_all_shards()
        faults.set_rule("sync", ".log")
        wait_until(cluster.can_write_all_shards, "node-2 is evicted")
