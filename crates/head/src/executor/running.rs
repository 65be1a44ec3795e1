//! The jobs that are running rounds on the state: one, and perhaps another that waits behind it.
//!
//! The trip through the thread that votes can take as long as a round on a crowded machine, and the
//! second job spares a member that is behind that trip. Jobs may run, and end, in either order.

use headwater_mutants::mutant;

use crate::jobs::state::Ran;

pub(super) struct Running {
    /// The last round that it takes from the log, which is to get it again. Zero for a new round.
    pub replays: u64,
    jobs: usize,
    /// The second job's round, which has come back before the first's.
    early: Option<Box<Ran>>,
    /// A job has found the state otherwise than it expected, so any behind it will too.
    has_missed: bool,
}

impl Running {
    pub fn new(replays: u64) -> Self {
        Self { replays, jobs: 1, early: None, has_missed: false }
    }

    /// Whether its only job runs the next new round.
    pub fn has_room(&self) -> bool {
        self.jobs == 1 && self.replays == 0 && self.early.is_none() && !self.has_missed
    }

    pub fn on_queued(&mut self) {
        assert!(self.has_room(), "one round waits behind another");
        self.jobs += 1;
    }

    pub fn is_over(&self) -> bool {
        self.jobs == 0
    }

    /// Returns the rounds that now follow on from the `executed` one, rising.
    pub fn on_ended(&mut self, ran: Option<Box<Ran>>, executed: u64) -> Vec<Ran> {
        self.jobs -= 1;
        self.has_missed |= ran.is_none();
        if ran.as_ref().is_some_and(|it| it.view.header.number > executed + 1)
            && !mutant("take-rounds-as-they-end")
        {
            self.early = ran;
            return Vec::new();
        }
        let early = self.early.take_if(|_| ran.is_some());
        ran.into_iter().chain(early).map(|it| *it).collect()
    }
}
