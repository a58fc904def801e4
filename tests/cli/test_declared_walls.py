"""A load declares the wall fields of each file, and lifts no wall unless it is told to."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.documents import make_clauses

pytestmark = pytest.mark.xdist_group("declared_walls")

CONTRACT = "\n\n".join(make_clauses(6, "Acme"))


@pytest.fixture
def walled_secret(workspace):
    """Store room/merger.txt, and hide it from the returned write key by a later update."""
    workspace.write_file("room/merger.txt", CONTRACT)
    workspace.load_files("room", access="open")
    workspace.run_command("update", "--filter", "document=room/merger.txt", "--set", "access=restricted")
    return workspace.create_key("write", access="restricted")


@pytest.mark.parametrize(
    "text", [CONTRACT, CONTRACT + " Draft 17.", "Unrelated."], ids=["copy", "draft", "new"]
)
@pytest.mark.parametrize("flags", [[], ["--amend", "--allow-wall-removal"]], ids=["plain", "flags"])
def test_new_file_names_each_wall_field_whatever_its_text_is(workspace, walled_secret, text, flags):
    workspace.write_file("new.txt", text)
    assert "--metadata access=" in workspace.expect_refusal("new.txt", *flags, office="paris")
    workspace.load_files("new.txt", *flags, access="restricted")
    assert workspace.count_passages(walled_secret) == 0


def test_amendment_names_each_wall_field_too(workspace, walled_secret):
    workspace.write_file("room/notes.txt", "Notes.")
    workspace.load_files("room/notes.txt", access="open")
    # The renumbered or overwritten file would otherwise keep the value of the former one.
    workspace.write_file("room/notes.txt", CONTRACT)
    assert "lacks access" in workspace.expect_refusal("room")
    assert "lacks access" in workspace.expect_refusal("room/notes.txt", api_key=walled_secret)


def test_null_is_a_value_and_fields_of_an_allow_count(workspace):
    workspace.write_document("first", "A contract.", office="paris", client="acme")
    workspace.create_key("read", allow={"office": "paris"}, client="acme")
    workspace.write_file("nda.txt", "Binds nobody.")
    assert "lacks office" in workspace.expect_refusal("nda.txt", client="null")
    workspace.load_files("nda.txt", client="null", office='"null"')
    metadata = workspace.list_documents()["nda.txt"]
    assert metadata.get("client") is None and metadata["office"] == "null"


def test_revoked_key_requires_no_field(workspace, walled_secret):
    workspace.reset_cluster()
    workspace.write_file("new.txt", CONTRACT)
    workspace.load_files("new.txt")


def test_second_version_is_accepted_without_walls(workspace):
    workspace.write_file("supply-v1.txt", CONTRACT)
    workspace.write_file("supply-v2.txt", CONTRACT + "\n\n7. Audit. The buyer may audit the supplier.")
    workspace.load_files("supply-v1.txt", client="acme")
    workspace.run_command("update", "--filter", "document=supply-v1.txt", "--set", "review=clear")
    workspace.load_files("supply-v2.txt", client="acme")
    assert workspace.list_documents()["supply-v2.txt"] == {"client": "acme"}


@pytest.mark.parametrize(("directory", "path"), [(".", "room"), ("room", "merger.txt")])
@pytest.mark.parametrize("access", ["open", "null"])
def test_reload_lifts_a_later_wall_only_with_the_flag(workspace, walled_secret, directory, path, access):
    message = workspace.expect_refusal(path, directory=directory, access=access)
    assert '"access"' in message and "--allow-wall-removal" in message
    message = workspace.expect_refusal(
        path, "--allow-wall-removal", directory=directory, access=access, api_key=walled_secret
    )
    assert "the API key may not" in message
    workspace.load_files(path, "--allow-wall-removal", directory=directory, access=access)
    assert workspace.count_passages(walled_secret) == 6


def test_sync_by_a_walled_key_deletes_no_hidden_document(workspace, walled_secret):
    (workspace.directory / "room/merger.txt").unlink()
    workspace.write_file("room/notes.txt", "Notes.")
    result = workspace.load_files(
        "room", "--sync", "--allow-wall-removal", access="open", api_key=walled_secret
    )
    assert "0 deleted" in result.stdout and "merger" not in result.stdout + result.stderr
    assert "room/merger.txt" in workspace.list_documents()


def test_json_lines_of_documents_lift_no_later_wall(workspace, walled_secret):
    line = {"id": "room/merger.txt", "text": CONTRACT, "metadata": {"access": "open"}}
    workspace.write_file("documents.jsonl", json.dumps(line))
    assert "--allow-wall-removal" in workspace.expect_refusal("documents.jsonl")


@pytest.mark.parametrize("amended_text", [CONTRACT, "Shortened."], ids=["same", "shortened"])
def test_files_of_a_backup_lift_a_later_wall_only_with_the_flag(workspace, amended_text):
    # The cluster remembers the metadata with which other tests have deleted an ID.
    lease_id = f"lease-{len(amended_text)}.txt"
    workspace.write_file("merger.txt", CONTRACT)
    workspace.write_file(lease_id, "Rent is due monthly.")
    workspace.load_files("merger.txt", lease_id, matter="general")
    workspace.run_command("backup", "backup")
    workspace.write_file("merger.txt", amended_text)
    workspace.load_files("merger.txt", matter="restricted")
    secret = workspace.create_key("read", matter="restricted")
    workspace.run_command("delete", "--filter", f"document={lease_id}")
    arguments = ["load", "--date-order", "keep", *workspace.directory.glob("backup/passages-*")]
    result = workspace.run_command(*arguments, check=False)
    assert result.returncode == 1 and "--allow-wall-removal" in result.stderr
    assert workspace.count_passages(secret) == 1
    workspace.run_command(*arguments, "--allow-wall-removal")
    assert workspace.count_passages(secret) == 7


@pytest.mark.parametrize("flags", [["--documents"], []], ids=["documents", "passages"])
def test_load_ends_while_walled_keys_are_created(workspace, flags):
    text = "\n\n".join(make_clauses(30 if flags else 1))
    for matter in ("first", "second"):
        lines = [{"id": index, "text": text, "metadata": {"matter": matter}} for index in range(100)]
        workspace.write_file(f"{matter}.jsonl", "\n".join(map(json.dumps, lines)))
    workspace.run_command("load", *flags, "first.jsonl")
    has_key, has_ended = threading.Event(), threading.Event()

    def create_keys(prefix):
        for index in range(10**6):
            workspace.create_key("read", matter=f"{prefix}-{index}")
            has_key.set()
            if has_ended.is_set():
                return

    with ThreadPoolExecutor() as executor:
        creators = [executor.submit(create_keys, prefix) for prefix in "ab"]
        try:
            assert has_key.wait(60)
            workspace.run_command("load", *flags, "second.jsonl")
        finally:
            has_ended.set()
    for creator in creators:
        creator.result()
    assert workspace.admin.count_passages({"matter": "first"}) == 0


def test_file_names_each_required_field(start_cluster, tmp_path):
    cluster = start_cluster(shards=1)
    (tmp_path / "a.txt").write_text("Rent.")
    cluster.run_command("schema", "set", "matter", "--type", "keyword", "--required")
    for flags in (["--metadata", "matter=null"], ["--metadata", "matter=7"]):
        result = cluster.run_command("load", "--documents", tmp_path / "a.txt", check=False)
        assert result.returncode == 1 and "matter" in result.stderr
        cluster.run_command("load", "--documents", tmp_path / "a.txt", *flags)


@pytest.mark.parametrize("value", ["acme,globex", "acme|globex", "acme*", "[acme]"])
def test_wall_refuses_a_value_that_resembles_a_list_or_a_pattern(workspace, value):
    workspace.write_document("contract", "The terms.", client=value)
    command = ("wall", "set", "conflict", "--deny=key:ann")
    result = workspace.run_command(*command, f"--filter=client={value}", check=False)
    assert result.returncode == 1 and "one literal value" in result.stderr
    workspace.run_command(*command, f'--filter=client="{value}"')
    assert value in workspace.run_command("wall", "show", "conflict").stdout
    workspace.run_command("wall", "delete", "conflict")


@pytest.mark.parametrize(
    "principal",
    [
        "key:ann,key:bob",
        "key:ann, bob",
        "key:ann bob",
        "group:tax,deals",
        "user:ann;bob",
        "user:a user:b",
        "group:tax*",
    ],
)
def test_wall_refuses_a_principal_that_resembles_a_list_or_a_pattern(workspace, principal):
    workspace.write_document("contract", "The terms.", client="acme")
    for flag in ("--deny", "--allow-only"):
        result = workspace.run_command(
            "wall", "set", "team", "--filter=client=acme", flag, principal, check=False
        )
        if result.returncode == 0:
            workspace.run_command("wall", "delete", "team")
        assert result.returncode == 1 and principal.partition(":")[2] in result.stderr


def test_group_with_a_comma_needs_quotation_marks(workspace):
    workspace.write_document("contract", "The terms.", client="acme")
    command = ("key", "create", "tax-lawyer", "--role=read")
    result = workspace.run_command(*command, "--group=tax,deals", check=False)
    assert result.returncode == 1 and "repeat --group" in result.stderr
    secret = workspace.run_command(*command, '--group="tax,deals"').stdout.strip()
    principals = ['group:"tax,deals"', "group:CN=Tax,OU=Paris", "user:auth0|42", "group:Deal Team"]
    workspace.run_command(
        "wall", "set", "team", "--filter=client=acme", *(f"--deny={each}" for each in principals)
    )
    visible_count = workspace.count_passages(secret)
    workspace.run_command("wall", "delete", "team")
    assert visible_count == 0


def test_wall_warns_if_its_filter_matches_nothing(workspace):
    workspace.write_document("room/lease.pdf", "The terms.")
    for document_id, has_warning in (("./room/lease.pdf", True), ("room", True), ("room/lease.pdf", False)):
        result = workspace.run_command(
            "wall", "set", "lease", f"--filter=document={document_id}", "--deny=key:ann"
        )
        workspace.run_command("wall", "delete", "lease")
        assert ("matches no stored passage" in result.stderr) == has_warning


@pytest.mark.parametrize("column", ["Signed", "SIGNED_"])
def test_file_does_not_name_a_declared_field_in_another_spelling(workspace, request, column):
    workspace.run_command("schema", "set", "signed", "--type=date")
    request.addfinalizer(lambda: workspace.run_command("schema", "remove", "signed"))
    workspace.write_file("lease.txt", "Rent is due monthly.")
    workspace.write_file("list.csv", f"path,{column}\nlease.txt,2024-03-01\n")
    message = workspace.expect_refusal("--manifest", "list.csv")
    assert f'"{column}"' in message and '"signed"' in message
    workspace.run_command("schema", "set", column, "--type=keyword")
    request.addfinalizer(lambda: workspace.run_command("schema", "remove", column))
    workspace.load_files("--manifest", "list.csv")


def test_wall_warns_of_unknown_keys_but_not_of_other_spellings(workspace, request):
    workspace.write_document("a", "The first lease.", client="Müller GmbH")
    workspace.write_document("b", "The second lease.", client="Müller\u00a0GmbH")
    request.addfinalizer(lambda: workspace.run_command("wall", "delete", "conflict"))
    arguments = ("wall", "set", "conflict")
    warnings = workspace.run_command(*arguments, "--filter=client=MÜLLER GmbH", "--deny=key:Root").stderr
    assert "passage" not in warnings and "key:Root" in warnings
    result = workspace.run_command(*arguments, "--any-spelling=client=Müller GmbH", "--allow-only=key:root")
    assert result.stderr == ""
