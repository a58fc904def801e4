"""What the dashboard shows agrees with the form, the stored documents and the user's key."""

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select
from support.browser import (
    add_filter,
    click_element,
    press_button,
    read_texts,
    search_until,
    sign_in,
    submit_form,
    wait_for_count,
    wait_for_text,
    wait_for_texts,
)
from support.secured import SecuredCluster

pytestmark = pytest.mark.xdist_group("dashboard_consistency")


def write_lease(secured, document, rent):
    metadata = {"document": document, "rent": rent}
    texts = [f"Clause {index}: the rent is {rent}." for index in range(30)]
    secured.admin.load_passages(
        [
            {"id": f"{document}#{index}", "text": text, "metadata": metadata}
            for index, text in enumerate(texts)
        ]
    )


@pytest.fixture(scope="module")
def secured(start_module_cluster):
    secured = SecuredCluster(start_module_cluster(tls=True))
    write_lease(secured, "lease", "low")
    return secured


@pytest.fixture
def page(browser, secured):
    browser.get(secured.cluster.urls[0])
    sign_in(browser, secured.admin_secret)
    return browser


def read_query(page):
    return page.find_element(By.ID, "query").get_property("value")


def block_requests(page):
    page.execute_cdp_cmd("Network.enable", {})
    page.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/v1/*"]})


@pytest.mark.parametrize("change", ["amended", "deleted", "amended_before_context"])
def test_context_shows_one_version(page, secured, change):
    write_lease(secured, change, "low")
    add_filter(page, "document", "is", change)
    search_until(page, "clause 4", "Full answer", match='"clause 4"')
    expected_neighbors = [] if change == "amended_before_context" else ["#3", "#5"]
    if expected_neighbors:
        press_button(page, "Show context")
        wait_for_texts(page, ".neighbor small", expected_neighbors)
    if change == "deleted":
        secured.admin.send_request("POST", "/v1/delete", {"filter": {"document": change}}).expect_json()
    else:
        write_lease(secured, change, "high")
    press_button(page, "Show later passages" if expected_neighbors else "Show context")
    wait_for_texts(page, ".neighbors + button", ["The document has changed. Search again"])
    assert read_texts(page, ".neighbor small") == expected_neighbors


def test_contexts_of_two_hits_show_one_version(page, secured):
    write_lease(secured, "twice", "low")
    for index in (4, 20):
        secured.admin.put_passage(f"twice#{index}", "The guarantor pays.", {"document": "twice"})
    add_filter(page, "document", "is", "twice")
    search_until(page, "guarantor", "Full answer", match='"guarantor"')
    wait_for_count(page, ".hit-id", 2)
    press_button(page, "Show context")
    wait_for_count(page, ".neighbor", 2)
    for index in (3, 5, 19, 21):
        secured.admin.put_passage(f"twice#{index}", "The rent is high.", {"document": "twice"})
    press_button(page, "Show context")
    wait_for_texts(
        page, ".neighbors + button", ["Show later passages", "The document has changed. Search again"]
    )
    assert len(read_texts(page, ".neighbor")) == 2


def test_more_results_show_one_version(page, secured):
    write_lease(secured, "paged", "low")
    add_filter(page, "document", "is", "paged")
    search_until(page, "the rent is low", "Full answer")
    write_lease(secured, "paged", "subject to arbitration and indemnification")
    press_button(page, "More results")
    wait_for_count(page, "#search-status:not(.muted)", 1)
    assert "has changed, so search again" in read_texts(page, "#search-status")[0]
    assert len(read_texts(page, ".hit-id")) == 10


def test_partial_warning_covers_all_pages_and_survives_an_error(page):
    page.execute_script(
        """const [fetchResponse, excludedByPage] = [fetch, arguments[0]];
        fetch = async (path, options) => {
          const response = await fetchResponse(path, options);
          if (path !== "v1/search" || !response.ok) return response;
          const excluded = excludedByPage.shift().map((shard) => ({ shard, reason: "unreachable" }));
          const shards = { total: 4, searched: 4 - excluded.length, excluded };
          return Response.json({ ...(await response.json()), partial: true, shards });
        };""",
        [[2], [0, 1]],
    )
    search_until(page, "rent", "Partial answer")
    press_button(page, "More results")
    wait_for_count(page, ".hit-id", 20)
    warning = read_texts(page, "#search-status.partial")[0]
    assert "1 of 4 shards" in warning and all(f"{shard} (unreachable)" in warning for shard in range(3))
    block_requests(page)
    press_button(page, "More results")
    wait_for_text(page, "#search-status", "The search failed")
    assert warning in read_texts(page, "#search-status.partial")[0]


def test_revocation_discards_the_queries(browser, secured):
    browser.get(secured.cluster.urls[0])
    sign_in(browser, secured.create_key("revoked"))
    for query in ["secret merger", "secret dismissal"]:
        search_until(browser, query, "Full answer")
    secured.admin.send_request("DELETE", "/v1/keys/revoked").expect_json()
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    block_requests(browser)
    browser.refresh()
    assert read_query(browser) == ""
    assert browser.execute_script("return sessionStorage.length") == 0


def test_mistyped_key_keeps_the_search_of_a_link(browser, secured):
    browser.get(f"{secured.cluster.urls[0]}/#q=audit+rights")
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    submit_form(browser, "api-key", secured.admin_secret[:-1])
    wait_for_text(browser, "#key-message", "unknown or revoked")
    sign_in(browser, secured.admin_secret)
    assert read_query(browser) == "audit rights"


def test_offered_counts_never_belong_to_another_form(page):
    add_filter(page, "document", "is", "lease")
    add_filter(page, "rent", "is", "")
    wait_for_texts(page, "#field-values button", ["low 30"])
    page.find_element(By.ID, "match").send_keys('"clause 4"')
    assert read_texts(page, "#field-values button") == []
    click_element(page, '#filters > :last-child [name="value"]')
    wait_for_texts(page, "#field-values button", ["low 1"])
    Select(page.find_element(By.NAME, "operator")).select_by_visible_text("is not")
    assert read_texts(page, "#field-values button") == []


def test_removing_a_filter_searches_again_beside_an_empty_row(page):
    add_filter(page, "document", "is", "absent")
    search_until(page, "rent", "No results")
    add_filter(page, "rent", "is", "")
    click_element(page, "#filters button")
    assert "No results" not in read_texts(page, "#search-status")[0]
    wait_for_count(page, ".hit-id", 10)


def test_all_metadata_shows_a_long_value(page, secured):
    secured.admin.put_passage("summary", "An executive summary.", {"summary": "word " * 100})
    search_until(page, "executive summary", "Full answer", match='"executive summary"')
    wait_for_texts(page, ":not([hidden]) > .all-metadata", ["All metadata"])
    press_button(page, "All metadata")
    value = page.find_element(By.CSS_SELECTOR, "#hits .value")
    assert value.get_property("scrollWidth") <= value.get_property("clientWidth")
    assert value.get_property("scrollHeight") <= value.get_property("clientHeight")
