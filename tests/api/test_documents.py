"""Whole documents are split, amended and deleted."""

import gzip
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("documents")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster()


def test_each_version_replaces_all_passages_of_the_previous_one(cluster):
    for count, party in ((30, "Supplier"), (4, "Vendor"), (12, "Seller")):
        clauses = make_clauses(count, party)
        reply = write_documents(cluster, make_document("msa", clauses, party=party))
        assert reply == {"acknowledged": 1, "errors": [], "passage_count": count}
        check_document(cluster, "msa", clauses, party=party)
    write_documents(cluster, {"id": "msa", "delete": True})
    check_document(cluster, "msa", [])


def test_last_line_of_a_document_wins_within_a_request(cluster):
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


def test_document_write_does_not_undo_the_delete_of_one_of_its_passages(cluster):
    document = make_document("undone", make_clauses(10_000))
    with ThreadPoolExecutor() as executor:
        write = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/documents", document)
        wait_until(lambda: cluster.client.get_passage("undone#0"), "passage 0 is written", interval_s=0)
        cluster.client.delete_passage("undone#0")
        assert write.result().expect_json()["acknowledged"] == 1
    assert cluster.client.get_passage("undone#0") is None
    write_documents(cluster, {"id": "undone", "delete": True})
    assert cluster.client.count_passages({"document": "undone"}) == 0


@pytest.mark.parametrize("metadata", [{}, {"document": None}, {"document": ["other"]}])
@pytest.mark.parametrize("removal", ["amendment", "delete", "filter"])
def test_passage_belongs_to_its_document_whatever_its_metadata(cluster, removal, metadata):
    write_documents(cluster, make_document("edited", make_clauses(3)))
    for index in (2, 40):
        cluster.client.put_passage(f"edited#{index}", "A corrected price.", metadata)
    cluster.client.put_passage("edited#02", "A passage of no document.")
    if removal == "filter":
        for is_dry_run in (True, False):
            body = {"filter": {"document": "edited"}, "dry_run": is_dry_run}
            assert cluster.client.send_request("POST", "/v1/delete", body).expect_json()["deleted_count"] == 4
    else:
        change = {"delete": True} if removal == "delete" else {"text": "New text."}
        assert write_documents(cluster, {"id": "edited"} | change)["errors"] == []
    stored = [suffix for suffix in ("1", "2", "40", "02") if cluster.client.get_passage(f"edited#{suffix}")]
    assert stored == ["02"]


def test_delete_by_document_filter_applies_its_other_conditions_to_an_edited_passage(cluster):
    write_documents(cluster, make_document("partial", make_clauses(3), state="draft"))
    cluster.client.put_passage("partial#1", "Edited.", {"state": "draft"})
    cluster.client.put_passage("partial#2", "Edited.", {"state": "signed"})
    body = {"filter": {"document": {"any_of": ["partial"]}, "state": "draft"}}
    assert cluster.client.send_request("POST", "/v1/delete", body).expect_json()["deleted_count"] == 2
    assert [index for index in range(3) if cluster.client.get_passage(f"partial#{index}")] == [2]


@pytest.mark.parametrize(
    "ids", [("2024-03-01", "2024-03-01T10:00"), ("\u00e9t\u00e9", "e\u0301te\u0301"), (70, "70.0")], ids=ascii
)
def test_delete_by_filter_spares_a_document_whose_id_spells_the_same_value(cluster, ids):
    write_documents(cluster, *(make_document(document_id, make_clauses(2)) for document_id in ids))
    cluster.client.send_request("POST", "/v1/delete", {"filter": {"document": ids[0]}}).expect_json()
    check_document(cluster, ids[0], [])
    check_document(cluster, ids[1], make_clauses(2))


def test_amendment_keeps_the_fields_that_it_does_not_name(cluster):
    clauses = make_clauses(4)
    write_documents(
        cluster, make_document("fields", clauses, client="acme", matter=7, state="draft", note="a")
    )
    cluster.client.delete_passage("fields#0")
    cluster.client.put_passage("fields#1", "Edited.", {"client": "acme", "matter": 7, "note": "a"})
    write_documents(
        cluster, make_document("fields", clauses, state="signed"), make_document("fields", clauses, note=None)
    )
    check_document(cluster, "fields", clauses, client="acme", matter=7, state="signed", note=None)
    write_documents(cluster, {"id": "fields", "delete": True}, make_document("fields", clauses))
    check_document(cluster, "fields", clauses)


@pytest.mark.parametrize(
    ("stored", "edited"),
    [
        ({"client": "acme"}, {"client": "globex"}),
        ({"client": "acme"}, {"client": None}),
        ({"client": "acme"}, {}),
        ({}, {"client": "acme"}),
    ],
    ids=str,
)
def test_amendment_must_name_a_field_in_which_the_stored_passages_differ(cluster, stored, edited):
    clauses = make_clauses(3)
    write_documents(cluster, {"id": "mixed", "delete": True}, make_document("mixed", clauses, **stored))
    cluster.client.put_passage("mixed#1", "Edited.", edited)
    (error,) = write_documents(cluster, make_document("mixed", clauses))["errors"]
    assert error["status"] == 409 and "metadata.client" in error["message"]
    assert cluster.client.get_passage("mixed#1")["text"] == "Edited."
    write_documents(cluster, make_document("mixed", clauses, client="globex"))
    check_document(cluster, "mixed", clauses, client="globex")


@pytest.mark.parametrize("metadata", [{}, {"document": "ledger"}], ids=str)
def test_document_is_not_created_over_passages_that_no_document_write_made(cluster, metadata):
    write_documents(cluster, {"id": "invoice", "delete": True})
    for number in (0, 1041):
        cluster.client.put_passage(f"invoice#{number}", "An amount is due.", metadata)
    document = make_document("invoice", ["A template."])
    (error,) = write_documents(cluster, document)["errors"]
    assert error["status"] == 409 and '"invoice#0"' in error["message"]
    for number in (0, 1041):
        assert cluster.client.get_passage(f"invoice#{number}")["text"] == "An amount is due."
    write_documents(cluster, {"id": "invoice", "delete": True}, document)
    check_document(cluster, "invoice", ["A template."])


def test_amendment_reads_the_metadata_of_passages_that_all_differ(cluster):
    passages = [
        {"id": f"paged#{index}", "text": "Old.", "metadata": {"document": "paged", "note": f"{index:016000}"}}
        for index in range(400)
    ]
    cluster.client.load_passages(passages)
    write_documents(cluster, make_document("paged", make_clauses(2), note="new"))
    assert sum(cluster.client.get_passage(passage["id"]) is not None for passage in passages) == 2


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
        "is null": make_document("null", ["text"], document=None),
        "expected 1 to 8": make_document([], ["text"]),
        "limit is 512": make_document("i" * 511, ["text"]),
    }
    errors = write_documents(cluster, *invalid_documents.values())["errors"]
    for cause, error in zip(invalid_documents, errors, strict=True):
        assert cause in error["message"]
    check_document(cluster, "kept", make_clauses(3))


def test_request_that_would_repeat_large_metadata_too_often_is_refused(cluster):
    def make_large_document(document_id, passage_count):
        return make_document(document_id, make_clauses(passage_count), note="x" * 16_000)

    documents = [
        make_large_document(f"large-{index}", count) for index, count in enumerate([3000, 1200, 1200, 20])
    ]
    reply = write_documents(cluster, *documents)
    assert [(error["line"], "alone" in error["message"]) for error in reply["errors"]] == [
        (1, False),
        (3, True),
    ]
    assert (
        cluster.client.count_passages({"note": "x" * 16_000, "document": [line["id"] for line in documents]})
        == 1220
    )


def test_document_whose_repeated_metadata_exceeds_128_mib_is_refused(cluster):
    line = {"id": "repeated", "passages": ["a" * 500] * 9000, "metadata": {"note": "x" * 15_000}}
    (error,) = write_documents(cluster, line)["errors"]
    assert error["status"] == 400 and "128 MiB" in error["message"]


def test_errors_keep_their_line_numbers_across_groups(cluster):
    lines = [json.dumps({"id": f"many-{index}", "text": "Text.", "test": "many"}) for index in range(5000)]
    lines[700], lines[701], lines[4900] = (
        "{",
        "",
        json.dumps({"id": "many", "text": "Text.", "document": "other"}),
    )
    reply = cluster.client.send_request("POST", "/v1/documents", "\r\n".join(lines).encode()).expect_json()
    assert [error["line"] for error in reply["errors"]] == [701, 4901]
    assert (
        reply["acknowledged"]
        == reply["passage_count"]
        == cluster.client.count_passages({"test": "many"})
        == 4997
    )


def test_load_reads_text_files_as_users_save_them_and_json_lines(cluster, tmp_path):
    clauses = make_clauses(1000, "Lessee")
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
        check_document(cluster, document_id, clauses, has_source=document_id != "lease", client="acme")


def test_load_of_a_directory_amends_its_documents_and_keeps_their_metadata(cluster, tmp_path):
    path = tmp_path / "matter/2024/supply.txt"
    path.parent.mkdir(parents=True)
    path.with_suffix(".xlsx").touch()
    for clauses, flags in (
        (make_clauses(20, "Carrier"), ["--metadata", "client=acme"]),
        (make_clauses(7, "Carrier"), []),
    ):
        path.write_text("\n\n".join(clauses))
        assert (
            "supply.xlsx"
            in cluster.run_command("load", "--documents", "matter/", *flags, cwd=tmp_path).stderr
        )
        check_document(cluster, "matter/2024/supply.txt", clauses, has_source=True, client="acme")
    assert "needs --documents" in cluster.run_command("load", path, check=False).stderr


@pytest.mark.parametrize(
    "first_spelling", ["{name}/a.txt", "./{name}", "{name}//", "{root}/{name}/.", "../{base}/{name}"]
)
def test_every_spelling_of_a_path_amends_the_same_document(cluster, tmp_path, first_spelling):
    name = tmp_path.name
    (tmp_path / name).mkdir()
    spellings = [
        first_spelling,
        "{name}/",
        "./{name}/a.txt",
        "{name}/./a.txt",
        "{root}//{name}",
        "{name}/../{name}",
    ]
    for version, spelling in enumerate(spellings):
        (tmp_path / name / "a.txt").write_text(f"Version {version} of {name}")
        path = spelling.format(name=name, root=tmp_path, base=tmp_path.name)
        flags = ["--metadata", f"client={name}" if version == 0 else f"version={version}"]
        cluster.run_command("load", "--documents", path, *flags, cwd=tmp_path)
        (passage,) = cluster.client.list_passages({"client": name})
        assert passage["text"] == f"Version {version} of {name}"


def test_different_files_with_one_name_stay_separate_documents(cluster, tmp_path):
    (tmp_path / "globex").mkdir()
    clients = {"nda.txt": "initech", "globex/nda.txt": "globex"}
    for version in range(2):
        for path, client in clients.items():
            (tmp_path / path).write_text(f"Version {version} for {client}")
            flags = ["--metadata", f"client={client}"] if version == 0 else []
            cluster.run_command("load", "--documents", path, *flags, cwd=tmp_path)
    # This file's path is the other document's ID.
    cluster.run_command("load", "--documents", "nda.txt", cwd=tmp_path / "globex", check=False)
    for path, client in clients.items():
        check_document(cluster, path, [f"Version 1 for {client}"], has_source=True, client=client)


def read_document(cluster, query):
    return cluster.client.send_request("GET", f"/v1/document?{query}")


def test_document_is_read_in_numeric_order_across_gaps_and_pages(cluster):
    clauses = make_clauses(1200)
    write_documents(cluster, make_document("a b#1", clauses), make_document("a b", make_clauses(2)))
    cluster.client.delete_passage("a b#1#9")
    cluster.client.put_passage("a b#1#10", "Edited.")
    expected_texts = [*clauses[:9], "Edited.", *clauses[11:]]
    for query, texts, next_start in (
        ("", expected_texts[:1000], 1001),
        ("&start=8&limit=3", expected_texts[8:11], 12),
        ("&start=1198&limit=2", expected_texts[-2:], None),
        ("&start=1200", [], None),
    ):
        page = read_document(cluster, "id=a+b%231" + query).expect_json()
        assert ([passage["text"] for passage in page["passages"]], page["next_start"]) == (texts, next_start)
    lines = cluster.run_command("document", "a b#1").stdout.splitlines()
    assert [json.loads(line)["text"] for line in lines] == expected_texts
    output = cluster.run_command("document", "a b#1", "--text", "--start", "8", "--limit", "2").stdout
    assert output == f"{clauses[8]}\n\nEdited.\n\n"


def test_digest_depends_on_the_content_and_not_on_the_writes_that_led_to_it(cluster):
    def read_digest(query=""):
        return read_document(cluster, "id=digested" + query).expect_json()["digest"]

    clauses = make_clauses(20)
    write_documents(cluster, make_document("digested", clauses))
    digests = [read_digest()]
    assert read_digest("&start=17&limit=1") == digests[0]
    for index in range(len(clauses)):
        cluster.client.put_passage(
            f"digested#{index}", clauses[index], {"document": "digested", "note": index}
        )
        digests.append(read_digest())
    write_documents(cluster, {"id": "digested", "delete": True}, make_document("digested", clauses[::-1]))
    digests.append(read_digest())
    assert len(set(digests)) == len(digests)
    write_documents(cluster, make_document("digested", clauses))
    assert read_digest() == digests[0]


def test_line_with_passages_stores_them_as_they_are(cluster):
    passages = ["1. Rent.\n\n2. Term.", {"text": "Signed.", "page": 2}]
    assert write_documents(cluster, {"id": "split", "passages": passages})["passage_count"] == 2
    check_document(cluster, "split", [passages[0], "Signed."])


def test_line_with_possible_duplicates_is_refused(cluster):
    (error,) = write_documents(cluster, {"id": ["copy"], "text": "Text.", "possible_duplicates": ["a"]})[
        "errors"
    ]
    assert error["status"] == 400 and "possible_duplicates" in error["message"]


def test_shard_refuses_only_the_line_whose_metadata_does_not_fit_the_schema(cluster):
    cluster.client.declare_field("amount", "number")
    lines = [
        make_document("typed", ["First."], amount=1),
        make_document("typed", ["Second."], amount="many"),
        make_document("typed", ["Third."], state="signed"),
    ]
    (error,) = write_documents(cluster, *lines)["errors"]
    assert (error["line"], error["status"]) == (2, 400) and "many" in error["message"]
    check_document(cluster, "typed", ["Third."], amount=1, state="signed")


def test_document_has_at_most_131072_passages(cluster):
    (error,) = write_documents(cluster, {"id": "endless", "passages": ["a"] * (2**17 + 1)})["errors"]
    assert error["status"] == 400 and "131072" in error["message"].replace(",", "")


def test_list_fills_its_page_although_few_shards_have_the_matches(start_cluster):
    cluster = start_cluster(shards=40, replicas=1, nodes=1, etcd_members=1)
    write_documents(cluster, *(make_document(f"lease-{index:02}", make_clauses(90)) for index in range(30)))
    expected_ids = sorted(f"lease-{index:02}#{number}" for index in range(30) for number in range(90))
    for body, count in (({"limit": 500}, 500), ({"filter": {"document": "lease-00"}, "limit": 100}, 90)):
        page = cluster.client.send_request("POST", "/v1/list", body).expect_json()
        assert [passage["id"] for passage in page["passages"]] == expected_ids[:count]
        assert (page["next_cursor"] is None) == (count == 90)


def test_document_read_names_an_unknown_id_and_an_invalid_parameter(cluster):
    assert "unknown" in read_document(cluster, "id=unknown").expect_error(404)
    for name, query in (
        ("id", ""),
        ("start", "id=a&start=-1"),
        ("limit", "id=a&limit=1001"),
        ("x", "id=a&x=1"),
    ):
        assert name in read_document(cluster, query).expect_error(400)
