"""An upgrade refuses no write, and ends despite a crashed controller or a gateway that cannot reach one."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.binary import get_model_space, run_driftless
from support.disk_faults import DiskFaults
from support.proxy import TcpProxy
from support.recovery import (
    assert_passage_ids,
    check_full_answer,
    erase_disks,
    kill_all_processes,
    restore_etcd_snapshot,
    save_etcd_snapshot,
    search_all,
    set_argument,
    write_passages,
)
from support.waiting import wait_until


def put_passage(client, passage_id="a"):
    return client.send_request("PUT", f"/v1/passages/{passage_id}", {"text": "notice"}).status


@contextlib.contextmanager
def disconnect_from_controller(cluster, gateway_name):
    argv = cluster.get_process(gateway_name)["argv"]
    with TcpProxy(argv[argv.index("--controllers") + 1]) as proxy:
        cluster.kill_processes(gateway_name)
        set_argument(cluster, gateway_name, "--controllers", proxy.address)
        cluster.start_processes(gateway_name)
        cluster.wait_until_verified()
        proxy.is_disconnected = True
        yield proxy


def test_upgrade_refuses_no_put(start_cluster, model_path, other_model_path):
    cluster = start_cluster(shards=4, gateways=2)
    is_finished = threading.Event()

    def collect_put_statuses(gateway_index):
        statuses = []
        while not is_finished.is_set():
            statuses.append(put_passage(cluster.get_client(gateway_index), len(statuses) % 100))
        return set(statuses)

    with ThreadPoolExecutor() as executor:
        results = executor.map(collect_put_statuses, range(2))
        try:
            for path in (other_model_path, model_path):
                cluster.run_command("space", "upgrade", "--model", path, "--wait")
                cluster.wait_for_state(lambda state: not state["previous_space"], "the space is retired")
        finally:
            is_finished.set()
        assert list(results) == [{200}, {200}]


def test_acknowledged_upgrade_survives_the_active_controller(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, controllers=2)
    active_name = cluster.wait_until_verified()["active_controller"]
    response = cluster.client.send_request("POST", "/v1/space/upgrade", other_model_path.read_bytes())
    cluster.kill_processes(active_name)
    assert response.status == 200
    expected_space = get_model_space(other_model_path)
    cluster.wait_for_state(lambda state: state["space"] == expected_space, "the upgrade switches")


def test_gateway_without_controller_link_follows_upgrade_and_failover(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=2)
    expected_ids = write_passages(cluster, "old")
    with disconnect_from_controller(cluster, "gateway-1") as proxy:
        client = cluster.get_client(1)
        cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
        state = cluster.wait_for_state(lambda state: not state["previous_space"], "the space is retired")
        answer = client.search("clause", k=100)
        assert answer["space"] == get_model_space(other_model_path)
        assert {hit["id"] for hit in answer["hits"]} == expected_ids

        cluster.kill_processes(
            next(entry["node"] for entry in state["shards"][0]["replicas"] if entry["primary"])
        )
        wait_until(lambda: put_passage(client) == 200, "the gateway finds the new primary")

        proxy.is_disconnected = False
        wait_until(
            lambda: client.send_request("GET", "/v1/incidents").status == 200,
            "the gateway calls the controller directly",
        )


def test_upgrade_ends_while_a_gateway_reaches_only_the_nodes(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=2)
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        cluster.kill_processes("controller-0", "gateway-0", "gateway-1")
        set_argument(cluster, "controller-0", "--advertise", proxy.address)
        # The process at that address refuses the calls for gateway-0.
        set_argument(cluster, "gateway-0", "--advertise", cluster.get_process("node-0")["address"])
        cluster.start_processes("controller-0", "gateway-0", "gateway-1")
        with disconnect_from_controller(cluster, "gateway-1"):
            proxy.disconnected_pid = cluster.get_process("gateway-1")["pid"]
            cluster.run_command("space", "upgrade", "--model", other_model_path)
            expected_space = get_model_space(other_model_path)
            cluster.wait_for_state(lambda state: state["space"] == expected_space, "the upgrade switches")
            wait_until(lambda: put_passage(cluster.get_client(1)) == 200, "gateway-1 accepts a put")


def test_rollback_awaits_a_node_that_knows_the_upgrade_that_etcd_has_lost(
    start_cluster, model_path, other_model_path, tmp_path
):
    cluster = start_cluster(shards=1, controllers=1, gateways=2)
    write_passages(cluster, "old")
    save_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.kill_processes("node-0", "gateway-0")
    run_driftless("space", "upgrade", "--model", other_model_path, "--wait", "--url", cluster.urls[1])
    kill_all_processes(cluster)
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    erase_disks(cluster, ["node-1", "controller-0"])
    cluster.start_processes("etcd-0", "controller-0", "node-0", "node-1", "gateway-0")
    cluster.wait_for_state(
        lambda state: [node["alive"] for node in state["nodes"]] == [True, True, False], "node-2 is dead"
    )

    def request_rollback(expected_text):
        response = cluster.client.send_request("POST", "/v1/space/upgrade", model_path.read_bytes())
        assert response.status != 200 or response.parse_json()["target_space"] == get_model_space(model_path)
        return expected_text in response.body.decode()

    wait_until(lambda: request_rollback("no majority"), "the controller refuses the rollback")
    cluster.start_processes("node-2")
    wait_until(lambda: request_rollback("target_space"), "the rollback starts")


@pytest.mark.parametrize("role", ["node", "controller", "gateway"])
def test_upgrade_switches_despite_one_hung_disk(start_cluster, other_model_path, role):
    cluster = start_cluster(shards=1, controllers=2, gateways=2 if role == "gateway" else 1, etcd_members=1)
    name = max(set(cluster.list_names(role)) - {cluster.wait_until_verified()["active_controller"]})
    expected_space = get_model_space(other_model_path)
    with DiskFaults(cluster, name) as faults:
        faults.set_rule("sync", ".model")
        cluster.client.send_request("POST", "/v1/space/upgrade", other_model_path.read_bytes()).expect_json()
        faults.wait_for_match()
        wait_until(
            lambda: cluster.client.get_cluster_state()["space"] == expected_space, "it switches", timeout_s=10
        )


def test_upgrade_ends_with_full_answers_while_a_primary_cannot_store_the_model(
    start_cluster, other_model_path
):
    cluster = start_cluster(shards=3, controllers=1, gateways=1, etcd_members=1)  # One primary per node.
    expected_ids = write_passages(cluster, "old")
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("sync", ".model")
        cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
        faults.wait_for_match()
        expected_ids |= write_passages(cluster, "new")
        wait_until(lambda: check_full_answer(cluster, expected_ids), "a full answer")
    assert cluster.wait_until_verified()["space"] == get_model_space(other_model_path)
    assert_passage_ids(cluster, expected_ids)


def test_restarted_majority_answers_nothing_without_a_controller_and_the_third_replica(start_cluster):
    cluster = start_cluster(shards=1, controllers=1)
    expected_ids = write_passages(cluster, "old")
    cluster.kill_processes("controller-0", *cluster.list_names("node"))
    cluster.start_processes("node-0", "node-1")
    for _ in range(20):
        search_all(cluster).expect_error(503)
        time.sleep(0.2)
    cluster.start_processes("controller-0")
    assert_passage_ids(cluster, expected_ids)


def test_gateway_with_a_hung_disk_is_unready_until_it_has_the_model(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, controllers=1, gateways=2, etcd_members=1)
    expected_ids = write_passages(cluster, "old")
    hung_client = cluster.get_client(1)
    with DiskFaults(cluster, "gateway-1") as faults:
        wait_until(lambda: hung_client.send_request("GET", "/readyz").status == 200, "gateway-1 is ready")
        faults.set_rule("sync", ".model")
        with ThreadPoolExecutor(1) as executor:  # The reply waits for the hung gateway.
            model = other_model_path.read_bytes()
            executor.submit(cluster.get_client(0).send_request, "POST", "/v1/space/upgrade", model)
            faults.wait_for_match()
            cluster.kill_processes("node-1", "node-2")  # The upgrade cannot switch without a majority.
        wait_until(lambda: hung_client.send_request("GET", "/readyz").status == 503, "gateway-1 is unready")
        assert cluster.client.get_cluster_state()["upgrade"]["stage"] == "building"
        cluster.start_processes("node-1", "node-2")
        cluster.wait_for_state(lambda state: state["upgrade"] is None, "the upgrade has ended")
        hung_client.send_request("GET", "/readyz").expect_error(503)
        hung_client.send_request("POST", "/v1/search", {"query": "clause"}).expect_error(503)
        assert_passage_ids(cluster, expected_ids | write_passages(cluster, "new"))
        faults.clear_rule()
        wait_until(
            lambda: hung_client.send_request("GET", "/readyz").status == 200, "gateway-1 has the model"
        )
        assert hung_client.search("clause")["space"] == get_model_space(other_model_path)


def test_upgrade_waits_for_the_only_gateway_although_its_disk_hangs(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, controllers=2, gateways=1, etcd_members=1)
    with DiskFaults(cluster, "gateway-0") as faults:
        active_name = cluster.wait_until_verified()["active_controller"]
        faults.set_rule("sync", ".model")
        cluster.client.send_request("POST", "/v1/space/upgrade", other_model_path.read_bytes()).expect_json()
        wait_until(lambda: "counts its disk as hung" in cluster.read_log(active_name), "the disk is hung")
        time.sleep(1)
        assert cluster.client.get_cluster_state()["upgrade"]["stage"] == "preparing"
        assert cluster.client.send_request("GET", "/readyz").status == 200
        assert_passage_ids(cluster, write_passages(cluster, "new"))
