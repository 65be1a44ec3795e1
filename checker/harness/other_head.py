"""A second head on the same ledger, whose stale close runs its window all through an upgrade."""

from dataclasses import replace

from ..client.codec import Json
from ..client.transfers import sign
from .cluster import DISPUTE_FEE, FINAL_BLOCKS, Cluster
from .service import Stuck, until

WINDOW_BLOCKS = 250


class OtherHead:
    def __init__(self, main: Cluster) -> None:
        plan = replace(main.plan, members=2, groups=0, tower=False, object_store=False, wallets="one")
        (folder := main.folder / "other-head").mkdir()
        self.main, self.cluster = main, Cluster(main.folder / "headwater-old", folder, plan, main.http, main.recorder)
        self.cluster.ledger, self.cluster.window_blocks = main.ledger, WINDOW_BLOCKS
        self.guard, self.cheat = self.cluster.members
        main.helpers += self.cluster.members
        self.saved = 0

    async def _on_ledger(self) -> Json:
        head: Json = await self.main.ledger.insist(f"/v1/heads/{self.cluster.head}")
        return head

    async def close_stale(self) -> None:
        """Its honest member is down, so the window runs uncontested."""
        cluster = self.cluster
        cluster.lay_links()
        self.main.proxies += cluster.proxies
        await cluster.make_head()
        self.main.other_head = cluster.head
        for node in cluster.members:
            await node.start()

        async def is_open() -> bool:
            return (await self.guard.get("/v1/status")).get("condition") == "saving"

        await until("the other head was open", is_open)
        stale = (await self.cheat.insist("/v1/exit-kit"))["certificate"]
        await cluster.faucet(self.guard.keys["funds"].address, [1_000_000])
        at_guard = ["--url", self.guard.url, "--token-file", self.guard.token_file, "--ledger", self.main.ledger.url]
        deposit = ["deposit", 1000, "--id", "first", "--key", self.guard.folder / "funds.key"]
        deposit += ["--manifest", "manifest.json"]
        await cluster.insist_on_cli("the other head had a deposit", *deposit, *at_guard)
        self.saved = (await self.guard.insist("/v1/status"))["saved"]
        for node in cluster.members:
            await node.stop()
        key = self.cheat.keys["head"]
        close = {"close": {"head": cluster.head, "by": key.public, "certificate": stale}}

        async def is_closed() -> bool:
            """For good, as a rollback would leave the head open."""
            if (blocks_left := (await self._on_ledger())["blocks_left"]) is not None:
                return bool(blocks_left < WINDOW_BLOCKS - FINAL_BLOCKS)
            inputs = await cluster.faucet(key.address, [DISPUTE_FEE])
            body = {"version": 1, "inputs": inputs, "outputs": [], "fee": str(DISPUTE_FEE), "operation": close}
            await cluster.offer(sign(body, [key]))
            return False

        await until("the other head's stale close was on the ledger", is_closed)

    async def start_new_guard(self) -> None:
        """A closed head cannot stage a release, so that is installed by hand."""
        head = await self._on_ledger()
        if not head["blocks_left"] or head["certificate"]["header"]["number"] >= self.saved:
            raise Stuck(f"the other head's stale close did not outlast the ledger's upgrade: {head}")
        self.guard.command[0] = self.main.new_binary
        await self.guard.start()

    async def until_settled(self) -> None:
        async def has_settled() -> bool:
            return (await self._on_ledger())["settled_height"] is not None

        await until("the other head had settled", has_settled, 300)
        if (number := (await self._on_ledger())["certificate"]["header"]["number"]) < self.saved:
            raise Stuck(f"the other head settled on snapshot {number}, and had saved {self.saved}")
        await self.guard.stop()
