#!/usr/bin/env python3
"""Runs the main job while history is written, read hard and filled in, and prints each span's p99.

    scripts/history_trial.py target/release/headwater [--calm | --store]

With either option, nothing is read or lost. With --store, every member uploads to a folder.
"""

import http.client
import json
import multiprocessing
import random
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

WORKLOAD = Path(__file__).parent.parent / "workloads/busy-head.toml"
LEAD_S = 2
STORE = "--store" in sys.argv
CALM = STORE or "--calm" in sys.argv
DISTURBED = {"read": 12, "lost": 6, "filled": 6, "after": 6}
SPANS = {"start": 8, "written": 20} | ({} if CALM else DISTURBED)
READERS = 4
LOSER = 15


def begins_s(span: str) -> int:
    return sum(list(SPANS.values())[: list(SPANS).index(span)])


def workload() -> str:
    text, *_, steady = WORKLOAD.read_text().split("[expect]")[0].split("[[phases]]")
    shapes = next(line for line in steady.splitlines() if line.startswith("shapes"))
    text = text.replace("duration_s = 135", f"duration_s = {sum(SPANS.values()) + 1}")
    text = text.replace("block_s = 20", "block_s = 1")
    for for_s in SPANS.values():
        text += f"[[phases]]\nfor_s = {for_s}\nrate = [20000, 20000]\n{shapes}\n"
        text += "deposits = 0\nwithdrawals = 0\np99_ms = 0\n"
    # The restart makes members read their new configuration.
    restart = f'at_s = 1\nkind = "kill"\nmembers = {list(range(16))}\n'
    loss = f'at_s = {0 if CALM else begins_s("lost")}\nkind = "empty_disk"\nmembers = [{LOSER}]\n'
    if STORE or not CALM:
        text += f"[[faults]]\n{restart if STORE else loss}"
        text += "for_s = 0.1\nvalue = 0\nheads = [0, 0, 1]\nrecover_ms = 0\n"
    text += '[expect]\nfinal = "open"\nsaved_until_s = 0\n'
    return text + "max_funding_blocks = 18\nmax_exit_blocks = 0\n"


class Member:
    def __init__(self, config: Path) -> None:
        self.link = http.client.HTTPConnection(tomllib.loads(config.read_text())["api"]["listen"])
        self.headers = {"Authorization": f"Bearer {(config.parent / 'token').read_text().strip()}"}

    def get(self, path: str) -> Any:
        self.link.request("GET", f"/v1/{path}", headers=self.headers)
        return json.load(self.link.getresponse())


def read_hard(config: Path) -> int:
    """Asks the busiest member for old feeds, look-ups and receipts, one after another."""
    member, reads, until = Member(config), 0, time.monotonic() + SPANS["read"]
    newest, rng = member.get("status")["saved"], random.Random()
    while time.monotonic() < until:
        page = member.get(f"payments?from={rng.randrange(1, newest // 2)}&limit=1")
        for item in page["payments"]:
            member.get(f"addresses/{item['address']}/payments?from=1&limit=10")
            member.get(f"transfers/{item['id']}")
            member.get(f"transfers/{item['id']}/receipt")
            reads += 3
        reads += 1
    return reads


def disturb(configs: list[Path]) -> None:
    zero = time.monotonic() + LEAD_S
    time.sleep(LEAD_S + begins_s("read"))
    with multiprocessing.Pool(READERS) as pool:
        print(sum(pool.map(read_hard, [configs[0]] * READERS)) // SPANS["read"], "reads/s")
    time.sleep(1)
    filling = []
    while (now_s := time.monotonic() - zero) < sum(SPANS.values()):
        time.sleep(0.25)
        try:
            if Member(configs[LOSER]).get("status")["history"]["missing_snapshots"]:
                filling.append(round(now_s - begins_s("lost"), 1))
        except (OSError, KeyError):
            pass
    print("filling in, s after the loss:", filling[:1], "to", filling[-1:])


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        path, result = Path(folder, "trial.toml"), ""
        path.write_text(workload())
        command = [sys.argv[1], "bench", str(path), "--dir", f"{folder}/run", "--json"]
        pipe, merged = subprocess.PIPE, subprocess.STDOUT
        with subprocess.Popen(command, stdout=pipe, stderr=merged, text=True) as run:
            for line in run.stdout or []:
                result = result if '"phases"' in result else line
                if "traffic is signed" not in line:
                    continue
                found = Path(folder).rglob("node.toml")
                configs = sorted(found, key=lambda it: (len(str(it)), it))
                for config in configs if STORE else []:
                    (config.parent / "store").mkdir()
                    config.write_text(config.read_text() + '\n[history]\nfolder = "store"\n')
                if not CALM:
                    disturb(configs)
        if '"phases"' not in result:
            sys.exit(result)
        print(len(list(Path(folder).glob("**/store/**/*.part"))), "parts uploaded")
    report = json.loads(result)
    print(*(f"{name} {it['p99_ms']:.1f}" for name, it in zip(SPANS, report["phases"], strict=True)))
    print("each second:", *(f"{it['p99_ms']:.0f}" for it in report["seconds"]))
    print(report.get("history_bytes_per_transfer"), "bytes a transfer", report["violations"][:2])


if __name__ == "__main__":
    main()
