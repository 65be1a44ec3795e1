#!/usr/bin/env python3
"""For experiments only. Each second of one run draws a level of every switch, and a fit tells their effects apart.

    scripts/interleave.py BINARY sub=0/16/32 join=0/1 --seconds 80
"""
import argparse, collections, ctypes, json, math, os, random, re, statistics, struct, subprocess, tempfile, time
from pathlib import Path
import old_trial as trial

parser = argparse.ArgumentParser()
parser.add_argument("binary")
parser.add_argument("factors", nargs="*")
parser.add_argument("--seconds", type=int, default=80)
parser.add_argument("--rate", type=int, default=20_000)
parser.add_argument("--always", default="")
parser.add_argument("--keep", help="adds the seconds to this file, and fits all of it")
parser.add_argument("--perf", type=int, default=0)
parser.add_argument("--set", action="append", default=[])
parser.add_argument("--workload", default="busy-head")
args = parser.parse_intermixed_args()
factors = {it.split("=")[0]: it.split("=")[1].split("/") for it in args.factors}
turns = [{name: random.choice(levels) for name, levels in factors.items()} for _ in range(args.seconds - 2)]
args.overload = True
libc = ctypes.CDLL(None)


def schedule(members, turn):
    if not {"slice", "idle"} & set(turn):
        return
    for pid in members:
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name = (task / "comm").read_text().strip()
            except OSError:
                continue
            policy = 5 if turn.get("idle") == "1" and name in ("history", "tidy", "disk") else 0
            is_urgent = name in ("log", "network") or int(task.name) == pid
            runtime = 100_000 if turn.get("slice") == "1" and is_urgent else 0
            libc.syscall(314, int(task.name), struct.pack("IIQiIQQQ", 48, policy, 0, 0, 0, runtime, 0, 0), 0)


def used(members):
    ticks = sum(sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) for pid in members)
    return ticks / 100, int(Path("/proc/stat").read_text().split()[8]) / 100, time.monotonic()


def profile(path):
    report = f"perf report -i {path} --stdio -q -n --sort comm,sym --pid {','.join(map(str, members))}".split()
    kinds, top = collections.defaultdict(collections.Counter), []
    for n, comm, space, name in re.findall(r"% +(\d+) +(\S+) +\[(.)\] (.*)", subprocess.run(report, capture_output=True, text=True).stdout):
        us = int(n) / 999 / 2 / 16 / args.rate * 1e6
        patterns = dict(sig="curve25519|sha512", alloc="rjem|rallocx", mem="memmove|memset", state="_state", head="_head", rest="")
        kinds[comm]["kern" if space == "k" else next(k for k, p in patterns.items() if re.search(p, name))] += us
        top.append(f"{comm[:3]} {name.split('::')[-1].strip()[:16]} {us:.1f}")
    for comm, it in sorted(kinds.items(), key=lambda it: -it[1].total())[:7]:
        print(comm[:4], *(f"{k} {v:.1f}" for k, v in it.most_common() if v > 0.15))
    print(", ".join(top[: args.perf]))


with tempfile.TemporaryDirectory() as folder:
    path, knobs, costs = Path(folder, "trial.toml"), Path(folder, "knobs"), []
    path.write_text(trial.workload(args))
    knobs.write_text(args.always)
    command = [args.binary, "bench", path, "--dir", f"{folder}/run", "--json"]
    env = {**os.environ, "HW_KNOBS": str(knobs)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=env) as run:
        for line in run.stdout:
            if '"phases"' in line:
                report = json.loads(line)
            if "traffic is signed" not in line:
                continue
            start, members = time.monotonic() + trial.LEAD_S + trial.RAMP_S + 1, trial.members_of(run.pid)
            for at, turn in enumerate(turns):
                time.sleep(max(0, start + at - 0.03 - time.monotonic()))
                Path(folder, "next").write_text(",".join([args.always, *map("=".join, turn.items())]))
                Path(folder, "next").rename(knobs)
                schedule(members, turn)
                if args.perf and at == len(turns) - 4:
                    subprocess.Popen(f"perf record -qaF 999 -o {folder}/perf sleep 2".split())
                time.sleep(max(0, start + at + 0.05 - time.monotonic()))
                before = used(members)
                time.sleep(max(0, start + at + 0.95 - time.monotonic()))
                cpu, steal, took = (b - a for a, b in zip(before, used(members)))
                costs.append((cpu / took / len(members) / args.rate * 1e6, steal / took))
    if args.perf:
        profile(f"{folder}/perf")
seconds = report["seconds"][trial.RAMP_S + 1 :]
rows = [[{**turn, "run": str(start)}, [it["p50_ms"], it["p99_ms"], cost[0]], cost[1]] for turn, it, cost in zip(turns, seconds, costs)]
medians = (statistics.median(row[1][at] for row in rows) for at in range(3))
print(args.always, os.environ.get("_RJEM_MALLOC_CONF", ""), f"violations {len(report['violations'])} steal {statistics.mean(row[2] for row in rows):.1f}",
      "median second: p50 {:.1f} p99 {:.1f} cpu {:.1f}".format(*medians), f"whole p99 {report['phases'][-1]['p99_ms']:.1f} rss {report['peak_member_rss_mib']:.0f}")
if args.keep:
    rows += json.loads(Path(args.keep).read_text()) if Path(args.keep).exists() else []
    Path(args.keep).write_text(json.dumps(rows))
effects, errors = collections.defaultdict(lambda: [0.0] * 3), []
for at in range(3):
    left = [math.log(max(row[1][at], 0.1)) for row in rows]
    for lap in range(30):
        for name in ["run", *factors]:
            for level in {row[0][name] for row in rows}:
                own = [i for i, row in enumerate(rows) if row[0][name] == level]
                step = statistics.mean(left[i] if lap == 0 else max(-0.25, min(0.25, left[i])) for i in own)
                effects[name, level][at] += step
                for i in own:
                    left[i] -= step
    errors.append(statistics.pstdev(max(-0.25, min(0.25, it)) for it in left) * 200 / len(rows) ** 0.5)
print(f"{len(rows)} s; % p50 p99 cpu; errors about", *(f"{it:.1f}" for it in errors))
for name, (first, *others) in factors.items():
    for level in others:
        print(f"{name} {first}>{level}", *(f"{100 * (math.exp(b - a) - 1):+.1f}" for a, b in zip(effects[name, first], effects[name, level])))
