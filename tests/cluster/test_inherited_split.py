"""A new controller continues a split whose children have not been activated."""

from support.recovery import assert_passage_ids, write_passages
from support.waiting import wait_until


def test_split_ends_after_a_node_dies_and_the_controller_restarts(start_cluster):
    def wait_for_log(text, **options):
        wait_until(
            lambda: text in cluster.read_log("controller-0"), f"the controller logs {text!r}", **options
        )

    cluster = start_cluster(
        shards=1, nodes=4, controllers=1, controller_argument=["--rebuild-timeout-seconds=2"]
    )
    expected_ids = write_passages(cluster, "old")
    name = cluster.wait_until_verified()["shards"][0]["replicas"][-1]["node"]
    cluster.pause_processes(name)
    cluster.run_command("shards", "split", "--to", 2)
    wait_for_log("copying it to", interval_s=0.01)
    cluster.kill_processes("controller-0", name)
    cluster.start_processes("controller-0")
    wait_for_log("the split has finished")
    assert_passage_ids(cluster, expected_ids)
