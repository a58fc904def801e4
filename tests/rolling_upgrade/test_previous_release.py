"""The rolling upgrade from cluster version 1 to this build."""

from support.binary import BINARY
from support.releases import PREVIOUS_BINARY, replace_processes, start_previous_cluster
from support.workload import Workload


def test_promises_hold_from_version_1_through_rollback_and_finalization(
    start_cluster, monkeypatch, sample_passages, embedders_by_space
):
    cluster = start_previous_cluster(start_cluster, monkeypatch, controllers=2)
    cluster.client.load_passages(sample_passages)
    with Workload(cluster.urls, sample_passages, search_rate=40, write_rate=30) as workload:
        for path in (BINARY, PREVIOUS_BINARY, BINARY):
            replace_processes(cluster, path)
            workload.wait_for_progress()
        assert cluster.client.get_cluster_state()["cluster_version"] == 1
        cluster.wait_for_state(
            lambda state: state["release_upgrade"] and not state["release_upgrade"]["outdated_members"],
            "every member supports version 2",
        )
        assert cluster.run_command("cluster", "finalize-upgrade").stdout == "the cluster version is 2\n"
        workload.wait_for_progress()
    passages = workload.check_promises(embedders_by_space, 4)
    assert cluster.client.count_passages() == len(passages)
