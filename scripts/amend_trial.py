#!/usr/bin/env python3
"""Amends or upgrades a head under load, and prints the waits of each second.

scripts/amend_trial.py target/release/headwater join --members 4 --entries 200000
"""

import argparse
import json
import shutil
import subprocess
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from trial import LEAD_S, RAMP_S, bench, summary, workload

BLOCK_S = 0.5
KINDS = ["none", "term", "asset", "join", "leave", "key", "upgrade"]
FORM = "{saved_per_s:.0f}/s refused {refused} p50 {p50_ms:.1f} p99 {p99_ms:.1f} max {max_ms:.0f}"


class Operators:
    def __init__(self, binary: str, run: Path, processes: ExitStack) -> None:
        self.binary, self.folder, self.processes = binary, run, processes
        self.nodes = sorted(run.glob("**/head-0/member-*"), key=lambda it: (len(it.name), it))
        self.members = [it for it in self.nodes if it.name[-1].isdigit()]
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

    def card(self, folder: Path, funds: str, address: str, *more: str) -> Path:
        self.run(folder, "card", "new", "card.json", "--funds", funds, "--address", address, *more)
        self.run(folder, "card", "sign", "card.json")
        return folder / "card.json"

    def amend(self, kind: str, port: int) -> None:
        new = self.folder / "new"
        new.mkdir()
        changes: list[str | Path] = ["--term", "min-deposit=2"]
        last = self.members[-1]
        if kind == "asset":
            self.at_ledger("issue", "EUR", "--decimals", "2")
            changes = ["--asset", "EUR"]
        if kind == "leave":
            changes = ["--leave", str(len(self.members) - 1)]
        if kind == "key":
            changes = ["--card", self.replace_key(last)]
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
            limit = ["--most-owned", str(2**63)] if kind == "leave" and member == last else []
            self.ask(member, *approve, *limit)

    def at_ledger(self, *words: str) -> None:
        token = next(self.folder.glob("**/ledger/admin.token"))
        self.run(
            self.folder, "ledger", *words, "--url", self.ledger[1], "--admin-token-file", token
        )

    def replace_key(self, member: Path) -> Path:
        settings = member / "node.toml"
        self.run(member, "keygen", "new.key")
        settings.write_text(f'next_head_key = "new.key"\n{settings.read_text()}')
        funds = json.loads((member / "manifest.json").read_text())["members"][-1]["keys"]["funds"]
        return self.card(member, funds, self.settings(member)["listen"], "--head-key", "new.key")

    def upgrade(self) -> None:
        """To a copy of the program that speaks the next version of the peer protocol."""
        version = int(self.ask(self.members[0], "status")["release"].split("+")[1])
        old, new = (b"headwater-link" + it.to_bytes(2, "little") for it in (version, version + 1))
        program = self.folder / "next"
        program.write_bytes(Path(self.binary).read_bytes().replace(old, new))
        for node in self.nodes:
            self.run(node, "upgrade", "stage", program)
        time.sleep(10)
        print("now runs", self.ask(self.members[0], "status")["release"])

    def start_joiner(self, new: Path, listed: list[dict[str, Any]], api_port: int) -> None:
        cards = []
        for member in self.members:
            funds = listed[int(member.name.split("-")[1])]["keys"]["funds"]
            cards.append(self.card(member, funds, self.settings(member)["listen"]))
        api = ["--api", f"127.0.0.1:{api_port}"]
        made = self.run(new, "configure", "card.json", *cards, *self.ledger, *api)
        # Of two large entries, one is a reserve at once.
        self.at_ledger("faucet", made["fuel_address"], made["fuel"], made["fuel"])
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
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--entries", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--port", type=int, default=7500, help="this and the next, for a joiner")
    parser.add_argument("--set", action="append", default=[], metavar="FIELD=VALUE")
    parser.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the nodes' logs")
    args = parser.parse_args()
    binary = str(Path(args.binary).resolve())
    sizes = [f"members={args.members}", f"entries={args.entries}", f"block_s={BLOCK_S}"]
    # A member that leaves, or replaces its key, takes no transfers meanwhile.
    weights = [1] * (args.members - 1) + [int(args.kind not in ("leave", "key"))]
    shares = [f"weights={weights}", f"owners={[args.entries // 40] * args.members}"]
    if not weights[-1]:
        shares += [f"{it}_share=0" for it in ("away", "double_spend", "duplicate")]
    text = workload([args.seconds], rate=args.rate, settings=sizes + shares + args.set)
    with ExitStack() as processes:

        def amend(folder: Path, _: list[int]) -> None:
            time.sleep(LEAD_S + RAMP_S + 1)
            operators = Operators(binary, folder / "run", processes)
            if args.kind == "upgrade":
                operators.upgrade()
            elif args.kind != "none":
                operators.amend(args.kind, args.port)
                operators.follow(args.seconds - 2)

        with bench(binary, text, amend) as (report, folder):
            processes.close()
            for log in folder.rglob("node.log") if args.logs else []:
                shutil.copy(log, args.logs / f"{log.parent.name}.log")
            print(summary(report, {}, FORM, True))


if __name__ == "__main__":
    main()
