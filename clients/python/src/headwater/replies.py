"""What a member answers. docs/openapi.yaml describes each field."""

from typing import Literal, Self

from pydantic import Field, model_validator

from .model import U32, U64, AddressField, Amount, Hex32, Model, Reference, Total
from .transfer import Body, Offer, Output
from .units import Unit


class Answer(Model):
    """Only `saved` and `rejected` are final. After any other, the transfer may yet be saved."""

    id: Hex32 | None = None
    outcome: Literal["saved", "rejected", "refused", "pending", "unknown"]
    final: bool
    message: str
    snapshot: int | None = None
    code: str | None = None
    can_retry: bool | None = None
    retry_after_ms: U32 | None = None
    spent_by: Hex32 | None = None

    @model_validator(mode="after")
    def _is_final_by_its_outcome(self) -> Self:
        # Callers go by either field, so neither may be final unless the answer gets checked.
        if self.final != (self.outcome in ("saved", "rejected")):
            raise ValueError("`final` does not fit `outcome`")
        return self


class Shortfall(Model):
    """What an account or a sub-account lacks for its part of a whole batch."""

    account: str
    sub: int | None = None
    unit: Unit = Unit()
    has: Total
    needs: Total


class Problem(Model):
    code: str
    message: str
    waiting_for: tuple[int, ...] = ()
    history_from: int | None = None
    history_from_ms: int | None = None
    head: Hex32 | None = None
    answer: Answer | None = None
    """The member's word, with no proof."""
    resume_from: str | None = None
    index: int | None = None
    """The place of the order that it is about, in the caller's list."""
    short: tuple[Shortfall, ...] = ()


class ErrorBody(Model):
    error: Problem


class Balance(Unit):
    snapshot: int
    address: AddressField
    amount: Amount
    entries: int
    returned: Amount | None = None
    """After the settlement: its open offers, which were paid out with `amount`."""


class SavedBalance(Unit):
    snapshot: int
    amount: Amount
    may_be_outdated: bool


class OwnerBalance(Unit):
    snapshot: int
    owner: Hex32
    amount: Amount


class Unspent(Model):
    id: Hex32
    amount: Amount


class Entries(Model):
    snapshot: int
    entries: tuple[Unspent, ...]
    next: str | None


class Origins(Model):
    bodies: tuple[Reference, ...]
    before: U64 | None


class OpenOffer(Unit):
    """One that nobody has spent. It may have lapsed."""

    entry: Hex32
    maker: AddressField
    amount: Amount
    offer: Offer


class OpenOffers(Model):
    snapshot: int
    offers: tuple[OpenOffer, ...]
    returned: tuple[OpenOffer, ...] = ()
    """Once the head has settled none is open, and these went back to their makers."""
    returned_ms: int | None = None
    next: str | None


class Payment(Unit):
    """One movement. Only `received` and `deposit` are new money."""

    cursor: str
    snapshot: int
    time_ms: int
    id: Hex32
    address: AddressField
    amount: Amount
    kind: Literal[
        "deposit", "received", "change", "spent", "withdrawal", "offered", "offer_ended", "returned"
    ]
    number: int | None = None
    place: int | None = None
    entry: Hex32 | None = None
    reference: Reference = b""
    payers: tuple[AddressField, ...] = Field(default=(), alias="from")
    inputs: tuple[Hex32, ...] = ()
    outputs: tuple[Output, ...] = ()
    maker: AddressField | None = None
    offer: Offer | None = None
    offer_entry: Hex32 | None = None
    by: AddressField | None = None
    returned: Amount | None = None


class Payments(Model):
    payments: tuple[Payment, ...]
    next: str
    caught_up: bool


class SavedLink(Model):
    """`check_links` ties `body` to its book. The rest is the member's word."""

    snapshot: int
    time_ms: int
    first_withdrawal: int | None
    body: Body


class Links(Model):
    links: tuple[SavedLink, ...]
    caught_up: bool


class Progress(Model):
    """Of a deposit, which has a `stage`, or of a withdrawal, which has `paid`."""

    final: bool
    stage: Literal["not_on_ledger", "locked", "absorbed", "credited", "refunded"] | None = None
    paid: bool | None = None
    id: Hex32 | None = None
    deadline: int | None = None
    number: int | None = None
    entry: Hex32 | None = None
