"""One child process that serves HTTP on a port of its own."""

import asyncio
import contextlib
import ctypes
import os
import resource
import signal
import socket
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import aiohttp

from ..client.codec import Json
from ..record import Recorder

PATIENCE_S = 90.0
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)
NETWORK_ERRORS = (aiohttp.ClientError, OSError, TimeoutError)
NO_REPLY = {"error": {"code": "no_reply"}}


class Stuck(Exception):
    """Something that should happen did not, with no fault left to excuse it."""


async def until(what: str, holds: Callable[[], Awaitable[object]], patience_s: float = PATIENCE_S) -> None:
    deadline = asyncio.get_running_loop().time() + patience_s
    while not await holds():
        if asyncio.get_running_loop().time() > deadline:
            raise Stuck(f"waited {patience_s:.0f} s until {what}")
        await asyncio.sleep(0.03)


async def passes(event: asyncio.Event, within_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), within_s)
    return event.is_set()


class Port:
    """Stays bound without listening, so that no stranger gets the port while its process is down."""

    def __init__(self) -> None:
        self.socket = socket.socket()
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(("127.0.0.1", 0))
        self.number: int = self.socket.getsockname()[1]
        self.address = self.listen = f"127.0.0.1:{self.number}"

    def move(self, host: str, number: int) -> None:
        """To a fixed port that other machines can reach."""
        self.number, self.address, self.listen = number, f"{host}:{number}", f"0.0.0.0:{number}"


def child_environment() -> dict[str, str]:
    """Without the caller's settings, which could point a command at a real node or ledger."""
    return {name: value for name, value in os.environ.items() if not name.startswith("HEADWATER_")}


class Api:
    """A client of one HTTP API. `index` is a node's number in the record."""

    def __init__(self, url: str, http: aiohttp.ClientSession, token: str = "", index: int = -1) -> None:
        self.url, self.http, self.token, self.index = url, http, token, index

    @property
    def authorization(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}"}

    async def request(self, method: str, path: str, timeout_s: float = 12, **options: Any) -> Any:
        """The reply's JSON. With no reply, an error with the code `no_reply`."""
        limit = aiohttp.ClientTimeout(total=timeout_s)
        try:
            async with self.http.request(
                method,
                self.url + path,
                headers=self.authorization | options.pop("headers", {}),
                timeout=limit,
                **options,
            ) as reply:
                if reply.content_type == "application/json":
                    body = await reply.json()
                    return body if reply.ok or not isinstance(body, dict) else body | {"http_status": reply.status}
                return {"status": reply.status, "bytes": (await reply.read()).hex()}
        except NETWORK_ERRORS:
            return NO_REPLY

    async def get(self, path: str, timeout_s: float = 12) -> Json:
        reply: Json = await self.request("GET", path, timeout_s)
        return reply

    async def post(self, path: str, body: object) -> Json:
        reply: Json = await self.request("POST", path, json=body)
        return reply


class Service(Api):
    def __init__(self, folder: Path, http: aiohttp.ClientSession, recorder: Recorder) -> None:
        folder.mkdir(exist_ok=True)
        self.folder, self.recorder = folder, recorder
        self.port = Port()
        super().__init__(f"http://{self.port.address}", http)
        self.command: list[str] = []
        self.turn = asyncio.Lock()
        self.starts = 0
        # On another machine it is taken to run, and cannot be started or stopped from here.
        self.is_elsewhere = False
        self._process: asyncio.subprocess.Process | None = None
        self._watcher: asyncio.Task[None] | None = None
        self._signalled = self._disk_full = False

    @property
    def running(self) -> bool:
        return self.is_elsewhere or (self._process is not None and self._process.returncode is None)

    @property
    def runs_from_memory(self) -> bool:
        """As a staged program does."""
        return self._process is not None and os.readlink(f"/proc/{self._process.pid}/exe").startswith("/memfd:")

    async def start(self, disk_full: bool = False) -> None:
        def prepare() -> None:
            LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            if disk_full:
                resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

        if self.running:
            return
        self.starts += 1
        self._signalled, self._disk_full = False, disk_full
        # SIGXFSZ stays ignored, as in Python, so that a write past the size limit fails as on a full disk.
        self._process = await asyncio.create_subprocess_exec(
            *self.command,
            cwd=self.folder,
            env=child_environment(),
            preexec_fn=prepare,
            restore_signals=False,
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        self._watcher = asyncio.create_task(self._watch(self._process))

    async def _watch(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdout
        with (self.folder / "log.txt").open("a", buffering=1) as log:
            log.write(f"{self.recorder.now():.3f} ---- start {self.starts}\n")
            async for line in process.stdout:
                text = line.decode(errors="replace")
                log.write(f"{self.recorder.now():.3f} {text}")
                if "panicked" in text:
                    self.recorder.write("panic", process=self.folder.name, text=text)
        status = await process.wait()
        self.recorder.write(
            "exited", process=self.folder.name, status=status, signalled=self._signalled, disk_full=self._disk_full
        )

    def signal(self, number: int) -> None:
        if self._process and self.running:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._process.pid, number)

    async def stop(self, number: int = 9) -> None:
        self._signalled = True
        self.signal(number)
        if self._watcher and not (await asyncio.wait([self._watcher], timeout=PATIENCE_S))[0]:
            raise Stuck(f"{self.folder.name} ignored signal {number}")

    def fill_disk(self) -> None:
        if self._process and self.running:
            self._disk_full = True
            resource.prlimit(self._process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    async def insist(self, path: str, body: object = None) -> Any:
        """Repeats a request until it gets a reply that is no error."""
        reply: Any = None

        async def answered() -> bool:
            nonlocal reply
            reply = await (self.get(path) if body is None else self.post(path, body))
            return not (isinstance(reply, dict) and "error" in reply)

        try:
            await until(f"{self.folder.name} answered {path}", answered)
        except Stuck as stuck:
            raise Stuck(f"{stuck}: {reply}") from None
        return reply
