"""A backup stays complete, and keeps its documents and walls, whatever changes while it runs."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.binary import get_model_space, run_driftless
from support.client import Client, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.http_proxy import run_http_proxy
from support.proxy import TcpProxy
from support.waiting import wait_until


def load_filler(cluster):
    """Gives each of two shards at least two pages."""
    cluster.client.load_passages(
        [{"id": f"filler-{index}", "text": "clause " * 3000} for index in range(300)]
    )


def is_later_page(path):
    return path.startswith("/v1/export/passages") and not path.endswith("after=0")


def run_backup_around(cluster, directory, apply_change, *flags, **options):
    """apply_change runs after the first page of shard 0, and before all other pages."""
    pending_changes = [apply_change]

    def select_url(path):
        if is_later_page(path) and pending_changes:
            pending_changes.pop()()
        return cluster.urls[0]

    with run_http_proxy(select_url) as url:
        result = run_driftless("backup", directory, "--concurrency", 1, "--url", url, *flags, **options)
    assert not pending_changes
    return result


def create_key(client, name, role, **fields):
    return client.send_request("POST", "/v1/keys", {"name": name, "role": role} | fields).expect_json()[
        "secret"
    ]


def connect(cluster, secret):
    return Client(cluster.urls[0], headers={"Authorization": f"Bearer {secret}"})


def test_documents_that_change_during_a_backup_are_restored_whole(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=3)
    draft, signed = make_clauses(20, "Tenant"), make_clauses(40, "Lessee")
    ids = ["shortened", "extended", "deleted", "updated", "unchanged"]
    write_documents(source, *(make_document(document_id, draft) for document_id in ids))
    load_filler(source)

    def change_documents():
        lines = [
            make_document("shortened", signed[:3]),
            make_document("extended", signed),
            make_document("created", signed),
        ]
        write_documents(source, *lines, {"id": "deleted", "delete": True})
        source.run_command("update", "--filter", "document=updated", "--set", "client=acme")

    run_backup_around(source, tmp_path, change_documents)
    target.run_command("restore", tmp_path)
    expected_clauses = {
        "shortened": signed[:3],
        "extended": signed,
        "created": signed,
        "deleted": [],
        "unchanged": draft,
    }
    for document_id, clauses in expected_clauses.items():
        check_document(target, document_id, clauses)
    check_document(target, "updated", draft, client="acme")


def write_document_on_last_shard(source):
    """Return the ID of a document that has only its passage 1. That is on shard 1, and passage 0 on shard 0."""
    ids = [f"lease-{index}" for index in range(50)]
    write_documents(source, *(make_document(each, make_clauses(2)) for each in ids))
    document_id = next(
        each
        for each in ids
        if all(source.client.get_passage(f"{each}#{index}")["shard"] == index for index in (0, 1))
    )
    source.client.delete_passage(f"{document_id}#0")
    return document_id


@pytest.mark.parametrize(("move_count", "is_by_filter"), [(1, False), (3, False), (3, True)])
def test_document_that_moves_between_the_listings_of_two_shards_is_saved(
    start_cluster, tmp_path, move_count, is_by_filter
):
    source, target = start_cluster(shards=2), start_cluster(shards=2)
    document_id = write_document_on_last_shard(source)
    moves = []

    def select_url(path):
        # A listing of all later versions has the largest bound.
        is_listing = path.startswith("/v1/export/ids") and str(2**63 - 1) in path and len(moves) < move_count
        if is_listing and "shard=0" in path:
            write_documents(source, make_document(document_id, make_clauses(2)))
            if is_by_filter:
                source.client.put_passage(
                    f"{document_id}#0", "Draft.", {"document": document_id, "state": "draft"}
                )
                source.client.send_request("POST", "/v1/delete", {"filter": {"state": "draft"}}).expect_json()
            else:
                source.client.delete_passage(f"{document_id}#0")
        elif is_listing or path.startswith("/v1/export/passages?shard=1&"):
            write_documents(source, make_document(document_id, make_clauses(1, "Vendor")))
            if is_listing:
                moves.append(path)
        return source.urls[0]

    with run_http_proxy(select_url) as url:
        run_driftless("backup", tmp_path, "--concurrency", 1, "--url", url)
    target.run_command("restore", tmp_path)
    check_document(target, document_id, make_clauses(1, "Vendor"))
    assert len(moves) == move_count


@pytest.mark.parametrize("delete_filter", [{"document": "lease"}, {"client": "acme"}])
def test_delete_of_a_whole_document_removes_its_first_passage_last(start_cluster, delete_filter):
    """A backup may omit the document from then on, even if the delete is interrupted."""
    cluster = start_cluster(shards=2)
    write_documents(cluster, make_document("lease", make_clauses(8000), client="acme"))
    with ThreadPoolExecutor() as executor:
        body = {"filter": delete_filter, "confirm": True}
        delete = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/delete", body)
        wait_until(lambda: not cluster.client.get_passage("lease#0"), "passage 0 is deleted", interval_s=0)
        assert cluster.client.count_passages() == 0
        delete.result().expect_json()


def test_deletes_of_passages_that_no_amendment_has_written_need_no_further_listing(start_cluster, tmp_path):
    source = start_cluster(shards=1)
    write_documents(source, make_document("lease", make_clauses(2)))
    listings = []

    def select_url(path):
        is_listing = path.startswith("/v1/export/ids") and str(2**63 - 1) in path
        if is_listing:
            listings.append(path)
        if len(listings) < 10:
            source.client.put_passage("note#0", "Note.")
            source.client.delete_passage("note#0")
            write_documents(source, make_document("draft", ["Draft."]), make_document("lease", ["Amended."]))
            source.client.send_request("POST", "/v1/delete", {"filter": {"document": "draft"}}).expect_json()
        return source.urls[0]

    with run_http_proxy(select_url) as url:
        run_driftless("backup", tmp_path, "--url", url)
    assert len(listings) == 2


def count_listings_beside_deletes(cluster, directory, delete_filter):
    """Before each of the first nine listings, a document is amended, and delete_filter's matches are deleted."""
    listings = []

    def select_url(path):
        if path.startswith("/v1/export/ids") and str(2**63 - 1) in path:
            listings.append(path)
        if len(listings) < 10:
            for party in ("Seller", "Vendor"):
                write_documents(
                    cluster, make_document("lease", make_clauses(2, party), client="acme", part="body")
                )
            cluster.client.put_passage(
                "lease#1", "Annex.", {"document": "lease", "client": "acme", "part": "annex"}
            )
            cluster.client.send_request(
                "POST", "/v1/delete", {"filter": delete_filter, "confirm": True}
            ).expect_json()
        return cluster.urls[0]

    with run_http_proxy(select_url) as url:
        run_driftless("backup", directory, "--url", url)
    return len(listings)


@pytest.mark.parametrize("delete_filter", [{"document": "lease"}, {"client": "acme"}])
def test_deletes_of_whole_documents_need_no_further_listing(start_cluster, tmp_path, delete_filter):
    assert count_listings_beside_deletes(start_cluster(shards=1), tmp_path, delete_filter) == 2


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a shard keeps no ID of a deleted passage"
)
def test_backup_ends_beside_partial_deletes_of_amended_documents(start_cluster, tmp_path):
    if count_listings_beside_deletes(start_cluster(shards=1), tmp_path, {"part": "body"}) >= 10:
        pytest.fail("the backup listed the shard again until the deletes ended")


@pytest.mark.parametrize("is_amended_again", [False, True])
def test_document_that_moves_to_an_exported_shard_is_saved(start_cluster, tmp_path, is_amended_again):
    source, target = start_cluster(shards=2), start_cluster(shards=2)
    document_id = write_document_on_last_shard(source)

    def select_url(path):
        if path.startswith("/v1/export/passages?shard=1&"):
            write_documents(source, make_document(document_id, make_clauses(1, "Vendor")))
        if is_amended_again and path.startswith("/v1/export/ids"):
            write_documents(source, make_document(document_id, make_clauses(1, "Buyer")))
        return source.urls[0]

    with run_http_proxy(select_url) as url:
        run_driftless("backup", tmp_path, "--concurrency", 1, "--url", url)
    target.run_command("restore", tmp_path)
    check_document(target, document_id, make_clauses(1, "Buyer" if is_amended_again else "Vendor"))


def test_backup_beside_a_stream_of_amendments_has_whole_documents(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=3)
    versions = [make_clauses(count, f"Party {count}") for count in (30, 4, 17)]
    ids = [f"lease-{index}" for index in range(20)]
    write_documents(source, *(make_document(document_id, versions[0]) for document_id in ids))
    load_filler(source)
    stop_event, replies = threading.Event(), []

    def amend_documents():
        client = source.get_client(1)
        while not stop_event.is_set():
            line = make_document(ids[len(replies) % len(ids)], versions[len(replies) % len(versions)])
            replies.append(
                client.send_request("POST", "/v1/documents", encode_json_lines([line])).expect_json()
            )

    with ThreadPoolExecutor() as executor:
        amendments = executor.submit(amend_documents)
        try:
            wait_until(lambda: replies, "an amendment is acknowledged")
            source.run_command("backup", tmp_path)
        finally:
            stop_event.set()
    amendments.result()
    target.run_command("restore", tmp_path)
    for document_id in ids:
        document = target.client.send_request("GET", f"/v1/document?id={document_id}").expect_json()
        assert [passage["text"] for passage in document["passages"]] in versions


def test_backup_fails_if_its_url_moves_to_another_cluster(start_cluster, tmp_path):
    old, new = start_cluster(shards=2), start_cluster(shards=4)
    load_filler(old)
    load_filler(new)
    conditions = [
        is_later_page,
        lambda path: path == "/v1/export/keys",
        lambda path: path == "/v1/export/model",
    ]
    for index, condition in enumerate(conditions):
        with run_http_proxy(lambda path, is_moved=condition: (new if is_moved(path) else old).urls[0]) as url:
            result = run_driftless("backup", tmp_path / str(index), "--url", url, check=False)
        assert result.returncode == 1 and "another cluster" in result.stderr
        assert not (tmp_path / str(index) / "manifest.json").exists()


def test_no_restored_key_sees_a_passage_that_it_never_could(start_cluster, tmp_path):
    source, target = start_cluster(shards=2), start_cluster(shards=1)
    source.client.load_passages(
        [{"id": f"merger-{index}", "text": "sale", "metadata": {"matter": "m7"}} for index in range(20)]
    )
    load_filler(source)
    root_secret = create_key(source.client, "root", "admin")
    admin = connect(source, root_secret)
    secrets = [create_key(admin, "bob", "read")]

    def change_keys():
        source.run_command(
            "update", "--filter", "matter=m7", "--set", "client=acme", "--api-key", root_secret
        )
        secrets.append(create_key(admin, "ann", "read", deny={"client": "acme"}))
        admin.send_request("DELETE", "/v1/keys/bob").expect_json()

    result = run_backup_around(source, tmp_path, change_keys, "--api-key", root_secret)
    target.run_command("restore", tmp_path, "--api-key", root_secret)
    assert [connect(target, secret).send_request("POST", "/v1/count", {}).status for secret in secrets] == [
        401,
        401,
    ]
    assert "ann is not saved" in result.stderr


def test_backup_fails_if_the_first_key_is_created_meanwhile(start_cluster, tmp_path):
    source = start_cluster(shards=2)
    load_filler(source)
    result = run_backup_around(
        source, tmp_path, lambda: create_key(source.client, "root", "admin"), check=False
    )
    assert result.returncode == 1 and not (tmp_path / "manifest.json").exists()


def test_backup_through_a_gateway_that_missed_an_upgrade_has_the_active_model(
    start_cluster, other_model_path, tmp_path
):
    cluster = start_cluster(shards=2, controllers=1)
    cluster.client.put_passage("lease", "The rent is due monthly.")
    arguments = cluster.get_process("gateway-1")["argv"]
    address_index = arguments.index("--controllers") + 1
    with TcpProxy(arguments[address_index]) as proxy:
        cluster.kill_processes("gateway-1")
        arguments[address_index] = proxy.address
        cluster.update_process("gateway-1", argv=arguments)
        cluster.start_processes("gateway-1")
        cluster.wait_for_full_answers()
        proxy.pause()
        cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
        run_driftless("backup", tmp_path, "--url", cluster.urls[1])
    assert json.loads((tmp_path / "manifest.json").read_text())["space"] == get_model_space(other_model_path)
