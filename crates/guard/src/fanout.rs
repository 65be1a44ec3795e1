//! Paying the other owners, page by page, at the least fee.

use std::collections::BTreeSet;
use std::sync::Arc;

use headwater_format::{LifeId, Operation, OtherOwners, Page, PagesPaid, Phase};

use crate::Context;
use crate::bidding::DutyOrder;
use crate::fuel::{spend, total};
use crate::offering::{Job, Offering};

pub(crate) const MAX_PAGES_IN_FLIGHT: usize = 48;
/// Change is split for more pages in flight only while each half pays for this many.
const MIN_PAGES_PER_ENTRY: u64 = 16;

pub(crate) struct Fanout {
    /// Doubles whenever one block takes all that was offered. The ledger's queue so stays a block
    /// or two deep, whether 3,000 members fill it or ten.
    limit: usize,
    offered: Vec<u64>,
    /// The pages of a life before the view's.
    pub earlier: Option<(LifeId, Arc<[Page]>)>,
}

impl Default for Fanout {
    fn default() -> Self {
        Self { limit: 1, offered: Vec::new(), earlier: None }
    }
}

/// A life that has ended, and has unpaid pages.
struct Owing<'a> {
    life: LifeId,
    owners: &'a OtherOwners,
    height: u64,
    paid_pages: &'a BTreeSet<u64>,
}

impl<'a> Owing<'a> {
    fn of(life: LifeId, context: &Context<'a>) -> Option<Self> {
        let own = context.view.head.as_ref().filter(|_| life == context.life);
        let (header, height, paid_pages) = match own.map(|it| (it, &it.phase)) {
            Some((own, Phase::Settled { height, paid_pages })) => {
                (&own.certificate.header, *height, paid_pages)
            }
            _ => {
                let ended = context.view.lives.as_ref()?.ending_of(life)?;
                let PagesPaid::These(paid_pages) = &ended.pages else { return None };
                (&ended.last, ended.height, paid_pages)
            }
        };
        let owners = &header.other_owners;
        ((paid_pages.len() as u64) < owners.page_count()).then_some(Self {
            life,
            owners,
            height,
            paid_pages,
        })
    }
}

impl Fanout {
    /// Call once for each tip.
    pub fn offer(&mut self, context: &Context, duty: DutyOrder, offering: &mut Offering) {
        let offered = std::mem::take(&mut self.offered);
        let mut lives = [context.life].into_iter().chain(self.earlier.as_ref().map(|it| it.0));
        let Some(Owing { life, owners, height, paid_pages }) =
            lives.find_map(|it| Owing::of(it, context))
        else {
            return offering.forget(|job| matches!(job, Job::Fanout(..)));
        };
        if !offered.is_empty() && offered.iter().all(|index| paid_pages.contains(index)) {
            self.limit = (2 * self.limit).min(MAX_PAGES_IN_FLIGHT);
        }

        // Each member starts on a share of its own. From the next block on it carries on into the
        // others' shares, so it takes over from those that are gone without having to know it.
        let pages = owners.page_count();
        let (start, end) =
            (pages * duty.member / duty.members, pages * (duty.member + 1) / duty.members);
        let reach = if context.view.tip.height > height { pages } else { end - start };
        let in_turn = (0..reach).map(|step| (start + step) % pages);
        let due: Vec<_> =
            in_turn.filter(|index| !paid_pages.contains(index)).take(self.limit).collect();
        offering.forget(
            |job| matches!(job, Job::Fanout(of, index) if of != life || !due.contains(&index)),
        );

        let unpaid = (pages as usize).saturating_sub(paid_pages.len());
        let wanted_entries = (2 * self.limit).min(unpaid).min(MAX_PAGES_IN_FLIGHT);
        let mut missing_entries = wanted_entries.saturating_sub(context.fuel.working.len());
        let fee = context.fees.min_fee;
        let kept_for_sync =
            usize::from(!context.view.shows_close() && context.fuel.working.len() > 1);
        for index in due {
            let job = Job::Fanout(life, index);
            if !offering.repeat_if_bidding(job, fee) {
                let has_entry = offering.free_fuel(job, &context.fuel).len() > kept_for_sync;
                let Some(inputs) = offering.draw(job, &context.fuel, fee).filter(|_| has_entry)
                else {
                    continue;
                };
                let page = match &self.earlier {
                    Some((of, pages)) if *of == life => pages.get(index as usize).cloned(),
                    _ => (context.knows.page)(index),
                };
                let Some(page) = page.filter(|page| page.index == index && page.belongs_to(owners))
                else {
                    continue;
                };
                let splits =
                    missing_entries > 0 && total(&inputs) / (2 * MIN_PAGES_PER_ENTRY) > fee;
                missing_entries -= usize::from(splits);
                let operation = Operation::Fanout { head: life, page };
                offering
                    .send(job, spend(&inputs, fee, Some(operation), &[], 1 + u64::from(splits)));
            }
            self.offered.push(index);
        }
    }
}
