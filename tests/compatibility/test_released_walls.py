"""After a release upgrade, log entries keep their outcome, and no key sees more than before."""

import contextlib
import json
import shutil
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support import disk_faults
from support.client import Client
from support.cluster import Cluster, list_replicas
from support.format1_model import write_format1_model
from support.preload import preload_library
from support.waiting import wait_until

# All archives use the same ports.
pytestmark = pytest.mark.xdist_group("released_walls")

# Every release reads these as the current rules do.
ORDINARY_VALUES = ["O'Brien", "M\u00fcller", True, "2024-03-01", "2024-03-01T07:00:00Z"]


@pytest.fixture(params=["41f7d39", "5c69bda", "183e2a3"])
def expected(request, tmp_path):
    with tarfile.open(Path(__file__).parent / f"walls/{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path / "released")
    model_path = write_format1_model(tmp_path / "model")
    for path in (tmp_path / "released").rglob("*.model"):
        shutil.copyfile(model_path, path)
    return json.loads((tmp_path / "released/expected.json").read_text())


@pytest.fixture
def cluster(tmp_path, expected):
    with Cluster(tmp_path / "released/cluster", expected["base_port"]) as cluster:
        yield cluster


def connect(cluster, secret):
    return Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})


def list_indexes(client, copy):
    return {int(passage["id"].split("-")[1]) for passage in client.list_passages({"copy": copy})}


def wait_for_primary(admin):
    def find_primary():
        state = admin.get_cluster_state()
        replicas = list_replicas(state)
        if state["active_controller"] and [replica["state"] for replica in replicas] == ["verified"] * 3:
            return next((replica["node"] for replica in replicas if replica["primary"]), None)
        return None

    return wait_until(find_primary, "every replica is verified")


def test_a_lagging_replica_applies_entries_as_their_release_did(cluster, expected):
    admin = connect(cluster, expected["admin_secret"])
    wait_for_primary(admin)
    last_version = expected["last_passage"]["version"]
    # With one peer stopped, the lagging replica answers about half of the reads.
    peer = next(name for name in cluster.list_names("node") if name != expected["lagging_node"])
    cluster.kill_processes(peer)
    admin.put_passage("new", "A clause.")
    for _ in range(30):
        # An entry with another outcome shifts all later versions.
        assert admin.get_passage("reloaded")["version"] == last_version
        assert admin.get_passage("new")["version"] == last_version + 1
    for key in expected["keys"] * 2:
        assert list_indexes(admin, key["name"]) == set(key["hidden_indexes"]), key["wall"]


def check_walls(cluster, expected):
    """Return the visible passages of each key that is not disabled."""
    admin = connect(cluster, expected["admin_secret"])
    listed_keys = {key["name"]: key for key in admin.send_request("GET", "/v1/keys").expect_json()["keys"]}
    ordinary_indexes = {expected["metadata"].index({"value": value}) for value in ORDINARY_VALUES}
    visible_indexes_by_key = {}
    for key in expected["keys"]:
        client = connect(cluster, key["secret"])
        if "disabled_reason" in listed_keys[key["name"]]:
            assert "disabled" in client.send_request("POST", "/v1/list", {}).expect_error(401)
            continue
        visible_indexes = list_indexes(client, "kept")
        exposed = [expected["metadata"][index] for index in visible_indexes & set(key["hidden_indexes"])]
        assert exposed == [], key["wall"]
        if is_positive_wall(key["wall"]):
            lost_indexes = ordinary_indexes - set(key["hidden_indexes"]) - visible_indexes
            assert [expected["metadata"][index] for index in lost_indexes] == [], key["wall"]
        visible_indexes_by_key[key["name"]] = visible_indexes
    assert 0 < len(visible_indexes_by_key) < len(expected["keys"])
    for wall, value in (
        ({"allow": {"value": {"any_of": "O'Brien"}}}, "O'Brien"),
        ({"deny": {"value": "O'Brien"}}, 7),
    ):
        name = next(key["name"] for key in expected["keys"] if key["wall"] == wall)
        assert expected["metadata"].index({"value": value}) in visible_indexes_by_key[name]
    return visible_indexes_by_key


def is_positive_wall(wall):
    """Whether the wall only requires values, none of which a release misread or guessed to be a date."""
    return not any(part in json.dumps(wall) for part in ("deny", "none_of", "GMT +8", "20240301"))


def find_dated_key(expected):
    return next(key for key in expected["keys"] if key["wall"] == {"allow": {"value": {"gte": "2024-03-01"}}})


def wait_for_conversion(cluster, expected):
    admin = connect(cluster, expected["admin_secret"])

    def are_walls_converted():
        return not any(
            "converting" in key for key in admin.send_request("GET", "/v1/keys").expect_json()["keys"]
        )

    wait_until(are_walls_converted, "the walls are converted")


@pytest.mark.parametrize("expected", ["183e2a3"], indirect=True)
def test_key_is_refused_until_a_primary_has_reported_its_release(expected, tmp_path, monkeypatch):
    preload_library(monkeypatch, Path(disk_faults.__file__).with_suffix(".c"), tmp_path)
    monkeypatch.setenv("DISK_FAULT_RULE", str(tmp_path / "rule"))
    (tmp_path / "rule").symlink_to("sync MANIFEST 0 0")  # No node can open its database.
    cluster = Cluster(tmp_path / "released/cluster", expected["base_port"])
    admin, walled = (
        Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})
        for secret in (expected["admin_secret"], find_dated_key(expected)["secret"])
    )

    def has_key_lease():
        with contextlib.suppress(OSError):
            return admin.send_request("GET", "/v1/keys").status == 200
        return False

    def check_refusals():
        assert "earlier release" in walled.send_request("GET", "/v1/cluster").expect_error(503)
        assert "earlier release" in admin.send_request("GET", "/v1/export/keys").expect_error(503)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        start = executor.submit(stack.enter_context, cluster)
        try:
            wait_until(has_key_lease, "the gateway has a key lease")
            check_refusals()
            # One node alone could be a spare one that has missed a release.
            with contextlib.ExitStack() as paused_nodes:
                paused_nodes.callback(cluster.resume_processes, "node-1", "node-2")
                cluster.pause_processes("node-1", "node-2")
                (tmp_path / "rule").unlink()
                wait_until(lambda: "migrating the database" in cluster.read_log("node-0"), "node-0 migrates")
                time.sleep(2)
                check_refusals()
        finally:
            (tmp_path / "rule").unlink(missing_ok=True)
        start.result()
        wait_for_conversion(cluster, expected)


def test_no_key_sees_more_after_the_upgrade_or_a_later_restore(cluster, expected, start_cluster, tmp_path):
    wait_for_conversion(cluster, expected)
    visible_indexes_by_key = check_walls(cluster, expected)
    cluster.run_command("backup", tmp_path / "backup", "--api-key", expected["admin_secret"])
    restored = start_cluster(shards=1, gateways=1, model=tmp_path / "model")
    restored.run_command("restore", tmp_path / "backup", "--revive-keys")
    assert check_walls(restored, expected) == visible_indexes_by_key
