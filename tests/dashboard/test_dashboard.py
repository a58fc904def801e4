"""The dashboard in headless Chromium, against a real cluster."""

from selenium.webdriver.common.by import By
from support.browser import (
    click_element,
    read_texts,
    run_search,
    search_until,
    sign_in,
    submit_form,
    wait_for_count,
    wait_for_text,
)
from support.waiting import wait_until

MARKUP = '<img src=x onerror="document.title=1"><script>document.title=2</script> &amp; </p>'


def test_follows_a_drift_and_its_repair(browser, loaded_cluster, sample_passages):
    query = "termination for convenience"
    browser.get(loaded_cluster.urls[0])
    wait_for_count(browser, "#shard-grid .verified", 12)
    wait_for_text(browser, "#totals", f"{len(sample_passages):,}")
    wait_for_text(browser, "#incidents", "No drift so far")
    search_until(browser, query, "Full answer from all 4 shards")
    expected_ids = [hit["id"] for hit in loaded_cluster.client.search(query)["hits"]]
    assert read_texts(browser, ".hit-id") == expected_ids

    # A repair takes about a second, so the drift is renewed until the page has polled and searched during one.
    observations = set()

    def observe_drift():
        loaded_cluster.client.inject_fault(kind="scale", shard=2, magnitude=0.02, stored_fraction=1)
        status = run_search(browser, query)
        if "Partial answer: 3 of 4 shards" in status and "Left out: 2 (" in status:
            observations.add("partial answer")
        if read_texts(browser, ".shard:nth-child(3) .other-space:is(.drifted, .repairing)"):
            observations.add("state and space")
        if any("Shard 2 on node-" in text for text in read_texts(browser, "#repairs li")):
            observations.add("repair progress")
        return len(observations) == 3

    wait_until(observe_drift, "the page shows the drift", interval_s=0.3)

    loaded_cluster.wait_until_verified()
    wait_for_count(browser, "#shard-grid .verified:not(.other-space)", 12)
    wait_for_count(browser, ".incident .drifted", 0)
    wait_for_text(browser, ".incident", "scale: Every vector is the reference's times")
    assert all(text.startswith("Shard 2 on node-") for text in read_texts(browser, ".incident"))
    search_until(browser, query, "Full answer")
    assert read_texts(browser, ".hit-id") == expected_ids


def test_shows_markup_as_text_and_measures_latency(browser, start_cluster):
    cluster = start_cluster(shards=1)
    cluster.client.put_passage(MARKUP, MARKUP, {MARKUP: MARKUP})
    browser.get(cluster.urls[0])
    search_until(browser, MARKUP, "Full answer")
    assert read_texts(browser, ".hit-id, .hit-text") == [MARKUP, MARKUP]
    assert f"{MARKUP}: {MARKUP}" in read_texts(browser, "#hits small")[0]
    assert (browser.title, read_texts(browser, "#hits img, #hits script")) == ("Driftless", [])
    assert "The search failed: query" in run_search(browser, " ")

    def shows_latency():
        cluster.client.search("notice")
        return "p99" in read_texts(browser, "#latency-summary")[0]

    wait_until(shows_latency, "the page shows the latency")


def test_fits_400_shards_and_marks_stale_state(browser, start_cluster):
    cluster = start_cluster(shards=400, replicas=1, nodes=2)
    browser.get(cluster.urls[0])
    wait_for_text(browser, "#shard-summary", "400 of 400 searchable")
    last_cell = browser.find_element(By.CSS_SELECTOR, ".shard:last-child")
    assert last_cell.rect["y"] + last_cell.rect["height"] < browser.execute_script("return innerHeight")
    last_cell.click()
    wait_for_text(browser, "#shard-details", "Shard 399: node-")

    cluster.kill_processes("node-1")
    wait_for_count(browser, "#shard-grid .unreachable", 200)
    cluster.kill_processes(cluster.list_names("gateway")[0])
    wait_for_text(browser, ".stale #connection-error", "not current: the gateway cannot be reached")


def test_asks_for_an_api_key_and_respects_its_filter(browser, start_cluster):
    cluster = start_cluster(shards=1)
    cluster.client.put_passage("visible", "notice period", {"client": "globex"})
    cluster.client.put_passage("hidden", "notice period", {"client": "acme"})
    admin_secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()
    key_options = ["--role", "read", "--deny", "client=acme", "--api-key", admin_secret]
    secret = cluster.run_command("key", "create", "ann", *key_options).stdout.strip()

    browser.get(cluster.urls[0])
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    submit_form(browser, "api-key", secret)
    wait_for_text(browser, "#totals", "hidden")
    wait_for_count(browser, "#key-form[hidden]", 1)
    search_until(browser, "notice", "Full answer")
    assert read_texts(browser, ".hit-id") == ["visible"]

    cluster.run_command("key", "revoke", "ann", "--api-key", admin_secret)
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    assert read_texts(browser, ".hit-id") == []
    submit_form(browser, "api-key", admin_secret)
    wait_for_count(browser, "#key-form[hidden]", 1)
    assert browser.find_element(By.ID, "query").get_property("value") == ""
    search_until(browser, "notice", "Full answer")
    wait_for_count(browser, ".hit-id", 2)

    click_element(browser, "#sign-out")
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    submit_form(browser, "api-key", "dl_ключ")
    wait_for_text(browser, "#key-message", "not an API key")
    submit_form(browser, "api-key", f" “{admin_secret}”\u00a0")
    wait_for_text(browser, "#totals", "Passages")
    assert read_texts(browser, ".hit-id") == [] and "notice" not in browser.current_url


def test_history_holds_no_search_after_sign_out(browser, start_cluster):
    cluster = start_cluster(shards=1)
    cluster.client.put_passage("linked", "secret merger")
    secret = cluster.run_command("key", "create", "root", "--role", "admin").stdout.strip()

    def read_query():
        return browser.find_element(By.ID, "query").get_property("value")

    browser.get(f"{cluster.urls[0]}/#q=secret+link")
    sign_in(browser, secret)
    wait_for_text(browser, ".hit-id", "linked")
    for query in ["secret merger", "secret dismissal"]:
        search_until(browser, query, "Full answer")
    assert browser.find_element(By.ID, "search-link").get_property("hash") == "#q=secret+dismissal"
    browser.back()
    wait_until(lambda: read_query() == "secret merger", "Back shows the user's own previous search")
    browser.refresh()
    wait_until(lambda: read_query() == "secret merger", "a reload keeps the search")
    browser.get(f"{cluster.urls[0]}/healthz")  # Puts the page in the back-forward cache.
    browser.get(cluster.urls[0])
    search_until(browser, "secret settlement", "Full answer")

    click_element(browser, "#sign-out")
    sign_in(browser, secret)
    entries = browser.execute_cdp_cmd("Page.getNavigationHistory", {})["entries"]
    assert len(entries) >= 5 and [entry["url"] for entry in entries if "secret" in entry["url"]] == []
    for entry in reversed(entries[:-1]):
        browser.back()
        if entry["url"] == f"{cluster.urls[0]}/":
            wait_for_text(browser, "#totals", "Passages")
            assert read_query() == "" and "secret" not in browser.page_source


def test_partial_warning_of_a_later_page_is_in_view(browser, start_cluster, sample_passages):
    cluster = start_cluster(shards=2, replicas=1, nodes=2)
    cluster.client.load_passages(sample_passages)
    browser.get(cluster.urls[0])
    search_until(browser, "termination notice", "Full answer")
    click_element(browser, "#more-hits")
    wait_for_count(browser, ".hit-id", 20)
    cluster.kill_processes("node-1")
    click_element(browser, "#more-hits")
    wait_for_text(browser, "#search-status", "Partial answer: 1 of 2 shards")
    script = """
        const status = document.getElementById("search-status"), box = status.getBoundingClientRect();
        return scrollY > innerHeight && document.elementFromPoint(box.x + 20, box.y + box.height / 2) === status;
    """
    assert browser.execute_script(script)


def test_shows_that_shards_without_a_majority_are_not_searchable(browser, start_cluster):
    cluster = start_cluster()
    browser.get(cluster.urls[0])
    wait_for_text(browser, "#shard-summary", "4 of 4 searchable")
    cluster.kill_processes("node-1", "node-2", "gateway-1")
    wait_for_text(browser, "#shard-summary", "0 of 4 searchable")
    wait_for_text(browser, "#problems", "Dead processes: node-1, node-2, gateway-1")
    state = cluster.wait_for_state(lambda state: "blocked_reason" in state["shards"][0], "shard 0 is blocked")
    wait_for_text(browser, "#problems", state["shards"][0]["blocked_reason"])


def test_shows_the_stage_and_the_outcome_of_an_upgrade(browser, loaded_cluster, other_model_path):
    cluster = loaded_cluster
    browser.get(cluster.urls[0])
    cluster.kill_processes("node-1", "node-2")
    cluster.run_command("space", "upgrade", "--model", other_model_path)
    wait_for_text(browser, "#upgrade", "Stage 2 of 3, building")
    wait_for_text(browser, "#upgrade", "% embedded")
    cluster.run_command("space", "abort")
    wait_for_text(browser, "#upgrade", "was aborted")
    cluster.start_all()
    cluster.run_command("space", "upgrade", "--model", other_model_path, "--wait")
    browser.refresh()
    wait_for_text(browser, "#upgrade", f"space {cluster.client.get_cluster_state()['space']} completed")
