"""What an operator is promised about the processes."""

from collections.abc import Iterator

from .replay import Truth


def head_recovers(truth: Truth) -> Iterator[str]:
    for event in truth.record["stuck"]:
        yield f"at {event['t']:.1f} s: {event['why']}; statuses: {event['statuses']}"
    if not truth.record["stuck"] and not truth.ledger:
        yield "the record has no end"


def nothing_crashes(truth: Truth) -> Iterator[str]:
    for event in truth.record["panic"]:
        yield f"{event['process']} at {event['t']:.1f} s: {event['text']}"
    for event in truth.record["exited"]:
        is_expected = (
            event["status"] in (0, -9) if event["signalled"] else (event["process"], event["status"]) == ("exit", 0)
        )
        if not is_expected and (event["process"], event["status"], event["disk_full"]) != ("wallet", 1, True):
            yield f"{event['process']} ended at {event['t']:.1f} s with status {event['status']}"


def twin_fences_first(truth: Truth) -> Iterator[str]:
    for event in truth.record["fenced"]:
        if event["reply"].get("condition") != "halted" or not event["reply"]["halted"]:
            yield f"member {event['node']} went on beside a later process with its key: {event['reply']}"
