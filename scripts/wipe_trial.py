#!/usr/bin/env python3
"""Wipes a lone member whose download is capped, and times its return and its filling in.

    scripts/wipe_trial.py target/release/headwater --mbit 100 --seconds 100

It needs `ip`, `ss` and `tc`, and uses them in a network namespace of its own.
"""

import argparse
import json
import re
import time
from contextlib import suppress
from pathlib import Path

from history_trial import Member, fault
from soak import process_of
from trial import LEAD_S, RAMP_S, bench, workload
from uplinks import Uplinks, enter_namespace, run

WIPED = 2


def received() -> int:
    return int(re.findall(r"Sent (\d+) bytes", run("tc -s class show dev lo"))[0])


def watch(config: Path, mbit: int, until_s: float) -> str:
    while not (pid := process_of(config)):
        time.sleep(0.005)
    link, began_s = Uplinks([pid], mbit, is_download=True), time.monotonic()
    # The time and the bytes received, from when it saves again until its history is whole.
    marks: list[tuple[float, int]] = []
    while time.monotonic() < until_s:
        if len(marks) < 50:
            link.sort_sockets()
        with suppress(OSError, KeyError):
            status = Member(config).get("status")
            if status["condition"] == "saving":
                marks.append((time.monotonic() - began_s, received()))
                if not status["history"]["missing_snapshots"]:
                    break
        time.sleep(0.02)
    (back_s, fetched), (whole_s, total) = marks[0], marks[-1]
    fill_mbit = (total - fetched) * 8e-6 / max(whole_s - back_s, 1e-3)
    text = f"back in {back_s:.1f} s with {fetched / 1e6:.0f} MB; "
    return text + f"filled in {(total - fetched) / 1e6:.0f} MB at {fill_mbit:.0f} Mbit/s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--mbit", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=100, help="of traffic before the loss")
    parser.add_argument("--after", type=int, default=40, help="seconds of light traffic after it")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE")
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    args = parser.parse_intermixed_args()
    enter_namespace()
    settings = ["block_s=2", *args.set]
    text = workload([args.seconds, args.after], "busy-head", args.rate, settings, overload=True)
    text = "rate = [100, 100]".join(text.rsplit(f"rate = {json.dumps([args.rate] * 2)}", 1))
    text += fault(RAMP_S + args.seconds, "empty_disk", [WIPED])

    def meanwhile(folder: Path, _: list[int]) -> None:
        config = sorted(folder.rglob("node.toml"))[WIPED]
        old = Path(f"/proc/{process_of(config)}")
        while old.exists():
            time.sleep(0.005)
        print(watch(config, args.mbit, time.monotonic() + args.after - LEAD_S))

    with bench(args.binary, text, meanwhile, *args.options) as (report, _):
        waits = (f"{it['p99_ms']:.0f}" for it in report["seconds"][RAMP_S + args.seconds :: 2])
        print("p99 every other second:", *waits)


if __name__ == "__main__":
    main()
