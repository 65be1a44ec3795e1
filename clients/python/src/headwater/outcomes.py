"""Proof of a final answer. A member can save a transfer and call it rejected, or the reverse."""

import time
from bisect import bisect_left
from collections.abc import Iterator
from typing import TypeVar

from .calls import call, segment
from .errors import Invalid, Unproven, require
from .header import Header
from .model import Hex32, Model
from .nodes import GRACE_S, MOST_REPLY_BYTES, Nodes
from .proofs import Certificate
from .receipt import RECEIPT_BYTES, Receipt
from .replies import Answer
from .status import Status
from .transfer import Body, Transfer
from .trust import Trust

_Reply = TypeVar("_Reply", bound=Model)
_PAGE_ROUNDS = 100
_CANCEL = "A cancellation that is saved would show that it is not paid"


class _Round(Model):
    header: Header
    certificate: Certificate | None
    transfers: tuple[Hex32, ...]


class _History(Model):
    rounds: tuple[_Round, ...]


class Evidence:
    """Asks for it until `deadline`. Each method raises unless it has shown what it is named for."""

    def __init__(self, nodes: Nodes, trust: Trust, head: str | None, deadline: float) -> None:
        self._nodes, self._trust, self._deadline = nodes, trust, deadline
        self._head, self._is_its_head = trust.head_id, head is not None
        if head not in (None, self._head):
            raise Unproven(f"it was made for head {head}, and the manifest is of {self._head}")

    def prove(self, answer: Answer, transfer_id: str, sent: bytes | None) -> None:
        if answer.outcome == "saved":
            snapshot, _ = self._saved(transfer_id)
            require(snapshot == answer.snapshot, "Proof", "its receipt is of another snapshot")
            return
        if sent is None:
            raise Unproven("an id alone cannot show that: deliver the transfer")
        # The head judges the bytes. The caller's own object can have faults that they lack.
        body = Transfer.from_bytes(sent).body
        if answer.spent_by:
            self._beaten(body, answer.spent_by)
        elif _is_well_formed(body):
            self._never_saved(body)

    def _saved(self, transfer_id: str) -> tuple[int, Body | None]:
        path = f"/v1/transfers/{segment(transfer_id)}/receipt"
        receipt = self._ask(Receipt, path, RECEIPT_BYTES)
        settled = self._trust.settled
        snapshot = self._trust.check(
            lambda manifest: receipt.verify(manifest, transfer_id, settled),
            receipt.signed_headers,
            self._deadline,
        )
        return snapshot, receipt.transfer

    def _beaten(self, body: Body, rival_id: str) -> None:
        _, rival = self._saved(rival_id)
        shares_input = rival is not None and not set(rival.inputs).isdisjoint(body.inputs)
        complaint = f"transfer {rival_id} does not stand in its way"
        require(shares_input and rival_id != body.id, "Proof", complaint)

    def _never_saved(self, body: Body) -> None:
        """Reads the ids of every snapshot that could have saved it."""
        # Every head but its own can show that it has never saved it.
        if not self._is_its_head:
            raise Unproven("another head may have saved it: name its own with `for_head`")
        status, settled = self._ask(Status, "/v1/status"), self._trust.final_header()
        first, last, own_id = body.valid_from or 0, body.valid_until, body.id
        if settled is None and (last is None or status.snapshot_height <= last):
            has_ended = status.condition in ("settled", "paid_out")
            advice = "Give the client the `settled` header" if has_ended else _CANCEL
            raise Unproven(f"the transfer has not expired. {advice}")
        end = settled.hash if settled else None
        before: str | None = None
        for it in self._rounds(self._last_below(first, status) - 1):
            header = it.header
            if before is None:
                follows = header.number == 1 or header.ledger_height < first
            else:
                follows = header.previous == before
            require(follows, "Links", f"its history does not show all snapshots. {_CANCEL}")
            complaint = f"those are not the transfers of snapshot {header.number}"
            require(header.has_applied(it.transfers), "Proof", complaint)
            require(own_id not in it.transfers, "Proof", f"it is in snapshot {header.number}")
            if (before := header.hash) == end:
                return
            has_expired = last is not None and header.ledger_height > last
            if has_expired and it.certificate and self._certifies(it.certificate, header):
                return

    def _last_below(self, height: int, status: Status) -> int:
        """The member's word for the last snapshot under that height, or else its oldest."""
        # A range's length must fit a machine word, whatever the member says.
        oldest = max(status.history_from, 1)
        later = range(oldest + 1, min(status.saved + 1, 2**62))
        return oldest + bisect_left(
            later, height, key=lambda it: self._page(it - 1, 1)[0].header.ledger_height
        )

    def _rounds(self, after: int) -> Iterator[_Round]:
        while True:
            yield from (page := self._page(after, _PAGE_ROUNDS))
            after = page[-1].header.number

    def _page(self, after: int, limit: int) -> tuple[_Round, ...]:
        if time.monotonic() > self._deadline + GRACE_S:
            raise Unproven(f"there was no time to read its history. {_CANCEL}")
        if not (rounds := self._ask(_History, "/v1/history", after=after, limit=limit).rounds):
            raise Unproven(f"its history ends too early to show that. {_CANCEL}")
        return rounds

    def _certifies(self, certificate: Certificate, header: Header) -> bool:
        require(certificate.header == header, "Links", "a certificate is of another snapshot")
        try:
            self._trust.check(certificate.verify, [header], self._deadline)
        except Invalid as error:
            # The present members have signed a later one.
            if error.rule == "FormerMembers":
                return False
            raise
        return True

    def _ask(
        self, reply: type[_Reply], path: str, most: int = MOST_REPLY_BYTES, **query: int
    ) -> _Reply:
        head, deadline = self._head, self._deadline
        return call(self._nodes, reply, path, query, head=head, deadline=deadline, most_bytes=most)


def _is_well_formed(body: Body) -> bool:
    try:
        body.check()
    except Invalid:
        return False
    return True
