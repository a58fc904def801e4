#!/usr/bin/python3
"""Times the dashboard of a running cluster in a headless Chromium."""

import argparse
import json
import os
import shutil
import time

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

POLL_SECONDS = 10
IS_GRID_VISIBLE = "return document.querySelector('.shard') !== null"
READ_STATE_REQUESTS = """
return performance.getEntriesByType("resource").filter((entry) => entry.name.endsWith("v1/cluster"))
  .map((entry) => [entry.duration, entry.decodedBodySize]);
"""


def read_task_seconds(driver: webdriver.Chrome) -> float:
    metrics = driver.execute_cdp_cmd("Performance.getMetrics", {})["metrics"]
    return float(next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:7700")
    url = parser.parse_args().url
    options = webdriver.ChromeOptions()
    # Chromium's sandbox refuses to start as root.
    sandbox_flags = ["--no-sandbox"] if os.geteuid() == 0 else []
    for flag in [
        "--headless",
        "--disable-gpu",
        "--disable-background-networking",
        "--disable-component-update",
        *sandbox_flags,
    ]:
        options.arguments.append(flag)
    with webdriver.Chrome(service=Service(str(shutil.which("chromedriver"))), options=options) as driver:
        driver.execute_cdp_cmd("Performance.enable", {})
        start_s = time.perf_counter()
        driver.get(url)
        while not driver.execute_script(IS_GRID_VISIBLE):
            time.sleep(0.01)
        first_grid_ms = (time.perf_counter() - start_s) * 1000
        time.sleep(1)
        start_task_s = read_task_seconds(driver)
        time.sleep(POLL_SECONDS)
        busy_fraction = (read_task_seconds(driver) - start_task_s) / POLL_SECONDS
        requests = sorted(driver.execute_script(READ_STATE_REQUESTS))
    duration_ms, size_bytes = requests[len(requests) // 2]
    results = {
        "first_grid_ms": first_grid_ms,
        "state_ms": duration_ms,
        "state_kib": size_bytes / 1024,
        "page_busy_percent": 100 * busy_fraction,
    }
    print(json.dumps({name: round(value, 1) for name, value in results.items()}))


if __name__ == "__main__":
    main()
