"""Starts splits, and uses every kind of request beside them."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from .client import Client, encode_json_lines
from .documents import make_clauses, make_document
from .history import ACKNOWLEDGED
from .waiting import LONG_TIMEOUT_S

STATIC_PASSAGE_COUNT = 300


def split_shards(cluster, shard_count, timeout_s=LONG_TIMEOUT_S):
    output = cluster.run_command("shards", "split", "--to", shard_count, "--wait", timeout_s=timeout_s).stdout
    assert f"the cluster has {shard_count} shards" in output


def list_shard_ids(cluster_state):
    return [shard["shard"] for shard in cluster_state["shards"]]


def assert_no_operation_failed(history):
    assert [search for search in history.searches if not search.is_full] == []
    assert [write for write in history.writes if write.outcome != ACKNOWLEDGED] == []


def send_change(client, path, body, key):
    return client.send_request("POST", path, body | {"confirm": True}, {"Idempotency-Key": key}).expect_json()


def read_static_passages(client, _index):
    assert client.count_passages({"kind": "static"}) == STATIC_PASSAGE_COUNT
    listed_ids = [passage["id"] for passage in client.list_passages({"kind": "static"}, limit=120)]
    assert listed_ids == sorted(f"static-{index}" for index in range(STATIC_PASSAGE_COUNT))


def change_by_filter(client, index):
    """Every shard has matches, and a retry repeats the count."""
    selection = {"filter": {"kind": "changed"}}
    client.load_passages(
        [{"id": f"changed-{line}", "text": "term", "metadata": {"kind": "changed"}} for line in range(60)]
    )
    for path, body, field in [
        ("/v1/update", selection | {"set": {"round": str(index)}}, "updated_count"),
        ("/v1/delete", selection, "deleted_count"),
    ]:
        for _ in range(2):
            assert send_change(client, path, body, f"{field}-{index}")[field] == 60
    assert client.count_passages({"kind": "changed"}) == 0


def amend_documents(client, index):
    clauses = make_clauses(3 + index % 4, f"Party {index}")
    lines = [make_document(f"lease-{number}", clauses, kind="lease") for number in range(20)]
    reply = client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()
    assert (reply["acknowledged"], reply["errors"]) == (20, [])
    for number in range(20):
        page = client.send_request("GET", f"/v1/document?id=lease-{number}").expect_json()
        assert [passage["text"] for passage in page["passages"]] == clauses


def declare_field(client, index):
    """Each shard enforces the new declaration, and then its removal."""
    lines = [{"id": f"typed-{line}", "text": "fee", "metadata": {"fee": "none"}} for line in range(40)]
    client.declare_field("fee", "number")
    assert client.send_bulk(lines).expect_json()["acknowledged"] == 0, index
    client.send_request("DELETE", "/v1/schema/fee").expect_json()
    client.load_passages(lines)
    client.load_passages([{"id": line["id"], "delete": True} for line in lines])


@contextlib.contextmanager
def use_all_features(cluster):
    """Repeat requests with known results on the cluster's gateways, none of which may fail."""
    cluster.client.declare_field("kind")
    cluster.client.load_passages(
        [
            {"id": f"static-{index}", "text": "notice", "metadata": {"kind": "static"}}
            for index in range(STATIC_PASSAGE_COUNT)
        ]
    )
    is_stopped = threading.Event()

    def repeat_step(step):
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(contextlib.closing(Client(url))) for url in cluster.urls]
            for index in itertools.count():
                step(clients[index % len(clients)], index)
                if is_stopped.is_set():
                    return

    steps = (read_static_passages, change_by_filter, amend_documents, declare_field)
    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, step) for step in steps]
        try:
            yield
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
