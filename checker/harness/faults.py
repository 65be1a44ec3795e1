"""The faults. Each strikes, lasts a while, and is undone the way an operator would undo it."""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

from .cluster import Cluster, Node
from .readers import Readers
from .service import passes
from .upgrade import Upgrade

# These may overlap, on different members. The others come alone.
MILD = ("kill", "terminate", "pause", "partition", "one_link", "ledger_cut", "slow_disk", "full_disk", "tower_kill")
LOSSY = ("old_disk", "empty_disk", "rot_log", "rot_checkpoint", "rot_index", "rot_while_running")
TWINS = ("twin", "twin_from_copy", "twin_while_paused")
ALONE = ("kill_all", *TWINS, "storm", "troubled_recovery", "lose_all_but_one", "broken_catch_up")
ALL_FAULTS = [*MILD, *LOSSY, *ALONE]
OF_LINKS = ("partition", "one_link")


def flip_a_bit(path: Path, rng: random.Random) -> int | None:
    """In the part of the file that is used, and often near its start. Gives the offset."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
        if used := file.read().rstrip(b"\0"):
            at = rng.randrange(rng.choice([len(used), min(len(used), 200)]))
            file.seek(at)
            file.write(bytes([used[at] ^ 1 << rng.randrange(8)]))
            return at
    return None


class Faults:
    def __init__(self, cluster: Cluster, readers: Readers, rng: random.Random) -> None:
        self.cluster, self.readers, self.rng, self.recorder = cluster, readers, rng, cluster.recorder

    async def _a_while(self) -> None:
        await asyncio.sleep(self.rng.choice([0.05, 0.3, 1.0, 2.0, 3.0, 6.5]))

    @contextlib.asynccontextmanager
    async def _spell(self, kind: str, node: Node) -> AsyncIterator[None]:
        """Records a time during all of which the member was `silent` or `cut_off` from the ledger."""
        t0 = self.recorder.now()
        yield
        self.recorder.write(kind, t0=t0, node=node.index)

    @contextlib.asynccontextmanager
    async def _down(self, node: Node, by: int = signal.SIGKILL) -> AsyncIterator[None]:
        await node.stop(by)
        async with self._spell("silent", node):
            yield
            await self._a_while()
        await node.start()

    def _loses_data(self, node: Node) -> None:
        self.recorder.write("data_lost", node=node.index)

    async def kill(self, node: Node) -> None:
        async with self._down(node):
            pass
        if self.rng.random() < 0.4:
            await asyncio.sleep(self.rng.uniform(0, 0.3))
            await node.stop()
            await node.start()

    async def terminate(self, node: Node) -> None:
        async with self._down(node, signal.SIGTERM):
            pass

    async def pause(self, node: Node) -> None:
        node.signal(signal.SIGSTOP)
        await self._a_while()
        node.signal(signal.SIGCONT)

    async def _break_links(self, pairs: list[tuple[int, int]], source: int) -> None:
        how = self.rng.choice(["cut", "hold", "one_way"])
        for pair in pairs:
            if how == "cut":
                self.cluster.links[pair].cut()
            else:
                self.cluster.links[pair].hold(
                    *(["up", "down"] if how == "hold" else ["up" if pair[0] == source else "down"])
                )
        await self._a_while()
        for pair in pairs:
            self.cluster.links[pair].heal()

    async def partition(self, node: Node) -> None:
        await self._break_links([pair for pair in self.cluster.links if node.index in pair], node.index)

    async def one_link(self, node: Node) -> None:
        peer = self.rng.choice([member.index for member in self.cluster.proxied if member is not node])
        await self._break_links([(node.index, peer), (peer, node.index)], node.index)

    async def ledger_cut(self, node: Node) -> None:
        link = self.cluster.ledger_links[node.index]
        if self.rng.random() < 0.5:
            link.cut()
        else:
            link.hold("up", "down")
        async with self._spell("cut_off", node):
            await asyncio.sleep(self.rng.choice([0.5, 3.0, 6.5]))
        link.heal()

    async def slow_disk(self, node: Node) -> None:
        """Widens the gap between a write and its sync, and then cuts the power in it."""
        (node.folder / "sync-delay").write_text(str(self.rng.choice([20, 100, 400])))
        await asyncio.sleep(self.rng.uniform(0.5, 2))
        await node.stop()
        (node.folder / "sync-delay").write_text("0")
        await node.start()

    async def full_disk(self, node: Node) -> None:
        node.fill_disk()
        await asyncio.sleep(2)
        await node.stop()
        await node.start(disk_full=True)
        await node.insist("/v1/status")
        async with self._spell("silent", node):
            await asyncio.sleep(1.5)
        await node.stop()
        await node.start()

    async def tower_kill(self, _: Node) -> None:
        if self.cluster.plan.tower:
            await self.cluster.tower.stop()
            async with self._spell("silent", self.cluster.members[0]):
                await self._a_while()
            await self.cluster.tower.start()

    def _restore_backup(self, node: Node) -> None:
        """The backup is often older than all the peers' history. The newer disk becomes the next one."""
        backup = node.folder / "backup"
        self._loses_data(node)
        node.data.rename(node.folder / "newer")
        if backup.exists():
            backup.rename(node.data)
        (node.folder / "newer").rename(backup)

    def _wipe(self, node: Node) -> None:
        self._loses_data(node)
        shutil.rmtree(node.data)

    def _damage(self, node: Node) -> None:
        self.rng.choice([self._wipe, self._restore_backup, self._rot])(node)

    async def old_disk(self, node: Node) -> None:
        async with self._down(node):
            self._restore_backup(node)

    async def back_up(self, node: Node) -> None:
        await node.stop()
        shutil.rmtree(node.folder / "backup", ignore_errors=True)
        shutil.copytree(node.data, node.folder / "backup")
        await node.start()

    async def empty_disk(self, node: Node) -> None:
        async with self._down(node):
            self._wipe(node)

    def _rot(self, node: Node, pattern: str = "*-[0-9]*") -> None:
        self._loses_data(node)
        files = sorted(node.data.glob(pattern))
        for path in self.rng.sample(files, self.rng.randint(min(1, len(files)), len(files))):
            self.recorder.write("rot", node=node.index, file=path.name, at=flip_a_bit(path, self.rng))

    async def rot_log(self, node: Node) -> None:
        async with self._down(node):
            self._rot(node, "log-*")

    async def rot_checkpoint(self, node: Node) -> None:
        async with self._down(node):
            self._rot(node, "checkpoint-*")

    async def rot_index(self, node: Node) -> None:
        async with self._down(node):
            self._rot(node, "index-*")

    async def rot_while_running(self, node: Node) -> None:
        self._rot(node)
        await self._a_while()
        await self.kill(node)

    async def kill_all(self, first: Node, others_lose_data: bool = False) -> None:
        """One member then runs alone, and shows what it could enforce."""
        await asyncio.gather(*(member.stop() for member in self.cluster.members))
        for member in self.cluster.members:
            if others_lose_data and member is not first:
                self._damage(member)
        await first.start()
        await first.insist("/v1/exit-kit")
        await self.readers.read(first, "exit_kit", "", "/v1/exit-kit")
        for member in self.rng.sample(self.cluster.members, len(self.cluster.members)):
            await asyncio.sleep(self.rng.uniform(0, 0.4))
            await member.start()

    async def lose_all_but_one(self, node: Node) -> None:
        await self.kill_all(node, others_lose_data=True)

    async def storm(self, _: Node) -> None:
        """Kills, pauses and broken links at any member, too close together for a recovery to finish."""
        for _step in range(self.rng.randint(10, 40)):
            member, link = self.rng.choice(self.cluster.members), self.rng.choice(list(self.cluster.links.values()))
            match self.rng.choice(["kill", "pause", "cut", "hold"]):
                case "kill":
                    await member.stop()
                case "pause":
                    member.signal(signal.SIGSTOP)
                case "cut":
                    link.cut()
                case _:
                    link.hold(self.rng.choice(["up", "down"]))
            await asyncio.sleep(self.rng.expovariate(1 / 0.06))
            await member.start()
            member.signal(signal.SIGCONT)
            link.heal()
            await asyncio.sleep(self.rng.expovariate(1 / 0.1))

    async def troubled_recovery(self, node: Node) -> None:
        async with self._down(node):
            self._damage(node)
        await self.storm(node)

    async def broken_catch_up(self, node: Node) -> None:
        """A member fetches what it lost, often onto a slow disk. Again and again, it or its peers are killed."""
        peers = [member for member in self.cluster.members if member is not node]
        await node.stop()
        for attempt in range(self.rng.randint(3, 8)):
            if attempt == 0 or self.rng.random() < 0.3:
                self.rng.choice([self._wipe, self._restore_backup])(node)
            delay_ms = self.rng.choice([0, 10, 40])
            (node.folder / "sync-delay").write_text(str(delay_ms))
            await node.start()
            await node.insist("/v1/status")
            await asyncio.sleep(self.rng.uniform(0, 0.15 + delay_ms / 50))
            if self.rng.random() < 0.4:
                sources = self.rng.sample(peers, self.rng.randint(1, len(peers)))
                await asyncio.gather(*(source.stop() for source in sources))
                await asyncio.gather(*(source.start() for source in sources))
                await asyncio.sleep(self.rng.uniform(0, 1))
            await node.stop()
        (node.folder / "sync-delay").write_text("0")
        await node.start()

    async def twin(self, node: Node, from_copy: bool = False, paused: bool = False) -> None:
        twin = self.cluster.twin
        shutil.rmtree(twin.data, ignore_errors=True)
        if from_copy:
            node.signal(signal.SIGSTOP)
            with contextlib.suppress(shutil.Error):
                shutil.copytree(node.data, twin.data)
            node.signal(signal.SIGCONT)
        self._loses_data(node)
        self.cluster.configure(twin, node)
        if paused:
            node.signal(signal.SIGSTOP)
        await twin.start()
        if paused:
            await self._a_while()
            node.signal(signal.SIGCONT)
        status = await self.cluster.status(node)
        for _ in range(300):
            if status.get("condition") == "halted":
                break
            await asyncio.sleep(0.1)
            status = await self.cluster.status(node)
        self.recorder.write("fenced", node=node.index, reply=status)
        await self._a_while()
        await asyncio.gather(twin.stop(), node.stop())
        await node.start()

    async def twin_from_copy(self, node: Node) -> None:
        await self.twin(node, from_copy=True)

    async def twin_while_paused(self, node: Node) -> None:
        """The first process wakes to reads that it could answer from a state long gone."""
        await self.twin(node, paused=True)

    async def _strike(self, name: str, node: Node) -> None:
        t0 = self.recorder.now()
        if name in OF_LINKS and node not in self.cluster.proxied:
            node = self.rng.choice(self.cluster.proxied)
        with (self.cluster.folder / "faults.txt").open("a") as log:
            log.write(f"{t0:.3f} {name} at member {node.index}\n")
        fault: Callable[[Node], Awaitable[None]] = getattr(self, name)
        await fault(node)
        self.recorder.write("fault", t0=t0, name=name, node=node.index)

    async def run(self, seconds: float, upgrade: Upgrade) -> None:
        """Deals the plan's faults from a shuffled deck, each at least once. One member always keeps its data."""
        members, faults = self.cluster.members, self.cluster.plan.faults
        deck, dealt = list[str](), 0
        await self.back_up(self.rng.choice(members))
        end = self.recorder.now() + seconds
        while self.recorder.now() < end or dealt < len(faults) or upgrade.waiting:
            dealt += 1
            t0 = self.recorder.now()
            await self.cluster.until_saving()
            await self.readers.catch_up(self.readers.newest_told)
            self.recorder.write("healthy", t0=t0)
            await asyncio.sleep(self.rng.uniform(0.3, 3))
            if dealt > 1:
                await upgrade.next_service()
            deck = deck or self.rng.sample(faults, len(faults))
            name, (victim, other) = deck.pop(), self.rng.sample(members, 2)
            if name == "old_disk" and not (victim.folder / "backup").exists():
                await self.back_up(victim)
                await asyncio.sleep(self.rng.uniform(0.3, 3))
            strikes = [self._strike(name, victim)]
            second = self.rng.choice(MILD[:7])
            if name not in ALONE and self.rng.random() < 0.35 and second in faults:
                strikes.append(self._strike(second, other))
            await asyncio.gather(*strikes)
        await self.cluster.until_saving()


async def roll_back(cluster: Cluster, depth: int, erased: str) -> None:
    reply = await cluster.ledger.post("/v1/admin/rollback", {"depth": depth, "erased": erased})
    cluster.recorder.write("rollback", depth=depth, erased=erased, done="error" not in (reply or {}))


async def shake_ledger(cluster: Cluster, rng: random.Random, calm: asyncio.Event) -> None:
    while not await passes(calm, rng.uniform(3, 12)):
        match rng.choice(["requeue", "requeue", "drop", "drop", "flood", "kill"]):
            case "flood":
                await cluster.ledger.post("/v1/admin/flood", {"fee": rng.choice(["50", "20000"]), "blocks": 6})
            case "kill":
                async with cluster.ledger.turn:
                    await cluster.ledger.stop()
                    await cluster.ledger.start()
            case erased:
                await roll_back(cluster, rng.choice([1, 3, 7, 10, 10]), erased)
