"""A line with an idempotency key has one outcome, whatever happens to the walls and the schema."""

import uuid

import pytest
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("keyed_outcomes")

CANCELLATION = {"Cancel-Request": "true"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


@pytest.fixture(scope="module")
def admin(cluster):
    client = connect(cluster, create_admin_key(cluster.client, "root"))
    client.declare_field("matter")
    return client


@pytest.fixture
def name():
    """Serves as the test's passage ID, matter, field, wall and API key."""
    return f"n{uuid.uuid4().hex}"


@pytest.fixture
def writer(cluster, admin, name):
    return connect(cluster, create_key(admin, name, "write"), gateway_index=1)


class KeyedRequest:
    def __init__(self, client, method, path, body, headers=None):
        self._client = client
        self._arguments = (method, path, body)
        self._headers = {"Idempotency-Key": uuid.uuid4().hex} | (headers or {})

    def send_request(self, headers=None):
        return self._client.send_request(*self._arguments, self._headers | (headers or {}))

    def get_statuses(self, headers=None):
        """Return the statuses of the failed lines, or that of a failed request."""
        response = self.send_request(headers)
        if response.status != 200:
            return [response.status]
        return [error["status"] for error in response.parse_json().get("errors", [])]


def make_write(client, route, name, metadata):
    body = {"text": "Draft.", "metadata": metadata}
    if route == "put":
        return KeyedRequest(client, "PUT", f"/v1/passages/{name}%230", body)
    if route == "update":
        return KeyedRequest(client, "POST", "/v1/update", {"filter": {"document": name}, "set": metadata})
    line = {"id": f"{name}#0" if route == "bulk" else name} | body
    return KeyedRequest(client, "POST", f"/v1/{route}", encode_json_lines([line]))


def write_document(client, name, text, metadata):
    line = {"id": name, "text": text, "metadata": metadata}
    assert client.send_request("POST", "/v1/documents", line).expect_json()["errors"] == []


def read_content(client, name):
    passage = client.get_passage(f"{name}#0")
    return passage and (passage["text"], passage["metadata"])


def add_restriction(admin, cause, name):
    """Refuse the metadata of make_metadata(). Return the path of the restriction, and the refusal's status."""
    if cause == "schema":
        admin.declare_field(name, "number")
        return f"/v1/schema/{name}", 400
    put_wall(admin, name, {"matter": name}, deny=[f"key:{name}"])
    return f"/v1/walls/{name}", 403


def make_metadata(name):
    return {"document": name, "matter": name, name: "tbd"}


ROUTES = ["put", "bulk", "documents", "update"]


def get_route_metadata(route, name):
    return {"matter": name, name: "tbd"} if route == "update" else make_metadata(name)


@pytest.mark.parametrize("cause", ["schema", "wall"])
@pytest.mark.parametrize("route", ROUTES)
def test_refusal_outlasts_its_cause(admin, writer, name, route, cause):
    write_document(admin, name, "First.", {})
    path, status = add_restriction(admin, cause, name)
    request = make_write(writer, route, name, get_route_metadata(route, name))
    assert request.get_statuses() == [status]
    write_document(admin, name, "Signed.", {})
    admin.send_request("DELETE", path).expect_json()
    assert (request.get_statuses(), request.get_statuses(CANCELLATION)) == ([status], [status])
    assert read_content(admin, name) == ("Signed.", {"document": name})
    assert make_write(writer, route, name, get_route_metadata(route, name)).get_statuses() == []


@pytest.mark.parametrize("cause", ["schema", "wall"])
@pytest.mark.parametrize("route", ROUTES)
def test_success_outlasts_a_new_restriction(admin, writer, name, route, cause):
    write_document(admin, name, "First.", {})
    request = make_write(writer, route, name, get_route_metadata(route, name))
    assert request.get_statuses() == []
    write_document(admin, name, "Signed.", {name: 1200})
    expected = read_content(admin, name)
    add_restriction(admin, cause, name)
    assert (request.get_statuses(), request.get_statuses(CANCELLATION)) == ([], [])
    assert read_content(admin, name) == expected


@pytest.mark.parametrize("route", ROUTES)
def test_cancellation_behind_a_wall_bars_the_original(admin, writer, name, route):
    write_document(admin, name, "Signed.", {})
    path, _ = add_restriction(admin, "wall", name)
    request = make_write(writer, route, name, get_route_metadata(route, name))
    statuses = request.get_statuses(CANCELLATION)
    admin.send_request("DELETE", path).expect_json()
    assert statuses == request.get_statuses() == [412 if route in ("put", "bulk") else 409]
    assert read_content(admin, name) == ("Signed.", {"document": name})


def test_first_wall_keeps_the_identity_of_a_conditional_put(admin, writer, name):
    version = admin.put_passage(name, "First.")
    request = KeyedRequest(
        writer, "PUT", f"/v1/passages/{name}", {"text": "Next."}, {"If-Match": f'"{version}"'}
    )
    assert request.get_statuses() == []
    add_restriction(admin, "wall", name)
    expected_tag = writer.send_request("GET", f"/v1/passages/{name}").headers["ETag"]
    for response in (request.send_request(), request.send_request(CANCELLATION)):
        assert (response.status, response.headers["ETag"]) == (200, expected_tag)


@pytest.mark.parametrize("names_document", [False, True])
@pytest.mark.parametrize("path", ["/v1/update", "/v1/delete"])
def test_retry_of_a_change_needs_no_bound_filter(admin, name, path, names_document):
    write_document(admin, name, "First.", {name: "n/a"})
    body = {"filter": {name: "n/a"} | ({"document": name} if names_document else {}), "confirm": True}
    body |= {"set": {name: None}} if path == "/v1/update" else {}
    request, refused_request = (KeyedRequest(admin, "POST", path, body) for _ in range(2))
    reply = request.send_request().expect_json()
    assert list(reply.values()) == [1]
    admin.declare_field(name, "number")
    assert request.send_request().expect_json() == request.send_request(CANCELLATION).expect_json() == reply
    assert "n/a" in refused_request.send_request().expect_error(400)
    admin.send_request("DELETE", f"/v1/schema/{name}").expect_json()
    write_document(admin, name, "Signed.", {name: "n/a"})
    assert refused_request.get_statuses() == [400]
    assert read_content(admin, name) == ("Signed.", {"document": name, name: "n/a"})


@pytest.mark.parametrize("route", ["bulk", "documents"])
def test_retry_applies_no_refused_line_after_a_later_one(admin, name, route):
    path, _ = add_restriction(admin, "schema", name)
    line_id = f"{name}#0" if route == "bulk" else name
    lines = [
        {"id": line_id, "text": "Draft.", "metadata": make_metadata(name)},
        {"id": line_id, "delete": True},
    ]
    request = KeyedRequest(admin, "POST", f"/v1/{route}", encode_json_lines(lines))
    assert request.get_statuses() == [400]
    admin.send_request("DELETE", path).expect_json()
    assert (request.get_statuses(), read_content(admin, name)) == ([400], None)


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "amendments"}])
def test_later_line_does_not_hide_an_unfit_document_line(admin, name, headers):
    add_restriction(admin, "schema", name)
    values = [{name: 900}, {name: "tbd", "state": "void"}, {name: 1200}]
    lines = [
        {"id": name, "text": f"Version {index}.", "metadata": value} for index, value in enumerate(values)
    ]
    errors = admin.send_request("POST", "/v1/documents", encode_json_lines(lines), headers).expect_json()[
        "errors"
    ]
    assert [(error["line"], error["status"], "tbd" in error["message"]) for error in errors] == [
        (2, 400, True)
    ]
    assert read_content(admin, name) == ("Version 2.", {"document": name, name: 1200})


def test_refusal_keeps_its_message_beside_a_line_that_needs_a_wall_verdict(admin, writer, name):
    add_restriction(admin, "schema", name)
    put_wall(admin, name, {"matter": "closed"}, deny=[f"key:{name}"])
    admin.put_passage(f"{name}#1", "First.", {"matter": name})
    lines = [
        {"id": f"{name}#0", "text": "Draft.", "metadata": {name: "tbd"}},
        {"id": f"{name}#1", "text": "Signed.", "metadata": {"matter": "other"}},
    ]
    [error] = writer.send_bulk(lines).expect_json()["errors"]
    assert (error["line"], "tbd" in error["message"]) == (1, True)


def test_route_without_cancellation_refuses_the_header(admin, writer, name):
    expected = admin.send_request("GET", "/v1/keys").expect_json()
    request = KeyedRequest(admin, "DELETE", f"/v1/keys/{name}", None)
    assert "cannot be cancelled" in request.send_request(CANCELLATION).expect_error(400)
    assert admin.send_request("GET", "/v1/keys").expect_json() == expected


def test_retry_with_reordered_metadata_gets_the_stored_tag(admin, writer, name):
    add_restriction(admin, "wall", name)
    path, headers, metadata = f"/v1/passages/{name}", {"Idempotency-Key": name}, {"a": 1, "b": 2}
    tags = [
        writer.send_request("PUT", path, {"text": "Signed.", "metadata": dict(items)}, headers).headers[
            "ETag"
        ]
        for items in (metadata.items(), reversed(metadata.items()))
    ]
    assert tags == [writer.send_request("GET", path).headers["ETag"]] * 2


@pytest.mark.parametrize("path", ["/v1/delete", "/v1/update"])
def test_delayed_attempt_repeats_the_refusal_of_a_likely_mistake(admin, name, path):
    admin.put_passage(f"{name}-1", "Draft.", {name: "acme"})
    admin.put_passage(f"{name}-2", "Draft.", {name: "ACME"})
    body = {"filter": {name: "acme"}} | ({"set": {name: "other"}} if path == "/v1/update" else {})
    request = KeyedRequest(admin, "POST", path, body)
    assert "Nothing was changed" in request.send_request().expect_error(400)
    admin.put_passage(f"{name}-2", "Signed.", {name: "acme"})
    assert (request.get_statuses(), admin.count_passages({name: "acme"})) == ([400], 2)
