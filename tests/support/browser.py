"""Reads and operates the dashboard through Selenium."""

from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from .waiting import wait_until


def read_texts(browser, selector):
    """Read all matches in one script, so that a panel cannot be redrawn in between."""
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, expected):
    wait_until(
        lambda: any(expected in text for text in read_texts(browser, selector)),
        f"{selector} shows {expected!r}",
    )


def wait_for_count(browser, selector, expected_count):
    wait_until(
        lambda: len(read_texts(browser, selector)) == expected_count, f"{expected_count} of {selector} exist"
    )


def submit_form(browser, input_id, value):
    field = browser.find_element(By.ID, input_id)
    field.clear()
    field.send_keys(value, Keys.ENTER)


def run_search(browser, query, match=None):
    """Return the status line. `match` replaces the terms and connectors, unless it is None."""
    if match is not None:
        field = browser.find_element(By.ID, "match")
        field.clear()
        field.send_keys(match)
    submit_form(browser, "query", query)
    return wait_until(lambda: read_texts(browser, "#search-status:not(.muted)"), "the search ends")[0]


def search_until(browser, query, expected_status, match=None):
    wait_until(
        lambda: expected_status in run_search(browser, query, match), f"a search shows {expected_status!r}"
    )


def click_element(browser, selector):
    browser.find_element(By.CSS_SELECTOR, selector).click()


def set_window_width(browser, width):
    """A window cannot be as narrow as a phone, so this emulates the device."""
    metrics = {"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": width < 600}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def sign_in(browser, secret):
    wait_for_count(browser, "#key-form:not([hidden])", 1)
    submit_form(browser, "api-key", secret)
    wait_for_text(browser, "#totals", "Passages")


def add_filter(browser, field, operator, value):
    click_element(browser, "#add-filter")
    controls = browser.find_elements(By.CSS_SELECTOR, "#filters > :last-child > *")
    controls[0].send_keys(field)
    Select(controls[1]).select_by_visible_text(operator)
    controls[2].send_keys(value)


def wait_for_texts(page, selector, expected_texts):
    wait_until(
        lambda: [" ".join(text.split()) for text in read_texts(page, selector)] == expected_texts,
        f"{selector} shows {expected_texts}",
        timeout_s=30,
    )


def press_button(page, label):
    page.find_element(By.XPATH, f"//button[normalize-space() = '{label}']").send_keys(Keys.ENTER)


def intercept_requests(browser, path, replacement):
    """replacement is a JavaScript expression for the result of fetch."""
    browser.execute_script(
        f"const send = fetch; fetch = (path, options) => path === '{path}' ? {replacement} : send(path, options);"
    )
