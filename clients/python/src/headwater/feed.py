"""Proof of a feed's page. Its items must be just those that follow from the snapshots it names."""

import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby
from typing import Any

from . import wire
from .address import Address
from .errors import HeadwaterError, Invalid, Unproven, require
from .nodes import Nodes
from .replies import Payment, Payments
from .rounds import Round, money_inputs, saved_round
from .transfer import MAX_LISTED, Output
from .trust import OR_OWN, Trust
from .units import Unit

# A page ends with the snapshot whose proof passes this time.
_PAGE_S = 2
# Where items stand in a snapshot: see "Items" in docs/format.md.
_STEP, _SECOND_PART, _ENDED_OFFER = 1000, 500, 900

_Place = tuple[int, int]
_Item = tuple[int, dict[str, Any]]
"""Its position, and the fields of a `Payment`, with addresses as they are parsed from bytes."""


@dataclass(frozen=True)
class Feed:
    """What a reader has asked for."""

    address: Address
    sub_accounts: bool
    asset: int | None
    offers: bool

    def proven(self, nodes: Nodes, trust: Trust, cursor: str | None, page: Payments) -> Payments:
        """The page, or its start if that took long or a request has failed for now.

        Raises `Unproven` for any false item.
        """
        # Another node may be asked for the proof.
        source = nodes.last_used
        try:
            return self._proven(nodes, trust, cursor, page)
        except HeadwaterError as cause:
            nodes.move_on(source)
            if not isinstance(cause, Invalid):
                raise
            raise Unproven(f"the member has not proven its feed: {cause}") from cause

    def _proven(self, nodes: Nodes, trust: Trust, cursor: str | None, page: Payments) -> Payments:
        deadline, done = time.monotonic() + _PAGE_S, 0
        first, end = _place("0" if cursor in (None, "now") else cursor), _place(page.next)
        places = [_place(it.cursor) for it in page.payments]
        is_rising = [first, *places, end] == sorted([first, *places, end])
        require(is_rising, "Proof", "its cursors go back, which would repeat payments")
        for number, items in groupby(page.payments, key=lambda it: it.snapshot):
            if done and time.monotonic() > deadline:
                return _start_of(page, done)
            try:
                true = self._payments(saved_round(nodes, trust, number))
            except HeadwaterError as error:
                if done and error.is_transient:
                    return _start_of(page, done)
                raise
            listed = [(_place(it.cursor), it.model_copy(update={"cursor": ""})) for it in items]
            is_true = listed == [it for it in true if first < it[0] <= end]
            require(is_true, "Proof", f"those are not the payments of snapshot {number}")
            done += len(listed)
        return page

    def _payments(self, saved: Round) -> Iterator[tuple[_Place, Payment]]:
        header, units = saved.header, {it.asset: it for it in saved.manifest.assets}
        for position, item in sorted(self._items(saved), key=lambda it: it[0]):
            if self.asset in (None, item["asset"]):
                unit = units.get(item["asset"], Unit())
                fields = self._shown(item) | {"code": unit.code, "decimals": unit.decimals}
                fields |= {"cursor": "", "snapshot": header.number, "time_ms": header.time_ms}
                yield (header.number, position + 1), Payment.model_validate(wire.plain(fields))

    def _shown(self, item: dict[str, Any]) -> dict[str, Any]:
        """Without the assets, offers and others' sub-accounts that were not asked for."""
        is_exact = self.sub_accounts or self.address.number
        shown = (lambda it: it) if is_exact else (lambda it: {**it, "number": 0})
        if "outputs" in item:
            item["outputs"] = [
                Output.model_validate(wire.plain({**it, "address": shown(it.address)}))
                for it in item["outputs"]
                if self.asset in (None, it.asset) and (self.offers or not it.offer)
            ]
        if "from" in item:
            item["from"] = list(
                dict.fromkeys(Address.of(**_keys(shown(it))) for it in item["from"])
            )
        if item["kind"] == "returned" and not self.offers:
            item |= {"kind": "change", "offer_entry": None}
        return item

    def _has(self, address: Any) -> bool:
        own = self.address
        is_whole = self.sub_accounts and not own.number
        has_keys = (address.owner, address.account) == (own.owner, own.account)
        return has_keys and (is_whole or address.number == own.number)

    def _items(self, saved: Round) -> Iterator[_Item]:
        for step, event in enumerate(saved.events):
            # A deposit that the header does not count was not credited.
            if (deposit := event.deposit) and deposit.number < saved.header.deposits.count:
                for index, it in enumerate(deposit.entries):
                    if self._has(it.address):
                        item = {"kind": "deposit", "id": deposit.id, "number": deposit.number}
                        item["entry"] = wire.entry_id(1, deposit.id, index)
                        yield step * _STEP + index, _sum(it) | item
        counts = [_withdrawal_numbers(it.body.value) for it in saved.transfers]
        number = saved.header.withdrawals.count - sum(counts)
        for applied, transfer_id, count in zip(saved.transfers, saved.ids, counts, strict=True):
            body, debits = applied.body.value, [it.value for it in applied.debits]
            step = len(saved.events) + applied.position
            for at, item in self._of_transfer(body, debits, transfer_id, number):
                yield step * _STEP + at, item | {"id": transfer_id}
            number += count

    def _of_transfer(
        self, body: Any, debits: list[Any], transfer_id: str, number: int
    ) -> Iterator[_Item]:
        ended = next((it.ended for it in debits if it.ended), None)
        returned, change = _own_parts(debits, body.outputs)
        for at, debit in enumerate(debits):
            if debit.ended:
                item = {"kind": "offer_ended", "entry": debit.ended.entry}
                item |= {"by": body.operation.link["from"], "returned": sum(returned)}
                yield from self._sides(debit, debit.ended.offer, item, at, _ENDED_OFFER)
            elif self._has(debit.address):
                item = {"kind": "spent", "inputs": money_inputs(body), "outputs": body.outputs}
                yield at, _sum(debit) | item
        is_list = _is_list(body)
        for index, output in enumerate(body.outputs):
            places = len(debits) + index, _SECOND_PART + index
            item = _sum(output) | {"reference": output.reference}
            payers = {"from": _payers(body, debits, output)}
            if output.to_main_ledger:
                if any(map(self._has, [*payers["from"], output.address])):
                    item |= {"kind": "withdrawal", "number": number}
                    yield places[0], item | payers | {"place": index if is_list else None}
                number += not is_list
            elif output.offer:
                item |= {"kind": "offered", "entry": wire.entry_id(0, transfer_id, index)}
                yield from self._sides(output, output.offer, item, *places)
            elif self._has(output.address):
                item["entry"] = wire.entry_id(0, transfer_id, index)
                new = output.amount - returned[index] - change[index]
                back = {"amount": returned[index], "offer_entry": ended and ended.entry}
                parts = [
                    item | {"kind": "received", "amount": new} | payers,
                    item | {"kind": "change", "amount": change[index]},
                    item | {"kind": "returned"} | back,
                ]
                yield from zip(places, (it for it in parts if it["amount"]), strict=False)

    def _sides(self, made: Any, offer: Any, item: dict[str, Any], *places: int) -> Iterator[_Item]:
        """An offer's maker and its taker each have an item."""
        for at, address in zip(places, (made.address, offer.taker), strict=True):
            if self.offers and self._has(address):
                sides = {"address": address, "maker": made.address, "offer": offer}
                yield at, item | _sum(made) | sides


def _start_of(page: Payments, count: int) -> Payments:
    payments = page.payments[:count]
    return Payments(payments=payments, next=payments[-1].cursor, caught_up=False)


def _place(cursor: str | None) -> _Place:
    """A position's high bits only mark its head."""
    if found := re.fullmatch(r"([0-9]{1,20})(?:\.([0-9]{1,39}))?", cursor or ""):
        return int(found[1]), int(found[2] or 0) % 2**64
    complaint = "a token with `accounts`, and its cursors, get no proofs: use a token with none, or"
    raise Invalid("Proof", f"{complaint} give the client {OR_OWN}")


def _keys(address: Any) -> dict[str, Any]:
    return {name: address[name] for name in ("owner", "account", "number")}


def _sum(entry: Any) -> dict[str, Any]:
    return {"amount": entry.amount, "asset": entry.asset, "address": entry.address}


def _is_list(body: Any) -> bool:
    outputs = body.outputs
    are_alike = all(it.to_main_ledger and it.asset == outputs[0].asset for it in outputs)
    return bool(body.operation) and 2 <= len(outputs) <= MAX_LISTED and are_alike


def _withdrawal_numbers(body: Any) -> int:
    return 1 if _is_list(body) else sum(it.to_main_ledger for it in body.outputs)


def _payers(body: Any, debits: list[Any], output: Any) -> list[Any]:
    """What a taker does with an offer is its own payment. Only the taker is paid by the maker."""
    payers = [it.address for it in debits if it.asset == output.asset]
    if not body.operation:
        return payers
    sender = body.operation.link["from"]
    if sender != output.address or output.to_main_ledger:
        return [sender]
    return [next((it for it in payers if it != sender), sender)]


def _own_parts(debits: list[Any], outputs: Any) -> tuple[list[int], list[int]]:
    """How much of each output is an offer's return, and how much is change."""
    returned, change = [0] * len(outputs), [0] * len(outputs)
    for debit in debits:
        left = debit.amount
        for at, it in reversed(list(enumerate(outputs))):
            if (it.asset, it.address) == (debit.asset, debit.address) and not it.to_main_ledger:
                amount = min(left, it.amount - returned[at] - change[at])
                (returned if debit.ended else change)[at] += amount
                left -= amount
    return returned, change
