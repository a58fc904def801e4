"""A file is edited and copied between two syncs."""

import pytest

pytestmark = pytest.mark.xdist_group("edit_beside_copy")

DRAFT = "The buyer takes the plant and its stock."
SIGNED = DRAFT + " The price is nine million dollars, which are due at the closing."
SYNC_ARGUMENTS = ("--manifest=list.csv", "--sync")


def sync_rows(workspace, *rows):
    """Each row has a client and a text, and its index as its ID."""
    for index, (_, text) in enumerate(rows):
        workspace.write_file(f"{index}.txt", text)
    lines = [f"{index}.txt,{index},{client}" for index, (client, _) in enumerate(rows)]
    workspace.write_file("list.csv", "\n".join(["path,id,client", *lines]))
    return workspace.load_files(*SYNC_ARGUMENTS, check=False)


def test_copy_of_another_client_takes_no_update(workspace):
    sync_rows(workspace, ("acme", DRAFT))
    workspace.create_key("read", client="acme")
    workspace.run_command("update", "--filter=document=0", "--set=matter=falcon")
    assert "sync once without" in sync_rows(workspace, ("acme", SIGNED), ("globex", DRAFT)).stderr
    assert workspace.list_texts("acme") == [DRAFT]
    assert sync_rows(workspace, ("acme", SIGNED)).returncode == 0
    assert sync_rows(workspace, ("acme", SIGNED), ("globex", DRAFT)).returncode == 0
    assert workspace.list_documents() == {
        "0": {"client": "acme", "matter": "falcon"},
        "1": {"client": "globex"},
    }
    assert workspace.list_texts("acme") == [SIGNED]


def test_edit_beside_a_copy_lifts_no_declared_wall(workspace):
    sync_rows(workspace, ("acme", DRAFT))
    secret = workspace.create_key("read", client="acme")
    for _ in range(2):
        assert sync_rows(workspace, ("", SIGNED), ("acme", DRAFT)).returncode == 1
        assert workspace.count_passages(secret) == 0


def test_ambiguous_edit_is_refused_until_the_file_is_loaded_by_itself(workspace):
    workspace.write_file("room/deal.txt", DRAFT)
    workspace.load_files("room", "--sync")
    workspace.run_command("update", "--filter=document=room/deal.txt", "--set=matter=falcon")
    workspace.write_file("room/deal.txt", SIGNED)
    workspace.write_file("room/old.txt", DRAFT)
    assert "load it by itself" in workspace.load_files("room", "--sync", check=False).stderr
    workspace.load_files("room/deal.txt")
    workspace.load_files("room", "--sync")
    assert workspace.list_documents() == {
        f"room/{name}.txt": {"matter": "falcon"} for name in ("deal", "old")
    }
    assert sorted(passage["text"] for passage in workspace.admin.list_passages()) == [DRAFT, SIGNED]


def test_copy_of_the_new_bytes_gets_the_later_wall(workspace):
    sync_rows(workspace, ("none", DRAFT))
    secret = workspace.create_key("read", client="acme")
    workspace.run_command("update", "--filter=document=0", "--set=client=acme")
    assert sync_rows(workspace, ("none", SIGNED), ("none", SIGNED)).returncode == 0
    assert workspace.list_texts("acme") == [SIGNED] * 2 and workspace.count_passages(secret) == 0


def test_copy_of_the_new_bytes_gets_the_later_wall_beside_a_backup(workspace):
    sync_rows(workspace, ("none", DRAFT))
    secret = workspace.create_key("read", client="acme")
    workspace.run_command("update", "--filter=document=0", "--set=client=acme")
    for _ in range(2):
        assert sync_rows(workspace, ("none", SIGNED), ("none", SIGNED), ("none", DRAFT)).returncode == 1
        assert SIGNED in workspace.list_texts("acme") and workspace.count_passages(secret) == 0


def test_renumbered_contract_keeps_its_redaction_and_its_update(workspace):
    def sync_buyers(buyers):
        for number, buyer in buyers.items():
            workspace.write_file(f"{number}.txt", f"{SIGNED} {buyer}")
        lines = [f"{number}.txt,{number},{number}" for number in buyers]
        workspace.write_file("list.csv", "\n".join(["path,id,exhibit", *lines]))
        return workspace.load_files(*SYNC_ARGUMENTS, check=False)

    def list_contracts():
        return {
            passage["id"]: (passage["text"].split()[-1], passage["metadata"].get("status"))
            for passage in workspace.admin.list_passages()
        }

    sync_buyers({1: "Roe"})
    workspace.run_command("update", "--filter=document=1", "--set=status=ended")
    workspace.admin.put_passage("1#0", f"{SIGNED} X", workspace.admin.get_passage("1#0")["metadata"])
    assert "sync once without" in sync_buyers({1: "Globex", 2: "Roe"}).stderr
    assert list_contracts() == {"1#0": ("X", "ended")}
    assert sync_buyers({2: "Roe"}).returncode == 0
    assert sync_buyers({1: "Globex", 2: "Roe"}).returncode == 0
    assert list_contracts() == {"1#0": ("Globex", None), "2#0": ("X", "ended")}
