"""An administrator's changes are neither reported as unapplied nor repeated over a later change."""

import contextlib
import socket

import pytest
from driftless import Client, UnknownOutcomeError, Wall
from support.http_proxy import run_http_proxy
from support.keys import create_admin_key
from support.proxy import TcpProxy

pytestmark = [pytest.mark.xdist_group("unkeyed_changes"), pytest.mark.usefixtures("both_clients")]

WALL = Wall("falcon", {"matter": "falcon"}, deny=["group:sales"])


@pytest.fixture(scope="module")
def gateway(start_module_cluster):
    """The URL and an admin's secret."""
    cluster = start_module_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    cluster.client.declare_field("matter")
    cluster.client.put_passage("a", "The term sheet.", {"matter": "falcon"})
    return cluster.urls[0], create_admin_key(cluster.client, "root")


@pytest.mark.parametrize(
    ("change", "later_change"),
    [
        (lambda client: client.delete_wall(WALL.name), lambda client: client.put_wall(WALL)),
        (lambda client: client.put_walls([WALL]), lambda client: client.delete_wall(WALL.name)),
        (
            lambda client: client.declare_field("fee", "number"),
            lambda client: client.remove_declaration("fee"),
        ),
    ],
    ids=["delete_wall", "put_walls", "declare_field"],
)
def test_change_with_a_lost_reply_does_not_undo_a_later_one(gateway, change, later_change):
    url, secret = gateway
    states = []

    def lose_first_reply(_):
        if states:
            return False
        later_change(admin)
        states.append((admin.list_walls(), admin.get_schema()))
        return True

    with (
        Client(url, api_key=secret) as admin,
        run_http_proxy(lambda _: url, lose_first_reply) as proxy_url,
        Client(proxy_url, api_key=secret) as client,
    ):
        admin.put_wall(WALL)
        with pytest.raises(UnknownOutcomeError) as raised:
            change(client)
        assert raised.value.idempotency_key is None
        assert states == [(admin.list_walls(), admin.get_schema())]


@pytest.mark.parametrize(
    ("change", "later_change"),
    [
        (lambda client: client.delete_wall(WALL.name), lambda client: client.put_wall(WALL)),
        (
            lambda client: client.remove_declaration("rate"),
            lambda client: client.declare_field("rate", "number"),
        ),
    ],
    ids=["delete_wall", "remove_declaration"],
)
def test_change_that_a_proxy_holds_does_not_undo_a_later_one(gateway, change, later_change):
    url, secret = gateway
    held_requests = []

    def hold_deletion(data):
        if data.startswith(b"DELETE") and not held_requests:
            held_requests.append(data)
            raise ConnectionResetError

    with (
        TcpProxy(url.removeprefix("http://")) as proxy,
        Client(f"http://{proxy.address}", api_key=secret) as client,
    ):
        later_change(client)
        proxy.on_request = hold_deletion
        with pytest.raises(UnknownOutcomeError):
            change(client)
        later_change(client)
        expected = client.list_walls(), client.get_schema()
        with contextlib.closing(socket.create_connection(proxy.target)) as connection:
            connection.sendall(held_requests[0])
            assert connection.makefile("rb").readline().split()[1] == b"409"
        assert (client.list_walls(), client.get_schema()) == expected


def test_repeatable_change_with_lost_replies_has_an_unknown_outcome(gateway, tmp_path):
    url, secret = gateway
    with (
        run_http_proxy(lambda _: url, lambda _: True) as proxy_url,
        Client(proxy_url, api_key=secret, retry_timeout_s=0) as client,
    ):
        for change in (
            client.finalize_upgrade,
            client.erase_deleted_passages,
            lambda: client.create_backup(tmp_path / "backups"),
        ):
            with pytest.raises(UnknownOutcomeError):
                change()


def test_split_whose_progress_cannot_be_read_has_an_unknown_outcome(gateway):
    url, secret = gateway
    with (
        run_http_proxy(lambda _: url, lambda path: path == "/v1/cluster") as proxy_url,
        Client(proxy_url, api_key=secret, retry_timeout_s=0) as client,
        pytest.raises(UnknownOutcomeError, match="has started"),
    ):
        client.split_shards(2)
