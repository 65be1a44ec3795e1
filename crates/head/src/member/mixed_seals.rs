//! Release 0.5 gave version 1 to a round with a single such seal. Those rounds still open.

use std::sync::Arc;

use headwater_format::{Manifest, Round, SecretKey, decode};
use headwater_state::State;
use headwater_store::{FakeDisk, Record, StoreConfig};

use super::*;
use crate::config::tests::two_members;
use crate::interface::Event;

/// Run by that release: nine random rounds in which the first member's seals have version 1, and
/// then three with no such seal.
const STORED: &[u8] = include_bytes!("mixed-seals.bin");
const NOW: Now = Now { mono_us: 0, wall_ms: 0 };

fn stored() -> (Manifest, Vec<Arc<Round>>) {
    decode(STORED).unwrap()
}

/// A member that has loaded a log with these rounds.
fn started_on(manifest: Manifest, rounds: &[Arc<Round>]) -> Member {
    let disk = Arc::new(FakeDisk::new(0));
    let opened = headwater_store::open(disk, manifest.head_id(), StoreConfig::default());
    let (mut log, db, summary) = opened.unwrap();
    rounds.iter().for_each(|round| log.append(&[Record::Round(round.clone())]).unwrap());
    let mut config =
        Config { manifest, head_key: SecretKey::from_seed([101; 32]), ..two_members().0 };
    config.tuning.inline_transfers = usize::MAX;
    let mut member = Member::new(config, summary, NOW);
    for effect in member.poll(NOW) {
        if let Effect::Run(job) = effect {
            member.handle(NOW, Event::Done(job.run(&db)));
        }
    }
    member
}

#[test]
fn such_a_round_has_version_2_when_it_first_runs() {
    let (manifest, rounds) = stored();
    assert!(rounds[0].header.is_v1());
    assert!(!State::new(&manifest, 0).replay(rounds[0].inputs.clone()).header.is_v1());
}

#[test]
fn logged_and_fetched_rounds_keep_their_version() {
    let (manifest, rounds) = stored();
    for logged in [1, 5, rounds.len()] {
        let mut member = started_on(manifest.clone(), &rounds[..logged]);
        assert_eq!(member.keeper.executor.header(), Some(&rounds[logged - 1].header));
        member.start_logged(rounds[logged..].iter().map(|it| (it.clone(), None)).collect());
        assert_eq!(member.keeper.executor.header(), rounds.last().map(|last| &last.header));
    }
}

mod known_issues {
    use super::*;

    /// Its peers may have signed it under that release, and it may just as well have been signed
    /// with version 2 under the next.
    #[test]
    #[should_panic(expected = "known issue: ")]
    fn a_member_that_first_runs_such_a_round_agrees_with_peers_that_ran_it_under_0_5() {
        let (manifest, rounds) = stored();
        let own = State::new(&manifest, 0).replay(rounds[0].inputs.clone()).header;
        assert!(own == rounds[0].header, "known issue: the round gets another version");
    }
}
