"""Thousands of plain transfers a second. They come from other processes, and are recorded like any other."""

import asyncio
import multiprocessing
import random
from collections import deque
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import aiohttp

from ..client.codec import Key, address_of
from ..client.transfers import MadeBy, Transfer, entry_id, output, sign
from ..record import Recorder
from .cluster import Cluster
from .service import Api
from .submit import Submitter
from .traders import FINAL, Coin, Traders

WORKER_PER_S = 2500
OWNERS = 600
# Each coin has one transfer open at a time, so they bound the backlog in a stall.
FIRST_COINS, PIECES = 32, 125
TICK_S = 0.01
# An answer is owed on a live connection. Resends of the whole backlog would take all of the workers' time.
PATIENCE_S = 30
TAGS_PER_WORKER = 10**9


@dataclass(frozen=True)
class Share:
    """What one worker is given."""

    number: int
    seed: int
    per_s: float
    folder: Path
    started: float
    members: list[tuple[int, str, str]]
    secrets: dict[str, bytes]
    coins: list[Coin]
    asks_advice: bool


class Worker:
    def __init__(self, share: Share, http: aiohttp.ClientSession, recorder: Recorder) -> None:
        self.recorder, self.rng = recorder, random.Random(f"{share.seed}/crowd/{share.number}")
        self.per_s, self.coins = share.per_s, deque(share.coins)
        self.members = [Api(url, http, token, index) for index, url, token in share.members]
        self.keys = {address: Key(secret) for address, secret in share.secrets.items()}
        self.addresses = list(self.keys)
        self.submitter = Submitter(recorder, self.rng, share.asks_advice, (share.number + 1) * TAGS_PER_WORKER)
        self.active = False
        self._deliveries: set[asyncio.Task[None]] = set()

    def _move(self, coin: Coin) -> Transfer:
        paid = [output(coin.amount, self.rng.choice(self.addresses))]
        transfer = sign({"version": 1, "inputs": [coin.id], "outputs": paid, "fee": "0"}, [self.keys[coin.address]])
        self.recorder.write("built", id=transfer.id, body=transfer.body)
        return transfer

    async def _deliver(self, transfers: list[Transfer]) -> None:
        while transfers:
            # Uneven: the first members get most.
            member = self.members[int(len(self.members) * self.rng.random() ** 2)]
            answers = await self.submitter.pipeline(member, transfers, patience_s=PATIENCE_S)
            answered = list(zip(transfers, answers, strict=True))
            for transfer, answer in answered:
                if answer["outcome"] == "saved":
                    paid = transfer.body["outputs"][0]
                    made = entry_id(MadeBy.TRANSFER, transfer.id, 0)
                    self.coins.append(Coin(made, int(paid["amount"]), paid["address"]))
            transfers = [transfer for transfer, answer in answered if answer["outcome"] not in FINAL]
            while transfers:
                await asyncio.sleep(1)
                if self.active:
                    break

    async def obey(self, orders: Connection) -> None:
        """True and False turn the load on and off. `drain` is acknowledged when done."""
        before = self.recorder.now()
        while True:
            await asyncio.sleep(TICK_S)
            while orders.poll():
                match orders.recv():
                    case "stop":
                        return await self.submitter.close()
                    case "drain":
                        await self.submitter.drain(60)
                        orders.send(None)
                    case active:
                        self.active = active
            now = self.recorder.now()
            due, before = min(round(min(now - before, 0.1) * self.per_s), len(self.coins)), now
            if self.active and due:
                transfers = [self._move(self.coins.popleft()) for _ in range(due)]
                self._deliveries.add(task := asyncio.create_task(self._deliver(transfers)))
                task.add_done_callback(self._deliveries.discard)


def _work(share: Share, orders: Connection) -> None:
    async def work() -> None:
        async with aiohttp.ClientSession() as http:
            await Worker(share, http, recorder).obey(orders)

    recorder = Recorder(share.folder, f"crowd-{share.number}", share.started)
    try:
        asyncio.run(work())
    finally:
        recorder.close()


class Crowd:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._workers: list[tuple[multiprocessing.process.BaseProcess, Connection]] = []

    async def start(self, traders: Traders) -> None:
        count = -(-self.cluster.plan.crowd_per_s // WORKER_PER_S)
        await asyncio.gather(*(self._start_worker(traders, number, count) for number in range(count)))

    async def _start_worker(self, traders: Traders, number: int, count: int) -> None:
        cluster, plan = self.cluster, self.cluster.plan
        rng = random.Random(f"{plan.seed}/crowd keys/{number}")
        secrets, coins = dict[str, bytes](), []
        # A stay would pay outside owners out, so there the keys are one member's accounts. One page lists them all.
        member = cluster.members[0].keys["funds"]
        for _ in range(OWNERS // count if plan.stays else OWNERS):
            key = Key(secret := rng.randbytes(32))
            secrets[address_of(member.public, key.public) if plan.stays else key.address] = secret
        addresses = list(secrets)
        for coin in await traders.fund(traders.addresses[:1] * FIRST_COINS):
            amount, owners = coin.amount // PIECES, rng.choices(addresses, k=PIECES)
            split = traders.build([coin], [output(amount, owner) for owner in owners], valid_until=None)
            await traders.resolve(split)
            coins += [Coin(entry_id(MadeBy.TRANSFER, split.id, at), amount, owner) for at, owner in enumerate(owners)]
        traders.paid.update(addresses)
        members = [(node.index, node.url, node.token) for node in cluster.machines]
        share = Share(
            number,
            plan.seed,
            plan.crowd_per_s / count,
            cluster.folder,
            cluster.recorder.started,
            members,
            secrets,
            coins,
            not plan.old_binary,
        )
        context = multiprocessing.get_context("spawn")
        near, far = context.Pipe()
        process = context.Process(target=_work, args=(share, far))
        await asyncio.to_thread(process.start)
        far.close()
        self._workers.append((process, near))

    def _tell(self, order: object) -> None:
        for process, orders in self._workers:
            if process.is_alive():
                orders.send(order)

    async def pace(self, traders: Traders) -> None:
        while traders.active:
            self._tell(traders.readers.keep_up)
            await asyncio.sleep(0.1)
        self._tell(False)

    async def drain(self) -> None:
        self._tell("drain")
        for _, orders in self._workers:
            await asyncio.to_thread(orders.recv)

    async def stop(self) -> None:
        self._tell("stop")
        for process, _ in self._workers:
            await asyncio.to_thread(process.join)
