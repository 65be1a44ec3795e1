"""Snapshot headers of both versions, and their hashes."""

from typing import Literal, Self

from pydantic import model_validator

from . import merkle, wire
from .model import U32, U64, Amount, Hex32, Model, SparseModel, Total


class OtherOwners(Model):
    total: Amount
    count: U64
    root: Hex32


class Deposits(Model):
    count: U64
    total: Total
    approved: Hex32


class Withdrawals(Model):
    count: U64
    total: Total
    first_unpaid: U64
    unpaid: Hex32


class Checkpoint(Model):
    number: U64
    digest: Hex32


class TimeFall(Model):
    number: U64
    peak_ms: U64


class PublicHeader(Model):
    """A version 2 header with no amounts in it."""

    head: Hex32
    number: U64
    previous: Hex32
    manifest: Hex32
    time_ms: U64
    transfer_count: U32
    transfers_root: Hex32
    totals_root: Hex32
    hidden: Hex32

    @property
    def hash(self) -> str:
        summary = wire.hash_of("summary", wire.SUMMARY, self.model_dump())
        return chained_hash(self.head, self.number, self.previous, summary)


class Header(SparseModel):
    version: Literal[1, 2]
    manifest: Hex32 | None = None
    record: Hex32 | None = None
    time_fall: TimeFall | None = None
    head: Hex32
    number: U64
    previous: Hex32
    inputs: Hex32
    transfer_count: U32
    transfers_root: Hex32
    ledger_height: U64
    time_ms: U64
    member_totals: tuple[Amount, ...]
    other_owners: OtherOwners
    deposits: Deposits
    withdrawals: Withdrawals
    checkpoint: Checkpoint
    last: bool

    @model_validator(mode="after")
    def _has_its_versions_fields(self) -> Self:
        is_v1 = not (self.manifest or self.record or self.time_fall)
        if not (is_v1 if self.version == 1 else self.manifest and self.record):
            raise ValueError("only a version 2 header has, and needs, `manifest` and `record`")
        return self

    @property
    def hash(self) -> str:
        fields = self.model_dump()
        if self.version == 1:
            return wire.hash_of("header", wire.HEADER_V1, fields)
        leaves = [self._total_leaf(member) for member in range(len(self.member_totals))]
        hidden = wire.hash_of("hidden", wire.HIDDEN, {"time_fall": None, **fields})
        return PublicHeader(**fields, totals_root=merkle.root(leaves), hidden=hidden).hash

    def _total_leaf(self, member: int) -> str:
        salt = wire.hash_of("total salt", wire.TOTAL_SALT, [self.inputs, member])
        return wire.hash_of("total", wire.TOTAL, [salt, self.member_totals[member]])


def chained_hash(head: str, number: int, previous: str, summary: str) -> str:
    return wire.hash_of("header", wire.CHAINED, [2, head, number, previous, summary])
