"""The ways a run's head ends. Each begins under load.

Once the dispute is under way the harness makes the blocks itself, and waits for whoever has a duty before each.
So the number of blocks that an exit takes does not depend on how busy the machine is.
"""

import asyncio
import contextlib
import json
import random

from ..client.codec import Json
from ..client.transfers import sign
from .cluster import DISPUTE_FEE, NO_BLOCKS_MS, WINDOW_BLOCKS, Cluster, Node
from .ledger_faults import roll_back
from .liar import Liar
from .readers import Readers
from .service import Stuck, until

ENDINGS = [
    "stale_close",
    "stale_close_full_disk",
    "stale_close_unseen",
    "vanish",
    "no_node",
    "stall",
    "cooperative",
    "tower",
]
GROUP_ENDING = "two_nodes"
JOINERS_ENDING = "stalled_turn"
LIARS_ENDINGS = ["hidden_close", "smuggle", "two_lanes", "babble"]


class Ending:
    def __init__(
        self, cluster: Cluster, readers: Readers, liar: Liar, rng: random.Random, old_certificate: Json
    ) -> None:
        self.cluster, self.readers, self.rng, self.old_certificate = cluster, readers, rng, old_certificate
        self.ledger, self.liar = cluster.ledger, liar
        steady = [member for member in cluster.members if not member.is_changing]
        candidates = {"tower": steady[:1], GROUP_ENDING: [member for member in steady if not member.is_lone][-1:]}
        member = rng.choice(candidates.get(cluster.plan.ending, [it for it in steady if it not in cluster.liars]))
        self.cheat = next(other for other in steady if other is not member)
        self.others = [node for node in cluster.machines if node.member != member.index]
        # Of a group, only two nodes see the exit through.
        self.survivors = rng.sample(member.group, min(2, len(member.group)))

    @property
    def survivor(self) -> Node:
        return self.survivors[0]

    async def _head(self) -> Json:
        t0 = self.cluster.recorder.now()
        head: Json = await self.ledger.insist(f"/v1/heads/{self.cluster.life}")
        if head["settled_height"] is None:
            self.cluster.recorder.write("unsettled", t0=t0)
        return head

    async def _vanish(self, members: list[Node]) -> None:
        await asyncio.gather(*(member.stop() for member in members))

    async def _stop_the_clock(self) -> None:
        await self.ledger.insist("/v1/admin/config", {"block_ms": NO_BLOCKS_MS})

    async def _mine(self, blocks: int = 1) -> None:
        await self.ledger.insist("/v1/admin/mine", {"blocks": blocks})

    async def _close_stale(self) -> None:
        cheat = self.cheat.keys["head"]
        close = {"head": self.cluster.life, "by": cheat.public, "certificate": self.old_certificate}
        inputs = await self.cluster.faucet(cheat.address, [DISPUTE_FEE])
        transfer = sign(
            {"version": 1, "inputs": inputs, "outputs": [], "fee": str(DISPUTE_FEE), "operation": {"close": close}},
            [cheat],
        )

        async def closed() -> bool:
            await self.cluster.offer(transfer)
            return (await self._head())["blocks_left"] is not None

        await until("the stale close was on the ledger", closed)

    async def stale_close(self, disk_full: bool = False) -> None:
        await self._close_stale()
        await self._vanish(self.cluster.machines)
        await self._stop_the_clock()
        for node in self.survivors:
            await node.start(disk_full)

    async def stale_close_full_disk(self) -> None:
        await self.stale_close(disk_full=True)

    async def stale_close_unseen(self) -> None:
        """No member can see the close, so they go on saving for as long as their leases last."""
        for link in self.cluster.ledger_links.values():
            link.cut()
        await self._close_stale()
        await asyncio.sleep(2)
        await self._vanish(self.others)
        await self._stop_the_clock()
        for node in self.survivor.group:
            self.cluster.ledger_links[node.index].heal()

    async def hidden_close(self) -> None:
        """The liar keeps its signatures back, and closes with a certificate that nobody else has seen."""
        assert self.cluster.liar
        async with self.liar.telling("hide_certificates", to_all=True):
            await asyncio.sleep(self.rng.choice([0.1, 0.3, 3]))
            self.old_certificate = (await self.cluster.liar.insist("/v1/exit-kit"))["certificate"]
            await self._vanish(self.rng.choice([self.others, self.cluster.machines]))
        await self._close_stale()
        await self._stop_the_clock()
        for node in self.survivors:
            await node.start()

    async def smuggle(self, lie: str = "own_lane") -> None:
        """The liar fills its lane itself, and signs whatever the others sign."""
        async with self.liar.telling(lie, to_all=True):
            for _ in range(60):
                await self.liar.smuggle()
                await asyncio.sleep(0.05)
            await self._vanish(self.others)
        await self.vanish()

    async def two_lanes(self) -> None:
        await self.smuggle("two_lanes")

    async def babble(self) -> None:
        async with self.liar.telling("babble", to_all=True):
            for _ in range(20):
                await asyncio.sleep(0.5)
                self.liar.relink()
            await self._vanish(self.others)
        await self.vanish()

    async def tower(self) -> None:
        await self._vanish(self.cluster.machines)
        await self._close_stale()
        await self._stop_the_clock()

    async def vanish(self) -> None:
        await self._vanish(self.others)
        await asyncio.sleep(2)
        await self._stop_the_clock()
        await until("the survivor took the order to close", self._order_close)

    async def _order_close(self) -> bool:
        """Names a snapshot only at a node whose status says that it may lack the newest."""
        order: Json = {"confirm": self.cluster.head}
        status = await self.survivor.insist("/v1/status")
        has_no_leader = not self.survivor.is_lone and status["group"]["role"] not in ("leader", "follower")
        if status["close_held_by"] == "unvouched" or has_no_leader:
            order["least_snapshot"] = status["saved"]
        return "error" not in await self.survivor.post("/v1/head/close", order)

    async def stalled_turn(self) -> None:
        await asyncio.sleep(3)
        await self.vanish()

    async def two_nodes(self) -> None:
        """The group's leader vanishes with all other members."""
        leader = await self.cluster.leader_of(self.survivor)
        self.survivors = leader.mates
        self.others.append(leader)
        await self.vanish()

    async def stall(self) -> None:
        """Only nodes that have heard every peer since their last start close by themselves."""

        async def may_close() -> bool:
            statuses = [await self.cluster.status(node) for node in self.survivor.group]
            return all(status.get("condition") == "saving" and not status["close_held_by"] for status in statuses)

        await until("the survivor had heard its peers", may_close)
        await self._vanish(self.others)
        await asyncio.sleep(2)
        await self.ledger.insist("/v1/admin/config", {"block_ms": 10})

        async def closing() -> bool:
            return (await self.cluster.status(self.survivor)).get("condition") == "closing"

        await until("the stall made the survivor close", closing)
        await self._stop_the_clock()

    async def no_node(self) -> None:
        await self._vanish(self.cluster.machines)
        command, home = self.cluster.exit, self.survivor.group[0].folder
        kits = [command.folder / f"kit-{node.name}.json" for node in self.survivors]
        for node, kit in zip(self.survivors, kits, strict=True):
            await node.start()
            kit.write_text(json.dumps(await node.insist("/v1/exit-kit")))
            await node.stop()
        await self._stop_the_clock()
        command.command = [self.cluster.binary, "exit", *map(str, kits), "--yes", "--ledger", self.ledger.url]
        command.command += ["--key", f"{home}/head.key", "--fuel-key", f"{home}/fuel.key", "--least-snapshot=0"]
        await command.start()

    async def cooperative(self) -> None:
        for member in self.cluster.members:
            await member.insist("/v1/head/end", {"confirm": self.cluster.head})

        async def settled() -> bool:
            return (await self._head())["settled_height"] is not None

        await until("the head ended by agreement", settled)
        await self._stop_the_clock()

    async def _next_block(self, head: Json) -> None:
        async def offered() -> bool:
            return bool((await self.ledger.insist("/v1/info"))["queued"])

        behind = head["certificate"]["header"]["number"] < self.readers.newest_told
        if head["settled_height"] is None and (not head["blocks_left"] or behind):
            with contextlib.suppress(Stuck):
                await until("a duty was offered", offered, 20)
            await asyncio.sleep(1)
        elif head["settled_height"] is not None and self.survivor.running:
            with contextlib.suppress(Stuck):
                await until("a page was offered", offered, 0.7)
        # This block may settle the head, and an order from before it must not stay pending.
        await self._head()
        await asyncio.sleep(0.03)
        await self._mine()

    async def run(self) -> None:
        """Returns once the settlement is final, with the survivor running."""
        recorder = self.cluster.recorder
        recorder.write("ending", name=self.cluster.plan.ending, survivor=self.survivor.index)
        await getattr(self, self.cluster.plan.ending)()
        recorder.write("dispute", height=(await self.ledger.insist("/v1/info"))["height"])

        rollback_at = self.rng.choice([4, 20, WINDOW_BLOCKS + 4])
        # A watchtower cannot close, so nobody would replace an erased close.
        erased = "requeue" if self.cluster.plan.ending == "tower" else "drop"
        flood_at, flood_fee = (
            self.rng.choice([0, 12, 30, WINDOW_BLOCKS]),
            self.rng.choice([DISPUTE_FEE - 1, 2 * DISPUTE_FEE]),
        )
        for step in range(4 * WINDOW_BLOCKS):
            if step == flood_at:
                await self.ledger.insist("/v1/admin/flood", {"fee": str(flood_fee), "blocks": 6})
            head, info = await self._head(), await self.ledger.insist("/v1/info")
            if head["settled_height"] is not None and head["settled_height"] <= info["final_height"]:
                break
            if step == rollback_at:
                await roll_back(self.cluster, 10, erased)
            else:
                await self._next_block(head)
        else:
            raise Stuck("the head did not settle")
        recorder.write("settle_final", has_node=self.survivor.running)
        if self.cluster.plan.ending == "stale_close_full_disk":
            await self._vanish(self.survivors)
        for node in self.survivors if self.cluster.plan.ending == GROUP_ENDING else self.survivor.group:
            await node.start()
