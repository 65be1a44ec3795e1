"""The program behind a `Proxy`. It carries one link's bytes, and ends when its input does.

Its argument is the descriptor of a listening socket. Each line of input is a `Setting` as JSON, which it
answers with an empty line once that holds. It imports only the standard library, so that it starts quickly.
"""

import asyncio
import contextlib
import json
import socket
import sys
from dataclasses import dataclass, field

DIRECTIONS = ("up", "down")


@dataclass
class Setting:
    port: int
    # In hex: what to send there first.
    opening: str = ""
    held: list[str] = field(default_factory=list)
    is_cut: bool = False


class Carrier:
    def __init__(self) -> None:
        self._setting = Setting(0, is_cut=True)
        self._flowing = {direction: asyncio.Event() for direction in DIRECTIONS}
        self._writers: set[asyncio.StreamWriter] = set()

    def apply(self, setting: Setting) -> None:
        self._setting = setting
        for direction, flowing in self._flowing.items():
            if direction in setting.held:
                flowing.clear()
            else:
                flowing.set()
        for writer in self._writers if setting.is_cut else ():
            writer.transport.abort()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        pair, setting = [writer], self._setting
        # Cancellation only comes when the run is over, and asyncio would log it as an error.
        with contextlib.suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", setting.port)
            far_writer.write(bytes.fromhex(setting.opening))
            pair.append(far_writer)
            if not self._setting.is_cut:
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


async def main() -> None:
    carrier, settings = Carrier(), asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(settings), sys.stdin)
    listener = socket.socket(fileno=int(sys.argv[1]))
    server = await asyncio.start_server(carrier.serve, sock=listener, start_serving=False)
    async for line in settings:
        carrier.apply(Setting(**json.loads(line)))
        await server.start_serving()
        print(flush=True)


if __name__ == "__main__":
    asyncio.run(main())
