"""An operator who restores and loses the wallet's journal, and then does what docs/wallet.md says."""

import asyncio
import random
import re
import shutil
from pathlib import Path

from .service import PATIENCE_S, Stuck, passes, until
from .wallet import WalletCallers


class Journals:
    def __init__(self, callers: WalletCallers, rng: random.Random) -> None:
        self.callers, self.cluster, self.service, self.rng = callers, callers.cluster, callers.service, rng
        self.backups: list[Path] = []
        self._journal = self.service.folder / "journal"
        self._was_lost = self._predates_marks = False

    async def back_up(self) -> Path:
        """The wallet is stopped."""
        self.backups.append(self.service.folder / f"backup-{len(self.backups)}")
        return await asyncio.to_thread(shutil.copytree, self._journal, self.backups[-1])

    async def restore(self, backup: Path | None) -> None:
        """The wallet is stopped. With no backup, it gets an empty journal."""
        shutil.rmtree(self._journal)
        if backup:
            await asyncio.to_thread(shutil.copytree, backup, self._journal)
        else:
            await self.callers.cli("init")
        self._was_lost = self.callers.may_forget = True
        self.cluster.recorder.write("journal_lost", how=backup.name if backup else "deleted")

    async def mishandle(self) -> None:
        """The wallet is stopped."""
        if not self.cluster.plan.loses_journals:
            return
        earlier = list(self.backups)
        await self.back_up()
        how = self.rng.choice(["kept", "last_backup", "last_backup", "any_backup", "deleted"])
        if how == "deleted" and earlier:
            await self.restore(None)
        elif how != "kept" and earlier:
            await self.restore(earlier[-1] if how == "last_backup" else self.rng.choice(earlier))

    async def standings(self) -> dict[str, str]:
        """Of each account. Empty while the wallet is down."""
        accounts = (await self.service.get("/v1/status")).get("accounts", {})
        return {name: account.get("journal", "predates_marks") for name, account in accounts.items()}

    async def gap_start(self) -> int | None:
        refusal = (await self.service.get("/v1/payments/never-ordered")).get("error", {}).get("message", "")
        gap = re.search(r"from snapshot (\d+) on", refusal)
        return int(gap[1]) if gap else None

    async def list_paid(self, first: int, accounts: list[str]) -> int:
        """Writes paid.txt, and gives the number of its lines."""
        readers = self.callers.traders.readers
        await readers.catch_up(readers.newest_told)
        paid = [
            f"{reference.decode()} {item['id']}\n"
            for account in accounts
            for item in readers.spent[self.callers.accounts[account]]
            if first <= item["snapshot"]
            and (reference := bytes.fromhex(item["outputs"][0].get("reference", ""))).startswith(b"order-")
        ]
        (self.service.folder / "paid.txt").write_text("".join(paid))
        return len(paid)

    async def try_to_accept(self, within_s: float) -> bool:
        """Kills `accept-gap` if it takes longer. The wallet is stopped."""
        paid = ["--paid", "paid.txt"] if (self.service.folder / "paid.txt").read_text() else ["--none-paid"]
        try:
            await asyncio.wait_for(self.callers.cli("accept-gap", *paid), within_s)
        except TimeoutError:
            self.cluster.recorder.write("acceptance_killed", after_s=within_s)
            return False
        return True

    async def accept(self, first: int, paid: int) -> None:
        """It waits for the head. No fault needs the wallet's turn to end, and the wait has a limit."""
        if not await self.try_to_accept(PATIENCE_S):
            raise Stuck(f"waited {PATIENCE_S:.0f} s until accept-gap had caught up")
        self.cluster.recorder.write("gap_accepted", first=first, paid=paid)
        self._was_lost = True

    async def _accept_any_gap(self) -> None:
        standings = (await self.standings()).values()
        # Otherwise the journal is the newest, and a gap is a fault. Only its upgrade from 0.1.0 may meet one.
        may_have_gap = self.cluster.plan.loses_journals or self.cluster.plan.drill or self._predates_marks
        self._predates_marks = "predates_marks" in standings or (self._predates_marks and "current" not in standings)
        if not may_have_gap or "history_gap" not in standings:
            return
        async with self.service.turn:
            stopped = [name for name, standing in (await self.standings()).items() if standing != "current"]
            if (first := await self.gap_start()) is None:
                return
            await self.service.stop()
            # Matching a statement to ids takes a while, and the head trades on.
            await asyncio.sleep(self.rng.choice([0, 2, 6]))
            paid = await self.list_paid(first, stopped)
            if self.rng.random() < 0.5:
                await self.try_to_accept(self.rng.uniform(0, 0.3))
                await self.back_up()
            await self.accept(first, paid)
            await self.back_up()
            await self.service.start()

    async def operate(self, calm: asyncio.Event) -> None:
        """With lost journals, also empties the account and pays into it, as both bear on what an old one can prove."""
        plan = self.cluster.plan
        while (plan.loses_journals or plan.old_binary) and not await passes(calm, 0.3):
            await self._accept_any_gap()
            if self._was_lost and self.service.running:
                self._was_lost = False
                await self.callers.send_again()
            if not plan.loses_journals:
                continue
            if self.rng.random() < 0.05:
                self.callers.holds_back = True
                await asyncio.sleep(0.5)
                await self.callers.pay_everything()
                self.callers.holds_back = False
            if self.rng.random() < 0.4:
                await self.callers.traders.top_up(self.callers.accounts["desk"], self.rng.choice([700, 100_000]))

    async def until_current(self) -> None:
        async def current() -> bool:
            await self._accept_any_gap()
            return set((await self.standings()).values()) in ({"current"}, {"predates_marks"})

        plan = self.cluster.plan
        if plan.loses_journals or plan.old_binary or plan.drill:
            await until("the wallet had caught up", current)
            await self.callers.send_again()
