//! Release 0.5 gave version 1 to a round with a single such seal. Those rounds still open.

use std::ops::Range;
use std::sync::Arc;

use headwater_format::{
    Certificate, HeaderRef, Manifest, Parcel, Round, RoundInputs, Salt, Seal, SealVersion,
    SecretKey, decode,
};
use headwater_state::{State, recall_checks};
use headwater_store::{Database, FakeDisk, Record, StoreConfig};

use super::OldRounds;
use crate::config::tests::two_members;
use crate::incarnation::Incarnation;
use crate::interface::Event;
use crate::message::Message;
use crate::{Config, Effect, Member, Now};

/// Run by that release: nine random rounds in which the first member's seals have version 1, and
/// then three with no such seal.
const STORED: &[u8] = include_bytes!("mixed-seals.bin");
const ME: usize = 1;
const NOW: Now = Now { mono_us: 0, wall_ms: 0 };

fn stored() -> (Manifest, Vec<Arc<Round>>) {
    decode(STORED).unwrap()
}

/// A member that has loaded a log with these rounds.
fn started_on(manifest: Manifest, rounds: &[Arc<Round>]) -> (Member, Database) {
    let disk = Arc::new(FakeDisk::new(0));
    let opened = headwater_store::open(disk, manifest.head_id(), StoreConfig::default());
    let (mut log, db, summary) = opened.unwrap();
    rounds.iter().for_each(|round| log.append(&[Record::Round(round.clone())]).unwrap());
    let mut config = Config { manifest, head_key: key(ME), ..two_members().0 };
    config.tuning.inline_transfers = usize::MAX;
    let mut member = Member::new(config, summary, NOW);
    for effect in member.poll(NOW) {
        if let Effect::Run(job) = effect {
            member.handle(NOW, Event::Done(job.run(&db)));
        }
    }
    (member, db)
}

#[test]
fn such_a_round_runs_as_it_did_under_that_release() {
    let (manifest, rounds) = stored();
    assert!(rounds[0].header.is_v1());
    let (mut state, mut old_rounds) = (State::new(&manifest, 0), OldRounds::default());
    let greeting = OldRounds::greeting(&started_on(manifest, &rounds).0.keeper.votes);
    assert_eq!(greeting, Some(Message::RanInVersion1 { through: 9 }));
    old_rounds.on_told(9);
    let (RoundInputs { parcels, events, .. }, checked) =
        (rounds[0].inputs.clone(), recall_checks(&rounds[0].inputs));
    let pattern = old_rounds.pattern(state.header(), &parcels).unwrap();
    let checked: Vec<_> = checked.iter().collect();
    assert_eq!(state.execute_again(parcels, events, &checked, &pattern), *rounds[0]);
}

#[test]
fn logged_and_fetched_rounds_keep_their_version() {
    let (manifest, rounds) = stored();
    for logged in [1, 5, rounds.len()] {
        let (mut member, _) = started_on(manifest.clone(), &rounds[..logged]);
        assert_eq!(member.keeper.executor.header(), Some(&rounds[logged - 1].header));
        member.start_logged(rounds[logged..].iter().map(|it| (it.clone(), None)).collect());
        assert_eq!(member.keeper.executor.header(), rounds.last().map(|last| &last.header));
    }
}

fn key(member: usize) -> SecretKey {
    SecretKey::from_seed([100 + member as u8; 32])
}

const OF_0_5: SealVersion = SealVersion::V2(Salt([0; 16]));
const OF_0_6: SealVersion = SealVersion::V2(Salt(*b"of 0.6 on...lag1"));

/// The member is on an empty disk. Its peers hand back a round with its `own` seal and `theirs`.
/// The `signers` have signed that in `version`, and say so at poll `signed_at`, or in their
/// greetings if that is 0. Returns whether the member's first header is the one that they signed.
fn agrees(
    [own, theirs]: [SealVersion; 2],
    version: u8,
    signers: Range<usize>,
    signed_at: usize,
) -> bool {
    let manifest = stored().0;
    let (head, members) = (manifest.head_id(), manifest.members.len());
    let parcel = |member| {
        let version = if member == ME { own } else { theirs };
        let (chunks, proposals) = Default::default();
        let seal = Seal { round: 1, version, chunks, clock_ms: 0, final_height: 0, proposals };
        Parcel { signature: seal.signed_by(head, &key(member)), seal, chunks: vec![] }
    };
    let (mut state, parcels) = (State::new(&manifest, 0), (0..members).map(parcel).collect());
    let header = state.header().clone();
    let signatures = (0..members).map(|it| header.signed_by(&key(it))).collect();
    let first = Arc::new(Certificate { header, signatures, unpaid: Vec::new() });
    let mut like = state.header().clone();
    like.begin_round(
        &RoundInputs { number: 1, parcels: vec![], events: vec![], forged: vec![] },
        version,
    );
    let signed = state.execute_again(parcels, Vec::new(), &[], &like);
    let signature = |peer: usize| {
        let signature = signed.header.signed_by(&key(peer));
        let header = HeaderRef { number: 1, hash: signed.header.hash() };
        signers.contains(&peer).then_some(Message::Signature { header, signature })
    };
    let greeting = |peer: usize| {
        let sealed = [ME, peer].map(|member| Message::Parcel {
            member: member as u8,
            parcel: Box::new(parcel(member)),
            is_bulk: false,
            best: None,
        });
        let signature = signature(peer).filter(|_| signed_at == 0);
        let ran = (version == 1 && signers.contains(&peer))
            .then_some(Message::RanInVersion1 { through: 1 });
        let start =
            ran.into_iter().chain([Message::Certificates(vec![first.clone()])]).chain(sealed);
        start.chain(signature).chain([Message::Synced { in_bulk: 0 }])
    };

    let ((mut member, db), mut link) = (started_on(manifest, &[]), 0);
    // The first is of the doubt that an empty disk is in.
    let mut records = 0;
    let mut links = vec![0; members];
    for poll in 1..=20 {
        for peer in member.keeper.links.unreachable().collect::<Vec<_>>() {
            link += 1;
            links[peer] = link;
            let incarnation = Incarnation::new(head, 0, 0, &key(peer));
            member.handle(NOW, Event::LinkUp { link, peer, incarnation });
            greeting(peer).for_each(|message| member.handle(NOW, Event::Message { link, message }));
        }
        for peer in (0..members).filter(|&peer| peer != ME && poll == signed_at) {
            let event =
                signature(peer).map(|message| Event::Message { link: links[peer], message });
            event.into_iter().for_each(|event| member.handle(NOW, event));
        }
        for effect in member.poll(NOW) {
            match effect {
                Effect::Run(job) => member.handle(NOW, Event::Done(job.run(&db))),
                Effect::Executed(round) => return round.header == signed.header,
                Effect::Append(_) => records += 1,
                _ => {}
            }
        }
        member.handle(NOW, Event::Durable { records });
    }
    panic!("it runs no round");
}

#[test]
fn a_member_that_first_runs_such_a_round_agrees_with_peers_that_ran_it_under_0_5() {
    assert!(agrees([SealVersion::V1, OF_0_5], 1, 0..3, 0));
}

/// An upgrade restarts the peers, and a new process signs again only once it has caught up.
#[test]
fn a_member_agrees_with_restarted_peers_that_ran_such_a_round_under_0_5() {
    assert!(agrees([SealVersion::V1, OF_0_5], 1, 0..3, 10));
}

#[test]
fn a_member_agrees_with_the_only_peer_that_ran_such_a_round_under_0_5() {
    assert!(agrees([SealVersion::V1, OF_0_5], 1, 0..1, 0));
}

#[test]
fn a_round_has_the_version_that_the_newest_of_its_sealers_releases_gave_it() {
    let newest = SealVersion::V3(Salt::default());
    for own in [SealVersion::V1, OF_0_5, OF_0_6] {
        assert!(agrees([own, OF_0_6], 2, 0..3, 10) && agrees([own, newest], 3, 0..3, 10));
    }
    assert!(agrees([OF_0_5; 2], 2, 0..3, 10) && agrees([SealVersion::V1; 2], 1, 0..3, 10));
}

/// The round was open at three upgrades: from 0.4, from 0.5, and from 0.6 or 0.7.
#[test]
fn a_member_agrees_with_peers_that_first_ran_a_round_of_0_4_and_0_5_under_a_later_release() {
    assert!(agrees([SealVersion::V1, OF_0_5], 2, 0..3, 0));
    assert!(agrees([SealVersion::V1, OF_0_5], 2, 0..1, 10));
}

#[test]
fn no_word_gives_version_1_to_a_round_that_no_release_ran_so() {
    assert!(!agrees([SealVersion::V3(Salt::default()), SealVersion::V1], 1, 0..3, 0));
    assert!(!agrees([OF_0_5, OF_0_5], 1, 0..3, 0));
}
