"""Words that the e-mail reader joins."""

import pytest

pytestmark = pytest.mark.xdist_group("email_bugs")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1054: the selector is ignored")
def test_block_of_a_sibling_selector_joins_no_words(shared_cluster, tmp_path):
    html = "<style>b + span { display: block }</style><b>Fee 100</b><span>30 days</span>"
    (path := tmp_path / "offer.eml").write_text(f"Subject: Offer\nContent-Type: text/html\n\n{html}")
    shared_cluster.run_command("load", "--documents", path)
    assert shared_cluster.client.count_passages({"document": str(path)}, contains=["fee 100"]) == 1
