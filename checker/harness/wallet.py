"""Runs `headwater wallet serve`, its callers, and its own faults."""

import asyncio
import itertools
import random
import shutil
from collections.abc import Awaitable, Callable

from ..client.codec import Json, address_of
from .faults import flip_a_bit
from .service import passes, until
from .traders import Traders

TWO_ACCOUNT_DRILLS = ("one_of_two", "other_account", "running_gap", "removed_account")


class WalletCallers:
    def __init__(self, traders: Traders, rng: random.Random) -> None:
        self.traders, self.cluster, self.recorder, self.rng = traders, traders.cluster, traders.recorder, rng
        self.service = self.cluster.wallet
        self.paying = ["desk", "side"] if self.cluster.plan.drill in TWO_ACCOUNT_DRILLS else ["desk"]
        self.accounts: dict[str, str] = {}
        self._numbers = itertools.count()
        self._open: set[str] = set()
        self._finished: list[Json] = []
        self._saved: set[str] = set()
        self.holds_back = False
        self.may_forget = self.cluster.plan.loses_journals

    async def set_up(self, binary: str) -> None:
        cluster, service = self.cluster, self.service
        owner = cluster.members[0].keys["funds"].public
        for name in self.paying:
            self.accounts[name] = address_of(owner, (await cluster.keygen(service.folder / f"{name}.key")).public)
        service.token = cluster.wallet_copy.token = self.rng.randbytes(24).hex()
        (service.folder / "token").touch(0o600)
        (service.folder / "token").write_text(service.token)
        self.configure(self.paying)
        service.command = [binary, "wallet", "serve"]
        await self.cli("init")
        await service.start()

    def configure(self, accounts: list[str]) -> None:
        cluster, owner = self.cluster, self.cluster.members[0].keys["funds"].public
        members = [f"http://127.0.0.1:{link.port}" for link in cluster.wallet_links] or [m.url for m in cluster.members]
        # The copy's only member is a port of ours where nothing listens, so it can pay nobody.
        for wallet, urls in ((self.service, members), (cluster.wallet_copy, [cluster.exit.url])):
            lines = [
                'journal = "journal"',
                'manifest = "../manifest.json"',
                "[api]",
                f'listen = "{wallet.port.address}"',
            ]
            lines += ['tokens = [{ file = "../wallet/token", scope = "pay" }]']
            for name in accounts:
                lines += [f"[accounts.{name}]", f'key = "../wallet/{name}.key"', f'owner = "{owner}"']
            for url, member in zip(urls, cluster.members, strict=False):
                lines += ["[[members]]", f'url = "{url}"', f'token_file = "{member.folder}/pay.token"']
            (wallet.folder / "wallet.toml").write_text("\n".join(lines) + "\n")

    async def cli(self, *arguments: str) -> Json:
        """With the wallet's own release."""
        return await self.cluster.cli(self.service.folder, "wallet", *arguments, binary=self.service.command[0])

    async def try_cli(self, *arguments: str) -> tuple[int, str, str]:
        return await self.cluster.try_cli(self.service.folder, "wallet", *arguments, binary=self.service.command[0])

    async def _call(self, action: str, order: Json, wait_ms: int = 1500) -> Json:
        payment, t0 = order["id"], self.recorder.now()
        if action in ("look", "last_look"):
            reply = await self.service.get(f"/v1/payments/{payment}?wait_ms={wait_ms}", 70)
        elif action == "cancel":
            reply = await self.service.post(f"/v1/payments/{payment}/cancel?wait_ms={wait_ms}", None)
        else:
            body = {"id": payment, "to": order["to"], "amount": order["amount"], "reference": payment}
            if len(self.accounts) > 1:
                body["account"] = order["account"]
            path = "withdrawals" if order["withdrawal"] else "payments"
            reply = await self.service.post(f"/v1/{path}?wait_ms={wait_ms}", body)
        self.recorder.write("wallet", t0=t0, id=payment, action=action, reply=reply)
        if reply.get("final"):
            self._open.discard(payment)
        if reply.get("status") == "saved":
            self._saved.add(payment)
        return reply

    async def _until_final(self, action: str, order: Json, delay_s: float = 0) -> None:
        await asyncio.sleep(delay_s)
        while self.traders.active:
            if (await self._call(action, order)).get("final"):
                self._finished.append(order)
                return
            await asyncio.sleep(0.1)

    def _order(self, amount: int | None = None, account: str | None = None) -> Json:
        withdrawal = self.rng.random() < 0.03
        payee = self.rng.choice(self.traders.payees_on_ledger if withdrawal else self.traders.addresses)
        amount = amount or (10**15 if self.rng.random() < 0.01 else self.rng.randint(1, 1000))
        number = next(self._numbers)
        order = {"id": f"order-{number}", "to": payee, "amount": str(amount), "withdrawal": withdrawal}
        order["account"] = account or self.paying[number % len(self.paying)]
        self.recorder.write("wallet_order", **order)
        self._open.add(str(order["id"]))
        return order

    async def call(self) -> None:
        while self.traders.active:
            await asyncio.sleep(self.rng.uniform(0, 0.2))
            if self.holds_back:
                continue
            match self.rng.choice(["pay", "pay", "twice", "race", "race", "leave", "again"]):
                case "again" if self._finished:
                    order = self.rng.choice(self._finished)
                    await self._call(self.rng.choice(["pay", "cancel", "look"]), order)
                    # A lost journal may forget an unpaid id, which would then be free for other details.
                    if order["id"] in self._saved or not self.may_forget:
                        await self._call("alter", order | {"amount": str(int(order["amount"]) + 1)})
                case "twice":
                    order = self._order()
                    await asyncio.gather(self._until_final("pay", order), self._until_final("pay", order))
                case "race":
                    order, delay_s = self._order(), self.rng.choice([0, 0.003, 0.01, 0.5])
                    paying = self._until_final("pay", order, self.rng.choice([0, 0, 0.002]))
                    await asyncio.gather(paying, self._until_final("cancel", order, delay_s))
                case "leave":
                    await self._call("pay", self._order(), wait_ms=0)
                case _:
                    await self._until_final("pay", self._order())

    async def pay_everything(self) -> None:
        """Leaves no change, unless another caller gets in between."""
        if accounts := (await self.service.get("/v1/status")).get("accounts"):
            order = self._order(int(accounts["desk"]["available"]))
            if (await self._call("pay", order)).get("final"):
                self._finished.append(order)

    async def order_everything(self) -> Json:
        """Waits for no outcome."""
        order = self._order(int((await self.service.insist("/v1/status"))["accounts"]["desk"]["available"]), "desk")
        await self._call("pay", order, 0)
        self._finished.append(order)
        return order

    async def place(self, account: str, count: int) -> list[Json]:
        """Sends new orders once, and waits for no outcome."""
        orders = [self._order(self.rng.randint(1, 1000), account) for _ in range(count)]
        await self.send("pay", orders)
        return orders

    async def send(self, action: str, orders: list[Json], wait_ms: int = 0) -> None:
        await asyncio.gather(*(self._call(action, order, wait_ms) for order in orders))

    async def until_saved(self, action: str, order: Json) -> None:
        async def saved() -> bool:
            return (await self._call(action, order)).get("status") == "saved"

        await until(f"the account {order['account']} had paid {order['id']}", saved)
        self._finished.append(order)

    async def pay_from(self, account: str) -> None:
        await self.until_saved("pay", self._order(self.rng.randint(1, 1000), account))

    def paid_by(self, account: str) -> list[Json]:
        """Oldest first."""
        return [order for order in self._finished if order["id"] in self._saved and order["account"] == account]

    async def order_again_from(self, account: str, paid: list[Json]) -> None:
        """The last three, and some others. A new amount shows whose details a reply has."""
        orders = paid[-3:] + self.rng.sample(paid, min(20, len(paid)))
        await self.send("alter", [it | {"account": account, "amount": str(int(it["amount"]) + 1)} for it in orders])

    async def look(self, order: Json) -> Json:
        return await self._call("look", order, 0)

    async def until_idle(self) -> None:
        await asyncio.sleep(1)
        for payment in sorted(self._open):
            await self._call("look", {"id": payment}, 10_000)

    async def send_again(self) -> None:
        """As callers would whose own records were restored too."""
        orders = self._finished[-100:] + self.rng.sample(self._finished, min(100, len(self._finished)))
        await asyncio.gather(*(self._call("pay", order) for order in orders))

    async def look_at_all_finished(self) -> None:
        for order in {order["id"]: order for order in self._finished}.values():
            await self._call("look", order, 0)

    async def crash(self, calm: asyncio.Event, meanwhile: Callable[[], Awaitable[None]]) -> None:
        """Some outages outlast the members' history."""
        while not await passes(calm, self.rng.uniform(2, 10)):
            async with self.service.turn:
                if self.rng.random() < 0.2:
                    self.service.fill_disk()
                    await asyncio.sleep(0.5)
                await self.service.stop()
                await self.try_a_damaged_journal()
                await meanwhile()
                await passes(calm, self.rng.choices([0, 1, 45], [12, 7, 1])[0])
                await self.service.start()

    async def try_a_damaged_journal(self, removal_chance: float = 0.5) -> bool:
        """Whether a wallet runs on a damaged copy of the journal. It may refuse to, but may not forget an id."""
        copy = self.cluster.wallet_copy
        copy.command = self.service.command
        journal = copy.folder / "journal"
        shutil.rmtree(journal, ignore_errors=True)
        await asyncio.to_thread(shutil.copytree, self.service.folder / "journal", journal)
        file = self.rng.choice(sorted(path for path in journal.rglob("*") if path.is_file()))
        if removed := self.rng.random() < removal_chance:
            file.unlink()
        else:
            flip_a_bit(file, self.rng)

        async def runs_or_refused() -> bool:
            return not copy.running or "error" not in await copy.get("/v1/status")

        # A service manager would try again, and the first try may have changed the journal.
        for _ in range(2):
            await copy.start()
            await until("the wallet on a damaged journal ran or refused to", runs_or_refused)
        for order in self.rng.sample(self._finished, min(10, len(self._finished))):
            t0, action = (
                self.recorder.now(),
                f"look with {file.relative_to(journal)} {'removed' if removed else 'damaged'}",
            )
            reply = await copy.get(f"/v1/payments/{order['id']}")
            self.recorder.write("wallet", t0=t0, id=order["id"], action=action, reply=reply)
        runs = copy.running
        self.recorder.write("journal_damaged", file=str(file.relative_to(journal)), runs=runs)
        await copy.stop()
        return runs

    async def take_last_look(self) -> None:
        await self.service.insist("/v1/status")
        deadline = self.recorder.now() + 60
        for payment in sorted(self._open):
            await self._call("last_look", {"id": payment}, max(0, int(1000 * (deadline - self.recorder.now()))))
