"""The wallet service. Each payment's reference is its id, so the chain shows how often it was made."""

from collections import defaultdict
from collections.abc import Iterator

from ..client.codec import Json
from .replay import Movement, Truth


def _made(truth: Truth) -> dict[str, list[Movement]]:
    made = defaultdict(list)
    for move in truth.movements:
        if move.id not in truth.built and move.kind in ("received", "withdrawal"):
            made[bytes.fromhex(move.reference).decode(errors="replace")].append(move)
    return made


def _is_as_ordered(move: Movement, order: Json) -> bool:
    return (move.address, move.amount, move.kind == "withdrawal") == (
        order["to"],
        int(order["amount"]),
        order["withdrawal"],
    )


def wallet_pays_once(truth: Truth) -> Iterator[str]:
    orders = {order["id"]: order for order in truth.record["wallet_order"]}
    for payment, moves in _made(truth).items():
        if len(moves) > 1 or payment not in orders or not _is_as_ordered(moves[0], orders[payment]):
            yield f"the order {orders.get(payment)} led to {moves}"


def wallet_reports_are_true(truth: Truth) -> Iterator[str]:
    made, finals, known = _made(truth), dict[str, Json](), dict[str, float]()
    for event in truth.record["wallet"]:
        payment, reply = event["id"], event["reply"]
        said = f"the wallet said {reply} of {payment} at {event['t']:.3f} s ({event['action']})"
        if "error" in reply:
            if reply["error"]["code"] == "not_found" and known.get(payment, event["t0"]) < event["t0"]:
                yield f"{said}, having reported on it before"
            continue
        known.setdefault(payment, event["t"])
        if event["action"] == "alter" and "amount" in reply:
            yield f"{said} to an order with other details"
        earlier = finals.get(payment)
        if earlier and earlier["t"] < event["t0"] and earlier["reply"]["status"] != reply["status"]:
            yield f"{said}, after {earlier['reply']}"
        if reply["final"]:
            finals.setdefault(payment, event)
            claimed = [reply["transfer"]] if reply["status"] == "saved" else []
            is_elsewhere = claimed and reply.get("snapshot") not in (None, truth.saved_in.get(claimed[0]))
            if (truth.ledger or made[payment]) and (claimed != [move.id for move in made[payment]] or is_elsewhere):
                yield f"{said}, but the chain has {made[payment]}"


def wallet_finishes(truth: Truth) -> Iterator[str]:
    for event in truth.record["wallet"]:
        if event["action"] == "last_look" and event["reply"].get("status") == "pending":
            yield f"{event['id']} was still pending at {event['t']:.1f} s, with no fault left: {event['reply']}"
