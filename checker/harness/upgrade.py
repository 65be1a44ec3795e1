"""Moves a head from an old binary to the new one, a process at a time, and notes what each holds before and after."""

import asyncio
import contextlib
import hashlib
import json
import random
import signal
from collections.abc import Awaitable, Callable

from ..client.codec import Json
from .cluster import Cluster, Node
from .service import Service, Stuck, until


def _digest(value: object) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()


async def _page(member: Node, path: str, after: int, limit: int) -> bytes:
    """A Borsh list, or nothing if it is refused or empty."""
    binary = {"Accept": "application/octet-stream"}
    reply = await member.request("GET", f"/v1/{path}?after={after}&limit={limit}", headers=binary)
    page = bytes.fromhex(reply.get("bytes", ""))
    return page if _count(page) else b""


def _count(page: bytes) -> int:
    return int.from_bytes(page[:4], "little")


class Upgrade:
    def __init__(self, cluster: Cluster, new_binary: str, rng: random.Random) -> None:
        self.cluster, self.new_binary, self.rng = cluster, new_binary, rng
        services = [*cluster.members, cluster.ledger, cluster.wallet, *[cluster.tower] * cluster.plan.tower]
        self.waiting = rng.sample(services, len(services)) if cluster.plan.old_binary else []
        # A large head would take too long with a fault after every step.
        self._per_step = 1 + len(services) // 10

    async def next_service(self) -> None:
        """The head must save again after each."""
        for _ in range(min(self._per_step, len(self.waiting))):
            service = self.waiting.pop()
            if isinstance(service, Node):
                await self._member(service)
            elif service is self.cluster.ledger:
                await self._ledger()
            elif service is self.cluster.tower:
                await self._tower()
            else:
                # It may be in a long outage. Its own next crash brings the new binary, with payments open.
                service.command = [self.new_binary, *service.command[1:]]
                self.cluster.recorder.write("upgrade", process="wallet", before={}, after={})
            await self._until_it_saves_more()
            if not self.waiting:
                self.cluster.binary = self.new_binary

    async def _until_it_saves_more(self) -> None:
        await self.cluster.until_saving()
        before = (await self.cluster.members[0].insist("/v1/barrier"))["snapshot"]

        async def saved_more() -> bool:
            return bool((await self.cluster.members[0].insist("/v1/barrier"))["snapshot"] > before)

        await until("the partly upgraded head saved again", saved_more)

    async def _restart(self, service: Service, holdings: Callable[[], Awaitable[Json]]) -> None:
        before = after = await holdings()
        await service.stop(self.rng.choice([signal.SIGTERM, signal.SIGKILL]))
        service.command = [self.new_binary, *service.command[1:]]
        await service.start()

        async def has_loaded() -> bool:
            nonlocal after
            after = await holdings()
            return all(after[name] == value for name, value in before.items() if name != "certificate")

        # If it never has, the check says what is missing.
        with contextlib.suppress(Stuck):
            await until("it had loaded its data", has_loaded, 20)
        self.cluster.recorder.write("upgrade", process=service.folder.name, before=before, after=after)

    async def _member(self, member: Node) -> None:
        """Its peers are paused, so all that it shows comes from its own disk."""
        peers = [peer for peer in self.cluster.members if peer is not member]
        for peer in peers:
            peer.signal(signal.SIGSTOP)
        await asyncio.sleep(1)
        status = await member.insist("/v1/status")
        # With no peer it cannot learn again that its very last rounds were saved.
        first, last, saved = status["history_from"], status["saved"] - 64, status["saved"]
        # A start begins a new segment, so a history that is at its limit may lose its oldest two.
        log_bytes = sum(file.stat().st_size for file in member.data.glob("log-*"))
        if log_bytes > (self.cluster.plan.history_mib << 20) * 3 // 4:
            first = await self._past_two_segments(member, first)

        async def holdings() -> Json:
            at, pages = first - 1, list[str]()
            while at < last and (page := await _page(member, "history", at, min(1000, last - at))):
                at += _count(page)
                pages.append(hashlib.sha256(page).hexdigest())
            status, kit = await member.insist("/v1/status"), await member.insist("/v1/exit-kit")
            number = min(kit["certificate"]["header"]["number"], saved)
            return {
                "history": [max(first, status["history_from"]), at, _digest(pages)],
                "certificate": number,
            }

        await self._restart(member, holdings)
        for peer in peers:
            peer.signal(signal.SIGCONT)

    async def _past_two_segments(self, member: Node, first: int) -> int:
        """A segment is at most an eighth of the limit."""
        left = (self.cluster.plan.history_mib << 20) // 4
        while left > 0 and (page := await _page(member, "rounds", first - 1, 10)):
            first, left = first + _count(page), left - len(page)
        return first

    async def _ledger(self) -> None:
        ledger = self.cluster.ledger
        final = (await ledger.insist("/v1/info"))["final_height"]

        async def holdings() -> Json:
            blocks: list[Json] = []
            while len(blocks) < final and (page := await ledger.insist(f"/v1/blocks?from={len(blocks) + 1}")):
                blocks += page
            return {"ledger": (await ledger.insist("/v1/info"))["ledger"], "blocks": _digest(blocks[:final])}

        async with ledger.turn:
            await self._restart(ledger, holdings)

    async def _tower(self) -> None:
        """Its member is paused, so that it cannot hand over a newer certificate."""
        tower, member = self.cluster.tower, self.cluster.members[0]

        async def holdings() -> Json:
            return {"certificate": (await tower.insist("/v1/exit-kit"))["certificate"]["header"]["number"]}

        member.signal(signal.SIGSTOP)
        await self._restart(tower, holdings)
        member.signal(signal.SIGCONT)
