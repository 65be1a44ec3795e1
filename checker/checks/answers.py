"""The five answers, held against the chain."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf
from typing import NamedTuple

from ..client.codec import Json
from ..client.transfers import MadeBy, entry_id
from .replay import BY_A_STAY, Truth
from .rules import Entry, flaws_of, is_balanced, is_valid_at

LEASE_BLOCKS = 5
GROUP_DEADLINE_MS = 2500
LEADERLESS_S = 30
ADVICE_MS = range(50, 1001)
NOT_NOW = ("busy", "stalled", "catching_up", "closing", "not_here_yet", "amending")


class Told(NamedTuple):
    id: str
    node: int
    asked: float
    answered: float
    answer: Json
    sent: Json | None

    def __str__(self) -> str:
        how = "look-up" if self.sent is None else f"submission {self.sent['tag']}"
        return (
            f"node {self.node} answered {self.answer} to {how} of {self.id} ({self.asked:.3f} to {self.answered:.3f} s)"
        )


def all_told(truth: Truth) -> Iterator[Told]:
    for event in truth.record["answer"]:
        sent = truth.sent[event["tag"]]
        yield Told(sent["id"], sent["node"], sent["t"], event["t"], event["answer"], sent)
    for event in truth.record["lookup"]:
        if "error" not in event["reply"]:
            yield Told(event["subject"], event["node"], event["t0"], event["t"], event["reply"], None)


def _told(truth: Truth, outcome: str) -> Iterator[Told]:
    return (told for told in all_told(truth) if told.answer["outcome"] == outcome)


def saved_is_true(truth: Truth) -> Iterator[str]:
    for told in _told(truth, "saved"):
        # A run that was cut short has no record of its last snapshots.
        is_on_record = truth.ledger or told.answer["snapshot"] <= truth.last
        if is_on_record and truth.saved_in.get(told.id) != told.answer["snapshot"]:
            yield f"{told}, but the chain has it in {truth.saved_in.get(told.id)}"


def _was_paid_out(truth: Truth, entry: Entry, time: float) -> bool:
    stays = zip(truth.record["stay"], truth.stays, strict=False)
    return entry.spent_by == BY_A_STAY and any(it["t"] < time and last + 1 == entry.spent_in for it, last in stays)


def _is_proven(truth: Truth, told: Told) -> bool:
    body, code = truth.bodies[told.id], told.answer["code"]
    inputs = [truth.entries[each] for each in body["inputs"] if each in truth.entries]
    if code == "input_spent":
        return any(entry.spent_by == told.answer["spent_by"] for entry in inputs)
    if code == "unbalanced":
        return len(inputs) == len(body["inputs"]) and not is_balanced(body, inputs)
    if code == "expired":
        return body["valid_until"] is not None and body["valid_until"] < truth.headers[truth.last]["ledger_height"]
    if code == "input_never_made":
        return len(inputs) < len(body["inputs"])
    if code == "payee_left":
        return truth.pays_the_left_out(body) and truth.record["stay"][0]["t"] < told.answered
    if code == "owner_left":
        return any(_was_paid_out(truth, entry, told.answered) for entry in inputs)
    if code == "head_settled":
        return any(ending["t"] < told.answered for ending in truth.record["ending"])
    return code in flaws_of(body)


def rejected_is_proven(truth: Truth) -> Iterator[str]:
    for told in _told(truth, "rejected"):
        if told.id in truth.saved_in:
            yield f"{told}, but it is saved in {truth.saved_in[told.id]}"
        elif told.id in truth.built and not _is_proven(truth, told):
            yield f"{told}, but the chain does not bear that out"


def refused_has_no_effect(truth: Truth) -> Iterator[str]:
    refused = {told.sent["tag"]: told for told in _told(truth, "refused") if told.sent}
    for transfer, sends in truth.submissions.items():
        if transfer in truth.saved_in and all(sent["tag"] in refused for sent in sends):
            yield f"{refused[sends[0]['tag']]}; every copy was refused, yet it is saved in {truth.saved_in[transfer]}"


def refusals_are_true(truth: Truth) -> Iterator[str]:
    """Those that rest on the state, held against what clients knew when they asked."""
    spenders = Counter(entry for body in truth.bodies.values() for entry in set(body["inputs"]))
    for told in _told(truth, "refused"):
        body, known = truth.bodies.get(told.id), min(truth.told.before(told.asked), truth.last)
        if not body or not known:
            continue
        if (
            told.answer["code"] == "not_yet_valid"
            and (body["valid_from"] or 0) <= truth.headers[known]["ledger_height"]
        ):
            yield f"{told}, though snapshot {known} had reached its height"
        if told.answer["code"] == "input_missing" and all(
            spenders[each] == 1
            and each in truth.entries
            and truth.entries[each].made_in <= known
            and not _was_paid_out(truth, truth.entries[each], told.answered)
            for each in body["inputs"]
        ):
            yield f"{told}, though snapshot {known} had made its inputs, and nothing else spends them"


def refusals_say_when(truth: Truth) -> Iterator[str]:
    """Older releases give no advice, so an upgrade's clients ask for none."""
    for told in () if truth.record["upgrade"] else _told(truth, "refused"):
        if told.sent and told.answer["code"] in NOT_NOW and told.answer.get("retry_after_ms") not in ADVICE_MS:
            yield f"{told}, with no advice of 50 to 1,000 ms"


def bad_witness_harms_no_other(truth: Truth) -> Iterator[str]:
    for told in _told(truth, "refused"):
        if told.sent and told.sent["good_witness"] and told.answer["code"] == "bad_witness":
            yield f"{told}, but that copy's witness was good"


def pending_comes_true(truth: Truth) -> Iterator[str]:
    """Once all is quiet, a pending transfer that nothing stands in the way of must have been saved."""
    for quiet in truth.record["quiet"]:
        snapshot = truth.told.before(quiet["t"])
        for told in _told(truth, "pending"):
            body = truth.bodies.get(told.id)
            if not body or told.answered > quiet["t"] or truth.lost_data(told.node, told.answered, quiet["t"]):
                continue
            known = truth.told.before(told.asked)
            inputs = [truth.entries.get(each) for each in body["inputs"]]
            if (
                all(entry and entry.made_in <= known and entry.unspent_at(snapshot) for entry in inputs)
                and is_balanced(body, filter(None, inputs))
                and all(
                    is_valid_at(body, truth.headers[min(n, truth.last)]["ledger_height"]) for n in (known, snapshot)
                )
                and not any(out["to_main_ledger"] for out in body["outputs"])
                and not truth.pays_the_left_out(body)
                and truth.last_of(told.node) == inf
                and told.sent
                and told.sent["good_witness"]
            ):
                yield f"{told}, but it was never saved, though its inputs stayed unspent"


def none_is_dropped(truth: Truth) -> Iterator[str]:
    outcomes = defaultdict(list)
    for event in truth.record["answer"]:
        outcomes[event["tag"]].append(event["answer"]["outcome"])
    drains = defaultdict(list)
    for event in truth.record["drained"]:
        for stream in event["streams"]:
            drains[stream].append(event["t"])
    # A host that is destroyed closes no connection. What was owed before then is still owed.
    destroyed = {node: event["t0"] for event in truth.record["destroyed"] for node in event["nodes"]}
    for tag, sent in truth.sent.items():
        if sent["stream"] is not None:
            after_pending = outcomes[tag][outcomes[tag][:1] == ["pending"] :]
            is_owed = any(sent["t"] < t < destroyed.get(sent["node"], inf) for t in drains[sent["stream"]])
            if "pending" in after_pending or len(after_pending) > 1 or (is_owed and not after_pending):
                yield f"{sent} got the answers {outcomes[tag]} on its connection"


def pending_is_followed_up(truth: Truth) -> Iterator[str]:
    """No refusal follows. Only a group's node may give up: after long with no leader, or once the head has ended."""
    pending = {told.sent["tag"] for told in _told(truth, "pending") if told.sent}
    for told in () if truth.record["upgrade"] else _told(truth, "refused"):
        if told.sent and told.sent["stream"] is not None and told.sent["tag"] in pending:
            yield f"{told}, after it had said pending"
    for told in _told(truth, "unknown"):
        if told.sent and told.sent["tag"] in pending and not _is_left_in_doubt(truth, told):
            has_ended = any(ending["t"] < told.answered for ending in truth.record["ending"])
            if told.node not in truth.grouped or not (has_ended or _was_long_leaderless(truth, told)):
                yield f"{told}, after it had said pending"


def _is_left_in_doubt(truth: Truth, told: Told) -> bool:
    """A member that a stay has left out cannot know what the stayers save."""
    is_left_out = any(told.node in stay["left_out"] and stay["t"] < told.answered for stay in truth.record["stay"])
    return is_left_out and truth.saved_in.get(told.id, inf) > truth.last_of(told.node)


def _was_long_leaderless(truth: Truth, told: Told) -> bool:
    """A halted leader takes no transfers, and so is none."""
    since = told.answered - LEADERLESS_S
    own = (event for event in truth.record["status"] if event["node"] == told.node)
    groups = (event["reply"].get("group") for event in own if since + 1 < event["t0"] and event["t"] < told.answered)
    nodes = (node for group in groups if group for node in group["nodes"])
    return told.asked <= since and not any(node["role"] == "leader" and node["trouble"] != "halted" for node in nodes)


def _wait_ran_out(truth: Truth, told: Told, wait_ms: int | None) -> bool:
    """Then the API may say `unknown`, whatever history holds."""
    longest_ms = min(inf if wait_ms is None else wait_ms, GROUP_DEADLINE_MS if told.node in truth.grouped else inf)
    return told.answer["outcome"] == "unknown" and told.answered - told.asked >= longest_ms / 1000


def history_is_consulted(truth: Truth) -> Iterator[str]:
    """Once any client knows that a transfer's snapshot is saved, no node may cast doubt on it. It may only wait."""
    for told in all_told(truth):
        snapshot, answer = truth.saved_in.get(told.id), told.answer
        if snapshot is None or snapshot > truth.told.before(told.asked) or not truth.is_kept(snapshot, told.asked):
            continue
        if told.sent and (not told.sent["good_witness"] or _wait_ran_out(truth, told, told.sent["wait_ms"])):
            continue
        if answer["outcome"] == "unknown" and snapshot > truth.last_of(told.node):
            continue
        may_wait = truth.record["amendment"] if answer.get("code") == "amending" else answer.get("code") in NOT_NOW
        if answer["outcome"] not in ("saved", "pending") and not may_wait:
            yield f"{told}, though clients knew of snapshot {snapshot}, which saved it"


def left_out_is_rejected(truth: Truth) -> Iterator[str]:
    """An input that the final snapshot still holds is proof enough, with no history."""
    for settled in truth.record["settled"]:
        for told in all_told(truth):
            if not told.sent or told.asked < settled["t"] or told.answer["outcome"] == "rejected":
                continue
            inputs = [truth.entries.get(each) for each in truth.bodies.get(told.id, {}).get("inputs", [])]
            is_left_out = any(entry and entry.unspent_at(truth.last) for entry in inputs)
            if is_left_out and told.sent["good_witness"] and not _wait_ran_out(truth, told, told.sent["wait_ms"]):
                yield f"{told}, though the head had settled with an input unspent"


def chains_need_no_wait(truth: Truth) -> Iterator[str]:
    submissions = truth.submissions
    outcomes = {told.sent["tag"]: told.answer["outcome"] for told in all_told(truth) if told.sent}
    for told in _told(truth, "refused"):
        if not told.sent or told.sent["stream"] is None or told.answer["code"] != "input_missing":
            continue
        parent = truth.sent.get(told.sent["tag"] - 1)
        if (
            parent
            and (parent["stream"], outcomes.get(parent["tag"])) == (told.sent["stream"], "saved")
            and truth.bodies.get(told.id, {}).get("inputs") == [entry_id(MadeBy.TRANSFER, parent["id"], 0)]
            and sum(sent["t"] < told.answered for each in (parent["id"], told.id) for sent in submissions[each]) == 2
        ):
            yield f"{told}, though its input came just before it on that connection"


def _saved_within(truth: Truth, spans: list[tuple[float, float, Json]]) -> Iterator[str]:
    """By any node, or by a spell's `victims` if it names some."""
    submissions = truth.submissions
    known = (told for told in _told(truth, "saved") if told.id in submissions)
    saved = sorted((submissions[told.id][0]["t"], told.answered, told.id, told.node) for told in known)
    for start, end, spell in spans:
        for first_sent, answered, transfer, node in saved[bisect_left(saved, (start,)) : bisect_left(saved, (end,))]:
            if answered < end and node in spell.get("victims", [node]):
                yield f"{transfer}, first sent at {first_sent:.3f} s, was saved by {answered:.3f} s, within {spell}"


def false_votes_save_nothing(truth: Truth) -> Iterator[str]:
    return _saved_within(truth, [(lie["t0"], lie["t"], lie) for lie in truth.record["false_votes"]])


def saving_needs_everyone(truth: Truth) -> Iterator[str]:
    return _saved_within(truth, [(spell["t0"], spell["t"], spell) for spell in truth.record["silent"]])


def lease_runs_out(truth: Truth) -> Iterator[str]:
    lease_s = LEASE_BLOCKS * truth.record["setup"][0]["block_ms"] / 1000
    return _saved_within(truth, [(spell["t0"] + lease_s, spell["t"], spell) for spell in truth.record["cut_off"]])
