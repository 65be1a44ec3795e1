"""Accounts' records, and books' links."""

from collections.abc import Iterator

from ..client.codec import ZERO_HASH
from ..client.receipts import receipt_header
from ..client.transfers import transfer_id
from .chain import where
from .replay import Truth


def records_are_true(truth: Truth) -> Iterator[str]:
    for event in truth.record["account"]:
        if "error" in (reply := event["reply"]) or (snapshot := receipt_header(reply)["number"]) > truth.last:
            continue
        rekeys, links = (
            [each for each in chains[event["subject"]] if truth.saved_in[each] <= snapshot]
            for chains in (truth.rekeys, truth.books)
        )
        true = {"rekeys": len(rekeys), "last": links[-1] if links else ZERO_HASH}
        if rekeys:
            true["key"] = truth.bodies[rekeys[-1]]["operation"]["rekey"]["key"]
        record = reply["account"]["record"] or {"rekeys": 0, "last": ZERO_HASH}
        if not true.items() <= record.items() or snapshot < truth.told.before(event["t0"]):
            yield f"{where(event)}: {record} at snapshot {snapshot} is stale, or the chain has {true} there"


def books_are_exact(truth: Truth) -> Iterator[str]:
    places = {link: at for book in truth.books.values() for at, link in enumerate(book, 1)} | {ZERO_HASH: 0}
    for event in truth.record["links"]:
        if "error" in (reply := event["reply"]) or event["after"] not in places:
            continue
        got = [(transfer_id(link["body"]), link["snapshot"]) for link in reply["links"]]
        got = [link for link in got if link[1] <= truth.last]
        start = places[event["after"]]
        due = [(link, truth.saved_in[link]) for link in truth.books[event["subject"]][start : start + len(got) + 1]]
        if got != due[: len(got)]:
            yield f"{where(event)}: it lists {got}, and the book goes on with {due}"
        elif reply["caught_up"] and any(number <= truth.told.before(event["t0"]) for _, number in due[len(got) :]):
            yield f"{where(event)}: it is caught up without {due[-1]}"
