"""Clients that move money: honest ones, impatient ones and careless ones."""

import asyncio
import random
from collections import Counter, deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from ..client.codec import COIN, Json, Key, address_of, asset_of, owner_of
from ..client.transfers import MadeBy, Transfer, entry_id, money, output, sign
from .cluster import Cluster, Node
from .readers import Readers
from .service import until
from .submit import Submitter

COINS = 768
COIN_AMOUNT = 10**9
DUST_PER_TRANSFER = 298
SCATTERED_AT_ONCE = 40
# A stay pays coins out, and their holders learn that only by trying.
TRIES_OF_A_MISSING_COIN = 4
FINAL = ("saved", "rejected")


@dataclass(frozen=True)
class Coin:
    id: str
    amount: int
    address: str


class Traders:
    def __init__(self, cluster: Cluster, readers: Readers, rng: random.Random) -> None:
        self.cluster, self.readers, self.rng, self.recorder = cluster, readers, rng, cluster.recorder
        self.submitter = Submitter(cluster.recorder, rng, asks_advice=not cluster.plan.old_binary)
        self.active = True
        self.coins: deque[Coin] = deque()
        self.spenders: dict[str, list[Key]] = {}
        self.abandoned: list[Transfer] = []
        self.made: list[Transfer] = []
        self.addresses: list[str] = []
        self.paid: set[str] = set()
        # The addresses that can still be paid.
        self.payees: list[str] = []
        for owner in [*(member.keys["funds"] for member in cluster.members), *(self.new_key() for _ in range(4))]:
            self.add_owner(owner)
        self.payees_on_ledger = [self.new_key().address for _ in range(3)]
        self.paid.update(self.payees_on_ledger)

    def add_owner(self, owner: Key) -> None:
        account = self.new_key()
        spenders = {owner.address: [owner], address_of(owner.public, account.public): [owner, account]}
        self.spenders |= spenders
        self.addresses += spenders
        self.payees += spenders
        self.paid.update(spenders)

    def give_up(self, owner: Key) -> None:
        """A stay will leave it out. Transfers and the wallets' orders go on trying to pay it."""
        self.payees[:] = [address for address in self.payees if owner_of(address) != owner.public]

    async def restore(self, addresses: list[str]) -> None:
        """After a stay, which has paid out all but the stayers' money."""
        await asyncio.gather(self.fund(addresses), self._deal_coins())

    def new_key(self) -> Key:
        return Key(self.rng.randbytes(32))

    def _any_node(self) -> Node:
        return self.rng.choice(self.cluster.nodes())

    async def _key_with(self, amounts: Counter[int]) -> tuple[Key, list[str]]:
        """A grant that the ledger's crash left unanswered may have counted, so each try has a new key."""
        while True:
            key, inputs, held = self.new_key(), [], 0
            for asset, amount in amounts.items():
                inputs += await self.cluster.faucet(key.address, [amount], asset)
                path = f"/v1/addresses/{key.address}/entries" + f"?asset={asset}" * (asset != COIN)
                held += len((await self.cluster.ledger.insist(path))["entries"])
            if held == len(inputs):
                return key, inputs

    async def deposit(self, entries: list[Json], deadline_blocks: int) -> Transfer:
        """Each deposit has a key of its own, so that the key's balance at the end shows what became of it."""
        total = Counter({asset_of(entries[0]): sum(int(entry["amount"]) for entry in entries)})
        key, inputs = await self._key_with(total + Counter({COIN: 1}))
        deadline = (await self.cluster.ledger.insist("/v1/info"))["height"] + deadline_blocks
        operation = {"head": self.cluster.life, "entries": entries, "refund": key.address, "deadline": deadline}
        transfer = sign(
            {"version": 1, "inputs": inputs, "outputs": [], "fee": "1", "operation": {"deposit": operation}}, [key]
        )
        self.cluster.deposits[transfer.id] = key
        self.recorder.write("deposit", id=transfer.id, **operation)
        await self.cluster.offer(transfer)
        return transfer

    async def fund(self, addresses: list[str], asset: int = COIN) -> list[Coin]:
        entries = [money(COIN_AMOUNT, asset) | {"address": address} for address in addresses]
        deposit = await self.deposit(entries, 10_000)

        async def credited() -> bool:
            progress = await self.cluster.members[0].get(f"/v1/deposits/{deposit.id}")
            return progress.get("stage") == "credited"

        await until("a first deposit was credited", credited)
        return [Coin(entry_id(MadeBy.DEPOSIT, deposit.id, at), COIN_AMOUNT, a) for at, a in enumerate(addresses)]

    async def _deal_coins(self) -> None:
        for coins in await asyncio.gather(
            *(self.fund(self.rng.choices(self.payees, k=64)) for _ in range(COINS // 64))
        ):
            self.coins.extend(coins)

    async def start(self) -> None:
        await self._deal_coins()
        for left in range(self.cluster.plan.dust_entries // DUST_PER_TRANSFER, 0, -SCATTERED_AT_ONCE):
            await asyncio.gather(*(self._scatter(self.coins.popleft()) for _ in range(min(left, SCATTERED_AT_ONCE))))
            await self.readers.catch_up(self.readers.newest_told)

    async def _scatter(self, coin: Coin) -> None:
        """Many small entries, so that a checkpoint has many pieces."""
        dust = [output(1, self.new_key().address)] * DUST_PER_TRANSFER
        await self.finish(
            [coin], self.build([coin], [*dust, output(coin.amount - len(dust), coin.address)], valid_until=None)
        )

    async def top_up(self, address: str, amount: int) -> None:
        if coin := await self._next_coin():
            change = [output(coin.amount - amount, coin.address)] if coin.amount > amount else []
            await self.finish([coin], self.build([coin], [output(min(amount, coin.amount), address), *change]))

    async def keep_depositing(self) -> None:
        while self.active:
            asset, addresses = self.rng.choice(self.cluster.assets), self.rng.choices(self.addresses, k=2)
            entries = [money(self.rng.randint(100, 999), asset) | {"address": address} for address in addresses]
            await self.deposit(entries, self.rng.choice([2, 3, 6, 15, 60, 1000]))
            for _ in range(5):
                deposit = self.rng.choice(list(self.cluster.deposits)[-30:])
                await self.readers.read(self._any_node(), "deposit_progress", deposit, f"/v1/deposits/{deposit}")
                await asyncio.sleep(0.1)

    def build(self, coins: list[Coin], outputs: list[Json] | None = None, **changes: object) -> Transfer:
        total, height = sum(coin.amount for coin in coins), self.readers.header["ledger_height"]
        if outputs is None:
            part = self.rng.randint(total // 3, total // 2)
            amounts = [part, total - part] if part > 1000 and len(self.coins) < COINS else [total]
            outputs = [output(a, self.rng.choice(self.addresses), self.rng.randbytes(8)) for a in amounts]
        body = {"version": 1, "inputs": [coin.id for coin in coins], "outputs": outputs, "fee": "0"}
        body |= {"valid_from": height, "valid_until": height + self.rng.choice([1, 8, 400, 400, 400, 400])} | changes
        transfer = sign(body, [self.rng.choice(self.spenders[coin.address]) for coin in coins])
        self.recorder.write("built", id=transfer.id, body=body)
        self.paid.update(out["address"] for out in outputs)
        self.made.append(transfer)
        self.readers.recent_ids.append(transfer.id)
        return transfer

    def coins_of(self, transfer: Transfer) -> list[Coin]:
        return [
            Coin(entry_id(MadeBy.TRANSFER, transfer.id, at), int(out["amount"]), out["address"])
            for at, out in enumerate(transfer.body["outputs"])
            if not out["to_main_ledger"] and out["address"] in self.spenders
        ]

    async def resolve(self, transfer: Transfer, answer: Json | None = None) -> str:
        """Sends the same bytes to one member after another, until an answer is final."""
        for attempt in range(60):
            if answer and answer["outcome"] in FINAL:
                return str(answer["outcome"])
            is_missing = answer and answer.get("code") == "input_missing" and attempt >= TRIES_OF_A_MISSING_COIN
            if not self.active or (is_missing and self.cluster.life != self.cluster.head):
                break
            await asyncio.sleep(min(0.05 * attempt, 0.5))
            answer = await self.submitter.send(self._any_node(), transfer)
        return "open"

    async def finish(self, coins: list[Coin], transfer: Transfer, answer: Json | None = None) -> None:
        outcome = await self.resolve(transfer, answer)
        if outcome != "open":
            self.coins.extend(self.coins_of(transfer) if outcome == "saved" else coins)

    async def pay(self, coin: Coin) -> None:
        coins = [coin, self.coins.popleft()] if self.coins and self.rng.random() < 0.4 else [coin]
        transfer = self.build(coins)
        await self.finish(coins, transfer)
        if self.rng.random() < 0.2:
            await self.submitter.send(self._any_node(), transfer)

    async def pay_twice_at_once(self, coin: Coin) -> None:
        transfer = self.build([coin])
        answers = await asyncio.gather(*(self.submitter.send(self._any_node(), transfer) for _ in range(2)))
        await self.finish([coin], transfer, answers[0])

    async def pay_a_stranger(self, coin: Coin) -> None:
        """Makes new owners, so that the exit has several pages to pay."""
        outputs = [output(1, self.new_key().address), output(coin.amount - 1, coin.address)]
        await self.finish([coin], self.build([coin], outputs))

    async def withdraw(self, coin: Coin) -> None:
        amount = self.rng.randint(1, 9)
        outputs = [output(amount, self.rng.choice(self.payees_on_ledger), withdraw=True)]
        await self.finish([coin], self.build([coin], [*outputs, output(coin.amount - amount, coin.address)]))

    async def chain(self, coin: Coin) -> None:
        links: list[Transfer] = []
        spent = [coin]
        for _ in range(self.rng.randint(2, 6)):
            paid = [output(coin.amount, self.rng.choice(self.addresses), self.rng.randbytes(8))]
            links.append(self.build([spent[-1]], paid, valid_until=None))
            spent += self.coins_of(links[-1])
        answers = await self.submitter.pipeline(self._any_node(), links)
        if all([await self.resolve(link, answer) == "saved" for link, answer in zip(links, answers, strict=True)]):
            self.coins.append(spent[-1])

    async def rivals(self, coin: Coin) -> None:
        transfers = [self.build([coin]) for _ in range(self.rng.randint(2, 3))]
        for transfer, outcome in zip(transfers, await asyncio.gather(*map(self.resolve, transfers)), strict=True):
            if outcome == "saved":
                self.coins.extend(self.coins_of(transfer))

    async def forge(self, coin: Coin) -> None:
        """A false or a stranger's witness. Half of the time a true one follows, or races it."""
        transfer = self.build([coin])
        false = [
            {"key": transfer.witnesses[0]["key"], "signature": self.new_key().sign("headwater/transfer", transfer.id)}
        ]
        forged = self.rng.choice([Transfer(transfer.id, transfer.body, false), sign(transfer.body, [self.new_key()])])
        forging = self.submitter.send(self._any_node(), forged, good_witness=False)
        if self.rng.random() < 0.5:
            await asyncio.gather(forging, self.finish([coin], transfer))
        else:
            await forging
            self.coins.append(coin)

    async def blunder(self, coin: Coin) -> None:
        whole = [output(coin.amount, coin.address, self.rng.randbytes(8))]
        mistakes: list[Json] = [
            {"outputs": [output(coin.amount + self.rng.choice([-1, 1]), coin.address)]},
            {"outputs": [*whole, output(0, coin.address)]},
            {"inputs": [coin.id, coin.id], "outputs": whole + whole},
            {"inputs": [self.rng.randbytes(32).hex()]},
            {"fee": "1", "outputs": [output(coin.amount - 1, coin.address)]},
            {"valid_from": 0, "valid_until": 1},
            {"valid_from": 10**9, "valid_until": None},
        ]
        await self.submitter.send(self._any_node(), self.build([coin], **self.rng.choice(mistakes)))
        self.coins.append(coin)

    async def _next_coin(self) -> Coin | None:
        while self.active:
            if self.coins and self.readers.keep_up:
                return self.coins.popleft()
            await asyncio.sleep(0.05)
        return None

    async def trade(self) -> None:
        weights: dict[Callable[[Coin], Awaitable[None]], float] = {
            self.pay: 55,
            self.pay_twice_at_once: 8,
            self.chain: 8,
            self.rivals: 10,
            self.forge: 5,
            self.blunder: 6,
            self.pay_a_stranger: 4,
            self.withdraw: 3,
        }
        while coin := await self._next_coin():
            await self.rng.choices(list(weights), list(weights.values()))[0](coin)
            await asyncio.sleep(self.rng.uniform(0, 0.1))

    async def send_once_and_leave(self) -> None:
        """Never resends, so that only the member's own word decides: `pending` must come true, `refused` must not."""
        async with asyncio.TaskGroup() as sends:
            while self.active:
                done = [transfer for transfer in self.abandoned if transfer.id in self.readers.saved]
                self.abandoned = [
                    transfer for transfer in self.abandoned[-300:] if transfer.id not in self.readers.saved
                ]
                self.coins.extend(coin for transfer in done for coin in self.coins_of(transfer))
                if len(self.coins) > COINS // 4:
                    self.abandoned.append(self.build([self.coins.popleft()], valid_until=None))
                    sends.create_task(self.submitter.send(self._any_node(), self.abandoned[-1]))
                await asyncio.sleep(0.07)
