"""Manifests, certificates and receipts, and their offline checks."""

from collections.abc import Sequence

from . import wire
from .errors import require
from .keys import has_small_order, is_signed
from .model import (
    MAX_AMOUNT,
    U8,
    U32,
    U64,
    AddressField,
    Amount,
    Hex32,
    Model,
    Signature,
    Total,
)
from .transfer import MAX_WITHDRAWALS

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


class Manifest(Model):
    version: U8
    ledger: Hex32
    nonce: Hex32
    terms: Terms
    members: tuple[MemberCard, ...]

    @property
    def head_id(self) -> str:
        return wire.hash_of("head", wire.MANIFEST, self.model_dump())

    def check(self) -> None:
        """Raises `Invalid` unless the main ledger would open this head."""
        require(self.version == wire.VERSION, "Version", "the manifest's version must be 1")
        require(2 <= len(self.members) <= 16, "MemberCount", "a head has 2 to 16 members")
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


class Entry(Model):
    amount: Amount
    address: AddressField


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


class Header(Model):
    version: U8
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

    @property
    def hash(self) -> str:
        return wire.hash_of("header", wire.HEADER, self.model_dump())


class Certificate(Model):
    header: Header
    signatures: tuple[Signature, ...]
    unpaid: tuple[Entry, ...]

    def verify(self, manifest: Manifest) -> None:
        """Raises `Invalid` unless every member signed. That alone does not prove it saved."""
        header, withdrawals = self.header, self.header.withdrawals
        is_ours = header.version == wire.VERSION and header.head == manifest.head_id
        require(is_ours, "OtherHead", "the certificate is from another head")
        fits = len(self.signatures) == len(header.member_totals) == len(manifest.members)
        require(fits, "MemberCount", "it needs one signature and one total for each member")
        unpaid = wire.hash_of("unpaid", wire.ENTRIES, [one.model_dump() for one in self.unpaid])
        fits = withdrawals.count - withdrawals.first_unpaid == len(self.unpaid) <= MAX_WITHDRAWALS
        require(fits and unpaid == withdrawals.unpaid, "Unpaid", "its withdrawals were changed")
        held = sum(header.member_totals) + header.other_owners.total + withdrawals.total
        require(held == header.deposits.total, "Unbalanced", "its totals do not add up")
        digest = header.hash
        for card, signature in zip(manifest.members, self.signatures, strict=True):
            is_true = is_signed("headwater/header", digest, card.keys.head, signature)
            require(is_true, "Signature", "a member's signature is false")


class Hold(Model):
    number: U64
    signature: Signature

    def is_by(self, key: str, head: str) -> bool:
        digest = wire.hash_of("hold", wire.HOLD, {"head": head, "number": self.number})
        return is_signed("headwater/hold", digest, key, self.signature)


class Receipt(Model):
    id: Hex32
    index: U32
    proof: tuple[Hex32, ...]
    links: tuple[Header, ...]
    certificate: Certificate
    holds: tuple[Hold, ...]

    def verify(self, manifest: Manifest, transfer_id: str, settled: int | None = None) -> int:
        """Returns the snapshot that saved that transfer, or raises `Invalid`. It needs no network.

        `manifest` must be one that you trust. `settled` is the number that the head finally
        settled on, if you have seen that on the main ledger.
        """
        require(self.id == transfer_id.lower(), "OtherTransfer", "it is for another transfer")
        manifest.check()
        self.certificate.verify(manifest)
        header = certified = self.certificate.header
        for link in reversed(self.links):
            require(link.hash == header.previous, "Links", "its headers do not form a chain")
            header = link
        root = merkle_root(self.id, self.index, header.transfer_count, self.proof)
        require(root == header.transfers_root, "Proof", "the transfer is not in that snapshot")
        if settled is not None and settled >= certified.number:
            return header.number
        require(bool(self.holds), "NeedsSettlement", "it has no holds, so it needs `settled`")
        # A certificate alone may be one that a liar hid from the other members.
        are_held = len(self.holds) == len(manifest.members) and all(
            hold.number >= certified.number and hold.is_by(card.keys.head, certified.head)
            for hold, card in zip(self.holds, manifest.members, strict=True)
        )
        require(are_held, "Holds", "not every member has a valid hold for that snapshot")
        return header.number


def merkle_root(leaf: str, index: int, count: int, proof: Sequence[str]) -> str | None:
    """None if the proof does not fit that place in a tree of `count` leaves."""
    if index >= count:
        return None
    node, siblings = leaf, list(proof)
    while count > 1:
        if index % 2 == 1 or index + 1 < count:
            if not siblings:
                return None
            sibling = siblings.pop(0)
            node = wire.hash_of(
                "node", wire.NODE, [sibling, node] if index % 2 else [node, sibling]
            )
        index, count = index // 2, (count + 1) // 2
    return None if siblings else node
