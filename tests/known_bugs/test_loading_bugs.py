"""Loads that store a contract outside its wall, or delete without a confirmation."""

from email.message import EmailMessage

import pytest
from support.workspace import Workspace

pytestmark = pytest.mark.xdist_group("loading_bugs")

SECRET = "Acme buys the plant.\n"


@pytest.fixture(scope="module")
def admin_secret(shared_cluster):
    return shared_cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()


@pytest.fixture
def workspace(shared_cluster, admin_secret, tmp_path):
    workspace = Workspace(shared_cluster, admin_secret, tmp_path)
    workspace.reset_cluster()
    return workspace


@pytest.fixture
def walled_secret(workspace):
    """Sync share/acme/deal.txt, and hide it from the returned key by an update."""
    workspace.write_file("share/acme/deal.txt", SECRET)
    workspace.load_files("share", "--sync", client="none")
    workspace.run_command("update", "--filter=document=share/acme/deal.txt", "--set=client=acme")
    return workspace.create_key("read", client="acme")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 933: attachments escape the check for copies"
)
def test_attached_copy_gets_the_later_wall(workspace, walled_secret):
    """An attachment records the digest of its e-mail (make_record), and list_related_documents looks up only
    the digests of whole files."""
    mail = EmailMessage()
    mail.set_content("See the file.")
    mail.add_attachment(SECRET, filename="deal.txt")
    workspace.write_file("share/mail.eml", mail.as_string())
    workspace.load_files("share", "--sync", client="none", check=False)
    assert "Acme buys" not in workspace.run_command("list", api_key=walled_secret).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 934: a subdirectory declares a later wall")
def test_later_wall_follows_its_file_after_a_sync_of_a_subdirectory(workspace, walled_secret):
    """The directory of a sync is a whole source (input_files.cpp), so its metadata counts as declared, and the
    document leaves the source of the parent directory."""
    workspace.load_files("share/acme", "--sync", client="acme")
    (workspace.directory / "share/acme/deal.txt").rename(workspace.directory / "share/acme/signed.txt")
    workspace.load_files("share", "--sync", client="none", check=False)
    assert workspace.count_passages(walled_secret) == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 935: declared IDs escape the directory guard"
)
def test_emptied_directory_of_a_manifest_with_ids_needs_a_confirmation(workspace):
    """A document with a declared ID records only a digest of its path, so inspect_unowned_files cannot find
    its directory."""
    for name in ("mount", "other"):
        workspace.write_file(f"{name}/lease.txt", f"The lease of {name}.")
    workspace.write_file("list.csv", "path,id\nother/lease.txt,1\nmount/lease.txt,2")
    workspace.load_files("--manifest=list.csv", "--sync")
    (workspace.directory / "mount/lease.txt").unlink()
    workspace.write_file("list.csv", "path,id\nother/lease.txt,1")
    workspace.load_files("--manifest=list.csv", "--sync", check=False)
    assert sorted(workspace.list_documents()) == ["1", "2"]
