use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_mutants::with_mutant;

use super::*;

const OLD: Hash = Hash([1; 32]);
const NEW: Hash = Hash([2; 32]);

/// A head at snapshot 10, and a memory with that certificate and old marks up to 15.
fn marked() -> (TestHead, Memory) {
    let mut head = TestHead::new(LEDGER_ID, 0, 2, testkit::terms());
    head.header.number = 9;
    let mut memory = Memory::of(head.certify().into());
    assert_eq!(memory.number(), Some(10));
    (11..=15).for_each(|number| assert!(memory.mark(number, OLD)));
    (head, memory)
}

fn tell(tower: &Memory, member: &Memory, head: &TestHead) -> Memory {
    tower.after(&Contact { memory: member.clone(), ..Contact::default() }, &head.manifest).unwrap()
}

fn with_certificate_of(memory: &Memory) -> Memory {
    Memory::of(memory.certificate().unwrap().clone())
}

#[test]
fn either_side_gets_everything_back_from_the_other() {
    let (head, mut whole) = marked();
    whole.mark(14, NEW);
    assert_eq!(tell(&Memory::default(), &whole, &head), whole);
    let mut member = with_certificate_of(&whole);
    member.recall(&whole);
    assert_eq!(member, whole);
}

#[test]
fn a_second_hash_is_taken_only_with_a_doubt_that_covers_every_old_mark() {
    let (head, tower) = marked();
    let mut member = with_certificate_of(&tower);
    member.mark(11, OLD);
    member.mark(12, NEW);
    assert_eq!(tell(&tower, &member, &head), tower);
    member.doubt = Some(Doubt { from: 12, through: 14 });
    assert!(tell(&tower, &member, &head).has_mark(12, OLD));

    member.recall(&tower);
    let tower = tell(&tower, &member, &head);
    assert!(tower.has_mark(11, OLD) && tower.has_mark(12, NEW));
    assert_eq!(tower.highest_mark(), Some(12));
    assert_eq!(tower.doubt(), Some(Doubt { from: 12, through: 15 }));
}

#[test]
fn a_doubt_outlasts_certificates_and_restarts_and_ends_with_a_final_header() {
    let (mut head, tower) = marked();
    let mut member = tower.clone();
    member.mark(11, NEW);
    let tower = tell(&tower, &member, &head);
    head.header.number = 20;
    let memory = Memory::of(head.certify().into());
    for (final_number, doubt) in [(14, member.doubt()), (15, None)] {
        let contact = Contact { memory: memory.clone(), final_number, asked_us: None };
        let tower = tower.after(&contact, &head.manifest).unwrap();
        assert_eq!((tower.doubt(), tower.highest_mark()), (doubt, None));
    }
}

#[test]
fn a_process_that_lacks_the_newest_certificate_can_mark_nothing() {
    let (mut head, mut member) = marked();
    let tower = Memory::of(head.certify().into());
    member.mark(16, OLD);
    assert_eq!(tell(&tower, &member, &head), tower);
}

#[test]
fn marks_are_bounded_whatever_is_sent() {
    let (head, mut member) = marked();
    member.marks.extend((0..1000).chain([u64::MAX]).map(|number| (number, OLD)));
    assert_eq!(tell(&Memory::default(), &member, &head).marks.len() as u64, MAX_MARKS);
}

#[test]
fn the_loss_of_each_rule_is_noticed() {
    for rule in ["forget-marks", "tower-forgets-doubt"] {
        assert!(with_mutant(rule, either_side_gets_everything_back_from_the_other).is_none());
    }
}
