"""In every request, `document` is the ID of a passage ID#N, whatever a put has stored in that field."""

import pytest
from support.documents import make_clauses, make_document, write_documents

pytestmark = pytest.mark.xdist_group("document_field")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(shards=2)


def list_ids(cluster, search_filter):
    return [passage["id"] for passage in cluster.client.list_passages(search_filter)]


def send_delete(cluster, search_filter):
    return cluster.client.send_request("POST", "/v1/delete", {"filter": search_filter, "confirm": True})


@pytest.mark.parametrize("name", ["lease", "12000", "2024-03-01"])
@pytest.mark.parametrize("metadata", [{}, {"document": "template"}, {"document": ["template", 7]}], ids=str)
def test_edited_passage_is_in_the_document_of_its_id(cluster, name, metadata):
    send_delete(cluster, {"document": {"exists": True}}).expect_json()
    write_documents(cluster, *(make_document(each, make_clauses(3)) for each in (name, "template")))
    cluster.client.put_passage(f"{name}#1", "A copied clause.", metadata)
    expected_ids = [f"{name}#{index}" for index in range(3)]
    for condition in (name, {"none_of": ["template"]}, {"any_of_folded": [name.upper()]}):
        assert list_ids(cluster, {"document": condition}) == expected_ids
        hits = cluster.client.search("clause", filter={"document": condition})["hits"]
        assert sorted(hit["id"] for hit in hits) == expected_ids
    assert list_ids(cluster, {"document": {"exists": False}}) == []
    groups = cluster.client.send_request("POST", "/v1/count", {"group_by": "document"}).expect_json()[
        "groups"
    ]
    assert {group["value"]: group["count"] for group in groups} == {name: 3, "template": 3}
    assert cluster.client.count_passages(distinct="document") == 2
    assert len(cluster.client.search("clause", collapse="document")["hits"]) == 2

    assert send_delete(cluster, {"document": "template"}).expect_json() == {"deleted_count": 3}
    assert send_delete(cluster, {"document": {"none_of": [name]}}).expect_json() == {"deleted_count": 0}
    assert send_delete(cluster, {"document": {"any_of_folded": [name]}}).expect_json() == {"deleted_count": 3}


def test_numeric_field_does_not_match_the_id_of_another_document(cluster):
    write_documents(
        cluster, make_document(13000, ["A lease."], document=13000), make_document("13E3", ["Other."])
    )
    assert send_delete(cluster, {"document": "13E3"}).expect_json() == {"deleted_count": 1}
    assert list_ids(cluster, {"document": 13000}) == ["13000#0"]


def test_delete_of_a_named_document_skips_no_unreadable_date(cluster):
    write_documents(cluster, make_document("dated", ["A clause."], signed="2024-01-01"))
    cluster.client.put_passage("dated#1", "A rider.", {"signed": "Q1 2024"})
    assert "dated#1" in send_delete(cluster, {"document": "dated", "signed": {"gte": 2020}}).expect_error(400)
    assert list_ids(cluster, {"document": "dated"}) == ["dated#0", "dated#1"]
