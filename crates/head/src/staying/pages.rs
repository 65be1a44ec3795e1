//! Sees that the other owners of earlier lives are paid, though the state has dropped them.
//!
//! Their pages are mostly paid before the stay is final. Any that are left are rebuilt from the store.

use std::sync::Arc;

use headwater_format::{HeadView, LifeId, Page, PagesPaid};
use headwater_guard::Guard;
use headwater_mutants::mutant;
use headwater_store::Payable;

use crate::config::Identity;
use crate::jobs::Task;
use crate::outbox::Outbox;

/// History may be on its way from peers, and each try loads a whole state.
const RETRY_BLOCKS: u64 = 10;

#[derive(Default)]
pub(crate) struct EarlierPages {
    /// The life whose pages the guard has.
    lent: Option<LifeId>,
    is_rebuilding: bool,
    /// The tip's at the last try. One life whose history is gone must not hold up the others.
    tried: Option<(u64, LifeId)>,
}

/// The lives before `own` whose pages no final block has paid, each with whether the tip has.
fn owing(
    view: &HeadView,
    own: LifeId,
) -> impl Iterator<Item = (&headwater_format::EndedLife, bool)> + Clone {
    let earlier = view.lives.iter().flat_map(|it| &it.ended).take_while(move |it| it.life != own);
    earlier.filter_map(|it| match it.pages {
        PagesPaid::These(_) => Some((it, false)),
        PagesPaid::All { height } => (height > view.last_final.height).then_some((it, true)),
    })
}

impl EarlierPages {
    /// The oldest snapshot of an earlier life that the store must be able to rebuild.
    pub fn oldest_needed(view: &HeadView, own: LifeId) -> Option<Payable> {
        let oldest = owing(view, own).next().filter(|_| !mutant("forget-earlier-pages"));
        oldest.map(|(it, _)| Payable::of(&it.last))
    }

    pub fn advance(
        &mut self,
        (view, own): (&HeadView, LifeId),
        identity: &Identity,
        guard: &mut Guard,
        out: &mut Outbox,
    ) {
        let unpaid = owing(view, own).filter(|it| !it.1).map(|it| it.0);
        if self.lent.take_if(|lent| unpaid.clone().all(|it| it.life != *lent)).is_some() {
            guard.set_earlier_pages(None);
        }
        let is_resting = self.tried.is_some_and(|it| view.tip.height < it.0 + RETRY_BLOCKS);
        let after_tried =
            unpaid.clone().skip_while(|it| Some(it.life) != self.tried.map(|it| it.1));
        let next = after_tried.skip(1).chain(unpaid).next();
        if let Some(ended) =
            next.filter(|_| self.lent.is_none() && !self.is_rebuilding && !is_resting)
        {
            (self.is_rebuilding, self.tried) = (true, Some((view.tip.height, ended.life)));
            let (manifest, hash_seed) = (identity.known.get(), identity.incarnation.nonce);
            out.run(Task::EarlierPages {
                life: ended.life,
                last: Box::new(ended.last.clone()),
                manifest,
                hash_seed,
            });
        }
    }

    pub fn on_rebuilt(&mut self, life: LifeId, pages: Option<Arc<[Page]>>, guard: &mut Guard) {
        self.is_rebuilding = false;
        if let Some(pages) = pages {
            (self.lent, self.tried) = (Some(life), None);
            guard.set_earlier_pages(Some((life, pages)));
        }
    }
}
