//! A journal cannot show that it is the newest, so at every start all accounts catch up with the
//! head before any signs a payment or says that an id is unpaid.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use headwater_client::api::{ApiError, Condition, ErrorCode, Unspent};
use headwater_format::limits::MAX_INPUTS;
use headwater_format::{EntryId, Rejection, TransferId};
use serde::Serialize;
use tokio::sync::oneshot;
use tracing::{error, info, warn};

use super::{Account, Engine, Listing, Open, Task};
use crate::history::{Finding, Query, Search};
use crate::journal::{Bookmark, Unknown};
use crate::mark::{IdHash, Mark, Spend};
use crate::payment::{EndedRecord, Ending, PaymentId};

const BOOKMARK_INTERVAL: Duration = Duration::from_secs(1);

pub enum Progress {
    /// A forgotten transfer may still be on its way. Once every entry from before this start is
    /// spent, it is saved or dead. `old` is None until a listing has shown them all.
    Fencing { old: Option<HashSet<EntryId>> },
    /// Waits for a listing that begins after the fence.
    Checking,
    /// The entries are not as the journal left them, so history must say why.
    Searching { from: u64, obstacle: Option<Obstacle>, _search: oneshot::Receiver<()> },
    Done {
        bookmarked_at: Option<Instant>,
        /// No member decides a payment. Catching up again will, or will call for the operator.
        is_stuck: bool,
    },
}

/// The history that an operator's list was held against. That was before the fence, and the list
/// says nothing of what was saved later.
#[derive(Default)]
pub struct Checked {
    through_snapshot: u64,
    transfers: HashSet<TransferId>,
}

/// Why a search needs the operator.
pub enum Obstacle {
    Pruned { history_from: u64 },
    Unmarked(Unknown),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    CatchingUp,
    HistoryGap,
    Current,
}

impl Account {
    pub(super) fn is_current(&self) -> bool {
        self.standing() == Standing::Current
    }

    pub(super) fn standing(&self) -> Standing {
        match self.progress {
            Progress::Done { .. } => Standing::Current,
            Progress::Searching { obstacle: Some(_), .. } => Standing::HistoryGap,
            _ => Standing::CatchingUp,
        }
    }

    /// Whether the journal holds what the next start needs to find it current.
    pub(super) fn has_left_proof(&self) -> bool {
        matches!(self.progress, Progress::Done { bookmarked_at: Some(_), .. })
            && self.purse.is_sure(0)
    }

    /// Why it cannot yet say that an id is unpaid.
    pub(super) fn doubt(&self) -> Option<ApiError> {
        let name = &self.signer.name;
        let message = match &self.progress {
            Progress::Done { .. } => return None,
            Progress::Searching { from, obstacle: Some(obstacle), .. } => {
                let (why, other_way) = match obstacle {
                    Obstacle::Pruned { history_from } => (
                        format!("the members' history starts at {history_from}"),
                        "list a member that keeps more, or ",
                    ),
                    Obstacle::Unmarked(unknown) => (
                        format!("history has payments by version 0.1.0 or another key ({unknown})"),
                        "",
                    ),
                };
                format!(
                    "account {name} may have paid ids that the journal lacks, from snapshot {from} \
                     on, and {why}. Its operator must {other_way}give `headwater wallet accept-gap` \
                     all that it paid from snapshot {from} until now: see docs/wallet.md"
                )
            }
            _ => format!("account {name} is catching up with the head: send it again later"),
        };
        Some(ApiError::new(ErrorCode::NotReady, message))
    }
}

impl Engine {
    /// The purse has taken in this listing.
    pub(super) fn catch_up(&mut self, index: usize, listing: &Listing) -> Result<()> {
        let has_undated = self.has_undated_payment(index);
        let account = &mut self.accounts[index];
        let start = if has_undated { Bookmark::default() } else { account.bookmark }.snapshot;
        let unspent = || listing.entries.iter().map(|entry| entry.id).collect::<HashSet<_>>();
        match &mut account.progress {
            Progress::Done { is_stuck: false, .. } => {}
            // Only between listings: the fence needs one that shows every signed payment's inputs.
            Progress::Done { is_stuck: true, .. } => {
                account.progress = Progress::Fencing { old: None };
                account.purse.distrust();
                self.list(index);
            }
            Progress::Fencing { old } => {
                if listing.is_complete {
                    let unspent = unspent();
                    old.get_or_insert_with(|| unspent.clone()).retain(|id| unspent.contains(id));
                }
                let is_settled =
                    self.status.as_ref().is_some_and(|it| it.condition == Condition::Settled);
                if is_settled || old.as_ref().is_some_and(HashSet::is_empty) {
                    account.progress = Progress::Checking;
                    self.list(index);
                } else if account.merges.is_empty() {
                    // Listed change is the proof that ends its payment, so it is spent only after that.
                    let is_due = |entry: &&Unspent| {
                        old.as_ref().is_none_or(|old| old.contains(&entry.id))
                            && !account.purse.is_expected(&entry.id)
                    };
                    let due: Vec<_> = listing.entries.iter().filter(is_due).copied().collect();
                    self.fence(index, &due);
                }
            }
            _ if !has_undated && account.purse.held.are_all_in(&unspent()) => {
                return self.conclude(index);
            }
            Progress::Searching { from, .. } if *from == start => {}
            Progress::Checking | Progress::Searching { .. } => {
                let ((wanted, _search), address) = (oneshot::channel(), account.signer.address);
                let query = Query { address, from: start, may_skip: self.task == Task::AcceptGap };
                let _ = self.searches.send(Search { account: index, query, wanted });
                account.progress = Progress::Searching { from: start, obstacle: None, _search };
            }
        }
        Ok(())
    }

    /// The account's open payments that have a transfer, each with its tag.
    fn signed_payments(&self, index: usize) -> impl Iterator<Item = (&PaymentId, &Open, u64)> {
        let open = self.open.iter().filter(move |(_, open)| open.account == index);
        open.filter_map(|(id, open)| Some((id, open, open.flight?)))
    }

    /// Whether one that no member has decided may have been saved before the bookmark.
    fn has_undated_payment(&self, index: usize) -> bool {
        let account = &self.accounts[index];
        !account.bookmark.trails_all_payments
            && self.signed_payments(index).any(|(id, open, tag)| {
                let last = open.record.transfer.as_ref().and_then(|it| it.body.outputs.last());
                let mark = last.and_then(|it| Mark::read(&it.reference));
                mark != Some(Mark::Paid(IdHash::of(id))) && !account.rejections.contains_key(&tag)
            })
    }

    /// It races the journal's own open transfers too. One that loses is signed again.
    fn fence(&mut self, index: usize, entries: &[Unspent]) {
        let Some(status) = self.status.take() else { return };
        for coins in entries.chunks(MAX_INPUTS) {
            self.merge(index, coins, None, &status);
        }
        self.status = Some(status);
    }

    /// Takes in the search that the operator's list has passed, as members may yet prune it.
    pub fn accept_checked(&mut self, index: usize, findings: Vec<Finding>) -> Result<()> {
        for finding in findings {
            let checked = &mut self.accounts[index].checked;
            match finding {
                Finding::Spends(spends) => {
                    checked.transfers.extend(spends.iter().map(|spend| spend.transfer));
                    self.learn(index, spends)?;
                }
                Finding::Gap { .. } => {}
                Finding::End { saved } => checked.through_snapshot = saved,
            }
        }
        Ok(())
    }

    pub(super) fn on_finding(&mut self, index: usize, finding: Finding) -> Result<()> {
        let account = &mut self.accounts[index];
        if !matches!(account.progress, Progress::Searching { .. }) {
            return Ok(());
        }
        let obstacle = match (finding, self.task) {
            (Finding::Spends(spends), _) => {
                self.learn(index, spends)?;
                None
            }
            (Finding::Gap { history_from }, Task::Serve) => Some(Obstacle::Pruned { history_from }),
            (Finding::Gap { history_from }, Task::AcceptGap) => {
                let (account, checked) = (&account.signer.name, account.checked.through_snapshot);
                ensure!(
                    history_from <= checked.saturating_add(1),
                    "members have pruned snapshots since the list was checked. Add what account \
                     {account} paid after snapshot {checked}, if anything, and run this again"
                );
                warn!(account, history_from, "skipping snapshots that no member keeps");
                None
            }
            (Finding::End { .. }, task) => {
                match (self.journal.unknown_among(account.suspects.clone())?, task) {
                    (None, _) => return self.conclude(index),
                    (Some(unknown), Task::Serve) => Some(Obstacle::Unmarked(unknown)),
                    (Some(unknown), Task::AcceptGap) => bail!(
                        "the list is incomplete: payments by account {} were saved after it was \
                         checked ({unknown}). Add them, and run this again with --paid",
                        account.signer.name
                    ),
                }
            }
        };
        let account = &mut self.accounts[index];
        let is_stopped = obstacle.is_some();
        if let Progress::Searching { obstacle: slot, .. } = &mut account.progress
            && std::mem::replace(slot, obstacle).is_none()
            && let Some(doubt) = account.doubt().filter(|_| is_stopped)
        {
            error!("{doubt}");
        }
        Ok(())
    }

    fn learn(&mut self, index: usize, spends: Vec<Spend>) -> Result<()> {
        // The journal knows its own transfers, also those with no mark.
        let own =
            self.signed_payments(index).map(|(id, _, tag)| (self.flights[&tag].id, id.clone()));
        let own: HashMap<_, _> = own.collect();
        let account = &mut self.accounts[index];
        for spend in spends {
            let Spend { transfer, snapshot, .. } = spend;
            if let Some(id) = own.get(&transfer) {
                let ending = Ending::Saved { transfer, snapshot: Some(snapshot) };
                let order = Some(self.open[id].record.order.clone());
                self.journal.put_found(IdHash::of(id), &EndedRecord { order, ending })?;
            } else if let Some((id, record)) = &spend.ending {
                self.journal.put_found(*id, record)?;
            } else if (account.bookmark.suspects(&spend)
                || (self.task == Task::AcceptGap && spend.lacks_change))
                && !account.checked.transfers.contains(&transfer)
            {
                account.suspects.insert(transfer, snapshot);
            }
        }
        Ok(())
    }

    /// The journal now knows all that was saved, so it can decide the open payments.
    fn conclude(&mut self, index: usize) -> Result<()> {
        // It may have paid an id that waits in another account, which has then signed nothing since its fence.
        let is_first = !std::mem::replace(&mut self.accounts[index].has_caught_up, true);
        let ids = self.open.iter().filter(|(_, open)| {
            open.account == index || (is_first && self.accounts[open.account].is_current())
        });
        for id in ids.map(|(id, _)| id.clone()).collect::<Vec<_>>() {
            let Some(mut found) = self.journal.found(IdHash::of(&id))? else { continue };
            let open = &self.open[&id];
            let own = open.record.transfer.as_ref().map(|transfer| transfer.id());
            match (found.ending, open.flight) {
                (Ending::Saved { transfer, snapshot }, Some(tag)) if own == Some(transfer) => {
                    self.on_saved(tag, snapshot);
                }
                (_, flight) => {
                    // The open order may be a later one with other details, so it never stands for
                    // another transfer. Only one that was signed is known to have held the id.
                    if flight.is_some() && !found.is_paid() {
                        found.order = Some(open.record.order.clone());
                    }
                    [flight, open.rival].into_iter().flatten().for_each(|tag| self.abandon(tag));
                    self.end_as(&id, found);
                }
            }
        }
        for account in &mut self.accounts {
            account.queue.retain(|id| self.open.contains_key(id));
        }
        // After the fence each was saved or dead, and those that were saved have ended. Of the
        // others, a member that has pruned the spending of their inputs would never say so.
        let dead: Vec<_> = self.signed_payments(index).map(|(.., tag)| tag).collect();
        let account = &mut self.accounts[index];
        for tag in dead {
            account.rejections.entry(tag).or_insert(Rejection::Expired);
        }
        self.become_current(index);
        if self.knows_every_id() {
            self.report_withheld()?;
        }
        Ok(())
    }

    pub(super) fn become_current(&mut self, index: usize) {
        let account = &mut self.accounts[index];
        account.suspects = HashMap::new();
        info!(account = account.signer.name, "caught up with the head");
        account.progress = Progress::Done { bookmarked_at: None, is_stuck: false };
        account.purse.trust(self.last_number);
        account.bookmark = Bookmark::sound(account.bookmark.snapshot);
        self.journal.put_bookmark(&account.signer.address, account.bookmark);
        // Losing to the fence is no conflict.
        let conflicts = self.counts.conflicts;
        for (tag, why) in std::mem::take(&mut account.rejections) {
            self.on_rejected(tag, why);
        }
        self.counts.conflicts = conflicts;
        self.list(index);
    }

    /// What is signed after this commit can only be saved above `saved`.
    /// A bookmark stays behind the open payments, so that a search also decides those.
    pub(super) fn move_bookmarks(&mut self) {
        for (index, account) in self.accounts.iter_mut().enumerate() {
            // A search must meet the earmark to know the payment that spends it.
            if let Progress::Done { bookmarked_at, .. } = &mut account.progress
                && account.earmark.is_none()
                && bookmarked_at.is_none_or(|at| at.elapsed() >= BOOKMARK_INTERVAL)
            {
                *bookmarked_at = Some(Instant::now());
                let open = self.flights.values().filter_map(|flight| flight.search_after(index));
                let snapshot = open.fold(self.saved, u64::min).saturating_add(1);
                if snapshot > account.bookmark.snapshot {
                    account.bookmark.snapshot = snapshot;
                    self.journal.put_bookmark(&account.signer.address, account.bookmark);
                }
            }
        }
    }
}
