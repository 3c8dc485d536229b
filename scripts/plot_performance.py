#!/usr/bin/env python3
"""Draws the plots of docs/concepts/performance.md from `lotus bench` reports. Needs matplotlib."""

import argparse
import json
import math
import statistics
from pathlib import Path
from typing import Any

from matplotlib import pyplot  # type: ignore[import-not-found, unused-ignore]

DEADLINE_MS = 5
MAX_LATENCY_MS = 12


def compute_rate(report: dict[str, Any]) -> float:
    """Returns the offered load in thousands of requests per second, to two digits."""
    return float(f"{report['offered'] / len(report['seconds']) / 1000:.2g}")


def plot_load(reports: list[dict[str, Any]]) -> None:
    """Draws each run as a point, and the median of each rate's runs as a line."""
    _, axes = pyplot.subplots(figsize=(7, 3.4), layout="constrained")
    rates = [compute_rate(report) for report in reports]
    for name in ("p99", "p50"):
        values = [min(report[f"{name}_ms"] or math.inf, MAX_LATENCY_MS) for report in reports]
        points = list(zip(rates, values, strict=True))
        medians = {
            rate: statistics.median(value for other, value in points if other == rate)
            for rate in sorted(rates)
        }
        axes.plot(list(medians), list(medians.values()), label=name)
        axes.scatter(rates, values, s=10, clip_on=False)
    axes.axhline(DEADLINE_MS, color="gray", linestyle=":", label="deadline")
    axes.set(xlabel="thousand requests/s", ylabel="ms (top edge: more, or refused)")
    axes.set(xlim=(0, None), ylim=(0, MAX_LATENCY_MS))
    axes.legend()


def plot_timeline(report: dict[str, Any]) -> None:
    """Draws one run's latency above its share of refused requests."""
    _, (latency, refusals) = pyplot.subplots(
        2, figsize=(7, 3.8), sharex=True, height_ratios=(2, 1), layout="constrained"
    )
    intervals = [interval for interval in report["timeline"] if interval["offered"]]
    times = [interval["start_seconds"] for interval in intervals]
    for key, label in (("answered_p99_ms", "p99 of answered requests"), ("p50_ms", "p50")):
        latency.plot(times, [interval[key] or math.nan for interval in intervals], label=label)
    latency.axhline(DEADLINE_MS, color="gray", linestyle=":", label="deadline")
    latency.set(ylabel="ms", ylim=(0, None))
    latency.legend()
    shares = [100 * interval["refused"] / interval["offered"] for interval in intervals]
    refusals.plot(times, shares, color="tab:red")
    refusals.set(xlabel="seconds", ylabel="% refused")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=("load", "timeline"))
    parser.add_argument("output", type=Path)
    parser.add_argument("reports", type=Path, nargs="+")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_bytes()) for path in arguments.reports]
    if arguments.kind == "load":
        plot_load(reports)
    elif len(reports) == 1:
        plot_timeline(reports[0])
    else:
        parser.error(f"a timeline takes one report, not {len(reports)}")
    pyplot.savefig(arguments.output, dpi=120)


if __name__ == "__main__":
    main()
