//! A head that really executes and signs, with one member's store.

use std::sync::Arc;

use headwater_format::*;
use headwater_state::{State, check_transfers};
use headwater_store::{Archive, FakeDisk, Log, Record};

use crate::model::{MANIFEST, UNPRUNED, key, open_fake, part};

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
    (0..3).map(|member| Hold { number, header: None, signature: signature(member) }).collect()
}

pub struct Head {
    pub state: State,
    pub log: Log,
    pub archive: Archive,
    pub disk: FakeDisk,
    /// Alice's, of 100 each.
    pub coins: Vec<EntryId>,
    pub height: u64,
    events: Vec<HeadEvent>,
}

impl Head {
    /// With round 1 saved, at ledger height 1.
    pub fn new() -> Self {
        let disk = FakeDisk::new(1);
        let (log, archive, _) = open_fake(&disk, UNPRUNED);
        let (state, coins, events) = (State::new(&MANIFEST, 1), Vec::new(), Vec::new());
        let mut head = Self { state, log, archive, disk, coins, height: 0, events };
        head.coins = head.deposit(vec![Entry { amount: 100, address: address(ALICE) }; 20]);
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

    /// Logs the next round without its certificate. Round n happens at n seconds.
    pub fn sign(&mut self, transfers: &[&Transfer]) -> Arc<Round> {
        let number = self.state.header().number + 1;
        let bytes: Vec<_> = transfers.iter().map(encode).collect();
        let mut parts = vec![part(number, &[]); 3];
        let mut lanes = bytes.chunks(bytes.len().div_ceil(3).max(1));
        for member in lane_order(number, 3) {
            parts[member] = part(number, lanes.next().unwrap_or_default());
            parts[member].seal.final_height = self.height;
            parts[member].seal.clock_ms = 1000 * number;
        }
        let checked = check_transfers(bytes.iter().map(Vec::as_slice));
        let events = std::mem::take(&mut self.events);
        let round =
            Arc::new(self.state.execute(parts, events, &checked.iter().collect::<Vec<_>>()));
        self.log.append(&[Record::Round(round.clone())]).unwrap();
        round
    }

    /// Returns the snapshot's number.
    pub fn save(&mut self, transfers: &[&Transfer]) -> u64 {
        let header = self.sign(transfers).header.clone();
        let (number, hash) = (header.number, header.hash());
        let signatures = (0..3).map(|member| key(member).sign(Domain::Header, &hash)).collect();
        let certificate = Certificate { header, signatures, unpaid: self.state.unpaid() };
        self.log.append(&[Record::Certified(Arc::new(certificate))]).unwrap();
        number
    }

    /// As after a state transfer: history starts with the next round.
    pub fn forget(&mut self) {
        self.log.append(&[Record::Rebase(self.state.header().number)]).unwrap();
    }

    /// From here on, reads go through index files.
    pub fn restart(&mut self) {
        self.disk.crash();
        (self.log, self.archive, _) = open_fake(&self.disk, UNPRUNED);
        self.archive.upkeep(0).unwrap();
    }
}
