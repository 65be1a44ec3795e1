"""A head with no load, and the steps that stories share."""

import contextlib
import os
import random
from collections.abc import Awaitable, Callable
from dataclasses import replace
from pathlib import Path

import aiohttp
from aiohttp import web

from ..client.codec import Json, Key
from ..client.transfers import MadeBy, Transfer, entry_id, output, sign
from ..harness.cluster import DISPUTE_FEE, NO_BLOCKS_MS, WINDOW_BLOCKS, Cluster, Node
from ..harness.readers import Readers
from ..harness.run import plan_for
from ..harness.service import Port, Stuck, until
from ..harness.traders import Traders
from ..record import Recorder

Handler = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]


class Broken(Exception):
    """A promise did not hold."""


def promise(holds: object, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


def new_key() -> Key:
    return Key(os.urandom(32))


def body(inputs: list[str], outputs: list[Json], fee: int = 0) -> Json:
    return {"version": 1, "inputs": inputs, "outputs": outputs, "fee": str(fee)}


class Stage:
    cluster: Cluster
    traders: Traders

    def __init__(self, binary: Path, folder: Path, http: aiohttp.ClientSession, ends: contextlib.AsyncExitStack):
        self._binary, self.folder, self.http, self.ends = binary, folder, http, ends
        self.rng = random.Random(0)

    async def open(self, members: int = 2, prepare: Callable[[], None] = lambda: None) -> list[Node]:
        """`prepare` runs just before the nodes' first start."""
        plan = replace(plan_for(0, 0), members=members, tower=False, amends=True, history_mib=16)
        self.cluster = cluster = Cluster(self._binary, self.folder, plan, self.http, Recorder(self.folder))
        self.ends.callback(cluster.recorder.close)
        self.ends.push_async_callback(cluster.stop)
        cluster.lay_links()
        await cluster.start_ledger()
        await cluster.make_head()
        prepare()
        for node in cluster.members:
            await node.start()
        await cluster.until_saving()
        self.traders = Traders(cluster, Readers(cluster, self.rng), self.rng)
        return list(cluster.members)

    async def serve(self, handler: Handler) -> Port:
        runner, port = web.ServerRunner(web.Server(handler), shutdown_timeout=0.1), Port()
        await runner.setup()
        self.ends.push_async_callback(runner.cleanup)
        await web.SockSite(runner, port.socket).start()
        return port

    async def pace(self, block_ms: int) -> None:
        await self.cluster.ledger.insist("/v1/admin/config", {"block_ms": block_ms})

    async def mine(self, blocks: int = 1) -> None:
        await self.cluster.ledger.insist("/v1/admin/mine", {"blocks": blocks})

    async def head(self) -> Json:
        head: Json = await self.cluster.ledger.insist(f"/v1/heads/{self.cluster.head}")
        return head

    async def until_credited(self, deposit: Transfer) -> None:
        async def credited() -> bool:
            return (await self.cluster.members[0].get(f"/v1/deposits/{deposit.id}")).get("stage") == "credited"

        await until("a deposit was credited", credited)

    async def fund(self, *amounts: tuple[str, int]) -> list[str]:
        """The new entries' ids."""
        entries = [{"amount": str(amount), "address": address} for address, amount in amounts]
        await self.until_credited(deposit := await self.traders.deposit(entries, 10_000))
        return [entry_id(MadeBy.DEPOSIT, deposit.id, at) for at in range(len(entries))]

    async def send(self, transfer: Transfer, wait_ms: int = 5000) -> Json:
        return await self.cluster.members[1].post(f"/v1/transfers?wait_ms={wait_ms}", {"hex": transfer.encode().hex()})

    async def save(self, transfer: Transfer) -> int:
        """Its snapshot."""
        reply: Json = {}

        async def saved() -> bool:
            reply.update(await self.send(transfer))
            return reply.get("outcome") == "saved"

        try:
            await until("a transfer was saved", saved)
        except Stuck as stuck:
            raise Stuck(f"{stuck}: {reply}") from None
        return int(reply["snapshot"])

    async def pay(self, key: Key, coin: str, *amounts: tuple[str, int]) -> list[str]:
        """The new entries' ids."""
        await self.save(transfer := sign(body([coin], [output(amount, to) for to, amount in amounts]), [key]))
        return [entry_id(MadeBy.TRANSFER, transfer.id, at) for at in range(len(amounts))]

    async def balance(self, address: str) -> int:
        return int((await self.cluster.members[0].insist(f"/v1/addresses/{address}/balance"))["amount"])

    async def on_ledger(self, address: str) -> int:
        entries = (await self.cluster.ledger.insist(f"/v1/addresses/{address}/entries"))["entries"]
        return sum(int(each["entry"]["amount"]) for each in entries)

    async def close_stale(self, cheat: Node, certificate: Json) -> None:
        """From here on, blocks come only by hand."""
        await cheat.stop()
        await self.pace(NO_BLOCKS_MS)
        key = cheat.keys["head"]
        close = {"close": {"head": self.cluster.head, "by": key.public, "certificate": certificate}}
        inputs = await self.cluster.faucet(key.address, [DISPUTE_FEE])
        transfer = sign(body(inputs, [], DISPUTE_FEE) | {"operation": close}, [key])

        async def closed() -> bool:
            await self.cluster.offer(transfer)
            await self.mine()
            return (await self.head())["blocks_left"] is not None

        await until("the stale close was on the ledger", closed)

    async def require_payout(self, member: Node, saved: int, amount: int) -> None:
        """The head is closed. The member gets all the time that it needs for each of its duties."""
        ledger = self.cluster.ledger

        async def contested() -> bool:
            if (await ledger.insist("/v1/info"))["queued"]:
                await self.mine()
            return bool((await self.head())["certificate"]["header"]["number"] >= saved)

        async def settled() -> bool:
            await self.mine()
            return (await self.head())["settled_height"] is not None

        with contextlib.suppress(Stuck):
            await until("the close was contested", contested)
        promise(await contested(), f"snapshot {saved} was saved, and a running member does not contest an older one")
        await self.mine(WINDOW_BLOCKS)
        await until("the head had settled", settled)
        paid = await self.on_ledger(member.keys["funds"].address)
        promise(paid == amount, f"the member is paid {paid} of {amount}")


async def tell(story: Callable[[Stage], Awaitable[None]], binary: Path, folder: Path) -> None:
    """Raises `Broken`, or `Stuck` if the story did not get that far."""
    async with aiohttp.ClientSession() as http, contextlib.AsyncExitStack() as ends:
        await story(Stage(binary, folder, http, ends))
