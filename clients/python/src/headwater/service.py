"""A firm's wallet service, which holds the keys and pays each id once: docs/build/wallet.md."""

import base64
import hmac
import json
import math
import os
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Literal, TypeVar

from pydantic import AwareDatetime, Field, TypeAdapter

from .batches import Rows
from .calls import Connected, Query, call, leave_if_stuck, pauses_s, segment, unless_circular
from .customers import Scope, StatementPage, SubAccount, SubAccounts, SubAccountToken
from .errors import ApiError, HeadwaterError, Invalid, require
from .holders import Holders, is_uncovered
from .model import Amount, Hex32, Model, VouchedAddress
from .nodes import GRACE_S, Nodes
from .one_head import OneHead
from .orders import Order, Refused, Report, Reports
from .trades import Balances, Decision, Offers, Sum, Terms
from .units import Unit
from .wallet_status import WalletStatus

_PAGE_ITEMS = 1000
_BATCH_SUB_ACCOUNTS = 10_000
_WAIT_MS = 2000
_WEBHOOK_TOLERANCE_S = 300

_Changed = TypeVar("_Changed")


class Incoming(Unit):
    """Credit each `entry` once, if its `kind` is `received` or `deposit`."""

    entry: Hex32
    account: str
    sub: int | None = None
    kind: Literal["received", "deposit", "sweep", "gap", "offered", "offer_ended"]
    amount: Amount
    offer: Terms | None = None
    outcome: (
        Literal["accepted", "declined", "captured", "released", "retracted", "lapsed"] | None
    ) = None
    returned: Amount | None = None
    payers: tuple[VouchedAddress, ...] = Field(alias="from")
    reference: str | None
    """None if it is empty or is not text."""
    reference_hex: str
    transfer: Hex32
    snapshot: int
    time: AwareDatetime
    cursor: str


class IncomingPage(Model):
    payments: tuple[Incoming, ...]
    next: str
    caught_up: bool
    left_out: tuple[VouchedAddress, ...] = ()


class _BookStatus(Model):
    book_snapshot: int | None = None


class _Status(Model):
    ledger_height: int | None


class _BatchReport(Model):
    payments: tuple[Report | Refused, ...]


class _WebhookBody(Model):
    data: Incoming


class _WebhookBatch(Model):
    events: tuple[_WebhookBody, ...]


_ANY_POST: TypeAdapter[_WebhookBody | _WebhookBatch] = TypeAdapter(_WebhookBody | _WebhookBatch)


class WalletService(Connected):
    """Safe to share between threads. `url` may be two: a wallet and its partner.

    No error means that a payment failed, and every call is safe to repeat.
    With `head`, no wallet in another head takes its orders, or answers it.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 30,
        head: str | None = None,
    ) -> None:
        super().__init__(url, token, ca_file=ca_file, timeout_s=timeout_s)
        self._head = head

    def pay(self, order: Order, timeout_s: float = 60) -> Report:
        """Sends the order until its report is final, or time is up."""
        return self._settle("/v1/payments", order.id, order.model_dump_json(), timeout_s)

    def withdraw(self, order: Order, timeout_s: float = 3600) -> Report:
        """As `pay`. It is final only once the main ledger has paid it for good."""
        return self._settle("/v1/withdrawals", order.id, order.model_dump_json(), timeout_s)

    def withdraw_all(
        self, orders: Sequence[Order], timeout_s: float = 7200
    ) -> list[Report | Refused]:
        """As `withdraw`, in lists of up to 100. The results are in the same order."""
        in_bulk = {"kind": "withdrawal", "bulk": True}
        return self.pay_all([order.model_copy(update=in_bulk) for order in orders], timeout_s)

    def offer(self, order: Order, timeout_s: float = 60) -> Report:
        """The order needs a `price`. Once it is saved, its report has the `offer`."""
        return self._settle("/v1/offers", order.id, order.model_dump_json(), timeout_s)

    def reserve(self, order: Order, timeout_s: float = 60) -> Report:
        """Likewise, with an `until` and no price."""
        return self._settle("/v1/reservations", order.id, order.model_dump_json(), timeout_s)

    def accept(self, order: Decision, timeout_s: float = 60) -> Report:
        """Pays the offer's price and gets its amount, in one transfer."""
        return self._settle("/v1/offers/accept", order.id, order.model_dump_json(), timeout_s)

    def decline(self, order: Decision, timeout_s: float = 60) -> Report:
        """Gives the offer back to its maker."""
        return self._settle("/v1/offers/decline", order.id, order.model_dump_json(), timeout_s)

    def retract(self, order: Decision, timeout_s: float = 60) -> Report:
        """Takes back your own. It is refused while its `until` binds you."""
        return self._settle("/v1/offers/retract", order.id, order.model_dump_json(), timeout_s)

    def capture(self, order: Decision, timeout_s: float = 60) -> Report:
        """Takes `amount` of a reservation, or all. The rest goes back."""
        return self._settle(
            "/v1/reservations/capture", order.id, order.model_dump_json(), timeout_s
        )

    def release(self, order: Decision, timeout_s: float = 60) -> Report:
        """Gives the reservation back to its maker."""
        return self._settle(
            "/v1/reservations/release", order.id, order.model_dump_json(), timeout_s
        )

    def offers(
        self, *, account: str | None = None, sub: int | Literal["all"] | None = None
    ) -> Iterator[Terms]:
        """The open offers and reservations that the address has made or can take."""
        query: Query = {"account": account, "sub": sub, "limit": _PAGE_ITEMS}
        seen = set[object]()
        while True:
            page = call(self._nodes, Offers, "/v1/offers", query, head=self._head)
            yield from page.offers
            if page.next is None:
                return
            query["from"] = unless_circular(seen, page.next)

    def balances(self, *, account: str | None = None, sub: int | None = None) -> dict[str, Sum]:
        """By code, without what is offered or reserved."""
        query: Query = {"account": account, "sub": sub}
        reply = call(self._nodes, Balances, "/v1/balances", query, head=self._head)
        return {it.code: it for it in reply.balances}

    def cancel(self, order: Order | Decision | str, timeout_s: float = 60) -> Report:
        """Takes an order or its id. The final report is `saved` if the payment won."""
        path, query = _locate(order)
        return self._settle(f"{path}/cancel", _id_of(order), "{}", timeout_s, query)

    def report(self, order: Order | Decision | str) -> Report:
        report = call(
            self._nodes,
            Report,
            *_locate(order),
            head=self._head,
            is_for_it=lambda it: it.id == _id_of(order),
        )
        _note(OneHead(self._nodes, self._head), report, math.inf)
        return report

    def pay_all(
        self, orders: Sequence[Order], timeout_s: float = 600, *, whole: bool = False
    ) -> list[Report | Refused]:
        """As `pay`, in batches. There is one result for each order, in the same order.

        It raises only if it has done nothing. If it is cut short, an order of which it has no
        report is `unknown`.

        With `whole` they go as one batch, of which the wallet takes all or none. It then raises if
        it has no reports, and with `insufficient_funds` only if no wallet may have taken a try.
        """
        rows, within, holders = Rows(orders), OneHead(self._nodes, self._head), Holders()
        cause: HeadwaterError | None = None

        def send(batch: list[int], deadline: float) -> None:
            with holders.noting() as misses:
                reply = call(
                    self._nodes,
                    _BatchReport,
                    "/v1/batches",
                    wait_ms=_WAIT_MS,
                    body=rows.request_for(batch, whole),
                    is_for_it=lambda it: rows.are_answered_by(batch, it.payments),
                    head=within.head,
                    deadline=deadline,
                    misses=misses,
                )
            holders.is_in_doubt = True
            # What is paid is noted first, as a doubt about an unpaid id holds for no other.
            results = zip(batch, reply.payments, strict=True)
            for row, result in sorted(results, key=lambda it: _is_unpaid(it[1])):
                if isinstance(result, Report):
                    _note(within, result, deadline)
                rows.note(row, result)

        def send_open(deadline: float) -> bool:
            nonlocal cause
            batches = deque(rows.open_batches(whole))
            try:
                while batches and time.monotonic() < deadline + GRACE_S:
                    try:
                        send(batch := batches.popleft(), deadline)
                    except ApiError as error:
                        if whole:
                            raise
                        batches.extendleft(reversed(rows.set_aside(batch, error)))
            except HeadwaterError as error:
                cause = error
                raise
            cause = None
            return rows.have_ended

        try:
            self._repeat(send_open, timeout_s)
        except HeadwaterError:
            if not rows.has_results and (whole or not holders.is_in_doubt):
                raise
        return rows.results(cause)

    def payments(
        self, from_snapshot: int = 0, *, all_assets: bool = False, offers: bool = False
    ) -> Iterator[Report]:
        """The ids that have ended, oldest first."""
        cursor = str(from_snapshot)
        while True:
            page = self.payments_page(cursor, all_assets=all_assets, offers=offers)
            yield from page.payments
            if page.caught_up:
                return
            cursor = page.next

    def payments_page(
        self, cursor: str = "0", *, all_assets: bool = False, offers: bool = False
    ) -> Reports:
        """One page of `payments`. Its `next` goes on just after it."""
        query: Query = {
            "from": cursor,
            "limit": _PAGE_ITEMS,
            "all_assets": all_assets,
            "offers": offers,
        }
        page = call(self._nodes, Reports, "/v1/payments", query, head=self._head)
        leave_if_stuck(self._nodes, cursor, page.next, page.caught_up)
        return page

    def incoming(
        self,
        cursor: str | None,
        *,
        account: str | None = None,
        sub: int | Literal["all"] | None = None,
        wait_ms: int = 0,
        all_assets: bool = False,
        offers: bool = False,
    ) -> IncomingPage:
        """One page of new money. Store its `next` with the credits, also if it is empty.

        `sub` names one sub-account, or is "all" for the account together with all of them.
        Unless asked, it has only the coin, and no offers.
        """
        query: Query = {
            "account": account,
            "sub": sub,
            "from": cursor,
            "limit": _PAGE_ITEMS,
            "all_assets": all_assets,
            "offers": offers,
        }
        page = call(
            self._nodes, IncomingPage, "/v1/incoming", query, wait_ms=wait_ms, head=self._head
        )
        leave_if_stuck(self._nodes, cursor, page.next, page.caught_up)
        return page

    def statement(
        self,
        cursor: str | None = None,
        *,
        account: str | None = None,
        sub: int | None = None,
        asset: str | None = None,
    ) -> StatementPage:
        """One page of all that came in and went out. Go on from `next` until it is caught up."""
        query: Query = {
            "account": account,
            "sub": sub,
            "from": cursor,
            "limit": _PAGE_ITEMS,
            "asset": asset,
        }
        page = call(self._nodes, StatementPage, "/v1/statement", query, head=self._head)
        leave_if_stuck(self._nodes, cursor, page.next, page.caught_up)
        return page

    def status(self) -> WalletStatus:
        """With each account's addresses and balances."""
        return call(self._nodes, WalletStatus, "/v1/status", head=self._head)

    def ledger_height(self) -> int | None:
        """From which to work out an order's `valid_until`. None until the wallet knows it."""
        return call(self._nodes, _Status, "/v1/status", head=self._head).ledger_height

    def open_sub_accounts(
        self, subs: Sequence[int], *, account: str | None = None
    ) -> list[SubAccount]:
        """You choose the numbers, from 1. Those that are open already stay as they are.

        An error's `done` says how many of them, from the first, it has opened.
        """
        for row, sub in enumerate(subs):
            if not (type(sub) is int and 0 < sub < 2**32):
                complaint = f"number {row} is not from 1 to 2^32 - 1, so none was opened: {sub!r}"
                raise Invalid("Number", complaint)
        opened: list[SubAccount] = []
        try:
            for at in range(0, len(subs), _BATCH_SUB_ACCOUNTS):
                some = list(subs[at : at + _BATCH_SUB_ACCOUNTS])
                opened += self._open_sub_accounts(some, account)
        except HeadwaterError as error:
            if opened:
                error.done = len(opened)
                error.args = (f"the first {error.done} are open, and then: {error}",)
            raise
        return opened

    def _open_sub_accounts(self, subs: list[int], account: str | None) -> Sequence[SubAccount]:
        return call(
            self._nodes,
            SubAccounts,
            "/v1/sub-accounts",
            body=_encoded(account=account, subs=subs),
            head=self._head,
            is_for_it=lambda it: it.are(account, subs),
        ).sub_accounts

    def sub_account(self, sub: int, *, account: str | None = None) -> SubAccount:
        path = f"/v1/sub-accounts/{sub:d}"
        return call(
            self._nodes,
            SubAccount,
            path,
            {"account": account},
            head=self._head,
            is_for_it=lambda it: it.is_of(account, sub),
        )

    def sub_accounts(self, *, account: str | None = None) -> Iterator[SubAccount]:
        """The open ones, by number."""
        query: Query = {"account": account, "limit": _PAGE_ITEMS}
        seen = set[object]()
        while True:
            page = call(self._nodes, SubAccounts, "/v1/sub-accounts", query, head=self._head)
            yield from page.sub_accounts
            if page.next is None:
                return
            query["from"] = unless_circular(seen, page.next)

    def issue_token(self, sub: int, scope: Scope, *, account: str | None = None) -> SubAccountToken:
        """A token for just that sub-account. It replaces the one before."""
        path, body = f"/v1/sub-accounts/{sub:d}/token", _encoded(account=account, scope=scope)
        return self._change_token(
            lambda one, as_of: call(
                one,
                SubAccountToken,
                path,
                body=body,
                head=self._head,
                as_of=as_of,
                is_for_it=lambda it: it.is_of(account, sub),
            )
        )

    def revoke_token(self, sub: int, *, account: str | None = None) -> SubAccount:
        path, query = f"/v1/sub-accounts/{sub:d}/token", {"account": account}
        return self._change_token(
            lambda one, as_of: call(
                one,
                SubAccount,
                path,
                query,
                method="DELETE",
                head=self._head,
                as_of=as_of,
                is_for_it=lambda it: it.is_of(account, sub),
            )
        )

    def _change_token(self, ask: Callable[[Nodes, int | None], _Changed]) -> _Changed:
        # This finds a wallet that answers. With its snapshot, a late copy ends no later token.
        as_of = call(self._nodes, _BookStatus, "/v1/status", head=self._head).book_snapshot
        return self._nodes.one_at_a_time(lambda one: ask(one, as_of))

    def _settle(
        self,
        path: str,
        order_id: str,
        body: str,
        timeout_s: float,
        query: Mapping[str, str] | None = None,
    ) -> Report:
        reports: list[Report] = []
        within = OneHead(self._nodes, self._head)

        def send(deadline: float) -> bool:
            report = call(
                self._nodes,
                Report,
                path,
                query,
                wait_ms=_WAIT_MS,
                body=body.encode(),
                is_for_it=lambda it: it.id == order_id,
                head=within.head,
                deadline=deadline,
            )
            _note(within, report, deadline)
            reports[:] = [report]
            return report.final

        self._repeat(send, timeout_s)
        return reports[0]

    def _repeat(self, attempt: Callable[[float], bool], timeout_s: float) -> None:
        """Until it returns True or time is up. A passing error is raised only if no try worked."""
        deadline, has_reports = time.monotonic() + timeout_s, False
        for pause_s in pauses_s():
            try:
                if attempt(deadline):
                    return
                has_reports = True
                # A wallet that was replaced or cut off still reports, and only its partner can pay.
                self._nodes.move_on()
            except HeadwaterError as error:
                # The wallet that has taken a whole batch may come back, and pay it.
                may_pass = error.is_transient or (has_reports and is_uncovered(error))
                if not may_pass or (time.monotonic() >= deadline and not has_reports):
                    raise
            if has_reports and time.monotonic() >= deadline:
                return
            time.sleep(max(0, min(pause_s, deadline - time.monotonic())))


def verify_webhook(secret: str, headers: Mapping[str, str], body: bytes) -> Incoming:
    """Raises `Invalid` unless the wallet signed this very body within the last five minutes."""
    _require_signed(secret, headers, body)
    return _WebhookBody.model_validate_json(body).data


def verify_webhook_batch(secret: str, headers: Mapping[str, str], body: bytes) -> list[Incoming]:
    """As `verify_webhook`, for a post with one payment or many. They are in order."""
    _require_signed(secret, headers, body)
    post = _ANY_POST.validate_json(body)
    return [it.data for it in ([post] if isinstance(post, _WebhookBody) else post.events)]


def _require_signed(secret: str, headers: Mapping[str, str], body: bytes) -> None:
    given = {name.lower(): value for name, value in headers.items()}
    post, seconds = given.get("webhook-id", ""), given.get("webhook-timestamp", "")
    key = base64.b64decode("".join(secret.split()).removeprefix("whsec_"), validate=True)
    require(len(key) > 0, "BadSecret", "the secret is empty")
    digest = hmac.digest(key, f"{post}.{seconds}.".encode() + body, "sha256")
    expected, signatures = b"v1," + base64.b64encode(digest), given.get("webhook-signature", "")
    is_signed = any(hmac.compare_digest(expected, it.encode()) for it in signatures.split())
    require(is_signed, "BadSignature", "the wallet did not sign this request")
    require(abs(time.time() - int(seconds)) <= _WEBHOOK_TOLERANCE_S, "Stale", "the request is old")


def _encoded(**fields: object) -> bytes:
    return json.dumps({name: it for name, it in fields.items() if it is not None}).encode()


def _id_of(order: Order | Decision | str) -> str:
    return order if isinstance(order, str) else order.id


def _locate(order: Order | Decision | str) -> tuple[str, dict[str, str]]:
    name, created_at = (order, None) if isinstance(order, str) else (order.id, order.created_at)
    return f"/v1/payments/{segment(name)}", {
        "created_at": created_at.isoformat()
    } if created_at else {}


def _note(within: OneHead, report: Report, deadline: float) -> None:
    within.head = within.head or report.head
    if report.id and _is_unpaid(report):
        within.require_all_in_it(report.id, report.code == "head_settled", deadline)


def _is_unpaid(result: Report | Refused) -> bool:
    return isinstance(result, Report) and result.final and result.status != "saved"
