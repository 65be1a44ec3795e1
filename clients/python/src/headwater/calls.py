"""One request and its reply, to a member or to a wallet service."""

import os
import random
from collections.abc import Iterator, Mapping, Sequence
from typing import Self, TypeVar
from urllib.parse import quote

from pydantic import ValidationError

from .errors import ApiError, Unreachable
from .model import Model
from .nodes import Nodes
from .replies import ErrorBody

_Reply = TypeVar("_Reply", bound=Model)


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
    wait_ms: int | None = None,
    body: bytes | None = None,
) -> _Reply:
    query = {**(query or {}), "wait_ms": wait_ms}
    given = {name: value for name, value in query.items() if value is not None}
    response = nodes.request(path, given, body, (wait_ms or 0) / 1000)
    try:
        if response.status < 300:
            return reply.model_validate_json(response.data)
        problem = ErrorBody.model_validate_json(response.data).error
    except ValidationError as error:
        message = f"the reply (HTTP {response.status}) is not Headwater's: check the URL"
        raise Unreachable(message) from error
    raise ApiError(response.status, **problem.model_dump())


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
