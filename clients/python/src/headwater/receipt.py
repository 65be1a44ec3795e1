"""Proof that a transfer was saved, which verifies offline."""

from collections.abc import Sequence
from typing import NamedTuple

from . import merkle, wire
from .beat import signs_hold
from .descent import Descent, SignedHeader
from .errors import Invalid, require
from .header import Header, PublicHeader, chained_hash
from .model import U32, U64, Hex32, HoldSignature, SparseModel
from .proofs import Manifest, require_present, verify_signed
from .transfer import Body

# No member seals a round until the one this far before it is saved.
_MAX_OPEN_ROUNDS = 64
# The longest chains and the largest transfer fit in this.
RECEIPT_BYTES = 1 << 20
_NO_CHAIN = "its headers do not form a chain"

# A bare hash is the digest of a header's summary. The link before gives the rest.
HeaderLink = Header | PublicHeader | Hex32


class _Place(NamedTuple):
    head: str
    number: int
    hash: str
    version: int
    """For a digest, the lowest that it can have."""


class Hold(SparseModel):
    number: U64
    header: Hex32 | None = None
    signature: HoldSignature

    def is_by(self, key: str, head: str) -> bool:
        layout = wire.HOLD_V1 if self.header is None else wire.HOLD
        digest = wire.hash_of("hold", layout, {"head": head, **self.model_dump()})
        return signs_hold(self.signature, key, head, digest)


class SavedHeader(SparseModel):
    """The part of a receipt which shows that a snapshot is saved."""

    links: tuple[HeaderLink, ...]
    certificate: SignedHeader
    descent: Descent | None = None
    later: tuple[HeaderLink, ...] | None = None
    holds: tuple[Hold, ...]

    @property
    def signed_headers(self) -> list[Header | PublicHeader]:
        return [it.certificate.header for it in (self, self.descent) if it]

    def _passes(self, settled: Header | int | None) -> bool:
        """Whether its links lead through that header, as they do to a certificate after a stay."""
        if not isinstance(settled, Header) or not self.links or isinstance(self.links[0], str):
            return False
        return any(it.hash == settled.hash for it in _follow(self.links[0], self.links[1:]))

    def _verify_chain(
        self, manifest: Manifest, settled: Header | int | None
    ) -> Header | PublicHeader:
        """Returns the snapshot's header, which a certificate or the settlement vouches for."""
        manifest.check()
        certified = self.certificate.header
        if not self._passes(settled):
            verify_signed(certified, self.certificate.signatures, manifest)
        own, *rest = *self.links, certified
        if isinstance(own, str):
            raise Invalid("Links", _NO_CHAIN)
        _follow(own, rest)
        return own

    def _verify_saved(
        self, own: Header | PublicHeader, manifest: Manifest, settled: Header | int | None
    ) -> None:
        if self._passes(settled):
            require(own.head == manifest.head_id, "OtherHead", "it is from another head")
            return
        signers = self._savers(own, manifest, settled)
        # Former members can go on signing under their manifest.
        if self.descent and not signers.speaks_for(manifest):
            signers = self.descent.verify(manifest, self.certificate.header)
        require_present(signers, manifest)

    def _savers(
        self, own: Header | PublicHeader, manifest: Manifest, settled: Header | int | None
    ) -> Manifest:
        """Raises `Invalid` unless it is saved. Returns the last manifest that has signed for it."""
        certified = self.certificate.header
        signers = manifest.since(certified)[0]
        # A certificate alone may be one that a liar hid from the other members. And every head
        # starts with snapshot 0.
        if certified.number - own.number >= _MAX_OPEN_ROUNDS or own.number == 0:
            return signers
        chain = {(place.number, place.hash) for place in _follow(certified, self.later or ())}

        def is_covered(number: int, header: str | None) -> bool:
            return number >= certified.number if _is_v1(certified) else (number, header) in chain

        last = settled if isinstance(settled, Header) else None
        if last and last.head == certified.head and is_covered(last.number, last.hash):
            return signers
        if isinstance(settled, int) and is_covered(settled, None):
            return signers
        require(bool(self.holds), "NeedsSettlement", "it has no holds: give the settled header")
        # The last snapshots of one manifest may be held by the members of the next.
        # Any edition's holds can show a version 1 header saved.
        most = 2 if certified.changing else 1
        holders = manifest.since(certified)[: None if _is_v1(certified) else most]
        are_covered = all(is_covered(hold.number, hold.header) for hold in self.holds)
        held = [it for it in holders if are_covered and self._is_held_under(it)]
        require(bool(held), "Holds", "not every member has a valid hold for that snapshot")
        # Holds that match only by number do not vouch for what the header says.
        return signers if _is_v1(certified) else held[-1]

    def _is_held_under(self, manifest: Manifest) -> bool:
        return len(self.holds) == len(manifest.members) and all(
            hold.is_by(card.keys.head, self.certificate.header.head)
            for hold, card in zip(self.holds, manifest.members, strict=True)
        )


class SnapshotReceipt(SavedHeader):
    def verify(self, manifest: Manifest, settled: Header | None) -> Header | PublicHeader:
        """Returns the header that it shows saved, or raises `Invalid`."""
        own = self._verify_chain(manifest, settled)
        self._verify_saved(own, manifest, settled)
        return own


class Receipt(SavedHeader):
    """Once it is verified, `transfer` shows what was paid, and to whom."""

    id: Hex32
    transfer: Body | None = None
    index: U32
    salt: Hex32 | None = None
    proof: tuple[Hex32, ...]

    def verify(
        self, manifest: Manifest, transfer_id: str, settled: Header | int | None = None
    ) -> int:
        """Returns the snapshot that saved that transfer, or raises `Invalid`. It needs no network.

        `manifest` must be one that you trust. `settled` is the header that the head finally
        settled on, if you have seen that on the main ledger. For version 1, its number will do.
        """
        require(self.id == transfer_id.lower(), "OtherTransfer", "it is for another transfer")
        own = self._verify_chain(manifest, settled)
        is_its = self.transfer is None or self.transfer.id == self.id
        require(is_its, "Transfer", "the transfer that it shows does not have its id")
        leaf = self.id if self.salt is None else merkle.parent(self.salt, self.id)
        root = merkle.root_from_proof(leaf, self.index, own.transfer_count, self.proof)
        is_in = root == own.transfers_root and _is_v1(own) == (self.salt is None)
        require(is_in, "Proof", "the transfer is not in that snapshot")
        self._verify_saved(own, manifest, settled)
        return own.number


def _is_v1(header: Header | PublicHeader) -> bool:
    return header.manifest is None


def _place_of(header: Header | PublicHeader) -> _Place:
    version = 1 + (header.manifest is not None) + (header.accounts is not None)
    return _Place(header.head, header.number, header.hash, version)


def _follow(first: Header | PublicHeader, links: Sequence[HeaderLink]) -> list[_Place]:
    chain = [_place_of(first)]
    for link in links:
        head, number, previous, version = chain[-1]
        if isinstance(link, str):
            require(number + 1 < 2**64, "Links", _NO_CHAIN)
            digest = chained_hash(head, number + 1, previous, link)
            chain.append(_Place(head, number + 1, digest, max(version, 2)))
        else:
            chain.append(_place_of(link))
            require(link.previous == previous and chain[-1].version >= version, "Links", _NO_CHAIN)
    return chain
