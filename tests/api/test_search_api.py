"""The search reply, its limits and bad input, and the read-only endpoints."""

import re

import pytest
from support.cluster import list_replicas
from support.corpus import MULTILINGUAL_TEXTS
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("search_api")

MAXIMUM_QUERY_BYTES = 64 * 1024


@pytest.fixture(scope="module")
def client(start_module_cluster, sample_passages):
    client = start_module_cluster().client
    client.load_passages(sample_passages)
    return client


@pytest.mark.smoke
def test_reply_has_documented_fields(client, sample_oracle, embedders_by_space):
    answer = sample_oracle.check_search(client, "termination for convenience")
    assert answer["space"] in embedders_by_space
    assert answer["shards"] == {"total": 4, "searched": 4, "excluded": []}
    assert answer["partial"] is False and answer["took_ms"] >= 0
    for hit in answer["hits"]:
        assert isinstance(hit["distance"], int)
        assert hit["version"] == client.get_passage(hit["id"])["version"]


def test_default_k_is_ten(client):
    assert len(client.search("governing law")["hits"]) == 10


@pytest.mark.parametrize("k", [1, 2, 100, 1000])
def test_returns_exact_top_k(client, sample_oracle, k):
    assert len(sample_oracle.check_search(client, "limitation of liability", k)["hits"]) == k


def test_non_ascii_and_unusual_queries_are_exact(client, sample_oracle):
    for query in [
        *MULTILINGUAL_TEXTS,
        "违约责任",
        "?",
        "a\0b",
        "notice " * (MAXIMUM_QUERY_BYTES // 7) + "xx",
    ]:
        sample_oracle.check_search(client, query)


def test_filter_applies_before_top_k(client, sample_oracle, sample_passages):
    first, other = sample_passages[0]["metadata"], sample_passages[1000]["metadata"]
    for search_filter in (
        {"contract_type": "translation"},
        {"contract_type": [first["contract_type"], "translation", "absent"]},
        {"contract_type": first["contract_type"], "contract": [first["contract"], other["contract"]]},
    ):
        for k in (10, 1000):
            assert sample_oracle.check_search(client, "audit rights", k, search_filter)["hits"]


@pytest.mark.parametrize(
    "search_filter",
    [{"contract_type": "absent"}, {"absent": "license"}, {"absent": ""}, {"contract_type": "TRANSLATION"}],
    ids=str,
)
def test_filter_without_match_gives_empty_full_answer(client, sample_oracle, search_filter):
    client.declare_field("absent")
    assert sample_oracle.check_search(client, "audit rights", 10, search_filter)["hits"] == []


def test_empty_value_list_never_matches(client):
    response = client.send_request("POST", "/v1/search", {"query": "audit", "filter": {"contract_type": []}})
    assert response.status == 400 or response.expect_json()["hits"] == []


@pytest.mark.parametrize(
    ("fields", "expected_words"),
    [
        ({"query": None}, ["query"]),
        ({"query": ""}, ["query"]),
        ({"query": " \t\n"}, ["query"]),
        ({"query": "\u00a0\u3000"}, ["query"]),
        ({"query": 7}, ["query"]),
        ({"query": "x" * (MAXIMUM_QUERY_BYTES + 1)}, ["query", "65536", "65537"]),
        ({"k": 0}, ["k", "0"]),
        ({"k": -1}, ["k", "-1"]),
        ({"k": 1001}, ["k", "1001", "1000"]),
        ({"k": 2**32 + 1}, ["k", "1000"]),
        ({"k": 1.5}, ["k"]),
        ({"k": "10"}, ["k"]),
        ({"filter": "license"}, ["filter"]),
        ({"filter": {"party": [["a"]]}}, ["party"]),
        ({"filter": {"party": {"unknown_operator": "a"}}}, ["party"]),
        ({"filters": {"party": "a"}}, ["filters"]),
        ({"allow_partial": "false"}, ["allow_partial"]),
        ({"timeout_ms": -5}, ["timeout_ms"]),
        ({"timeout_ms": "1"}, ["timeout_ms"]),
    ],
    ids=lambda value: ascii(value)[:40],
)
def test_rejected_search_names_field_and_limit(client, fields, expected_words):
    message = client.send_request("POST", "/v1/search", {"query": "audit"} | fields).expect_error(400, 413)
    assert all(word in message for word in expected_words), message


@pytest.mark.parametrize("body", [b"", b"{}", b"[]", b"null", b'{"query": "\xc3"}', b'{"query": '], ids=ascii)
def test_rejects_malformed_search_body(client, body):
    client.send_request("POST", "/v1/search", body).expect_error(400)


@pytest.mark.parametrize(
    ("fault", "expected_word"),
    [
        ({"kind": "unknown", "shard": 0}, "kind"),
        ({"shard": 0}, "kind"),
        ({"kind": "scale", "magnitude": 0.02}, "shard"),
        ({"kind": "scale", "shard": 4, "magnitude": 0.02}, "shard"),
        ({"kind": "scale", "shard": 0, "replica": 3, "magnitude": 0.02}, "replica"),
        ({"kind": "scale", "gateway": "gateway-9", "magnitude": 0.02}, "gateway-9"),
        ({"kind": "scale", "shard": 0, "magnitude": 0.02, "stored_fraction": 1.5}, "stored_fraction"),
        ({"kind": "scale", "shard": 0, "stored_fraction": 1, "perturb_stored": "yes"}, "perturb_stored"),
        ({"kind": "scale", "shard": 0, "magnitude": "large"}, "magnitude"),
        ({"kind": "tokenizer", "shard": 0, "variant": "unknown"}, "variant"),
        ({"kind": "rare_token", "shard": 0}, "tokens"),
    ],
    ids=str,
)
def test_rejected_fault_names_field(client, fault, expected_word):
    assert expected_word in client.send_request("POST", "/v1/faults", fault).expect_error(400, 404)


def test_cluster_state_has_documented_fields(client, sample_passages, embedders_by_space):
    wait_until(lambda: client.get_cluster_state()["passage_count"] == len(sample_passages), "all are counted")
    state = client.get_cluster_state()
    assert state["space"] in embedders_by_space
    assert (state["target_space"], state["drift_alarm_count"]) == (None, 0)
    assert [shard["shard"] for shard in state["shards"]] == [0, 1, 2, 3]
    for shard in state["shards"]:
        assert sorted(replica["node"] for replica in shard["replicas"]) == ["node-0", "node-1", "node-2"]
        assert [replica["primary"] for replica in shard["replicas"]].count(True) == 1
    assert {(replica["state"], replica["space"]) for replica in list_replicas(state)} == {
        ("verified", state["space"])
    }


@pytest.mark.parametrize("path", ["/healthz", "/readyz"])
def test_probe_succeeds(client, path):
    assert client.send_request("GET", path).status == 200


def test_metrics_use_prometheus_text_format(client):
    client.search("audit")
    response = client.send_request("GET", "/metrics")
    samples = [line for line in response.body.decode().splitlines() if line and not line.startswith("#")]
    assert response.status == 200 and samples
    assert [line for line in samples if not re.fullmatch(r"[a-zA-Z_:][\w:]*(\{.*\})? \S+", line)] == []
