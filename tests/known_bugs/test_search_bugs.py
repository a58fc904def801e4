"""Wrong matches, groups and output."""

import pytest

pytestmark = pytest.mark.xdist_group("search_bugs")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 612: a stroke is not treated as an accent")
def test_phrase_ignores_the_stroke_of_a_letter(shared_cluster):
    shared_cluster.client.put_passage("court", "The court in Łódź decides.")
    assert shared_cluster.client.count_passages(contains=["court in Lodz"]) == 1
