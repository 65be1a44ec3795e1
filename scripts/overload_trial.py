#!/usr/bin/env python3
"""Overloads a head whose nodes are all short of processor, and prints what each second saved.

Each node gets cores of its own, and the driver the rest. Without --peak, a first run finds it.

scripts/overload_trial.py target/release/headwater --times 2 5 --pause 8
"""

import argparse
import os
import re
import subprocess
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import trial

# More than one core can save, with AVX-512 and without.
CORE_RATES = {True: 110_000, False: 45_000}
DRAIN_RATE = 100
MOST_OWNERS = 8000


def workload(args: argparse.Namespace, rate: int, drain_s: int, has_faults: bool) -> str:
    weights = list(range(args.members, 0, -1))
    settings = [
        f"members={args.members}",
        f"weights={weights}",
        f"owners={[MOST_OWNERS * it // args.members for it in weights]}",
        f"entries={args.entries}",
        f"groups={list(range(args.groups))}",
    ]
    faults = (args.kill, args.pause) if has_faults else ((), ())
    text = trial.workload([args.seconds, drain_s], "peak", rate, settings, True, *faults)
    # The overload comes all at once, after a calm start.
    calm = min(rate, 10_000)
    rates = iter([f"[{calm}, {calm}]", f"[{rate}, {rate}]", f"[{DRAIN_RATE}, {DRAIN_RATE}]"])
    text = re.sub(r"(?m)^rate = .*", lambda _: f"rate = {next(rates)}", text)
    return text.replace("members = [1]\nrecover_ms = 8000", "members = [0]")


def pin(pid: int, cores: Sequence[int]) -> None:
    subprocess.run(["taskset", "-acp", ",".join(map(str, cores)), str(pid)], capture_output=True)


def keep_pinned(nodes: list[int], share: int, is_over: threading.Event) -> None:
    """A node that restarts gets its cores again."""
    cores, places = sorted(os.sched_getaffinity(0)), sorted(map(trial.settings_of, nodes))
    driver = int(Path(f"/proc/{nodes[0]}/stat").read_text().rsplit(")")[-1].split()[1])
    pin(driver, cores[share * len(nodes) :])
    pinned: set[int] = set()
    while True:
        for pid in set(nodes) - pinned:
            first = share * places.index(trial.settings_of(pid))
            pin(pid, cores[first : first + share])
            pinned.add(pid)
        if is_over.wait(0.25):
            return
        nodes = trial.members_of(driver)


def note_cores(nodes: list[int], cores: list[str], is_over: threading.Event) -> None:
    """Tells a head that lacks work from one whose processor is slow."""

    def ticks(pid: int) -> int:
        return sum(map(int, trial.text_if_any(Path(f"/proc/{pid}/stat")).split()[13:15]))

    after = list(map(ticks, nodes))
    while not is_over.wait(1):
        before, after = after, list(map(ticks, nodes))
        cores.append(f"{max(b - a for a, b in zip(before, after, strict=True)) / 100:.2f}")


def offer(args: argparse.Namespace, rate: int, drain_s: int, has_faults: bool) -> dict[str, Any]:
    is_over = threading.Event()
    cores: list[str] = []

    def begin(_: Path, nodes: list[int]) -> None:
        threading.Thread(target=keep_pinned, args=(nodes, args.cores, is_over), daemon=True).start()
        threading.Thread(target=note_cores, args=(nodes, cores, is_over), daemon=True).start()

    options = ["--member-cores", str(args.cores), "--binary", args.nodes or args.binary]
    text = workload(args, rate, drain_s, has_faults)
    with trial.bench(args.binary, text, begin, *options) as (report, _):
        is_over.set()
    return report | {"cores": cores}


def busy_seconds(report: dict[str, Any], peak: float) -> list[int]:
    """What each second saved, from the overload's start until its backlog is nearly gone."""
    seconds = report["seconds"][trial.RAMP_S :]
    saved, left = [], sum(it["saved"] for it in seconds)
    for second in seconds:
        if (left := left - second["saved"]) > peak / 2:
            saved.append(second["saved"])
    return saved


def show(name: str, report: dict[str, Any], peak: float) -> None:
    saved = busy_seconds(report, peak) or [0]
    mean = sum(saved) / len(saved)
    refused = sum(it["refused"] for it in report["seconds"])
    print(
        f"{name}: {mean:.0f}/s, {mean / peak:.0%} of the peak,"
        f" {refused} refused, {report['member_cpu_us_per_transfer']:.1f} us a transfer,"
        f" driver {report['driver_cores']:.1f} cores"
    )
    print("  % by second:", *(f"{100 * it / peak:.0f}" for it in saved))
    seconds = report["seconds"][trial.RAMP_S :][: len(saved)]
    print("  thousands refused:", *(it["refused"] // 1000 for it in seconds))
    cores = report["cores"][trial.LEAD_S + trial.RAMP_S :][: len(saved)]
    print("  the busiest node's cores:", *cores)
    print("  MiB:", *(f"{it['rss_mib']:.0f}" for it in report["usage"]), flush=True)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", metavar="BINARY", help="another build, for the nodes")
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--groups", type=int, default=0, help="so many members have three nodes")
    parser.add_argument("--cores", type=int, default=1, help="of each node")
    parser.add_argument("--entries", type=int, default=3_000_000)
    parser.add_argument("--seconds", type=int, default=6, help="of each overload")
    parser.add_argument("--peak", type=int, help="in transfers a second")
    parser.add_argument("--times", type=float, nargs="*", default=[2, 5])
    for fault in ["--kill", "--pause"]:
        parser.add_argument(fault, action="append", type=int, default=[], metavar="SECOND")
    return parser.parse_args()


def main() -> None:
    args = arguments()
    peak = args.peak
    if not peak:
        rate = args.cores * CORE_RATES["avx512ifma" in Path("/proc/cpuinfo").read_text()]
        report = offer(args, rate, 1, False)
        peak = int(report["phases"][1]["saved_per_s"])
        show(f"offered {rate}/s, for a peak of {peak}", report, peak)
    for times in args.times:
        drain_s = int(args.seconds * max(0, times - 1) * 1.2) + 3
        show(f"{times:g} times", offer(args, int(times * peak), drain_s, True), peak)


if __name__ == "__main__":
    main()
