"""Every sequence of an interrupted document write and two more requests, with their repetitions, has a serial order.

In that order, an acknowledged request is applied whole, and one that got an error to any subset of its passages. That
holds wherever a request is interrupted. Each sequence has its own document, and the sequences share their HTTP requests.
"""

import collections
import contextlib
import http.client
import itertools
import uuid
from urllib.parse import urlsplit

import pytest
from audit.test_serial_order import apply_request, is_refused
from support.client import encode_json_lines
from support.documents import make_clauses, make_document, write_documents
from support.waiting import wait_until

# A request takes its documents in the order of their IDs, and is interrupted in a long one with this prefix.
UNREACHED, REACHED = "a", "z"
DOCUMENTS_PER_REQUEST = 499  # With the long document, that is one group.

Operation = collections.namedtuple("Operation", ["path", "make_body", "interruption"], defaults=[None])


def make_amendment(clause_count, interruption=None, **metadata):
    def make_body(document_id, step):
        return make_document(document_id, make_clauses(clause_count, f"Party {step}"), **metadata)

    return Operation("/v1/documents", make_body, interruption)


def make_filter_change(path, conditions, interruption=None, **fields):
    def make_body(document_id, _step):
        return {"filter": conditions | {"document": document_id}, "confirm": True, **fields}

    return Operation(path, make_body, interruption)


def make_delete_line(document_id, _step):
    return {"id": document_id, "delete": True}


def make_put_line(document_id, step):
    metadata = {"document": document_id, "state": "signed"}
    return {"id": f"{document_id}#0", "text": f"Edit {step}.", "metadata": metadata}


INTERRUPTED_WRITES = {
    "unreached_amendment": make_amendment(3, UNREACHED, state="signed"),
    "applied_amendment": make_amendment(3, REACHED, state="signed"),
    "partial_amendment": make_amendment(1, REACHED, state="signed"),  # The deletes follow all puts.
    "unreached_delete_line": Operation("/v1/documents", make_delete_line, UNREACHED),
}
OPERATIONS = INTERRUPTED_WRITES | {
    "amendment": make_amendment(2),
    "signing_amendment": make_amendment(2, state="signed"),
    "delete_line": Operation("/v1/documents", make_delete_line),
    "delete_by_id": make_filter_change("/v1/delete", {}),
    "interrupted_delete_by_id": make_filter_change("/v1/delete", {}, REACHED),
    "delete_drafts": make_filter_change("/v1/delete", {"state": "draft"}),
    "delete_signed": make_filter_change("/v1/delete", {"state": "signed"}),
    "delete_without_match": make_filter_change("/v1/delete", {"state": "void"}),
    "update": make_filter_change("/v1/update", {}, set={"state": "draft"}),
    "put": Operation("/v1/bulk", make_put_line),
    "single_delete": Operation("/v1/bulk", lambda document_id, _: {"id": f"{document_id}#0", "delete": True}),
}


def list_outcomes(state, path, body, is_acknowledged):
    """Return the states that a request may leave. A state maps a passage's ID to its text and metadata."""
    if path == "/v1/bulk":
        new_state = {passage_id: value for passage_id, value in state.items() if passage_id != body["id"]}
        if "text" in body:
            new_state[body["id"]] = body["text"], body["metadata"]
    elif is_acknowledged and is_refused(state, body):
        return []
    else:
        new_state = apply_request(state, path, body)
    if is_acknowledged:
        return [new_state]
    choices = [[(each, state.get(each)), (each, new_state.get(each))] for each in state | new_state]
    return [{each: value for each, value in choice if value} for choice in itertools.product(*choices)]


def has_serial_order(state, requests, final_state):
    """requests has (operation, body, is_acknowledged). An interrupted one overlaps all that follow it."""
    for index, (operation, body, is_acknowledged) in enumerate(requests):
        remaining = requests[:index] + requests[index + 1 :]
        outcomes = list_outcomes(state, operation.path, body, is_acknowledged)
        if any(has_serial_order(outcome, remaining, final_state) for outcome in outcomes):
            return True
        if not operation.interruption:
            break
    return not requests and state == final_state


class SharedRequest:
    """Applies one operation to several documents."""

    def __init__(self, cluster, operation, step, document_ids):
        self.cluster, self.operation, self.step, self.document_ids = cluster, operation, step, document_ids
        self.long_id = f"{operation.interruption}{uuid.uuid4().hex}"
        ids = [*document_ids, self.long_id] if operation.interruption else document_ids
        if operation.path in ("/v1/update", "/v1/delete"):
            lines = [operation.make_body(ids, step)]
        else:
            lines = [operation.make_body(document_id, step) for document_id in ids]
            if operation.interruption:  # The note makes the write take several steps.
                lines[-1] = make_document(self.long_id, make_clauses(4000), note="x" * 8000)
        self.arguments = ("POST", operation.path, encode_json_lines(lines), {"Idempotency-Key": self.long_id})

    def interrupt_attempt(self):
        is_delete = self.operation.path == "/v1/delete"
        if is_delete:
            write_documents(self.cluster, make_document(self.long_id, make_clauses(3500)))
        with contextlib.closing(
            http.client.HTTPConnection(urlsplit(self.cluster.urls[0]).netloc)
        ) as connection:
            connection.request(*self.arguments)
            wait_until(
                lambda: (self.cluster.client.get_passage(f"{self.long_id}#0") is None) == is_delete,
                "the request has reached the long document",
                interval_s=0,
            )
        # This waits for the group's lock, and shortens the repetition.
        write_documents(self.cluster, make_delete_line(self.long_id, self.step))

    def list_failures(self):
        """Send the request, and return (document_id, step) for each document that gets an error."""
        response = self.cluster.client.send_request(*self.arguments)
        failed_ids = self.document_ids
        if response.status == 200 or not self.operation.interruption:
            errors = response.expect_json().get("errors", [])
            assert {error["status"] for error in errors} <= {409}
            line_numbers = {error["line"] for error in errors}
            failed_ids = [each for number, each in enumerate(self.document_ids, 1) if number in line_numbers]
        else:
            assert "send a request with a new key" in response.expect_error(409, 503)
        return [(document_id, self.step) for document_id in failed_ids]


@pytest.mark.parametrize("repetition_order", [list, reversed])
def test_every_sequence_has_a_serial_order(start_cluster, repetition_order):
    cluster = start_cluster(shards=2)
    initial_operations = {
        "draft": make_amendment(2, state="draft", client="acme"),
        "absent": OPERATIONS["delete_line"],
    }
    operations = OPERATIONS | initial_operations
    sequences = {
        "m-" + "-".join(names): names
        for names in itertools.product(initial_operations, INTERRUPTED_WRITES, OPERATIONS, OPERATIONS)
    }
    failures, interrupted_requests = set(), []
    for step, (name, operation) in itertools.product(range(4), operations.items()):
        ids = [document_id for document_id, names in sequences.items() if names[step] == name]
        for start in range(0, len(ids), DOCUMENTS_PER_REQUEST):
            request = SharedRequest(cluster, operation, step, ids[start : start + DOCUMENTS_PER_REQUEST])
            if operation.interruption:
                request.interrupt_attempt()
                interrupted_requests.append(request)
            else:
                failures.update(request.list_failures())
    for request in repetition_order(interrupted_requests):
        failures.update(request.list_failures())

    final_states = collections.defaultdict(dict)
    for passage in cluster.client.list_passages():
        final_states[passage["metadata"]["document"]][passage["id"]] = passage["text"], passage["metadata"]
    unexplained = {}
    for document_id, names in sequences.items():
        requests = [
            (
                operations[name],
                operations[name].make_body(document_id, step),
                (document_id, step) not in failures,
            )
            for step, name in enumerate(names)
        ]
        if not has_serial_order({}, requests, final_states[document_id]):
            unexplained[document_id] = [request[-1] for request in requests], final_states[document_id]
        if names[2] == names[3] == "delete_without_match":
            assert (document_id, 1) not in failures, "an undisturbed write is refused"
    assert not unexplained, "\n".join(map(str, [len(unexplained), *unexplained.items()]))
