"""A sync loads an edited file behind its later wall, and no backup revives a document outside one."""

import pytest
from support.documents import make_clauses

pytestmark = pytest.mark.xdist_group("later_walls")

SECRET_ID = "room/secret.txt"


@pytest.fixture
def walled_secret(workspace):
    """Hide one of two documents from the returned key by an update."""
    workspace.write_file(SECRET_ID, "The terms of the merger.")
    workspace.write_file("room/public.txt", "The opening hours.")
    workspace.load_files("room", access="open", client="acme")
    workspace.run_command("update", f"--filter=document={SECRET_ID}", "--set=access=restricted")
    return workspace.create_key("read", access="restricted")


def read_text(workspace, document_id):
    return workspace.run_command("document", document_id, "--text").stdout.strip()


def test_sync_loads_an_edited_file_behind_its_later_wall(workspace, walled_secret):
    for text in ("The second draft.", "The third draft."):
        workspace.write_file(SECRET_ID, text)
        workspace.load_files("room", "--sync", access="open", client="acme")
        assert read_text(workspace, SECRET_ID) == text
        assert workspace.count_passages(walled_secret) == 1
    output = workspace.load_files("room", "--sync", access="open", client="acme").stdout
    assert "2 documents unchanged" in output
    (workspace.directory / SECRET_ID).unlink()
    assert SECRET_ID in workspace.expect_refusal("room", "--sync", access="open", client="acme")


@pytest.mark.parametrize("document_id", [SECRET_ID, "room/renamed.txt"])
def test_sync_changes_other_fields_behind_a_later_wall(workspace, walled_secret, document_id):
    (workspace.directory / SECRET_ID).rename(workspace.directory / document_id)
    workspace.load_files("room", "--sync", access="open", client="globex")
    assert workspace.list_documents() == {
        document_id: {"access": "restricted", "client": "globex"},
        "room/public.txt": {"access": "open", "client": "globex"},
    }


def test_sync_keeps_a_wall_that_a_removed_field_has_set(workspace):
    workspace.write_file(SECRET_ID, "The terms of the merger.")
    workspace.load_files("room", access="open")
    secret = workspace.create_key("read", allow={"access": "open"})
    workspace.run_command("update", f"--filter=document={SECRET_ID}", "--remove=access")
    workspace.write_file(SECRET_ID, "The second draft.")
    workspace.load_files("room", "--sync", access="open")
    assert read_text(workspace, SECRET_ID) == "The second draft."
    assert workspace.count_passages(secret) == 0


def test_sync_refuses_a_new_value_that_lifts_a_later_wall(workspace, walled_secret):
    result = workspace.load_files("room", "--sync", access="public", client="acme", check=False)
    assert result.returncode == 1 and "--allow-wall-removal" in result.stderr
    assert workspace.count_passages(walled_secret) == 1


def test_sync_keeps_no_value_that_is_outside_a_declared_wall(workspace, walled_secret):
    workspace.create_key("read", access="open")
    workspace.write_file(SECRET_ID, "Another contract.")
    assert "--allow-wall-removal" in workspace.expect_refusal("room", "--sync", access="open", client="acme")


@pytest.mark.parametrize("is_readable", [True, False])
def test_file_that_takes_the_name_of_a_walled_one_does_not_replace_it(workspace, walled_secret, is_readable):
    new_path = workspace.directory / "room/renamed.txt"
    (workspace.directory / SECRET_ID).rename(new_path if is_readable else workspace.directory / "staged.txt")
    if not is_readable:
        new_path.symlink_to("../offline.txt")
    workspace.write_file(SECRET_ID, "Another contract.")
    assert workspace.load_files("room", "--sync", access="open", client="acme", check=False).returncode == 1
    assert read_text(workspace, SECRET_ID) == "The terms of the merger."
    assert workspace.count_passages(walled_secret) == 1


def test_file_does_not_leave_a_wall_on_its_source_by_a_rename(workspace):
    workspace.write_file(SECRET_ID, "The terms of the merger.")
    workspace.load_files("room")
    (passage,) = workspace.admin.list_passages()
    workspace.create_key("read", document_source=passage["metadata"]["document_source"])
    (workspace.directory / SECRET_ID).rename(workspace.directory / "room/renamed.txt")
    assert f"the file of {SECRET_ID}" in workspace.expect_refusal("room", "--sync")


@pytest.mark.parametrize("is_edited", [False, True], ids=["moved", "edited"])
@pytest.mark.parametrize("kind", ["repository", "export"])
def test_backup_does_not_revive_the_old_id_of_a_renamed_file(workspace, kind, is_edited):
    directory = f"{kind}-{is_edited}"
    workspace.write_file(f"{directory}/draft.txt", "The terms of the merger.")
    workspace.write_file(f"{directory}/lease.txt", "Rent is due monthly.")
    workspace.load_files(directory, access="open")
    secret = workspace.create_key("read", access="restricted")
    repository = ("--repository", workspace.directory / "repository")
    workspace.run_command("backup", *(repository if kind == "repository" else ["backup"]))
    (workspace.directory / directory / "draft.txt").rename(workspace.directory / directory / "final.txt")
    if is_edited:
        workspace.write_file(f"{directory}/final.txt", "The final terms of the merger.")
    workspace.load_files(directory, "--sync", access="open")
    workspace.run_command("update", f"--filter=document={directory}/final.txt", "--set=access=restricted")
    workspace.run_command("delete", f"--filter=document={directory}/lease.txt")
    arguments = (
        ["restore", *repository, "--only-missing"]
        if kind == "repository"
        else ["load", *workspace.directory.glob("backup/passages-*")]
    )
    result = workspace.run_command(*arguments, check=False)
    assert sorted(workspace.list_documents()) == [f"{directory}/final.txt", f"{directory}/lease.txt"]
    assert result.returncode == 1 and "--allow-wall-removal" in result.stderr
    workspace.run_command(*arguments, "--allow-wall-removal")
    assert workspace.count_passages(secret) == 2


def test_export_does_not_revive_a_document_that_was_deleted_behind_a_wall(workspace):
    workspace.write_file("deleted.txt", "\n\n".join(make_clauses(6, "Acme")))
    workspace.load_files("deleted.txt", access="open")
    workspace.create_key("read", access="restricted")
    workspace.run_command("backup", "backup")
    workspace.write_file("deleted.txt", "Shortened.")
    workspace.load_files("deleted.txt", access="restricted")
    workspace.run_command("delete", "--filter=document=deleted.txt")
    result = workspace.run_command("load", *workspace.directory.glob("backup/passages-*"), check=False)
    assert result.returncode == 1 and list(workspace.admin.list_passages()) == []


def test_file_that_has_taken_the_name_of_a_walled_one_loads_after_a_delete(workspace, walled_secret):
    (workspace.directory / SECRET_ID).rename(workspace.directory / "room/renamed.txt")
    (workspace.directory / "room/public.txt").rename(workspace.directory / SECRET_ID)
    assert workspace.load_files("room", "--sync", access="open", client="acme", check=False).returncode == 1
    workspace.run_command("delete", f"--filter=document={SECRET_ID}")
    workspace.load_files("room", "--sync", access="open", client="acme")
    assert workspace.list_documents() == {
        "room/renamed.txt": {"access": "restricted", "client": "acme"},
        SECRET_ID: {"access": "open", "client": "acme"},
    }


@pytest.mark.xfail(strict=True, reason="the put resembles the undoing of an amendment", raises=AssertionError)
def test_export_does_not_store_a_renumbered_file_under_its_old_id(workspace):
    workspace.write_file("index/1.txt", "The terms of the merger.")
    workspace.load_files("index", access="open")
    secret = workspace.create_key("read", access="restricted")
    workspace.run_command("backup", "backup")
    (workspace.directory / "index/1.txt").rename(workspace.directory / "index/2.txt")
    workspace.write_file("index/1.txt", "The opening hours.")
    workspace.load_files("index", "--sync", access="open")
    workspace.run_command("update", "--filter=document=index/2.txt", "--set=access=restricted")
    workspace.run_command("load", *workspace.directory.glob("backup/passages-*"), check=False)
    assert "merger" not in workspace.run_command("list", api_key=secret).stdout
