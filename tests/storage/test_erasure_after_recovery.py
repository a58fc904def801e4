"""An erasure is complete after the operator has restored etcd or a file, or has replaced a node."""

import secrets
import signal

import pytest
from support import text_packs
from support.corpus import generate_passages
from support.database_files import get_database
from support.erasure import assert_erasure_awaits
from support.recovery import restore_etcd_snapshot, save_etcd_snapshot, set_argument
from support.waiting import wait_until


def list_node_names(cluster):
    return [node["name"] for node in cluster.client.get_cluster_state()["nodes"]]


def wait_until_node_is_dead(cluster, name):
    cluster.wait_for_state(
        lambda state: any(node["name"] == name and not node["alive"] for node in state["nodes"]),
        f"{name} is dead",
    )


def remove_stopped_node(cluster, name):
    wait_until_node_is_dead(cluster, name)
    cluster.run_command("nodes", "remove", name)


@pytest.mark.parametrize("was_removed_before", [False, True])
def test_awaits_a_stopped_node_that_joined_after_the_etcd_snapshot(
    start_cluster, tmp_path, was_removed_before
):
    cluster = start_cluster(shards=1, nodes=3, gateways=1, etcd_members=1)
    if was_removed_before:
        cluster.options["nodes"] = 4
        cluster.start_all()
        cluster.kill_processes("node-3")
        remove_stopped_node(cluster, "node-3")
    cluster.options["nodes"] = 4
    save_etcd_snapshot(cluster, tmp_path / "snapshot")  # Starts node-3 afterwards.
    cluster.run_command("nodes", "drain", "node-0", "--wait")
    cluster.client.send_request("DELETE", "/v1/drains/node-0").expect_json()
    cluster.run_command("nodes", "drain", "node-3", "--wait")
    cluster.kill_processes(*cluster.list_names(), signal_number=signal.SIGTERM)
    restore_etcd_snapshot(cluster, tmp_path / "snapshot")
    cluster.start_processes(*(name for name in cluster.list_names() if name != "node-3"))
    cluster.wait_until_verified()
    assert_erasure_awaits(cluster, "node-3")
    remove_stopped_node(cluster, "node-3")
    cluster.run_command("erase", "--wait")


def test_outdated_view_does_not_bring_back_a_removed_node(start_cluster):
    cluster = start_cluster(shards=1, nodes=4, gateways=2)
    cluster.run_command("nodes", "drain", "node-3", "--wait")
    cluster.kill_processes("node-3", "gateway-1", signal_number=signal.SIGTERM)
    remove_stopped_node(cluster, "node-3")
    cluster.start_processes("gateway-1")
    cluster.wait_for_full_answers()
    cluster.run_command("erase", "--wait")
    assert "node-3" not in list_node_names(cluster)


def test_awaits_a_stopped_node_whose_address_another_node_uses(start_cluster):
    cluster = start_cluster(shards=1, nodes=4)
    addresses = {node["name"]: node["address"] for node in cluster.client.get_cluster_state()["nodes"]}
    cluster.run_command("nodes", "drain", "node-3", "--wait")
    cluster.kill_processes("node-2", "node-3")
    set_argument(cluster, "node-2", "--listen", addresses["node-3"])
    cluster.start_processes("node-2")
    assert_erasure_awaits(cluster, "node-3")


@pytest.fixture
def single_node(start_cluster):
    return start_cluster(shards=1, replicas=1, nodes=1, gateways=1, etcd_members=1)


def write_first_pack(cluster):
    """Return its path, and the passages that were written."""
    passages = generate_passages(9000, seed=5)
    cluster.client.load_passages(passages)
    path = get_database(cluster, "node-0") / "texts/0/000000.pack"
    wait_until(path.exists, f"{path} exists")
    cluster.run_command("erase", "--wait")  # Afterwards, no log holds the texts.
    return path, passages


def replace_file(cluster, path, content):
    cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
    path.write_bytes(content)
    cluster.start_processes("node-0")


def test_erases_an_older_pack_that_was_put_back(single_node):
    path, passages = write_first_pack(single_node)
    old_content = path.read_bytes()
    old_rows = list(text_packs.decode_rows(path))
    single_node.client.delete_passage(passages[0]["id"])
    single_node.run_command("erase", "--wait")
    erased_content = path.read_bytes()
    assert list(text_packs.decode_rows(path)) == old_rows[1:]
    replace_file(single_node, path, old_content)
    single_node.run_command("erase", "--wait")
    assert path.read_bytes() == erased_content
    assert len(single_node.client.list_passages()) == len(passages) - 1


def test_unreadable_pack_is_erased_once_its_passages_are_deleted(single_node):
    path, passages = write_first_pack(single_node)
    marker = secrets.token_bytes(64)
    replace_file(single_node, path, path.read_bytes()[: -len(marker)] + marker)
    wait_until(lambda: "rewriting text packs" in single_node.run_command("erase").stdout, "the erasure waits")
    assert marker in path.read_bytes()
    single_node.client.load_passages([{"id": passage["id"], "delete": True} for passage in passages])
    single_node.run_command("erase", "--wait")
    assert marker not in path.read_bytes()
