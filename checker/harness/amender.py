"""Changes the head's members, keys and terms, by the steps of docs/operate/amend.md."""

import asyncio
import itertools
import json
import random
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

from ..client.codec import Key
from ..client.headers import STEPS
from ..client.proofs import editions, manifest_hash
from ..client.transfers import output, sign
from .cluster import ASSETS, DISPUTE_FEE, FIRST_JOINER, Node, read_key
from .service import until
from .traders import Traders

MOST_MEMBERS = 16
# The first two are never changed, so that an ending has a survivor and a cheat at any step.
STEADY_MEMBERS = 2


class Amender:
    def __init__(self, traders: Traders, rng: random.Random, watch: Callable[[Node], None]) -> None:
        """`watch` sets readers on a new node."""
        self.traders, self.cluster, self.rng, self._watch = traders, traders.cluster, rng, watch
        self._numbers = itertools.count(FIRST_JOINER)
        self._edition = 0
        self._stalls = False
        self._joiner: Node | None = None
        self._leaver: Node | None = None
        self._rekeyed: Node | None = None

    def _choose(self, changes: set[str]) -> None:
        cluster = self.cluster
        free = cluster.members[STEADY_MEMBERS:]
        self.rng.shuffle(free)
        self._rekeyed = free.pop() if free and "rekey" in changes else None
        free = [member for member in free if member.is_lone]
        self._leaver = free.pop() if free and "leave" in changes else None
        self._joiner = None
        most = min(MOST_MEMBERS, cluster.plan.members + 1 + self._stalls)
        if "join" in changes and len(cluster.members) - bool(self._leaver) < most:
            index = next(self._numbers)
            self._joiner = Node(index, index, cluster.folder / f"member-{index}", cluster.http, cluster.recorder)
        for node in filter(None, (self._joiner, self._leaver, self._rekeyed)):
            node.is_changing = True

    async def _propose(self, file: Path) -> None:
        cluster = self.cluster
        options: list[object] = ["--term", f"checkpoint-transfers={2000 + self._edition}"]
        if cluster.plan.market and len(cluster.assets) <= len(ASSETS):
            options += ["--asset", list(ASSETS)[-1]]
        if self._leaver:
            options += ["--leave", cluster.members.index(self._leaver)]
        if self._joiner:
            options += ["--card", await cluster.make_card(self._joiner)]
        if self._rekeyed:
            (folder := self._rekeyed.folder / "next").mkdir()
            options += ["--card", await cluster.make_card(self._rekeyed, folder)]
        options += ["--ledger", cluster.ledger.url]
        await cluster.insist_on_cli("an amendment was proposed", "amend", "propose", file, *options)

    async def _bring_in(self, joiner: Node, file: Path) -> None:
        cluster = self.cluster
        shutil.copy(file, joiner.folder / "manifest.json")
        for scope in ("admin", "pay"):
            (joiner.folder / f"{scope}.token").touch(0o600)
            (joiner.folder / f"{scope}.token").write_text(self.rng.randbytes(24).hex())
        for nodes in (cluster.members, cluster.machines, cluster.proxied):
            nodes.append(joiner)
        cluster.lay_links()
        cluster.configure(joiner, joiner)
        await joiner.start()
        self.traders.add_owner(joiner.keys["funds"])
        self._watch(joiner)

    async def _approve(self, member: Node, file: Path) -> None:
        cluster, manifest = self.cluster, json.loads(file.read_text())
        fingerprint = (await cluster.cli(cluster.folder, "amend", "show", file))["fingerprint"]
        node = self.rng.choice(member.group)
        options = ["--fingerprint", fingerprint, "--url", node.url, "--token-file", node.token_file]
        if member is self._leaver:
            # It keeps its money, and so becomes an outside owner.
            options.append(f"--most-owned={10**15}")
            for unit in manifest.get("assets", []):
                options.append(f"--most-owned={unit['code']}={10**15:.{unit['decimals']}f}")
        cluster.recorder.write("approval", manifest=manifest_hash(manifest), funds=member.keys["funds"].public)
        await cluster.insist_on_cli(f"{member.folder.name} had approved", "amend", "approve", file, *options)

    async def begin(self, *changes: str) -> None:
        """Each change is `join`, `leave` or `rekey`, and others may come with it. Returns once all have approved."""
        cluster = self.cluster
        self._edition, approvers = len(editions(cluster.manifest)), list(cluster.members)
        self._choose({*changes, *(each for each in ("join", "leave", "rekey") if self.rng.random() < 0.3)})
        seats = {"joiner": self._joiner, "leaver": self._leaver, "rekeyed": self._rekeyed}
        numbers = {seat: node and node.index for seat, node in seats.items()}
        cluster.recorder.write("amendment", edition=self._edition, **numbers)
        await self._propose(file := cluster.folder / f"proposal-{self._edition}.json")
        cluster.recorder.write("manifest", manifest=json.loads(file.read_text()))
        if self._joiner:
            await self._bring_in(self._joiner, file)
        for node in cluster.machines:
            if node is not self._joiner:
                cluster.configure(node, node.group[0])
            if not node.is_lone:
                node.signal(signal.SIGHUP)
        await asyncio.gather(*(self._approve(member, file) for member in approvers))

    async def _until_step(self, step: int) -> None:
        """The steps count from 0, and one past the last is the end."""

        async def reached() -> bool:
            header = self.traders.readers.header
            if not (changing := header.get("changing")):
                return bool(header.get("edition", 0) == self._edition)
            return list(STEPS).index(changing["step"]) >= step

        await until(f"amendment {self._edition} had reached its step {step}", reached)

    async def until_any_step(self) -> None:
        await self._until_step(self.rng.randrange(len(STEPS)))

    async def _take_fuel(self, node: Node) -> None:
        cluster, key, sink = self.cluster, node.keys["fuel"], Key(self.rng.randbytes(32))

        async def is_spent() -> bool:
            entries = (await cluster.ledger.insist(f"/v1/addresses/{key.address}/entries?limit=64"))["entries"]
            if entries:
                rest = output(sum(int(each["entry"]["amount"]) for each in entries) - DISPUTE_FEE, sink.address)
                inputs = [each["id"] for each in entries]
                body = {"version": 1, "inputs": inputs, "outputs": [rest], "fee": str(DISPUTE_FEE)}
                await cluster.offer(sign(body, [key]))
            return not entries

        await until(f"{node.folder.name} had no fuel", is_spent)

    async def stall_at_the_turn(self) -> None:
        """An approved joiner loses its fuel, so it holds the old manifest's last snapshot and signs none of its own."""
        self._stalls = True
        await self.begin("join")
        assert self._joiner
        # The turn is at least a dozen blocks away, and the fuel must be gone by then.
        await self.cluster.ledger.insist("/v1/admin/config", {"block_ms": 4 * self.cluster.plan.block_ms})
        await self._take_fuel(self._joiner)
        await self.cluster.ledger.insist("/v1/admin/config", {"block_ms": self.cluster.plan.block_ms})

        async def turned() -> bool:
            header = (await self.cluster.members[0].insist("/v1/exit-kit"))["certificate"]["header"]
            changing = header.get("changing", {})
            return (changing.get("step"), changing.get("round")) == ("turning", header["number"] + 1)

        await until("the old manifest had its last snapshot", turned)

    async def finish(self) -> None:
        cluster = self.cluster
        await self._until_step(len(STEPS))
        await cluster.fetch_manifest()
        if leaver := self._leaver:
            cluster.leavers.append(leaver)
            for nodes in (cluster.members, cluster.machines, cluster.proxied):
                nodes[:] = [node for node in nodes if node is not leaver]
            await asyncio.sleep(1)
            await leaver.stop(signal.SIGTERM)
        if node := self._rekeyed:
            for role in ("head", "fuel"):
                node.keys[role] = read_key((node.folder / f"next/{role}.key").replace(node.folder / f"{role}.key"))
            shutil.rmtree(node.folder / "next")
            shutil.copy(cluster.manifest_file, node.folder / "manifest.json")
            for each in node.group:
                cluster.configure(each, node)
        for node in cluster.members:
            node.is_changing = False
