#!/usr/bin/env python3
"""Runs a shortened workload, and prints its waits beside what the machine was doing.

scripts/trial.py target/release/headwater --seconds 30 --stages --perf 20 -- --member-cores 2
"""

import argparse
import itertools
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

WORKLOADS = Path(__file__).parent.parent / "workloads"
LEAD_S = 2
RAMP_S = 2
STAGES = ["sealed", "heard", "chosen", "synced", "executed", "signed", "held", "saved"]
FORM = (
    "{saved_per_s:.0f}/s refused {refused} p50 {p50_ms:.1f} p99 {p99_ms:.1f} "
    "p99.9 {p999_ms:.1f} late {send_delay_p99_ms:.1f} cpu {member_cpu_us_per_transfer:.1f}us "
    "disk {member_disk_bytes_per_transfer:.0f}B up {busiest_upload_bytes_per_transfer:.0f}B "
    "rss {peak_member_rss_mib:.0f} driver {driver_cores:.2f}\n{machine}\n{stages}"
)
RECOVERY_FORM = (
    "at {at_s} s: stopped for {stopped_ms:.0f} ms, "
    "saving again in {saving_again_ms}, all saved in {all_saved_ms}"
)


def workload(
    spans_s: Sequence[int],
    name: str = "busy-head",
    rate: int = 20_000,
    settings: Sequence[str] = (),
    overload: bool = False,
    kills_s: Sequence[int] = (),
    pauses_s: Sequence[int] = (),
) -> str:
    """The file's heads and traffic, with a short ramp and a steady phase for each span."""
    text = (WORKLOADS / f"{name}.toml").read_text()
    start, *_, steady = text.split("[expect]")[0].split("[[phases]]")
    shapes = next(line for line in steady.splitlines() if line.startswith("shapes"))
    end_s = RAMP_S + sum(spans_s)
    text = start
    for for_s, first_rate in [(RAMP_S, rate / 4), *((span_s, rate) for span_s in spans_s)]:
        text += f"[[phases]]\nfor_s = {for_s}\nrate = [{first_rate}, {rate}]\n{shapes}\n"
        text += "deposits = 0\nwithdrawals = 0\np99_ms = 0\n"
    text += f'[expect]\nfinal = "open"\nsaved_until_s = {0 if overload else end_s}\n'
    text += "max_funding_blocks = 18\nmax_exit_blocks = 0\n"
    for setting in [f"duration_s={end_s + 1}", *settings]:
        field, value = setting.split("=")
        text, found = re.subn(rf"(?m)^{field} = .*", f"{field} = {value}", text)
        if not found:
            text = text.replace("[[heads]]", f"[[heads]]\n{field} = {value}")
    faults = [(it, 0.1, "kill") for it in kills_s] + [(it, 2.0, "pause") for it in pauses_s]
    for at_s, lasts_s, kind in faults:
        text += f'[[faults]]\nat_s = {at_s}\nfor_s = {lasts_s}\nkind = "{kind}"\nvalue = 0\n'
        text += "heads = [0, 0, 1]\nmembers = [1]\nrecover_ms = 8000\n"
    return text


@contextmanager
def bench(
    binary: str, text: str, meanwhile: Callable[[Path, list[int]], None], *options: str
) -> Iterator[tuple[dict[str, Any], Path]]:
    """Gives the report and the run's folder.

    `meanwhile` gets that folder and the members' process ids, `LEAD_S` before the traffic.
    """
    with tempfile.TemporaryDirectory() as name:
        folder, result = Path(name), ""
        (folder / "trial.toml").write_text(text)
        command = [binary, "bench", f"{folder}/trial.toml", "--dir", f"{folder}/run", "--json"]
        pipe, merged = subprocess.PIPE, subprocess.STDOUT
        with subprocess.Popen([*command, *options], stdout=pipe, stderr=merged, text=True) as run:
            for line in run.stdout or []:
                result = result if '"phases"' in result else line
                if "traffic is signed" in line:
                    meanwhile(folder, members_of(run.pid))
        if '"phases"' not in result:
            sys.exit(result)
        report = json.loads(result)
        yield report, folder
    if faults := report["violations"] + report["missed"]:
        sys.exit("\n".join(f"FAILED: {fault[:150]}" for fault in faults[:2]))


def members_of(driver: int) -> list[int]:
    found = subprocess.run(["pgrep", "-P", str(driver), "-f", " node "], capture_output=True)
    return [int(pid) for pid in found.stdout.split()]


def settings_of(pid: int) -> Path:
    return Path(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2])


def log_of(pid: int) -> str:
    return settings_of(pid).with_name("node.log").read_text()


def pin(nodes: list[int], share: int) -> None:
    """Gives each node's threads so many cores of their own, unless that is none."""
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    for pid in nodes if share else []:
        own = ",".join(map(str, itertools.islice(cores, share)))
        subprocess.run(["taskset", "-acp", own, str(pid)], capture_output=True)


def voting_thread(pid: int) -> Path:
    """Up to release 0.7 it was the main one."""
    threads = Path(f"/proc/{pid}/task").iterdir()
    named = (it for it in threads if "voter" in text_if_any(it / "comm"))
    return next(named, Path(f"/proc/{pid}"))


def text_if_any(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""


def counters(members: list[int]) -> dict[str, float]:
    stat = Path("/proc/stat").read_text()
    cpu = [int(ticks) / 100 for ticks in stat.split()[1:9]]
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    writes, sectors, flushes = (sum(int(disk[at]) for disk in disks) for at in (4, 6, 15))
    found = defaultdict(float, user=cpu[0] + cpu[1], sys=cpu[2] + cpu[5] + cpu[6], steal=cpu[7])
    found.update(kwrites=writes / 1e3, MB=sectors * 512e-6, kflushes=flushes / 1e3)
    found["kswitches"] = int(stat.split("ctxt ")[1].split()[0]) / 1e3
    for pid in members:
        running_ns, queued_ns, _ = (voting_thread(pid) / "schedstat").read_text().split()
        found["main-threads"] += int(running_ns) / 1e9
        found["queued"] += int(queued_ns) / 1e9
    return found


def thread_seconds(members: list[int]) -> dict[str, float]:
    """The first member's processor time, by the names of its threads."""
    found: dict[str, float] = defaultdict(float)
    for thread in (it for pid in members[:1] for it in Path(f"/proc/{pid}/task").iterdir()):
        for running_ns in text_if_any(thread / "schedstat").split()[:1]:
            found[f"thread {text_if_any(thread / 'comm').strip()}"] += int(running_ns) / 1e9
    return found


def observe(members: list[int], seconds: float) -> dict[str, float]:
    """Cores in use, and the disk's work each second."""
    before = counters(members) | thread_seconds(members)
    time.sleep(seconds)
    after = counters(members) | thread_seconds(members)
    return {name: (value - before[name]) / seconds for name, value in after.items()}


def profile(folder: Path, lines: int) -> str:
    command = ["perf", "report", "-i", f"{folder}/perf", "--stdio", "-q", "--sort", "comm,sym"]
    rows = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()[:lines]
    short = (re.sub(r"\[.\] |[a-z_0-9]+::|%", "", row).split() for row in rows)
    return "\n".join(f"{row[0]} {row[1][:4]} {' '.join(row[2:])[:24]}" for row in short if row)


def stages(folder: Path, start_us: float) -> str:
    """From a round's first seal until the slowest member passes each mark: p50/p99 in ms."""
    rounds: dict[str, list[list[int]]] = defaultdict(list)
    for log in folder.rglob("*.log"):
        for number, marks in re.findall(r"round=(\d+) marks_us=(\[.*\])", log.read_text()):
            if min(marks_us := json.loads(marks)) > start_us:
                rounds[number].append(marks_us)
    text = f"{len(rounds)} rounds:"
    for at, stage in enumerate(STAGES if rounds else []):
        ends = ((min(it)[0], max(marks[at] for marks in it)) for it in rounds.values())
        gaps = sorted((last_us - first_us) / 1000 for first_us, last_us in ends)
        text += f" {stage} {gaps[len(gaps) // 2]:.1f}/{gaps[len(gaps) * 99 // 100]:.1f}"
    return text


def summary(report: dict[str, Any], machine: dict[str, float], form: str, series: bool) -> str:
    # An older release, run for comparison, reports fewer figures.
    figures = defaultdict(lambda: math.nan, report | report["phases"][-1] | machine)
    whole = {name: value for name, value in machine.items() if not name.startswith("thread ")}
    busy = sorted((-cores, name) for name, cores in machine.items() - whole.items() if cores > 0.05)
    figures["machine"] = " ".join(f"{name} {value:.1f}" for name, value in whole.items())
    figures["threads"] = " ".join(f"{name.split()[-1]} {-cores:.2f}" for cores, name in busy)
    figures["stages"] = " ".join(f"{name} {ms:.2f}" for name, ms in report.get("stages_ms", []))
    text = form.format_map(figures)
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
    parser.add_argument(
        "--kill", action="append", type=int, default=[], metavar="SECOND", help="restart a member"
    )
    parser.add_argument(
        "--pause", action="append", type=int, default=[], metavar="SECOND", help="pause one for 2 s"
    )
    parser.add_argument("--pin", action="store_true", help="give each member its own cores")
    parser.add_argument("--series", action="store_true", help="show waits and memory over time")
    parser.add_argument("--stages", action="store_true", help="show where a round's time goes")
    parser.add_argument("--perf", type=int, default=0, metavar="LINES", help="profile at the end")
    parser.add_argument("--form", default=FORM, help="what to print, with the report's fields")
    parser.add_argument("--print", action="store_true", help="print the workload, and run nothing")
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    return parser.parse_intermixed_args()


def main() -> None:
    args = arguments()
    text = workload(
        [args.seconds], args.workload, args.rate, args.set, args.overload, args.kill, args.pause
    )
    if args.print:
        print(text, end="")
        return
    if args.stages:
        os.environ["HEADWATER_LOG"] = "debug"
    start_us, machine = 0.0, {}

    def watch(folder: Path, members: list[int]) -> None:
        nonlocal start_us, machine
        if args.pin:
            pin(members, max(1, len(os.sched_getaffinity(0)) // len(members)))
        time.sleep(LEAD_S + RAMP_S)
        start_us = time.clock_gettime(time.CLOCK_BOOTTIME) * 1e6
        machine = observe([] if args.kill else members, args.seconds - 2)
        if args.perf:
            record = ["perf", "record", "-qaF", "499", "-o", f"{folder}/perf", "sleep", "1"]
            subprocess.run(record, capture_output=True)

    with bench(args.binary, text, watch, *args.options) as (report, folder):
        print(summary(report, machine, args.form, args.series))
        for recovery in report["recoveries"]:
            print(RECOVERY_FORM.format_map({"stopped_ms": math.nan} | recovery))
        if args.stages:
            print(stages(folder, start_us))
        if args.perf:
            print(profile(folder, args.perf))


if __name__ == "__main__":
    main()
