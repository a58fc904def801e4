"""A backup that succeeds, and cannot be restored."""

import pytest
from support.keys import create_admin_key
from support.memory_bucket import MemoryBucket
from support.repositories import load_large_shard
from support.workspace import Workspace


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 415: a backup checks a share of the packs")
def test_incremental_backup_reuses_no_silently_damaged_object_of_a_large_shard(start_small_cluster):
    cluster, bucket = start_small_cluster(), MemoryBucket()
    load_large_shard(cluster)
    with bucket.serve_repository() as repository:
        repository.create_backup(cluster)
        for name, content in bucket.objects.items():
            if "/data/" in name:
                bucket.objects[name] = bytes([content[0] ^ 1]) + content[1:]  # Keeps the entity tag.
        backup = repository.run_command(cluster, "backup", check=False)
        verification = repository.run_command(cluster, "backups", "verify", check=False)
    assert backup.returncode != 0 or verification.returncode == 0, verification.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 1047: an amendment reorders a file's metadata"
)
def test_restore_undoes_the_delete_of_an_amended_file_of_release_0_3_0(start_small_cluster, tmp_path):
    cluster = start_small_cluster()
    workspace = Workspace(cluster, create_admin_key(cluster.client, "root"), tmp_path)
    workspace.write_file("lease.txt", "The rent is due.")
    workspace.load_files("lease.txt", access="open")
    (passage,) = workspace.admin.list_passages()
    del passage["metadata"]["document_content"]  # Release 0.3.0 did not record it.
    workspace.admin.put_passage(passage["id"], passage["text"], passage["metadata"])
    workspace.create_key("read", access="restricted")
    workspace.run_command("backup", "--repository", "backups")
    workspace.write_document("lease.txt", "The rent is overdue.")
    workspace.run_command("delete", "--filter=document=lease.txt", "--confirm")
    workspace.run_command("restore", "--repository", "backups", "--only-missing", check=False)
    assert workspace.admin.count_passages() == 1
