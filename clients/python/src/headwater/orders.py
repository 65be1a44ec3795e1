"""An order to a wallet service, and what becomes of it."""

from typing import Literal

from pydantic import AwareDatetime, ConfigDict, Field

from .model import U32, U64, Amount, Hex32, Model, SparseModel, VouchedAddress
from .replies import Problem
from .trades import Ask, Terms
from .units import Unit


class Order(SparseModel):
    """Keep `created_at` with the order, as every resend must have the same."""

    model_config = ConfigDict(extra="forbid")

    id: str
    amount: Amount
    asset: str | None = None
    """Its code. With none, the coin."""
    to: str | None = None
    reference: str | None = None
    account: str | None = None
    sub: U32 | None = None
    """Pays from that sub-account."""
    created_at: AwareDatetime | None = None
    valid_until: U64 | None = None
    """A height of the main ledger. If it passes first, the order fails with `expired`."""
    price: Ask | None = None
    until: U64 | None = None
    """For an offer or a reservation: the last height at which `to` can take it."""
    bulk: bool | None = None
    """For a withdrawal: it may share a list with others."""
    kind: str | None = None
    """In a batch, unless it is a payment. For example, `withdrawal`."""


class Payout(Model):
    """A saved withdrawal on the main ledger."""

    final: bool
    number: int | None = None
    place: int | None = None
    """In its list, if it is in one."""
    entry: Hex32 | None = None


class Report(Model):
    """Until it is `final`, send the same order again, and never pay another way."""

    id: str | None = None
    head: Hex32 | None = None
    earlier_head: Hex32 | None = None
    status: Literal["pending", "saved", "cancelled", "failed", "stopped", "unknown"]
    """`unknown` is no wallet's: a call for many orders has had no report of this one."""
    final: bool
    message: str
    payer: VouchedAddress | None = Field(default=None, alias="from")
    sub: int | None = None
    to: VouchedAddress | None = None
    amount: Amount | None = None
    unit: Unit = Unit()
    reference: str | None = None
    kind: str | None = None
    withdrawal: bool | None = None
    transfer: Hex32 | None = None
    snapshot: int | None = None
    payout: Payout | None = None
    offer: Terms | None = None
    code: str | None = None
    other_payments: list[Hex32] = Field(default_factory=list)


class Refused(Model):
    """The error that one order of a batch would have raised alone."""

    id: str
    error: Problem


class Reports(Model):
    payments: tuple[Report, ...]
    next: str
    caught_up: bool
