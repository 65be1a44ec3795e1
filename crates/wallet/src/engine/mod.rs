//! Takes callers' requests and the member's news in batches, and commits each batch before any of
//! its transfers or replies leaves.

mod catch_up;
mod flights;
mod held;
mod orders;
mod purse;
#[cfg(test)]
mod restore_tests;
mod signing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use headwater_client::api::{ApiError, Condition, Status};
use headwater_format::{Address, Answer, EntryId, HeadId, Rejection, TransferId};
use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};
use tokio::sync::{mpsc, oneshot, watch};

pub use purse::Listing;

use crate::Journal;
use crate::config::Signer;
use crate::history::{Finding, Search};
use crate::journal::{AccountRows, Bookmark};
use crate::mark::Mark;
use crate::payment::{OpenRecord, Order, PaymentId, Report};
use catch_up::{Checked, Progress, Standing};
use flights::Flight;
use held::Held;
use purse::Purse;

const BATCH_EVENTS: usize = 1024;

pub type Reply = Result<watch::Receiver<Report>, ApiError>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Task {
    Serve,
    /// To catch up past what the operator's list covers, sign no payment, and end.
    AcceptGap,
}

#[derive(Clone)]
pub enum Request {
    Pay(Order),
    Cancel,
    Look,
}

impl Request {
    pub fn check_retry(&self, id: &PaymentId, first: Option<&Order>) -> Result<(), ApiError> {
        match self {
            Self::Pay(order) => order.check_retry(id, first),
            Self::Cancel | Self::Look => Ok(()),
        }
    }
}

pub enum Event {
    Request {
        id: PaymentId,
        request: Request,
        reply: oneshot::Sender<Reply>,
    },
    Summarize(oneshot::Sender<Summary>),
    Linked(Link),
    /// No more news of the last link follows.
    Unlinked,
    /// Comes several times a second while there is a link, and so drives the timers.
    Status(Box<Status>),
    Answers(Vec<(u64, Answer)>),
    /// None if the member could not list them.
    Listed {
        account: usize,
        listing: Option<Listing>,
    },
    Found {
        account: usize,
        finding: Finding,
    },
}

/// The way to one member. A flight or a listing is in its queue at most once.
pub struct Link {
    pub url: String,
    pub transfers: mpsc::UnboundedSender<Vec<(u64, Bytes)>>,
    pub listings: mpsc::UnboundedSender<(usize, Address)>,
}

#[derive(Serialize)]
pub struct Summary {
    pub head: HeadId,
    pub member: Option<String>,
    pub condition: Option<Condition>,
    pub pending: usize,
    #[serde(flatten)]
    pub counts: Counts,
    pub accounts: BTreeMap<String, AccountSummary>,
    #[serde(skip)]
    pub doubt: Option<ApiError>,
}

/// Since the service started.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Counts {
    pub saved: u64,
    pub cancelled: u64,
    pub failed: u64,
    /// Transfers that lost an input to another, other than to their own cancellation.
    pub conflicts: u64,
    pub merges: u64,
}

#[serde_as]
#[derive(Serialize)]
pub struct AccountSummary {
    pub address: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub available: u128,
    pub free_entries: usize,
    pub queued: usize,
    pub journal: Standing,
}

struct Account {
    signer: Signer,
    purse: Purse,
    /// Payments with no transfer, oldest first.
    queue: VecDeque<PaymentId>,
    listed_at: Option<Instant>,
    /// The entry that was made for the first in the queue, which leaves no change.
    earmark: Option<(PaymentId, EntryId)>,
    /// The tags of the merges under way.
    merges: HashSet<u64>,
    /// Endings with no transfer of their own, which the head has yet to record.
    owed_notes: VecDeque<Mark>,
    progress: Progress,
    /// Since this start. From then on the journal has every id that it paid, even while it catches up again.
    has_caught_up: bool,
    bookmark: Bookmark,
    /// Payments in history whose ids it cannot show, each with its snapshot.
    suspects: HashMap<TransferId, u64>,
    checked: Checked,
    /// These wait until it has caught up: a forgotten transfer may have replaced the dead one.
    rejections: BTreeMap<u64, Rejection>,
}

/// A payment with no outcome yet.
struct Open {
    record: OpenRecord,
    account: usize,
    /// The tags of its transfer and of its cancellation.
    flight: Option<u64>,
    rival: Option<u64>,
    /// Funds count as too little only on this listing or a later one.
    first_listing: u64,
    report: watch::Sender<Report>,
}

pub struct Engine {
    task: Task,
    head: HeadId,
    journal: Journal,
    accounts: Vec<Account>,
    open: HashMap<PaymentId, Open>,
    flights: BTreeMap<u64, Flight>,
    /// Gives tags and arrivals.
    last_number: u64,
    link: Option<Link>,
    /// None while it is too old to set a validity interval by.
    status: Option<Box<Status>>,
    /// The saved snapshot in the last status.
    saved: u64,
    searches: mpsc::UnboundedSender<Search>,
    counts: Counts,
    /// Callers who wait for an unpaid ending, which an account that is behind may yet overturn.
    withheld: Vec<(PaymentId, watch::Sender<Report>)>,
    /// These wait for the commit.
    unsent: Vec<u64>,
    reports: Vec<(watch::Sender<Report>, Report)>,
    replies: Vec<(oneshot::Sender<Reply>, Reply)>,
}

impl Engine {
    /// Takes up the journal's open payments, and reserves their inputs.
    pub fn new(
        task: Task,
        head: HeadId,
        mut journal: Journal,
        signers: Vec<Signer>,
        searches: mpsc::UnboundedSender<Search>,
    ) -> Result<Self> {
        let addresses: Vec<_> = signers.iter().map(|signer| signer.address).collect();
        let rows = journal.accounts(&addresses)?;
        journal.enroll(&addresses)?;
        let account = |(signer, AccountRows { bookmark, held, owed_notes })| Account {
            signer,
            purse: Purse::new(Held::new(held)),
            queue: VecDeque::new(),
            listed_at: None,
            earmark: None,
            merges: HashSet::new(),
            owed_notes: owed_notes.into(),
            progress: Progress::Fencing { old: None },
            has_caught_up: false,
            bookmark,
            suspects: HashMap::new(),
            checked: Checked::default(),
            rejections: BTreeMap::new(),
        };
        let payments = journal.open_payments()?;
        let mut engine = Self {
            task,
            head,
            journal,
            accounts: signers.into_iter().zip(rows).map(account).collect(),
            open: HashMap::new(),
            flights: BTreeMap::new(),
            last_number: payments.last().map_or(0, |(_, record)| record.arrival),
            link: None,
            status: None,
            saved: 0,
            searches,
            counts: Counts::default(),
            withheld: Vec::new(),
            unsent: Vec::new(),
            reports: Vec::new(),
            replies: Vec::new(),
        };
        for (id, record) in payments {
            engine.take_up(id, record)?;
        }
        Ok(engine)
    }

    /// Blocks until its task is done or every sender is gone. After an error, nothing uncommitted has left.
    pub fn run(mut self, mut events: mpsc::Receiver<Event>) -> Result<()> {
        let mut batch = Vec::new();
        while !self.is_done() && events.blocking_recv_many(&mut batch, BATCH_EVENTS) > 0 {
            self.step(batch.drain(..)).context(match self.task {
                Task::Serve => "the wallet stopped, and lost no payment",
                Task::AcceptGap => "the gap is not accepted",
            })?;
        }
        Ok(())
    }

    fn is_done(&self) -> bool {
        self.task == Task::AcceptGap && self.accounts.iter().all(Account::has_left_proof)
    }

    fn step(&mut self, events: impl IntoIterator<Item = Event>) -> Result<()> {
        for event in events {
            self.handle(event)?;
        }
        for account in 0..self.accounts.len() {
            if self.task == Task::Serve {
                self.sign_for(account);
            }
            let Account { signer, purse, .. } = &mut self.accounts[account];
            purse.held.write(&signer.address, &mut self.journal);
        }
        // A transfer sent before this could be saved, forgotten in a crash, and paid again.
        self.journal.commit().context("cannot write the journal")?;
        self.send_flights();
        for (watchers, report) in self.reports.drain(..) {
            watchers.send_replace(report);
        }
        for (caller, reply) in self.replies.drain(..) {
            let _ = caller.send(reply);
        }
        Ok(())
    }

    fn handle(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Request { id, request, reply } => {
                let answer = self.on_request(id, request)?;
                self.replies.push((reply, answer));
            }
            Event::Summarize(reply) => _ = reply.send(self.summary()),
            Event::Linked(link) => {
                self.link = Some(link);
                self.send_all_again();
            }
            Event::Unlinked => {
                (self.link, self.status) = (None, None);
                for account in &mut self.accounts {
                    account.purse.abandon_listing();
                    account.listed_at = None;
                }
            }
            Event::Status(status) => {
                self.saved = status.saved;
                self.move_bookmarks();
                self.status = Some(status);
                self.send_refused_again();
                self.list_stale_accounts();
            }
            Event::Answers(answers) => {
                answers.into_iter().for_each(|(tag, answer)| self.on_answer(tag, answer));
            }
            Event::Listed { account, listing } => self.on_listing(account, listing)?,
            Event::Found { account, finding } => self.on_finding(account, finding)?,
        }
        Ok(())
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Why the wallet cannot yet say that no account has paid an id.
    fn doubt(&self) -> Option<ApiError> {
        gravest(self.accounts.iter())?.doubt()
    }

    /// Ids are shared, so until this holds no account may pay one, or say that it is unpaid.
    fn knows_every_id(&self) -> bool {
        self.accounts.iter().all(|account| account.has_caught_up)
    }

    /// The account that keeps the one at `address` from paying, which may be itself.
    fn blocker_of(&self, address: Address) -> Option<&Account> {
        gravest(self.accounts.iter().filter(|it| !it.has_caught_up || it.signer.address == address))
    }

    fn summary(&self) -> Summary {
        let accounts =
            self.accounts.iter().map(|account @ Account { signer, purse, queue, .. }| {
                let summary = AccountSummary {
                    address: signer.address,
                    available: purse.worth(),
                    free_entries: purse.free_entries(),
                    queued: queue.len(),
                    journal: account.standing(),
                };
                (signer.name.clone(), summary)
            });
        Summary {
            head: self.head,
            member: self.link.as_ref().map(|link| link.url.clone()),
            condition: self.status.as_ref().map(|status| status.condition),
            pending: self.open.len(),
            counts: self.counts,
            accounts: accounts.collect(),
            doubt: self.doubt(),
        }
    }
}

/// One in a gap, or else one that is catching up.
fn gravest<'a>(mut accounts: impl Iterator<Item = &'a Account> + Clone) -> Option<&'a Account> {
    let in_gap = accounts.clone().find(|it| it.standing() == Standing::HistoryGap);
    in_gap.or_else(|| accounts.find(|it| !it.is_current()))
}
