"""Keeps a call to a wallet service in one head, as its ids mean nothing in the next."""

from collections.abc import Mapping
from functools import partial
from typing import TypeVar

from .calls import call, segment
from .errors import ApiError, HeadwaterError
from .model import Model
from .nodes import Nodes

_Reply = TypeVar("_Reply", bound=Model)

_PARTNER_WAIT_MS = 2000


class OneHead:
    """The caller's head, or else the first that a wallet names in this call."""

    def __init__(self, nodes: Nodes, head: str | None) -> None:
        self._nodes, self._head, self._is_certain = nodes, head, head is not None

    def send(
        self,
        reply: type[_Reply],
        path: str,
        query: Mapping[str, str] | None,
        body: bytes | None,
        wait_ms: int | None,
        deadline: float,
    ) -> _Reply:
        request = partial(call, self._nodes, reply, path, query, head=self._head, body=body)
        try:
            return request(wait_ms=wait_ms, deadline=deadline)
        except ApiError as error:
            if not (error.code == "conflict" and self._head and self._nodes.are_several):
                raise
        self._nodes.move_on()
        return request(wait_ms=wait_ms, deadline=deadline)

    def note(self, head: str | None, unpaid_id: str | None, deadline: float) -> None:
        """Takes in a report. Raises if its id is unpaid in one head, and may be paid in another."""
        self._head = self._head or head
        if self._is_certain or not (unpaid_id and self._head and self._nodes.are_several):
            return
        self._nodes.move_on()
        path, wait_ms = f"/v1/payments/{segment(unpaid_id)}", _PARTNER_WAIT_MS
        try:
            call(self._nodes, Model, path, wait_ms=wait_ms, head=self._head, deadline=deadline)
        except HeadwaterError as error:
            if isinstance(error, ApiError) and error.code == "conflict":
                message = (
                    f"the wallets are in different heads, and one may have paid {unpaid_id}: "
                    "give the client the order's `head`, or stop the wallet whose head has ended"
                )
                raise ApiError(error.status, error.code, message) from error
        self._is_certain = True
