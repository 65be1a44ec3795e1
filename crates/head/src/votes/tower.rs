//! What the member's watchtower is known to have.

use std::sync::Arc;

use headwater_format::Certificate;
use headwater_mutants::mutant;

use crate::interface::Effect;
use crate::outbox::Outbox;

pub(crate) enum Tower {
    None,
    Unheard,
    Has { stored: Option<u64>, sent: Option<u64> },
}

impl Tower {
    pub(super) fn new(has_tower: bool) -> Self {
        if has_tower { Self::Unheard } else { Self::None }
    }

    pub fn is_unheard(&self) -> bool {
        matches!(self, Self::Unheard)
    }

    pub fn is_behind(&self) -> bool {
        matches!(self, Self::Has { stored, sent } if stored < sent)
    }

    pub(super) fn on_stored(&mut self, number: Option<u64>) {
        match self {
            Self::None => {}
            Self::Unheard => *self = Self::Has { stored: number, sent: None },
            Self::Has { stored, .. } => *stored = number.max(*stored),
        }
    }

    pub(super) fn feed(&mut self, best: Option<&Arc<Certificate>>, out: &mut Outbox) {
        if let Self::Has { stored, sent } = self
            && let Some(best) = best.filter(|it| Some(it.number()) > (*sent).max(*stored))
        {
            *sent = Some(best.number());
            out.push(Effect::ToTower(best.clone()));
        }
    }

    /// The highest snapshot that it lets this member hold.
    pub(super) fn holdable(&self) -> u64 {
        match self {
            Self::None => u64::MAX,
            Self::Unheard => 0,
            Self::Has { .. } if mutant("hold-before-tower") => u64::MAX,
            Self::Has { stored, .. } => stored.unwrap_or(0),
        }
    }
}
