"""One request and its reply, to a member or to a wallet service."""

import hashlib
import math
import os
import random
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Self, TypeVar, cast
from urllib.parse import quote, urlencode

from pydantic import ValidationError

from .errors import ApiError, HeadwaterError, Unreachable
from .model import Model
from .nodes import MOST_REPLY_BYTES, Nodes, Request
from .replies import Answer, ErrorBody, Problem

_Reply = TypeVar("_Reply", bound=Model)
_Cursor = TypeVar("_Cursor")
_Read = TypeVar("_Read")
Query = dict[str, str | int | None]


class Connected:
    """Holds connections until it is closed, or its `with` block ends."""

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 30,
    ) -> None:
        self._nodes = Nodes(url, token, ca_file, timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._nodes.close()


def call(
    nodes: Nodes,
    reply: type[_Reply],
    path: str,
    query: Mapping[str, str | int | None] | None = None,
    *,
    method: str | None = None,
    wait_ms: int | None = None,
    body: bytes | None = None,
    head: str | None = None,
    as_of: int | None = None,
    deadline: float = math.inf,
    misses: list[HeadwaterError] | None = None,
    is_for_it: Callable[[_Reply], bool] | None = None,
    most_bytes: int = MOST_REPLY_BYTES,
) -> _Reply:
    """No node is asked to wait past `deadline`, which is on the monotonic clock.

    `is_for_it` says whether a reply names what was asked. Any other counts as no reply.
    """
    if wait_ms is not None:
        wait_ms = int(max(0, min(wait_ms, (deadline - time.monotonic()) * 1000)))
    given = {
        name: str(it).lower() if isinstance(it, bool) else it
        for name, it in {**(query or {}), "wait_ms": wait_ms}.items()
        if it is not None
    }
    headers = {} if body is None else {"Content-Type": "application/octet-stream"}
    headers |= {"Headwater-Head": head} if head else {}
    headers |= {} if as_of is None else {"Headwater-As-Of": str(as_of)}
    target = path + (f"?{urlencode(given)}" if given else "")
    method = method or ("GET" if body is None else "POST")
    wait_s = (wait_ms or 0) / 1000
    request = Request(
        method, target, headers, body, wait_s, deadline, most_bytes, continues_list="after" in given
    )
    try:
        return _send(
            nodes, request, partial(_read, reply, is_for_it), [] if misses is None else misses
        )
    except _LacksHistory as lack:
        return cast(_Reply, lack.answer)


def call_for_proven(
    nodes: Nodes, target: str, head: str, most_bytes: int, check: Callable[[bytes], _Read]
) -> _Read:
    """For bytes that are proven to exist. A node whose bytes fail `check` is passed over."""

    def read(status: int, data: bytes) -> _Read:
        if status >= 300:
            _read(ErrorBody, None, status, data)
        return check(data)

    headers = {"Headwater-Head": head}
    request = Request("GET", target, headers, None, 0, math.inf, most_bytes, must_exist=True)
    return _send(nodes, request, read, [])


def _send(
    nodes: Nodes,
    request: Request,
    read: Callable[[int, bytes], _Read],
    misses: list[HeadwaterError],
) -> _Read:
    """A read waits out a rate limit, as it may be one of many that belong together."""
    end, pauses = min(request.deadline, time.monotonic() + nodes.timeout_s), pauses_s()
    while True:
        try:
            return nodes.request(request, read, misses)
        except ApiError as error:
            if request.method != "GET" or error.code != "rate_limited":
                raise
            # A liar could say this for ever.
            if nodes.are_several:
                nodes.move_on()
            if time.monotonic() + (pause_s := next(pauses)) >= end:
                raise
        time.sleep(pause_s)


class _LacksHistory(ApiError):
    """An answer that another node may better, so it is passed over as that error would be."""

    def __init__(self, answer: Answer) -> None:
        code = "pruned" if answer.code == "history_gone" else "not_here_yet"
        super().__init__(200, Problem(code=code, message=answer.message))
        self.answer = answer


def for_all_tries(answer: Answer, misses: Sequence[HeadwaterError]) -> Answer:
    """One node's refusal does not speak for another that gave no answer, and may have taken it."""
    if answer.can_retry and not all(isinstance(it, _LacksHistory) for it in misses):
        message = f"another node may have taken it; send the same bytes again ({answer.message})"
        unknown = {"outcome": "unknown", "code": None, "can_retry": None, "message": message}
        return answer.model_copy(update=unknown)
    return answer


def _read(
    model: type[_Reply], is_for_it: Callable[[_Reply], bool] | None, status: int, data: bytes
) -> _Reply:
    try:
        if status >= 300:
            raise ApiError(status, ErrorBody.model_validate_json(data).error)
        reply = model.model_validate_json(data)
    except ValidationError as error:
        message = f"the reply (HTTP {status}) is not Headwater's: check the URL"
        raise Unreachable(message) from error
    if is_for_it and not is_for_it(reply):
        raise Unreachable("the reply is to another request: check what stands before the server")
    if isinstance(reply, Answer) and reply.code in ("history_gone", "not_here_yet"):
        raise _LacksHistory(reply)
    return reply


def unless_circular(seen: set[object], cursor: _Cursor) -> _Cursor:
    """Notes a list's next cursor in `seen`. A list that comes back to one would never end."""
    # A cursor can be long, so only its hash is kept.
    if (mark := hashlib.sha256(repr(cursor).encode()).digest()) in seen:
        raise Unreachable("its list never ends, as it leads back to an earlier page")
    seen.add(mark)
    return cursor


def require_time(deadline: float, what: str) -> None:
    if time.monotonic() > deadline:
        raise Unreachable(f"time is up, and {what}")


def leave_if_stuck(nodes: Nodes, cursor: str | None, next_cursor: str, caught_up: bool) -> None:
    """A node that is cut off gives empty pages without end."""
    if next_cursor == cursor and not caught_up:
        nodes.move_on()


def segment(text: str) -> str:
    return quote(text, safe="")


def advised_s(retry_after_ms: int | None) -> float:
    """With jitter, so that a member's clients do not return together."""
    return (retry_after_ms or 0) / 1000 * random.uniform(1, 1.5)


def pauses_s() -> Iterator[float]:
    longest_s = 0.05
    while True:
        yield random.uniform(longest_s / 2, longest_s)
        longest_s = min(2 * longest_s, 2.0)
