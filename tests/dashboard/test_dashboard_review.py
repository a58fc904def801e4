"""Reviewing contracts in the dashboard, over TLS and with a key that has a wall."""

import json
import time

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select
from support.browser import (
    add_filter,
    click_element,
    press_button,
    read_texts,
    run_search,
    search_until,
    set_window_width,
    sign_in,
    wait_for_count,
    wait_for_text,
    wait_for_texts,
)
from support.secured import SecuredCluster
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("dashboard_review")

CONTRACTS = {
    "a/b #1": "lease",
    "second": "lease",
    "third": "license",
    "fourth": " loan\n",
    "hidden": "merger",
}
CLAUSE_COUNT = 15


def make_passage(document, index):
    wording = {4: "The goods are sold AS IS.", 9: "Software is sold as is."}.get(index, "It is as agreed.")
    metadata = {"document": document, "type": CONTRACTS[document]}
    return {"id": f"{document}#{index}", "text": f"Clause {index} on goods. {wording}", "metadata": metadata}


@pytest.fixture(scope="module")
def secured(start_module_cluster):
    secured = SecuredCluster(start_module_cluster(tls=True))
    passages = [make_passage(document, index) for document in CONTRACTS for index in range(CLAUSE_COUNT)]
    passages[2]["metadata"]["type"] = "merger"
    secured.admin.load_passages(passages)
    long_metadata = {"summary": "word " * 1000, "parties": [f"Party {index}" for index in range(100)]}
    secured.admin.put_passage(
        "verbose", "A verbose schedule.", long_metadata | {f"f{index}": 1 for index in range(50)}
    )
    return secured


@pytest.fixture(params=[1280, 390])
def page(request, browser, secured):
    set_window_width(browser, request.param)
    browser.get(secured.cluster.urls[0])
    sign_in(browser, secured.create_key(f"reviewer-{time.monotonic_ns()}", deny={"type": "merger"}))
    yield browser
    assert browser.current_url.startswith("https:")
    assert browser.execute_script("return document.documentElement.scrollWidth") <= request.param


def is_focus_in(page, selector):
    return page.execute_script("return document.activeElement.closest(arguments[0]) !== null", selector)


def test_terms_and_connectors_select_the_hits(page):
    for match, expected_indexes in [
        ('"as is"', {"4", "9"}),
        ("“as is” AND NOT software", {"4"}),
        ('NOT ("as agreed" OR "goods are")', {"9"}),
        ("soft! /2 sold", {"9"}),
    ]:
        search_until(page, "goods", "Full answer", match)
        ids = read_texts(page, ".hit-id")
        assert {hit_id.rpartition("#")[2] for hit_id in ids if hit_id != "verbose"} == expected_indexes
        assert match in read_texts(page, "#search-notes")[0] and not any("hidden" in hit_id for hit_id in ids)
    page.refresh()
    wait_for_text(page, "#search-notes", "soft! /2 sold")
    assert "The search failed" in run_search(page, "goods", "(sold OR")
    assert read_texts(page, ".hit-id") == []
    search_until(page, 'a 5" non-compete -software', "Full answer", match="")
    assert read_texts(page, "#search-notes") == [""]


def test_shows_the_neighbors_of_a_hit_up_to_both_ends(page):
    add_filter(page, "document", "is", "a/b #1")
    search_until(page, "goods are sold", "Full answer", match='"goods are sold"')
    press_button(page, "Show context")
    wait_for_texts(page, ".neighbor small", ["#3", "#5"])
    assert "Clause 5 on goods" in read_texts(page, ".neighbor")[1]
    press_button(page, "Show earlier passages")
    wait_for_texts(page, ".neighbor small", ["#0", "#1", "#3", "#5"])  # Passage 2 is behind the wall.
    assert page.switch_to.active_element.text == "Start of the document"
    for neighbor_count in (7, 10, 13):
        press_button(page, "Show later passages")
        wait_for_count(page, ".neighbor", neighbor_count)
    assert page.switch_to.active_element.text == "End of the document"
    press_button(page, "Hide context")
    assert not page.find_element(By.CLASS_NAME, "neighbor").is_displayed()


def test_offers_the_values_of_a_field_with_their_counts(page):
    search_until(page, "goods", "Full answer")
    add_filter(page, "type", "is", "")
    wait_for_texts(page, "#field-values button", ["lease 29", "license 15", "loan 15"])
    page.switch_to.active_element.send_keys("LO")
    wait_for_texts(page, "#field-values button", ["loan 15"])
    click_element(page, "#field-values button")
    wait_until(
        lambda: {hit_id[:7] for hit_id in read_texts(page, ".hit-id")} == {"fourth#"}, "the filter applies"
    )
    assert is_focus_in(page, "#filters")
    add_filter(page, "document", "is", "")
    wait_for_texts(page, "#field-values button", ["fourth 15"])
    add_filter(page, "tpye", "is", "")
    wait_for_text(page, "#field-values", "No matching passage has the field tpye")


def test_filters_by_a_clicked_value_and_keeps_the_focus(page):
    add_filter(page, "type", "is", "lease")
    add_filter(page, "type", "is", "license")
    search_until(page, "sold as is", "Full answer", match='"sold as is"')
    assert len(read_texts(page, ".hit-id")) == 6
    page.find_element(By.XPATH, "//ol//button[. = 'license']").send_keys(Keys.ENTER)
    wait_until(lambda: sorted(read_texts(page, ".hit-id")) == ["third#4", "third#9"], "the filter applies")
    assert len(read_texts(page, "#filters > *")) == 1 and is_focus_in(page, "#filters")
    value_input = page.find_element(By.CSS_SELECTOR, '#filters [name="value"]')
    value_input.send_keys("s", Keys.ENTER)
    wait_for_text(page, "#search-status", "No results")
    assert page.switch_to.active_element == value_input


def test_explains_an_unknown_collapse_field_and_the_end_of_reranking(page):
    Select(page.find_element(By.ID, "collapse")).select_by_visible_text("One hit per")
    search_until(page, "goods", "Full answer")
    assert read_texts(page, "#search-notes") == [""]
    page.find_element(By.ID, "collapse-field").send_keys("s")
    click_element(page, "#rerank")
    search_until(page, "goods", "Full answer")
    wait_for_text(page, "#search-notes", "No hit has the field “documents”")
    for hit_count in (20, 30, 40, 50):
        assert not page.find_element(By.ID, "rerank-limit").is_displayed()
        press_button(page, "More results")
        wait_for_count(page, ".hit-id", hit_count)
    assert page.find_element(By.ID, "rerank-limit").is_displayed() and is_focus_in(page, "#hits")


def test_shortens_long_metadata_until_asked(page):
    search_until(page, "verbose schedule", "Full answer", match='"verbose schedule"')
    metadata = page.find_element(By.CSS_SELECTOR, "#hits small")
    assert metadata.rect["height"] < 160 and "Party 99" not in metadata.text
    press_button(page, "All metadata")
    assert "Party 99" in metadata.text and "f49" in metadata.text


def test_idle_tab_adds_no_audit_lines(browser, secured):
    def read_paths():
        files = secured.cluster.get_data_directory("gateway-0").glob("audit/*.jsonl")
        lines = [json.loads(line) for path in files for line in path.read_bytes().splitlines()]
        return sorted(line["path"] for line in lines if line["key"] == "idle")

    browser.get(secured.cluster.urls[0])
    sign_in(browser, secured.create_key("idle"))
    script = (
        "return performance.getEntriesByType('resource').filter(({name}) => name.endsWith('/metrics')).length"
    )
    wait_until(lambda: browser.execute_script(script) >= 6, "the page has polled six times")
    assert read_paths() == ["/metrics", "/v1/cluster", "/v1/incidents?limit=100"]
