//! What the member wants its watchtower to have, and what it is known to have.
//!
//! Invariant: a header may be signed only once the watchtower has shown its mark, and a snapshot may
//! be held only once it has shown the certificate, and no doubt covers it.

use std::sync::Arc;

use headwater_format::{Certificate, Hash};
use headwater_marks::{Contact, Doubt, Memory, Reply};
use headwater_mutants::mutant;

use crate::interface::Effect;
use crate::notice::Notice;
use crate::outbox::Outbox;

pub(crate) enum Tower {
    None,
    Unheard,
    Heard(Box<Heard>),
}

#[derive(Default)]
pub(crate) struct Heard {
    wanted: Memory,
    /// As of its last reply. It may come back with less.
    kept: Memory,
    /// The highest of `kept` that it showed while it could have enforced it.
    vouched: u64,
    is_ready: bool,
    final_number: u64,
    asked_us: Option<u64>,
    has_news: bool,
    announced: Option<Doubt>,
}

impl Heard {
    fn send(&mut self, out: &mut Outbox) {
        let Self { final_number, asked_us, .. } = *self;
        let contact = Contact { memory: self.wanted.clone(), final_number, asked_us };
        out.push(Effect::ToTower(Arc::new(contact)));
        self.has_news = false;
    }
}

impl Tower {
    pub(super) fn new(has_tower: bool) -> Self {
        if has_tower { Self::Unheard } else { Self::None }
    }

    pub fn is_unheard(&self) -> bool {
        matches!(self, Self::Unheard)
    }

    /// Whether it is out of reach, or says that it is not ready.
    pub fn is_out(&self) -> bool {
        self.is_unheard() || self.heard().is_some_and(|it| !it.is_ready)
    }

    pub fn is_behind(&self) -> bool {
        self.heard().is_some_and(|it| it.kept != it.wanted)
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.heard()?.wanted.doubt()
    }

    fn heard(&self) -> Option<&Heard> {
        if let Self::Heard(heard) = self { Some(heard) } else { None }
    }

    /// The reply's certificate has been verified, and `best` is no lower.
    pub(super) fn on_reply(&mut self, reply: Reply, best: Option<&Arc<Certificate>>) {
        if self.is_unheard() {
            *self = Self::Heard(Box::default());
        }
        let Self::Heard(heard) = self else { return };
        let (before, mut kept) = (heard.wanted.clone(), reply.memory);
        kept.end_doubt(heard.final_number);
        best.into_iter().for_each(|best| _ = heard.wanted.raise(best));
        heard.wanted.recall(&kept);
        heard.has_news |= heard.wanted != before;
        heard.is_ready = reply.obstacle.is_none();
        let number = kept.number().unwrap_or(0);
        heard.vouched = if heard.is_ready { number } else { number.min(heard.vouched) };
        heard.kept = kept;
    }

    pub(super) fn on_lost(&mut self) {
        if let Self::Heard(heard) = self {
            heard.is_ready = false;
        }
    }

    /// Tells it what is new. The `headers` are about to be signed, and follow on from `best`.
    pub(super) fn feed(
        &mut self,
        best: Option<&Arc<Certificate>>,
        headers: impl Iterator<Item = (u64, Hash)>,
        final_number: u64,
        out: &mut Outbox,
    ) {
        let Self::Heard(heard) = self else { return };
        heard.final_number = final_number;
        let Heard { wanted, has_news, .. } = &mut **heard;
        *has_news |= wanted.end_doubt(final_number);
        *has_news |= best.is_some_and(|best| wanted.raise(best));
        headers.for_each(|(number, hash)| *has_news |= wanted.mark(number, hash));
        let doubt = wanted.doubt();
        if *has_news {
            heard.send(out);
        }
        if std::mem::replace(&mut heard.announced, doubt) != doubt {
            doubt.inspect(|&Doubt { from, through }| out.notify(Notice::InDoubt { from, through }));
        }
    }

    /// Makes contact for the reads that wait, if `asked_us` is a new question.
    pub(super) fn ask(&mut self, asked_us: Option<u64>, out: &mut Outbox) {
        if let Self::Heard(heard) = self
            && asked_us > heard.asked_us
        {
            heard.asked_us = asked_us;
            heard.send(out);
        }
    }

    /// It may be an earlier process's, for a round that no peer has given back.
    pub(super) fn highest_mark(&self) -> Option<u64> {
        self.heard()?.wanted.highest_mark()
    }

    /// Header 0 follows from the manifest, so it has no second version.
    pub(super) fn lets_sign(&self, number: u64, hash: Hash) -> bool {
        let is_marked = |it: &Heard| it.kept.has_mark(number, hash);
        matches!(self, Self::None)
            || number == 0
            || self.heard().is_some_and(is_marked)
            || mutant("sign-before-mark")
    }

    /// The highest snapshot that it lets this member hold.
    pub(super) fn holdable(&self) -> u64 {
        let stored = match self {
            Self::None => u64::MAX,
            Self::Unheard => 0,
            Self::Heard(_) if mutant("hold-before-tower") => u64::MAX,
            Self::Heard(heard) => heard.vouched,
        };
        let doubt = self.doubt().filter(|_| !mutant("hold-in-doubt"));
        doubt.map_or(stored, |doubt| stored.min(doubt.from.saturating_sub(1)))
    }
}
