"""All that a saved snapshot applied. Unlike a receipt, that shows deposits, and who paid."""

import hashlib
from dataclasses import dataclass
from typing import Any

import construct as c

from . import wire
from .calls import call, call_for_proven
from .errors import Invalid, require
from .header import Header, PublicHeader
from .nodes import Nodes
from .proofs import Manifest
from .receipt import RECEIPT_BYTES, SnapshotReceipt
from .trust import Trust

# 16 full parcels and their debits, with room for the headers that follow.
_MOST_BYTES = 128 << 20
# The largest transfer with its debits.
_BYTES_FOR_EACH = 36 << 10
# Its header, its certificate and the main ledger's events.
_BYTES_BESIDE = 2 << 20
# The headers up to a certificate, which are not parsed.
_BYTES_AFTER = 16 << 20


@dataclass(frozen=True)
class Round:
    """`events` and `transfers` are as `wire.EXCERPT` parses them."""

    header: Header
    manifest: Manifest
    events: Any
    transfers: Any
    ids: list[str]


def saved_round(nodes: Nodes, trust: Trust, number: int) -> Round:
    """Raises `Invalid` unless the member proves all of it."""
    head, path = trust.head_id, f"/v1/snapshots/{number}/receipt"
    receipt = call(nodes, SnapshotReceipt, path, head=head, most_bytes=RECEIPT_BYTES)

    def verify(manifest: Manifest) -> tuple[Header | PublicHeader, Manifest]:
        own = receipt.verify(manifest, trust.settled)
        return own, manifest.since(own)[0]

    saved, manifest = trust.check(verify, receipt.signed_headers)
    require(saved.number == number, "Proof", f"that is not snapshot {number}")
    # Nothing in it can be checked until all is parsed, so the proven header bounds its size.
    own_bytes = _BYTES_BESIDE + saved.transfer_count * _BYTES_FOR_EACH
    most_bytes = min(_MOST_BYTES, own_bytes + _BYTES_AFTER)
    path = f"/v1/excerpts?snapshots={number}"
    return call_for_proven(
        nodes, path, head, most_bytes, lambda data: _checked(data[:own_bytes], saved, manifest)
    )


def _checked(data: bytes, saved: Header | PublicHeader, manifest: Manifest) -> Round:
    number = saved.number
    try:
        shown = wire.EXCERPT.parse(data)
        header = Header.model_validate(wire.plain(shown.header))
    except (c.ConstructError, ValueError) as error:
        raise Invalid("Undecodable", f"snapshot {number} is garbled") from error
    require(header.hash == saved.hash, "Proof", f"that is not snapshot {number}")
    require(header.record is not None, "Version", "a header of version 1 does not show who paid")
    bodies = (wire.in_domain("transfer", it.body.data) for it in shown.transfers)
    ids = [hashlib.sha256(it).hexdigest() for it in bodies]
    is_whole = header.has_applied(ids) and header.record == _record_of(shown)
    require(is_whole, "Proof", f"that is not what snapshot {number} applied")
    return Round(header, manifest, shown.events.value, shown.transfers, ids)


def money_inputs(body: Any) -> list[str]:
    """Without a link's tip or a Rekey's key entry."""
    return list(body.inputs[bool(body.operation) :])


def _record_of(shown: Any) -> str | None:
    # Nothing else needs this extension, so most programs never load it.
    from blake3 import blake3

    transfers = shown.transfers
    # The hash has the debits as one list, so this is what ties each to its transfer.
    positions = [it.position for it in transfers]
    if positions != sorted(set(positions)) or any(
        bool(it.debits) != bool(money_inputs(it.body.value)) for it in transfers
    ):
        return None
    debits = [wire.U32.build(it.position) + one.data for it in transfers for one in it.debits]
    parts = [shown.events.data, wire.U32.build(len(debits)), *debits]
    return blake3(b"".join(parts + [it.witnesses.data for it in transfers])).hexdigest()
