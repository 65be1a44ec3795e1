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
        process, status = event["process"], event["status"]
        was_stopped = event["signalled"] and status in (0, -9)
        was_damaged = any(e["wallet"] == process and e["t"] < event["t"] for e in truth.record["journal_damaged"])
        has_bad_journal = process.startswith("wallet") and (event["disk_full"] or was_damaged)
        if not (was_stopped or (has_bad_journal and status == 1) or (process == "exit" and status == 0)):
            yield f"{process} ended at {event['t']:.1f} s with status {status}"


def twin_fences_first(truth: Truth) -> Iterator[str]:
    for event in truth.record["fenced"]:
        if event["reply"].get("condition") != "halted" or not event["reply"]["halted"]:
            yield f"member {event['node']} went on beside a later process with its key: {event['reply']}"


def upgrade_keeps_data(truth: Truth) -> Iterator[str]:
    for event in truth.record["upgrade"]:
        for name, before in event["before"].items():
            after = event["after"][name]
            if after < before if name == "certificate" else after != before:
                yield f"{event['process']} had the {name} {before}, and {after} after its upgrade"
