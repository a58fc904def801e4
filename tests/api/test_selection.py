"""Count, list and delete by filter."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.filters import matches_filter
from support.oracle import compute_shard

pytestmark = pytest.mark.xdist_group("selection")

FILTERS = [
    None,
    {"matter": 3},
    {"matter": {"none_of": [1, 2]}},
    {"number": {"gte": 2990}},
    {"matter": "absent"},
]


def make_passages(count):
    return [
        {
            "id": f"{'aé'[index % 2]}-{index}",
            "text": f"clause {index}",
            "metadata": {"matter": index % 5, "number": index},
        }
        for index in range(count)
    ]


def remove_versions(passages):
    return [{field: passage[field] for field in ("id", "text", "metadata")} for passage in passages]


def delete_matches(client, search_filter):
    return client.send_request("POST", "/v1/delete", {"filter": search_filter}).expect_json()["deleted_count"]


@pytest.fixture(scope="module")
def deployment(start_module_cluster):
    """(cluster, its passages in ID order), after edits and deletes."""
    cluster = start_module_cluster(shards=16, nodes=4)
    passages = make_passages(3000)
    edits = [passage | {"text": "edited", "metadata": {"matter": 3}} for passage in passages[:200]]
    deletes = [{"id": passage["id"], "delete": True} for passage in passages[200:400]]
    cluster.client.load_passages(passages + edits + deletes)
    return cluster, sorted(edits + passages[400:], key=lambda passage: passage["id"].encode())


@pytest.mark.parametrize("search_filter", FILTERS, ids=str)
def test_count_and_list_equal_the_matching_passages(deployment, search_filter):
    cluster, passages = deployment
    expected = [passage for passage in passages if matches_filter(passage["metadata"], search_filter)]
    assert cluster.client.count_passages(search_filter) == len(expected)
    for limit in (5, 1000):
        assert remove_versions(cluster.client.list_passages(search_filter, limit)) == expected


def test_commands_print_the_count_and_loadable_lines(deployment):
    cluster, passages = deployment
    assert cluster.run_command("count", "--filter", "number>=2990").stdout == "10\n"
    assert len(cluster.run_command("list", "--limit", 1001).stdout.splitlines()) == 1001
    cluster.run_command("load", "-", input=cluster.run_command("list").stdout)
    assert remove_versions(map(json.loads, cluster.run_command("list").stdout.splitlines())) == passages


def test_refuses_an_empty_delete_filter_and_invalid_fields(deployment):
    cluster, passages = deployment
    for search_filter in (None, {}, [], [{}], {"matter": {"none_of": []}}):
        response = cluster.client.send_request("POST", "/v1/delete", {"filter": search_filter})
        assert "filter is empty" in response.expect_error(400)
    for path, field, value in (
        ("count", "filters", {}),
        ("delete", "limit", 1),
        ("list", "limit", 1001),
        ("list", "cursor", "YWJj"),
    ):
        body = {"filter": {"matter": 1}, field: value}
        assert field in cluster.client.send_request("POST", f"/v1/{path}", body).expect_error(400)
    assert cluster.run_command("delete", check=False).returncode != 0
    assert cluster.client.count_passages() == len(passages)


def test_list_is_complete_if_one_shard_has_all_passages_and_they_are_large(start_cluster):
    client = start_cluster(nodes=1).client
    ids = sorted(str(index) for index in range(1600) if compute_shard(str(index), 4) == 0) + ["y", "z"]
    client.load_passages([{"id": passage_id, "text": "word " * 4000} for passage_id in ids])
    for limit in (100, 1000):
        assert [passage["id"] for passage in client.list_passages(None, limit)] == ids


def test_delete_removes_exactly_the_matches(start_cluster):
    cluster = start_cluster()
    cluster.client.load_passages(make_passages(10_000))
    assert delete_matches(cluster.client, {"matter": [0, 1, 2]}) == 6000
    assert cluster.run_command("delete", "--filter", "matter<=3").stdout == "2000 passages deleted\n"
    assert [passage["metadata"]["matter"] for passage in cluster.get_client(1).list_passages()] == [4] * 2000


def test_delete_spares_passages_that_are_concurrently_moved_to_another_matter(start_cluster):
    cluster = start_cluster()
    passages = make_passages(10_000)
    cluster.client.load_passages(passages)
    moved = sorted(
        (passage | {"metadata": {"matter": "kept"}} for passage in passages),
        key=lambda passage: passage["id"],
    )
    mover = threading.Thread(target=cluster.get_client(1).load_passages, args=(moved, 500))
    mover.start()
    delete_matches(cluster.client, {"matter": {"gte": 0}})
    mover.join()
    assert cluster.client.count_passages() == len(passages)


def test_survives_one_failed_node_and_never_leaves_a_shard_out(start_cluster):
    cluster = start_cluster()
    cluster.client.load_passages(make_passages(100))
    cluster.pause_processes("node-0")
    assert cluster.client.count_passages() == len(cluster.client.list_passages()) == 100
    assert delete_matches(cluster.client, {"matter": 0}) == 20
    cluster.kill_processes("node-0", "node-1")

    def send_request(path):
        return Client(cluster.urls[0]).send_request("POST", path, {"filter": {"matter": 1}})

    with ThreadPoolExecutor() as executor:
        for response in executor.map(send_request, ("/v1/count", "/v1/list", "/v1/delete")):
            assert "shard" in response.expect_error(503)
