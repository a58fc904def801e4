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
    def is_acknowledged():
        response = cluster.client.send_request("POST", path, body)
        return response.status not in (429, 503) and not response.expect_json().get("errors")

    wait_until(is_acknowledged, f"{path} succeeds")


@pytest.mark.parametrize("role", ["gateway", "lock_primary"])
def test_update_survives_a_crash_beside_amendments(start_cluster, role):
    cluster, amended_clauses = start_cluster(), make_clauses(150, "Vendor")
    write_documents(cluster, *(make_document(name, make_clauses(100), matter=7) for name in DOCUMENT_IDS))
    replicas = cluster.client.get_cluster_state()["shards"][0]["replicas"]
    primary_node = next(replica["node"] for replica in replicas if replica["primary"])
    amendments = encode_json_lines(make_document(name, amended_clauses) for name in DOCUMENT_IDS[::7])

    with ThreadPoolExecutor() as executor:
        update = executor.submit(cluster.get_client(1).send_request, "POST", "/v1/update", UPDATE)
        wait_until(
            lambda: update.done() or cluster.client.count_passages({"client": "acme"}),
            "it has begun",
            interval_s=0,
        )
        cluster.kill_processes("gateway-1" if role == "gateway" else primary_node)
        repeat_until_acknowledged(cluster, "/v1/documents", amendments)
    status = None
    with contextlib.suppress(*CONNECTION_ERRORS):
        status = update.result().status
    if status != 200:
        repeat_until_acknowledged(cluster, "/v1/update", UPDATE)

    for name in DOCUMENT_IDS:
        clauses = amended_clauses if name in DOCUMENT_IDS[::7] else make_clauses(100)
        check_document(cluster, name, clauses, matter=7, client="acme")
