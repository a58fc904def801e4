"""A sync loads an edited file behind its later wall, and no backup revives a document outside one."""

import concurrent.futures
import json
import signal
import time

import pytest
from support.client import Client
from support.documents import make_clauses
from support.proxied_load import run_proxied_load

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


def test_moved_file_takes_the_name_of_a_walled_one_without_its_wall(workspace, walled_secret):
    (workspace.directory / SECRET_ID).rename(workspace.directory / "room/renamed.txt")
    (workspace.directory / "room/public.txt").rename(workspace.directory / SECRET_ID)
    workspace.load_files("room", "--sync", access="open", client="acme")
    assert workspace.list_documents() == {
        "room/renamed.txt": {"access": "restricted", "client": "acme"},
        SECRET_ID: {"access": "open", "client": "acme"},
    }


def export_lines(workspace, *omitted_fields):
    """Write all passages to export.jsonl. Omitted fields give the export of an earlier release."""
    passages = [
        {
            "id": passage["id"],
            "text": passage["text"],
            "metadata": {
                name: value for name, value in passage["metadata"].items() if name not in omitted_fields
            },
        }
        for passage in workspace.admin.list_passages()
    ]
    workspace.write_file("export.jsonl", "\n".join(map(json.dumps, passages)))
    return passages


def assert_export_is_refused(workspace):
    stored_passages = list(workspace.admin.list_passages())
    result = workspace.run_command("load", "export.jsonl", check=False)
    assert list(workspace.admin.list_passages()) == stored_passages
    assert result.returncode == 1 and "another version of its file" in result.stderr


OMITTED_FIELDS = {
    "0.3.0": [],
    "0.2.0": ["document_digest", "document_load"],
    "0.1.2": ["document_digest", "document_load", "document_source"],
}


def test_export_does_not_store_a_renumbered_file_under_its_old_id(workspace):
    workspace.write_file("index/1.txt", "The terms of the merger.")
    workspace.load_files("index", access="open")
    secret = workspace.create_key("read", access="restricted")
    workspace.run_command("backup", "backup")
    (workspace.directory / "index/1.txt").rename(workspace.directory / "index/2.txt")
    workspace.write_file("index/1.txt", "The opening hours.")
    workspace.load_files("index", "--sync", access="open")
    workspace.run_command("update", "--filter=document=index/2.txt", "--set=access=restricted")
    arguments = ["load", *workspace.directory.glob("backup/passages-*")]
    result = workspace.run_command(*arguments, check=False)
    assert "merger" not in workspace.run_command("list", api_key=secret).stdout
    assert result.returncode == 1 and "--allow-wall-removal" in result.stderr
    workspace.run_command(*arguments, "--allow-wall-removal")
    assert read_text(workspace, "index/1.txt") == "The terms of the merger."


@pytest.mark.parametrize(
    ("release", "is_replaced"),
    [("0.3.0", True), ("0.2.0", True), ("0.1.2", True), ("0.2.0", False), ("0.1.2", False)],
)
def test_export_of_a_release_adds_no_passage_of_a_renamed_file(workspace, release, is_replaced):
    directory = f"{release}-{is_replaced}"
    workspace.write_file(f"{directory}/1.txt", "\n\n".join(make_clauses(6, "Acme")))
    workspace.load_files(directory, access="open")
    workspace.create_key("read", access="restricted")
    export_lines(workspace, *OMITTED_FIELDS[release])
    (workspace.directory / directory / "1.txt").rename(workspace.directory / directory / "2.txt")
    if is_replaced:  # The first passage stays equal.
        workspace.write_file(f"{directory}/1.txt", make_clauses(6, "Acme")[0])
    workspace.load_files(directory, "--sync", access="open")
    assert_export_is_refused(workspace)


@pytest.mark.parametrize(
    "release",
    [
        "0.3.0",
        pytest.param(
            "0.1.2",
            marks=pytest.mark.xfail(
                strict=True, reason="the line looks like a new passage", raises=AssertionError
            ),
        ),
    ],
)
def test_export_of_another_cluster_adds_no_document_of_a_file(workspace, walled_secret, release):
    """A restored cluster does not remember what a sync has deleted before its backup."""
    metadata = export_lines(workspace, *OMITTED_FIELDS[release])[0]["metadata"] | {
        "document": f"room/{release}.txt"
    }
    line = {"id": f"room/{release}.txt#0", "text": "The terms of the merger.", "metadata": metadata}
    workspace.write_file("export.jsonl", json.dumps(line))
    assert_export_is_refused(workspace)


def test_export_changes_no_text_of_a_file_without_a_digest(workspace):
    workspace.write_file("undigested.txt", "The terms of the merger.")
    workspace.load_files("undigested.txt", access="open")
    workspace.create_key("read", access="restricted")
    workspace.run_command("update", "--filter=document=undigested.txt", "--remove=document_digest")
    export_lines(workspace)
    workspace.run_command("load", "export.jsonl")
    workspace.run_command("delete", "--filter=document=undigested.txt")
    workspace.run_command("load", "export.jsonl")
    workspace.write_document("undigested.txt", "The opening hours.")
    assert_export_is_refused(workspace)


def test_lines_of_the_stored_version_and_of_no_file_load_beside_a_wall(workspace, walled_secret):
    passages = export_lines(workspace)
    passages.append({"id": "filing#0", "text": "A filing.", "metadata": {"document_source": "edgar"}})
    for text in ("The first correction.", "The second correction."):
        lines = [json.dumps(passage | {"text": text}) for passage in passages]
        workspace.write_file("corrected.jsonl", "\n".join(lines))
        workspace.run_command("load", "corrected.jsonl")
        assert [passage["text"] for passage in workspace.admin.list_passages()] == [text] * 3


@pytest.mark.parametrize("client", ["abc", "globex"], ids=["new_metadata_first", "old_metadata_first"])
def test_sync_rewrites_a_document_that_an_export_has_mixed(workspace, client):
    workspace.write_file("mixed/lease.txt", "The draft of Acme.")
    workspace.load_files("mixed", client="acme")
    export_lines(workspace)
    workspace.write_file("mixed/lease.txt", "\n\n".join(make_clauses(6, "Globex")))
    workspace.load_files("mixed", client=client)
    workspace.run_command("load", "export.jsonl")
    workspace.load_files("mixed", "--sync", client=client)
    assert "Acme" not in read_text(workspace, "mixed/lease.txt")
    assert "1 documents unchanged" in workspace.load_files("mixed", "--sync", client=client).stdout


def test_line_without_a_document_field_loads_after_a_delete(workspace, walled_secret):
    for state in ("draft", "final"):
        line = {"id": "memo#0", "text": "A memo.", "metadata": {"state": state}}
        workspace.write_file("memo.jsonl", json.dumps(line))
        workspace.run_command("load", "memo.jsonl")
        workspace.admin.load_passages([{"id": "memo#0", "delete": True}])


def test_export_without_files_undoes_a_delete_beside_a_wall(workspace, walled_secret):
    workspace.write_document("notice", "The lease ends.", access="open")
    passages = export_lines(workspace)
    (notice,) = [passage for passage in passages if passage["id"] == "notice#0"]
    workspace.write_file("export.jsonl", json.dumps(notice))
    workspace.run_command("delete", "--filter=document=notice")
    workspace.run_command("load", "export.jsonl")
    workspace.run_command("update", "--filter=document=notice", "--set=access=restricted")
    workspace.run_command("delete", "--filter=document=notice")
    assert_export_is_refused(workspace)
    workspace.run_command("load", "export.jsonl", "--allow-wall-removal")
    assert read_text(workspace, "notice") == "The lease ends."


def run_proxied_sync(workspace, before_request, source=("room", "--metadata=access=open")):
    return run_proxied_load(workspace, ["load", "--documents", *source, "--sync"], before_request)


def update_secret(workspace, **fields):
    """Return whether the old ID has still existed."""
    update = {"filter": {"document": SECRET_ID}, "set": fields}
    return workspace.admin.send_request("POST", "/v1/update", update).expect_json()["updated_count"] != 0


def prepare_move(workspace, **updated_fields):
    """Store only SECRET_ID, and rename its file. The earlier documents get a sync's mark, so their walls end with them."""
    if workspace.admin.count_passages():
        mark = {"filter": {"document": {"exists": True}}, "set": {"document_load": ["source", "deleting-0"]}}
        workspace.admin.send_request("POST", "/v1/update", mark | {"confirm": True}).expect_json()
    workspace.admin.load_passages(
        [{"id": each["id"], "delete": True} for each in workspace.admin.list_passages()]
    )
    (workspace.directory / "room/renamed.txt").unlink(missing_ok=True)
    workspace.write_file(SECRET_ID, "The terms of the merger.")
    workspace.load_files("room", access="open")
    if updated_fields:
        update_secret(workspace, **updated_fields)
    (workspace.directory / SECRET_ID).rename(workspace.directory / "room/renamed.txt")


def sync_with_update(workspace, update_index, kill_index=None):
    """Hide SECRET_ID before one request, and kill the sync before another. Return the result and the paths."""
    paths = []

    def before_request(index, path):
        paths.append(path)
        if index == update_index:
            assert update_secret(workspace, access="restricted")
        return index != kill_index

    return run_proxied_sync(workspace, before_request), paths


@pytest.mark.parametrize("earlier_fields", [{}, {"access": "internal"}], ids=["open", "later_wall"])
def test_sync_moves_a_wall_that_the_old_id_gets_meanwhile(workspace, earlier_fields):
    prepare_move(workspace, **earlier_fields)
    secret = workspace.create_key("read", access="restricted")
    _, paths = sync_with_update(workspace, None)
    assert "/v1/update" in paths and paths[-1] == "/v1/documents"
    for update_index in range(len(paths)):
        prepare_move(workspace, **earlier_fields)
        result, _ = sync_with_update(workspace, update_index)
        assert result.returncode == 0, (update_index, result.stderr)
        assert workspace.list_documents() == {"room/renamed.txt": {"access": "restricted"}}
        assert workspace.count_passages(secret) == 0
    assert "1 documents unchanged" in workspace.load_files("room", "--sync", access="open").stdout


def test_interrupted_sync_loses_no_wall_that_the_old_id_gets_meanwhile(workspace):
    prepare_move(workspace)
    workspace.create_key("read", access="restricted")
    delete_index = len(sync_with_update(workspace, None)[1]) - 1
    prepare_move(workspace)
    request_count = len(sync_with_update(workspace, delete_index)[1])
    for kill_index in range(delete_index, request_count):
        prepare_move(workspace)
        assert sync_with_update(workspace, delete_index, kill_index)[0].returncode == -signal.SIGKILL
        workspace.load_files("room", "--sync", access="open")
        assert workspace.list_documents() == {"room/renamed.txt": {"access": "restricted"}}


@pytest.mark.parametrize("change", ["edit", "wall_on_id"])
def test_sync_keeps_a_document_whose_new_wall_cannot_move(workspace, change):
    prepare_move(workspace)
    workspace.create_key("read", access="restricted")
    if change == "edit":
        workspace.write_file("room/renamed.txt", "The final terms of the merger.")

    def before_request(_, path):
        if path == "/v1/update" and change == "edit":
            update_secret(workspace, access="restricted")
        elif path == "/v1/update":
            workspace.create_key("read", document=SECRET_ID)

    result = run_proxied_sync(workspace, before_request)
    assert result.returncode == 1 and f"the file of {SECRET_ID}" in result.stderr
    assert SECRET_ID in workspace.list_documents()


def test_sync_ends_although_the_old_id_keeps_changing(workspace):
    prepare_move(workspace)
    result = run_proxied_sync(
        workspace, lambda index, path: path != "/v1/update" or update_secret(workspace, review=index)
    )
    assert result.returncode == 1 and result.stderr.count("metadata_hash is outdated") == 3
    assert sorted(workspace.list_documents()) == ["room/renamed.txt", SECRET_ID]


def test_declared_id_gets_another_file_after_an_interrupted_delete(workspace):
    for name in ("a", "b", "c"):
        workspace.write_file(f"{name}.txt", f"Contract {name}.")
    workspace.write_file("list.csv", "path,id\na.txt,A\nb.txt,B")
    workspace.load_files("--manifest=list.csv")
    workspace.write_file("list.csv", "path,id\na.txt,A")
    result = run_proxied_sync(workspace, lambda _, path: path != "/v1/documents", ["--manifest=list.csv"])
    assert result.returncode == -signal.SIGKILL
    workspace.write_file("list.csv", "path,id\na.txt,A\nc.txt,B")
    workspace.load_files("--manifest=list.csv", "--sync")
    assert read_text(workspace, "B") == "Contract c."


def test_delete_line_tests_the_listed_metadata_hash(workspace):
    workspace.write_document("lease", "Rent is due monthly.", document_load="leases")
    request = {"load": "leases", "later_walls": "check"}
    (file,) = workspace.admin.send_request("POST", "/v1/files/list", request).expect_json()["files"]
    hashes = [7, "", file["metadata_hash"], "of an absent document"]
    lines = [{"id": "lease", "delete": True, "metadata_hash": each} for each in hashes]
    reply = workspace.admin.send_request("POST", "/v1/documents", lines).expect_json()
    assert [(error["line"], error["status"]) for error in reply["errors"]] == [(1, 400), (2, 409)]
    assert workspace.list_documents() == {}


def test_concurrent_update_and_conditional_delete_do_not_both_succeed(workspace):
    request = {"load": "secrets", "later_walls": "check"}
    updater = Client(
        workspace.cluster.urls[-1], headers={"Authorization": f"Bearer {workspace.admin_secret}"}
    )
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for index in range(60):
            workspace.write_document(SECRET_ID, "The terms.", document_load="secrets", access="open")
            (file,) = workspace.admin.send_request("POST", "/v1/files/list", request).expect_json()["files"]
            update = {"filter": {"document": SECRET_ID}, "set": {"access": "restricted"}, "confirm": True}
            task = executor.submit(updater.send_request, "POST", "/v1/update", update)
            time.sleep(index % 6 / 2000)
            line = {"id": SECRET_ID, "delete": True, "metadata_hash": file["metadata_hash"]}
            workspace.admin.send_request("POST", "/v1/documents", [line])
            assert task.result().expect_json()["updated_count"] == workspace.admin.count_passages()


def test_sync_does_not_reload_a_deleted_file_outside_its_later_wall(workspace, walled_secret):
    workspace.run_command("delete", f"--filter=document={SECRET_ID}")
    assert "--allow-wall-removal" in workspace.expect_refusal("room", "--sync", access="open", client="acme")
    workspace.load_files("room", "--sync", "--allow-wall-removal", access="open", client="acme")
    assert workspace.count_passages(walled_secret) == 2
