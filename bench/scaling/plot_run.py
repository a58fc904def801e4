#!/usr/bin/python3
"""Plots latency and outcomes over time from the output of `driftless bench run --timeline-step 1`."""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt  # type: ignore[import]

LATENCY_OBJECTIVE_MS = 50


def read_timeline(report_path: Path) -> tuple[list[float], list[dict[str, Any]]]:
    """Returns the middle of each interval in seconds, and its search statistics, over all steps."""
    times_s = []
    searches = []
    step_start_s = 0.0
    for step in json.loads(report_path.read_text())["steps"]:
        for interval in step["timeline"]:
            times_s.append(step_start_s + interval["start_s"] + interval["duration_s"] / 2)
            searches.append(interval["searches"])
        step_start_s += step["duration_s"]
    return times_s, searches


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("output", type=Path, help="image file; its suffix selects the format")
    parser.add_argument("--title", default="")
    parser.add_argument("--event", action="append", default=[], metavar="SECONDS=LABEL")
    arguments = parser.parse_args()

    times_s, searches = read_timeline(arguments.report)
    figure, (latency_axes, share_axes) = plt.subplots(2, sharex=True, figsize=(8, 4.5), layout="constrained")
    for percentile in ("p99", "p50"):
        latency_axes.plot(times_s, [row[f"answered_{percentile}_ms"] for row in searches], label=percentile)
    latency_axes.axhline(LATENCY_OBJECTIVE_MS, color="gray", linestyle="--", linewidth=1)
    latency_axes.set(title=arguments.title, ylabel="Latency of answers (ms)", ylim=(0, None))
    latency_axes.legend(loc="upper right")

    outcomes = {"partial": ["partial"], "refused": ["refused"], "failed": ["timeout", "error", "dropped"]}
    for label, fields in outcomes.items():
        shares = [100 * sum(row[field] for field in fields) / max(row["count"], 1) for row in searches]
        share_axes.plot(times_s, shares, label=label)
    share_axes.set(xlabel="Seconds", ylabel="Share of searches (%)", ylim=(-3, 103))
    share_axes.legend(loc="upper right")

    for event in arguments.event:
        time_s, label = event.split("=", 1)
        for axes in (latency_axes, share_axes):
            axes.axvline(float(time_s), color="gray", linewidth=1)
        share_axes.text(float(time_s), 50, f"{label} ", rotation=90, ha="right", va="center", fontsize=8)
    figure.savefig(arguments.output, dpi=90)


if __name__ == "__main__":
    main()
