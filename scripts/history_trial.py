#!/usr/bin/env python3
"""Runs the main job while history is read hard and then filled in, and prints each span's p99.

    scripts/history_trial.py target/release/headwater [--calm | --store]

With either option, nothing is read or lost. With --store, every member uploads to a folder.
"""

import http.client
import json
import multiprocessing
import random
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

from trial import LEAD_S, RAMP_S, bench, workload

STORE = "--store" in sys.argv
CALM = STORE or "--calm" in sys.argv
# While its disk is lost the head stalls, and then saves its backlog.
DISTURBED = {"read": 8, "calm": 6, "lost": 6, "filled": 6}
SPANS = {"start": 8, "written": 20} if CALM else {"written": 10} | DISTURBED
READERS = 4
LOSER = 15


def begins_s(span: str) -> int:
    return RAMP_S + sum(list(SPANS.values())[: list(SPANS).index(span)])


def fault(at_s: int, kind: str, members: list[int], value: int = 0, recover_ms: int = 0) -> str:
    text = f'[[faults]]\nat_s = {at_s}\nkind = "{kind}"\nmembers = {members}\n'
    return text + f"for_s = 0.1\nvalue = {value}\nheads = [0, 0, 1]\nrecover_ms = {recover_ms}\n"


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


def disturb(configs: list[Path]) -> str:
    zero = time.monotonic() + LEAD_S
    time.sleep(LEAD_S + begins_s("read"))
    with multiprocessing.Pool(READERS) as pool:
        reads = sum(pool.map(read_hard, [configs[0]] * READERS)) // SPANS["read"]
    filling = [0.0]
    time.sleep(max(0, zero + begins_s("lost") + 1 - time.monotonic()))
    while (now_s := time.monotonic() - zero - begins_s("lost")) < SPANS["lost"] + SPANS["filled"]:
        with suppress(OSError, KeyError):
            if Member(configs[LOSER]).get("status")["history"]["missing_snapshots"]:
                filling.append(now_s)
        time.sleep(0.25)
    return f"{reads} reads/s, filling until {filling[-1]:.0f} s after the loss"


def main() -> None:
    # With more entries, no checkpoint would be certified before the loss, and nothing be missing.
    text = workload(list(SPANS.values()), settings=["block_s=1", "entries=400000"], overload=True)
    if STORE:
        # The restart makes members read their new configuration.
        text += fault(1, "kill", list(range(16)))
    elif not CALM:
        text += fault(begins_s("lost"), "empty_disk", [LOSER])
    notes = []

    def meanwhile(folder: Path, _: list[int]) -> None:
        configs = sorted(folder.rglob("node.toml"), key=lambda it: (len(str(it)), it))
        for config in configs if STORE else []:
            (config.parent / "store").mkdir()
            config.write_text(config.read_text() + '\n[history]\nfolder = "store"\n')
        if not CALM:
            notes.append(disturb(configs))

    with bench(sys.argv[1], text, meanwhile) as (report, folder):
        if STORE:
            notes.append(f"{len(list(folder.glob('**/store/**/*.part')))} parts uploaded")
        phases = zip(SPANS, report["phases"][1:], strict=True)
        notes.append(f"{report['peak_member_rss_mib']:.0f} MiB")
        print("p99", *(f"{name} {it['p99_ms']:.1f}" for name, it in phases), end="; ")
        print(*notes, sep=", ")


if __name__ == "__main__":
    main()
