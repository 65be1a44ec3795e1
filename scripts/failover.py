#!/usr/bin/env python3
"""Strikes a head of groups with one fault after another, and prints the longest wait of each.

scripts/failover.py target/release/headwater --members 8 pause hand_over
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
from pathlib import Path

WORKLOAD = Path(__file__).parent.parent / "workloads/failover.toml"
FIRST_FAULT_S = 10
# Kind, seconds, value, machine, and how many members it strikes.
EVENTS = {
    "kill": ("kill", 2, 0, "leader", 1),
    "pause": ("pause", 2, 0, "leader", 1),
    "cut": ("partition", 2, 0, "leader", 1),
    "power": ("power_loss", 2, 0, "leader", 1),
    "empty": ("empty_disk", 2, 0, "leader", 1),
    "old": ("old_disk", 2, 3, "follower", 1),
    "replace": ("empty_disk", 2, 0, "follower", 1),
    "slow": ("slow_disk", 3, 200, "leader", 1),
    "hand_over": ("hand_over", 0, 0, "leader", 1),
    "three": ("kill", 2, 0, "leader", 3),
    "vanish": ("vanish", 0, 0, "leader", 1),
    "follower": ("pause", 3, 0, "follower", 1),
    "none": ("", 0, 0, "", 0),
}


def workload(args: argparse.Namespace) -> str:
    """The file's first members and its traffic. Faults strike the members in turn."""
    text, ramp, steady = WORKLOAD.read_text().split("[[faults]]")[0].split("[[phases]]")
    end_s = FIRST_FAULT_S + args.gap * len(args.events)

    def set_in(part: str, **fields: object) -> str:
        for name, value in fields.items():
            part = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", part)
        return part

    for name, values in re.findall(r"(?m)^(weights|owners) = (.*)", text):
        text = set_in(text, **{name: json.loads(values)[: args.members]})
    text = set_in(text, members=args.members, machines=args.machines, entries=args.entries)
    text = set_in(text, duration_s=end_s + 1)
    text += "[[phases]]" + set_in(ramp, for_s=2, rate=[args.rate // 4, args.rate])
    text += "[[phases]]" + set_in(steady, for_s=end_s - 2, rate=[args.rate] * 2)
    for turn, event in enumerate(args.events):
        kind, for_s, value, machine, count = EVENTS[event]
        struck = [(turn * args.step + it) % args.members for it in range(count)]
        if struck:
            text += f"[[faults]]\nat_s = {FIRST_FAULT_S + args.gap * turn}\nfor_s = {for_s}\n"
            text += f'kind = "{kind}"\nvalue = {value}\nmachine = "{machine}"\n'
            text += f"heads = [0, 0, 1]\nmembers = {struck}\nrecover_ms = 0\n"
    text += f'[expect]\nfinal = "open"\nsaved_until_s = {0 if args.overload else end_s}\n'
    return text + "max_funding_blocks = 18\nmax_exit_blocks = 0\n"


def summary(args: argparse.Namespace, output: str, logs: str) -> str:
    report = json.loads(output)
    seconds, phase = report["seconds"], report["phases"][-1]
    usual = {
        name: statistics.median(second[name] for second in seconds[2:-2])
        for name in ("p50_ms", "p99_ms", "max_ms")
    }
    waits = []
    for turn, event in enumerate(args.events):
        # What was due just before a fault waits longest.
        span = seconds[FIRST_FAULT_S + args.gap * turn - 1 :][: args.gap]
        waits.append(f"{event} {max(second['max_ms'] for second in span):.0f}")
    terms = logs.count(" leads its group, in term") - args.members * (args.machines > 1)
    series = (f" {second['max_ms']:.0f}/{second['saved'] // 1000}" for second in seconds)
    return (
        "a usual second: p50 {p50_ms:.0f} p99 {p99_ms:.0f} longest {max_ms:.0f}; ".format_map(usual)
        + "in all: {saved_per_s:.0f}/s p99 {p99_ms:.0f} refused {refused} ".format_map(phase)
        + f"new leaders {terms}\nlongest waits: {', '.join(waits)}"
        + (f"\nlongest wait/thousands saved, by second:{''.join(series)}" if args.series else "")
        + "".join(f"\n{it[:150]}" for it in (report["violations"] + report["missed"])[:3])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("events", nargs="*", help=f"of {', '.join(EVENTS)}; all by default")
    parser.add_argument("--members", type=int, default=16)
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--entries", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--gap", type=int, default=8, help="seconds between faults")
    parser.add_argument("--step", type=int, default=1, help="0 strikes only the busiest member")
    parser.add_argument("--overload", action="store_true", help="not all need be saved")
    parser.add_argument("--series", action="store_true", help="show each second")
    parser.add_argument("--dir", help="keeps the nodes' data and logs")
    parser.add_argument("--bench", default="", help="options for `headwater bench`")
    args = parser.parse_intermixed_args()
    args.events = args.events or list(EVENTS)
    with tempfile.TemporaryDirectory() as folder:
        path, data = Path(folder, "failover.toml"), Path(args.dir or f"{folder}/run")
        path.write_text(workload(args))
        command = [args.binary, "bench", path, "--dir", data, "--json", *args.bench.split()]
        run = subprocess.run(command, capture_output=True, text=True)
        if '"phases"' not in run.stdout:
            raise SystemExit(run.stdout + run.stderr)
        logs = "".join(log.read_text() for log in data.rglob("node.log"))
        print(summary(args, run.stdout, logs))
        raise SystemExit(run.returncode)


if __name__ == "__main__":
    main()
