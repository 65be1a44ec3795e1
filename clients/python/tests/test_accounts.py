"""Rekeys, books and sub-accounts, against real members. HEADWATER_BIN names the binary."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from headwater import (
    Account,
    AccountReceipt,
    Address,
    ApiError,
    Client,
    Invalid,
    Link,
    Manifest,
    Output,
    Rekey,
    Saved,
    SecretKey,
    Transfer,
    Wallet,
    check_links,
)

BLOCK_MS = 500
PAYEE = Address.of(SecretKey.generate().public)


@dataclass
class Desk:
    """A new account of the first member's, and a client of the second."""

    client: Client
    manifest: Manifest
    owner: SecretKey
    key: SecretKey
    address: Address

    def save(self, transfer: Transfer) -> int:
        saved = self.client.deliver(transfer)
        assert isinstance(saved, Saved), saved
        return saved.snapshot

    def fund(self, amount: int, address: Address) -> str:
        payment = Wallet(self.client, self.owner).prepare(Output(amount=amount, address=address))
        self.save(payment)
        return payment.output_id(0)

    def record(self) -> Account:
        text = self.client.account(self.address).model_dump_json()
        return AccountReceipt.model_validate_json(text).verify(self.manifest, self.address)[1]


@pytest.fixture
def desk(members: list[dict[str, str]]) -> Iterator[Desk]:
    owner, key = SecretKey.from_file(members[0]["key_file"]), SecretKey.generate()
    manifest = Manifest.model_validate_json(Path(members[0]["manifest_file"]).read_text())
    token = Path(members[1]["token_file"]).read_text()
    with Client(members[1]["url"], token, manifest=manifest) as client:
        address = Address.of(owner.public, key.public, manifest.head_id)
        yield Desk(client, manifest, owner, key, address)


def test_an_earlier_heads_address_is_paid_once_it_has_moved(desk: Desk) -> None:
    earlier = "07" * 32
    old = Address.of(desk.owner.public, desk.key.public, earlier, 7)
    with pytest.raises(Invalid, match="is for head"):
        desk.fund(3, old)
    body = Rekey(account=old.signpost(earlier), key=None).body(desk.manifest.head_id, 0)
    desk.save(body.sign(desk.owner))
    desk.fund(3, old)
    assert desk.client.balance(desk.address.sub_account(7)).amount == 3


def test_after_a_rekey_only_the_new_key_pays(desk: Desk) -> None:
    new, rent = SecretKey.generate(), Output(amount=5, address=PAYEE)
    desk.fund(50, desk.address)
    assert desk.record() == Account.initial(desk.address)
    late = Wallet(desk.client, desk.key, desk.address).prepare(rent)
    with pytest.raises(Invalid, match="cannot spend"):
        Wallet(desk.client, new, desk.address).prepare(rent)

    body = Rekey(account=desk.address, key=new.public).body(desk.manifest.head_id, 0)
    rekey = Transfer.from_bytes(body.sign(desk.owner).to_bytes())
    snapshot = desk.save(rekey)
    assert desk.client.receipt(rekey.id).verify(desk.manifest, rekey.id) == snapshot
    assert (desk.record().key, desk.record().rekeys) == (new.public, 1)
    assert desk.client.submit(late).code == "bad_witness"
    desk.save(Wallet(desk.client, new, desk.address).prepare(rent))

    honest = desk.client.account(desk.address)
    denial = honest.account.model_copy(update={"record": None})
    for lie, rule in [({"account": denial}, "BadAccountProof"), ({"holds": ()}, "NeedsSettlement")]:
        with pytest.raises(Invalid) as caught:
            honest.model_copy(update=lie).verify(desk.manifest, desk.address)
        assert caught.value.rule == rule


def test_a_book_is_read_and_checked_up_to_its_record(desk: Desk) -> None:
    head, customer = desk.manifest.head_id, desk.address.sub_account(7)
    link = Link(book=desk.address, payer=customer, note=b"rent")
    paying = link.body(
        head, desk.record().last, [desk.fund(9, customer)], [Output(amount=9, address=PAYEE)]
    )
    bodies = [paying, link.body(head, paying.id)]
    snapshots = [desk.save(body.sign(desk.key)) for body in bodies]
    links = list(desk.client.links(desk.address))
    assert ([it.body for it in links], [it.snapshot for it in links]) == (bodies, snapshots)
    assert check_links(head, desk.address, bodies) == desk.record().last
    assert [it.body for it in desk.client.links(desk.address, paying.id)] == bodies[1:]
    assert desk.client.receipt(paying.id).verify(desk.manifest, paying.id) == snapshots[0]
    with pytest.raises(Invalid, match="is not the link after"):
        check_links(head, desk.address, bodies[1:])
    with pytest.raises(ApiError, match="not_found"):
        list(desk.client.links(desk.address, "01" * 32))
    rival = link.body(head, paying.id, valid_until=2**20).sign(desk.key)
    assert desk.client.submit(rival).spent_by == bodies[1].id


def test_sub_accounts_show_only_when_asked_for(desk: Desk) -> None:
    client, customer = desk.client, desk.address.sub_account(2**32 - 1)
    desk.fund(1, desk.address)
    desk.fund(20, customer)
    assert (client.balance(desk.address).amount, client.balance(customer).amount) == (1, 20)
    assert client.balance(desk.address, sub_accounts=True).amount == 21
    Wallet(client, desk.key, own_member=True)
    assert [it.amount for it in client.payments(desk.address, None).payments] == [1]
    page = next(client.follow(desk.address, None, sub_accounts=True))
    assert [(it.address.number, it.amount) for it in page.payments] == [(0, 1), (2**32 - 1, 20)]
    wallet = Wallet(client, desk.key, customer)
    desk.save(wallet.prepare(Output(amount=5, address=PAYEE)))
    assert client.balance(customer).amount == 15
    with pytest.raises(Invalid, match="no sub-accounts"):
        wallet.prepare(Output(amount=5, address=customer, to_main_ledger=True))
    for number in (-1, 2**32, 1.0, True):
        with pytest.raises(Invalid, match="whole number"):
            desk.address.sub_account(number)
