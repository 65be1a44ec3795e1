"""One call's many orders: which to send next, and what is known of each."""

import re
from collections.abc import Iterator, Sequence

from pydantic_core import PydanticSerializationError

from .errors import ApiError, HeadwaterError, Invalid
from .orders import Order, Refused, Report

# A request has as many orders as went before it, within these. Each costs the wait for a round.
_LEAST_ORDERS, _MOST_ORDERS = 1000, 8000
_PASSING_CODES = ("busy", "not_ready", "rate_limited")
# A place in one request means nothing to a caller whose orders took several.
_PLACE = re.compile(r"payments\[\d+\]")


class Rows:
    """A row is an order's place in the caller's list."""

    def __init__(self, orders: Sequence[Order]) -> None:
        self._ids = [order.id for order in orders]
        self._texts = [_text_of(row, order) for row, order in enumerate(orders)]
        self._results: dict[int, Report | Refused] = {}
        self._sent: set[int] = set()
        self._ended: set[int] = set()
        firsts: dict[str, int] = {}
        for row, order_id in enumerate(self._ids):
            if (first := firsts.setdefault(order_id, row)) != row:
                complaint = f"orders {first} and {row} have the same id, so none was sent"
                raise Invalid("RepeatedId", complaint)

    def open_batches(self, whole: bool) -> Iterator[list[int]]:
        left = [row for row in range(len(self._ids)) if whole or row not in self._ended]
        at = 0
        while at < len(left):
            size = len(left) if whole else min(max(at, _LEAST_ORDERS), _MOST_ORDERS)
            yield left[at : at + size]
            at += size

    def request_for(self, batch: list[int], whole: bool) -> bytes:
        self._sent.update(batch)
        orders = ",".join(self._texts[row] for row in batch)
        return f'{{"payments":[{orders}],"whole":{str(whole).lower()}}}'.encode()

    def are_answered_by(self, batch: list[int], results: Sequence[Report | Refused]) -> bool:
        return [it.id for it in results] == [self._ids[row] for row in batch]

    def note(self, row: int, result: Report | Refused) -> None:
        is_passing = isinstance(result, Refused) and result.error.code in _PASSING_CODES
        if result.final if isinstance(result, Report) else not is_passing:
            self._ended.add(row)
        # That the wallet has the order says more than that it is busy.
        if not (is_passing and isinstance(self._results.get(row), Report)):
            self._results[row] = result

    def set_aside(self, batch: list[int], error: ApiError) -> list[list[int]]:
        """Gives the error to the row that it blames, and returns the others as batches.

        They are halved, so that many bad rows do not have the rest sent once for each.
        """
        index = error.problem.index
        if index is None or not 0 <= index < len(batch) or error.is_transient:
            raise error
        row = batch[index]
        message = _PLACE.sub(f"payments[{row}]", error.problem.message, count=1)
        problem = error.problem.model_copy(update={"index": row, "message": message})
        self.note(row, Refused(id=self._ids[row], error=problem))
        rest = [it for it in batch if it != row]
        return [half for half in (rest[: len(rest) // 2], rest[len(rest) // 2 :]) if half]

    @property
    def have_ended(self) -> bool:
        return len(self._ended) == len(self._ids)

    @property
    def has_results(self) -> bool:
        return bool(self._results)

    def results(self, cause: HeadwaterError | None) -> list[Report | Refused]:
        """`cause` is what stopped the call, unless its time did."""
        return [
            self._results.get(row) or self._unknown(row, cause) for row in range(len(self._ids))
        ]

    def _unknown(self, row: int, cause: HeadwaterError | None) -> Report:
        code, what = (
            ("no_answer", "it may be paid")
            if row in self._sent
            else ("not_sent", "this call did not send it")
        )
        message = f"{what}, so send the same order again: {cause or 'time is up'}"
        return Report(id=self._ids[row], status="unknown", final=False, code=code, message=message)


def _text_of(row: int, order: Order) -> str:
    try:
        return order.model_dump_json()
    except PydanticSerializationError as error:
        raise Invalid("Order", f"order {row} is malformed, so none was sent: {error}") from error
