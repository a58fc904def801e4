"""An operator's command that reaches the controller after its 503 or its client's close."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until


@contextlib.contextmanager
def delay_controller_link(cluster):
    """Yield a paused proxy between gateway-1 and the controller."""
    with TcpProxy(f"127.0.0.1:{cluster.get_process('controller-0')['ports'][0]}") as proxy:
        cluster.kill_processes("gateway-1")
        set_argument(cluster, "gateway-1", "--controllers", proxy.address)
        cluster.start_processes("gateway-1")
        cluster.wait_until_verified()
        cluster.pause_processes("node-1", "node-2")  # Keeps the upgrade from ending.
        proxy.pause()
        yield proxy


def test_commands_do_not_run_after_their_503(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, nodes=4, controllers=1)
    requests = [
        ("DELETE", "/v1/space/upgrade"),
        ("DELETE", "/v1/nodes/node-1?lost=true"),
        ("PUT", "/v1/drains/node-0"),
    ]

    def send_delayed(request):
        with contextlib.closing(Client(cluster.urls[1])) as client:
            return client.send_request(*request).status

    with delay_controller_link(cluster) as proxy:
        with ThreadPoolExecutor() as executor:
            assert set(executor.map(send_delayed, requests)) == {503}
        cluster.client.send_request("POST", "/v1/space/upgrade", other_model_path.read_bytes()).expect_json()
        proxy.resume()
        wait_until(lambda: send_delayed(("DELETE", "/v1/drains/node-3")) == 200, "the link has recovered")
        state = cluster.wait_for_state(lambda state: state["nodes"], "the controller answers")
    assert state["target_space"] is not None
    assert not any(node["lost"] or node["draining"] for node in state["nodes"])


def test_abandoned_abort_does_not_cancel_a_later_upgrade(start_cluster, other_model_path):
    cluster = start_cluster(shards=1, controllers=1)
    with delay_controller_link(cluster) as proxy:
        with contextlib.closing(Client(cluster.urls[1], 0.5)) as client, pytest.raises(TimeoutError):
            client.send_request("DELETE", "/v1/space/upgrade")
        cluster.client.send_request("POST", "/v1/space/upgrade", other_model_path.read_bytes()).expect_json()
        proxy.resume()
        wait_until(
            lambda: cluster.get_client(1).send_request("DELETE", "/v1/drains/node-0").status == 200,
            "the link has recovered",
        )
        state = cluster.wait_for_state(lambda state: state["nodes"], "the controller answers")
    assert state["target_space"] is not None
