"""Judges a record. Each check yields one line for each violation."""

from collections.abc import Callable, Iterator

from ..record import Record
from . import amendments, answers, books, chain, money, operation, reads, stays, trades, wallet
from .replay import Truth

CHECKS: list[Callable[[Truth], Iterator[str]]] = [
    # First, as a run that got stuck has a record that is cut short, which can mislead the others.
    operation.head_recovers,
    chain.chain_is_signed,
    chain.chain_obeys_rules,
    chain.height_keeps_up,
    chain.one_chain,
    chain.each_member_can_enforce,
    chain.receipts_verify,
    chain.receipts_hide_others,
    answers.saved_is_true,
    answers.rejected_is_proven,
    answers.refused_has_no_effect,
    answers.refusals_are_true,
    answers.refusals_say_when,
    answers.bad_witness_harms_no_other,
    answers.pending_comes_true,
    answers.pending_is_followed_up,
    answers.none_is_dropped,
    answers.history_is_consulted,
    answers.left_out_is_rejected,
    answers.chains_need_no_wait,
    answers.saving_needs_everyone,
    answers.false_votes_save_nothing,
    answers.lease_runs_out,
    reads.reads_are_fresh,
    reads.reads_are_true,
    reads.snapshots_rise,
    reads.feed_is_exact,
    reads.history_is_whole,
    reads.feed_cursors_agree,
    reads.caught_up_is_true,
    reads.statements_are_true,
    reads.archive_verifies,
    books.records_are_true,
    books.books_are_exact,
    money.settles_on_all_told,
    money.payouts_are_exact,
    money.exit_is_bounded,
    money.deposits_end_once,
    money.like_deposits_succeed_once,
    money.pages_need_no_finality,
    operation.nothing_crashes,
    operation.twin_fences_first,
    operation.upgrade_keeps_data,
    wallet.wallet_pays_once,
    wallet.payments_show_no_change,
    wallet.commands_keep_to_their_scope,
    wallet.commands_report_truly,
    wallet.wallet_reports_are_true,
    wallet.withdrawals_end_on_the_ledger,
    wallet.wallet_finishes,
    wallet.wallet_remembers,
    trades.trades_are_as_ordered,
    trades.trade_reports_are_true,
    trades.offer_lists_are_true,
    trades.incoming_is_exact,
    amendments.amendments_take_every_step,
    amendments.amendments_need_everyone,
    stays.stays_are_as_ordered,
    stays.stays_take_one_window,
    stays.stayers_wallets_go_on,
]


def judge(record: Record) -> dict[str, list[str]]:
    """The violations, by the name of the check that found them."""
    if not record["setup"]:
        return {"head_recovers": [f"the head never started: {record['stuck']}"]}
    truth = Truth(record)
    return {check.__name__: found for check in CHECKS if (found := list(check(truth)))}
