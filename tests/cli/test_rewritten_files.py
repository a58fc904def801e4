"""A file that has lost most of its document's text may be another contract."""

import pytest

pytestmark = pytest.mark.xdist_group("rewritten_files")

DEAL = "The buyer takes the plant and its stock for nine million dollars."
REWRITTEN_DEAL = "Acme acquires a factory, including all inventory."
NOTICE = "Each notice must be given in writing and sent to the registered office."
TEMPLATE = "Insert the parties and the price here."


def sync_room(workspace, check=True):
    return workspace.load_files("room", "--sync", access="open", check=check)


@pytest.fixture
def walled_secret(workspace):
    workspace.write_file("room/deal.txt", DEAL)
    workspace.write_file("room/notice.txt", NOTICE)
    sync_room(workspace)
    workspace.run_command("update", "--filter=document=room/deal.txt", "--set=access=restricted")
    return workspace.create_key("read", access="restricted")


@pytest.mark.parametrize("name", ["room/signed.txt", "room/notice.txt"])
@pytest.mark.parametrize("is_renamed", [True, False], ids=["renamed", "in_place"])
def test_sync_stops_if_a_rewritten_file_may_have_been_renamed(workspace, walled_secret, name, is_renamed):
    workspace.write_file(name, REWRITTEN_DEAL if is_renamed else TEMPLATE)
    workspace.write_file("room/deal.txt", TEMPLATE if is_renamed else REWRITTEN_DEAL)
    assert f"may now be {name}" in workspace.expect_refusal("room", "--sync", access="open")
    workspace.load_files(name if is_renamed else "room/deal.txt", access="restricted")
    if is_renamed:
        workspace.run_command("delete", "--filter=document=room/deal.txt")
    sync_room(workspace)
    visible = workspace.run_command("list", api_key=walled_secret).stdout
    assert TEMPLATE in visible and REWRITTEN_DEAL not in visible


def test_sync_accepts_a_rewritten_file_beside_edits_moves_and_its_copy(workspace, walled_secret):
    workspace.write_file("room/template.txt", TEMPLATE)
    sync_room(workspace)
    (workspace.directory / "room/template.txt").rename(workspace.directory / "room/form.txt")
    workspace.write_file("room/notice.txt", f"{NOTICE} No fax.")
    for name in ("deal", "copy"):
        workspace.write_file(f"room/{name}.txt", REWRITTEN_DEAL)
    sync_room(workspace)
    assert len(workspace.list_documents()) == 4 and workspace.count_passages(walled_secret) == 2


def test_copy_of_a_rewritten_file_waits_beside_a_backup(workspace, walled_secret):
    workspace.write_file("room/backup.txt", DEAL)
    for name in ("deal", "copy"):
        workspace.write_file(f"room/{name}.txt", REWRITTEN_DEAL)
    for _ in range(2):
        assert sync_room(workspace, check=False).returncode == 1
        assert workspace.count_passages(walled_secret) == 1
    workspace.load_files("room/deal.txt", access="restricted")
    sync_room(workspace)
    assert len(workspace.list_documents()) == 4 and workspace.count_passages(walled_secret) == 1


@pytest.mark.parametrize("is_same_contract", [True, False])
def test_contract_of_another_client_gets_no_update(workspace, is_same_contract):
    def sync_row(client, text):
        workspace.write_file("deal.txt", text)
        workspace.write_file("list.csv", f"path,client\ndeal.txt,{client}")
        return workspace.load_files("--manifest=list.csv", "--sync", check=False)

    sync_row("acme", DEAL)
    workspace.run_command("update", "--filter=document=deal.txt", "--set=status=signed")
    assert sync_row("Acme", f"{DEAL} Signed.").returncode == 0
    assert "whose updates it would get" in sync_row("globex", NOTICE).stderr
    assert workspace.list_documents() == {"deal.txt": {"client": "Acme", "status": "signed"}}
    if is_same_contract:
        workspace.load_files("--manifest=list.csv", "deal.txt")
    else:
        workspace.run_command("delete", "--filter=document=deal.txt")
    assert sync_row("globex", NOTICE).returncode == 0
    assert ("status" in workspace.list_documents()["deal.txt"]) == is_same_contract
