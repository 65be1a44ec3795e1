"""What the main ledger holds once the head has ended."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from ..client.codec import Json, address_of, asset_of
from ..client.transfers import MadeBy, entry_id
from .chain import where
from .replay import FINAL_DEPTH, Truth

BLOCKS_PER_ROLLBACK = 11
UNBROKEN_RUN = 13
DEPOSIT_FEE = 1


def settles_on_all_told(truth: Truth) -> Iterator[str]:
    if truth.ledger:
        final, told = truth.ledger["head"]["certificate"]["header"]["number"], truth.told.before(float("inf"))
        if truth.ledger["head"]["settled_height"] is None or not final == told == truth.last:
            yield f"the ledger ended on snapshot {final}; clients were told of {told}, and history ends at {truth.last}"


def payouts_are_exact(truth: Truth) -> Iterator[str]:
    if not truth.ledger:
        return
    on_ledger = truth.ledger["entries"]
    assets = defaultdict(int, truth.ledger["assets"])
    owed: dict[str, Counter[tuple[int, int]]] = defaultdict(Counter)
    named = []
    for out in truth.withdrawals.values():
        named.append((out["payout"]["entry"], out["address"], int(out["amount"])))
        owed[out["address"]][asset_of(out), int(out["amount"])] += 1
    for life in [*truth.lives, truth.ended_life(truth.headers[truth.last], truth.owner_totals)]:
        for asset, totals in life.paid_out.items():
            for place, key in enumerate(life.members):
                entry = entry_id(MadeBy.MEMBER_PAYOUT, life.id, place + (asset << 32))
                named.append((entry, address_of(key), totals[key]))
            for owner, total in (+totals).items():
                owed[address_of(owner)][asset, total] += 1
    for entry, address, amount in named:
        if int(on_ledger.get(address, {}).get(entry, 0)) != amount:
            yield f"{address} lacks the entry {entry} of {amount}"
    depositors = {deposit["refund"] for deposit in [*truth.deposits.values(), *truth.record["like_deposits"]]}
    for address in (owed.keys() | on_ledger.keys()) - depositors:
        paid = Counter((assets[entry], int(amount)) for entry, amount in on_ledger.get(address, {}).items())
        if paid != owed[address]:
            yield f"{address} is owed {dict(owed[address])}, but was paid {dict(paid)}"
    for text in truth.ledger["supplies"]:
        supply = {place: int(amount) for place, amount in text.items()}
        if supply["in_heads"] or supply["in_deposits"] or supply["granted"] != supply["in_entries"] + supply["fees"]:
            yield f"the ledger's money does not add up, or is still locked: {supply}"


def counted_blocks(ledger: Json, after: int, up_to: int) -> int:
    return len(set(range(after + 1, up_to + 1)) - set(ledger["congested"]))


def heights_of(ledger: Json, name: str, after: int = 0) -> list[int]:
    return [each["height"] for each in ledger["operations"] if each["name"] == name and each["height"] > after]


def window_end(ledger: Json, close: int, window: int) -> int:
    """The block that ends the window. A congested one does not count, and begins the unbroken run again."""
    height, left = close, window
    while left > 0:
        height += 1
        if height not in ledger["congested"]:
            left -= 1
        elif left > UNBROKEN_RUN:
            left = max(left, 2 * UNBROKEN_RUN)
    return height


def exit_is_bounded(truth: Truth) -> Iterator[str]:
    if truth.ledger and (settled := truth.ledger["head"]["settled_height"]) is not None:
        dispute, window = truth.record["dispute"][0], truth.manifest["terms"]["window_blocks"]
        rollbacks = sum(event["done"] and event["t"] > dispute["t"] for event in truth.record["rollback"])
        closes = heights_of(truth.ledger, "close", after=max(heights_of(truth.ledger, "stay"), default=0))
        end = window_end(truth.ledger, closes[0], window) if closes else dispute["height"]
        for_the_run = counted_blocks(truth.ledger, closes[0], end) - window if closes else 0
        allowed = window + for_the_run + 2 + BLOCKS_PER_ROLLBACK * rollbacks
        if counted_blocks(truth.ledger, dispute["height"], settled) > allowed:
            yield f"the exit began at height {dispute['height']} and paid at {settled}, with {rollbacks} rollbacks"
        if closes and settled <= end and not truth.headers[truth.last]["last"]:
            yield f"the head closed at height {closes[0]} and settled at {settled}, within its window"


def deposits_end_once(truth: Truth) -> Iterator[str]:
    if not truth.ledger:
        return
    for deposit, made in truth.deposits.items():
        amount = sum(int(entry["amount"]) for entry in made["entries"])
        back = sum(map(int, truth.ledger["entries"][made["refund"]].values()))
        if back not in ((0,) if deposit in truth.credited_in else (amount, amount + DEPOSIT_FEE)):
            yield f"deposit {deposit} of {amount}: credited in {truth.credited_in.get(deposit)}, refunded {back}"
    for event in truth.record["deposit_progress"]:
        if event["reply"].get("final") and (event["reply"]["stage"] == "credited") != (
            event["subject"] in truth.credited_in
        ):
            yield f"{where(event)}: {event['reply']} did not stay true"


def like_deposits_succeed_once(truth: Truth) -> Iterator[str]:
    """Each command's result is True, False, or None if it was given up while under way."""
    if not truth.ledger:
        return
    for event in truth.record["like_deposits"]:
        credited, results = sum(each in truth.credited_in for each in event["ids"]), event["results"]
        if not results.count(True) <= credited <= results.count(True) + results.count(None):
            yield f"like deposits {event['ids']}: {credited} credited, but the commands said {results}"
        amount, back = int(event["entries"][0]["amount"]), truth.ledger["entries"].get(event["refund"])
        if back is not None and sum(map(int, back.values())) not in (
            (0,) if credited else (amount, amount + DEPOSIT_FEE)
        ):
            yield f"like deposits {event['ids']} of {amount}: {credited} credited, and {back} left on the ledger"


def pages_need_no_finality(truth: Truth) -> Iterator[str]:
    if truth.ledger and any(event["has_node"] for event in truth.record["settle_final"]):
        settled = truth.ledger["head"]["settled_height"]
        pages = heights_of(truth.ledger, "fanout", after=settled - 1)
        if pages and pages[0] > settled + FINAL_DEPTH:
            yield f"the head settled at height {settled} with a node running, and its first page came at {pages[0]}"
