"""Updates and deletes by filter are atomic for each document, and end on the nodes whatever fails."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import xxhash
from support.audit_log import read_audit_lines
from support.client import CONNECTION_ERRORS, Client, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.keys import connect, create_admin_key
from support.oracle import compute_shard
from support.proxy import TcpProxy
from support.recovery import set_argument
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("interrupted_changes")

UPDATE = {"filter": {"matter": 7}, "set": {"client": "acme"}}
DOCUMENT_IDS = [f"lease-{index:03}" for index in range(150)]
TICKET_METHOD = xxhash.xxh3_64_intdigest(b"driftless.proto.WriteTicketRequest") % 2**32


def retry_until_answered(client, path, body, headers=None):
    def try_request():
        response = client.send_request("POST", path, body, headers)
        return response.status not in (429, 503) and response

    return wait_until(try_request, f"{path} is answered")


def count_by_document(client, search_filter):
    body = {"filter": search_filter, "group_by": "document"}
    groups = retry_until_answered(client, "/v1/count", body).expect_json()["groups"]
    return {group["value"]: group["count"] for group in groups}


@pytest.mark.parametrize("role", ["gateway", "primary"])
def test_update_ends_after_a_crash_and_precedes_later_amendments(start_cluster, role):
    cluster, headers = start_cluster(shards=1), {"Idempotency-Key": "wall"}
    cluster.client.declare_field("client")
    write_documents(cluster, *(make_document(name, make_clauses(200), matter=7) for name in DOCUMENT_IDS))
    replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
    primary_node = next(replica["node"] for replica in replicas if replica["primary"])
    amendments = [
        make_document(DOCUMENT_IDS[-1], make_clauses(200, "Vendor")),
        make_document(DOCUMENT_IDS[-2], make_clauses(200), client="initech"),
    ]

    def count_updated_documents():
        counts = count_by_document(cluster.client, {"client": ["acme", "initech"]})
        assert set(counts.values()) <= {200}
        return len(counts)

    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.get_client(1).send_request, "POST", "/v1/update", UPDATE, headers)
        wait_until(count_updated_documents, "the update has begun", interval_s=0)
        cluster.kill_processes("gateway-1" if role == "gateway" else primary_node)
        reply = retry_until_answered(cluster.client, "/v1/documents", encode_json_lines(amendments))
        assert reply.expect_json()["errors"] == []
        wait_until(lambda: count_updated_documents() == len(DOCUMENT_IDS), "the nodes finish", interval_s=0)
    reply = retry_until_answered(cluster.client, "/v1/update", UPDATE, headers)
    assert reply.expect_json() == {"updated_count": 200 * len(DOCUMENT_IDS)}
    check_document(cluster, DOCUMENT_IDS[-1], make_clauses(200, "Vendor"), matter=7, client="acme")
    check_document(cluster, DOCUMENT_IDS[-2], make_clauses(200), matter=7, client="initech")


def test_updated_passages_survive_a_crash_of_all_nodes(start_cluster):
    cluster = start_cluster(shards=1)
    write_documents(cluster, make_document("lease", make_clauses(300), matter=7))
    cluster.client.send_request("POST", "/v1/update", UPDATE).expect_json()
    cluster.kill_processes(*cluster.list_names("node"))
    cluster.start_processes(*cluster.list_names("node"))
    cluster.wait_until_verified()
    check_document(cluster, "lease", make_clauses(300), matter=7, client="acme")


def choose_id(prefix, shard, suffix=""):
    ids = (f"{prefix}-{index}" for index in itertools.count())
    return next(each for each in ids if compute_shard(each + suffix, 2) == shard)


def start_two_nodes(start):
    """Return a cluster with one node for each of two shards, and those nodes' names."""
    cluster = start(shards=2, replicas=1, nodes=2, insecure=True)
    names = [shard["replicas"][0]["node"] for shard in cluster.client.get_cluster_state()["shards"]]
    assert len(set(names)) == 2
    return cluster, names


def test_change_of_one_document_needs_only_its_shard(start_cluster):
    cluster, names = start_two_nodes(start_cluster)
    document_id = choose_id("lease", 1, "#0")
    write_documents(cluster, make_document(document_id, make_clauses(5)))
    cluster.client.declare_field("fee", "number")
    cluster.kill_processes(names[0])

    def send_change(path, **fields):
        return cluster.client.send_request("POST", path, {"filter": {"document": document_id}} | fields)

    assert "fee" in send_change("/v1/update", set={"fee": "high"}).expect_error(400)
    assert send_change("/v1/update", set={"fee": 3}).expect_json() == {"updated_count": 5}
    assert cluster.client.get_passage(f"{document_id}#4")["metadata"]["fee"] == 3
    assert send_change("/v1/delete", dry_run=True).expect_json()["deleted_count"] == 5
    assert send_change("/v1/delete").expect_json() == {"deleted_count": 5}
    assert cluster.client.get_passage(f"{document_id}#0") is None


def test_audit_log_names_the_matches_before_and_after_a_change(start_cluster):
    cluster = start_cluster(shards=2)
    write_documents(
        cluster, *(make_document(name, make_clauses(200), matter=7) for name in DOCUMENT_IDS[:50])
    )
    client = connect(cluster, create_admin_key(cluster.client, "root"))
    expected_ids = sorted(f"{name}#{index}" for name in DOCUMENT_IDS[:50] for index in range(200))
    for path, body, fields in [
        ("/v1/update", UPDATE, ["intended_puts", "updated_ids"]),
        ("/v1/delete", {"filter": {"matter": 7}}, ["intended_deletes", "deleted_ids"]),
    ]:
        client.send_request("POST", path, body).expect_json()
        lines = [line for line in read_audit_lines(cluster, "root") if line["path"] == path]
        assert lines[0]["status"] == 100 and lines[0]["intended_filter"] == lines[-1]["filter"]
        for field in fields:
            assert sorted(each for line in lines for each in line.get(field, [])) == expected_ids


@pytest.fixture(scope="module")
def proxied(start_module_cluster):
    """A cluster, and a proxy before the node of shard 1."""
    cluster, names = start_two_nodes(start_module_cluster)
    nodes = cluster.client.get_cluster_state()["nodes"]
    with TcpProxy(next(node["address"] for node in nodes if node["name"] == names[1])) as proxy:
        cluster.kill_processes(names[1])
        set_argument(cluster, names[1], "--advertise", proxy.address)
        cluster.start_processes(names[1])
        cluster.wait_until_verified()
        yield cluster, proxy


class InterruptedUpdate:
    """An update that has changed a document on shard 0, and has not reached that document's note on shard 1."""

    def __init__(self, cluster, proxy, name):
        self.client, self.headers = cluster.client, {"Idempotency-Key": name}
        self.document_id, self.note_id = choose_id(name, 0, "#0"), choose_id(f"{name}-note", 1)
        self.body = {"filter": {"document": self.document_id}, "set": {"client": "acme"}}
        write_documents(cluster, make_document(self.document_id, make_clauses(3)))
        self.client.put_passage(self.note_id, "A note.", {"document": self.document_id, "client": "old"})

        def drop_writes(data):
            if TICKET_METHOD.to_bytes(4, "little") in data:
                raise ConnectionAbortedError

        earlier_handler, proxy.on_request = proxy.on_request, drop_writes
        with contextlib.closing(Client(cluster.urls[1], 2)) as client, pytest.raises(CONNECTION_ERRORS):
            client.send_request("POST", "/v1/update", self.body, self.headers)
        proxy.on_request = earlier_handler
        assert self.client.get_passage(f"{self.document_id}#2")["metadata"]["client"] == "acme"
        assert self.get_note_client() == "old"

    def get_note_client(self):
        return self.client.get_passage(self.note_id)["metadata"]["client"]

    def retry(self, **headers):
        return retry_until_answered(self.client, "/v1/update", self.body, self.headers | headers)


def test_retry_completes_a_change_and_counts_all_attempts(proxied):
    update = InterruptedUpdate(*proxied, "completed")
    write_documents(proxied[0], make_document(update.document_id, make_clauses(2), client="later"))
    assert update.retry().expect_json() == update.retry().expect_json() == {"updated_count": 4}
    assert update.get_note_client() == "acme"
    assert update.client.get_passage(f"{update.document_id}#0")["metadata"]["client"] == "later"


@pytest.mark.parametrize("later_write", ["put", "update"])
def test_retry_undoes_no_later_write_on_a_shard_that_it_had_not_reached(proxied, later_write):
    update = InterruptedUpdate(*proxied, later_write)
    if later_write == "put":
        update.client.put_passage(
            update.note_id, "A note.", {"document": update.document_id, "client": "old"}
        )
    else:  # It modifies nothing on shard 1.
        update.client.send_request(
            "POST", "/v1/update", update.body | {"set": {"client": "old"}}
        ).expect_json()
    assert "new Idempotency-Key" in update.retry().expect_error(409)
    assert update.get_note_client() == "old"


def test_cancellation_leaves_a_started_change_to_its_retry(proxied):
    update = InterruptedUpdate(*proxied, "cancelled")
    assert "changed 3 passages" in update.retry(**{"Cancel-Request": "true"}).expect_error(409)
    assert update.get_note_client() == "old"
    assert update.retry().expect_json() == {"updated_count": 4}


def test_cancelled_change_never_starts(proxied):
    client, headers = proxied[0].client, {"Idempotency-Key": "withdrawn"}
    client.put_passage("withdrawn", "A note.", {"state": "withdrawn"})
    for extra_headers in ({"Cancel-Request": "true"}, {}):
        body = {"filter": {"state": "withdrawn"}}
        client.send_request("POST", "/v1/delete", body, headers | extra_headers).expect_error(409)
    assert client.get_passage("withdrawn")


def test_retry_of_a_finished_delete_keeps_later_matches(proxied):
    cluster, headers = proxied[0], {"Idempotency-Key": "finished"}
    line, body = make_document("finished", make_clauses(3), stage="done"), {"filter": {"stage": "done"}}
    write_documents(cluster, line)
    for _ in range(2):  # The second finds no passage with the field.
        assert (
            cluster.client.send_request("POST", "/v1/delete", body, headers).expect_json()["deleted_count"]
            == 3
        )
    write_documents(cluster, line)
    assert (
        cluster.client.send_request("POST", "/v1/delete", body, headers).expect_json()["deleted_count"] == 3
    )
    check_document(cluster, "finished", make_clauses(3), stage="done")


def test_two_running_attempts_of_a_line_with_alternative_ids_change_one_document(proxied):
    cluster, proxy = proxied
    ids = [choose_id("preferred", 0, "#0"), choose_id("fallback", 1, "#0")]
    request = ("POST", "/v1/documents", {"id": ids, "text": "Retried."}, {"Idempotency-Key": "alternatives"})
    is_held, is_released = threading.Event(), threading.Event()

    def hold_first_write(data):
        if TICKET_METHOD.to_bytes(4, "little") in data and not is_held.is_set():
            is_held.set()
            is_released.wait(10)

    earlier_handler, proxy.on_request = proxy.on_request, hold_first_write
    with ThreadPoolExecutor() as executor:
        first_attempt = executor.submit(cluster.get_client(1).send_request, *request)
        wait_until(is_held.is_set, "the first attempt has chosen the last ID")
        write_documents(cluster, {"id": ids[0], "text": "Unrelated."})
        cluster.client.send_request(*request)
        is_released.set()
        first_attempt.result()
    proxy.on_request = earlier_handler
    texts = [passage["text"] for passage in cluster.client.list_passages({"document": ids})]
    assert texts.count("Retried.") == 1
