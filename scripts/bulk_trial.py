#!/usr/bin/env python3
"""Times `headwater withdraw --csv` on a devnet until all is final, and checks each ledger entry."""

import argparse
import json
import random
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

from headwater import Address, SecretKey


def trial(binary: Path, folder: Path, net: dict[str, Any], count: int, block_ms: str) -> None:
    member, ledger = net["members"][0], net["ledger_url"]
    settings = {
        "HEADWATER_URL": member["url"],
        "HEADWATER_TOKEN_FILE": member["token_file"],
        "HEADWATER_MANIFEST": member["manifest_file"],
        "HEADWATER_KEY_FILE": member["key_file"],
        "HEADWATER_LEDGER_URL": ledger,
        "HEADWATER_LEDGER_TOKEN_FILE": str(folder / "net/ledger/admin.token"),
    }

    def run(*arguments: str) -> bytes:
        return subprocess.check_output([binary, "--json", *arguments], cwd=folder, env=settings)

    payees = (str(Address.of(SecretKey.generate().public)) for _ in range(count))
    owed = [{"address": to, "amount": str(random.randint(1, 9))} for to in payees]
    rows = (f"wage-of-{at},{it['address']},{it['amount']}" for at, it in enumerate(owed))
    (folder / "out.csv").write_text("\n".join(["id,to,amount", *rows]))
    run("ledger", "set", "--block-ms", block_ms)
    started = time.monotonic()
    reports = json.loads(run("withdraw", "--csv", "out.csv").splitlines()[-1])["payments"]
    seconds = time.monotonic() - started
    for report, entry in zip(reports, owed, strict=True):
        with urllib.request.urlopen(f"{ledger}/v1/entries/{report['payout']['entry']}") as reply:
            if json.load(reply)["entry"] != entry:
                raise SystemExit(f"{report['id']} was paid wrongly")
    lists = len({report["payout"]["number"] for report in reports})
    print(f"{count} in {lists} lists took {seconds:.0f} s: {count / seconds * 3600:.0f} an hour")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--count", type=int, default=20_000)
    parser.add_argument("--members", default="5")
    parser.add_argument("--block-ms", default="20000")
    args = parser.parse_args()
    binary = args.binary.resolve()
    with tempfile.TemporaryDirectory() as folder:
        options = ["--members", args.members, "--block-ms", "200", "--folder", f"{folder}/net"]
        with subprocess.Popen([binary, "devnet", "--json", *options], stdout=subprocess.PIPE) as it:
            try:
                net = json.loads(it.stdout.readline() if it.stdout else "")
                trial(binary, Path(folder), net, args.count, args.block_ms)
            finally:
                it.terminate()


if __name__ == "__main__":
    main()
