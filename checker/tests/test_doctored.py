"""Every check must pass a true record, and fail one that was doctored to break its promise."""

import json
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from ..checks import CHECKS, judge
from ..checks.replay import Truth
from ..client.transfers import output
from ..record import Record
from .sample import (
    ACME,
    BOLT,
    BY_WALLET,
    COINS,
    DEPOSITOR,
    LATE_DEPOSITOR,
    LIKE_DEPOSITOR,
    LINK,
    PAYEE,
    PAYMENT,
    RIVAL,
    WITHDRAWAL,
    feed_of_acme,
    rounds,
    sample,
)
from .stay_sample import CRUX, OF_OUTSIDER, OUTSIDER, TO_CRUX, stay_sample
from .trade_sample import trade_sample

REMOVE = object()
ITEMS = feed_of_acme()["payments"]
OLD_CERTIFICATE = rounds()[0]["certificate"]
ANY_FEED = {"kind": "feed", "t0": 0, "t": 8, "node": 0, "scope": "all", "subject": "", "cursor": "1"}
EMPTY_PAGE = {"payments": [], "next": "1.0", "caught_up": False}
NOT_FOUND = {"error": {"code": "not_found"}}
LED = {"member": 0, "signed": 2, "saved": 2, "group": {"nodes": [{"role": "leader", "trouble": None}]}}
PENDING = {"status": "pending", "final": False, "amount": "100"}
PAID_OUT = {"status": "saved", "final": True, "transfer": WITHDRAWAL, "payout": {"number": 0, "final": True}}
JOURNAL_LOST = {"t": 7.5, "wallet": "wallet-0"}

# The check, the lie, and the edits that tell it. A path ends in `+` to append.
EMPTY_BOOK = sample()["links"][0] | {"reply": {"links": [], "caught_up": True}}
LIES: list[tuple[str, str, dict[str, Any]]] = [
    ("chain_is_signed", "a false signature", {"round/1/certificate/signatures/1": "00" * 64}),
    ("chain_is_signed", "a missing signature", {"round/1/certificate/signatures/1": REMOVE}),
    ("chain_is_signed", "a broken link", {"round/2/header/previous": "11" * 32, "round/2/certificate": None}),
    ("chain_is_signed", "a gap", {"round/1": REMOVE}),
    ("chain_is_signed", "other transfers", {"round/1/transfers": [WITHDRAWAL, PAYMENT]}),
    ("chain_obeys_rules", "a double spend", {"round/2/transfers/+": RIVAL}),
    ("chain_obeys_rules", "applied twice", {"round/2/transfers/+": PAYMENT}),
    ("chain_obeys_rules", "made by nobody", {"round/2/transfers/+": "11" * 32}),
    ("chain_obeys_rules", "money from nothing", {"built/1/body/outputs/1/amount": "71"}),
    ("chain_obeys_rules", "the wrong member's total", {"round/2/header/member_totals": ["170", "100"]}),
    ("chain_obeys_rules", "expired", {"built/0/body/valid_until": 4}),
    ("chain_obeys_rules", "forged", {"sent/0/good_witness": False}),
    (
        "height_keeps_up",
        "held back",
        {"upgrade": [], "status/0/t": 1, "status/0/reply/ledger/final_height": 16},
    ),
    ("one_chain", "a fork", {"followed/0/snapshots/1/1": "11" * 32}),
    ("one_chain", "a false exit kit", {"exit_kit/0/reply/certificate/unpaid": []}),
    ("each_member_can_enforce", "a lost certificate", {"exit_kit/0/reply/certificate": OLD_CERTIFICATE}),
    ("each_member_can_enforce", "no certificate", {"exit_kit/0/reply": {"status": 404}}),
    ("receipts_verify", "no holds", {"receipt/0/reply/holds": []}),
    ("receipts_verify", "a false hold", {"receipt/0/reply/holds/0/number": 3}),
    ("receipts_verify", "a false proof", {"receipt/0/reply/index": 1}),
    ("receipts_verify", "another transfer's", {"receipt/0/subject": WITHDRAWAL}),
    ("receipts_verify", "another amount", {"receipt/0/reply/transfer/outputs/0/amount": "99"}),
    ("receipts_hide_others", "a whole header", {"receipt/0/reply/certificate": rounds()[1]["certificate"]}),
    ("saved_is_true", "not in the chain", {"answer/2/answer": {"outcome": "saved", "snapshot": 2}}),
    ("saved_is_true", "another snapshot", {"lookup/0/reply/snapshot": 1}),
    ("rejected_is_proven", "saved after all", {"answer/0/answer": {"outcome": "rejected", "code": "expired"}}),
    ("rejected_is_proven", "the wrong spender", {"answer/2/answer/spent_by": WITHDRAWAL}),
    *(
        ("rejected_is_proven", f"{code} guessed", {"answer/3/answer": {"outcome": "rejected", "code": code}})
        for code in ("expired", "unbalanced", "input_never_made", "head_settled", "zero_amount")
    ),
    ("refused_has_no_effect", "saved after all", {"answer/0/answer": {"outcome": "refused", "code": "busy"}}),
    *(
        ("refusals_are_true", f"an outdated {code}", {"answer/3/answer/code": code})
        for code in ("input_missing", "not_yet_valid")
    ),
    ("refusals_say_when", "no advice", {"upgrade": [], "answer/3/answer/retry_after_ms": REMOVE}),
    ("refusals_say_when", "at once", {"upgrade": [], "answer/3/answer/retry_after_ms": 0}),
    (
        "pending_is_followed_up",
        "given up",
        {"answer/2/answer": {"outcome": "pending"}, "answer/+": {"t": 8, "tag": 2, "answer": {"outcome": "unknown"}}},
    ),
    (
        "pending_is_followed_up",
        "given up under a leader",
        {
            "setup/0/grouped": [0],
            "ending": [],
            "status/+": {"t0": 40, "t": 40, "node": 0, "start": 1, "reply": LED},
            "answer/2/answer": {"outcome": "pending"},
            "answer/+": {"t": 50, "tag": 2, "answer": {"outcome": "unknown"}},
        },
    ),
    ("bad_witness_harms_no_other", "a good copy blamed", {"answer/3/answer/code": "bad_witness"}),
    ("pending_comes_true", "forgotten", {"answer/3/answer": {"outcome": "pending"}}),
    ("none_is_dropped", "no answer", {"answer/2": REMOVE}),
    ("none_is_dropped", "only pending", {"answer/2/answer": {"outcome": "pending"}}),
    ("none_is_dropped", "two answers", {"answer/3/tag": 2}),
    ("history_is_consulted", "unknown though kept", {"lookup/0/reply": {"outcome": "unknown"}}),
    ("history_is_consulted", "gone", {"lookup/0/reply": {"outcome": "unknown", "code": "history_gone"}}),
    ("history_is_consulted", "missing", {"lookup/0/reply": {"outcome": "refused", "code": "input_missing"}}),
    ("history_is_whole", "another history", {"history_copy/0/last": 2}),
    ("history_is_whole", "a receipt pruned", {"receipt/0/reply": {"error": {"code": "pruned"}}}),
    ("history_is_whole", "a feed pruned", {"feed/+": ANY_FEED | {"reply": {"error": {"code": "pruned"}}}}),
    (
        "left_out_is_rejected",
        "unknown",
        {"sent/3/t": 11.5, "answer/3/t": 12, "answer/3/answer": {"outcome": "unknown"}},
    ),
    ("chains_need_no_wait", "overtaken", {"answer/1/answer": {"outcome": "refused", "code": "input_missing"}}),
    ("saving_needs_everyone", "saved without one", {"silent/+": {"t0": 1.9, "t": 3, "node": 1}}),
    ("false_votes_save_nothing", "a false hold counted", {"false_votes/+": {"t0": 1.9, "t": 3, "victims": [0]}}),
    ("lease_runs_out", "saved while cut off", {"cut_off/+": {"t0": 1.4, "t": 3, "node": 1}}),
    ("reads_are_fresh", "behind another client", {"barrier/0/reply/snapshot": 1}),
    ("reads_are_fresh", "behind what was signed", {"status/0/reply/signed": 3}),
    ("reads_are_true", "a balance", {"balance/0/reply/amount": "100"}),
    ("reads_are_true", "a kept balance", {"past_balance/0/reply/snapshot": 2}),
    ("reads_are_true", "a spent entry", {"entries/0/reply/entries/0/id": COINS[0]}),
    ("reads_are_true", "an entry left out", {"entries/0/reply/entries/0": REMOVE}),
    ("reads_are_true", "an owner's total", {"owner_balance/0/reply/amount": "300"}),
    ("reads_are_true", "an account", {"accounts/0/reply/accounts/0/address": BOLT}),
    ("snapshots_rise", "a repeat", {"followed/0/snapshots/2/0": 2}),
    ("snapshots_rise", "starting behind the barrier", {"followed/0/after": None}),
    ("feed_is_exact", "an item skipped", {"feed/0/reply/payments/3": REMOVE}),
    ("feed_is_exact", "an item twice", {"feed/0/reply/payments/+": ITEMS[4] | {"cursor": "3.2"}}),
    ("feed_is_exact", "another amount", {"feed/0/reply/payments/0/amount": "99"}),
    ("feed_is_exact", "a falling cursor", {"feed/0/reply/payments/1/cursor": "1.0"}),
    (
        "feed_cursors_agree",
        "one cursor, two items",
        {
            "feed/+": ANY_FEED
            | {"reader": "r", "reply": EMPTY_PAGE | {"payments": [ITEMS[0], ITEMS[1] | {"cursor": "1.1"}]}}
        },
    ),
    ("caught_up_is_true", "too early", {"feed/0/reply/next": "3.0"}),
    ("records_are_true", "another link", {"account/0/reply/account/record/last": PAYMENT}),
    ("records_are_true", "denied", {"account/0/reply/account/record": None}),
    ("records_are_true", "stale", {"account/0/reply/account/record": None, "account/0/reply/links": [{"number": 2}]}),
    ("books_are_exact", "another snapshot", {"links/0/reply/links/0/snapshot": 2}),
    ("books_are_exact", "a link again", {"links/0/after": LINK}),
    ("books_are_exact", "caught up too early", {"links/+": EMPTY_BOOK}),
    ("statements_are_true", "a line left out", {"statement/0/reply/movements": []}),
    ("statements_are_true", "another's", {"statement/0/subject": BOLT}),
    ("archive_verifies", "it does not", {"archive/0/status": 1}),
    ("settles_on_all_told", "a stale close won", {"ledger/0/head/certificate": OLD_CERTIFICATE}),
    ("payouts_are_exact", "a member unpaid", {f"ledger/0/entries/{ACME}": {}}),
    ("payouts_are_exact", "a withdrawal paid twice", {f"ledger/0/entries/{PAYEE}/again": "30"}),
    ("payouts_are_exact", "money left in the head", {"ledger/0/supplies/0/in_heads": "1"}),
    ("exit_is_bounded", "late", {"ledger/0/head/settled_height": 147}),
    ("exit_is_bounded", "within the window", {"ledger/0/head/settled_height": 145}),
    ("exit_is_bounded", "a flood ate the window", {"ledger/0/congested": [120]}),
    (
        "exit_is_bounded",
        "a flood broke the run",
        {"ledger/0/congested": [125], "ledger/0/head/settled_height": 148},
    ),
    ("deposits_end_once", "both", {f"ledger/0/entries/{DEPOSITOR}/refund": "300"}),
    ("deposits_end_once", "neither", {f"ledger/0/entries/{LATE_DEPOSITOR}": {}}),
    ("deposits_end_once", "final, then undone", {"deposit_progress/0/reply/stage": "credited"}),
    ("like_deposits_succeed_once", "a false success", {"like_deposits/0/results/1": True}),
    ("like_deposits_succeed_once", "money lost", {f"ledger/0/entries/{LIKE_DEPOSITOR}": {}}),
    ("pages_need_no_finality", "late", {"ledger/0/operations/1/height": 157}),
    ("upgrade_keeps_data", "history lost", {"upgrade/0/after/history": [2]}),
    ("upgrade_keeps_data", "a certificate lost", {"upgrade/0/after/certificate": 1}),
    ("head_recovers", "wedged", {"stuck/+": {"t": 9, "why": "no saving", "statuses": []}}),
    ("nothing_crashes", "killed by another", {"exited/0/signalled": False}),
    ("nothing_crashes", "a panic", {"panic/+": {"t": 9, "process": "member-0", "text": "panicked"}}),
    ("twin_fences_first", "both go on", {"fenced/0/reply/condition": "saving"}),
    ("wallet_pays_once", "another amount", {"wallet_order/0/amount": "99"}),
    (
        "wallet_pays_once",
        "twice",
        {
            "feed/0/reply/payments/4/outputs": [{"amount": "50", "address": BOLT, "reference": b"order-0".hex()}] * 2,
            "wallet_order/0/amount": "50",
        },
    ),
    (
        "payments_show_no_change",
        "change",
        {"feed/0/reply/payments/4/outputs": [output(60, BOLT, b"order-0"), output(40, ACME)]},
    ),
    ("commands_keep_to_their_scope", "a service's account", {"wallet_order/0/is_out_of_scope": True}),
    ("commands_report_truly", "not paid", {"round/2/transfers": []}),
    ("commands_report_truly", "other details", {"command/0/order/amount": "99"}),
    ("wallet_reports_are_true", "cancelled yet paid", {f"wallet/{at}/reply/status": "cancelled" for at in (0, 1)}),
    ("wallet_reports_are_true", "saved yet not paid", {"round/2/transfers": []}),
    (
        "wallet_reports_are_true",
        "another snapshot",
        {"wallet/1/reply": {"status": "saved", "final": True, "transfer": BY_WALLET, "snapshot": 2}},
    ),
    (
        "wallet_reports_are_true",
        "an old backup's cancellation, of a paid id",
        {"journal_lost/+": JOURNAL_LOST, "wallet/1/reply": {"status": "cancelled", "final": True}},
    ),
    ("wallet_reports_are_true", "other details taken", {"wallet/1/action": "alter"}),
    ("withdrawals_end_on_the_ledger", "too early", {"wallet/0/final_height": 15, "wallet/0/reply": PAID_OUT}),
    (
        "withdrawals_end_on_the_ledger",
        "another's",
        {"wallet/0/final_height": 999, "wallet/0/reply": PAID_OUT | {"payout": {"number": 1, "final": True}}},
    ),
    (
        "wallet_finishes",
        "sent on, though it came before the settlement",
        {
            "wallet/1/action": "last_look",
            "wallet/1/reply": PENDING | {"message": "send it to the next head"},
            "unsettled/+": {"t": 999, "t0": 999},
            "settled/+": {"t": 1000, "node": 0},
        },
    ),
    (
        "wallet_finishes",
        "sent on, though only its reply came after the settlement",
        {
            "wallet/1/action": "last_look",
            "wallet/1/t": 1001,
            "wallet/1/reply": PENDING | {"message": "send it to the next head"},
            "unsettled/+": {"t": 999, "t0": 999},
            "settled/+": {"t": 1000, "node": 0},
        },
    ),
    ("wallet_finishes", "pending for ever", {"wallet/1/action": "last_look", "wallet/1/reply/status": "pending"}),
    ("wallet_remembers", "no longer final", {"wallet/1/reply": PENDING}),
    ("wallet_remembers", "a payment forgotten", {"wallet/1/reply": NOT_FOUND}),
    ("wallet_remembers", "an order forgotten", {"wallet/0/reply": PENDING, "wallet/1/reply": NOT_FOUND}),
    ("wallet_remembers", "forgotten with the journal", {"journal_lost/+": JOURNAL_LOST, "wallet/1/reply": NOT_FOUND}),
    ("wallet_remembers", "other details", {"wallet/0/reply": PENDING, "wallet/1/action": "alter"}),
]
TAKES = "built/1/body/operation/link"
TRADE_LIES: list[tuple[str, str, dict[str, Any]]] = [
    ("chain_obeys_rules", "one asset for another", {"built/1/body/outputs/1/asset": 1}),
    ("chain_obeys_rules", "an asset's total", {"round/1/header/assets/0/member_totals": [5, 0]}),
    ("chain_obeys_rules", "totals that stay in their places", {"round/132/header/member_totals": [100, 0]}),
    ("chain_obeys_rules", "taken after it lapsed", {"built/1/body/valid_until": 10}),
    ("chain_obeys_rules", "taken on other terms", {f"{TAKES}/takes/amount": "6"}),
    (
        "chain_obeys_rules",
        "taken below its price",
        {f"{offer}/offer/price/amount": "101" for offer in ("built/0/body/outputs/0", f"{TAKES}/takes")},
    ),
    ("trades_are_as_ordered", "one leg", {"built/1/body/outputs/1/address": PAYEE}),
    ("trades_are_as_ordered", "another price", {"trade_order/0/order/price/amount": "101"}),
    ("trades_are_as_ordered", "no order", {"trade_order/1/order/id": "trade-1"}),
    ("trade_reports_are_true", "cancelled yet swapped", {"trade/1/reply": {"status": "cancelled"}}),
    ("trade_reports_are_true", "other terms shown", {"trade/0/reply/offer/until": 10}),
    ("trade_reports_are_true", "other details taken", {"trade/1/action": "alter"}),
    ("trade_reports_are_true", "pending for ever", {"trade/1/action": "last_look", "trade/1/reply": PENDING}),
    ("offer_lists_are_true", "one left out", {"offers/0/reply/offers": []}),
    ("offer_lists_are_true", "one that is taken", {"offers/0/reply/snapshot": 2}),
    ("offer_lists_are_true", "open after the settlement", {"settled/+": {"t": 0, "node": 0}}),
    ("incoming_is_exact", "bonds as coins", {"incoming/0/reply/payments/0/asset": REMOVE}),
    ("incoming_is_exact", "the price left out", {"incoming/0/reply/payments/1": REMOVE}),
    ("amendments_take_every_step", "unannounced", {"round/66/header/changing/step": "turning"}),
    ("amendments_take_every_step", "hurried", {"round/65/header/changing/step": "announcing"}),
    ("amendments_need_everyone", "one never approved", {"approval/1": REMOVE}),
]
STAY_LIES: list[tuple[str, str, dict[str, Any]]] = [
    ("chain_obeys_rules", "an outside owner stays", {"round/1/header/other_owners": {"total": 100, "count": 1}}),
    ("chain_obeys_rules", "a refund is credited", {"round/1/header/member_totals": [100, 7]}),
    ("chain_obeys_rules", "what was paid out is spent", {"round/66/transfers/+": OF_OUTSIDER}),
    (
        "chain_obeys_rules",
        "the left out is paid in the head",
        {
            "round/66/transfers": [TO_CRUX],
            "round/66/header/member_totals": [0, 0],
            "round/66/header/other_owners": {"total": 100, "count": 1},
        },
    ),
    ("payouts_are_exact", "the left out is short", {f"ledger/0/entries/{CRUX}": {}}),
    ("payouts_are_exact", "an outside owner is paid twice", {f"ledger/0/entries/{OUTSIDER}/again": "100"}),
    ("payouts_are_exact", "a stayer is paid out too", {f"ledger/0/entries/{ACME}": {"early": "100"}}),
    ("rejected_is_proven", "a payee that stays", {"answer/2/answer/code": "payee_left"}),
    ("rejected_is_proven", "an owner that stays", {"answer/1/answer/code": "owner_left"}),
    ("rejected_is_proven", "before the stay", {"stay/0/t": 7.5}),
    ("refusals_are_true", "missing before the stay", {"stay/0/t": 7.5, "sent/2": REMOVE, "answer/2": REMOVE}),
    ("pending_is_followed_up", "a stayer in doubt", {"sent/4/node": 1}),
    ("history_is_consulted", "a stayer in doubt", {"sent/4/node": 1}),
    ("reads_are_fresh", "the left out shows another's", {"balance/0/subject": ACME}),
    ("reads_are_fresh", "a stayer shows the old life", {"balance/0/node": 0}),
    ("reads_are_true", "paid out and still there", {"balance/1/reply": {"snapshot": 2, "amount": "100", "entries": 1}}),
    ("each_member_can_enforce", "a stayer's old kit", {"exit_kit/1/node": 0}),
    ("each_member_can_enforce", "the left out is behind", {"exit_kit/1/reply/certificate/header/number": 0}),
    ("amendments_take_every_step", "an edition with no stay", {"round/66/header/edition": 2}),
    ("stays_are_as_ordered", "another list", {"stay/0/stayers/1": REMOVE}),
    ("stays_are_as_ordered", "no order", {"stay/0": REMOVE}),
    ("stays_are_as_ordered", "a transfer that nobody signed", {"round/65/header/transfer_count": 1}),
    ("stays_take_one_window", "a block early", {"ledger/0/operations/1/height": 54}),
    ("stays_take_one_window", "a flooded block counts", {"ledger/0/congested": [11]}),
    ("stays_take_one_window", "no close", {"ledger/0/operations/0": REMOVE}),
    ("stayers_wallets_go_on", "a payee that stays", {"wallet_order/0/to": BOLT}),
    ("stayers_wallets_go_on", "a withdrawal", {"wallet_order/0/withdrawal": True}),
    ("stayers_wallets_go_on", "taken for a settlement", {"wallet/0/reply/code": "head_settled"}),
]


def doctored(edits: dict[str, Any], true: Callable[[], Record] = sample) -> Record:
    record: Record = defaultdict(list, json.loads(json.dumps(true())))
    for path, value in edits.items():
        *steps, last = (int(step) if step.isdigit() else step for step in path.split("/"))
        place: Any = record
        for step in steps:
            place = place[step]
        if last == "+":
            place.append(value)
        elif value is REMOVE:
            del place[last]
        else:
            place[last] = value
    return record


def test_a_true_record_passes() -> None:
    assert judge(doctored({})) == {}


@pytest.mark.parametrize(
    ("check", "edits"), [pytest.param(check, edits, id=f"{check}: {lie}") for check, lie, edits in LIES]
)
def test_a_lie_is_caught(check: str, edits: dict[str, Any]) -> None:
    assert check in judge(doctored(edits))


@pytest.mark.parametrize(
    ("name", "edits", "true"),
    [
        pytest.param(name, edits, true, id=f"{name}: {lie}")
        for lies, true in ((TRADE_LIES, trade_sample), (STAY_LIES, stay_sample))
        for name, lie, edits in lies
    ],
)
def test_a_lie_about_a_trade_an_amendment_or_a_stay_is_caught(
    name: str, edits: dict[str, Any], true: Callable[[], Record]
) -> None:
    (check,) = (check for check in CHECKS if check.__name__ == name)
    assert not list(check(Truth(doctored({}, true))))
    assert list(check(Truth(doctored(edits, true))))


def test_every_check_has_a_lie_and_a_promise() -> None:
    readme = (Path(__file__).parents[1] / "README.md").read_text()
    for check in CHECKS:
        assert check.__name__ in {name for name, _, _ in LIES + TRADE_LIES + STAY_LIES}
        assert f"`{check.__name__}`" in readme
