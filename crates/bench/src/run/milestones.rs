//! How hosts keep in step. Each records how far it has come as an entry on the main ledger, and
//! reads the others'. Nothing in an entry tells a host what to do: the workload does.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use headwater_format::{Address, Asset, Entry, SecretKey, hash_of};
use headwater_ledger_net::{LedgerAdmin, LedgerClient};

use super::clock::unix_ms;
use super::ledger::patiently;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Every host reads every host's entry, so with many they ask less often.
const POLL_INTERVAL_PER_ENTRY: Duration = Duration::from_millis(8);
/// Loading hundreds of full heads is slow.
const PATIENCE: Duration = Duration::from_secs(3600);

#[derive(Debug, Clone, Copy)]
pub enum Milestone {
    /// The host's members are running.
    Up,
    /// Its heads have credited their first deposits.
    Funded,
    /// Its heads have their entries, and its traffic is signed.
    Loaded,
    /// Its one entry's amount is the start of traffic, in Unix milliseconds.
    Start,
    /// It has all that it needs from the members and the ledger.
    Done,
    /// It could not set up.
    Failed,
}

pub struct Milestones {
    pub ledger: LedgerClient,
    pub admin: LedgerAdmin,
    pub this_host: usize,
}

impl Milestone {
    fn address(self) -> Address {
        Address::owner_only(SecretKey::from_seed(hash_of("milestone", &(self as u8)).0).public())
    }
}

impl Milestones {
    pub async fn reach(&self, milestone: Milestone) -> Result<()> {
        self.post(milestone, self.this_host as u64 + 1).await
    }

    pub async fn wait_for(&self, milestone: Milestone, hosts: &BTreeSet<usize>) -> Result<()> {
        let all_reached = |amounts: Vec<u64>| {
            hosts.iter().all(|&host| amounts.contains(&(host as u64 + 1))).then_some(())
        };
        self.poll(milestone, all_reached).await
    }

    pub async fn announce_start(&self, lead: Duration) -> Result<()> {
        self.post(Milestone::Start, unix_ms() + lead.as_millis() as u64).await
    }

    pub async fn has_started(&self) -> Result<bool> {
        Ok(!self.amounts(Milestone::Start).await?.is_empty())
    }

    pub async fn start_unix_ms(&self) -> Result<u64> {
        self.poll(Milestone::Start, |amounts| amounts.into_iter().min()).await
    }

    async fn poll<T>(&self, wanted: Milestone, test: impl Fn(Vec<u64>) -> Option<T>) -> Result<T> {
        let polling = async {
            loop {
                let amounts = self.amounts(wanted).await?;
                let pause = POLL_INTERVAL.max(POLL_INTERVAL_PER_ENTRY * amounts.len() as u32);
                if let Some(found) = test(amounts) {
                    return Ok(found);
                }
                if let Some(amount) = self.amounts(Milestone::Failed).await?.first() {
                    bail!("host {} failed; its output says why", amount - 1);
                }
                tokio::time::sleep(pause).await;
            }
        };
        let waited = tokio::time::timeout(PATIENCE, polling).await;
        waited.with_context(|| format!("not every host got as far as {wanted:?}"))?
    }

    async fn post(&self, milestone: Milestone, amount: u64) -> Result<()> {
        let entries = [Entry::new(amount, milestone.address())];
        let posted = patiently(|| self.admin.faucet(&entries)).await;
        posted.map(drop).context("do all hosts have the same file, options and secret?")
    }

    async fn amounts(&self, milestone: Milestone) -> Result<Vec<u64>> {
        let address = milestone.address();
        let entries = patiently(|| self.ledger.all_entries(&address, Asset::COIN)).await?;
        Ok(entries.iter().map(|found| found.entry.amount).collect())
    }
}
