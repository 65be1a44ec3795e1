"""The faults. Each strikes, lasts a while, and is undone the way an operator would undo it."""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable

from ..client.codec import Json
from . import disks
from .amender import Amender
from .audit import audit
from .cluster import Node
from .ledger_faults import bad_endpoint
from .liar import Liar
from .service import until
from .stay import Stay
from .traders import Traders
from .upgrade import Upgrade, stage_next_release

# These may come second, on another member.
BRIEF = ("kill", "terminate", "pause", "partition", "one_link", "ledger_cut", "slow_disk")
MILD = (*BRIEF, "full_disk", "tower_kill")
OF_ENDPOINTS = ("ledger_stuck", "ledger_behind", "ledger_wrong")
LOSSY = ("old_disk", "empty_disk", "rot_log", "rot_checkpoint", "rot_index", "rot_history", "rot_while_running")
TWINS = ("twin", "twin_from_copy", "twin_while_paused")
OF_GROUPS = ("hand_over", "kill_group", "freeze_group", "lose_group", "kill_leaders", "replace_node", "go_on_with_two")
AMENDMENTS = ("join", "leave", "rekey", "new_terms")
# What strikes during one, or during a stay.
MID_CHANGE = (*BRIEF, "empty_disk", "old_disk", "rot_log", "kill_all", "storm")
FALSE_VOTES = ("hide_certificates", "withhold_holds", "false_holds", "forged_votes")
LIES = ("false_votes", "odd_messages", "false_recovery")
ALONE = (
    *("kill_all", "storm", "troubled_recovery", "lose_all_but_one", "broken_catch_up", "lose_each_in_turn"),
    *("tower_old_disk", "staged_upgrade", "stay", *TWINS, *OF_GROUPS, *AMENDMENTS, *LIES),
)
ALL_FAULTS = [*MILD, *OF_ENDPOINTS, *LOSSY, *ALONE]
OF_LINKS = ("partition", "one_link")
# Four times as long as two nodes may take to become a pair.
PAIRING_S = 2


class Faults:
    def __init__(self, traders: Traders, amender: Amender, stay: Stay, liar: Liar, rng: random.Random) -> None:
        self.traders, self.cluster, self.readers, self.rng = traders, traders.cluster, traders.readers, rng
        self.recorder, self.amender, self.liar = traders.recorder, amender, liar
        self._stay, self._struck = stay, 0

    async def _a_while(self) -> None:
        await asyncio.sleep(self.rng.choice([0.05, 0.3, 1.0, 2.0, 3.0, 6.5]))

    async def _group_goes_on(self, node: Node) -> None:
        """The fault of one node of a group lasts until the head has saved without it."""
        if not node.is_lone and not self._stay.is_under_way:
            await self.cluster.until_it_saves_more(self.rng.choice(node.mates), f"without {node.folder.name}")

    @contextlib.asynccontextmanager
    async def _spell(self, kind: str, node: Node) -> AsyncIterator[None]:
        """Records a time during all of which a lone member was `silent` or `cut_off` from the ledger."""
        t0 = self.recorder.now()
        yield
        if node.is_lone and not node.is_changing:
            self.recorder.write(kind, t0=t0, node=node.index)
        await self._group_goes_on(node)

    @contextlib.asynccontextmanager
    async def _down(self, node: Node, by: int = signal.SIGKILL) -> AsyncIterator[None]:
        await node.stop(by)
        async with self._spell("silent", node):
            yield
            await self._a_while()
        await node.start()

    def _loses_data(self, node: Node) -> None:
        """A group that loses one node's data may lose nothing."""
        if node.is_lone:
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
        await self._group_goes_on(node)
        node.signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def _broken(self, pairs: list[tuple[int, int]], source: int) -> AsyncIterator[None]:
        how = self.rng.choice(["cut", "hold", "one_way"])
        for pair in pairs:
            if how == "cut":
                self.cluster.links[pair].cut()
            else:
                self.cluster.links[pair].hold(
                    *(["up", "down"] if how == "hold" else ["up" if pair[0] == source else "down"])
                )
        await self._a_while()
        yield
        for pair in pairs:
            self.cluster.links[pair].heal()

    async def partition(self, node: Node) -> None:
        async with self._broken([pair for pair in self.cluster.links if node.index in pair], node.index):
            await self._group_goes_on(node)

    async def one_link(self, node: Node) -> None:
        peer = self.rng.choice([member.index for member in self.cluster.proxied if member is not node])
        async with self._broken([(node.index, peer), (peer, node.index)], node.index):
            pass

    async def ledger_cut(self, node: Node) -> None:
        link = self.cluster.ledger_links[node.index]
        if self.rng.random() < 0.5:
            link.cut()
        else:
            link.hold("up", "down")
        async with self._spell("cut_off", node):
            await asyncio.sleep(self.rng.choice([0.5, 3.0, 6.5]))
        link.heal()

    async def _bad_endpoint(self, node: Node, behind_s: float | None) -> None:
        async with bad_endpoint(self.cluster, node, behind_s), self._spell("cut_off", node):
            await asyncio.sleep(self.rng.choice([3.0, 6.5]))
            if node.is_lone and self.rng.random() < 0.4:
                await node.stop()
                await node.start()
                await asyncio.sleep(3)

    async def ledger_stuck(self, node: Node) -> None:
        await self._bad_endpoint(node, 0.5)

    async def ledger_behind(self, node: Node) -> None:
        """Its tip is below the height that the node knows to be final."""
        await self._bad_endpoint(node, 4)

    async def ledger_wrong(self, node: Node) -> None:
        await self._bad_endpoint(node, None)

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
        await self.cluster.tower.stop()
        async with self._spell("silent", self.cluster.members[0]):
            await self._a_while()
        await self.cluster.tower.start()

    async def tower_old_disk(self, _: Node) -> None:
        """Or an empty one. Its member is killed too, and keeps its data."""
        tower = self.cluster.tower
        await tower.stop()
        self.recorder.write("data_lost", node=tower.index)
        if not (tower.folder / "backup").exists():
            (tower.folder / "backup").mkdir(0o700)
            shutil.copy(tower.folder / "token", tower.folder / "backup")
        disks.restore_backup(tower.folder)
        await tower.start()
        if self.rng.random() < 0.5:
            await self.kill(self.cluster.members[0])

    def _restore_backup(self, node: Node) -> None:
        self._loses_data(node)
        disks.restore_backup(node.folder)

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
        disks.back_up(node.folder)
        await node.start()

    async def empty_disk(self, node: Node) -> None:
        async with self._down(node):
            self._wipe(node)

    def _rot(self, node: Node, pattern: str = "*-[0-9]*") -> None:
        self._loses_data(node)
        files = sorted(node.data.glob(pattern))
        for path in self.rng.sample(files, self.rng.randint(min(1, len(files)), len(files))):
            self.recorder.write("rot", node=node.index, file=path.name, at=disks.flip_a_bit(path, self.rng))

    async def rot_log(self, node: Node) -> None:
        async with self._down(node):
            self._rot(node, "log-*")

    async def rot_checkpoint(self, node: Node) -> None:
        async with self._down(node):
            self._rot(node, "checkpoint-*")

    async def rot_index(self, node: Node) -> None:
        async with self._down(node):
            self._rot(node, "index-*")

    async def rot_history(self, node: Node) -> None:
        """Damage there is found when it is read, so all of it is read before another copy can be lost."""
        async with self._down(node):
            self._rot(node, "history/*")
        await audit(node, self.traders, self.rng)

    async def lose_each_in_turn(self, _: Node) -> None:
        """In the end no disk is left that saw history being made."""
        for node in self.rng.sample(self.cluster.machines, len(self.cluster.machines)):
            await node.stop()
            self._wipe(node)
            await node.start()
            await self._until_healthy()

    async def rot_while_running(self, node: Node) -> None:
        self._rot(node)
        await self._a_while()
        await self.kill(node)

    def _damage_all(self, group: list[Node]) -> None:
        for node in group:
            self.recorder.write("data_lost", node=node.index)
            self._damage(node)

    async def _start_all(self, nodes: list[Node]) -> None:
        for node in self.rng.sample(nodes, len(nodes)):
            await asyncio.sleep(self.rng.uniform(0, 0.4))
            await node.start()

    async def _show_what_it_can_enforce(self, group: list[Node]) -> None:
        """A lone node alone, and a group with any two."""
        kits, t0, shown = list[Json](), self.recorder.now(), self.rng.sample(group, min(2, len(group)))
        for node in shown:
            await node.start()
            kits.append(await node.insist("/v1/exit-kit"))
        best = max(kits, key=lambda kit: kit["certificate"]["header"]["number"])
        self.recorder.write("exit_kit", t0=t0, node=shown[0].index, reply=best, is_members_best=True)

    async def kill_all(self, first: Node, others_lose_data: bool = False) -> None:
        await asyncio.gather(*(node.stop() for node in self.cluster.machines))
        for member in self.cluster.members:
            if others_lose_data and member.index != first.member:
                self._damage_all(member.group)
        await self._show_what_it_can_enforce(first.group)
        await self._start_all(self.cluster.machines)

    async def hand_over(self, node: Node) -> None:
        await node.request("POST", "/v1/group/hand-over")

    async def replace_node(self, node: Node) -> None:
        """It is retired, and a node with a new name and no data takes its place."""
        await node.stop()
        await self.rng.choice(node.mates).insist("/v1/group/retire", {"node": node.name})
        for each in node.group:
            shutil.rmtree(each.folder / "backup", ignore_errors=True)
        self._wipe(node)
        node.name += "x"
        for each in node.group:
            self.cluster.configure(each, node.group[0])
            each.signal(signal.SIGHUP)
        await node.start()

    async def go_on_with_two(self, node: Node) -> None:
        """While it is dead, its mates restart in turn with no operator. Its return may be cut short by a kill."""
        await node.stop()
        await self._group_goes_on(node)
        await asyncio.sleep(PAIRING_S)
        for _ in range(self.rng.randint(1, 3)):
            await self._group_goes_on(node)
            mate = self.rng.choice(node.mates)
            await mate.stop(self.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            await mate.start()
        await self._group_goes_on(node)
        if self.rng.random() < 0.5:
            self._damage(node)
        await node.start()
        if self.rng.random() < 0.5:
            await asyncio.sleep(self.rng.uniform(0, 1))
            struck = self.rng.choice(node.group)
            await struck.stop()
            await struck.start()

    async def kill_group(self, node: Node, loses_data: bool = False) -> None:
        await asyncio.gather(*(each.stop() for each in node.group))
        t0 = self.recorder.now()
        await self._a_while()
        self.recorder.write("silent", t0=t0, node=node.index)
        if loses_data:
            self._damage_all(node.group)
        else:
            await self._show_what_it_can_enforce(node.group)
            if self.rng.random() < 0.5:
                await node.stop()
                self._damage(node)
        await self._start_all(node.group)

    async def lose_group(self, node: Node) -> None:
        await self.kill_group(node, loses_data=True)

    async def freeze_group(self, node: Node) -> None:
        for each in node.group:
            each.signal(signal.SIGSTOP)
        for each in self.rng.sample(node.group, len(node.group)):
            await self._a_while()
            each.signal(signal.SIGCONT)

    async def kill_leaders(self, _: Node) -> None:
        leaders = [await self.cluster.leader_of(member) for member in self.cluster.members if not member.is_lone]
        await asyncio.gather(*(self.rng.choice([self.kill, self.pause, self.empty_disk])(node) for node in leaders))

    async def lose_all_but_one(self, node: Node) -> None:
        await self.kill_all(node, others_lose_data=True)

    async def storm(self, _: Node) -> None:
        """Kills, pauses and broken links at any member, too close together for a recovery to finish."""
        for _step in range(self.rng.randint(10, 40)):
            member, link = self.rng.choice(self.cluster.machines), self.rng.choice(list(self.cluster.links.values()))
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
        peers = [peer for peer in self.cluster.machines if peer is not node]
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

    async def _amend(self, *changes: str) -> None:
        """At one of its steps another fault strikes, often the member whose seat is changing."""
        await self.amender.begin(*changes)
        await self.amender.until_any_step()
        name = self.rng.choice(MID_CHANGE)
        members = self._open_to(name)
        (member,) = self.rng.choices(members, [len(members) if each.is_changing else 1 for each in members])
        await self._strike(name, await self._node_of(member))
        await self.amender.finish()
        self.liar.relink()

    async def join(self, _: Node) -> None:
        await self._amend("join")

    async def leave(self, _: Node) -> None:
        await self._amend("leave")

    async def rekey(self, _: Node) -> None:
        await self._amend("rekey")

    async def new_terms(self, _: Node) -> None:
        await self._amend()

    async def stay(self, _: Node) -> None:
        async def strike() -> Node | None:
            name = self.rng.choice(MID_CHANGE)
            member = self.rng.choice(self._open_to(name))
            await self._strike(name, await self._node_of(member))
            return member if name in LOSSY and member.is_lone else None

        await self._stay.run(strike)

    async def staged_upgrade(self, node: Node) -> None:
        """Another fault strikes about when the last process has the new program."""
        cluster = self.cluster
        program, release = await stage_next_release(cluster, self.rng)
        await asyncio.sleep(self.rng.uniform(0, 2.5))
        name = self.rng.choice(["kill", "terminate", "pause", "slow_disk", "kill_all", "storm"])
        await self._strike(name, node)

        async def switched() -> bool:
            return all([(await cluster.status(each)).get("release") == release for each in cluster.machines])

        await until(f"every node ran {release}", switched)
        program.replace(cluster.binary)

    async def false_votes(self, _: Node) -> None:
        """Meanwhile a victim may lose power."""
        async with self.liar.telling(*FALSE_VOTES) as victims:
            t0 = self.recorder.now()
            await asyncio.sleep(1)
            if self.rng.random() < 0.5:
                await (victim := self.rng.choice(victims)).stop()
                await victim.start()
            await self._a_while()
            self.recorder.write("false_votes", t0=t0, victims=[node.index for node in victims])

    async def odd_messages(self, _: Node) -> None:
        async with self.liar.telling("split_beats", "old_votes", "false_blame"):
            await asyncio.sleep(3)

    async def false_recovery(self, _: Node) -> None:
        """A victim loses data, and is given old certificates and damaged rounds."""
        async with self.liar.telling("false_recovery") as victims:
            await (victim := self.rng.choice(victims)).stop()
            self._damage(victim)
            await victim.start()
            await asyncio.sleep(5)

    async def _strike(self, name: str, node: Node) -> None:
        t0 = self.recorder.now()
        with (self.cluster.folder / "faults.txt").open("a") as log:
            log.write(f"{t0:.3f} {name} at {node.folder.name}\n")
        fault: Callable[[Node], Awaitable[None]] = getattr(self, name)
        await fault(node)
        self._struck += 1
        self.recorder.write("fault", t0=t0, name=name, node=node.index)

    def _open_to(self, name: str) -> list[Node]:
        """The members that a fault can strike."""
        cluster = self.cluster
        if name.startswith("tower"):
            return cluster.members[:1] if cluster.plan.tower else []
        if (name in AMENDMENTS and not cluster.plan.amends) or (name in LIES and not cluster.liar):
            return []
        if (name == "staged_upgrade" and cluster.liar) or (name == "stay" and not cluster.plan.stays):
            return []
        if name in TWINS or name in OF_GROUPS:
            return [member for member in cluster.members if member.is_lone == (name in TWINS)]
        return [member for member in cluster.members if name not in OF_LINKS or member in cluster.proxied]

    async def _node_of(self, member: Node) -> Node:
        return await self.cluster.leader_of(member) if self.rng.random() < 0.5 else self.rng.choice(member.group)

    async def _until_healthy(self) -> None:
        t0 = self.recorder.now()
        await self.cluster.until_saving()
        await self.readers.catch_up(self.readers.newest_told)
        self.recorder.write("healthy", t0=t0)

    async def _deal(self, name: str, faults: list[str]) -> None:
        victim = await self._node_of(self.rng.choice(self._open_to(name)))
        if name == "old_disk" and not (victim.folder / "backup").exists():
            await self.back_up(victim)
            await self._until_healthy()
            await asyncio.sleep(self.rng.uniform(0.3, 3))
        strikes, second = [(name, victim)], self.rng.choice(BRIEF)
        others = [member for member in self._open_to(second) if member.index != victim.member]
        if name not in ALONE and self.rng.random() < 0.35 and second in faults and others:
            strikes.append((second, await self._node_of(self.rng.choice(others))))
        await asyncio.gather(*(self._strike(*strike) for strike in strikes))
        await self._until_healthy()
        await asyncio.sleep(self.rng.uniform(0.3, 3))

    async def run(self, seconds: float, upgrade: Upgrade) -> None:
        """Deals the plan's faults from a shuffled deck, each at least once. One member always keeps its data."""
        faults = [name for name in self.cluster.plan.faults if self._open_to(name)]
        others = [name for name in faults if name != "stay"]
        await self.back_up(self.rng.choice(self.cluster.machines))
        await self._until_healthy()
        while upgrade.waiting:
            await self._deal(self.rng.choice(BRIEF), faults)
            await upgrade.next_step()
        # The first stay comes before the rest, so that every fault strikes a later life.
        deck = [*self.rng.sample(others, len(others)), "stay"] if "stay" in faults else []
        dealt, end = 0, self.recorder.now() + seconds
        least = self.cluster.plan.least_faults
        while faults and (self.recorder.now() < end or dealt < len(faults) or self._struck < least):
            deck, dealt = deck or self.rng.sample(faults, len(faults)), dealt + 1
            # A stay may have left out the last group.
            if self._open_to(name := deck.pop()):
                await self._deal(name, faults)
