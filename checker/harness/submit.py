"""Sends transfers over HTTP and WebSockets, and records every submission and every answer."""

import asyncio
import contextlib
import itertools
import random
from collections import defaultdict

import aiohttp

from ..client.codec import Json
from ..client.stream import advice_in, answers_in, submit_frame
from ..client.transfers import Transfer
from ..record import Recorder
from .service import NETWORK_ERRORS, Api

NO_ANSWER: Json = {"outcome": "none"}


class Stream:
    def __init__(self, number: int, socket: aiohttp.ClientWebSocketResponse) -> None:
        self.number, self.socket = number, socket
        self.open = True
        self.unanswered: dict[int, asyncio.Future[Json]] = {}
        self.reader: asyncio.Task[None] | None = None


class Submitter:
    def __init__(self, recorder: Recorder, rng: random.Random, asks_advice: bool, first_tag: int = 0) -> None:
        self.recorder, self.rng = recorder, rng
        self._stream_path = "/v1/stream?retry_after=true" if asks_advice else "/v1/stream"
        self._numbers = itertools.count(first_tag)
        self._streams: dict[int, Stream] = {}
        self._dialling = defaultdict[int, asyncio.Lock](asyncio.Lock)

    def note(self, node: Api, transfer: Transfer, good_witness: bool, stream: int | None, wait_ms: int | None) -> int:
        tag = next(self._numbers)
        self.recorder.write(
            "sent", tag=tag, node=node.index, id=transfer.id, stream=stream, good_witness=good_witness, wait_ms=wait_ms
        )
        return tag

    async def send(self, node: Api, transfer: Transfer, good_witness: bool = True) -> Json:
        if self.rng.random() < 0.7:
            return (await self.pipeline(node, [transfer], good_witness))[0]
        forms: list[Json] = [
            {"json": {"body": transfer.body, "witnesses": transfer.witnesses}},
            {"json": {"hex": transfer.encode().hex()}},
            {"data": transfer.encode(), "headers": {"Content-Type": "application/octet-stream"}},
        ]
        wait_ms = self.rng.choice([0, 20, 2000, 2000, 2000])
        tag = self.note(node, transfer, good_witness, None, wait_ms)
        answer: Json = await node.request("POST", f"/v1/transfers?wait_ms={wait_ms}", 4, **self.rng.choice(forms))
        if "error" in answer:
            return NO_ANSWER
        answer.pop("message")
        self.recorder.write("answer", tag=tag, answer=answer)
        return answer

    async def pipeline(
        self, node: Api, transfers: list[Transfer], good_witness: bool = True, patience_s: float = 3
    ) -> list[Json]:
        """Sends them in order on one connection. An answer that comes too late for the caller is still recorded."""
        stream = await self._stream_to(node)
        if stream is None:
            return [NO_ANSWER] * len(transfers)
        tagged = [(self.note(node, each, good_witness, stream.number, None), each.encode()) for each in transfers]
        futures = [stream.unanswered.setdefault(tag, asyncio.Future()) for tag, _ in tagged]
        with contextlib.suppress(*NETWORK_ERRORS):
            await stream.socket.send_bytes(submit_frame(tagged))
        await asyncio.wait(futures, timeout=patience_s)
        return [future.result() if future.done() else NO_ANSWER for future in futures]

    async def _stream_to(self, node: Api) -> Stream | None:
        with contextlib.suppress(*NETWORK_ERRORS):
            async with asyncio.timeout(1), self._dialling[node.index]:
                stream = self._streams.get(node.index)
                if stream is None or not stream.open:
                    socket = await node.http.ws_connect(node.url + self._stream_path, headers=node.authorization)
                    stream = self._streams[node.index] = Stream(next(self._numbers), socket)
                    stream.reader = asyncio.create_task(self._read(stream))
                return stream
        return None

    async def _read(self, stream: Stream) -> None:
        advice_ms: int | None = None
        async for message in stream.socket:
            if message.type is aiohttp.WSMsgType.BINARY:
                given_ms, advice_ms = advice_ms, advice_in(message.data)
                for tag, answer in answers_in(message.data) if advice_ms is None else []:
                    if given_ms is not None and answer["outcome"] == "refused":
                        answer["retry_after_ms"] = given_ms
                    self.recorder.write("answer", tag=tag, answer=answer)
                    if answer["outcome"] != "pending" and (future := stream.unanswered.pop(tag, None)):
                        future.set_result(answer)
        stream.open = False
        for future in stream.unanswered.values():
            future.set_result(NO_ANSWER)

    async def drain(self, patience_s: float) -> None:
        """Waits for the answers owed on live connections, and records which connections those are."""
        live = [stream for stream in self._streams.values() if stream.open]
        if owed := [future for stream in live for future in stream.unanswered.values()]:
            await asyncio.wait(owed, timeout=patience_s)
        self.recorder.write("drained", streams=[stream.number for stream in live if stream.open])

    async def close(self) -> None:
        for stream in self._streams.values():
            await stream.socket.close()
