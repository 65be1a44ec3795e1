//! Finds out when every member has staged this node's next release, and tells the others.
//!
//! It goes on beside the rounds, and so also in a head that is stalled. A node that missed the switch
//! finds out by asking, or is told, as it may be able to dial nobody. See `journal/decisions/staged-upgrades.md`.

mod packing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, select_ok};
use headwater_api::{Condition, NodeRole, Status};
use headwater_format::{Hash, Manifest};
use headwater_head::Request;
use headwater_ledger_net::LedgerClient;
use headwater_release::words::{Agreement, Call, Question, Reply};
use headwater_release::{Duty, Image, PartingState, Release, Staged, Staging};
use headwater_server::UpgradeStatus;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use self::packing::Packed;
pub use self::packing::unpack;
use crate::Config;
use crate::amending::Membership;
use crate::driver::Inputs;
use crate::group::Nodes;
use crate::link::{ReleaseCall, spoken_version};

const ASK_GAP: Duration = Duration::from_secs(1);
const TELL_GAP: Duration = Duration::from_secs(3);
const TELL_ALL_GAPS: u32 = 5;
/// Whoever is not told by then is told by the new release.
const TELL_PATIENCE: Duration = Duration::from_millis(300);
/// A node that has staged a release asks again within this, even if some other is silent.
const ASKED_FOR: Duration = Duration::from_secs(10);
/// Marks a question that a mate only passes on, which must go no further.
const PASSED_ON: Hash = Hash([0; 32]);
/// Anyone can ask, so a longer name is not shown.
const LONGEST_RELEASE: usize = 32;
/// Every node of 16 groups may call at once.
const MAX_CALLS: usize = 64;

pub fn release() -> Release {
    headwater_release::with_protocol(spoken_version())
}

pub struct Upgrader {
    staging: Arc<Staging>,
    config: Arc<Config>,
    membership: Arc<Membership>,
    nodes: watch::Receiver<Nodes>,
    member: mpsc::Sender<headwater_server::Call>,
    inputs: Inputs,
    ledger: LedgerClient,
    status: watch::Sender<Option<UpgradeStatus>>,
    /// The last question about a later release that this node lacks, and when it came.
    asked: watch::Sender<Option<(Question, Instant)>>,
    awaited: watch::Sender<Option<String>>,
    /// A release that the head has gone over to, if only under an earlier manifest.
    missed: watch::Sender<Option<String>>,
    /// Where each member last answered. Its group's other nodes would take a call for a knock.
    answered: watch::Sender<BTreeMap<usize, String>>,
    packed: watch::Sender<Packed>,
    state: watch::Sender<Option<PartingState>>,
    heeding: Arc<Mutex<()>>,
    is_going: watch::Sender<bool>,
}

impl Upgrader {
    pub fn new(
        staging: Arc<Staging>,
        config: Arc<Config>,
        membership: Arc<Membership>,
        nodes: watch::Receiver<Nodes>,
        member: mpsc::Sender<headwater_server::Call>,
        inputs: Inputs,
        ledger: LedgerClient,
    ) -> Arc<Self> {
        let (status, asked, awaited, missed, answered, packed, state, heeding, is_going) =
            Default::default();
        Arc::new(Self {
            staging,
            config,
            membership,
            nodes,
            member,
            inputs,
            ledger,
            status,
            asked,
            awaited,
            missed,
            answered,
            packed,
            state,
            heeding,
            is_going,
        })
    }

    /// Returns where the calls of other nodes go.
    pub fn start(self: &Arc<Self>) -> mpsc::Sender<Box<ReleaseCall>> {
        let (sender, mut calls) = mpsc::channel::<Box<ReleaseCall>>(MAX_CALLS);
        let this = self.clone();
        tokio::spawn(async move {
            while let Some(caller) = calls.recv().await {
                match caller.call.clone() {
                    Call::Ask(question) => {
                        caller.answer(&this.reply_to(&question)).await;
                        this.note_if_awaited(question);
                    }
                    Call::Switch(agreement) => {
                        caller.answer(&Reply::default()).await;
                        this.heed(agreement, false);
                    }
                }
            }
        });
        tokio::spawn(self.clone().keep_asking());
        tokio::spawn(self.clone().keep_packing());
        tokio::spawn(self.clone().keep_telling());
        let this = self.clone();
        tokio::spawn(self.staging.clone().serve_probation(move || this.clone().duty()));
        sender
    }

    pub fn status(&self) -> watch::Receiver<Option<UpgradeStatus>> {
        self.status.subscribe()
    }

    pub fn awaited_release(&self) -> watch::Receiver<Option<String>> {
        self.awaited.subscribe()
    }

    /// Completes once this process is to give way, and the others have been told.
    pub async fn successor(&self) -> Image {
        let _ = self.is_going.subscribe().wait_for(|it| *it).await;
        self.staging.successor().await.starting_from(self.state.borrow().clone())
    }

    async fn keep_asking(self: Arc<Self>) {
        let mut packed = self.packed.subscribe();
        loop {
            let may_switch = *packed.borrow_and_update() == Packed::All;
            let status = match self.staging.staged() {
                Some(staged) => Some(self.ask_all(staged, may_switch).await),
                None => None,
            };
            self.status.send_replace(status);
            let asked = self.asked.borrow().clone().filter(|(_, at)| at.elapsed() < ASKED_FOR);
            let awaited = asked.map(|it| it.0.release).filter(|it| !self.staging.has(it));
            self.awaited.send_replace(awaited);
            let _ = timeout(ASK_GAP, packed.wait_for(|it| *it == Packed::All && !may_switch)).await;
        }
    }

    /// Peers ask only one node of a group, so that one passes the question on to its mates.
    fn note_if_awaited(&self, question: Question) {
        let Question { head, release, nonce } = &question;
        let is_later = release.parse().is_ok_and(|it: Release| it > self.staging.own);
        let is_awaited =
            *head == self.manifest().head_id() && is_later && !self.staging.has(release);
        let is_recent = self.asked.borrow().as_ref().is_some_and(|(last, at)| {
            at.elapsed() < ASK_GAP && (last.nonce != PASSED_ON || *nonce == PASSED_ON)
        });
        if !is_awaited || is_recent || release.len() > LONGEST_RELEASE {
            return;
        }
        for (_, address) in self.mates().into_iter().filter(|_| *nonce != PASSED_ON) {
            let call = Call::Ask(Question { nonce: PASSED_ON, ..question.clone() });
            tokio::spawn(async move { ReleaseCall::make(&address, &call).await });
        }
        self.asked.send_replace(Some((question, Instant::now())));
    }

    /// Tells whoever may still run an earlier release. A node with no link to this one likely does,
    /// but two releases may also speak one protocol.
    async fn keep_telling(self: Arc<Self>) -> Result<()> {
        let own = self.staging.own.to_string();
        sleep(ASK_GAP).await;
        let mut turn = 0;
        loop {
            turn = (turn + 1) % TELL_ALL_GAPS;
            if let Some(agreement) =
                self.staging.agreement().filter(|it| it.question.release == own)
            {
                // Nobody heeds it once members or keys have changed.
                if !agreement.is_by(&self.membership.seat()) {
                    self.heed(
                        self.gather(self.question(own.clone()), async { true }).await.0,
                        true,
                    );
                }
                let status = self.member_status().await?;
                let nodes = status.group.iter().flat_map(|group| &group.nodes);
                let away = Vec::from_iter(nodes.filter(|it| it.role == NodeRole::Unreachable));
                let is_away = |name: &str| turn == 0 || away.iter().any(|it| it.name == name);
                let is_behind = |member| turn == 0 || status.unreachable.contains(&member);
                self.tell(self.staging.agreement().unwrap_or(agreement), is_behind, is_away).await;
            }
            sleep(TELL_GAP).await;
        }
    }

    /// Passes the agreement on to those peers and mates, and to the watchtower.
    async fn tell(
        &self,
        agreement: Agreement,
        is_peer: impl Fn(usize) -> bool,
        is_mate: impl Fn(&str) -> bool,
    ) {
        let call = &Call::Switch(agreement);
        let peers = self.membership.addresses.borrow().clone();
        let peers = peers.into_iter().filter(|it| is_peer(it.0)).flat_map(|it| it.1);
        let mates = self.mates().into_iter().filter(|it| is_mate(&it.0)).map(|it| it.1);
        let all = Vec::from_iter(peers.chain(mates));
        let nodes = join_all(all.iter().map(|address| ReleaseCall::make(address, call)));
        let _ = tokio::join!(nodes, self.call_tower(call));
    }

    async fn duty(self: Arc<Self>) -> Option<Duty> {
        let Status { ledger, lanes, condition, .. } = self.member_status().await.ok()?;
        let ledger = ledger?;
        let is_closed = ledger.window_blocks_left.or(ledger.paid_height).is_some();
        Some(Duty {
            height: ledger.height,
            is_loaded: !lanes.is_empty() || condition.has_ended(),
            is_closing: condition == Condition::Closing || (is_closed && !condition.has_ended()),
        })
    }

    fn question(&self, release: String) -> Question {
        Question { head: self.manifest().head_id(), release, nonce: Hash(rand::random()) }
    }

    async fn ask_all(
        self: &Arc<Self>,
        Staged { release, flaw }: Staged,
        may_switch: bool,
    ) -> UpgradeStatus {
        let question = self.question(release.to_string());
        let mut obstacle = flaw.map(|why| format!("the staged program cannot be used, as {why}"));
        let is_ready = async {
            let unready = self.require_ready(&question).await.err();
            obstacle = obstacle.take().or(unready.map(|why| format!("{why:#}")));
            obstacle.is_none()
        };
        let (agreement, waiting_for) = self.gather(question.clone(), is_ready).await;
        if may_switch {
            self.heed(agreement, true);
        }
        UpgradeStatus { release: question.release, waiting_for, obstacle }
    }

    /// Asks every member. Returns the yeses, and the members that give none.
    async fn gather(
        self: &Arc<Self>,
        question: Question,
        is_ready: impl Future<Output = bool>,
    ) -> (Agreement, Vec<usize>) {
        let (seat, call) = (self.membership.seat(), &Call::Ask(question.clone()));
        let key = self.membership.head_keys.borrow().clone().remove(0);
        let me = seat.member_of(&key.public());
        let ask = async |member| {
            if Some(member) == me { Reply::default() } else { self.ask_member(member, call).await }
        };
        let (replies, is_ready) =
            tokio::join!(join_all((0..seat.members.len()).map(ask)), is_ready);
        let is_ready = is_ready && self.staging.has(&question.release);
        let (mut signatures, mut waiting_for) = (Vec::new(), Vec::new());
        for (member, reply) in replies.into_iter().enumerate() {
            let own = (Some(member) == me && is_ready).then(|| question.yes(None, &key));
            match own
                .or(reply.member)
                .filter(|it| question.is_yes(None, seat.members[member].keys.head, *it))
            {
                Some(signature) => signatures.push(signature),
                None => waiting_for.push(member),
            }
        }
        (Agreement { question, signatures }, waiting_for)
    }

    /// Fails unless the rest of this member could go over too.
    async fn require_ready(self: &Arc<Self>, question: &Question) -> Result<()> {
        let (key, call) =
            (self.membership.head_keys.borrow().clone()[0].public(), &Call::Ask(question.clone()));
        let ask = async |(name, address): (String, String)| {
            let reply = self
                .ask(&address, call)
                .await
                .with_context(|| format!("node {name} does not answer"))?;
            let has_it = reply.node.is_some_and(|it| question.is_yes(Some(&name), key, it));
            ensure!(has_it, "it is not staged at node {name}");
            Ok(())
        };
        join_all(self.mates().into_iter().map(ask)).await.into_iter().collect::<Result<()>>()?;
        self.call_tower(call).await?;
        let has_missed_it = self.missed.borrow().as_ref() == Some(&question.release);
        ensure!(
            has_missed_it || !self.is_amending().await?,
            "an amendment must end first, or be taken back"
        );
        Ok(())
    }

    /// A firm that joins has no say until its manifest is in force, and would be left behind. A node
    /// that is behind may take an amendment for unfinished that the ledger shows to be over.
    async fn is_amending(&self) -> Result<bool> {
        let Some(amendment) = self.member_status().await?.amendment else { return Ok(false) };
        let seat = self.membership.seat();
        let head = timeout(TELL_GAP, self.ledger.head(seat.head_id())).await;
        let Ok(Ok(Some(head))) = head else { return Ok(true) };
        let is_in_force = head.manifest.with_hash(amendment.manifest).is_some();
        Ok(!is_in_force || head.announced.is_some() || !seat.speaks_for(&head.manifest))
    }

    async fn member_status(&self) -> Result<Status> {
        let (reply, status) = oneshot::channel();
        let call = headwater_server::Call::Request { request: Request::Status, reply };
        let _ = self.member.send(call).await;
        match status.await? {
            headwater_head::Reply::Status(status) => Ok(*status),
            _ => bail!("the member gives no status"),
        }
    }

    async fn ask_member(self: &Arc<Self>, member: usize, call: &Call) -> Reply {
        let all = self.membership.addresses.borrow().get(&member).cloned().unwrap_or_default();
        let last = self.answered.borrow().get(&member).filter(|it| all.contains(it)).cloned();
        for addresses in [Vec::from_iter(last), all].into_iter().filter(|it| !it.is_empty()) {
            let ask = |address: String| {
                Box::pin(async move { self.ask(&address, call).await.map(|it| (address, it)) })
            };
            if let Ok(((address, reply), _)) = select_ok(addresses.into_iter().map(ask)).await {
                self.answered.send_modify(|all| _ = all.insert(member, address));
                return reply;
            }
        }
        Reply::default()
    }

    async fn ask(self: &Arc<Self>, address: &str, call: &Call) -> Result<Reply> {
        let mut reply = ReleaseCall::make(address, call).await?;
        if let Some(agreement) = reply.agreement.take() {
            self.heed(agreement, false);
        }
        Ok(reply)
    }

    fn reply_to(&self, question: &Question) -> Reply {
        if question.head != self.manifest().head_id() {
            return Reply::default();
        }
        if let Some(reply) = self.reply_on_packing(question) {
            return reply;
        }
        let (keys, release) = (self.membership.head_keys.borrow().clone(), &question.release);
        let is_ready = |it: &UpgradeStatus| it.release == *release && it.obstacle.is_none();
        // An operator may have installed it by hand.
        let is_ready = self.staging.own.to_string() == *release
            || self.status.borrow().as_ref().is_some_and(is_ready);
        let yes = |node| self.staging.has(release).then(|| question.yes(node, &keys[0]));
        Reply {
            member: yes(None).filter(|_| is_ready),
            node: self.config.group.as_ref().and_then(|group| yes(Some(&group.name))),
            agreement: self.staging.agreement().filter(|it| it.question.release == *release),
            keys: self.membership.key_pairs(),
        }
    }

    /// An agreement needs every present member, or former ones could split the head.
    fn heed(self: &Arc<Self>, agreement: Agreement, has_gathered: bool) {
        let (seat, release) = (self.membership.seat(), agreement.question.release.clone());
        let is_later = agreement.is_after(&self.staging.own);
        let is_renewal = self
            .staging
            .agreement()
            .is_some_and(|held| held.question.release == release && !held.is_by(&seat));
        if !is_later && !is_renewal {
            return;
        }
        if seat.editions().any(|manifest| agreement.is_by(manifest)) {
            self.missed.send_replace(Some(release.clone()));
        }
        // Anyone can repeat an agreement, so one at a time is acted on.
        let alone = self.heeding.clone().try_lock_owned().ok();
        let Some(alone) = alone.filter(|_| agreement.is_by(&seat)) else { return };
        let this = self.clone();
        tokio::spawn(async move {
            let heeded = match is_later {
                true => this.switch(agreement, has_gathered).await,
                false => this.staging.renew(agreement).await,
            };
            if let Err(why) = heeded {
                tracing::error!(
                    "this node cannot follow the agreement on release {release}: {why:#}"
                );
            }
            drop(alone);
        });
    }

    /// The others are told first, as the head stalls from the first node's stop until the last one's
    /// start. Whoever has gathered the agreement tells the peers.
    async fn switch(&self, agreement: Agreement, has_gathered: bool) -> Result<()> {
        let telling = async {
            if self.staging.has(&agreement.question.release) {
                let tell = self.tell(agreement.clone(), |_| has_gathered, |_| true);
                let _ = timeout(TELL_PATIENCE, tell).await;
            }
        };
        tokio::join!(telling, self.staging.switch(agreement.clone())).1?;
        self.is_going.send_replace(true);
        Ok(())
    }

    fn place(&self) -> Option<usize> {
        self.membership.seat().member_of(&self.membership.head_keys.borrow()[0].public())
    }

    async fn call_tower(&self, call: &Call) -> Result<()> {
        let Some(tower) = &self.config.tower else { return Ok(()) };
        crate::tower::client_for(tower).await?.about_release(call).await
    }

    fn manifest(&self) -> Arc<Manifest> {
        self.membership.manifest.borrow().clone()
    }

    fn mates(&self) -> Nodes {
        let mut nodes = self.nodes.borrow().clone();
        nodes.retain(|name, _| self.config.group.as_ref().is_some_and(|it| it.name != *name));
        nodes
    }
}
