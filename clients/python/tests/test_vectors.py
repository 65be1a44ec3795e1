import json
from functools import partial
from pathlib import Path

import pytest
from headwater import (
    Address,
    Body,
    Certificate,
    Header,
    Invalid,
    Manifest,
    Output,
    Receipt,
    SecretKey,
    Transfer,
    accounts,
    header,
    keys,
    merkle,
    wire,
)
from headwater.proofs import Entry
from headwater.receipt import SignedHeader
from headwater.transfer import key_entry_id, tip_id

VECTORS = Path(__file__).parents[3] / "vectors"


def load(name):
    return json.loads((VECTORS / f"{name}.json").read_text())


def each(cases):
    names = [case.get("name", str(place)) for place, case in enumerate(cases)]
    return pytest.mark.parametrize("case", cases, ids=names)


def parse(model, value):
    return model.model_validate_json(json.dumps(value))


def broken_rule(action):
    try:
        action()
    except Invalid as error:
        return error.rule
    return None


def expected_rule(case):
    """`Malformed(Version)` is Version, `Key(2)` is Key, and `Term { .. }` is Term."""
    error = case["error"]
    if error is None:
        return None
    inner = error.removeprefix("Malformed(").removeprefix("Certificate(")
    return inner.split("(")[0].split(" ")[0].rstrip(")")


ADDRESSES, TRANSFERS, SIGNATURES = load("addresses"), load("transfers"), load("signatures")
HEAD, RECEIPTS = load("head"), load("receipts")
HEAD_V2, RECEIPTS_V1 = load("head_v2"), load("receipts_v1")
ACCOUNTS, HEAD_V3 = load("accounts"), load("head_v3")
KEYS = {
    pair["key"]: SecretKey(bytes.fromhex(pair["seed"]))
    for pair in TRANSFERS["keys"] + ACCOUNTS["keys"]
}
# A member finds these by looking at its entries, which a client cannot do offline.
NEEDS_STATE = {"InputMissing", "Unbalanced", "Expired", "NotYetValid", "OtherBook", "NotAtFrom"}
WRONG_SIGNER = {"one input not witnessed", "signed by a stranger"} | {
    case["name"] for case in ACCOUNTS["invalid"] if case["error"] == "BadWitness"
}


@each(ADDRESSES["valid"])
def test_address(case):
    address = Address(case["text"].upper())
    assert (address.owner, address.account) == (case["owner"], case["account"])
    assert Address.of(case["owner"], case["account"]) == address == case["text"]
    assert wire.ADDRESS.build(case).hex() == case["bytes"]


@each(ADDRESSES["valid"])
def test_named_address(case):
    named, head = Address(case["named"]), ADDRESSES["head_id"]
    assert Address.of(case["owner"], case["account"], head) == named
    assert named.sub_account(7).signpost(head) == case["signpost"]
    assert named.in_head(head) == Address(case["text"]).in_head("07" * 32) == case["text"]
    assert broken_rule(lambda: named.in_head("07" * 32)) == "OtherHead"
    outputs = (Output(amount=1, address=named),)
    body = Body(inputs=("01" * 32,), outputs=outputs, valid_from=None, valid_until=None)
    assert broken_rule(lambda: body.sign(*KEYS.values())) == "NamesHead"


@each(ADDRESSES["invalid"])
def test_invalid_address(case):
    assert broken_rule(lambda: Address(case["text"])) == case["error"]


@each(TRANSFERS["valid"] + ACCOUNTS["valid"])
def test_transfer(case):
    signers = [KEYS[witness["key"]] for witness in case["transfer"]["witnesses"]]
    transfer = parse(Body, case["transfer"]["body"]).sign(*signers)
    assert transfer.id == case["id"]
    assert transfer.to_bytes().hex() == case["bytes"]
    assert json.loads(transfer.model_dump_json()) == case["transfer"]
    assert Transfer.from_bytes(bytes.fromhex(case["bytes"])) == transfer
    assert [transfer.output_id(i) for i in range(len(transfer.body.outputs))] == case["output_ids"]


@each(TRANSFERS["invalid"] + ACCOUNTS["invalid"])
def test_invalid_transfer(case):
    data, rule = bytes.fromhex(case["bytes"]), expected_rule(case)
    if (rule == "SmallOrderKey" and "Rekey" not in case["name"]) or case["name"] == "an operation":
        with pytest.raises(ValueError, match=r"anyone could sign|for a head"):
            Transfer.from_bytes(data)
        return
    transfer = Transfer.from_bytes(data)
    assert transfer.id == case["id"]
    needs_state = rule in NEEDS_STATE or case["name"] in WRONG_SIGNER
    assert broken_rule(transfer.check) == (None if needs_state else rule)


@each(TRANSFERS["undecodable"])
def test_undecodable(case):
    assert broken_rule(lambda: Transfer.from_bytes(bytes.fromhex(case["bytes"]))) == "Undecodable"


@each(load("entry_ids"))
def test_entry_id(case):
    assert wire.entry_id(case["tag"], case["source"], case["index"]) == case["id"]


@each(SIGNATURES["signed"])
def test_signing(case):
    key, claim = SecretKey(bytes.fromhex(case["seed"])), case["claim"]
    assert key.public == claim["key"]
    assert key.sign(claim["domain"], claim["hash"]) == claim["signature"]
    assert case["seed"] not in repr(key)


@each(SIGNATURES["zip215"])
def test_zip215(case):
    claim = [case["claim"][name] for name in ("domain", "hash", "key", "signature")]
    assert keys.is_signed(*claim) == case["valid"]


def test_small_order_keys():
    for key in SIGNATURES["small_order_keys"]:
        assert keys.has_small_order(key)
    assert not any(map(keys.has_small_order, KEYS))


@each(load("merkle"))
def test_merkle(case):
    count = len(case["leaves"])
    assert merkle.root(case["leaves"]) == case["root"]
    for index, (leaf, proof) in enumerate(zip(case["leaves"], case["proofs"], strict=True)):
        assert merkle.root_from_proof(leaf, index, count, proof) == case["root"]
    assert merkle.root_from_proof(case["root"], count, count, []) is None


@each(HEAD["manifests"])
def test_manifest(case):
    manifest = parse(Manifest, case["manifest"])
    assert manifest.head_id == case["head_id"]
    assert broken_rule(manifest.check) == expected_rule(case)


@each(HEAD["headers"] + HEAD_V2["headers"] + HEAD_V3["headers"])
def test_header(case):
    assert parse(header.Header, case["header"]).hash == case["hash"]


@each(HEAD["certificates"] + HEAD_V2["certificates"] + HEAD_V3["certificates"])
def test_certificate(case):
    certificate = parse(Certificate, case["certificate"])
    manifest = parse(Manifest, HEAD["manifest"])
    assert broken_rule(lambda: certificate.verify(manifest)) == case["error"]


@each(RECEIPTS["receipts"] + RECEIPTS_V1["receipts"])
def test_receipt(case):
    receipt, manifest = parse(Receipt, case["receipt"]), parse(Manifest, RECEIPTS["manifest"])
    case["receipt"]["certificate"].pop("unpaid", None)
    assert json.loads(receipt.model_dump_json()) == case["receipt"]

    def verify():
        settled = case["settled"]
        settled = parse(Header, settled) if isinstance(settled, dict) else settled
        assert receipt.verify(manifest, receipt.id, settled) == case["snapshot"]

    assert broken_rule(verify) == expected_rule(case)
    assert broken_rule(lambda: receipt.verify(manifest, "ff" * 32)) == "OtherTransfer"


@each(HEAD_V3["receipts"])
def test_receipt_of_version_3(case):
    receipt = parse(Receipt, case)
    assert json.loads(receipt.model_dump_json()) == case
    assert receipt.verify(parse(Manifest, HEAD_V3["manifest"]), receipt.id) == 7


@each(ACCOUNTS["sub_accounts"])
def test_sub_account(case):
    head, keys = ACCOUNTS["head_id"], (case["owner"], case["account"])
    assert Address.of(*keys).sub_account(case["number"]) == case["text"]
    assert Address.of(*keys, head, case["number"]) == case["named"]
    assert Address(case["named"]).sub_account(0) == Address.of(*keys, head)
    assert wire.ADDRESS.build(Address(case["named"]).in_head(head).fields).hex() == case["bytes"]


@each(ACCOUNTS["undecodable_entries"])
def test_undecodable_entry(case):
    one = bytes.fromhex("01000000" + case["bytes"])
    assert broken_rule(lambda: wire.decode(wire.ENTRIES, one, "entry")) == "Undecodable"


@each(ACCOUNTS["records"])
def test_record(case):
    head, record = ACCOUNTS["head_id"], parse(accounts.Account, case["record"])
    assert wire.ACCOUNT.build(record.model_dump()).hex() == case["bytes"]
    assert key_entry_id(head, case["address"], record.rekeys) == case["key_entry"]
    assert tip_id(head, case["address"], record.last) == case["tip"]


@each(HEAD_V3["account_proofs"])
def test_account_proof(case):
    proof, address = parse(accounts.AccountProof, case["proof"]), case["address"]
    assert json.loads(proof.model_dump_json()) == case["proof"]
    whole = parse(Header, HEAD_V3["headers"][0]["header"])
    for shown in (whole, parse(SignedHeader, HEAD_V3["header_proof"]["certificate"]).header):
        assert broken_rule(partial(proof.verify, shown, address)) == case["error"]
    # Earlier versions have no records.
    old = parse(Header, HEAD_V2["headers"][0]["header"])
    assert (broken_rule(partial(proof.verify, old, address)) is None) == (proof.record is None)


def test_a_proven_records_book_names_no_head():
    proven = (it for it in HEAD_V3["account_proofs"] if not it["error"] and it["proof"]["record"])
    case = next(it for it in proven if it["proof"]["record"]["book"])
    record, header = case["proof"]["record"], parse(Header, HEAD_V3["headers"][0]["header"])
    book = Address(record["book"])
    named = {**record, "book": Address.of(book.owner, book.account, "07" * 32)}
    proof = parse(accounts.AccountProof, {**case["proof"], "record": named})
    assert broken_rule(partial(proof.verify, header, case["address"])) == "BadAccountProof"


@pytest.mark.parametrize(
    "mistake",
    [
        {"amount": 2.0},
        {"amount": True},
        {"amount": -1},
        {"amount": 2**64},
        {"amount": "1e3"},
        {"reference": "1234"},
        {"to_ledger": True},
    ],
)
def test_an_output_takes_nothing_inexact(mistake):
    with pytest.raises(ValueError, match=next(iter(mistake))):
        Output(**{"amount": 1, "address": ADDRESSES["valid"][0]["text"], **mistake})


@pytest.mark.parametrize("case", load("lists")["cases"])
def test_the_entry_that_stands_for_a_list_can_be_hashed_in_a_certificate(case):
    entry = Entry.model_validate_json(json.dumps(case["unpaid"]))
    assert wire.ENTRIES.build([entry.model_dump()])[4:].hex() == case["unpaid_bytes"]


STAY = load("stay")


def test_a_manifest_after_a_stay_has_its_hash_and_comes_back_whole():
    for name, digest in (("manifest", "life"), ("amended", "amended_hash")):
        manifest = parse(Manifest, STAY[name])
        manifest.check()
        assert (manifest.hash, json.loads(manifest.model_dump_json())) == (STAY[digest], STAY[name])


@each(STAY["certificates"])
def test_a_certificate_that_a_stay_has_undone_is_invalid(case):
    verify = partial(
        parse(Certificate, case["certificate"]).verify, parse(Manifest, STAY["amended"])
    )
    assert broken_rule(verify) == case["error"]


@each(STAY["receipts"])
def test_a_receipt_across_a_stay_needs_its_manifest_or_the_header_before_it(case):
    manifest, receipt = parse(Manifest, STAY["manifest"]), parse(Receipt, case["receipt"])
    settled = case["settled"] and parse(Header, case["settled"])
    verify = partial(receipt.verify, manifest.through(case["edition"]), receipt.id, settled)
    assert (broken_rule(verify) is None) == (case["error"] is None)
