"""A process of a replaced cluster cannot use the new cluster at the same addresses."""

import shutil

from support.waiting import wait_until


def test_gateway_of_a_replaced_cluster_neither_reads_nor_writes(start_cluster, tmp_path):
    cluster = start_cluster()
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
