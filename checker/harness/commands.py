"""Runs `headwater pay --id` as scripts would: twice at once, cut short, with any journal, and out of scope."""

import asyncio
import contextlib
import itertools
import random
import shutil

from ..client.codec import Json
from .wallet import ACCOUNTS, WalletCallers

TRIES_AFTER_A_STAY = 8


class Commands:
    def __init__(self, callers: WalletCallers, rng: random.Random) -> None:
        self.callers, self.traders, self.cluster, self.rng = callers, callers.traders, callers.cluster, rng
        self.folder = self.cluster.folder / "commands"
        self.address = ""
        self._numbers = itertools.count()
        self._paid: list[Json] = []

    async def set_up(self) -> None:
        self.folder.mkdir()
        self.address = (await self.cluster.keygen(self.folder / "till.key")).address
        self.traders.paid.add(self.address)
        self.cluster.recorder.write("wallet_accounts", accounts=[self.address])

    def _order(self, **fields: bool) -> Json:
        order = {"id": f"command-{next(self._numbers)}", "to": self.rng.choice(self.traders.payees)}
        whole: Json = order | {"amount": str(self.rng.randint(1, 1000)), "withdrawal": False, **fields}
        self.cluster.recorder.write("wallet_order", **whole)
        return whole

    async def _pay(self, order: Json, *payer: object) -> bool:
        """Whether it reported success. Some commands are killed, and some lose their journal."""
        node, journal = self.rng.choice(self.cluster.machines), self.folder / f"journal-{self.rng.randrange(3)}"
        if self.rng.random() < 0.1:
            shutil.rmtree(journal, ignore_errors=True)
        options = ["--id", order["id"], "--reference", order["id"], "--journal", journal, "--timeout", 3]
        options += ["--manifest", self.cluster.manifest_file]
        options += ["--url", node.url, "--token-file", node.token_file, *(payer or ["--key", "till.key"])]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.rng.choice([self.rng.uniform(0.02, 0.3), 20, 20])):
                status, _, errors = await self.cluster.try_cli(
                    self.folder, "pay", order["to"], order["amount"], *options
                )
                self.cluster.recorder.write("command", order=order, status=status, errors=errors[-300:])
                return status == 0
        return False

    async def _until_paid(self, order: Json) -> None:
        """Or until a stay, after which it may have failed for good."""
        life = self.cluster.life
        for _ in itertools.count() if life == self.cluster.head else range(TRIES_AFTER_A_STAY):
            if not self.traders.active or life != self.cluster.life:
                return
            if await self._pay(order):
                return self._paid.append(order)
            await asyncio.sleep(self.rng.uniform(0.1, 1))

    async def _trespass(self) -> None:
        """From an account that the service has paid from: a new id, or one that it paid from any account.
        The first account is the service's book, so a command shares its ids there."""
        if not (paid := [order for order in self.callers.paid if not order["withdrawal"]]):
            return
        account = self.rng.choice(paid)["account"]
        is_new = self.rng.random() < 0.5
        order = self._order(is_out_of_scope=account != ACCOUNTS[0]) if is_new else self.rng.choice(paid)
        await self._pay(order, "--key", self.callers.key_files[account], "--from", self.callers.accounts[account])

    async def call(self) -> None:
        while self.traders.active:
            await asyncio.sleep(self.rng.uniform(0.3, 1.5))
            if self.cluster.binary != self.cluster.new_binary:
                continue
            # A service of an older release is left for only a few seconds, and must be seen too.
            has_old_service = any(service.command[0] != self.cluster.binary for service in self.cluster.wallets)
            match "trespass" if has_old_service else self.rng.choice(["once", "twice", "again", "alter", "trespass"]):
                case "again" if self._paid:
                    await self._pay(self.rng.choice(self._paid))
                case "alter" if self._paid:
                    order = self.rng.choice(self._paid)
                    await self._pay(order | {"amount": str(int(order["amount"]) + 1)})
                case "trespass":
                    await self._trespass()
                case "twice":
                    order = self._order()
                    await asyncio.gather(self._until_paid(order), self._pay(order))
                case _:
                    await self._until_paid(self._order())
