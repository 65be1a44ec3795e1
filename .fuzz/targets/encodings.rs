//! Whatever is signed or hashed has one encoding, in every version, and checking it never panics.
#![no_main]

use borsh::BorshDeserialize;
use headwater_format::{
    AccountProof, Address, Certificate, Debit, Entry, Header, Hold, List, ListRef, OtherOwners,
    Page, Receipt, Round, Seal,
};
use headwater_fuzz::{HEAD, first};
use headwater_marks::{Contact, Memory};
use headwater_release::words::{Call, Reply};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (manifest, head) = (&HEAD.manifest, HEAD.manifest.head_id());
    first::<Header>(bytes).map(|header| header.hash());
    first::<Entry>(bytes);
    first::<Debit>(bytes);
    first::<(Entry, List)>(bytes).map(|(entry, list)| {
        ListRef::in_entry(&entry).map(|it| ListRef { hash: list.hash(), ..it }.payouts(&list))
    });
    first::<Reply>(bytes);
    if let Some(Call::Switch(agreement)) = first(bytes) {
        assert!(!agreement.is_by(manifest));
    }
    first::<(OtherOwners, Page)>(bytes).map(|(owners, page)| page.belongs_to(&owners));
    first::<(Address, AccountProof, Header)>(bytes)
        .map(|(account, proof, header)| proof.verify_under(&header, &account));
    first::<Seal>(bytes).map(|seal| seal.digest(head));
    first::<Hold>(bytes).map(|hold| hold.claim(head, manifest.members[0].keys.head));
    first::<Round>(bytes).map(|round| round.inputs.digest());
    first::<Certificate>(bytes).inspect(|it| assert!(it.verify(manifest).is_err()));
    first::<Receipt>(bytes).inspect(|it| assert!(it.verify(manifest, None).is_err()));
    Contact::deserialize(&mut &*bytes)
        .ok()
        .map(|contact| Memory::default().after(&contact, manifest));
});
