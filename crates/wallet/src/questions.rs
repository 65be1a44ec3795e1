//! Answers the engine's questions, at whichever member can.

mod ahead;
mod listings;
mod present;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::join_all;
use headwater_book::old::Memo;
use headwater_book::{Event, Question, Scope, Spend, Spends};
use headwater_client::api::*;
use headwater_client::{Client, Error};
use headwater_files::Found;
use headwater_format::{Address, Asset, HeadId, TransferId, Unproven};
use headwater_http::retry::Retry;
use headwater_store::{Cursor, Lens, Movement, MovementKind, Party};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;
use tracing::{debug, error};

use crate::Node;
use crate::archives::{Archived, Reader};
use crate::config::Remotes;
use crate::core::Handle;
use crate::link::LinkState;
use crate::verifier::{Depth, Lie, Verifier};
use ahead::Ahead;
use listings::Groups;

const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// With others to turn to.
const SHORT_STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Members {
    /// A reload changes their tokens, but not which they are.
    pub(crate) remotes: watch::Receiver<Remotes>,
    pub head: HeadId,
    pub verifier: Arc<Verifier>,
    /// The last lie, which makes the link leave its teller.
    pub(crate) caught: watch::Sender<Option<Caught>>,
    pub link: watch::Receiver<LinkState>,
}

#[derive(Clone)]
pub struct Caught {
    /// None for the one in use.
    pub member: Option<usize>,
    pub lie: Lie,
}

impl Members {
    pub(crate) fn new(
        remotes: watch::Receiver<Remotes>,
        verifier: Arc<Verifier>,
        link: watch::Receiver<LinkState>,
    ) -> Self {
        verifier.note_own(&remotes.borrow().nodes);
        let (head, caught) = (verifier.head(), Default::default());
        Self { remotes, head, verifier, caught, link }
    }

    /// Each node of a group counts.
    pub fn count(&self) -> usize {
        self.remotes.borrow().nodes.len()
    }

    pub fn client(&self, index: usize) -> Client {
        self.node(index).client
    }

    pub fn node(&self, index: usize) -> Node {
        self.remotes.borrow().nodes[index].clone()
    }

    /// The other nodes of its group.
    pub fn mates_of(&self, index: usize) -> Vec<usize> {
        let nodes = &self.remotes.borrow().nodes;
        (0..nodes.len())
            .filter(|it| *it != index && nodes[*it].member == nodes[index].member)
            .collect()
    }

    /// Fails unless the member is in this head. Another head's history would show nothing paid.
    pub async fn status_of(&self, index: usize) -> Result<Status> {
        let patience = if self.count() > 1 { SHORT_STATUS_TIMEOUT } else { STATUS_TIMEOUT };
        let client = self.client(index);
        let status = timeout(patience, client.status()).await;
        let status = status.context("it does not answer")??.member;
        ensure!(status.head == self.head, "it is in head {}, not in the manifest's", status.head);
        Ok(status)
    }

    /// Asks the member in use, and then each other one. The error is the most hopeful of theirs.
    pub async fn ask<T, Asking: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Node) -> Asking,
    ) -> Result<T> {
        let (mut link, mut errors) = (self.link.clone(), Vec::new());
        let LinkState { member: in_use, turn, .. } = *link.borrow();
        for index in (0..self.count()).map(|it| (it + turn) % self.count()) {
            let asking = async {
                if Some(index) != in_use {
                    self.status_of(index).await?;
                }
                ask(self.node(index)).await
            };
            let is_left = |it: &LinkState| {
                index == turn && (it.turn != turn || (in_use.is_some() && it.member != in_use))
            };
            let answer = tokio::select! {
                answer = asking => answer,
                _ = link.wait_for(is_left) => Err(anyhow!("it has stopped answering")),
            };
            match answer {
                Ok(answer) => return Ok(answer),
                Err(error) => {
                    if let Some(lie) = error.downcast_ref::<Lie>() {
                        self.caught
                            .send_replace(Some(Caught { member: Some(index), lie: lie.clone() }));
                    }
                    errors.push((self.node(index).member, error));
                }
            }
        }
        Err(most_hopeful(errors))
    }

    /// One member's answer, last. If that `is_decisive` and another firm's, all others' too.
    async fn opinions<T, Asking: Future<Output = Result<T>>>(
        &self,
        ask: impl Fn(Node) -> Asking,
        is_decisive: impl FnOnce(&T) -> bool,
    ) -> Result<Vec<T>> {
        let ask = &ask;
        let (is_own, first) = self.ask(|it| async move { Ok((it.is_own, ask(it).await?)) }).await?;
        let second_opinion = |index| async move {
            self.status_of(index).await.ok()?;
            timeout(STATUS_TIMEOUT, ask(self.node(index))).await.ok()?.ok()
        };
        let others =
            if !is_own && self.count() > 1 && is_decisive(&first) { self.count() } else { 0 };
        Ok(join_all((0..others).map(second_opinion))
            .await
            .into_iter()
            .flatten()
            .chain([first])
            .collect())
    }
}

/// History is gone only if every member says so. One that does not answer may have it, but any node
/// of a group speaks for those that do not.
fn most_hopeful(errors: Vec<(usize, anyhow::Error)>) -> anyhow::Error {
    let first_kept = |error| api_error(error).and_then(|it| it.history_from);
    let answered: HashSet<_> =
        errors.iter().filter(|(_, error)| first_kept(error).is_some()).map(|it| it.0).collect();
    let rank = |(member, error): &(usize, anyhow::Error)| match api_error(error) {
        Some(ApiError { code: ErrorCode::NotHereYet, .. }) => (0, 0),
        Some(ApiError { history_from: Some(first), .. }) => (2, *first),
        _ if answered.contains(member) => (3, 0),
        _ => (1, 0),
    };
    errors.into_iter().min_by_key(rank).expect("a wallet has a member").1
}

pub fn api_error(error: &anyhow::Error) -> Option<&ApiError> {
    match error.downcast_ref() {
        Some(Error::Api(error)) => Some(error),
        _ => None,
    }
}

struct Asker {
    core: Handle,
    archives: Vec<Archived>,
    ahead: Ahead,
}

pub async fn answer_all(
    core: Handle,
    archives: Vec<Archived>,
    mut questions: mpsc::UnboundedReceiver<Question>,
) {
    let (mut asking, asker) =
        (JoinSet::new(), Arc::new(Asker { core, archives, ahead: Ahead::default() }));
    let (mut some, mut groups, mut listing) = (Vec::new(), Groups::default(), JoinSet::new());
    loop {
        let alone: Vec<_> = tokio::select! {
            count = questions.recv_many(&mut some, usize::MAX) => match count {
                0 => return,
                _ => some.drain(..).filter_map(|it| groups.add(it)).collect(),
            },
            Some(left) = listing.join_next() => left.unwrap_or_default(),
        };
        while asking.try_join_next().is_some() {}
        alone.into_iter().for_each(|it| _ = asking.spawn(insist(asker.clone(), it)));
        for group in groups.take(listing.len()) {
            let core = asker.core.clone();
            listing.spawn(async move {
                let (events, left) = group.ask(&core.members).await;
                core.tell_all(events).await;
                left
            });
        }
    }
}

/// Until the engine has its answer.
async fn insist(asker: Arc<Asker>, question: Question) {
    let Asker { core, ahead, .. } = &*asker;
    if let Question::Links { book: Scope { head, .. }, .. }
    | Question::Spends { of: Scope { head, .. }, .. } = question
        && head != core.members.head
    {
        let read = || {
            let (asker, question) = (asker.clone(), question.clone());
            async move { spawn_blocking(move || answer_from(&asker.archives, head, question)).await? }
        };
        return core.tell(until_answered(read).await).await;
    }
    core.tell(until_answered(|| answer(&core.members, ahead, &question)).await).await
}

async fn until_answered<T, Asking: Future<Output = Result<T>>>(ask: impl Fn() -> Asking) -> T {
    let mut retry = Retry::new("history", LONGEST_PAUSE);
    loop {
        if let Some(answer) = retry.check(ask().await).await {
            return answer;
        }
    }
}

/// For a question about an earlier head. An error says nothing of the archive, so ask again.
pub(crate) fn answer_from(
    archives: &[Archived],
    head: HeadId,
    question: Question,
) -> Result<Event> {
    let Some(archived) = archives.iter().find(|it| it.head == head) else {
        return Ok(Event::Unreadable);
    };
    let read = |reader: Reader| match question {
        Question::Links { book, after, snapshot } => reader.links(book, after, snapshot),
        Question::Spends { of, first, .. } => reader.spends(of, first),
        _ => Ok(Event::Unreadable),
    };
    let why = match Found::of(archived.open().and_then(read))? {
        Found::Is(answer) => return Ok(answer),
        Found::Missing => anyhow!("{} or a file in it is missing", archived.folder.display()),
        Found::Damaged(why) => why,
    };
    error!("an earlier head's archive is lost, so its history counts as gone: {why:#}");
    Ok(Event::Unreadable)
}

async fn answer(members: &Members, ahead: &Ahead, question: &Question) -> Result<Event> {
    let verifier = &members.verifier;
    match *question {
        Question::Record(account) => {
            let ask =
                |it: Node| async move { verifier.record_to_sign_on(&it.client, account).await };
            Ok(Event::Record(account, members.ask(ask).await?))
        }
        Question::Links { book: Scope { account: book, .. }, after, snapshot } => {
            let first = match ahead.links_after(members, (book, (after, snapshot))).await {
                Ok(links) => return Ok(Event::Links(links)),
                Err(error) => first_kept_after(snapshot, error)?,
            };
            let ask = |it: Node| async move {
                verifier.links_kept((&it.client, it.is_own), book, first).await
            };
            Ok(Event::Links(members.ask(ask).await?))
        }
        Question::Spends { of, first, since, can_check } => {
            let (party, depth) = (
                (Party::Address(of.account), Lens::of(Asset::COIN)),
                Depth { since, can_check, follows: false, limit: None },
            );
            let read =
                |it| async move { verifier.feed(&it, party, Cursor::start_of(first), depth).await };
            Ok(Event::Spends(match members.ask(read).await {
                Ok(feed) => Spends {
                    gone_until_ms: None,
                    ends_memos: false,
                    swept_in: sweeps_in(feed.movements.iter().filter(|it| verifier.has_memos(it))),
                    spends: spends_in(feed.movements),
                    through: feed.through,
                    is_last: feed.end.is_some(),
                    is_far_behind: feed.is_far_behind,
                },
                Err(error) => {
                    let kept = first_kept_after(first, error)?;
                    let date =
                        |it: Node| async move { verifier.time_before(&it.client, kept).await };
                    let gone_until_ms = Some(members.ask(date).await?);
                    let ends_memos = verifier.has_only_links_from(kept);
                    Spends { gone_until_ms, ends_memos, through: kept - 1, ..Spends::default() }
                }
            }))
        }
        Question::Entries { pocket, ref wanted } => listings::one(members, pocket, wanted).await,
        Question::Offers { ticket, address, ref offers } => {
            let entries = &Vec::from_iter(offers.iter().map(|it| it.entry));
            let ask = |Node { client, .. }| async move {
                let open = client.named_offers(&address, entries).await?.offers;
                Ok(Vec::from_iter(open.iter().map(OpenOffer::offered)))
            };
            let lacks_any = |open: &Vec<_>| offers.iter().any(|it| !open.contains(it));
            let open = Unproven::new(members.opinions(ask, lacks_any).await?.concat());
            Ok(Event::Offers { ticket, open })
        }
        Question::Clock => {
            let header =
                members.ask(|it| async move { verifier.latest_header(&it.client).await }).await?;
            Ok(Event::Clock { time_ms: header.highest_time_ms() })
        }
        Question::Payouts { snapshot, accounts } => {
            let ask =
                |it: Node| async move { verifier.payouts(&it.client, snapshot, accounts).await };
            // That snapshot may be gone by now, and the next question has a later one.
            let answer = members.ask(ask).await.inspect_err(|why| debug!("no payouts: {why:#}"));
            Ok(Event::Payouts(answer.ok()))
        }
        Question::PaidOut(ref ids) => {
            let paid =
                verifier.paid_out(ids).await.inspect_err(|why| debug!("no payouts: {why:#}"));
            Ok(Event::PaidOut(paid.unwrap_or_default()))
        }
    }
}

/// Where history begins, if `error` says that it is gone up to `snapshot` at least.
fn first_kept_after(snapshot: u64, error: anyhow::Error) -> Result<u64> {
    let first = api_error(&error).and_then(|it| it.history_from).ok_or(error)?;
    ensure!(
        first > snapshot.max(1),
        "it lacks no history from snapshot {first} on, yet gives none"
    );
    Ok(first)
}

/// The sweeps that an address got before the first of its spends among these, which must be from
/// before version 3.
pub fn sweeps_in<'a>(
    movements: impl IntoIterator<Item = &'a Movement>,
) -> Vec<(TransferId, Address)> {
    let mut sweeps = Vec::new();
    for Movement { id, kind, .. } in movements {
        match kind {
            MovementKind::Spent { outputs, .. } if !Memo::returns_loan(outputs) => break,
            MovementKind::Received { reference, from, .. }
                if Memo::in_reference(reference) == Some(Memo::Moved) =>
            {
                sweeps.extend(from.iter().map(|from| (*id, *from)))
            }
            _ => {}
        }
    }
    sweeps
}

pub fn spends_in(movements: impl IntoIterator<Item = Movement>) -> Vec<Spend> {
    let mut spends = Vec::<Spend>::new();
    for Movement { cursor: Cursor { snapshot, .. }, id: transfer, kind, .. } in movements {
        match (kind, spends.last_mut()) {
            (MovementKind::Spent { inputs, outputs }, _) => {
                spends.push(Spend { snapshot, transfer, inputs, outputs, first_withdrawal: None })
            }
            (MovementKind::Withdrawal { number, .. }, Some(spend))
                if spend.transfer == transfer =>
            {
                spend.first_withdrawal.get_or_insert(number);
            }
            _ => {}
        }
    }
    spends
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_is_gone_only_as_far_as_every_member_says() {
        let gone = |first| anyhow!(Error::Api(ApiError::pruned(first, 0)));
        let first_of = |errors| api_error(&most_hopeful(errors)).and_then(|it| it.history_from);
        let silent = || anyhow!("it does not answer");
        assert_eq!(first_of(vec![(0, gone(9)), (1, gone(5))]), Some(5));
        assert_eq!(first_of(vec![(0, gone(9)), (1, silent())]), None);
        assert_eq!(first_of(vec![(0, gone(9)), (0, silent())]), Some(9), "they are one group");
    }
}
