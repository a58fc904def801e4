"""Whole documents are split, amended and deleted."""

import gzip
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("documents")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def make_clauses(count, party="Supplier"):
    return [
        f"{index % 900 + 1}. Duty\n\nThe {party} shall {'deliver and ' * 10}report on lot {index}."
        for index in range(count)
    ]


def make_document(document_id, clauses, **metadata):
    return {"id": document_id, "text": "\n\n".join(clauses), "metadata": metadata}


def write_documents(cluster, *lines):
    return cluster.client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()


def check_document(cluster, document_id, clauses, **metadata):
    stored = cluster.client.list_passages({"document": document_id})
    assert {passage["id"]: (passage["text"], passage["metadata"]) for passage in stored} == {
        f"{document_id}#{index}": (text, metadata | {"document": document_id})
        for index, text in enumerate(clauses)
    }


def test_each_version_replaces_all_passages_of_the_previous_one(cluster):
    for count, party in ((30, "Supplier"), (4, "Vendor"), (12, "Seller")):
        clauses = make_clauses(count, party)
        reply = write_documents(cluster, make_document("msa", clauses, party=party))
        assert reply == {"acknowledged": 1, "errors": [], "passage_count": count}
        check_document(cluster, "msa", clauses, party=party)
    write_documents(cluster, {"id": "msa", "delete": True})
    check_document(cluster, "msa", [])


def test_last_line_of_a_document_wins_within_a_request(cluster):
    # The metadata expands the request beyond what the gateway writes at once.
    versions = [make_document("twice", make_clauses(count), note="x" * 16_000) for count in (2, 700, 600)]
    write_documents(cluster, *versions)
    check_document(cluster, "twice", make_clauses(600), note="x" * 16_000)


def test_concurrent_amendments_leave_one_whole_version(cluster):
    versions = [make_clauses(300, "Vendor"), make_clauses(200, "Seller")]

    def write_version(index):
        document = make_document("contended", versions[index], draft=index)
        return (
            cluster.get_client(index)
            .send_request("POST", "/v1/documents", document)
            .expect_json()["acknowledged"]
        )

    with ThreadPoolExecutor() as executor:
        for _ in range(10):
            assert list(executor.map(write_version, range(2))) == [1, 1]
            draft = cluster.client.get_passage("contended#0")["metadata"]["draft"]
            check_document(cluster, "contended", versions[draft], draft=draft)


def test_amendment_spares_documents_with_similar_ids(cluster):
    ids = ["caf\u00e9", "cafe\u0301", "caf\u00e9#1"]
    write_documents(
        cluster, *(make_document(document_id, make_clauses(3), test="similar") for document_id in ids)
    )
    cluster.client.put_passage("note", "A lawyer's note.", {"document": ids[0], "test": "similar"})
    write_documents(cluster, make_document(ids[0], make_clauses(1), test="similar"))
    assert cluster.client.count_passages({"test": "similar"}) == 1 + 3 + 3 + 1


def test_invalid_document_is_named_and_keeps_its_stored_version(cluster):
    write_documents(cluster, make_document("kept", make_clauses(3)))
    invalid_documents = {
        "16 MiB": make_document("kept", ["x" * (2**24 + 1)]),
        "blank": make_document("kept", ["\ufeff \f"]),
        "metadata.document": make_document("kept", ["text"], document="other"),
        "limit is 512": make_document("i" * 511, ["text"]),
    }
    errors = write_documents(cluster, *invalid_documents.values())["errors"]
    for cause, error in zip(invalid_documents, errors, strict=True):
        assert cause in error["message"]
    check_document(cluster, "kept", make_clauses(3))


def test_load_reads_text_files_as_users_save_them_and_json_lines(cluster, tmp_path):
    clauses = make_clauses(1000)
    text = "\n\n".join(clauses)
    (tmp_path / "lease.TXT").write_bytes(("\ufeff" + text.replace("\n", "\r\n")).encode())
    (tmp_path / "lease.md.gz").write_bytes(gzip.compress(text.encode()))
    (tmp_path / "latin1.txt").write_bytes(b"one\nZ\xfcrich")
    files = ["latin1.txt", "./lease.TXT", "lease.md.gz"]
    result = cluster.run_command(
        "load", "--documents", "--metadata", "client=acme", *files, cwd=tmp_path, check=False
    )
    assert result.returncode != 0 and "latin1.txt:2: the text is not valid UTF-8" in result.stderr
    cluster.run_command(
        "load",
        "--documents",
        "-",
        input=encode_json_lines([make_document("lease", clauses, client="acme")]).decode(),
    )
    for document_id in (*files[1:], "lease"):
        check_document(cluster, document_id, clauses, client="acme")


def test_load_of_a_directory_amends_its_documents_and_keeps_their_metadata(cluster, tmp_path):
    path = tmp_path / "matter/2024/supply.txt"
    path.parent.mkdir(parents=True)
    path.with_suffix(".pdf").touch()
    for clauses, flags in ((make_clauses(20), ["--metadata", "client=acme"]), (make_clauses(7), [])):
        path.write_text("\n\n".join(clauses))
        assert (
            "supply.pdf" in cluster.run_command("load", "--documents", "matter/", *flags, cwd=tmp_path).stderr
        )
        check_document(cluster, "matter/2024/supply.txt", clauses, client="acme")
    assert "needs --documents" in cluster.run_command("load", path, check=False).stderr
