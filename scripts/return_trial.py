#!/usr/bin/env python3
"""Wipes one member of a large, busy head, and prints where the time of its return goes.

    scripts/return_trial.py target/release/headwater [-- --binary OLD]
"""

import argparse
import math
import re
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

from history_trial import fault
from soak import process_of
from trial import RAMP_S, RECOVERY_FORM, bench, text_if_any, workload

WIPED = 2
OLD_DISK_S = 8
MARKS = ["fetching", "anew", "recovered"]


def threads_until_recovered(config: Path, until_s: float) -> dict[str, float]:
    """The processor time of the next process with these settings, by the names of its threads."""
    old = Path(f"/proc/{process_of(config)}")
    while old.exists():
        time.sleep(0.005)
    while not (pid := process_of(config)):
        time.sleep(0.005)
    log = config.with_name("node.log")
    start = len(text_if_any(log))
    seconds: dict[str, float] = defaultdict(float)
    seen: dict[Path, float] = defaultdict(float)
    while time.monotonic() < until_s and MARKS[-1] not in text_if_any(log)[start:]:
        time.sleep(0.05)
        for thread in Path(f"/proc/{pid}/task").iterdir():
            for running_ns in text_if_any(thread / "schedstat").split()[:1]:
                name, running_s = text_if_any(thread / "comm").strip(), int(running_ns) / 1e9
                seconds[name] += running_s - seen[thread]
                seen[thread] = running_s
    return seconds


def last_start(log: str) -> str:
    """The marks in the log of its last process, in seconds from the first line."""
    lines = re.findall(r"(?m)^(\d{4}-\S+) +\w+ (.*)", log)
    first = max(at for at, (_, text) in enumerate(lines) if "starting" in text)
    times = [(datetime.fromisoformat(when), text) for when, text in lines[first:]]
    marked = (it for it in times if any(mark in it[1] for mark in MARKS))
    return "\n".join(f"{(at - times[0][0]).total_seconds():5.2f} {text}" for at, text in marked)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--entries", type=int, default=10_000_000)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=42, help="of traffic before the loss")
    parser.add_argument("--kind", default="empty_disk", choices=["empty_disk", "old_disk"])
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    args = parser.parse_intermixed_args()
    shares = {"weights": 1, "owners": 200_000 // args.members}
    settings = [f"{name}={[share] * args.members}" for name, share in shares.items()]
    settings += [f"members={args.members}", f"entries={args.entries}", "block_s=2"]
    text = workload([args.seconds, 30], "busy-head", args.rate, settings, overload=True)
    text = re.sub(r"(?s)(.*)rate = \[.*?\]", r"\1rate = [1000, 1000]", text)
    age_s = OLD_DISK_S if args.kind == "old_disk" else 0
    text += fault(RAMP_S + args.seconds, args.kind, [WIPED], age_s, recover_ms=28_000)

    def meanwhile(folder: Path, _: list[int]) -> None:
        config = sorted(folder.rglob("node.toml"))[WIPED]
        seconds = threads_until_recovered(config, time.monotonic() + args.seconds + 35)
        busy = sorted(seconds.items(), key=lambda it: -it[1])
        print("processor seconds:", *(f"{name} {it:.1f}" for name, it in busy if it >= 0.05))

    with bench(args.binary, text, meanwhile, *args.options) as (report, folder):
        print(last_start(sorted(folder.rglob("node.log"))[WIPED].read_text()))
        saved = sum(it["saved"] for it in report["seconds"][: RAMP_S + args.seconds])
        print(f"{saved} transfers were saved before the loss")
        for recovery in report["recoveries"]:
            print(RECOVERY_FORM.format_map({"stopped_ms": math.nan} | recovery))


if __name__ == "__main__":
    main()
