//! Answers the engine's questions, at whichever member can.

mod ahead;
mod listings;
mod patience;
mod present;
mod stand_ins;
mod turns;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use headwater_book::{Event, Question, Scope};
use headwater_client::api::*;
use headwater_client::{Client, Error};
use headwater_files::Found;
use headwater_format::{Entry, EntryId, HeadId};
use headwater_http::retry::Retry;
use headwater_inquiry::listings::{Begun, Budget};
use headwater_inquiry::{self as inquiry, Lack};
use tokio::sync::{OnceCell, mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;
use tracing::error;

use crate::Node;
use crate::archives::{Archived, Reader};
use crate::caught::Caught;
use crate::config::Remotes;
use crate::core::Handle;
use crate::link::LinkState;
use crate::verifier::{Contact, Lie, Verifier};
use ahead::Ahead;
use listings::Groups;
use stand_ins::StandIns;
use turns::Turns;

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
    pub(crate) pages: Arc<PagesListed>,
    stand_ins: Arc<StandIns>,
    /// Only the copy that asks for listings has these.
    turns: Option<Arc<Turns>>,
}

/// How many full pages of entries have come from all members, and from the firm's own.
#[derive(Default)]
pub(crate) struct PagesListed {
    pub of_all: AtomicU64,
    pub of_own: AtomicU64,
}

impl Members {
    pub(crate) fn new(
        remotes: watch::Receiver<Remotes>,
        verifier: Arc<Verifier>,
        link: watch::Receiver<LinkState>,
    ) -> Self {
        verifier.note_own(&remotes.borrow().nodes);
        let (head, (caught, pages, stand_ins)) = (verifier.head(), Default::default());
        Self { remotes, head, verifier, caught, link, pages, stand_ins, turns: None }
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
        self.status_at(&self.client(index)).await
    }

    pub async fn status_at(&self, client: &Client) -> Result<Status> {
        let patience = if self.count() > 1 { SHORT_STATUS_TIMEOUT } else { STATUS_TIMEOUT };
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
        inquiry::ask(self, |it| ask(it.into_node())).await
    }
}

impl inquiry::Members for Members {
    type Member = Contact;

    fn count(&self) -> usize {
        Members::count(self)
    }

    fn member(&self, index: usize) -> Contact {
        let mut node = self.node(index);
        if self.stand_ins.has_one_for(index, Members::count(self)) {
            node.client = node.client.failing_at_rate_limits();
        }
        Contact::new(&self.verifier, node)
    }

    fn turn(&self) -> usize {
        self.link.borrow().turn
    }

    async fn while_usable<T>(
        &self,
        index: usize,
        asking: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _turn = match &self.turns {
            Some(turns) => Some(turns.for_first_opinion(index, self.link.clone()).await?),
            None => None,
        };
        let mut link = self.link.clone();
        let LinkState { member: in_use, turn, .. } = *link.borrow();
        let asking = async {
            if Some(index) != in_use {
                self.status_of(index).await?;
            }
            asking.await
        };
        let is_left = |it: &LinkState| {
            index == turn && (it.turn != turn || (in_use.is_some() && it.member != in_use))
        };
        tokio::select! {
            answer = asking => answer.inspect_err(|_| self.stand_ins.note_failure(index)),
            _ = link.wait_for(is_left) => Err(anyhow!("it has stopped answering")),
        }
    }

    async fn unless_silent<T, Asking: Future<Output = Result<T>>>(
        &self,
        index: usize,
        ask: impl Fn() -> Asking,
        progress: impl Fn() -> usize,
    ) -> Option<T> {
        let _turn = match &self.turns {
            Some(turns) => turns.for_second_opinion(index).await,
            None => None,
        };
        let (client, in_head) = (self.client(index).failing_at_rate_limits(), OnceCell::new());
        let ask = || async {
            in_head.get_or_try_init(|| self.status_at(&client)).await?;
            ask().await
        };
        patience::while_it_moves(ask, progress).await
    }

    fn note_long_listing(&self, member: &Contact) {
        self.pages.of_all.fetch_add(1, Relaxed);
        self.pages.of_own.fetch_add(inquiry::Member::is_own(member).into(), Relaxed);
    }

    fn note_lie(&self, index: usize, lie: &Lie) {
        self.caught.send_replace(Some(Caught::Lie(index, lie.clone())));
    }

    fn lack_in(error: &anyhow::Error) -> Option<Lack> {
        match api_error(error)? {
            ApiError { code: ErrorCode::NotHereYet, .. } => Some(Lack::NotHereYet),
            ApiError { history_from, .. } => history_from.map(Lack::GoneBefore),
        }
    }

    async fn paid_out(&self, ids: &[EntryId]) -> Result<Vec<Option<Entry>>> {
        self.verifier.paid_out(ids).await
    }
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
    listers: Members,
    budget: Arc<Budget>,
}

pub async fn answer_all(
    core: Handle,
    archives: Vec<Archived>,
    mut questions: mpsc::UnboundedReceiver<Question>,
) {
    let turns = Some(Arc::new(Turns::new(core.members.count())));
    let listers = Members { turns, ..core.members.clone() };
    let (ahead, budget) = Default::default();
    let (mut asking, asker) =
        (JoinSet::new(), Arc::new(Asker { core, archives, ahead, listers, budget }));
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
                let (events, left) = until_answered(&core, || group.ask(&core.members)).await;
                core.tell_all(events).await;
                left
            });
        }
    }
}

/// Until the engine has its answer.
async fn insist(asker: Arc<Asker>, question: Question) {
    let Asker { core, budget, .. } = &*asker;
    if let Question::Links { book: Scope { head, .. }, .. }
    | Question::Spends { of: Scope { head, .. }, .. } = question
        && head != core.members.head
    {
        let read = || {
            let (asker, question) = (asker.clone(), question.clone());
            async move { spawn_blocking(move || answer_from(&asker.archives, head, question)).await? }
        };
        return core.tell(until_answered(core, read).await).await;
    }
    let begun = Begun::within(budget.clone());
    core.tell(until_answered(core, || answer(&asker, &begun, &question)).await).await
}

async fn until_answered<T, Asking: Future<Output = Result<T>>>(
    core: &Handle,
    ask: impl Fn() -> Asking,
) -> T {
    let (mut retry, mut link) = (Retry::new("history", LONGEST_PAUSE), core.members.link.clone());
    loop {
        if let Some(answer) = retry.note(ask().await) {
            return answer;
        }
        // Orders wait for these answers, so a member that is back is asked at once.
        let is_away = link.borrow().member.is_none();
        tokio::select! {
            () = retry.wait() => {}
            Ok(_) = link.wait_for(|it| it.member.is_some()), if is_away => {}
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
    let read = |reader: Reader| reader.answer(&question);
    let why = match Found::of(archived.open().and_then(read))? {
        Found::Is(answer) => return Ok(answer),
        Found::Missing => anyhow!("{} or a file in it is missing", archived.folder.display()),
        Found::Damaged(why) => why,
    };
    error!("an earlier head's archive is lost, so its history counts as gone: {why:#}");
    Ok(Event::Unreadable)
}

async fn answer(asker: &Asker, begun: &Begun<u128>, question: &Question) -> Result<Event> {
    let (members, ahead) = (&asker.core.members, &asker.ahead);
    match *question {
        Question::Links { book, after, snapshot } => {
            let answer = match ahead.take((book.account, (after, snapshot))).await {
                Some(page) => Event::Links(page),
                None => inquiry::answer(members, question).await?,
            };
            if let Event::Links(page) = &answer {
                ahead.fetch_after(members, book.account, page);
            }
            Ok(answer)
        }
        Question::Entries { pocket, ref wanted } => {
            listings::one(&asker.listers, pocket, wanted, begun).await
        }
        _ => inquiry::answer(members, question).await,
    }
}
