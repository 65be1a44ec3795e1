"""A wallet pays each id once and credits only true income, whatever a member or a thief does."""

import asyncio
import json
import shutil
from collections import Counter

from ..client.codec import ZERO_HASH, Json, Key, address_bytes, address_of, optional, raw, sub_account
from ..client.transfers import output, sign, tip_id
from ..harness.false_api import FalseApi, Reply
from ..harness.service import passes, until
from .stage import Stage, body, new_key, promise


class Firm:
    """Has one wallet with one account."""

    owner: Key
    key: Key
    address: str

    def __init__(self, stage: Stage) -> None:
        self.stage, self.cluster, self.wallet = stage, stage.cluster, stage.cluster.wallets[0]
        self.wallet.command, self.wallet.token = [self.cluster.binary, "wallet", "serve"], stage.rng.randbytes(24).hex()
        (self.wallet.folder / "token").touch(0o600)
        (self.wallet.folder / "token").write_text(self.wallet.token)

    async def make_account(self, name: str) -> None:
        self.owner = await self.cluster.keygen(self.wallet.folder / f"{name}-owner.key")
        self.key = await self.cluster.keygen(self.wallet.folder / f"{name}.key")
        self.address = address_of(self.owner.public, self.key.public)

    async def start_anew(self, key: str, former: str | None = None) -> None:
        """With an empty journal."""
        await self.wallet.stop()
        lines = ['journal = "journal"', 'manifest = "../manifest.json"', f'ledger = "{self.cluster.ledger.url}"']
        lines += ["[api]", f'listen = "{self.wallet.port.address}"', 'tokens = [{ file = "token", scope = "pay" }]']
        lines += ["[accounts.desk]", f'key = "{key}.key"', f'address = "{self.address}"']
        lines += [f'former = ["{former}"]'] if former else []
        for node in self.cluster.members:
            lines += ["[[members]]", f'url = "{node.wallets_url or node.url}"', f'token_file = "{node.token_file}"']
        (self.wallet.folder / "wallet.toml").write_text("\n".join(lines) + "\n")
        shutil.rmtree(self.wallet.folder / "journal", ignore_errors=True)
        await self.cluster.cli(self.wallet.folder, "wallet", "init", "--first")
        await self.wallet.start()

    async def order(self, name: str, to: str, amount: int, **more: object) -> Json:
        """Its final report."""
        reports, order = list[Json](), {"id": name, "to": to, "amount": str(amount), "reference": name, **more}

        async def has_ended() -> bool:
            reports.append(await self.wallet.post("/v1/payments?wait_ms=2000", order))
            return bool(reports[-1].get("final"))

        await until(f"the order {name} had ended", has_ended)
        return reports[-1]

    async def rekey(self, account: str, name: str, *change: str) -> None:
        node, owner = self.cluster.members[-1], self.wallet.folder / f"{name}-owner.key"
        options = ["--key", owner, "--url", node.url, "--token-file", node.token_file]
        options += ["--manifest", self.cluster.manifest_file, "--ledger", self.cluster.ledger.url]
        await self.cluster.insist_on_cli("the key was changed", "rekey", account, *change, *options)

    async def income(self, last: int) -> list[int]:
        """The amounts that the feed calls new money, once it has come to the payment of `last`."""
        payments, cursor = list[Json](), "0"

        async def has_all() -> bool:
            nonlocal cursor
            page = await self.wallet.insist(f"/v1/incoming?from={cursor}")
            payments.extend(page["payments"])
            cursor = page["next"]
            return any(int(each["amount"]) == last for each in payments)

        await until("the feed had the last payment", has_all)
        return [int(each["amount"]) for each in payments if each["kind"] in ("received", "deposit")]


async def a_member_lists_others_money_as_a_customers(stage: Stage) -> None:
    """One key signs for all sub-accounts, so the head would take such a payment."""
    liar, _ = await stage.open()
    await (firm := Firm(stage)).make_account("desk")
    poor, rich, payee = sub_account(firm.address, 7), sub_account(firm.address, 8), new_key().address
    [coin] = await stage.fund(((payer := new_key()).address, 1_000_005))
    await stage.pay(payer, coin, (poor, 5), (rich, 1_000_000))
    own, loot = [(await liar.insist(f"/v1/addresses/{each}/entries"))["entries"] for each in (poor, rich)]
    lies = 0

    class Generous(FalseApi):
        def _twist(self, path: str, true: Reply) -> Reply:
            nonlocal lies
            if not path.endswith("/entries") or true[0] != 200:
                return true
            page = json.loads(true[2])
            for listed in page.get("lists") or [page.get("entries")]:
                if listed == own:
                    listed += loot
                    lies += 1
            return 200, true[1], json.dumps(page).encode()

    async def has_lied() -> bool:
        return lies > 0

    stage.ends.callback(asyncio.create_task(Generous(liar, stage.rng).serve()).cancel)
    await firm.start_anew("desk")
    await firm.wallet.insist("/v1/sub-accounts", {"subs": [7, 8]})
    await firm.order("much", payee, 900_000, sub=7)
    await until("the member had lied", has_lied)
    promise(await stage.balance(rich) == 1_000_000, "a customer who has 5 is paid another's money")


async def an_account_key_is_stolen(stage: Stage) -> None:
    """The thief calls its own address a former one of the account, and waits for money on the main ledger."""
    node, _ = await stage.open()
    await (firm := Firm(stage)).make_account("desk")
    cluster, thief, partner = stage.cluster, new_key(), new_key()
    _, coin = await stage.fund((firm.address, 10), (partner.address, 9000))
    await firm.start_anew("desk")
    await firm.order("before", partner.address, 1)
    [coin] = await stage.pay(partner, coin, (thief.address, 9000))
    for heir in (None, address_bytes(firm.address)):
        note = b"\2" + raw(cluster.head) + address_bytes(thief.address) + optional(heir) + b"\0\1\1"
        record = (await node.insist(f"/v1/addresses/{firm.address}/account"))["account"]["record"]
        link = {"link": {"book": firm.address, "from": firm.address, "note": note.hex()}}
        tip = tip_id(cluster.head, firm.address, record["last"] if record else ZERO_HASH)
        await stage.save(sign(body([tip], []) | {"operation": link}, [firm.key]))

    new = await cluster.keygen(firm.wallet.folder / "new.key")
    await firm.rekey(firm.address, "desk", "--new-key", new.public)
    await firm.start_anew("new")
    late, _ = await stage.pay(thief, coin, (firm.address, 300), (thief.address, 8700))
    promise((income := await firm.income(300)) == [10, 300], f"the feed credits {income}")
    answer = await stage.send(sign(body([late], [output(300, thief.address)]), [firm.key]))
    promise(answer.get("outcome") != "saved", "the stolen key spends in the head")
    inputs = await cluster.faucet(firm.address, [501])
    await cluster.offer(sign(body(inputs, [output(500, thief.address)], 1), [firm.key]))
    await stage.mine()
    promise(await stage.on_ledger(firm.address) == 501, "the stolen key spends on the main ledger")


async def an_account_gets_a_new_address_under_faults(stage: Stage) -> None:
    """Its wallet is stopped with orders open, and loses its journal. Callers send every order again."""
    first, second = await stage.open()
    await (firm := Firm(stage)).make_account("old")
    old, payer, payee = firm.address, new_key(), new_key().address
    _, coin = await stage.fund((old, 10_000), (payer.address, 20_070))
    await firm.start_anew("old")
    orders = [(f"order-{number}", payee, number) for number in range(1, 41)]
    told = await asyncio.gather(*(firm.order(*order) for order in orders[:10]))
    cut_short = [asyncio.create_task(firm.order(*order)) for order in orders[10:30]]
    await asyncio.wait(cut_short, return_when=asyncio.FIRST_COMPLETED)
    await asyncio.gather(firm.wallet.stop(), first.stop())
    for task in cut_short:
        task.cancel()
    await first.start()
    _, coin = await stage.pay(payer, coin, (old, 70), (payer.address, 20_000))

    await firm.make_account("new")
    await firm.rekey(old, "old", "--no-key", "--book", firm.address)
    await stage.pay(payer, coin, (firm.address, 20_000))
    await firm.start_anew("new", former=old)
    calm = asyncio.Event()

    async def strike() -> None:
        for service in (firm.wallet, second, firm.wallet, first, firm.wallet):
            await passes(calm, stage.rng.uniform(0.05, 0.5))
            await service.stop()
            await service.start()

    striking = asyncio.create_task(strike())
    again = await asyncio.gather(*(firm.order(*order) for order in orders))
    calm.set()
    await striking
    await firm.start_anew("new", former=old)
    last = await asyncio.gather(*(firm.order(*order) for order in orders))
    for reports in (told, again):
        ends = [(one.get("transfer"), other.get("transfer")) for one, other in zip(reports, last, strict=False)]
        promise(all(one and one == other for one, other in ends), f"endings have changed: {ends}")
    await first.insist("/v1/barrier")
    paid = (await first.insist(f"/v1/addresses/{payee}/payments?limit=1000"))["payments"]
    counts = Counter(int(each["amount"]) for each in paid)
    promise(counts == Counter(range(1, 41)), f"the orders were paid so often: {counts}")
    promise((income := await firm.income(20_000)) == [10_000, 70, 20_000], f"the feed credits {income}")
