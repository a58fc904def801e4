"""The dashboard and the contract search, in a real browser."""

import pytest
from dashboard.conftest import browser as browser
from support.browser import press_button, read_texts, submit_form, wait_for_count
from support.documents import write_documents
from support.splits import split_shards
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("page_bugs")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 705: the digest is taken at the first click"
)
def test_context_shows_no_later_version_than_the_hits(shared_cluster, browser):
    write_documents(shared_cluster, {"id": "lease", "passages": ["Notice is written.", "The rent is low."]})
    browser.get(f"{shared_cluster.urls[0]}/search")
    submit_form(browser, "match", "notice")
    wait_for_count(browser, "#hits > li", 1)
    write_documents(shared_cluster, {"id": "lease", "passages": ["Notice is written.", "The rent is high."]})
    press_button(browser, "Show context")

    def read_answered_hit():
        (text,) = read_texts(browser, "#hits > li")
        return text if "The rent is" in text or "has changed" in text else None

    assert "The rent is high" not in wait_until(read_answered_hit, "the page has reacted")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 706: a shard's ID is used as an index")
def test_shard_cell_shows_its_own_shard_after_a_split(shared_cluster, browser):
    split_shards(shared_cluster, 2)
    shard_id = shared_cluster.client.get_cluster_state()["shards"][0]["shard"]
    browser.get(shared_cluster.urls[0])
    wait_for_count(browser, "#shard-grid > .shard", 2)
    browser.execute_script("document.querySelector('#shard-grid > .shard').click()")
    assert read_texts(browser, "#shard-details")[0].startswith(f"Shard {shard_id}:")
