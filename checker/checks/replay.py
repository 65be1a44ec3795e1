"""Replays the recorded chain by the rules of docs/format.md. Clients' answers must match the result."""

from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import accumulate
from math import inf
from typing import NamedTuple

from ..client.codec import COIN, ZERO_HASH, Json, address_of, asset_of, first_key_of, owner_of
from ..client.headers import Totals, totals_of
from ..client.proofs import beginning, editions, funds_keys, head_id, life_id
from ..client.transfers import MadeBy, entry_id, rekey_body, ring_body, tip_id, transfer_id
from ..record import Record
from .rules import Entry, flaws_of, is_balanced, is_valid_at, makes_list, offer_flaw

FINAL_DEPTH = 10
DERIVED_ROUNDS = 65
BY_A_STAY = "a stay"


class Movement(NamedTuple):
    snapshot: int
    id: str
    kind: str
    address: str
    amount: int
    entry: str
    reference: str
    asset: int = COIN


class Life(NamedTuple):
    """One that has ended, with what each owner then had of each asset and did not keep in the head."""

    id: str
    last: int
    members: list[str]
    paid_out: dict[int, Counter[str]]


class Highest:
    """The highest of some timed numbers before any given time."""

    def __init__(self, timed: list[tuple[float, int]]) -> None:
        timed = sorted(timed)
        self._times = [time for time, _ in timed]
        self._highest = list(accumulate((number for _, number in timed), max, initial=0))

    def before(self, time: float) -> int:
        return self._highest[bisect_right(self._times, time)]


class Truth:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.manifest: Json = [*record["setup"], *record["manifest"]][-1]["manifest"]
        self.head = head_id(self.manifest)
        self._funds_keys = list(map(funds_keys, editions(self.manifest)))
        self.twin = len(self._funds_keys[0])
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
        # By transfer and place among its outputs.
        self.withdrawals: dict[tuple[str, int], Json] = {}
        self._withdrawal_numbers = 0
        self.books: dict[str, list[str]] = defaultdict(list)
        self.rekeys: dict[str, list[str]] = defaultdict(list)
        self.movements: list[Movement] = []
        self.owner_totals: dict[int, Counter[str]] = defaultdict(Counter)
        self.broken_rules: list[str] = []
        self._holdings: dict[tuple[str, int], list[tuple[int, int, int]]] = defaultdict(lambda: [(0, 0, 0)])
        self._addresses: dict[str, set[str]] = defaultdict(set)
        self._deposited, self._withdrawn, self._held = Counter[int](), Counter[int](), Counter[int]()
        self._leaves = self._deposit_numbers = 0
        self.lives: list[Life] = []
        self.left_out: set[str] = set()
        self.stays = {begins["after"]["number"]: it for it in editions(self.manifest) if (begins := beginning(it))}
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
        """Only books and feeds show the transfers that wallets build. `rekey` prints what it has signed."""
        bodies = [link["body"] for page in self.record["links"] for link in page["reply"].get("links", [])]
        for event in self.record["rekey"]:
            body = rekey_body(self.head, event["account"], event["key"], event["rekeys"])
            bodies.append(body | {"valid_until": event["nonce"]})
        self.bodies |= {transfer_id(body): body for body in bodies}
        for page in sorted(self.record["feed"], key=lambda page: not page.get("is_wide")):
            for item in page["reply"].get("payments", []):
                if item["kind"] == "spent":
                    self.bodies.setdefault(item["id"], {"inputs": item["inputs"], "outputs": item["outputs"]})

    def _learn_rings(self) -> None:
        """No page shows a ring of a book's bell, but it has no free part, so the next one can be worked out."""
        for book in {page["subject"] for page in self.record["links"]}:
            later_keys = (self.bodies[each]["operation"]["rekey"]["key"] for each in self.rekeys[book])
            for key in (first_key_of(book), *later_keys):
                bell = address_of(key or owner_of(book), owner_of(book))
                body = ring_body(self.head, bell, [ZERO_HASH, *self.books[bell]][-1])
                self.bodies[transfer_id(body)] = body

    def _snapshots_told(self) -> list[tuple[float, int]]:
        record = self.record
        told = [(e["t"], e["answer"].get("snapshot", 0)) for e in record["answer"]]
        for kind in (
            "balance",
            "entries",
            "owner_balance",
            "accounts",
            "barrier",
            "lookup",
            "wallet",
            "offers",
            "trade",
        ):
            told += [(e["t"], e["reply"].get("snapshot", 0)) for e in record[kind]]
        told += [(e["t"], e["reply"]["header"]["number"]) for e in record["latest"] if "header" in e["reply"]]
        told += [(e["t"], e["header"]["number"]) for e in record["round"]]
        told += [(e["t"], number) for e in record["followed"] for number, _ in e["snapshots"]]
        return told + [(e["t"], item["snapshot"]) for e in record["feed"] for item in e["reply"].get("payments", [])]

    def shown_by_processes(self, field: str) -> dict[tuple[int, int], Highest]:
        """In their status, by node and start."""
        timed = defaultdict(list)
        for event in self.record["status"]:
            timed[event["node"], event["start"]].append((event["t"], event["reply"][field]))
        return defaultdict(lambda: Highest([]), {process: Highest(numbers) for process, numbers in timed.items()})

    def funds_keys(self, header: Json) -> list[str]:
        return self._funds_keys[min(int(header.get("edition", 0)), len(self._funds_keys) - 1)]

    def holding(self, address: str, snapshot: int, asset: int = COIN) -> tuple[int, int]:
        """The amount, and the number of entries. Offers count for neither."""
        steps = self._holdings[address, asset]
        return steps[bisect_right(steps, snapshot, key=lambda step: step[0]) - 1][1:]

    def accounts(self, owner: str, snapshot: int, asset: int = COIN) -> dict[str, int]:
        held = {a: self.holding(a, snapshot, asset)[0] for a in self._addresses[owner]}
        return {address: amount for address, amount in held.items() if amount}

    def _change(self, number: int, entry: Entry, sign: int) -> None:
        owner, totals, amount = owner_of(entry.address), self.owner_totals[entry.asset], sign * entry.amount
        # An owner's offers are kept under its key.
        steps = self._holdings[owner if entry.offer else entry.address, entry.asset]
        steps.append((number, steps[-1][1] + amount, steps[-1][2] + sign))
        self._addresses[owner].add(entry.address)
        self._leaves -= totals[owner] > 0
        totals[owner] += amount
        self._leaves += totals[owner] > 0
        self._held[entry.asset] += amount

    def _make(self, number: int, source: str, entry: str, out: Json, parts: dict[str, int]) -> None:
        made = self.entries[entry] = Entry(int(out["amount"]), out["address"], number, asset_of(out), out.get("offer"))
        self._change(number, made, 1)
        self.movements += [
            Movement(number, source, kind, side, part, entry, out.get("reference", ""), made.asset)
            for kind, part in parts.items()
            for side in made.sides
            if part
        ]

    def _entries_of(self, deposit: str | None) -> list[Json]:
        return list((self.deposits.get(deposit) or self._like_deposits[deposit])["entries"]) if deposit else []

    def _credit(self, number: int, deposit: str) -> None:
        self.credited_in[deposit] = number
        for at, entry in enumerate(self._entries_of(deposit)):
            self._make(number, deposit, entry_id(MadeBy.DEPOSIT, deposit, at), entry, {"deposit": int(entry["amount"])})
            self._deposited[asset_of(entry)] += int(entry["amount"])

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
        if transfer not in self.bodies:
            self._learn_rings()
        number, body = header["number"], self.bodies.get(transfer)
        self.saved_in.setdefault(transfer, number)
        if body is None:
            return "nobody made it"
        spent = body["inputs"]
        if operation := body.get("operation"):
            if not self._extend_chain(transfer, spent[0], operation):
                return "it does not follow its account's last link or change of key"
            spent = spent[1:]
        inputs = {each: self.entries[each] for each in spent if each in self.entries}
        if len(inputs) < len(spent) or any(entry.spent_by for entry in inputs.values()):
            return "an input is missing or spent"
        if flaws_of(body) or not is_balanced(body, inputs.values()):
            return "it is malformed or unbalanced"
        self._pay_out(number, transfer, body, self._take_in(number, transfer, inputs))
        if self.pays_the_left_out(body):
            return "it pays a member that a stay has left out"
        if not is_valid_at(body, header["ledger_height"]):
            return "it is outside its interval"
        return offer_flaw(body, inputs)

    def _take_in(self, number: int, transfer: str, inputs: dict[str, Entry]) -> dict[str, Counter[tuple[str, int]]]:
        """What each address has put in of each asset, under the name that it has if it comes back."""
        put_in = {kind: Counter[tuple[str, int]]() for kind in ("returned", "change")}
        for each, entry in inputs.items():
            for side in entry.sides if entry.offer else ():
                ended = Movement(number, transfer, "offer_ended", side, entry.amount, each, "", entry.asset)
                self.movements.append(ended)
            entry.spent_in, entry.spent_by = number, transfer
            put_in["returned" if entry.offer else "change"][entry.address, entry.asset] += entry.amount
            self._change(number, entry, -1)
        for (address, asset), amount in put_in["change"].items():
            self.movements.append(Movement(number, transfer, "spent", address, amount, "", "", asset))
        return put_in

    def _pay_out(self, number: int, transfer: str, body: Json, put_in: dict[str, Counter[tuple[str, int]]]) -> None:
        outputs, is_list = body["outputs"], makes_list(body)
        # Of several outputs to a payer, the last are its change.
        parts = [dict[str, int]() for _ in outputs]
        for out, its in zip(outputs[::-1], parts[::-1], strict=True):
            left, place = int(out["amount"]), (out["address"], asset_of(out))
            for kind, sums in () if out.get("to_main_ledger") or out.get("offer") else put_in.items():
                its[kind] = min(sums[place], left)
                sums[place] -= its[kind]
                left -= its[kind]
            its["offered" if out.get("offer") else "received"] = left
        for at, out in enumerate(outputs):
            if out.get("to_main_ledger"):
                move = (out["address"], int(out["amount"]), "", out.get("reference", ""), asset_of(out))
                self._withdrawal_numbers += not (is_list and at)
                payout: Json = {"number": self._withdrawal_numbers - 1} | ({"place": at} if is_list else {})
                payout["entry"] = entry_id(MadeBy.WITHDRAWAL, self.head, payout["number"] + (at * is_list << 56))
                self.withdrawals[transfer, at] = out | {"address": self._payable(out["address"]), "payout": payout}
                self._withdrawn[asset_of(out)] += int(out["amount"])
                self.movements.append(Movement(number, transfer, "withdrawal", *move))
            else:
                self._make(number, transfer, entry_id(MadeBy.TRANSFER, transfer, at), out, parts[at])

    def pays_the_left_out(self, body: Json) -> bool:
        payees = (out["address"] for out in body["outputs"] if not out.get("to_main_ledger"))
        return bool(self.left_out) and any(owner_of(address) in self.left_out for address in payees)

    def ended_life(self, header: Json, paid_out: dict[int, Counter[str]]) -> Life:
        life = life_id(editions(self.manifest)[: header.get("edition", 0) + 1][-1]) if self.stays else self.head
        return Life(life, header["number"], self.funds_keys(header), paid_out)

    def _stay(self, last: Json, manifest: Json) -> None:
        """Drops all that no stayer owns, and passes over the deposits that the ledger has refunded."""
        stayers, paid_out = set(funds_keys(manifest)), defaultdict[int, Counter[str]](Counter)
        for entry in self.entries.values():
            if entry.spent_by is None and (owner := owner_of(entry.address)) not in stayers:
                entry.spent_in, entry.spent_by = last["number"] + 1, BY_A_STAY
                self._change(entry.spent_in, entry, -1)
                paid_out[entry.asset][owner] += entry.amount
                self._withdrawn[entry.asset] += entry.amount
        self.lives.append(self.ended_life(last, paid_out))
        self.left_out |= set(self.funds_keys(last)) - stayers
        for _ in range(manifest["amends"]["life"]["begins"]["refunds"]):
            for refund in self._entries_of(self._deposit_ids.get(self._deposit_numbers)):
                self._deposited[asset_of(refund)] += int(refund["amount"])
                self._withdrawn[asset_of(refund)] += int(refund["amount"])
            self._deposit_numbers += 1

    def _run(self, header: Json, transfers: list[str]) -> None:
        number = header["number"]
        if number - 1 in self.stays and number - 1 in self.headers:
            self._stay(self.headers[number - 1], self.stays[number - 1])
        for deposit_number in range(self._deposit_numbers, header["deposits"]["count"]):
            if deposit_number in self._deposit_ids:
                self._credit(number, self._deposit_ids[deposit_number])
                self._deposit_numbers += 1
        for transfer in transfers:
            if why := self._apply(header, transfer):
                self.broken_rules.append(f"snapshot {number} applies {transfer}, though {why}")
        rows, leaves, totals = {}, self._leaves, totals_of(header)
        for asset in totals.keys() | self._held.keys():
            members = [self.owner_totals[asset][key] for key in self.funds_keys(header)]
            others = self._held[asset] - sum(members)
            rows[asset] = Totals(members, others, self._deposited[asset], self._withdrawn[asset])
            leaves -= sum(total > 0 for total in members)
        counts = [header[part]["count"] for part in ("other_owners", "deposits", "withdrawals")]
        if (replayed := (rows, [leaves, self._deposit_numbers, self._withdrawal_numbers])) != (
            signed := (totals, counts)
        ):
            self.broken_rules.append(f"snapshot {number} has the totals {signed}, but its transfers give {replayed}")

    def is_kept(self, snapshot: int, time: float) -> bool:
        """An older release prunes history. From the upgrade on, all that was left is kept."""
        return any(kept["first"] <= snapshot and kept["t"] <= time for kept in self.record["history_kept"])

    def last_of(self, node: int) -> float:
        """The last snapshot before a stay left this node's member out."""
        stays = zip(self.record["stay"], self.stays, strict=False)
        return next((last for stay, last in stays if node in stay["left_out"]), inf)

    def lost_data(self, node: int, since: float, until: float) -> bool:
        """Whether the member's disk may lack, at `until`, something that it had at `since`."""
        return node == self.twin or any(
            loss["node"] == node and since <= self._recovered_after(loss["t"]) and loss["t"] <= until
            for loss in self.record["data_lost"]
        )

    def _recovered_after(self, time: float) -> float:
        return float(min((e["t"] for e in self.record["healthy"] if e["t0"] > time), default="inf"))
