"""Snapshot headers of every version, and their hashes."""

from collections.abc import Sequence
from typing import Literal, Self

from pydantic import model_validator

from . import merkle, wire
from .model import U32, U64, Amount, Hex32, Model, SparseModel, Total

# The fields that only some versions have: which each needs, and which it may have.
_VERSION_FIELDS: dict[int, tuple[set[str], set[str]]] = {
    1: (set(), set()),
    2: ({"manifest", "record"}, {"time_fall"}),
    3: (
        {"manifest", "record", "accounts"},
        {"time_fall", "assets", "edition", "changing", "landmarks"},
    ),
}
_VARYING_FIELDS = set.union(*_VERSION_FIELDS[3])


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


class AssetTotals(Model):
    asset: U32
    member_totals: tuple[Amount, ...]
    other_total: Amount
    deposited: Total
    withdrawn: Total


class Changing(SparseModel):
    """How far an amendment has come."""

    step: Literal["agreed", "announcing", "turning", "retiring"]
    manifest: Hex32 | None = None
    next: Hex32 | None = None
    round: U64 | None = None


class PublicHeader(SparseModel):
    """A header of version 2 or 3 with no amounts in it."""

    head: Hex32
    number: U64
    previous: Hex32
    manifest: Hex32
    time_ms: U64
    transfer_count: U32
    transfers_root: Hex32
    totals_root: Hex32
    hidden: Hex32
    accounts: Hex32 | None = None
    """From version 3 on, the salted root of the accounts' records."""
    changing: bool | None = None
    """An amendment was under way, so the header is only as good as a member that stays."""
    landmarks: Hex32 | None = None

    @property
    def hash(self) -> str:
        domain = "changing summary" if self.changing else "summary"
        summary = wire.hash_of(domain, wire.SUMMARY, dict(self))
        summary = with_landmarks(summary, self.landmarks)
        return chained_hash(self.head, self.number, self.previous, summary)


class Header(SparseModel):
    version: Literal[1, 2, 3]
    manifest: Hex32 | None = None
    record: Hex32 | None = None
    time_fall: TimeFall | None = None
    accounts: Hex32 | None = None
    assets: tuple[AssetTotals, ...] | None = None
    edition: U32 | None = None
    changing: Changing | None = None
    landmarks: tuple[Hex32, ...] | None = None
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
        needed, optional = _VERSION_FIELDS[self.version]
        given = {name for name in _VARYING_FIELDS if getattr(self, name) is not None}
        if given - optional != needed:
            raise ValueError(f"those are not the fields of a version {self.version} header")
        return self

    @property
    def accounts_digest(self) -> str | None:
        """What a public header has in place of `accounts`."""
        if self.accounts is None:
            return None
        salt = wire.hash_of("accounts salt", wire.HASH, self.inputs)
        return wire.hash_of("accounts", wire.NODE, [salt, self.accounts])

    @property
    def hash(self) -> str:
        fields = self.model_dump()
        if self.version == 1:
            return wire.hash_of("header", wire.HEADER_V1, fields)
        absent = {"time_fall": None, "amended": None, "assets": () if self.version == 3 else None}
        if self.edition or self.changing:
            fields["amended"] = [self.edition or 0, self.changing and dict(self.changing)]
        hidden = wire.hash_of("hidden", wire.HIDDEN, absent | fields)
        fields |= {"accounts": self.accounts_digest, "changing": self.changing is not None}
        fields["landmarks"] = landmarks_hash(self.landmarks or ())
        return PublicHeader(**fields, totals_root=self._totals_root(), hidden=hidden).hash

    def has_applied(self, ids: Sequence[str]) -> bool:
        """Whether its snapshot applied just the transfers with these ids, in this order."""
        if self.version > 1:
            # Nothing else needs this extension, so most programs never load it.
            from blake3 import blake3

            salts = blake3(key=bytes.fromhex(self.inputs)).digest(32 * len(ids))
            ids = [
                merkle.parent(salts[32 * at : 32 * at + 32].hex(), it) for at, it in enumerate(ids)
            ]
        return len(ids) == self.transfer_count and merkle.root(ids) == self.transfers_root

    def _totals_root(self) -> str:
        rows = [
            (0, self.member_totals),
            *((it.asset, it.member_totals) for it in self.assets or ()),
        ]
        roots = [
            (asset, merkle.root([self._total_leaf(asset, *it) for it in enumerate(totals)]))
            for asset, totals in rows
        ]
        return wire.hash_of("totals", wire.ASSET_ROOTS, roots) if self.assets else roots[0][1]

    def _total_leaf(self, asset: int, member: int, total: int) -> str:
        salt = wire.hash_of("total salt", wire.TOTAL_SALT, [self.inputs, member, asset or None])
        return wire.hash_of("total", wire.TOTAL, [salt, total])


def chained_hash(head: str, number: int, previous: str, summary: str) -> str:
    return wire.hash_of("header", wire.CHAINED, [2, head, number, previous, summary])


def landmarks_hash(landmarks: tuple[str, ...]) -> str | None:
    return wire.hash_of("landmarks", wire.HASHES, landmarks) if landmarks else None


def with_landmarks(rest: str, landmarks: str | None) -> str:
    return wire.hash_of("landmarked", wire.NODE, [rest, landmarks]) if landmarks else rest
