"""One member's HTTP API."""

import math
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from .accounts import AccountReceipt
from .address import Address
from .calls import Connected, advised_s, call, for_all_tries, leave_if_stuck, pauses_s, segment
from .errors import HeadwaterError, Unreachable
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
    Status,
    Unspent,
)
from .transfer import Transfer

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
    """

    def status(self) -> Status:
        return call(self._nodes, Status, "/v1/status")

    def manifest(self) -> Manifest:
        """The head's first, on the member's word. Compare its `head_id` with one you trust."""
        return call(self._nodes, Manifest, "/v1/manifest")

    def balance(self, address: str, *, asset: int = 0, sub_accounts: bool = False) -> Balance:
        """With `sub_accounts`, theirs counts too."""
        path = f"/v1/addresses/{Address(address)}/balance"
        return call(self._nodes, Balance, path, _asking(asset, sub_accounts=sub_accounts))

    def saved_balance(
        self, address: str, *, asset: int = 0, sub_accounts: bool = False
    ) -> SavedBalance:
        """In this member's last saved snapshot. It works while another firm is down."""
        query = _asking(asset, sub_accounts=sub_accounts, last_saved=True)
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
            self._nodes, OwnerBalance, f"/v1/owners/{segment(owner)}/balance", _asking(asset)
        )

    def offers(self, address: str, *, sub_accounts: bool = False) -> Iterator[OpenOffer]:
        """The open offers that it has made or can take, in every asset, oldest first."""
        path, query = (
            f"/v1/addresses/{Address(address)}/offers",
            _asking(0, sub_accounts=sub_accounts),
        )
        while True:
            page = call(self._nodes, OpenOffers, path, {**query, "limit": _PAGE_ITEMS})
            yield from page.offers
            if page.next is None:
                return
            query["after"] = page.next

    def entries(self, address: str, *, asset: int = 0) -> Iterator[Unspent]:
        """Oldest first. Each page that this reads is true of its own snapshot."""
        path, after = f"/v1/addresses/{Address(address)}/entries", None
        while True:
            page = call(
                self._nodes, Entries, path, {"after": after, "limit": _PAGE_ITEMS, **_asking(asset)}
            )
            yield from page.entries
            if (after := page.next) is None:
                return

    def origins(self, address: str, entries: Sequence[str]) -> Iterator[bytes]:
        """The encoded bodies that made these entries, as far as the member still has them."""
        path = f"/v1/addresses/{Address(address)}/origins"
        for at in range(0, len(entries), _NAMED_ORIGINS):
            named, before = ",".join(entries[at : at + _NAMED_ORIGINS]), None
            while True:
                page = call(self._nodes, Origins, path, {"entries": named, "before": before})
                yield from page.bodies
                if not page.before or page.before >= (before or math.inf):
                    break
                before = page.before

    def lookup(self, transfer_id: str) -> Answer:
        return call(
            self._nodes,
            Answer,
            f"/v1/transfers/{segment(transfer_id)}",
            is_for_it=lambda it: it.id in (None, transfer_id.lower()),
        )

    def receipt(self, transfer_id: str) -> Receipt:
        return call(
            self._nodes,
            Receipt,
            f"/v1/transfers/{segment(transfer_id)}/receipt",
            is_for_it=lambda it: it.id == transfer_id.lower(),
        )

    def deposit(self, deposit_id: str) -> Progress:
        return call(self._nodes, Progress, f"/v1/deposits/{segment(deposit_id)}")

    def withdrawal(self, number: int) -> Progress:
        return call(self._nodes, Progress, f"/v1/withdrawals/{number:d}")

    def submit(self, transfer: Transfer, wait_ms: int = _LONG_POLL_MS) -> Answer:
        """Sends it once. An error from this does not mean that it failed: prefer `deliver`."""
        misses: list[HeadwaterError] = []
        return for_all_tries(self._submit(transfer, wait_ms, math.inf, misses), misses)

    def _submit(
        self, transfer: Transfer, wait_ms: int, deadline: float, misses: list[HeadwaterError]
    ) -> Answer:
        return call(
            self._nodes,
            Answer,
            "/v1/transfers",
            wait_ms=wait_ms,
            body=transfer.to_bytes(),
            head=transfer.head,
            deadline=deadline,
            misses=misses,
            is_for_it=lambda it: it.id in (None, transfer.id),
        )

    def deliver(self, transfer: Transfer, timeout_s: float = 60) -> Saved | Rejected | Undecided:
        """Sends the same bytes until the answer is final, retrying cannot help, or time is up.

        No fault of the network or the member raises. It is safe to repeat, at any member.
        """
        deadline, pauses, transfer_id = time.monotonic() + timeout_s, pauses_s(), transfer.id
        wait_ms = first_wait_ms = _FIRST_SHORT_WAIT_MS if self._nodes.are_several else _LONG_POLL_MS
        while True:
            began = time.monotonic()
            last: Answer | HeadwaterError
            least_pause_s = 0.0
            misses: list[HeadwaterError] = []
            try:
                last = self._submit(transfer, wait_ms, deadline, misses)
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
                self._nodes.move_on()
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
        all for None, and lists `offers` only if asked.
        """
        path = f"/v1/addresses/{Address(address)}/payments"
        query = {
            "from": cursor,
            "limit": limit,
            **_asking(asset, sub_accounts=sub_accounts, offers=offers),
        }
        page = call(self._nodes, Payments, path, query, wait_ms=wait_ms)
        leave_if_stuck(self._nodes, cursor, page.next, page.caught_up)
        return page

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


def _asking(asset: int | None, **flags: bool) -> dict[str, str | int | None]:
    """Leaves out the defaults, which a node before 0.8.0 would refuse."""
    flags["all_assets"] = asset is None
    return {"asset": asset or None, **{name: "true" for name, is_set in flags.items() if is_set}}
