"""The contract search at /search, in a real browser."""

import csv
import json
import subprocess

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select
from support.binary import BINARY
from support.browser import (
    click_element,
    press_button,
    read_texts,
    set_window_width,
    submit_form,
    wait_for_count,
    wait_for_text,
    wait_for_texts,
)
from support.client import encode_json_lines
from support.csv_cells import CELLS
from support.keys import connect, create_admin_key
from support.waiting import wait_until
from support.walls import create_key, put_wall

pytestmark = pytest.mark.xdist_group("contract_search")


def write_contracts(client):
    """Of 24 contracts, each third has force majeure and each second is a lease."""
    lines = []
    for index in range(24):
        texts = [
            "This agreement is between the parties.",
            f"😀 The <b>supplier</b> indemnifies the buyer for negligence in region{index}.",
            "Force majeure excuses a delay." if index % 3 == 0 else "Notices are in writing.",
        ]
        lines.append(
            {
                "id": f"contract-{index:02}",
                "passages": [
                    {"text": text, "page": page, "clause": f"{page}.10"} for page, text in enumerate(texts, 1)
                ],
                "metadata": {
                    "kind": ["lease", "=supply"][index % 2],
                    "signed": f"{2000 + index}-03-01",
                    "serial": 2**53 + 1,
                },
            }
        )
    client.send_request("POST", "/v1/documents", encode_json_lines(lines)).expect_json()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    cluster.client.declare_field("kind")
    cluster.client.declare_field("signed", "date")
    write_contracts(cluster.client)
    return cluster


@pytest.fixture
def page(browser, cluster):
    browser.get(f"{cluster.urls[0]}/search")
    return browser


def choose_value(page, value):
    wait_for_text(page, "#facets label", value)
    page.find_element(By.XPATH, f"//aside//label[bdi = '{value}']/input").click()


def test_terms_give_a_total_and_one_cited_hit_for_each_contract(page):
    submit_form(page, "match", "indemnif! /5 negligence OR notices")
    wait_for_texts(page, "#total", ["24 contracts match, in 40 passages"])
    for count in (20, 24):
        press_button(page, "More results")
        wait_for_count(page, "#hits > li", count)
    assert sorted(read_texts(page, "#hits h3")) == [f"contract-{index:02}" for index in range(24)]
    assert not page.find_element(By.ID, "more-hits").is_displayed()

    submit_form(page, "match", "indemnif! /5 negligence AND region7")
    wait_for_texts(page, "#total", ["1 contract matches, in 1 passage"])
    assert read_texts(page, "#hits .citation") == ["Clause 2.10 · Page 2"]
    assert read_texts(page, "#hits mark") == ["indemnifies", "negligence", "region7"]
    assert "<b>supplier</b>" in read_texts(page, "#hits .passage-text")[0]
    assert "serial: 9007199254740993" in read_texts(page, "#hits small")[0]
    press_button(page, "Show context")
    wait_for_texts(
        page, ".neighbor .passage-text", ["This agreement is between the parties.", "Notices are in writing."]
    )


def test_facets_narrow_the_contracts_that_lack_a_clause(page):
    Select(page.find_element(By.ID, "scope")).select_by_value("document")
    submit_form(page, "match", 'NOT "force majeure"')
    wait_for_texts(page, "#total", ["16 contracts match"])
    wait_for_texts(page, "#facets details:first-child label", ["=supply 8", "lease 8"])
    choose_value(page, "lease")
    wait_for_texts(page, "#total", ["8 contracts match"])
    wait_for_texts(page, "#facets details:first-child label", ["=supply 8", "lease 8"])
    wait_for_count(page, "[name='gte:signed']", 1)
    page.find_element(By.NAME, "gte:signed").send_keys("2016", Keys.ENTER)
    wait_for_texts(page, "#total", ["3 contracts match"])
    assert sorted(read_texts(page, "#hits h3")) == ["contract-16", "contract-20", "contract-22"]
    page.refresh()
    wait_for_texts(page, "#active-filters button", ["kind: lease ×", "signed from 2016 ×"])
    click_element(page, "#active-filters button")
    wait_for_texts(page, "#total", ["6 contracts match"])
    page.back()
    wait_for_texts(page, "#total", ["3 contracts match"])


def test_more_like_this_finds_the_clause_in_other_contracts(page):
    page.find_element(By.ID, "query").send_keys("indemnity")
    submit_form(page, "match", "region7 OR region7 AND parties")
    wait_for_texts(page, "#hits h3", ["contract-07"])
    press_button(page, "More in this contract")
    wait_for_text(page, "#hits small", "No other passage")
    press_button(page, "More like this")
    wait_for_texts(page, "#total", ["23 contracts, the closest in meaning first"])
    assert "contract-07" not in read_texts(page, "#hits h3")
    assert read_texts(page, "#hits .citation") == ["Clause 2.10 · Page 2"] * 10
    press_button(page, "More in this contract")
    wait_for_count(page, "#hits > li:first-child .hit", 3)


def test_syntax_error_names_its_position_and_leaves_no_earlier_result(page):
    submit_form(page, "query", "negligence")
    wait_for_texts(page, "#total", ["24 contracts, the closest in meaning first"])
    submit_form(page, "match", "rent /s due")
    wait_for_text(page, "#search-status.error", "position 6")
    assert read_texts(page, "#hits > li, #facets > *") == []
    assert read_texts(page, "#total") == [""]


def test_exports_equal_those_of_the_command(page, cluster, tmp_path):
    page.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    page.find_element(By.ID, "query").send_keys("delay")
    submit_form(page, "match", "majeure")
    wait_for_texts(page, "#total", ["8 contracts match, in 8 passages"])
    for label, name, arguments in (
        ("Export hits", "hits.csv", ["search", "delay", "--k", "1000", "--collapse-field", "document"]),
        ("Export contract list", "contracts.csv", ["count", "--group-by", "document"]),
    ):
        press_button(page, label)
        wait_for_text(page, "#search-status", f"Saved 8 rows as {name}")
        wait_until((tmp_path / name).exists, f"{name} is saved")
        command = [BINARY, *arguments, "--match", "majeure", "--format", "csv", "--url", cluster.urls[0]]
        assert (tmp_path / name).read_bytes() == subprocess.run(
            command, capture_output=True, check=True
        ).stdout


def test_export_keeps_cells_as_text(page, tmp_path):
    page.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    page.execute_script(
        """const [{ saveRows }, { ExactNumber }] = await Promise.all([import("./csv_export.js"), import("./contract_requests.js")]);
        const values = JSON.parse(arguments[0], (_, value, context) => (typeof value === "number" ? new ExactNumber(value, context.source) : value));
        saveRows("cells.csv", values.map((value) => new Map([["value", value]])));""",
        json.dumps([value for value, _ in CELLS]),
    )
    wait_until((tmp_path / "cells.csv").exists, "cells.csv is saved")
    with open(tmp_path / "cells.csv", encoding="utf-8-sig", newline="") as file:
        assert [row["value"] for row in csv.DictReader(file)] == [cell for _, cell in CELLS]


def test_page_fits_a_phone(page):
    set_window_width(page, 390)
    page.refresh()
    submit_form(page, "query", "negligence")
    wait_for_count(page, "#facets details:not([open])", 3)
    assert page.execute_script("return document.documentElement.scrollWidth") <= 390


def test_key_sees_only_its_side_of_a_wall_and_nothing_after_its_revocation(start_cluster, browser):
    cluster = start_cluster(shards=1, nodes=1)
    admin = connect(cluster, create_admin_key(cluster.client, "root"))
    write_contracts(admin)
    secret = create_key(admin, "ann")
    put_wall(admin, "leases", {"kind": "lease"}, deny=["key:ann"])
    browser.get(f"{cluster.urls[0]}/search#match=majeure")
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    submit_form(browser, "api-key", secret)
    wait_for_texts(browser, "#total", ["4 contracts match, in 4 passages"])
    wait_for_text(browser, "#facets label", "=supply")
    assert "lease" not in read_texts(browser, "body")[0]
    assert "majeure" not in browser.current_url
    admin.send_request("DELETE", "/v1/keys/ann").expect_json()
    submit_form(browser, "match", "notices")
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    assert read_texts(browser, "#hits > li, #facets > *") == []
