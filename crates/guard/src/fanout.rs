//! Paying the other owners, page by page, at the least fee.

use headwater_format::{Operation, Phase};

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
}

impl Default for Fanout {
    fn default() -> Self {
        Self { limit: 1, offered: Vec::new() }
    }
}

impl Fanout {
    /// Call once for each tip.
    pub fn offer(&mut self, context: &Context, duty: DutyOrder, offering: &mut Offering) {
        let offered = std::mem::take(&mut self.offered);
        let Some(on_ledger) = &context.view.head else { return };
        let Phase::Settled { height, paid_pages } = &on_ledger.phase else { return };
        let owners = &on_ledger.certificate.header.other_owners;
        if !offered.is_empty() && offered.iter().all(|index| paid_pages.contains(index)) {
            self.limit = (2 * self.limit).min(MAX_PAGES_IN_FLIGHT);
        }

        // Each member starts on a share of its own. From the next block on it carries on into the
        // others' shares, so it takes over from those that are gone without having to know it.
        let pages = owners.page_count();
        let (start, end) =
            (pages * duty.member / duty.members, pages * (duty.member + 1) / duty.members);
        let reach = if context.view.tip.height > *height { pages } else { end - start };
        let in_turn = (0..reach).map(|step| (start + step) % pages);
        let due: Vec<_> =
            in_turn.filter(|index| !paid_pages.contains(index)).take(self.limit).collect();
        offering.forget(|job| matches!(job, Job::Fanout(index) if !due.contains(&index)));

        let unpaid = (pages as usize).saturating_sub(paid_pages.len());
        let wanted_entries = (2 * self.limit).min(unpaid).min(MAX_PAGES_IN_FLIGHT);
        let mut missing_entries = wanted_entries.saturating_sub(context.fuel.working.len());
        let fee = context.fees.min_fee;
        for index in due {
            let job = Job::Fanout(index);
            if !offering.repeat_if_bidding(job, fee) {
                let Some(inputs) = offering.draw(job, &context.fuel, fee) else { continue };
                let page = (context.knows.page)(index);
                let Some(page) = page.filter(|page| page.index == index && page.belongs_to(owners))
                else {
                    continue;
                };
                let splits =
                    missing_entries > 0 && total(&inputs) / (2 * MIN_PAGES_PER_ENTRY) > fee;
                missing_entries -= usize::from(splits);
                let operation = Operation::Fanout { head: context.head, page };
                offering
                    .send(job, spend(&inputs, fee, Some(operation), &[], 1 + u64::from(splits)));
            }
            self.offered.push(index);
        }
    }
}
