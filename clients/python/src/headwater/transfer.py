"""Transfers inside a head: building, signing, encoding and the checks that need no state."""

from functools import lru_cache
from typing import Self

from pydantic import ConfigDict, Field

from . import wire
from .errors import require
from .keys import SecretKey, is_signed
from .model import MAX_AMOUNT, U8, U64, AddressField, Amount, Hex32, Model, Reference, Signature

MAX_INPUTS = 128
MAX_OUTPUTS = 300
MAX_WITHDRAWALS = 64
MAX_REFERENCE_BYTES = 36
MAX_TRANSFER_BYTES = 16_384
_DOMAIN = "headwater/transfer"


class Output(Model):
    # A misspelt `to_main_ledger` or `reference` must not be dropped silently.
    model_config = ConfigDict(extra="forbid")

    amount: Amount
    address: AddressField
    reference: Reference = b""
    to_main_ledger: bool = False


class Body(Model):
    """All that a transfer's id covers. Heights are the main ledger's, and both ends count."""

    version: U8 = wire.VERSION
    inputs: tuple[Hex32, ...]
    outputs: tuple[Output, ...]
    fee: Amount = 0
    valid_from: U64 | None
    valid_until: U64 | None

    @property
    def id(self) -> str:
        return _id_of(self)

    def sign(self, *keys: SecretKey) -> "Transfer":
        """Raises `Invalid` if no head would take the result."""
        digest = self.id
        witnesses = (Witness(key=key.public, signature=key.sign(_DOMAIN, digest)) for key in keys)
        transfer = Transfer(body=self, witnesses=tuple(witnesses))
        transfer._check_shape()
        return transfer

    def check(self) -> None:
        inputs, outputs = self.inputs, self.outputs
        require(self.version == wire.VERSION, "Version", "the version must be 1")
        require(1 <= len(inputs) <= MAX_INPUTS, "InputCount", f"give 1 to {MAX_INPUTS} inputs")
        require(len(set(inputs)) == len(inputs), "RepeatedInput", "an input is listed twice")
        require(1 <= len(outputs) <= MAX_OUTPUTS, "OutputCount", f"give 1 to {MAX_OUTPUTS} outputs")
        for output in outputs:
            is_plain = output.address.head is None
            require(is_plain, "NamesHead", "the address names a head: check it with `in_head`")
            require(output.amount > 0, "ZeroAmount", "each amount must be above 0")
            fits = len(output.reference) <= MAX_REFERENCE_BYTES
            require(fits, "LongReference", f"a reference has at most {MAX_REFERENCE_BYTES} bytes")
        total = sum(output.amount for output in outputs) + self.fee
        require(total <= MAX_AMOUNT, "Overflow", "the amounts add up to more than 2^64 - 1")
        is_empty = self.valid_until is not None and (self.valid_from or 0) > self.valid_until
        require(not is_empty, "EmptyInterval", "valid_from is above valid_until")
        require(self.fee == 0, "NotForHead", "a transfer in a head has no fee")
        fits = sum(output.to_main_ledger for output in outputs) <= MAX_WITHDRAWALS
        require(fits, "TooManyWithdrawals", f"give at most {MAX_WITHDRAWALS} withdrawals")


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
        return cls.model_validate(_plain(wire.decode(wire.TRANSFER, data, "transfer for a head")))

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


# Encoding is slow, and a payment needs its id and bytes several times. A cache on the model itself
# would be carried into a changed copy.
@lru_cache
def _id_of(body: Body) -> str:
    return wire.hash_of("transfer", wire.BODY, body.model_dump())


@lru_cache
def _bytes_of(transfer: Transfer) -> bytes:
    return wire.TRANSFER.build(transfer.model_dump())


def _plain(parsed: object) -> object:
    """Drops the parser's own fields, whose names start with an underscore."""
    if isinstance(parsed, dict):
        return {key: _plain(value) for key, value in parsed.items() if not key.startswith("_")}
    return [_plain(item) for item in parsed] if isinstance(parsed, list) else parsed
