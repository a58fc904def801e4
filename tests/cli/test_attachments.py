"""A wall, an update or a delete that names an e-mail does not miss its attachments."""

import json
from email.message import EmailMessage

import pytest

pytestmark = pytest.mark.xdist_group("attachments")

MAIL_ID = "room/mail.eml"
ATTACHMENT_IDS = [f"{MAIL_ID}/inner.eml", f"{MAIL_ID}/inner.eml/annex.txt", f"{MAIL_ID}/terms.txt"]
ALL_IDS = [MAIL_ID, *ATTACHMENT_IDS, "room/public.txt"]


def make_mail(attachment_name):
    mail = EmailMessage()
    mail.set_content("See the attachment.")
    mail.add_attachment("The terms of the merger.", filename=attachment_name)
    return mail


@pytest.fixture(autouse=True)
def load_room(workspace):
    mail = make_mail("terms.txt")
    mail.add_attachment(make_mail("annex.txt"), filename="inner.eml")
    workspace.write_file(MAIL_ID, mail.as_string())
    workspace.write_file("room/public.txt", "The opening hours.")
    workspace.load_files("room", access="open")


def list_visible_ids(workspace, secret=None):
    """Return the documents that a list, a count and a search agree on."""

    def run_command(*arguments):
        return workspace.run_command(*arguments, api_key=secret).stdout

    ids = sorted({json.loads(line)["metadata"]["document"] for line in run_command("list").splitlines()})
    groups = json.loads(run_command("count", "--group-by=document", "--json"))["groups"]
    hits = json.loads(run_command("search", "merger", "--collapse-field=document", "--json"))["hits"]
    assert sorted(group["value"] for group in groups) == ids
    assert sorted(hit["metadata"]["document"] for hit in hits) == ids
    return ids


@pytest.mark.parametrize("hidden_id", [MAIL_ID, *ATTACHMENT_IDS])
@pytest.mark.parametrize("kind", ["key", "named"])
def test_wall_on_a_mail_hides_its_attachments(workspace, request, kind, hidden_id):
    if kind == "key":
        secret = workspace.create_key("write", document=hidden_id)
    else:
        name = f"key-{ALL_IDS.index(hidden_id)}"
        secret = workspace.run_command("key", "create", name, "--role=write").stdout.strip()
        workspace.run_command("wall", "set", name, f"--filter=document={hidden_id}", f"--deny=key:{name}")
        request.addfinalizer(lambda: workspace.run_command("wall", "delete", name))
    hidden_ids = [each for each in ALL_IDS if each.startswith(hidden_id)]
    assert list_visible_ids(workspace, secret) == [each for each in ALL_IDS if each not in hidden_ids]
    assert workspace.run_command("document", hidden_ids[-1], api_key=secret, check=False).returncode == 1
    line = {"id": f"{hidden_ids[-1]}#0", "delete": True}
    workspace.write_file("delete.jsonl", json.dumps(line))
    assert workspace.run_command("load", "delete.jsonl", api_key=secret, check=False).returncode == 1
    workspace.run_command("delete", "--filter=access=open", api_key=secret)
    assert list_visible_ids(workspace) == hidden_ids


def test_put_does_not_take_an_attachment_out_of_the_wall_of_its_mail(workspace):
    workspace.create_key("read", document=MAIL_ID)
    line = {"id": f"{ATTACHMENT_IDS[-1]}#0", "text": "Edited.", "metadata": {"document": ATTACHMENT_IDS[-1]}}
    (error,) = workspace.admin.send_request("POST", "/v1/bulk", line).expect_json()["errors"]
    assert error["status"] == 409


def test_filter_of_a_read_selects_one_document(workspace):
    assert workspace.run_command("count", f"--filter=document={MAIL_ID}").stdout == "1\n"
    assert workspace.run_command("count", "--filter=document_attachment=null").stdout == "2\n"


@pytest.mark.parametrize("command", [["delete"], ["update", "--set=access=restricted"]], ids=lambda c: c[0])
@pytest.mark.parametrize("other_filters", [[], ["access=open"], [f"document={ATTACHMENT_IDS[0]}"]], ids=str)
def test_change_that_leaves_out_attachments_is_refused(workspace, command, other_filters):
    filters = [f"--filter={each}" for each in (f"document={MAIL_ID}", *other_filters)]
    versions = workspace.list_versions()
    result = workspace.run_command(*command, *filters, check=False)
    assert result.returncode == 1 and workspace.list_versions() == versions
    source = next(iter(workspace.admin.list_passages()))["metadata"]["document_source"]
    assert f"document_source={source}" in result.stderr
    output = workspace.run_command(*command, f"--filter=document_source={source}").stdout
    assert output.startswith("4 passages")


def test_change_of_an_attachment_a_whole_mail_or_a_confirmed_part_succeeds(workspace):
    for flags, passage_count in (
        ([f"--filter=document={ATTACHMENT_IDS[-1]}"], 1),
        ([f"--filter=document={MAIL_ID}", "--confirm"], 1),
        ([f"--filter=document={each}" for each in ALL_IDS], 5),
    ):
        output = workspace.run_command("update", *flags, "--set=review=done").stdout
        assert output == f"{passage_count} passages updated\n"


@pytest.mark.parametrize("flags", [[], ["--sync"]], ids=["load", "sync"])
def test_load_adds_no_attachment_outside_the_later_wall_of_its_mail(workspace, flags):
    filters = [f"--filter=document={each}" for each in ALL_IDS[:-1]]
    workspace.run_command("update", *filters, "--set=access=restricted")
    secret = workspace.create_key("read", access="restricted")
    workspace.run_command("delete", f"--filter=document={ATTACHMENT_IDS[-1]}")
    result = workspace.load_files("room", *flags, access="open", check=False)
    assert list_visible_ids(workspace, secret) == ["room/public.txt"]
    assert (result.returncode, ATTACHMENT_IDS[-1] in workspace.list_documents()) == (
        (0, True) if flags else (1, False)
    )


@pytest.mark.parametrize("deleted_count", [1, 3])
def test_sync_restores_a_mail_whose_attachments_have_stayed(workspace, deleted_count):
    """The remaining attachments have the file's bytes, so the sync takes them for its earlier documents."""
    flags = [f"--filter=document={document_id}" for document_id in ALL_IDS[:deleted_count]]
    workspace.run_command("delete", *flags, "--confirm")
    workspace.load_files("room", "--sync", access="open")
    assert list_visible_ids(workspace) == ALL_IDS
    attachments = workspace.admin.list_passages({"document_attachment": {"exists": True}})
    assert sorted(passage["metadata"]["document"] for passage in attachments) == ATTACHMENT_IDS
