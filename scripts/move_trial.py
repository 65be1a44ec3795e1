#!/usr/bin/env python3
"""Times `headwater wallet move` on a devnet of two heads, and checks every total afterwards."""

import argparse
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from headwater import Address

ASSETS: tuple[list[str], ...] = ([], ["--asset", "EUR"], ["--asset", "BOND"])


class Firm:
    """The first member of the first head, with a wallet of one account."""

    def __init__(self, binary: Path, folder: Path, net: dict[str, Any]) -> None:
        self.binary, self.folder, self.ledger = binary, folder, net["ledger_url"]
        self.old, self.new = net["members"][0], net["members"][-1]
        self.key = self.old["key_file"]
        manifest = json.loads(Path(self.old["manifest_file"]).read_text())
        self.owner = manifest["members"][0]["keys"]["funds"]
        self.run(self.old, "keygen", "desk.key")
        self.configure(self.old, "old")
        self.account = self.run(self.old, "wallet", "init", "--first")["accounts"]["desk"]

    def run(self, member: dict[str, str], *arguments: str) -> dict[str, Any]:
        settings = {
            "HEADWATER_URL": member["url"],
            "HEADWATER_TOKEN_FILE": member["token_file"],
            "HEADWATER_MANIFEST": member["manifest_file"],
            "HEADWATER_KEY_FILE": self.key,
            "HEADWATER_LEDGER_URL": self.ledger,
        }
        command = [str(self.binary), "--json", *arguments]
        printed = subprocess.check_output(command, cwd=self.folder, env=settings)
        return dict(json.loads(printed.splitlines()[-1]))

    def configure(self, member: dict[str, str], journal: str) -> None:
        (self.folder / "wallet.toml").write_text(f"""
            journal = "{journal}"
            manifest = "{member["manifest_file"]}"
            ledger = "{self.ledger}"
            api.tokens = []
            members = [{{ url = "{member["url"]}", token_file = "{member["token_file"]}" }}]
            accounts.desk = {{ key = "desk.key", owner = "{self.owner}" }}
        """)

    def fund_customers(self, count: int) -> None:
        subs = [Address(self.account).sub_account(number + 1) for number in range(count)]
        for place, asset in enumerate(ASSETS):
            rows = (f"to-sub-{place}-{n},{to},{random.randint(1, 9)}" for n, to in enumerate(subs))
            (self.folder / "subs.csv").write_text("\n".join(["id,to,amount", *rows]))
            self.run(self.old, "pay", "--csv", "subs.csv", *asset)

    def totals(self, member: dict[str, str]) -> list[str]:
        asking = ["balance", self.account, "--sub-accounts"]
        return [self.run(member, *asking, *asset)["amount"] for asset in ASSETS]


def trial(firm: Firm, customers: int, block_s: float) -> None:
    firm.fund_customers(customers)
    before = firm.totals(firm.old)
    firm.run(firm.old, "close", "--yes", "--wait")
    firm.configure(firm.new, "new")
    data = str(Path(firm.key).with_name("data"))
    for name in ("the move", "a second run"):
        began = time.monotonic()
        moved = firm.run(firm.new, "wallet", "move", "--data", data, "--after", "old")
        took = time.monotonic() - began
        print(f"{name}: {moved['balances']} balances, {took:.1f} s, {took / block_s:.1f} blocks")
        if (after := firm.totals(firm.new)) != before:
            raise SystemExit(f"the account had {before}, and now has {after}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("--customers", type=int, default=50_000)
    parser.add_argument("--block-ms", type=int, default=1000)
    args = parser.parse_args()
    command = [args.binary, "devnet", "--json", "--heads=2", f"--block-ms={args.block_ms}"]
    command += ["--asset=EUR:0", "--asset=BOND:0"]
    with (
        tempfile.TemporaryDirectory() as folder,
        subprocess.Popen(command, stdout=subprocess.PIPE) as devnet,
    ):
        try:
            assert devnet.stdout
            firm = Firm(args.binary, Path(folder), json.loads(devnet.stdout.readline()))
            trial(firm, args.customers, args.block_ms / 1000)
        finally:
            devnet.terminate()


if __name__ == "__main__":
    main()
