"""Passages that a wall should hide."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("wall_bugs")


@pytest.fixture(scope="module")
def admin_secret(shared_cluster):
    return create_admin_key(shared_cluster.client, "root")


@pytest.fixture
def admin(shared_cluster, admin_secret):
    return connect(shared_cluster, admin_secret)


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


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 308: nodes apply different forms of a wall"
)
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
        for index in range(100):
            put_wall(admin, "screen", {"matter": "ab"[index % 2]}, deny=["key:ann"])
    assert set(counts) - {()} == {(300,)}


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 309: a load of walls commits in batches")
def test_matter_stays_hidden_while_a_load_moves_it_between_walls(start_small_cluster):
    cluster = start_small_cluster()
    cluster.client.put_passage("offer", "The offer is 40 million.", {"matter": "falcon"})
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    reader = connect(cluster, create_key(admin, "ann"))

    def load_walls(hiding_index):
        matters = ["falcon" if index == hiding_index else f"m{index}" for index in range(2500)]
        walls = [
            {"name": f"wall-{index}", "filter": {"matter": matter}, "deny": ["key:ann"]}
            for index, matter in enumerate(matters)
        ]
        admin.send_request("POST", "/v1/walls", encode_json_lines(walls)).expect_json()

    load_walls(0)
    with repeat_read(
        lambda client: client.send_request("GET", "/v1/passages/offer").status, [reader]
    ) as statuses:
        for hiding_index in (2499, 0) * 3:
            load_walls(hiding_index)
    assert 200 not in set(statuses)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 312: Date-Order rewrites a keyword")
def test_date_order_keeps_a_keyword_behind_its_wall(shared_cluster, admin):
    admin.declare_field("matter")
    reader = connect(shared_cluster, create_key(admin, "eve"))
    put_wall(admin, "bid", {"matter": "03-11-2024"}, deny=["key:eve"])
    passage = {"text": "Terms.", "metadata": {"matter": "03-11-2024"}}
    admin.send_request("PUT", "/v1/passages/bid", passage, headers={"Date-Order": "dmy"})
    assert reader.get_passage("bid") is None
