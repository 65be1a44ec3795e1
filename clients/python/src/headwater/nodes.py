"""Carries each request to the first of a member's nodes that answers it."""

import copy
import ipaddress
import os
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import partial
from typing import TypeVar

from urllib3 import Timeout
from urllib3.exceptions import HTTPError
from urllib3.util import parse_url

from .errors import ApiError, HeadwaterError, Unreachable
from .pools import PROGRESS, Pools

_FIRST_PATIENCE_S = 0.25
# A try that is given up must send all its bytes again, so a long request gets time for them.
_SLOW_BYTES_PER_S = 125_000
# Lets an answer arrive that a node gives at the caller's deadline.
GRACE_S = 1
# Once one node lacks some history, a slow one gets this long. It may be asking its object store.
_HISTORY_PATIENCE_S = 6
# But for a round, the longest honest reply is a page of a feed, which is under a third of this.
MOST_REPLY_BYTES = 16 << 20
_PIECE_BYTES = 64 << 10

_Reply = TypeVar("_Reply")


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    headers: Mapping[str, str]
    body: bytes | None
    wait_s: float
    deadline: float
    most_bytes: int = MOST_REPLY_BYTES
    # What it asks for is proven to exist, so no refusal counts while another node is sending it.
    must_exist: bool = False
    # A list's cursor may be good only at the member that gave it, so one refusal says nothing.
    continues_list: bool = False


class _Rank(IntEnum):
    """Of several nodes' errors, the highest is raised. No node would mend a request's own."""

    ELSEWHERE = -1
    CONNECTION = 0
    SERVER = 1
    GONE = 2
    COMING = 3
    REQUEST = 4


class _Used(threading.local):
    """The node that a thread asked last."""

    index = 0


class Nodes:
    """A node that fails a request or is slow is left for the next."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        ca_file: str | os.PathLike[str] | None,
        timeout_s: float,
    ) -> None:
        listed = urls.split(",") if isinstance(urls, str) else urls
        self._urls = [_checked(url.strip()) for url in listed]
        if not self._urls:
            raise ValueError("give at least one URL")
        token = token.strip()
        # The HTTP library would quote a bad header, and so the secret, in its error.
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("a token is one word: the contents of its file")
        self.are_several = len(self._urls) > 1
        # Unlike `are_several`, this holds for the copies from `each` too.
        self._others_wait = self.are_several
        self._current, self.timeout_s = 0, timeout_s
        self._headers = {"Authorization": f"Bearer {token}"}
        trust = ssl.create_default_context(cafile=ca_file and os.fspath(ca_file))
        self._pools = {url: Pools(trust) for url in self._urls}
        self._used = _Used()

    def close(self) -> None:
        for pools in self._pools.values():
            pools.of_this_process().clear()

    @property
    def last_used(self) -> int:
        """The node that this thread asked last."""
        return self._used.index

    def move_on(self, index: int | None = None) -> None:
        """Leaves that node and its connection, or else the last used."""
        index = self.last_used if index is None else index
        self._pools[self._urls[index]].renew()
        # Other threads may have left it already.
        if self._current == index:
            self._current = (index + 1) % len(self._urls)

    def each(self, timeout_s: float) -> Iterator["Nodes"]:
        """Every node by itself, on the same connections."""
        for url in self._urls:
            one = copy.copy(self)
            one._urls, one.are_several, one._current, one.timeout_s = [url], False, 0, timeout_s
            one._used = _Used()
            yield one

    def one_at_a_time(self, ask: Callable[["Nodes"], _Reply]) -> _Reply:
        """For a request whose slow copy could undo a later one.

        It goes to the next node only after a node's own refusal, which shows that copy to be over.
        """
        first, all_nodes = self._current, list(self.each(self.timeout_s))
        refusals = []
        for one in all_nodes[first:] + all_nodes[:first]:
            try:
                return ask(one)
            except ApiError as refusal:
                if _rank(refusal) >= _Rank.REQUEST:
                    raise
                refusals.append(refusal)
        raise max(refusals, key=_rank)

    def request(
        self, request: Request, read: Callable[[int, bytes], _Reply], misses: list[HeadwaterError]
    ) -> _Reply:
        """Patience doubles while nodes are slow. An error is raised only if none does better.

        A reply that keeps arriving outlasts its patience only if no other node waits for its turn.
        Otherwise it earns all nodes another try, so a long reply passes in the end.

        `read` takes a reply's status and body. Each try that fails adds to `misses`.
        """
        first, count, began = self._current, len(self._urls), time.monotonic()
        order = [(first + step) % count for step in range(count)]
        sending_s = len(request.body or b"") / _SLOW_BYTES_PER_S
        patience_s = _FIRST_PATIENCE_S + sending_s if self.are_several else self.timeout_s
        deadline = max(request.deadline, began) + GRACE_S
        late = Unreachable(f"no reply from {', '.join(self._urls)} in time")
        failure: HeadwaterError = late
        arriving: set[int] = set()
        rank = partial(_rank, continues_list=request.continues_list)
        while True:
            slow: set[int] = set()
            for index in order:
                if (left_s := deadline - time.monotonic()) <= 0:
                    raise failure
                timeout_s, self._used.index = min(request.wait_s + patience_s, left_s), index
                due = time.monotonic() + timeout_s
                PROGRESS.until, PROGRESS.cutoff = 0, due if self._others_wait else deadline
                try:
                    reply = read(*self._send(index, request, timeout_s))
                except HeadwaterError as error:
                    misses.append(error)
                    arriving.discard(index)
                    if time.monotonic() >= due:
                        slow.add(index)
                        if isinstance(error, Unreachable) and PROGRESS.until > time.monotonic():
                            arriving.add(index)
                    if failure is late or rank(error) >= rank(failure):
                        failure = error
                    if rank(error) < _Rank.REQUEST or (request.must_exist and arriving):
                        self._pools[self._urls[index]].renew()
                        continue
                    if index != first:
                        self._current = index
                    raise
                # A late reply of the first node must not bring other threads back to it.
                if index != first:
                    self._current = index
                return reply
            in_all_s = _HISTORY_PATIENCE_S if rank(failure) >= _Rank.GONE else self.timeout_s
            is_over = time.monotonic() >= began + request.wait_s + in_all_s
            if (is_over and not arriving) or not (slow and self.are_several):
                raise failure
            order.sort(key=slow.__contains__)
            patience_s *= 2

    def _send(self, index: int, request: Request, timeout_s: float) -> tuple[int, bytes]:
        url, data = self._urls[index], bytearray()
        try:
            with (
                self._pools[url]
                .of_this_process()
                .urlopen(
                    request.method,
                    url + request.target,
                    redirect=False,
                    body=request.body,
                    headers={**self._headers, **request.headers},
                    timeout=Timeout(total=timeout_s),
                    preload_content=False,
                    decode_content=False,
                ) as response
            ):
                while piece := response.read1(_PIECE_BYTES):
                    data += piece
                    PROGRESS.note(len(piece), self.timeout_s)
                    if len(data) > request.most_bytes:
                        raise Unreachable(f"the reply from {url} is too long: check the URL")
                return response.status, bytes(data)
        # The HTTP library lets a ValueError out for some damaged replies.
        except (HTTPError, ValueError) as error:
            raise Unreachable(f"no reply from {url}: {error!r}") from error


def _rank(error: HeadwaterError, *, continues_list: bool = False) -> _Rank:
    if not isinstance(error, ApiError):
        return _Rank.CONNECTION
    if error.head or (continues_list and error.code == "bad_request"):
        return _Rank.ELSEWHERE
    of_history = {"pruned": _Rank.GONE, "not_here_yet": _Rank.COMING}
    return of_history.get(error.code, _Rank.SERVER if error.status >= 500 else _Rank.REQUEST)


def _checked(text: str) -> str:
    url = parse_url(text)
    if url.scheme not in ("http", "https"):
        raise ValueError(f"{text!r} is not a member's URL: start it with http:// or https://")
    if url.scheme == "http" and not _is_loopback((url.host or "").strip("[]")):
        raise ValueError(f"{text} would send the token unencrypted: use https")
    return text.rstrip("/")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
