//! A member with a new disk fills in history from peers that leave certificates out.

use headwater_format::*;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_state::State;
use headwater_store::{FakeDisk, Offer, Record, StoreConfig, encode_part};

use super::*;
use crate::config::tests::{process, two_members};
use crate::config::{Config, Now};
use crate::interface::Effect;
use crate::jobs::Finished;
use crate::links::Links;
use crate::message::Message;

const LAST: u64 = 900;

/// A peer has a certificate for every so many rounds, and offers so many at a time.
type Peer = (u64, usize);

/// The first round that it has in the end, and its longest run with no certificate.
fn fill_from(peers: [Peer; 2]) -> (u64, usize) {
    let head = TestHead::new(LEDGER_ID, 0, 3, testkit::terms());
    let mut state = State::new(&head.manifest, 0);
    let run = |number| {
        let (version, (chunks, clock_ms, proposals)) =
            (SealVersion::V2(Salt::default()), Default::default());
        let seal = Seal { round: number, version, chunks, clock_ms, final_height: 1, proposals };
        let parcels = vec![Parcel { seal, signature: Default::default(), chunks: vec![] }; 3];
        state.replay(RoundInputs { number, parcels, events: vec![], forged: vec![] })
    };
    let rounds: Vec<_> = (1..=LAST).map(run).collect();
    let certify = |Round { header, .. }: &Round| {
        let sign = |it: &testkit::TestMember| header.signed_by(&it.head);
        let signatures = head.members.iter().map(sign).collect();
        Certificate { header: header.clone(), signatures, unpaid: Vec::new() }
    };
    let offer = |(gap, count): Peer, until: u64| {
        let wanted = &rounds[(until as usize - 1).saturating_sub(count)..until as usize - 1];
        let applied = |it: &Round| {
            AppliedRound::new(it, it.header.number.is_multiple_of(gap).then(|| certify(it)))
        };
        Offer::Part(encode_part(&wanted.iter().map(applied).collect::<Vec<_>>()).unwrap().1)
    };

    let disk = Arc::new(FakeDisk::new(0));
    let opened = headwater_store::open(disk, head.manifest.head_id(), StoreConfig::default());
    let ((mut log, db, _), last) = (opened.unwrap(), &rounds[LAST as usize - 1]);
    let newest = [Record::Round(last.clone().into()), Record::Certified(certify(last).into())];
    log.append(&[Record::Rebase(LAST - 1)]).and_then(|()| log.append(&newest)).unwrap();
    let (manifest, head_key) = (head.manifest.clone(), head.members[0].head.clone());
    let identity = Arc::new(Identity::new(&Config { manifest, head_key, ..two_members().0 }));
    let (mut filling, mut links) = (Filling::new(identity.clone()), Links::new(identity.clone()));
    let mut out = Outbox::new(Now { mono_us: 0, wall_ms: 0 });
    for peer in 1..=2 {
        links.accept(peer as LinkId, peer, process(&head, peer, 0), &mut out).unwrap();
    }
    for step in 0..2_000 {
        out.begin_poll(Now { mono_us: step * LOOK_GAP_US / 2, wall_ms: 0 });
        let candidates = Candidates {
            leavers: &[],
            identity: &identity,
            links: Some(&links),
            paths: Default::default(),
            mates: &[],
        };
        filling.advance(false, candidates, &mut out);
        for effect in out.take_effects() {
            if let Effect::Send { links, message: Message::Fetch(asked) } = effect {
                let Fetch::History { until, .. } = asked else { panic!("it only fills") };
                let found = Found::History(offer(peers[links[0] as usize - 1], until));
                filling.on_fetched(links[0], asked, found, &mut out);
            } else if let Effect::Run(job) = effect
                && let Finished::Filled(progress) = job.run(&db).0
            {
                filling.on_progress(progress, &mut out);
            }
        }
    }
    let held: Vec<_> = (1..=LAST).filter_map(|it| db.saved_certificate(it).ok()).collect();
    (LAST + 1 - held.len() as u64, held.split(Option::is_some).map(<[_]>::len).max().unwrap())
}

#[test]
fn liars_leave_only_a_short_run_with_no_certificate() {
    for count in [3, 100, 800] {
        let (_, longest) = fill_from([(u64::MAX, count); 2]);
        assert!(longest <= 400, "{longest} rounds, from offers of {count}");
    }
}

#[test]
fn a_liar_keeps_no_honest_peer_from_filling_in_all() {
    for liars_count in [1, 5, 160] {
        let (first, longest) = fill_from([(u64::MAX, liars_count), (79, 5)]);
        assert!(first == 1 && longest <= 400, "from {first}, with {longest} rounds");
    }
}
