"""An update that sets a wall's field is complete once it, or its repetition, has succeeded."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import CONNECTION_ERRORS, encode_json_lines
from support.documents import check_document, make_clauses, make_document, write_documents
from support.waiting import wait_until

UPDATE = {"filter": {"matter": 7}, "set": {"client": "acme"}}
DOCUMENT_IDS = [f"lease-{index:02}" for index in range(60)]


def repeat_until_acknowledged(cluster, path, body):
    def try_request():
        response = cluster.client.send_request("POST", path, body)
        return response.status not in (429, 503) and response.expect_json()

    return wait_until(try_request, f"{path} succeeds")


@pytest.mark.parametrize("role", ["gateway", "lock_primary"])
def test_update_survives_a_crash_beside_amendments(start_cluster, role):
    cluster, amended_clauses = start_cluster(), make_clauses(150, "Vendor")
    write_documents(cluster, *(make_document(name, make_clauses(100), matter=7) for name in DOCUMENT_IDS))
    replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
    primary_node = next(replica["node"] for replica in replicas if replica["primary"])
    amendments = [make_document(name, amended_clauses) for name in DOCUMENT_IDS[::7]]

    with ThreadPoolExecutor() as executor:
        update = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/update", UPDATE)
        wait_until(
            lambda: update.done() or cluster.client.count_passages({"client": "acme"}),
            "it has begun",
            interval_s=0,
        )
        cluster.kill_processes("gateway-1" if role == "gateway" else primary_node)
        errors = repeat_until_acknowledged(cluster, "/v1/documents", encode_json_lines(amendments))["errors"]
    status = None
    with contextlib.suppress(*CONNECTION_ERRORS):
        status = update.result().status
    # An amendment is refused only if the failed update has changed a part of its document.
    refused = [amendments[error["line"] - 1] for error in errors]
    for error, amendment in zip(errors, refused, strict=True):
        assert error["status"] == 409 and status != 200
        assert 0 < cluster.client.count_passages({"document": amendment["id"], "client": "acme"}) < 100
    if status != 200:
        repeat_until_acknowledged(cluster, "/v1/update", UPDATE)
    for amendment in refused:
        assert repeat_until_acknowledged(cluster, "/v1/documents", amendment)["errors"] == []

    for name in DOCUMENT_IDS:
        clauses = amended_clauses if name in DOCUMENT_IDS[::7] else make_clauses(100)
        check_document(cluster, name, clauses, matter=7, client="acme")
