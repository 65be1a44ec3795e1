//! All through which a group reaches its node's member. `headwater-group` decides which role that
//! has, and when. It tells it [`GroupNews`], lends it a [`GroupLog`], and reads its [`Outlook`].

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use headwater_api::{CloseHold, CloseReason, Condition, NodeTrouble, Status};
use headwater_format::{Certificate, CheckpointRef, Hold};
use headwater_mutants::mutant;
use headwater_store::Summary;

use super::follower::{Follower, GroupLog};
use super::keeper::Keeper;
use super::voter::{Term, Voter};
use super::{Member, Role};
use crate::config::{Config, LinkId, Now};
use crate::incarnation::Incarnation;
use crate::intake::{IntakeStage, Mail};
use crate::ledger::Tip;
use crate::links::Links;
use crate::message::Message;
use crate::orders::Orders;
use crate::reads::Reads;
use crate::request::{Request, Ticket};
use crate::sync::{Held, Mate, Target, call_link};

pub enum GroupNews {
    /// The log has taken in an entry.
    Logged,
    /// The newest full set on this node's own disk. A follower shows nothing newer as saved.
    SyncedHolds(Vec<Hold>),
    /// The log has dropped its rounds above `last`, which this member may have run as the leader.
    Rewound { last: u64 },
    /// Another node of the group has it.
    Certificate(Arc<Certificate>),
    /// A follower must fetch up to its leader's newest certified round.
    Behind(Target),
    /// The other nodes of its group, which may have what this one lacks.
    Mates(Vec<Mate>),
    /// A fetch, or its reply.
    FromMate { link: LinkId, message: Message },
    /// As `Certificate`, and that node had it before any close.
    OwnCertificate(Arc<Certificate>),
    /// By bit: the peers that a follower's node could call.
    Paths(u16),
    /// What a peer has said in such a call.
    FromPeer { peer: usize, message: Message },
    /// The nodes that its group has retired.
    Retired(BTreeSet<String>),
    /// A look-up or a receipt that another node's history could not settle.
    Recall { ticket: Ticket, request: Request, bytes: Option<Bytes> },
    /// Another node has decided to close, for good, and has no better certificate.
    MateCloses(CloseReason),
    /// Its mates have heard every peer on its behalf, and have no better certificate.
    PeersHeard,
    /// Whether a mate has heard every peer too, and has no better certificate than this node.
    HasWitness(bool),
    /// Some peer may be waiting for this leader in vain.
    Knocked,
    /// While its node is, a leader neither seals nor starts a round.
    HandingOver(bool),
    /// That node has had its turn at leading, in the present stall.
    TurnTaken(u64),
    /// While a mate is about to have its turn, a close waits, for a fixed number of blocks at most.
    MateHasTurn(bool),
    /// What a mate sees that gets through to the ledger but cannot lead. It would send the close.
    MatesTip(Option<Tip>),
    /// This node or a mate leads.
    HasLeader,
    /// The nodes that a release before 0.11.0 has started, as far as this one knows. Tell it ahead of an order.
    PredateStays(Vec<String>),
}

/// How a member stands, as far as its group cares.
pub struct Outlook<'a> {
    /// The newest certified round that the state has run. None while it is being loaded.
    pub certified: Option<u64>,
    pub best: Option<&'a Arc<Certificate>>,
    /// The best, but for those that peers first showed after the close.
    pub own: Option<&'a Arc<Certificate>>,
    /// That one, unless the firm had left by then.
    pub for_tower: Option<&'a Arc<Certificate>>,
    pub history: Option<Held>,
    pub tip: Option<Tip>,
    /// This node could send a close to the ledger.
    pub gets_through: bool,
    pub is_closing: bool,
    /// Why it has decided to close, unless it only follows a close on the main ledger.
    pub close_reason: Option<CloseReason>,
    /// By bit.
    pub linked_peers: u16,
    /// Since this process started, by itself or through its mates.
    pub has_heard_peers: bool,
    /// The edition whose members it takes for the peers.
    pub seating: u32,
    /// Every peer has shown this leader all that it had at this time.
    pub all_heard_us: Option<u64>,
    /// Its group's, with those that peers have handed back.
    pub retired: &'a BTreeSet<String>,
    /// Those on this node's disk. Each is of a certified round.
    pub checkpoints: &'a [CheckpointRef],
    /// A job is running rounds, or reading them.
    pub is_busy: bool,
    /// When the round that is running will have got no further for too long.
    pub stuck_at_us: Option<u64>,
    /// The state has run every round that the head will ever count.
    pub is_over: bool,
    pub is_settled: bool,
    /// The head has settled, and this member waits no longer for what it lacks.
    pub has_given_up: bool,
    pub trouble: Option<NodeTrouble>,
    /// By bit: the peers to which this leader's path may be cut.
    pub silent_peers: u16,
    /// A term of this member's, at or above its own, for which a peer has refused it.
    pub outranked_by: Option<u64>,
    /// The nodes that have had their turn in the present stall.
    pub turns: &'a [u64],
    /// Until the present stall has lasted as long as the manifest allows.
    pub stall_blocks_left: Option<u64>,
    pub close_hold: Option<CloseHold>,
    /// A release before 0.11.0 has started this node.
    pub predates_stays: bool,
}

impl Member {
    /// As [`Self::new`]. A group's watchtower is off the path of its votes.
    pub fn follower(config: Config, summary: Summary, now: Now) -> Self {
        let summary = Summary { pending: Default::default(), chosen: None, ..summary };
        let keeper = Keeper::new(Config { has_tower: false, ..config }, summary, now);
        Self { keeper, role: Role::Follower(Follower::default()), orders: Orders::new(now.mono_us) }
    }

    /// Runs the rest of its node's `log`, which must all be committed. Once that is done, it begins
    /// to lead, and returns who it is to its peers.
    pub fn lead(&mut self, now: Now, term: u64, log: &impl GroupLog) -> Option<Incarnation> {
        self.keeper.out.set_now(now);
        let outlook = self.outlook();
        let is_level = |reached: &u64| *reached >= log.certified() || outlook.is_over;
        let reached = outlook.certified.filter(is_level).filter(|_| !outlook.is_busy)?;
        // After a settlement below its best certificate, the log's memory starts above its state.
        let needs_none = outlook.is_over && !mutant("lead-only-with-the-next-round");
        let rounds = log.rounds(reached + 1..=u64::MAX).or(needs_none.then(Vec::new))?;
        self.keeper.take_facts(log.facts());
        self.keeper.votes.tally.copy_holds(&log.facts().holds);
        if !mutant("lead-without-the-logged-rounds") {
            self.start_logged(rounds);
        }
        (!self.outlook().is_busy).then(|| self.begin_term(term, log.facts()))
    }

    /// It then recovers as after any start. Calls that it has not answered are dropped.
    pub(super) fn begin_term(&mut self, number: u64, facts: &Summary) -> Incarnation {
        // An earlier leader may have signed it, and no entry has its verdicts.
        let chosen = facts.chosen.clone().filter(|_| !mutant("lead-without-the-chosen-round"));
        self.keeper.executor.set_chosen(chosen.clone(), &mut self.keeper.out);
        chosen.into_iter().for_each(|it| self.keeper.run_chosen(&it));
        if self.keeper.executor.unlogged().is_some() {
            // Its peers may have had another version of that round from a leader in between.
            self.load_again();
        }
        self.keeper.votes.tally.save_as_logged(&mut self.keeper.out);
        let voter = Voter::new(&self.keeper.identity, Some(Term { number, ..Term::default() }));
        self.change_role(Role::Voter(Box::new(voter)), facts);
        let keeper = &mut self.keeper;
        keeper.proposes_end = facts.ending;
        keeper.amending.read(facts);
        keeper.intake.post(Mail::PaidOut(keeper.staying.paid_out().clone()));
        keeper.on_fresh_view(true);
        keeper.votes.on_leading(facts);
        keeper.reads.trust_group();
        self.incarnation_in(number)
    }

    /// Drops its links, and the calls that it has not answered. A decision to close stands only if
    /// it `is_binding`, or the ledger shows a close.
    pub fn follow(&mut self, now: Now, is_binding: bool) {
        self.keeper.out.set_now(now);
        let mut follower = Follower::default();
        // It may have stepped down to take an order, which comes before any news.
        follower.has_witness =
            self.role.voter().and_then(|it| it.term.as_ref()).is_some_and(|it| it.has_witness);
        self.change_role(Role::Follower(follower), &Summary::default());
        let keeper = &mut self.keeper;
        keeper.executor.set_chosen(None, &mut keeper.out);
        let is_closed = keeper.ledger.view().is_some_and(|view| view.shows_close());
        if keeper.life.is_closing() && !is_closed && !is_binding {
            keeper.life.take_back_close(keeper.executor.is_loaded());
            keeper.duties.take_back_close();
        }
    }

    fn change_role(&mut self, role: Role, facts: &Summary) {
        let keeper = &mut self.keeper;
        if let Role::Voter(mut voter) = std::mem::replace(&mut self.role, role) {
            voter.disconnect_all("this node no longer leads its group", keeper);
        }
        // A round that came to the log late could replace the next leader's.
        if !mutant("hold-a-round-when-deposed") {
            keeper.out.release_held();
        }
        keeper.out.outdate_jobs();
        keeper.out.exposure.forget_tickets();
        keeper.out.rules.on_role(keeper.life.is_closing());
        keeper.out.poll_again();
        keeper.countdown.on_new_role(keeper.out.now_us());
        keeper.catch_up.set_nearer_target(None);
        if keeper.life.is_caught_up() && !keeper.life.is_settled() {
            keeper.life.begin_catching_up();
        }
        keeper.identity.peers().for_each(|peer| keeper.votes.tally.on_new_link(peer));
        keeper.links = Links::new(keeper.identity.clone()).knowing(facts);
        keeper.reads = Reads::new(keeper.identity.clone());
        let earlier = keeper.intake.promised().clone();
        keeper.intake = IntakeStage::new(keeper.identity.clone(), facts, keeper.out.now());
        keeper.intake.promised().inherit(&earlier);
    }

    /// News that is not for its present role is dropped.
    pub fn tell(&mut self, now: Now, news: GroupNews) {
        let keeper = &mut self.keeper;
        keeper.out.set_now(now);
        match (news, &mut self.role) {
            (GroupNews::Logged, Role::Follower(follower)) => follower.has_new_facts = true,
            (GroupNews::SyncedHolds(holds), Role::Follower(_)) => {
                keeper.votes.tally.copy_holds(&holds)
            }
            (GroupNews::Rewound { last }, _) if keeper.executor.last_logged() > last => {
                self.load_again();
            }
            (GroupNews::Certificate(certificate), _) => keeper.learn(certificate),
            (GroupNews::Behind(target), _) => keeper.catch_up.set_nearer_target(Some(target)),
            (GroupNews::Mates(mates), _) => keeper.set_mates(mates),
            (GroupNews::FromMate { link, message: Message::Fetch(asked) }, _) => {
                // One that asks for too much at once gets no reply, and asks again.
                _ = keeper.serving.on_fetch(None, link, asked, &mut keeper.out);
            }
            (GroupNews::FromMate { link, message: Message::Fetched { asked, found } }, _) => {
                keeper.on_fetched(link, asked, found);
            }
            (GroupNews::OwnCertificate(certificate), _) => {
                keeper.learn(certificate.clone());
                keeper.votes.count_as_own(certificate);
            }
            (GroupNews::MateCloses(why), _) => keeper.close(why),
            (GroupNews::HasLeader, _) => keeper.countdown.on_leader(),
            (GroupNews::MatesTip(tip), _) => keeper.ledger.mates_tip = tip,
            (GroupNews::PredateStays(nodes), _) => keeper.staying.old_installs.nodes = nodes,
            (GroupNews::PeersHeard, _) => keeper.on_peers_heard(),
            (GroupNews::HasWitness(has_witness), Role::Voter(voter)) => {
                voter.term.iter_mut().for_each(|term| term.has_witness = has_witness);
            }
            (GroupNews::HasWitness(has_witness), Role::Follower(follower)) => {
                follower.has_witness = has_witness
            }
            (GroupNews::Paths(paths), _) => keeper.set_paths(paths),
            (GroupNews::FromPeer { message: Message::Retired(all), .. }, _) => {
                _ = keeper.retirements.on_welcome(all);
            }
            (GroupNews::FromPeer { peer, message: Message::Served { asked, found } }, _) => {
                keeper.on_fetched(call_link(peer), asked, found);
            }
            (GroupNews::Retired(nodes), _) => {
                keeper.retirements.add_own(nodes);
                let announcement = keeper.retirements.announcement().into_iter();
                announcement.for_each(|it| keeper.links.broadcast(it, &mut keeper.out));
            }
            (GroupNews::Recall { ticket, request, bytes }, _) => {
                keeper.out.rules.on_read(ticket);
                let (reads, sources, out) = keeper.reads();
                reads.on_recall(ticket, request, bytes, sources, out);
            }
            (GroupNews::Knocked, Role::Voter(voter)) => {
                for peer in keeper.identity.peers() {
                    voter.stalls.silence.ask(peer, &keeper.links, &mut keeper.out);
                }
            }
            (GroupNews::HandingOver(is_ending), Role::Voter(voter)) => {
                voter.term.iter_mut().for_each(|term| term.is_ending = is_ending);
            }
            (GroupNews::TurnTaken(node), Role::Voter(_)) => {
                keeper.countdown.on_turn(node, &mut keeper.out);
            }
            (GroupNews::MateHasTurn(has_turn), Role::Voter(voter)) => {
                voter.term.iter_mut().for_each(|term| term.mate_has_turn = has_turn);
            }
            _ => {}
        }
    }

    pub fn outlook(&self) -> Outlook<'_> {
        let Keeper { executor, votes, ledger, life, out, .. } = &self.keeper;
        let certified = executor.is_loaded().then(|| votes.certificates().certified());
        let is_stuck = executor.stuck_at_us().is_some_and(|at_us| at_us <= out.now_us());
        let troubles = [
            (life.halted().is_some(), NodeTrouble::Halted),
            (!executor.is_loaded() || is_stuck, NodeTrouble::CatchingUp),
            (!ledger.is_leased(out), NodeTrouble::NoLedger),
        ];
        let voter = self.role.voter();
        Outlook {
            certified,
            best: votes.certificates().best(),
            own: votes.certificates().own(life.is_closing()),
            for_tower: votes.for_tower(life),
            history: self.keeper.filling.held(),
            tip: ledger.block_us().map(|block_us| Tip { height: ledger.tip(), block_us }),
            gets_through: ledger.gets_through(out),
            is_closing: life.is_closing(),
            close_reason: self.keeper.duties.own_reason(),
            has_heard_peers: life.has_heard_peers() && !life.is_fenced(),
            seating: self.keeper.identity.manifest.edition(),
            all_heard_us: self.keeper.links.all_heard_us(),
            linked_peers: self.keeper.links.linked(),
            retired: self.keeper.retirements.own(),
            checkpoints: executor.checkpoints(),
            is_busy: match &self.role {
                Role::Voter(_) => executor.has_job(),
                Role::Follower(follower) => follower.is_busy(&self.keeper),
            },
            stuck_at_us: executor.stuck_at_us(),
            is_over: certified.is_some_and(|certified| certified >= ledger.last_snapshot()),
            is_settled: life.is_settled(),
            has_given_up: self.report().has_given_up(),
            trouble: troubles.into_iter().find_map(|(applies, trouble)| applies.then_some(trouble)),
            silent_peers: voter.map_or(0, |voter| voter.stalls.silence.silent()),
            outranked_by: voter.and_then(|voter| voter.term.as_ref()?.outranked_by),
            turns: self.keeper.countdown.turns(),
            stall_blocks_left: self.keeper.countdown.blocks_left(ledger, out.now_us()),
            close_hold: self.report().close_hold(),
            predates_stays: self.keeper.staying.old_installs.is_here,
        }
    }

    /// Clients' questions wait for its history, which has long answered none.
    pub fn have_reads_hung(&self) -> bool {
        self.keeper.out.have_reads_hung()
    }

    /// For each of this leader's linked peers: how long messages wait on their way to it, and from it.
    pub fn queues(&self) -> Vec<(usize, [Option<u64>; 2])> {
        let now_us = self.keeper.out.now_us();
        self.role.voter().into_iter().flat_map(|it| it.stalls.silence.queues(now_us)).collect()
    }

    /// What each peer has sent it for rounds in this term.
    pub fn received_bytes(&self) -> [u64; headwater_format::limits::MAX_MEMBERS] {
        self.role.voter().map(|it| it.stalls.silence.received_bytes).unwrap_or_default()
    }

    pub fn condition(&self) -> Condition {
        self.report().condition()
    }

    pub fn status(&self) -> Status {
        let status = self.report().status();
        let is_held = self.follows_with_no_witness()
            && !self.keeper.life.is_closing()
            && !self.keeper.life.has_left();
        let close_held_by = status.close_held_by.or(is_held.then_some(CloseHold::Unvouched));
        Status { close_held_by, ..status }
    }

    /// Who its leader is to peers in that term. Term 0 is for a node that only calls.
    pub fn incarnation_in(&self, term: u64) -> Incarnation {
        let identity = &self.keeper.identity;
        identity.incarnation.in_term(term, identity.head, &identity.key)
    }
}
