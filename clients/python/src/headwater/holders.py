"""Whether a wallet may hold a batch. A refusal speaks only for the try that gets it."""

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

    def __init__(self) -> None:
        self.is_in_doubt = False

    @contextmanager
    def noting(self) -> Iterator[list[HeadwaterError]]:
        """Gives the list for a request's misses. Its refusal stands only if no try is in doubt."""
        misses: list[HeadwaterError] = []
        try:
            yield misses
        except HeadwaterError as error:
            # A try with no reply may still be on its way, so no later refusal ends the doubt.
            self.is_in_doubt |= any(map(_may_be_taken, misses))
            if is_uncovered(error) and self.is_in_doubt:
                raise Unreachable(_IN_DOUBT) from error
            raise


def _may_be_taken(miss: HeadwaterError) -> bool:
    if isinstance(miss, ApiError):
        return miss.status >= 500 and miss.code not in ("not_ready", "busy")
    return not isinstance(miss.__cause__, ConnectTimeoutError | NewConnectionError)
