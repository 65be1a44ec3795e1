"""An excuse covers the case that it was made for, and nothing beside it."""

from typing import Any

import pytest

from ..checks import judge
from ..checks.chain import chain_obeys_rules
from ..checks.reads import feed_cursors_agree, feed_is_exact
from ..checks.replay import Truth
from ..client.codec import ZERO_HASH, address_of, owner_of
from ..client.transfers import MadeBy, entry_id, output, ring_body, transfer_id
from .sample import ACME, BOLT, COINS, HEAD, PAYMENT, RECEIVED, body, sample
from .test_doctored import REMOVE, doctored

UPGRADED_AT = 20
# Acme and Bolt both pay in, and Bolt's output is all change.
SHARED_BODY = body(COINS[2], output(100, ACME), output(100, BOLT)) | {"inputs": [COINS[2], RECEIVED]}
SHARED = transfer_id(SHARED_BODY)


@pytest.mark.parametrize(("node", "since", "is_excused"), [(0, 8, True), (1, 8, False), (0, 9.5, False)])
def test_silence_is_excused_only_at_a_host_that_was_destroyed_by_then(
    node: int, since: float, is_excused: bool
) -> None:
    record = doctored({"answer/2": REMOVE, "destroyed/+": {"t0": since, "t": 10, "nodes": [node]}})
    assert ("none_is_dropped" not in judge(record)) == is_excused


@pytest.mark.parametrize(("message", "is_excused"), [("send it to the next head", True), ("it waits", False)])
def test_an_order_from_after_the_settlement_may_stay_pending_only_if_it_is_sent_on(
    message: str, is_excused: bool
) -> None:
    reply = {"status": "pending", "final": False, "message": message}
    ending = {"unsettled/+": {"t": -1, "t0": -1}, "settled/+": {"t": 1000, "node": 0}}
    record = doctored({"wallet/1/action": "last_look", "wallet/1/reply": reply} | ending)
    assert ("wallet_finishes" not in judge(record)) == is_excused


def read_as(*readings: tuple[float, str]) -> Truth:
    """Each reading is a time at which Bolt's change was listed, and the kind that it was given."""
    record = sample()
    record["history_kept"][0]["t"] = UPGRADED_AT
    record["built"].append({"id": SHARED, "body": SHARED_BODY})
    record["round"][1]["transfers"], record["round"][2]["transfers"] = [PAYMENT], [SHARED]
    record["feed"] = []
    for t0, kind in readings:
        items: list[dict[str, Any]] = [
            {"kind": "spent", "address": ACME, "inputs": [], "outputs": []},
            {"kind": "spent", "address": BOLT, "inputs": [], "outputs": []},
            {"kind": "change", "address": ACME, "entry": entry_id(MadeBy.TRANSFER, SHARED, 0)},
            {"kind": kind, "address": BOLT, "entry": entry_id(MadeBy.TRANSFER, SHARED, 1)},
        ]
        shared = {"snapshot": 3, "id": SHARED, "amount": "100"}
        payments = [item | shared | {"cursor": f"3.{at}"} for at, item in enumerate(items)]
        asked = {"kind": "feed", "t0": t0, "t": t0 + 1, "node": 0, "reader": str(t0), "scope": "all", "subject": ""}
        record["feed"].append(asked | {"cursor": "3", "reply": {"payments": payments, "next": "4.0"}})
    return Truth(record)


def test_change_may_be_called_received_only_in_pages_read_before_the_upgrade() -> None:
    old, new = (UPGRADED_AT - 1, "received"), (UPGRADED_AT + 1, "change")
    for check in (feed_is_exact, feed_cursors_agree):
        assert not list(check(read_as(old, new)))
        assert list(check(read_as(old, new, (UPGRADED_AT + 2, "received"))))


def rings(book: str, count: int, **changes: object) -> list[str]:
    bell, ids = address_of(owner_of(book), owner_of(book)), [ZERO_HASH]
    for _ in range(count):
        ids.append(transfer_id(ring_body(HEAD, bell, ids[-1]) | changes))
    return ids[1:]


@pytest.mark.parametrize(
    ("unlisted", "is_excused"),
    [
        (rings(ACME, 2), True),
        (rings(ACME, 2)[1:], False),
        (rings(BOLT, 1), False),
        (rings(ACME, 1, outputs=[output(1, BOLT)]), False),
    ],
)
def test_only_the_next_ring_of_a_known_books_bell_needs_no_maker(unlisted: list[str], is_excused: bool) -> None:
    record = doctored({})
    record["round"][2]["transfers"] += unlisted
    assert (not list(chain_obeys_rules(Truth(record)))) == is_excused
