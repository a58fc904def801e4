"""A sync gives each contract its own metadata and walls, whatever happens to the names of the files."""

import os
import signal
from email.message import EmailMessage

import pytest
from support.proxied_load import run_proxied_load

pytestmark = pytest.mark.xdist_group("sync_plan")

SECRET = "The bid for the plant is 41 dollars a share."
WRITE_PATHS = ("/v1/documents", "/v1/update")
SYNC_ARGUMENTS = ["load", "--documents", "room", "--sync", "--metadata=access=open"]


def update_document(workspace, document_id, **fields):
    update = {"filter": {"document": document_id}, "set": fields, "confirm": True}
    assert workspace.admin.send_request("POST", "/v1/update", update).expect_json()["updated_count"] != 0


def list_contracts(workspace, field):
    """Return the text and the field of each document, by its ID."""
    return {
        passage["metadata"]["document"]: (passage["text"], passage["metadata"].get(field))
        for passage in workspace.admin.list_passages()
    }


def write_mail(workspace, name, body, **attachments):
    mail = EmailMessage()
    mail.set_content(body)
    for attachment_name, text in attachments.items():
        mail.add_attachment(text, filename=attachment_name.replace("_", "."))
    workspace.write_file(name, mail.as_string())


@pytest.fixture
def walled_secret(workspace):
    """Sync room/bid.txt and room/notice.txt, and hide the first from the returned key by an update."""
    workspace.write_file("room/bid.txt", SECRET)
    workspace.write_file("room/notice.txt", "Notice terms.")
    workspace.run_command(*SYNC_ARGUMENTS)
    update_document(workspace, "room/bid.txt", access="restricted")
    return workspace.create_key("read", access="restricted")


def is_exposed(workspace, secret):
    return "41 dollars" in workspace.run_command("list", api_key=secret).stdout


def test_renumbered_files_keep_their_clients_and_updates(workspace):
    def sync_clients(*clients):
        for number, client in enumerate(clients):
            workspace.write_file(f"{number}.txt", client)
        rows = [f"{number}.txt,{client}" for number, client in enumerate(clients)]
        workspace.write_file("list.csv", "\n".join(["path,client", *rows]))
        workspace.load_files("--manifest=list.csv", "--sync")
        assert list_contracts(workspace, "client") == {
            f"{number}.txt": (client, client) for number, client in enumerate(clients)
        }

    sync_clients("acme", "globex", "hooli", "initech")
    workspace.create_key("read", client="acme")
    update_document(workspace, "1.txt", status="expired")
    sync_clients("wayne", "acme", "globex", "hooli", "initech")
    assert [each for each in list_contracts(workspace, "status").values() if each[1]] == [
        ("globex", "expired")
    ]


def test_next_sync_finishes_a_swap_that_was_killed_before_any_write(workspace, walled_secret):
    paths = [workspace.directory / "room" / name for name in ("bid.txt", "notice.txt")]
    for kill_index in range(100):
        texts = [path.read_text() for path in reversed(paths)]
        for path, text in zip(paths, texts, strict=True):
            path.write_text(text)
        indexes = iter(range(kill_index))
        result = run_proxied_load(
            workspace,
            SYNC_ARGUMENTS,
            lambda _, path, indexes=indexes: path not in WRITE_PATHS or next(indexes, None) is not None,
        )
        assert set(list_contracts(workspace, "access").values()) == {
            (SECRET, "restricted"),
            ("Notice terms.", "open"),
        }
        workspace.run_command(*SYNC_ARGUMENTS)
        assert {key: text for key, (text, _) in list_contracts(workspace, "access").items()} == {
            "room/bid.txt": texts[0],
            "room/notice.txt": texts[1],
        }
        if result.returncode != -signal.SIGKILL:
            break
    assert result.returncode == 0 and not is_exposed(workspace, walled_secret)


def test_sync_of_a_piped_manifest_needs_a_source_name(workspace):
    workspace.write_file("room/a.txt", "The lease.")
    os.mkfifo(workspace.directory / "pipe.csv")
    for path in ("pipe.csv", "/dev/stdin"):
        assert "--source" in workspace.expect_refusal("--manifest", path, "room", "--sync")
    assert "empty" in workspace.load_files("room", "--sync", "--source", "", check=False).stderr


def test_link_to_each_nights_manifest_is_one_source(workspace):
    link = workspace.directory / "latest.csv"
    for day, names in (("monday", ["a.txt", "b.txt"]), ("tuesday", ["a.txt"])):
        for name in names:
            workspace.write_file(name, f"The text of {name}.")
        workspace.write_file(f"{day}.csv", "\n".join(["path", *names]))
        link.unlink(missing_ok=True)
        link.symlink_to(f"{day}.csv")
        workspace.load_files("--manifest=latest.csv", "--sync")
        assert list(workspace.list_documents()) == names


def test_named_source_continues_in_another_location(workspace):
    for location in ("old", "new"):
        workspace.write_file(f"{location}/room/a.txt", f"The {location} text.")
        workspace.load_files("room", "--sync", "--source=firm", directory=location)
    assert list_contracts(workspace, "access") == {"room/a.txt": ("The new text.", None)}


@pytest.mark.parametrize("removed_pattern", ["mount/*", "1*"], ids=["empty_directory", "many_files"])
def test_large_delete_needs_a_confirmation(workspace, removed_pattern):
    for name in ["kept", "mount/a", *range(100, 121)]:
        workspace.write_file(f"room/{name}.txt", f"Contract {name}.")
    workspace.load_files("room")
    paths = list((workspace.directory / "room").glob(removed_pattern))
    for path in paths:
        path.unlink()
    assert "--confirm" in workspace.expect_refusal("room", "--sync")
    assert f"{len(paths)} deleted" in workspace.load_files("room", "--sync", "--confirm").stdout


@pytest.mark.parametrize("has_ids", [False, True])
def test_file_without_a_row_keeps_its_document(workspace, has_ids):
    for name in "ab":
        workspace.write_file(f"room/{name}.txt", f"Contract {name}.")
    for names in ("ab", "a"):
        rows = [f"{name}.txt,{name}" for name in names]
        workspace.write_file("list.csv", "\n".join(["path,id" if has_ids else "path,title", *rows]))
        workspace.load_files("--manifest=list.csv", "room", "--sync")
        assert len(workspace.list_documents()) == 2


def test_skipped_entry_keeps_no_document_of_another_path(workspace):
    room = workspace.directory / "room"
    for name in ("acme/a.txt", "acme/b.txt", "other/c.txt"):
        workspace.write_file(f"room/{name}", f"The text of {name}.")
    (room / "other/acme").symlink_to("../acme")
    workspace.load_files(".", directory="room")
    (room / "acme/b.txt").unlink()
    workspace.load_files(".", "--sync", directory="room")
    assert list(workspace.list_documents()) == ["./acme/a.txt", "./other/c.txt"]


@pytest.mark.parametrize("origin", ["argument", "release_0.2.0"])
def test_document_joins_its_source_with_its_wall(workspace, origin):
    workspace.write_file("room/bid.txt", SECRET)
    workspace.load_files("room/bid.txt", access="restricted")
    if origin != "argument":
        (passage,) = workspace.admin.list_passages()
        fields = {name: passage["metadata"][name] for name in ("access", "document_source")}
        workspace.run_command("delete", "--filter=document=room/bid.txt")
        workspace.write_document("room/bid.txt", SECRET, **fields)
    workspace.create_key("read", access="restricted")
    workspace.run_command(*SYNC_ARGUMENTS)
    (workspace.directory / "room/bid.txt").rename(workspace.directory / "room/signed.txt")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert list_contracts(workspace, "access") == {"room/signed.txt": (SECRET, "restricted")}


def test_moved_file_keeps_its_later_wall_once_the_wall_on_its_id_names_the_new_one(
    workspace, walled_secret, request
):
    wall = ["wall", "set", "bid", "--deny=key:ann", "--filter=document=room/bid.txt"]
    workspace.run_command(*wall)
    request.addfinalizer(lambda: workspace.run_command("wall", "delete", "bid"))
    (workspace.directory / "room/bid.txt").rename(workspace.directory / "room/signed.txt")
    assert "add room/signed.txt to that wall" in workspace.expect_refusal("room", "--sync", access="open")
    workspace.run_command(*wall, "--filter=document=room/signed.txt")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert list(workspace.list_documents()) == ["room/notice.txt", "room/signed.txt"]
    assert not is_exposed(workspace, walled_secret)


def test_renamed_and_edited_file_is_found_although_another_has_its_name(workspace, walled_secret):
    workspace.write_file("room/signed.txt", f"{SECRET} Signed.")
    workspace.write_file("room/bid.txt", "A template for the next bid.")
    assert "may now be room/signed.txt" in workspace.expect_refusal("room", "--sync", access="open")
    workspace.load_files("room/signed.txt", access="restricted")
    workspace.run_command("delete", "--filter=document=room/bid.txt")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert not is_exposed(workspace, walled_secret) and workspace.count_passages(walled_secret) == 2


def test_renamed_file_that_is_edited_before_any_request_keeps_its_wall(workspace, walled_secret):
    (workspace.directory / "room/bid.txt").unlink()
    for edit_index in range(12):
        workspace.write_file(f"room/draft-{edit_index}.txt", SECRET)

        def before_request(index, _, edit_index=edit_index):
            if index == edit_index:
                workspace.write_file(f"room/draft-{edit_index}.txt", f"{SECRET} Amended.")

        run_proxied_load(workspace, SYNC_ARGUMENTS, before_request)
        assert not is_exposed(workspace, walled_secret)
        (workspace.directory / f"room/draft-{edit_index}.txt").unlink()


def test_file_that_changes_after_it_was_hashed_gets_the_digest_of_its_stored_text(workspace, walled_secret):
    workspace.write_file("room/lease.txt", "The whole lease.")
    paths = []

    def before_request(_, path):
        paths.append(path)
        if path == "/v1/files/list" and "/v1/files/find" in paths:
            workspace.write_file("room/lease.txt", "The whole")

    assert run_proxied_load(workspace, SYNC_ARGUMENTS, before_request).returncode == 0
    assert list_contracts(workspace, "access")["room/lease.txt"] == ("The whole", "open")
    workspace.write_file("room/lease.txt", "The whole lease.")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert list_contracts(workspace, "access")["room/lease.txt"] == ("The whole lease.", "open")


def test_refused_mail_stores_no_attachment(workspace):
    for client in ("acme", "globex"):
        write_mail(workspace, f"{client}/mail.eml", f"From {client}.", **{f"{client}_txt": "A memo."})
    workspace.load_files("mail.eml", directory="acme")
    workspace.expect_refusal("mail.eml", directory="globex")
    workspace.load_files("./mail.eml", "--amend", directory="globex")
    assert list(workspace.list_documents()) == ["mail.eml", "mail.eml/acme.txt", "mail.eml/globex.txt"]


def test_removed_attachment_stops_an_update_until_a_sync_deletes_it(workspace):
    write_mail(workspace, "room/mail.eml", "See attached.", terms_txt="The terms.")
    workspace.load_files("room")
    write_mail(workspace, "room/mail.eml", "See attached.")
    workspace.load_files("room")
    result = workspace.run_command(
        "update", "--filter=document=room/mail.eml", "--set=status=read", check=False
    )
    assert "leaves out its attachment" in result.stderr
    write_mail(workspace, "room/mail.eml", "See attached.", scan_pdf="Unreadable.")
    assert workspace.load_files("room", "--sync", check=False).returncode == 1
    assert list(workspace.list_documents()) == ["room/mail.eml"]


def test_declared_ids_do_not_share_the_source_of_a_path(workspace):
    write_mail(workspace, "1.eml", "The offer.", offer_txt="Five million.")
    workspace.write_file("list.csv", "path,id\n1.eml,A\n1.eml,B")
    workspace.load_files("--manifest=list.csv", "--sync")
    message = workspace.run_command("delete", "--filter=document=A", check=False).stderr
    (advice,) = [word.rstrip(".") for word in message.split() if word.startswith("document_source=")]
    workspace.run_command("delete", f"--filter={advice}")
    assert list(workspace.list_documents()) == ["B", "B/offer.txt"]


def test_rename_and_order_of_flags_undo_no_amendment(workspace):
    workspace.write_file("room/loan.txt", "Pay to account 12345.")
    workspace.load_files("room", "--sync", status="draft", client="acme")
    workspace.write_document("room/loan.txt", "Pay to account X.", status="signed")
    (workspace.directory / "room/loan.txt").rename(workspace.directory / "room/2024.txt")
    workspace.load_files("room", "--sync", client="acme", status="draft")
    assert list_contracts(workspace, "status") == {"room/2024.txt": ("Pay to account X.", "signed")}


def test_link_with_the_name_of_its_target_is_another_document(workspace):
    workspace.write_file("msa.txt", "The master agreement.")
    (workspace.directory / "m2").mkdir()
    (workspace.directory / "m2/msa.txt").symlink_to("../msa.txt")
    for path, matter in (("msa.txt", "m1"), ("m2/msa.txt", "m2")):
        workspace.load_files(path, matter=matter)
    assert workspace.list_documents() == {"msa.txt": {"matter": "m1"}, "m2/msa.txt": {"matter": "m2"}}


def test_unsupported_file_and_copy_over_a_walled_one_stop_nothing(workspace, walled_secret):
    workspace.write_file("room/final.txt", "The final bid.")
    workspace.run_command(*SYNC_ARGUMENTS)
    workspace.write_file("room/bid.txt", "The final bid.")
    workspace.write_file(os.fsdecode(b"room/M\xfcller.txt"), "A name in Latin-1.")
    (workspace.directory / "room/notice.txt").unlink()
    assert workspace.run_command(*SYNC_ARGUMENTS, check=False).returncode == 1
    assert list_contracts(workspace, "access") == {
        "room/bid.txt": ("The final bid.", "restricted"),
        "room/final.txt": ("The final bid.", "open"),
    }


def test_copy_from_another_source_is_not_stored_outside_a_later_wall(workspace, walled_secret):
    workspace.write_file("other/copy.txt", SECRET)
    for source in ("other/copy.txt", "other"):
        assert "the bytes of room/bid.txt" in workspace.expect_refusal(source, access="open", office="paris")
    workspace.load_files("other", "--sync", access="open", office="paris")
    assert workspace.list_documents()["other/copy.txt"] == {"access": "restricted", "office": "paris"}


def test_row_that_a_load_with_arguments_has_declared_is_no_later_wall(workspace):
    for names, flags in ((["acme", "globex"], []), (["globex"], ["--sync"])):
        for path in workspace.directory.glob("room/*"):
            path.unlink()
        for name in names:
            workspace.write_file(f"room/{name}.txt", f"Binds {name}.")
        workspace.write_file(
            "list.csv", "\n".join(["path,client", *(f"{name}.txt,{name}" for name in names)])
        )
        workspace.load_files("--manifest=list.csv", "room", *flags)
        workspace.create_key("read", client="acme")
    assert list(workspace.list_documents()) == ["room/globex.txt"]


def test_move_of_equal_files_is_refused_if_one_was_amended(workspace):
    for name in "ab":
        workspace.write_file(f"room/old/{name}.txt", "Pay to account 12345.")
    workspace.load_files("room")
    workspace.write_document("room/old/b.txt", "Pay to account X.")
    (workspace.directory / "room/old").rename(workspace.directory / "room/new")
    assert "amendment" in workspace.expect_refusal("room", "--sync")


def test_later_wall_follows_its_file_after_loads_of_a_subdirectory(workspace):
    workspace.write_file("room/deal/bid.txt", SECRET)
    workspace.run_command(*SYNC_ARGUMENTS)
    update_document(workspace, "room/deal/bid.txt", access="restricted")
    secret = workspace.create_key("read", access="restricted")
    for _ in range(2):
        workspace.load_files("room/deal", access="restricted")
    (workspace.directory / "room/deal/bid.txt").rename(workspace.directory / "room/deal/signed.txt")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert not is_exposed(workspace, secret)
    assert list_contracts(workspace, "access") == {"room/deal/signed.txt": (SECRET, "restricted")}
