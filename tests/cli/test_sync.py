"""`load --documents --sync` writes what has changed, and deletes only what has left its source."""

import shutil
from email.message import EmailMessage

import pytest
from support.binary import run_driftless
from support.http_proxy import run_http_proxy
from support.pdf import make_page, write_pdf

pytestmark = pytest.mark.xdist_group("sync")


def write_files(workspace, *names):
    for name in names:
        workspace.write_file(name, f"The text of {name}.")


def test_sync_writes_changed_files_and_deletes_absent_ones(workspace):
    write_files(workspace, "room/kept.txt", "room/changed.txt", "room/removed.txt", "room/sub/removed.txt")
    write_files(workspace, "other/a.txt", "single.txt")
    workspace.load_files("room", "other", "single.txt", client="acme")
    workspace.write_document("room/from-the-api.txt", "Has no file.")
    versions = workspace.list_versions()
    for name in ("room/removed.txt", "other/a.txt", "single.txt"):
        (workspace.directory / name).unlink()
    workspace.write_file("room/changed.txt", "Amended.")
    write_files(workspace, "room/new.txt")
    output = workspace.load_files(".", "--sync", directory="room", client="acme").stdout
    assert "2 documents submitted" in output and "2 documents unchanged, 1 deleted" in output
    current_versions = workspace.list_versions()
    assert dict(versions.items() - current_versions.items()).keys() == {
        "room/changed.txt#0",
        "room/removed.txt#0",
    }
    assert current_versions.keys() ^ versions.keys() == {"room/removed.txt#0", "./new.txt#0"}


def test_load_without_the_flag_deletes_nothing(workspace):
    write_files(workspace, "room/a.txt", "room/b.txt")
    workspace.load_files("room")
    (workspace.directory / "room/b.txt").unlink()
    workspace.load_files("room")
    assert len(workspace.list_documents()) == 2


def test_single_file_is_skipped_and_stays_in_its_directory(workspace):
    write_files(workspace, "room/a.txt", "room/b.txt")
    workspace.load_files("room")
    assert "1 documents unchanged, 0 deleted" in workspace.load_files("room/a.txt", "--sync").stdout
    workspace.load_files("room/a.txt")
    (workspace.directory / "room/a.txt").unlink()
    assert "1 documents unchanged, 1 deleted" in workspace.load_files("room", "--sync").stdout


def test_sync_follows_the_rows_of_a_manifest(workspace):
    write_files(workspace, "a.txt", "b.txt", "c.txt")
    workspace.write_file("list.csv", "id,path,state\n1,a.txt,draft\n2,b.txt,draft\n3,c.txt,draft\n")
    workspace.write_file("other.csv", "id,path,state\n4,a.txt,draft\n")
    for name in ("list.csv", "other.csv"):
        workspace.load_files("--manifest", name)
    workspace.write_file("list.csv", "state,id,path\nsigned,2,b.txt\ndraft,1,a.txt\n")
    assert (
        "1 documents unchanged, 1 deleted" in workspace.load_files("--manifest", "list.csv", "--sync").stdout
    )
    assert workspace.list_documents() == {
        "1": {"state": "draft"},
        "2": {"state": "signed"},
        "4": {"state": "draft"},
    }


def test_named_source_continues_in_another_export(workspace):
    for day, rows in (("monday", "1,a.txt\n2,b.txt\n3,c.txt\n"), ("tuesday", "1,a.txt\n2,c.txt\n")):
        for name in ("a.txt", "b.txt", "c.txt"):
            workspace.write_file(f"{day}/{name}", f"The text of {name}.")
        workspace.write_file(f"{day}/list.csv", "id,path\n" + rows)
        output = workspace.load_files("--manifest", f"{day}/list.csv", "--sync", "--source", "dms").stdout
    assert "1 acknowledged" in output and "1 documents unchanged" in output
    assert [passage["text"] for passage in workspace.admin.list_passages()] == [
        "The text of a.txt.",
        "The text of c.txt.",
    ]


def damage_content(path):
    path.write_bytes(b"\xff\xfe\x00")


def break_link(path):
    path.resolve().unlink()


@pytest.mark.parametrize("has_manifest", [False, True])
@pytest.mark.parametrize("damage", [damage_content, break_link, lambda path: path.write_text("")])
def test_unreadable_file_keeps_its_document_and_stops_no_other_delete(workspace, has_manifest, damage):
    write_files(workspace, "room/removed.txt", "room/kept.txt", "share/a.txt")
    (workspace.directory / "room/a.txt").symlink_to("../share/a.txt")
    workspace.write_file("list.csv", "id,path\nroom/a.txt,room/a.txt\nkept,room/kept.txt\nx,room/removed.txt")
    workspace.load_files(*(["--manifest", "list.csv"] if has_manifest else ["room"]))
    damage(workspace.directory / "room/a.txt")
    (workspace.directory / "room/removed.txt").unlink()
    workspace.write_file("list.csv", "id,path\nroom/a.txt,room/a.txt\nkept,room/kept.txt\n")
    arguments = ["--manifest", "../list.csv"] if has_manifest else ["."]
    result = workspace.load_files(*arguments, "--sync", directory="room", check=False)
    assert result.returncode == 1 and "a.txt" in result.stderr and "1 deleted" in result.stdout
    assert "room/a.txt" in workspace.list_documents()


def test_empty_or_linked_directory_deletes_nothing(workspace):
    write_files(workspace, "room/a.txt", "room/sub/b.txt")
    workspace.load_files("room")
    shutil.move(workspace.directory / "room/sub", workspace.directory / "moved")
    (workspace.directory / "room/sub").symlink_to("../unmounted")
    assert "0 deleted" in workspace.load_files("room", "--sync").stdout
    (workspace.directory / "room/a.txt").unlink()
    assert "it has no" in workspace.expect_refusal("room", "--sync")


def test_sync_refuses_json_lines(workspace):
    workspace.write_file("a.jsonl", '{"id": "a", "text": "Rent."}')
    assert "--sync needs" in workspace.expect_refusal("a.jsonl", "--sync")


def write_mail(workspace, **attachments):
    message = EmailMessage()
    message["Subject"] = "Drafts"
    message.set_content("Please find the drafts attached.")
    for name, content in attachments.items():
        message.add_attachment(
            content, maintype="application", subtype="octet-stream", filename=f"{name}.txt"
        )
    (workspace.directory / "room").mkdir(exist_ok=True)
    (workspace.directory / "room/mail.eml").write_bytes(bytes(message))


def test_attachments_follow_their_mail(workspace):
    ids = ["room/mail.eml", "room/mail.eml/a.txt", "room/mail.eml/b.txt"]
    write_mail(workspace, a=b"The first draft.", b=b"The second draft.")
    workspace.load_files("room", client="acme")
    assert workspace.list_documents() == dict.fromkeys(ids, {"client": "acme"})
    assert "3 documents unchanged" in workspace.load_files("room", "--sync", client="acme").stdout
    workspace.run_command("delete", "--filter", f"document={ids[1]}")
    assert "1 acknowledged" in workspace.load_files("room", "--sync", client="acme").stdout
    write_mail(workspace, a=b"The first draft.", b=b"\0\0\0")
    assert workspace.load_files("room", "--sync", client="acme", check=False).returncode == 1
    assert sorted(workspace.list_documents()) == ids
    write_mail(workspace, a=b"The first draft.")
    assert "1 deleted" in workspace.load_files("room", "--sync", client="acme").stdout
    assert sorted(workspace.list_documents()) == ids[:2]


def hide_document(workspace, document_id):
    """Put a document behind a wall with an update, and return the walled key."""
    changes = ("--set", "access=restricted", "--set", "review=done")
    workspace.run_command("update", "--filter", f"document={document_id}", *changes)
    return workspace.create_key("read", access="restricted")


HIDDEN_METADATA = {"access": "restricted", "review": "done"}


@pytest.mark.parametrize("new_name", ["room/new.txt", "other/new.txt", "room/public.txt"])
def test_moved_file_keeps_a_later_wall(workspace, new_name):
    write_files(workspace, "room/secret.txt", "room/public.txt", "other/a.txt")
    workspace.load_files("room", "other", access="open")
    hide_document(workspace, "room/secret.txt")
    (workspace.directory / "room/secret.txt").rename(workspace.directory / new_name)
    for _ in range(2):
        workspace.load_files("room", "other", "--sync", access="open")
        expected = dict.fromkeys(["room/public.txt", "other/a.txt"], {"access": "open"})
        assert workspace.list_documents() == expected | {new_name: HIDDEN_METADATA}


def test_copy_of_a_remaining_file_gets_only_its_later_wall(workspace):
    write_files(workspace, "room/z.txt")
    workspace.load_files("room", access="open")
    hide_document(workspace, "room/z.txt")
    shutil.copy(workspace.directory / "room/z.txt", workspace.directory / "room/a.txt")
    workspace.load_files("room", "--sync", access="open")
    assert workspace.list_documents() == {
        "room/a.txt": {"access": "restricted"},
        "room/z.txt": HIDDEN_METADATA,
    }


def test_manifest_that_changes_the_id_and_the_row_of_a_file_lifts_no_wall(workspace):
    write_files(workspace, "a.txt")
    workspace.write_file("list.csv", "path,access,state\na.txt,open,draft\n")
    workspace.load_files("--manifest", "list.csv")
    hide_document(workspace, "a.txt")
    workspace.write_file("list.csv", "id,path,access,state\n1,a.txt,open,signed\n")
    for _ in range(2):
        workspace.load_files("--manifest", "list.csv", "--sync")
        assert workspace.list_documents() == {"1": HIDDEN_METADATA | {"state": "signed"}}
    workspace.write_file("list.csv", "id,path,access,state\n1,a.txt,public,signed\n")
    assert "--allow-wall-removal" in workspace.expect_refusal("--manifest", "list.csv", "--sync")
    workspace.load_files("--manifest", "list.csv", "--sync", "--allow-wall-removal")
    assert workspace.list_documents() == {"1": {"access": "public", "review": "done", "state": "signed"}}


def test_moved_mail_keeps_the_wall_of_an_attachment(workspace):
    write_mail(workspace, a=b"The first draft.")
    workspace.load_files("room", access="open")
    hide_document(workspace, "room/mail.eml/a.txt")
    (workspace.directory / "room/mail.eml").rename(workspace.directory / "room/new.eml")
    workspace.load_files("room", "--sync", access="open")
    assert workspace.list_documents() == {
        "room/new.eml": {"access": "open"},
        "room/new.eml/a.txt": HIDDEN_METADATA,
    }


def test_file_that_may_have_moved_from_either_side_of_a_wall_is_refused(workspace):
    for name in ("room/a.txt", "room/b.txt"):
        workspace.write_file(name, "The standard terms.")
    workspace.load_files("room", access="open")
    hide_document(workspace, "room/b.txt")
    (workspace.directory / "room/a.txt").unlink()
    (workspace.directory / "room/b.txt").rename(workspace.directory / "room/c.txt")
    assert "room/b.txt" in workspace.expect_refusal("room", "--sync", access="open")
    workspace.load_files("room", "--sync", "--allow-wall-removal", access="open")
    assert workspace.list_documents() == {"room/c.txt": {"access": "open"}}


def test_partly_failed_sync_of_renumbered_files_loses_no_wall(workspace):
    write_files(workspace, "room/1.txt", "room/2.txt")
    workspace.load_files("room", access="open")
    walled_key = [hide_document(workspace, f"room/{number}.txt") for number in (1, 2)][-1]
    for number in (2, 1):
        (workspace.directory / f"room/{number}.txt").rename(workspace.directory / f"room/{number + 1}.txt")

    def invalidate_new_document(body):
        return b"\n".join(
            line.replace(b'"passages":[', b'"passages":{') if b"room/3.txt" in line else line
            for line in body.split(b"\n")
        )

    with run_http_proxy(lambda _: workspace.cluster.urls[0], rewrite_body=invalidate_new_document) as url:
        flags = ("--sync", "--metadata=access=open", "--url", url, "--api-key", workspace.admin_secret)
        result = run_driftless("load", "--documents", "room", *flags, cwd=workspace.directory, check=False)
    assert result.returncode == 1 and "room/3.txt" in result.stderr
    workspace.load_files("room", "--sync", access="open")
    assert workspace.list_documents() == dict.fromkeys(["room/2.txt", "room/3.txt"], HIDDEN_METADATA)
    assert workspace.count_passages(walled_key) == 0


@pytest.mark.parametrize("has_manifest", [False, True])
@pytest.mark.parametrize("is_renumbered", [False, True])
def test_moved_file_that_cannot_be_opened_keeps_its_wall(workspace, has_manifest, is_renumbered):
    def sync_files(*numbers, check=True):
        workspace.write_file("list.csv", "path\n" + "".join(f"room/{number}.txt\n" for number in numbers))
        source = ["--manifest", "list.csv"] if has_manifest else ["room"]
        return workspace.load_files(*source, "--sync", access="open", check=check)

    room = workspace.directory / "room"
    write_files(workspace, "room/1.txt", "room/2.txt")
    sync_files(1, 2)
    for number in (1, 2):
        hide_document(workspace, f"room/{number}.txt")
    (room / "2.txt").rename(workspace.directory / "offline.txt")
    (room / "3.txt").symlink_to("../online.txt")
    other_number = 2 if is_renumbered else 1
    (room / "1.txt").rename(room / f"{other_number}.txt")
    versions = workspace.list_versions()
    result = sync_files(other_number, 3, check=False)
    assert result.returncode == 1 and "the file of room/2.txt is gone" in result.stderr
    assert workspace.list_versions() == versions
    (workspace.directory / "offline.txt").rename(workspace.directory / "online.txt")
    sync_files(other_number, 3)
    expected_ids = [f"room/{other_number}.txt", "room/3.txt"]
    assert workspace.list_documents() == dict.fromkeys(expected_ids, HIDDEN_METADATA)


@pytest.mark.parametrize("hidden_id", ["room/mail.eml", "room/mail.eml/a.txt"])
def test_moved_file_is_refused_if_a_wall_hides_it_by_its_id(workspace, hidden_id):
    write_mail(workspace, a=b"The first draft.")
    write_files(workspace, "room/public.txt")
    workspace.load_files("room")
    workspace.run_command("update", "--filter", "document=room/mail.eml", "--set", "review=done", "--confirm")
    walled_key = workspace.create_key("read", document=hidden_id)
    for old_name, new_name in (("mail.eml", "new.eml"), ("public.txt", "open.txt")):
        (workspace.directory / "room" / old_name).rename(workspace.directory / "room" / new_name)
    for _ in range(2):
        result = workspace.load_files("room", "--sync", check=False)
        assert "first draft" not in workspace.run_command("list", api_key=walled_key).stdout
        assert result.returncode == 1 and f"{hidden_id} (a wall names this ID)" in result.stderr
        ids = workspace.list_documents().keys()
        assert {"room/mail.eml", "room/mail.eml/a.txt", "room/open.txt"} <= ids
        assert hidden_id.replace("mail", "new") not in ids
    workspace.load_files("room", "--sync", "--allow-wall-removal")
    assert workspace.list_documents() == {
        "room/new.eml": {"review": "done"},
        "room/new.eml/a.txt": {},
        "room/open.txt": {},
    }


def test_sync_deletes_nothing_while_a_new_file_cannot_be_opened(workspace):
    write_files(workspace, "room/a.txt", "room/b.txt")
    workspace.load_files("room")
    (workspace.directory / "room/b.txt").unlink()
    (workspace.directory / "room/c.txt").symlink_to("../offline.txt")
    result = workspace.load_files("room", "--sync", check=False)
    assert result.returncode == 1 and "0 deleted" in result.stdout and "room/c.txt" in result.stderr


def test_move_to_a_declared_id_is_refused_if_a_wall_names_the_old_one(workspace):
    write_files(workspace, "a.txt")
    workspace.write_file("list.csv", "id,path\nold,a.txt\n")
    workspace.load_files("--manifest", "list.csv")
    workspace.create_key("read", document="old")
    workspace.write_file("list.csv", "id,path\nnew,a.txt\n")
    assert "the file of old (a wall names this ID)" in workspace.expect_refusal(
        "--manifest", "list.csv", "--sync"
    )


def test_moved_file_that_is_refused_keeps_its_document(workspace):
    write_files(workspace, "room/a.txt")
    workspace.load_files("room")
    workspace.write_document("other", "Merger terms.", access="restricted")
    workspace.create_key("read", access="restricted")
    (workspace.directory / "room/a.txt").rename(workspace.directory / "room/b.txt")
    assert "lacks access" in workspace.expect_refusal("room", "--sync")


@pytest.mark.parametrize("flags", [[], ["--sync"]], ids=str)
@pytest.mark.parametrize("has_text_first", [False, True])
def test_original_and_its_text_file_share_one_document_and_its_wall(workspace, flags, has_text_first):
    def load_form(has_text):
        workspace.write_file("room/a.pdf.txt", "The recognized text.")
        if not has_text:
            (workspace.directory / "room/a.pdf.txt").unlink()
        workspace.load_files("room", *flags, access="open")
        (passage,) = workspace.admin.list_passages()
        assert ("recognized" in passage["text"]) == has_text
        return passage["metadata"]["document"]

    (workspace.directory / "room").mkdir()
    write_pdf(workspace.directory / "room/a.pdf", [make_page(["The cover letter."])])
    document_id = load_form(has_text_first)
    assert [load_form(not has_text_first) for _ in range(2)] == [document_id] * 2
    walled_key = hide_document(workspace, document_id)
    workspace.write_file("room/a.pdf.txt", "The corrected text.")
    if flags:
        workspace.load_files("room", *flags, access="open")
        assert [passage["text"] for passage in workspace.admin.list_passages()] == ["The corrected text."]
    else:
        assert "--allow-wall-removal" in workspace.expect_refusal("room", access="open")
    assert workspace.count_passages(walled_key) == 0


def test_listing_of_a_load_continues_within_a_shard(start_cluster):
    cluster = start_cluster(shards=3, replicas=1, nodes=1)
    metadata = {"document_load": "load-a", "document_digest": "sha-b/1"}
    cluster.client.load_passages(
        [{"id": f"{index}#{index % 2}", "text": "Rent.", "metadata": metadata} for index in range(31_000)]
    )
    ids, request = [], {"load": "load-a"}
    while request.get("cursor", "") is not None:
        reply = cluster.client.send_request("POST", "/v1/files/list", request).expect_json()
        ids += [file["id"] for file in reply["files"]]
        request["cursor"] = reply["next_cursor"]
    assert sorted(map(int, ids)) == list(range(31_000))


def test_sync_skips_the_side_files_of_word_and_macos(workspace):
    write_files(workspace, "room/lease.txt", "room/~$lease.docx", "room/._lease.pdf", "room/._lease.txt")
    result = workspace.load_files("room", "--sync")
    assert list(workspace.list_documents()) == ["room/lease.txt"]
    assert result.stderr.count("warning: skipped") == 3
