"""A backup that succeeds, and cannot be restored."""

import pytest
from support.memory_bucket import MemoryBucket
from support.repositories import load_large_shard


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
