"""Changes of a head's members, keys and terms."""

from collections.abc import Iterator
from itertools import groupby, pairwise

from ..client.codec import Json
from ..client.proofs import beginning, editions, funds_keys, manifest_hash
from ..client.receipts import OPEN_ROUNDS
from .replay import Truth

NEXT_STEP = {None: "agreed", "agreed": "announcing", "announcing": "turning", "turning": "retiring", "retiring": None}


def _stage(round_: Json) -> tuple[int, str | None]:
    return round_["header"].get("edition", 0), round_["header"].get("changing", {}).get("step")


def amendments_take_every_step(truth: Truth) -> Iterator[str]:
    stages = [(stage, list(rounds)) for stage, rounds in groupby(truth.record["round"], _stage)]
    for ((edition, step), rounds), (then, (first, *_)) in pairwise(stages):
        number = first["header"]["number"]
        due = (edition + 1, None) if number - 1 in truth.stays else (edition + (step == "turning"), NEXT_STEP[step])
        if then != due:
            yield f"snapshot {number} goes from {edition, step} to {then}"
        if step in ("agreed", "turning") and len(rounds) < OPEN_ROUNDS:
            yield f"snapshot {number} ends the step {step} after {len(rounds)} rounds"


def amendments_need_everyone(truth: Truth) -> Iterator[str]:
    for before, amended in pairwise(
        editions(truth.manifest)[: truth.headers.get(truth.last, {}).get("edition", 0) + 1]
    ):
        approvals = (event for event in truth.record["approval"] if event["manifest"] == manifest_hash(amended))
        if not beginning(amended) and (missing := set(funds_keys(before)) - {event["funds"] for event in approvals}):
            yield f"edition {amended['amends']['edition']} was never approved by {missing}"
