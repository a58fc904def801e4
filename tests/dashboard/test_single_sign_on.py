"""The dashboard signs in at an OpenID Connect provider, with an authorization code and PKCE."""

from selenium.webdriver.common.by import By
from support.browser import click_element, read_texts, run_search, submit_form, wait_for_count, wait_for_text
from support.keys import connect, create_admin_key
from support.oidc import PASSWORD, Provider
from support.waiting import wait_until
from support.walls import put_wall


def sign_in_at_provider(browser, name):
    wait_for_count(browser, "#key-form:not([hidden]) #provider-row:not([hidden])", 1)
    click_element(browser, "#provider-sign-in")
    wait_for_count(browser, "#username", 1)
    browser.find_element(By.ID, "username").send_keys(name)
    submit_form(browser, "password", PASSWORD)

    def confirm_until_redirected():
        browser.execute_script(
            "const buttons = [...document.querySelectorAll('button')];"
            "buttons.find((button) => ['Grant access', 'Continue'].includes(button.innerText.trim()))?.click()"
        )
        return read_texts(browser, "#totals")

    wait_until(confirm_until_redirected, "the provider redirects to the dashboard", interval_s=0.5)
    wait_for_text(browser, "#totals", "Passages")


def test_user_signs_in_and_searches_behind_the_walls_of_a_group(start_cluster, browser, tmp_path):
    with Provider(tmp_path) as provider:
        provider.add_user("ann", ["paris", "litigation"])
        cluster = start_cluster(shards=1, gateway_argument=provider.gateway_arguments)
        provider.add_dashboard(cluster.urls[0])
        admin = connect(cluster, create_admin_key(cluster.client, "root"))
        for matter in ("open", "closed"):
            admin.put_passage(matter, f"Merger terms of the {matter} matter.", {"matter": matter})
        put_wall(admin, "w", {"matter": "closed"}, deny=["group:litigation"])

        browser.get(f"{cluster.urls[0]}/?code=unrequested&state=unrequested")
        wait_for_text(browser, "#key-message", "not started on this page")
        sign_in_at_provider(browser, "ann")
        assert "code" not in browser.current_url
        run_search(browser, "merger")
        (page_text,) = read_texts(browser, "main")
        assert "the open matter" in page_text and "the closed matter" not in page_text

        click_element(browser, "#sign-out")
        wait_for_count(browser, "#key-form:not([hidden])", 1)
        assert browser.execute_script("return sessionStorage.length") == 0
        browser.get_log("browser")  # The provider's pages may log errors of their own.
