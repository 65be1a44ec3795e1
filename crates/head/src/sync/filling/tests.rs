//! A member with a new disk fills in version 1 history from two peers.

use headwater_format::*;
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_mutants::with_mutant;
use headwater_state::State;
use headwater_store::{
    Backlog, Cursor, Database, FakeDisk, Horizon, Offer, Party, Record, StoreConfig, encode_part,
};

use super::*;
use crate::config::tests::{process, two_members};
use crate::config::{Config, Now};
use crate::interface::Effect;
use crate::jobs::Finished;
use crate::links::Links;
use crate::message::Message;
use crate::timing::LOOK_GAP_US;

const PAID_IN: u64 = 3;
/// It spends what that payment made.
const PAID_AGAIN_IN: u64 = 5;
const LAST: u64 = 7;

/// What a peer does when it is asked.
#[derive(Clone, Copy)]
enum Peer {
    Honest,
    /// Puts its own key in the payer's place.
    Forger,
    /// Offers two true rounds at a time.
    Slow,
    Says(fn() -> Offer),
    Unlinked,
}

fn rounds(head: &TestHead) -> Vec<Round> {
    let (mut state, payer) = (State::new(&head.manifest, 0), testkit::key("payer", 0));
    let (id, address) = (DepositId::default(), Address::owner_only(payer.public()));
    let entries = vec![Entry::new(5, address)];
    let deposit = HeadEvent { height: 1, kind: EventKind::Absorbed { number: 0, id, entries } };
    let body = Body::new(vec![EntryId::of_deposit(id, 0)], vec![Output::new(5, address)]);
    let next = Body::new(vec![EntryId::of_output(body.id(), 0)], vec![Output::new(5, address)]);
    let payments =
        [(PAID_IN, body), (PAID_AGAIN_IN, next)].map(|it| (it.0, encode(&it.1.sign([&payer]))));
    let run = |number| {
        let (version, (chunks, clock_ms, proposals)) = (SealVersion::V1, Default::default());
        let seal = Seal { round: number, version, chunks, clock_ms, final_height: 1, proposals };
        let mut parcels = vec![Parcel { seal, signature: Default::default(), chunks: vec![] }; 3];
        parcels[0].chunks =
            Chunk::pack(payments.iter().filter(|it| it.0 == number).map(|it| &it.1[..]));
        state.replay(RoundInputs { number, parcels, events: vec![deposit.clone()], forged: vec![] })
    };
    (1..=LAST).map(run).collect()
}

fn offer(peer: Peer, rounds: &[Round], until: u64) -> Offer {
    let wanted = &rounds[..until as usize - 1];
    let mut offered: Vec<_> = wanted.iter().map(|it| AppliedRound::new(it, None)).collect();
    match peer {
        Peer::Says(offer) => return offer(),
        Peer::Slow => _ = offered.drain(..offered.len().saturating_sub(2)),
        Peer::Forger => {
            let key = testkit::key("forger", 0);
            for paid in offered.iter_mut().flat_map(|round| &mut round.transfers) {
                paid.transfer = paid.transfer.body.clone().sign([&key]);
                paid.debits[0].entry.address.account = Some(key.public());
            }
        }
        Peer::Honest | Peer::Unlinked => {}
    }
    Offer::Part(encode_part(&offered).unwrap().1)
}

fn newcomer(disk: &FakeDisk, head: &TestHead, last: &Round) -> Database {
    let disk = Arc::new(disk.clone());
    let opened = headwater_store::open(disk, head.manifest.head_id(), StoreConfig::default());
    let (mut log, db, _) = opened.unwrap();
    let header = last.header.clone();
    let signatures = head.members.iter().map(|it| header.signed_by(&it.head)).collect();
    let certificate = Certificate { header, signatures, unpaid: Vec::new() };
    let round = Record::Round(last.clone().into());
    log.append(&[Record::Rebase(LAST - 1), round, Record::Certified(certificate.into())]).unwrap();
    db
}

/// Whether history has the true payer, if it has the payment. Also whether a dispute was reported.
fn fill_from(peers: [Peer; 2], has_ended: bool) -> (Option<bool>, bool) {
    let (db, rounds, is_disputed) = filled(&FakeDisk::new(0), peers, has_ended);
    let true_one = AppliedRound::new(&rounds[PAID_IN as usize - 1], None);
    (db.applied_round(PAID_IN).ok().map(|it| it.transfers == true_one.transfers), is_disputed)
}

fn filled(disk: &FakeDisk, peers: [Peer; 2], has_ended: bool) -> (Database, Vec<Round>, bool) {
    let head = TestHead::new(LEDGER_ID, 0, 3, testkit::terms());
    let rounds = rounds(&head);
    let db = newcomer(disk, &head, &rounds[LAST as usize - 1]);
    let (manifest, head_key) = (head.manifest.clone(), head.members[0].head.clone());
    let identity = Arc::new(Identity::new(&Config { manifest, head_key, ..two_members().0 }));
    let (mut filling, mut links) = (Filling::new(identity.clone()), Links::new(identity.clone()));
    let (mut out, mut is_disputed) = (Outbox::new(Now { mono_us: 0, wall_ms: 0 }), false);
    for peer in (1..=2).filter(|&it| !matches!(peers[it - 1], Peer::Unlinked)) {
        links.accept(peer as LinkId, peer, process(&head, peer, 0), &mut out).unwrap();
    }
    for step in 0..200 {
        out.begin_poll(Now { mono_us: step * LOOK_GAP_US / 2, wall_ms: 0 });
        let candidates = Candidates {
            identity: &identity,
            links: Some(&links),
            paths: None,
            mates: &[],
            leavers: &[],
        };
        filling.advance(has_ended, candidates, &mut out);
        for effect in out.take_effects() {
            match effect {
                Effect::Run(job) => match job.run(&db).0 {
                    Finished::Filled(progress) => filling.on_progress(progress, &mut out),
                    _ => panic!("it only fills"),
                },
                Effect::Send { links, message: Message::Fetch(asked) } => {
                    let Fetch::History { until, .. } = asked else { panic!("it only fills") };
                    let found = Found::History(offer(peers[links[0] as usize - 1], &rounds, until));
                    filling.on_fetched(links[0], asked, found, &mut out);
                }
                Effect::Notice(Notice::HistoryDisputed { number: PAID_AGAIN_IN, .. }) => {
                    is_disputed = true
                }
                _ => {}
            }
        }
    }
    assert_eq!(db.history_from(), 1, "nothing is given up");
    while db.tidy_history().unwrap() != Backlog::None {}
    (db, rounds, is_disputed)
}

#[test]
fn a_changed_payer_is_not_taken_while_another_peer_has_the_round() {
    use Peer::*;
    for peers in [[Forger, Honest], [Honest, Forger], [Forger, Slow], [Slow, Forger]] {
        assert_eq!(fill_from(peers, false), (None, true));
    }
    let alone = with_mutant("believe-one-source", || fill_from([Forger, Honest], false));
    assert_eq!(alone, Some((Some(false), false)));
}

#[test]
fn history_is_taken_once_all_that_have_it_agree() {
    use Peer::*;
    for other in [Honest, Slow, Says(|| Offer::Gone), Says(|| Offer::Part(vec![1]))] {
        assert_eq!(fill_from([Honest, other], false), (Some(true), false));
        assert_eq!(fill_from([other, Honest], false), (Some(true), false));
    }
}

#[test]
fn a_peer_that_may_have_it_is_waited_for_until_the_head_has_ended() {
    use Peer::*;
    assert_eq!(fill_from([Forger, Says(|| Offer::Later)], false), (None, false));
    assert_eq!(fill_from([Forger, Unlinked], false), (None, false));
    assert_eq!(fill_from([Honest, Unlinked], true), (Some(true), false));
}

#[test]
fn a_changed_payer_is_not_shown_from_the_only_peer_that_has_the_round() {
    use Peer::*;
    let at = Horizon { saved: LAST, settled: false };
    let disk = FakeDisk::new(0);
    for (other, has_ended) in [(Says(|| Offer::Gone), false), (Unlinked, true)] {
        disk.wipe();
        let (_, rounds, _) = filled(&disk, [Forger, other], has_ended);
        disk.crash();
        let head = rounds[0].header.head;
        let (_, db, _) =
            headwater_store::open(Arc::new(disk.clone()), head, StoreConfig::default()).unwrap();
        db.note_saved(at);
        while db.tidy_history().unwrap() != Backlog::None {}
        for snapshot in [PAID_IN, PAID_AGAIN_IN] {
            let id = rounds[snapshot as usize - 1].results.ids[0];
            assert_eq!(db.verdict(id, None, None, at).unwrap(), Answer::Saved { snapshot });
            assert!(db.proven_round(snapshot).is_err());
            assert!(db.payments(Party::Everyone, Cursor::start_of(snapshot), 10, at).is_err());
            assert_eq!(db.offer_history(1..snapshot + 1).unwrap(), Offer::Gone);
        }
        assert_eq!((db.payers_from(), db.next_to_store()), (PAID_AGAIN_IN + 1, None));
        assert!(db.history_status(0).unwrap().troubles.iter().any(|it| it.contains("unproven")));
    }
}

#[test]
fn a_payer_counts_once_all_peers_agree_or_the_maker_of_its_input_is_held() {
    use Peer::*;
    let payers_from = |peers| filled(&FakeDisk::new(0), peers, false).0.payers_from();
    assert_eq!(payers_from([Honest, Slow]), 1);
    // The first payment spends a deposit, which no header proves.
    assert_eq!(payers_from([Honest, Says(|| Offer::Gone)]), PAID_IN + 1);
}
