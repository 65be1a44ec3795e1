//! Finds out when every member has staged this node's next release, and tells the others.
//!
//! It goes on beside the rounds, and so also in a head that is stalled. Each node asks for itself,
//! so one that missed the switch needs no rule of its own. See `journal/decisions/staged-upgrades.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, select_ok};
use headwater_format::{Hash, Manifest};
use headwater_head::Request;
use headwater_release::words::{Agreement, Call, Question, Reply};
use headwater_release::{Program, Release, Staged, Staging};
use headwater_server::UpgradeStatus;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::Config;
use crate::amending::Membership;
use crate::group::Nodes;
use crate::link::{ReleaseCall, spoken_version};

const ASK_GAP: Duration = Duration::from_secs(1);
/// Whoever is not told by then finds out by asking.
const TELL_PATIENCE: Duration = Duration::from_millis(300);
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
    status: watch::Sender<Option<UpgradeStatus>>,
    /// Where each member last answered. Its group's other nodes would take a call for a knock.
    answered: watch::Sender<BTreeMap<usize, String>>,
}

impl Upgrader {
    pub fn new(
        staging: Arc<Staging>,
        config: Arc<Config>,
        membership: Arc<Membership>,
        nodes: watch::Receiver<Nodes>,
        member: mpsc::Sender<headwater_server::Call>,
    ) -> Arc<Self> {
        let (status, answered) = Default::default();
        Arc::new(Self { staging, config, membership, nodes, member, status, answered })
    }

    /// Returns where the calls of other nodes go.
    pub fn start(self: &Arc<Self>) -> mpsc::Sender<Box<ReleaseCall>> {
        let (sender, mut calls) = mpsc::channel::<Box<ReleaseCall>>(MAX_CALLS);
        let this = self.clone();
        tokio::spawn(async move {
            while let Some(caller) = calls.recv().await {
                match caller.call.clone() {
                    Call::Ask(question) => caller.answer(&this.reply_to(&question)).await,
                    Call::Switch(agreement) => {
                        caller.answer(&Reply::default()).await;
                        this.heed(agreement).await;
                    }
                }
            }
        });
        tokio::spawn(self.clone().keep_asking());
        sender
    }

    pub fn status(&self) -> watch::Receiver<Option<UpgradeStatus>> {
        self.status.subscribe()
    }

    /// Completes once this process is to give way, and the others have been told.
    pub async fn successor(&self) -> Program {
        let program = self.staging.successor().await;
        let call = &Call::Switch(self.staging.agreement().expect("it has led to the switch"));
        let peers: Vec<_> =
            self.membership.addresses.borrow().values().flatten().cloned().collect();
        let all: Vec<_> = peers.into_iter().chain(self.mates().into_values()).collect();
        let nodes = join_all(all.iter().map(|address| ReleaseCall::make(address, call)));
        let _ = timeout(TELL_PATIENCE, async { tokio::join!(nodes, self.call_tower(call)) }).await;
        program
    }

    async fn keep_asking(self: Arc<Self>) {
        let mut has_tower_heard = false;
        loop {
            let status = match self.staging.staged() {
                Some(staged) => Some(self.ask_all(staged).await),
                None => None,
            };
            self.status.send_replace(status);
            // It may have been down at the switch.
            if let Some(agreement) = self.staging.agreement().filter(|_| !has_tower_heard) {
                has_tower_heard = self.call_tower(&Call::Switch(agreement)).await.is_ok();
            }
            sleep(ASK_GAP).await;
        }
    }

    async fn ask_all(&self, Staged { program, flaw }: Staged) -> UpgradeStatus {
        let (seat, release) = (self.membership.seat(), program.release.to_string());
        let question = Question {
            head: seat.head_id(),
            release: release.clone(),
            nonce: Hash(rand::random()),
        };
        let (key, call) = (self.membership.head_keys().remove(0), &Call::Ask(question.clone()));
        let me = seat.member_of(&key.public());
        let ask = async |member| {
            if Some(member) == me { Reply::default() } else { self.ask_member(member, call).await }
        };
        let (replies, own) =
            tokio::join!(join_all((0..seat.members.len()).map(ask)), self.require_ready(&question));
        let obstacle = flaw
            .map(|why| format!("the staged program cannot be used, as {why}"))
            .or(own.err().map(|why| format!("{why:#}")));
        let (mut signatures, mut waiting_for) = (Vec::new(), Vec::new());
        for (member, reply) in replies.into_iter().enumerate() {
            let own = (Some(member) == me && obstacle.is_none()).then(|| question.yes(None, &key));
            match own
                .or(reply.member)
                .filter(|it| question.is_yes(None, seat.members[member].keys.head, *it))
            {
                Some(signature) => signatures.push(signature),
                None => waiting_for.push(member),
            }
        }
        self.heed(Agreement { question, signatures }).await;
        UpgradeStatus { release, waiting_for, obstacle }
    }

    /// Fails unless the rest of this member could go over too.
    async fn require_ready(&self, question: &Question) -> Result<()> {
        let (key, call) = (self.membership.head_keys()[0].public(), &Call::Ask(question.clone()));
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
        // A firm that joins has no say here, and would be left behind.
        let (reply, status) = oneshot::channel();
        let _ = self
            .member
            .send(headwater_server::Call::Request { request: Request::Status, reply })
            .await;
        match status.await? {
            headwater_head::Reply::Status(status) if status.amendment.is_none() => Ok(()),
            _ => bail!("an amendment must end first, or be taken back"),
        }
    }

    async fn ask_member(&self, member: usize, call: &Call) -> Reply {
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

    async fn ask(&self, address: &str, call: &Call) -> Result<Reply> {
        let mut reply = ReleaseCall::make(address, call).await?;
        if let Some(agreement) = reply.agreement.take() {
            self.heed(agreement).await;
        }
        Ok(reply)
    }

    fn reply_to(&self, question: &Question) -> Reply {
        if question.head != self.manifest().head_id() {
            return Reply::default();
        }
        let (keys, release) = (self.membership.head_keys(), &question.release);
        let is_ready = |it: &UpgradeStatus| it.release == *release && it.obstacle.is_none();
        // An operator may have installed it by hand.
        let is_ready = self.staging.own.to_string() == *release
            || self.status.borrow().as_ref().is_some_and(is_ready);
        let yes = |node| self.staging.has(release).then(|| question.yes(node, &keys[0]));
        Reply {
            member: yes(None).filter(|_| is_ready),
            node: self.config.group.as_ref().and_then(|group| yes(Some(&group.name))),
            agreement: self.staging.agreement().filter(|it| it.question.release == *release),
            keys: keys.iter().map(|key| key.public()).collect(),
        }
    }

    async fn heed(&self, agreement: Agreement) {
        let is_later =
            agreement.question.release.parse().is_ok_and(|it: Release| it > self.staging.own);
        if is_later
            && agreement.is_by(&self.membership.seat())
            && let Err(why) = self.staging.switch(agreement).await
        {
            tracing::error!("the head goes over to a new release without this node: {why:#}");
        }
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
