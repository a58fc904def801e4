"""A sync undoes no put, update or partial load that came between two of its runs."""

import shutil
import signal
from email.message import EmailMessage

import pytest
from support.proxied_load import run_proxied_load
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("writes_between_syncs")

SYNC_ARGUMENTS = ["load", "--documents", "room", "--sync", "--metadata=matter=null"]
TEXT = "\n\n".join(
    f"{number}. Acme buys plant {number}." + " It pays on time." * 12 for number in range(1, 5)
)


@pytest.fixture
def walled_secret(workspace):
    """Syncs room/deal.txt and another file. The returned key does not see matter=falcon."""
    workspace.admin.declare_field("matter")
    workspace.write_file("room/deal.txt", TEXT)
    workspace.write_file("room/lunch.txt", "Lunch is at noon.")
    workspace.run_command(*SYNC_ARGUMENTS)
    return workspace.create_key("read", matter="falcon")


def update_document(workspace, document_id, assignment):
    workspace.run_command("update", f"--filter=document={document_id}", f"--set={assignment}")


def count_visible_passages(workspace, secret, phrase="Acme buys"):
    return int(workspace.run_command("count", "--contains", phrase, api_key=secret).stdout)


def kill_sync_before(workspace, path, is_after_mark=False):
    paths = []

    def before_request(_, next_path):
        paths.append(next_path)
        return path not in (paths[:-1] if is_after_mark else paths)

    assert run_proxied_load(workspace, SYNC_ARGUMENTS, before_request).returncode == -signal.SIGKILL


def test_put_without_the_load_fields_leaves_the_document_with_its_file(workspace, walled_secret):
    workspace.admin.put_passage("room/deal.txt#1", "The corrected clause.")
    update_document(workspace, "room/deal.txt", "hold=legal")
    assert "2 documents unchanged, 0 deleted" in workspace.run_command(*SYNC_ARGUMENTS).stdout
    (workspace.directory / "room/deal.txt").write_bytes(TEXT.encode() + b" M\xfcller")
    assert "0 deleted" in workspace.run_command(*SYNC_ARGUMENTS, check=False).stdout
    assert count_visible_passages(workspace, walled_secret, "corrected clause") == 1
    workspace.write_file("room/deal.txt", TEXT + " Signed.")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert workspace.list_documents()["room/deal.txt"]["hold"] == "legal"


def test_copy_of_a_file_with_one_walled_passage_is_refused(workspace, walled_secret):
    sync_arguments = [*SYNC_ARGUMENTS[:-1], "--metadata=matter=archive"]
    workspace.run_command(*sync_arguments)
    passage = next(each for each in workspace.admin.list_passages() if "plant 2" in each["text"])
    workspace.admin.put_passage(passage["id"], passage["text"], passage["metadata"] | {"matter": "falcon"})
    workspace.write_file("room/copy.txt", TEXT)
    assert "its passages differ" in workspace.run_command(*sync_arguments, check=False).stderr
    assert count_visible_passages(workspace, walled_secret, "plant 2") == 0


def test_copy_stays_behind_a_later_wall_that_also_tests_a_declared_field(workspace):
    workspace.write_file("acme/deal.txt", TEXT)
    workspace.load_files("acme", "--sync", client="acme", matter="null")
    update_document(workspace, "acme/deal.txt", "matter=m1")
    secret = create_key(workspace.admin, "bob")
    put_wall(workspace.admin, "m1", {"client": "acme", "matter": "m1"}, deny=["key:bob"])
    try:
        workspace.write_file("inbox/deal.txt", TEXT)
        assert "later wall" in workspace.expect_refusal("inbox", "--sync", client="null", matter="null")
        workspace.load_files("inbox", "--sync", client="acme", matter="null")
        assert count_visible_passages(workspace, secret) == 0
    finally:
        workspace.admin.send_request("DELETE", "/v1/walls/m1").expect_json()


@pytest.mark.parametrize("change_path", [shutil.move, shutil.copy])
@pytest.mark.parametrize("argument", ["room/new/terms.txt", "room/old"], ids=["new_file", "subdirectory"])
def test_wall_of_a_partial_load_follows_its_file(workspace, walled_secret, argument, change_path):
    path = argument if argument.endswith(".txt") else f"{argument}/terms.txt"
    workspace.write_file(path, "Globex sells a mill.")
    if path != argument:
        workspace.run_command(*SYNC_ARGUMENTS)
    workspace.load_files(argument, matter="falcon")
    change_path(workspace.directory / path, workspace.directory / "room/signed.txt")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert workspace.list_documents()["room/signed.txt"] == {"matter": "falcon"}


def test_equal_files_as_arguments_keep_their_own_values(workspace, walled_secret):
    for name, matter in (("first.txt", "falcon"), ("second.txt", "heron")):
        workspace.write_file(name, "The parties keep this secret.")
        workspace.load_files(name, matter=matter)
    assert workspace.list_documents()["second.txt"] == {"matter": "heron"}


def test_edit_keeps_an_updated_wall_field_that_no_wall_names_yet(workspace, walled_secret):
    update_document(workspace, "room/deal.txt", "matter=osprey")
    workspace.write_file("room/deal.txt", TEXT + " Signed.")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert workspace.list_documents()["room/deal.txt"] == {"matter": "osprey"}


def test_mark_of_a_killed_sync_does_not_disable_a_later_wall(workspace, walled_secret):
    (workspace.directory / "room/deal.txt").unlink()
    kill_sync_before(workspace, "/v1/update", is_after_mark=True)
    workspace.write_file("room/deal.txt", TEXT)
    workspace.run_command(*SYNC_ARGUMENTS)
    update_document(workspace, "room/deal.txt", "matter=falcon")
    workspace.run_command("delete", "--filter=document=room/deal.txt", "--confirm")
    assert workspace.run_command(*SYNC_ARGUMENTS, check=False).returncode == 1
    assert count_visible_passages(workspace, walled_secret) == 0


@pytest.fixture
def redacted_copy(workspace, walled_secret):
    """A killed move has left both IDs. An update has reached both, and a redaction the new one."""
    update_document(workspace, "room/deal.txt", "status=draft")
    shutil.move(workspace.directory / "room/deal.txt", workspace.directory / "room/signed.txt")
    kill_sync_before(workspace, "/v1/update")
    workspace.run_command("update", "--filter=status=draft", "--set=partner=ann", "--confirm")
    line = {"id": "room/signed.txt", "text": "[redacted]"}
    assert workspace.admin.send_request("POST", "/v1/documents", line).expect_json()["errors"] == []


def test_next_sync_keeps_a_redaction_of_the_new_id(workspace, walled_secret, redacted_copy):
    workspace.run_command(*SYNC_ARGUMENTS)
    assert sorted(workspace.list_documents()) == ["room/lunch.txt", "room/signed.txt"]
    assert count_visible_passages(workspace, walled_secret) == 0


@pytest.mark.parametrize("name", ["signed.txt", "final.txt"])
def test_next_sync_refuses_ids_with_different_updates(workspace, redacted_copy, name):
    update_document(workspace, "room/signed.txt", "status=signed")
    shutil.move(workspace.directory / "room/signed.txt", workspace.directory / "room" / name)
    assert "has moved from" in workspace.expect_refusal("room", "--sync", matter="null")
    workspace.run_command("delete", "--filter=document=room/deal.txt", "--confirm")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert workspace.list_documents()[f"room/{name}"]["status"] == "signed"
    assert [passage["text"] for passage in workspace.admin.list_passages({"status": "signed"})] == [
        "[redacted]"
    ]


def test_limit_on_deletes_holds_for_each_source(workspace):
    for directory, file_count in (("large", 300), ("small", 25)):
        for index in range(file_count):
            workspace.write_file(f"{directory}/{index}.txt", f"Contract {index} of {directory}")
    workspace.load_files("large", "small", "--sync")
    for path in ["large/0.txt", *(f"small/{index}.txt" for index in range(1, 25))]:
        (workspace.directory / path).unlink()
    result = workspace.load_files("large", "small", "--sync", check=False)
    assert "24 of the source's 25 documents" in result.stderr and ", 1 deleted" in result.stdout


def run_delayed_sync(workspace, act_meanwhile):
    """The sync lists its source, and then waits for act_meanwhile and for a whole other sync."""
    paths = []

    def before_request(_, path):
        paths.append(path)
        if paths[-2:-1] == ["/v1/files/list"] and paths[:-1].count("/v1/files/list") == 1:
            act_meanwhile()
            workspace.run_command(*SYNC_ARGUMENTS)

    run_proxied_load(workspace, SYNC_ARGUMENTS, before_request)
    workspace.run_command(*SYNC_ARGUMENTS)


def test_delayed_sync_undoes_no_redaction_of_a_swapped_file(workspace, walled_secret):
    workspace.write_file("room/deal.txt", "Lunch is at noon.")
    workspace.write_file("room/lunch.txt", TEXT)
    line = {"id": "room/deal.txt", "text": "[redacted]", "metadata": {"matter": "falcon"}}
    run_delayed_sync(
        workspace, lambda: workspace.admin.send_request("POST", "/v1/documents", line).expect_json()
    )
    assert workspace.list_documents() == {
        "room/deal.txt": {"matter": None},
        "room/lunch.txt": {"matter": "falcon"},
    }
    assert count_visible_passages(workspace, workspace.admin_secret) == 0


def test_delayed_sync_deletes_no_attachment_of_a_renumbered_mail(workspace, walled_secret):
    for number, name, text in ((2, "x.txt", "Globex sells a mill."), (3, "y.txt", "Jane settles.")):
        mail = EmailMessage()
        mail.set_content(f"Mail {number}")
        mail.add_attachment(text, filename=name)
        workspace.write_file(f"room/{number}.eml", mail.as_string())
    workspace.run_command(*SYNC_ARGUMENTS)
    for name in ("2.eml", "2.eml/x.txt", "3.eml/y.txt"):
        workspace.run_command("update", f"--filter=document=room/{name}", "--set=matter=falcon", "--confirm")
    for number in (2, 3):
        shutil.move(
            workspace.directory / f"room/{number}.eml", workspace.directory / f"room/{number - 1}.eml"
        )
    run_delayed_sync(workspace, lambda: None)
    assert workspace.list_documents()["room/2.eml/y.txt"] == {"matter": "falcon"}


@pytest.mark.parametrize("delayed_write_number", [1, 2], ids=["mails", "attachments"])
def test_delayed_write_of_a_temporary_copy_lifts_no_wall(workspace, walled_secret, delayed_write_number):
    contents = []
    for name, text in (("a.eml", "Jane settles."), ("b.eml", "Globex sells a mill.")):
        mail = EmailMessage()
        mail.set_content(f"Mail {name}")
        mail.add_attachment(text, filename="terms.txt")
        contents.append(mail.as_string())
        workspace.write_file(f"room/{name}", contents[-1])
    workspace.run_command(*SYNC_ARGUMENTS)
    workspace.write_file("room/a.eml", contents[1])
    workspace.write_file("room/b.eml", contents[0])
    paths = []

    def before_request(_, path):
        paths.append(path)
        if path == "/v1/documents" and paths.count(path) == delayed_write_number:
            update_document(workspace, "room/a.eml/terms.txt", "matter=falcon")
            workspace.run_command(*SYNC_ARGUMENTS)
            shutil.move(workspace.directory / "room/b.eml", workspace.directory / "room/c.eml")

    run_proxied_load(workspace, SYNC_ARGUMENTS, before_request)
    workspace.run_command(*SYNC_ARGUMENTS)
    assert workspace.list_documents()["room/c.eml/terms.txt"] == {"matter": "falcon"}
    assert count_visible_passages(workspace, walled_secret, "Jane settles") == 0


def test_sync_of_an_argument_replaces_the_value_of_its_last_load(workspace, walled_secret):
    workspace.write_file("terms.txt", "Globex sells a mill.")
    workspace.load_files("terms.txt", matter="heron")
    workspace.load_files("terms.txt", "--sync", matter="null")
    assert workspace.list_documents()["terms.txt"] == {"matter": None}
