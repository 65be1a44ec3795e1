#!/usr/bin/env python3
"""Runs a trial in which each node's upload is capped, or one group's leader is slowed down.

scripts/uplinks.py target/release/headwater --mbit 1000 --rate 400000
scripts/uplinks.py target/release/headwater --leader-mbit 30
scripts/uplinks.py target/release/headwater --leader-share 0.2

It needs `ip`, `ss` and `tc`, and uses them in a network namespace of its own.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from trial import LEAD_S, RAMP_S, bench, log_of, pin, settings_of, summary, workload

INSIDE = "HEADWATER_IN_NAMESPACE"
UNCAPPED_MBIT = 30_000
CALM_S = 1
FORM = "{saved_per_s:.0f}/s p50 {p50_ms:.0f} up {busiest_upload_bytes_per_transfer:.0f}B"


def run(command: str) -> str:
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def enter_namespace() -> None:
    if INSIDE not in os.environ:
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {INSIDE: "1"})
    run("ip link set lo up")


class Uplinks:
    """One class of loopback traffic for each node, with all that its sockets send, or receive."""

    def __init__(
        self, nodes: list[int], mbit: int, spares_mates: bool = False, is_download: bool = False
    ) -> None:
        self.ends = ["dport", "sport"] if is_download else ["sport", "dport"]
        self.spared_ports = {group_port(pid) for pid in nodes if spares_mates}
        self.classes = {pid: f"1:{at}" for at, pid in enumerate(nodes, 1)}
        self.known: set[tuple[str, str]] = set()
        run("tc qdisc add dev lo root handle 1: htb")
        for pid in nodes:
            self.cap(pid, mbit)

    def cap(self, pid: int, mbit: int) -> None:
        limit = f"rate {mbit}mbit burst 128k cburst 128k quantum 65536"
        run(f"tc class replace dev lo parent 1: classid {self.classes[pid]} htb {limit}")

    def sort_sockets(self) -> None:
        for own, far, pid in re.findall(r":(\d+) +\S+:(\d+) .*pid=(\d+)", run("ss -Htnp")):
            is_spared = bool(self.spared_ports & {own, far})
            if int(pid) in self.classes and (own, far) not in self.known and not is_spared:
                self.known.add((own, far))
                ports = f"match ip {self.ends[0]} {own} 0xffff match ip {self.ends[1]} {far} 0xffff"
                rule = f"protocol ip prio 1 u32 {ports} flowid {self.classes[int(pid)]}"
                run(f"tc filter add dev lo parent 1: {rule}")


def group_port(pid: int) -> str:
    return str(tomllib.loads(settings_of(pid).read_text())["group"]["listen"]).split(":")[-1]


def term_led(pid: int) -> int:
    return max(map(int, re.findall(r"leads its group.*?(\d+)", log_of(pid))), default=0)


def starve(pid: int, share: float, until_s: float) -> None:
    with suppress(ProcessLookupError):
        while time.monotonic() < until_s:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.1 * share)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--machines", type=int, default=3, help="of each of the three members")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--entries", type=int, default=2_000_000)
    parser.add_argument("--mbit", type=int, default=UNCAPPED_MBIT, help="each node's upload")
    parser.add_argument("--leader-mbit", type=int, help="one leader's upload")
    parser.add_argument("--leader-share", type=float, help="of the time in which one leader runs")
    parser.add_argument("--node-cores", type=int, default=0, help="that each node has to itself")
    parser.add_argument("--spare-mates", action="store_true", help="cap no link within a group")
    parser.add_argument("--download", action="store_true", help="cap downloads, and not uploads")
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    args = parser.parse_intermixed_args()
    enter_namespace()
    notes: list[str] = []

    def meanwhile(_: Path, nodes: list[int]) -> None:
        slow_at_s = time.monotonic() + LEAD_S + RAMP_S + CALM_S
        until_s = slow_at_s - CALM_S + args.seconds
        pin(nodes, args.node_cores)
        uplinks = Uplinks(nodes, args.mbit, args.spare_mates, args.download)
        while time.monotonic() < slow_at_s:
            uplinks.sort_sockets()
            time.sleep(0.25)
        leader, slow_at_s = max(nodes, key=term_led), time.monotonic()
        if args.leader_mbit:
            uplinks.cap(leader, args.leader_mbit)
        if args.leader_share:
            threading.Thread(target=starve, args=(leader, args.leader_share, until_s)).start()
        terms = list(map(term_led, nodes))
        while time.monotonic() < until_s:
            time.sleep(0.1)
            if terms != (terms := list(map(term_led, nodes))):
                notes.append(f"new leader after {time.monotonic() - slow_at_s:.1f} s")
                time.sleep(0.1)
                uplinks.sort_sockets()
        logs = "".join(map(log_of, nodes))
        notes.append(f"{logs.count('pings are late')} auditions")
        notes.extend(re.findall(r"(?:hands over|no longer leads) .* because (.*)", logs))

    settings = ["members=3", "weights=[1, 1, 1]", "owners=[20000, 20000, 20000]"]
    settings += [f"machines={args.machines}", f"entries={args.entries}"]
    text = workload([args.seconds], "failover", args.rate, settings, overload=True)
    with bench(args.binary, text, meanwhile, *args.options) as (report, _):
        is_slowed = bool(args.leader_mbit or args.leader_share)
        print(summary(report, {}, ", ".join([FORM, *notes]), is_slowed))


if __name__ == "__main__":
    main()
