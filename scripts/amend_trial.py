#!/usr/bin/env python3
"""Amends or upgrades a head under load, and prints the waits of each second.

scripts/amend_trial.py target/release/headwater join --members 4 --entries 200000
"""

import argparse
import shutil
from pathlib import Path

from trial import RAMP_S, bench, summary, workload

BLOCK_S = 0.5
KINDS = {
    "none": None,
    "term": "new_term",
    "asset": "new_asset",
    "join": "join",
    "leave": "leave",
    "key": "new_head_key",
    "upgrade": "upgrade",
}
FORM = "{saved_per_s:.0f}/s refused {refused} p50 {p50_ms:.1f} p99 {p99_ms:.1f} max {max_ms:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--entries", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE")
    parser.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the nodes' logs")
    args = parser.parse_args()
    binary = str(Path(args.binary).resolve())
    sizes = [f"members={args.members}", f"entries={args.entries}", f"block_s={BLOCK_S}"]
    # A member that leaves, or replaces its key, takes no transfers meanwhile.
    weights = [1] * (args.members - 1) + [int(args.kind not in ("leave", "key"))]
    shares = [f"weights={weights}", f"owners={[args.entries // 40] * args.members}"]
    if not weights[-1]:
        shares += [f"{it}_share=0" for it in ("away", "double_spend", "duplicate")]
    text = workload([args.seconds], rate=args.rate, settings=sizes + shares + args.set)
    if kind := KINDS[args.kind]:
        members = [] if weights[-1] else [args.members - 1]
        text += f'\n[[faults]]\nat_s = {RAMP_S + 1}\nkind = "{kind}"\nmembers = {members}\n'
    with bench(binary, text, lambda *_: None) as (report, folder):
        for log in folder.rglob("node.log") if args.logs else []:
            shutil.copy(log, args.logs / f"{log.parent.name}.log")
        print(summary(report, {}, FORM, True), *report["notes"], sep="\n")


if __name__ == "__main__":
    main()
