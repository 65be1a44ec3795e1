"""Three sites, with the variants of pacing in turns."""
import os, statistics, sys, time
from trial import *
os.environ["HW_TURNS"] = "1"
zero = []
text = workload([int(sys.argv[1])], "three-sites", settings=["entries=400000", *sys.argv[2:]])
with bench("target/quick/headwater", text, lambda *_: zero.append(time.time() + LEAD_S)) as (report, _):
    found = {}
    for at, second in list(enumerate(report["seconds"]))[RAMP_S : RAMP_S + int(sys.argv[1])]:
        middle = zero[0] + at + 0.55
        if 0.55 <= middle % 2 < 1.55:
            found.setdefault(int(middle) // 2 % 6, []).append(second)
    for turn, seconds in sorted(found.items()):
        print([5, 7, 10][turn // 2], ["late", "early"][turn % 2], *(f"{it['p50_ms']:.0f}/{it['p99_ms']:.0f}" for it in seconds))
    print("cores", round(report["member_cores"], 1), round(report["driver_cores"], 1))
