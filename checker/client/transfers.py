"""Builds and signs transfers. A body is kept in its JSON form."""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum

from .codec import Json, Key, address_bytes, asset_of, counted, digest, entry_bytes, optional, raw, sized, u8, u32, u64
from .proofs import certificate_bytes


class MadeBy(IntEnum):
    TRANSFER = 0
    DEPOSIT = 1
    REFUND = 2
    WITHDRAWAL = 3
    MEMBER_PAYOUT = 4


def entry_id(made_by: MadeBy, source: str, index: int) -> str:
    return digest("entry", u8(made_by) + raw(source) + u64(index))


def tip_id(head: str, book: str, last: str) -> str:
    return digest("entry", u8(8) + raw(head) + address_bytes(book) + raw(last))


def rekey_body(head: str, account: str, key: str, rekeys: int) -> Json:
    spent = digest("entry", u8(7) + raw(head) + address_bytes(account) + u32(rekeys))
    rekey = {"account": account, "key": key, "book": None}
    return {"version": 1, "inputs": [spent], "outputs": [], "fee": "0", "operation": {"rekey": rekey}}


def ring_body(head: str, bell: str, last: str) -> Json:
    link = {"book": bell, "from": bell, "note": ""}
    return {"version": 1, "inputs": [tip_id(head, bell, last)], "outputs": [], "fee": "0", "operation": {"link": link}}


def money(amount: int, asset: int) -> Json:
    return {"amount": str(amount)} | ({"asset": asset} if asset else {})


def output(amount: int, address: str, reference: bytes = b"", withdraw: bool = False, asset: int = 0) -> Json:
    return money(amount, asset) | {"address": address, "reference": reference.hex(), "to_main_ledger": withdraw}


def _offer_bytes(offer: Json) -> bytes:
    price, until = offer.get("price"), offer.get("until")
    priced = optional(u32(asset_of(price)) + u64(price["amount"]) if price else None)
    return address_bytes(offer["taker"]) + priced + optional(None if until is None else u64(until))


def _offered_bytes(takes: Json) -> bytes:
    entry = raw(takes["entry"]) + address_bytes(takes["maker"])
    return entry + u32(asset_of(takes)) + u64(takes["amount"]) + _offer_bytes(takes["offer"])


def _output_bytes(out: Json) -> bytes:
    offer = _offer_bytes(out["offer"]) if out.get("offer") else b""
    flags = u8(out.get("to_main_ledger", False) + 2 * bool(offer))
    return entry_bytes(out) + sized(raw(out.get("reference", ""))) + flags + offer


def _operation_bytes(operation: Json) -> bytes:
    if deposit := operation.get("deposit"):
        entries = counted(map(entry_bytes, deposit["entries"]))
        return u8(1) + raw(deposit["head"]) + entries + address_bytes(deposit["refund"]) + u64(deposit["deadline"])
    if recover := operation.get("recover"):
        return u8(3) + raw(recover["deposit"])
    if rekey := operation.get("rekey"):
        key, book = rekey["key"] and raw(rekey["key"]), rekey["book"] and address_bytes(rekey["book"])
        return u8(8) + address_bytes(rekey["account"]) + optional(key) + optional(book)
    if link := operation.get("link"):
        sides = address_bytes(link["book"]) + address_bytes(link["from"])
        return (
            u8(9)
            + sides
            + sized(raw(link["note"]))
            + optional(_offered_bytes(link["takes"]) if "takes" in link else None)
        )
    close = operation["close"]
    return u8(4) + raw(close["head"] + close["by"]) + optional(certificate_bytes(close["certificate"]))


def body_bytes(body: Json) -> bytes:
    outputs = counted(map(_output_bytes, body["outputs"]))
    ends = (body.get("valid_from"), body.get("valid_until"))
    interval = b"".join(optional(None if end is None else u64(end)) for end in ends)
    operation = optional(_operation_bytes(body["operation"]) if body.get("operation") else None)
    return u8(body["version"]) + counted(map(raw, body["inputs"])) + outputs + u64(body["fee"]) + interval + operation


def transfer_id(body: Json) -> str:
    return digest("transfer", body_bytes(body))


@dataclass(frozen=True)
class Transfer:
    id: str
    body: Json
    witnesses: list[Json]

    def encode(self) -> bytes:
        return body_bytes(self.body) + counted(raw(w["key"] + w["signature"]) for w in self.witnesses)


def sign(body: Json, keys: Iterable[Key]) -> Transfer:
    hashed = transfer_id(body)
    distinct = {key.public: key for key in keys}.values()
    return Transfer(
        hashed, body, [{"key": k.public, "signature": k.sign("headwater/transfer", hashed)} for k in distinct]
    )
