#!/usr/bin/python3
"""Plots the storm step of bench/fleet, from the control machine's output directories. Needs matplotlib."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt  # type: ignore[import]

LATENCY_OBJECTIVE_MS = 50


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="image file; its suffix selects the format")
    parser.add_argument("runs", nargs="+", metavar="LABEL=DIRECTORY")
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()

    figure, axes = plt.subplots(
        2,
        len(arguments.runs),
        sharex=True,
        sharey="row",
        squeeze=False,
        figsize=(9, 4.2),
        layout="constrained",
        height_ratios=(2, 1),
    )
    for run, latency_axes, share_axes in zip(arguments.runs, *axes, strict=True):
        label, directory = run.split("=", 1)
        events = json.loads(Path(directory, "storm.json").read_text())
        timeline = json.loads(Path(directory, "storm-report.json").read_text())["steps"][0]["timeline"]
        times_s = [
            point["start_s"] + point["duration_s"] / 2 - events["injection_start_s"] for point in timeline
        ]
        searches = [point["searches"] for point in timeline]
        for percentile in ("p99", "p50"):
            latency_axes.plot(
                times_s, [row[f"answered_{percentile}_ms"] for row in searches], label=percentile
            )
        latency_axes.axhline(LATENCY_OBJECTIVE_MS, color="gray", linestyle="--", linewidth=1)
        latency_axes.set_title(label)
        reply_s, verified_s = (
            events[name] - events["injection_start_s"] for name in ("injection_end_s", "verified_s")
        )
        latency_axes.axvspan(0, reply_s, color="red", alpha=0.08, label="drift is injected")
        latency_axes.axvspan(reply_s, verified_s, color="green", alpha=0.1, label="repair")
        shares = [[100 * row[field] / row["count"] for row in searches] for field in ("full", "partial")]
        shares.append([100 - full - partial for full, partial in zip(*shares, strict=True)])
        share_axes.stackplot(
            times_s,
            shares,
            labels=("full", "partial", "unanswered"),
            colors=("#b8d8b8", "#f0dca0", "#c03030"),
        )
        share_axes.set(xlabel="Seconds", ylim=(0, 100), xlim=(times_s[0], times_s[-1]))
    axes[0][0].set(ylabel="Latency (ms)", ylim=(0, None))
    axes[1][0].set(ylabel="Searches (%)")
    for row in axes:
        row[-1].legend(loc="upper right", fontsize=8)
    figure.suptitle(arguments.title, fontsize=10)
    figure.savefig(arguments.output, dpi=100)


if __name__ == "__main__":
    main()
