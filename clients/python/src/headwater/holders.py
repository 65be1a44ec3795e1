"""Which wallets may hold a whole batch. A refusal speaks only for the wallet that gives it."""

from collections.abc import Iterator
from contextlib import contextmanager

from urllib3.exceptions import ConnectTimeoutError, NewConnectionError

from .errors import ApiError, HeadwaterError, Unreachable

_IN_DOUBT = (
    "the account does not cover the batch now, but a wallet may have taken an earlier try: "
    "deposit and send it again, or cancel its ids"
)


def is_uncovered(error: HeadwaterError) -> bool:
    return isinstance(error, ApiError) and error.code == "insufficient_funds"


class Holders:
    """Of the tries of one call."""

    def __init__(self, are_several: bool) -> None:
        self._are_several = are_several
        self._urls: set[str | None] = set()

    @contextmanager
    def noting(self) -> Iterator[list[HeadwaterError]]:
        """Gives the list for a request's misses. Its refusal stands only if no holder is left."""
        misses: list[HeadwaterError] = []
        try:
            yield misses
        except HeadwaterError as error:
            for miss in misses:
                if _may_be_taken(miss):
                    self._urls.add(miss.url)
                # A single URL may lead to either wallet of a pair.
                elif is_uncovered(miss) and self._are_several:
                    self._urls.discard(miss.url)
            if is_uncovered(error) and self._urls:
                raise Unreachable(_IN_DOUBT) from error
            raise


def _may_be_taken(miss: HeadwaterError) -> bool:
    if isinstance(miss, ApiError):
        return miss.status >= 500 and miss.code not in ("not_ready", "busy")
    return not isinstance(miss.__cause__, ConnectTimeoutError | NewConnectionError)
