//! The log keeps some of a member's facts as plain bytes, so only this crate can check them.

use std::collections::BTreeMap;

use headwater_api::Closer;
use headwater_format::decode;
use headwater_marks::Memory;
use headwater_store::Summary;

use crate::amending::records::{Facts, Notes};
use crate::{Retirement, Succession, by_member};

/// A record that does not decode is damage. The member does without it, so it must know that.
pub fn note_undecodable(facts: &mut Summary) {
    let is_bad = |logged: &Option<Vec<u8>>, decodes: fn(&[u8]) -> bool| {
        logged.as_deref().is_some_and(|bytes| !decodes(bytes))
    };
    let checks = [
        ("amendments", is_bad(&facts.amending, |it| decode::<Facts>(it).is_ok())),
        ("a stay", is_bad(&facts.staying.order, |it| decode::<crate::StayOrder>(it).is_ok())),
        ("marks", is_bad(&facts.marks, |it| decode::<Memory>(it).is_ok())),
        (
            "closers",
            is_bad(&facts.closers, |it| {
                decode::<Vec<Closer>>(it).is_ok() || Notes::from_record(it).is_some()
            }),
        ),
        ("successions", is_bad(&facts.successions, by_member::decodes::<Vec<Vec<Succession>>>)),
        (
            "retirements",
            is_bad(&facts.retirements, by_member::decodes::<BTreeMap<u8, Vec<Retirement>>>),
        ),
    ];
    for (kind, _) in checks.into_iter().filter(|(_, is_bad)| *is_bad) {
        facts.repairs.push(format!("its record of {kind} cannot be decoded"));
        facts.is_damaged = true;
    }
}

#[test]
fn a_record_that_does_not_decode_is_damage() {
    let mut facts = Summary::default();
    note_undecodable(&mut facts);
    assert!(!facts.is_damaged);
    let [amending, closers, successions, retirements, marks] = [(); 5].map(|()| Some(vec![1]));
    let mut facts = Summary { amending, closers, successions, retirements, marks, ..facts };
    note_undecodable(&mut facts);
    assert!(facts.is_damaged && facts.repairs.len() == 5);
}
