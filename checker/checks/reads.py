"""Reads, snapshot streams and the feed of payments."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache, reduce
from itertools import pairwise

from ..client.codec import COIN, Json, asset_of, is_sub_account, is_within, owner_of
from ..record import history_digest
from .chain import where
from .replay import Movement, Truth


def _replies(truth: Truth, *kinds: str) -> Iterator[tuple[Json, Json]]:
    return ((event, event["reply"]) for kind in kinds for event in truth.record[kind] if "error" not in event["reply"])


def _is_own_payout(truth: Truth, event: Json, snapshot: int) -> bool:
    """A member that a stay has left out goes on showing what it owned then."""
    if snapshot != truth.last_of(event["node"]) or not (subject := event["subject"]):
        return False
    return (subject if event["kind"] in ("owner_balance", "accounts") else owner_of(subject)) in truth.left_out


def reads_are_fresh(truth: Truth) -> Iterator[str]:
    signed = truth.shown_by_processes("signed")
    for event, reply in _replies(
        truth, "balance", "entries", "owner_balance", "accounts", "barrier", "latest", "offers"
    ):
        snapshot = reply["header"]["number"] if event["kind"] == "latest" else reply["snapshot"]
        own = signed[event["node"], event["start"]].before(event["t0"])
        # What a member signed after the final snapshot never counts.
        floor = max(truth.told.before(event["t0"]), min(own, truth.last))
        if snapshot < floor and not _is_own_payout(truth, event, snapshot):
            yield f"{where(event)}: snapshot {snapshot}, after {floor} was signed there or told to a client"


def _is_true(truth: Truth, kind: str, subject: str, asset: int, reply: Json) -> bool:
    snapshot = reply["snapshot"]
    if kind == "balance":
        return (int(reply["amount"]), reply["entries"]) == truth.holding(subject, snapshot, asset)
    if kind == "past_balance":
        return int(reply["amount"]) == truth.holding(subject, snapshot, asset)[0]
    if kind.endswith("owner_balance"):
        offered = truth.holding(subject, snapshot, asset)[0]
        return int(reply["amount"]) == sum(truth.accounts(subject, snapshot, asset).values()) + offered
    if kind == "accounts":
        accounts = {a: it for a, it in truth.accounts(subject, snapshot, asset).items() if not is_sub_account(a)}
        return {each["address"]: int(each["amount"]) for each in reply["accounts"]} == accounts
    made_in = []
    for listed in reply["entries"]:
        entry = truth.entries.get(listed["id"])
        if (
            not entry
            or not entry.unspent_at(snapshot)
            or (entry.address, entry.amount, entry.asset, entry.offer) != (subject, int(listed["amount"]), asset, None)
        ):
            return False
        made_in.append(entry.made_in)
    distinct = len({listed["id"] for listed in reply["entries"]})
    return made_in == sorted(made_in) and distinct == (
        len(made_in) if reply["next"] else truth.holding(subject, snapshot, asset)[1]
    )


def reads_are_true(truth: Truth) -> Iterator[str]:
    kinds = ("balance", "entries", "owner_balance", "accounts", "past_balance", "past_owner_balance")
    for event, reply in _replies(truth, *kinds):
        if reply["snapshot"] <= truth.last and not _is_true(
            truth, event["kind"], event["subject"], asset_of(event), reply
        ):
            yield f"{where(event)}: not what snapshot {reply['snapshot']} holds"


def snapshots_rise(truth: Truth) -> Iterator[str]:
    streams: dict[tuple[int, float, int | None], list[int]] = defaultdict(list)
    for event in truth.record["followed"]:
        streams[event["node"], event["t0"], event["after"]] += [number for number, _ in event["snapshots"]]
    for (node, opened, after), numbers in streams.items():
        floor = truth.told.before(opened) - 1 if after is None else after
        for earlier, later in pairwise([floor, *numbers]):
            if later <= earlier:
                yield f"node {node} streamed snapshot {later}, not above {earlier}, to a follower from {opened:.3f} s"


def _movement(item: Json) -> Movement:
    known = (item["snapshot"], item["id"], item["kind"], item["address"], int(item["amount"]))
    return Movement(*known, item.get("entry", ""), item.get("reference", ""), asset_of(item))


def _place(cursor: str) -> tuple[int, ...]:
    return tuple(map(int, cursor.split(".")))


def _split_anew(truth: Truth) -> set[str]:
    """Release 0.4 called the change of a transfer with several payers `received`. These it may have listed."""
    upgraded = min((truth.told.before(kept["t"]) for kept in truth.record["history_kept"]), default=truth.last)
    payers = Counter(move.id for move in truth.movements if move.kind == "spent" and move.snapshot <= upgraded)
    return {move.id for move in truth.movements if move.kind == "change" and payers[move.id] > 1}


def _may_be_old(truth: Truth, page: Json) -> bool:
    """Whether a member may still have run the older release when it was asked for this page."""
    return all(page["t0"] < kept["t"] for kept in truth.record["history_kept"])


def _as_of_old(move: Movement) -> list[Movement]:
    """What a reader sees that has asked for no assets, offers or sub-accounts."""
    is_hidden = move.asset != COIN or move.kind in ("offered", "offer_ended") or is_sub_account(move.address)
    return [] if is_hidden else [move._replace(kind="change") if move.kind == "returned" else move]


def _expected(moves: list[Movement], scope: str, subject: str) -> dict[int, list[Movement]]:
    @cache
    def concerns(address: str) -> bool:
        return scope == "all" or (is_within(address, subject) if scope == "addresses" else subject == owner_of(address))

    paid_from = {move.id for move in moves if move.kind == "spent" and concerns(move.address)}
    by_snapshot = defaultdict(list)
    for move in moves:
        if concerns(move.address) or (move.kind == "withdrawal" and move.id in paid_from):
            by_snapshot[move.snapshot].append(move)
    return by_snapshot


def feed_is_exact(truth: Truth) -> Iterator[str]:
    """Pages that one reader took from many members must join up to each movement once, in order."""
    readers = defaultdict(list)
    for event, _ in _replies(truth, "feed"):
        readers[event["scope"], event["subject"], event.get("is_wide", False), event["reader"]].append(event)
    shown = {True: truth.movements, False: [seen for move in truth.movements for seen in _as_of_old(move)]}
    expected = {feed: _expected(shown[feed[2]], *feed[:2]) for feed in {reader[:3] for reader in readers}}
    split_anew = _split_anew(truth)
    for (scope, subject, is_wide, reader), pages in readers.items():
        items = [item for page in pages for item in page["reply"]["payments"]]
        if any(_place(a["cursor"]) >= _place(b["cursor"]) for a, b in pairwise(items)):
            yield f"the cursors of feed {reader} do not rise"
        got = defaultdict(list)
        for item in items:
            got[item["snapshot"]].append(_movement(item))
        reached = _place(pages[-1]["reply"]["next"])[0]
        old_until = max((_place(page["reply"]["next"]) for page in pages if _may_be_old(truth, page)), default=())
        for snapshot in range(_place(pages[0]["cursor"])[0], min(reached, truth.last) + 1):
            excused = split_anew if (snapshot, 0) < old_until else set()
            wanted, listed = (
                [move for move in moves if move.kind == "spent" or move.id not in excused]
                for moves in (expected[scope, subject, is_wide].get(snapshot, []), got[snapshot])
            )
            extra, missing = Counter(listed) - Counter(wanted), Counter(wanted) - Counter(listed)
            is_in_order = [move.id for move in listed] == [move.id for move in wanted[: len(listed)]]
            if extra or (missing and snapshot < reached) or not is_in_order:
                yield f"feed {reader} is wrong in snapshot {snapshot}: extra {list(extra)}, missing {list(missing)}"


def history_is_whole(truth: Truth) -> Iterator[str]:
    for copy in truth.record["history_copy"]:
        if reduce(history_digest, truth.record["round"][copy["first"] - 1 : copy["last"]], "") != copy["digest"]:
            yield f"{where(copy)}: its snapshots {copy['first']} to {copy['last']} are not those that were saved"
    wanted = [(event, max(1, _place(event["cursor"])[0])) for event in truth.record["feed"]]
    wanted += [(event, truth.saved_in.get(event["subject"], 0)) for event in truth.record["receipt"]]
    for event, snapshot in wanted:
        if event["reply"].get("error", {}).get("code") == "pruned" and truth.is_kept(snapshot, event["t0"]):
            yield f"{where(event)}: {event['reply']}, though snapshot {snapshot} is kept for good"


def feed_cursors_agree(truth: Truth) -> Iterator[str]:
    seen, seen_anew, split_anew = dict[str, Movement](), dict[str, Movement](), _split_anew(truth)
    for event, page in _replies(truth, "feed"):
        if event["scope"] == "all":
            for item in page["payments"]:
                move, cursor = _movement(item), item["cursor"]
                alike = move._replace(kind="", amount=0) if move.id in split_anew else move
                if seen.setdefault(cursor, alike) != alike or (
                    not _may_be_old(truth, event) and seen_anew.setdefault(cursor, move) != move
                ):
                    yield f"{where(event)}: cursor {cursor} names something else at another member"


def caught_up_is_true(truth: Truth) -> Iterator[str]:
    for event, page in _replies(truth, "feed"):
        if page["caught_up"] and _place(page["next"])[0] <= (told := truth.told.before(event["t0"])):
            yield f"{where(event)}: caught up at {page['next']}, after clients were told of snapshot {told}"


def statements_are_true(truth: Truth) -> Iterator[str]:
    for event, statement in _replies(truth, "statement"):
        subject, lines = event["subject"], statement["movements"]
        opening, closing = statement["opening"], statement["closing"]
        is_owner = "owner" in statement
        # Before 0.8.0 an owner had one balance.
        for prefix in ["", "others_"] if is_owner and "others_balance" in opening else [""]:
            claimed = [int(opening[prefix + "balance"])]
            for line in lines:
                claimed.append(claimed[-1] + int(line[prefix + "amount"]))
            stated = [int(it[prefix + "balance"]) for it in [*lines, closing]]
            if stated != [*claimed[1:], claimed[-1]]:
                yield f"{where(event)}: its lines do not add up"
        for snapshot, it in {it["snapshot"]: it for it in [opening, *lines, closing]}.items():
            balance = int(it["balance"]) + int(it.get("others_balance", 0))
            place = (subject, snapshot, asset_of(event))
            held = truth.accounts(*place).values() if is_owner else truth.holding(*place)[:1]
            if balance != sum(held):
                yield f"{where(event)}: {balance} after snapshot {snapshot}, which holds {sum(held)}"


def archive_verifies(truth: Truth) -> Iterator[str]:
    """One archive is continued at any node. None may be taken for a liar, and the whole must verify."""
    for event in truth.record["archive"]:
        if event["status"] and (event["is_last"] or "false history" in event["errors"]):
            yield f"{where(event)}: {event['errors']}"
