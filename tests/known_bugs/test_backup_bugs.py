"""Backups and restores that omit or expose something."""

import base64
import os
import random
from email.message import EmailMessage

import pytest
from support.database_files import flip_bit
from support.keys import connect, create_admin_key
from support.repositories import DirectoryRepository
from support.walls import create_key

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 406: a bulk write does not read the e-mail"
)
def test_load_of_an_export_adds_no_attachment_outside_the_wall(start_small_cluster, tmp_path):
    cluster, message, path = start_small_cluster(), EmailMessage(), tmp_path / "offer.eml"
    message.set_content("The draft is attached.")
    message.add_attachment("The price is 40 million.", filename="draft.txt")
    path.write_bytes(message.as_bytes())
    cluster.run_command("load", "--documents", path, "--metadata", "access=open")
    cluster.run_command("backup", tmp_path / "export")
    cluster.run_command("delete", "--filter", f"document={path}/draft.txt")
    cluster.run_command("update", "--filter", f"document={path}", "--set", "access=restricted")
    secret = create_admin_key(cluster.client, "root")
    outsider = connect(cluster, create_key(connect(cluster, secret), "ann", deny={"access": ["restricted"]}))
    files = (tmp_path / "export").glob("passages-*")
    cluster.run_command("load", "--date-order", "keep", *files, "--api-key", secret, check=False)
    assert outsider.count_passages() == 0
