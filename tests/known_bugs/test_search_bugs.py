"""Wrong matches, groups and output."""

import pytest
from support.documents import write_documents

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
