"""Copies each machine's memory and disk usage to the control machine, where it outlives that machine.

Usage: python3 -m bench.fleet.resource_log OUTPUT_FILE INTERVAL_SECONDS HOST=URL...
"""

import collections
import contextlib
import json
import sys
import time
from pathlib import Path
from typing import Any

from .machine import PROBE_TIMEOUT_S, REQUEST_ERRORS, fetch_json, map_concurrently

LOG_FILE_NAME = "resources.jsonl"
# How the extreme of each figure of sampler.read_resources() is selected.
EXTREMES = {"anonymous_mib": max, "available_mib": min, "free_disk_mib": min}


def find_extremes(log_path: Path, hosts: list[str], interval: dict[str, Any]) -> dict[str, int]:
    """Returns the worst value of each figure that any of hosts had in interval, until its last host finished."""
    duration_s = max([interval["duration_s"], *interval.get("finish_s_by_host", {}).values()])
    values = collections.defaultdict(list)
    for line in log_path.read_text().split("\n")[:-1]:
        unix_s, _, text = line.partition(" ")
        if 0 <= float(unix_s) - interval["start_unix_s"] <= duration_s:
            for host, resources in json.loads(text).items():
                for name in EXTREMES if host in hosts else ():
                    values[name].append(resources[name])
    return {name: EXTREMES[name](figures) for name, figures in values.items()}


def main() -> None:
    urls = dict(argument.split("=", 1) for argument in sys.argv[3:])

    def fetch_resources(host: str) -> Any:
        with contextlib.suppress(*REQUEST_ERRORS):
            return fetch_json(urls[host], timeout_s=PROBE_TIMEOUT_S)

    with open(sys.argv[1], "a") as output:
        while True:
            unix_s, results = time.time(), zip(urls, map_concurrently(fetch_resources, urls), strict=True)
            print(
                unix_s, json.dumps({host: value for host, value in results if value}), file=output, flush=True
            )
            time.sleep(float(sys.argv[2]))


if __name__ == "__main__":
    main()
