//! Members that give fixed replies. Each lie has a truth beside it, which a client must believe.

use std::collections::BTreeMap;

use headwater_client::api::{History, SavedRound};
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

    fn for_no_head(mut self) -> Self {
        if let Call::Submit { head, .. } = &mut self.call {
            *head = None;
        }
        self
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

fn status(last: &Header) -> Value {
    json!({
        "head": last.head, "member": 0, "members": 3, "condition": "saving", "halted": null,
        "obstacle": null, "waiting_for": [], "owed": [], "peer_reports": [], "unreachable": [],
        "stall_ms": 0, "signed": last.number, "certified": last.number, "saved": last.number,
        "history_from": last.number, "snapshot_height": last.ledger_height, "ledger": null,
        "entries": 0, "open_transfers": 0, "exit_amount": "0", "fanout_pages": 0,
        "withdrawals_in_transit": "0", "proposes_end": false, "version": "",
        "closed_by": [], "group": null, "disk": null, "is_limited": false, "is_leaderless": false,
        "recent": { "saved_per_s": 0, "p50_ms": null, "p99_ms": null },
        "summary": { "tone": "good", "headline": "", "sentences": [], "countdown": null },
        "history": {
            "since_ms": null, "written_through": 0, "missing_snapshots": 0, "bytes": 0,
            "stored_bytes": null, "days_until_full": null, "troubles": [],
            "may_have_lost_records": false,
        },
    })
}

/// The member's history is `rounds`, which `by` has signed. The transfer is valid at heights 5 to 9.
fn unsaved(code: &str, rounds: &[Header], by: &Manifest) -> Case {
    let body = Body { valid_from: Some(5), valid_until: Some(9), ..payment(250) };
    let mut status = status(&rounds[rounds.len() - 1]);
    (status["saved"], status["history_from"]) = (json!(rounds[0].number), json!(rounds[0].number));
    let rounds = rounds.iter().cloned().map(|header| {
        let certificate = Some(certified(header.clone(), by));
        SavedRound { header, certificate, transfers: Vec::new() }
    });
    let history = History { rounds: rounds.collect(), next: 0 };
    answering(body, json!({ "outcome": "rejected", "code": code }))
        .says("status", status)
        .says("history", &history)
        .sends("history", &history)
}

fn of_rejections() -> Vec<Case> {
    let late = [header(&first(), 7), Header { ledger_height: 10, ..next(&header(&first(), 7), 3) }];
    let expired = || unsaved("expired", &late, &first());
    let last = header(&rekeyed(), 300);
    let ended = || Case {
        settled: Some(last.clone()),
        ..unsaved("head_settled", std::slice::from_ref(&last), &rekeyed())
    };
    let malformed = |amount| {
        answering(payment(amount), json!({ "outcome": "rejected", "code": "zero_amount" }))
    };
    let rival = beaten(header(&first(), 7), &first(), &first());
    vec![
        expired().truth("first", "expired"),
        expired().for_no_head().lie("first", "expired here, and made for no known head"),
        ended().truth("rekeyed", "settled without it"),
        ended().for_no_head().lie("rekeyed", "settled without it, and made for no known head"),
        ended().lie("stayed", "settled without it, in a head that goes on after a stay"),
        rival.for_no_head().truth("first", "a rival, whose input shows the head"),
        malformed(0).truth("first", "malformed"),
        malformed(250).lie("first", "malformed, though it is not"),
    ]
}

/// Whoever writes a manifest can make a second one whose hash starts with the same 8 bytes.
fn of_named_addresses() -> Vec<Case> {
    let held = |own: &Header| saved(std::slice::from_ref(own), &first(), holds(own, &first()));
    let named = || {
        let mut case = deposit(&first(), held).says("manifest", first());
        let Call::Payments { address } = &mut case.call else { unreachable!() };
        let plain = std::mem::take(address);
        *address = plain.parse::<Address>().unwrap().named(first().head_id()).to_string();
        let page = case.replies[&format!("/v1/addresses/{plain}/payments")].json.clone();
        let path = format!("addresses/{address}/payments");
        case.says(&path, page)
    };
    vec![
        named().truth("first", "a deposit to an address that names the head"),
        Case { manifest: None, ..named().lie("", "the member's manifest, by 8 bytes of its hash") },
    ]
}

pub fn cases() -> Vec<Case> {
    let all = [by_former_keys(), under_later_manifests(), of_rejections(), of_named_addresses()];
    all.into_iter().flatten().collect()
}
