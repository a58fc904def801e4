"""No change and no disclosure goes without an audit line, whatever happens to the gateway or its disk."""

import errno
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.audit_log import list_audit_files, read_audit_lines
from support.client import encode_json_lines
from support.disk_faults import DiskFaults
from support.keys import connect, create_admin_key, wait_for_access_status
from support.waiting import wait_until

SEARCH = ("POST", "/v1/search", {"query": "notice"})
# Each request, and the IDs that it puts and deletes in a cluster with STORED_PASSAGES.
WRITES = [
    (("PUT", "/v1/passages/put", {"text": "notice"}), ["put"], []),
    (("DELETE", "/v1/passages/stored-0"), [], ["stored-0"]),
    (("POST", "/v1/bulk", {"id": "bulk", "text": "notice"}), ["bulk"], []),
    (("POST", "/v1/documents", {"id": "lease", "text": "notice"}), ["lease#0"], []),
    (("POST", "/v1/update", {"filter": {"matter": 1}, "set": {"client": "acme"}}), ["stored-1"], []),
    (("POST", "/v1/delete", {"filter": {"matter": 2}}), [], ["stored-2"]),
]
STORED_PASSAGES = [
    {"id": f"stored-{index}", "text": "notice", "matter": index, "closing": "Q1 2024"} for index in range(3)
]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=2, etcd_members=1)
    cluster.client.load_passages(STORED_PASSAGES)
    return cluster


@pytest.fixture
def secret(cluster):
    secret = create_admin_key(cluster.client, "root")
    for gateway_index in range(2):
        wait_for_access_status(connect(cluster, secret, gateway_index), 200)
    return secret


@pytest.fixture
def faults(cluster):
    """Of gateway-0. Request it before the fixture secret."""
    with DiskFaults(cluster, "gateway-0") as disk_faults:
        yield disk_faults


def collect_ids(lines, field):
    return [passage_id for line in lines for passage_id in line.get(field, [])]


def wait_for_readiness_status(cluster, expected_status):
    wait_until(
        lambda: cluster.client.send_request("GET", "/readyz").status == expected_status,
        f"/readyz has the status {expected_status}",
    )


def test_every_write_records_its_intent(cluster, secret):
    client = connect(cluster, secret)
    for request, expected_puts, expected_deletes in WRITES:
        client.send_request(*request).expect_json()
        *intents, outcome = (line for line in read_audit_lines(cluster, "root") if line["path"] == request[1])
        assert collect_ids(intents, "intended_puts") == expected_puts
        assert collect_ids(intents, "intended_deletes") == expected_deletes
        assert {(line["request"], line["status"]) for line in intents} == {(outcome["request"], 100)}


def test_nothing_changes_while_the_intent_cannot_be_synced(cluster, faults, secret):
    client, observer = connect(cluster, secret), connect(cluster, secret, 1)
    expected_passages = observer.list_passages()
    faults.set_rule("sync", ".jsonl", errno.EIO)
    for request, _, _ in WRITES:
        assert "audit log" in client.send_request(*request).expect_error(503)
    client.send_request("POST", "/v1/keys", {"name": "unrecorded", "role": "read"}).expect_error(503)
    assert observer.list_passages() == expected_passages
    assert "unrecorded" not in str(observer.send_request("GET", "/v1/keys").expect_json())


def test_amendment_and_delete_of_a_document_record_the_passages_that_they_remove(cluster, secret):
    client = connect(cluster, secret)
    for line in ({"passages": ["a", "b", "c"]}, {"passages": ["d"]}, {"delete": True}):
        client.send_request("POST", "/v1/documents", {"id": "lease"} | line).expect_json()
    for field in ("intended_deletes", "deleted_ids"):
        assert collect_ids(read_audit_lines(cluster, "root"), field) == ["lease#1", "lease#2", "lease#0"]


@pytest.mark.parametrize("path", ["/v1/bulk", "/v1/documents"])
def test_killed_gateway_has_recorded_every_stored_passage(cluster, secret, path):
    client, observer = connect(cluster, secret), connect(cluster, secret, 1)
    client.declare_field("run", "number")
    body = encode_json_lines([{"id": f"new-{index}", "text": "rent", "run": 1} for index in range(60_000)])
    with ThreadPoolExecutor(1) as executor:
        executor.submit(client.send_request, "POST", path, body)
        wait_until(lambda: observer.count_passages({"run": 1}), "a batch is applied", interval_s=0.005)
        cluster.kill_processes("gateway-0")
    stored_ids = {passage["id"] for passage in observer.list_passages({"run": 1})}
    assert stored_ids <= set(collect_ids(read_audit_lines(cluster, "root"), "intended_puts"))


def test_first_read_after_the_removal_of_the_file_is_recorded(cluster, secret):
    client = connect(cluster, secret)
    for request in [("GET", "/v1/passages/stored-0"), SEARCH] * 3:
        for path in list_audit_files(cluster):
            path.unlink()
        client.send_request(*request).expect_json()
        assert [line["path"] for line in read_audit_lines(cluster, "root")] == [request[1]]


@pytest.mark.parametrize(
    ("operation", "error_number"),
    [("write", errno.ENOSPC), ("sync", errno.EIO), ("write", 0), ("sync", 0)],
    ids=["full disk", "failing sync", "stalled write", "stalled sync"],
)
def test_gateway_refuses_reads_and_is_not_ready_until_its_disk_recovers(
    cluster, faults, secret, operation, error_number
):
    client = connect(cluster, secret)
    faults.set_rule(operation, ".jsonl", error_number)
    assert "audit log" in client.send_request("GET", "/v1/passages/stored-0").expect_error(503)
    assert "audit log" in client.send_request(*SEARCH).expect_error(503)
    assert "audit log" in cluster.client.send_request("GET", "/readyz").expect_error(503)
    faults.clear_rule()
    wait_for_readiness_status(cluster, 200)
    client.send_request(*SEARCH).expect_json()


def test_search_whose_own_write_stalls_is_refused_and_blocks_no_other_request(cluster, faults, secret):
    client = connect(cluster, secret)
    for _ in range(20):
        client.send_request(*SEARCH).expect_json()
    faults.set_rule("write", ".jsonl", 0)
    assert "audit log" in client.send_request(*SEARCH).expect_error(503)
    for _ in range(8):  # New connections go to each of the gateway's threads in turn.
        connect(cluster, secret).send_request("GET", "/healthz").expect_json()
    faults.clear_rule()
    wait_for_readiness_status(cluster, 200)
    client.send_request(*SEARCH).expect_json()


def test_line_of_an_answered_search_is_written_again_after_a_failed_sync(cluster, faults, secret):
    faults.set_rule("sync", ".jsonl", errno.EIO)
    connect(cluster, secret).send_request(*SEARCH).expect_json()
    wait_for_readiness_status(cluster, 503)
    for path in list_audit_files(cluster):
        path.write_bytes(b"")  # As if the kernel had dropped the data of the failed sync.
    lines = wait_until(lambda: read_audit_lines(cluster, "root"), "the line is written again")
    assert {line["query"] for line in lines} == {"notice"}


def test_refused_requests_have_one_line_each(cluster, secret):
    for method, path, body, headers, expected_status in [
        ("PUT", "/v1/passages/large", b" " * (3 << 20), {}, 413),
        ("POST", "/v1/bulk", b"not gzip", {"Content-Encoding": "gzip"}, 400),
        ("POST", "/v1/documents", b"data", {"Content-Encoding": "br"}, 415),
        ("GET", "/v1/passages/discount-50%", None, {}, 400),
        ("POST", "/v1/delete?dry_run=true", {}, {}, 400),
        ("POST", "/v1/unknown", {}, {}, 404),
        ("GET", "/v1/search", None, {}, 405),
    ]:
        connect(cluster, secret).send_request(method, path, body, headers).expect_error(expected_status)
        lines = [line for line in read_audit_lines(cluster, "root") if line["path"] == path]
        assert [line["status"] for line in lines] == [expected_status]


def test_line_names_the_passage_that_an_error_discloses(cluster, secret):
    body = {"filter": {"closing": {"gte": "2020-01-01"}}}
    message = connect(cluster, secret).send_request("POST", "/v1/count", body).expect_error(400)
    assert "stored-" in message
    assert read_audit_lines(cluster, "root")[-1]["error"] == message


@pytest.mark.parametrize(("path", "fields"), [("/v1/delete", {}), ("/v1/update", {"set": {"matter": 9}})])
def test_line_repeats_the_refusal_of_a_dry_run(cluster, secret, path, fields):
    client = connect(cluster, secret)
    client.load_passages([{"id": "merger", "text": "notice", "client": "Acme, Inc."}])
    body = {"filter": {"client": "acme inc"}, "dry_run": True, **fields}
    refusal = client.send_request("POST", path, body).expect_json()["refusal"]
    assert "Acme, Inc." in refusal
    assert read_audit_lines(cluster, "root")[-1]["refusal"] == refusal


def test_line_repeats_the_messages_of_failed_lines(cluster, secret):
    client = connect(cluster, secret)
    document = {"id": "merger", "text": "A clause.", "metadata": {"client": "acme"}}
    client.send_request("POST", "/v1/documents", document).expect_json()
    client.put_passage("merger#1", "Edited.", {"client": "globex"})
    (error,) = client.send_request("POST", "/v1/documents", document | {"metadata": {}}).expect_json()[
        "errors"
    ]
    assert '"globex"' in error["message"]
    assert collect_ids(read_audit_lines(cluster, "root"), "line_errors") == [error["message"]]
    body = encode_json_lines([{"id": "valid", "text": "notice"}, {"id": "invalid"}])
    (error,) = client.send_request("POST", "/v1/bulk", body).expect_json()["errors"]
    assert read_audit_lines(cluster, "root")[-1]["line_errors"] == [error["message"]]


def test_stored_key_keeps_its_secret_if_its_outcome_cannot_be_recorded(cluster, faults, secret):
    client = connect(cluster, secret)
    cluster.pause_processes("gateway-1")  # The creation waits for its lease.
    with ThreadPoolExecutor(1) as executor:
        creation = executor.submit(
            client.send_request, "POST", "/v1/keys", {"name": "successor", "role": "admin"}
        )
        wait_until(
            lambda: any(
                "API key successor" in cluster.read_log(name) for name in cluster.list_names("controller")
            ),
            "the key is stored",
            interval_s=0.01,
        )
        faults.set_rule("write", ".jsonl", errno.ENOSPC)
        cluster.resume_processes("gateway-1")
    reply = creation.result().expect_json(503)
    assert "audit log" in reply["error"]["message"]
    faults.clear_rule()
    wait_for_access_status(connect(cluster, reply["secret"]), 200)
    assert reply["secret"] not in str(read_audit_lines(cluster, "root"))


def test_every_read_except_a_search_waits_for_its_sync(cluster, faults, secret):
    client = connect(cluster, secret)
    for request in [
        ("GET", "/v1/passages/stored-0"),
        ("POST", "/v1/count", {}),
        ("POST", "/v1/list", {}),
        ("GET", "/v1/export/passages?shard=0"),
        ("GET", "/v1/keys"),
        ("GET", "/v1/cluster"),
        ("GET", "/metrics"),
    ]:
        # Each request meets the first failure, since even a search waits for its sync after one.
        faults.set_rule("sync", ".jsonl", errno.EIO)
        assert "cannot sync its audit log" in client.send_request(*request).expect_error(503), request
        faults.clear_rule()
        wait_for_readiness_status(cluster, 200)
        client.send_request("GET", "/v1/passages/stored-1").expect_json()


def test_lines_name_exported_passages(cluster, secret):
    client = connect(cluster, secret)
    expected_ids = [passage["id"] for passage in STORED_PASSAGES]
    client.send_request("POST", "/v1/documents", {"id": "lease", "text": "notice"}).expect_json()
    assert client.send_request("GET", "/v1/export/passages?shard=0").status == 200
    line = read_audit_lines(cluster, "root")[-1]
    assert (line["ids"], line["documents"]) == (expected_ids, ["lease"])


def test_line_written_during_a_failed_sync_does_not_count_as_synced(cluster, faults, secret):
    paths = ["/v1/export/passages?shard=0", "/v1/export/passages?shard=0&snapshot=new"]

    def count_lines(path):
        return sum(line["path"] == path for line in read_audit_lines(cluster, "root"))

    faults.set_rule("sync", ".jsonl")
    with ThreadPoolExecutor() as executor:
        responses = []
        for path in paths:
            responses.append(executor.submit(connect(cluster, secret).send_request, "GET", path))
            wait_until(lambda path=path: count_lines(path), "the line is written")
            faults.wait_for_match()
        faults.set_rule("sync", ".jsonl", errno.EIO, is_one_shot=True)
    assert [response.result().status for response in responses] == [503, 503]
    wait_for_readiness_status(cluster, 200)
    assert connect(cluster, secret).send_request("GET", paths[1]).status == 200


def test_intent_names_a_new_key(cluster, secret):
    client = connect(cluster, secret)
    client.send_request("POST", "/v1/keys", {"name": "ann", "role": "read"}).expect_json()
    key_lines = client.send_request("GET", "/v1/export/keys").body
    client.send_request("DELETE", "/v1/keys/ann").expect_json()
    client.send_request("POST", "/v1/import/keys", key_lines).expect_json()
    intents = [line for line in read_audit_lines(cluster, "root") if line["status"] == 100]
    created_keys = [line["created_key"] for line in intents if "created_key" in line]
    assert [(key["name"], key["role"]) for key in created_keys] == [("ann", "read")]
    assert {key["name"] for line in intents for key in line.get("imported_keys", [])} == {"ann", "root"}
