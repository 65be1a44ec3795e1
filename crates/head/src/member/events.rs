//! Hands each event to the parts that it concerns.

use headwater_follower::Sighting;
use headwater_format::Certificate;
use headwater_mutants::mutant;
use headwater_store::Record;

use super::Member;
use crate::config::LinkId;
use crate::evidence::Evidence;
use crate::incarnation::Incarnation;
use crate::intake::Mail;
use crate::interface::Effect;
use crate::jobs::Finished;
use crate::jobs::checkpoint::Downloaded;
use crate::jobs::load::Loaded;
use crate::message::{Fetch, Message, Offence};
use crate::notice::{CloseReason, Halt};
use crate::reads::Sources;
use crate::request::{Failure, Reply, Request, Ticket};

impl Member {
    pub(super) fn on_link_up(&mut self, link: LinkId, peer: usize, incarnation: Incarnation) {
        let accepted = match self.life.is_fenced() {
            true => Err("another process has taken this member's place"),
            false => self.links.accept(link, peer, incarnation, &mut self.out),
        };
        if let Err(why) = accepted {
            return self.out.push(Effect::Disconnect { link, why: why.to_owned() });
        }
        self.lanes.on_new_link(peer);
        self.votes.on_new_link(peer);
        self.filling.on_new_link(peer);
    }

    pub(super) fn on_message(
        &mut self,
        peer: usize,
        link: LinkId,
        message: Message,
    ) -> Result<(), Offence> {
        let Self { out, life, links, lanes, votes, .. } = self;
        match message {
            Message::Certificates(all) => votes.on_certificates(peer, all, life, links, out)?,
            Message::Chunk(chunk) => lanes.on_chunk(peer, chunk, out.now_us())?,
            Message::Announce { first, chunks } => {
                lanes.on_announce(peer, first, &chunks, out.now_us())?
            }
            Message::Slice(slice) => lanes.on_slice(peer, slice, links, out)?,
            Message::Want(numbers) => lanes.on_want(peer, numbers, links, out),
            Message::Seal { seal, signature } => {
                lanes.on_seal(peer, seal, signature, votes, out.now_us())?;
            }
            Message::Part { member, part } => {
                let (from, executed) = ((peer, member.into()), self.executor.executed());
                let taken_back =
                    lanes.on_part(from, part, !life.is_caught_up(), executed, votes)?;
                taken_back.into_iter().for_each(|round| self.reads.raise_floor(round));
            }
            Message::Synced => links.on_synced(peer),
            Message::Signature { number, signature } => {
                votes.on_signature(peer, number, signature)?
            }
            Message::Hold(hold) => votes.on_hold(peer, hold),
            Message::Ping(sent_us) => links.send(peer, Message::Pong(sent_us), out),
            Message::Pong(sent_us) => {
                let round_trip_us = out.now_us().checked_sub(sent_us);
                lanes.on_round_trip(peer, round_trip_us.ok_or("it answered no ping")?);
                self.reads.on_pong(peer, sent_us);
                self.stalls.silence.on_pong(peer, sent_us, out.now_us());
            }
            Message::Superseded(by)
                if !by.is_signed_by(self.identity.head, self.identity.key.public()) =>
            {
                return Err("it named a process that this member's key never started");
            }
            Message::Superseded(by) if by.term.is_some_and(|term| life.on_remembered(term)) => {}
            Message::Superseded(by) if by > self.identity.incarnation => {
                self.halt(Halt::Superseded { peer });
                self.disconnect_all("this process is fenced off");
            }
            Message::Superseded(_) => {}
            Message::Standing(standing) => self.stalls.standings.on_heard(peer, link, standing)?,
            Message::Fetch(asked) => self.serving.on_fetch(peer, link, asked, out)?,
            Message::Fetched { asked: asked @ Fetch::History { .. }, found } => {
                self.filling.on_fetched(link, asked, found, out);
            }
            Message::Fetched { asked, found } => self.catch_up.on_fetched(peer, asked, found),
        }
        Ok(())
    }

    pub(super) fn on_request(&mut self, ticket: Ticket, request: Request) {
        let reply = match request {
            Request::Status => Reply::Status(Box::new(self.report().status())),
            Request::Certificate => {
                let best = self.votes.certificates().best();
                Reply::Certificate(best.map(|best| Box::new(Certificate::clone(best))))
            }
            Request::Postpone { blocks } => {
                self.countdown.postpone(blocks, &self.ledger);
                Reply::Accepted
            }
            Request::Close => {
                let best = self.votes.certificates().best();
                if let Err(failure) = self.duties.check_exit_fuel(&self.ledger, best) {
                    return self.out.reply(ticket, Reply::Failed(failure));
                }
                self.close(CloseReason::Operator);
                return self.reads.accept(ticket, &self.out);
            }
            Request::End => {
                self.proposes_end = true;
                self.out.append(Record::Ending);
                return self.reads.accept(ticket, &self.out);
            }
            Request::HandOver | Request::Retire { .. } => {
                Reply::Failed(Failure::Group("this member is a lone node, not a group".to_owned()))
            }
            read => return self.reads.on_read(ticket, read, read_sources!(self), &mut self.out),
        };
        self.out.reply(ticket, reply);
    }

    pub(super) fn on_sighting(&mut self, sighting: Sighting) {
        let Some(view) = self.ledger.on_sighting(sighting, &self.out) else { return };
        self.duties.on_view(view, self.executor.entry_count());
        self.votes.on_view(view, &self.life, &self.links, &mut self.out);
        let (is_closed, is_broken) = (view.shows_close(), self.ledger.is_finality_broken());
        let now_us = self.out.now_us();
        self.drop_taken_events();
        let (parts, block_us) =
            ((&self.lanes, &self.duties, &self.executor), self.ledger.block_us());
        self.stalls.proposals.on_view(&self.identity, parts, block_us.unwrap_or(0), now_us);
        self.countdown.on_view(self.report().oldest_work_us(), &self.ledger, now_us);
        if is_broken {
            self.halt(Halt::FinalityBroken);
        }
        // In a group, only the leader decides to close.
        let decides = !self.life.is_follower() || mutant("follower-starts-a-close");
        if is_broken && decides {
            self.close(CloseReason::FinalityBroken);
        } else if is_closed {
            self.close(CloseReason::OnLedger);
        } else if decides && self.report().closes_in_blocks() == Some(0) {
            self.close(CloseReason::Stalled);
        }
    }

    pub(super) fn on_finished(&mut self, finished: Finished) {
        let out = &mut self.out;
        match finished {
            Finished::Submissions { batch, checked } => {
                self.intake.post(Mail::Checked { batch, checked });
            }
            Finished::Intake(taken) => self.intake.on_turn_taken(*taken, &mut self.lanes, out),
            Finished::Executed { load, .. } | Finished::Replayed { load, .. }
                if !self.executor.is_current(load) => {}
            Finished::Executed { ran, .. } if self.life.is_follower() => {
                self.executor.set_aside(*ran)
            }
            Finished::Executed { ran, .. } => self.on_ran(*ran),
            Finished::Replayed { replayed, .. } => self.on_replayed(replayed),
            Finished::LogRead { from, found } => self.on_log_read(from, found),
            Finished::Read { round, values } => {
                self.reads.on_evaluated(round, values, self.life.is_settled());
            }
            Finished::Chunks(chunks) => {
                for (peer, offence) in self.lanes.on_checked(chunks) {
                    self.blame(peer, offence);
                }
            }
            Finished::Votes(false_ones) => {
                for peer in self.votes.on_votes_checked(&false_ones, out) {
                    self.blame(peer, "its hold has a false signature");
                }
            }
            Finished::Freed => {}
            Finished::Verdicts { asker, verdicts } => {
                self.intake.post(Mail::Verdicts { asker, verdicts })
            }
            Finished::Lookup { read, found } => {
                self.reads.on_lookup(read, found, read_sources!(self), out);
            }
            Finished::HeaderCompared { number, hash, is_own } => {
                self.votes.on_header_compared(number, hash, is_own);
            }
            Finished::Loaded(loaded) => self.on_loaded(*loaded),
            Finished::Served { peer, link, asked, found } => {
                self.serving.on_served((peer, link), asked, found, &self.links, out);
            }
            Finished::VerifiedRounds(rounds) => {
                if rounds.is_some() {
                    self.life.on_rounds_found();
                }
                self.catch_up.on_verified(rounds, out).into_iter().for_each(|it| self.replay(it));
            }
            Finished::CheckpointWritten(written) => {
                let best = self.votes.certificates().best();
                let certified = best.map_or(0, |best| best.header.checkpoint.number);
                self.executor.on_checkpoint_written(&written, certified);
                match written {
                    Ok(None) => {}
                    Ok(Some(_)) => self.upkeep.on_checkpoint_finished(),
                    Err(error) => self.halt(Halt::CheckpointFailed(error.to_string())),
                }
            }
            Finished::Downloaded(downloaded) => {
                self.catch_up.on_downloaded(downloaded.as_ref().ok(), out);
                match downloaded {
                    Ok(Downloaded::Wholly) if !self.life.is_settled() => {
                        self.reload(self.ledger.last_snapshot())
                    }
                    Ok(_) => {}
                    Err(error) => self.halt(Halt::CheckpointFailed(error.to_string())),
                }
            }
            Finished::Filled(progress) => self.filling.on_progress(progress, out),
            Finished::Upkeep(upkeep) => {
                self.upkeep.on_done(upkeep.as_ref().ok());
                match upkeep {
                    Ok(upkeep) if upkeep.is_log_cut_off => self.repair_log(),
                    Ok(_) => {}
                    Err(error) => self.halt(Halt::UpkeepFailed(error.to_string())),
                }
            }
        }
    }

    fn on_loaded(&mut self, loaded: Loaded) {
        if !self.executor.on_load_ended() {
            return;
        }
        if !loaded.troubles.is_empty() {
            self.votes.on_data_lost(&self.life, &mut self.out);
        }
        loaded.troubles.into_iter().for_each(|trouble| self.out.notify(trouble));
        let number = loaded.state.header().number;
        if loaded.needs_rebase {
            let last = self.ledger.final_certificate().map_or(0, |last| last.number());
            if number < last.min(self.votes.certificates().certified()) {
                self.halt(Halt::FinalStateLost);
            }
            self.out.append(Record::Rebase(number));
        }
        self.executor.install(loaded.state, loaded.checkpoints);
        self.upkeep.on_loaded();
        self.votes.on_loaded(loaded.log_end, number, &mut self.out);
        self.life.begin_catching_up();
    }
}
