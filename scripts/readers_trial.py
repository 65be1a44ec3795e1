#!/usr/bin/env python3
"""Takes statements and reads old feeds beside the main job, and prints what that costs it.

    scripts/readers_trial.py target/release/headwater -- --member-cores 8

Addresses are ranked by how often they are paid. The readers start at places far apart.
"""

import argparse
import multiprocessing
import subprocess
import time
from collections import Counter
from pathlib import Path
from statistics import median

from history_trial import Member
from trial import LEAD_S, RAMP_S, bench, workload

READERS = 16
STATEMENT_S = 3
SPANS = ["calm", "statements", "calm", "middling", "calm", "busiest", "calm"]


def ranked(member: Member, start: int) -> list[str]:
    counts: Counter[str] = Counter()
    cursor = str(start)
    for _ in range(30):
        page = member.get(f"payments?from={cursor}&limit=1000")
        counts.update(it["address"] for it in page["payments"] if it["kind"] == "received")
        cursor = page["next"]
    return [address for address, _ in counts.most_common()]


def statement(binary: str, config: Path, address: str, period: range) -> str:
    link = Member(config).link
    command = f"{binary} statement {address} --from {period.start} --to {period.stop} --json"
    command += f" --url http://{link.host}:{link.port} --token-file {config.parent}/token"
    began = time.monotonic()
    done = subprocess.run(["timeout", str(STATEMENT_S), *command.split()], capture_output=True)
    lines, ending = done.stdout.count(b'"kind"'), " unfinished" if done.returncode else ""
    return f"{lines} lines {time.monotonic() - began:.2f} s{ending}"


def catch_up(config: Path, address: str, old: range, start: int, until_s: float) -> int:
    """How many snapshots it gets through. At the end of the old ones, it begins them again."""
    member, cursor, count = Member(config), str(start), 0
    while time.monotonic() < until_s:
        page = member.get(f"addresses/{address}/payments?from={cursor}&limit=300")
        reached = max((it["snapshot"] for it in page["payments"]), default=start)
        count, start, cursor = count + reached - start, reached, page["next"]
        if reached >= old.stop:
            start, cursor = old.start, str(old.start)
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--workload", default="busy-head")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--age", type=int, default=40, help="seconds before the first span")
    parser.add_argument("--span", type=int, default=5, help="seconds")
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE")
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    args = parser.parse_intermixed_args()
    starts_s = [RAMP_S + args.age + at * args.span for at in range(len(SPANS))]

    def meanwhile(folder: Path, _: list[int]) -> None:
        zero_s, config = time.monotonic() + LEAD_S, min(folder.rglob("node.toml"))

        def saved_at(second: int) -> int:
            time.sleep(max(0, zero_s + second - time.monotonic()))
            return int(Member(config).get("status")["saved"])

        addresses = ranked(Member(config), (first := saved_at(RAMP_S)) * 9 // 10)
        old = range(first, saved_at(starts_s[0]))
        saved_at(starts_s[1])
        period = old[len(old) * 5 // 10 : len(old) * 8 // 10]
        for rank in [1, 20, 200]:
            took = statement(args.binary, config, addresses[rank], period)
            print(f"rank {rank}: {took}", end="; ")
        for at, rank in [(3, 32), (5, 0)]:
            saved_at(starts_s[at])
            until_s = time.monotonic() + args.span
            places = [(addresses[rank + n], old[n * len(old) // READERS]) for n in range(READERS)]
            with multiprocessing.Pool(READERS) as pool:
                counts = pool.starmap(catch_up, [(config, a, old, s, until_s) for a, s in places])
            pace = min(counts) / args.span * args.age / len(old)
            print(f"slowest {SPANS[at]} {pace:.1f}x", end="; ")

    spans_s = [args.age, *[args.span] * len(SPANS)]
    text = workload(spans_s, args.workload, args.rate, args.set, overload=True)
    with bench(args.binary, text, meanwhile, *args.options) as (report, _):
        print("\nmedian second's p99 and thousands saved:", end="")
        for name, start in zip(SPANS, starts_s, strict=True):
            seconds = report["seconds"][start : start + args.span]
            p99, saved = (median(it[field] for it in seconds) for field in ["p99_ms", "saved"])
            print(f" {name} {p99:.1f}/{saved / 1000:.0f}", end="")
        print()


if __name__ == "__main__":
    main()
