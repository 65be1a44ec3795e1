"""An operator who restores and loses the wallet's journal, and then does what docs/wallet.md says."""

import asyncio
import random
import re
import shutil
from pathlib import Path

from .service import passes, until
from .wallet import WalletCallers


class Journals:
    def __init__(self, callers: WalletCallers, rng: random.Random) -> None:
        self.callers, self.cluster, self.service, self.rng = callers, callers.cluster, callers.service, rng
        self._backups: list[Path] = []
        self._was_lost = self._has_open_acceptance = False

    async def mishandle(self) -> None:
        """The wallet is stopped."""
        if not self.cluster.plan.loses_journals:
            return
        journal = self.service.folder / "journal"
        earlier = list(self._backups)
        # The manual forbids a backup between an acceptance and its catch-up.
        if not self._has_open_acceptance:
            self._backups.append(self.service.folder / f"backup-{len(earlier)}")
            await asyncio.to_thread(shutil.copytree, journal, self._backups[-1])
        how = self.rng.choice(["kept", "last_backup", "last_backup", "any_backup", "deleted"])
        if how == "kept" or not earlier:
            return
        shutil.rmtree(journal)
        if how == "deleted":
            await self.cluster.cli(self.service.folder, "wallet", "init")
        else:
            backup = earlier[-1] if how == "last_backup" else self.rng.choice(earlier)
            await asyncio.to_thread(shutil.copytree, backup, journal)
        self._was_lost, self._has_open_acceptance = True, False
        self.cluster.recorder.write("journal_lost", how=how)

    async def _standing(self) -> str:
        status = await self.service.get("/v1/status")
        return str(status["accounts"]["desk"]["journal"]) if "accounts" in status else "down"

    async def _accept_any_gap(self) -> None:
        standing = await self._standing()
        self._has_open_acceptance &= standing != "current"
        if standing != "history_gap":
            return
        readers = self.callers.traders.readers
        async with self.service.turn:
            refusal = (await self.service.get("/v1/payments/never-ordered")).get("error", {}).get("message", "")
            if not (gap := re.search(r"from snapshot (\d+) on", refusal)):
                return
            await self.service.stop()
            await readers.catch_up(readers.newest_told)
            # Matching a statement to ids takes a while, and the head trades on.
            await asyncio.sleep(self.rng.choice([0, 2, 6]))
            first = int(gap[1])
            paid = [
                f"{reference.decode()} {item['id']}\n"
                for item in readers.spent[self.callers.address]
                if first <= item["snapshot"]
                and (reference := bytes.fromhex(item["outputs"][0].get("reference", ""))).startswith(b"order-")
            ]
            (self.service.folder / "paid.txt").write_text("".join(paid))
            await self.cluster.cli(self.service.folder, "wallet", "accept-gap", "--paid", "paid.txt")
            self.cluster.recorder.write("gap_accepted", first=first, paid=len(paid))
            self._was_lost = self._has_open_acceptance = True
            await self.service.start()

    async def operate(self, calm: asyncio.Event) -> None:
        """Also empties the account and pays into it, as both bear on what an old journal can prove."""
        while self.cluster.plan.loses_journals and not await passes(calm, 0.3):
            await self._accept_any_gap()
            if self._was_lost and self.service.running:
                self._was_lost = False
                await self.callers.send_again()
            if self.rng.random() < 0.05:
                self.callers.holds_back = True
                await asyncio.sleep(0.5)
                await self.callers.pay_everything()
                self.callers.holds_back = False
            if self.rng.random() < 0.4:
                await self.callers.traders.top_up(self.callers.address, self.rng.choice([700, 100_000]))

    async def until_current(self) -> None:
        async def current() -> bool:
            await self._accept_any_gap()
            return await self._standing() == "current"

        if self.cluster.plan.loses_journals:
            await until("the wallet had caught up", current)
            await self.callers.send_again()
