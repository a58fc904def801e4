"""Reads that overlap a change of walls."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor

from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.walls import create_admin_and_lawyer, create_key, put_wall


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


def test_delayed_read_is_repeated_only_for_a_wall_that_hides_more_from_its_caller(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, controllers=1, insecure=True)
    with TcpProxy(cluster.get_process("node-0")["address"]) as proxy, ThreadPoolExecutor() as executor:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        cluster.wait_for_full_answers()
        admin, lawyer = create_admin_and_lawyer(cluster)
        put_wall(admin, "closed", {"matter": "closed"}, deny=["key:ann"])

        def list_during_change(change_walls):
            """Return the listed IDs, and the number of states of the walls that the list has referred to."""
            is_delayed, is_released, digests = threading.Event(), threading.Event(), set()

            def delay_read(data):
                if reference := re.search(rb"([0-9a-f]{8,16})=?\t\t\tkey:ann", data):
                    digests.add(reference[1][-8:])
                    is_delayed.set()
                    is_released.wait()

            proxy.on_request = delay_read
            try:
                response = executor.submit(lawyer.send_request, "POST", "/v1/list", {})
                assert is_delayed.wait(60)
                change_walls()
            finally:
                is_released.set()
            return [passage["id"] for passage in response.result().expect_json()["passages"]], len(digests)

        def change_other_principals():
            put_wall(admin, "closed", {"matter": "closed"}, deny=["key:ann", "key:bob"])
            put_wall(admin, "open", {"matter": "open"}, deny=["key:bob"])

        def write_behind_new_wall():
            put_wall(admin, "falcon", {"matter": "falcon"}, deny=["key:ann"])
            admin.put_passage("offer", "The offer is 40 million.", {"matter": "falcon"})

        assert list_during_change(change_other_principals) == (["open"], 1)
        assert list_during_change(write_behind_new_wall) == (["open"], 2)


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
