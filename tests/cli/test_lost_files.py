"""A load stops if a document with a later wall has lost its file, which may have been renamed."""

from email.message import EmailMessage

import pytest

pytestmark = pytest.mark.xdist_group("lost_files")

SECRET_ID = "room/secret.txt"
MESSAGE = f"the file of {SECRET_ID}"


def load_room(workspace, **metadata):
    workspace.write_file(SECRET_ID, "The terms of the merger.")
    workspace.write_file("room/public.txt", "The opening hours.")
    workspace.load_files("room", access="open", **metadata)


def hide_secret(workspace, wall="set_field"):
    """Return a key that sees only room/public.txt."""
    if wall == "id":
        return workspace.create_key("read", document=SECRET_ID)
    change = ["--set", "access=restricted"] if wall == "set_field" else ["--remove", "access"]
    workspace.run_command("update", "--filter", f"document={SECRET_ID}", *change)
    if wall == "set_field":
        return workspace.create_key("read", access="restricted")
    return workspace.create_key("read", allow={"access": "open"})


@pytest.mark.parametrize("wall", ["set_field", "removed_field", "id"])
def test_renamed_and_edited_file_does_not_leave_its_wall(workspace, wall):
    load_room(workspace)
    hide_secret(workspace, wall)
    (workspace.directory / SECRET_ID).unlink()
    for name in ("room/new.txt", "room/public.txt"):
        workspace.write_file(name, "The amended terms of the merger.")
        for flags in ([], ["--sync"], ["--sync", "--metadata=batch=2"]):
            message = workspace.expect_refusal("room", *flags, access="open")
            assert MESSAGE in message and "--allow-wall-removal" in message
        (workspace.directory / "room/new.txt").unlink(missing_ok=True)


@pytest.mark.parametrize(
    "first_load", ["without_sync", "half_copied", "truncated", "absent", "unreadable_replacement"]
)
def test_moved_file_keeps_its_wall_after_a_load_that_missed_the_move(workspace, first_load):
    load_room(workspace)
    hide_secret(workspace)
    new_id = "room/public.txt" if first_load == "unreadable_replacement" else "room/new.txt"
    new_path = workspace.directory / new_id
    staged_path = (workspace.directory / SECRET_ID).rename(workspace.directory / "staged.txt")
    if first_load == "unreadable_replacement":
        new_path.unlink()
        new_path.symlink_to("../offline.txt")
    elif first_load != "absent":
        new_path.write_text(staged_path.read_text()[: {"half_copied": 0, "truncated": 12}.get(first_load)])
    flags = [] if first_load == "without_sync" else ["--sync"]
    assert MESSAGE in workspace.expect_refusal("room", *flags, access="open")
    staged_path.replace(new_path)
    workspace.load_files("room", "--sync", access="open")
    assert workspace.list_documents()[new_id] == {"access": "restricted"}
    new_path.rename(staged_path)
    workspace.write_file("room/third.txt", "The terms of the merger, amended.")
    assert f"the file of {new_id}" in workspace.expect_refusal("room", "--sync", access="open")


@pytest.mark.parametrize("wall", ["set_field", "id"])
def test_moved_file_is_found_although_another_has_taken_its_name(workspace, wall):
    load_room(workspace)
    hide_secret(workspace, wall)
    (workspace.directory / SECRET_ID).rename(workspace.directory / "room/new.txt")
    workspace.write_file(SECRET_ID, "Another contract.")
    assert MESSAGE in workspace.expect_refusal("room", access="open")
    workspace.write_file("room/new.txt", "The amended terms of the merger.")
    (workspace.directory / "room/public.txt").rename(workspace.directory / SECRET_ID)
    assert MESSAGE in workspace.expect_refusal("room", "--sync", access="open")


@pytest.mark.parametrize("remedy", ["delete", "allow"])
def test_load_continues_after_the_remedy(workspace, remedy):
    load_room(workspace)
    hide_secret(workspace)
    (workspace.directory / SECRET_ID).rename(workspace.directory / "staged.txt")
    workspace.write_file("room/new.txt", "Another contract.")
    if remedy == "delete":
        workspace.run_command("delete", "--filter", f"document={SECRET_ID}")
    flags = ["--allow-wall-removal"] if remedy == "allow" else []
    workspace.load_files("room", "--sync", *flags, access="open")
    assert workspace.list_documents().keys() == {"room/new.txt", "room/public.txt"}


def test_walled_caller_is_stopped_without_the_name_of_the_document(workspace):
    load_room(workspace)
    hide_secret(workspace)
    secret = workspace.create_key("write", access="restricted")
    (workspace.directory / SECRET_ID).rename(workspace.directory / "room/new.txt")
    for flags in ([], ["--sync"]):
        message = workspace.expect_refusal("room", *flags, access="open", api_key=secret)
        assert "a key that sees the whole source" in message and "secret" not in message


def test_sync_continues_beside_later_walls_whose_files_have_stayed(workspace):
    workspace.write_file("room/edited.txt", "The draft.")
    workspace.write_file("room/removed.txt", "The notes.")
    load_room(workspace)
    hide_secret(workspace)
    workspace.create_key("read", document="room/edited.txt")
    (workspace.directory / "room/removed.txt").unlink()
    workspace.write_file("room/edited.txt", "The second draft.")
    workspace.write_file("room/new.txt", "Another contract.")
    output = workspace.load_files(".", "--sync", directory="room", access="open").stdout
    assert "2 acknowledged" in output and "2 documents unchanged, 1 deleted" in output


def test_sync_deletes_documents_whose_walls_were_declared(workspace):
    for name in "abc":
        workspace.write_file(f"{name}.txt", f"The contract {name}.")
    header = "path,client,client,signed,Büro,fee\n"
    values = ",1/3/2024,Zu\u0308rich,1.50\n"
    flags = ("--manifest", "list.csv", "--sync", "--date-order", "dmy", "--metadata=rank=1.50")
    workspace.write_file("list.csv", f"{header}a.txt,acme,x{values}b.txt,initech,{values}")
    workspace.load_files(*flags)
    workspace.create_key("read", client="acme", signed="2024-03-01", Büro="Bern", fee="2", rank=2)
    workspace.run_command("update", "--filter", "document=a.txt", "--set", "review=done")
    workspace.write_file("list.csv", f"{header}c.txt,globex,{values}")
    assert "2 deleted" in workspace.load_files(*flags).stdout


def load_manifest(workspace):
    workspace.write_file("secret.txt", "The terms of the merger.")
    workspace.write_file("public.txt", "The opening hours.")
    workspace.write_file("list.csv", f"id,path\n{SECRET_ID},secret.txt\nroom/public.txt,public.txt\n")
    workspace.load_files("--manifest", "list.csv", access="open")


@pytest.mark.parametrize("wall", ["set_field", "removed_field", "id"])
def test_sync_stops_if_a_declared_id_with_a_later_wall_has_lost_its_row(workspace, wall):
    load_manifest(workspace)
    hide_secret(workspace, wall)
    workspace.write_file("secret.txt", "The amended terms of the merger.")
    for rows in ("", "version-2,secret.txt\n"):
        workspace.write_file("list.csv", f"id,path\nroom/public.txt,public.txt\n{rows}")
        assert MESSAGE in workspace.expect_refusal("--manifest", "list.csv", "--sync", access="open")


def test_declared_id_keeps_its_later_wall_under_another_path(workspace):
    load_manifest(workspace)
    hide_secret(workspace)
    (workspace.directory / "secret.txt").unlink()
    workspace.write_file("renamed.txt", "The amended terms of the merger.")
    workspace.write_file("list.csv", f"id,path\n{SECRET_ID},renamed.txt\n")
    result = workspace.load_files("--manifest", "list.csv", "--sync", access="restricted")
    assert "1 deleted" in result.stdout
    assert workspace.list_documents() == {SECRET_ID: {"access": "restricted"}}


def test_load_without_sync_may_omit_a_declared_id_with_a_later_wall(workspace):
    load_manifest(workspace)
    hide_secret(workspace)
    workspace.write_file("new.txt", "Another contract.")
    workspace.write_file("list.csv", "id,path\nnew,new.txt\n")
    workspace.load_files("--manifest", "list.csv", access="open")
    assert workspace.list_documents().keys() == {SECRET_ID, "room/public.txt", "new"}


def test_load_of_some_files_needs_the_walled_one_only_to_exist(workspace):
    load_room(workspace)
    workspace.write_file("list.csv", f"path\n{SECRET_ID}\nroom/public.txt\n")
    workspace.load_files("--manifest", "list.csv", access="open")
    hide_secret(workspace)
    workspace.load_files("room/public.txt", "--manifest", "list.csv", "--sync", access="open")
    workspace.write_file("room/new.txt", "Another contract.")
    workspace.write_file("list.csv", "path\nroom/new.txt\n")
    workspace.load_files("--manifest", "../list.csv", directory="room", access="open")
    (workspace.directory / SECRET_ID).unlink()
    assert MESSAGE in workspace.expect_refusal("--manifest", "list.csv", access="open")


def write_mail(workspace, *attachment_names):
    mail = EmailMessage()
    mail.set_content("See the attachments.")
    for name in attachment_names:
        mail.add_attachment("The terms of the merger.", filename=name)
    workspace.write_file("room/mail.eml", mail.as_string())


@pytest.mark.parametrize("attachment_names", [[], ["renamed.txt"]], ids=["absent", "renamed"])
def test_attachment_does_not_leave_its_wall_when_its_mail_changes(workspace, attachment_names):
    attachment_id = "room/mail.eml/secret.txt"
    write_mail(workspace, "secret.txt")
    workspace.load_files("room", access="open")
    workspace.run_command("update", "--filter", f"document={attachment_id}", "--set", "access=restricted")
    workspace.create_key("read", access="restricted")
    assert "2 documents unchanged" in workspace.load_files("room", "--sync", access="open").stdout
    write_mail(workspace, *attachment_names)
    for flags in ([], ["--sync"]):
        assert f"the file of {attachment_id}" in workspace.expect_refusal("room", *flags, access="open")


def test_declared_id_below_another_is_no_attachment(workspace):
    load_manifest(workspace)
    hide_secret(workspace)
    workspace.write_file("index.txt", "The index of the room.")
    workspace.write_file("list.csv", "id,path\nroom,index.txt\n")
    workspace.load_files("--manifest", "list.csv", access="open")
    assert MESSAGE in workspace.expect_refusal("--manifest", "list.csv", "--sync", access="open")


@pytest.mark.parametrize(
    ("argument", "source_flags"),
    [(SECRET_ID, []), (SECRET_ID, ["--source=firm"]), ("room/falcon", ["--source=firm"])],
    ids=["file", "file_of_named_source", "directory_of_named_source"],
)
def test_later_wall_remains_after_a_partial_load_repeats_its_value(workspace, argument, source_flags):
    secret_id = SECRET_ID if argument == SECRET_ID else f"{argument}/secret.txt"
    workspace.write_file(secret_id, "The terms of the merger.")
    workspace.write_file("room/public.txt", "The opening hours.")
    workspace.load_files("room", "--sync", *source_flags, access="open")
    workspace.run_command("update", "--filter", f"document={secret_id}", "--set", "access=restricted")
    workspace.create_key("read", access="restricted")
    workspace.write_file(secret_id, "The amended terms of the merger.")
    workspace.load_files(argument, *source_flags, access="restricted")
    (workspace.directory / secret_id).unlink()
    workspace.write_file("room/final.txt", "The final terms of the merger.")
    message = workspace.expect_refusal("room", "--sync", *source_flags, access="open")
    assert f"the file of {secret_id}" in message


def test_sync_declares_the_wall_that_a_partial_load_has_set(workspace):
    load_room(workspace)
    workspace.create_key("read", access="restricted")
    workspace.load_files(SECRET_ID, access="restricted")
    workspace.load_files("room", "--sync", access="restricted")
    (workspace.directory / SECRET_ID).unlink()
    assert (
        "1 documents unchanged, 1 deleted"
        in workspace.load_files("room", "--sync", access="restricted").stdout
    )
