"""A feed at another firm's member: all that is true is given, and nothing else."""

import itertools
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from headwater import (
    Address,
    Link,
    Offer,
    Output,
    Price,
    Saved,
    SecretKey,
    Transfer,
    Unproven,
    Wallet,
)
from test_cases import cases
from test_lies import Head, feed_of, head, with_no_manifest_set

__all__ = ["head", "with_no_manifest_set"]

BLOCK_MS = 500
DEVNET_OPTIONS = ["--asset", "EUR:2"]
HONEST, FORGED = b"invoice 7", b"invoice 8"


class Party:
    def __init__(self, head: Head) -> None:
        self.head, self.key, self.last = head, SecretKey.generate(), "00" * 32
        self.address = Address.of(self.key.public)

    def save(self, transfer: Transfer) -> Transfer:
        assert isinstance(self.head.own.deliver(transfer), Saved)
        return transfer

    def get(self, amount: int, asset: int = 0, sub: int = 0) -> str:
        output = Output(amount=amount, asset=asset, address=self.address.sub_account(sub))
        made = Wallet(self.head.own, self.head.key, asset=asset).prepare(output)
        return self.save(made).output_id(0)

    def link(self, inputs: list[str], *outputs: Output, takes: Any = None) -> Transfer:
        link = Link(book=self.address, payer=self.address, takes=takes)
        body = link.body(self.head.manifest.head_id, self.last, inputs, outputs, valid_until=9000)
        self.last = body.id
        return self.save(body.sign(self.key))

    def out(self, amount: int, asset: int = 0, sub: int = 0, **more: Any) -> Output:
        return Output(amount=amount, asset=asset, address=self.address.sub_account(sub), **more)


def test_every_kind_of_item_is_proven(head: Head) -> None:
    one, two, euro = Party(head), Party(head), head.manifest.unit("EUR").asset
    # Several payers, and an output that is partly change.
    inputs = (one.get(10), one.get(5, sub=7), one.get(1, sub=8), two.get(20), two.get(9, euro))
    outputs = (one.out(14), two.out(3, sub=2), one.out(9, euro), two.out(2, to_main_ledger=True))
    body = head.prepare().body.model_copy(
        update={"inputs": inputs, "outputs": (*outputs, two.out(17))}
    )
    mixed = one.save(body.sign(one.key, two.key))
    swap = Offer(taker=two.address, price=Price(amount=17))
    reservation = Offer(taker=two.address, until=9000)
    one.link([mixed.output_id(2)], one.out(9, euro, offer=swap))
    one.link([mixed.output_id(0)], one.out(8, offer=reservation), one.out(6))
    sold, reserved = head.own.offers(two.address)
    two.link([sold.entry, mixed.output_id(4)], one.out(17), two.out(9, euro), takes=sold)
    inputs = [reserved.entry, two.get(4)]
    taken = two.link(inputs, two.out(3), one.out(9), takes=reserved)
    one.link(
        [taken.output_id(1)], *(it.out(n, to_main_ledger=True) for it, n in [(one, 4), (two, 5)])
    )
    one.link([])

    kinds = set()
    addresses = (one.address, two.address, one.address.sub_account(7))
    named = Address.of(head.key.public, head=head.manifest.head_id)
    with head.client(manifest=head.manifest) as client:
        assert feed_of(client, named, asset=None) == feed_of(head.own, named, asset=None)
        for address, is_all, asset in itertools.product(addresses, (False, True), (0, euro, None)):
            shown = {"sub_accounts": is_all, "offers": is_all, "asset": asset}
            true = feed_of(head.own, address, **shown)
            assert feed_of(client, address, **shown) == true
            kinds |= {it.kind for it in true}
        cursor = None
        for item in feed_of(head.own, one.address):
            page = client.payments(one.address, cursor, limit=1)
            while not page.payments:
                page = client.payments(one.address, page.next, limit=1)
            assert page.payments == (item,)
            cursor = page.next
    assert len(kinds) == 7


@pytest.fixture(scope="module")
def payer(head: Head) -> Party:
    """It has paid the member's own address, which so has a deposit, change and new money."""
    party, own = Party(head), Address.of(head.key.public)
    party.get(30)
    output = Output(amount=30, address=own, reference=HONEST)
    party.save(Wallet(head.own, party.key).prepare(output))
    return party


@cases("feed-lies.json")
def test_a_false_page_is_never_given(head: Head, payer: Party, case: Any) -> None:
    address, stranger = Address.of(head.key.public), SecretKey.generate().public
    real = [it for it in feed_of(head.own, address) if it.kind == case["of"]][-1]
    stand_ins = {"forged": FORGED.hex(), "stranger": [Address.of(stranger)]}
    sets = {name: stand_ins.get(str(it), it) for name, it in case.get("sets", {}).items()}
    forgeries = {
        "reference": (HONEST, FORGED),
        "payer": (bytes.fromhex(payer.key.public), bytes.fromhex(stranger)),
        "time": (real.time_ms.to_bytes(8, "little"), (7).to_bytes(8, "little")),
    }
    way = case.get("page")
    if case.get("forges") == "reference":
        body = head.own.receipt(real.id).transfer
        outputs = (body.outputs[0].model_copy(update={"reference": FORGED}),)
        forged = body.model_copy(update={"outputs": outputs}).sign(payer.key)
        sets |= {"id": forged.id, "entry": forged.output_id(0)}

    def lie(path: str, truth: Callable[[str], Any]) -> object:
        if path.startswith("/v1/excerpts") and "forges" in case:
            return head.ask(path).data.replace(*forgeries[case["forges"]])
        if path.endswith("/receipt") and way == "unheld":
            return truth(path) | {"holds": []}
        if "/payments" not in path:
            return None
        whose = payer.address if way == "of_another" else address
        page = truth(f"/v1/addresses/{whose}/payments?from={real.snapshot}")
        items = [it for it in page["payments"] if it["snapshot"] == real.snapshot]
        items = [it | sets if it["cursor"] == real.cursor else it for it in items]
        told = {
            "repeats": {"payments": items * 2},
            "drops": {"payments": [it for it in items if it["cursor"] != real.cursor]},
            "goes_back": {"payments": [], "next": "1"},
        }
        return page | told.get(way, {"payments": items})

    cursor = real.cursor if way == "ignores_cursor" else str(real.snapshot)
    with (
        head.lying(lie) as url,
        head.client(url, manifest=head.manifest) as client,
        pytest.raises(Unproven, match="has not proven its feed"),
    ):
        next(client.follow(address, cursor))


def link_then_payment(head: Head, payee: Address) -> tuple[bytes, bytes, int, bytes]:
    """A link that spends nothing, a payment after it, their snapshot, and its excerpt."""
    while True:
        party = Party(head)
        party.get(5)
        payment = Wallet(head.own, party.key).prepare(Output(amount=5, address=payee))
        link = Link(book=party.address, payer=party.address)
        body = link.body(head.manifest.head_id, party.last, [], (), valid_until=9000)
        # They gather while the round of the first is open.
        sent = [head.prepare(), body.sign(party.key), payment]
        with ThreadPoolExecutor(len(sent)) as pool:
            snapshot = list(pool.map(head.own.deliver, sent))[-1].snapshot
        excerpt = head.ask(f"/v1/excerpts?snapshots={snapshot}").data
        first, second = (it.to_bytes() for it in sent[1:])
        if excerpt.find(second) == excerpt.find(first) + len(first) + 8:
            return first, second, snapshot, excerpt


def test_a_debit_cannot_be_shown_as_another_transfers(head: Head) -> None:
    payee = Party(head).address
    link, payment, snapshot, excerpt = link_then_payment(head, payee)
    # Each is its position, its bytes, and a list of debits. One debit of the coin takes 73 bytes.
    before, after = excerpt.split(payment)
    position, debits, rest = before[-4:], after[:77], after[77:]
    later = (int.from_bytes(position, "little") + 1).to_bytes(4, "little")
    # The debit keeps its position, so the header's hash of the debits still fits.
    start = excerpt[: excerpt.index(link) - 4]
    forged = b"".join([start, position, link, debits, later, payment, bytes(4), rest])

    def lie(path: str, truth: Callable[[str], Any]) -> object:
        if "/payments" not in path:
            return forged if path.startswith("/v1/excerpts") else None
        item = (page := truth(path))["payments"][0]
        # An item's cursor counts its transfer's position and debits.
        cursor = re.sub(r"(?<=\.)\d+", lambda it: str(int(it[0]) + 999), item["cursor"], count=1)
        return page | {"payments": [item | {"from": [], "cursor": cursor}], "next": cursor}

    with head.client(manifest=head.manifest) as client:
        assert feed_of(client, payee, str(snapshot))
    with (
        head.lying(lie) as url,
        head.client(url, manifest=head.manifest) as client,
        pytest.raises(Unproven, match=r"not what snapshot \d+ applied"),
    ):
        next(client.follow(payee, str(snapshot)))


def test_a_feed_needs_the_manifest_of_its_head(head: Head) -> None:
    address = Address.of(head.key.public)
    named = Address.of(head.key.public, head=head.manifest.head_id)
    with head.client(manifest=head.manifest) as client:
        assert feed_of(client, named) == feed_of(head.own, address)
    for it in (address, named):
        with head.client() as client, pytest.raises(Unproven, match="no manifest"):
            client.payments(it, "now")
    other = head.manifest.model_copy(update={"nonce": "07" * 32})
    # The relay drops the header that names the head.
    with (
        head.lying(lambda *_: None) as url,
        head.client(url, manifest=other) as client,
        pytest.raises(Unproven, match="another head"),
    ):
        client.payments(address, None)
