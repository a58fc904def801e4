"""The purge of replaced passages does not hold up a load."""

from support.disk_faults import DiskFaults

# A load waits for a pack once three of them are pending.
PASSAGE_COUNT = 5 * 8192


def test_load_continues_while_a_purge_waits_for_the_disk(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    with DiskFaults(cluster, "node-0") as faults:
        cluster.client.put_passage("lease", "The rent is low.")
        cluster.client.put_passage("lease", "The rent is high.")
        # Only a purge syncs the vector files, which are named after their space.
        faults.set_rule("sync", cluster.client.get_cluster_state()["space"])
        faults.wait_for_match()
        cluster.client.load_passages([{"id": f"p{index}", "text": "Rent."} for index in range(PASSAGE_COUNT)])
    cluster.run_command("erase", "--wait")
    assert cluster.client.count_passages() == PASSAGE_COUNT + 1
