"""A file is compared with the old and the new texts of the documents that the same load amends."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.documents import check_document, make_clauses, make_document, write_documents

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
