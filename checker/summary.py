"""What a record covers, and what clients and operators saw during each fault."""

from collections import Counter, defaultdict

from .client.codec import Json
from .record import Record

COUNTED = (
    "round",
    "built",
    "sent",
    "lookup",
    "receipt",
    "balance",
    "feed",
    "statement",
    "deposit",
    "wallet_order",
    "rollback",
    "like_deposits",
    "journal_lost",
    "journal_damaged",
    "wallet_fault",
    "history_copy",
    "upgrade",
    "stay",
    "trade_order",
    "offers",
    "incoming",
)


def _outcome(answer: Json) -> str:
    return ":".join(filter(None, (answer.get("outcome") or answer.get("status"), answer.get("code"))))


def coverage(record: Record) -> Json:
    per_second = Counter[int]()
    for round_ in record["round"]:
        per_second[round_["header"]["time_ms"] // 1000] += len(round_["transfers"])
    lies, saved = Counter[str](), {transfer for round_ in record["round"] for transfer in round_["transfers"]}
    for lie in record["lie"]:
        lies[lie["name"]] += lie["messages"]
    kinds = {(event["firm"], event["order"]["id"]): event["order"]["kind"] for event in record["trade_order"]}
    ended = {(event["firm"], event["id"]): event["reply"] for event in record["trade"] if event["reply"].get("final")}
    seats = ("edition", "joiner", "leaver", "rekeyed")
    return {
        "events": {kind: len(record[kind]) for kind in COUNTED},
        "saved_transfers": sum(len(round_["transfers"]) for round_ in record["round"]),
        "most_saved_in_a_second": max(per_second.values(), default=0),
        "faults": dict(Counter(fault["name"] for fault in record["fault"])),
        "answers": dict(Counter(_outcome(event["answer"]) for event in record["answer"])),
        "commands": dict(Counter(event["status"] for event in record["command"])),
        "lies": dict(lies),
        "saved_from_a_false_lane": sum(event["sound"] in saved for event in record["smuggled"]),
        "amendments": dict(Counter(seat for event in record["amendment"] for seat in seats if event[seat])),
        "trades": dict(Counter(f"{kinds[name]}:{_outcome(reply)}" for name, reply in ended.items())),
        "new_keys": sum(event["name"] == "new_key" for event in record["wallet_fault"]),
        "wallet": dict(Counter(_outcome(event["reply"].get("error", event["reply"])) for event in record["wallet"])),
    }


def symptoms(record: Record) -> dict[str, dict[str, Counter[str]]]:
    """For each fault that came alone: what its victim and the other members showed until the head was healthy."""
    seen: dict[str, dict[str, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
    nodes = {sent["tag"]: sent["node"] for sent in record["sent"]}
    signs = [(e["t"], nodes[e["tag"]], _outcome(e["answer"])) for e in record["answer"]]
    signs += [(e["t"], e["node"], f"read:{e['reply'].get('error', {}).get('code', 'ok')}") for e in record["balance"]]
    signs += [(e["t"], e["node"], f"status:{e['reply']['condition']}") for e in record["status"]]
    signs += [
        (e["t"], e["node"], why) for e in record["status"] if (why := e["reply"]["halted"] or e["reply"]["obstacle"])
    ]
    for fault in record["fault"]:
        end = min((e["t"] for e in record["healthy"] if e["t"] > fault["t"]), default=fault["t"])
        if sum(fault["t0"] <= other["t"] <= end for other in record["fault"]) == 1:
            for time, node, sign in signs:
                if fault["t0"] <= time <= end:
                    seen[fault["name"]]["victim" if node == fault["node"] else "others"][sign] += 1
    return seen
