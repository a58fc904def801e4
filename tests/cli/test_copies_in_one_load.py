"""A file is compared with the old and the new texts of the documents that the same load amends."""

import gzip
import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.binary import run_driftless
from support.documents import check_document, make_clauses, make_document, write_documents
from support.http_proxy import run_http_proxy

# More than the documents that are compared with one file, and than those that make a passage standard.
COPY_COUNT = 20


def test_copy_of_an_amendment_in_the_same_load_needs_its_fields(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    (tmp_path / "lease.txt").write_text("A first draft.")
    cluster.run_command("load", "--documents", "lease.txt", "--metadata", "client=acme", cwd=tmp_path)
    clauses = make_clauses(6)
    for name in ("lease.txt", "signed.txt"):
        (tmp_path / name).write_text("\n\n".join(clauses))
    result = cluster.run_command("load", "--documents", "lease.txt", "signed.txt", cwd=tmp_path, check=False)
    check_document(cluster, "lease.txt", clauses, has_source=True, client="acme")
    check_document(cluster, "signed.txt", [])
    assert result.returncode == 1 and "--metadata client=" in result.stderr


def test_refused_copies_do_not_displace_an_amendment_in_the_same_load(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    (tmp_path / "lease.txt").write_text("A first draft.")
    cluster.run_command("load", "--documents", "lease.txt", "--metadata", "client=acme", cwd=tmp_path)
    names = ["lease.txt", *(f"scan-{index:02}.txt" for index in range(COPY_COUNT))]
    for name in names:
        (tmp_path / name).write_text("\n\n".join(make_clauses(6)))
    cluster.run_command("load", "--documents", *names, cwd=tmp_path, check=False)
    assert {passage["metadata"]["document"] for passage in cluster.client.list_passages({})} == {"lease.txt"}


def test_copy_of_an_amendment_under_another_spelling_of_its_path_needs_its_fields(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_documents(cluster, make_document("./lease.txt", ["A draft without a source."], client="acme"))
    clauses = make_clauses(6)
    for name in ("lease.txt", "signed.txt"):
        (tmp_path / name).write_text("\n\n".join(clauses))
    cluster.run_command(
        "load", "--documents", "--amend", "lease.txt", "signed.txt", cwd=tmp_path, check=False
    )
    check_document(cluster, "./lease.txt", clauses, has_source=True, client="acme")
    check_document(cluster, "signed.txt", [])


def test_refused_copies_do_not_displace_the_stored_document(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    text = "\n\n".join(make_clauses(6))
    (tmp_path / "lease.txt").write_text(text)
    cluster.run_command("load", "--documents", "lease.txt", "--metadata", "client=acme", cwd=tmp_path)
    names = [f"scan-{index:02}.txt" for index in range(COPY_COUNT)]
    for name in names:
        (tmp_path / name).write_text(text)
    cluster.run_command("load", "--documents", *names, cwd=tmp_path, check=False)
    assert {passage["metadata"]["document"] for passage in cluster.client.list_passages({})} == {"lease.txt"}


def write_contract(path, party):
    path.parent.mkdir(exist_ok=True)
    path.write_text("\n\n".join(make_clauses(6, party)))


def load_files(cluster, directory, *arguments, check=True):
    return cluster.run_command("load", "--documents", *arguments, cwd=directory, check=check)


def test_copy_that_precedes_an_amendment_needs_its_fields(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/lease.txt", "Drafter")
    load_files(cluster, tmp_path, "room", "--metadata", "client=acme")
    for name, party in (("lease-signed", "Acme"), ("lease", "Acme"), ("annex", "Globex")):
        write_contract(tmp_path / f"room/{name}.txt", party)
    result = load_files(cluster, tmp_path, "room", check=False)
    check_document(cluster, "room/lease-signed.txt", [])
    check_document(cluster, "room/lease.txt", make_clauses(6, "Acme"), has_source=True, client="acme")
    check_document(cluster, "room/annex.txt", make_clauses(6, "Globex"), has_source=True)
    assert result.returncode == 1 and "3 documents submitted, 2 acknowledged, 1 rejected" in result.stdout


def test_copy_of_an_amendment_in_another_request_needs_its_fields(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/lease.txt", "Drafter")
    load_files(cluster, tmp_path, "room", "--metadata", "client=acme")
    # A request has at most 2 MiB.
    for name in ("lease.txt", "signed.txt"):
        (tmp_path / "room" / name).write_text("\n\n".join(make_clauses(6)) + " " * 1_100_000)
    result = load_files(cluster, tmp_path, "room", check=False)
    check_document(cluster, "room/signed.txt", [])
    assert result.returncode == 1 and "--metadata client=" in result.stderr


@pytest.mark.parametrize("new_name", ["0.txt", "2.txt"])
def test_renumbered_file_is_refused_until_it_has_its_fields(start_cluster, tmp_path, new_name):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/1.txt", "Acme")
    load_files(cluster, tmp_path, "room", "--metadata", "client=acme")
    stored_passages = list(cluster.client.list_passages({}))
    for name, party in ((new_name, "Acme"), ("1.txt", "Globex"), ("3.txt", "Initech")):
        write_contract(tmp_path / "room" / name, party)
    for _ in range(2):
        result = load_files(cluster, tmp_path, "room", check=False)
        assert list(cluster.client.list_passages({})) == stored_passages
        assert result.returncode == 1 and "3 documents submitted, 0 acknowledged, 3 rejected" in result.stdout
        assert "--metadata client=" in result.stderr and "none of 3 text files was loaded" in result.stderr
    load_files(cluster, tmp_path, f"room/{new_name}", "--metadata", "client=acme")
    load_files(cluster, tmp_path, "room")
    check_document(cluster, f"room/{new_name}", make_clauses(6, "Acme"), has_source=True, client="acme")
    check_document(cluster, "room/1.txt", make_clauses(6, "Globex"), has_source=True, client="acme")
    check_document(cluster, "room/3.txt", make_clauses(6, "Initech"), has_source=True)


def test_swapped_files_can_be_loaded_with_their_fields(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    for clients in (("acme", "globex"), ("globex", "acme")):
        for index, client in enumerate(clients):
            write_contract(tmp_path / f"room/{index}.txt", client)
        if clients[0] == "globex":
            assert "0 acknowledged, 2 rejected" in load_files(cluster, tmp_path, "room", check=False).stdout
        for index, client in enumerate(clients):
            load_files(cluster, tmp_path, f"room/{index}.txt", "--metadata", f"client={client}")
    load_files(cluster, tmp_path, "room")
    check_document(cluster, "room/1.txt", make_clauses(6, "acme"), has_source=True, client="acme")


def test_refused_copy_of_an_unchanged_file_does_not_stop_the_load(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/lease.txt", "Acme")
    load_files(cluster, tmp_path, "room", "--metadata", "client=acme")
    write_contract(tmp_path / "room/copy.txt", "Acme")
    write_contract(tmp_path / "room/other.txt", "Globex")
    assert "2 acknowledged, 1 rejected" in load_files(cluster, tmp_path, "room", check=False).stdout
    check_document(cluster, "room/other.txt", make_clauses(6, "Globex"), has_source=True)


def test_text_files_keep_their_position_among_json_lines(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_documents(cluster, make_document("old", make_clauses(6, "Acme"), client="acme"))
    write_contract(tmp_path / "room/1.txt", "Acme")
    write_contract(tmp_path / "room/2.txt", "Globex")
    for name, document_id in (("before.jsonl", "old"), ("after.jsonl", "room/2.txt")):
        (tmp_path / name).write_text(json.dumps({"id": document_id, "delete": True}))
    load_files(cluster, tmp_path, "before.jsonl", "room", "after.jsonl")
    assert {passage["metadata"]["document"] for passage in cluster.client.list_passages({})} == {"room/1.txt"}


def test_named_pipe_is_read_once(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/1.txt", "Acme")
    os.mkfifo(tmp_path / "room/2.txt")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(write_contract, tmp_path / "room/2.txt", "Globex")
        load_files(cluster, tmp_path, "room")
    check_document(cluster, "room/2.txt", make_clauses(6, "Globex"), has_source=True)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the new texts of two amendments are compared only in their order",
)
def test_amendment_does_not_copy_the_new_text_of_a_later_amendment(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    for name, access in (("1.txt", "open"), ("2.txt", "restricted")):
        write_contract(tmp_path / "room" / name, access)
        load_files(cluster, tmp_path, f"room/{name}", "--metadata", f"access={access}")
        write_contract(tmp_path / "room" / name, "Acme")
    load_files(cluster, tmp_path, "room", check=False)
    assert cluster.client.count_passages({"access": "open"}, contains=["Acme"]) == 0


def create_walled_key(cluster, monkeypatch, wall):
    """Also makes an admin key the default of later commands."""
    admin_secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    monkeypatch.setenv("DRIFTLESS_API_KEY", admin_secret)
    return cluster.run_command("key", "create", "ann", "--role", "write", "--deny", wall).stdout.strip()


def write_similar_contract(path, party):
    path.parent.mkdir(exist_ok=True)
    path.write_text("\n\n".join(make_clauses(6) + make_clauses(1, party)))


def test_hidden_file_does_not_stop_the_amendment_of_a_similar_contract(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(shards=2)
    secret = create_walled_key(cluster, monkeypatch, "client=acme")
    for client in ("acme", "globex"):
        write_similar_contract(tmp_path / f"room/{client}.txt", client)
        load_files(cluster, tmp_path, f"room/{client}.txt", "--metadata", f"client={client}")
    write_similar_contract(tmp_path / "room/globex.txt", "Buyer")
    result = load_files(cluster, tmp_path, "room", "--api-key", secret, check=False)
    assert "1 acknowledged, 1 rejected" in result.stdout and "may not change" in result.stderr


def test_file_with_another_source_does_not_stop_the_amendment_of_a_similar_contract(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "first/1.txt", "Acme")
    load_files(cluster, tmp_path / "first", "1.txt")
    write_similar_contract(tmp_path / "second/1.txt", "Globex")
    for party in ("Initech", "Buyer"):
        write_similar_contract(tmp_path / "second/2.txt", party)
        result = load_files(cluster, tmp_path / "second", "1.txt", "2.txt", check=False)
        assert "1 acknowledged, 1 rejected" in result.stdout and "another file" in result.stderr


@pytest.mark.parametrize("name", ["new.txt", "other.txt", "room/lease.txt"])
def test_refusal_names_all_fields_and_the_wall_on_the_id(start_cluster, tmp_path, monkeypatch, name):
    cluster = start_cluster(shards=2)
    write_documents(
        cluster, make_document("lease.txt", make_clauses(6, "Acme"), client="acme", matter="merger")
    )
    cluster.client.put_passage("lease.txt#6", "A note.", {"document": "lease.txt", "access": "restricted"})
    create_walled_key(cluster, monkeypatch, "document=lease.txt")
    write_contract(tmp_path / "other.txt", "Globex")
    load_files(cluster, tmp_path, "other.txt", "--metadata", "client=globex")
    write_contract(tmp_path / name, "Acme")
    message = load_files(cluster, tmp_path, name, check=False).stderr
    assert sorted(re.findall(r"--metadata (\w+)=", message)) == ["access", "client", "matter"]
    assert "--allow-wall-removal" in message


def test_stopped_load_writes_no_later_input(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/1.txt", "Acme")
    load_files(cluster, tmp_path, "room", "--metadata", "client=acme")
    stored_passages = list(cluster.client.list_passages({}))
    for name, party in (("room/1", "Globex"), ("room/2", "Acme"), ("mail/1", "Globex"), ("mail/2", "Buyer")):
        write_contract(tmp_path / f"{name}.txt", party)
    (tmp_path / "notes.jsonl").write_text(json.dumps({"id": "note", "text": "A note."}))
    result = load_files(cluster, tmp_path, "room", "notes.jsonl", "mail", check=False)
    assert list(cluster.client.list_passages({})) == stored_passages
    assert result.returncode == 1 and result.stderr.count(": not loaded, because earlier text files") == 3


def test_contract_without_a_field_replaces_a_deleted_document(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/2.txt", "Acme")
    load_files(cluster, tmp_path, "room", "--metadata", "access=restricted")
    write_contract(tmp_path / "room/1.txt", "Globex")
    load_files(cluster, tmp_path, "room")
    for index, party in enumerate(("Initech", "Globex", "Acme"), 1):
        write_contract(tmp_path / f"room/{index}.txt", party)
    message = load_files(cluster, tmp_path, "room", check=False).stderr
    assert 'without metadata.access, first delete the document "room/2.txt"' in message
    load_files(cluster, tmp_path, "room/3.txt", "--metadata", "access=restricted")
    write_documents(cluster, {"id": "room/2.txt", "delete": True})
    load_files(cluster, tmp_path, "room/2.txt")
    load_files(cluster, tmp_path, "room")
    check_document(cluster, "room/2.txt", make_clauses(6, "Globex"), has_source=True)
    check_document(cluster, "room/3.txt", make_clauses(6, "Acme"), has_source=True, access="restricted")


def test_advice_to_delete_names_the_fields_that_an_amendment_would_keep(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    for index, party in enumerate(("Globex", "Acme"), 1):
        write_contract(tmp_path / f"room/{index}.txt", party)
    load_files(cluster, tmp_path, "room", "--metadata", "matter=merger")
    cluster.run_command("update", "--filter", "document=room/2.txt", "--set", "review=clear")
    write_contract(tmp_path / "room/2.txt", "Globex")
    message = load_files(cluster, tmp_path, "room/2.txt", check=False).stderr
    assert "without metadata.review, first delete" in message
    assert "--metadata matter=VALUE" in message


def test_copy_is_compared_with_an_earlier_file_whose_request_is_slow(start_cluster, tmp_path):
    cluster = start_cluster(shards=2)
    for name, party in (("lease", "Acme"), ("notes", "Globex")):
        write_contract(tmp_path / f"room/{name}.txt", party)
        load_files(cluster, tmp_path, f"room/{name}.txt", "--metadata", f"client={party}")
        # A request has at most 2 MiB.
        (tmp_path / f"room/{name}.txt").write_text("\n\n".join(make_clauses(6, "Initech")) + " " * 1_100_000)

    def delay_first_file(body):
        time.sleep(2 if b"lease.txt" in body else 0)
        return body

    with run_http_proxy(lambda _: cluster.urls[0], rewrite_body=delay_first_file) as url:
        run_driftless("load", "--documents", "room", "--url", url, cwd=tmp_path, check=False)
    check_document(cluster, "room/notes.txt", make_clauses(6, "Globex"), has_source=True, client="Globex")
    check_document(cluster, "room/lease.txt", make_clauses(6, "Initech"), has_source=True, client="Acme")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="amendments are not compared with new files")
def test_amendment_does_not_copy_a_new_file_that_is_hidden_by_its_id(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(shards=2)
    secret = create_walled_key(cluster, monkeypatch, "document=room/merger.txt")
    write_contract(tmp_path / "room/notes.txt", "Drafter")
    load_files(cluster, tmp_path, "room")
    for name in ("merger", "notes"):
        write_contract(tmp_path / f"room/{name}.txt", "Acme")
    load_files(cluster, tmp_path, "room", check=False)
    assert int(cluster.run_command("count", "--contains", "Acme", "--api-key", secret).stdout) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="replaced and deleted texts are not remembered")
@pytest.mark.parametrize("cause", ["unreadable", "deleted"])
def test_rejected_file_stays_refused_after_its_original_is_gone(start_cluster, tmp_path, cause):
    cluster = start_cluster(shards=2)
    write_contract(tmp_path / "room/1.txt", "Acme")
    load_files(cluster, tmp_path, "room", "--metadata", "client=acme")
    content = gzip.compress((tmp_path / "room/1.txt").read_bytes())
    (tmp_path / "room/1.txt").unlink()
    is_unreadable = cause == "unreadable"
    write_contract(tmp_path / ("room/1.txt" if is_unreadable else "room/3.txt"), "Globex")
    (tmp_path / "deletes.jsonl").write_text(json.dumps({"id": "room/1.txt", "delete": True}))
    for data in (content[:50] if is_unreadable else content, content):
        (tmp_path / "room/2.txt.gz").write_bytes(data)
        load_files(cluster, tmp_path, "room", *([] if is_unreadable else ["deletes.jsonl"]), check=False)
    assert cluster.client.count_passages({}, contains=["Acme"]) == cluster.client.count_passages(
        {"client": "acme"}, contains=["Acme"]
    )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a file at a hidden path lists only whole copies"
)
def test_edited_file_at_a_hidden_path_stays_refused_after_a_walled_load(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(shards=2)
    secret = create_walled_key(cluster, monkeypatch, "client=globex")
    for index, client in enumerate(("acme", "globex"), 1):
        write_contract(tmp_path / f"room/{index}.txt", client)
        load_files(cluster, tmp_path, f"room/{index}.txt", "--metadata", f"client={client}")
    write_contract(tmp_path / "room/1.txt", "Initech")
    (tmp_path / "room/2.txt").write_text("\n\n".join(make_clauses(7, "acme")))
    load_files(cluster, tmp_path, "room", "--api-key", secret, check=False)
    load_files(cluster, tmp_path, "room", check=False)
    assert int(cluster.run_command("count", "--contains", "acme", "--filter", "client=globex").stdout) == 0
