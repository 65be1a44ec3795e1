//! Members that give fixed replies. Each lie has a truth beside it, which a client must believe.

use std::collections::BTreeMap;

use headwater_format::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::chains::*;

#[derive(Serialize, Deserialize)]
pub struct Case {
    pub name: String,
    pub manifest: Option<String>,
    pub settled: Option<Header>,
    #[serde(flatten)]
    pub call: Call,
    /// By path, whatever the query.
    pub replies: BTreeMap<String, Reply>,
    pub is_believed: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Submit { bytes: String, head: Option<HeadId> },
    Payments { address: String },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Reply {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub json: Option<Value>,
    /// For a client that accepts bytes, or if there is no JSON.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes: Option<String>,
}

impl Case {
    fn new(call: Call) -> Self {
        let (name, manifest, settled, replies) = Default::default();
        Self { name, manifest, settled, call, replies, is_believed: false }
    }

    fn says(mut self, path: &str, reply: impl Serialize) -> Self {
        self.replies.entry(format!("/v1/{path}")).or_default().json = Some(json!(reply));
        self
    }

    fn sends(mut self, path: &str, reply: &impl borsh::BorshSerialize) -> Self {
        let bytes = Some(hex::encode(encode(reply)));
        self.replies.entry(format!("/v1/{path}")).or_default().bytes = bytes;
        self
    }

    fn shows(self, receipt: Receipt) -> Self {
        self.says(&format!("transfers/{}/receipt", receipt.id), receipt)
    }

    fn lie(self, manifest: &str, name: &str) -> Self {
        Self { name: name.into(), manifest: Some(manifest.into()), ..self }
    }

    fn truth(self, manifest: &str, name: &str) -> Self {
        Self { is_believed: true, ..self.lie(manifest, name) }
    }
}

/// The member gives a final answer with these fields.
fn answering(body: Body, mut answer: Value) -> Case {
    (answer["id"], answer["final"], answer["message"]) = (json!(body.id()), json!(true), json!(""));
    let bytes = hex::encode(encode(&body.sign([&key(1)])));
    Case::new(Call::Submit { bytes, head: Some(first().head_id()) }).says("transfers", answer)
}

/// `by` signs that a rival is in `own`. `holders` hold that, or with a version 1 header any other.
fn beaten(own: Header, by: &Manifest, holders: &Manifest) -> Case {
    let (rival, own) = (payment(1), paying(own, &payment(1)));
    let answer = json!({ "outcome": "rejected", "code": "input_spent", "spent_by": rival.id() });
    let holds = if own.is_v1() { true_holds(holders) } else { holds(&own, holders) };
    let saved = saved(std::slice::from_ref(&own), by, holds);
    answering(payment(250), answer).shows(receipt(rival, &own, saved))
}

/// The feed has a deposit, in a snapshot that `prove` shows saved.
fn deposit(under: &Manifest, prove: impl Fn(&Header) -> SnapshotReceipt) -> Case {
    let (address, id, amount) = (Address::new(key(2).public(), None), TransferId([0xdd; 32]), 1000);
    let kind = EventKind::Absorbed { number: 0, id, entries: vec![Entry::new(amount, address)] };
    let (events, mut header) = (vec![HeadEvent { height: 0, kind }], header(under, 7));
    header.deposits.count = 1;
    header.set_roots(header.transfers_root, record_hash_of(&events, &[], &[]));
    let item = json!({
        "cursor": "7.1", "snapshot": 7, "time_ms": header.time_ms, "id": id, "address": address,
        "amount": amount.to_string(), "kind": "deposit", "number": 0, "entry": EntryId::of_deposit(id, 0),
    });
    let page = json!({ "payments": [item], "next": "8.0", "caught_up": true });
    Case::new(Call::Payments { address: address.to_string() })
        .says(&format!("addresses/{address}/payments"), page)
        .says("snapshots/7/receipt", prove(&header))
        .sends(
            "excerpts",
            &vec![AppliedRound { header, certificate: None, events, transfers: vec![] }],
        )
}

fn by_former_keys() -> Vec<Case> {
    let (old, new) = (first(), rekeyed());
    let held = |own: &Header| saved(std::slice::from_ref(own), &new, holds(own, &new));
    let forged = |own: &Header| saved(&fallen_after(own), &old, true_holds(&new));
    vec![
        beaten(header(&new, 7), &new, &new).truth("rekeyed", "a rival"),
        beaten(header_v1(7), &old, &new).lie("rekeyed", "a rival by a replaced key"),
        deposit(&new, held).truth("rekeyed", "a deposit"),
        deposit(&old, forged).lie("rekeyed", "a deposit by a replaced key"),
    ]
}

fn under_later_manifests() -> Vec<Case> {
    let under = |signers: &Manifest, newest: Manifest| {
        beaten(header(signers, 400), signers, signers).says("manifest/newest", newest)
    };
    let amended = with_other_terms(with_other_terms(first()));
    // A rollback has erased this stay, and the third firm has then left by an amendment.
    let erased = stay(&first(), header(&first(), 300)).0;
    vec![
        under(&amended, amended.clone())
            .truth("other_terms", "a later manifest with the same keys"),
        under(&joined(), joined()).truth("first", "a later manifest with one more key"),
        under(&fewer(), fewer()).lie("first", "a later manifest that lacks a known key"),
        under(&erased, erased.clone()).lie("first", "a stay on the member's word"),
        under(&erased, with_other_terms(erased.clone()))
            .lie("fewer", "an erased stay in place of the known manifest"),
    ]
}

pub fn cases() -> Vec<Case> {
    [by_former_keys(), under_later_manifests()].into_iter().flatten().collect()
}
