use headwater_format::Amounts;

use super::*;
use crate::config::tests::two_members;

/// The first member, after a start on a record as release 0.8.0 wrote it.
fn started_on(editions: &[&Manifest], approved: Option<&Manifest>) -> Amending {
    let (config, head) = two_members();
    let approval = approved.map(|it| (it.alone(), Amounts::default()));
    let editions = Vec::from_iter(editions.iter().map(|it| it.alone()));
    let amending = Some(encode(&(editions, approval, approved.is_some())));
    let keys = NodeKeys { head: config.head_key, fuel: config.fuel_key };
    let (known, funds) = (Known::new(config.manifest), head.members[0].funds.public());
    Amending::new(known, funds, keys, &Summary { amending, ..Summary::default() })
}

#[test]
fn a_leavers_approval_from_release_0_8_still_stands() {
    let (_, head) = two_members();
    let next = head.manifest_with(&head.members[1..]);
    let amending = started_on(&[&head.manifest], Some(&next));
    let approval = amending.unannounced().expect("it stands");
    assert_eq!(approval.manifest.hash(), next.hash());
    assert!(amending.leaves_by(approval) && approval.despite.is_empty());
}

#[test]
fn a_manifest_that_release_0_8_logged_is_known_but_not_proven() {
    let (_, head) = two_members();
    let proposal = head.manifest.amended();
    let amending = started_on(&[&head.manifest, &proposal], None);
    assert_eq!(amending.known.get().hash(), proposal.hash());
    assert_eq!(amending.known.proven().edition(), 0);
}

/// That release runs again if a staged one keeps failing, and drops a record that it cannot read whole.
#[test]
fn release_0_8_can_read_an_approval_that_was_given_a_second_time() {
    let (_, head) = two_members();
    let mut amending = started_on(&[&head.manifest], Some(&head.manifest.amended()));
    (amending.traces.earlier, amending.logged) = (1, None);
    amending.approval.as_mut().unwrap().despite = vec![LeaversRisk::Pending];
    let mut facts = Summary::default();
    amending.new_records().for_each(|record| facts.apply(&record));
    let (_, approved, stands): Facts = decode(facts.amending.as_ref().unwrap()).unwrap();
    assert!(approved.is_some() && stands);

    crate::note_undecodable(&mut facts);
    let mut restarted = started_on(&[&head.manifest], None);
    restarted.read(&facts);
    assert_eq!((facts.is_damaged, restarted.traces.earlier), (false, 1));
    assert_eq!(restarted.approval.unwrap().despite, [LeaversRisk::Pending]);
}

#[test]
fn no_notes_replace_the_closers() {
    let (_, head) = two_members();
    let mut amending = started_on(&[&head.manifest], Some(&head.manifest.amended()));
    amending.on_close();
    amending.traces.earlier = 1;
    assert_eq!(amending.new_records().count(), 0);
}
