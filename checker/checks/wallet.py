"""The wallet service and `pay --id`. Each payment's reference is its id, so the chain shows how often it was made."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from ..client.codec import Json
from .replay import Movement, Truth


def _made(truth: Truth) -> dict[str, list[Movement]]:
    made, own = defaultdict(list), {each for event in truth.record["wallet_accounts"] for each in event["accounts"]}
    traded = {link for firm in truth.record["firm"] for link in truth.books[firm["book"]]}
    for move in (move for move in truth.movements if move.id not in traded):
        if move.id not in truth.built and move.kind in ("received", "withdrawal") and move.address not in own:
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


def payments_show_no_change(truth: Truth) -> Iterator[str]:
    made = _made(truth)
    for order in truth.record["wallet_order"]:
        if any(new["t"] < order["t"] for new in truth.record["wallets_are_new"]):
            for move in made[order["id"]]:
                if len(outputs := truth.bodies[move.id]["outputs"]) > 1:
                    yield f"the receipt of {order['id']} shows the outputs {outputs}"


def commands_keep_to_their_scope(truth: Truth) -> Iterator[str]:
    made = _made(truth)
    for order in truth.record["wallet_order"]:
        if order.get("is_out_of_scope") and made[order["id"]]:
            yield f"a command paid {order['id']} from an account that the service had used"


def commands_report_truly(truth: Truth) -> Iterator[str]:
    made = _made(truth)
    for event in truth.record["command"]:
        order = event["order"]
        is_paid = any(_is_as_ordered(move, order) for move in made[order["id"]])
        if event["status"] not in (0, 1) or (event["status"] == 0 and truth.ledger and not is_paid):
            yield f"`pay` of {order} exited with {event['status']}, and the chain has {made[order['id']]}"


def wallet_reports_are_true(truth: Truth) -> Iterator[str]:
    """An ending is true, at every wallet and whatever became of any journal."""
    made, orders = _made(truth), {order["id"]: order for order in truth.record["wallet_order"]}
    endings: dict[str, Json] = {}
    for event in truth.record["wallet"]:
        payment, reply = event["id"], event["reply"]
        if reply.get("status", "pending") == "pending":
            continue
        if (first := endings.setdefault(payment, reply))["status"] != reply["status"]:
            yield f"{_said(event)}, after {first}"
        claimed = [reply["transfer"]] if reply["status"] == "saved" else []
        if claimed and (event["action"] == "alter" or reply.get("amount") != orders[payment]["amount"]):
            yield f"{_said(event)}, taking other details than those of the first order"
        is_elsewhere = claimed and reply.get("snapshot") not in (None, truth.saved_in.get(claimed[0]))
        if (truth.ledger or made[payment]) and (claimed != [move.id for move in made[payment]] or is_elsewhere):
            yield f"{_said(event)}, but the chain has {made[payment]}"


def withdrawals_end_on_the_ledger(truth: Truth) -> Iterator[str]:
    """The ledger is asked for its final height right after a wallet has called a payout final."""
    if not truth.ledger:
        return
    for event in [*truth.record["wallet"], *truth.record["trade"]]:
        payout = event["reply"].get("payout", {})
        withdrawal = truth.withdrawals.get((event["reply"].get("transfer"), payout.get("place", 0)))
        if not payout.get("final") or (event["reply"].get("transfer"), 0) not in truth.withdrawals:
            continue
        if withdrawal is None:
            yield f"{_said(event)}, but its list has no such place"
            continue
        true = withdrawal["payout"] | {"final": True}
        if not payout.items() <= true.items():
            yield f"{_said(event)}, but its payout is {true}"
        paying = (
            each["height"]
            for each in truth.ledger["operations"]
            if (each.get("list") == true["number"] if "place" in true else each["withdrawals"] > true["number"])
        )
        shown = min(paying, default=inf)
        if event["final_height"] < shown:
            yield f"{_said(event)}, when block {event['final_height']} was final, and none before {shown} paid it"


def wallet_remembers(truth: Truth) -> Iterator[str]:
    """With its journal, a wallet forgets nothing that it reported. Without, it may forget only what was pending."""
    orders, reports = {order["id"]: order for order in truth.record["wallet_order"]}, dict[tuple[str, str], Json]()
    for event in truth.record["wallet"]:
        wallet, reply = event["wallet"], event["reply"]
        before = reports.get((wallet, event["id"]))
        if before and before["t"] < event["t0"]:
            has_ended = before["reply"]["status"] != "pending"
            losses = (loss["t"] for loss in truth.record["journal_lost"] if loss["wallet"] == wallet)
            has_journal = not any(before["t0"] < loss < event["t"] for loss in losses)
            if reply.get("error", {}).get("code") == "not_found" and (has_ended or has_journal):
                yield f"{_said(event)}, having said {before['reply']}"
            if has_journal and has_ended and reply.get("status") == "pending":
                yield f"{_said(event)}, having said {before['reply']}"
            knew_details = before["reply"].get("amount") == orders[event["id"]]["amount"]
            if has_journal and knew_details and event["action"] == "alter" and "error" not in reply:
                yield f"{_said(event)}, taking other details than those of the first order"
        if "error" not in reply and not (before and before["reply"]["status"] != "pending" == reply["status"]):
            reports[wallet, event["id"]] = event


def _said(event: Json) -> str:
    return f"{event['wallet']} said {event['reply']} of {event['id']} at {event['t']:.3f} s ({event['action']})"


def is_for_next_head(truth: Truth, kind: str, look: Json) -> bool:
    """An undated order stays pending if a wallet took it after the settlement, and before it heard of that."""
    if "next head" not in look["reply"].get("message", "") or not truth.record["settled"]:
        return False
    names = [name for name in ("id", "firm", "wallet") if name in look]
    same = (event for event in truth.record[kind] if all(event.get(name) == look[name] for name in names))
    sent_at = min(event["t0"] for event in same if event["reply"].get("status") == "pending")
    return bool(sent_at > max((event["t0"] for event in truth.record["unsettled"]), default=inf))


def wallet_finishes(truth: Truth) -> Iterator[str]:
    for event in truth.record["wallet"]:
        is_left = event["action"] == "last_look" and event["reply"].get("status") == "pending"
        if is_left and not is_for_next_head(truth, "wallet", event):
            yield f"{event['id']} was still pending at {event['t']:.1f} s, with no fault left: {event['reply']}"
