#!/usr/bin/env python3
"""Ages a small head under faults, and shows whether memory, files, waits and restarts stay flat.

    scripts/soak.py target/release/headwater --minutes 60

Member 0 has an object store, member 1 a store and a limit on age, and member 2 only the limit.
Each sixth of the run has the same faults. `headwater bench` audits the traffic, while this script
asks again for transfers of every age, and fails if an answer changes.
"""

import argparse
import http.client
import random
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from statistics import median
from typing import Any

from history_trial import Member, fault
from trial import LEAD_S, RAMP_S, bench, text_if_any, workload

LAPS = 6
HEAD = ["members=3", "weights=[2,1,1]", "owners=[6000,3000,2000]", "entries=100000", "block_s=2"]
# Each at this share of a lap.
FAULTS = [(0.1, "kill", 0), (0.2, "power_loss", 1), (0.3, "kill", 2), (0.55, "old_disk", 0)]
LOST_DISK = 0.65
RECOVER_MS = 30_000
STORES_AWAY = (0.35, 0.42)
NOT_YET = {"not_here_yet", "not_ready", "stalled", "busy", "catching_up"}


class Watcher:
    def __init__(self, folder: Path, lap_s: int) -> None:
        self.configs, self.lap_s = sorted(folder.rglob("node.toml")), lap_s
        self.saved: list[tuple[str, int]] = []
        self.answers: Counter[str] = Counter()
        self.wrong: list[str] = []
        self.sizes: list[list[list[int]]] = [[] for _ in range(LAPS)]

    def configure(self) -> None:
        store, limit = 'folder = "store"\n', f"keep_days = {self.lap_s / 86400}\n"
        for config, table in zip(self.configs, [store, store + limit, limit], strict=True):
            (config.parent / "store").mkdir()
            config.write_text(f"{config.read_text()}\n[history]\n{table}")

    def run(self) -> None:
        zero = time.monotonic() + LEAD_S + RAMP_S
        time.sleep(LEAD_S + RAMP_S)
        while (laps := (time.monotonic() - zero) / self.lap_s) < LAPS:
            self.mount_stores(not STORES_AWAY[0] < laps % 1 < STORES_AWAY[1])
            with suppress(OSError):
                self.sizes[int(laps)].append([it for at in self.configs for it in sizes_of(at)])
            with suppress(OSError, KeyError, http.client.HTTPException):
                self.note_a_transfer()
                for index in range(len(self.configs)):
                    self.ask_again(index)
            time.sleep(1)

    def mount_stores(self, is_mounted: bool) -> None:
        old, new = ("away", "store") if is_mounted else ("store", "away")
        for config in self.configs:
            with suppress(FileNotFoundError):
                (config.parent / old).rename(config.parent / new)

    def note_a_transfer(self) -> None:
        page = Member(self.configs[2]).get("payments?from=now&limit=1&wait_ms=1000")
        self.saved += [(item["id"], item["snapshot"]) for item in page["payments"]]

    def ask_again(self, index: int) -> None:
        member = Member(self.configs[index])
        for transfer, snapshot in random.sample(self.saved, min(1, len(self.saved))):
            answer = member.get(f"transfers/{transfer}")
            word = answer.get("error", answer).get("code", answer.get("outcome"))
            self.answers[word] += 1
            has_expired = index > 0 and word == "history_gone"
            if answer.get("snapshot") != snapshot and word not in NOT_YET and not has_expired:
                self.wrong.append(f"member {index}, of snapshot {snapshot}: {answer}")


def process_of(config: Path) -> int | None:
    commands = Path("/proc").glob("[0-9]*/cmdline")
    return next((int(it.parent.name) for it in commands if str(config) in text_if_any(it)), None)


def sizes_of(config: Path) -> list[int]:
    """Memory, files, disk and store. It fails while the member is down."""
    pages = int(Path(f"/proc/{process_of(config)}/statm").read_text().split()[1])
    data, store = ([*(config.parent / name).rglob("*")] for name in ["data", "store"])
    mib = (sum(it.stat().st_size for it in files) >> 20 for files in [data, store])
    return [pages >> 8, len(data), *mib]


def show(report: dict[str, Any], watcher: Watcher) -> None:
    print("lap | median second's p50, p99 | ms until saving, by fault |", end=" ")
    print("each member's median MiB of memory, files, MiB of disk, MiB stored")
    for lap, sizes in enumerate(watcher.sizes):
        span = range(RAMP_S + lap * watcher.lap_s, RAMP_S + (lap + 1) * watcher.lap_s)
        seconds = report["seconds"][span.start : span.stop]
        waits = (f"{median(it[name] for it in seconds):.1f}" for name in ["p50_ms", "p99_ms"])
        faults = (it for it in report["recoveries"] if int(it["at_s"]) in span)
        restarts = (round(it["saving_again_ms"] or -1) for it in faults)
        medians = (round(median(column)) for column in zip(*sizes, strict=True))
        print(lap + 1, "|", *waits, "|", *restarts, "|", *medians)
    print("old look-ups:", dict(watcher.answers), "violations:", len(report["violations"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--rate", type=int, default=1000)
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    args = parser.parse_intermixed_args()
    lap_s, watchers = args.minutes * 60 // LAPS, []
    # The first restart makes members read their new configuration.
    text = workload([lap_s] * LAPS, "soak", args.rate, HEAD) + fault(1, "kill", [0, 1, 2])
    for lap in range(LAPS):
        for share, kind, member in [*FAULTS, (LOST_DISK, "empty_disk", lap % 3)]:
            age_s = lap_s // 10 if kind == "old_disk" else 0
            text += fault(RAMP_S + int((lap + share) * lap_s), kind, [member], age_s, RECOVER_MS)

    def meanwhile(folder: Path, _: list[int]) -> None:
        watchers.append(Watcher(folder, lap_s))
        watchers[0].configure()
        threading.Thread(target=watchers[0].run, daemon=True).start()

    options = ["--member-history-mib", "32", *args.options]
    with bench(args.binary, text, meanwhile, *options) as (report, _):
        show(report, watchers[0])
    if watchers[0].wrong:
        sys.exit("\n".join(f"FAILED: {it}" for it in watchers[0].wrong[:10]))


if __name__ == "__main__":
    main()
