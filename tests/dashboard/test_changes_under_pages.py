"""Both pages while contracts, keys, walls and shards change under them."""

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from support.browser import (
    click_element,
    intercept_requests,
    press_button,
    read_texts,
    run_search,
    search_until,
    sign_in,
    submit_form,
    wait_for_count,
    wait_for_text,
    wait_for_texts,
)
from support.client import encode_json_lines
from support.keys import connect, create_admin_key
from support.splits import split_shards
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("changes_under_pages")

SMALL_CLUSTER = {"shards": 1, "replicas": 1, "nodes": 1, "gateways": 1, "controllers": 1}
CHANGED = "The document has changed. Search again"
REFUSAL_OF_ONE_READ = "(fetch = send, Promise.resolve(new Response('{}', {status: 429})))"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(**SMALL_CLUSTER)


@pytest.fixture(scope="module")
def keyed_gateway(start_module_cluster):
    """The URL and an admin's client."""
    cluster = start_module_cluster(**SMALL_CLUSTER)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    write_contracts(admin, {f"lease-{index}": ["The rent is due."] for index in range(15)}, kind="lease")
    return cluster.urls[0], admin


def write_contracts(client, texts_by_id, **metadata):
    lines = [{"id": id, "passages": texts, "metadata": metadata} for id, texts in texts_by_id.items()]
    assert (
        client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()["errors"] == []
    )


def open_search(browser, cluster, match, hit_count):
    browser.get(f"{cluster.urls[0]}/search#match={match}")
    wait_for_count(browser, "#hits > li", hit_count)
    wait_for_text(browser, "#total", "contract")


@pytest.mark.parametrize("path", ["/", "/search"])
def test_context_shows_no_later_version_than_the_hits(browser, cluster, path):
    write_contracts(cluster.client, {"notice": ["Notice is written.", "The rent is low."]})
    browser.get(f"{cluster.urls[0]}{path}#q=notice&match=notice")
    wait_for_count(browser, "#hits > li", 1)
    texts = ["Notice is written.", "The rent is high."]
    write_contracts(cluster.client, {"notice": texts}, fees=[0.0, -0.0, 1.0, 10**20], note="0.0")
    press_button(browser, "Show context")
    wait_for_texts(browser, ".neighbors + button", [CHANGED])
    assert read_texts(browser, ".neighbor") == []
    press_button(browser, CHANGED)
    wait_for_texts(browser, "button.context", ["Show context"])
    press_button(browser, "Show context")
    wait_for_text(browser, ".neighbor", "The rent is high.")


def test_context_shows_no_later_version_after_a_refused_first_read(browser, cluster):
    write_contracts(cluster.client, {"cure": ["The cure is prompt.", "The rent is low."]}, status="signed")
    browser.get(f"{cluster.urls[0]}/search")
    intercept_requests(browser, "v1/document?id=cure&start=0&limit=1", REFUSAL_OF_ONE_READ)
    browser.execute_script("location.hash = 'match=cure'")
    wait_for_count(browser, "#hits > li", 1)
    write_contracts(cluster.client, {"cure": ["The cure is prompt.", "The rent is high."]}, status="draft")
    press_button(browser, "Show context")
    wait_for_texts(browser, ".neighbors + button", [CHANGED])


def test_more_results_show_no_later_version_than_a_context(browser, cluster):
    texts = [f"The tariff {index} applies." for index in range(15)]
    write_contracts(cluster.client, {"tariff": [*texts, "The fee is low."]})
    browser.get(cluster.urls[0])
    search_until(browser, "tariff", "Full answer", match="tariff")
    write_contracts(cluster.client, {"tariff": [*texts, "The fee is high."]})
    press_button(browser, "More results")
    wait_for_text(browser, "#search-status.error", "tariff has changed")
    assert len(read_texts(browser, "#hits > li")) == 10


def test_more_in_this_contract_keeps_the_version_and_says_that_there_are_more(browser, cluster):
    texts = [f"The royalty {index} is due." for index in range(8)]
    write_contracts(cluster.client, {"royalty": texts}, amount=1)
    open_search(browser, cluster, "royalty", 1)
    write_contracts(cluster.client, {"royalty": texts}, amount=2)
    press_button(browser, "More in this contract")
    wait_for_texts(browser, "button.contract", [CHANGED])
    press_button(browser, CHANGED)
    wait_for_text(browser, "#hits small", "amount: 2")
    press_button(browser, "More in this contract")
    wait_for_text(browser, "#hits small", "More passages of this contract match")
    assert len(read_texts(browser, ".hit")) == 5


def test_more_like_this_uses_the_text_on_display_and_ends_with_new_terms(browser, cluster):
    clause, other_clause = (
        "Disputes go to arbitration in Geneva.",
        "The tenant insures the building against fire.",
    )
    write_contracts(
        cluster.client, {"liked": [f"{clause} Zurich."], "similar": [clause], "other": [other_clause]}
    )
    open_search(browser, cluster, "zurich", 1)
    write_contracts(cluster.client, {"liked": [other_clause, f"{clause} Zurich."]})
    press_button(browser, "More like this")
    wait_for_text(browser, "#total", "closest in meaning")
    assert read_texts(browser, "#hits h3")[0] == "similar"
    assert "Geneva" not in browser.current_url
    browser.refresh()
    wait_for_text(browser, "#search-status.error", "liked has changed")
    submit_form(browser, "match", "arbitration")
    wait_for_texts(browser, "#total", ["2 contracts match, in 2 passages"])


def test_export_and_last_page_report_an_amendment(browser, cluster):
    texts_by_id = {f"pledge-{index:02}": ["The pledge covers ships and cargo."] for index in range(12)}
    write_contracts(cluster.client, texts_by_id)
    open_search(browser, cluster, "pledge", 10)
    moved_id = min(set(texts_by_id) - set(read_texts(browser, "#hits h3")))
    write_contracts(cluster.client, {moved_id: ["pledge"]})
    press_button(browser, "Export hits")
    wait_for_text(browser, "#search-status.error", "the hits on display have changed")
    press_button(browser, "More results")
    wait_for_text(browser, "#search-status.error", "The list has only 11")


def test_hit_shows_a_phrase_that_may_be_anywhere_in_the_contract(browser, cluster):
    write_contracts(cluster.client, {"audit": ["The books may be audited.", "Liquidated damages apply."]})
    browser.get(f"{cluster.urls[0]}/search#q=books+may+be+audited&match=liquidated&scope=document")
    wait_for_texts(browser, "#hits mark", ["Liquidated"])


def test_ticked_value_without_matches_stays_in_its_facet(browser, cluster):
    cluster.client.declare_field("region")
    write_contracts(cluster.client, {"freight": ["Freight is prepaid."]}, region="north")
    browser.get(f"{cluster.urls[0]}/search#match=freight&is:region=south")
    wait_for_texts(browser, "#facets label", ["north 1", "south 0"])


def test_loading_page_and_failed_count_stay_visible(browser, cluster):
    write_contracts(cluster.client, {f"escrow-{index}": ["The escrow is held."] for index in range(25)})
    browser.get(f"{cluster.urls[0]}/search")
    intercept_requests(browser, "v1/count", "Promise.reject(new TypeError())")
    submit_form(browser, "match", "escrow")
    wait_for_text(browser, "#results", "The count failed")
    press_button(browser, "More results")
    wait_for_count(browser, "#hits > li", 20)
    assert "The count failed" in read_texts(browser, "#results")[0]
    intercept_requests(browser, "v1/search", "new Promise(() => {})")
    press_button(browser, "More results")
    assert browser.find_element(By.ID, "more-hits").text == "Searching…"


def test_context_of_a_revoked_key_clears_the_hits(browser, keyed_gateway):
    url, admin = keyed_gateway
    browser.get(f"{url}/search#match=rent")
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    submit_form(browser, "api-key", create_key(admin, "revoked"))
    wait_for_text(browser, "#facets label", "lease")
    admin.send_request("DELETE", "/v1/keys/revoked").expect_json()
    press_button(browser, "Show context")
    wait_for_count(browser, "#hits > li", 0)


def test_more_reranked_results_obey_a_new_wall(browser, keyed_gateway):
    url, admin = keyed_gateway
    browser.get(url)
    sign_in(browser, create_key(admin, "walled"))
    click_element(browser, "#rerank")
    search_until(browser, "rent", "Full answer")
    put_wall(admin, "leases", {"kind": "lease"}, deny=["key:walled"])
    press_button(browser, "More results")
    wait_for_count(browser, "#more-hits[hidden]", 1)
    assert len(read_texts(browser, "#hits > li")) == 10


@pytest.mark.parametrize(("text", "fee"), [("The waiver is late.", 1.5), ("The waiver is due.", 2.5)])
def test_hit_without_a_version_is_confirmed_by_its_content(browser, keyed_gateway, text, fee):
    url, admin = keyed_gateway
    write_contracts(admin, {"waiver": ["The waiver is due.", "The fee is low."]}, fee=1.5)
    name = f"excluded-{fee}"
    secret = create_key(admin, name)
    put_wall(admin, name, {"document": "other"}, deny=[f"key:{name}"])
    browser.get(url)
    sign_in(browser, secret)
    intercept_requests(browser, "v1/document?id=waiver&start=0&limit=1", REFUSAL_OF_ONE_READ)
    search_until(browser, "waiver", "Full answer", match="waiver")
    write_contracts(admin, {"waiver": [text, "The fee is high."]}, fee=fee)
    press_button(browser, "Show context")
    wait_for_texts(browser, ".neighbors + button", [CHANGED])


def test_polling_fails_no_search_of_a_rate_limited_key(browser, keyed_gateway):
    url, admin = keyed_gateway
    body = {"name": "limited", "role": "read", "max_rate": 2}
    browser.get(url)
    sign_in(browser, admin.send_request("POST", "/v1/keys", body).expect_json()["secret"])
    for _ in range(4):
        assert "Full answer" in run_search(browser, "rent")


def test_grid_follows_a_split_and_an_outage(browser, start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    split_shards(cluster, 2)
    state = cluster.client.get_cluster_state()
    browser.get(cluster.urls[0])
    wait_for_count(browser, "#shard-grid > .shard", 2)
    wait_for_text(browser, "#legend", "verified (2)")
    click_element(browser, "#shard-grid > .shard")
    wait_for_text(browser, "#shard-details", f"Shard {state['shards'][0]['shard']}:")
    browser.switch_to.active_element.send_keys(Keys.ARROW_RIGHT)
    wait_for_text(browser, "#shard-details", f"Shard {state['shards'][1]['shard']}:")

    state["split"] = {"shard_count": 2, "target_shard_count": 4, "waiting_for": "a repair"}
    browser.execute_script("window.clusterState = arguments[0]", state)
    intercept_requests(browser, "v1/cluster", "Response.json(clusterState)")
    wait_for_text(browser, "#problems", "a repair")
    intercept_requests(browser, "v1/cluster", "Promise.reject(new TypeError())")
    wait_for_text(browser, "#shard-details", "unknown")
    assert read_texts(browser, "#shard-grid .verified") == []
