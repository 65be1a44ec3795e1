"""The chain of snapshots: one, signed by all, obeying the rules, and enforceable by each member."""

from collections import defaultdict
from collections.abc import Iterator

from ..client.codec import Json
from ..client.headers import header_hash, transfers_root
from ..client.proofs import certificate_flaw, editions
from ..client.receipts import chain_of, receipt_flaw, receipt_header
from .replay import DERIVED_ROUNDS, FINAL_DEPTH, Highest, Truth

TOWER = -1


def chain_is_signed(truth: Truth) -> Iterator[str]:
    before: Json | None = None
    for number, round_ in enumerate(truth.record["round"], 1):
        header, certificate, transfers = round_["header"], round_["certificate"], round_["transfers"]
        if header["number"] != number or (before and header["previous"] != header_hash(before)):
            yield f"snapshot {header['number']} from node {round_['node']} does not follow the one before"
        if before and any(header[field] < before[field] for field in ("ledger_height", "time_ms", "version")):
            yield f"snapshot {number} goes back in height, time or version"
        if (header["transfer_count"], header["transfers_root"]) != (len(transfers), transfers_root(header, transfers)):
            yield f"the transfers of snapshot {number} are not those in its header"
        if certificate and (
            flaw := "it has another header"
            if certificate["header"] != header
            else certificate_flaw(truth.manifest, certificate)
        ):
            yield f"the certificate of snapshot {number} is invalid: {flaw}"
        before = header


def chain_obeys_rules(truth: Truth) -> Iterator[str]:
    yield from truth.broken_rules
    authorised = {event["id"] for event in truth.record["sent"] if event["good_witness"]}
    for transfer in (truth.built & truth.saved_in.keys()) - authorised:
        yield f"{transfer} was saved, though it was never sent with its owner's signature"


def height_keeps_up(truth: Truth) -> Iterator[str]:
    """A transfer is sealed by a member that it was sent to, at no lower a height than that member had shown."""
    shown: dict[int, list[Highest]] = defaultdict(list)
    # An amendment can change a member's number, so the first counts. A lone node has its own.
    members = {
        event["node"]: event["reply"]["member"] if event["node"] in truth.grouped else event["node"]
        for event in reversed(truth.record["status"])
        if event["node"] != truth.twin
    }
    for node, member in members.items():
        shown[member].append(Highest(truth.final_heights[node]))
    # Older releases let one member hold the height back.
    upgraded = max((event["t"] for event in truth.record["upgrade"]), default=0)
    for transfer, sends in truth.submissions.items():
        if (number := truth.saved_in.get(transfer)) and sends[0]["t"] > upgraded:
            nodes = (node for sent in sends for node in shown.get(members.get(sent["node"], -1), [Highest([])]))
            final = min(node.before(sends[0]["t"]) for node in nodes)
            if (height := truth.headers[number]["ledger_height"]) < final - FINAL_DEPTH:
                yield f"snapshot {number} has the height {height}, but {transfer} was sent at final height {final}"


def one_chain(truth: Truth) -> Iterator[str]:
    hashes = {number: header_hash(header) for number, header in truth.headers.items()}
    shown = [(e, number, hashed) for e in truth.record["followed"] for number, hashed in e["snapshots"]]
    certificates = [(e, e["reply"]) for e in truth.record["latest"] if "error" not in e["reply"]]
    certificates += [(e, e["reply"]["certificate"]) for e in truth.record["exit_kit"] if "certificate" in e["reply"]]
    for event in truth.record["receipt"]:
        if "error" not in event["reply"]:
            shown += [(event, number, hashed) for number, hashed in (chain_of(event["reply"]) or {}).items()]
    if truth.ledger:
        certificates.append((truth.ledger, truth.ledger["head"]["certificate"]))
    for event, certificate in certificates:
        # A member that was away for a stay's whole window may hold a certificate that nobody else got.
        if event["kind"] == "exit_kit" and certificate["header"]["number"] > truth.last_of(event["node"]):
            continue
        shown.append((event, certificate["header"]["number"], header_hash(certificate["header"])))
        if flaw := certificate_flaw(truth.manifest, certificate):
            yield f"{where(event)}: the certificate is invalid: {flaw}"
    for event, number, hashed in shown:
        if hashes.get(number, hashed) != hashed:
            yield f"{where(event)}: another snapshot {number} than history has"


def each_member_can_enforce(truth: Truth) -> Iterator[str]:
    """One node of a group may be behind, and so may a group's watchtower. The best of any two nodes may not."""
    for event in truth.record["exit_kit"]:
        if max(event["node"], 0) in truth.grouped and not event.get("is_members_best"):
            continue
        # A liar that fills its own lane signs behind its node's back.
        if any(each["node"] == event["node"] and each["t"] < event["t0"] for each in truth.record["smuggled"]):
            continue
        # The settlement alone may save later snapshots than a watchtower was sent. By then there is nothing to enforce.
        if event["node"] == TOWER and any(final["t"] < event["t0"] for final in truth.record["settle_final"]):
            continue
        if "error" not in event["reply"] and not truth.lost_data(event["node"], event["t0"], event["t"]):
            # A watchtower that has no certificate gives a bare status.
            number = event["reply"]["certificate"]["header"]["number"] if "certificate" in event["reply"] else 0
            # A member that a stay leaves out answers for what was told while it was one.
            left_at = (stay["t"] for stay in truth.record["stay"] if event["node"] in stay["left_out"])
            told = truth.told.before(min([event["t0"], *left_at]))
            # The main ledger itself has the snapshots that follow from a stay.
            if number + DERIVED_ROUNDS * (number in truth.stays) < told and _is_member(truth, event, told):
                yield f"{where(event)}: it can only enforce snapshot {number}, but clients were told of {told}"


def _is_member(truth: Truth, event: Json, snapshot: int) -> bool:
    """A joiner counts from its own edition. The new members may save a leaver's last snapshots without it."""
    header = truth.headers.get(min(snapshot, truth.last), {})
    edition, step = header.get("edition", 0), header.get("changing", {}).get("step")
    for amendment in truth.record["amendment"]:
        if amendment["joiner"] == event["node"] and edition < amendment["edition"]:
            return False
        if amendment["leaver"] == event["node"] and edition + (step == "turning") >= amendment["edition"]:
            return False
    return True


def receipts_verify(truth: Truth) -> Iterator[str]:
    every, saved = editions(truth.manifest), truth.shown_by_processes("saved")
    for event in truth.record["receipt"]:
        receipt = event["reply"]
        if "error" in receipt:
            continue
        # A stay settles its life.
        ends = [
            *zip(truth.stays, truth.record["stay"], strict=False),
            *((truth.last, e) for e in truth.record["ending"]),
        ]
        certified = receipt["certificate"]["header"]["number"]
        last = next((last for last, end in ends if last >= certified and end["t"] < event["t"]), 0)
        settled = None if receipt["holds"] else truth.headers.get(last)
        # It is for the manifest that its node went by, which is no older than what that had shown as saved.
        known = truth.headers.get(saved[event["node"], event["start"]].before(event["t0"]), {})
        since = range(known.get("edition", 0), len(every))
        if all(flaw := receipt_flaw(every[at] | {"earlier": every[:at]}, receipt, settled) for at in since):
            yield f"{where(event)}: {flaw}"
        elif (receipt["id"], receipt_header(receipt)["number"]) != (
            event["subject"],
            truth.saved_in.get(event["subject"]),
        ):
            yield f"{where(event)}: it proves another transfer or snapshot"


def receipts_hide_others(truth: Truth) -> Iterator[str]:
    for event in truth.record["receipt"]:
        if "error" not in (receipt := event["reply"]):
            links = [*receipt["links"], receipt["certificate"]["header"], *receipt.get("later", [])]
            if any(isinstance(link, dict) and link.get("version", 0) > 1 for link in links):
                yield f"{where(event)}: it shows a whole header, with every firm's total"


def where(event: Json) -> str:
    return f"{event['kind']} {event.get('subject', '')} at {event['t']:.3f} s from node {event.get('node')}"
