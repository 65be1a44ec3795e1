"""The rules of docs/format.md that need only a transfer and its inputs."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from ..client.codec import COIN, Json, asset_of
from ..client.transfers import money


@dataclass
class Entry:
    amount: int
    address: str
    made_in: int
    asset: int = COIN
    offer: Json | None = None
    spent_in: int | None = None
    spent_by: str | None = None

    @property
    def sides(self) -> list[str]:
        return [self.address, self.offer["taker"]] if self.offer else [self.address]

    def unspent_at(self, snapshot: int) -> bool:
        return self.made_in <= snapshot and (self.spent_in is None or self.spent_in > snapshot)

    def offered(self, entry: str) -> Json:
        """As a link's `takes` names it."""
        return money(self.amount, self.asset) | {"entry": entry, "maker": self.address, "offer": self.offer}


def flaws_of(body: Json) -> set[str]:
    """Those that the traders can make."""
    found = {
        "zero_amount": any(int(out["amount"]) == 0 for out in body["outputs"]),
        "repeated_input": len(set(body["inputs"])) < len(body["inputs"]),
        "not_for_head": int(body.get("fee", 0)) > 0,
    }
    return {flaw for flaw, present in found.items() if present}


def is_valid_at(body: Json, height: int) -> bool:
    until = body.get("valid_until")
    return bool((body.get("valid_from") or 0) <= height and (until is None or height <= until))


def is_balanced(body: Json, inputs: Iterable[Entry]) -> bool:
    left = Counter[int]()
    for entry in inputs:
        left[entry.asset] += entry.amount
    for out in body["outputs"]:
        left[asset_of(out)] -= int(out["amount"])
    return not any(left.values())


def link_of(body: Json) -> Json:
    link: Json = (body.get("operation") or {}).get("link", {})
    return link


def makes_list(body: Json) -> bool:
    outputs = body["outputs"]
    is_alike = all(out.get("to_main_ledger") and asset_of(out) == asset_of(outputs[0]) for out in outputs)
    return bool(link_of(body)) and 2 <= len(outputs) <= 100 and is_alike


def offer_flaw(body: Json, inputs: dict[str, Entry]) -> str | None:
    link, offers = link_of(body), [entry.offered(each) for each, entry in inputs.items() if entry.offer]
    if any(out.get("offer") and out["address"] != link.get("from") for out in body["outputs"]):
        return "it makes an offer in another's name"
    if link and any(not entry.offer and entry.address != link["from"] for entry in inputs.values()):
        return "its link spends another's money"
    if offers != ([link["takes"]] if "takes" in link else []):
        return "its link does not name exactly the offer that it spends"
    return _taking_flaw(body, link["from"], offers[0]) if offers else None


def _taking_flaw(body: Json, by: str, takes: Json) -> str | None:
    maker, offer, until = takes["maker"], takes["offer"], takes["offer"]["until"]
    if by == maker:
        return None if until is None or (body["valid_from"] or 0) > until else "the offer still binds its maker"
    if by != offer["taker"]:
        return "the offer is to somebody else"
    if until is not None and (body["valid_until"] is None or body["valid_until"] > until):
        return "the offer may have lapsed"
    if not offer["price"]:
        return None
    first = [(out["address"], asset_of(out), out["amount"], out["to_main_ledger"]) for out in body["outputs"][:1]]
    is_paid = any(first == [(maker, asset_of(due), due["amount"], False)] for due in (offer["price"], takes))
    return None if is_paid else "the maker gets neither the price nor its money"
