"""What befalls the wallet services: kills, freezes, full disks, new keys, and damaged, restored or lost journals."""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

from .disks import flip_a_bit
from .service import Service, passes, until
from .wallet import ACCOUNTS, WalletCallers

# The head's faults go on meanwhile.
SWEEP_PATIENCE_S = 300


class WalletFaults:
    def __init__(
        self, callers: WalletCallers, rng: random.Random, calm: asyncio.Event, follow: Callable[[str], None]
    ) -> None:
        """`follow` has an address's feed recorded."""
        self.callers, self.cluster, self.rng, self.calm, self.follow = callers, callers.cluster, rng, calm, follow
        self._backups: list[Path] = []

    async def run(self) -> None:
        """Leaves every wallet running."""
        await asyncio.gather(self._empty_and_refill(), self._change_keys(), *map(self._strike, self.cluster.wallets))

    async def _strike(self, service: Service) -> None:
        while not await passes(self.calm, self.rng.uniform(2, 10)):
            async with service.turn:
                await (self._freeze(service) if self.rng.random() < 0.25 else self._crash(service))
        # One that finds damage while it runs exits.
        async with service.turn:
            await service.start()

    async def _change_keys(self) -> None:
        while self.cluster.plan.loses_journals and not await passes(self.calm, self.rng.uniform(20, 70)):
            if all(service.command[0] == self.cluster.new_binary for service in self.cluster.wallets):
                async with contextlib.AsyncExitStack() as turns:
                    for service in self.cluster.wallets:
                        await turns.enter_async_context(service.turn)
                    await self._change_key(self.rng.choice(ACCOUNTS))
                await asyncio.sleep(0.5)
                await self.callers.send_again()

    async def _change_key(self, account: str) -> None:
        """By the runbook for a stolen key. Payments are open, and half of the wallets then lose their journals."""
        callers, cluster = self.callers, self.cluster
        await asyncio.gather(*(service.stop() for service in cluster.wallets))
        old, (file, new) = callers.accounts[account], await callers.new_key(account)
        self.follow(new)

        insisting: list[str] = []

        async def swept() -> bool:
            node = self.rng.choice(cluster.machines)
            options = ["--from", old, "--to", new, "--key", callers.key_files[account], "--timeout", 3]
            options += ["--url", node.url, "--token-file", node.token_file]
            status, _, errors = await cluster.try_cli(file.parent, "sweep", *options, *insisting)
            # Any other history comes back, so the sweep must then go through as it is.
            if "history is gone that could show" in errors and cluster.kept_from > 1:
                insisting.append("--to-used")
            if "is empty, but" in errors:
                # An empty account cannot be marked as replaced. Its key is not used again here.
                return bool((await node.get(f"/v1/addresses/{old}/balance")).get("amount") == "0")
            return status == 0

        await until("an account was swept to its new key", swept, SWEEP_PATIENCE_S)
        callers.formers[account].append(old)
        callers.key_files[account], callers.accounts[account] = file, new
        cluster.recorder.write("wallet_fault", name="new_key")
        for service in cluster.wallets:
            callers.configure(service)
            if self.rng.random() < 0.5:
                shutil.rmtree(service.folder / "journal")
                await callers.make_journal(service)
                cluster.recorder.write("journal_lost", wallet=service.folder.name, how="deleted")
            await service.start()

    async def _freeze(self, service: Service) -> None:
        service.signal(signal.SIGSTOP)
        await passes(self.calm, self.rng.choice([0.3, 4, 8]))
        service.signal(signal.SIGCONT)
        self.cluster.recorder.write("wallet_fault", name="freeze")

    async def _crash(self, service: Service) -> None:
        if self.rng.random() < 0.2:
            service.fill_disk()
            await asyncio.sleep(0.5)
        await service.stop()
        self.cluster.recorder.write("wallet_fault", name="kill")
        was_mishandled = self.cluster.plan.loses_journals and await self._mishandle(service)
        await passes(self.calm, self.rng.choices([0, 1, 15], [12, 7, 1])[0])
        await service.start()
        if was_mishandled:
            await asyncio.sleep(self.rng.choice([0.1, 0.5]))
            await self.callers.send_again()

    async def _mishandle(self, service: Service) -> bool:
        """The wallet is stopped. A backup may be another wallet's, or an older release's."""
        journal, earlier = service.folder / "journal", list(self._backups)
        self._backups.append(service.folder / f"backup-{len(earlier)}")
        await asyncio.to_thread(shutil.copytree, journal, self._backups[-1])
        how = self.rng.choice(["kept", "damaged", "damaged", "last_backup", "any_backup", "deleted"])
        if how == "kept" or not earlier or service.command[0] != self.cluster.new_binary:
            return False
        if how == "damaged":
            file = self.rng.choice(sorted(path for path in journal.rglob("*") if path.is_file()))
            at = flip_a_bit(file, self.rng)
            self.cluster.recorder.write("journal_damaged", wallet=service.folder.name, file=file.name, at=at)
            return True
        shutil.rmtree(journal)
        if how == "deleted":
            await self.callers.make_journal(service)
        else:
            backup = earlier[-1] if how == "last_backup" else self.rng.choice(earlier)
            await asyncio.to_thread(shutil.copytree, backup, journal)
        self.cluster.recorder.write("journal_lost", wallet=service.folder.name, how=how)
        return True

    async def _empty_and_refill(self) -> None:
        """An account with no entry has nothing to sweep, so money that reaches it is a risk of its own."""
        callers = self.callers
        while self.cluster.plan.loses_journals and not await passes(self.calm, 0.3):
            if self.rng.random() < 0.05:
                callers.holds_back = True
                await asyncio.sleep(0.5)
                for account in self.rng.sample(ACCOUNTS, self.rng.randint(1, 2)):
                    await callers.pay_everything(account)
                callers.holds_back = False
            if self.rng.random() < 0.4:
                account = callers.accounts[self.rng.choice(ACCOUNTS)]
                await callers.traders.top_up(account, self.rng.choice([700, 100_000]))
        if self.cluster.plan.loses_journals:
            await callers.traders.top_up(callers.accounts[ACCOUNTS[0]], 100_000)
