"""A cluster of release 0.2.0 moves the passages of each document to one shard."""

import json
import random
import re
import shutil
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from migration_checks import (
    ExpectedContents,
    check_reads_continuously,
    migrate_with_kills,
    read_stage,
    start_without_waiting,
)
from support import binary, disk_faults
from support.cluster import Cluster
from support.documents import make_clauses, make_document
from support.format1_model import write_format1_model
from support.preload import preload_library
from support.waiting import wait_until
from write_migration_archive import (
    BASE_PORT,
    KEYED_LINES,
    LAGGING_NODE,
    SHARD_COUNT,
    connect,
    send_documents,
)

# All tests use the archive's ports.
pytestmark = pytest.mark.xdist_group("migration")


class Release:
    """The archive's files, and what the release answered."""

    def __init__(self, directory):
        with tarfile.open(Path(__file__).with_name("0.2.0.tar.xz")) as archive:
            archive.extractall(directory)
        self.model_path = write_format1_model(directory / "model")
        for path in [*directory.rglob("*.model"), directory / "backup/model.bin"]:
            shutil.copyfile(self.model_path, path)
        self.expected = json.loads((directory / "expected.json").read_text())
        self.contents = ExpectedContents(self.expected["stored"])
        self.secrets = self.expected["secrets"]
        self.headers = {"Authorization": f"Bearer {self.secrets['admin']}"}

    def check_cluster(self, cluster):
        admin = connect(cluster, self.secrets["admin"])
        self.contents.check_passages(admin)
        others = admin.list_passages({"client": {"exists": False}})
        assert {each["id"]: [each["text"], each["metadata"]] for each in others} == self.expected[
            "other_passages"
        ]
        walled = connect(cluster, self.secrets["walled"])
        wait_until(
            lambda: walled.send_request("POST", "/v1/count", {}).status == 200, "the wall is converted"
        )
        assert walled.count_passages({}) == self.expected["walled_count"]
        assert len(read_document(admin, "lease").expect_json()["passages"]) == 9
        assert "write the document again" in read_document(admin, "mixed").expect_error(503)


def read_document(client, document_id):
    return client.send_request("GET", f"/v1/document?id={document_id}")


@pytest.fixture
def release(tmp_path):
    return Release(tmp_path)


@pytest.fixture
def stopped_cluster(release, tmp_path):
    cluster = Cluster(tmp_path / "cluster", BASE_PORT)
    yield cluster
    cluster.close()


def test_cluster_up_migrates_while_reads_stay_exact(release, stopped_cluster):
    cluster = stopped_cluster
    with check_reads_continuously(cluster, release.contents, release.headers):
        cluster.start_all()
    admin = connect(cluster, release.secrets["admin"])
    state = admin.get_cluster_state()
    assert "migration" not in state and state["passage_count"] == admin.count_passages({})
    release.check_cluster(cluster)
    release.contents.check_versions(admin, SHARD_COUNT)
    # The passages of a document had been on different shards, so no phrase could cross them.
    assert admin.count_passages({"document": "lease"}, contains=["on lot 3 5 Duty"]) == 1

    # The node that has applied the release's entries with this binary now answers half of the reads.
    cluster.kill_processes(next(name for name in cluster.list_names("node") if name != LAGGING_NODE))
    wait_until(lambda: read_document(admin, "lease").status == 200, "the other nodes answer")
    release.check_cluster(cluster)
    assert "different passages" not in "".join(map(cluster.read_log, cluster.list_names("node")))


def test_migrated_shards_split(release, stopped_cluster):
    stopped_cluster.start_all()
    admin = connect(stopped_cluster, release.secrets["admin"])
    versions = {passage["id"]: passage["version"] for passage in admin.list_passages()}
    stopped_cluster.run_command(
        "shards", "split", "--to", 2 * SHARD_COUNT, "--wait", "--api-key", release.secrets["admin"]
    )
    release.check_cluster(stopped_cluster)
    assert {passage["id"]: passage["version"] for passage in admin.list_passages()} == versions


def test_migrated_documents_accept_changes(release, stopped_cluster):
    stopped_cluster.start_all()
    admin = connect(stopped_cluster, release.secrets["admin"])
    update = {"filter": {"document": "mixed"}, "set": {"reviewed": True}}
    admin.send_request("POST", "/v1/update", update).expect_json()
    read_document(admin, "mixed").expect_error(503)
    amendments = [
        make_document(name, make_clauses(2, "Buyer"), note=None) for name in ("mixed", "contract-5")
    ]
    assert send_documents(admin, *amendments, {"id": "contract-1", "delete": True})["errors"] == []
    for name in ("mixed", "contract-5"):
        assert len(read_document(admin, name).expect_json()["passages"]) == 2
        assert admin.count_passages({"document": name}) == 2
    assert admin.get_passage("contract-1#0") is None and admin.get_passage("contract-1#131072")


def test_retry_of_a_keyed_write_of_the_release_revives_no_passage(release, stopped_cluster):
    stopped_cluster.start_all()
    admin = connect(stopped_cluster, release.secrets["admin"])
    admin.load_passages([{"id": line["id"], "delete": True} for line in KEYED_LINES])
    assert "release 0.2.0" in admin.send_bulk(KEYED_LINES, {"Idempotency-Key": "first"}).expect_error(409)
    assert not any(admin.get_passage(line["id"]) for line in KEYED_LINES)
    assert admin.send_bulk(KEYED_LINES, {"Idempotency-Key": "second"}).expect_json()["errors"] == []


@pytest.fixture
def admin_after_retry_during_outage(release, stopped_cluster):
    """Deletes KEYED_LINES, and repeats their request while the nodes pause for longer than a record's read."""
    cluster = stopped_cluster
    cluster.start_all()
    admin = connect(cluster, release.secrets["admin"])
    cluster.run_command("cluster", "finalize-upgrade", "--api-key", release.secrets["admin"])
    admin.load_passages([{"id": line["id"], "delete": True} for line in KEYED_LINES])
    node_names = cluster.list_names("node")
    cluster.pause_processes(*node_names)
    with ThreadPoolExecutor() as executor:
        retry = executor.submit(admin.send_bulk, KEYED_LINES, {"Idempotency-Key": "first"})
        wait_until(lambda: retry.done() or has_failed_shard(cluster, release), "the read of a record fails")
        cluster.resume_processes(*node_names)
    wait_until(lambda: admin.send_request("POST", "/v1/count", {}).status == 200, "all shards answer")
    return admin


def has_failed_shard(cluster, release):
    metrics = connect(cluster, release.secrets["admin"]).send_request("GET", "/metrics").body
    return re.search(rb"^driftless_gateway_unwritable_shards [1-9]", metrics, re.MULTILINE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 111: a write waits 3 s for an old record")
def test_retry_of_a_keyed_write_revives_no_passage_after_an_outage(admin_after_retry_during_outage):
    assert not any(admin_after_retry_during_outage.get_passage(line["id"]) for line in KEYED_LINES)


def test_restarted_processes_migrate_and_refuse_writes_until_the_end(
    release, stopped_cluster, tmp_path, monkeypatch
):
    cluster = stopped_cluster
    preload_library(monkeypatch, Path(disk_faults.__file__).with_suffix(".c"), tmp_path)
    monkeypatch.setenv("DISK_FAULT_RULE", str(tmp_path / "rule"))
    (tmp_path / "rule").symlink_to("sync MANIFEST 0 0")  # No node can open its database.
    archived_directory = cluster.read_manifest()["options"]["directory"]
    manifest = json.loads(
        json.dumps(cluster.read_manifest()).replace(archived_directory, str(cluster.directory))
    )
    for process in manifest["processes"]:
        process["argv"][0] = process["argv"][0] if process["role"] == "etcd" else str(binary.BINARY)
    cluster.write_manifest(manifest)
    cluster.start_processes(*cluster.list_names("etcd"), *cluster.list_names("node", "gateway", "controller"))
    admin = connect(cluster, release.secrets["admin"])
    wait_until(lambda: read_stage(admin) == "starting", "the controller waits for the shards")
    status = cluster.run_command("status", "--api-key", release.secrets["admin"]).stdout
    assert "migration     starting (0%); writes are paused" in status
    for request in (
        ("PUT", "/v1/passages/lease%230", {"text": "Too early."}),
        ("POST", "/v1/delete", {"filter": {"document": "lease"}}),
        ("GET", "/v1/document?id=lease"),
        ("GET", "/v1/export/state"),
    ):
        assert "migrating" in admin.send_request(*request).expect_error(503)
    (tmp_path / "rule").unlink()
    wait_until(lambda: read_stage(admin) == "finished", "the migration has finished")
    cluster.start_all()
    release.check_cluster(cluster)


@pytest.mark.parametrize("seed", [1, 2])
def test_migration_survives_kills_at_random_points(release, stopped_cluster, seed):
    cluster = stopped_cluster
    with check_reads_continuously(cluster, release.contents, release.headers):
        start_without_waiting(cluster)
        assert migrate_with_kills(cluster, random.Random(seed), 0.6, release.headers)
        cluster.start_all()
    release.check_cluster(cluster)
    release.contents.check_versions(connect(cluster, release.secrets["admin"]), SHARD_COUNT)


def test_backup_restores_whole_and_a_new_backup_keeps_the_unfinished_document(
    release, start_cluster, tmp_path
):
    for directory, next_directory in (("backup", "second"), ("second", "third")):
        cluster = start_cluster(shards=3, gateways=1, model=release.model_path)
        cluster.run_command("restore", tmp_path / directory, "--revive-keys")
        release.check_cluster(cluster)
        cluster.run_command("backup", tmp_path / next_directory, "--api-key", release.secrets["admin"])
