"""What befalls the wallet services: kills, freezes, full disks, new keys, and damaged, restored or lost journals."""

import asyncio
import contextlib
import random
import re
import shutil
import signal
from pathlib import Path

from .disks import flip_a_bit
from .service import Service, passes, until
from .wallet import ACCOUNTS, WalletCallers

# The head's faults go on meanwhile.
REKEY_PATIENCE_S = 300


class WalletFaults:
    def __init__(self, callers: WalletCallers, rng: random.Random, calm: asyncio.Event) -> None:
        self.callers, self.cluster, self.rng, self.calm = callers, callers.cluster, rng, calm
        self._backups: list[Path] = []

    async def run(self) -> None:
        """Leaves every wallet running."""
        await asyncio.gather(self._change_keys(), *map(self._strike, self.callers.services))

    async def _strike(self, service: Service) -> None:
        while not await passes(self.calm, self.rng.uniform(2, 10)):
            async with service.turn:
                await (self._freeze(service) if self.rng.random() < 0.25 else self._crash(service))
        # One that finds damage while it runs exits.
        async with service.turn:
            await service.start()

    async def _change_keys(self) -> None:
        while self.cluster.plan.loses_journals and not await passes(self.calm, self.rng.uniform(20, 70)):
            if all(service.command[0] == self.cluster.new_binary for service in self.callers.services):
                async with contextlib.AsyncExitStack() as turns:
                    for service in self.callers.services:
                        await turns.enter_async_context(service.turn)
                    await self._change_key(self.rng.choice(ACCOUNTS))
                await asyncio.sleep(0.5)
                await self.callers.send_again()

    async def _change_key(self, account: str) -> None:
        """By the runbook for a stolen key, with payments open. Each wallet runs on, restarts, or loses its journal."""
        callers, cluster = self.callers, self.cluster
        file, key = await callers.new_key(account)

        async def changed() -> bool:
            node = self.rng.choice(cluster.machines)
            options = [callers.accounts[account], "--new-key", key, "--key", callers.owner_file, "--timeout", 3]
            options += ["--only", "head", "--url", node.url, "--token-file", node.token_file]
            options += ["--manifest", cluster.manifest_file, "--ledger", cluster.ledger_url(node)]
            status, _, errors = await cluster.try_cli(file.parent, "rekey", *options)
            for rekeys, nonce in re.findall(r"follows (\d+) changes, with the nonce (\d+)", errors):
                signed = {"account": callers.accounts[account], "key": key, "rekeys": int(rekeys), "nonce": int(nonce)}
                cluster.recorder.write("rekey", **signed)
            return status == 0

        await until("an account had its new key", changed, REKEY_PATIENCE_S)
        callers.key_files[account] = file
        cluster.recorder.write("wallet_fault", name="new_key")
        for service in callers.services:
            callers.configure(service)
            how = self.rng.choice(["runs_on", "restarts", "deleted"])
            if how != "runs_on":
                await service.stop()
            if how == "deleted":
                shutil.rmtree(service.folder / "journal")
                await callers.make_journal(service)
                cluster.recorder.write("journal_lost", wallet=service.folder.name, how=how)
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

    async def empty_and_refill(self) -> None:
        """An empty account must still end ids, and must notice new money."""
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
