"""Keeps a call to a wallet service in one head, as its ids mean nothing in the next."""

from .calls import call, segment
from .errors import ApiError, HeadwaterError, Unreachable
from .model import Model
from .nodes import Nodes
from .replies import Problem

_PARTNER_WAIT_MS = 2000
# A wallet gives these before it looks at the head.
_EARLY_CODES = ("unauthorized", "forbidden", "rate_limited", "busy")


class OneHead:
    """The caller's head, or else the first that a wallet names in this call."""

    def __init__(self, nodes: Nodes, head: str | None) -> None:
        self._nodes, self.head = nodes, head
        self._is_certain = head is not None or not nodes.are_several

    def require_all_in_it(self, unpaid_id: str, has_settled: bool, deadline: float) -> None:
        """Raises if another of the wallets may have paid that id in another head."""
        if self._is_certain or self.head is None:
            return
        path = f"/v1/payments/{segment(unpaid_id)}"
        advice = f"one may have paid {unpaid_id}: give the client the order's `head`"
        have_all_answered = True
        for wallet in self._nodes.each(_PARTNER_WAIT_MS / 1000):
            try:
                call(wallet, Model, path, head=self.head, deadline=deadline)
            except HeadwaterError as error:
                if isinstance(error, ApiError) and error.head:
                    message = f"the wallets are in different heads, and {advice}"
                    raise ApiError(
                        error.status, Problem(code=error.code, message=message)
                    ) from error
                is_silent = not isinstance(error, ApiError) or error.code in _EARLY_CODES
                if has_settled and is_silent:
                    message = f"the head has settled, a wallet does not answer, and {advice}"
                    raise Unreachable(message) from error
                have_all_answered &= not is_silent
        self._is_certain = have_all_answered
