"""Connections that give a reply up once it hardly moves. The library's would wait for any drip."""

import io
import os
import socket
import ssl
import threading
import time
from http.client import HTTPResponse
from typing import Any

from urllib3 import HTTPConnectionPool, HTTPSConnectionPool, PoolManager
from urllib3.connection import HTTPConnection, HTTPSConnection

_KEPT_CONNECTIONS = 64
# A node that refuses much must not also get a handshake for each refusal.
_RENEWAL_GAP_S = 1
# A reply that comes slower than this earns no time, so that no server can hold a call with a drip.
_SLOWEST_BYTES_PER_S = 16_000


class _Progress(threading.local):
    """The time that the body of a thread's present reply has earned by arriving."""

    until = 0.0
    # It may use none of that time after this.
    cutoff = 0.0

    def note(self, count: int, longest_gap_s: float) -> None:
        now = time.monotonic()
        earned = max(self.until, now) + count / _SLOWEST_BYTES_PER_S
        self.until = min(earned, now + longest_gap_s)


PROGRESS = _Progress()


class _WhileMoving(io.RawIOBase):
    def __init__(self, raw: io.RawIOBase, source: socket.socket) -> None:
        self._raw, self._source = raw, source
        self._due = time.monotonic() + (source.gettimeout() or 0)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        earned = min(PROGRESS.until, PROGRESS.cutoff)
        if (left_s := max(self._due, earned) - time.monotonic()) <= 0:
            raise TimeoutError("the reply is still arriving")
        self._source.settimeout(left_s)
        return self._raw.readinto(buffer)

    def close(self) -> None:
        self._raw.close()
        super().close()


class _Response(HTTPResponse):
    def __init__(self, source: socket.socket, *arguments: Any, **named: Any) -> None:
        super().__init__(source, *arguments, **named)
        self.fp = io.BufferedReader(_WhileMoving(self.fp.detach(), source))


class _Plain(HTTPConnection):
    response_class = _Response


class _Secure(HTTPSConnection):
    response_class = _Response


class _PlainPool(HTTPConnectionPool):
    ConnectionCls = _Plain


class _SecurePool(HTTPSConnectionPool):
    ConnectionCls = _Secure


class Pools:
    """They follow no redirect and use no proxy, so only the URLs given see the token."""

    def __init__(self, trust: ssl.SSLContext) -> None:
        self._trust, self._next_renewal = trust, 0.0
        self._owned = (os.getpid(), self._open())

    def of_this_process(self) -> PoolManager:
        """A forked child that shared its parent's connections would read others' replies."""
        if self._owned[0] != os.getpid():
            self._owned = (os.getpid(), self._open())
        return self._owned[1]

    def renew(self) -> None:
        """Has later requests take new connections, which a balancer may lead to another node."""
        if time.monotonic() >= self._next_renewal:
            self._next_renewal = time.monotonic() + _RENEWAL_GAP_S
            self.of_this_process().clear()

    def _open(self) -> PoolManager:
        pools = PoolManager(maxsize=_KEPT_CONNECTIONS, retries=False, ssl_context=self._trust)
        pools.pool_classes_by_scheme = {"http": _PlainPool, "https": _SecurePool}
        return pools
