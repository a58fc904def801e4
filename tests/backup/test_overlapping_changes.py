"""A backup stays complete, and keeps its documents and walls, whatever changes while it runs."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

from support.audit_log import read_audit_lines
from support.binary import get_model_space, run_driftless
from support.client import Client, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.http_proxy import run_http_proxy
from support.oracle import compute_shard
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


def list_contents(cluster, document_id):
    return [
        (each["text"], each["metadata"]) for each in cluster.client.list_passages({"document": document_id})
    ]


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
    for document_id in [*ids, "created"]:
        # Shard 0 was pinned before the changes, and shard 1 after them.
        if compute_shard(f"{document_id}#0", 2) == 0:
            check_document(target, document_id, draft if document_id in ids else [])
        else:
            assert list_contents(target, document_id) == list_contents(source, document_id)
    assert {compute_shard(f"{document_id}#0", 2) for document_id in ids[:4]} == {0, 1}


def make_long_document(party):
    """It takes several pages."""
    return {"id": "lease", "passages": [{"text": f"{party} {'clause ' * 3000}"}] * 300}


def read_long_document(cluster):
    passages = list(cluster.client.list_passages({"document": "lease"}))
    return len(passages), {passage["text"].split()[0] for passage in passages}


def test_backup_ends_although_a_large_document_is_rewritten_before_every_page(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=2)
    assert write_documents(source, make_long_document("Tenant"))["errors"] == []
    paths = []

    def select_url(path):
        if is_later_page(path):
            paths.append(path)
            source.client.put_passage("lease#0", "Annex.", {"part": "annex"})
            source.client.send_request("POST", "/v1/delete", {"filter": {"part": "annex"}}).expect_json()
            assert write_documents(source, make_long_document(f"Lessee{len(paths)}"))["errors"] == []
        return source.urls[0]

    with run_http_proxy(select_url) as url:
        run_driftless("backup", tmp_path, "--url", url)
    assert len(paths) >= 2 and json.loads((tmp_path / "manifest.json").read_text())["line_count"] == 300
    target.run_command("restore", tmp_path)
    assert read_long_document(target) == (300, {"Tenant"})


def test_shard_is_saved_again_if_the_replicas_lose_their_snapshot(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=1)
    source.client.put_passage("withdrawn", "A draft.")
    write_documents(source, make_long_document("Tenant"))

    def restart_nodes():
        source.client.delete_passage("withdrawn")
        write_documents(source, make_long_document("Lessee"))
        source.kill_processes(*source.list_names("node"))
        source.start_processes(*source.list_names("node"))
        source.wait_until_verified()

    assert "snapshot of shard 0 is lost" in run_backup_around(source, tmp_path, restart_nodes).stderr
    target.run_command("restore", tmp_path)
    assert read_long_document(target) == (300, {"Lessee"}) and target.client.count_passages() == 300


def test_field_that_becomes_required_during_a_backup_does_not_fail_its_restore(start_cluster, tmp_path):
    source, target = start_cluster(shards=1), start_cluster(shards=1)
    write_documents(source, make_long_document("Tenant"))

    def require_client():
        source.run_command("update", "--filter", "document=lease", "--set", "client=acme")
        source.run_command("schema", "set", "client", "--type", "keyword", "--required")

    assert (
        "client was declared during the backup" in run_backup_around(source, tmp_path, require_client).stderr
    )
    target.run_command("restore", tmp_path)
    assert read_long_document(target) == (300, {"Tenant"})


def test_backup_adds_no_audit_line_for_each_passage_of_a_document(start_cluster, tmp_path):
    cluster = start_cluster(shards=1)
    write_documents(cluster, make_document("lease", make_clauses(50)))
    cluster.client.put_passage("note", "A note.")
    secret = create_key(cluster.client, "root", "admin")
    cluster.run_command("backup", tmp_path, "--api-key", secret)
    lines = [line for line in read_audit_lines(cluster, "root") if "ids" in line]
    assert [(line["documents"], line["ids"]) for line in lines] == [(["lease"], ["note"])]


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
        urls = [old.urls[0]]

        def select_url(path, is_moved=condition, urls=urls):
            if is_moved(path):
                urls.append(new.urls[0])
            return urls[-1]

        with run_http_proxy(select_url) as url:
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
    target.run_command("restore", tmp_path, "--api-key", root_secret, "--revive-keys")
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
