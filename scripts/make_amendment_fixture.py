#!/usr/bin/env python3
"""Amends a head with a given binary, and packs all that it had stored at each step.

    scripts/make_amendment_fixture.py OLD_BINARY tests/processes/upgrade/b2e6740-amending.tar.xz

tests/processes/upgrade/README.md lists what is in the result. It needs the Python client.
"""

import argparse
import json
import shutil
import tempfile
from pathlib import Path

from make_upgrade_fixture import FIRMS, HOUR_MS, Network, Story, pack, until


class Amendment(Story):
    """Bolt gets a new head key, and a term changes."""

    def __init__(self, network: Network, kept: Path) -> None:
        super().__init__(network, is_format_2=True)
        self.kept = kept

    def propose(self) -> None:
        net = self.net
        net.run("keygen new-head.key", "bolt")
        old = json.loads((self.root / "bolt/card.json").read_text())
        keys = f"--head-key new-head.key --funds {old['keys']['funds']}"
        net.run(f"card new new-card.json {keys} --address {old['address']}", "bolt")
        net.run("card sign new-card.json", "bolt")
        settings = self.root / "bolt/node.toml"
        settings.write_text(f'next_head_key = "new-head.key"\n{settings.read_text()}')
        changes = "--card ../bolt/new-card.json --term min-deposit=5"
        fingerprint = net.run(f"amend propose ../next.json {changes}", "acme")["fingerprint"]
        self.facts["approve"] = f"amend approve ../next.json --fingerprint {fingerprint}"

    def mine_until(self, step: str) -> None:
        while any((self.net.status(it)["amendment"] or {}).get("step") != step for it in FIRMS):
            self.net.mine()

    def pay_and_keep(self, step: str) -> None:
        """Every process is killed."""
        self.mine_until(step)
        self.net.mine(2)
        self.pay("crux", "acme", 100 + len(self.facts["payments"]))
        statuses = [self.net.status(it) for it in FIRMS]
        assert all(it["amendment"]["step"] == step for it in statuses)
        self.facts["members"] = [
            {key: it[key] for key in ("certified", "saved")} for it in statuses
        ]
        self.keep(step)

    def keep(self, name: str) -> None:
        self.keep_ledger(name)
        self.net.kill()
        (self.root / "facts.json").write_text(json.dumps(self.facts, indent=1))
        unwanted = shutil.ignore_patterns("*.log", "*.out", "ledger")
        shutil.copytree(
            self.root,
            self.kept / name,
            ignore=lambda at, names: unwanted(at, names) if Path(at) == self.root else [],
        )
        shutil.rmtree(self.root / "ledgers")

    def start_ledger(self) -> None:
        """It makes a block only when it is told to."""
        listen = f"127.0.0.1:{self.net.ports['ledger']}"
        self.net.start("ledger", f"ledger --data ledger --listen {listen} --block-ms {HOUR_MS}")
        until("the ledger", lambda: self.net.call("ledger", "/v1/info"))

    def start_again(self) -> None:
        self.start_ledger()
        self.watch()
        self.start_nodes()

    def close_with_stale_kit(self) -> None:
        net = self.net
        self.start_ledger()
        net.start("exit", "exit ../stale-kit.json --key head.key --fuel-key fuel.key --yes", "crux")
        while net.call("ledger", f"/v1/{self.head_path()}")["blocks_left"] is None:
            net.mine()

    def tell(self) -> None:
        self.open_head(None)
        self.trade()
        self.net.call("ledger", "/v1/admin/config", {"block_ms": HOUR_MS})
        self.propose()
        for firm in FIRMS[:2]:
            self.net.run(self.facts["approve"], firm)
        self.pay_and_keep("approving")
        self.start_again()
        self.net.run(self.facts["approve"], "crux")
        self.pay_and_keep("announcing")
        self.start_again()
        self.pay_and_keep("retiring")
        self.close_with_stale_kit()
        self.keep("closed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("out", type=Path)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as kept:
        network = Network(args.binary.resolve(), Path(folder))
        try:
            Amendment(network, Path(kept)).tell()
        finally:
            network.kill()
        pack(Path(kept), args.out)
    print(f"{args.out}: {args.out.stat().st_size} bytes")


if __name__ == "__main__":
    main()
