#!/usr/bin/env python3
"""Records where the members on this host spend their time, for `time_table.py`. It needs `perf`.

scripts/time_record.py target/release/headwater workloads/busy-head.toml record.json.gz

On several hosts, run it on all at once, each with `--hosts` and its own `--host-index`.
"""

import argparse
import gzip
import json
import os
import re
import socket
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from trial import counters, members_of, settings_of, thread_seconds

SAMPLES_PER_S = 499
CLOCK_PORT = 7399
PATIENCE_S = 180
NETWORK = re.compile(r"\b(tcp_sendmsg|tcp_recvmsg|sock_sendmsg|sock_recvmsg|net_rx_action)\b")
FILES = re.compile(r"\b(io_submit_sqes|io_uring_enter|vfs_fsync\w*|ext4_\w+)\b")


def now_us() -> int:
    """The clock of the members' marks."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def first_of(hosts: str) -> str:
    return re.split("[,:]", hosts)[0]


def tell_time(link: socket.socket) -> None:
    while True:
        asker = link.recvfrom(8)[1]
        link.sendto(now_us().to_bytes(8), asker)


def offset_us(first_host: str) -> int:
    """How far the first host's clock is ahead, by the quickest of many round trips.

    That host answers only once it records, so all record the same seconds.
    """
    trips: list[tuple[int, int]] = []
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.settimeout(PATIENCE_S)
        link.connect((first_host, CLOCK_PORT))
        last_us = now_us() + PATIENCE_S * 1_000_000
        while len(trips) < 30:
            sent_us = now_us()
            try:
                link.send(b"?")
                theirs_us, back_us = int.from_bytes(link.recv(8)), now_us()
            except ConnectionRefusedError:
                if sent_us > last_us:
                    raise
                time.sleep(0.1)
                continue
            trips.append((back_us - sent_us, theirs_us - (sent_us + back_us) // 2))
    return min(trips)[1]


def voters_samples(profile: Path) -> dict[int, list[tuple[int, str]]]:
    """For each process: when its voting thread was seen running, and at what."""
    command = ["perf", "script", "-i", str(profile), "--comms", "voter", "-F", "pid,time,ip,sym"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    found = defaultdict(list)
    for pid, at_s, stack in re.findall(r"(?m)^ *(\d+) +([\d.]+): *\n((?:\t.*\n)*)", text):
        work = (
            "sending" if NETWORK.search(stack) else "disk" if FILES.search(stack) else "computing"
        )
        found[int(pid)].append((round(float(at_s) * 1e6), work))
    return found


def marks_in(log: Path) -> dict[str, list[int]]:
    found = re.findall(r"round=(\d+) marks_us=(\[.*\])", log.read_text())
    return {number: json.loads(marks_us) for number, marks_us in found}


def watch(args: argparse.Namespace, driver: int, folder: Path) -> dict[str, Any]:
    """Counts over the whole time, and samples at its end, so that few waits meet the profiler."""
    offset = offset_us(first_of(args.hosts)) if args.host_index else 0
    pids = members_of(driver)
    from_us, before = now_us(), counters(pids)
    threads = {pid: thread_seconds([pid]) for pid in pids}
    time.sleep(args.seconds - args.sampled)
    sampled_us, seconds = now_us(), (now_us() - from_us) / 1e6
    machine = {name: (value - before[name]) / seconds for name, value in counters(pids).items()}
    members = {
        pid: {
            "folder": str(settings_of(pid).parent),
            "cores": {
                name.removeprefix("thread "): (value - threads[pid][name]) / seconds
                for name, value in thread_seconds([pid]).items()
            },
        }
        for pid in pids
    }
    perf = f"perf record -q -a -g -e cpu-clock -F {SAMPLES_PER_S} -k CLOCK_BOOTTIME -o".split()
    subprocess.run([*perf, folder / "perf", "sleep", str(args.sampled)], check=True)
    return {
        "span_us": [from_us, sampled_us],
        "offset_us": offset,
        "sample_us": 1e6 / SAMPLES_PER_S,
        "machine": machine,
        "members": members,
    }


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("workload")
    parser.add_argument("record", type=Path)
    parser.add_argument("--seconds", type=int, default=115, help="from the traffic's tenth")
    parser.add_argument("--sampled", type=int, default=5, help="the last seconds, with a profiler")
    parser.add_argument("--hosts")
    parser.add_argument("--host-index", type=int, default=0)
    parser.add_argument("options", nargs="*", help="for `headwater bench`")
    return parser.parse_intermixed_args()


def wait_for_traffic(run: subprocess.Popen[bytes], output: Path) -> None:
    while " 10 s: " not in output.read_text():
        if run.poll() is not None:
            raise SystemExit(output.read_text())
        time.sleep(0.1)


def main() -> None:
    args = arguments()
    if args.hosts:
        args.options += ["--hosts", args.hosts, "--host-index", str(args.host_index)]
    clock = socket.socket(type=socket.SOCK_DGRAM)
    if args.hosts and args.host_index == 0:
        clock.bind((first_of(args.hosts), CLOCK_PORT))
    with tempfile.TemporaryDirectory() as name, open(f"{name}/output", "wb") as output:
        folder, environment = Path(name), os.environ | {"HEADWATER_LOG": "debug"}
        command = [args.binary, "bench", args.workload, "--dir", f"{name}/run", "--json"]
        with subprocess.Popen(
            command + args.options, stdout=output, stderr=output, env=environment
        ) as run:
            if args.host_index == 0:
                wait_for_traffic(run, folder / "output")
                threading.Thread(target=tell_time, args=[clock], daemon=True).start()
            record = watch(args, run.pid, folder)
        samples = voters_samples(folder / "perf")
        for pid, member in record["members"].items():
            home = Path(member.pop("folder"))
            member.update(
                name=home.name, marks_us=marks_in(home / "node.log"), samples=samples[pid]
            )
        reports = re.findall(r'(?m)^\{.*"phases".*', (folder / "output").read_text())
        record["report"] = json.loads(reports[-1]) if reports else None
    args.record.write_bytes(gzip.compress(json.dumps(record).encode()))


if __name__ == "__main__":
    main()
