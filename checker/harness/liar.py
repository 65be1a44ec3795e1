"""Makes one member lie to its peers. Its node is the real one, and `checker/liar` rewrites its messages."""

import contextlib
import random
from collections.abc import AsyncIterator

from ..client.codec import u8
from ..client.transfers import Transfer, output, sign
from .cluster import Node
from .service import Port, Service
from .traders import Traders


class Liar:
    def __init__(self, traders: Traders, rng: random.Random) -> None:
        self.traders, self.cluster, self.rng = traders, traders.cluster, rng
        self._service = Service(self.cluster.folder / "liar", self.cluster.http, self.cluster.recorder)
        self.cluster.helpers.append(self._service)
        self._links_port = 0

    async def start(self) -> None:
        if binary := self.cluster.plan.liar_binary:
            port = Port()
            self._service.command = [binary, self._service.port.address, port.address, str(self.cluster.folder)]
            await self._service.start()
            await self._service.insist("/lie", {"lie": None, "victims": []})
            port.socket.close()
            self._links_port = port.number
            self.relink()

    def relink(self) -> None:
        """On a new link the liar's node says again whatever was kept back."""
        for pair, link in self.cluster.links.items():
            if (liar := self.cluster.liar) and liar.index in pair:
                link.detour = (self._links_port, link.target_port.to_bytes(2, "big") + u8(pair[0] == liar.index))
                link.lead_to(link.target_port)

    @contextlib.asynccontextmanager
    async def telling(self, lie: str, to_all: bool = False) -> AsyncIterator[list[Node]]:
        """Gives the nodes that it is told to."""
        members = self.cluster.members
        honest = [member for member in members if member is not self.cluster.liar]
        victims = self.rng.sample(honest, len(honest) if to_all else self.rng.randint(1, len(honest)))
        await self._service.insist("/lie", {"lie": lie, "victims": list(map(members.index, victims))})
        yield [node for member in victims for node in member.group]
        told = await self._service.insist("/lie", {"lie": None, "victims": []})
        self.cluster.recorder.write("lie", name=lie, messages=told)
        self.relink()

    async def smuggle(self) -> None:
        """Puts into the liar's lane what no honest member would pass on, beside one sound transfer."""
        traders, liar = self.traders, self.cluster.liar
        if not liar or not traders.coins:
            return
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
        self.cluster.recorder.write("smuggled", sound=sound.id)
        await self._service.insist("/lane", [list(transfer.encode()) for transfer in unsigned + signed])
