//! A journal cannot show that it is the newest, so at every start each account catches up with the
//! head before it signs a payment or says that an id is unpaid.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use headwater_client::api::{ApiError, Condition, ErrorCode, Unspent};
use headwater_format::limits::MAX_INPUTS;
use headwater_format::{EntryId, Rejection};
use serde::Serialize;
use tokio::sync::oneshot;
use tracing::{error, info};

use super::{Account, Engine, Listing};
use crate::history::Search;
use crate::journal::Bookmark;
use crate::mark::{IdHash, Mark};
use crate::payment::{EndedRecord, Ending};

const BOOKMARK_INTERVAL: Duration = Duration::from_secs(1);

pub enum Progress {
    /// A forgotten transfer may still be on its way. Once every entry from before this start is
    /// spent, it is saved or dead. `old` is None until a listing has shown them all.
    Fencing {
        old: Option<HashSet<EntryId>>,
    },
    /// Waits for a listing that begins after the fence.
    Checking,
    /// The entries are not as the journal left them, so history must say why.
    Searching {
        gap_until: Option<u64>,
        _search: oneshot::Receiver<()>,
    },
    Done {
        bookmarked_at: Option<Instant>,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    CatchingUp,
    HistoryGap,
    Current,
}

/// News from a [`Search`].
pub enum Finding {
    Endings(Vec<(IdHash, EndedRecord)>),
    Gap { history_from: u64 },
    End,
}

impl Account {
    pub(super) fn is_current(&self) -> bool {
        self.standing() == Standing::Current
    }

    pub(super) fn standing(&self) -> Standing {
        match self.progress {
            Progress::Done { .. } => Standing::Current,
            Progress::Searching { gap_until: Some(_), .. } => Standing::HistoryGap,
            _ => Standing::CatchingUp,
        }
    }

    /// Why it cannot yet say that an id is unpaid.
    pub(super) fn doubt(&self) -> Option<ApiError> {
        let (name, from) = (&self.signer.name, self.bookmark.snapshot);
        let message = match self.progress {
            Progress::Done { .. } => return None,
            Progress::Searching { gap_until: Some(until), .. } => format!(
                "account {name} may have paid ids that the journal lacks, from snapshot {from} on, \
                 and the members' history starts at {until}. Its operator must list a member that \
                 keeps more, or give `headwater wallet accept-gap` all that it paid from snapshot \
                 {from} until now: see docs/wallet.md"
            ),
            _ => format!("account {name} is catching up with the head: send it again later"),
        };
        Some(ApiError::new(ErrorCode::NotReady, message))
    }
}

impl Engine {
    /// The purse has taken in this listing.
    pub(super) fn catch_up(&mut self, index: usize, listing: &Listing) -> Result<()> {
        let account = &mut self.accounts[index];
        let unspent = || listing.entries.iter().map(|entry| entry.id).collect::<HashSet<_>>();
        match &mut account.progress {
            Progress::Done { .. } => {}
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
            _ if account.purse.held.are_all_in(&unspent()) => return self.become_current(index),
            Progress::Checking => {
                let ((wanted, _search), address) = (oneshot::channel(), account.signer.address);
                let search = Search { account: index, address, bookmark: account.bookmark, wanted };
                let _ = self.searches.send(search);
                account.progress = Progress::Searching { gap_until: None, _search };
            }
            Progress::Searching { .. } => {}
        }
        Ok(())
    }

    /// It races the journal's own open transfers too. One that loses is signed again.
    fn fence(&mut self, index: usize, entries: &[Unspent]) {
        let Some(status) = self.status.take() else { return };
        for coins in entries.chunks(MAX_INPUTS) {
            self.merge(index, coins, None, &status);
        }
        self.status = Some(status);
    }

    pub(super) fn on_finding(&mut self, index: usize, finding: Finding) -> Result<()> {
        let account = &mut self.accounts[index];
        let Progress::Searching { gap_until, .. } = &mut account.progress else { return Ok(()) };
        match finding {
            Finding::Endings(endings) => {
                *gap_until = None;
                for (id, record) in endings {
                    self.journal.put_found(id, &record)?;
                }
            }
            Finding::Gap { history_from } => {
                if gap_until.replace(history_from).is_none()
                    && let Some(doubt) = account.doubt()
                {
                    error!("{doubt}");
                }
            }
            Finding::End => {
                self.give_up_marked_transfers(index);
                self.become_current(index)?;
            }
        }
        Ok(())
    }

    /// After the fence each was saved or dead, and the search has found those that were saved. Of
    /// the others, a member that has pruned the spending of their inputs would never say so.
    fn give_up_marked_transfers(&mut self, index: usize) {
        for (id, open) in self.open.iter().filter(|(_, open)| open.account == index) {
            let last = open.record.transfer.as_ref().and_then(|it| it.body.outputs.last());
            if let Some((tag, last)) = open.flight.zip(last)
                && Mark::read(&last.reference) == Some(Mark::Paid(IdHash::of(id)))
            {
                // `become_current` lands those that were found before it reads this.
                self.accounts[index].rejections.entry(tag).or_insert(Rejection::Expired);
            }
        }
    }

    pub(super) fn become_current(&mut self, index: usize) -> Result<()> {
        let ids = self.open.iter().filter(|(_, open)| open.account == index);
        for id in ids.map(|(id, _)| id.clone()).collect::<Vec<_>>() {
            let Some(found) = self.journal.found(IdHash::of(&id))? else { continue };
            let open = &self.open[&id];
            let own = open.record.transfer.as_ref().map(|transfer| transfer.id());
            match (found.ending, open.flight) {
                (Ending::Saved { transfer, snapshot }, Some(tag)) if own == Some(transfer) => {
                    self.on_saved(tag, snapshot);
                }
                (_, flight) => {
                    [flight, open.rival].into_iter().flatten().for_each(|tag| self.abandon(tag));
                    self.end_as(&id, found.order, found.ending);
                }
            }
        }
        let account = &mut self.accounts[index];
        info!(account = account.signer.name, "caught up with the head");
        account.queue.retain(|id| self.open.contains_key(id));
        account.progress = Progress::Done { bookmarked_at: None };
        account.purse.trust(self.last_number);
        account.bookmark.may_skip = false;
        self.journal.put_bookmark(&account.signer.address, account.bookmark);
        // Losing to the fence is no conflict.
        let conflicts = self.counts.conflicts;
        for (tag, why) in std::mem::take(&mut account.rejections) {
            self.on_rejected(tag, why);
        }
        self.counts.conflicts = conflicts;
        self.list(index);
        Ok(())
    }

    /// What is signed after this commit can only be saved above `saved`.
    /// A bookmark stays behind the open payments, so that a search also decides those.
    pub(super) fn move_bookmarks(&mut self) {
        for (index, account) in self.accounts.iter_mut().enumerate() {
            // A search must meet the earmark to know the payment that spends it.
            if let Progress::Done { bookmarked_at } = &mut account.progress
                && account.earmark.is_none()
                && bookmarked_at.is_none_or(|at| at.elapsed() >= BOOKMARK_INTERVAL)
            {
                *bookmarked_at = Some(Instant::now());
                let open = self.flights.values().filter_map(|flight| flight.search_after(index));
                let snapshot = open.fold(self.saved, u64::min).saturating_add(1);
                if snapshot > account.bookmark.snapshot {
                    account.bookmark = Bookmark { snapshot, may_skip: false };
                    self.journal.put_bookmark(&account.signer.address, account.bookmark);
                }
            }
        }
    }
}
