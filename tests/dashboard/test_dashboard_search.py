"""The dashboard's search, at the widths of a laptop and of a phone."""

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select
from support.browser import (
    add_filter,
    click_element,
    read_texts,
    run_search,
    search_until,
    set_window_width,
    wait_for_count,
)
from support.waiting import wait_until

pytestmark = pytest.mark.xdist_group("dashboard_search")

QUERY = "termination notice"
MIXED_TEXT = (
    "ACME Ltd يلتزم الطرف الأول بدفع المبلغ خلال ثلاثين يوما.\nThe buyer (المشتري) shall pay within 30 days."
)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, sample_passages):
    cluster = start_module_cluster()
    cluster.client.load_passages(
        [
            {
                "id": str(index),
                "text": sample_passages[index // 2]["text"],
                "metadata": {"document": index % 23, "year": 2000 + index % 20, "fee": f"${index % 23},000"},
            }
            for index in range(300)
        ]
    )
    cluster.client.put_passage(
        "long", "Notices of termination. " + "Another clause. " * 200, {"kind": "long", "number": 2**53 + 1}
    )
    cluster.client.declare_field("fee", "number")
    cluster.client.put_passage("mixed", MIXED_TEXT, {"kind": "mixed"})
    return cluster


@pytest.fixture(params=[1280, 390])
def page(request, browser, cluster):
    set_window_width(browser, request.param)
    browser.get(cluster.urls[0])
    wait_for_count(browser, ".shard", 4)
    yield browser
    assert browser.execute_script("return document.documentElement.scrollWidth") <= request.param
    buttons = browser.find_elements(By.CSS_SELECTOR, "button:not(.shard)")
    assert max(button.rect["height"] for button in buttons) < 40


def wait_for_hits(page, cluster, **fields):
    expected_ids = [hit["id"] for hit in cluster.client.search(QUERY, **fields)["hits"]]
    assert len(expected_ids) == fields.get("k", 10)
    wait_until(
        lambda: read_texts(page, ".hit-id") == expected_ids, f"the hits are those of {fields}", timeout_s=30
    )


def test_filtered_search_has_pages_and_a_url(page, cluster):
    search_until(page, QUERY, "Full answer")
    for row in [("year", "is", "2003"), ("year", "is", "2004"), ("fee", "≥", "2k")]:
        add_filter(page, *row)
    search_until(page, QUERY, "Full answer")
    conditions = {"year": [2003, 2004], "fee": {"gte": 2000}}
    click_element(page, "#more-hits")
    wait_for_hits(page, cluster, filter=conditions, k=20)
    page.refresh()
    wait_for_hits(page, cluster, filter=conditions)
    page.back()
    wait_for_hits(page, cluster)
    assert read_texts(page, "#filters > *") == []
    add_filter(page, "year", "<", "1900")
    search_until(page, QUERY, "No results")
    assert not page.find_element(By.ID, "more-hits").is_displayed()


def test_a_filter_that_needs_a_declaration_shows_the_command(page):
    add_filter(page, "number", "≥", "2020")
    search_until(page, QUERY, "driftless schema set number --type number")


def test_more_results_continues_only_the_search_in_the_form(page, cluster):
    add_filter(page, "year", "≥", "2010")
    search_until(page, QUERY, "Full answer")
    more_button = page.find_element(By.ID, "more-hits")
    for selector in ["#query", '#filters [name="value"]']:
        page.find_element(By.CSS_SELECTOR, selector).send_keys("0")
        assert not more_button.is_displayed()
        page.find_element(By.CSS_SELECTOR, selector).send_keys(Keys.BACKSPACE)
        assert more_button.is_displayed()
    click_element(page, "#filters button")
    wait_for_hits(page, cluster)
    more_button.click()
    wait_for_hits(page, cluster, k=20)


def test_collapses_and_reranks(page, cluster):
    for label, collapse in [("Hide duplicates", True), ("One hit per", "document"), ("Every passage", False)]:
        Select(page.find_element(By.ID, "collapse")).select_by_visible_text(label)
        run_search(page, QUERY)
        wait_for_hits(page, cluster, collapse=collapse)
    click_element(page, "#rerank")
    search_until(page, QUERY, "Full answer")
    click_element(page, "#more-hits")
    wait_for_hits(page, cluster, rerank=True, k=20)


def test_hit_is_highlighted_expandable_and_exact(page):
    add_filter(page, "kind", "is", "long")
    search_until(page, QUERY, "Full answer")
    assert read_texts(page, "mark") == ["Notices", "termination"]
    assert "number: 9007199254740993" in read_texts(page, "#hits small")[0]
    wait_for_count(page, ".hit-text.cut", 1)
    click_element(page, ".expand")
    text = page.find_element(By.CLASS_NAME, "hit-text")
    assert text.get_property("scrollHeight") == text.get_property("clientHeight")


def test_each_paragraph_has_its_own_direction(page):
    add_filter(page, "kind", "is", "mixed")
    search_until(page, "مبلغ", "Full answer")
    paragraphs = page.find_elements(By.CSS_SELECTOR, ".hit-text > *")
    assert [paragraph.value_of_css_property("direction") for paragraph in paragraphs] == ["rtl", "ltr"]
    assert read_texts(page, "mark") == ["المبلغ"]
    assert not page.find_element(By.CLASS_NAME, "expand").is_displayed()


def test_search_is_the_first_tab_stop_and_the_grid_is_one(page):
    page.switch_to.active_element.send_keys(Keys.TAB)
    assert page.switch_to.active_element.get_attribute("id") == "query"
    (cell,) = page.find_elements(By.CSS_SELECTOR, '.shard[tabindex="0"]')
    cell.send_keys(Keys.ARROW_RIGHT)
    assert page.switch_to.active_element.text == "1"
    assert read_texts(page, "#shard-details")[0].startswith("Shard 1:")
