"""The controls of both pages keep what the user has typed, and show only what is known."""

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from support.browser import (
    intercept_requests,
    press_button,
    read_texts,
    set_window_width,
    submit_form,
    wait_for_count,
    wait_for_text,
    wait_for_texts,
)
from support.client import encode_json_lines

pytestmark = pytest.mark.xdist_group("page_controls")


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(shards=1)
    cluster.client.declare_field("signed", "date")
    cluster.client.declare_field("fee", "number")
    lines = [
        {
            "id": f"lease-{index}",
            "text": "The rent is due.",
            "metadata": {"signed": f"202{index}-03-01", "fee": index},
        }
        for index in range(6)
    ]
    cluster.client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()
    directory = tmp_path_factory.mktemp("contracts")
    (directory / "sale.txt").write_text("The goods are sold as is.")
    cluster.run_command("load", "--documents", directory)
    return cluster


@pytest.fixture
def page(browser, cluster):
    browser.get(f"{cluster.urls[0]}/search#match=rent")
    wait_for_count(browser, "#facets form", 2)
    return browser


def test_invalid_range_can_be_corrected_in_its_box(page):
    page.find_element(By.NAME, "gte:signed").send_keys("soon", Keys.ENTER)
    wait_for_text(page, "#search-status.error", "soon")
    wait_for_count(page, "[name='gte:signed']", 1)
    field = page.find_element(By.NAME, "gte:signed")
    assert field.get_attribute("value") == "soon"
    field.clear()
    field.send_keys("2024", Keys.ENTER)
    wait_for_texts(page, "#total", ["2 contracts match, in 2 passages"])


def test_setting_a_range_keeps_another_typed_one(page):
    page.find_element(By.NAME, "gte:signed").send_keys("2022")
    page.find_element(By.NAME, "lte:fee").send_keys("3", Keys.ENTER)
    wait_for_texts(page, "#total", ["2 contracts match, in 2 passages"])
    assert sorted(read_texts(page, "#hits h3")) == ["lease-2", "lease-3"]


def test_outage_asks_to_try_again(page):
    body = """JSON.stringify({error: {message: "shard 3 on 10.0.0.7:7700 is unreachable"}})"""
    intercept_requests(page, "v1/search", f"Promise.resolve(new Response({body}, {{status: 503}}))")
    submit_form(page, "match", "due")
    wait_for_texts(
        page, "#search-status", ["The search failed: the index is unavailable, so try again in a moment."]
    )


def test_range_fits_a_phone(page):
    set_window_width(page, 390)
    right_edges = page.execute_script(
        "return [...document.querySelectorAll('#facets details, #facets button')].map((each) => each.getBoundingClientRect().right)"
    )
    panel_edge = page.execute_script("return document.getElementById('facets').getBoundingClientRect().right")
    assert right_edges and max(right_edges) <= panel_edge <= 390


def test_dashboard_searches_for_terms_alone_and_hides_digests(browser, cluster):
    browser.get(cluster.urls[0])
    submit_form(browser, "match", '"as is" AND goods')
    wait_for_text(browser, ".hit-id", "sale.txt#0")
    assert "document_digest" not in read_texts(browser, "#hits")[0]
    press_button(browser, "All metadata")
    wait_for_text(browser, "#hits", "document_digest")


def test_incident_has_no_count_until_its_repair(browser, cluster):
    browser.get(cluster.urls[0])
    incident = {"process": "node-0", "shard": 0, "detector": "scrub", "detected_unix_ms": 1000}
    incidents = [
        incident | {"repaired_unix_ms": None, "damaged_vector_count": 0},
        incident | {"repaired_unix_ms": 2000, "damaged_vector_count": 7},
    ]
    browser.execute_script("window.reply = arguments[0]", {"incidents": incidents})
    intercept_requests(browser, "v1/incidents?limit=100", "Response.json(reply)")
    wait_for_texts(
        browser, ".incident small:last-child", ["found by scrub", "found by scrub · 7 damaged vectors"]
    )
