"""The client passes the options of a search, and sends many searches at once."""

import json

import pytest
from driftless import Client, RequestError
from support.http_proxy import run_http_proxy


@pytest.mark.usefixtures("both_clients")
def test_client_runs_many_searches_in_few_requests(start_cluster):
    cluster = start_cluster(shards=2, replicas=1, nodes=1)
    cluster.client.load_passages(
        [
            {"id": f"{matter}{index}", "text": "Rent.", "metadata": {"matter": matter}}
            for matter in "abc"
            for index in range(3)
        ]
    )
    options = {"k": 2, "collapse": "matter", "hits_per_group": 2, "min_score": -5, "fields": ["group_index"]}
    request_sizes = []

    def record_size(body):
        request_sizes.append(len(json.loads(body).get("searches", [])))
        return body

    with run_http_proxy(lambda _: cluster.urls[0], rewrite_body=record_size) as url, Client(url) as client:
        hits = client.search("rent", **options).hits
        assert [(hit.id, hit.group_index, hit.text) for hit in hits] == [
            ("a0", 0, ""),
            ("a1", 0, ""),
            ("b0", 1, ""),
            ("b1", 1, ""),
        ]
        searches = [{"query": "rent"} | options, {"query": " "}] + [{"query": "rent", "k": 1}] * 300
        first_answer, error, *answers = client.run_searches(iter(searches))
    assert first_answer.hits == hits and isinstance(error, RequestError) and error.status == 400
    assert [answer.hits[0].text for answer in answers] == ["Rent."] * 300
    assert request_sizes == [0, 256, 46]


@pytest.mark.usefixtures("both_clients")
def test_client_retries_only_the_searches_that_were_refused(monkeypatch):
    answer = {"hits": [], "space": "1", "took_ms": 1, "partial": False}
    refusal = {"status": 429, "error": {"code": "overloaded", "message": "busy"}}
    replies = iter([[answer, refusal, answer], [answer | {"space": "2"}]])
    queries = []

    async def send_request(request):
        queries.append([search["query"] for search in json.loads(request.body)["searches"]])
        return {"results": next(replies)}

    client = Client()
    monkeypatch.setattr(client._operations._transport, "send_request", send_request)
    results = client.run_searches({"query": query} for query in "abc")
    assert [result.space for result in results] == ["1", "2", "1"]
    assert queries == [["a", "b", "c"], ["b"]]


@pytest.mark.usefixtures("both_clients")
def test_invalid_search_fails_only_itself(start_cluster):
    cluster = start_cluster(shards=1, replicas=1, nodes=1, gateways=1, controllers=1)
    cluster.client.put_passage("a", "Rent is due.", {"fee": 7})
    invalid_searches = [
        {"query": "rent", "filter": {"fee": float("nan")}},
        {"query": "rent \udcfc"},
        {"query": "rent", "filter": {"fee": object()}},
        {"query": "rent", "timeout_ms": "1"},
        {"query": "rent", "timeout_ms": 10**30},
        {"query": "rent " * 500_000},
    ]
    searches = [search for invalid in invalid_searches for search in (invalid, {"query": "rent"})]
    with Client(cluster.urls) as client:
        results = list(client.run_searches(searches))
    assert [type(result) for result in results[::2]] == [RequestError] * len(invalid_searches)
    assert [result.hits[0].id for result in results[1::2]] == ["a"] * len(invalid_searches)
