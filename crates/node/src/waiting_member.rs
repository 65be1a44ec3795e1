//! Gives the status, and takes an order to close, while a node's start waits for its data folder.
//!
//! It runs a member whose log has failed, and which has only the best certificate that can be read.
//! That member has no link, so it vouches for nothing, and an order must name its least snapshot.
//! It sends the ledger only an ordered close. The [early guard](crate::early_guard) does the rest.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use headwater_format::Operation;
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_head::{
    Effect, Event, Incarnation, JobKind, Member, NodeKeys, Reply, Request, Status, Tuning,
};
use headwater_http::Server;
use headwater_ledger_net::{LedgerClient, Offers, Polls, Stamp};
use headwater_server::{Backend, Call};
use headwater_store::{Database, FakeDisk, NextLife, Record, StoreConfig, Summary};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::amending::Membership;
use crate::driver::CALL_CAPACITY;
use crate::second_look::Folder;
use crate::tickets::Tickets;
use crate::{Config, GroupConfig, clock, release, saved_note};

const NOTE_PATIENCE: Duration = Duration::from_secs(2);
const WHY: &str = "its data folder has yet to open, and its log says if a file gives errors";

pub struct WaitingMember<'a> {
    pub config: &'a Config,
    pub membership: &'a Membership,
    pub folder: &'a Folder,
    pub ledger: &'a LedgerClient,
    pub keys: NodeKeys,
    pub next_keys: Option<NodeKeys>,
    /// The order that it has accepted, which the real member must be given.
    pub order: Option<Request>,
}

impl WaitingMember<'_> {
    /// Until it is dropped.
    pub async fn serve(&mut self, server: &Server, refusal: &'static str) -> Result<Infallible> {
        let (folder, config) = (self.folder, self.config);
        let (core, db) = self.empty_member(None)?;
        let ledger = self.ledger.expecting(Stamp::known_from(&folder.manifest, None));
        let (calls, call_queue) = mpsc::channel(CALL_CAPACITY);
        let manifest = watch::Sender::new(folder.manifest.clone());
        let backend = Backend {
            calls,
            saved: watch::channel(0).1,
            tuning: Tuning::default(),
            db: db.clone(),
            manifest: manifest.subscribe(),
            names: self.membership.names.subscribe(),
            preparations: mpsc::channel(1).0,
            is_exposed: watch::channel(false).1,
            release: release().to_string(),
            node: config.node_name(),
            upgrade: watch::channel(None).1,
            awaited_release: watch::channel(None).1,
            ledger: ledger.clone(),
            shares_fuel_key: watch::channel(false).1,
            plain_cursors_until: 0,
            cores: config.cores,
            cursor_key: rand::random(),
            data_dir: config.data.clone(),
            saved_transfers: Default::default(),
            link_bytes_sent: &crate::link::SENT_BYTES,
            stages: watch::channel(Vec::new()).1,
        };
        let answer = || headwater_server::serve_meanwhile(server, backend.clone(), refusal);
        let serving = async {
            let Some(group) = &config.group else { return answer().await };
            let head = folder.manifest.head_id();
            // With no link to its mates, it would call a sound group leaderless. Clients turn to them.
            loop {
                tokio::select! {
                    () = server.serve_meanwhile(Default::default(), refusal) => {}
                    () = group.until_a_mate_runs(head, false) => {}
                }
                tokio::select! { () = answer() => {}, () = group.until_a_mate_runs(head, true) => {} }
            }
        };
        Ok(tokio::join!(serving, self.drive(core, &db, &ledger, call_queue, &manifest)).1)
    }

    /// Its store is in memory, and stays empty.
    fn empty_member(&self, life: Option<Arc<NextLife>>) -> Result<(Member, Database)> {
        let (manifest, now) = (&self.folder.manifest, clock::now());
        let (disk, head) = (Arc::new(FakeDisk::new(0)), manifest.head_id());
        let (_, db, summary) = headwater_store::open(disk, head, StoreConfig::default())?;
        let summary = Summary { best: life.as_ref().map(|it| it.first.clone()), life, ..summary };
        let config = headwater_head::Config {
            manifest: (**manifest).clone(),
            head_key: self.keys.head.clone(),
            fuel_key: self.keys.fuel.clone(),
            incarnation: Incarnation::new(head, now.wall_ms, rand::random(), &self.keys.head),
            has_tower: self.config.tower.is_some(),
            tuning: Tuning::default(),
        };
        let mut core = Member::new(config, summary, now);
        let keys = self.next_keys.clone().map(|it| Event::Keys(Box::new(it)));
        for event in keys.into_iter().chain([Event::LogFailed(WHY.into())]) {
            core.handle(now, event);
        }
        Ok((core, db))
    }

    fn correct(&self, status: &mut Status, noted_as_saved: Option<u64>) {
        // It has tried no peer, so it can blame none.
        (status.waiting_for, status.owed, status.unreachable) = Default::default();
        status.close_held_by = None;
        status.group = self.config.group.as_ref().map(GroupConfig::unlinked_status);
        // A settlement undoes what came after its snapshot.
        let last = status.ledger.as_ref().and_then(|it| it.closed_on).filter(|_| status.has_paid());
        // A member seals no round until the one that many before it is saved.
        let own =
            status.certified.filter(|_| status.membership == headwater_head::Membership::Member);
        let proven = own.map(|it| it.saturating_sub(MAX_OPEN_ROUNDS));
        let known = noted_as_saved.max(proven).unwrap_or(0);
        status.saved = status.saved.max(known.min(last.unwrap_or(u64::MAX)));
        if let (None, Some(why)) = (noted_as_saved, &mut status.halted) {
            why.push_str(". More may be saved than it shows, as it has no note of that");
        }
    }

    async fn drive(
        &mut self,
        mut core: Member,
        db: &Database,
        ledger: &LedgerClient,
        mut calls: mpsc::Receiver<Call>,
        manifest: &watch::Sender<Arc<headwater_format::Manifest>>,
    ) -> Infallible {
        let (queries, offers) = (watch::Sender::new(None), Offers::start(ledger));
        let mut polls = Polls::start(ledger, &queries.subscribe());
        let ((found, mut best), (_, no_window)) = (watch::channel(None), watch::channel(()));
        let known = || manifest.borrow().clone();
        let mut reading =
            std::pin::pin!(self.folder.keep_reading(&known, None, &no_window, &found));
        let mut note = std::pin::pin!(saved_note::read(&self.folder.data));
        // So that the first status has it, unless that file hangs too.
        let mut noted = timeout(NOTE_PATIENCE, &mut note).await.ok();
        let (mut tickets, mut orders) = (Tickets::default(), std::collections::HashMap::new());
        loop {
            let (mut events, mut next_life) = (Vec::new(), None);
            for effect in core.poll(clock::now()) {
                match effect {
                    Effect::Reply { ticket, mut reply } => {
                        if let Reply::Status(status) = &mut reply {
                            self.correct(status, noted);
                        }
                        let is_accepted = matches!(reply, Reply::Accepted | Reply::AcceptedForNow);
                        let order = orders.remove(&ticket).filter(|_| is_accepted);
                        self.order = self.order.take().or(order);
                        tickets.reply(ticket, reply);
                    }
                    Effect::Offer(transfer) => {
                        let is_ordered = self.order.is_some() || !orders.is_empty();
                        let operation = transfer.body.operation.as_deref();
                        if is_ordered && matches!(operation, Some(Operation::Close { .. })) {
                            offers.send(transfer);
                        }
                    }
                    Effect::Run(job) if matches!(job.kind(), JobKind::Quick | JobKind::Compute) => {
                        events.push(Event::Done(job.run(db)));
                    }
                    Effect::Append(Record::NextLife(life)) => next_life = Some(life),
                    Effect::Follow(query) => _ = queries.send_replace(Some(query)),
                    Effect::Manifest { known, .. } => _ = manifest.send_replace(known),
                    _ => {}
                }
            }
            // With no log to take it there, it would close a life that has ended.
            if let Some(Ok((next, _))) = next_life.map(|life| self.empty_member(Some(life))) {
                core = next;
                best.mark_changed();
                let order =
                    self.order.clone().map(|request| Event::Request { ticket: u64::MAX, request });
                order.into_iter().for_each(|it| core.handle(clock::now(), it));
                continue;
            }
            if events.is_empty() {
                let idle = core.wake_at_us().saturating_sub(clock::mono_us());
                events.extend(tokio::select! {
                    sighting = polls.next() => Some(Event::Ledger(Box::new(sighting))),
                    Ok(()) = best.changed() => best.borrow().clone().map(Event::FoundOnDisk),
                    number = &mut note, if noted.is_none() => { noted = Some(number); None }
                    Some(call) = calls.recv() => Some(tickets.admit(call)),
                    () = sleep(Duration::from_micros(idle)) => None,
                    () = &mut reading => unreachable!("it was given no end"),
                });
            }
            for event in events {
                if let Event::Order { ticket, order } = &event
                    && let Request::CloseFrom { .. } = order.request
                {
                    orders.insert(*ticket, order.request.clone());
                }
                core.handle(clock::now(), event);
            }
        }
    }
}
