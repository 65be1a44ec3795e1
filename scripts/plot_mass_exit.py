#!/usr/bin/env python3
"""Draws mass-exit.png, the ledger's use block by block, from mass-exit.csv, in docs/operate.

Each report of `headwater bench --json` that is given first replaces its workload's rows there.
"""

import argparse
import csv
import json
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

DOCS = Path(__file__).parent.parent / "docs/operate"
DATA = DOCS / "mass-exit.csv"
PICTURE = DOCS / "mass-exit.png"
BLOCK_TRANSACTIONS = 300
WINDOW_BLOCKS = 60
# Each column's label and colour, from the bottom of a bar up.
KINDS = {
    "close": ("Close", "#0072b2"),
    "contest": ("Contest", "#d55e00"),
    "settle": ("Settle: pays the members", "#009e73"),
    "fanout": ("Page of other owners", "#cc79a7"),
    "other": ("Deposits and withdrawals", "#e69f00"),
    "outside": ("Outsiders", "#d4d4d4"),
}

# Transactions by kind, for each block since the first close request. Empty blocks are left out.
Blocks = dict[int, dict[str, int]]


def read_report(path: Path) -> tuple[str, Blocks]:
    report = json.loads(path.read_text().splitlines()[-1])
    asked = [head["close_height"] for head in report["heads"] if head["close_height"] is not None]
    if not asked:
        raise SystemExit(f"{path}: no head was closed in this run")
    blocks: Blocks = {}
    for block in report["blocks"]:
        counts = dict.fromkeys(KINDS, 0) | {"outside": block["outside_tx"]}
        for operation, count in block["operations"].items():
            counts[operation if operation in KINDS else "other"] += count
        number = block["height"] - min(asked)
        if number > 0 and any(counts.values()):
            blocks[number] = counts
    return report["name"], blocks


def read_data() -> dict[str, Blocks]:
    runs: dict[str, Blocks] = {}
    for row in csv.DictReader(DATA.read_text().splitlines() if DATA.exists() else []):
        counts = {kind: int(row[kind]) for kind in KINDS}
        runs.setdefault(row["workload"], {})[int(row["block"])] = counts
    return runs


def write_data(runs: dict[str, Blocks]) -> None:
    with DATA.open("w", newline="") as file:
        writer = csv.DictWriter(file, ["workload", "block", *KINDS], lineterminator="\n")
        writer.writeheader()
        for name, blocks in runs.items():
            writer.writerows({"workload": name, "block": n, **row} for n, row in blocks.items())


def draw_run(axes: Axes, name: str, blocks: Blocks) -> None:
    bottoms = [0] * len(blocks)
    for kind, (label, colour) in KINDS.items():
        counts = [block[kind] for block in blocks.values()]
        axes.bar(list(blocks), counts, width=1, bottom=bottoms, color=colour, label=label)
        bottoms = [bottom + count for bottom, count in zip(bottoms, counts, strict=True)]
    paid = max((number for number, block in blocks.items() if block["settle"]), default="none")
    axes.set_title(f"{name}: last member paid in block {paid}", loc="left", fontsize=10)
    axes.axvline(WINDOW_BLOCKS, color="black", linewidth=0.7, linestyle=":")
    axes.set_yticks([0, BLOCK_TRANSACTIONS])
    axes.spines[["top", "right"]].set_visible(False)


def draw(runs: dict[str, Blocks]) -> None:
    figure = Figure(figsize=(11, 1 + 1.1 * len(runs)), layout="constrained")
    panels = figure.subplots(len(runs), sharex=True, sharey=True, squeeze=False)[:, 0]
    for axes, (name, blocks) in zip(panels, runs.items(), strict=True):
        draw_run(axes, name, blocks)
    panels[-1].set_xlim(0, max(max(blocks) for blocks in runs.values()) + 1)
    panels[-1].set_xlabel("Blocks since the first close request (dotted: the window, 60)")
    figure.supylabel("Transactions in the block", fontsize=10)
    handles, labels = panels[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside upper center", ncols=len(KINDS), frameon=False)
    figure.savefig(PICTURE, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="*", type=Path)
    runs = read_data() | dict(map(read_report, parser.parse_args().reports))
    write_data(runs)
    draw(runs)


if __name__ == "__main__":
    main()
