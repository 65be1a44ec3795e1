"""Which entries a body makes. Their ids are hashes of it, so no member can misplace them."""

from . import wire
from .address import Address
from .errors import Invalid

_OUTPUT_TAG, _DEPOSIT_TAG = 0, 1


def entries_made(encoded: bytes, address: Address, asset: int) -> dict[str, int]:
    """The amounts, by entry, that this transfer or deposit gives `address` to spend."""
    try:
        layout, tag = wire.BODY, _OUTPUT_TAG
        body = wire.decode(layout, encoded, "transfer's body")
    except Invalid:
        layout, tag = wire.DEPOSIT_BODY, _DEPOSIT_TAG
        body = wire.decode(layout, encoded, "transfer's or deposit's body")
    source, own = wire.hash_of("transfer", layout, body), wire.ADDRESS.build(address.fields)
    return {
        wire.entry_id(tag, source, index): it.amount
        for index, it in enumerate(body.entries if tag == _DEPOSIT_TAG else body.outputs)
        if (wire.ADDRESS.build(it.address), it.asset) == (own, asset)
        and not (it.get("offer") or it.get("to_main_ledger"))
    }
