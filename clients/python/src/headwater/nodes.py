"""Carries each request to the first of a member's nodes that answers it."""

import ipaddress
import os
import ssl
import time
from collections.abc import Mapping, Sequence
from urllib.parse import urlencode

from urllib3 import BaseHTTPResponse, PoolManager
from urllib3.exceptions import HTTPError, NewConnectionError
from urllib3.exceptions import TimeoutError as TimedOut
from urllib3.util import parse_url

from .errors import Unreachable

_FIRST_PATIENCE_S = 0.25
_KEPT_CONNECTIONS = 64
_BYTES = {"Content-Type": "application/octet-stream"}


class Nodes:
    """Every request is safe to repeat, so a node that fails it or is slow is left for the next."""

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
        self._current, self._timeout_s = 0, timeout_s
        self._headers = {"Authorization": f"Bearer {token}"}
        # It follows no redirect and uses no proxy, so only these nodes see the token.
        self._http = PoolManager(
            maxsize=_KEPT_CONNECTIONS,
            retries=False,
            ssl_context=ssl.create_default_context(cafile=ca_file and os.fspath(ca_file)),
        )

    def close(self) -> None:
        self._http.clear()

    def move_on(self) -> None:
        """Starts the next request at another node."""
        self._current = (self._current + 1) % len(self._urls)

    def request(
        self, path: str, query: Mapping[str, str | int], body: bytes | None, wait_s: float
    ) -> BaseHTTPResponse:
        """Patience doubles while nodes are slow. A server's error is given only if all fail."""
        first, count = self._current, len(self._urls)
        order = [(first + step) % count for step in range(count)]
        patience_s = _FIRST_PATIENCE_S if self.are_several else self._timeout_s
        deadline = time.monotonic() + wait_s + self._timeout_s
        failure: BaseHTTPResponse | None = None
        cause: HTTPError | None = None
        while True:
            slow: set[int] = set()
            for index in order:
                try:
                    response = self._send(index, path, query, body, wait_s + patience_s)
                except HTTPError as error:
                    cause = error
                    # The library counts a refused connection among its time-outs.
                    if isinstance(error, TimedOut) and not isinstance(error, NewConnectionError):
                        slow.add(index)
                    continue
                if response.status < 500:
                    self._current = index
                    return response
                failure = response
            if not (slow and self.are_several) or time.monotonic() >= deadline:
                if failure is not None:
                    return failure
                raise Unreachable(f"no reply from {', '.join(self._urls)}: {cause!r}") from cause
            order.sort(key=slow.__contains__)
            patience_s *= 2

    def _send(
        self,
        index: int,
        path: str,
        query: Mapping[str, str | int],
        body: bytes | None,
        timeout_s: float,
    ) -> BaseHTTPResponse:
        return self._http.urlopen(
            "GET" if body is None else "POST",
            self._urls[index] + path + (f"?{urlencode(query)}" if query else ""),
            redirect=False,
            body=body,
            headers=self._headers | ({} if body is None else _BYTES),
            timeout=timeout_s,
        )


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
