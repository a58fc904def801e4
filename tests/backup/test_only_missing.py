"""`restore --only-missing` undoes a delete in a live cluster, and changes nothing else."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.binary import REPOSITORY
from support.documents import check_document, make_clauses, make_document, write_documents
from support.keys import connect, create_admin_key
from support.repositories import DirectoryRepository, read_contents

pytestmark = pytest.mark.xdist_group("only-missing")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


@pytest.fixture
def client_name(request):
    return request.node.name.replace("_", "")


@pytest.fixture
def backup(cluster, client_name, tmp_path):
    """Of the documents NAME-0 to NAME-3 and the plain passages NAME-note-0 to NAME-note-3."""
    for index in range(4):
        write_documents(
            cluster, make_document(f"{client_name}-{index}", make_clauses(10), client=client_name)
        )
        cluster.client.put_passage(f"{client_name}-note-{index}", "a note", {"client": client_name})
    repository = DirectoryRepository(tmp_path / "repository")
    repository.create_backup(cluster)
    return repository


def restore_missing(cluster, backup, client_name, *flags, **options):
    return backup.run_command(
        cluster, "restore", "--only-missing", "--filter", f"client={client_name}", *flags, **options
    )


def test_undoes_a_delete_by_filter_and_keeps_all_other_changes(cluster, backup, client_name):
    cluster.client.put_passage("other", "written before the second backup", {"client": "other"})
    backup.create_backup(cluster)
    cluster.client.delete_passage("other")
    saved = read_contents(cluster)
    cluster.run_command("delete", "--filter", f"client={client_name}")
    write_documents(cluster, make_document(f"{client_name}-0", make_clauses(3, "Buyer"), client=client_name))
    cluster.client.put_passage(f"{client_name}-note-0", "a newer note")
    expected = {
        key: each for key, each in saved.items() if not key.startswith(f"{client_name}-0#")
    } | read_contents(cluster)

    output = restore_missing(cluster, backup, client_name).stdout
    assert "33 passages restored, of 44" in output and "7 passages stay deleted" in output
    assert read_contents(cluster) == expected
    assert restore_missing(cluster, backup, client_name).stdout.startswith("0 passages restored")


def test_completes_a_document_only_if_its_other_passages_are_unchanged(cluster, backup, client_name):
    saved = read_contents(cluster)
    for index in range(3):
        cluster.client.delete_passage(f"{client_name}-{index}#4")
    edited = saved[f"{client_name}-1#2"]
    cluster.client.put_passage(edited["id"], "edited", edited["metadata"])
    cluster.run_command("update", "--filter", f"document={client_name}-2", "--set", "matter=secret")
    expected = read_contents(cluster) | {f"{client_name}-0#4": saved[f"{client_name}-0#4"]}
    restore_missing(cluster, backup, client_name)
    assert read_contents(cluster) == expected


def test_document_that_the_schema_refuses_is_left_out_whole(cluster, backup, client_name):
    cluster.client.put_passage(
        f"{client_name}-0#3", "one unfit passage", {"client": client_name, "amount": "many"}
    )
    backup.create_backup(cluster)
    cluster.run_command("delete", "--filter", f"client={client_name}")
    cluster.client.declare_field("amount", "number")
    result = restore_missing(cluster, backup, client_name, check=False)
    assert result.returncode == 1 and "10 passages are not restored" in result.stderr
    assert cluster.client.count_passages({"document": f"{client_name}-0"}) == 0
    assert cluster.client.count_passages({"client": client_name}) == 34


def test_passage_that_was_walled_after_the_backup_does_not_return_without_its_wall(
    start_cluster, directory_repository
):
    cluster = start_cluster()
    write_documents(
        cluster, *(make_document(name, make_clauses(300), client="acme") for name in ("open", "walled"))
    )
    cluster.client.put_passage("note", "a note", {"client": "acme"})
    directory_repository.create_backup(cluster)
    cluster.run_command("update", "--filter", "document=walled", "--set", "matter=merger")
    cluster.client.put_passage("note", "a note", {"client": "acme", "matter": "merger"})
    cluster.run_command("delete", "--filter", "client=acme")
    cluster.client.put_passage("other", "keeps the field in use", {"matter": "merger"})
    # What the shards remember of a delete survives an erasure and a restart.
    cluster.run_command("erase", "--wait")
    cluster.stop_all()
    cluster.start_all()
    secret = create_admin_key(cluster.client, "root")
    definition = {"name": "reader", "role": "read", "deny": {"matter": ["merger"]}}
    reader = connect(
        cluster, connect(cluster, secret).send_request("POST", "/v1/keys", definition).expect_json()["secret"]
    )

    result = restore_missing(cluster, directory_repository, "acme", "--api-key", secret, check=False)
    assert result.returncode == 1 and "301 passages are not restored" in result.stderr
    assert {passage["id"].split("#")[0] for passage in reader.list_passages()} == {"open"}
    restore_missing(cluster, directory_repository, "acme", "--api-key", secret, "--allow-wall-removal")
    assert reader.count_passages() == 601


def test_walled_text_stays_deleted_after_its_passage_was_overwritten(cluster, backup, client_name):
    passage_id, metadata = f"{client_name}-note-0", {"client": client_name}
    cluster.client.put_passage(passage_id, "a note", metadata | {"matter": "merger"})
    cluster.client.put_passage(passage_id, "an unrelated text", metadata)
    cluster.client.delete_passage(passage_id)
    restore_missing(cluster, backup, client_name, check=False)
    assert cluster.client.get_passage(passage_id) is None


def test_walled_text_stays_deleted_after_the_wall_of_a_later_text_was_lifted(cluster, backup, client_name):
    passage_id, metadata = f"{client_name}-note-0", {"client": client_name}
    for text in ("a note", "an unrelated text"):
        cluster.client.put_passage(passage_id, text, metadata | {"matter": "merger"})
    cluster.client.put_passage(passage_id, "an unrelated text", metadata)
    cluster.client.delete_passage(passage_id)
    assert "not restored" in restore_missing(cluster, backup, client_name, check=False).stderr
    assert cluster.client.get_passage(passage_id) is None


def test_metadata_change_before_the_backup_withholds_nothing(cluster, backup, client_name):
    cluster.run_command("update", "--filter", f"client={client_name}", "--set", "matter=merger")
    backup.create_backup(cluster)
    saved = read_contents(cluster)
    cluster.run_command("delete", "--filter", f"client={client_name}")
    restore_missing(cluster, backup, client_name)
    assert read_contents(cluster) == saved


def test_walled_passage_stays_deleted_after_its_id_was_reused(cluster, backup, client_name):
    passage_id, metadata = f"{client_name}-note-0", {"client": client_name}
    cluster.client.put_passage(passage_id, "a note", metadata | {"matter": "merger"})
    cluster.client.delete_passage(passage_id)
    cluster.client.put_passage(passage_id, "an unrelated text", metadata)
    cluster.client.delete_passage(passage_id)
    restore_missing(cluster, backup, client_name, check=False)
    assert cluster.client.get_passage(passage_id) is None


def test_cluster_with_walls_needs_consent_for_the_backup_of_another(start_cluster, backup, client_name):
    target = start_cluster(shards=1, nodes=1, replicas=1)
    assert (
        "10 passages restored"
        in backup.run_command(
            target, "restore", "--only-missing", "--filter", f"document={client_name}-0"
        ).stdout
    )
    secret = create_admin_key(target.client, "root")
    definition = {"name": "reader", "role": "read", "deny": {"client": ["acme"]}}
    connect(target, secret).send_request("POST", "/v1/keys", definition).expect_json()
    assert (
        "another cluster"
        in restore_missing(target, backup, client_name, "--api-key", secret, check=False).stderr
    )
    assert (
        "34 passages restored"
        in restore_missing(target, backup, client_name, "--api-key", secret, "--allow-wall-removal").stdout
    )


def test_never_mixes_with_a_concurrent_amendment(cluster, backup, client_name):
    amended = make_clauses(3, "Buyer")
    for delay_ms in range(0, 200, 10):
        write_documents(cluster, {"id": f"{client_name}-0", "delete": True})
        with ThreadPoolExecutor() as executor:
            restore = executor.submit(restore_missing, cluster, backup, client_name)
            time.sleep(delay_ms / 1000)
            write_documents(cluster, make_document(f"{client_name}-0", amended, client=client_name))
        restore.result()
        check_document(cluster, f"{client_name}-0", amended, client=client_name)


def test_repository_of_format_1_stays_readable(start_cluster, tmp_path):
    """The archive has the second of two backups, which share a pack. It lacks the model."""
    shutil.unpack_archive(REPOSITORY / "tests/compatibility/repository-1.tar.xz", tmp_path)
    cluster = start_cluster(shards=3, nodes=1, replicas=1)
    DirectoryRepository(tmp_path / "repository").run_command(cluster, "restore", "--only-missing")
    assert read_contents(cluster) == json.loads((tmp_path / "contents.json").read_text())
