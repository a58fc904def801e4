"""`restore --only-missing` obeys the rules of other writes about unknown fields, amendments and attachments."""

from email.message import EmailMessage

import pytest
from support.documents import write_documents
from support.keys import connect, create_admin_key
from support.repositories import read_contents
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("only_missing_rules")

CLAUSES = ["1. The rent is due monthly.", "2. The term is five years.", "3. The tenant may sublet."]


def test_unknown_field_is_refused_unless_the_backup_has_it(shared_cluster, directory_repository):
    for name in ("acme", "globex"):
        shared_cluster.client.put_passage(name, "Rent.", {"party": name})
    directory_repository.create_backup(shared_cluster)
    for name in ("acme", "globex"):
        shared_cluster.client.delete_passage(name)
    command = [shared_cluster, "restore", "--only-missing", "--filter"]
    result = directory_repository.run_command(*command, "patry!=globex", check=False)
    assert result.returncode == 1 and "patry" in result.stderr
    directory_repository.run_command(*command, "party!=globex")
    assert shared_cluster.client.get_passage("acme") and not shared_cluster.client.get_passage("globex")


def test_amendment_that_removed_the_last_clause_stays(
    shared_cluster, start_small_cluster, directory_repository
):
    for name in ("amended", "truncated"):
        write_documents(shared_cluster, {"id": name, "passages": CLAUSES})
    directory_repository.create_backup(shared_cluster)
    other_cluster = start_small_cluster()
    directory_repository.run_command(other_cluster, "restore")
    shared_cluster.client.delete_passage("truncated#2")
    for cluster in (shared_cluster, other_cluster):
        write_documents(cluster, {"id": "amended", "passages": CLAUSES[:-1]})
        output = directory_repository.run_command(cluster, "restore", "--only-missing").stdout
        contents = read_contents(cluster)
        assert "amended#2" not in contents and "truncated#2" in contents
        assert "1 passages stay deleted" in output


@pytest.mark.parametrize("changed_suffix", ["", "#0"])
@pytest.mark.parametrize("is_update", [False, True])
def test_passage_and_document_with_one_id_are_independent(
    shared_cluster, directory_repository, changed_suffix, is_update
):
    client, name = shared_cluster.client, f"twin-{len(changed_suffix)}-{is_update}"
    changed_id, deleted_id = (f"{name}#0", name) if changed_suffix else (name, f"{name}#0")
    client.put_passage(name, "A plain passage.", {"pair": name, "twin": name})
    write_documents(
        shared_cluster, {"id": name, "text": "A document.", "metadata": {"pair": name, "twin": f"{name}#0"}}
    )
    directory_repository.create_backup(shared_cluster)
    if is_update:
        client.send_request(
            "POST", "/v1/update", {"filter": {"twin": changed_id}, "set": {"review": "done"}}
        ).expect_json()
    else:
        client.put_passage(
            changed_id, "Changed.", client.get_passage(changed_id)["metadata"] | {"review": "done"}
        )
    for passage_id in (changed_id, deleted_id):
        client.delete_passage(passage_id)
    directory_repository.run_command(
        shared_cluster, "restore", "--only-missing", "--filter", f"pair={name}", check=False
    )
    assert client.get_passage(deleted_id) and not client.get_passage(changed_id)


def test_attachment_returns_only_within_the_walls_of_its_email(
    start_small_cluster, directory_repository, tmp_path
):
    cluster = start_small_cluster(shards=4)
    names = ["kept", "deleted", "walled", "walled-and-deleted"]
    (tmp_path / "mail").mkdir()
    for name in names:
        message = EmailMessage()
        message["Subject"] = name
        message.set_content("The draft is attached.")
        message.add_attachment(f"The price of {name} is 40 million.", filename="draft.txt")
        (tmp_path / "mail" / f"{name}.eml").write_bytes(message.as_bytes())
    ids = {name: str(tmp_path / "mail" / f"{name}.eml") for name in names}
    cluster.run_command("load", "--documents", tmp_path / "mail", "--metadata", "access=open")
    directory_repository.create_backup(cluster)
    for name in names:
        cluster.run_command("delete", "--filter", f"document={ids[name]}/draft.txt")
        if "walled" in name:
            cluster.run_command("update", "--filter", f"document={ids[name]}", "--set", "access=restricted")
        if "deleted" in name:
            cluster.run_command("delete", "--filter", f"document={ids[name]}")
    secret = create_admin_key(cluster.client, "root")
    outsider = connect(cluster, create_key(connect(cluster, secret), "outsider"))
    put_wall(connect(cluster, secret), "restricted", {"access": "restricted"}, deny=["key:outsider"])

    def list_visible_attachments():
        return [name for name in names if outsider.get_passage(f"{ids[name]}/draft.txt#0")]

    command = [cluster, "restore", "--only-missing", "--api-key", secret]
    result = directory_repository.run_command(*command, check=False)
    assert list_visible_attachments() == ["kept", "deleted"]
    assert result.returncode == 1 and "add --allow-wall-removal" in result.stderr
    assert "3 passages restored, of 8" in result.stdout
    directory_repository.run_command(*command, "--allow-wall-removal")
    assert list_visible_attachments() == names


def test_nested_attachment_returns_only_within_the_walls_of_all_its_emails(
    start_small_cluster, directory_repository, tmp_path
):
    cluster = start_small_cluster(shards=4)
    email_suffixes = ["", "/middle.eml", "/middle.eml/inner.eml"]
    draft_suffix = "/middle.eml/inner.eml/draft.txt"
    names = ["open", "walled-0", "walled-1", "walled-2"]
    (tmp_path / "mail").mkdir()
    for name in names:
        content = f"The price of {name} is 40 million."
        for filename in ("draft.txt", "inner.eml", "middle.eml"):
            message = EmailMessage()
            message["Subject"] = name
            message.set_content(f"See {filename}.")
            message.add_attachment(content, filename=filename)
            content = message
        (tmp_path / "mail" / f"{name}.eml").write_bytes(content.as_bytes())
    ids = {name: str(tmp_path / "mail" / f"{name}.eml") for name in names}
    cluster.run_command("load", "--documents", tmp_path / "mail", "--metadata", "access=open")
    directory_repository.create_backup(cluster)
    for suffix in [*email_suffixes, draft_suffix]:
        cluster.client.delete_passage(f"{ids['open']}{suffix}#0")
    for name, suffix in zip(names[1:], email_suffixes, strict=True):
        cluster.client.delete_passage(f"{ids[name]}{draft_suffix}#0")
        cluster.run_command(
            "update", "--filter", f"document={ids[name]}{suffix}", "--set", "access=restricted", "--confirm"
        )
    secret = create_admin_key(cluster.client, "root")
    outsider = connect(cluster, create_key(connect(cluster, secret), "outsider"))
    put_wall(connect(cluster, secret), "restricted", {"access": "restricted"}, deny=["key:outsider"])

    result = directory_repository.run_command(
        cluster, "restore", "--only-missing", "--api-key", secret, check=False
    )
    assert [name for name in names if outsider.get_passage(f"{ids[name]}{draft_suffix}#0")] == ["open"]
    assert "4 passages restored, of 16" in result.stdout
    assert result.returncode == 1 and "3 passages are not restored" in result.stderr
