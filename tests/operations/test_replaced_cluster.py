"""A process of a replaced cluster cannot use the new cluster at the same addresses."""

import shutil
import signal

import pytest
from support.recovery import erase_disks, set_argument
from support.waiting import wait_until


@pytest.mark.parametrize("is_insecure", [False, True], ids=["same_authority", "plain"])
def test_gateway_of_a_replaced_cluster_neither_reads_nor_writes(start_cluster, tmp_path, is_insecure):
    # The new cluster keeps the TLS directory, so only their IDs separate the clusters.
    cluster = start_cluster(insecure=is_insecure)
    cluster.stop_all()
    gateway_directory = cluster.get_data_directory("gateway-1")
    shutil.move(gateway_directory, tmp_path / "old-gateway")
    cluster.remove_data()
    (cluster.directory / "cluster.json").unlink()
    cluster.start_all()
    cluster.client.put_passage("a", "governing law")
    cluster.kill_processes("gateway-1")
    shutil.rmtree(gateway_directory)
    shutil.move(tmp_path / "old-gateway", gateway_directory)
    cluster.start_processes("gateway-1")

    old_client = cluster.get_client(1)
    wait_until(lambda: "stored routes" in cluster.read_log("gateway-1"), "the gateway uses its stored routes")
    assert "another cluster" in old_client.send_request("GET", "/readyz").expect_error(503)
    old_client.send_request("POST", "/v1/search", {"query": "law", "allow_partial": False}).expect_error(503)
    old_client.send_request("GET", "/v1/passages/a").expect_error(503)
    old_client.send_request("DELETE", "/v1/passages/a").expect_error(503)
    assert cluster.client.get_passage("a")["text"] == "governing law"


@pytest.mark.parametrize("transport", ["same_authority", "other_authority", "plain"])
def test_gateway_with_the_controllers_of_another_cluster_does_not_serve_its_old_one(start_cluster, transport):
    old_cluster, new_cluster = (
        start_cluster(shards=1, controllers=1, insecure=transport == "plain") for _ in range(2)
    )
    if transport == "same_authority":
        new_cluster.stop_all()
        shutil.copytree(old_cluster.directory / "tls", new_cluster.directory / "tls", dirs_exist_ok=True)
        new_cluster.start_all()
    old_cluster.client.put_passage("a", "governing law")
    old_cluster.kill_processes("gateway-1", "controller-0", signal_number=signal.SIGTERM)
    port = new_cluster.get_process("controller-0")["ports"][0]
    set_argument(old_cluster, "gateway-1", "--controllers", f"127.0.0.1:{port}")
    old_cluster.start_processes("gateway-1")
    wait_until(
        lambda: "stored routes" in old_cluster.read_log("gateway-1"), "the gateway has its stored routes"
    )
    for method in ("GET", "DELETE"):
        assert "another cluster" in old_cluster.get_client(1).send_request(
            method, "/v1/passages/a"
        ).expect_error(503)


def test_controller_of_a_replaced_cluster_does_not_depose_the_leader(start_cluster):
    cluster = start_cluster(shards=1, controllers=2)
    wait_until((cluster.get_data_directory("controller-0") / "cluster-id").exists, "controller-0 has joined")
    cluster.kill_processes("controller-0", "controller-1", "etcd-0")
    erase_disks(cluster, ["controller-1", "etcd-0"])
    cluster.start_processes("etcd-0", "controller-1")
    wait_until(
        lambda: "active for cluster" in cluster.read_current_log("controller-1"), "a new cluster exists"
    )
    # The new cluster refuses the old nodes, so they keep calling controller-0, which tries to take over.
    cluster.start_processes("controller-0")
    wait_until(
        lambda: cluster.read_current_log("controller-0").count("but etcd holds cluster") >= 2,
        "controller-0 has refused etcd twice",
    )
    assert "the leader key no longer has revision" not in cluster.read_current_log("controller-1")
