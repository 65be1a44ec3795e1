//! Whatever is signed or hashed has one encoding, in every version, and checking it never panics.
#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{
    AccountProof, Address, Certificate, Entry, Header, Hold, Receipt, Round, Seal, decode, encode,
};
use headwater_fuzz::HEAD;
use headwater_marks::{Contact, Memory};

/// Takes the value at the start of `bytes`, as few inputs end just where it does.
fn first<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let mut rest = bytes;
    let value = T::deserialize(&mut rest).ok()?;
    let taken = &bytes[..bytes.len() - rest.len()];
    assert_eq!(encode(&value), taken);
    assert!(decode::<T>(taken).is_ok());
    Some(value)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (manifest, head) = (&HEAD.manifest, HEAD.manifest.head_id());
    first::<Header>(bytes).map(|header| header.hash());
    first::<Entry>(bytes);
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
