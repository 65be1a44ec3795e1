//! A balance that needs no peer: that of the last snapshot which this member knows to be saved.
//!
//! The member has only its newest state, so the rounds that are not saved yet are taken back out.

use std::{ops::Range, time::Duration};

use headwater_api::{ErrorCode, SavedBalance};
use headwater_format::{AppliedRound, Asset, Hash, Manifest, Unit};
use headwater_head::{ReadValue, Reply, Request};
use headwater_store::{Database, Horizon, Party};
use tokio::time::sleep;

use crate::app::App;
use crate::problem::{Problem, Result};

/// For a round that has run to reach the log.
const LOG_PAUSE: Duration = Duration::from_millis(5);
const LOG_TRIES: usize = 200;

/// The round after which a balance was read. Until it is saved, only its hash names it.
#[derive(Clone, Copy)]
struct Executed {
    round: u64,
    header: Hash,
    /// Its number was saved before the read.
    was_saved: bool,
}

impl App {
    /// With `kept_from`, the earliest one from that snapshot on that history has kept, if there is any.
    pub async fn saved_balance(
        &self,
        party: Party,
        unit: Unit,
        kept_from: Option<u64>,
    ) -> Result<SavedBalance> {
        let (asset, unit, at) =
            (unit.asset, unit.unless_coin(), Horizon { saved: self.saved(), settled: false });
        if let Some(first) = kept_from
            && let Some((snapshot, amount)) =
                self.read_history(move |db| db.kept_balance(party, asset, first, at)).await?
        {
            return Ok(SavedBalance { snapshot, amount, unit, may_be_outdated: true });
        }
        let pick = |reply| match reply {
            Reply::Executed { round, value: ReadValue::Executed { amount, header } } => {
                Some((round, header, amount))
            }
            _ => None,
        };
        let read = async || {
            let (saved, request) = (self.saved(), Request::ExecutedBalance { party, asset });
            let (round, header, amount) = self.ask(request, pick).await?;
            Ok::<_, Problem>((Executed { round, header, was_saved: round <= saved }, amount))
        };
        let (mut executed, mut amount) = read().await?;
        for _ in 0..LOG_TRIES {
            let round = executed.round;
            let snapshot = self.saved().min(round);
            if is_paid_out_within(&self.backend.manifest(), party, snapshot..round) {
                let why = "a stay has paid that owner out: ask again once the head has saved";
                return Err(Problem::new(ErrorCode::NotReady, why));
            }
            let unsaved = move |db: &Database| change_since(db, party, asset, snapshot, executed);
            if let Some(change) = self.with_db(unsaved).await? {
                let amount = (i128::from(amount) - change).try_into().expect("it was a balance");
                return Ok(SavedBalance { snapshot, amount, unit, may_be_outdated: true });
            }
            sleep(LOG_PAUSE).await;
            // A group's next leader has saved another round under that number.
            if snapshot == round {
                (executed, amount) = read().await?;
            }
        }
        Err(Problem::new(ErrorCode::NotReady, "the member's log lacks its newest round: ask again"))
    }
}

/// By a stay after one of these snapshots. Its round lists no debits, so it cannot be taken back out.
fn is_paid_out_within(manifest: &Manifest, party: Party, snapshots: Range<u64>) -> bool {
    let stays = |next: &Manifest| match party {
        Party::Address(it) | Party::Account(it) => next.member_funded_by(&it.owner).is_some(),
        Party::Owner(it) => next.member_funded_by(&it).is_some(),
        Party::Everyone => false,
    };
    manifest.stays().any(|(next, it)| snapshots.contains(&it.after.number) && !stays(next))
}

/// What the rounds after `saved` have added, up to that header. None unless the log has just those.
fn change_since(
    db: &Database,
    party: Party,
    asset: Asset,
    saved: u64,
    Executed { round: last, mut header, was_saved }: Executed,
) -> Result<Option<i128>> {
    if saved == last {
        // A log that starts at a checkpoint lacks its header.
        let is_that_round = db.header(last)?.map_or(was_saved, |it| it.hash() == header);
        return Ok(is_that_round.then_some(0));
    }
    let mut change = 0;
    for number in (saved + 1..=last).rev() {
        let Some(round) = db.round(number)?.filter(|it| it.header.hash() == header) else {
            return Ok(None);
        };
        change += party.change_in(&AppliedRound::new(&round, None), asset);
        header = round.header.previous;
    }
    Ok(Some(change))
}
