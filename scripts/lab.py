#!/usr/bin/env python3
"""Variants take turns of a second in one run: lab.py BINARY RATE LAPS 'SETTINGS' VARIANT..."""
import os, sys, time, tempfile, subprocess, statistics as st
from pathlib import Path
import trial
KNOBS = "trace nozero eager trust take batch light stream flushfirst closing x spin hspin nap nobg nosync nosig helpers pool subs merge leave ride tick doze nohist noupkeep desync nockpt noindex lag mid".split()
SPANS = "drain poll submit send votes chunks subs take wait help wake ring gather vote sync run sign step hold save y z".split()
binary, rate, laps, settings, *variants = sys.argv[1:]
late = [it[1:] for it in variants if it[0] == "+"]
plan = [it for it in variants if it[0] != "+"] * int(laps) + [it for it in late for _ in range(2)]
lab = Path(tempfile.mkdtemp(dir="/dev/shm")); os.environ["LAB"] = str(lab)
def knobs(variant):
    variant = variant.replace("N", "eager=4,flushfirst,pool,merge=12,batch=6,light=3,subs=13").replace("E", "eager=4,flushfirst,pool")
    given = dict((it + "=1").split("=")[:2] for it in (os.environ.get("BASE", "") + "," + variant).split(","))
    (lab / "k").write_text(" ".join(given.get(it, "0") for it in KNOBS)); (lab / "k").rename(lab / "knobs")
def sample(members):
    sums = [sum(it) for it in zip(*(map(int, (lab / str(pid)).read_text().split()) for pid in members))]
    return sums, list(map(int, Path("/sys/block/vda/stat").read_text().split())), trial.counters(members), time.time()
rows = []
def watch(folder, members):
    global start
    while not (lab / "start").exists(): time.sleep(0.05)
    time.sleep(0.05); start, pinned = int((lab / "start").read_text()) / 1e3 + trial.RAMP_S, False
    for at, variant in enumerate(plan):
        time.sleep(max(0, start + at - 0.1 - time.time())); knobs(variant)
        wanted = {"pin", "split", "idle", "fifo", "nice"} & set(variant.split(","))
        if pinned or wanted:
            pinned = wanted
            for i, pid in enumerate(members):
                for task in map(int, os.listdir(f"/proc/{pid}/task")):
                    name = trial.text_if_any(Path(f"/proc/{pid}/task/{task}/comm")).strip(); bg = name in ("history", "tidy", "disk")
                    try:
                        os.sched_setaffinity(task, {2 * i, 2 * i + 1} if "pin" in wanted else {2 * i + (name != "voter")} if "split" in wanted and name in ("voter", "checks") else os.sched_getaffinity(0))
                        fifo = "fifo" in wanted and name in ("voter", "checks")
                        os.sched_setscheduler(task, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK if fifo else os.SCHED_IDLE if bg and "idle" in wanted else os.SCHED_OTHER, os.sched_param(int(fifo)))
                        os.setpriority(os.PRIO_PROCESS, task, 10 * (bg and "nice" in wanted))
                    except OSError: pass
        time.sleep(max(0, start + at - time.time())); a = sample(members)
        if "perf" in variant: subprocess.Popen(f"perf record -e cpu-clock -qF 999 -a -o {lab}/perf sleep 0.8".split())
        time.sleep(0.85); b = sample(members)
        s, d = ([y - x for x, y in zip(a[i], b[i])] for i in (0, 1)); t, n = b[3] - a[3], max(1, s[2 * 17 + 1])
        row = {name: s[2 * i] / n / 1e3 for i, name in enumerate(SPANS)} | {k: (v - a[2][k]) / t for k, v in b[2].items()}
        rows.append(row | dict(polls=s[3] / n, syncs=s[23] / n, jobs=(s[15] + s[19]) / n, wlat=d[7] / max(1, d[4]) * 1e3, flat=d[16] / max(1, d[15]) * 1e3))
    knobs("")
knobs(plan[0])
with trial.bench(binary, trial.workload([len(plan)], os.environ.get("WORKLOAD", "busy-head"), int(rate), settings.split()), watch) as (report, folder):
    for row, second in zip(rows, report["seconds"][trial.RAMP_S:]): row |= second
    rounds, paths = {}, {}
    for log in folder.rglob("node.log"):
        for number, marks in trial.re.findall(r"round=(\d+) marks_us=(\[.*\])", log.read_text()):
            rounds.setdefault(int(number), []).append(trial.json.loads(marks) + [int(log.parent.name.split("-")[1])])
    zero = (start - time.time() + time.clock_gettime(time.CLOCK_BOOTTIME)) * 1e6
    for number, all in sorted(rounds.items()):
        if number - 1 not in rounds: continue
        began, m = max(it[5] for it in rounds[number - 1]), max(all, key=lambda it: it[5])
        if 0 <= (at := (began - zero) / 1e6) < len(plan) and min(m[:6]) > 0:
            paths.setdefault(plan[int(at)], []).append((m[5] - began, m[1] - began, m[2] - m[1], m[3] - m[2], m[4] - m[2], m[5] - max(m[3], m[4]), m[8], at))
    for variant in dict.fromkeys(plan):
        own = [row for row, it in zip(rows, plan) if it == variant]; m = {k: st.median(it[k] for it in own) for k in own[0]}
        show = lambda names, form: " ".join(f"{it[:4]}{m[it]:{form}}" for it in names.split())
        print(f"{variant} {m['p50_ms']:.1f}/" + ",".join(f"{it['p99_ms']:.0f}" for it in own), show("step gather vote sync run", ".0f"), "|", show("drain poll submit send votes chunks subs take help wake y ring", ".0f"), show("polls jobs syncs", ".1f"), "|", show("user sys steal queued kwrites kflushes", ".1f"), show("MB wlat flat", ".0f"), flush=True)
        if own := paths.get(variant):
            slow = sorted(own)[-len(own) // 30:]
            print("   last(step,hear,vote,sync,run,sign):", *(f"{st.mean(it[i] for it in own):.0f}" for i in range(6)), f"m0 {st.mean(it[6] == 0 for it in own):.2f} disk {st.mean(it[3] > it[4] for it in own):.2f} slow:", *(f"{st.mean(it[i] for it in slow):.0f}" for i in range(6)))
    worst = sorted((it for own in paths.values() for it in own), reverse=True)[:int(os.environ.get("WORST", 0))]
    print("; ".join(f"{it[7]:.3f} m{it[6]} " + " ".join(f"{x / 1e3:.1f}" for x in it[1:6]) for it in sorted(worst, key=lambda it: it[7])))
    if (lab / "perf").exists():
        for sort, lines in ("comm", 9), ("comm,sym", int(os.environ.get("LINES_", 70))):
            out = subprocess.run(f"perf report -i {lab}/perf --stdio -q --sort {sort}".split(), capture_output=True, text=True).stdout
            print("; ".join((lambda w: w[0] + " " + w[1][:4] + " " + " ".join(w[2:])[:30])(trial.re.sub(r"\[.\] |[a-z_0-9]+::|%| - ", "", it).split()) for it in out.splitlines()[:lines] if it.strip()))
    subprocess.run(["rm", "-r", lab])
