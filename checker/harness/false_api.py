"""The API that a lying member shows to wallets. It stands in front of the real one."""

import asyncio
import contextlib
import random
import re
from collections import defaultdict, deque

import aiohttp
from aiohttp import web

from ..client.codec import Reader, counted, u8, u64
from .cluster import Node
from .service import NETWORK_ERRORS, Port, passes

LIES = ("old_replies", "changed_replies", "false_answers", "swallowed_transfers")
Reply = tuple[int, str, bytes]


class FalseApi:
    def __init__(self, node: Node, rng: random.Random) -> None:
        self.node, self.rng = node, rng
        self._lie: str | None = None
        self._told = 0
        self._replies = defaultdict[str, deque[Reply]](lambda: deque(maxlen=20))
        self._kept: deque[bytes] = deque(maxlen=100)
        self._port = Port()
        node.wallets_url = f"http://{self._port.address}"

    async def serve(self) -> None:
        runner = web.ServerRunner(web.Server(self._answer), shutdown_timeout=0.1)
        await runner.setup()
        try:
            await web.SockSite(runner, self._port.socket).start()
            await asyncio.Future()
        finally:
            await runner.cleanup()

    async def lie(self, calm: asyncio.Event) -> None:
        """After each lie, it passes on the transfers that it had kept."""
        while not await passes(calm, self.rng.uniform(0, 2)):
            self._lie, self._told = self.rng.choice(LIES), 0
            await passes(calm, self.rng.uniform(0.2, 2))
            self.node.recorder.write("lie", name=self._lie, messages=self._told)
            self._lie = None
            while self._kept:
                await self.node.request("POST", "/v1/transfers?wait_ms=0", 1, json={"hex": self._kept.popleft().hex()})

    async def _answer(self, request: web.BaseRequest) -> web.StreamResponse:
        names = ("Authorization", "Accept", "Content-Type", "Headwater-Head")
        headers = {name: request.headers[name] for name in names if name in request.headers}
        url = self.node.url + request.path_qs
        with contextlib.suppress(*NETWORK_ERRORS):
            if request.path == "/v1/stream":
                async with self.node.http.ws_connect(url, headers=headers) as far:
                    return await self._stream(request, far)
            async with self.node.http.request(request.method, url, headers=headers, data=await request.read()) as true:
                status, kind, body = self._twist(request.path, (true.status, true.content_type, await true.read()))
            return web.Response(status=status, content_type=kind, body=body)
        return web.Response(status=502)

    def _twist(self, path: str, true: Reply) -> Reply:
        self._replies[path].append(told := true)
        status, kind, body = true
        if self._lie == "old_replies":
            told = self.rng.choice(self._replies[path])
        elif self._lie == "changed_replies" and body:
            digits = [found.start() for found in re.finditer(rb"\d", body)] if "json" in kind else []
            at = self.rng.choice(digits or range(len(body)))
            told = status, kind, body[:at] + u8(body[at] ^ 1) + body[at + 1 :]
        self._told += told != true
        return told

    def _false_answers(self, frame: bytes) -> bytes:
        """Saved, spent by another, expired, settled, or lacking an input."""
        reader, answers = Reader(frame[1:]), []
        false = [b"\0" + u64(self.rng.randrange(1, 5000)), b"\1\2" + bytes(32), b"\1\3", b"\1\4", b"\2\4\3"]
        for _ in range(reader.number(4)):
            answers.append(reader.take(8) + self.rng.choice(false))
            self._kept.append(reader.take(reader.number(4)))
        self._told += len(answers)
        return u8(0) + counted(answers)

    async def _stream(self, request: web.BaseRequest, far: aiohttp.ClientWebSocketResponse) -> web.StreamResponse:
        near = web.WebSocketResponse()
        near.headers["Headwater-Format"] = "3"
        await near.prepare(request)

        async def pass_answers() -> None:
            with contextlib.suppress(*NETWORK_ERRORS):
                async for message in far:
                    if message.type is aiohttp.WSMsgType.BINARY:
                        await near.send_bytes(message.data)
            await near.close()

        answers = asyncio.create_task(pass_answers())
        with contextlib.suppress(*NETWORK_ERRORS):
            async for message in near:
                if message.type is not aiohttp.WSMsgType.BINARY:
                    break
                lie = self._lie if message.data[0] == 0 else None
                if lie in ("false_answers", "swallowed_transfers"):
                    await near.send_bytes(self._false_answers(message.data))
                if lie != "swallowed_transfers":
                    await far.send_bytes(message.data)
        answers.cancel()
        return near
