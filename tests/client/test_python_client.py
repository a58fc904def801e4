"""The Python client against a real cluster."""

import ssl
from concurrent.futures import ThreadPoolExecutor
from datetime import date

import pytest
from driftless import (
    BulkError,
    Client,
    Deletion,
    Document,
    FieldDeclaration,
    Group,
    PartialAnswerError,
    Passage,
    RequestError,
    UnavailableError,
)
from support.documents import make_clauses

TIMEOUT_MS = 30_000


@pytest.mark.smoke
@pytest.mark.usefixtures("both_clients")
def test_round_trips_passages_and_searches_exactly(start_cluster, sample_passages):
    cluster = start_cluster()
    with Client(cluster.urls) as client:
        writes = (
            Passage(passage["id"], passage["text"], passage.get("metadata", {}))
            for passage in sample_passages
        )
        assert client.write_passages(writes) == len(sample_passages)

        query = sample_passages[7]["text"]
        expected = cluster.client.search(query, k=6)["hits"]
        first_page = client.search(query, k=3, timeout_ms=TIMEOUT_MS)
        second_page = client.search(query, k=3, cursor=first_page.next_cursor, timeout_ms=TIMEOUT_MS)
        assert [(hit.id, hit.distance, hit.text) for hit in first_page.hits + second_page.hits] == [
            (hit["id"], hit["distance"], hit["text"]) for hit in expected
        ]

        passage_id = "a/b ?#%合同"
        version = client.put_passage(passage_id, "Kündigung", {"tags": ["x", 1]})
        client.put_passage("copy", "Kündigung", {"tags": "x"})
        stored = client.get_passage(passage_id)
        assert (stored.text, stored.metadata, stored.version) == ("Kündigung", {"tags": ["x", 1]}, version)
        answer = client.search("Kündigung", filter={"tags": "x"}, collapse=True, timeout_ms=TIMEOUT_MS)
        assert [(hit.id, hit.copy_count) for hit in answer.hits] == [(passage_id, 2)]
        (reranked,) = client.search("Kündigung", k=1, rerank=True, timeout_ms=TIMEOUT_MS).hits
        assert reranked.rerank_score > reranked.score
        assert client.delete_passage(passage_id) > version
        assert client.get_passage(passage_id) is None
        assert client.get_cluster_state()["space"] == answer.space

        with ThreadPoolExecutor(8) as executor:
            texts = executor.map(
                lambda passage: client.get_passage(passage["id"]).text, sample_passages[:200]
            )
            assert list(texts) == [passage["text"] for passage in sample_passages[:200]]


def test_reports_invalid_input_and_applies_the_rest(start_cluster, monkeypatch):
    monkeypatch.setattr("driftless.bulk.MAX_BATCH_LINE_COUNT", 2)
    with Client(start_cluster(shards=1).urls) as client:
        with pytest.raises(RequestError, match="1000") as raised:
            client.search("notice", k=1001)
        assert (raised.value.status, raised.value.code) == (400, "invalid_argument")

        writes = [
            Passage("a", "one"),
            Passage("b", "two"),
            Deletion("a"),
            Passage("c", " "),
            Passage("b", "new"),
        ]
        with pytest.raises(BulkError) as raised:
            client.write_passages(writes)
        assert (raised.value.submitted_count, raised.value.acknowledged_count) == (5, 4)
        assert [(error.index, error.id, error.is_outcome_unknown) for error in raised.value.errors] == [
            (3, "c", False)
        ]
        assert client.get_passage("a") is None
        assert client.get_passage("b").text == "new"


@pytest.mark.usefixtures("both_clients")
def test_fails_over_from_a_killed_and_from_a_paused_gateway(start_cluster):
    cluster = start_cluster(shards=1)
    names = cluster.list_names("gateway")
    with Client(cluster.urls) as client:
        for name in names:
            cluster.kill_processes(name)
            version = client.put_passage("a", f"written without {name}")
            assert client.get_passage("a").version == version
            cluster.start_processes(name)
            cluster.wait_for_full_answers()
        for name in names:
            cluster.pause_processes(name)
            assert [hit.id for hit in client.search("written", timeout_ms=3000).hits] == ["a"]
            cluster.resume_processes(name)

    cluster.kill_processes(*names)
    with Client(cluster.urls, retry_timeout_s=0.2) as client, pytest.raises(UnavailableError):
        client.put_passage("b", "never sent")


def test_raises_for_a_partial_answer(start_cluster):
    cluster = start_cluster(shards=2, replicas=1, nodes=2)
    with Client(cluster.urls) as client:
        client.write_passages(Passage(str(index), f"clause {index}") for index in range(40))
        surviving_ids = {str(index) for index in range(40) if client.get_passage(str(index)).shard == 0}
        cluster.kill_processes(client.get_cluster_state()["shards"][1]["replicas"][0]["node"])
        with pytest.raises(PartialAnswerError, match=r"1 \(unreachable\)") as raised:
            client.search("clause", k=100, timeout_ms=5000)
        assert {hit.id for hit in raised.value.partial_answer.hits} == surviving_ids


def test_declares_lists_and_removes_a_field(start_cluster):
    with Client(start_cluster(shards=2).urls) as client:
        client.declare_field("signed on", "date", "dmy", required=True)
        assert client.get_schema() == [FieldDeclaration("signed on", "date", "dmy", required=True)]
        with pytest.raises(RequestError, match="soon"):
            client.put_passage("a", "Rent.", {"signed on": "soon"})
        client.remove_declaration("signed on")
        assert client.get_schema() == []


@pytest.mark.usefixtures("both_clients")
def test_uses_tls_and_an_api_key(start_cluster):
    cluster = start_cluster(shards=1, tls=True)
    tls_directory = cluster.directory / "tls"
    create_key = ["key", "create", "--tls-directory", tls_directory]
    cluster.run_command("schema", "set", "client", "--type", "keyword", "--tls-directory", tls_directory)
    cluster.run_command(*create_key, "root", "--role", "admin")
    secret = cluster.run_command(
        *create_key, "ann", "--role", "write", "--deny", "client=acme"
    ).stdout.strip()
    ssl_context = ssl.create_default_context(cafile=tls_directory / "ca.crt")

    with Client(cluster.urls, api_key=secret, ssl_context=ssl_context) as client:
        assert client.put_passage("a", "visible") is None
        assert [hit.id for hit in client.search("visible", timeout_ms=TIMEOUT_MS).hits] == ["a"]
        with pytest.raises(RequestError, match="status=403"):
            client.put_passage("b", "hidden", {"client": "acme"})
    with (
        Client(cluster.urls, ssl_context=ssl_context) as client,
        pytest.raises(RequestError, match="status=401"),
    ):
        client.search("visible")
    with (
        Client(cluster.urls, api_key=secret, retry_timeout_s=0) as client,
        pytest.raises(UnavailableError, match="CERTIFICATE"),
    ):
        client.search("visible")


def test_reads_a_document_and_updates_its_metadata(start_cluster):
    clauses = make_clauses(1100)
    with Client(start_cluster().urls) as client:
        client.write_documents([Document("a/b &c", "\n\n".join(clauses), {"state": "draft"})])
        change = {"set": {"signed": date(2024, 3, 1)}, "remove": ["state"]}
        assert client.update_passages({"state": "draft"}, **change, dry_run=True) == len(clauses)
        assert client.update_passages({"state": "draft"}, **change) == len(clauses)
        assert [passage.text for passage in client.get_document("a/b &c")] == clauses
        (passage,) = client.get_document("a/b &c", start=7, limit=1)
        assert (passage.id, passage.metadata) == ("a/b &c#7", {"document": "a/b &c", "signed": "2024-03-01"})
        assert client.get_document("unknown") is None


@pytest.mark.usefixtures("both_clients")
def test_loads_finds_and_deletes_whole_contracts(start_cluster):
    text = "\n\n".join(["The tenant shall " + "pay and " * 30 + "report."] * 3)
    with Client(start_cluster().urls) as client:
        documents = [Document(f"lease-{day}", text, {"signed": date(2024, 3, day)}) for day in (1, 2, 3)]
        assert client.write_documents([*documents, Deletion("lease-3")]) == 4
        hits = client.search("tenant", collapse="document", timeout_ms=TIMEOUT_MS).hits
        assert [hit.id for hit in hits] == ["lease-1#0", "lease-2#0"]
        recent = {"signed": {"gt": date(2024, 3, 1)}}
        assert [passage.id for passage in client.list_passages(recent, page_size=2)] == [
            f"lease-2#{index}" for index in range(3)
        ]
        assert client.count_passages(recent, contains="and report", excludes=["landlord"]) == 3
        assert client.count_passages(recent, match="repor! NOT landlord") == 3
        assert client.count_passages(recent, contains="report the tenant") == 2
        assert client.count_passages(recent, contains="report the tenant", scope="document") == 3
        assert client.search("tenant", match="tenant /9 pays", timeout_ms=TIMEOUT_MS).hits == []
        assert client.count_passages(distinct="document") == 2
        assert client.count_groups("signed", contains="tenant") == [
            Group("2024-03-01", 3),
            Group("2024-03-02", 3),
        ]
        assert client.count_groups("document", recent, distinct="signed") == [Group("lease-2", 1)]
        assert list(client.list_passages(excludes="the tenant")) == []
        assert client.search("tenant", contains=["tenant", "pays"], timeout_ms=TIMEOUT_MS).hits == []
        assert client.delete_passages(recent, dry_run=True) == 3
        assert (client.count_passages(), client.delete_passages(recent), client.count_passages(recent)) == (
            6,
            3,
            0,
        )
        with pytest.raises(RequestError, match="sigend"):
            client.delete_passages({"sigend": {"none_of": date(2024, 3, 1)}})
        assert client.delete_passages({"document": {"none_of": "lease-2"}}, confirm=True) == 3


@pytest.mark.usefixtures("both_clients")
def test_conditional_writes_fail_after_a_change(start_cluster):
    with Client(start_cluster().urls) as client:
        first_version = client.put_passage("a", "first", if_none_match="*")
        second_version = client.put_passage("a", "second", if_match=client.get_passage("a").etag)
        with pytest.raises(RequestError, match="status=412"):
            client.put_passage("a", "third", if_none_match="*")
        with pytest.raises(RequestError, match="status=412"):
            client.delete_passage("a", if_match=first_version)
        client.delete_passage("a", if_match=second_version)
        assert client.get_passage("a") is None


def test_erasure_returns_or_names_the_awaited_node(start_cluster):
    cluster = start_cluster(shards=1)
    with Client(cluster.urls) as client:
        client.erase_deleted_passages()
        cluster.kill_processes("node-2")
        with pytest.raises(TimeoutError, match="node-2"):
            client.erase_deleted_passages(timeout_s=1)


def test_finalize_upgrade_returns_the_cluster_version(start_cluster):
    with Client(start_cluster(shards=1, nodes=1).urls) as client:
        assert client.finalize_upgrade() == client.get_cluster_state()["cluster_version"] == 2


def test_split_returns_or_names_the_awaited_shard(start_cluster):
    cluster = start_cluster(shards=1)
    with Client(cluster.urls) as client:
        client.split_shards(2)
        assert len(client.get_cluster_state()["shards"]) == 2
        cluster.kill_processes("node-2")
        with pytest.raises(TimeoutError, match="shard"):
            client.split_shards(4, timeout_s=1)
