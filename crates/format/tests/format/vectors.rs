//! Pins every encoding: the files in `vectors/` must be what the code gives today.

use std::fmt::Debug;
use std::path::Path;

use headwater_format::*;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::{accounts, addresses, beats, heads, signatures, stays, trades, transfers};

/// Cases at the size limits would swamp the files.
const LARGEST_CASE_BYTES: usize = 1024;

fn pin(name: &str, vectors: Value) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../vectors/{name}.json"));
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(committed == vectors, "vectors/{name}.json differs; see vectors/README.md");
}

fn bytes<T: borsh::BorshSerialize>(value: &T) -> String {
    hex::encode(encode(value))
}

fn error<E: Debug>(expected: &Result<(), E>) -> Option<String> {
    expected.as_ref().err().map(|error| format!("{error:?}"))
}

fn array(items: impl IntoIterator<Item = Value>) -> Value {
    items.into_iter().collect()
}

fn key_pair(key: SecretKey) -> Value {
    json!({ "seed": hex::encode(key.seed()), "key": key.public() })
}

#[test]
fn addresses() {
    let valid = addresses::valid().map(|address| {
        json!({ "owner": address.owner, "account": address.account, "bytes": bytes(&address), "text": address,
            "named": address.named(header().head), "signpost": address.signpost(header().head.tag()),
            "carrier": Address::carrier(address.owner) })
    });
    let invalid = addresses::invalid()
        .into_iter()
        .map(|(name, text, why)| json!({ "name": name, "text": text, "error": error(&Err(why)) }));
    pin(
        "addresses",
        json!({ "head_id": header().head, "valid": valid, "invalid": array(invalid) }),
    );
}

fn transfer(name: &str, transfer: &Transfer) -> Value {
    let outputs = 0..transfer.body.outputs.len();
    json!({
        "name": name,
        "transfer": transfer,
        "body_bytes": bytes(&transfer.body),
        "bytes": bytes(transfer),
        "id": transfer.id(),
        "output_ids": array(outputs.map(|index| json!(EntryId::of_output(transfer.id(), index)))),
    })
}

#[test]
fn transfers() {
    let mut cases = transfers::cases();
    cases.retain(|case| encoded_len(&case.value) <= LARGEST_CASE_BYTES);
    let valid = cases.iter().filter(|case| case.expected.is_ok());
    let invalid = cases.iter().filter_map(|Case { name, value, expected }| {
        Some(json!({ "name": name, "bytes": bytes(value), "id": value.id(), "error": error(expected)? }))
    });
    let unspent = transfers::unspent().map(|(id, entry)| json!({ "id": id, "entry": entry }));
    let undecodable = transfers::undecodable().into_iter();
    let undecodable =
        undecodable.map(|(name, raw)| json!({ "name": name, "bytes": hex::encode(raw) }));
    let vectors = json!({
        "keys": transfers::SIGNERS.map(key).map(key_pair),
        "height": transfers::HEIGHT,
        "unspent": unspent,
        "valid": array(valid.map(|case| transfer(case.name, &case.value))),
        "invalid": array(invalid),
        "undecodable": array(undecodable),
        "main_ledger": [transfer("a deposit", &transfers::deposit())],
    });
    pin("transfers", vectors);
}

#[test]
fn entry_ids() {
    let ids = [0, 258].into_iter().flat_map(|index| {
        let ids = transfers::entry_ids([5; 32], index).into_iter().enumerate();
        ids.filter(move |(_, (kind, _))| index == 0 || *kind != "refund").map(move |(tag, (kind, id))| {
            json!({ "kind": kind, "tag": tag, "source": Hash([5; 32]), "index": index, "id": id })
        })
    });
    pin("entry_ids", array(ids));
}

#[test]
fn merkle_trees() {
    let trees = [0, 1, 2, 3, 5, 6, 8].map(leaves).map(|leaves| {
        let proofs = (0..leaves.len()).map(|index| json!(merkle::proof(leaves.clone(), index)));
        json!({ "leaves": leaves, "root": merkle::root(leaves.clone()), "proofs": array(proofs) })
    });
    pin("merkle", array(trees));
}

#[test]
fn head() {
    let manifests = heads::manifests().into_iter().map(|Case { name, value, expected }| {
        json!({
            "name": name, "manifest": value, "bytes": bytes(&value), "head_id": value.head_id(),
            "error": error(&expected),
        })
    });
    let headers = [Header::first(&manifest()), header()]
        .map(|header| json!({ "header": header, "bytes": bytes(&header), "hash": header.hash() }));
    let certificates = heads::certificates().into_iter().map(certificate);
    let hold = hold_v1(7, &head_keys()[0]);
    let vectors = json!({
        "manifest": manifest(),
        "head_id": manifest().head_id(),
        "head_keys": head_keys().map(key_pair),
        "manifests": array(manifests),
        "headers": headers,
        "approved": approved(),
        "other_owners": other_owners(),
        "hold": { "hold": hold, "hash": hold.claim(header().head, head_keys()[0].public()).hash },
        "certificates": array(certificates),
    });
    pin("head", vectors);
}

#[test]
fn head_v2() {
    let (header, mut fallen) = (header_v2(), header_v2());
    let mut inputs = RoundInputs { number: 8, ..crate::fixture::round(true) };
    inputs.parcels.iter_mut().for_each(|parcel| parcel.seal.clock_ms = 5);
    fallen.begin_round(&inputs, 2);
    let headers = [&header, &fallen].map(|header| {
        json!({ "header": header, "bytes": bytes(header), "summary": header.summary(), "hash": header.hash() })
    });
    let certificates = heads::certificates_v2().into_iter().map(certificate);
    let hold = hold_v2(&header, &head_keys()[0]);
    let digest = hold.claim(header.head, head_keys()[0].public()).hash;
    let vectors = json!({
        "manifest": manifest(),
        "headers": headers,
        "applied": leaves(5),
        "transfer_leaves": header.transfer_leaves(leaves(5)),
        "hold": { "hold": hold, "bytes": bytes(&hold), "hash": digest },
        "certificates": array(certificates),
    });
    pin("head_v2", vectors);
}

#[test]
fn accounts() {
    let head = header().head;
    let sub_accounts = accounts::sub_accounts().map(|it| {
        json!({ "owner": it.owner, "account": it.account, "number": it.number, "bytes": bytes(&it),
            "text": it, "named": it.named(head) })
    });
    let records = accounts::records().into_iter().zip(accounts::tree_leaves()).map(|((address, record), leaf)| {
        json!({ "address": address, "record": record, "bytes": bytes(&record), "leaf": leaf.hash(&record),
            "key_entry": EntryId::of_key(head, &address, record.rekeys),
            "tip": EntryId::of_tip(head, &address, record.last) })
    });
    let (valid, invalid): (Vec<_>, _) =
        accounts::cases().into_iter().partition(|it| it.expected.is_ok());
    let invalid = invalid.iter().map(|Case { name, value, expected }| {
        json!({ "name": name, "bytes": bytes(value), "id": value.id(), "error": error(expected) })
    });
    let undecodable = accounts::undecodable_entries();
    let vectors = json!({
        "head_id": head,
        "keys": accounts::SIGNERS.map(key).map(key_pair),
        "sub_accounts": sub_accounts,
        "records": array(records),
        "height": accounts::HEIGHT,
        "unspent": accounts::unspent().map(|(id, entry)| json!({ "id": id, "entry": entry, "bytes": bytes(&entry) })),
        "valid": array(valid.iter().map(|case| transfer(case.name, &case.value))),
        "invalid": array(invalid),
        "undecodable_entries": undecodable.map(|(name, raw)| json!({ "name": name, "bytes": hex::encode(raw) })),
    });
    pin("accounts", vectors);
}

#[test]
fn head_v3() {
    let beat = beats::full_beat(&accounts::header_v3(), &header_v2(), &head_keys()[0]);
    let headers = [accounts::header_v3(), accounts::with_asset(5)].map(|header| {
        json!({ "header": header, "bytes": bytes(&header), "summary": header.summary(), "hash": header.hash() })
    });
    let proofs = accounts::proofs().into_iter().map(|Case { name, value: (address, proof), expected }| {
        json!({ "name": name, "address": address, "proof": proof, "error": error(&expected) })
    });
    let vectors = json!({
        "manifest": manifest(),
        "headers": headers,
        "header_proof": HeaderProof::new(&[], &certify(accounts::header_v3())),
        "account_proofs": array(proofs),
        "beat": { "bytes": bytes(&beat), "digest": beat.parts(header().head).digest },
        "certificates": array(beats::certificates().into_iter().map(certificate)),
        "receipts": crate::receipts::of_version_3(),
    });
    pin("head_v3", vectors);
}

#[test]
fn trades() {
    let (valid, invalid): (Vec<_>, _) =
        trades::cases().into_iter().partition(|it| it.expected.is_ok());
    let invalid = invalid.iter().map(|Case { name, value, expected }| {
        json!({ "name": name, "bytes": bytes(value), "id": value.id(), "error": error(expected) })
    });
    let manifests = trades::manifests().into_iter().map(|Case { name, value, expected }| {
        json!({ "name": name, "manifest": value, "head_id": value.head_id(), "error": error(&expected) })
    });
    let amounts = trades::amounts().into_iter().map(|(unit, text, amount)| {
        json!({ "unit": unit, "text": text, "amount": amount.map(|it| it.to_string()), "shown": amount.map(|it| unit.show(it)) })
    });
    let page = trades::page();
    let vectors = json!({
        "head_id": header().head,
        "keys": trades::SIGNERS.map(key).map(key_pair),
        "height": trades::HEIGHT,
        "unspent": trades::unspent().map(|(id, output)| json!({ "id": id, "output": output })),
        "valid": array(valid.iter().map(|case| transfer(case.name, &case.value))),
        "invalid": array(invalid),
        "manifests": array(manifests),
        "amounts": array(amounts),
        "page": { "page": page, "bytes": bytes(&page), "leaves": array(page.owners.iter().map(|it| json!(it.leaf()))) },
    });
    pin("trades", vectors);
}

fn certificate(Case { name, value, expected }: Case<Certificate, BadCertificate>) -> Value {
    json!({ "name": name, "certificate": value, "bytes": bytes(&value), "error": error(&expected) })
}

#[test]
fn receipts() {
    let receipts =
        crate::receipts::cases().into_iter().map(|(Case { name, value, expected }, settled)| {
            json!({
                "name": name, "receipt": value, "settled": settled, "error": error(&expected),
                "snapshot": expected.is_ok().then_some(header().number),
            })
        });
    pin("receipts", json!({ "manifest": manifest(), "receipts": array(receipts) }));
}

#[test]
fn round() {
    for (name, inputs) in [
        ("round", crate::fixture::round(false)),
        ("round_v2", crate::fixture::round(true)),
        ("round_v3", accounts::round_v3()),
    ] {
        pin(
            name,
            json!({ "head_id": header().head, "bytes": bytes(&inputs), "digest": inputs.digest() }),
        );
    }
}

#[test]
fn signatures() {
    let claim = |claim: &Claim| json!({ "domain": claim.domain.text(), "hash": claim.hash, "key": claim.key, "signature": claim.signature });
    let signed = signatures::DOMAINS.map(|domain| {
        let claim_made = signatures::honest(1, domain, Hash([0x42; 32]));
        let message = hex::encode(claim_made.message());
        json!({ "seed": hex::encode(key(1).seed()), "message": message, "claim": claim(&claim_made) })
    });
    let edges = signatures::edge_cases().into_iter().map(|Case { name, value, expected }| {
        json!({ "name": name, "claim": claim(&value), "valid": expected.is_ok() })
    });
    let small_order_keys = signatures::small_order_encodings();
    pin(
        "signatures",
        json!({ "signed": signed, "zip215": array(edges), "small_order_keys": small_order_keys }),
    );
}

#[test]
fn amendments() {
    use crate::amendments::{amended, certificates, receipts};
    let receipts = receipts().map(|(name, receipt, expected)| {
        let error = match expected {
            Err(BadReceipt::Certificate(bad)) => error(&Err(bad)),
            other => error(&other),
        };
        json!({ "name": name, "receipt": receipt, "error": error })
    });
    let (manifest, head) = (amended(), amended().head_id());
    pin(
        "amendments",
        json!({ "manifest": manifest, "hash": manifest.hash(), "head_id": head,
            "certificates": certificates(), "receipts": receipts }),
    );
}

#[test]
fn lists() {
    let (head, number, replaced) = (header().head, 7, address(3, Some(4)));
    let case = |(asset, has_replaced): (Asset, bool)| {
        let payees = [address(1, None), address(1, Some(2)), replaced];
        let list = List(
            (5..).zip(payees).map(|(amount, address)| Entry { amount, address, asset }).collect(),
        );
        let unpaid = list.reference(|it| has_replaced && it == replaced).entry();
        let payouts = ListRef::in_entry(&unpaid).unwrap().payouts(&list).unwrap();
        json!({
            "list": list, "hash": list.hash(), "unpaid": unpaid, "unpaid_bytes": bytes(&unpaid),
            "operation_bytes": bytes(&Operation::Payout { head, number, list: list.clone() }),
            "payouts": payouts, "payout_ids": array((0..3).map(|at| json!(EntryId::of_listed(head, number, at)))),
        })
    };
    let cases = [(Asset::COIN, false), (Asset(9), true)].map(case);
    pin(
        "lists",
        json!({ "head_id": head, "number": number, "replaced": replaced, "cases": cases }),
    );
}

#[test]
fn stay() {
    let (manifest, stay) = (stays::next_life().0, stays::stay());
    let certificates = stays::certificates().map(|(name, certificate, expected)| {
        json!({ "name": name, "certificate": certificate, "error": error(&expected) })
    });
    let receipts = stays::receipts().map(|it| {
        json!({
            "name": it.name, "receipt": it.receipt, "edition": it.edition, "settled": it.settled,
            "error": error(&it.expected),
        })
    });
    let vectors = json!({
        "amended": stays::amended(), "amended_hash": stays::amended().hash(),
        "certificates": certificates, "receipts": receipts,
        "last": stays::last(), "manifest": manifest, "manifest_bytes": bytes(&manifest),
        "life": manifest.life(), "first_hash": stay.certificate.header.hash(),
        "stay": stay, "operation_bytes": bytes(&Operation::Stay(stay.clone().into())),
    });
    pin("stay", vectors);
}
