"""Transfers inside a head: building, signing, encoding and the checks that need no state."""

from collections import Counter
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import Self

from pydantic import ConfigDict, Field, model_validator

from . import wire
from .address import Address
from .errors import require
from .keys import SecretKey, has_small_order, is_signed
from .model import (
    MAX_AMOUNT,
    U8,
    U64,
    AddressField,
    Amount,
    Asset,
    Hex32,
    Model,
    Reference,
    Signature,
    SparseModel,
)

MAX_INPUTS = 128
MAX_OUTPUTS = 300
MAX_WITHDRAWALS = 64
MAX_LISTED = 100
MAX_REFERENCE_BYTES = 36
MAX_TRANSFER_BYTES = 16_384
MAX_NOTE_BYTES = 2048
NO_LINK = "00" * 32
"""The `last` of a book that has no link yet."""
MAX_BLOCKS_AHEAD = 2_000_000
"""Over a year of blocks. A height that is further off is a time or a date."""
# With no height to go by, only these tell a Unix time, or a date such as 20270131, from one.
_LEAST_UNIX_TIME, _LEAST_DATE = 10**9, 10**7
_THIS_CENTURY = range(20_000_101, 21_000_101)
_DOMAIN = "headwater/transfer"
_KEY_ENTRY_TAG, _TIP_TAG = 7, 8


class Price(Model):
    model_config = ConfigDict(extra="forbid")

    asset: Asset = 0
    amount: Amount


class Offer(Model):
    """Sets a link's output aside for `taker`. With a price it is a swap, and else a reservation."""

    model_config = ConfigDict(extra="forbid")

    taker: AddressField
    price: Price | None = None
    until: U64 | None = None
    """The last height at which the taker can spend it. The maker can only do so afterwards."""

    def check(self, output: "Output", link: "Link | None") -> None:
        _plain_addresses(self.taker)
        is_placed = link is not None and link.payer == output.address != self.taker
        complaint = "an offer is a link's output to its own `from`, for another address"
        require(is_placed and not output.to_main_ledger, "Offer", complaint)
        has_terms = self.price.amount > 0 if self.price else self.until is not None
        require(has_terms, "Offer", "an offer needs a price above 0, or an `until`")


class Offered(Model):
    """An entry that carries an offer, with all of its terms."""

    model_config = ConfigDict(from_attributes=True)

    entry: Hex32
    maker: AddressField
    asset: Asset = 0
    amount: Amount
    offer: Offer


class Output(Model):
    # A misspelt `to_main_ledger` or `reference` must not be dropped silently.
    model_config = ConfigDict(extra="forbid")

    amount: Amount
    asset: Asset = 0
    address: AddressField
    reference: Reference = b""
    to_main_ledger: bool = False
    offer: Offer | None = Field(default=None, exclude_if=lambda it: it is None)

    def check_withdrawal(self) -> None:
        if self.to_main_ledger:
            complaint = "the main ledger has no sub-accounts"
            require(not self.address.number, "WithdrawalToSubAccount", complaint)
            complaint = (
                "an address that names a head is watched only there: pay it in the head, or ask "
                "the payee for a plain address to withdraw to"
            )
            require(self.address.head is None, "NamesHead", complaint)


class Rekey(Model):
    """Gives an account another key in one head, or none. Only the owner can sign it."""

    model_config = ConfigDict(extra="forbid")

    account: AddressField
    key: Hex32 | None
    book: AddressField | None = None
    """If given, the account is bound to that book from now on."""

    def body(self, head: str, rekeys: int) -> "Body":
        """`rekeys` is the count in the account's record, so that it can be used only once."""
        account, book = self.account.in_head(head), self.book and self.book.in_head(head)
        operation = Operation(rekey=Rekey(account=account, key=self.key, book=book))
        inputs = (key_entry_id(head, account, rekeys),)
        return Body(
            inputs=inputs, outputs=(), valid_from=None, valid_until=None, operation=operation
        )

    def check(self) -> None:
        accounts = _plain_addresses(self.account, self.book)
        is_sound = self.key is None or not has_small_order(self.key)
        require(is_sound, "SmallOrderKey", "anyone could sign for that key")
        are_accounts = not any(it.number for it in accounts)
        require(are_accounts, "Rekey", "a Rekey names accounts, not sub-accounts")


class Link(Model):
    """Makes a transfer the next in a book. It needs the keys of `book` and of `payer`."""

    model_config = ConfigDict(extra="forbid", serialize_by_alias=True)

    book: AddressField
    payer: AddressField = Field(alias="from")
    note: Reference = b""
    takes: Offered | None = Field(default=None, exclude_if=lambda it: it is None)
    """The offer among its inputs. The head checks these terms."""

    def body(
        self,
        head: str,
        last: str,
        inputs: Sequence[str] = (),
        outputs: Sequence[Output] = (),
        *,
        valid_from: int | None = None,
        valid_until: int | None = None,
    ) -> "Body":
        """`last` is the book's newest link. All `inputs` must be at `payer`, or offered to it."""
        book, payer = self.book.in_head(head), self.payer.in_head(head)
        return Body(
            inputs=(tip_id(head, book, last), *inputs),
            outputs=tuple(outputs),
            valid_from=valid_from,
            valid_until=valid_until,
            operation=Operation(link=self.model_copy(update={"book": book, "payer": payer})),
        )

    def check(self) -> None:
        _plain_addresses(self.book, self.payer)
        require(not self.book.number, "Link", "a book is an account, not a sub-account")
        fits = len(self.note) <= MAX_NOTE_BYTES
        require(fits, "Link", f"a note has at most {MAX_NOTE_BYTES} bytes")


class Operation(SparseModel):
    rekey: Rekey | None = None
    link: Link | None = None

    @model_validator(mode="after")
    def _is_one(self) -> Self:
        if (self.rekey is None) == (self.link is None):
            raise ValueError("in a head, an operation is either a `rekey` or a `link`")
        return self


class Body(Model):
    """All that a transfer's id covers. Heights are the main ledger's, and both ends count."""

    version: U8 = wire.VERSION
    inputs: tuple[Hex32, ...]
    outputs: tuple[Output, ...]
    fee: Amount = 0
    valid_from: U64 | None
    valid_until: U64 | None
    operation: Operation | None = Field(default=None, exclude_if=lambda it: it is None)

    @property
    def rekey(self) -> Rekey | None:
        return self.operation.rekey if self.operation else None

    @property
    def link(self) -> Link | None:
        return self.operation.link if self.operation else None

    @property
    def id(self) -> str:
        return _id_of(self)

    def sign(self, *keys: SecretKey) -> "Transfer":
        """Raises `Invalid` if no head would take the result, or a height cannot be meant."""
        digest = self.id
        witnesses = (Witness(key=key.public, signature=key.sign(_DOMAIN, digest)) for key in keys)
        transfer = Transfer(body=self, witnesses=tuple(witnesses))
        transfer._check_shape()
        self._check_heights()
        return transfer

    def _check_heights(self) -> None:
        advice = "give a height of the main ledger, such as the status's `final_height` + 180"
        advice += ", and its `snapshot_height` as `valid_from`"
        first = self.valid_from or 0
        # Whoever ends an offer must fit in with its maker's height, however wild that is. And where
        # no money moves, a far height does no harm, and serves as a nonce.
        if self.outputs and not (self.link and self.link.takes):
            for name, height in ("valid_from", self.valid_from), ("valid_until", self.valid_until):
                is_far = height is not None and height > first + MAX_BLOCKS_AHEAD
                is_date = is_far and height in _THIS_CENTURY
                is_height = (height or 0) < _LEAST_UNIX_TIME and not is_date
                require(is_height, "Height", f"`{name}` is a time, {height}: {advice}")
        last = first + MAX_BLOCKS_AHEAD if first else _LEAST_DATE - 1
        for until in (it.offer.until for it in self.outputs if it.offer):
            complaint = f"an offer's `until` is from {first} to {last}, and not {until}: {advice}"
            require(until is None or first <= until <= last, "Height", complaint)

    def check(self) -> None:
        inputs, outputs = self.inputs, self.outputs
        require(self.version == wire.VERSION, "Version", "the version must be 1")
        require(1 <= len(inputs) <= MAX_INPUTS, "InputCount", f"give 1 to {MAX_INPUTS} inputs")
        require(len(set(inputs)) == len(inputs), "RepeatedInput", "an input is listed twice")
        fits = (0 if self.operation else 1) <= len(outputs) <= MAX_OUTPUTS
        require(fits, "OutputCount", f"give 1 to {MAX_OUTPUTS} outputs")
        totals = Counter({0: self.fee})
        for output in outputs:
            output.check_withdrawal()
            _plain_addresses(output.address)
            require(output.amount > 0, "ZeroAmount", "each amount must be above 0")
            fits = len(output.reference) <= MAX_REFERENCE_BYTES
            require(fits, "LongReference", f"a reference has at most {MAX_REFERENCE_BYTES} bytes")
            totals[output.asset] += output.amount
            if output.offer:
                output.offer.check(output, self.link)
        require(
            max(totals.values()) <= MAX_AMOUNT,
            "Overflow",
            "the amounts add up to more than 2^64 - 1",
        )
        is_empty = self.valid_until is not None and (self.valid_from or 0) > self.valid_until
        require(not is_empty, "EmptyInterval", "valid_from is above valid_until")
        require(self.fee == 0, "NotForHead", "a transfer in a head has no fee")
        leaving = [output.asset for output in outputs if output.to_main_ledger]
        is_list = self.link and len(leaving) == len(outputs) and len(set(leaving)) == 1
        fits = len(leaving) <= (MAX_LISTED if is_list else MAX_WITHDRAWALS)
        require(fits, "TooManyWithdrawals", f"give at most {MAX_WITHDRAWALS} withdrawals")
        if rekey := self.rekey:
            rekey.check()
            require(len(inputs) == 1 and not outputs, "Rekey", "a Rekey moves no money")
        if link := self.link:
            link.check()


class Witness(Model):
    key: Hex32
    signature: Signature


class Transfer(Model):
    body: Body
    witnesses: tuple[Witness, ...]
    head: Hex32 | None = Field(default=None, exclude=True)
    """The head that it was made for, if that is known. It is no part of the transfer's bytes."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Transfer) and (self.body, self.witnesses) == (
            other.body,
            other.witnesses,
        )

    def __hash__(self) -> int:
        return hash((self.body, self.witnesses))

    def for_head(self, head: str | None) -> Self:
        """The same transfer, which a member of any other head will refuse to answer for."""
        return type(self)(body=self.body, witnesses=self.witnesses, head=head)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        return cls.model_validate(
            wire.plain(wire.decode(wire.TRANSFER, data, "transfer for a head"))
        )

    def to_bytes(self) -> bytes:
        """What to keep on disk before sending."""
        return _bytes_of(self)

    @property
    def id(self) -> str:
        return self.body.id

    def output_id(self, index: int) -> str:
        """The id of the entry that output `index` becomes."""
        return wire.entry_id(0, self.id, index)

    def check(self) -> None:
        """Raises `Invalid` unless the shape and the signatures are right."""
        self._check_shape()
        digest = self.id
        are_true = all(is_signed(_DOMAIN, digest, w.key, w.signature) for w in self.witnesses)
        require(are_true, "BadWitness", "a signature is false")

    def _check_shape(self) -> None:
        self.body.check()
        fits = 1 <= len(self.witnesses) <= len(self.body.inputs) + 1
        require(fits, "BadWitness", "sign with at least one key, and at most one for each input")
        fits = len(self.to_bytes()) <= MAX_TRANSFER_BYTES
        require(fits, "TooLarge", f"it is over {MAX_TRANSFER_BYTES} bytes: use fewer outputs")


def key_entry_id(head: str, account: str, rekeys: int) -> str:
    """The input of the account's next `Rekey`."""
    fields = Address(account).sub_account(0).fields
    return wire.hash_of("entry", wire.KEY_ENTRY, [_KEY_ENTRY_TAG, head, fields, rekeys])


def tip_id(head: str, book: str, last: str) -> str:
    """The first input of the link that follows `last`."""
    fields = Address(book).sub_account(0).fields
    return wire.hash_of("entry", wire.TIP, [_TIP_TAG, head, fields, last])


def check_links(head: str, book: str, bodies: Iterable[Body], after: str = NO_LINK) -> str:
    """Raises `Invalid` unless these links follow `after` with no gap. Returns the last one's id.

    If that is the `last` of a verified record, they are all saved, and the book has no more.
    """
    book = Address(book).in_head(head)
    for body in bodies:
        follows = body.inputs[:1] == (tip_id(head, book, after),)
        is_next = follows and body.link is not None and body.link.book == book
        require(is_next, "Book", f"transfer {body.id} is not the link after {after}")
        after = body.id
    return after


def _plain_addresses(*addresses: Address | None) -> list[Address]:
    given = [address for address in addresses if address is not None]
    are_plain = all(address.head is None for address in given)
    require(are_plain, "NamesHead", "the address names a head: check it with `in_head`")
    return given


# Encoding is slow, and a payment needs its id and bytes several times. A cache on the model itself
# would be carried into a changed copy.
@lru_cache
def _id_of(body: Body) -> str:
    return wire.hash_of("transfer", wire.BODY, body.model_dump())


@lru_cache
def _bytes_of(transfer: Transfer) -> bytes:
    return wire.TRANSFER.build(transfer.model_dump())
