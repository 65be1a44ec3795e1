#!/usr/bin/env python3
"""Draws docs/latency.png from docs/latency.csv. `RUNS=1 scripts/speed-table latency` makes both."""

import csv
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import ScalarFormatter, StrMethodFormatter

DOCS = Path(__file__).parent.parent / "docs"
GOAL_MS = 10


def main() -> None:
    with (DOCS / "latency.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    rates = [float(row["saved_per_s"]) for row in rows]
    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    for column, label, colour in [("p99_ms", "p99", "#d55e00"), ("p50_ms", "median", "#0072b2")]:
        axes.plot(rates, [float(row[column]) for row in rows], "o-", color=colour, label=label)
    axes.axhline(GOAL_MS, color="grey", linestyle="--", linewidth=1, label="goal for p99")
    axes.set(xlabel="Transfers saved a second", ylabel="Wait (ms)", yscale="log")
    axes.set_title("16 members on one 32-core machine")
    axes.set_yticks([5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000])
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(DOCS / "latency.png", dpi=110)


if __name__ == "__main__":
    main()
