#!/usr/bin/env python3
"""Has the commands of release 0.7.0 meet sweeps, strangers and a thief, and packs what was stored.

tests/processes/upgrade/README.md describes the result."""

import argparse
import json
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from headwater import Address, Output, SecretKey
from headwater.transfer import Body
from make_upgrade_fixture import FIRMS, Network, Story, pack

# That release tied no more former addresses to an account.
MOST_SWEEPS = 64
MOVED_MEMO = b"\xffw\x06" + bytes(7)
SERVICES_MEMO = b"\xffw\x04" + bytes(8) + b"\x01" + bytes(7)


def tell(story: Story) -> None:
    net, addresses = story.net, story.addresses

    def run(command: str) -> Any:
        return net.run(command, "acme")

    def key_of(name: str) -> SecretKey:
        return SecretKey.from_file(story.root / "acme" / f"{name}.key")

    def open_account(name: str, funds: int) -> None:
        addresses[name] = run(f"keygen {name}.key")["address"]
        if funds:
            run(f"pay {addresses[name]} {funds} --key funds.key")

    def pay(payer: str, name: str, amount: int, options: str = "") -> None:
        done = run(f"pay {addresses['bolt']} {amount} --id {name} --key {payer}.key {options}")
        fact = story.record("payments", payer=payer, payee="bolt", amount=amount, stage="saved")
        fact |= {"id": done["id"], "snapshot": done["snapshot"]}

    def sweep(name: str, heir: str) -> None:
        run(f"sweep --from {addresses[name]} --to {addresses[heir]} --key {name}.key")

    def send_memos(keys: list[SecretKey], payee: str, memo: bytes) -> None:
        """All at once, as each round makes the result larger."""
        senders = [run(f"address {key.public} --plain")["address"] for key in keys]
        rows = "".join(f"to-{sender},{sender},1\n" for sender in senders)
        (story.root / "acme/dust.csv").write_text(f"id,to,amount\n{rows}")
        run("pay --csv dust.csv --key funds.key")

        def send(key: SecretKey, sender: str) -> Any:
            [entry] = net.call("acme", f"/v1/addresses/{sender}/entries")["entries"]
            output = Output(amount=1, address=Address(addresses[payee]), reference=memo)
            body = Body(inputs=(entry["id"],), outputs=(output,), valid_from=None, valid_until=None)
            sent = {"hex": body.sign(key).to_bytes().hex()}
            return net.call("acme", "/v1/transfers?wait_ms=30000", sent)["outcome"]

        with ThreadPoolExecutor(len(keys)) as threads:
            if (outcomes := set(threads.map(send, keys, senders))) != {"saved"}:
                raise SystemExit(f"the memos were {outcomes}")

    for number, firm in enumerate(FIRMS):
        story.deposit(firm, 100_000 + number, "credited")
    for first, heir in (
        ("old", "new"),
        ("stolen", "safe"),
        ("late", "crowded"),
        ("stranger", "shop"),
    ):
        open_account(first, 1000)
        open_account(heir, 0)

    pay("old", "rent", 1)
    sweep("old", "new")
    pay("new", "water", 2, f"--former {addresses['old']}")

    pay("stolen", "rent", 4)
    sweep("stolen", "safe")
    send_memos([key_of("stolen")], "stolen", SERVICES_MEMO)

    pay("late", "rent", 8)
    send_memos([SecretKey.generate() for _ in range(MOST_SWEEPS)], "crowded", MOVED_MEMO)
    run(f"pay {addresses['crowded']} 992 --key late.key")
    send_memos([key_of("late")], "crowded", MOVED_MEMO)

    pay("stranger", "rent", 16)
    sweep("stranger", "shop")
    pay("shop", "water", 32, f"--not-former {addresses['stranger']}")

    net.kill(*FIRMS)
    story.facts |= {"members": []}
    story.keep_ledger("open")
    # Each cache unpacks to 64 MiB.
    for journal in story.root.glob("acme/*.journal"):
        if journal.name != "shop.key.journal":
            shutil.rmtree(journal)
    shutil.rmtree(story.root / "wallet/journal/cache")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        story = Story(Network(args.binary.resolve(), Path(folder)), is_format_2=False)
        try:
            story.open_head(None)
            tell(story)
        finally:
            story.net.kill()
        Path(folder, "facts.json").write_text(json.dumps(story.facts, indent=1))
        pack(Path(folder), args.out)


if __name__ == "__main__":
    main()
