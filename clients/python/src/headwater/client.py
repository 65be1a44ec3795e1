"""One member's HTTP API."""

import math
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass

from .accounts import AccountReceipt
from .address import Address
from .calls import (
    Connected,
    Query,
    advised_s,
    call,
    for_all_tries,
    leave_if_stuck,
    pauses_s,
    require_time,
    segment,
    unless_circular,
)
from .errors import HeadwaterError, Unproven, Unreachable
from .feed import Feed
from .header import Header
from .outcomes import Evidence
from .proofs import Manifest
from .receipt import Receipt
from .replies import (
    Answer,
    Balance,
    Entries,
    Links,
    OpenOffer,
    OpenOffers,
    Origins,
    OwnerBalance,
    Payments,
    Progress,
    SavedBalance,
    SavedLink,
    Unspent,
)
from .status import Status
from .transfer import Transfer
from .trust import Trust

DELIVERY_S = 60
_PAGE_ITEMS = 1000
_NAMED_ORIGINS = 64
_LONG_POLL_MS = 10_000
# With several nodes, short waits show soon that one has frozen.
_FIRST_SHORT_WAIT_MS = 150
_SHORT_POLL_MS = 1000


class _Delivery:
    def __bool__(self) -> bool:
        raise TypeError("there are three outcomes: match on Saved, Rejected and Undecided")


@dataclass(frozen=True)
class Saved(_Delivery):
    """Final: it is in that snapshot."""

    id: str
    snapshot: int


@dataclass(frozen=True)
class Rejected(_Delivery):
    """Final: it will never be saved, so paying afresh is safe."""

    id: str
    code: str
    message: str
    spent_by: str | None


@dataclass(frozen=True)
class Undecided(_Delivery):
    """Not a failure: it may be saved already, or later. Deliver the same transfer again."""

    id: str
    last: Answer | HeadwaterError


class Client(Connected):
    """Safe to share between threads. `timeout_s` is on top of any wait that a call asks for.

    `url` may be several, in a list or with commas between them: nodes that all know the token.

    A final answer is given only with proof, which is checked against your own copy of the
    `manifest`. By default that is the file in HEADWATER_MANIFEST. Once the head has ended, some
    proofs also need the header that it `settled` on. With `own_member`, its word is enough.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 30,
        manifest: Manifest | None = None,
        settled: Header | None = None,
        own_member: bool = False,
    ) -> None:
        super().__init__(url, token, ca_file=ca_file, timeout_s=timeout_s)
        if not isinstance(manifest, Manifest | None) or not isinstance(own_member, bool):
            raise TypeError("`manifest` is a Manifest, and `own_member` is True or False")
        self._trust = Trust(self._nodes, manifest, settled, own_member)
        self._timeout_s = timeout_s

    def status(self) -> Status:
        return call(self._nodes, Status, "/v1/status")

    def manifest(self) -> Manifest:
        """The head's first, on the member's word. Compare its `head_id` with one you trust."""
        return call(self._nodes, Manifest, "/v1/manifest")

    def balance(self, address: str, *, asset: int = 0, sub_accounts: bool = False) -> Balance:
        """With `sub_accounts`, theirs counts too."""
        path = f"/v1/addresses/{Address(address)}/balance"
        return call(self._nodes, Balance, path, {"asset": asset, "sub_accounts": sub_accounts})

    def saved_balance(
        self, address: str, *, asset: int = 0, sub_accounts: bool = False
    ) -> SavedBalance:
        """In this member's last saved snapshot. It works while another firm is down."""
        query = {"asset": asset, "sub_accounts": sub_accounts, "last_saved": True}
        return call(self._nodes, SavedBalance, f"/v1/addresses/{Address(address)}/balance", query)

    def account(self, address: str) -> AccountReceipt:
        """The account's record, with its proof. `verify` gives the record."""
        return call(self._nodes, AccountReceipt, f"/v1/addresses/{Address(address)}/account")

    def links(
        self, book: str, after: str | None = None, *, from_snapshot: int | None = None
    ) -> Iterator[SavedLink]:
        """The book's links after the one with that id, oldest first. See `check_links`."""
        path = f"/v1/addresses/{Address(book)}/links"
        while True:
            query = {"after": after, "from": from_snapshot, "limit": _PAGE_ITEMS}
            page = call(self._nodes, Links, path, query)
            yield from page.links
            if page.caught_up:
                return
            if not page.links:
                self._nodes.move_on()
                raise Unreachable("the member cannot tell whether the book goes on: ask again")
            after, from_snapshot = page.links[-1].body.id, None

    def owner_balance(self, owner: str, *, asset: int = 0) -> OwnerBalance:
        """All that this public key would be paid if the head ended."""
        return call(
            self._nodes, OwnerBalance, f"/v1/owners/{segment(owner)}/balance", {"asset": asset}
        )

    def offers(self, address: str, *, sub_accounts: bool = False) -> Iterator[OpenOffer]:
        """The open offers that it has made or can take, in every asset, oldest first."""
        after, seen = None, set[object]()
        while True:
            page = self.offers_page(address, after, sub_accounts=sub_accounts)
            yield from page.offers
            if (after := unless_circular(seen, page.next)) is None:
                return

    def offers_page(
        self, address: str, after: str | None = None, *, sub_accounts: bool = False
    ) -> OpenOffers:
        """One page of `offers`. After the settlement, it has those that were `returned`."""
        query: Query = {"after": after, "limit": _PAGE_ITEMS, "sub_accounts": sub_accounts}
        return call(self._nodes, OpenOffers, f"/v1/addresses/{Address(address)}/offers", query)

    def entries(self, address: str, *, asset: int = 0) -> Iterator[Unspent]:
        """Oldest first. Each page that this reads is true of its own snapshot."""
        return self._entries(address, asset, math.inf)

    def _entries(self, address: str, asset: int, deadline: float) -> Iterator[Unspent]:
        after, seen = None, set[object]()
        while True:
            require_time(deadline, "the member's list of entries has not ended")
            page = self._entries_page(address, after, asset, deadline)
            yield from page.entries
            if (after := unless_circular(seen, page.next)) is None:
                return

    def entries_page(self, address: str, after: str | None = None, *, asset: int = 0) -> Entries:
        return self._entries_page(address, after, asset, math.inf)

    def _entries_page(
        self, address: str, after: str | None, asset: int, deadline: float
    ) -> Entries:
        path = f"/v1/addresses/{Address(address)}/entries"
        query: Query = {"after": after, "limit": _PAGE_ITEMS, "asset": asset}
        return call(self._nodes, Entries, path, query, deadline=deadline)

    def origins(self, address: str, entries: Sequence[str]) -> Iterator[bytes]:
        """The encoded bodies that made these entries, as far as the member still has them."""
        return self._origins(address, entries, math.inf)

    def _origins(self, address: str, entries: Sequence[str], deadline: float) -> Iterator[bytes]:
        path = f"/v1/addresses/{Address(address)}/origins"
        for at in range(0, len(entries), _NAMED_ORIGINS):
            named, before = ",".join(entries[at : at + _NAMED_ORIGINS]), None
            while True:
                require_time(deadline, "the member has not shown what made its entries")
                query: Query = {"entries": named, "before": before}
                page = call(self._nodes, Origins, path, query, deadline=deadline)
                yield from page.bodies
                if not page.before or page.before >= (before or math.inf):
                    break
                before = page.before

    def lookup(self, transfer_id: str) -> Answer:
        """A final answer with no proof is `unknown`. An id alone proves no rejection."""
        answer = call(
            self._nodes,
            Answer,
            f"/v1/transfers/{segment(transfer_id)}",
            is_for_it=lambda it: it.id in (None, transfer_id.lower()),
        )
        return self._if_proven(answer, transfer_id.lower())

    def receipt(self, transfer_id: str) -> Receipt:
        """It shows nothing until you `verify` it."""
        return call(
            self._nodes,
            Receipt,
            f"/v1/transfers/{segment(transfer_id)}/receipt",
            is_for_it=lambda it: it.id == transfer_id.lower(),
        )

    def deposit(self, deposit_id: str) -> Progress:
        """Only at your own member."""
        self._trust.require_own_member("a deposit's progress")
        return call(self._nodes, Progress, f"/v1/deposits/{segment(deposit_id)}")

    def withdrawal(self, number: int) -> Progress:
        """Only at your own member."""
        self._trust.require_own_member("a withdrawal's progress")
        return call(self._nodes, Progress, f"/v1/withdrawals/{number:d}")

    def submit(self, transfer: Transfer, wait_ms: int = _LONG_POLL_MS) -> Answer:
        """Sends it once. An error from this does not mean that it failed: prefer `deliver`."""
        misses: list[HeadwaterError] = []
        answer = for_all_tries(self._submit(transfer, wait_ms, math.inf, misses), misses)
        return self._if_proven(answer, transfer.id, transfer)

    def _if_proven(
        self, answer: Answer, transfer_id: str, transfer: Transfer | None = None
    ) -> Answer:
        source = self._nodes.last_used
        try:
            self._prove(answer, transfer_id, transfer, time.monotonic() + self._timeout_s)
        except Unproven as error:
            self._nodes.move_on(source)
            return Answer(
                id=transfer_id, outcome="unknown", final=False, code="unproven", message=str(error)
            )
        return answer

    def _prove(
        self, answer: Answer, transfer_id: str, transfer: Transfer | None, deadline: float
    ) -> None:
        if self._trust.is_own_member or not answer.final:
            return
        head, sent = (transfer.head, transfer.to_bytes()) if transfer else (None, None)
        evidence = None
        try:
            evidence = Evidence(self._nodes, self._trust, head, deadline)
            evidence.prove(answer, transfer_id, sent)
        # A made-up proof can fail in an encoder too.
        except Exception as cause:
            said = answer.outcome + (f" ({answer.code})" if answer.code else "")
            error = Unproven(f"the member says {said}, which is not proven: {cause}")
            # Another node may do better, but none makes up for a missing manifest.
            may_differ = evidence is not None and self._nodes.are_several
            error.is_transient = may_differ or getattr(cause, "is_transient", False)
            raise error from cause

    def _submit(
        self, transfer: Transfer, wait_ms: int, deadline: float, misses: list[HeadwaterError]
    ) -> Answer:
        head = transfer.head
        # In any other head than the manifest's it could be saved, and never be proven.
        if head is None and not self._trust.is_own_member:
            with suppress(Unproven):
                head = self._trust.head_id
        return call(
            self._nodes,
            Answer,
            "/v1/transfers",
            wait_ms=wait_ms,
            body=transfer.to_bytes(),
            head=head,
            deadline=deadline,
            misses=misses,
            is_for_it=lambda it: it.id in (None, transfer.id),
        )

    def deliver(
        self, transfer: Transfer, timeout_s: float = DELIVERY_S
    ) -> Saved | Rejected | Undecided:
        """Sends the same bytes until an outcome is proven, retrying cannot help, or time is up.

        No fault of the network or the member raises. It is safe to repeat, at any member.
        """
        return self._deliver(transfer, timeout_s, needs_proof=True)

    def _deliver(
        self, transfer: Transfer, timeout_s: float, *, needs_proof: bool
    ) -> Saved | Rejected | Undecided:
        deadline, pauses, transfer_id = time.monotonic() + timeout_s, pauses_s(), transfer.id
        wait_ms = first_wait_ms = _FIRST_SHORT_WAIT_MS if self._nodes.are_several else _LONG_POLL_MS
        while True:
            began = time.monotonic()
            last: Answer | HeadwaterError
            least_pause_s, source = 0.0, None
            misses: list[HeadwaterError] = []
            try:
                last = self._submit(transfer, wait_ms, deadline, misses)
                # Another node may be asked for the proof.
                source = self._nodes.last_used
                if needs_proof:
                    self._prove(last, transfer_id, transfer, deadline)
            except HeadwaterError as error:
                last, can_retry = error, error.is_transient
            else:
                if last.id == transfer_id and last.final:
                    if last.outcome == "saved" and last.snapshot is not None:
                        return Saved(transfer_id, last.snapshot)
                    if last.outcome == "rejected" and last.code is not None:
                        return Rejected(transfer_id, last.code, last.message, last.spent_by)
                can_retry = last.can_retry is not False and last.code != "history_gone"
                least_pause_s = advised_s(last.retry_after_ms)
            pause_s = max(least_pause_s, began + next(pauses) - time.monotonic())
            if not can_retry or time.monotonic() + pause_s >= deadline:
                # The next call must not spend its time at the same node.
                self._nodes.move_on(source)
                return Undecided(transfer_id, last)
            # Any refusal but `stalled` shows a node that is not cut off.
            is_judged = (
                isinstance(last, Answer) and last.outcome == "refused" and last.code != "stalled"
            )
            if misses and not is_judged:
                # The node that was given up may be only slow, and the only one that can save.
                first_wait_ms = min(2 * first_wait_ms, _LONG_POLL_MS)
            if isinstance(last, Answer) and last.outcome == "pending":
                wait_ms = min(2 * wait_ms, _LONG_POLL_MS)
            else:
                # This node may be cut off. The next may be frozen, so its wait is short.
                self._nodes.move_on(source)
                wait_ms = first_wait_ms
            time.sleep(pause_s)

    def payments(
        self,
        address: str,
        cursor: str | None,
        *,
        limit: int = _PAGE_ITEMS,
        wait_ms: int = 0,
        sub_accounts: bool = False,
        asset: int | None = 0,
        offers: bool = False,
    ) -> Payments:
        """One page of the feed. `cursor` may also be "now", or None for the head's start.

        With `sub_accounts`, the feed covers the account's sub-accounts too. It has one `asset`, or
        all for None, and lists `offers` only if asked. Another firm's member must prove each.
        """
        head = None if self._trust.is_own_member else self._trust.head_id
        path = f"/v1/addresses/{Address(address)}/payments"
        query: Query = {
            "from": cursor,
            "limit": limit,
            "asset": asset,
            "all_assets": asset is None,
            "sub_accounts": sub_accounts,
            "offers": offers,
        }
        page = call(self._nodes, Payments, path, query, wait_ms=wait_ms, head=head)
        leave_if_stuck(self._nodes, cursor, page.next, page.caught_up)
        if head is None:
            return page
        feed = Feed(Address(address), sub_accounts, asset, offers)
        return feed.proven(self._nodes, self._trust, cursor, page)

    def follow(
        self,
        address: str,
        cursor: str | None,
        *,
        sub_accounts: bool = False,
        asset: int | None = 0,
        offers: bool = False,
    ) -> Iterator[Payments]:
        """Pages of the feed, without end and across outages. It raises if history was pruned.

        Store each page's `next` with what you did about the page, also if the page is empty.
        From "now", it raises if its first request fails.
        """
        # The first reply comes at once, which turns "now" into a cursor that a retry can reuse.
        pauses, wait_ms = pauses_s(), 0
        poll_ms = _SHORT_POLL_MS if self._nodes.are_several else _LONG_POLL_MS
        while True:
            try:
                page = self.payments(
                    address,
                    cursor,
                    wait_ms=wait_ms,
                    sub_accounts=sub_accounts,
                    asset=asset,
                    offers=offers,
                )
            except HeadwaterError as error:
                # A later "now" would skip what is saved meanwhile.
                if not error.is_transient or cursor == "now":
                    raise
                time.sleep(next(pauses))
            else:
                cursor, pauses, wait_ms = page.next, pauses_s(), poll_ms
                yield page
