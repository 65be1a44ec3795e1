//! A head that really executes and signs, with one member's store.

use std::sync::Arc;

use headwater_format::*;
use headwater_state::{State, check_transfers};
use headwater_store::{Backlog, Database, FakeDisk, Log, Record, StoreConfig};

use crate::model::{MANIFEST, TINY, UNPRUNED, key, open_fake, parcel};

pub const ALICE: u8 = 40;
pub const BOB: u8 = 41;

pub fn address(owner: u8) -> Address {
    Address::owner_only(key(owner).public())
}

pub fn pay(inputs: &[EntryId], amount: u64, to: u8) -> Body {
    Body::new(inputs.to_vec(), vec![Output::new(amount, address(to))])
}

pub fn by_alice(body: Body) -> Transfer {
    body.sign([&key(ALICE)])
}

/// Of version 1.
pub fn holds(number: u64) -> Vec<Hold> {
    let digest = headwater_format::hash_of("hold", &(MANIFEST.head_id(), number));
    let signature = |member| key(member).sign(headwater_format::Domain::Hold, &digest);
    (0..3)
        .map(|member| Hold { number, header: None, signature: signature(member).into() })
        .collect()
}

pub struct Head {
    pub state: State,
    pub log: Log,
    pub db: Database,
    pub disk: FakeDisk,
    /// Alice's, of 100 each.
    pub coins: Vec<EntryId>,
    pub height: u64,
    events: Vec<HeadEvent>,
    kind: Kind,
}

#[derive(Clone, Copy)]
struct Kind {
    config: StoreConfig,
    version: SealVersion,
    round_ms: u64,
}

impl Head {
    /// With round 1 saved, at ledger height 1.
    pub fn new() -> Self {
        Self::funded(Kind { config: UNPRUNED, version: SealVersion::V1, round_ms: 1000 })
    }

    /// Of version 2, with fast rounds and a short log.
    pub fn busy() -> Self {
        Self::funded(Kind { config: TINY, version: SealVersion::V2(Salt::default()), round_ms: 2 })
    }

    /// As [`Self::busy`], with links and sub-accounts.
    pub fn of_version_3() -> Self {
        Self::funded(Kind { config: TINY, version: SealVersion::V3(Salt::default()), round_ms: 2 })
    }

    pub fn of_version_1() -> Self {
        Self::funded(Kind { config: TINY, version: SealVersion::V1, round_ms: 2 })
    }

    fn on(disk: FakeDisk, kind: Kind) -> Self {
        let (log, db, _) = open_fake(&disk, kind.config);
        let (state, coins, events) = (State::new(&MANIFEST, 1), Vec::new(), Vec::new());
        Self { state, log, db, disk, coins, height: 0, events, kind }
    }

    /// Of the store alone.
    pub fn copy(&self) -> Self {
        Self::on(self.disk.copy(), self.kind)
    }

    /// A store that starts with round `first`, as after a state transfer.
    pub fn copy_from(&self, first: u64) -> Self {
        let (mut copy, mut records) = (Self::on(FakeDisk::new(2), self.kind), vec![]);
        records.push(Record::Rebase(first - 1));
        for number in first..self.db.rounds().end {
            records.extend(self.db.round(number).unwrap().map(Record::Round));
            records.extend(self.db.certificate(number).unwrap().map(Record::Certified));
        }
        copy.log.append(&records).unwrap();
        copy
    }

    fn funded(kind: Kind) -> Self {
        let mut head = Self::on(FakeDisk::new(1), kind);
        head.coins = head.deposit(vec![Entry::new(100, address(ALICE)); 20]);
        head.save(&[]);
        head
    }

    /// One for each round.
    pub fn deposit(&mut self, entries: Vec<Entry>) -> Vec<EntryId> {
        let number = self.state.header().deposits.count;
        let id = TransferId([number as u8 + 1; 32]);
        let made = (0..entries.len()).map(|index| EntryId::of_deposit(id, index)).collect();
        self.height += 1;
        let kind = EventKind::Absorbed { number, id, entries };
        self.events.push(HeadEvent { height: self.height, kind });
        made
    }

    /// Logs the next round without its certificate.
    pub fn sign(&mut self, transfers: &[&Transfer]) -> Arc<Round> {
        let number = self.state.header().number + 1;
        let bytes: Vec<_> = transfers.iter().map(encode).collect();
        let mut parcels = vec![parcel(number, &[]); 3];
        let mut lanes = bytes.chunks(bytes.len().div_ceil(3).max(1));
        for member in lane_order(number, 3) {
            parcels[member] = parcel(number, lanes.next().unwrap_or_default());
            parcels[member].seal.final_height = self.height;
            parcels[member].seal.clock_ms = self.kind.round_ms * number;
            parcels[member].seal.version = self.kind.version;
        }
        let checked = check_transfers(bytes.iter().map(Vec::as_slice));
        let events = std::mem::take(&mut self.events);
        let round =
            Arc::new(self.state.execute(parcels, events, &checked.iter().collect::<Vec<_>>()));
        self.log.append(&[Record::Round(round.clone())]).unwrap();
        round
    }

    /// Returns the snapshot's number.
    pub fn save(&mut self, transfers: &[&Transfer]) -> u64 {
        let header = self.sign(transfers).header.clone();
        let number = header.number;
        let signatures = (0..3).map(|member| header.signed_by(&key(member))).collect();
        let certificate = Certificate { header, signatures, unpaid: self.state.unpaid() };
        self.log.append(&[Record::Certified(Arc::new(certificate))]).unwrap();
        number
    }

    /// As after a lost disk: history starts with the next round.
    pub fn forget(&mut self) {
        Self { log: self.log, db: self.db, disk: self.disk, .. } =
            self.copy_from(self.state.header().number + 1);
    }

    /// Does all background work, as if a checkpoint had just been certified.
    pub fn keep_up(&self) {
        while self.db.write_history().unwrap() != Backlog::None {}
        while self.db.tidy_history().unwrap() != Backlog::None {}
        self.db.upkeep(self.db.rounds().end - 2).unwrap();
    }

    /// From here on, reads go through index files.
    pub fn restart(&mut self) {
        self.disk.crash();
        (self.log, self.db, _) = open_fake(&self.disk, self.kind.config);
        self.db.upkeep(0).unwrap();
    }
}
