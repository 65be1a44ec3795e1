"""Offers and reservations as a wallet service has them. See docs/build/assets.md."""

from pydantic import AwareDatetime, ConfigDict

from .model import U64, AddressField, Amount, Hex32, Model, SparseModel
from .units import Unit


class Sum(Unit):
    amount: Amount

    def __str__(self) -> str:
        return self.show(self.amount)


class Terms(Sum):
    """An offer, or with no price a reservation. Keep it whole: a `Decision` names all of it."""

    entry: Hex32
    maker: AddressField
    taker: AddressField
    price: Sum | None
    until: Amount | None
    """The last height of the main ledger at which its taker can end it."""


class Ask(Model):
    """The price in an order that makes an offer."""

    model_config = ConfigDict(extra="forbid")

    amount: Amount
    asset: str


class Decision(SparseModel):
    """An order that ends an offer or a reservation."""

    model_config = ConfigDict(extra="forbid")

    id: str
    offer: Terms
    amount: Amount | None = None
    """Only for a capture of a part."""
    reference: str | None = None
    valid_until: U64 | None = None
    created_at: AwareDatetime | None = None


class Offers(Model):
    offers: tuple[Terms, ...]
    next: str | None


class Balances(Model):
    balances: tuple[Sum, ...]
