"""The record of a faultless swap, which an amendment follows. Its headers have only what the replay reads."""

from collections import defaultdict
from typing import Any

from ..client.codec import ZERO_HASH, Json, digest, sized
from ..client.proofs import funds_keys, manifest_hash
from ..client.transfers import MadeBy, entry_id, output, tip_id, transfer_id
from ..record import Record
from .sample import ACME, BOLT, DEPOSIT, HEAD, LATE_DEPOSIT, MANIFEST

BOND = 2
TERMS = {"taker": BOLT, "price": {"amount": "100"}, "until": 9}
AMENDED = MANIFEST | {
    "version": 2,
    "amends": {"head": HEAD, "previous": HEAD, "edition": 1, "founders": funds_keys(MANIFEST)},
    "members": MANIFEST["members"][::-1],
    "earlier": [MANIFEST],
}


def link(book: str, inputs: list[str], outputs: list[Json], **takes: Json) -> Json:
    note = "00" + digest("wallet id", sized(b"trade-0"))[:32]
    body = {"version": 1, "inputs": [tip_id(HEAD, book, ZERO_HASH), *inputs], "outputs": outputs, "fee": "0"}
    operation = {"link": {"book": book, "from": book, "note": note, **takes}}
    return body | {"valid_from": None, "valid_until": 9, "operation": operation}


MAKING = link(ACME, [entry_id(MadeBy.DEPOSIT, DEPOSIT, 0)], [output(5, ACME, asset=BOND) | {"offer": TERMS}])
ENTRY = entry_id(MadeBy.TRANSFER, transfer_id(MAKING), 0)
OFFERED = {"entry": ENTRY, "maker": ACME, "amount": "5", "asset": BOND, "offer": TERMS}
LEGS = [output(100, ACME), output(5, BOLT, asset=BOND)]
TAKING = link(BOLT, [ENTRY, entry_id(MadeBy.DEPOSIT, LATE_DEPOSIT, 0)], LEGS, takes=OFFERED)
STEPS = [None, None, *["agreed"] * 64, "announcing", *["turning"] * 64, "retiring", None]


def header(number: int) -> Json:
    edition = int(number >= len(STEPS) - 1)
    coins, bonds = ([100, 0], [0, 5]) if number > 1 and not edition else ([0, 100], [5, 0])
    return {
        "number": number,
        "edition": edition,
        **({"changing": {"step": step}} if (step := STEPS[number - 1]) else {}),
        "ledger_height": 5,
        "member_totals": coins,
        "assets": [{"asset": BOND, "member_totals": bonds, "other_total": 0, "deposited": 5, "withdrawn": 0}],
        "other_owners": {"total": 0, "count": 0},
        "deposits": {"total": 100, "count": 2},
        "withdrawals": {"total": 0, "count": 0},
    }


def trade_sample() -> Record:
    record: Record = defaultdict(list)

    def add(kind: str, **fields: Any) -> None:
        record[kind].append({"kind": kind, "t0": 1, "t": 1, **fields})

    add("setup", manifest=MANIFEST, grouped=[])
    add("manifest", manifest=AMENDED)
    add("deposit", id=DEPOSIT, entries=[output(5, ACME, asset=BOND)])
    add("deposit", id=LATE_DEPOSIT, entries=[output(100, BOLT)])
    add("deposit_states", states={each: {"absorbed": {"number": n}} for n, each in enumerate([DEPOSIT, LATE_DEPOSIT])})
    offer = {field: OFFERED[field] for field in OFFERED.keys() - {"offer"}} | TERMS
    making = {"kind": "offer", "from": ACME, "to": BOLT, "amount": "5", "asset": BOND, **TERMS}
    sides = [("acme", ACME, making, MAKING), ("bolt", BOLT, {"kind": "accept", "offer": offer}, TAKING)]
    for number, (firm, book, order, body) in enumerate(sides, 1):
        add("firm", name=firm, book=book, addresses=[book])
        add("trade_order", firm=firm, order={"id": "trade-0", **order})
        add("built", id=transfer_id(body), body=body)
        add("sent", tag=number, id=transfer_id(body), good_witness=True)
        add("round", header=header(number), transfers=[transfer_id(body)])
        report = {"status": "saved", "transfer": transfer_id(body), "snapshot": number, "offer": offer}
        add("trade", firm=firm, id="trade-0", action="pay", reply=report)
    add("offers", node=0, subject=BOLT, reply={"snapshot": 1, "offers": [OFFERED], "next": None})
    price = entry_id(MadeBy.TRANSFER, transfer_id(TAKING), 0)
    items = [
        {"snapshot": 1, "entry": MAKING["inputs"][1], "kind": "deposit", "amount": "5", "asset": BOND},
        {"snapshot": 2, "entry": price, "kind": "received", "amount": "100"},
    ]
    add("incoming", subject=ACME, reply={"payments": items, "caught_up": True})
    for number in range(3, len(STEPS) + 1):
        add("round", header=header(number), transfers=[])
    for key in funds_keys(MANIFEST):
        add("approval", manifest=manifest_hash(AMENDED), funds=key)
    add("ledger")
    return record
