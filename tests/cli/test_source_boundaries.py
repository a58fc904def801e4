"""A sync that covers only a part of a source neither takes a later wall from it nor empties a directory."""

import pytest

pytestmark = pytest.mark.xdist_group("source_boundaries")

SECRET_ID = "share/acme/deal.txt"
MANIFEST = ("--manifest=list.csv",)


def load_walled_file(workspace, *source):
    workspace.write_file(SECRET_ID, "Acme buys the plant.")
    for name in ("list.csv", "other.csv"):
        workspace.write_file(name, f"path\n{SECRET_ID}")
    workspace.load_files(*source, "--sync", client="none")
    workspace.run_command("update", f"--filter=document={SECRET_ID}", "--set=client=acme")
    return workspace.create_key("read", client="acme")


def rename_and_edit(workspace):
    (workspace.directory / SECRET_ID).unlink()
    workspace.write_file("share/acme/signed.txt", "Acme has bought the plant.")
    for name in ("list.csv", "other.csv"):
        workspace.write_file(name, "path\nshare/acme/signed.txt")


@pytest.mark.parametrize(
    ("source", "part"),
    [
        (("share",), ("share/acme",)),
        (("share", "--source=firm"), ("share/acme",)),
        (MANIFEST, ("share/acme",)),
        (("share",), MANIFEST),
    ],
    ids=str,
)
def test_sync_of_a_part_takes_no_later_wall_from_its_source(workspace, source, part):
    load_walled_file(workspace, *source)
    assert "belongs to another source" in workspace.expect_refusal(*part, "--sync", client="acme")
    rename_and_edit(workspace)
    assert f"the file of {SECRET_ID}" in workspace.expect_refusal(*source, "--sync", client="none")


@pytest.mark.parametrize(
    ("former_source", "source", "flags"),
    [
        (("share/acme",), ("share",), []),
        (("share",), ("share", "--source=firm"), []),
        (MANIFEST, ("--manifest=other.csv",), []),
        (("share",), MANIFEST, ["--amend"]),
    ],
    ids=str,
)
def test_source_takes_the_later_walls_of_one_that_it_replaces(workspace, former_source, source, flags):
    secret = load_walled_file(workspace, *former_source)
    workspace.load_files(*source, "--sync", *flags, client="none")
    assert workspace.count_passages(secret) == 0
    rename_and_edit(workspace)
    assert f"the file of {SECRET_ID}" in workspace.expect_refusal(*source, "--sync", client="none")


def sync_rows(workspace, export, paths, *flags):
    """paths has the ID of each file."""
    for document_id, path in paths.items():
        workspace.write_file(f"{export}/{path}", f"The lease {document_id}.")
    rows = [f"{path},{document_id}" for document_id, path in paths.items()]
    workspace.write_file(f"{export}/list.csv", "\n".join(["path,id", *rows]))
    return workspace.load_files(
        f"--manifest={export}/list.csv", "--source=dms", "--sync", *flags, check=False
    )


@pytest.mark.parametrize("first_path", ["mount/2024/b.txt", "other/b.txt"], ids=["stayed", "moved"])
def test_emptied_directory_of_a_manifest_with_ids_needs_a_confirmation(workspace, first_path):
    kept = {"1": "other/a.txt"}
    sync_rows(workspace, "monday", kept | {"2": first_path})
    assert sync_rows(workspace, "tuesday", kept | {"2": "mount/2024/b.txt"}).returncode == 0
    (workspace.directory / "wednesday/mount").mkdir(parents=True)
    assert "wednesday/mount exists but has no file" in sync_rows(workspace, "wednesday", kept).stderr
    assert sorted(workspace.list_documents()) == ["1", "2"]
    assert "1 documents unchanged, 1 deleted" in sync_rows(workspace, "wednesday", kept, "--confirm").stdout


def test_manifest_with_ids_loses_rows_and_directories_without_a_confirmation(workspace):
    kept = {"1": "other/a.txt"}
    sync_rows(workspace, "monday", kept | {"2": "other/b.txt", "3": "removed/c.txt", "4": "d.txt"})
    (workspace.directory / "tuesday/unrelated").mkdir(parents=True)
    result = sync_rows(workspace, "tuesday", kept)
    assert result.returncode == 0 and "1 documents unchanged, 3 deleted" in result.stdout
