"""`load --documents` changes only the document of the named file."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.documents import make_clauses

pytestmark = pytest.mark.xdist_group("file_identity")

CONTRACT = "\n\n".join(make_clauses(6, "Acme"))
AMENDED_CONTRACT = CONTRACT.replace("lot 3", "lot 33")


@pytest.mark.parametrize("path", [".", "nda.txt", "{root}/globex"])
@pytest.mark.parametrize("metadata", [{}, {"client": "globex"}, {"client": "acme"}], ids=str)
def test_second_directory_does_not_overwrite_a_file_with_the_same_name(workspace, path, metadata):
    for client in ("acme", "globex"):
        workspace.write_file(f"{client}/nda.txt", f"Binds {client}.")
    workspace.load_files(".", directory="acme", client="acme")
    message = workspace.expect_refusal(path.format(root=workspace.directory), directory="globex", **metadata)
    assert "parent directory" in message and "--amend" in message
    workspace.load_files("globex", client="globex")
    assert [workspace.list_texts(client) for client in ("acme", "globex")] == [
        ["Binds acme."],
        ["Binds globex."],
    ]


def test_amend_flag_transfers_documents_to_a_moved_directory(workspace):
    workspace.write_file("old/nda.txt", "Version 1.")
    workspace.load_files(".", directory="old", client="acme")
    shutil.move(workspace.directory / "old", workspace.directory / "new")
    for text, flags in (("Version 2.", ["--amend"]), ("Version 3.", [])):
        workspace.write_file("new/nda.txt", text)
        workspace.load_files(".", *flags, directory="new")
        assert workspace.list_texts("acme") == [text]


@pytest.mark.parametrize("has_source", [True, False])
def test_amend_flag_replaces_no_document_if_the_file_has_its_own(workspace, has_source):
    for client in ("acme", "globex"):
        workspace.write_file(f"{client}/nda.txt", f"Binds {client}.")
    if has_source:
        workspace.load_files(".", directory="acme", client="acme")
    else:
        workspace.write_document("./nda.txt", "Binds acme.", client="acme")
    workspace.load_files("globex", client="globex")
    for flags in (["--amend"], []):
        workspace.write_file("globex/nda.txt", f"Binds globex with {flags}.")
        workspace.load_files(".", *flags, directory="globex", client="globex")
        assert workspace.list_texts("acme") == ["Binds acme."]
        assert workspace.list_texts("globex") == [f"Binds globex with {flags}."]


def test_redirected_link_does_not_overwrite_the_document_of_its_old_target(workspace):
    link = workspace.directory / "current"
    for client, load in (("acme", workspace.load_files), ("globex", workspace.expect_refusal)):
        workspace.write_file(f"{client}/nda.txt", f"Binds {client}.")
        link.unlink(missing_ok=True)
        link.symlink_to(client)
        load(link, client=client)


def test_document_without_a_source_takes_that_of_an_unchanged_file(workspace):
    # Another release may have split the text differently.
    for index, text in enumerate(CONTRACT.split(" shall ", 1)):
        workspace.admin.put_passage(
            f"nda.txt#{index}", "shall " * index + text, {"document": "nda.txt", "client": "acme"}
        )
    for client in ("acme", "globex"):
        workspace.write_file(f"{client}/nda.txt", CONTRACT)
    for metadata in ({"client": "globex"}, {"matter": "9"}):
        assert "--amend" in workspace.expect_refusal("nda.txt", directory="globex", **metadata)
    workspace.load_files("nda.txt", directory="acme", client="acme")
    workspace.expect_refusal("nda.txt", directory="globex")
    workspace.write_file("acme/nda.txt", "Version 2.")
    workspace.load_files("nda.txt", directory="acme")
    assert workspace.list_texts("acme") == ["Version 2."]


@pytest.mark.parametrize(
    "text",
    ["Binds globex.", AMENDED_CONTRACT, "\n\n".join(make_clauses(5, "Acme"))],
    ids=["other", "template", "shorter"],
)
def test_document_without_a_source_needs_the_amend_flag_for_another_text(workspace, text):
    workspace.write_document("nda.txt", CONTRACT, client="acme")
    workspace.write_file("nda.txt", text)
    for metadata in ({}, {"client": "acme"}):
        assert "--amend" in workspace.expect_refusal("nda.txt", **metadata)
    workspace.load_files("nda.txt", "--amend")
    assert "\n\n".join(workspace.list_texts("acme")) == text


def test_link_to_a_file_does_not_relabel_its_target(workspace):
    workspace.write_file("acme/master.txt", "Master agreement.")
    (workspace.directory / "globex").mkdir()
    (workspace.directory / "globex/master.txt").symlink_to("../acme/master.txt")
    for client in ("acme", "globex") * 2:
        workspace.load_files(workspace.directory / client, client=client)
    assert workspace.list_texts("acme") == workspace.list_texts("globex") == ["Master agreement."]


@pytest.mark.parametrize(
    ("path", "file_name"),
    [
        ("[2024]", "[2024]/nda.txt"),
        ("[2024,nda.txt]", "[2024,nda.txt]/a.txt"),
        ("link/../nda.txt", "globex/nda.txt"),
    ],
)
def test_argument_changes_only_the_document_of_the_file_that_it_names(workspace, path, file_name):
    for name in ("nda.txt", "2024/nda.txt"):
        workspace.write_file(name, "Binds acme.")
    workspace.write_file(file_name, "Binds globex.")
    (workspace.directory / "globex/round-2").mkdir(parents=True)
    (workspace.directory / "link").symlink_to("globex/round-2")
    workspace.load_files("nda.txt", "2024", client="acme")
    workspace.load_files(path, client="globex")
    assert workspace.list_texts("acme") == ["Binds acme."] * 2
    assert workspace.list_texts("globex") == ["Binds globex."]


def test_file_follows_an_earlier_write_of_any_of_its_ids(workspace):
    workspace.write_file("lease.txt", CONTRACT)
    workspace.load_files("./lease.txt")
    # These lines fill one request of 2 MiB, in which the delete comes after many groups of documents.
    lines = [json.dumps({"id": name, "delete": True}).ljust(127) for name in [*range(16_383), "./lease.txt"]]
    workspace.write_file("changes.jsonl", "\n".join(lines))
    workspace.load_files("changes.jsonl", "lease.txt")
    assert workspace.admin.count_passages() == 6


def test_file_amends_its_document_from_any_directory(workspace):
    workspace.write_file("room/deal/merger.txt", "Version 0.")
    workspace.load_files("merger.txt", directory="room/deal", client="acme")
    (workspace.directory / "other").mkdir()
    for directory, path in ((".", "room"), ("room", "deal"), ("other", "../room/deal/merger.txt")):
        workspace.write_file("room/deal/merger.txt", f"From {directory}.")
        workspace.load_files(path, directory=directory)
        assert workspace.list_documents() == {"merger.txt": {"client": "acme"}}
        assert workspace.list_texts("acme") == [f"From {directory}."]


def test_files_keep_their_position_among_json_lines(workspace):
    workspace.write_document("room/1.txt", "Another contract.", client="acme")
    for name in ("room/1.txt", "room/2.txt"):
        workspace.write_file(name, CONTRACT)
    for name, document_id in (("before.jsonl", "room/1.txt"), ("after.jsonl", "room/2.txt")):
        workspace.write_file(name, json.dumps({"id": document_id, "delete": True}))
    workspace.load_files("before.jsonl", "room", "after.jsonl")
    assert workspace.list_documents() == {"room/1.txt": {}}


def test_named_pipe_is_read_once(workspace):
    workspace.write_file("room/1.txt", "A regular file.")
    os.mkfifo(workspace.directory / "room/2.txt")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(workspace.write_file, "room/2.txt", "A pipe.")
        workspace.load_files("room", "--sync", client="acme")
    assert workspace.list_texts("acme") == ["A regular file.", "A pipe."]
