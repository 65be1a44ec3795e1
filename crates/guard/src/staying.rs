//! A guard's part in a stay: offering it, affording it, and following the head into its next life.

use std::sync::Arc;

use headwater_format::{
    BlockRef, Certificate, HeadOnLedger, HeadView, Header, LifeId, Operation, Page, PagesPaid, Stay,
};
use headwater_mutants::mutant;

use crate::fuel::{ExitFuel, priced, reserve_amount};
use crate::{Context, Guard};

/// A ledger that knows no stays must not keep the owner's money for ever. So in one of this many
/// blocks it is offered a `Settle`, which displaces no stay.
const SETTLE_EVERY_BLOCKS: u64 = 4;
/// Besides the one that an exit's fuel counts on. Liars can bring on a contest at each stage.
const FURTHER_CONTESTS: u64 = 3;

#[derive(Default)]
pub(crate) struct Staying {
    stay: Option<Box<Stay>>,
    /// The last tip at which the stay was due, and how many there have been since it last landed.
    due_at: Option<BlockRef>,
    tries: u64,
}

impl Staying {
    /// A rollback may erase it, and a `Settle` in its place would then end the head.
    pub fn on_landed(&mut self) {
        if !mutant("an-erased-stay-counts-as-refused") {
            self.tries = 0;
        }
    }

    /// What ends a life whose window is over.
    pub fn settlement(&mut self, context: &Context, on_ledger: &HeadOnLedger) -> Operation {
        let follows = |stay: &&Stay| {
            let next = on_ledger.next_life(context.manifest, &stay.stayers);
            next.is_ok_and(|(_, first)| first == stay.certificate.header)
                || mutant("offer-an-outdated-stay")
        };
        let tip = context.view.tip;
        let stay = self.stay.as_deref().filter(follows).filter(|_| {
            self.tries += u64::from(self.due_at.replace(tip) != Some(tip));
            !self.tries.is_multiple_of(SETTLE_EVERY_BLOCKS) || mutant("only-ever-stay")
        });
        let settle = Operation::Settle { head: context.life, last: None };
        stay.map_or(settle, |stay| Operation::Stay(stay.clone().into()))
    }
}

impl Guard {
    /// It offers that in place of a `Settle`, as long as it follows from the ledger's header.
    pub fn set_stay(&mut self, stay: Option<&Stay>) {
        if self.disputes.staying.stay.as_deref() != stay {
            self.disputes.staying =
                Staying { stay: stay.cloned().map(Box::new), ..Staying::default() };
            self.last_inputs.iter_mut().for_each(|it| it.is_stay_news = true);
        }
    }

    /// Whether a stay that is final has paid its owner out, who then needs no reserve.
    pub(crate) fn is_left_out(&self, view: &HeadView) -> bool {
        let Some((ended, lives)) = view.final_stays().next().zip(view.lives.as_ref()) else {
            return false;
        };
        let is_in = |it: &Header| self.offering.closer(lives.manifest.at(it.edition())).is_some();
        is_in(&ended.last) && !is_in(&ended.next.header) && !mutant("keep-a-reserve-when-left-out")
    }

    /// All pages of a life before the one that its views show.
    pub fn set_earlier_pages(&mut self, pages: Option<(LifeId, Arc<[Page]>)>) {
        self.fanout.earlier = pages;
    }

    /// What a stay takes: this exit, every page, and then a whole reserve, without which the new
    /// life would sign nothing.
    pub fn stay_fuel(&self, view: &HeadView, best: Option<&Certificate>) -> ExitFuel {
        let exit = self.exit_fuel(view, best);
        let terms = priced(&view.terms(self.known.newest()), view.min_fee);
        let headers = best.into_iter().chain(view.head.as_ref().map(|it| &it.certificate));
        let own = headers.map(|it| it.header.other_owners.page_count()).max().unwrap_or(0);
        let earlier = view.lives.iter().flat_map(|it| &it.ended).map(|it| match &it.pages {
            PagesPaid::These(paid) => it.last.other_owners.page_count() - paid.len() as u64,
            PagesPaid::All { .. } => 0,
        });
        // One more contest is for the header that the ledger has, and one fee reshapes the rest.
        let fees = terms.dispute_fee.saturating_mul(FURTHER_CONTESTS + 2);
        let pages = view.min_fee.saturating_mul(earlier.fold(own, u64::saturating_add));
        let more = [fees, pages, reserve_amount(&terms)];
        ExitFuel { needs: more.into_iter().fold(exit.needs, u64::saturating_add), ..exit }
    }

    /// The owner chooses the life, by asking for its view. False for one that the guard has left.
    pub(crate) fn follow(&mut self, view: &HeadView) -> bool {
        let Some(head) = &view.head else { return self.known.in_force().is_of_first_life() };
        self.known.follow(view);
        let life = self.known.in_force().life();
        if std::mem::replace(&mut self.life, life) != life && !mutant("picks-outlive-a-stay") {
            (self.disputes, self.funding, self.waits) = Default::default();
        }
        head.life() == life
    }
}
