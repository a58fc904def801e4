"""An attachment gets the later walls of its e-mails and of the documents with its bytes, and so does its copy."""

import signal
from email.message import EmailMessage

import pytest
from support.proxied_load import run_proxied_load

pytestmark = pytest.mark.xdist_group("walled_attachments")

SECRET = "Acme buys the plant.\n"
SYNC_ARGUMENTS = ["load", "--documents", "room", "--sync", "--metadata=access=open"]


def make_mail(body, **attachments):
    mail = EmailMessage()
    mail.set_content(body)
    for name, content in attachments.items():
        mail.add_attachment(content, filename=name.replace("_", "."))
    return mail


def write_mail(workspace, name, body, **attachments):
    workspace.write_file(name, make_mail(body, **attachments).as_string())


def set_access(workspace, document_id, value="restricted"):
    workspace.run_command("update", f"--filter=document={document_id}", f"--set=access={value}", "--confirm")


def list_access(workspace):
    return {name: metadata["access"] for name, metadata in workspace.list_documents().items()}


@pytest.fixture
def walled_secret(workspace):
    workspace.write_file("room/deal.txt", SECRET)
    workspace.run_command(*SYNC_ARGUMENTS)
    set_access(workspace, "room/deal.txt")
    return workspace.create_key("read", access="restricted")


def is_exposed(workspace, secret):
    return "Acme buys" in workspace.run_command("list", api_key=secret).stdout


def test_attached_copy_gets_the_later_wall(workspace, walled_secret):
    inner = make_mail("See the file.", copy_txt=SECRET)
    write_mail(workspace, "room/mail.eml", "See below.", inner_eml=inner, notes_txt="Notes.")
    workspace.run_command(*SYNC_ARGUMENTS)
    restricted_ids = [name for name, access in list_access(workspace).items() if access == "restricted"]
    assert restricted_ids == ["room/deal.txt", "room/mail.eml/inner.eml/copy.txt"]
    assert "5 documents unchanged" in workspace.run_command(*SYNC_ARGUMENTS).stdout


def test_load_refuses_only_the_attached_copy(workspace, walled_secret):
    write_mail(workspace, "mail.eml", "See the file.", copy_txt=SECRET)
    result = workspace.load_files("mail.eml", access="open", check=False)
    assert result.returncode == 1 and "the bytes of room/deal.txt" in result.stderr
    assert list(workspace.list_documents()) == ["mail.eml", "room/deal.txt"]


def test_attached_copy_gets_the_later_wall_after_a_killed_sync(workspace, walled_secret):
    write_mail(workspace, "room/mail.eml", "See the file.", copy_txt=SECRET)
    result = run_proxied_load(
        workspace, SYNC_ARGUMENTS, lambda *_: "room/mail.eml" not in workspace.list_documents()
    )
    assert result.returncode == -signal.SIGKILL and len(workspace.list_documents()) == 2
    workspace.run_command(*SYNC_ARGUMENTS)
    assert list_access(workspace)["room/mail.eml/copy.txt"] == "restricted"


@pytest.mark.parametrize("wall", ["field", "id"])
def test_saved_attachment_is_not_stored_outside_its_later_wall(workspace, wall):
    write_mail(workspace, "room/offer.eml", "See the file.", terms_txt=SECRET)
    workspace.run_command(*SYNC_ARGUMENTS)
    if wall == "field":
        set_access(workspace, "room/offer.eml/terms.txt")
    secret = workspace.create_key(
        "read", **({"access": "restricted"} if wall == "field" else {"document": "room/offer.eml"})
    )
    workspace.write_file("room/saved.txt", SECRET)
    write_mail(workspace, "room/reply.eml", "Thanks.", copy_txt=SECRET)
    result = workspace.run_command(*SYNC_ARGUMENTS, check=False)
    assert not is_exposed(workspace, secret) and "room/reply.eml" in workspace.list_documents()
    assert result.returncode == (0 if wall == "field" else 1)


def test_attached_copy_does_not_leave_the_wall_of_its_mail(workspace, walled_secret):
    write_mail(workspace, "room/internal.eml", "See the file.")
    workspace.run_command(*SYNC_ARGUMENTS)
    set_access(workspace, "room/internal.eml", "internal")
    other_secret = workspace.create_key("read", access="internal")
    write_mail(workspace, "room/internal.eml", "See the file. Now it is attached.", copy_txt=SECRET)
    assert "differs in access" in workspace.run_command(*SYNC_ARGUMENTS, check=False).stderr
    assert len(workspace.list_documents()) == 2 and workspace.count_passages(other_secret) == 1
    assert "Now it is attached" in workspace.run_command("document", "room/internal.eml").stdout


def test_missing_attachment_returns_behind_the_wall_of_an_attached_mail(workspace):
    write_mail(
        workspace, "room/outer.eml", "See below.", inner_eml=make_mail("See the file.", terms_txt=SECRET)
    )
    workspace.run_command(*SYNC_ARGUMENTS)
    workspace.run_command("delete", "--filter=document=room/outer.eml/inner.eml/terms.txt")
    set_access(workspace, "room/outer.eml/inner.eml")
    workspace.create_key("read", access="restricted")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert list_access(workspace)["room/outer.eml/inner.eml/terms.txt"] == "restricted"


@pytest.mark.parametrize("is_sync", [True, False], ids=["sync", "load"])
def test_attachment_does_not_stay_outside_a_wall_that_its_mail_gets_meanwhile(
    workspace, walled_secret, is_sync
):
    mail_id = f"new/{is_sync}.eml"
    write_mail(workspace, mail_id, "See the file.", terms_txt="The terms.")

    def hide_mail(*_):
        if list_access(workspace).get(mail_id) == "open":
            set_access(workspace, mail_id)

    arguments = ["load", "--documents", "new", "--metadata=access=open", *(["--sync"] if is_sync else [])]
    result = run_proxied_load(workspace, arguments, hide_mail)
    assert workspace.count_passages(walled_secret) == 0
    assert (result.returncode, len(workspace.list_documents())) == ((0, 3) if is_sync else (1, 2)), (
        result.stderr
    )


def test_copy_of_an_attachment_that_the_same_sync_amends_gets_its_wall(workspace, walled_secret):
    write_mail(workspace, "room/mail.eml", "Please sign.", terms_txt="Globex sells a mill.\n")
    workspace.run_command(*SYNC_ARGUMENTS)
    for document_id in ("room/mail.eml", "room/mail.eml/terms.txt"):
        set_access(workspace, document_id)
    write_mail(workspace, "room/mail.eml", "Please sign.", terms_txt="Globex sells a mill. Signed.\n")
    workspace.write_file("room/terms.txt", "Globex sells a mill. Signed.\n")
    workspace.run_command(*SYNC_ARGUMENTS)
    assert list_access(workspace)["room/terms.txt"] == "restricted"


def test_swap_of_mails_stores_no_attached_copy_outside_its_wall(workspace, walled_secret):
    write_mail(workspace, "room/2.eml", "Lunch?")
    workspace.run_command(*SYNC_ARGUMENTS)
    write_mail(workspace, "room/1.eml", "Please sign.", terms_txt=SECRET)
    assert workspace.load_files("room", access="open", check=False).returncode == 1
    first_path, second_path = (workspace.directory / f"room/{number}.eml" for number in (1, 2))
    first_bytes = first_path.read_bytes()
    first_path.write_bytes(second_path.read_bytes())
    second_path.write_bytes(first_bytes)
    workspace.run_command(*SYNC_ARGUMENTS)
    assert list_access(workspace)["room/2.eml/terms.txt"] == "restricted"
    assert not is_exposed(workspace, walled_secret)
