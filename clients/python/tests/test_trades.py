"""Assets and offers, against the vectors and real members."""

import json
from pathlib import Path

import pytest
from headwater import (
    Client,
    Invalid,
    Link,
    Manifest,
    Offer,
    Output,
    Price,
    Saved,
    SecretKey,
    Transfer,
    Unit,
    Wallet,
)

BLOCK_MS = 500
DEVNET_OPTIONS = ["--asset", "EUR:2", "--asset", "BOND:0"]
VECTORS = json.loads((Path(__file__).parents[3] / "vectors/trades.json").read_text())


def broken_rule(check):
    try:
        check()
    except Invalid as error:
        return error.rule
    return None


def test_offers_have_the_vectors_bytes_and_flaws():
    for case in VECTORS["valid"]:
        transfer = Transfer.model_validate_json(json.dumps(case["transfer"]))
        assert (transfer.to_bytes().hex(), transfer.id) == (case["bytes"], case["id"])
        assert Transfer.from_bytes(transfer.to_bytes()) == transfer
        transfer.check()
    for case in VECTORS["invalid"]:
        rule = broken_rule(Transfer.from_bytes(bytes.fromhex(case["bytes"])).check)
        assert rule == ("Offer" if case["error"] == "Malformed(Offer)" else None), case["name"]


def test_manifests_with_assets_have_the_vectors_ids():
    for case in VECTORS["manifests"]:
        manifest = Manifest.model_validate_json(json.dumps(case["manifest"]))
        assert manifest.head_id == case["head_id"]
        assert broken_rule(manifest.check) == (case["error"] and case["error"].split("(")[0])
        with pytest.raises(ValueError, match="no assets"):
            Manifest.model_validate_json(json.dumps({**case["manifest"], "version": 1}))


def test_an_amount_that_could_be_read_in_two_ways_is_refused():
    for case in VECTORS["amounts"]:
        unit = Unit(**case["unit"])
        if case["amount"] is None:
            with pytest.raises(Invalid):
                unit.parse(case["text"])
        else:
            assert unit.parse(case["text"]) == int(case["amount"])
            assert unit.show(int(case["amount"])) == case["shown"]


def test_cash_is_swapped_for_a_bond(members):
    client = Client(members[1]["url"], Path(members[1]["token_file"]).read_text(), own_member=True)
    manifest = Manifest.model_validate_json(Path(members[0]["manifest_file"]).read_text())
    euro, bond = manifest.unit("EUR"), manifest.unit("BOND")
    funds, seller_key, buyer_key = (
        SecretKey.from_file(members[0]["key_file"]),
        SecretKey.generate(),
        SecretKey.generate(),
    )
    seller, buyer = Wallet(client, seller_key).address, Wallet(client, buyer_key).address

    def save(transfer):
        assert isinstance(client.deliver(transfer), Saved)
        return transfer

    def fund(output):
        return save(Wallet(client, funds, asset=output.asset).prepare(output)).output_id(0)

    def link(key, address, inputs, outputs, takes=None):
        return save(
            Link(book=address, payer=address, takes=takes)
            .body(manifest.head_id, "00" * 32, inputs, outputs)
            .sign(key)
        )

    price = Price(asset=euro.asset, amount=euro.parse("99.50"))
    stock = fund(Output(amount=5, asset=bond.asset, address=seller))
    cash = fund(Output(amount=9950, asset=euro.asset, address=buyer))
    with pytest.raises(Invalid, match="asset=0"):
        Wallet(client, funds).prepare(Output(amount=1, asset=euro.asset, address=buyer))
    offered = Output(
        amount=5, asset=bond.asset, address=seller, offer=Offer(taker=buyer, price=price)
    )
    link(seller_key, seller, [stock], [offered])

    (found,) = client.offers(buyer)
    assert (found.show(found.amount), found.offer.price) == ("5 BOND", price)
    legs = [
        Output(amount=9950, asset=euro.asset, address=seller),
        Output(amount=5, asset=bond.asset, address=buyer),
    ]
    trade = link(buyer_key, buyer, [found.entry, cash], legs, takes=found)
    client.receipt(trade.id).verify(manifest, trade.id)

    balance = client.balance(seller, asset=euro.asset)
    assert balance.show(balance.amount) == "99.50 EUR"
    assert client.owner_balance(buyer.owner, asset=bond.asset).amount == 5
    assert (client.balance(seller).amount, client.payments(seller, None).payments) == (0, ())
    feed = client.payments(buyer, None, asset=None, offers=True).payments
    assert [f"{it.kind} {it.code}" for it in feed] == [
        "received EUR",
        "offered BOND",
        "spent EUR",
        "received BOND",
        "offer_ended BOND",
    ]
    assert [it.code for it in client.status().assets] == ["EUR", "BOND"]
    client.close()
