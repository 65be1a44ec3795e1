//! Watches what honest members write and send, for the rules that P1 and P4 rest on.

use std::sync::Arc;

use headwater_format::{Hash, Header, HeaderRef, HeaderSignature, Hold, Parcel, Round, Transfer};
use headwater_head::{Fetch, LinkId, Message, Ticket};
use headwater_store::Record;

use crate::Verdict;
use crate::node::Node;
use crate::world::World;

/// The lease, a slow answer, and a block to spare.
const LONGEST_LEASE_BLOCKS: u64 = 7;
/// A member that runs on a sound disk gives some answer within this.
const LONGEST_SILENCE_US: u64 = 3_000_000;

impl World {
    /// A record has been handed to the log.
    pub(crate) fn on_append(&mut self, node: usize, record: &Record) -> Verdict {
        let may_fork = self.may_fork(self.nodes[node].head);
        let this = &mut self.nodes[node];
        let head = &mut self.heads[this.head];
        match record {
            // A follower logs rounds that it has not run.
            Record::Round(round) if this.listed.is_some() => self.on_executed(node, round),
            // Damage has cost it its log, and the memory of what it signed.
            Record::Rebase(_) if this.has_lost_data => {
                this.signed.clear();
                Ok(())
            }
            Record::Certified(certificate) | Record::Best(certificate) => {
                if let Some(process) = &mut this.process {
                    process.best_logged = process.best_logged.max(certificate.number());
                }
                head.model.certify(certificate, may_fork)
            }
            Record::Publish(_) | Record::Marks(_) => {
                head.owed_a_header.insert(this.member);
                Ok(())
            }
            Record::CloseReason(reason) if this.listed.is_none() => self.check_close(node, reason),
            _ => Ok(()),
        }
    }

    pub(crate) fn on_executed(&mut self, node: usize, round: &Arc<Round>) -> Verdict {
        let this = &mut self.nodes[node];
        let head = &mut self.heads[this.head];
        head.versions.entry(round.header.number).or_default().insert(round.header.hash());
        this.executed = round.header.number;
        if this.lies {
            return Ok(());
        }
        // Another process with its key may have certified a different past.
        if this.has_lost_data {
            this.signed.retain(|signed, _| *signed < round.header.number);
        }
        head.check_events(round)?;
        let (earlier, number) =
            (head.rounds.insert(round.header.hash(), round.clone()), round.header.number);
        let is_alike = earlier.is_none_or(|it| it.results == round.results);
        require!(P4, is_alike, "node {node} has other results of round {number} than its peers");
        head.model.execute(round)
    }

    pub(crate) fn on_send(&mut self, node: usize, link: LinkId, message: &Message) -> Verdict {
        match *message {
            Message::Signature { header, signature } => self.on_signature(node, header, signature),
            Message::Beat(ref beat) => {
                let is_full = beat.seal.is_some() && beat.header.and(beat.hold).is_some();
                self.paths.reach(if is_full { "a full beat" } else { "a beat that lacks a part" });
                let parts = beat.parts(self.heads[self.nodes[node].head].id);
                beat.header.map_or(Ok(()), |it| self.on_signature(node, it, parts.of_header))?;
                parts.hold.map_or(Ok(()), |hold| self.on_hold(node, hold))
            }
            Message::Fetched { asked, .. } => {
                let (rounds, pieces) =
                    ("a stretch of rounds was served", "a stretch of pieces was served");
                self.paths.reach_if(matches!(asked, Fetch::SomeRounds { .. }), rounds);
                self.paths.reach_if(matches!(asked, Fetch::SomePieces { .. }), pieces);
                Ok(())
            }
            Message::Synced { .. } => self.check_greeting(node, link),
            Message::Parcel { ref parcel, .. } if self.setup.is_relaying() => {
                let is_aside = parcel.chunks.is_empty() || message.is_bulk();
                require!(Progress, is_aside, "node {node} sent a heavy parcel ahead of its votes");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn on_signature(
        &mut self,
        node: usize,
        HeaderRef { number, hash }: HeaderRef,
        signature: HeaderSignature,
    ) -> Verdict {
        let head = &self.heads[self.nodes[node].head];
        let is_known = match number {
            0 => hash == Header::first(&head.cast.manifest).hash(),
            _ => head.versions.get(&number).is_some_and(|known| known.contains(&hash)),
        };
        require!(P1, is_known, "node {node} signed a header {number} that nobody has logged");
        let this = &mut self.nodes[node];
        let highest = &mut self.heads[this.head].highest_signed[this.member];
        *highest = number.max(*highest);
        self.check_mark(node, number, hash)?;
        let this = &mut self.nodes[node];
        let earlier = this.signed.insert(number, hash);
        require!(
            P1,
            earlier.is_none_or(|it| it == hash),
            "node {node} signed two headers numbered {number}"
        );
        if earlier.is_some() || number == 0 {
            return Ok(());
        }
        let this = &self.nodes[node];
        let db = this.process.as_ref().map(|process| &process.db);
        let is_logged = self.has_chosen(this, hash)
            || this.logged.get(&number) == Some(&hash)
            || db.and_then(|db| db.header(number).ok()?).is_some_and(|it| it.hash() == hash);
        require!(
            P1,
            is_logged,
            "node {node} signed header {number} before the round was on its disk"
        );
        self.check_group_signature(node, number, hash)?;
        if self.setup.liars > 0 {
            self.overhear(node, number, hash, signature);
        }
        Ok(())
    }

    /// Whether that node's disk has all that decides this header.
    pub(crate) fn has_chosen(&self, node: &Node, header: Hash) -> bool {
        let chosen = node.facts.chosen.as_ref().zip(self.heads[node.head].rounds.get(&header));
        chosen.is_some_and(|(it, round)| {
            it.decides(round) && it.parcels.iter().all(Parcel::matches_seal)
        })
    }

    fn on_hold(&mut self, node: usize, hold: Hold) -> Verdict {
        let number = hold.number;
        self.nodes[node].process.iter_mut().for_each(|it| it.has_held = true);
        let this = &self.nodes[node];
        let head = &self.heads[this.head];
        let kept = this.durable_best;
        let is_kept = self.is_kept(node, |it| it.durable_best >= number);
        require!(P1, is_kept, "node {node} held {number} with only {kept} on its disk");
        let closed_us = head.closed_since_us.map_or(0, |since_us| self.now_us() - since_us);
        let is_leased = closed_us <= LONGEST_LEASE_BLOCKS * self.setup.block_us();
        require!(P1, is_leased, "node {node} held {number}, {closed_us} us into a close");
        self.check_no_rival_is_left(node, hold)
    }

    /// An honest member has told a client that `number` is saved. Then every honest member alone,
    /// and every watchtower of one, must be able to enforce it.
    pub(crate) fn on_saved(&mut self, node: usize, number: u64) -> Verdict {
        let index = self.nodes[node].head;
        let head = &self.heads[index];
        if number <= head.model.saved {
            return Ok(());
        }
        let settled = head.books.settled;
        require!(P1, settled.is_none(), "{number} was saved, but the head settled on {settled:?}");
        for other in self.intact(index) {
            let (kept, member) = (self.nodes[other].durable_best, self.nodes[other].member);
            let is_kept = self.is_kept(other, |it| it.durable_best >= number);
            require!(P1, is_kept, "{number} was saved, but node {other} has only {kept}");
            let tower = head.towers.get(member).filter(|_| self.group_of(other).is_none());
            if let Some(tower) = tower.filter(|it| !it.has_lost_data()) {
                let kept = tower.number();
                require!(
                    P1,
                    kept >= number,
                    "{number} was saved, but tower {other} has only {kept}"
                );
            }
        }
        self.heads[index].model.save(number)
    }

    pub(crate) fn check_pending_is_durable(&self, node: usize, ticket: Ticket) -> Verdict {
        let this = &self.nodes[node];
        let bytes = &self.heads[this.head].history.submissions[&ticket].bytes;
        // A resend joins its first copy, which the owner may have signed in place of the account.
        let signed_id = |bytes: &[u8]| {
            let (id, transfer) = Transfer::decode_with_id(bytes).ok()?;
            transfer.claims(id).all(|claim| claim.is_valid()).then_some(id)
        };
        let is_kept = self.is_kept(node, |it| {
            let kept = || it.promised.iter().flat_map(|chunk| chunk.transfers());
            kept().any(|kept| kept == bytes)
                || signed_id(bytes).is_some_and(|id| kept().any(|it| signed_id(it) == Some(id)))
        });
        require!(P4, is_kept, "ticket {ticket} is pending, but not on node {node}'s disk");
        Ok(())
    }

    pub(crate) fn check_answer_times(&self) -> Verdict {
        let is_overdue = |node: usize, sent_us: u64| {
            let since_us = sent_us.max(self.nodes[node].troubled_until_us);
            // A machine that is being replaced stays frozen after its fault has ended.
            let is_held_up = self.nodes[node].paused || self.nodes[node].may_miss_historys_time();
            self.now_us().saturating_sub(since_us) > LONGEST_SILENCE_US && !is_held_up
        };
        for (ticket, sent) in self.heads.iter().flat_map(|head| &head.history.submissions) {
            let is_silent =
                sent.is_open() && !sent.was_pending && is_overdue(sent.node, sent.sent_us);
            require!(P4, !is_silent, "node {} has said nothing about ticket {ticket}", sent.node);
        }
        for asked in self.heads.iter().flat_map(|head| head.history.questions.values()) {
            let waits = asked.request.is_close() && asked.reply.is_none() && !asked.cut_off;
            let is_silent = waits && is_overdue(asked.node, asked.sent_us);
            require!(P5, !is_silent, "node {} has not begun its operator's close", asked.node);
        }
        Ok(())
    }
}
