//! What the member wants its watchtower to have, and what it is known to have.
//!
//! Invariants: a header may be signed only once the watchtower has shown its mark, and a snapshot may
//! be held only once it has shown the certificate, and no doubt covers it. A doubt, and the marks of
//! earlier processes, are in the log before anything more is signed. They bind the member from
//! there, also if the watchtower loses its disk or is taken away.

use std::sync::Arc;

use headwater_format::{Certificate, Hash, decode, encode};
use headwater_marks::{Contact, Doubt, Memory, Reply};
use headwater_mutants::mutant;
use headwater_step::LogPosition;
use headwater_store::{Record, Summary};

use crate::interface::Effect;
use crate::notice::Notice;
use crate::outbox::Outbox;

pub(crate) struct Tower {
    is_listed: bool,
    heard: Option<Heard>,
    wanted: Memory,
    /// Of the last change to `wanted` that the log's rounds do not show.
    logged_at: LogPosition,
    final_number: u64,
    has_news: bool,
    announced: Option<Doubt>,
}

#[derive(Default)]
struct Heard {
    /// As of its last reply. It may come back with less.
    kept: Memory,
    /// The highest of `kept` that it showed while it could have enforced it.
    vouched: u64,
    is_ready: bool,
    asked_us: Option<u64>,
}

impl Tower {
    pub(super) fn new(is_listed: bool, summary: &Summary) -> Self {
        let logged = summary.marks.as_deref().filter(|_| !mutant("forget-doubt"));
        // Those that do not decode have been noted as damage, and the watchtower gives them back.
        let wanted = logged.and_then(|bytes| decode(bytes).ok());
        Self {
            is_listed,
            heard: None,
            has_news: wanted.is_some(),
            wanted: wanted.unwrap_or_default(),
            logged_at: LogPosition::default(),
            final_number: 0,
            announced: None,
        }
    }

    pub(super) fn is_listed(&self) -> bool {
        self.is_listed
    }

    pub fn is_unheard(&self) -> bool {
        self.is_listed && self.heard.is_none()
    }

    /// Whether it is out of reach, or says that it is not ready.
    pub fn is_out(&self) -> bool {
        self.is_unheard() || self.heard.as_ref().is_some_and(|it| !it.is_ready)
    }

    pub fn is_behind(&self) -> bool {
        self.heard.as_ref().is_some_and(|it| it.kept != self.wanted)
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.wanted.doubt()
    }

    /// The reply's certificate has been verified, and `best` is no lower.
    pub(super) fn on_reply(
        &mut self,
        reply: Reply,
        best: Option<&Arc<Certificate>>,
        out: &mut Outbox,
    ) {
        if !self.is_listed {
            return;
        }
        let (is_ready, mut kept) = (reply.obstacle.is_none(), reply.memory);
        kept.end_doubt(self.final_number);
        self.has_news |= best.is_some_and(|best| self.wanted.raise(best));
        let before = self.wanted.clone();
        self.wanted.recall(&kept);
        if self.wanted != before {
            self.has_news = true;
            if self.doubt().is_some() || !mutant("log-only-doubts") {
                self.log(out);
            }
        }
        let heard = self.heard.get_or_insert_default();
        heard.is_ready = is_ready;
        let number = kept.number().unwrap_or(0);
        heard.vouched = if heard.is_ready { number } else { number.min(heard.vouched) };
        heard.kept = kept;
    }

    pub(super) fn on_lost(&mut self) {
        if let Some(heard) = &mut self.heard {
            heard.is_ready = false;
        }
    }

    /// Tells it what is new. The rounds of `marks` are about to be signed, and follow on from `best`.
    pub(super) fn feed(
        &mut self,
        best: Option<&Arc<Certificate>>,
        marks: impl Iterator<Item = (u64, Hash)>,
        final_number: u64,
        out: &mut Outbox,
    ) {
        let before = self.doubt();
        self.final_number = final_number;
        self.has_news |= self.wanted.end_doubt(final_number);
        self.has_news |= best.is_some_and(|best| self.wanted.raise(best));
        let last = self.last_to_mark();
        for (number, hash) in marks.take_while(|(number, _)| Some(*number) <= last) {
            let is_new = self.wanted.mark(number, hash);
            self.has_news |= is_new;
            // No reply will come, to have it signed.
            if is_new && !self.is_listed {
                out.poll_again();
            }
        }
        let doubt = self.doubt();
        if doubt != before {
            self.log(out);
        }
        if self.has_news {
            self.send(out);
        }
        if std::mem::replace(&mut self.announced, doubt) != doubt {
            doubt.inspect(|&Doubt { from, through }| out.notify(Notice::InDoubt { from, through }));
        }
    }

    /// With no watchtower, only the marks that one has left behind need comparing.
    fn last_to_mark(&self) -> Option<u64> {
        if self.is_listed { Some(u64::MAX) } else { self.highest_mark() }
    }

    fn log(&mut self, out: &mut Outbox) {
        self.logged_at = out.append(Record::Marks(encode(&self.wanted)));
    }

    fn send(&mut self, out: &mut Outbox) {
        let Some(&Heard { asked_us, .. }) = self.heard.as_ref() else {
            return self.has_news = true;
        };
        let (memory, final_number) = (self.wanted.clone(), self.final_number);
        out.push(Effect::ToTower(Arc::new(Contact { memory, final_number, asked_us })));
        self.has_news = false;
    }

    /// Makes contact for the reads that wait, if `asked_us` is a new question.
    pub(super) fn ask(&mut self, asked_us: Option<u64>, out: &mut Outbox) {
        if let Some(heard) = &mut self.heard
            && asked_us > heard.asked_us
        {
            heard.asked_us = asked_us;
            self.send(out);
        }
    }

    /// It may be an earlier process's, for a round that no peer has given back.
    pub(super) fn highest_mark(&self) -> Option<u64> {
        self.wanted.highest_mark()
    }

    /// Header 0 follows from the manifest, so it has no second version.
    pub(super) fn lets_sign(&self, number: u64, hash: Hash, out: &Outbox) -> bool {
        let is_marked = match &self.heard {
            Some(heard) => heard.kept.has_mark(number, hash),
            None if self.is_listed => false,
            None => Some(number) > self.highest_mark() || self.wanted.has_mark(number, hash),
        };
        let is_logged = out.is_durable(self.logged_at) || mutant("sign-before-doubt");
        number == 0 || (is_logged && (is_marked || mutant("sign-before-mark")))
    }

    /// The highest snapshot that it lets this member hold.
    pub(super) fn holdable(&self) -> u64 {
        let stored = match &self.heard {
            None if self.is_listed => 0,
            Some(heard) if !mutant("hold-before-tower") => heard.vouched,
            _ => u64::MAX,
        };
        let doubt = self.doubt().filter(|_| !mutant("hold-in-doubt"));
        doubt.map_or(stored, |doubt| stored.min(doubt.from.saturating_sub(1)))
    }
}

#[cfg(test)]
mod tests {
    use headwater_mutants::with_mutant;

    use super::*;
    use crate::config::Now;

    #[test]
    fn marks_that_do_not_decode_are_taken_from_the_watchtower() {
        let (mut out, mut memory) =
            (Outbox::new(Now { mono_us: 0, wall_ms: 0 }), Memory::default());
        let mut tower = Tower::new(true, &Summary { marks: Some(vec![1]), ..Summary::default() });
        assert!(!tower.lets_sign(1, Hash([2; 32]), &out));
        memory.mark(1, Hash([1; 32]));
        tower.on_reply(
            Reply { memory, obstacle: None, asked_us: None, predates_stays: false },
            None,
            &mut out,
        );
        assert!(tower.wanted.has_mark(1, Hash([1; 32])));
    }

    #[test]
    fn a_round_is_signed_anew_only_once_the_doubt_is_on_disk() {
        let script = || {
            let (mut out, mut memory) =
                (Outbox::new(Now { mono_us: 0, wall_ms: 0 }), Memory::default());
            let (mut tower, anew) = (Tower::new(true, &Summary::default()), Hash([2; 32]));
            let reply =
                |memory| Reply { memory, obstacle: None, asked_us: None, predates_stays: false };
            memory.mark(1, Hash([1; 32]));
            tower.on_reply(reply(memory), None, &mut out);
            out.on_durable(1);
            tower.feed(None, [(1, anew)].into_iter(), 0, &mut out);
            tower.on_reply(reply(tower.wanted.clone()), None, &mut out);
            let before = tower.lets_sign(1, anew, &out);
            out.on_durable(2);
            [before, tower.lets_sign(1, anew, &out)]
        };
        assert_eq!(script(), [false, true]);
        assert_eq!(with_mutant("sign-before-doubt", script), Some([true, true]));
    }
}
