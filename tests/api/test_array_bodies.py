"""The routes that write many passages take a JSON array, and fail if they acknowledge none of it."""

import json

import pytest
from support.client import encode_json_lines

pytestmark = [
    pytest.mark.xdist_group("array_bodies"),
    pytest.mark.parametrize(("path", "id_suffix"), [("/v1/bulk", ""), ("/v1/documents", "#0")]),
]
WRITE = '{"id": "never", "text": "Rent."}'


@pytest.fixture(scope="module")
def client(start_module_cluster):
    return start_module_cluster(shards=2, replicas=1, nodes=1, gateways=1, controllers=1).client


@pytest.mark.parametrize("indent", [None, 2])
def test_array_is_applied_in_order_and_errors_name_the_element(client, path, id_suffix, indent):
    text = 'Rent }, {"is"] due: \\" \\'
    writes = [
        {"id": "a", "text": "Old."},
        {"id": "b", "text": " "},
        {"id": "a", "text": text, "metadata": {"tags": ["}", "\n"]}},
    ]
    body = ("\ufeff\n" + json.dumps(writes, indent=indent)).replace("\n", "\r\n").encode()
    reply = client.send_request("POST", path, body).expect_json()
    assert (reply["acknowledged"], [error["line"] for error in reply["errors"]]) == (2, [2])
    stored = client.get_passage("a" + id_suffix)
    assert (stored["text"], stored["metadata"]["tags"]) == (text, ["}", "\n"])
    assert client.send_request("POST", path, b" [ ] ").expect_json()["acknowledged"] == 0


def test_array_is_a_retry_of_the_same_lines(client, path, id_suffix):
    writes, headers = [{"id": "retried", "text": "First."}], {"Idempotency-Key": "key"}
    client.send_request("POST", path, encode_json_lines(writes), headers).expect_json()
    client.put_passage("retried" + id_suffix, "Later.")
    assert client.send_request("POST", path, writes, headers).expect_json()["acknowledged"] == 1
    assert client.get_passage("retried" + id_suffix)["text"] == "Later."


def test_malformed_array_applies_nothing(client, path, id_suffix):
    complete_body = f"[{WRITE},{WRITE}]"
    bodies = [complete_body[:length] for length in range(1, len(complete_body))]
    bodies += [
        f"[{WRITE}{rest}" for rest in (",]", f" {WRITE}]", ",1]", "]]", "]\n" + WRITE, ',{"a": "\n"}]')
    ]
    for body in bodies:
        assert "at byte" in client.send_request("POST", path, body.encode()).expect_error(400), body
    assert client.get_passage("never" + id_suffix) is None


def test_json_lines_list_their_errors_even_if_all_have_failed(client, path, id_suffix):
    body = encode_json_lines([{"id": "never", "text": " "}, {"id": "b"}])
    reply = client.send_request("POST", path, body).expect_json()
    assert (reply["acknowledged"], [error["line"] for error in reply["errors"]]) == (0, [1, 2])
    assert client.get_passage("never" + id_suffix) is None


def test_request_without_an_acknowledged_write_fails(client, path, id_suffix):
    message = client.send_request("POST", path, [{"id": "never", "text": " "}, {"id": "b"}]).expect_error(400)
    assert "0 of 2 writes" in message and "write 1: text must not be blank" in message
    for body in (json.dumps(WRITE + "\n"), "id,text\nnever,Rent.\n"):
        assert "expected JSON Lines" in client.send_request("POST", path, body.encode()).expect_error(400)
    assert client.get_passage("never" + id_suffix) is None
