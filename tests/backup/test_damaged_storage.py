"""A damaged, incomplete or full destination loses no backup, and its ordinary faults end by themselves."""

import errno
import os
import shutil

import pytest
from support.binary import REPOSITORY, run_driftless
from support.database_files import flip_bit
from support.disk_faults import DiskFaults
from support.http_proxy import run_http_proxy
from support.memory_bucket import MemoryBucket
from support.preload import preload_library
from support.repositories import load_large_shard

pytestmark = pytest.mark.xdist_group("damaged_storage")


def create_backups(cluster, repository, count):
    """Return the IDs of backups that share no pack."""
    backup_ids = []
    for index in range(count):
        cluster.client.put_passage("lease", f"The rent is {index}.")
        backup_ids.append(repository.create_backup(cluster)["backup"])
    return backup_ids


def prune(repository, keep_count, *flags, **options):
    return repository.run_command(None, "backups", "prune", "--keep-last", keep_count, *flags, **options)


def verify_backup(repository, backup_id):
    repository.run_command(None, "restore", "--verify-only", "--backup", backup_id)


def find_pack(repository, backup_id):
    return min(repository.path.glob(f"data/{backup_id}-*"), key=os.path.getsize)  # The model is larger.


@pytest.mark.parametrize("patterns", [["started/*"], ["started/*", "manifests/*"], ["started/00000002-*"]])
def test_prune_of_an_incomplete_copy_deletes_nothing(shared_cluster, directory_repository, patterns):
    create_backups(shared_cluster, directory_repository, 2)
    for pattern in patterns:
        for path in directory_repository.path.glob(pattern):
            path.unlink()
    objects = directory_repository.read_objects()
    result = prune(directory_repository, 5, check=False)
    assert result.returncode == 1 and "lacks started/00000002" in result.stderr
    assert directory_repository.read_objects() == objects


def test_policy_also_keeps_an_earlier_backup_without_its_start_object(shared_cluster, directory_repository):
    first_id, _ = create_backups(shared_cluster, directory_repository, 2)
    (directory_repository.path / "started" / first_id).unlink()
    objects = directory_repository.read_objects()
    prune(directory_repository, 2)
    assert directory_repository.read_objects() == objects
    prune(directory_repository, 1)
    assert not list(directory_repository.path.glob(f"indexes/{first_id}*"))


@pytest.mark.parametrize("directory_name", ["indexes", "data"])
def test_prune_reads_what_it_keeps_first(shared_cluster, directory_repository, directory_name):
    intact_id, damaged_id = create_backups(shared_cluster, directory_repository, 2)
    next(directory_repository.path.glob(f"{directory_name}/{damaged_id}-*")).unlink()
    result = prune(directory_repository, 1, check=False)
    assert result.returncode == 1 and "Take a new backup" in result.stderr
    verify_backup(directory_repository, intact_id)
    (new_id,) = create_backups(shared_cluster, directory_repository, 1)
    prune(directory_repository, 1)
    verify_backup(directory_repository, new_id)


def test_unfinished_backup_keeps_only_its_own_data_until_it_is_aborted(shared_cluster, directory_repository):
    *_, old_id, kept_id, unfinished_id = create_backups(shared_cluster, directory_repository, 3)
    (directory_repository.path / "manifests" / unfinished_id).unlink()
    old_pack, own_pack = (find_pack(directory_repository, each) for each in (old_id, unfinished_id))
    prune(directory_repository, 1)
    assert not old_pack.exists() and own_pack.exists()
    prune(directory_repository, 1, "--abort-unfinished")
    assert not own_pack.exists() and not list(directory_repository.path.glob(f"indexes/{unfinished_id}*"))
    verify_backup(directory_repository, kept_id)
    create_backups(shared_cluster, directory_repository, 1)
    prune(directory_repository, 1)
    assert len(directory_repository.list_backups()) == 1


def simulate_full_disk(monkeypatch, directory):
    """Make the write of each new object fail in later commands."""
    preload_library(monkeypatch, REPOSITORY / "tests/support/disk_faults.c", directory)
    os.symlink(f"sync .tmp- {errno.ENOSPC} 0", directory / "rule")
    monkeypatch.setenv("DISK_FAULT_RULE", str(directory / "rule"))


def test_prune_aborts_backups_on_a_full_disk(shared_cluster, directory_repository, tmp_path, monkeypatch):
    kept_id, *unfinished_ids = create_backups(shared_cluster, directory_repository, 3)
    for backup_id in unfinished_ids:
        (directory_repository.path / "manifests" / backup_id).unlink()
    packs = [find_pack(directory_repository, backup_id) for backup_id in unfinished_ids]
    template_path = directory_repository.path / "manifests/template"
    template = template_path.read_bytes()
    with monkeypatch.context() as patch:
        simulate_full_disk(patch, tmp_path)
        template_path.write_bytes(template[:-1])
        objects = directory_repository.read_objects()
        result = prune(directory_repository, 1, "--abort-unfinished", check=False)
        assert "No space left" in result.stderr and directory_repository.read_objects() == objects
        template_path.write_bytes(template)
        prune(directory_repository, 1, "--abort-unfinished")
    assert not any(pack.exists() for pack in packs)
    verify_backup(directory_repository, kept_id)
    verify_backup(directory_repository, *create_backups(shared_cluster, directory_repository, 1))


def test_prune_frees_space_on_a_full_disk(shared_cluster, directory_repository, tmp_path, monkeypatch):
    unfinished_id, *_ = create_backups(shared_cluster, directory_repository, 3)
    (directory_repository.path / "manifests" / unfinished_id).unlink()
    (directory_repository.path / "manifests/template").unlink()  # As in a repository of 0.3.0.
    object_names = directory_repository.read_objects().keys()
    simulate_full_disk(monkeypatch, tmp_path)
    result = prune(directory_repository, 1, check=False)
    assert object_names - directory_repository.read_objects().keys(), result.stderr


def test_incremental_backup_reuses_no_damaged_pack(shared_cluster, directory_repository):
    (backup_id,) = create_backups(shared_cluster, directory_repository, 1)
    flip_bit(find_pack(directory_repository, backup_id), 0)
    verify_backup(directory_repository, directory_repository.create_backup(shared_cluster)["backup"])


def test_incremental_backup_reuses_no_overwritten_pack_of_a_large_shard(
    start_small_cluster, directory_repository
):
    cluster = start_small_cluster()
    load_large_shard(cluster)
    directory_repository.create_backup(cluster)
    for path in directory_repository.path.glob("data/*"):
        status = path.stat()
        flip_bit(path, 0)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    verify_backup(directory_repository, directory_repository.create_backup(cluster)["backup"])

    bucket = MemoryBucket()
    with bucket.serve_repository() as repository:
        repository.create_backup(cluster)
        for name, content in bucket.objects.items():
            if "/data/" in name:
                bucket.put_object(name, bytes([content[0] ^ 1]) + content[1:])
        verify_backup(repository, repository.create_backup(cluster)["backup"])


def test_second_export_into_one_directory_is_refused(shared_cluster, tmp_path):
    shared_cluster.client.put_passage("lease", "The rent is due.")
    results = []

    def start_second_export(path):
        if path.startswith("/v1/export/passages") and not results:
            results.append(shared_cluster.run_command("backup", tmp_path / "export", check=False))
        return shared_cluster.urls[0]

    with run_http_proxy(start_second_export) as url:
        run_driftless("backup", tmp_path / "export", "--url", url)
    assert results[0].returncode == 1 and "not empty" in results[0].stderr
    run_driftless("restore", tmp_path / "export", "--verify-only")
    assert all(path.is_file() for path in (tmp_path / "export").iterdir())


def test_restore_takes_no_old_backup_from_an_incomplete_copy(shared_cluster, directory_repository):
    _, latest_id = create_backups(shared_cluster, directory_repository, 2)
    shutil.move(directory_repository.path / "started" / latest_id, directory_repository.path.parent)
    result = directory_repository.run_command(shared_cluster, "restore", check=False)
    assert result.returncode == 1 and f"lacks started/{latest_id}" in result.stderr


def test_truncated_listing_is_an_error(shared_cluster):
    bucket = MemoryBucket()
    with bucket.serve_repository() as repository:
        create_backups(shared_cluster, repository, 2)
        bucket.max_listed_count = 1
        for result in (
            repository.run_command(None, "restore", "--verify-only", check=False),
            prune(repository, 1, check=False),
        ):
            assert result.returncode == 1 and "ListObjectsV2" in result.stderr


def test_backup_sends_checksums_and_retries_a_request_timeout(shared_cluster):
    bucket = MemoryBucket()
    with bucket.serve_repository() as repository:
        create_backups(shared_cluster, repository, 1)
        bucket.next_put_error = "RequestTimeout"
        verify_backup(repository, repository.create_backup(shared_cluster)["backup"])
    assert bucket.next_put_error is None


@pytest.mark.long
def test_backup_ends_although_one_node_hangs_on_the_repository(start_small_cluster, directory_repository):
    cluster = start_small_cluster(shards=3, replicas=3, nodes=3)
    cluster.client.load_passages([{"id": f"p{index}", "text": "Rent."} for index in range(300)])
    with DiskFaults(cluster, "node-0") as faults:
        faults.set_rule("sync", "00000001-")  # The start of the first backup's ID.
        with directory_repository.start_command(cluster, "backup") as command:
            try:
                faults.wait_for_match()
                assert command.wait(90) == 0
            finally:
                command.kill()
