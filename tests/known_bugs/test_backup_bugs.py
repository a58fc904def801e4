"""Backups, prunes and restores that fail, hang or omit something."""

import errno
import os

import pytest
from known_bugs.conditions import holds_within
from known_bugs.memory_bucket import MemoryBucket
from support.binary import REPOSITORY
from support.database_files import flip_bit
from support.disk_faults import DiskFaults
from support.documents import write_documents
from support.keys import connect, create_admin_key
from support.preload import preload_library
from support.repositories import DirectoryRepository
from support.walls import create_key

pytestmark = pytest.mark.xdist_group("backup_bugs")


@pytest.fixture
def repository(tmp_path):
    return DirectoryRepository(tmp_path / "repository")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 408: IsTruncated is ignored")
def test_restore_takes_no_old_backup_from_a_truncated_listing(shared_cluster, start_small_cluster):
    bucket = MemoryBucket()
    with bucket.serve_repository() as repository:
        for text in ("Old rent.", "New rent."):
            shared_cluster.client.put_passage("listed", text)
            repository.create_backup(shared_cluster)
        bucket.max_listed_count = 1
        target = start_small_cluster()
        result = repository.run_command(target, "restore", check=False)
    assert result.returncode != 0 or target.client.get_passage("listed")["text"] == "New rent."


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 409: the failed restore locks its target")
def test_restore_with_a_refused_filter_can_be_corrected(shared_cluster, start_small_cluster, repository):
    for index, term in enumerate([30, "60 days"]):
        shared_cluster.client.put_passage(f"term-{index}", "Notice.", {"term": term})
    repository.create_backup(shared_cluster)
    target = start_small_cluster()
    for flags in ([], ["--skip-unreadable", "--merge"], ["--skip-unreadable"]):
        repository.run_command(target, "restore", "--filter", "term>=10", *flags, check=False)
    assert target.client.send_request("POST", "/v1/count", {}).status == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 410: a prune writes before it deletes")
def test_prune_frees_space_on_a_full_disk(shared_cluster, repository, tmp_path, monkeypatch):
    unfinished_id = repository.create_backup(shared_cluster)["backup"]
    (repository.path / "manifests" / unfinished_id).unlink()
    for _ in range(2):
        repository.create_backup(shared_cluster, "--full")
    object_names = repository.read_objects().keys()
    preload_library(monkeypatch, REPOSITORY / "tests/support/disk_faults.c", tmp_path)
    os.symlink(f"sync .tmp- {errno.ENOSPC} 0", tmp_path / "rule")  # Fails each new object.
    monkeypatch.setenv("DISK_FAULT_RULE", str(tmp_path / "rule"))
    result = repository.run_command(None, "backups", "prune", "--keep-last", 1, check=False)
    assert object_names - repository.read_objects().keys(), result.stderr


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 411: a node's upload has no timeout")
def test_backup_ends_although_one_node_hangs_on_the_repository(start_small_cluster, repository):
    cluster = start_small_cluster(shards=3, replicas=3, nodes=3)
    cluster.client.load_passages([{"id": f"p{index}", "text": "Rent."} for index in range(300)])
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("sync", "00000001-")  # The start of the first backup's ID.
        with repository.start_command(cluster, "backup") as command:
            try:
                faults.wait_for_match()
                assert holds_within(lambda: command.poll() is not None, 70)
            finally:
                command.kill()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 412: --merge ignores --revoke-key")
def test_merge_revokes_the_named_key(start_small_cluster, tmp_path):
    source, target = start_small_cluster(), start_small_cluster()
    source.client.put_passage("lease", "The rent is due.")
    admin_secret = create_admin_key(source.client, "root")
    reader = connect(target, create_key(connect(source, admin_secret), "bob"))
    arguments = [tmp_path / "export", "--api-key", admin_secret]
    source.run_command("backup", *arguments)
    target.run_command("restore", *arguments, "--revive-keys")
    result = target.run_command("restore", *arguments, "--merge", "--revoke-key", "bob", check=False)
    assert result.returncode != 0 or reader.send_request("POST", "/v1/count", {}).status == 401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 413: RequestTimeout is not retried")
def test_backup_retries_a_request_timeout_of_s3(shared_cluster):
    bucket = MemoryBucket()
    with bucket.serve_repository() as repository:
        repository.create_backup(shared_cluster)
        bucket.next_put_error = "RequestTimeout"
        result = repository.run_command(shared_cluster, "backup", check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 414: a passage counts as a document's")
def test_only_missing_restores_a_passage_that_is_named_like_a_document(shared_cluster, repository):
    client = shared_cluster.client
    client.put_passage("lease", "A plain passage.")
    write_documents(shared_cluster, {"id": "lease", "text": "A document."})
    repository.create_backup(shared_cluster)
    client.delete_passage("lease")
    client.put_passage("lease#0", "Changed.", {"document": "lease", "review": "done"})
    result = repository.run_command(shared_cluster, "restore", "--only-missing", check=False)
    assert client.get_passage("lease") is not None, result.stdout + result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 415: reused objects are not checked")
def test_incremental_backup_reuses_no_damaged_object(shared_cluster, repository):
    shared_cluster.client.put_passage("reused", "The rent is due.")
    repository.create_backup(shared_cluster)
    flip_bit(min(repository.path.glob("data/*"), key=os.path.getsize), 0)  # The larger object is the model.
    backup = repository.run_command(shared_cluster, "backup", check=False)
    verification = repository.run_command(shared_cluster, "backups", "verify", check=False)
    assert backup.returncode != 0 or verification.returncode == 0, verification.stderr
