"""Takes the head on without a member, by the steps of docs/operate/stay.md.

A stay may fail if a stayer is away at the window's end. So the harness makes the window's blocks itself, and waits
for the stayers before the last of them. The stay must then succeed, however busy the machine is.
"""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import Awaitable, Callable

from ..client.codec import Json
from ..client.proofs import life_id
from .amender import STEADY_MEMBERS
from .cluster import FINAL_BLOCKS, NO_BLOCKS_MS, WINDOW_BLOCKS, Node
from .ledger_faults import roll_back
from .service import Stuck, until
from .traders import Traders

# With so many blocks left, every stayer must have signed.
SIGNED_AT_BLOCKS_LEFT = 13
# Another fault. It gives the member that has lost its data, and so its order, if any has.
Strike = Callable[[], Awaitable[Node | None]]


class Stay:
    def __init__(self, traders: Traders, rng: random.Random, restored: list[str]) -> None:
        """`restored` are the outside owners' addresses that get money again afterwards."""
        self.traders, self.cluster, self.rng, self._restored = traders, traders.cluster, rng, restored
        self.ledger, self.recorder = self.cluster.ledger, traders.recorder
        self.is_under_way = False
        # Of the newest life, for a stale close of it.
        self.first_certificate: Json | None = None
        self._lost: list[Node] = []
        self._order: list[object] = []

    async def _install(self) -> None:
        """After a staged upgrade the new program takes the old one's place, and every guard is restarted."""
        cluster, old = self.cluster, self.cluster.folder / "headwater-old"
        if not old.exists() or self.first_certificate:
            return
        shutil.copy(cluster.binary, spare := cluster.folder / "headwater-spare")
        spare.replace(old)
        for guard in [*cluster.machines, *[cluster.tower] * cluster.plan.tower]:
            await guard.stop(signal.SIGTERM)
            await guard.start()
            await cluster.until_saving()

    async def _lose_a_member(self) -> None:
        """With none to spare, all stay."""
        cluster, self._lost, self._order = self.cluster, [], ["--with-all", "--despite-saving"]
        if spare := cluster.members[STEADY_MEMBERS:]:
            lost = self.rng.choice(spare)
            self._lost, self._order = lost.group, ["--without", cluster.members.index(lost)]
            for nodes in (cluster.members, cluster.machines, cluster.proxied):
                nodes[:] = [node for node in nodes if node not in lost.group]
            cluster.left_out += lost.group
            self.traders.give_up(lost.keys["funds"])
            await self._stop_the_lost()

    async def _stop_the_lost(self) -> None:
        await asyncio.gather(*(node.stop() for node in self._lost))

    async def _start_the_lost(self) -> None:
        await asyncio.gather(*(node.start() for node in self._lost))

    async def _give_order(self, member: Node) -> None:
        """Names a snapshot only once a refusal has asked for one."""
        cluster, errors = self.cluster, ""

        async def ordered() -> bool:
            nonlocal errors
            node = self.rng.choice(member.group)
            options = [*self._order, "--key", member.folder / "funds.key", "--yes"]
            options += ["--url", node.url, "--token-file", node.token_file]
            if "--least-snapshot" in errors:
                options += ["--least-snapshot", self.traders.readers.header["number"]]
            status, _, errors = await cluster.try_cli(cluster.folder, "stay", *options)
            return status == 0

        try:
            await until(f"{member.folder.name} took the order to stay", ordered)
        except Stuck as stuck:
            raise Stuck(f"{stuck}: {errors}") from None

    async def _until_all_have_signed(self) -> None:
        async def signed() -> bool:
            for member in self.cluster.members:
                status = await self.cluster.status(await self.cluster.leader_of(member))
                if len((status.get("stay") or {}).get("signed_by", [])) < len(self.cluster.members):
                    return False
            return True

        await until("every stayer had every signature", signed)

    async def _next_block(self, is_owed: bool) -> None:
        async def offered() -> bool:
            return bool((await self.ledger.insist("/v1/info"))["queued"])

        if is_owed:
            with contextlib.suppress(Stuck):
                await until("a duty was offered", offered, 20)
        await asyncio.sleep(1 if is_owed else self.cluster.plan.block_ms / 2000)
        await self.ledger.insist("/v1/admin/mine", {"blocks": 1})

    async def _pass_the_window(self, strike: Strike) -> None:
        """Returns just before the stay is final. The lost member may be back for a while."""
        rng, cluster = self.rng, self.cluster
        began_at = (await self.ledger.insist("/v1/info"))["height"]
        strike_at, rollback_at = rng.randrange(WINDOW_BLOCKS), rng.choice([4, 20, WINDOW_BLOCKS + 4])
        returns_at = rng.choice([None, rng.randrange(WINDOW_BLOCKS - SIGNED_AT_BLOCKS_LEFT)])
        for step in range(4 * WINDOW_BLOCKS):
            head, info = await self.ledger.insist(f"/v1/heads/{cluster.life}"), await self.ledger.insist("/v1/info")
            if head["settled_height"] is not None:
                raise Stuck(f"the head settled at height {head['settled_height']}, though all had ordered a stay")
            stays = [it for it in head.get("lives", {}).get("ended", []) if it["height"] > began_at]
            if stays and stays[0]["height"] <= info["final_height"] + 1:
                return
            if step == returns_at:
                await self._start_the_lost()
            if step == strike_at and (forgetful := await strike()):
                await self._give_order(forgetful)
            if not stays and head["blocks_left"] in (SIGNED_AT_BLOCKS_LEFT, 0):
                await self._until_all_have_signed()
            if step == rollback_at:
                await roll_back(cluster, FINAL_BLOCKS, rng.choice(["drop", "requeue"]))
            else:
                await self._next_block(is_owed=not stays and not head["blocks_left"])
        raise Stuck("the stay did not reach the ledger")

    async def _take_up_the_new_life(self) -> None:
        cluster, before = self.cluster, self.cluster.life

        async def is_fetched() -> bool:
            await cluster.fetch_manifest()
            return life_id(cluster.manifest) != before

        await until("the ledger gave the new life's manifest", is_fetched)
        cluster.life = life_id(cluster.manifest)
        self.recorder.write("manifest", manifest=cluster.manifest)

    async def _show_the_lost_out(self) -> None:
        """It runs beside the new life for a while, and clients ask it too."""

        async def knows() -> bool:
            return all([(await self.cluster.status(node)).get("condition") == "paid_out" for node in self._lost])

        await self._start_the_lost()
        await until("the member that was left out said so", knows)
        await asyncio.sleep(3)
        await self._stop_the_lost()

    async def run(self, strike: Strike) -> None:
        """`strike` comes in the window, and again as the stayers begin the new life."""
        cluster = self.cluster
        await self._install()
        async with self.ledger.turn:
            self.is_under_way = True
            await self._lose_a_member()
            stayers = [member.keys["funds"].public for member in cluster.members]
            await asyncio.sleep(2)
            await self.ledger.insist("/v1/admin/config", {"block_ms": NO_BLOCKS_MS})
            self.recorder.write("stay", stayers=stayers, left_out=[node.index for node in self._lost])
            await asyncio.gather(*map(self._give_order, cluster.members))
            await self._pass_the_window(strike)
            await self._stop_the_lost()
            await self.ledger.insist("/v1/admin/config", {"block_ms": cluster.plan.block_ms})
            await asyncio.gather(self._take_up_the_new_life(), self._strike_soon(strike))
            await cluster.until_saving()
            self.is_under_way = False
            self.first_certificate = await cluster.members[0].insist("/v1/snapshots/latest")
            await self.traders.restore(self._restored)
        await self._show_the_lost_out()

    async def _strike_soon(self, strike: Strike) -> None:
        await asyncio.sleep(self.rng.uniform(0, 3 * self.cluster.plan.block_ms / 1000))
        await strike()
