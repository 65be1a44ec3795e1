"""The Borsh layouts and the hashes of docs/format.md. Hashes, keys and signatures are hex here."""

import hashlib
from typing import Any, TypeAlias

import construct as c

from .errors import Invalid

VERSION = 1
Layout: TypeAlias = "c.Construct[Any, Any]"


def _hex(length: int) -> Layout:
    return c.ExprAdapter(
        c.Bytes(length), lambda raw, _: raw.hex(), lambda text, _: bytes.fromhex(text)
    )


def _list(item: Layout) -> Layout:
    return c.PrefixedArray(c.Int32ul, item)


def _option(item: Layout) -> Layout:
    return c.FocusedSeq(
        "value",
        "some" / c.Rebuild(c.Flag, lambda context: context.value is not None),
        "value" / c.If(c.this.some, item),
    )


U32, U64, U128 = c.Int32ul, c.Int64ul, c.BytesInteger(16, swapped=True)
HASH, KEY, SIGNATURE = _hex(32), _hex(32), _hex(64)

SUB_ACCOUNT_KIND = 2
_ADDRESS_FIELDS = c.Struct(
    _kind=c.Rebuild(c.Byte, lambda context: SUB_ACCOUNT_KIND if context.get("number") else 0),
    owner=KEY,
    account=_option(KEY),
    number=c.IfThenElse(c.this._kind, U32, c.Computed(0)),
)
ADDRESS: Layout = c.ExprAdapter(_ADDRESS_FIELDS, c.obj_, lambda fields, _: {"number": 0, **fields})
# The coin, which is 0, takes no bytes.
_ASSET = c.ExprAdapter(
    c.Optional(c.FocusedSeq("asset", c.Const(4, c.Byte), "asset" / U32)),
    lambda asset, _: asset or 0,
    lambda asset, _: asset or None,
)
_ENTRY: dict[str, Layout] = {"amount": U64, "asset": c.Default(_ASSET, 0), "address": ADDRESS}
ENTRIES = _list(c.Struct(**_ENTRY))
ENTRY_SOURCE = c.Struct(tag=c.Byte, source=HASH, index=U64)
_BYTES = c.Prefixed(U32, c.GreedyBytes)
_OFFER = c.Struct(
    taker=ADDRESS, price=_option(c.Struct(asset=c.Default(U32, 0), amount=U64)), until=_option(U64)
)
_WITHDRAWAL_FLAG, _OFFER_FLAG = 1, 2
OUTPUT = c.Struct(
    **_ENTRY,
    reference=_BYTES,
    _flags=c.Rebuild(
        c.Byte,
        lambda it: _WITHDRAWAL_FLAG * it.to_main_ledger + _OFFER_FLAG * bool(it.get("offer")),
    ),
    to_main_ledger=c.Computed(lambda it: bool(it._flags & _WITHDRAWAL_FLAG)),
    offer=c.Default(c.If(c.this._flags & _OFFER_FLAG, _OFFER), None),
)
_REKEY = c.Struct(account=ADDRESS, key=_option(KEY), book=_option(ADDRESS))
_OFFERED = c.Struct(entry=HASH, maker=ADDRESS, asset=c.Default(U32, 0), amount=U64, offer=_OFFER)
_LINK = c.Struct(
    "book" / ADDRESS, "from" / ADDRESS, note=_BYTES, takes=c.Default(_option(_OFFERED), None)
)
# The other operations are the main ledger's.
_OPERATION = c.Select(
    c.Struct(c.Const(8, c.Byte), rekey=_REKEY), c.Struct(c.Const(9, c.Byte), link=_LINK)
)
_BODY_START: dict[str, Layout] = {
    "version": c.Byte,
    "inputs": _list(HASH),
    "outputs": _list(OUTPUT),
    "fee": U64,
    "valid_from": _option(U64),
    "valid_until": _option(U64),
}
BODY = c.Struct(**_BODY_START, operation=c.Default(_option(_OPERATION), None))
DEPOSIT_BODY = c.Struct(
    **_BODY_START,
    _operation=c.Const(bytes([1, 1])),
    head=HASH,
    entries=ENTRIES,
    refund=ADDRESS,
    deadline=U64,
)
_WITNESSES = _list(c.Struct(key=KEY, signature=SIGNATURE))
TRANSFER = c.Struct(body=BODY, witnesses=_WITNESSES)

MEMBER_KEYS = c.Struct(head=KEY, fuel=KEY, funds=KEY)
_HEAD_ASSET = c.Struct(
    asset=U32, code=c.PascalString(U32, "utf8"), decimals=c.Byte, min_deposit=U64
)
_AMENDS = c.Struct(head=HASH, previous=HASH, edition=U32, founders=_list(KEY))
_BEGINNING = c.Struct(
    after=c.Struct(number=U64, hash=HASH),
    refunds=U64,
    refunded=c.ExprAdapter(
        _list(c.Sequence(U32, U128)), lambda it, _: dict(it), lambda it, _: sorted(it.items())
    ),
)
LIFE = c.Select(
    c.Struct(c.Const(1, c.Byte), begins=_BEGINNING), c.Struct(c.Const(2, c.Byte), continues=HASH)
)
MANIFEST = c.Struct(
    version=c.Byte,
    ledger=HASH,
    nonce=HASH,
    terms=c.Struct(
        window_blocks=U64,
        dispute_fee=U64,
        stall_limit_blocks=U64,
        min_deposit=U64,
        max_entries=U64,
        checkpoint_transfers=U64,
    ),
    members=_list(c.Struct(keys=MEMBER_KEYS, proofs=c.Array(3, SIGNATURE))),
    amends=c.If(c.this.version > 1, _option(_AMENDS)),
    assets=c.Default(c.If(c.this.version > 1, _list(_HEAD_ASSET)), ()),
    life=c.Default(c.If(c.this.version > 2, LIFE), None),
)
_LAST_FIELDS: dict[str, Layout] = {
    "other_owners": c.Struct(total=U64, count=U64, root=HASH),
    "deposits": c.Struct(count=U64, total=U128, approved=HASH),
    "withdrawals": c.Struct(count=U64, total=U128, first_unpaid=U64, unpaid=HASH),
    "checkpoint": c.Struct(number=U64, digest=HASH),
    "last": c.Flag,
}
_EVERY_VERSION: dict[str, Layout] = {
    "head": HASH,
    "number": U64,
    "previous": HASH,
    "inputs": HASH,
    "transfer_count": U32,
    "transfers_root": HASH,
    "ledger_height": U64,
    "time_ms": U64,
    "member_totals": _list(U64),
    **_LAST_FIELDS,
}
HEADER_V1 = c.Struct(version=c.Byte, **_EVERY_VERSION)
_TIME_FALL = _option(c.Struct(number=U64, peak_ms=U64))
_ASSETS = _list(
    c.Struct(asset=U32, member_totals=_list(U64), other_total=U64, deposited=U128, withdrawn=U128)
)
_CHANGING = c.Struct(
    step=c.Enum(c.Byte, agreed=0, announcing=1, turning=2, retiring=3),
    manifest=c.If(c.this.step == "agreed", HASH),
    next=c.If(lambda context: context.step in ("announcing", "turning"), HASH),
    round=c.If(lambda context: context.step in ("agreed", "turning"), U64),
)
HIDDEN = c.Struct(
    inputs=HASH,
    record=HASH,
    time_fall=_TIME_FALL,
    ledger_height=U64,
    **_LAST_FIELDS,
    assets=c.If(lambda context: context.assets is not None, _ASSETS),
    amended=c.If(c.this.amended, c.Sequence(U32, _option(_CHANGING))),
)
SUMMARY = c.Struct(
    manifest=HASH,
    time_ms=U64,
    transfer_count=U32,
    transfers_root=HASH,
    totals_root=HASH,
    hidden=HASH,
    # In a changing summary `accounts` is an option, and this is its tag.
    changing=c.If(c.this.changing, c.Flag),
    accounts=c.If(lambda context: context.accounts is not None, HASH),
)
HASHES = _list(HASH)
CHAINED = c.Sequence(c.Byte, HASH, U64, HASH, HASH)
TOTAL_SALT = c.Sequence(HASH, U32, c.Optional(U32))
ASSET_ROOTS = _list(c.Sequence(U32, HASH))
TOTAL = c.Sequence(HASH, U64)
HOLD_V1 = c.Struct(head=HASH, number=U64)
HOLD = c.Struct(head=HASH, number=U64, header=HASH)
BEAT = c.Array(3, HASH)
NODE = c.Array(2, HASH)
ACCOUNT = c.Struct(key=_option(KEY), rekeys=U32, book=_option(ADDRESS), last=HASH)
ACCOUNT_SIDE = c.Sequence(HASH, ADDRESS)
ACCOUNT_MARK = c.Sequence(HASH, c.Flag)
ACCOUNT_RECORD = c.Sequence(HASH, ADDRESS, ACCOUNT)
ACCOUNT_FORK = c.Array(3, HASH)
KEY_ENTRY = c.Sequence(c.Byte, HASH, ADDRESS, U32)
TIP = c.Sequence(c.Byte, HASH, ADDRESS, HASH)

_HEADER = c.Struct(
    version=c.Byte,
    manifest=c.If(c.this.version > 1, HASH),
    record=c.If(c.this.version > 1, HASH),
    time_fall=c.If(c.this.version > 1, _TIME_FALL),
    accounts=c.If(c.this.version > 2, HASH),
    assets=c.If(c.this.version > 2, _ASSETS),
    edition=c.If(c.this.version > 2, U32),
    changing=c.If(c.this.version > 2, _option(_CHANGING)),
    landmarks=c.If(c.this.version > 2, HASHES),
    **_EVERY_VERSION,
)
_CERTIFICATE = c.Struct(
    header=_HEADER,
    signatures=c.IfThenElse(c.this.header.version > 2, _list(c.Bytes(96)), _list(SIGNATURE)),
    unpaid=ENTRIES,
)
_EVENT = c.Struct(
    height=U64,
    _tag=c.Byte,
    deposit=c.If(c.this._tag == 0, c.Struct(number=U64, id=HASH, entries=ENTRIES)),
    _other=c.If(c.this._tag > 0, c.IfThenElse(c.this._tag == 1, U64, HASH)),
)
_DEBIT = c.Struct(ended=c.Optional(c.Struct(c.Const(0, U64), entry=HASH, offer=_OFFER)), **_ENTRY)
_APPLIED = c.Struct(
    position=U32,
    body=c.RawCopy(BODY),
    witnesses=c.RawCopy(_WITNESSES),
    debits=_list(c.RawCopy(_DEBIT)),
)
EXCERPT = c.Struct(
    _count=U32,
    header=_HEADER,
    _certificate=_option(_CERTIFICATE),
    events=c.RawCopy(_list(_EVENT)),
    transfers=_list(_APPLIED),
)
"""The first round of a reply from `/v1/excerpts`."""


def decode(layout: Layout, data: bytes, name: str) -> Any:
    """Takes only the one true encoding of a value."""
    try:
        value = layout.parse(data)
        if layout.build(value) == data:
            return value
    except c.ConstructError:
        pass
    raise Invalid("Undecodable", f"the bytes are not one {name}")


def plain(parsed: object) -> object:
    """Drops the parser's own fields, whose names start with an underscore."""
    if isinstance(parsed, dict):
        return {key: plain(value) for key, value in parsed.items() if not key.startswith("_")}
    return [plain(item) for item in parsed] if isinstance(parsed, list) else parsed


def in_domain(domain: str, data: bytes) -> bytes:
    return bytes([len(domain)]) + domain.encode() + data


def hash_of(domain: str, layout: Layout, value: object) -> str:
    return hashlib.sha256(in_domain(domain, layout.build(value))).hexdigest()


def entry_id(tag: int, source: str, index: int) -> str:
    return hash_of("entry", ENTRY_SOURCE, {"tag": tag, "source": source, "index": index})
