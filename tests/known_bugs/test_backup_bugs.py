"""Backups and restores that omit something."""

import base64
import os
import random

import pytest
from support.database_files import flip_bit
from support.repositories import DirectoryRepository

pytestmark = pytest.mark.xdist_group("backup_bugs")


@pytest.fixture
def repository(tmp_path):
    return DirectoryRepository(tmp_path / "repository")


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 415: a backup checks a share of the packs")
def test_incremental_backup_reuses_no_damaged_object_of_a_large_shard(start_small_cluster, repository):
    cluster, generator = start_small_cluster(), random.Random(1)
    for batch in range(16):
        texts = [base64.b64encode(generator.randbytes(6000)).decode() for _ in range(600)]
        cluster.client.load_passages(
            [{"id": f"{batch}-{index}", "text": text} for index, text in enumerate(texts)]
        )
    repository.create_backup(cluster)
    for path in repository.path.glob("data/*"):
        if os.path.getsize(path) > 1 << 20:
            flip_bit(path, 0)
    backup = repository.run_command(cluster, "backup", check=False)
    verification = repository.run_command(cluster, "backups", "verify", check=False)
    assert backup.returncode != 0 or verification.returncode == 0, verification.stderr
