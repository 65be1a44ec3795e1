#!/usr/bin/env python3
"""Amends a head under load, and prints the waits of each second.

scripts/amend_trial.py target/release/headwater join --members 4 --entries 200000
"""

import argparse
import json
import subprocess
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from trial import LEAD_S, RAMP_S, bench, summary, workload

BLOCK_S = 0.5
FORM = "{saved_per_s:.0f}/s refused {refused} p50 {p50_ms:.1f} p99 {p99_ms:.1f} max {max_ms:.0f}"


class Operators:
    def __init__(self, binary: str, run: Path, processes: ExitStack) -> None:
        self.binary, self.folder, self.processes = binary, run, processes
        self.members = sorted(run.glob("**/head-0/member-*"))
        self.ledger = ["--ledger", self.settings(self.members[0])["ledger"]]

    @staticmethod
    def settings(member: Path) -> dict[str, Any]:
        return tomllib.loads((member / "node.toml").read_text())

    def run(self, folder: Path, *words: str | Path) -> dict[str, Any]:
        command = [self.binary, "--json", *words]
        ran = subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, text=True, check=False)
        if ran.returncode:
            raise SystemExit(ran.stdout)
        return dict(json.loads(ran.stdout.splitlines()[-1]))

    def ask(self, member: Path, *words: str | Path) -> dict[str, Any]:
        url = f"http://{self.settings(member)['api']['listen']}"
        return self.run(member, *words, "--url", url, "--token-file", "token")

    def card(self, folder: Path, funds: str, address: str) -> Path:
        self.run(folder, "card", "new", "card.json", "--funds", funds, "--address", address)
        self.run(folder, "card", "sign", "card.json")
        return folder / "card.json"

    def amend(self, kind: str, port: int) -> None:
        new = self.folder / "new"
        new.mkdir()
        changes: list[str | Path] = ["--term", "min-deposit=2"]
        if kind == "join":
            keys = [self.run(new, "keygen", f"{it}.key") for it in ("head", "fuel", "funds")]
            changes = ["--card", self.card(new, keys[2]["public_key"], f"127.0.0.1:{port}")]
            peers = f'[peers]\n{keys[2]["public_key"]} = "127.0.0.1:{port}"'
            for file in (member / "node.toml" for member in self.members):
                file.write_text(file.read_text().replace("[peers]", peers))
        first = self.members[0] / "manifest.json"
        propose = ["amend", "propose", "manifest.json", "--manifest", str(first), *self.ledger]
        fingerprint = self.run(new, *propose, *changes)["fingerprint"]
        if kind == "join":
            self.start_joiner(new, json.loads(first.read_text())["members"], port + 1)
        approve = ["amend", "approve", f"{new}/manifest.json", "--fingerprint", fingerprint]
        for member in self.members:
            self.ask(member, *approve)

    def start_joiner(self, new: Path, listed: list[dict[str, Any]], api_port: int) -> None:
        cards = []
        for member in self.members:
            funds = listed[int(member.name.split("-")[1])]["keys"]["funds"]
            cards.append(self.card(member, funds, self.settings(member)["listen"]))
        api = ["--api", f"127.0.0.1:{api_port}"]
        made = self.run(new, "configure", "card.json", *cards, *self.ledger, *api)
        token = next(self.folder.glob("**/ledger/admin.token"))
        # Of two large entries, one is a reserve at once.
        grant = ["ledger", "faucet", made["fuel_address"], made["fuel"], made["fuel"]]
        self.run(new, *grant, "--url", self.ledger[1], "--admin-token-file", token)
        log = self.processes.enter_context((new / "node.log").open("w"))
        node = subprocess.Popen([self.binary, "node", "node.toml"], cwd=new, stderr=log)
        self.processes.enter_context(node)
        self.processes.callback(node.kill)
        while "listening" not in (new / "node.log").read_text() and node.poll() is None:
            time.sleep(0.1)

    def follow(self, seconds: float) -> None:
        began, shown = time.monotonic(), ""
        while shown != "done" and (elapsed := time.monotonic() - began) < seconds:
            step = (self.ask(self.members[0], "status")["amendment"] or {"step": "done"})["step"]
            if step != shown:
                print(f"{elapsed:4.1f} s after the last approval: {step}")
            shown = step
            time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("kind", choices=["none", "term", "join"])
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--entries", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--port", type=int, default=7500, help="this and the next, for a joiner")
    args = parser.parse_args()
    binary = str(Path(args.binary).resolve())
    sizes = [f"members={args.members}", f"entries={args.entries}", f"block_s={BLOCK_S}"]
    shares = [f"weights={[1] * args.members}", f"owners={[args.entries // 40] * args.members}"]
    text = workload([args.seconds], rate=args.rate, settings=sizes + shares)
    with ExitStack() as processes:

        def amend(folder: Path, _: list[int]) -> None:
            time.sleep(LEAD_S + RAMP_S + 1)
            if args.kind != "none":
                operators = Operators(binary, folder / "run", processes)
                operators.amend(args.kind, args.port)
                operators.follow(args.seconds - 2)

        with bench(binary, text, amend) as (report, _):
            processes.close()
            print(summary(report, {}, FORM, True))


if __name__ == "__main__":
    main()
