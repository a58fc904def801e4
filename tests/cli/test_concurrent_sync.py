"""A sync beside other loads and backups, and after it was killed."""

import signal

import pytest
from support.proxied_load import run_proxied_load

pytestmark = pytest.mark.xdist_group("concurrent_sync")

ROOM_ARGUMENTS = ("room", "--metadata=access=open")


def sync_with_action(workspace, action, request_path, source=ROOM_ARGUMENTS, is_after=False):
    """Call action once, before or after the first request to request_path. If it returns False, kill the sync."""
    paths = []
    results = []

    def before_request(_, path):
        paths.append(path)
        if not results and request_path in (paths[:-1] if is_after else paths):
            results.append(action())
        return False not in results

    result = run_proxied_load(workspace, ["load", "--documents", *source, "--sync"], before_request)
    if not results:
        pytest.fail(f"the requests {paths} do not contain {request_path}")
    return result


def load_room(workspace, directory="room"):
    for name in ("a", "b"):
        workspace.write_file(f"{directory}/{name}.txt", f"Contract {name}.")
    workspace.load_files(directory, access="open")
    return workspace.directory / directory


def hide_document(workspace, document_id):
    workspace.run_command("update", f"--filter=document={document_id}", "--set=access=restricted")


def test_sync_keeps_a_document_that_another_source_has_taken_meanwhile(workspace):
    for name in ("a", "b"):
        workspace.write_file(f"{name}.txt", f"Contract {name}.")
    workspace.write_file("active.csv", "path\na.txt\nb.txt")
    workspace.load_files("--manifest=active.csv")
    workspace.write_file("active.csv", "path\na.txt")
    workspace.write_file("closed.csv", "path\nb.txt")
    result = sync_with_action(
        workspace,
        lambda: workspace.load_files("--manifest=closed.csv", "--sync"),
        "/v1/update",
        ["--manifest=active.csv"],
    )
    assert result.returncode == 0 and sorted(workspace.list_documents()) == ["a.txt", "b.txt"]
    assert "1 documents unchanged" in workspace.load_files("--manifest=closed.csv", "--sync").stdout


def test_repeated_attempt_keeps_the_files_that_were_loaded_meanwhile(workspace):
    (load_room(workspace) / "b.txt").unlink()

    def load_new_files():
        workspace.write_file("room/b.txt", "The second draft.")
        workspace.write_file("room/c.txt", "Contract c.")
        workspace.load_files("room", "--sync", access="open")

    result = sync_with_action(workspace, load_new_files, "/v1/update")
    assert result.returncode == 0 and "starts again" in result.stderr
    assert sorted(workspace.list_documents()) == ["room/a.txt", "room/b.txt", "room/c.txt"]


def test_sync_keeps_a_file_that_is_loaded_before_its_listing(workspace):
    load_room(workspace)

    def load_new_file():
        workspace.write_file("room/c.txt", "Contract c.")
        workspace.load_files("room", access="open")

    sync_with_action(workspace, load_new_file, "/v1/files/list")
    assert "room/c.txt" in workspace.list_documents()


@pytest.mark.parametrize("kind", ["repository", "export"])
def test_backup_between_the_mark_and_the_delete_revives_no_old_id(workspace, kind):
    directory = load_room(workspace, kind)
    secret = workspace.create_key("read", access="restricted")
    (directory / "b.txt").rename(directory / "c.txt")
    repository = ("--repository", workspace.directory / "backups")
    result = sync_with_action(
        workspace,
        lambda: workspace.run_command("backup", *(repository if kind == "repository" else ["backup"])),
        "/v1/update",
        [kind, "--metadata=access=open"],
        is_after=True,
    )
    assert result.returncode == 0
    hide_document(workspace, f"{kind}/c.txt")
    arguments = (
        ["restore", *repository, "--only-missing"]
        if kind == "repository"
        else ["load", *workspace.directory.glob("backup/passages-*")]
    )
    result = workspace.run_command(*arguments, check=False)
    assert workspace.count_passages(secret) == 1
    assert result.returncode == 1 and "--allow-wall-removal" in result.stderr
    workspace.run_command(*arguments, "--allow-wall-removal")
    assert f"{kind}/b.txt" in workspace.list_documents()


def test_file_that_returns_after_the_mark_keeps_its_document(workspace):
    directory = load_room(workspace)
    (directory / "b.txt").unlink()
    result = sync_with_action(workspace, lambda: False, "/v1/update", is_after=True)
    assert result.returncode == -signal.SIGKILL
    workspace.write_file("room/b.txt", "Contract b.")
    # The first sync removes the mark.
    assert "1 documents unchanged, 0 deleted" in workspace.load_files(*ROOM_ARGUMENTS, "--sync").stdout
    assert "2 documents unchanged, 0 deleted" in workspace.load_files(*ROOM_ARGUMENTS, "--sync").stdout
    (directory / "b.txt").unlink()
    assert "1 documents unchanged, 1 deleted" in workspace.load_files(*ROOM_ARGUMENTS, "--sync").stdout


@pytest.mark.parametrize("is_wall_earlier", [True, False], ids=["earlier_wall", "concurrent_wall"])
def test_next_sync_completes_the_move_of_a_killed_one(workspace, is_wall_earlier):
    directory = load_room(workspace)
    secret = workspace.create_key("read", access="restricted")
    if is_wall_earlier:
        hide_document(workspace, "room/b.txt")
    (directory / "b.txt").rename(directory / "c.txt")

    def hide_and_kill():
        hide_document(workspace, "room/b.txt")
        return False

    sync_with_action(workspace, hide_and_kill, "/v1/update")
    result = workspace.load_files(*ROOM_ARGUMENTS, "--sync", check=False)
    assert workspace.count_passages(secret) == 1 and result.returncode == 0


def test_sync_deletes_a_document_at_the_metadata_limit(workspace):
    directory = load_room(workspace)
    for byte_count in range(15_500, 16_384, 10):
        update = {"filter": {"document": "room/b.txt"}, "set": {"notes": ["x" * 100] * (byte_count // 103)}}
        update["set"]["notes"].append("x" * (byte_count % 103))
        if workspace.admin.send_request("POST", "/v1/update", update).status != 200:
            break
    (directory / "b.txt").unlink()
    workspace.load_files(*ROOM_ARGUMENTS, "--sync")
    assert list(workspace.list_documents()) == ["room/a.txt"]
