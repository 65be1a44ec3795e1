#!/usr/bin/env python3
"""Has an earlier release move two wallets into a second head, and packs all that it stored there.

tests/processes/upgrade/README.md describes the result."""

import argparse
import json
import shutil
import tempfile
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from make_upgrade_fixture import FIRMS, Network, Story, pack, until


def tell(story: Story) -> None:
    net, root, home = story.net, story.root, story.root / "wallet"
    desk, bolt, first_head = story.addresses["desk"], story.addresses["bolt"], story.facts["head"]
    base, owner = (home / "wallet.toml").read_text().split("[accounts.desk]")
    owner = owner.split('"')[-2]
    as_owner = "--key funds.key"
    orders: dict[str, Any] = {}

    def new_address(name: str) -> Any:
        key = net.run(f"keygen {name}.key", "wallet")["public_key"]
        return net.run(f"address {owner} {key} --plain")["address"]

    def order(name: str, status: str) -> None:
        made = datetime.now(UTC).isoformat() if name not in orders else None
        orders.setdefault(name, {"id": name, "to": bolt, "amount": "7", "created_at": made})
        path, body = "/v1/payments", orders[name]
        reply = until(name, lambda: (it := net.call("wallet", path, body)).get("final") and it)
        assert reply["status"] == status, reply
        story.facts.setdefault("told", []).append([orders[name], reply])

    def end_head() -> None:
        for firm in FIRMS:
            net.call(firm, "/v1/head/end", {"confirm": first_head})
        until("the payout", (root / "acme/data/payout.csv").exists)

    former, till = new_address("former"), new_address("till")
    new_key = net.run("keygen new.key", "wallet")["public_key"]
    story.deposit("acme", 100_000, "credited")
    for to, amount in [(desk, 5000), (till, 300)]:
        net.run(f"pay {to} {amount} {as_owner}", "acme")
    net.run(f"pay {bolt} 1 --id float --from {till} --key ../wallet/till.key", "acme")
    net.run(f"rekey {desk} --new-key {new_key} {as_owner}", "acme")
    (home / "wallet.toml").write_text(
        f'{base}[accounts.desk]\nkey = "new.key"\naddress = "{desk}"\nformer = ["{former}"]\n'
    )
    (home / "till.toml").write_text(
        base.replace('"journal"', '"till-journal"')
        + f'[accounts.till]\nkey = "till.key"\naddress = "{till}"\n'
    )
    story.serve_wallet()
    sub = net.call("wallet", "/v1/sub-accounts", {"subs": [7]})["sub_accounts"][0]["address"]
    net.run(f"pay {sub} 70 {as_owner}", "acme")
    order("wage", "saved")
    net.call("wallet", "/v1/payments/rent/cancel", {})
    order("rent", "cancelled")
    orders["late"] = orders["wage"] | {"id": "late"}
    end_head()
    order("late", "failed")
    net.run("archive save ../archive", "acme")
    net.kill("wallet", "tower", *FIRMS)

    old = root / "old"
    old.mkdir()
    for name in [*FIRMS, "tower", "manifest.json", "wallet/journal", "archive"]:
        (root / name).rename(old / Path(name).name)
    for firm in FIRMS:
        (root / firm).mkdir()
        shutil.copy(old / firm / "funds.key", root / firm)
    story.open_firms_head(None)
    move = "wallet move --key ../acme/funds.key --data ../old/acme/data"
    net.run(f"{move} --after ../old/journal --credited desk", "wallet")
    story.serve_wallet()
    order("fresh", "saved")
    story.deposit("bolt", 1000, "credited")
    for to, reference in [(former, "thief"), (desk, "tip")]:
        net.run(f"pay {to} 9 --reference {reference} {as_owner}", "bolt")
    feed = "/v1/incoming?sub=all&from=1"
    page = until("the feed", lambda: (it := net.call("wallet", feed)).get("caught_up") and it)
    net.kill("wallet")

    move += " --archive ../old/archive --credited till --config till.toml"
    net.start("move", move, "wallet")
    until("its debts", (home / "till-journal/debts").exists)
    net.kill("move", *FIRMS)
    story.addresses |= {"former": former}
    story.facts |= {"first_head": first_head, "feed": page["payments"], "members": []}
    story.keep_ledger("open")
    shutil.rmtree(old)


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
