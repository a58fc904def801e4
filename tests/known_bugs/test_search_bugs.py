"""Wrong matches, groups and output."""

import pytest
from support.documents import write_documents
from support.proxy import TcpProxy
from support.recovery import set_argument

pytestmark = pytest.mark.xdist_group("search_bugs")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 612: a stroke is not treated as an accent")
def test_phrase_ignores_the_stroke_of_a_letter(shared_cluster):
    shared_cluster.client.put_passage("court", "The court in Łódź decides.")
    assert shared_cluster.client.count_passages(contains=["court in Lodz"]) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 613: the start of a phrase is not marked")
def test_highlight_marks_a_phrase_that_continues_in_the_next_passage(shared_cluster):
    write_documents(shared_cluster, {"id": "marked", "passages": ["Rent is due without force", "majeure."]})
    conditions = {"contains": ["force majeure", "rent"], "highlight": True}
    passages = list(shared_cluster.client.list_passages({"document": "marked"}, **conditions))
    assert len(passages[0]["highlights"]) == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 910: the searches of a group see other states"
)
def test_hits_per_group_has_a_passage_that_changes_its_group_before_each_search(start_small_cluster):
    """The passage is in the document's group during both searches for the groups, but not during the one for
    their hits."""
    cluster = start_small_cluster(gateways=2, insecure=True)
    with TcpProxy(cluster.get_process("node-0")["address"]) as proxy:
        cluster.kill_processes("node-0")
        set_argument(cluster, "node-0", "--advertise", proxy.address)
        cluster.start_processes("node-0")
        cluster.wait_until_verified()
        cluster.wait_for_full_answers()
        writer = cluster.get_client(1)
        writer.put_passage("lease#0", "Rent", {"document": "lease", "state": "signed"})

        def move_passage(is_in_group):
            metadata = {"document": "lease" if is_in_group else "memo", "state": "signed"}
            writer.put_passage("note", "Rent is due on notice.", metadata)

        move_passage(True)
        proxy.on_request = lambda data: b"unsigned" in data and move_passage(b"lease" not in data)
        options = {"collapse": "document", "hits_per_group": 5, "timeout_ms": 30000, "allow_partial": False}
        answer = cluster.client.search("rent", filter={"state": ["signed", "unsigned"]}, **options)
    assert sorted(hit["id"] for hit in answer["hits"]) == ["lease#0", "note"]
