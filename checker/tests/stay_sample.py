"""The record of a faultless stay, which leaves Crux out. Its headers have only what the replay reads."""

from collections import defaultdict
from typing import Any

from ..client.codec import ZERO_HASH, Json, Key
from ..client.proofs import funds_keys, head_id, life_id
from ..client.transfers import MadeBy, entry_id, output, transfer_id
from ..record import Record
from .sample import ACME, BOLT, COINS, DEPOSIT, DEPOSITOR, LATE_DEPOSIT, LATE_DEPOSITOR, MANIFEST, body

CRUX_KEYS = {role: Key(bytes([seed]) * 32) for seed, role in enumerate(["head", "fuel", "funds"], 20)}
CRUX, OUTSIDER, CRUXS_NODE = CRUX_KEYS["funds"].address, Key(bytes([30]) * 32).address, 2
CRUXS_CARD = {"keys": {role: key.public for role, key in CRUX_KEYS.items()}, "proofs": []}
FIRST = MANIFEST | {"members": [*MANIFEST["members"], CRUXS_CARD]}
HEAD = head_id(FIRST)
BEGINS = {"after": {"number": 1, "hash": ZERO_HASH}, "refunds": 1, "refunded": {"0": "7"}}
STAYED = MANIFEST | {
    "version": 3,
    "amends": {"head": HEAD, "previous": HEAD, "edition": 1, "founders": funds_keys(FIRST), "life": {"begins": BEGINS}},
    "earlier": [FIRST],
}
# Acme pays Bolt, and tries to pay Crux. The outside owner tries to spend what it was paid out.
BODIES = [body(COINS[0], output(100, BOLT)), body(COINS[0], output(100, CRUX)), body(COINS[2], output(100, BOLT))]
PAYMENT, TO_CRUX, OF_OUTSIDER = map(transfer_id, BODIES)
LAST = 67


def header(number: int) -> Json:
    has_stayed = number > 1
    return {
        "number": number,
        "edition": int(has_stayed),
        "transfer_count": int(number == LAST),
        "ledger_height": 5,
        "member_totals": [0, 100] if number == LAST else [100, 0] if has_stayed else [100, 0, 100],
        "other_owners": {"total": 0, "count": 0} if has_stayed else {"total": 100, "count": 1},
        "deposits": {"total": 307, "count": 2} if has_stayed else {"total": 300, "count": 1},
        "withdrawals": {"total": 207 * has_stayed, "count": 0},
    }


def stay_sample() -> Record:
    record: Record = defaultdict(list)

    def add(kind: str, t: float, **fields: Any) -> None:
        record[kind].append({"kind": kind, "t0": t, "t": t, "start": 1, **fields})

    def submit(node: int, transfer: str, *answers: Json) -> None:
        add(
            "sent",
            6,
            tag=(tag := len(record["sent"])),
            node=node,
            id=transfer,
            stream=0,
            good_witness=True,
            wait_ms=None,
        )
        for answer in answers:
            add("answer", 7, tag=tag, answer=answer)

    add("setup", 0, manifest=FIRST, grouped=[])
    add("history_kept", 0, first=1)
    add("deposit", 0, id=DEPOSIT, entries=[output(100, each) for each in (ACME, CRUX, OUTSIDER)], refund=DEPOSITOR)
    add("deposit", 0, id=LATE_DEPOSIT, entries=[output(7, BOLT)], refund=LATE_DEPOSITOR)
    add("deposit_states", 9, states={DEPOSIT: {"absorbed": {"number": 0}}, LATE_DEPOSIT: {"refunded": {"number": 1}}})
    add("stay", 2, stayers=funds_keys(STAYED), left_out=[CRUXS_NODE])
    add("manifest", 3, manifest=STAYED)
    for number in range(1, LAST + 1):
        add("round", {1: 1, LAST: 5}.get(number, 3), header=header(number), transfers=[PAYMENT] * (number == LAST))
    for each in BODIES:
        add("built", 1, id=transfer_id(each), body=each)
    submit(0, PAYMENT, {"outcome": "saved", "snapshot": LAST})
    submit(0, TO_CRUX, {"outcome": "rejected", "code": "payee_left"})
    submit(0, OF_OUTSIDER, {"outcome": "rejected", "code": "owner_left"})
    submit(1, OF_OUTSIDER, {"outcome": "refused", "code": "input_missing"})
    submit(CRUXS_NODE, PAYMENT, {"outcome": "pending"}, {"outcome": "unknown"})
    add("balance", 6, node=CRUXS_NODE, subject=CRUX, reply={"snapshot": 1, "amount": "100", "entries": 1})
    add("balance", 6, node=0, subject=OUTSIDER, reply={"snapshot": LAST, "amount": "0", "entries": 0})
    for node, t in ((0, 4), (CRUXS_NODE, 6)):
        add("exit_kit", t, node=node, reply={"certificate": {"header": header(1)}})
    add("wallet_order", 6, id="order-0", to=CRUX, amount="1", withdrawal=False)
    add("wallet", 7, wallet="wallet-0", id="order-0", action="pay", reply={"status": "failed", "code": "payee_left"})
    add("ending", 8)
    add(
        "ledger",
        9,
        congested=[],
        operations=[{"height": 10, "name": "close"}, {"height": 55, "name": "stay"}],
        supplies=[],
        assets={},
        entries={
            BOLT: {entry_id(MadeBy.MEMBER_PAYOUT, life_id(STAYED), 1): "100"},
            CRUX: {entry_id(MadeBy.MEMBER_PAYOUT, HEAD, 2): "100"},
            OUTSIDER: {"page": "100"},
        },
    )
    return record
