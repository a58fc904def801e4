"""Placement across zones, and the loss of a whole zone under load."""

import collections
import contextlib
import re
import socket
import urllib.request

import pytest
from support.binary import run_driftless
from support.waiting import wait_until
from support.workload import Workload
from support.zones import list_zone_processes

ZONED_OPTIONS = {"zones": 3, "controllers": 3, "etcd_members": 3, "node_threads": 1}


def list_replica_sets(state):
    return {frozenset(replica["node"] for replica in shard["replicas"]) for shard in state["shards"]}


def count_max_zone_replicas(state):
    zones = {node["name"]: node["zone"] for node in state["nodes"]}
    return max(
        max(collections.Counter(zones[node] for node in nodes).values()) for nodes in list_replica_sets(state)
    )


def get_problems(state):
    return {zone["name"]: zone["problems"] for zone in state["zones"] if not zone["loss_survivable"]}


def wait_for_groups(cluster, group_count):
    def has_whole_groups(state):
        replica_sets = list_replica_sets(state)
        return len(replica_sets) == group_count and len(frozenset().union(*replica_sets)) == 3 * group_count

    return cluster.wait_for_state(has_whole_groups, f"the nodes form {group_count} disjoint groups")


@pytest.mark.long
def test_grown_cluster_has_whole_groups_and_survives_the_loss_of_the_controllers_zone(
    start_cluster, sample_passages, embedders_by_space
):
    cluster = start_cluster(
        shards=12, nodes=6, controller_argument="--rebuild-timeout-seconds=2", **ZONED_OPTIONS
    )
    cluster.client.load_passages(sample_passages)
    cluster.options["nodes"] = 9
    cluster.start_all()
    state = cluster.wait_for_state(lambda state: not get_problems(state), "every zone may fail")
    assert (len(list_replica_sets(state)), count_max_zone_replicas(state)) == (3, 1)
    assert "would survive the loss of any one zone" in cluster.run_command("status").stdout

    zone = "zone-" + state["active_controller"].removeprefix("controller-")
    names = list_zone_processes(cluster, zone)
    urls = [
        url
        for name, url in zip(cluster.list_names("gateway"), cluster.urls, strict=True)
        if name not in names
    ]
    with Workload(urls, sample_passages) as workload:
        workload.wait_for_progress()
        cluster.kill_processes(*names)
        workload.wait_for_progress(write_count=150)
        degraded_state = cluster.wait_for_state(
            lambda state: [len(problems) >= 2 for problems in get_problems(state).values()] == [True, True],
            "status names the shards and etcd for both other zones",
        )
        # The rebuild timeout has passed, but no other zone may take the replicas.
        assert list_replica_sets(degraded_state) == list_replica_sets(state)
        assert zone not in get_problems(degraded_state)
        cluster.start_all()
        workload.wait_for_progress()
    workload.check_promises(embedders_by_space, 12)
    assert workload.history.count_operations()["partial_answers"] == 0
    assert count_max_zone_replicas(wait_for_groups(cluster, 3)) == 1


@pytest.mark.long
def test_drain_and_rebuild_keep_groups_whole_under_load(start_cluster, sample_passages, embedders_by_space):
    cluster = start_cluster(
        shards=9, nodes=9, zones=3, node_threads=1, controller_argument="--rebuild-timeout-seconds=2"
    )
    cluster.client.load_passages(sample_passages)
    with Workload(cluster.urls, sample_passages) as workload:
        workload.wait_for_progress()
        cluster.run_command("nodes", "drain", "node-0")
        cluster.run_command("nodes", "drain", "node-4")
        cluster.kill_processes("node-8")
        state = wait_for_groups(cluster, 2)
        assert count_max_zone_replicas(state) == 1
        assert not {"node-0", "node-4", "node-8"} & frozenset().union(*list_replica_sets(state))
        workload.wait_for_progress()
    workload.check_promises(embedders_by_space, 9)


def test_existing_cluster_converges_once_it_has_zones(start_cluster, sample_passages):
    cluster = start_cluster(shards=6, nodes=4, controllers=1, node_threads=1)
    cluster.client.load_passages(sample_passages)
    assert cluster.client.get_cluster_state()["zones"] == []
    cluster.stop_all()
    cluster.options["zones"] = 3
    cluster.start_all()
    state = cluster.client.get_cluster_state()
    assert count_max_zone_replicas(state) == 1
    assert cluster.client.count_passages() == len(sample_passages)

    # The only controller and the only etcd member are in zone-0.
    expected_problems = [
        "no running controller declares another zone",
        "etcd needs 1 of its 1 members, but 0 are running in another of --etcd-zones",
    ]
    assert get_problems(state) == {"zone-0": expected_problems}
    assert (
        f"would not survive the loss of zone-0: {expected_problems[0]}"
        in cluster.run_command("status").stdout
    )
    assert (
        'add a node to zone "zone-1"' in cluster.run_command("nodes", "drain", "node-1", check=False).stderr
    )
    wait_until(
        lambda: read_zone_gauges(cluster) == {"zone-0": 1, "zone-1": 0, "zone-2": 0}, "the gauges agree"
    )


def read_zone_gauges(cluster):
    url = f"http://127.0.0.1:{cluster.get_process('controller-0')['ports'][1]}/metrics"
    with urllib.request.urlopen(url, timeout=10) as response:
        pattern = r'driftless_cluster_zone_loss_unsurvivable\{lost_zone="(.*)"\} (\d)'
        return {zone: int(value) for zone, value in re.findall(pattern, response.read().decode())}


@pytest.mark.parametrize(
    ("argument", "expected_message"),
    [
        ("--zone=rack 1", '--zone is "rack 1"'),
        ("--etcd-zones=a,b", "--etcd-zones has 2 zones, but --etcd has 1 URLs"),
    ],
)
def test_invalid_zone_flag_is_refused(tmp_path, argument, expected_message):
    with contextlib.closing(socket.create_server(("127.0.0.1", 0))) as etcd_socket:
        arguments = ["--name=a", "--listen=127.0.0.1:0", f"--data-directory={tmp_path}", argument]
        etcd_url = f"http://127.0.0.1:{etcd_socket.getsockname()[1]}"
        result = run_driftless("controller", *arguments, "--etcd", etcd_url, check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr
