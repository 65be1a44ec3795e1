"""Manifests and certificates, and their offline checks."""

import re
from collections.abc import Sequence
from typing import Annotated, Self

from pydantic import Field, model_validator

from . import wire
from .beat import signs_header
from .errors import require
from .header import Header, PublicHeader
from .keys import has_small_order, is_signed
from .model import (
    MAX_AMOUNT,
    U8,
    U32,
    U64,
    AddressField,
    Amount,
    Asset,
    HeaderSignature,
    Hex32,
    Model,
    Signature,
    SparseModel,
    Total,
)
from .transfer import MAX_WITHDRAWALS
from .units import Unit

_MAX_ASSETS, _MAX_DECIMALS = 8, 18
_TERM_RANGES = {
    "window_blocks": (44, 1_000_000),
    "dispute_fee": (1, 2**32 - 1),
    "stall_limit_blocks": (1, 1_000_000),
    "min_deposit": (1, MAX_AMOUNT),
    "max_entries": (1, 2**30),
    "checkpoint_transfers": (1, 2**30),
}


class Terms(Model):
    window_blocks: U64
    dispute_fee: Amount
    stall_limit_blocks: U64
    min_deposit: Amount
    max_entries: U64
    checkpoint_transfers: U64


class MemberKeys(Model):
    head: Hex32
    fuel: Hex32
    funds: Hex32


class MemberCard(Model):
    keys: MemberKeys
    proofs: tuple[Signature, Signature, Signature]


class HeadAsset(Unit):
    min_deposit: Amount


class HeaderRef(Model):
    number: U64
    hash: Hex32


class Beginning(Model):
    after: HeaderRef
    """The header on which the life before was settled."""
    refunds: U64
    refunded: dict[Annotated[int, Field(ge=0, lt=2**32)], Total]


class Life(SparseModel):
    """A stay ends one life of a head, and begins the next."""

    begins: Beginning | None = None
    continues: Hex32 | None = None

    @model_validator(mode="after")
    def _is_one_of_them(self) -> Self:
        if (self.begins is None) == (self.continues is None):
            raise ValueError("a manifest either begins a life or continues one")
        return self


class Amends(SparseModel):
    head: Hex32
    previous: Hex32
    edition: U32
    founders: tuple[Hex32, ...]
    life: Life | None = None
    """None in a head's first life."""


class Manifest(Model):
    version: U8
    ledger: Hex32
    nonce: Hex32
    terms: Terms
    members: tuple[MemberCard, ...]
    assets: tuple[HeadAsset, ...] = Field(default=(), exclude_if=lambda it: not it)
    amends: Amends | None = Field(default=None, exclude_if=lambda it: not it)
    earlier: tuple["Manifest", ...] = Field(default=(), exclude_if=lambda it: not it)
    """The head's manifests before this one, from the first."""

    @model_validator(mode="after")
    def _hashes_its_assets(self) -> Self:
        if (self.assets or self.amends) and self.version == wire.VERSION:
            raise ValueError("a manifest of version 1 has no assets, and amends nothing")
        if (self.life is not None) != (self.version > wire.VERSION + 1):
            raise ValueError("a manifest has version 3 if it is from after a stay, and only then")
        return self

    @property
    def life(self) -> Life | None:
        return self.amends.life if self.amends else None

    @property
    def begins(self) -> Beginning | None:
        """None unless a stay made this manifest."""
        return self.life.begins if self.life else None

    def unit(self, code: str) -> Unit:
        """The head's asset with this code. Its `asset` is the number that calls take."""
        units = {it.code: it for it in (Unit(), *self.assets)}
        require(code.upper() in units, "Asset", f"this head has only {', '.join(units)}")
        return units[code.upper()]

    @property
    def hash(self) -> str:
        """What headers name. Its first 40 digits are the fingerprint."""
        fields = {"amends": None, "life": self.life and self.life.model_dump()} | self.model_dump()
        return wire.hash_of("head", wire.MANIFEST, fields)

    @property
    def head_id(self) -> str:
        """It vouches only for a first manifest: anyone can write an amended one for any head."""
        return self.amends.head if self.amends else self.hash

    def since(self, header: Header | PublicHeader) -> tuple["Manifest", ...]:
        """The header's own manifest, and those after it. Raises `Invalid` if it is unknown."""
        editions, own = (*self.earlier, self), header.manifest or header.head
        hashes = [it.hash for it in editions]
        is_ours = header.head == self.head_id and own in hashes
        require(is_ours, "OtherHead", "the certificate is from another head, or a later manifest")
        return editions[hashes.index(own) :]

    def through(self, edition: int) -> "Manifest":
        """That edition, with those before it."""
        editions = (*self.earlier, self)
        return editions[edition].model_copy(update={"earlier": editions[:edition]})

    def speaks_for(self, later: "Manifest") -> bool:
        """Whether all members of `later` sign under this manifest too, with the same head keys."""
        return {it.keys.head for it in later.members} <= {it.keys.head for it in self.members}

    def check(self) -> None:
        """Raises `Invalid` unless the main ledger would open this head."""
        fits = self.version == wire.VERSION + bool(self.assets or self.amends) + bool(self.life)
        require(fits, "Version", "the manifest's version does not fit its fields")
        require(2 <= len(self.members) <= 16, "MemberCount", "a head has 2 to 16 members")
        self._check_assets()
        follows = [it.amends.previous if it.amends else None for it in (*self.earlier, self)]
        is_line = follows == [None, *(it.hash for it in self.earlier)]
        require(is_line, "Earlier", "its earlier manifests are not those that it follows")
        for name, (least, most) in _TERM_RANGES.items():
            fits = least <= getattr(self.terms, name) <= most
            require(fits, "Term", f"{name} must be from {least} to {most}")
        seen: set[str] = set()
        for member, card in enumerate(self.members):
            keys = (card.keys.head, card.keys.fuel, card.keys.funds)
            seen.update(keys)
            are_sound = len(seen) == 3 * (member + 1) and not any(map(has_small_order, keys))
            require(are_sound, "Key", f"member {member} has a repeated or small-order key")
            digest = wire.hash_of("member", wire.MEMBER_KEYS, card.keys.model_dump())
            for key, proof in zip(keys, card.proofs, strict=True):
                is_proven = is_signed("headwater/possession", digest, key, proof)
                require(is_proven, "Proof", f"member {member}'s keys did not all sign its card")

    def _check_assets(self) -> None:
        units = (Unit(), *self.assets)
        require(len(units) <= _MAX_ASSETS, "AssetCount", f"a head has at most {_MAX_ASSETS} assets")
        differ = len({it.asset for it in units}) == len({it.code for it in units}) == len(units)
        for it in self.assets:
            is_sound = (
                bool(re.fullmatch("[A-Z][A-Z0-9]{1,11}", it.code)) and it.decimals <= _MAX_DECIMALS
            )
            require(differ and is_sound, "Unit", "an asset is malformed, or listed twice")
            require(it.min_deposit > 0, "Term", "min_deposit must be above 0")


class Entry(Model):
    amount: Amount
    asset: Asset = 0
    address: AddressField


class Certificate(Model):
    header: Header
    signatures: tuple[HeaderSignature, ...]
    unpaid: tuple[Entry, ...]

    def verify(self, manifest: Manifest) -> None:
        """Raises `Invalid` unless every member signed. That alone does not prove it saved."""
        header, withdrawals = self.header, self.header.withdrawals
        verify_signed(header, self.signatures, manifest)
        require_present(manifest.since(header)[0], manifest)
        manifest = manifest.since(header)[0]
        fits = len(header.member_totals) == len(manifest.members)
        require(fits, "MemberCount", "it needs one total for each member")
        unpaid = wire.hash_of("unpaid", wire.ENTRIES, [one.model_dump() for one in self.unpaid])
        fits = withdrawals.count - withdrawals.first_unpaid == len(self.unpaid) <= MAX_WITHDRAWALS
        require(fits and unpaid == withdrawals.unpaid, "Unpaid", "its withdrawals were changed")
        held = sum(header.member_totals) + header.other_owners.total + withdrawals.total
        require(held == header.deposits.total, "Unbalanced", "its totals do not add up")
        for row in header.assets or ():
            held = sum(row.member_totals) + row.other_total + row.withdrawn
            is_named = any(it.asset == row.asset for it in manifest.assets)
            require(is_named and held == row.deposited, "Unbalanced", "an asset does not add up")


def require_present(signers: Manifest, manifest: Manifest) -> None:
    require(
        signers.speaks_for(manifest),
        "FormerMembers",
        "it is from before a firm joined or replaced its keys: get it again from a member, "
        "or check it with the manifest of its time if you trust those keys",
    )


def verify_signed(
    header: Header | PublicHeader, signatures: Sequence[str], manifest: Manifest
) -> None:
    manifest, *later = manifest.since(header)
    # A later life uses the numbers above the header on which this one has ended.
    if last := next((it.begins.after for it in later if it.begins), None):
        is_kept = header.number < last.number or header.hash == last.hash
        require(is_kept, "Undone", "a stay has settled the head on an earlier snapshot")
    fits = len(signatures) == len(manifest.members)
    require(fits, "MemberCount", "it needs one signature for each member")
    digest, in_beat = header.hash, header.accounts is not None
    for card, signature in zip(manifest.members, signatures, strict=True):
        is_valid = signs_header(signature, card.keys.head, header.head, digest, in_beat=in_beat)
        require(is_valid, "Signature", "a member's signature is wrong")
