"""Runs like `headwater deposit` commands at once, each for the whole balance of one key."""

import asyncio
import random
import re
import shutil
import tempfile
from pathlib import Path

from .traders import Traders

NOT_DEPOSITED = ("nothing was deposited", "this run deposited nothing", "the money is still on the main ledger")


async def _race(traders: Traders, rng: random.Random, folder: Path) -> None:
    cluster, amount, to = traders.cluster, rng.randint(100, 999), rng.choice(traders.payees)
    key = await cluster.keygen(folder / "whole.key")
    # A grant that was repeated after the ledger's crash would leave change.
    await cluster.ledger.post("/v1/admin/faucet", [{"amount": str(amount + 1), "address": key.address}])
    if not (await cluster.ledger.insist(f"/v1/addresses/{key.address}/entries"))["entries"]:
        return
    ids, results = set[str](), list[bool | None]([None] * 3)

    async def command(number: int) -> None:
        """Run again after every failure that leaves the outcome open, as the docs say."""
        while traders.active and results[number] is None and to in traders.payees:
            node = rng.choice(cluster.machines)
            options = ["--key", "whole.key", "--to", to, "--fee", 1, "--id", number, "--timeout", rng.choice([0, 1, 4])]
            options += ["--url", node.url, "--token-file", node.token_file]
            options += ["--manifest", cluster.manifest_file, "--ledger", cluster.ledger_url(node)]
            status, _, errors = await cluster.try_cli(folder, "deposit", amount, *options)
            ids.update(re.findall(r"deposit,? ([0-9a-f]{64})", errors))
            cluster.deposits.update(dict.fromkeys(ids, key))
            if status == 0 or any(words in errors for words in NOT_DEPOSITED):
                results[number] = status == 0
            await asyncio.sleep(0.1)

    try:
        await asyncio.gather(*map(command, range(len(results))))
    finally:
        entries = [{"amount": str(amount), "address": to}]
        cluster.recorder.write("like_deposits", ids=sorted(ids), entries=entries, refund=key.address, results=results)


async def make_like_deposits(traders: Traders, rng: random.Random) -> None:
    while traders.active:
        folder = Path(tempfile.mkdtemp(prefix="depositor-", dir=traders.cluster.folder))
        await _race(traders, rng, folder)
        shutil.rmtree(folder)
        await asyncio.sleep(0.2)
