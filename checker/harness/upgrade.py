"""Moves a head from an older release to the new binary, and notes what each process holds before and after."""

import asyncio
import contextlib
import hashlib
import json
import random
import signal
from collections.abc import Awaitable, Callable
from pathlib import Path

from ..client.codec import Json
from .audit import read_history
from .cluster import Cluster, Node
from .other_head import OtherHead
from .service import Service, Stuck, until

LINK_OPENING = b"headwater-link"
SHORTEST_START_S, LONGEST_START_S = 0.004, 0.5


async def stage_next_release(cluster: Cluster, rng: random.Random) -> tuple[Path, str]:
    """It is a copy of the program that names the next version of the peer protocol. Gives its file and its name."""
    version, protocol = (await cluster.members[0].insist("/v1/status"))["release"].split("+")
    old, new = (LINK_OPENING + (int(protocol) + step).to_bytes(2, "little") for step in range(2))
    program = cluster.folder / "headwater-next"
    program.touch(0o755)
    await asyncio.to_thread(lambda: program.write_bytes(Path(cluster.binary).read_bytes().replace(old, new)))
    await _stage(cluster, rng, program)
    return program, f"{version}+{int(protocol) + 1}"


async def _stage(cluster: Cluster, rng: random.Random, program: Path) -> None:
    targets: list[list[object]] = [[node.folder / "node.toml"] for node in cluster.machines]
    if cluster.plan.tower:
        targets.append([cluster.tower.folder / "data", "--fuel-key", cluster.tower.folder / "fuel.key"])
    for target in rng.sample(targets, len(targets)):
        await cluster.cli(cluster.folder, "upgrade", "stage", program, *target)


class Upgrade:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.cluster, self.rng = cluster, rng
        self.waiting: list[Callable[[], Awaitable[None]]] = []
        if cluster.is_on_0_4:
            self.waiting = [self._ledger_and_its_followers, self._wallet]
        elif cluster.plan.old_binary and cluster.can_stage:
            self.other_head = OtherHead(cluster)
            self.waiting = [self._ledger_in_a_window, self._staged, self._wallet, self.other_head.until_settled]
        elif cluster.plan.old_binary:
            self.waiting = [self._ledger, *[self._tower] * cluster.plan.tower, self._members, self._wallet]

    async def next_step(self) -> None:
        """The head must save again after each."""
        if self.waiting:
            await self.waiting.pop(0)()
            await self.cluster.until_saving()
            await self.cluster.until_it_saves_more(self.cluster.members[0], "after a step of the upgrade")

    async def _start_new(self, service: Service) -> None:
        """Its first starts are killed, each later than the last, so that some die while they convert the folder."""
        service.command = [self.cluster.new_binary, *service.command[1:]]
        lifetime_s = SHORTEST_START_S
        while (lifetime_s := lifetime_s * self.rng.uniform(1.1, 1.9)) < LONGEST_START_S:
            await service.start()
            await asyncio.sleep(lifetime_s)
            await service.stop(signal.SIGKILL)
        await service.start()

    async def _restart(self, service: Service, holdings: Callable[[], Awaitable[Json]]) -> None:
        before = after = await holdings()
        await service.stop(self.rng.choice([signal.SIGTERM, signal.SIGKILL]))
        await self._start_new(service)

        async def has_loaded() -> bool:
            nonlocal after
            after = await holdings()
            return all(after[name] == value for name, value in before.items() if name != "certificate")

        # If it never has, the check says what is missing.
        with contextlib.suppress(Stuck):
            await until("it had loaded its data", has_loaded, 20)
        self.cluster.recorder.write("upgrade", process=service.folder.name, before=before, after=after)

    async def _ledger_and_its_followers(self) -> None:
        """Nodes and watchtowers of 0.4 cannot follow the new ledger."""
        await self._ledger()
        if self.cluster.plan.tower:
            await self._tower()
        await self._members()

    async def _ledger_in_a_window(self) -> None:
        await self.other_head.close_stale()
        await self._ledger()
        await self.other_head.start_new_guard()

    async def _staged(self) -> None:
        """The installed program stages the new one, which is then put in its place."""
        cluster, new = self.cluster, Path(self.cluster.new_binary)
        guards = [*cluster.machines, *[cluster.tower] * cluster.plan.tower]
        await _stage(cluster, self.rng, new)

        async def have_switched() -> bool:
            return all(each.running and each.runs_from_memory for each in guards)

        await until("every node and the watchtower ran the new release", have_switched)
        cluster.recorder.write("upgrade", process="nodes", before={}, after={})
        await cluster.until_saving()
        cluster.binary = cluster.new_binary
        for each in guards:
            each.command[0] = cluster.new_binary

    async def _members(self) -> None:
        cluster = self.cluster
        members = self.rng.sample(cluster.members, len(cluster.members))
        firsts = [await self._node(node) for member in members for node in member.group]
        cluster.binary, cluster.kept_from = cluster.new_binary, max(1, min(firsts))
        cluster.recorder.write("history_kept", first=cluster.kept_from)

    async def _node(self, member: Node) -> int:
        """All others are paused, so all that it shows comes from its own disk. Gives the start of its history."""
        peers = [peer for peer in self.cluster.machines if peer is not member]
        for peer in peers:
            peer.signal(signal.SIGSTOP)
        await asyncio.sleep(1)
        status = await member.insist("/v1/status")
        # With no peer it cannot learn again that its very last rounds were saved.
        first, last, saved = max(1, status["history_from"]), status["saved"] - 64, status["saved"]

        async def holdings() -> Json:
            kit = await member.insist("/v1/exit-kit")
            number = min(kit["certificate"]["header"]["number"], saved)
            return {"history": await read_history(member, first, last), "certificate": number}

        await self._restart(member, holdings)
        for peer in peers:
            peer.signal(signal.SIGCONT)
        await asyncio.sleep(self.rng.choice([0, 1]))
        return int(first)

    async def _wallet(self) -> None:
        """It is killed with payments open."""
        for service in self.cluster.wallets:
            async with service.turn:
                await service.stop()
                self.cluster.give_ledger_to(service)
                await self._start_new(service)
        self.cluster.recorder.write("upgrade", process="wallet", before={}, after={})
        self.cluster.recorder.write("wallets_are_new")

    async def _ledger(self) -> None:
        ledger = self.cluster.ledger
        final = (await ledger.insist("/v1/info"))["final_height"]

        async def holdings() -> Json:
            blocks: list[Json] = []
            while len(blocks) < final and (page := await ledger.insist(f"/v1/blocks?from={len(blocks) + 1}")):
                blocks += page
            # The ledger's API may gain fields. Before 0.6.0 no transaction was void, and none said so.
            kept = [
                [block["height"], block["hash"], [{"is_void": False} | each for each in block["transactions"]]]
                for block in blocks[:final]
            ]
            digest = hashlib.sha256(json.dumps(kept, sort_keys=True).encode()).hexdigest()
            return {"ledger": (await ledger.insist("/v1/info"))["ledger"], "blocks": digest}

        async with ledger.turn:
            await self._restart(ledger, holdings)

    async def _tower(self) -> None:
        """Its member is paused, so that it cannot hand over a newer certificate."""
        tower, member = self.cluster.tower, self.cluster.members[0]

        async def holdings() -> Json:
            return {"certificate": (await tower.insist("/v1/exit-kit"))["certificate"]["header"]["number"]}

        for node in member.group:
            node.signal(signal.SIGSTOP)
        await self._restart(tower, holdings)
        for node in member.group:
            node.signal(signal.SIGCONT)
