#!/usr/bin/env python3
"""Runs a shortened busy-head.toml, and prints its waits beside what the machine was doing.

    scripts/trial.py target/release/headwater --seconds 30 --perf 20 -- --member-cores 2
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

WORKLOAD = Path(__file__).parent.parent / "workloads" / "busy-head.toml"
LEAD_S = 2
RAMP_S = 2


def workload(args: argparse.Namespace) -> str:
    text = WORKLOAD.read_text()
    end_s = RAMP_S + args.seconds
    for old, new in {
        "duration_s = 135": f"duration_s = {end_s + 1}",
        "for_s = 10\n": f"for_s = {RAMP_S}\n",
        "for_s = 120": f"for_s = {args.seconds}",
        "saved_until_s = 130": f"saved_until_s = {end_s}",
        "[5000, 20000]": f"[{args.rate / 4}, {args.rate}]",
        "[20000, 20000]": f"[{args.rate}, {args.rate}]",
    }.items():
        text = text.replace(old, new)
    for setting in args.set:
        name, value = setting.split("=")
        text = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", text)
    return text


def counters() -> list[float]:
    """User, system and stolen cores; disk writes, MB and flushes; thousands of context switches."""
    stat = Path("/proc/stat").read_text()
    cpu = [int(ticks) / 100 for ticks in stat.split()[1:9]]
    switches = int(stat.split("ctxt ")[1].split()[0]) / 1000
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    writes, sectors, flushes = (sum(int(disk[at]) for disk in disks) for at in (4, 6, 15))
    system = cpu[2] + cpu[5] + cpu[6]
    return [cpu[0] + cpu[1], system, cpu[7], writes, sectors * 512e-6, flushes, switches]


def observe(seconds: float) -> str:
    before = counters()
    time.sleep(seconds)
    rates = [(new - old) / seconds for old, new in zip(before, counters())]
    form = "cores user {:.1f} sys {:.1f} steal {:.1f}; a second: {:.0f} writes {:.0f} MB {:.0f} flushes {:.0f}k switches"
    return form.format(*rates)


def profile(folder: str, lines: int) -> str:
    command = ["perf", "report", "-i", f"{folder}/perf", "--stdio", "-q", "--sort", "comm,sym"]
    rows = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()[:lines]
    short = (re.sub(r"\[.\] |[a-z_0-9]+::|%", "", row).split() for row in rows)
    return "\n".join(f"{row[0]} {row[1][:4]} {' '.join(row[2:])[:28]}" for row in short if row)


def summary(line: str) -> str:
    report = json.loads(line)
    if "phases" not in report:
        return line
    form = (
        "{saved_per_s:.0f}/s refused {refused} p50 {p50_ms:.1f} p99 {p99_ms:.1f} p99.9 {p999_ms:.1f} "
        "max {max_ms:.0f} late {send_delay_p99_ms:.1f} cpu {member_cpu_us_per_transfer:.1f}us "
        "rss {peak_member_rss_mib:.0f} driver {driver_cores:.1f} violations {broken}"
    )
    text = form.format(**report, **report["phases"][-1], broken=len(report["violations"]))
    by_second = " ".join(f"{second['p99_ms']:.0f}" for second in report["seconds"][RAMP_S:])
    memory = " ".join(f"{usage['rss_mib']:.0f}" for usage in report["usage"][::4])
    return f"{text}\np99 by second: {by_second}\nMiB: {memory}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE")
    parser.add_argument("--perf", type=int, default=0, metavar="LINES", help="profile near the end")
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    args = parser.parse_intermixed_args()

    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "trial.toml")
        path.write_text(workload(args))
        command = [args.binary, "bench", str(path), *args.options, "--json"]
        started, machine, result = time.time(), "", ""
        pipe, merged = subprocess.PIPE, subprocess.STDOUT
        with subprocess.Popen(command, stdout=pipe, stderr=merged, text=True) as bench:
            assert bench.stdout
            for line in bench.stdout:
                if '"phases"' not in result:
                    result = line
                if not machine and "traffic is signed" in line:
                    machine = f"set-up {time.time() - started:.0f} s; "
                    time.sleep(LEAD_S + RAMP_S)
                    machine += observe(args.seconds - 3)
                    if args.perf:
                        record = ["perf", "record", "-qaF", "499", "-o", f"{folder}/perf", "sleep", "1"]
                        subprocess.run(record, capture_output=True)
        print(summary(result), machine, sep="\n")
        if args.perf:
            print(profile(folder, args.perf))


if __name__ == "__main__":
    main()
