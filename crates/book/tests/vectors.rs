//! Pins the notes' encoding: `vectors/notes.json` must be what the code gives today.

use std::path::Path;

use headwater_book::{Digest, IdHash, Note, Scope, Unpaid, Vouches};
use headwater_format::{Address, HeadId, SecretKey, TransferId};
use serde_json::{Value, json};

fn case(note: Note, fields: Value) -> Value {
    assert_eq!(Note::read(&note.bytes()), Some(note));
    json!({ "note": fields, "bytes": hex::encode(note.bytes()) })
}

fn vectors() -> Value {
    let key = |seed| SecretKey::from_seed([seed; 32]).public();
    let (account, heir) = (Address::new(key(1), Some(key(2))), Address::new(key(1), Some(key(3))));
    let (head, last, id) = (HeadId([4; 32]), TransferId([5; 32]), "invoice-7");
    let (of, key) = (Scope { head, account }, IdHash::of(id));
    let (transfers, mut digest) = ([TransferId([6; 32]), TransferId([7; 32])], Digest::default());
    transfers.into_iter().for_each(|transfer| digest.add(transfer));
    let digest_json = json!({ "count": digest.count, "hash": digest.hash });

    let mut notes = vec![case(Note::Paid(key), json!({ "paid": { "id": id } }))];
    for (why, name) in [
        (Unpaid::Cancelled, "cancelled"),
        (Unpaid::TooLittle, "insufficient_funds"),
        (Unpaid::Stopped, "stopped"),
        (Unpaid::Expired, "expired"),
        (Unpaid::Settled, "head_settled"),
        (Unpaid::OfferGone, "offer_gone"),
        (Unpaid::OtherTerms, "other_terms"),
        (Unpaid::PayeeLeft, "payee_left"),
    ] {
        notes.push(case(Note::Unpaid(key, why), json!({ "unpaid": { "id": id, "why": name } })));
    }
    for (heir, digest) in [(None, None), (Some(heir), Some(digest))] {
        let shown = digest.map(|_| &digest_json);
        let vouches = Vouches { accounts: heir.is_none(), formers: heir.is_some() };
        let fields = json!({
            "head": head, "address": account, "heir": heir, "digest": shown,
            "vouches": { "accounts": vouches.accounts, "formers": vouches.formers },
        });
        notes.push(case(Note::Memos { of, heir, digest, vouches }, json!({ "memos": fields })));
    }
    for last in [None, Some(last)] {
        let fields = json!({ "head": head, "book": account, "last": last });
        notes.push(case(Note::Book { of, last }, json!({ "book": fields })));
    }
    notes.push(case(Note::Nonce(258), json!({ "nonce": 258 })));
    let listing = Note::listing(&[key, IdHash::of("invoice-8")]);
    assert_eq!(Note::read(&listing), Some(Note::List));
    notes.push(json!({ "note": { "list": [id, "invoice-8"] }, "bytes": hex::encode(listing) }));

    let paid = Note::Paid(key).bytes();
    let unreadable =
        [&paid[..16], &[&paid[..], &[0]].concat(), &[&[1], &key.0[..], &[8]].concat(), &[5]].map(
            |bytes| {
                assert_eq!(Note::read(bytes), None);
                hex::encode(bytes)
            },
        );
    json!({
        "ids": [{ "id": id, "hash": hex::encode(key.0) }],
        "digests": [{ "transfers": transfers, "digest": digest_json }],
        "notes": notes,
        "unreadable": unreadable,
    })
}

#[test]
fn notes_keep_their_bytes() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/notes.json");
    let text = serde_json::to_string_pretty(&vectors()).unwrap() + "\n";
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}
