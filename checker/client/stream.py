"""The WebSocket's frames. Answers are put into the form that HTTP gives them."""

from .codec import Json, Reader, counted, optional, sized, u8, u64
from .proofs import skim_certificate

FLAWS = (
    *("undecodable", "wrong_version", "input_count", "repeated_input", "output_count", "zero_amount"),
    *("amount_overflow", "small_order_key", "long_reference", "empty_interval", "not_for_head"),
    *("not_for_main_ledger", "too_many_withdrawals", "malformed_rekey", "malformed_link"),
    *("withdrawal_to_sub_account", "malformed_offer"),
)
REJECTIONS = dict(
    enumerate(
        ["unbalanced", "input_spent", "expired", "head_settled", "input_never_made", "payee_left", "owner_left"], 1
    )
)
REFUSALS = {0: "busy", 1: "stalled", 2: "catching_up", 3: "closing", 5: "not_here_yet", 6: "upgrading", 7: "amending"}
REASONS = {
    1: "bad_witness",
    2: "too_large",
    3: "input_missing",
    5: "not_yet_valid",
    7: "unpaid_list_full",
    8: "too_many_entries",
    9: "old_memo",
    10: "other_book",
    11: "not_at_from",
    12: "too_many_records",
    14: "offer_needs_link",
    15: "offer_interval",
    16: "wrong_price",
    17: "other_terms",
}


def submit_frame(transfers: list[tuple[int, bytes]]) -> bytes:
    return u8(0) + counted(u64(tag) + sized(data) for tag, data in transfers)


def follow_frame(after: int | None, newest_only: bool) -> bytes:
    return u8(1) + optional(None if after is None else u64(after)) + u8(newest_only)


def _answer(reader: Reader) -> Json:
    kind = reader.number(1)
    outcome = ("saved", "rejected", "refused", "pending", "unknown", "unknown")[kind]
    answer: Json = {"outcome": outcome}
    if kind == 5:
        answer["code"] = "history_gone"
    elif outcome == "saved":
        answer["snapshot"] = reader.number(8)
    elif outcome == "rejected":
        tag = reader.number(1)
        answer["code"] = REJECTIONS[tag] if tag else FLAWS[reader.number(1)]
        if answer["code"] == "input_spent":
            answer["spent_by"] = reader.hash()
    elif outcome == "refused":
        tag = reader.number(1)
        answer["code"] = REASONS[reader.number(1)] if tag == 4 else REFUSALS[tag]
    return answer


def _items(frame: bytes, kind: int) -> tuple[Reader, int]:
    reader = Reader(frame)
    if reader.number(1) != kind:
        raise ValueError("a frame of a kind that was not asked for")
    return reader, reader.number(4)


def advice_in(frame: bytes) -> int | None:
    """When to resend what the next frame refuses, if this frame says that."""
    reader = Reader(frame)
    return reader.number(4) if reader.number(1) == 2 else None


def answers_in(frame: bytes) -> list[tuple[int, Json]]:
    reader, count = _items(frame, 0)
    return [(reader.number(8), _answer(reader)) for _ in range(count)]


def snapshots_in(frame: bytes) -> list[tuple[int, str]]:
    reader, count = _items(frame, 1)
    return [skim_certificate(reader) for _ in range(count)]
