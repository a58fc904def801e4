"""Reads that overlap a change of walls."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.walls import create_admin_and_lawyer, create_key, put_wall

REFERENCE_PATTERN = rb"([0-9a-f]{8,16})=?\t\t\tkey:ann"
SEARCH = {"query": "merger", "timeout_ms": 60000}


@contextlib.contextmanager
def repeat_read(read, clients):
    """Yield the list of the results of read(client), which one thread for each client repeats meanwhile."""
    results, is_stopped = [], threading.Event()

    def collect_results(client):
        while not is_stopped.is_set():
            results.append(read(client))

    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(collect_results, client) for client in clients]
        try:
            yield results
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


def test_count_applies_one_form_of_a_changing_wall(start_cluster):
    cluster = start_cluster(shards=6)
    cluster.client.load_passages(
        [
            {"id": f"p{index}", "text": "Rent.", "metadata": {"matter": "ab"[index % 2]}}
            for index in range(600)
        ]
    )
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    secret = create_key(admin, "ann")
    put_wall(admin, "screen", {"matter": "b"}, deny=["key:ann"])

    def count_by_matter(client):
        reply = client.send_request("POST", "/v1/count", {"group_by": "matter"}).parse_json()
        return tuple(group["count"] for group in reply.get("groups", []))

    with repeat_read(count_by_matter, [connect(cluster, secret, index % 2) for index in range(4)]) as counts:
        for index in range(30):
            put_wall(admin, "screen", {"matter": "ab"[index % 2]}, deny=["key:ann"])
    assert set(counts) - {()} == {(300,)}


@contextlib.contextmanager
def start_proxied_node(start_cluster):
    """Yield a proxy in front of the only node, and the clients of an admin and of a lawyer behind a wall."""
    cluster = start_cluster(shards=1, replicas=1, nodes=1, controllers=1, insecure=True)
    with TcpProxy(cluster.get_process("node-0")["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        cluster.wait_for_full_answers()
        admin, lawyer = create_admin_and_lawyer(cluster)
        put_wall(admin, "closed", {"matter": "closed"}, deny=["key:ann"])
        yield proxy, admin, lawyer


def delay_request(proxy, pattern, send_request, change_walls):
    """Return the response, and the values that the first group of pattern has had in the node's requests."""
    is_delayed, is_released, values = threading.Event(), threading.Event(), set()

    def delay_match(data):
        if match := re.search(pattern, data):
            values.add(match[1][-8:])
            is_delayed.set()
            is_released.wait()

    proxy.on_request = delay_match
    with ThreadPoolExecutor() as executor:
        try:
            response = executor.submit(send_request)
            assert is_delayed.wait(60)
            change_walls()
        finally:
            is_released.set()
        return response.result(), values


def list_during_change(proxy, lawyer, change_walls):
    """Return the listed IDs, and the number of states of the walls that the list has referred to."""
    response, digests = delay_request(
        proxy, REFERENCE_PATTERN, lambda: lawyer.send_request("POST", "/v1/list", {}), change_walls
    )
    return [passage["id"] for passage in response.expect_json()["passages"]], len(digests)


def write_behind_new_wall(admin):
    put_wall(admin, "falcon", {"matter": "falcon"}, deny=["key:ann"])
    admin.put_passage("offer", "The offer is 40 million.", {"matter": "falcon"})


def test_delayed_read_is_repeated_only_for_a_wall_that_hides_more_from_its_caller(start_cluster):
    with start_proxied_node(start_cluster) as (proxy, admin, lawyer):

        def change_other_principals():
            put_wall(admin, "closed", {"matter": "closed"}, deny=["key:ann", "key:bob"])
            put_wall(admin, "open", {"matter": "open"}, deny=["key:bob"])

        assert list_during_change(proxy, lawyer, change_other_principals) == (["open"], 1)
        assert list_during_change(proxy, lawyer, lambda: write_behind_new_wall(admin)) == (["open"], 2)


@pytest.mark.parametrize(
    ("path", "body"),
    [("/v1/list", {}), ("/v1/search", SEARCH), ("/v1/searches", {"searches": [SEARCH]})],
    ids=["list", "search", "searches"],
)
def test_read_is_repeated_if_a_node_lacks_its_state_of_the_walls(start_cluster, path, body):
    with start_proxied_node(start_cluster) as (proxy, admin, lawyer):
        put_wall(admin, "other", {"matter": "open"}, deny=["key:bob"])

        def displace_state():
            for _ in range(33):
                admin.send_request("DELETE", "/v1/walls/other").expect_json()

        response, digests = delay_request(
            proxy, REFERENCE_PATTERN, lambda: lawyer.send_request("POST", path, body), displace_state
        )
        if b'"reason":"unreachable"' in response.body:
            pytest.skip("the changes took longer than a search waits for a silent node")
        assert re.findall(rb'"id":"(\w+)"', response.body) == [b"open"], response.body
        assert len(digests) == 2


def test_dry_run_counts_no_passage_that_was_written_behind_a_later_wall(start_cluster):
    with start_proxied_node(start_cluster) as (proxy, admin, lawyer):
        dry_run = ("POST", "/v1/delete", {"filter": {"matter": ["falcon", "zebra"]}, "dry_run": True})
        response, _ = delay_request(
            proxy, rb"(zebra)", lambda: lawyer.send_request(*dry_run), lambda: write_behind_new_wall(admin)
        )
        assert "walls changed" in response.expect_error(503)
        assert lawyer.send_request(*dry_run).expect_json()["deleted_count"] == 0


def test_matter_stays_hidden_while_a_load_moves_it_between_walls(start_cluster):
    wall_count = 2500
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    cluster.client.put_passage("offer", "The offer is 40 million.", {"matter": "falcon"})
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    reader = connect(cluster, create_key(admin, "ann"))

    def load_walls(hiding_index):
        matters = ["falcon" if index == hiding_index else f"m{index}" for index in range(wall_count)]
        walls = [
            {"name": f"wall-{index}", "filter": {"matter": matter}, "deny": ["key:ann"]}
            for index, matter in enumerate(matters)
        ]
        admin.send_request("POST", "/v1/walls", encode_json_lines(walls)).expect_json()

    load_walls(0)
    with repeat_read(
        lambda client: client.send_request("GET", "/v1/passages/offer").status, [reader]
    ) as statuses:
        for hiding_index in (wall_count - 1, 0) * 2:
            load_walls(hiding_index)
    assert 404 in statuses and 200 not in statuses
    assert len(admin.send_request("GET", "/v1/walls").expect_json()["walls"]) == wall_count


def test_matter_stays_hidden_while_two_loads_overlap(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=2, controllers=1)
    cluster.client.put_passage("offer", "The offer is 40 million.", {"matter": "falcon"})
    secret = create_admin_key(cluster.client, "root")
    admin = connect(cluster, secret)
    reader = connect(cluster, create_key(admin, "ann"))

    def load_walls(matters, gateway_index=0):
        walls = [
            {"name": f"wall-{index}", "filter": {"matter": matter}, "deny": ["key:ann"]}
            for index, matter in enumerate(matters)
        ]
        client = connect(cluster, secret, gateway_index)
        return client.send_request("POST", "/v1/walls", encode_json_lines(walls)).status

    with ThreadPoolExecutor() as executor:
        for _ in range(10):
            assert load_walls(["falcon", "falcon"]) == 200
            # Each lifts one wall, and relies on the other.
            statuses = executor.map(load_walls, (["falcon", "other"], ["other", "falcon"]), (0, 1))
            assert set(statuses) <= {200, 503}
            assert reader.get_passage("offer") is None
