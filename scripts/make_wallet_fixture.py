#!/usr/bin/env python3
"""Has release 0.7.0 run a wallet through a change of key, and packs all that it stored.

tests/processes/upgrade/README.md describes the result."""

import argparse
import base64
import json
import secrets
import shutil
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

from make_upgrade_fixture import FIRMS, Network, Story, pack, until

POSTED: list[str | None] = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        POSTED.append(body["data"]["reference"])
        self.send_response(204)
        self.end_headers()


def tell(story: Story, webhook_port: int, variant: str | None) -> None:
    net, home = story.net, story.root / "wallet"
    config, old = home / "wallet.toml", story.addresses["desk"]

    def pay_in(to: str, reference: str, amount: int = 7) -> None:
        net.run(f"pay {to} {amount} --reference {reference} --key funds.key", "acme")

    def new_address(name: str) -> Any:
        key = net.run(f"keygen {name}.key", "wallet")["public_key"]
        owner = config.read_text().split('"')[-2]
        return net.run(f"address {owner} {key} --plain")["address"]

    def cursor(path: str) -> Any:
        return until(path, lambda: (it := net.call("wallet", path)).get("caught_up") and it["next"])

    def stop_once_posted(reference: str) -> None:
        until("a post", lambda: reference in POSTED)
        # The webhook's place is saved each second.
        time.sleep(3)
        net.kill("wallet")

    for number, firm in enumerate(FIRMS):
        story.deposit(firm, 100_000 + number, "credited")
    (home / "secret").touch(0o600)
    (home / "secret").write_bytes(base64.b64encode(secrets.token_bytes(32)))
    webhook = f'[webhook]\nurl = "http://127.0.0.1:{webhook_port}"\nsecret_file = "secret"\n'
    config.write_text(config.read_text().replace("[accounts", f"{webhook}[accounts"))
    pay_in(old, "funds", 20_000)
    story.serve_wallet()
    story.order("old-1", 11, "saved")
    net.call("wallet", "/v1/payments/old-2/cancel", {})
    story.order("old-2", 12, "cancelled")
    cursors = {"before_the_sweep": cursor("/v1/incoming")}
    pay_in(old, "before")
    stop_once_posted("before")
    shutil.copytree(home / "journal", home / "old-journal")

    new = new_address("new")
    net.run(f"sweep --from {old} --to {new} --key ../wallet/desk.key", "acme")
    if variant == "late-sweep":
        net.run(f"sweep --from {new} --to {old} --to-used --key ../wallet/new.key", "acme")
        third = new_address("third")
        pay_in(new, "stray")
        net.run(f"sweep --from {new} --to {third} --key ../wallet/new.key", "acme")
        pay_in(old, "taken-back", 50_000)
        thief = f"--from {old} --key ../wallet/desk.key"
        net.run(f"pay {story.addresses['acme']} 50000 {thief}", "acme")
        pay_in(old, "between")
        net.run(f"sweep --from {old} --to {third} --to-used --key ../wallet/desk.key", "acme")
        pay_in(old, "thief")
        pay_in(third, "last")
        formers = f'former = ["{old}", "{new}"]\n'
        config.write_text(config.read_text().replace("desk.key", "third.key") + formers)
    if variant == "unlisted":
        config.write_text(config.read_text().replace("desk.key", "new.key"))
        shutil.rmtree(home / "journal")
        net.run("wallet init", "wallet")
        story.serve_wallet()
        story.order("new-1", 13, "saved")
        pay_in(new, "posted")
        stop_once_posted("posted")
    if variant:
        net.kill(*FIRMS)
        story.facts |= {"members": []}
        story.keep_ledger("open")
        return
    pay_in(old, "thief", 100)
    config.write_text(config.read_text().replace("desk.key", "new.key") + f'former = ["{old}"]\n')
    story.serve_wallet()
    story.order("new-1", 13, "saved")
    pay_in(new, "posted")
    cursors |= {"incoming": cursor("/v1/incoming"), "ended": cursor("/v1/payments")}
    stop_once_posted("posted")

    pay_in(new, "unposted")
    net.kill(*FIRMS)
    story.serve_wallet()
    story.order("new-2", 14, "pending")
    story.facts |= {"cursors": cursors, "members": []}
    story.keep_ledger("open")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--variant", choices=["unlisted", "late-sweep"])
    args = parser.parse_args()
    receiver = HTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        story = Story(Network(args.binary.resolve(), Path(folder)), is_format_2=False)
        try:
            story.open_head(None)
            tell(story, receiver.server_port, args.variant)
        finally:
            story.net.kill()
        Path(folder, "facts.json").write_text(json.dumps(story.facts, indent=1))
        pack(Path(folder), args.out)


if __name__ == "__main__":
    main()
