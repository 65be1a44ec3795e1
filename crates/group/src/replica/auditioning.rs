//! The replica's side of [auditions](crate::audition).

use headwater_head::Message;

use super::Replica;
use crate::Notice;
use crate::audition::{Audition, Probe, Usage};
use crate::consensus::Seat;
use crate::handover::best;
use crate::interface::Body;

impl Replica {
    pub(super) fn watch_lag(&mut self) {
        if self.stage.is_leading() {
            self.handover.lag.watch(&self.member, &self.mates, &mut self.out);
        }
        self.audition.take_if(|it| it.advance(&self.mates, &mut self.out));
        while let Some(audition) = &mut self.audition
            && let Some((number, due_us, ballast)) = audition.take_ping(&mut self.out)
        {
            if audition.is_toward_peers {
                let ping =
                    Message::Ballast { due_us, bytes: ballast, wanted: audition.wanted_bytes };
                let peer = self.probes.peer_in_turn(number, audition.only_peer);
                self.call(peer, Some(ping));
            } else {
                let ping = Body::Probe(Probe::Ping { due_us, ballast });
                self.mates.send(audition.leader.other(), ping, &mut self.out);
            }
        }
    }

    pub(super) fn on_used(&mut self, usage: Usage) {
        let usage = Usage { received_bytes: self.member.received_bytes(), ..usage };
        let leader = self.consensus.as_ref().filter(|_| self.stage.is_leading());
        let is_sound = |_, trouble: Option<_>| trouble.is_none();
        if let Some(seat) = leader.and_then(|it| best(it, &self.mates, is_sound))
            && let Some(work) = self.handover.lag.on_used(usage, self.now.mono_us)
        {
            self.out.notify(Notice::Lags(self.mates.name(seat).unwrap_or_default().to_owned()));
            self.mates.send(seat, Body::Probe(Probe::Audition(work)), &mut self.out);
        }
    }

    pub(super) fn on_probe(&mut self, seat: Seat, probe: Probe) {
        let now_us = self.now.mono_us;
        match probe {
            Probe::Ping { due_us, .. } => {
                self.mates.send(seat, Body::Probe(Probe::Pong { due_us }), &mut self.out);
            }
            Probe::Pong { due_us } => {
                self.handover.lag.on_pong(due_us, now_us);
                self.audition.iter_mut().for_each(|it| it.on_pong(due_us, now_us));
            }
            Probe::Audition(work) => {
                let has_third = self.mates.health(seat.other()).is_some();
                self.audition = Some(Audition::begin(seat, work, has_third, &mut self.out))
            }
            Probe::Managed { wait_us } => self.handover.on_audition(wait_us, now_us),
        }
    }
}
