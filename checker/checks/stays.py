"""A head that goes on without a member. The replay and the payouts check whose money stays."""

from collections.abc import Iterator
from math import inf

from ..client.codec import owner_of
from ..client.proofs import funds_keys
from .money import heights_of, window_end
from .replay import DERIVED_ROUNDS, Truth


def stays_are_as_ordered(truth: Truth) -> Iterator[str]:
    ordered, made = [stay["stayers"] for stay in truth.record["stay"]], list(map(funds_keys, truth.stays.values()))
    if made != (ordered if truth.ledger else ordered[: len(made)]):
        yield f"the operators ordered stays of {ordered}, and the head went on with {made}"
    for last in truth.stays:
        for number in range(last + 1, min(last + DERIVED_ROUNDS, truth.last) + 1):
            if truth.headers[number]["transfer_count"]:
                yield f"snapshot {number} has a transfer, though it follows from a stay on snapshot {last}"


def stays_take_one_window(truth: Truth) -> Iterator[str]:
    """The member that is left out must have had its chance to contest."""
    if not truth.ledger:
        return
    began = 0
    for stay in heights_of(truth.ledger, "stay"):
        close = min(heights_of(truth.ledger, "close", after=began), default=stay)
        if stay <= (end := window_end(truth.ledger, close, truth.manifest["terms"]["window_blocks"])):
            yield f"a stay came at height {stay}, but its window ran from {close} to {end}"
        began = stay


def stayers_wallets_go_on(truth: Truth) -> Iterator[str]:
    """A stay fails no order but those that pay a member that it has left out."""
    orders = {order["id"]: order for order in truth.record["wallet_order"]}
    ended_at = min((ending["t"] for ending in truth.record["ending"]), default=inf)
    for event in truth.record["wallet"]:
        order, code = orders[event["id"]], event["reply"].get("code")
        is_to_the_left_out = not order["withdrawal"] and owner_of(order["to"]) in truth.left_out
        if (code == "payee_left" and not is_to_the_left_out) or (code == "head_settled" and event["t"] < ended_at):
            yield f"{event['wallet']} said {event['reply']} of {order} at {event['t']:.3f} s"
