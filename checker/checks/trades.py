"""Swaps, reservations, and payments in any asset, which two firms order at their wallets."""

from collections import defaultdict
from collections.abc import Iterator

from ..client.codec import Json, asset_of, digest, is_within, sized
from ..client.transfers import MadeBy, entry_id, money
from .chain import where
from .replay import Truth
from .rules import link_of
from .wallet import is_for_next_head

PAID_NOTE, LIST_NOTE = "00", "05"
Leg = tuple[str, int, int, Json | None, bool]


def _note(order: str) -> str:
    return PAID_NOTE + digest("wallet id", sized(order.encode()))[:32]


def _links(truth: Truth) -> dict[tuple[str, str], list[tuple[str, int | None]]]:
    """Those that pay, by firm and note. Each place in a list counts as a link of its own."""
    links: dict[tuple[str, str], list[tuple[str, int | None]]] = defaultdict(list)
    for firm in truth.record["firm"]:
        for link in truth.books[firm["book"]]:
            outputs, note = truth.bodies[link]["outputs"], link_of(truth.bodies[link])["note"]
            if note.startswith(LIST_NOTE):
                for place in range(len(outputs)):
                    links[firm["name"], PAID_NOTE + note[10 + 32 * place :][:32]].append((link, place))
            elif outputs and (note or link_of(truth.bodies[link]).get("takes")):
                links[firm["name"], note].append((link, None))
    return links


def _terms(taker: str, told: Json) -> Json:
    price, until = told.get("price"), told.get("until")
    price = price and money(price["amount"], asset_of(price))
    return {"taker": taker, "price": price, "until": None if until is None else int(until)}


def _offered(offer: Json) -> Json:
    """A wallet's form of an offer, as a link's `takes`."""
    sides = {"entry": offer["entry"], "maker": offer["maker"], "offer": _terms(offer["taker"], offer)}
    return money(offer["amount"], asset_of(offer)) | sides


def _leg(address: str, sum_: Json, offer: Json | None = None, withdraws: bool = False) -> Leg:
    return address, asset_of(sum_), int(sum_["amount"]), offer, withdraws


def _legs(kind: str, order: Json) -> list[Leg]:
    """The outputs that docs/book.md gives each kind of order."""
    if kind in ("payment", "withdrawal"):
        return [_leg(order["to"], order, withdraws=kind == "withdrawal")]
    if kind in ("offer", "reservation"):
        return [_leg(order["from"], order, _terms(order["to"], order))]
    offer = order["offer"]
    if kind == "accept":
        return [_leg(offer["maker"], offer["price"]), _leg(offer["taker"], offer)]
    kept = int(order.get("amount", offer["amount"])) if kind == "capture" else 0
    parts = ((offer["taker"], kept), (offer["maker"], int(offer["amount"]) - kept))
    return [_leg(address, offer | {"amount": part}) for address, part in parts if part]


def trades_are_as_ordered(truth: Truth) -> Iterator[str]:
    """A firm's money moves once for each order, with both legs. With no order, it only takes back what has lapsed."""
    orders = {(event["firm"], _note(event["order"]["id"])): event["order"] for event in truth.record["trade_order"]}
    links = _links(truth)
    for name, ((first, place), *others) in links.items():
        body, order = truth.bodies[first], orders.get(name)
        link, takes = link_of(body), link_of(body).get("takes")
        legs = [_leg(out["address"], out, out.get("offer"), out["to_main_ledger"]) for out in body["outputs"]]
        legs = legs if place is None else [legs[place]]
        if order:
            source = order.get("from") or order["offer"]["maker" if order["kind"] == "retract" else "taker"]
            due = source, _legs(order["kind"], order), order.get("offer") and _offered(order["offer"])
        elif takes and takes["offer"]["until"] is not None:
            due = takes["maker"], [_leg(takes["maker"], takes)], takes
        else:
            due = None
        if others or (link["from"], legs, takes) != due:
            yield f"the order {order} led to {body}, and to {others}"
    firms = {address for firm in truth.record["firm"] for address in firm["addresses"]}
    linked = {link for each in links.values() for link, _ in each}
    for move in truth.movements:
        if move.kind == "spent" and move.address in firms and move.id not in linked and truth.ledger:
            outputs = truth.bodies[move.id]["outputs"]
            if any(out["address"] != move.address or out.get("to_main_ledger") or out.get("offer") for out in outputs):
                yield f"{move.id} names no order, and takes money from {move.address}"


def trade_reports_are_true(truth: Truth) -> Iterator[str]:
    links, endings = _links(truth), dict[tuple[str, str], Json]()
    orders = {(event["firm"], event["order"]["id"]): event["order"] for event in truth.record["trade_order"]}
    for event in truth.record["trade"]:
        name, reply = (event["firm"], event["id"]), event["reply"]
        said, status = f"{name} was {reply} at {event['t']:.3f} s", reply.get("status")
        if event["action"] == "last_look" and status == "pending" and not is_for_next_head(truth, "trade", event):
            yield f"{said}, with no fault left"
        if status in (None, "pending"):
            continue
        if (first := endings.setdefault(name, reply))["status"] != status:
            yield f"{said}, after {first}"
        if status == "saved" and event["action"] == "alter":
            yield f"{said}, for other details than those of the first order"
        paid = links.get((event["firm"], _note(event["id"])), [])
        place = reply.get("payout", {}).get("place")
        claimed = [(reply["transfer"], place, reply["snapshot"])] if status == "saved" else []
        if truth.ledger and claimed != [(link, at, truth.saved_in[link]) for link, at in paid]:
            yield f"{said}, but the chain has {paid}"
        elif truth.ledger and not _is_borne_out(truth, orders[name], reply):
            yield f"{said}, but the chain has that offer otherwise"


def _is_borne_out(truth: Truth, order: Json, reply: Json) -> bool:
    if reply["status"] == "saved" and order["kind"] in ("offer", "reservation"):
        made = entry_id(MadeBy.TRANSFER, reply["transfer"], 0)
        return made in truth.entries and truth.entries[made].offered(made) == _offered(reply["offer"])
    if reply.get("code") in ("offer_gone", "other_terms"):
        named = order["offer"]["entry"]
        entry = truth.entries.get(named)
        if reply["code"] == "other_terms":
            return entry is not None and entry.offered(named) != _offered(order["offer"])
        return entry is None or entry.spent_by is not None
    return True


def offer_lists_are_true(truth: Truth) -> Iterator[str]:
    offers = [(entry, entry.offered(each)) for each, entry in truth.entries.items() if entry.offer]
    for event in truth.record["offers"]:
        if "error" in (reply := event["reply"]) or reply["snapshot"] > truth.last:
            continue
        due = [
            offered
            for entry, offered in offers
            if entry.unspent_at(reply["snapshot"]) and any(is_within(side, event["subject"]) for side in entry.sides)
        ]
        # The settlement gives them back to their makers.
        has_settled = any(it["node"] == event["node"] and it["t"] < event["t0"] for it in truth.record["settled"])
        may_have_settled = reply["snapshot"] == truth.last and not reply["offers"]
        shown = reply.get("returned", []) if has_settled or may_have_settled else reply["offers"]
        listed = [{field: it[field] for field in it.keys() - {"code", "decimals"}} for it in shown]
        if listed != (due[: len(listed)] if reply["next"] else due):
            yield f"{where(event)}: it lists {listed}, and snapshot {reply['snapshot']} has {due}"


def incoming_is_exact(truth: Truth) -> Iterator[str]:
    """A wallet's pages join up to each sum that is new money, once. What goes back to a maker is none."""
    pages = defaultdict(list)
    for event in truth.record["incoming"]:
        if "error" not in event["reply"]:
            pages[event["subject"]].append(event)
    for account, read in pages.items() if truth.ledger else ():
        due = [
            (move.snapshot, move.entry, move.kind, move.amount, move.asset)
            for move in truth.movements
            if move.kind in ("received", "deposit") and is_within(move.address, account)
        ]
        got: list[tuple[int, str, str, int, int]] = []
        for event in read:
            items = (item for item in event["reply"]["payments"] if int(item["amount"]))
            start = len(got)
            got += [(it["snapshot"], it["entry"], it["kind"], int(it["amount"]), asset_of(it)) for it in items]
            left_out = [each for each in due[len(got) : len(got) + 1] if each[0] <= truth.told.before(event["t0"])]
            if got[start:] != due[start : len(got)] or (event["reply"]["caught_up"] and left_out):
                yield f"{where(event)}: it lists {got[start:]}, and the chain has {due[start : len(got) + 1]}"
                break
