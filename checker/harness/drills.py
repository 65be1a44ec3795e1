"""Scripted troubles of the wallet, which take the place of a run's faults. Its callers and the traders go on."""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import AsyncIterator
from pathlib import Path

from ..client.codec import Json
from .journals import Journals
from .service import Stuck, until

DRILLS = (
    "acceptance_backup",
    "killed_acceptance",
    "wrong_lists",
    "one_of_two",
    "other_account",
    "running_gap",
    "removed_account",
    "whole_balance",
    "bit_rot",
)
UPGRADE_DRILLS = ("old_backups", "old_whole_balance", "old_late_payment")
# With more than this, a drill does not wait for pruning.
PRUNED_HISTORY_MIB = 16


class Drills:
    def __init__(self, journals: Journals, rng: random.Random) -> None:
        self.journals, self.callers, self.service, self.rng = journals, journals.callers, journals.service, rng
        self.cluster, self.readers = journals.cluster, journals.callers.traders.readers

    async def run(self, name: str) -> None:
        await asyncio.sleep(1)
        await getattr(self, name)()

    async def _until_pruned(self) -> None:
        """All that is saved now."""
        saved = (await self.cluster.members[0].insist("/v1/barrier"))["snapshot"]

        async def pruned() -> bool:
            statuses = [await self.cluster.status(member) for member in self.cluster.members]
            return all(status.get("history_from", 0) > saved for status in statuses)

        if self.cluster.plan.history_mib <= PRUNED_HISTORY_MIB:
            await until(f"snapshot {saved} was pruned", pruned)

    async def _until_standing(self, **wanted: str) -> None:
        async def there() -> bool:
            return await self.journals.standings() == wanted

        await until(f"the wallet's accounts were {wanted}", there)

    @contextlib.asynccontextmanager
    async def _down(self) -> AsyncIterator[None]:
        await self.service.stop()
        yield
        await self.service.start()

    @contextlib.asynccontextmanager
    async def _stalled(self, with_reads: bool = False) -> AsyncIterator[None]:
        """A member answers reads in a stall only if it has a peer left, and has executed no round that is unsaved."""
        reader, paused = self.cluster.members[0], self.cluster.members[-1]

        async def stall() -> bool:
            paused.signal(signal.SIGSTOP)
            if with_reads and len(self.cluster.members) > 2:
                await asyncio.sleep(0.1)
                if "error" in await reader.get("/v1/barrier", 0.2):
                    paused.signal(signal.SIGCONT)
                    return False
            return True

        await until("a member answered reads in a stall", stall)
        yield
        paused.signal(signal.SIGCONT)

    async def _recover(self) -> None:
        await self.journals.until_current()
        await asyncio.sleep(1)

    async def _recover_from(self, backup: Path | None) -> None:
        async with self._down():
            await self.journals.restore(backup)
        await self._recover()

    async def _meet_gap(self) -> int:
        """Gives its first snapshot."""
        async with self._down():
            backup = await self.journals.back_up()
        await asyncio.sleep(1)
        await self._until_pruned()
        async with self._down():
            await self.journals.restore(backup)
        await self._until_standing(desk="history_gap")
        return await self.journals.gap_start() or 1

    async def acceptance_backup(self) -> None:
        """A backup from just after `accept-gap` is restored while history covers it, and once it does not."""
        await self._meet_gap()
        await self._recover()
        backup = self.journals.backups[-1]
        await self._recover_from(backup)
        await self._until_pruned()
        async with self._down():
            await self.journals.restore(backup)
        await self._until_standing(desk="history_gap")
        await self._recover()

    async def killed_acceptance(self) -> None:
        """`accept-gap` is killed during a stall and then ever later. What some kills left is restored afterwards."""
        first = await self._meet_gap()
        async with self._down():
            paid = await self.journals.list_paid(first, ["desk"])
            async with self._stalled():
                await self.journals.try_to_accept(2)
            left, within_s = [await self.journals.back_up()], 0.01
            while not await self.journals.try_to_accept(within_s) and within_s < 5:
                left.append(await self.journals.back_up())
                within_s *= self.rng.uniform(1.1, 1.4)
            await self.journals.accept(first, paid)
        await self._recover()
        await self._until_pruned()
        for backup in (left[-1], self.rng.choice(left)):
            await self._recover_from(backup)

    async def wrong_lists(self) -> None:
        """Lists that are wrong about the newest payment come before the true one. None may leave a trace."""
        first = await self._meet_gap()
        async with self._down():
            await self.journals.list_paid(first, ["desk"])
            *rest, before, last = (self.service.folder / "paid.txt").read_text().splitlines()
            (earlier_id, earlier), (payment, transfer) = before.split(), last.split()
            rest.append(f"never-paid {self.rng.randbytes(32).hex()}")
            for flaw, lines in {
                "a payment left out": [before],
                "two ids swapped": [f"{earlier_id} {transfer}", f"{payment} {earlier}"],
                "a transfer with two ids": [before, last, f"another {transfer}"],
                "an id with two transfers": [before, last, f"{payment} {self.rng.randbytes(32).hex()}"],
            }.items():
                (self.service.folder / "wrong.txt").write_text("\n".join(rest + lines))
                status, _, errors = await self.callers.try_cli("accept-gap", "--paid", "wrong.txt")
                starts = [(await member.insist("/v1/status"))["history_from"] for member in self.cluster.members]
                self.cluster.recorder.write(
                    "wrong_list", flaw=flaw, transfer=transfer, history_from=min(starts), status=status, errors=errors
                )
        await self._recover()
        await self.callers.look({"id": "never-paid"})

    async def _restore_one_of_two(self) -> list[Json]:
        """Only one account pays after a backup, so only that one will meet a gap. The wallet reaches no member yet.

        Gives the payments that the backup has.
        """
        self.callers.paying = ["desk"]
        # The richest account marks the cancellations of unknown ids, and so is not idle.
        await self.callers.traders.fund([self.callers.accounts["desk"]])
        await asyncio.sleep(2)
        known = self.callers.paid_by("desk")[-10:] + self.callers.paid_by("side")[-10:]
        # A start would merge the idle account's entries too, so this backup is a snapshot of the disk.
        self.service.signal(signal.SIGSTOP)
        await asyncio.sleep(0.1)
        backup = await self.journals.back_up()
        self.service.signal(signal.SIGCONT)
        await asyncio.sleep(1)
        await self._until_pruned()
        async with self._down():
            await self.journals.restore(backup)
            for link in self.cluster.wallet_links:
                link.cut()
        await self.service.insist("/v1/status")
        return known

    async def _until_one_of_two_has_gap(self) -> None:
        for link in self.cluster.wallet_links:
            link.heal()
        await self._until_standing(desk="history_gap", side="current")

    async def other_account(self) -> None:
        """Ids that the stopped account has paid are ordered again from the other, before the gap shows and after."""
        await self._restore_one_of_two()
        await self.callers.order_again_from("side", self.callers.paid_by("desk")[:-3])
        await self._until_one_of_two_has_gap()
        await self.callers.order_again_from("side", self.callers.paid_by("desk"))
        await asyncio.sleep(2)
        await self._recover()

    async def one_of_two(self) -> None:
        """A gap at the start stops the other account too. Once it is accepted, both pay."""
        callers, recorder = self.callers, self.cluster.recorder
        known = await self._restore_one_of_two()
        started, taken = recorder.now(), await callers.place("side", 10)
        await self._until_one_of_two_has_gap()
        t0, refused = recorder.now(), await callers.place("side", 10)
        await callers.send("pay", known + taken + refused, 2000)
        await callers.send("look", known + taken)
        await self._until_standing(desk="history_gap", side="current")
        recorder.write(
            "wallet_stopped",
            started=started,
            t0=t0,
            snapshot=(await self.cluster.members[0].insist("/v1/barrier"))["snapshot"],
            paid=[order["id"] for order in known],
            taken=[order["id"] for order in taken],
        )
        await self._recover()
        for action, orders in (("look", taken), ("pay", refused)):
            for order in orders:
                await callers.until_saved(action, order)
        callers.paying = ["desk", "side"]
        await self._recover_from(self.journals.backups[-1])

    async def running_gap(self) -> None:
        """A gap that a running wallet meets stops one account. The other must go on paying."""
        order = await self._cut_off_paying_all(is_lost=False)
        await self._until_one_of_two_has_gap()
        for _ in range(20):
            await self.callers.pay_from("side")
        await self.callers.order_again_from("side", self.callers.paid_by("desk"))
        await self.callers.look_at_all_finished()
        await self._until_standing(desk="history_gap", side="current")
        await self._reconnect(order)

    @contextlib.asynccontextmanager
    async def _idle_and_down(self) -> AsyncIterator[None]:
        self.callers.holds_back = True
        await self.callers.until_idle()
        async with self._down():
            yield
        self.callers.holds_back = False

    async def _retire_side(self, *paid: str) -> None:
        """The wallet is stopped, and its settings lack the account."""
        for command in (["serve"], ["accept-gap", *paid]):
            try:
                status, _, errors = await asyncio.wait_for(self.callers.try_cli(*command), 10)
            except TimeoutError:
                status, errors = 0, "it went on running"
            self.cluster.recorder.write("account_missing", command=command[0], status=status, errors=errors)
        retiring = asyncio.create_task(self.callers.cli("accept-gap", *paid, "--retire-removed"))
        await until("accept-gap had retired the account", lambda: asyncio.sleep(0, retiring.done()))
        retiring.result()
        self.cluster.recorder.write("gap_accepted", retired="side")

    async def _order_retired_ids(self) -> None:
        await self._recover()
        await self.callers.order_again_from("desk", self.callers.paid_by("side"))
        await self.callers.send("look", self.callers.paid_by("side"))
        await self.callers.pay_from("desk")

    async def removed_account(self) -> None:
        """An account is retired from the newest journal, and then from a backup that lacks its last payments."""
        async with self._idle_and_down():
            backup = await self.journals.back_up()
        for _ in range(10):
            await self.callers.pay_from("side")
        self.callers.paying = ["desk"]
        async with self._idle_and_down():
            self.callers.configure(["desk"])
            await self._retire_side("--none-paid")
        await self._order_retired_ids()
        if self.cluster.plan.seed % 2:
            await self._until_pruned()
        async with self._down():
            await self.journals.restore(backup)
            await self.journals.list_paid(1, ["desk", "side"])
            await self._retire_side("--paid", "paid.txt")
        await self._order_retired_ids()

    async def _cut_off_paying_all(self, is_lost: bool) -> Json:
        """Unless it is lost, the transfer reaches a member."""
        self.callers.holds_back = True
        await self.callers.until_idle()
        delays = [member.folder / "sync-delay" for member in self.cluster.members]
        # A round must stay under a second, or the wallet leaves its member for one that it cannot reach.
        for file in delays:
            file.write_text("100")
        await asyncio.sleep(1.5)
        order = await self.callers.order_everything()
        if is_lost:
            await asyncio.sleep(0.1)
            for link in self.cluster.wallet_links:
                link.hold("up")

        async def signed() -> bool:
            return "waits for free entries" not in (await self.callers.look(order))["message"]

        await until("the payment of the whole balance was signed", signed)
        await asyncio.sleep(0.05)
        for link in self.cluster.wallet_links:
            link.cut()
        for file in delays:
            file.write_text("0")
        await asyncio.sleep(2)
        await self._until_pruned()
        if (report := await self.callers.look(order))["final"]:
            raise Stuck(f"the drill cut the wallet off too late: {report}")
        return order

    async def _reconnect(self, order: Json) -> None:
        for link in self.cluster.wallet_links:
            link.heal()

        async def decided() -> bool:
            await self.journals.until_current()
            return (await self.callers.look(order)).get("status") == "saved"

        await until("the payment of the whole balance was saved", decided)
        await self.callers.traders.top_up(self.callers.accounts["desk"], 1_000_000)
        self.callers.holds_back = False
        await self._recover()

    async def whole_balance(self) -> None:
        """A running wallet is cut off from a payment with no change, until its outcome is pruned."""
        await self._reconnect(await self._cut_off_paying_all(is_lost=self.cluster.plan.seed % 2 == 1))

    async def bit_rot(self) -> None:
        """A damaged copy of the journal that the wallet takes becomes the real one, which may forget nothing."""
        for _ in range(15):
            async with self._down():
                for _ in range(3):
                    if await self.callers.try_a_damaged_journal(removal_chance=0):
                        shutil.rmtree(self.service.folder / "journal")
                        shutil.move(self.cluster.wallet_copy.folder / "journal", self.service.folder)
            await self._until_standing(desk="current")
            await self.callers.send_again()
            await asyncio.sleep(0.3)

    def _upgrade(self) -> None:
        """The wallet is stopped."""
        self.service.command[0] = self.cluster.binary
        self.cluster.recorder.write("upgrade", process="wallet", before={}, after={})

    async def old_backups(self) -> None:
        """An old release is killed with payments open, and upgraded. Its backups and an empty journal follow."""
        backups = list[Path | None]()
        for _ in range(2):
            async with self._down():
                backups.append(await self.journals.back_up())
            await asyncio.sleep(self.rng.uniform(1, 2))
        async with self._stalled():
            await asyncio.sleep(self.rng.choice([0, 0.3]))
            await self.service.stop()
        backups.append(await self.journals.back_up())
        if self.cluster.plan.seed % 2:
            await self._until_pruned()
        self._upgrade()
        await self.service.start()
        await self._recover()
        for backup in self.rng.sample([*backups, None], 4):
            await self._recover_from(backup)

    async def old_whole_balance(self) -> None:
        """As `whole_balance`, but an old release signs the payment."""
        order = await self._cut_off_paying_all(is_lost=self.cluster.plan.seed % 2 == 1)
        async with self._down():
            self._upgrade()
        await self._reconnect(order)

    async def old_late_payment(self) -> None:
        """An old release's journal is lost in a stall. Its last payments are saved after the operator's list."""
        async with self._stalled(with_reads=True):
            await asyncio.sleep(1)
            await self.service.stop()
            self._upgrade()
            await self.journals.restore(None)
            await self.journals.list_paid(1, ["desk"])
            accepting = asyncio.create_task(self.callers.try_cli("accept-gap", "--paid", "paid.txt"))
            await asyncio.sleep(3)
        await until("accept-gap had ended", lambda: asyncio.sleep(0, accepting.done()))
        status, _, errors = accepting.result()
        self.cluster.recorder.write("gap_refused" if status else "gap_accepted", errors=errors)
        await self.service.start()
        await self._recover()
