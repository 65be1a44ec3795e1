"""Replays the recorded chain by the rules of docs/format.md. Clients' answers must match the result."""

from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from ..client.codec import ZERO_HASH, Json, address_of, owner_of
from ..client.proofs import head_id
from ..client.transfers import MadeBy, entry_id, rekey_body, tip_id, transfer_id
from ..record import Record

FINAL_DEPTH = 10


class Movement(NamedTuple):
    snapshot: int
    id: str
    kind: str
    address: str
    amount: int
    entry: str
    reference: str


@dataclass
class Entry:
    amount: int
    address: str
    made_in: int
    spent_in: int | None = None
    spent_by: str | None = None

    def unspent_at(self, snapshot: int) -> bool:
        return self.made_in <= snapshot and (self.spent_in is None or self.spent_in > snapshot)


class Highest:
    """The highest of some timed numbers before any given time."""

    def __init__(self, timed: list[tuple[float, int]]) -> None:
        timed = sorted(timed)
        self._times = [time for time, _ in timed]
        self._highest = list(accumulate((number for _, number in timed), max, initial=0))

    def before(self, time: float) -> int:
        return self._highest[bisect_right(self._times, time)]


def flaws_of(body: Json) -> set[str]:
    """Those that the traders can make."""
    found = {
        "zero_amount": any(int(out["amount"]) == 0 for out in body["outputs"]),
        "repeated_input": len(set(body["inputs"])) < len(body["inputs"]),
        "not_for_head": int(body.get("fee", 0)) > 0,
    }
    return {flaw for flaw, present in found.items() if present}


def is_valid_at(body: Json, height: int) -> bool:
    until = body.get("valid_until")
    return bool((body.get("valid_from") or 0) <= height and (until is None or height <= until))


class Truth:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.manifest: Json = record["setup"][0]["manifest"]
        self.head = head_id(self.manifest)
        self.funds_keys = [card["keys"]["funds"] for card in self.manifest["members"]]
        self.grouped: list[int] = record["setup"][0]["grouped"]
        self.ledger: Json | None = record["ledger"][0] if record["ledger"] else None
        self.headers: dict[int, Json] = {round_["header"]["number"]: round_["header"] for round_ in record["round"]}
        self.last = max(self.headers, default=0)
        self.sent = {event["tag"]: event for event in record["sent"]}
        self.submissions: dict[str, list[Json]] = {}
        for sent in record["sent"]:
            self.submissions.setdefault(sent["id"], []).append(sent)
        self.final_heights: dict[int, list[tuple[float, int]]] = defaultdict(list)
        for status in record["status"]:
            if ledger := status["reply"].get("ledger"):
                self.final_heights[status["node"]].append((status["t"], ledger["final_height"]))
        self.deposits = {event["id"]: event for event in record["deposit"]}
        self._like_deposits = {each: event for event in record["like_deposits"] for each in event["ids"]}
        self.bodies: dict[str, Json] = {event["id"]: event["body"] for event in record["built"]}
        self.built = set(self.bodies)
        self.saved_in: dict[str, int] = {}
        self.entries: dict[str, Entry] = {}
        self.credited_in: dict[str, int] = {}
        self.withdrawals: list[Json] = []
        self.books: dict[str, list[str]] = defaultdict(list)
        self.rekeys: dict[str, list[str]] = defaultdict(list)
        self.movements: list[Movement] = []
        self.owner_totals: Counter[str] = Counter()
        self.broken_rules: list[str] = []
        self._holdings: dict[str, list[tuple[int, int, int]]] = defaultdict(lambda: [(0, 0, 0)])
        self._addresses: dict[str, set[str]] = defaultdict(set)
        self._deposited = self._withdrawn = self._held = self._owners = 0
        self._learn_wallet_transfers()
        self._deposit_ids = {
            next(iter(state.values()))["number"]: deposit
            for event in record["deposit_states"]
            for deposit, state in event["states"].items()
            if isinstance(state, dict)
        }
        for round_ in record["round"]:
            self._run(round_["header"], round_["transfers"])
        self.told = Highest(self._snapshots_told())

    def _learn_wallet_transfers(self) -> None:
        """Only books and feeds show the transfers that wallets build. A change of key has one possible body."""
        bodies = [link["body"] for page in self.record["links"] for link in page["reply"].get("links", [])]
        counts: Counter[str] = Counter()
        for event in self.record["rekey"]:
            bodies.append(rekey_body(self.head, event["account"], event["key"], counts[event["account"]]))
            counts[event["account"]] += 1
        self.bodies |= {transfer_id(body): body for body in bodies}
        for page in self.record["feed"]:
            for item in page["reply"].get("payments", []):
                if item["kind"] == "spent":
                    self.bodies.setdefault(item["id"], {"inputs": item["inputs"], "outputs": item["outputs"]})

    def _snapshots_told(self) -> list[tuple[float, int]]:
        record = self.record
        told = [(e["t"], e["answer"].get("snapshot", 0)) for e in record["answer"]]
        for kind in ("balance", "entries", "owner_balance", "accounts", "barrier", "lookup", "wallet"):
            told += [(e["t"], e["reply"].get("snapshot", 0)) for e in record[kind]]
        told += [(e["t"], e["reply"]["header"]["number"]) for e in record["latest"] if "header" in e["reply"]]
        told += [(e["t"], e["header"]["number"]) for e in record["round"]]
        told += [(e["t"], number) for e in record["followed"] for number, _ in e["snapshots"]]
        return told + [(e["t"], item["snapshot"]) for e in record["feed"] for item in e["reply"].get("payments", [])]

    def holding(self, address: str, snapshot: int) -> tuple[int, int]:
        """The amount, and the number of entries."""
        steps = self._holdings[address]
        return steps[bisect_right(steps, snapshot, key=lambda step: step[0]) - 1][1:]

    def accounts(self, owner: str, snapshot: int) -> dict[str, int]:
        held = {a: self.holding(a, snapshot)[0] for a in self._addresses[owner]}
        return {address: amount for address, amount in held.items() if amount}

    def _change(self, number: int, address: str, amount: int, entries: int) -> None:
        _, held, count = self._holdings[address][-1]
        self._holdings[address].append((number, held + amount, count + entries))
        owner = owner_of(address)
        self._addresses[owner].add(address)
        self._owners -= self.owner_totals[owner] > 0
        self.owner_totals[owner] += amount
        self._owners += self.owner_totals[owner] > 0
        self._held += amount

    def _make(self, number: int, source: str, kind: str, entry: str, out: Json, change: int = 0) -> None:
        amount, address = int(out["amount"]), out["address"]
        self.entries[entry] = Entry(amount, address, number)
        self._change(number, address, amount, 1)
        for its_kind, part in (("change", change), (kind, amount - change)):
            if part:
                self.movements.append(
                    Movement(number, source, its_kind, address, part, entry, out.get("reference", ""))
                )

    def _credit(self, number: int, deposit: str) -> None:
        self.credited_in[deposit] = number
        for at, entry in enumerate((self.deposits.get(deposit) or self._like_deposits[deposit])["entries"]):
            self._make(number, deposit, "deposit", entry_id(MadeBy.DEPOSIT, deposit, at), entry)
            self._deposited += int(entry["amount"])

    def _extend_chain(self, transfer: str, spent: str, operation: Json) -> bool:
        if link := operation.get("link"):
            chain = self.books[link["book"]]
            due = tip_id(self.head, link["book"], chain[-1] if chain else ZERO_HASH)
        else:
            rekey = operation["rekey"]
            chain = self.rekeys[rekey["account"]]
            due = rekey_body(self.head, rekey["account"], rekey["key"], len(chain))["inputs"][0]
        chain.append(transfer)
        return spent == due

    def _payable(self, address: str) -> str:
        """The main ledger pays the owner alone while the address's key is replaced."""
        if not (chain := self.rekeys.get(address)):
            return address
        owner, key = owner_of(address), self.bodies[chain[-1]]["operation"]["rekey"]["key"]
        return address if address == address_of(owner, key) else address_of(owner)

    def _apply(self, header: Json, transfer: str) -> str | None:
        number, body = header["number"], self.bodies.get(transfer)
        self.saved_in.setdefault(transfer, number)
        if body is None:
            return "nobody made it"
        spent = body["inputs"]
        if operation := body.get("operation"):
            if not self._extend_chain(transfer, spent[0], operation):
                return "it does not follow its account's last link or change of key"
            spent = spent[1:]
        inputs = [self.entries[each] for each in spent if each in self.entries]
        if len(inputs) < len(spent) or any(entry.spent_by for entry in inputs):
            return "an input is missing or spent"
        if flaws_of(body) or sum(e.amount for e in inputs) != sum(int(out["amount"]) for out in body["outputs"]):
            return "it is malformed or unbalanced"
        payers: Counter[str] = Counter()
        for entry in inputs:
            entry.spent_in, entry.spent_by = number, transfer
            payers[entry.address] += entry.amount
            self._change(number, entry.address, -entry.amount, -1)
        self.movements += [Movement(number, transfer, "spent", payer, taken, "", "") for payer, taken in payers.items()]
        # Of several outputs to a payer, the last are its change.
        change = {}
        for at, out in reversed(list(enumerate(body["outputs"]))):
            change[at] = 0 if out.get("to_main_ledger") else min(payers[out["address"]], int(out["amount"]))
            payers[out["address"]] -= change[at]
        for at, out in enumerate(body["outputs"]):
            if out.get("to_main_ledger"):
                amount, reference = int(out["amount"]), out.get("reference", "")
                self.withdrawals.append(out | {"address": self._payable(out["address"])})
                self._withdrawn += amount
                self.movements.append(Movement(number, transfer, "withdrawal", out["address"], amount, "", reference))
            else:
                self._make(number, transfer, "received", entry_id(MadeBy.TRANSFER, transfer, at), out, change[at])
        return None if is_valid_at(body, header["ledger_height"]) else "it is outside its interval"

    def _run(self, header: Json, transfers: list[str]) -> None:
        number = header["number"]
        for deposit_number in range(len(self.credited_in), header["deposits"]["count"]):
            if deposit_number in self._deposit_ids:
                self._credit(number, self._deposit_ids[deposit_number])
        for transfer in transfers:
            if why := self._apply(header, transfer):
                self.broken_rules.append(f"snapshot {number} applies {transfer}, though {why}")
        members = [self.owner_totals[key] for key in self.funds_keys]
        others = (self._held - sum(members), self._owners - sum(total > 0 for total in members))
        replayed = (members, others, (self._deposited, len(self.credited_in)), (self._withdrawn, len(self.withdrawals)))
        sums = [
            (int(header[part]["total"]), header[part]["count"]) for part in ("other_owners", "deposits", "withdrawals")
        ]
        if replayed != (signed := ([int(total) for total in header["member_totals"]], *sums)):
            self.broken_rules.append(f"snapshot {number} has the totals {signed}, but its transfers give {replayed}")

    def is_kept(self, snapshot: int, time: float) -> bool:
        """An older release prunes history. From the upgrade on, all that was left is kept."""
        return any(kept["first"] <= snapshot and kept["t"] <= time for kept in self.record["history_kept"])

    def lost_data(self, node: int, since: float, until: float) -> bool:
        """Whether the member's disk may lack, at `until`, something that it had at `since`."""
        return node == len(self.funds_keys) or any(
            loss["node"] == node and since <= self._recovered_after(loss["t"]) and loss["t"] <= until
            for loss in self.record["data_lost"]
        )

    def _recovered_after(self, time: float) -> float:
        return float(min((e["t"] for e in self.record["healthy"] if e["t0"] > time), default="inf"))
