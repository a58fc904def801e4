"""Concurrent writes of one document leave the state that one of their serial orders gives."""

import contextlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.client import Client
from support.documents import make_clauses, make_document, write_documents

# A state maps the IDs of a document's passages to their texts and metadata.


def is_refused(state, body):
    """Return whether body is an amendment, and the passages differ in a field that it does not name."""
    return (
        "text" in body
        and len({frozenset((each | body["metadata"]).items()) for _, each in state.values()}) > 1
    )


def apply_amendment(state, body):
    if body.get("delete"):
        return {}
    if is_refused(state, body):
        return state
    metadata = {"document": body["id"]}
    for _, stored_metadata in state.values():
        metadata |= stored_metadata
    clauses = body["text"].replace("Duty\n\n", "Duty\0").split("\n\n")
    return {
        f"{body['id']}#{index}": (text.replace("\0", "\n\n"), metadata | body["metadata"])
        for index, text in enumerate(clauses)
    }


def apply_request(state, path, body):
    if path == "/v1/documents":
        return apply_amendment(state, body)
    new_state = {}
    for passage_id, (text, metadata) in state.items():
        if not metadata.items() >= body["filter"].items():
            new_state[passage_id] = text, metadata
        elif path == "/v1/update":
            kept = {field: value for field, value in metadata.items() if field not in body.get("remove", [])}
            new_state[passage_id] = text, kept | body.get("set", {})
    return new_state


def apply_in_order(state, requests, order):
    """Return the final state, and the outcome of each request."""
    outcomes = {}
    for index in order:
        outcomes[index] = 409 if is_refused(state, requests[index][1]) else 200
        state = apply_request(state, *requests[index])
    return state, [outcomes[index] for index in sorted(order)]


def list_requests(generator, document_id):
    def make_amendment(party, **metadata):
        clauses = make_clauses(generator.choice([1, 2, 12, 300]), party)
        return "/v1/documents", make_document(document_id, clauses, **metadata)

    filters = [{"matter": document_id}, {"client": document_id}, {"document": document_id}]
    changes = [
        ("/v1/delete", {}),
        ("/v1/update", {"set": {"wall": "sealed"}}),
        ("/v1/update", {"set": {"client": document_id}}),
        ("/v1/update", {"remove": ["matter"]}),
    ]
    return [
        *[make_amendment("Vendor"), make_amendment("Lessor", draft=2)] * 2,
        make_amendment("Lender", matter=document_id),
        ("/v1/documents", {"id": document_id, "delete": True}),
        *(
            (path, {"filter": generator.choice(filters), "confirm": True} | fields)
            for path, fields in changes
        ),
    ]


def read_state(cluster, document_id):
    passages = cluster.client.list_passages({"document": document_id})
    return {passage["id"]: (passage["text"], passage["metadata"]) for passage in passages}


def send_request(url, delay_s, path, body):
    """Return the status of the request, or of its line if that is refused."""
    time.sleep(delay_s)
    with contextlib.closing(Client(url)) as client:
        response = client.send_request("POST", path, body)
    errors = response.status not in (429, 503) and response.expect_json().get("errors")
    return errors[0]["status"] if errors else response.status


@pytest.mark.parametrize("round_count", [60, pytest.param(2000, marks=pytest.mark.long)])
@pytest.mark.parametrize("is_uniform", [True, False])
def test_concurrent_writes_of_a_document_have_a_serial_order(start_cluster, round_count, is_uniform):
    cluster, generator = start_cluster(), random.Random(1)
    for field in ("matter", "client"):
        cluster.client.declare_field(field)
    checked_count = 0
    for document_id in (f"lease-{index}" for index in range(round_count)):
        clauses = make_clauses(generator.choice([2, 12, 300]))
        client = {"client": document_id} if is_uniform else {}
        write_documents(cluster, make_document(document_id, clauses, matter=document_id, **client))
        metadata = {"document": document_id, "matter": document_id, "client": document_id}
        cluster.client.put_passage(f"{document_id}#{len(clauses) - 1}", "Edited.", metadata)
        initial_state = read_state(cluster, document_id)

        requests = generator.sample(list_requests(generator, document_id), 3)
        with ThreadPoolExecutor(len(requests)) as executor:
            futures = [
                executor.submit(
                    send_request, generator.choice(cluster.urls), generator.uniform(0, 0.01), *request
                )
                for request in requests
            ]
        outcomes = [future.result() for future in futures]
        if {429, 503}.isdisjoint(outcomes):
            serial_results = [
                apply_in_order(initial_state, requests, order)
                for order in itertools.permutations(range(len(requests)))
            ]
            assert (read_state(cluster, document_id), outcomes) in serial_results, document_id
            checked_count += 1
    assert checked_count > round_count / 2
