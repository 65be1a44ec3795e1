//! The status of a firm that has yet to join, or has left. It sees no rounds, so its newest header
//! may be an old one from the ledger, and says little of the present.

use headwater_api::{AmendmentStatus, AmendmentStep, Membership};
use headwater_format::Header;
use headwater_mutants::mutant;

use super::Report;

impl Report<'_> {
    pub fn membership(&self) -> Membership {
        let (manifest, best) = (&self.identity.manifest, self.votes.certificates().best());
        let on_ledger = self.ledger.view().and_then(|view| view.head.as_ref());
        let newest = best.map(|it| &it.header).or(on_ledger.map(|it| &it.certificate.header));
        let is_before_joining = |edition| {
            edition < manifest.edition()
                && self.amending.place_under(manifest.at(edition)).is_none()
        };
        match newest.map(Header::edition_after) {
            _ if self.life.has_left() => Membership::Left,
            Some(edition) if is_before_joining(edition) => Membership::Joining,
            _ => Membership::Member,
        }
    }

    /// The main ledger also shows certificates from before this firm joined, and after it left.
    pub(super) fn newest_signed(&self) -> u64 {
        let own = self.votes.signing().own_signatures().last().map(|(header, _)| header.number);
        let best = self.votes.certificates().best().map(|best| &best.header);
        let mut headers = best.into_iter().chain(self.header_at_leaving());
        let is_own =
            |it: &&Header| self.amending.is_member_under(it) || mutant("count-others-snapshots");
        own.or_else(|| Some(headers.find(is_own)?.number)).unwrap_or(0)
    }

    /// It has left, and the head has gone on without it for good.
    pub(super) fn is_gone(&self) -> bool {
        let best = self.votes.certificates().best();
        self.life.has_left()
            && self.leavers_amendment().is_none()
            && best.is_some_and(|it| !self.amending.is_member_under(&it.header))
    }

    pub(super) fn has_settled_without_it(&self) -> bool {
        let last = self.ledger.final_certificate().filter(|_| self.life.has_left());
        last.is_some_and(|it| !self.amending.is_member_under(&it.header) || self.has_given_up())
    }

    /// The last one that gives a leaver a total of its own.
    pub(super) fn header_at_leaving(&self) -> Option<&Header> {
        let known = self.identity.known.get();
        self.executor.header().filter(|it| {
            self.life.has_left()
                && self.amending.is_member_under(it)
                && self.amending.place_under(known.at(it.edition_after())).is_none()
        })
    }

    /// Always the one that brings it in. Members tell it nothing until all have approved.
    pub(super) fn joiners_amendment(&self) -> Option<AmendmentStatus> {
        let manifest = self.identity.manifest.hash();
        let shown = self.amendment().filter(|it| it.manifest == manifest);
        let unshown = AmendmentStatus {
            manifest,
            step: AmendmentStep::Approving,
            waiting_for: Vec::new(),
            obstacle: None,
            refuses_transfers: true,
        };
        shown.or((!self.life.is_closing()).then_some(unshown))
    }

    /// The one that takes it out, until a header without it is final.
    pub(super) fn leavers_amendment(&self) -> Option<AmendmentStatus> {
        let best = &self.votes.certificates().best()?.header;
        let without = (!self.amending.is_member_under(best)).then_some(best.number);
        let first_without = self.header_at_leaving().map(|last| last.number + 1).or(without);
        let final_number = self.ledger.view().map(|view| view.final_number);
        let is_final = first_without.is_some_and(|first| Some(first) <= final_number);
        let is_over = is_final || self.ledger.final_certificate().is_some();
        (!is_over).then(|| AmendmentStatus {
            manifest: self.identity.known.get().at(best.edition_after()).hash(),
            step: if without.is_some() { AmendmentStep::Retiring } else { AmendmentStep::Turning },
            waiting_for: Vec::new(),
            obstacle: None,
            refuses_transfers: true,
        })
    }
}
