"""Two firms with a wallet each. They swap, reserve and pay in every asset, also from sub-accounts."""

import asyncio
import random

from ..client.codec import Json, sub_account
from ..client.transfers import money
from .readers import WIDE
from .service import Service
from .traders import COIN_AMOUNT, Traders
from .wallet import ACCOUNTS, WalletCallers

SUBS = [7, 4_000_000_000]
PATHS = {
    **{kind: f"{kind}s" for kind in ("payment", "withdrawal", "offer", "reservation")},
    **{kind: f"offers/{kind}" for kind in ("accept", "decline", "retract")},
    **{kind: f"reservations/{kind}" for kind in ("capture", "release")},
}


class Firm(WalletCallers):
    def __init__(self, name: str, traders: Traders, rng: random.Random) -> None:
        super().__init__(traders, rng)
        cluster, self.name = self.cluster, name
        self.services = [
            Service(cluster.folder / f"wallet-{name}-{n}", cluster.http, self.recorder)
            for n in range(len(cluster.wallets))
        ]
        cluster.helpers += self.services
        self.owner_file = self.services[0].folder / "owner.key"
        self.places: list[Json] = []
        # Its feed and its `offer_gone` are checked, and those need an honest member.
        self.sole_member = None

    async def set_up(self) -> None:
        self.traders.paid.add((await self.cluster.keygen(self.owner_file)).address)
        await super().set_up()
        self.places = [{"account": name, "from": address} for name, address in self.accounts.items()]
        book = self.accounts[ACCOUNTS[0]]
        self.places += [{"account": ACCOUNTS[0], "sub": sub, "from": sub_account(book, sub)} for sub in SUBS]
        self.recorder.write("firm", name=self.name, book=book, addresses=[place["from"] for place in self.places])

    def order(self, kind: str, fields: Json) -> Json:
        """Both firms use the same ids."""
        order = {"id": f"trade-{next(self._numbers)}", "kind": kind, **fields}
        self.recorder.write("trade_order", firm=self.name, order=order)
        self._open.add(order["id"])
        return order

    async def _call(self, action: str, order: Json, wait_ms: int = 1500, service: Service | None = None) -> Json:
        service, t0, wait = service or self.rng.choice(self.services), self.recorder.now(), f"?wait_ms={wait_ms}"
        if action in ("look", "last_look"):
            reply = await service.get(f"/v1/payments/{order['id']}{wait}", 70)
        elif action == "cancel":
            reply = await service.post(f"/v1/payments/{order['id']}/cancel{wait}", None)
        else:
            if "sub" in order:
                # A lost journal forgets which are open.
                await service.post("/v1/sub-accounts", {"account": order["account"], "subs": [order["sub"]]})
            body = {field: order[field] for field in order.keys() - {"from"}}
            if self.rng.random() < 0.3:
                reply = await service.post(f"/v1/batches{wait}", {"payments": [body]})
                reply = reply.get("payments", [reply])[0]
            else:
                reply = await service.post(f"/v1/{PATHS[order['kind']]}{wait}", body)
        told = await self._told(service, t0, reply)
        self.recorder.write("trade", firm=self.name, id=order["id"], action=action, **told)
        if reply.get("final"):
            self._open.discard(order["id"])
        return reply

    async def place(self, kind: str, fields: Json, delay_s: float = 0) -> Json:
        """The final report, or a refusal. Some orders are raced by their cancellation."""
        await asyncio.sleep(delay_s)
        order = self.order(kind, fields)
        if self.rng.random() < 0.1:
            await asyncio.gather(self._call("pay", order, 0), self._call("cancel", order, 0))
        while self.traders.active:
            reply = await self._call("pay", order)
            if reply.get("final"):
                self._finished.append(order)
            if reply.get("final") or reply.get("http_status") in (400, 409):
                return reply
            await asyncio.sleep(0.1)
        return {}

    async def repeat(self) -> None:
        """As it was, and then with one detail changed."""
        if not self._finished:
            return
        await self._call("pay", order := self.rng.choice(self._finished))
        if "offer" in order:
            changes: list[Json] = [{"offer": falsified(order["offer"], self.rng)}]
        else:
            changes = [{"asset": asset} for asset in self.cluster.assets if asset != order["asset"]]
            changes += [{"until": order["until"] + 1}] if "until" in order else []
            changes += [{"price": order["price"] | {"amount": "7777"}}] if "price" in order else []
        await self._call("alter", order | self.rng.choice(changes))

    async def follow_incoming(self, name: str) -> None:
        cursor = "0"
        while True:
            t0, limit = self.recorder.now(), self.rng.choice([3, 1000, 1000])
            path = f"/v1/incoming?account={name}&sub=all&from={cursor}&limit={limit}{WIDE}"
            page = await self.rng.choice(self.services).get(path)
            self.recorder.write("incoming", t0=t0, subject=self.accounts[name], reply=page)
            cursor = page.get("next", cursor)
            await asyncio.sleep(0.3)


def falsified(offer: Json, rng: random.Random) -> Json:
    changes: list[Json] = [{"amount": str(int(offer["amount"]) + 1)}, {"until": str(int(offer["until"] or 10**6) + 1)}]
    if price := offer["price"]:
        changes.append({"price": price | {"amount": str(int(price["amount"]) + 1)}})
    return offer | rng.choice(changes)


class Market:
    def __init__(self, traders: Traders, rng: random.Random) -> None:
        self.traders, self.cluster, self.rng = traders, traders.cluster, rng
        self.firms = [Firm(name, traders, rng) for name in ("acme", "bolt") if self.cluster.plan.market]
        self._funded: list[int] = []

    @property
    def accounts(self) -> list[str]:
        return [address for firm in self.firms for address in firm.accounts.values()]

    @property
    def addresses(self) -> list[str]:
        return [place["from"] for firm in self.firms for place in firm.places]

    async def fund(self) -> None:
        self._funded = self.cluster.assets if self.firms else []
        await asyncio.gather(*(self.traders.fund(self.addresses, asset) for asset in self._funded))

    def _sum(self) -> Json:
        amount = 10**15 if self.rng.random() < 0.02 else self.rng.randint(2, 1000)
        return {"amount": str(amount), "asset": self.rng.choice(self.cluster.assets)}

    async def _bargain(self, maker: Firm, taker: Firm, fields: Json) -> None:
        """Up to three orders race to end the offer. With none, it lapses or is still open at the end."""
        rng, is_swap = self.rng, self.rng.random() < 0.6
        if is_swap:
            fields["price"] = self._sum()
        if not is_swap or rng.random() < 0.5:
            fields["until"] = self.traders.readers.header["ledger_height"] + rng.choice([1, 3, 12, 40, 100_000])
        report = await maker.place("offer" if is_swap else "reservation", fields)
        if report.get("status") != "saved":
            return
        offer, take = report["offer"], "accept" if is_swap else "capture"
        part = {} if is_swap else {"amount": str(rng.randint(1, int(offer["amount"])))}
        decisions = [
            (taker, take, {"offer": offer}),
            (taker, take, {"offer": offer} | part),
            (taker, take, {"offer": falsified(offer, rng)}),
            (taker, "decline" if is_swap else "release", {"offer": offer}),
            (maker, "retract", {"offer": offer}),
        ]
        chosen = rng.sample(decisions, rng.choice([0, 1, 1, 1, 1, 2, 2, 3]))
        await asyncio.gather(*(firm.place(kind, order, rng.choice([0, 0, 0.01, 0.5])) for firm, kind, order in chosen))

    async def _withdraw_in_bulk(self, firm: Firm, fields: Json) -> None:
        """Some expire as they wait for their list."""
        orders, height = [], self.traders.readers.header["ledger_height"]
        for payee in self.rng.choices(self.traders.payees_on_ledger, k=self.rng.choice([2, 10, 40])):
            until = height + self.rng.choice([0, 1, 2, *[100_000] * 7])
            orders.append(fields | {"bulk": True, "to": payee, "amount": self._sum()["amount"], "valid_until": until})
        await asyncio.gather(*(firm.place("withdrawal", order) for order in orders))

    async def trade(self) -> None:
        while self.traders.active:
            await asyncio.sleep(self.rng.uniform(0, 0.1))
            for asset in set(self.cluster.assets) - set(self._funded):
                self._funded.append(asset)
                await self.traders.deposit([money(COIN_AMOUNT, asset) | {"address": a} for a in self.addresses], 1000)
            maker, taker = self.rng.choices(self.firms, k=2)
            source = self.rng.choice(maker.places)
            to = self.rng.choice([place["from"] for place in taker.places if place is not source])
            fields = source | self._sum() | {"to": to}
            match self.rng.choices(["bargain", "payment", "withdrawal", "bulk", "repeat"], [68, 15, 2, 2, 13])[0]:
                case "bargain":
                    await self._bargain(maker, taker, fields)
                case "payment":
                    await maker.place("payment", fields | {"to": self.rng.choice([to, *self.traders.addresses[:2]])})
                case "withdrawal":
                    await maker.place("withdrawal", fields | {"to": self.rng.choice(self.traders.payees_on_ledger)})
                case "bulk":
                    await self._withdraw_in_bulk(maker, fields)
                case _:
                    await maker.repeat()
