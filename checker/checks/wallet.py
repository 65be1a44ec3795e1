"""The wallet service. Each payment's reference is its id, so the chain shows how often it was made."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from ..client.codec import Json
from .replay import Movement, Truth

# An unpaid ending is marked in the head "just after the answer". This many later payments are long after.
PAYMENTS_UNTIL_MARKED = 20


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


class Forgetting:
    """What docs/wallet.md allows a wallet to forget with its journal. A saved id is never among it."""

    def __init__(self, truth: Truth) -> None:
        self._losses = [event["t"] for event in truth.record["journal_lost"]]
        self._gaps = [event["t"] for event in truth.record["gap_accepted"]]
        self._first_final = {e["id"]: e for e in reversed(truth.record["wallet"]) if e["reply"].get("final")}
        saved = {e["id"]: e["t"] for e in reversed(truth.record["wallet"]) if e["reply"].get("status") == "saved"}
        self._paid = [
            (order["t"], saved[order["id"]]) for order in truth.record["wallet_order"] if order["id"] in saved
        ]

    def has_lost_journal(self, until: float) -> bool:
        return any(loss < until for loss in self._losses)

    def allows(self, report: Json, until: float) -> bool:
        """Once an ending may be missing from the head's history, any later restore may lack it too."""
        if report["reply"]["status"] == "saved" or not any(report["t0"] < loss < until for loss in self._losses):
            return False
        if not report["reply"]["final"]:
            return True
        first = self._first_final[report["id"]]
        loss = min(loss for loss in self._losses if first["t0"] < loss)
        later = self._paid[bisect_left(self._paid, (first["t"],)) :]
        is_unmarked = sum(saved < loss for _, saved in later) < PAYMENTS_UNTIL_MARKED
        return is_unmarked or any(loss < gap < until for gap in self._gaps)


def wallet_reports_are_true(truth: Truth) -> Iterator[str]:
    made, finals, known = _made(truth), dict[str, Json](), dict[str, Json]()
    seen_at = {round_["header"]["number"]: round_["t"] for round_ in truth.record["round"]}
    forgetting, orders = Forgetting(truth), {order["id"]: order for order in truth.record["wallet_order"]}
    for event in truth.record["wallet"]:
        payment, reply = event["id"], event["reply"]
        said = f"the wallet said {reply} of {payment} at {event['t']:.3f} s ({event['action']})"
        for reports in (finals, known):
            if payment in reports and forgetting.allows(reports[payment], event["t"]):
                del reports[payment]
        if "error" in reply:
            before = finals.get(payment) or known.get(payment)
            if reply["error"]["code"] == "not_found" and before and before["t"] < event["t0"]:
                yield f"{said}, having reported on it before"
            continue
        known.setdefault(payment, event)
        # While it catches up it knows no better. The id's ending must still be the first.
        if not reply["final"] and forgetting.has_lost_journal(event["t"]):
            continue
        if "amount" in reply and (event["action"] == "alter" or reply["amount"] != orders[payment]["amount"]):
            yield f"{said}, taking other details than those of the first order"
        earlier = finals.get(payment)
        if earlier and earlier["t"] < event["t0"] and earlier["reply"]["status"] != reply["status"]:
            yield f"{said}, after {earlier['reply']}"
        if reply["final"]:
            finals.setdefault(payment, event)
            claimed = [reply["transfer"]] if reply["status"] == "saved" else []
            is_elsewhere = claimed and reply.get("snapshot") not in (None, truth.saved_in.get(claimed[0]))
            if made[payment] and forgetting.allows(event, seen_at[made[payment][0].snapshot]):
                continue
            if (truth.ledger or made[payment]) and (claimed != [move.id for move in made[payment]] or is_elsewhere):
                yield f"{said}, but the chain has {made[payment]}"


def wallet_finishes(truth: Truth) -> Iterator[str]:
    for event in truth.record["wallet"]:
        if event["action"] == "last_look" and event["reply"].get("status") == "pending":
            yield f"{event['id']} was still pending at {event['t']:.1f} s, with no fault left: {event['reply']}"


def wallet_refuses_wrong_lists(truth: Truth) -> Iterator[str]:
    for event in truth.record["wrong_list"]:
        if event["status"] != 1 and truth.saved_in[event["transfer"]] >= event["history_from"]:
            yield f"accept-gap ended with status {event['status']} on a list with {event['flaw']}"


def wallet_waits_for_all(truth: Truth) -> Iterator[str]:
    """From `started` on, one account had not caught up. From `t0` on, it showed a gap."""
    made, ordered_at = _made(truth), {order["id"]: order["t"] for order in truth.record["wallet_order"]}
    for spell in truth.record["wallet_stopped"]:
        for payment, moves in made.items():
            if moves and ordered_at.get(payment, 0) >= spell["started"] and moves[0].snapshot <= spell["snapshot"]:
                yield f"{payment} was paid in snapshot {moves[0].snapshot}, while an account had not caught up"
        expected = {payment: "not_ready" for payment, t in ordered_at.items() if t >= spell["t0"]}
        expected |= dict.fromkeys(spell["taken"], "pending") | dict.fromkeys(spell["paid"], "saved")
        for event in truth.record["wallet"]:
            if spell["t0"] <= event["t0"] and event["t"] <= spell["t"] and event["action"] != "alter":
                payment, reply = event["id"], event["reply"]
                said = reply["error"]["code"] if reply.get("http_status") == 503 else reply.get("status")
                if payment in expected and said != expected[payment]:
                    yield f"in a gap the wallet said {reply} of {payment}, and not {expected[payment]}"


def wallet_needs_every_account(truth: Truth) -> Iterator[str]:
    for event in truth.record["account_missing"]:
        if event["status"] != 1 or "--retire-removed" not in event["errors"]:
            yield f"with an account missing, {event['command']} gave status {event['status']}: {event['errors']}"
