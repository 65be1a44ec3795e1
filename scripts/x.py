#!/usr/bin/env python3
"""Variants of a group, side by side: x.py BINARY name:members:machines:rate:seconds:switches:flags"""
import os, re, sys, time, tempfile, subprocess
from collections import defaultdict
from pathlib import Path
import trial

def threads(pids):
    out = {}
    for pid in pids:
        for t in Path(f"/proc/{pid}/task").glob("*"):
            try: out[pid, t.name, (t/"comm").read_text().strip()[:4]] = int((t/"schedstat").read_text().split()[0])
            except OSError: pass
    return out

def stages(folder, start):
    times, own = defaultdict(lambda: defaultdict(list)), defaultdict(list)
    for log in folder.rglob("node.log"):
        text = log.read_text()
        if " signed round" not in text: continue
        mine = defaultdict(dict)
        for stage, n, at in re.findall(r"(\w+) round=(\d+) at_us=(\d+)", text):
            if int(at) > start: times[int(n)][stage].append(int(at)); mine[n].setdefault(stage, int(at))
        for m in mine.values():
            for a, b in (("executed", "signed"), ("certified", "held")):
                if a in m and b in m: own[b].append(m[b]-m[a])
    whole = [it for it in times.values() if all(it[s] for s in trial.STAGES)]
    marks = [[min(it["sealed"]), *(max(it[s]) for s in trial.STAGES)] for it in whole]
    q = lambda v: f"{sorted(v)[len(v)//2]/1e3:.1f}/{sorted(v)[len(v)*99//100]/1e3:.1f}"
    return f" {len(whole)}r " + " ".join(q([m[i+1]-m[i] for m in marks]) for i in range(6)) + " own " + " ".join(q(v) for v in own.values())

for spec in sys.argv[2:]:
    members, machines, rate, secs, x, flags = spec.split(":")
    members, secs = int(members), int(secs)
    os.environ["HW_X"] = x
    os.environ["HEADWATER_LOG"] = "debug" if "s" in flags else "info"
    tempfile.tempdir = "/dev/shm" if "m" in flags else None
    text = trial.workload([secs], "failover".replace("failover", "busy-head"), int(rate)*1000, [f"entries={2000000 if 'E' in flags else 400000}"], "o" in flags)
    for name, values in re.findall(r"(?m)^(weights|owners) = (.*)", text):
        text = re.sub(rf"(?m)^{name} = .*", f"{name} = {eval(values)[:members] if 'e' not in flags else [eval(values)[3]]*members}", text)
    text = re.sub(r"(?m)^members = .*", f"members = {members}\nmachines = {machines}", text)
    got = {}
    def watch(folder, pids):
        time.sleep(4)
        got["start"] = time.clock_gettime(time.CLOCK_BOOTTIME)*1e6
        a = threads(pids); got["m"] = trial.observe(pids, secs-2); b = threads(pids)
        per = defaultdict(lambda: defaultdict(float))
        for k, v in b.items(): per[k[0]][k[2]] += (v-a.get(k, 0))/1e7/(secs-2)
        got["per"] = sorted(per.values(), key=lambda d: -sum(d.values()))
        if "p" in flags: subprocess.run(["perf", "record", "-qagF", "999", "-o", "/tmp/gs.perf", "sleep", "1"], capture_output=True)
    try:
      with trial.bench(sys.argv[1], text, watch, "--member-cores=" + ("8" if "8" in flags else "4")) as (r, folder):
        p, m = r["phases"][-1], got["m"]
        logs = "".join(l.read_text() for l in folder.rglob("node.log"))
        p99s = sorted(s["p99_ms"] for s in r["seconds"][2:2+secs])
        line = f"{spec} {p['saved_per_s']/1e3:.0f}k {p['p50_ms']:.1f}/{p['p99_ms']:.1f}({p99s[len(p99s)//2]:.1f}) c{m['user']+m['sys']:.1f} st{m['steal']:.1f} f{m['kflushes']:.1f} {m['MB']:.0f}MB"
        extra = logs.count(" leads its group, in term") - members*(machines == "3")
        if extra: line += f" L{extra} " + str(re.findall(r"(?m)(hands over.*|no longer leads.*)", logs)[:3])
        if "s" in flags: line += stages(folder, got["start"])
        if "t" in flags:
            for d in [got["per"][0]] + ([got["per"][-1]] if machines == "3" else []):
                line += " |" + " ".join(f"{k}{v:.0f}" for k, v in sorted(d.items()) if v >= 2)
        if "o" in flags: line += " ref%d " % p["refused"] + ",".join(str(s["saved"]//1000) for s in r["seconds"][2:])
        if "k" in flags: subprocess.run(f"rm -rf /tmp/gs-logs; mkdir /tmp/gs-logs; cd {folder}; find . -name node.log | xargs cp --parents -t /tmp/gs-logs", shell=True)
        print(line, flush=True)
    except SystemExit as e: print(spec, str(e)[:200])
