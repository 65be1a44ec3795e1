"""Sets up `headwater wallet serve`, and plays its callers."""

import asyncio
import itertools
import random
from pathlib import Path

from ..client.codec import Json, address_of
from .cluster import read_key
from .service import Service, until
from .traders import Traders

ACCOUNTS = ("desk", "side")


class WalletCallers:
    def __init__(self, traders: Traders, rng: random.Random) -> None:
        self.traders, self.cluster, self.recorder, self.rng = traders, traders.cluster, traders.recorder, rng
        self.services = self.cluster.wallets
        self.owner_file = self.cluster.members[0].folder / "funds.key"
        self.sole_member = self.cluster.liar
        self.accounts: dict[str, str] = {}
        self.key_files: dict[str, Path] = {}
        self.paid: list[Json] = []
        self.holds_back = False
        self._numbers = itertools.count()
        self._open: set[str] = set()
        self._finished: list[Json] = []

    async def set_up(self) -> None:
        cluster, home = self.cluster, self.services[0].folder
        for name in ACCOUNTS:
            self.key_files[name], key = await self.new_key(name)
            self.accounts[name] = address_of(read_key(self.owner_file).public, key)
        self.recorder.write("wallet_accounts", accounts=list(self.accounts.values()))
        (home / "token").touch(0o600)
        (home / "token").write_text(self.rng.randbytes(24).hex())
        for service in self.services:
            service.token = (home / "token").read_text()
            service.command = [cluster.binary, "wallet", "serve"]
            self.configure(service)
            await self.make_journal(service)
            await service.start()

    async def new_key(self, account: str) -> tuple[Path, str]:
        """Its file and its public key."""
        file = self.services[0].folder / f"{account}-{next(self._numbers)}.key"
        return file, (await self.cluster.keygen(file)).public

    def configure(self, service: Service) -> None:
        cluster, home = self.cluster, self.services[0].folder
        lines = ['journal = "journal"', 'manifest = "../manifest.json"', "[api]", f'listen = "{service.port.address}"']
        lines += [f'tokens = [{{ file = "{home}/token", scope = "pay" }}]']
        for name in ACCOUNTS:
            lines += [f"[accounts.{name}]", f'key = "{self.key_files[name]}"']
            lines += [f'address = "{self.accounts[name]}"'] if service.command[0] == cluster.new_binary else []
            lines += [f'owner = "{read_key(self.owner_file).public}"']
        nodes = [self.sole_member] if self.sole_member else self.rng.sample(cluster.machines, len(cluster.machines))
        for node in sorted(nodes, key=lambda node: node is not cluster.liar):
            lines += [
                "[[members]]",
                f'url = "{node.wallets_url or node.url}"',
                f'token_file = "{node.token_file.parent}/pay.token"',
            ]
        if cluster.plan.wallets == "partners":
            partner = next(other for other in self.services if other is not service)
            lines += ["[partner]", f'url = "{partner.url}"', f'token_file = "{home}/token"']
        (service.folder / "wallet.toml").write_text("\n".join(lines) + "\n")
        if service.command[0] == cluster.new_binary or not cluster.began_before_0_6:
            cluster.give_ledger_to(service)

    async def list_present_members(self) -> None:
        """The one that is left in the end may be a joiner, and is no liar."""
        self.sole_member = None
        for service in self.services if self.cluster.plan.amends or self.cluster.liar else ():
            self.configure(service)
            await service.stop()
            await service.start()

    async def make_journal(self, service: Service) -> None:
        _, usage, _ = await self.cluster.try_cli(service.folder, "wallet", "init", "--help", binary=service.command[0])
        first = ["--first"] if "--first" in usage else []
        await self.cluster.cli(service.folder, "wallet", "init", *first, binary=service.command[0])

    async def _call(self, action: str, order: Json, wait_ms: int = 1500, service: Service | None = None) -> Json:
        service = service or self.rng.choice(self.services)
        payment, t0 = order["id"], self.recorder.now()
        if action in ("look", "last_look"):
            reply = await service.get(f"/v1/payments/{payment}?wait_ms={wait_ms}", 70)
        elif action == "cancel":
            reply = await service.post(f"/v1/payments/{payment}/cancel?wait_ms={wait_ms}", None)
        else:
            body = {field: order[field] for field in ("id", "to", "amount", "account")} | {"reference": payment}
            path = "withdrawals" if order["withdrawal"] else "payments"
            reply = await service.post(f"/v1/{path}?wait_ms={wait_ms}", body)
        told = await self._told(service, t0, reply)
        self.recorder.write("wallet", id=payment, action=action, **told)
        if reply.get("final"):
            self._open.discard(payment)
        if action == "pay" and reply.get("status") == "saved":
            self.paid.append(order)
        return reply

    async def _told(self, service: Service, t0: float, reply: Json) -> Json:
        told: Json = {"t0": t0, "t": self.recorder.now(), "wallet": service.folder.name, "reply": reply}
        if reply.get("payout", {}).get("final"):
            told["final_height"] = (await self.cluster.ledger.insist("/v1/info"))["final_height"]
        return told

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
        order = {"id": f"order-{next(self._numbers)}", "to": payee, "amount": str(amount), "withdrawal": withdrawal}
        order["account"] = account or self.rng.choice(ACCOUNTS)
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
                    altered = {"amount": str(int(order["amount"]) + 1), "account": self.rng.choice(ACCOUNTS)}
                    await self._call("alter", order | altered)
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

    async def pay_everything(self, account: str) -> None:
        """Leaves no change, unless another caller gets in between."""
        service = self.rng.choice(self.services)
        accounts = (await service.get("/v1/status", 1)).get("accounts")
        if accounts and (available := int(accounts[account]["available"] or 0)):
            order = self._order(available, account)
            if (await self._call("pay", order, service=service)).get("final"):
                self._finished.append(order)

    async def send_again(self) -> None:
        """As callers would whose own records were restored too."""
        orders = self._finished[-50:] + self.rng.sample(self._finished, min(50, len(self._finished)))
        await asyncio.gather(*(self._call("pay", order) for order in orders))

    async def until_one_pays(self) -> None:
        async def paying() -> bool:
            return any([(await service.get("/readyz")).get("status") == 200 for service in self.services])

        await until("a wallet was paying", paying)

    async def take_last_look(self) -> None:
        """At each wallet, as an order may be known to only one."""
        deadline = self.recorder.now() + 60
        for service in self.services:
            is_paying = (await service.insist("/v1/status"))["role"] not in ("standby", "replaced")
            for payment in sorted(self._open) if is_paying else []:
                wait_ms = max(0, int(1000 * (deadline - self.recorder.now())))
                await self._call("last_look", {"id": payment}, wait_ms, service)

    async def look_at_all_finished(self) -> None:
        for order in {order["id"]: order for order in self._finished}.values():
            await self._call("look", order, 0)
