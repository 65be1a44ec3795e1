//! What every account of the wallet did in runs of rounds, so that one read serves all their feeds.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use headwater_format::{Address, EventKind};
use headwater_inquiry::address_of;
use headwater_store::{Lens, Movement, MovementKind, Party};
use tokio::sync::OnceCell;

use super::Round;

/// Some 30 MB.
const MAX_SIZE: usize = 250_000;
/// What a run with no movements counts as.
const RUN_SIZE: usize = 10;

type Addresses = Arc<HashSet<Address>>;
/// Empty while its rounds are being read.
type Slot = Arc<OnceCell<Run>>;

struct Run {
    last: u64,
    watched: Addresses,
    found: HashMap<Address, Vec<Movement>>,
}

impl Run {
    /// `snapshot` is not before the run.
    fn serves(&self, address: Address, snapshot: u64) -> bool {
        self.last >= snapshot && self.watched.contains(&address)
    }

    fn read(&self, party: Party, wanted: RangeInclusive<u64>) -> (Vec<Movement>, u64) {
        let is_wanted = |it: &&Movement| {
            let payers =
                if let MovementKind::Withdrawal { from, .. } = &it.kind { &from[..] } else { &[] };
            payers.iter().chain([&it.address]).any(|it| party.includes(it))
        };
        let all = self.found.get(&address_of(party).account()).map_or(&[][..], Vec::as_slice);
        let later = all[all.partition_point(|it| it.cursor.snapshot < *wanted.start())..].iter();
        let within = later.take_while(|it| it.cursor.snapshot <= *wanted.end());
        (within.filter(is_wanted).cloned().collect(), self.last.min(*wanted.end()))
    }
}

#[derive(Default)]
pub struct Scans(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    watched: Addresses,
    /// By first snapshot.
    runs: BTreeMap<u64, Slot>,
    /// Each with its size, oldest first.
    read: VecDeque<(u64, usize)>,
    size: usize,
}

impl Scans {
    /// What the party did from the snapshot `first` on, and through which. `fetch` gives some rounds
    /// from there, if nobody has read or is reading those.
    pub async fn read<Fetching: Future<Output = Result<Vec<Arc<Round>>>>>(
        &self,
        party: Party,
        first: u64,
        fetch: impl Fn() -> Fetching,
    ) -> Result<(Vec<Movement>, u64)> {
        let address = address_of(party).account();
        loop {
            let slot = self.slot(address, first);
            let scan = || async { anyhow::Ok(self.keep(first, &fetch().await?)) };
            let run = slot.get_or_try_init(scan).await?;
            if run.watched.contains(&address) {
                return Ok(run.read(party, first..=u64::MAX));
            }
        }
    }

    /// The same for the first few of `wanted`, if they are scanned. Later scans cover the party.
    pub fn at_hand(
        &self,
        party: Party,
        wanted: RangeInclusive<u64>,
    ) -> Option<(Vec<Movement>, u64)> {
        let (address, first) = (address_of(party).account(), *wanted.start());
        let slot = {
            let mut kept = self.lock();
            kept.watch(address);
            kept.runs.range(..=first).next_back()?.1.clone()
        };
        slot.get().filter(|run| run.serves(address, first)).map(|run| run.read(party, wanted))
    }

    /// Scans the rounds from `first` on that any reader has fetched. Nobody waits for such a fetch,
    /// as it may be at a member that hangs.
    pub fn note(&self, first: u64, rounds: &[Arc<Round>]) {
        // An empty slot is that of a reader who scans them itself.
        let is_awaited = self.lock().runs.get(&first).is_some_and(|slot| !slot.initialized());
        if !is_awaited {
            let run = self.keep(first, rounds);
            let mut kept = self.lock();
            kept.runs.insert(first, Arc::new(run.into()));
            kept.count(first, RUN_SIZE);
        }
    }

    fn slot(&self, address: Address, first: u64) -> Slot {
        let mut kept = self.lock();
        kept.watch(address);
        let serves = |(start, slot): &(&u64, &Slot)| match slot.get() {
            Some(run) => run.serves(address, first),
            None => **start == first,
        };
        let found = kept.runs.range(..=first).next_back().filter(serves).map(|it| it.1.clone());
        found.unwrap_or_else(|| {
            let slot = Slot::default();
            kept.runs.insert(first, slot.clone());
            kept.count(first, RUN_SIZE);
            slot
        })
    }

    fn keep(&self, first: u64, rounds: &[Arc<Round>]) -> Run {
        let (watched, mut found) = (self.lock().watched.clone(), HashMap::<_, Vec<_>>::new());
        for round in rounds {
            let touched: HashSet<_> =
                named_in(round).map(|it| it.account()).filter(|it| watched.contains(it)).collect();
            for address in touched {
                let own = round.movements(Lens::ALL, Party::Account(address));
                found.entry(address).or_default().extend(own);
            }
        }
        let size = |it: &Movement| match &it.kind {
            MovementKind::Spent { inputs, outputs } => 2 + inputs.len() + outputs.len(),
            _ => 2,
        };
        self.lock().count(first, found.values().flatten().map(size).sum());
        Run { last: first + rounds.len() as u64 - 1, watched, found }
    }

    fn lock(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("nothing panics under the lock")
    }
}

impl Kept {
    fn watch(&mut self, address: Address) {
        if !self.watched.contains(&address) {
            Arc::make_mut(&mut self.watched).insert(address);
        }
    }

    fn count(&mut self, first: u64, size: usize) {
        if size > 0 {
            self.read.push_back((first, size));
            self.size += size;
        }
        while self.size > MAX_SIZE
            && let Some((oldest, size)) = self.read.pop_front()
        {
            self.runs.remove(&oldest);
            self.size -= size;
        }
    }
}

/// Every address that can have a movement in it.
fn named_in(round: &Round) -> impl Iterator<Item = Address> {
    let deposits = round.applied.events.iter().flat_map(|event| match &event.kind {
        EventKind::Absorbed { entries, .. } => &entries[..],
        _ => &[],
    });
    let transfers = round.applied.transfers.iter().flat_map(|it| {
        let payees = it.transfer.body.outputs.iter().map(|output| output.address);
        let made = it.transfer.body.outputs.iter().filter_map(|it| it.offer.as_deref());
        let ended = it.debits.iter().filter_map(|it| Some(&it.offer.as_ref()?.1));
        let takers = made.chain(ended).map(|offer| offer.taker);
        it.debits.iter().map(|debit| debit.address).chain(payees).chain(takers)
    });
    deposits.map(|entry| entry.address).chain(transfers)
}
