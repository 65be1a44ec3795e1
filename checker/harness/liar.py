"""Makes members lie to their peers. Each runs the real node, and `checker/liar` rewrites its messages."""

import contextlib
import random
from collections.abc import AsyncIterator

from ..client.codec import Json, u8
from ..client.transfers import Transfer, output, sign
from .cluster import Node
from .service import Port, Service
from .traders import Traders

NO_LIE: Json = {"lie": None, "victims": []}


class Liar:
    def __init__(self, traders: Traders, rng: random.Random) -> None:
        self.traders, self.cluster, self.rng = traders, traders.cluster, rng
        cluster = self.cluster
        self._mouths = {it: Service(it.folder / "liar", cluster.http, cluster.recorder) for it in cluster.liars}
        cluster.helpers += self._mouths.values()
        self._links_ports: dict[int, int] = {}

    async def start(self) -> None:
        for liar, mouth in self._mouths.items():
            port = Port()
            mouth.command = [str(self.cluster.plan.liar_binary), mouth.port.address, port.address]
            mouth.command += [str(self.cluster.folder)]
            await mouth.start()
            await mouth.insist("/lie", NO_LIE)
            port.socket.close()
            self._links_ports[liar.index] = port.number
        self.relink()

    def relink(self) -> None:
        """On a new link a liar's node says again whatever was kept back. Of two liars, the first lies to the other."""
        for pair, link in self.cluster.links.items():
            if liars := self._links_ports.keys() & pair:
                target = link.target_port.to_bytes(2, "big") + u8(pair[0] == min(liars))
                link.lead_to(self._links_ports[min(liars)], target)

    @contextlib.asynccontextmanager
    async def telling(self, *lies: str, to_all: bool = False) -> AsyncIterator[list[Node]]:
        """Each liar picks its own lie and victims. Gives the nodes that are told any."""
        members, victims = self.cluster.members, set[Node]()
        honest = [member for member in members if member not in self._mouths]
        chosen = {mouth: self.rng.choice(lies) for mouth in self._mouths.values()}
        for mouth, lie in chosen.items():
            its = members if to_all else self.rng.sample(honest, self.rng.randint(1, len(honest)))
            await mouth.insist("/lie", {"lie": lie, "victims": list(map(members.index, its))})
            victims.update(its)
        yield [node for member in honest if member in victims for node in member.group]
        for mouth, lie in chosen.items():
            self.cluster.recorder.write("lie", name=lie, messages=await mouth.insist("/lie", NO_LIE))
        self.relink()

    async def smuggle(self) -> None:
        for liar in self._mouths:
            if self.traders.coins:
                await self._fill_lane(liar)

    async def _fill_lane(self, liar: Node) -> None:
        """Puts into it what no honest member would pass on, beside one sound transfer."""
        traders = self.traders
        coin, thief = traders.coins.popleft(), traders.new_key()
        stolen, forged = (traders.build([coin], [output(coin.amount, thief.address, bytes([n]))]) for n in range(2))
        false = [forged.witnesses[0] | {"signature": thief.sign("headwater/transfer", forged.id)}]
        unsigned = [sign(stolen.body, [thief]), Transfer(forged.id, forged.body, false)]
        signed = [
            traders.build([coin], [output(coin.amount + 1, thief.address)]),
            traders.build([coin], [output(coin.amount, thief.address, asset=1)]),
            traders.build([coin, coin], [output(2 * coin.amount, thief.address)]),
            traders.build([coin], valid_from=0, valid_until=1),
            traders.build([coin], valid_from=10**9, valid_until=None),
            sound := traders.build([coin], valid_until=None),
            traders.build([coin]),
            sound,
        ]
        for transfer in unsigned + signed:
            traders.submitter.note(liar, transfer, transfer in signed, None, None)
        self.cluster.recorder.write("smuggled", node=liar.index, sound=sound.id)
        await self._mouths[liar].insist("/lane", [list(transfer.encode()) for transfer in unsigned + signed])
