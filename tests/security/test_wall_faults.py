"""An acknowledged change of a wall binds every later request, whichever processes have missed it."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.audit_log import read_audit_lines
from support.client import CONNECTION_ERRORS, Client, encode_json_lines
from support.keys import connect
from support.proxy import TcpProxy
from support.recovery import copy_disks, kill_all_processes, restore_disks, set_argument
from support.waiting import wait_until
from support.walls import create_admin_and_lawyer, create_key, list_found_ids, put_wall

CLOSED = {"matter": "closed"}
SEARCH = ("POST", "/v1/search", {"query": "merger", "timeout_ms": 10_000})
REQUESTS = [
    SEARCH,
    ("POST", "/v1/list", {}),
    ("GET", "/v1/passages/closed"),
    ("PUT", "/v1/passages/closed", {"text": "Overwritten.", "metadata": CLOSED}),
    ("DELETE", "/v1/passages/closed"),
    ("POST", "/v1/delete", {"filter": CLOSED, "confirm": True}),
]


def wait_until_served_behind_wall(admin, lawyer):
    """No request in the meantime may reach the hidden passage."""

    def is_served():
        try:
            responses = [lawyer.send_request(*request) for request in REQUESTS]
        except CONNECTION_ERRORS:
            return False
        assert not any(response.status == 200 and b'"closed"' in response.body for response in responses)
        return [response.status for response in responses] == [200, 200, 404, 403, 403, 200]

    wait_until(is_served, "every request is served")
    assert admin.get_passage("closed")["text"] == "Merger terms."


def test_paused_gateway_serves_no_queued_request_under_the_old_walls(start_cluster):
    cluster = start_cluster()
    admin, lawyer = create_admin_and_lawyer(cluster)
    assert list_found_ids(lawyer) == {"open", "closed"}
    cluster.pause_processes("gateway-1")
    assert put_wall(admin, "w", CLOSED, deny=["key:ann"])["unconfirmed_gateways"] == ["gateway-1"]
    threading.Timer(0.2, cluster.resume_processes, ["gateway-1"]).start()
    wait_until_served_behind_wall(admin, lawyer)


def test_old_control_plane_gateways_and_node_lift_no_wall(start_cluster, tmp_path):
    cluster = start_cluster()
    admin, lawyer = create_admin_and_lawyer(cluster)
    put_wall(admin, "w", CLOSED, deny=["key:bob"])
    old_names = [*cluster.list_names("etcd", "controller", "gateway"), "node-0"]
    copy_disks(cluster, tmp_path, old_names)
    put_wall(admin, "w", CLOSED, deny=["key:ann"])
    kill_all_processes(cluster)
    restore_disks(cluster, tmp_path, old_names)
    cluster.start_processes(*cluster.list_names())
    wait_until_served_behind_wall(admin, lawyer)
    assert admin.send_request("GET", "/v1/walls/w").expect_json()["deny"] == ["key:ann"]


def test_node_that_missed_a_wall_does_not_answer_without_it(start_cluster):
    cluster = start_cluster(controllers=1)
    admin, lawyer = create_admin_and_lawyer(cluster)
    put_wall(admin, "other", {"matter": "other"}, deny=["key:ann"])
    cluster.kill_processes("node-0")
    wait_until(
        lambda: (
            admin.send_request("PUT", "/v1/walls/w", {"filter": CLOSED, "deny": ["key:ann"]}).status == 200
        ),
        "the wall is stored",
    )
    cluster.start_processes("node-0")
    for _ in range(20):
        wait_until_served_behind_wall(admin, lawyer)


def test_node_that_no_controller_reaches_learns_a_missed_wall_from_a_gateway(start_cluster):
    cluster = start_cluster(shards=6, replicas=1, controllers=1)
    admin, lawyer = create_admin_and_lawyer(cluster)
    put_wall(admin, "w", CLOSED, deny=["key:ann"])
    put_wall(admin, "other", {"matter": "open"}, deny=["key:ann"])
    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--controllers", proxy.address)
        cluster.start_processes("node-0")
        wait_until(
            lambda: f"controller is {proxy.address}" in cluster.read_current_log("node-0"),
            "node-0 uses the proxy",
        )
        proxy.is_disconnected = True
        wait_until(lambda: "only through" in cluster.read_current_log("node-0"), "node-0 uses a relay")
        cluster.pause_processes("node-0")
        wait_until(
            lambda: admin.send_request("DELETE", "/v1/walls/other").status == 200, "the wall is deleted"
        )
        cluster.resume_processes("node-0")
        wait_until(lambda: lawyer.send_request("POST", "/v1/count", {}).status == 200, "every shard answers")
        assert list_found_ids(lawyer) == {"open"}


@pytest.mark.parametrize("delayed_message", ["period", "change"])
@pytest.mark.parametrize("body", [None, {"filter": CLOSED, "deny": []}], ids=["delete", "put"])
def test_abandoned_change_does_not_undo_a_later_one(start_cluster, delayed_message, body):
    cluster = start_cluster(shards=1, controllers=1, insecure=True)
    admin, lawyer = create_admin_and_lawyer(cluster)
    headers = {"Authorization": f"Bearer {create_key(admin, 'clerk', 'admin')}"}
    put_wall(admin, "project-falcon", CLOSED, deny=["key:ann"])
    request = ("PUT" if body else "DELETE", "/v1/walls/project-falcon", body)
    is_delayed, may_continue = threading.Event(), threading.Event()

    def delay_message(data):
        if delayed_message == "period" or b"project-falcon" in data:
            is_delayed.set()
            may_continue.wait(30)

    def has_request_ended():
        return any(line["status"] != 100 for line in read_audit_lines(cluster, "clerk", "gateway-1"))

    with TcpProxy(cluster.get_process("controller-0")["address"]) as proxy:
        cluster.kill_processes("gateway-1")
        set_argument(cluster, "gateway-1", "--controllers", proxy.address)
        cluster.start_processes("gateway-1")
        wait_until_served_behind_wall(admin, lawyer)
        put_wall(admin, "other", {"matter": "other"}, deny=[])  # Waits for the lease of the killed process.
        proxy.on_request = delay_message
        with contextlib.closing(Client(cluster.urls[1], 0.5, headers)) as clerk, pytest.raises(TimeoutError):
            clerk.send_request(*request)
        assert is_delayed.wait(30)
        put_wall(admin, "project-falcon", CLOSED, deny=["key:ann", "key:bob"])
        may_continue.set()
        wait_until(has_request_ended, "the abandoned request ends")
        assert admin.send_request("GET", request[1]).expect_json()["deny"] == ["key:ann", "key:bob"]
        wait_until_served_behind_wall(admin, lawyer)


def test_change_without_a_majority_of_nodes_is_not_acknowledged(start_cluster):
    cluster = start_cluster()
    admin, _ = create_admin_and_lawyer(cluster)
    put_wall(admin, "w", CLOSED, deny=["key:ann"])
    cluster.kill_processes("node-1", "node-2")
    assert "node-1, node-2" in admin.send_request("DELETE", "/v1/walls/w").expect_error(503)


def test_large_table_survives_a_restart_without_the_control_plane(start_cluster):
    cluster = start_cluster()
    admin, lawyer = create_admin_and_lawyer(cluster)
    walls = [
        {"name": f"w{index}", "filter": {"matter": f"M-{index}"}, "deny": ["key:ann"]}
        for index in range(4000)
    ]
    admin.send_request("POST", "/v1/walls", encode_json_lines(walls)).expect_json()
    put_wall(admin, "w", CLOSED, deny=["key:ann"])
    directory = cluster.get_data_directory("node-0")
    base_bytes = (directory / "keys-base").read_bytes()
    put_wall(admin, "w0", {"matter": "M-0"}, deny=[])
    assert (directory / "keys-base").read_bytes() == base_bytes
    assert (directory / "keys").stat().st_size < len(base_bytes)

    kill_all_processes(cluster)
    for name in ("keys", "keys-base"):
        (cluster.get_data_directory("gateway-0") / name).unlink()
    cluster.start_processes(*cluster.list_names("node", "gateway"))

    def has_all_walls():
        try:
            return len(admin.send_request("GET", "/v1/walls").parse_json().get("walls", [])) == 4001
        except CONNECTION_ERRORS:
            return False

    wait_until(has_all_walls, "the gateway has every wall")
    cluster.start_all()
    wait_until_served_behind_wall(admin, lawyer)


def test_searches_stay_full_and_current_while_a_wall_alternates(start_cluster):
    cluster = start_cluster()
    admin, lawyer = create_admin_and_lawyer(cluster)
    observer = connect(cluster, create_key(admin, "bob"), gateway_index=1)

    def alternate_wall():
        for index in range(40):
            put_wall(admin, "w", CLOSED, deny=["key:ann", "key:bob"] if index % 2 == 0 else [])
            assert list_found_ids(observer) == ({"open"} if index % 2 == 0 else {"open", "closed"})

    with ThreadPoolExecutor() as executor:
        changes = executor.submit(alternate_wall)
        while not changes.done():
            assert "open" in list_found_ids(lawyer)
        changes.result()
