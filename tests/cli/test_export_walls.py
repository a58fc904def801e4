"""The load of an export adds nothing outside a wall that was set after the export."""

import json
from email.message import EmailMessage

import pytest
from support.walls import put_wall

pytestmark = pytest.mark.xdist_group("export_walls")


@pytest.fixture
def mail_id(workspace, tmp_path):
    """Load and export an e-mail that has inner.eml, which has terms.txt. The cluster remembers deleted IDs."""
    inner, outer = EmailMessage(), EmailMessage()
    inner.set_content("The terms are attached.")
    inner.add_attachment("The price is 40 million.", filename="terms.txt")
    outer.set_content("See below.")
    outer.add_attachment(inner, filename="inner.eml")
    document_id = f"{tmp_path.name}.eml"
    workspace.write_file(document_id, outer.as_string())
    workspace.load_files(document_id, access="open")
    workspace.write_file("export.jsonl", workspace.run_command("list").stdout)
    return document_id


def write_passages(workspace, document_id, texts, **metadata):
    line = {"id": document_id, "passages": texts, "metadata": metadata}
    assert workspace.admin.send_request("POST", "/v1/documents", [line]).expect_json()["errors"] == []


def delete_document(workspace, document_id):
    workspace.run_command("delete", f"--filter=document={document_id}", "--confirm")


def restrict_document(workspace, document_id):
    workspace.run_command(
        "update", f"--filter=document={document_id}", "--set=access=restricted", "--confirm"
    )


@pytest.mark.parametrize("is_mail_deleted", [False, True], ids=["stored", "deleted"])
@pytest.mark.parametrize("suffix", ["", "/inner.eml"], ids=["outer", "inner"])
def test_export_adds_no_attachment_outside_the_wall_of_its_email(workspace, mail_id, suffix, is_mail_deleted):
    secret = workspace.create_key("read", access="restricted")
    delete_document(workspace, f"{mail_id}/inner.eml/terms.txt")
    restrict_document(workspace, mail_id + suffix)
    if is_mail_deleted:
        delete_document(workspace, mail_id + suffix)
    result = workspace.run_command("load", "export.jsonl", check=False)
    assert "40 million" not in workspace.run_command("list", api_key=secret).stdout
    assert result.returncode == 1 and result.stderr.count("may hide its e-mail") == 1
    workspace.run_command("load", "export.jsonl", "--allow-wall-removal")
    assert workspace.count_passages(secret) == 3


@pytest.mark.parametrize("step", ["rename", "rename_and_reuse", "delete_before_wall"])
def test_export_adds_no_attachment_of_an_email_that_has_left_its_id(workspace, tmp_path, step):
    directory = tmp_path.name
    workspace.admin.put_passage("note", "Lunch is at noon.", {"access": "open"})
    message = EmailMessage()
    message.set_content("The terms are attached.")
    message.add_attachment("The price is 40 million.", filename="terms.txt")
    path = workspace.directory / directory / "falcon.eml"
    workspace.write_file(f"{directory}/falcon.eml", message.as_string())
    workspace.load_files(directory, "--sync", access="open")
    workspace.write_file("export.jsonl", workspace.run_command("list").stdout)
    if step != "delete_before_wall":
        secret = workspace.create_key("read", access="restricted")
    delete_document(workspace, f"{directory}/falcon.eml/terms.txt")
    restrict_document(workspace, f"{directory}/falcon.eml")
    if step == "delete_before_wall":
        delete_document(workspace, f"{directory}/falcon.eml")
        secret = workspace.create_key("read", access="restricted")
    else:
        path.rename(path.with_name("falcon-2027.eml"))
        workspace.load_files(directory, "--sync", access="open")
    if step == "rename_and_reuse":
        path.write_text("Subject: Lunch\n\nLunch is at noon.\n")
        workspace.load_files(directory, "--sync", access="open")
    assert workspace.run_command("load", "export.jsonl", check=False).returncode == 1
    assert "40 million" not in workspace.run_command("list", api_key=secret).stdout


def test_export_revives_no_first_passage_of_a_document_that_was_deleted_behind_a_wall(workspace):
    line = {"id": "falcon", "passages": ["The price.", "The closing."], "metadata": {"access": "open"}}
    workspace.admin.send_request("POST", "/v1/documents", [line]).expect_json()
    workspace.write_file("export.jsonl", workspace.run_command("list").stdout)
    secret = workspace.create_key("read", access="restricted")
    workspace.admin.delete_passage("falcon#0")
    restrict_document(workspace, "falcon")
    delete_document(workspace, "falcon")
    assert workspace.run_command("load", "export.jsonl", check=False).returncode == 1
    assert workspace.count_passages(secret) == 0


@pytest.mark.parametrize("deleted_count", [1, 2, 3])
def test_export_undoes_the_delete_of_an_email_beside_walls(workspace, mail_id, deleted_count):
    ids = [f"{mail_id}/inner.eml/terms.txt", f"{mail_id}/inner.eml", mail_id]
    secret = workspace.create_key("read", access="restricted", document=mail_id)
    for document_id in ids[:deleted_count]:
        delete_document(workspace, document_id)
    workspace.run_command("load", "export.jsonl")
    assert sorted(workspace.list_documents()) == sorted(ids) and workspace.count_passages(secret) == 0


def test_retry_of_an_added_attachment_succeeds_after_a_new_wall(workspace, mail_id):
    workspace.create_key("read", access="restricted")
    attachment_id = f"{mail_id}/inner.eml"
    lines = list(workspace.admin.list_passages({"document": attachment_id}))
    for is_retry in (False, True):
        delete_document(workspace, attachment_id)
        if is_retry:
            restrict_document(workspace, mail_id)
        response = workspace.admin.send_bulk(lines, {"Idempotency-Key": "attachment"})
        assert response.expect_json()["errors"] == []
    assert attachment_id not in workspace.list_documents()


@pytest.mark.parametrize("has_other_wall", [False, True])
def test_export_revives_no_passage_that_was_deleted_before_its_wall(workspace, has_other_wall):
    ids = [f"{name}-{has_other_wall}" for name in ("bid", "notice")]
    lines = [{"id": each, "text": "Terms.", "metadata": {"access": "open", "client": "acme"}} for each in ids]
    workspace.admin.load_passages([*lines, lines[0] | {"id": "kept"}])
    workspace.write_file("export.jsonl", "\n".join(map(json.dumps, lines)))
    if has_other_wall:
        workspace.create_key("read", client="globex")
    workspace.admin.put_passage(ids[0], "Terms.", {"access": "restricted", "client": "acme"})
    workspace.admin.load_passages([{"id": each, "delete": True} for each in ids])
    workspace.create_key("read", access="restricted")
    result = workspace.run_command("load", "export.jsonl", check=False)
    assert [passage["id"] for passage in workspace.admin.list_passages()] == ["kept", ids[1]]
    assert result.returncode == 1 and "--allow-wall-removal" in result.stderr


@pytest.mark.parametrize("deleted_scope", ["passage", "document", "both"])
def test_export_adds_no_passage_to_its_document_that_was_deleted_before_its_wall(workspace, deleted_scope):
    document_id = f"lease-{deleted_scope}"
    write_passages(workspace, document_id, ["The parties.", "The price."], access="open")
    workspace.write_file("export.jsonl", workspace.run_command("list").stdout)
    workspace.admin.put_passage("other", "Lunch.", {"access": "open"})
    workspace.admin.put_passage(
        f"{document_id}#1", "The price.", {"document": document_id, "access": "restricted"}
    )
    if deleted_scope == "document":
        delete_document(workspace, document_id)
    else:
        workspace.admin.delete_passage(f"{document_id}#1")
    secret = workspace.create_key("read", access="restricted")
    if deleted_scope == "both":
        delete_document(workspace, document_id)
    for _ in range(2):
        assert workspace.run_command("load", "export.jsonl", check=False).returncode == 1
        assert "The price." not in workspace.run_command("list", api_key=secret).stdout


@pytest.mark.parametrize("first_removal", ["amendment", "delete"])
@pytest.mark.parametrize("last_removal", ["delete", "filter", "line"])
def test_export_is_compared_with_the_last_removal_of_a_passage(workspace, first_removal, last_removal):
    document_id = f"lease-{first_removal}-{last_removal}"
    passage_id = f"{document_id}#1"
    write_passages(workspace, document_id, ["The parties.", "The price."], access="open")
    workspace.write_file("export.jsonl", workspace.run_command("list").stdout)
    wall = ("restricted", {"access": "restricted"})
    put_wall(workspace.admin, *wall, deny=["key:eve"])
    if first_removal == "amendment":
        write_passages(workspace, document_id, ["The parties."])
    else:
        workspace.admin.delete_passage(passage_id)
    workspace.admin.send_request("DELETE", "/v1/walls/restricted").expect_json()
    workspace.admin.put_passage(passage_id, "The price.", {"document": document_id, "access": "restricted"})
    if last_removal == "delete":
        workspace.admin.delete_passage(passage_id)
    elif last_removal == "filter":
        workspace.run_command("delete", "--filter=access=restricted", "--confirm")
    else:
        write_passages(workspace, document_id, ["The parties."], access="open")
    secret = workspace.create_key("read", access="restricted")
    assert workspace.run_command("load", "export.jsonl", check=False).returncode == 1
    assert "The price." not in workspace.run_command("list", api_key=secret).stdout


def test_export_undoes_an_update_and_a_shorter_amendment_beside_walls(workspace):
    write_passages(workspace, "deed", ["The parties.", "The price."], access="open", status="draft")
    workspace.write_file("export.jsonl", workspace.run_command("list").stdout)
    secret = workspace.create_key("read", access="restricted")
    workspace.run_command("update", "--filter=document=deed", "--set=status=signed", "--confirm")
    write_passages(workspace, "deed", ["The new parties."])
    workspace.run_command("load", "export.jsonl")
    assert workspace.count_passages(secret) == 2


def test_restore_undoes_a_delete_after_an_amendment_without_metadata(workspace):
    write_passages(workspace, "loan", ["The rate.", "The term."], access="open")
    secret = workspace.create_key("read", access="restricted")
    workspace.run_command("backup", "--repository", "backups")
    write_passages(workspace, "loan", ["The new rate.", "The term."])
    delete_document(workspace, "loan")
    workspace.run_command("restore", "--repository", "backups", "--only-missing")
    assert workspace.count_passages(secret) == 2


def test_restore_undoes_the_delete_of_an_amended_file(workspace):
    workspace.write_file("charter.txt", "The rent is due.")
    workspace.load_files("charter.txt", access="open")
    secret = workspace.create_key("read", access="restricted")
    workspace.run_command("backup", "--repository", "backups")
    workspace.write_document("charter.txt", "The rent is overdue.")
    delete_document(workspace, "charter.txt")
    workspace.run_command("restore", "--repository", "backups", "--only-missing")
    assert workspace.count_passages(secret) == 1
