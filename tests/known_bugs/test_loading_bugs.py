"""Loads that store a contract outside its wall, or with another contract's updates."""

import pytest
from support.proxied_load import run_proxied_load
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 946: a replacement looks like an edit")
def test_other_contract_under_the_same_name_gets_no_update(workspace):
    workspace.write_file("room/deal.txt", SECRET)
    workspace.load_files("room", "--sync")
    workspace.run_command("update", "--filter=document=room/deal.txt", "--set=status=signed")
    workspace.write_file("room/deal.txt", "Globex leases an office.")
    workspace.load_files("room", "--sync", check=False)
    assert "Globex" not in workspace.run_command("list", "--filter=status=signed").stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 947: a move stores its document twice")
def test_update_during_a_move_hides_both_ids(workspace):
    workspace.write_file("room/draft.txt", SECRET)
    workspace.load_files("room", "--sync", client="none")
    secret = workspace.create_key("read", client="acme")
    (workspace.directory / "room/draft.txt").rename(workspace.directory / "room/signed.txt")
    arguments = ["load", "--documents", "room", "--sync", "--metadata=client=none"]
    run_proxied_load(workspace, arguments, lambda _, path: path != "/v1/update")
    workspace.run_command("update", "--filter=document=room/draft.txt", "--set=client=acme")
    assert workspace.count_passages(secret) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 948: a delete is remembered by its ID")
def test_renamed_file_of_a_deleted_document_stays_behind_its_wall(workspace, walled_secret):
    workspace.run_command("delete", "--filter=document=share/acme/deal.txt")
    (workspace.directory / "share/acme/deal.txt").rename(workspace.directory / "share/acme/signed.txt")
    workspace.load_files("share", "--sync", client="none", check=False)
    assert workspace.count_passages(walled_secret) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 514: a copy gets no declared wall")
def test_renamed_file_of_a_subdirectory_load_stays_behind_its_wall(workspace, walled_secret):
    workspace.write_file("share/plant/terms.txt", "Acme sells a mill.")
    workspace.load_files("share/plant", client="acme")
    (workspace.directory / "share/plant/terms.txt").rename(workspace.directory / "share/plant/signed.txt")
    workspace.load_files("share", "--sync", client="none", check=False)
    assert workspace.count_passages(walled_secret) == 0
