//! Where a round's time goes at this member, for the status and for `headwater bench`, and how much
//! the rounds have saved, for admission.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use headwater_head::{Effect, Event, Message};
use headwater_server::StageTime;
use headwater_store::Record;
use tokio::sync::watch;
use tracing::debug;

use self::Mark::{Chosen, Executed, Heard, Held, Saved, Sealed, Signed, Synced};
use crate::clock::mono_us;

/// More than can be open at once.
const ROUNDS: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mark {
    Sealed,
    /// The last seal is in.
    Heard,
    /// The votes that came with the seals are checked, and the round is on its way to the log.
    Chosen,
    Synced,
    Executed,
    Signed,
    Held,
    Saved,
}

/// The first five are parts of the sixth, in which `sync` and `run` overlap.
const STAGES: [(&str, Mark, Mark); 8] = [
    ("gather", Sealed, Heard),
    ("votes", Heard, Chosen),
    ("sync", Chosen, Synced),
    ("run", Chosen, Executed),
    ("sign", Executed, Signed),
    ("step", Sealed, Signed),
    ("hold", Signed, Held),
    ("save", Held, Saved),
];

pub struct Stages {
    /// By the round's number, modulo [`ROUNDS`]: that number, and when it passed each mark.
    rounds: Vec<(u64, [u64; Saved as usize + 1])>,
    appended: u64,
    /// Chosen rounds, each after its place in the log.
    unsynced: VecDeque<(u64, u64)>,
    totals: watch::Sender<Vec<StageTime>>,
    /// The last rounds that have run, each with how many transfers it applied.
    unsaved: VecDeque<(u64, u32)>,
    saved_transfers: Arc<AtomicUsize>,
}

impl Stages {
    pub fn new() -> Self {
        let none =
            STAGES.map(|(name, ..)| StageTime { stage: name.into(), rounds: 0, total_us: 0 });
        let (rounds, totals) =
            (vec![<_>::default(); ROUNDS as usize], watch::Sender::new(none.into()));
        let (unsynced, unsaved, saved_transfers) = Default::default();
        Self { rounds, appended: 0, unsynced, totals, unsaved, saved_transfers }
    }

    pub fn saved_transfers(&self) -> Arc<AtomicUsize> {
        self.saved_transfers.clone()
    }

    pub fn totals(&self) -> watch::Receiver<Vec<StageTime>> {
        self.totals.subscribe()
    }

    pub fn on_event(&mut self, event: &Event) {
        match event {
            Event::Message { message: Message::Beat(beat), .. } => {
                beat.seal.iter().for_each(|seal| self.mark(seal.round, Heard));
            }
            Event::Durable { records } => {
                while let Some((_, round)) = self.unsynced.pop_front_if(|it| it.0 <= *records) {
                    self.mark(round, Synced);
                }
            }
            _ => {}
        }
    }

    pub fn on_effect(&mut self, effect: &Effect) {
        self.appended += u64::from(matches!(effect, Effect::Append(_)));
        match effect {
            Effect::Send { message: Message::Beat(beat), .. } => {
                beat.header.iter().for_each(|header| self.mark(header.number, Signed));
                beat.hold.iter().for_each(|hold| self.mark(hold.number, Held));
                if let Some(seal) = &beat.seal {
                    [Sealed, Heard].into_iter().for_each(|mark| self.mark(seal.round, mark));
                }
            }
            Effect::Append(Record::Chosen(chosen)) => {
                let round = chosen.parcels[0].seal.round;
                self.unsynced.push_back((self.appended, round));
                self.mark(round, Chosen);
            }
            Effect::Executed(round) => {
                // A member that is catching up runs any number before it saves one.
                if self.unsaved.len() as u64 == ROUNDS {
                    self.unsaved.pop_front();
                }
                self.unsaved.push_back((round.header.number, round.header.transfer_count));
                self.mark(round.header.number, Executed);
            }
            Effect::Saved(number) => {
                while let Some((_, count)) = self.unsaved.pop_front_if(|it| it.0 <= *number) {
                    self.saved_transfers.fetch_add(count as usize, Relaxed);
                }
                self.mark(*number, Saved);
            }
            _ => {}
        }
    }

    fn mark(&mut self, round: u64, mark: Mark) {
        let (number, marks_us) = &mut self.rounds[(round % ROUNDS) as usize];
        if std::mem::replace(number, round) != round {
            *marks_us = Default::default();
        }
        marks_us[mark as usize] = mono_us();
        // A follower has no steps.
        if mark != Saved || marks_us[Sealed as usize] == 0 {
            return;
        }
        // `scripts/trial.py` reads this, to compare the members.
        debug!(round, ?marks_us, "saved");
        self.totals.send_modify(|totals| {
            for (total, (_, from, to)) in totals.iter_mut().zip(STAGES) {
                let (from_us, to_us) = (marks_us[from as usize], marks_us[to as usize]);
                if 0 < from_us && from_us <= to_us {
                    total.rounds += 1;
                    total.total_us += to_us - from_us;
                }
            }
        });
    }
}
