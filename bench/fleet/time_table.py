"""Prints where the time of a measurement went, as Markdown tables.

Usage: python3 -m bench.fleet.time_table RESULT_DIRECTORY...   (the control machine's, after the step usage or check)
"""

import json
import statistics
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from .usage import Rates, sum_rates

HostRates = dict[str, Rates]
Row = dict[str, object]
CORE_COUNTERS = ("busy_cores", "disk_wait_cores", "stolen_cores", "idle_cores")


def get_rate(rates: HostRates, group: str, counter: str) -> float:
    return rates.get(group, {}).get(counter, 0)


def sum_processes(rates: HostRates, group: str) -> float:
    return sum(rate for name, rate in rates.get(group, {}).items() if "/" not in name)


def compute_core_shares(rates: HostRates) -> dict[str, float]:
    """Divides a machine's cores. "network" is the busy time outside the fleet's processes: interrupts and tunnels."""
    busy, disk_wait, stolen, idle = (get_rate(rates, "machine", counter) for counter in CORE_COUNTERS)
    process_cores, kernel_cores = sum_processes(rates, "processes"), sum_processes(rates, "kernel")
    cores = {
        "computing": process_cores - kernel_cores,
        "kernel": kernel_cores,
        "network": max(0, busy - process_cores),
        "disk": disk_wait,
        "stolen": stolen,
        "idle": idle,
    }
    return {name: value / sum(cores.values()) for name, value in cores.items()}


def summarize_machines(all_rates: list[HostRates]) -> Row:
    """Returns the means over the machines of one role."""

    def compute_mean(group: str, counter: str) -> float:
        return statistics.mean(get_rate(rates, group, counter) for rates in all_rates)

    shares = sum_rates(list(map(compute_core_shares, all_rates)))
    order = compute_core_shares(all_rates[0])
    threads = sum_rates([rates.get("processes", {}) for rates in all_rates])
    busiest = sorted((name for name in threads if "/" in name), key=lambda name: -threads[name])[:4]
    return {
        **{name: f"{shares[name] / len(all_rates):.0%}" for name in order},
        "busiest machine, cores": max(get_rate(rates, "machine", "busy_cores") for rates in all_rates),
        "threads awaiting a core": statistics.mean(
            sum(rates.get("run_queue", {}).values()) for rates in all_rates
        ),
        "MB/s received, sent, read, written": ", ".join(
            f"{compute_mean('machine', f'{name}_mb_per_s'):.0f}"
            for name in ("received", "sent", "disk_read", "disk_written")
        ),
        "busiest threads, cores": ", ".join(
            f"{name.partition('/')[2]} {threads[name] / len(all_rates):.2f}" for name in busiest
        ),
    }


# What may explain why a machine is slow.
CAUSES: dict[str, Callable[[HostRates], float]] = {
    "speed probe, ms": lambda rates: get_rate(rates, "speed_probe", "ms") / rates["speed_probe"]["count"],
    "stolen cores": lambda rates: get_rate(rates, "machine", "stolen_cores"),
    "busy cores": lambda rates: get_rate(rates, "machine", "busy_cores"),
    "disk wait, cores": lambda rates: get_rate(rates, "machine", "disk_wait_cores"),
}


def compare_last_machines(ordered_rates: list[HostRates]) -> Row:
    """Returns each cause's mean over the last tenth of ordered_rates, and over the others."""
    split = len(ordered_rates) - max(1, round(len(ordered_rates) / 10))
    parts = [part for part in (ordered_rates[split:], ordered_rates[:split]) if part]
    return {
        name: " against ".join(f"{statistics.mean(map(compute_cause, part)):.2f}" for part in parts)
        for name, compute_cause in CAUSES.items()
    }


def summarize_job(finish_s_by_host: dict[str, float], rates: dict[str, HostRates]) -> Row:
    hosts = sorted(finish_s_by_host, key=lambda host: finish_s_by_host[host])
    seconds = [finish_s_by_host[host] for host in hosts]
    row: Row = {
        f"{percent}%, s": round(seconds[-(-percent * len(seconds) // 100) - 1]) for percent in (50, 90, 100)
    }
    sampled_rates = [rates[host] for host in hosts if host in rates]
    return row | (compare_last_machines(sampled_rates) if sampled_rates else dict.fromkeys(CAUSES, ""))


def summarize_searches(step: dict[str, Any]) -> Row:
    searches = step["searches"]
    return {
        "full answers/s": searches["full_per_s"],
        "p50, ms": searches["answered_p50_ms"],
        "p99, ms": searches["answered_p99_ms"],
        **{
            name: f"{part['p50_ms']:.1f}, {part['tail_mean_ms']:.1f}"
            for name, part in step["latency_parts"].items()
        },
    }


def list_rows(directory: Path) -> Iterator[tuple[str, Row]]:
    """Yields the title of a table, and one of its rows."""
    usage = json.loads((directory / "usage-by-host.json").read_text())
    for name, interval in usage["intervals"].items():
        label: Row = {"interval": f"{directory.name}/{name}"}
        rates = {host: rates[name] for host, rates in usage["rates_by_host"].items() if rates[name]}
        if "finish_s_by_host" in interval:
            title = "When the machines finished, and the last tenth against the others"
            yield title, label | summarize_job(interval["finish_s_by_host"], rates)
        elif (path := directory / f"{name}-report.json").exists():
            title = "Searches, with each part's median and its mean over the slowest 1%, in ms"
            yield title, label | summarize_searches(json.loads(path.read_text())["steps"][0])
        for role, hosts in usage["hosts"].items():
            if role_rates := [rates[host] for host in hosts if host in rates]:
                yield f"The {role}' cores, until 90% had finished", label | summarize_machines(role_rates)


def format_row(cells: list[object]) -> str:
    return f"| {' | '.join(f'{cell:.1f}' if isinstance(cell, float) else str(cell) for cell in cells)} |"


def main() -> None:
    tables: dict[str, list[Row]] = {}
    for argument in sys.argv[1:]:
        for title, row in list_rows(Path(argument)):
            tables.setdefault(title, []).append(row)
    for title, rows in sorted(tables.items()):
        header = [format_row(list(rows[0])), "|---" * len(rows[0]) + "|"]
        print(f"## {title}", "", *header, *(format_row(list(row.values())) for row in rows), "", sep="\n")


if __name__ == "__main__":
    main()
