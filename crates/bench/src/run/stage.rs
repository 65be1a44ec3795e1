//! What all the tasks of one host's run share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use headwater_devnet::{Devnet, MachineId};
use headwater_ledger_net::{LedgerAdmin, LedgerClient};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::clock::Clock;
use super::members::Afflictions;
use super::operators::Operators;
use super::placement::Placement;
use super::proxy::Cuts;
use super::relay::{Meeting, Relay};
use super::usage::Meter;
use crate::history::HostRecord;
use crate::workload::Workload;

pub struct Stage {
    pub workload: Workload,
    pub devnet: Devnet,
    pub binary: PathBuf,
    pub ledger: LedgerClient,
    pub admin: LedgerAdmin,
    pub this_host: usize,
    pub placement: Placement,
    pub meeting: Meeting,
    /// Runs only connections and proxies, so that the driver's other work never delays them.
    pub punctual: Handle,
    /// The time and height of each tip since traffic was announced.
    pub tips: watch::Sender<Vec<(u64, u64)>>,
    pub meter: Mutex<Meter>,
    pub afflictions: Mutex<BTreeMap<MachineId, Afflictions>>,
    /// For the machines of groups that a partition may strike.
    pub fences: BTreeMap<MachineId, Cuts>,
    pub operators: tokio::sync::Mutex<Operators>,
    pub record: Mutex<HostRecord>,
}

impl Stage {
    pub fn is_home_of(&self, head: usize) -> bool {
        self.placement.homes[head] == self.this_host
    }

    pub fn sends_to(&self, head: usize, member: usize) -> bool {
        self.placement.sender(head, member) == self.this_host
    }

    pub async fn join_home(&self, head: usize) -> anyhow::Result<Relay> {
        self.meeting.join(head, self.this_host, self.placement.homes[head]).await
    }

    pub fn note(&self, text: String) {
        self.record.lock().notes.push(text);
    }

    pub fn fail(&self, text: String) {
        self.record.lock().failures.push(text);
    }

    /// For the fault with that place in the workload's list.
    pub fn note_strike(&self, index: usize, clock: Clock) {
        self.record.lock().strikes.push((index, clock.now_us()));
    }

    pub fn afflict<T>(&self, id: MachineId, change: impl FnOnce(&mut Afflictions) -> T) -> T {
        change(self.afflictions.lock().entry(id).or_default())
    }

    pub fn height(&self) -> u64 {
        self.tips.borrow().last().map_or(0, |&(_, height)| height)
    }

    /// Returns after a second at most, as tips are not followed during the set-up.
    pub async fn next_tip(&self) {
        let _ = tokio::time::timeout(Duration::from_secs(1), self.tips.subscribe().changed()).await;
    }

    /// Says which of this host's processes have ended though no fault struck them.
    pub fn crashes(&self) -> Vec<String> {
        let members = self.devnet.machines().filter(|&(id, _)| !self.afflict(id, |a| a.is_down()));
        let members = members.map(|(id, process)| (self.devnet.plan().name(id), process));
        let ledger = self.devnet.ledger().map(|process| ("the ledger".to_owned(), process));
        let ended = members.chain(ledger).filter_map(|(name, process)| {
            let status = process.exit_status()?;
            Some(format!("{name} ended by itself ({status}). {}", process.log_tail()))
        });
        ended.collect()
    }
}
