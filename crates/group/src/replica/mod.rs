//! Joins a member to its group: routes events to the modules, and runs their stages in order.

mod auditioning;
mod beating;
mod clients;
mod copying;
mod exiting;
mod hearing;
mod ordering;
mod pairing;
mod probes;
mod relaying;
mod report;
mod retiring;
mod roles;
mod rules;
mod slack;

use headwater_head::{self as head, GroupNews, LinkId, Member, Now, Status, called_on};
use headwater_mutants::mutant;
use headwater_store::{Database, Record, Summary};

use self::roles::Stage;
use crate::audition::Audition;
use crate::bounds::Bounded;
use crate::callers::Callers;
use crate::calls::{Calls, Route};
use crate::consensus::{Consensus, Seat};
use crate::content::{Admitted, Content};
use crate::dispatch::Dispatch;
use crate::handover::Handover;
use crate::interface::{Body, Config, Effect, Event};
use crate::leaderless::Leaderless;
use crate::log::Log;
use crate::mates::Mates;
use crate::notice::Notice;
use crate::pair::NodeId;
use crate::relay;
use crate::start::Standing;
use crate::trailer::Trailer;

pub struct Replica {
    member: Member,
    now: Now,
    out: Dispatch,
    log: Log,
    mates: Mates,
    /// None until both other nodes have been heard, and again once this one can take no part.
    consensus: Option<Consensus>,
    /// The partner on whose word alone it started, while they are a pair.
    voucher: Option<NodeId>,
    /// See [`Self::legacy`].
    inherited: Option<(u64, u64)>,
    stage: Stage,
    handover: Handover,
    audition: Option<Audition>,
    leaderless: Leaderless,
    beating: beating::Beating,
    calls: Calls,
    callers: Callers,
    copying: copying::Copying,
    sender: relay::Sender,
    receiver: relay::Receiver,
    pairing: pairing::Pairing,
    probes: probes::Probes,
    reports: report::Reports,
    retiring: Vec<retiring::Order>,
    /// The leader's newest, and whose it is.
    leader_status: Option<(Seat, Box<Status>)>,
    /// Its partner, once both have heard the peers in their present pair.
    sure_partner: Option<NodeId>,
    is_stopping: bool,
    has_log_failed: bool,
}

impl Replica {
    /// Reads the log's uncertified rounds from `db`.
    ///
    /// # Panics
    /// If the head key is not in the manifest.
    pub fn new(
        config: Config,
        member: head::Config,
        summary: Summary,
        db: &Database,
        now: Now,
    ) -> Self {
        let mut out = Dispatch::default();
        out.set_time(now.mono_us);
        let (content, read) = Content::read(summary.clone(), db);
        if let Err(error) = read {
            out.notify(Notice::LogUnreadable(error.to_string()));
        }
        let trailer = Trailer::of(&content);
        let (limit_blocks, key) =
            (member.manifest.terms.stall_limit_blocks, member.head_key.public());
        let seat = member.manifest.first_with(&key).expect("the head key is in a manifest");
        Self {
            probes: probes::Probes::new(&seat, key),
            handover: Handover::new(&seat),
            leaderless: Leaderless::new(limit_blocks),
            mates: Mates::new(config, member.incarnation.nonce, trailer.roster.clone(), &mut out),
            log: Log::new(content, trailer),
            sender: relay::Sender::new(&member.tuning),
            receiver: Default::default(),
            calls: Calls::new(member.tuning),
            reports: report::Reports::new(member.has_tower, now.mono_us),
            member: Member::follower(member, summary, now),
            now,
            out,
            consensus: None,
            voucher: None,
            inherited: None,
            audition: None,
            stage: Stage::Following,
            beating: Default::default(),
            callers: Callers::default(),
            copying: Default::default(),
            pairing: Default::default(),
            retiring: Vec::new(),
            leader_status: None,
            sure_partner: None,
            is_stopping: false,
            has_log_failed: false,
        }
    }

    pub fn handle(&mut self, now: Now, event: Event) {
        self.set_time(now);
        match event {
            Event::Member(event) => self.on_member_event(event),
            Event::LinkUp { link, node } => {
                let standing = self.standing();
                self.mates.on_link_up(link, &node, standing, &mut self.out);
                self.consensus.iter_mut().for_each(|it| it.on_new_link(now.mono_us));
            }
            Event::LinkDown { link } => self.mates.on_link_down(link),
            Event::Message { link, message } if !message.0.is_in_bounds() => {
                self.out
                    .disconnect(link, "it sent a number or a record that no sound node can have");
                self.mates.on_link_down(link);
            }
            Event::Message { link, message } => match (self.mates.hear(link), message.0) {
                (Some(seat), body) => self.on_message(seat, link, body),
                (None, Body::Hello { roster, .. }) => {
                    self.mates.on_visitor_hello(link, &roster, &mut self.out);
                }
                (None, _) => {}
            },
            Event::Pulse { link, beat } => self.on_pulse(link, beat),
            Event::Listed(nodes) => self.mates.set_listed(nodes, &mut self.out),
            Event::Called { peer, message } => self.on_called(peer, message),
            Event::Knocked => self.pass_on_knock(),
            Event::Used(usage) => self.on_used(usage),
            Event::Worked => self.audition.iter_mut().for_each(Audition::on_worked),
            Event::Stopping => self.is_stopping = true,
        }
        self.note_lost_links();
    }

    /// Does all that is now possible. As for a member, `now` must be read after the events.
    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        self.set_time(now);
        self.out.begin_poll();
        if self.copying.take_hurry() {
            self.write_and_send();
            self.out.wake_by(0);
            return self.out.take();
        }
        self.start_if_heard();
        self.tell_beats();
        self.tell_durable();
        self.step_down_if_stuck();
        self.note_deposed();
        self.feed_member();
        self.promote_if_ready();
        self.share_hearing();
        self.borrow_mates_tip();
        self.close_if_long_uncommitted();
        self.step_down_if_blind();
        self.close_if_long_leaderless();
        self.send_calls();
        self.open_gate();
        self.exchange_retirements();
        self.poll_member();
        self.hand_over_if_better();
        self.recall_if_unsure();
        self.write_and_send();
        self.answer_retirements();
        self.renew_lead();
        self.watch_lag();
        self.join_if_due();
        self.probe_peers();
        self.report();
        self.note_lost_links();
        self.out.take()
    }

    /// When to poll again if no event comes first.
    pub fn wake_at_us(&self) -> u64 {
        self.out.wake_at_us()
    }

    /// Another process has taken this member's place, so this one must make no more links.
    pub fn is_fenced(&self) -> bool {
        self.member.is_fenced()
    }

    fn poll_member(&mut self) {
        self.tell(GroupNews::HandingOver(self.is_handing_over()));
        let effects = self.member.poll(self.now);
        self.assert_rules(&effects);
        effects.into_iter().for_each(|effect| self.on_member_effect(effect));
        self.out.wake_by(self.member.wake_at_us());
    }

    fn set_time(&mut self, now: Now) {
        self.now = now;
        self.out.set_time(now.mono_us);
    }

    fn standing(&self) -> Standing {
        let logged = self.log.standing();
        let live = |it: &Consensus| Standing { term: it.term(), position: it.position(), ..logged };
        self.consensus.as_ref().map_or(logged, live)
    }

    fn on_member_event(&mut self, event: head::Event) {
        match event {
            head::Event::Durable { records } => {
                self.out.on_durable(records);
                self.copying.is_awaited |=
                    self.consensus.as_ref().is_some_and(Consensus::is_joined);
            }
            head::Event::Submit { transfers, sender } => {
                self.calls.submit(transfers, sender, &mut self.out)
            }
            head::Event::Request { ticket, request } => self.on_request(ticket, request),
            head::Event::Order { ticket, order } => self.on_order(ticket, order),
            head::Event::Abandoned { ticket } => self.on_abandoned(ticket),
            head::Event::Receiving { link }
                if let Some(seat) = self.mates.seat_on(link)
                    && !mutant("heed-only-whole-messages") =>
            {
                self.mates.hear(link);
                self.out.send(link, Body::Receiving);
                self.on_sign_of_life(seat);
                self.give_member(event);
            }
            event => {
                if matches!(&event, head::Event::Tower(reply) if reply.obstacle.is_none()) {
                    self.reports.on_tower_ready(self.now.mono_us);
                    if mutant("let-a-tower-vouch") {
                        self.tell(GroupNews::PeersHeard);
                    }
                }
                match event {
                    head::Event::LogFailed(_) => self.has_log_failed = true,
                    head::Event::LogMended => self.on_log_mended(),
                    _ => {}
                }
                self.give_member(event);
            }
        }
    }

    /// A node that has left the consensus still passes its clients' calls on. Those must not keep a
    /// leader in office that can commit nothing, not even a close.
    fn on_sign_of_life(&mut self, seat: Seat) {
        let takes_part = self.mates.health(seat).is_none_or(|it| it.may_acknowledge());
        if !self.shuts_out(seat) && (takes_part || mutant("lead-on-any-mates-calls")) {
            self.consensus.iter_mut().for_each(|it| it.on_sign_of_life(seat, self.now.mono_us));
        }
    }

    fn give_member(&mut self, event: head::Event) {
        let passed = match (&mut self.stage, &mut self.consensus) {
            (Stage::Leading { gate, .. }, Some(consensus)) => gate.pass(event, consensus),
            _ => Some(event),
        };
        passed.into_iter().for_each(|event| self.member.handle(self.now, event));
    }

    fn tell(&mut self, news: GroupNews) {
        self.member.tell(self.now, news);
    }

    fn open_gate(&mut self) {
        if let (Stage::Leading { gate, .. }, Some(consensus)) = (&mut self.stage, &self.consensus) {
            gate.release(consensus).into_iter().for_each(|it| self.member.handle(self.now, it));
            let refusals = gate.release_refusals(consensus);
            self.on_member_answers(refusals);
        }
    }

    fn on_message(&mut self, seat: Seat, link: LinkId, body: Body) {
        if matches!(body, Body::Image { .. } | Body::Portion { .. } | Body::Behind { .. }) {
            self.receiver.forget(seat);
        }
        match body {
            Body::Hello { run, roster, standing, is_synced } => {
                if is_synced {
                    self.mates.on_roster_synced(seat, &roster);
                }
                self.mates.on_run(seat, run, &mut self.out);
                self.mates.on_hello(seat, roster, standing, &mut self.out);
                self.doubt_retired_voucher();
            }
            Body::Health(health) => {
                self.mates.on_health(seat, health);
                self.share_certificate(seat, health);
                self.close_with_mate(health);
            }
            Body::Status(status) => self.leader_status = Some((seat, status)),
            Body::Knocked => self.tell(GroupNews::Knocked),
            Body::Certificate(own) => self.tell(GroupNews::OwnCertificate(own)),
            Body::Raft(message) => self.on_raft(seat, message, None),
            Body::Relayed(relayed) => self.on_relayed(seat, relayed),
            Body::Probe(probe) => self.on_probe(seat, probe),
            Body::Receiving => self.on_sign_of_life(seat),
            Body::Join { term, reach, best, has } => self.on_join(seat, term, reach, best, has),
            Body::Image { position, image } => self.on_image(seat, position, image),
            Body::Portion { term, records, pieces } => self.on_portion(term, records, pieces),
            Body::Behind { target, newest } => self.on_behind(seat, target, newest),
            Body::Call { term, calling } => {
                self.on_sign_of_life(seat);
                self.on_forwarded(link, term, calling);
            }
            Body::AskClock { term, ticket } if self.health().leads() == Some(term) => {
                self.out.send(link, Body::Clock { term, ticket, now_us: self.now.mono_us });
            }
            Body::AskClock { .. } => {}
            Body::Clock { term, ticket, now_us } => {
                self.calls.on_clock(Route::Mate { link, term }, ticket, now_us, &self.out)
            }
            Body::Recall { ticket, request, bytes } => {
                self.recall(Some(link), ticket, request, bytes)
            }
            Body::Answers { term, answers } => {
                self.calls.on_mates_answers(Route::Mate { link, term }, answers, &mut self.out)
            }
            Body::Reply { ticket, reply } => self.calls.on_reply(ticket, reply, &mut self.out),
            Body::Recalled { ticket, reply } => {
                self.calls.recalls.end(ticket, Some(reply), &mut self.out);
            }
            Body::Member(message) => self.tell(GroupNews::FromMate { link, message }),
        }
    }

    fn on_member_effect(&mut self, effect: head::Effect) {
        match effect {
            head::Effect::Append(record) => self.on_member_record(record),
            head::Effect::Answers(mut answers) => {
                if let (Stage::Leading { gate, .. }, Some(consensus)) =
                    (&mut self.stage, &mut self.consensus)
                {
                    gate.hold_refusals(&mut answers, consensus);
                }
                self.on_member_answers(answers);
            }
            head::Effect::Reply { ticket, reply } => self.on_member_reply(ticket, reply),
            head::Effect::Send { links, message } if self.mates.seat_on(links[0]).is_some() => {
                self.out.send(links[0], Body::Member(message));
            }
            head::Effect::Send { links, message } if let Some(peer) = called_on(links[0]) => {
                self.call(peer, Some(message));
            }
            effect @ head::Effect::Saved(saved) => {
                self.out.pass_on(effect);
                self.calls.on_saved(saved, &mut self.out);
            }
            head::Effect::Reseated { ref manifest, ref head_key, .. } => {
                self.probes = probes::Probes::new(manifest, head_key.public());
                if let Stage::Leading { gate, .. } = &mut self.stage {
                    gate.drop_links();
                }
                self.handover.set_members(manifest.members.len());
                self.out.pass_on(effect);
            }
            head::Effect::Manifest { ref known, edition } => {
                let limit_blocks = known.at(edition).terms.stall_limit_blocks;
                self.handover.limit_blocks = limit_blocks;
                self.leaderless.limit_blocks = limit_blocks;
                self.out.pass_on(effect);
            }
            effect => self.out.pass_on(effect),
        }
    }

    fn on_member_record(&mut self, record: Record) {
        let is_rebase = matches!(record, Record::Rebase(_));
        let has_won = self.consensus.as_ref().is_some_and(Consensus::is_leader);
        let admitted = match record {
            Record::Closing if self.stage.is_leading() && !mutant("close-uncommitted") => {
                self.log.propose_close();
                Admitted::New
            }
            record @ Record::NextLife(_) => self.log.add(record, &mut self.out),
            record if has_won && !is_rebase => self.log.share(record, &mut self.out),
            record => self.log.add(record, &mut self.out),
        };
        match admitted {
            Admitted::GoesBackTo(_) if is_rebase => self.on_log_lost(),
            _ if is_rebase => self.close_streams(),
            _ => {}
        }
        let leader = self.consensus.as_ref().filter(|_| self.stage.is_leading());
        self.log.back_member_record(leader, &self.out);
        if admitted == Admitted::Known && self.out.durable() == self.out.appended() {
            // No write will end, and so wake this node to say that the record is durable.
            self.out.wake_by(0);
        }
    }

    fn tell_durable(&mut self) {
        if let Some((write, consensus)) =
            self.log.take_written(&self.out).zip(self.consensus.as_mut())
        {
            consensus.on_written(write);
        }
        let committed = self.consensus.as_ref().and_then(Consensus::committed);
        if let Some(records) = self.log.take_member_durable(committed, &self.out) {
            self.member.handle(self.now, head::Event::Durable { records });
        }
    }

    /// One write holds all that this poll has logged, and the followers get it while it is synced.
    fn write_and_send(&mut self) {
        self.log.set_roster(self.mates.settle(self.consensus.is_some()));
        self.tend_pair();
        let stance = self.stance();
        let Some(consensus) = &mut self.consensus else {
            return self.log.finish_write(None, &mut self.out);
        };
        consensus.set_stance(stance);
        self.log.propose(consensus, &mut self.out);
        // Its heir must get every round that this member has run, or it would have to load again.
        if !(self.stage.is_leading() && self.member.outlook().is_busy) {
            consensus.tell_heir(self.now.mono_us);
        }
        let progress = consensus.poll(self.now.mono_us);
        self.out.wake_by(consensus.wake_at_us());
        self.receiver.chase(consensus, &self.mates, &mut self.out);
        let messages = self.sender.route(progress.messages, consensus, &self.mates, &mut self.out);
        let standing = self.standing();
        self.log.finish_write(progress.write.map(|write| (write, standing)), &mut self.out);
        for (seat, body, waits_for_disk) in messages {
            match self.mates.link(seat) {
                Some(link) if waits_for_disk => self.out.send_after_sync(link, body),
                Some(link) => self.out.send(link, body),
                None => {}
            }
        }
        progress.overrun.into_iter().for_each(|seat| self.turn_away(seat));
        self.note_deposed();
    }
}
