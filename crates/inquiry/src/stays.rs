//! Reading a life to its end, for a wallet that does not enter the next. All that the stayers sign
//! from there on may be forged. See `journal/decisions/the-stay.md`.

use std::sync::{Mutex, MutexGuard};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use headwater_book::{BookOwner, Proven};
use headwater_format::{Account, Address, Header, PublicKey, Stop};
use headwater_mutants::mutant;

use crate::{Proofs, Round};

/// Whether the head has settled, as far as this book goes. `stop` is that of `owners`.
pub fn is_paid_out(book: BookOwner, owners: &[PublicKey], stop: Stop) -> bool {
    // The accounts may have been bound to another owner's book since the wallet last looked.
    let is_its_book = book.seen_at == Some(stop) || mutant("wallet-ends-by-an-old-book");
    // Another copy of an outside owner's wallet may go on, and pay what this one would fail.
    owners == [book.key] && is_its_book && (stop.is_for_good || mutant("wallet-ends-at-any-stay"))
}

/// The newest that a wallet knows of each account that it has asked about, with its snapshot.
#[derive(Default)]
pub struct Records(Mutex<HashMap<Address, (u64, Account)>>);

/// As of that saved snapshot.
pub type DatedRecord = (u64, Address, Account);

impl Records {
    pub fn oldest_first(&self) -> Vec<DatedRecord> {
        let mut all =
            Vec::from_iter(self.lock().iter().map(|(account, it)| (it.0, *account, it.1)));
        all.sort_unstable_by_key(|it| (it.0, it.1));
        all
    }

    /// Takes what an earlier run in this head knew.
    pub fn recall(&self, all: Vec<DatedRecord>) {
        let all = all.into_iter().map(|(snapshot, account, record)| (account, (snapshot, record)));
        self.lock().extend(all);
    }

    pub fn note(&self, account: Address, proven: &Proven) {
        let mut all = self.lock();
        if all.get(&account).is_none_or(|it| it.0 < proven.snapshot) {
            all.insert(account, (proven.snapshot, proven.record));
        }
    }

    /// The record under `last`, from every round since the one that it knows. Members prove only
    /// their newest. It keeps what it has read if it is dropped, and reads each round for all accounts.
    pub async fn at(
        &self,
        member: &impl Proofs,
        account: Address,
        last: &Header,
    ) -> Result<Proven> {
        loop {
            let (through, record) = {
                let (mut all, first) = (self.lock(), (0, Account::initial(&account)));
                let known = all.entry(account).or_insert(first);
                *known = if known.0 > last.number { first } else { *known };
                *known
            };
            if through == last.number || mutant("wallet-ends-on-the-record-it-had") {
                let accounts = last.summary().and_then(|it| it.accounts).unwrap_or_default();
                let (snapshot, time_ms) = (last.number, last.highest_time_ms());
                return Ok(Proven { record, snapshot, accounts, time_ms });
            }
            let rounds = member.rounds(through + 1..=last.number).await?;
            ensure!(!rounds.is_empty(), "it has no such snapshot");
            let mut all = self.lock();
            for Round { applied, ids, .. } in rounds.iter().map(AsRef::as_ref) {
                for (id, body) in
                    ids.iter().zip(applied.transfers.iter().map(|it| &it.transfer.body))
                {
                    for changed in body.accounts() {
                        if let Some((known, record)) = all.get_mut(&changed)
                            && (through..applied.header.number).contains(known)
                        {
                            *record = body.view().record_after(*id, &changed, *record);
                        }
                    }
                }
            }
            let read = through + rounds.len() as u64;
            all.values_mut()
                .filter(|it| (through..read).contains(&it.0))
                .for_each(|it| it.0 = read);
        }
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Address, (u64, Account)>> {
        self.0.lock().expect("nothing panics under the lock")
    }
}
