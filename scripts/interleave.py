#!/usr/bin/env python3
"""For experiments only. Variants take turns of 2 s within one run, so that all meet the same noise.

    scripts/interleave.py BINARY base tick=3000 tick=3000,quiet=0 --laps 6
"""
import argparse, json, os, random, statistics, subprocess, tempfile, time
from pathlib import Path
import trial

parser = argparse.ArgumentParser()
parser.add_argument("binary")
parser.add_argument("variants", nargs="+")
parser.add_argument("--laps", type=int, default=5)
parser.add_argument("--rate", type=int, default=20_000)
parser.add_argument("--always", default="")
parser.add_argument("--set", action="append", default=["invalid_share=0.0"])
parser.add_argument("--workload", default="busy-head")
parser.add_argument("--cores", default="2")
args = parser.parse_intermixed_args()
turns = [it for _ in range(args.laps) for it in random.sample(args.variants, len(args.variants))]
args.seconds, args.overload = 2 * len(turns) + 3, True


def prioritise(members, variant):
    for pid in members:
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                is_behind = (task / "comm").read_text().strip() in ("history", "tidy", "disk")
                os.setpriority(os.PRIO_PROCESS, int(task.name), 10 * (is_behind and "nice" in variant))
            except OSError:
                pass


def used(members):
    ticks = sum(sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) for pid in members)
    return ticks / 100, int(Path("/proc/stat").read_text().split()[8]) / 100


with tempfile.TemporaryDirectory() as folder:
    path, knobs, costs = Path(folder, "trial.toml"), Path(folder, "knobs"), []
    path.write_text(trial.workload(args))
    knobs.write_text(args.always)
    command = [args.binary, "bench", path, "--dir", f"{folder}/run", "--json", "--member-cores", args.cores]
    env = {**os.environ, "HW_KNOBS": str(knobs)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=env) as run:
        for line in run.stdout:
            if '"phases"' in line:
                report = json.loads(line)
            if "traffic is signed" not in line:
                continue
            start, members = time.monotonic() + trial.LEAD_S + trial.RAMP_S + 1, trial.members_of(run.pid)
            for at, variant in enumerate(turns):
                time.sleep(max(0, start + 2 * at + 0.3 - time.monotonic()))
                Path(folder, "next").write_text(f"{args.always},{variant}")
                Path(folder, "next").rename(knobs)
                prioritise(members, variant)
                time.sleep(max(0, start + 2 * at + 1 - time.monotonic()))
                before = used(members)
                time.sleep(1)
                costs.append([b - a for a, b in zip(before, used(members))])
print(f"violations {len(report['violations'])}; medians of {args.laps} seconds")
for variant in args.variants:
    own = [at for at, it in enumerate(turns) if it == variant]
    seconds = [report["seconds"][trial.RAMP_S + 2 + 2 * at] for at in own]
    p50, p99 = (statistics.median(it[field] for it in seconds) for field in ("p50_ms", "p99_ms"))
    cpu, steal = (statistics.median(costs[at][field] for at in own) for field in (0, 1))
    print(f"{p50:5.1f} {p99:5.1f} {cpu / len(members) / args.rate * 1e6:4.1f}us st{steal:.1f} {variant}")
