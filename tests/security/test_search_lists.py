"""POST /v1/searches and hits_per_group obey walls and rates, and are audited."""

from support.audit_log import read_audit_lines
from support.keys import connect, create_admin_key
from support.walls import create_key


def test_listed_searches_are_walled_audited_and_charged(start_cluster):
    cluster = start_cluster(shards=2, gateways=1)
    cluster.client.load_passages(
        [
            {
                "id": f"{matter}{index}",
                "text": f"Rent {index}.",
                "metadata": {"matter": matter, "client": "acme"},
            }
            for matter in "abc"
            for index in range(3)
        ]
    )
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    lawyer = connect(cluster, create_key(admin, "ann", deny={"matter": "b"}, max_rate=5))
    admin.send_request("PUT", "/v1/walls/c", {"filter": {"matter": "c"}, "allow_only": []}).expect_json()
    searches = [
        {"query": "rent", "fields": ["id"]},
        {
            "query": "rent due",
            "collapse": "client",
            "hits_per_group": 9,
            "contains": "rent",
            "fields": ["id"],
        },
        {"query": "rent", "k": 0},
    ] * 40
    results = lawyer.send_request("POST", "/v1/searches", {"searches": searches}).expect_json()["results"]
    (line,) = read_audit_lines(cluster, "ann")
    entries = sorted(line["searches"], key=lambda entry: entry["index"])
    for search, result, entry in zip(searches, results, entries, strict=True):
        if "k" in search:
            assert entry["error"] == result["error"]["message"]
        else:
            assert entry["query"] == search["query"] and entry["ids"] == [hit["id"] for hit in result["hits"]]
            assert sorted(entry["ids"]) == ["a0", "a1", "a2"]
    response = lawyer.send_request("POST", "/v1/search", {"query": "rent"})
    assert response.status == 429 and "max_rate" in response.parse_json()["error"]["message"]
