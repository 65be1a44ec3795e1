#!/usr/bin/env python3
"""Runs a shortened workload, and prints its waits beside what the machine was doing.

scripts/trial.py target/release/headwater --seconds 30 --stages --perf 20 -- --member-cores 2
"""

import argparse
import json
import math
import os
import re
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path


WORKLOADS = Path(__file__).parent.parent / "workloads"
LEAD_S = 2
RAMP_S = 2
STAGES = ["sealed", "executed", "signed", "certified", "held", "saved"]


def workload(args: argparse.Namespace) -> str:
    """The file's heads and traffic, with a short ramp and one steady phase."""
    text = (WORKLOADS / f"{args.workload}.toml").read_text()
    start, *_, steady = text.split("[expect]")[0].split("[[phases]]")
    shapes = next(line for line in steady.splitlines() if line.startswith("shapes"))
    end_s = RAMP_S + args.seconds
    text = start
    for for_s, first_rate in [(RAMP_S, args.rate / 4), (args.seconds, args.rate)]:
        text += f"[[phases]]\nfor_s = {for_s}\nrate = [{first_rate}, {args.rate}]\n{shapes}\n"
        text += "deposits = 0\nwithdrawals = 0\np99_ms = 0\n"
    text += f'[expect]\nfinal = "open"\nsaved_until_s = {0 if args.overload else end_s}\n'
    text += "max_funding_blocks = 18\nmax_exit_blocks = 0\n"
    for setting in [f"duration_s={end_s + 1}", *args.set]:
        name, value = setting.split("=")
        text = re.sub(rf"(?m)^{name} = .*", f"{name} = {value}", text)
    return text


def members_of(driver: int) -> list[int]:
    found = subprocess.run(["pgrep", "-P", str(driver), "-f", " node "], capture_output=True)
    return [int(pid) for pid in found.stdout.split()]


def pin(members: list[int]) -> None:
    """Gives each member's threads their own share of the cores."""
    cores = sorted(os.sched_getaffinity(0))
    share = max(1, len(cores) // len(members))
    for index, pid in enumerate(members):
        own = ",".join(str(cores[(index * share + at) % len(cores)]) for at in range(share))
        subprocess.run(["taskset", "-acp", own, str(pid)], capture_output=True)


def counters(members: list[int]) -> dict[str, float]:
    stat = Path("/proc/stat").read_text()
    cpu = [int(ticks) / 100 for ticks in stat.split()[1:9]]
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    writes, sectors, flushes = (sum(int(disk[at]) for disk in disks) for at in (4, 6, 15))
    found = defaultdict(float, user=cpu[0] + cpu[1], sys=cpu[2] + cpu[5] + cpu[6], steal=cpu[7])
    found.update(kwrites=writes / 1e3, MB=sectors * 512e-6, kflushes=flushes / 1e3)
    found["kswitches"] = int(stat.split("ctxt ")[1].split()[0]) / 1e3
    for pid in members:
        running_ns, queued_ns, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
        found["main-threads"] += int(running_ns) / 1e9
        found["queued"] += int(queued_ns) / 1e9
    return found


def observe(members: list[int], seconds: float) -> str:
    """Cores in use, and the disk's work each second."""
    before = counters(members)
    time.sleep(seconds)
    after = counters(members).items()
    return " ".join(f"{name} {(value - before[name]) / seconds:.1f}" for name, value in after)


def profile(folder: str, lines: int) -> str:
    command = ["perf", "report", "-i", f"{folder}/perf", "--stdio", "-q", "--sort", "comm,sym"]
    rows = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()[:lines]
    short = (re.sub(r"\[.\] |[a-z_0-9]+::|%", "", row).split() for row in rows)
    return "\n".join(f"{row[0]} {row[1][:4]} {' '.join(row[2:])[:24]}" for row in short if row)


def stages(folder: str, start_us: float) -> str:
    """From one stage at the slowest member to the next: p50/p99 in ms."""
    times: dict[int, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
    for log in Path(folder).rglob("*.log"):
        for stage, number, at_us in re.findall(r"(\w+) round=(\d+) at_us=(\d+)", log.read_text()):
            if int(at_us) > start_us:
                times[int(number)][stage].append(int(at_us))
    whole = [it for it in times.values() if all(it[stage] for stage in STAGES)]
    marks = [[min(it["sealed"]), *(max(it[stage]) for stage in STAGES)] for it in whole]
    text = f"{len(times)} rounds:"
    for at, stage in enumerate(STAGES if marks else []):
        gaps = sorted((mark[at + 1] - mark[at]) / 1000 for mark in marks)
        text += f" {stage} {gaps[len(gaps) // 2]:.1f}/{gaps[len(gaps) * 99 // 100]:.1f}"
    return text


def summary(line: str, series: bool) -> str:
    report = json.loads(line)
    if "phases" not in report:
        return line
    form = (
        "{saved_per_s:.0f}/s refused {refused} p50 {p50_ms:.1f} p99 {p99_ms:.1f} "
        "p99.9 {p999_ms:.1f} late {send_delay_p99_ms:.1f} cpu {member_cpu_us_per_transfer:.1f}us "
        "disk {member_disk_bytes_per_transfer:.0f}B up {busiest_upload_bytes_per_transfer:.0f}B "
        "rss {peak_member_rss_mib:.0f} driver {driver_cores:.2f} violations {broken}"
    )
    # An older release, run for comparison, reports fewer figures.
    figures = defaultdict(lambda: math.nan, report, **report["phases"][-1])
    figures["broken"] = len(report["violations"])
    text = form.format_map(figures)
    text += "".join(f"\n{violation[:150]}" for violation in report["violations"][:2])
    if series:
        text += "\np99 by second:"
        text += "".join(f" {second['p99_ms']:.0f}" for second in report["seconds"][RAMP_S:])
        text += "\nthousands saved:"
        text += "".join(f" {second['saved'] // 1000}" for second in report["seconds"][RAMP_S:])
        text += "\nMiB:" + "".join(f" {usage['rss_mib']:.0f}" for usage in report["usage"][::5])
    return text


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--workload", default="busy-head")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE")
    parser.add_argument("--overload", action="store_true", help="not all need be saved")
    parser.add_argument("--pin", action="store_true", help="give each member its own cores")
    parser.add_argument("--series", action="store_true", help="show waits and memory over time")
    parser.add_argument("--stages", action="store_true", help="show where a round's time goes")
    parser.add_argument("--perf", type=int, default=0, metavar="LINES", help="profile at the end")
    parser.add_argument("--flood", help="send junk during the second half")
    parser.add_argument("--print", action="store_true", help="print the workload, and run nothing")
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    return parser.parse_intermixed_args()


def main() -> None:
    args = arguments()
    if args.print:
        print(workload(args))
        return
    if args.stages:
        os.environ["HEADWATER_LOG"] = "debug"
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "trial.toml")
        path.write_text(workload(args))
        command = [args.binary, "bench", str(path), "--dir", f"{folder}/run", "--json"]
        start_us, machine, result = 0.0, "", ""
        pipe, merged = subprocess.PIPE, subprocess.STDOUT
        with subprocess.Popen(command + args.options, stdout=pipe, stderr=merged, text=True) as run:
            assert run.stdout
            for line in run.stdout:
                if '"phases"' not in result:
                    result = line
                if "traffic is signed" not in line:
                    continue
                members = members_of(run.pid)
                if args.pin:
                    pin(members)
                if args.flood:
                    junk = (min(members), args.flood, LEAD_S + RAMP_S + args.seconds / 2)
                    threading.Thread(target=flood, args=junk, daemon=True).start()
                time.sleep(LEAD_S + RAMP_S)
                start_us = time.clock_gettime(time.CLOCK_BOOTTIME) * 1e6
                machine = observe(members, args.seconds - 2)
                if args.perf:
                    record = ["perf", "record", "-qaF", "499", "-o", f"{folder}/perf", "sleep", "1"]
                    subprocess.run(record, capture_output=True)
        print(summary(result, args.series), machine, sep="\n")
        if args.stages:
            print(stages(folder, start_us))
        if args.perf:
            print(profile(folder, args.perf))


if __name__ == "__main__":
    main()
