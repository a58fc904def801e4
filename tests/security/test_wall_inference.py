"""The replies to a walled caller are the same whatever the hidden passages hold."""

import json

from support.keys import connect, create_admin_key
from support.walls import create_key, put_wall

TEXT = "The buyer accepts the merger terms."
FILTERS = [
    None,
    {"matter": "closed"},
    {"client": "falcon"},
    {"client": "FALCON"},
    {"codename": "eagle"},
    {"codename": {"exists": False}},
    {"codenme": "eagle"},
    {"signed": {"gte": "2024-04-01"}},
    {"amount": {"lt": 5}},
    {"document": "deal"},
    {"document": {"none_of": ["memo"]}},
]


def list_requests():
    yield from [("GET", path) for path in ("/v1/schema", "/v1/passages/deal%230", "/v1/document?id=deal")]
    yield "POST", "/v1/files/list", {"load": "deals"}
    for field in ("client", "codename", "document"):
        yield "POST", "/v1/count", {"group_by": field}
        yield "POST", "/v1/count", {"distinct": field}
    for selection in [{"filter": each} for each in FILTERS] + [{"match": "falc*"}, {"contains": "falcon"}]:
        for options in ({}, {"collapse": True}, {"collapse": "codename"}, {"rerank": True}, {"k": 1}):
            yield "POST", "/v1/search", {"query": TEXT, "timeout_ms": 30_000} | selection | options
        yield "POST", "/v1/count", selection
        yield "POST", "/v1/list", selection | {"limit": 1}
        yield "POST", "/v1/delete", selection | {"dry_run": True}
        yield "POST", "/v1/update", selection | {"dry_run": True, "set": {"codename": "hawk"}}


def record_replies(client):
    replies = {}
    for request in list_requests():
        response = client.send_request(*request)
        replies[json.dumps(request)] = response.status, response.parse_json() | {"took_ms": None}
    return replies


def test_hidden_passages_change_no_reply(start_cluster):
    cluster = start_cluster(shards=2, nodes=1, replicas=1, gateways=1, controllers=1)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    visible = {"matter": "open", "client": "acme", "signed": "2024-05-01", "amount": 1}
    admin.load_passages([{"id": f"open-{index}", "text": TEXT, "metadata": visible} for index in range(2)])
    put_wall(admin, "w", {"matter": "closed"}, deny=["key:ann"])
    lawyer = connect(cluster, create_key(admin, "ann", "write"))
    expected = record_replies(lawyer)
    assert {status for status, _ in expected.values()} >= {200, 400, 404}

    hidden = {
        "matter": "closed",
        "client": "Falcon",
        "codename": "eagle",
        "signed": "03/04/2024",
        "amount": "many",
    }
    admin.put_passage("a-copy", TEXT, hidden)
    document = {
        "id": "deal",
        "text": "Falcon buys the business.",
        "metadata": hidden | {"document_load": "deals"},
    }
    assert admin.send_request("POST", "/v1/documents", document).expect_json()["errors"] == []
    replies = record_replies(lawyer)
    assert {key: (expected[key], reply) for key, reply in replies.items() if reply != expected[key]} == {}
