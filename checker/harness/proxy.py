"""A TCP proxy on loopback that can hold back or cut what passes through it."""

import asyncio
import contextlib


class Proxy:
    def __init__(self, target_port: int) -> None:
        self.target_port, self.port = target_port, 0
        # A port to go through, and what to tell it first.
        self.detour: tuple[int, bytes] | None = None
        self._flowing = {"up": asyncio.Event(), "down": asyncio.Event()}
        self._refusing = False
        self._writers: set[asyncio.StreamWriter] = set()
        self.heal()

    async def start(self) -> asyncio.Server:
        server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        self.port = server.sockets[0].getsockname()[1]
        return server

    def hold(self, *directions: str) -> None:
        """Bytes wait and connections stay open, as when packets are lost. `up` is toward the target."""
        for direction in directions:
            self._flowing[direction].clear()

    def cut(self) -> None:
        self._refusing = True
        for writer in self._writers:
            writer.transport.abort()

    def lead_to(self, target_port: int) -> None:
        self.cut()
        self.target_port = target_port
        self.heal()

    def heal(self) -> None:
        self._refusing = False
        for flowing in self._flowing.values():
            flowing.set()

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        pair = [writer]
        # Cancellation only comes when the run is over, and asyncio would log it as an error.
        with contextlib.suppress(OSError, asyncio.CancelledError):
            port, opening = self.detour or (self.target_port, b"")
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            far_writer.write(opening)
            pair.append(far_writer)
            if not self._refusing:
                self._writers.update(pair)
                await asyncio.gather(self._pump(reader, far_writer, "up"), self._pump(far_reader, writer, "down"))
        for end in pair:
            self._writers.discard(end)
            end.transport.abort()

    async def _pump(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, direction: str) -> None:
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                await self._flowing[direction].wait()
                sink.write(data)
                await sink.drain()
        await self._flowing[direction].wait()
        sink.close()
