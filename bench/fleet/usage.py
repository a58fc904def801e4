"""Turns the samples of every machine into the processor time and the stage times of each measured interval."""

import collections
import itertools
import json
import os
import platform
import re
import statistics
from pathlib import Path
from typing import Any

from .machine import Machine
from .sampler import SAMPLE_FILE_NAME

Rates = dict[str, float]
MIN_REPORTED_CORES = 0.01


def describe_machine() -> str:
    names = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return f"{len(os.sched_getaffinity(0))} cores, {names[0] if names else platform.machine()}, Linux {platform.release()}"


def compute_increases(samples: list[dict[str, Rates]]) -> dict[str, Rates]:
    """Adds up the steps between consecutive samples, because the counters of a restarted process begin at 0."""
    increases: dict[str, Rates] = collections.defaultdict(lambda: collections.defaultdict(float))
    for before, after in itertools.pairwise(samples):
        for group in before.keys() & after.keys():
            for counter, value in after[group].items():
                increases[group][counter] += max(0, value - before[group].get(counter, 0))
    return increases


def compute_rates(machine: Machine, intervals: dict[str, Any]) -> dict[str, dict[str, Rates]]:
    """Returns by how much each of this machine's counters rose per second, by interval and group."""
    lines = (machine.data_directory / SAMPLE_FILE_NAME).read_text().split("\n")[:-1]
    samples = {float(unix_s): groups for unix_s, _, groups in (line.partition(" ") for line in lines)}

    def find_nearest_time(unix_s: float) -> float:
        return min(samples, key=lambda sample_s: abs(sample_s - unix_s))

    rates = {}
    for name, interval in intervals.items():
        start_s = find_nearest_time(interval["start_unix_s"])
        end_s = find_nearest_time(interval["start_unix_s"] + interval["duration_s"])
        selected = [json.loads(groups) for unix_s, groups in samples.items() if start_s <= unix_s <= end_s]
        rates[name] = {
            group: {
                counter: float(f"{increase / (end_s - start_s):.6g}")
                for counter, increase in increases.items()
                if increase > 0
            }
            for group, increases in compute_increases(selected).items()
        }
    return rates


def sum_rates(all_rates: list[Rates]) -> Rates:
    totals: Rates = collections.defaultdict(float)
    for rates in all_rates:
        for counter, rate in rates.items():
            totals[counter] += rate
    return dict(sorted(totals.items()))


def summarize_metrics(rates: Rates) -> dict[str, Any]:
    """Returns the rate of each counter, and for each histogram also its mean and the bucket that has its p99."""
    buckets = collections.defaultdict(list)
    for counter, rate in rates.items():
        if match := re.fullmatch(r'(\w+)_bucket\{(.*?),?le="(.*)"\}', counter):
            buckets[match[1], f"{{{match[2]}}}" if match[2] else ""].append((float(match[3]), rate))
    summary: dict[str, Any] = {
        counter: round(rate, 1) for counter, rate in rates.items() if "_total" in counter
    }
    for (name, labels), bounds in buckets.items():
        count = max(rate for _, rate in bounds)
        p99_bound_s = min(bound_s for bound_s, rate in bounds if rate >= 0.99 * count)
        summary[name + labels] = {
            "per_s": round(count, 1),
            "mean_ms": round(1000 * rates.get(f"{name}_sum{labels}", 0) / count, 2),
            "p99_at_most_ms": round(1000 * p99_bound_s, 2) if p99_bound_s < float("inf") else None,
        }
    return summary


def summarize_interval(machine: Machine, rates_by_host: dict[str, dict[str, Rates]]) -> dict[str, Any]:
    def list_rates(group: str, hosts: list[str]) -> list[Rates]:
        return [rates_by_host[host].get(group, {}) for host in hosts if host in rates_by_host]

    def summarize_role(hosts: list[str]) -> dict[str, Any]:
        busy_cores = [rates.get("busy_cores", 0) for rates in list_rates("machine", hosts)] or [0]
        totals = sum_rates(list_rates("machine", hosts) + list_rates("processes", hosts))
        means = {name: round(total / len(busy_cores), 2) for name, total in totals.items()}
        return {
            "median_busy_cores": round(statistics.median(busy_cores), 2),
            "max_busy_cores": round(max(busy_cores), 2),
            "mean": {name: mean for name, mean in means.items() if mean >= MIN_REPORTED_CORES},
        }

    return {
        "control": summarize_role([machine.control_host]),
        "clients": summarize_role(machine.client_hosts),
        "gateways": summarize_role(machine.gateway_hosts),
        "nodes": summarize_role(machine.node_hosts),
        "gateway_metrics": summarize_metrics(sum_rates(list_rates("gateway", machine.gateway_hosts))),
        "node_metrics": summarize_metrics(sum_rates(list_rates("node", machine.node_hosts))),
        "busy_and_stolen_cores_by_host": {
            host: [round(rates.get("machine", {}).get(name, 0), 2) for name in ("busy_cores", "stolen_cores")]
            for host, rates in rates_by_host.items()
        },
    }
