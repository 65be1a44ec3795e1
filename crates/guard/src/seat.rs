//! Whether the ledger's header is under a manifest that the guard's member has agreed to.
//!
//! Those who go on without a firm can sign any dispute fee, so its guard pays for nothing of theirs.

use headwater_format::{Certificate, HeadView, Manifest, PublicKey, SecretKey, Terms};
use headwater_mutants::mutant;

use crate::Guard;

impl Guard {
    /// Whether it pays for disputes at this tip. `best` is its owner's highest certificate.
    pub fn guards(&self, view: &HeadView, best: Option<&Certificate>) -> bool {
        let Some(head) = &view.head else { return true };
        let manifest = view.manifest_after(self.known.newest()).unwrap_or(self.known.newest());
        let shown = head.certificate.header.edition();
        let last_shared = self.given.editions().rfind(|it| manifest.includes(it));
        let shared = last_shared.map_or(0, Manifest::edition);
        let held = best.map_or(shared, |it| it.header.edition());
        // A firm that leaves by an amendment has signed for the manifest that lacks it.
        let before = shown.saturating_sub(1);
        let agreed =
            if manifest.at(before).life() == manifest.at(shown).life() { before } else { shown };
        let has_agreed = match self.firm(manifest) {
            Some(firm) => {
                let has_seat = |edition| manifest.at(edition).member_funded_by(&firm).is_some();
                // Any head can announce a card, so only its operator's manifest makes it a joiner.
                let joins = shown <= shared && self.first_seat(&self.given) > Some(shown);
                joins || (agreed..=shown.max(held)).any(has_seat)
            }
            // A watchtower is not told whose it is. Its member is one of those who signed its certificate.
            // Or else it was to join, and has signed nothing that the head took in place of its manifest.
            None => {
                let may_be_dropped = held <= shared
                    && shown > shared
                    && !has_all_of(manifest.at(shared), &self.given)
                    && !mutant("guard-for-a-dropped-joiner");
                !may_be_dropped
                    && (held..agreed).all(|it| has_all_of(manifest.at(it + 1), manifest.at(it)))
            }
        };
        // A former member may own money in the head, and order its settlement for that.
        let is_ordered = || {
            let own = self.last_own_terms(manifest).filter(|_| self.is_exit);
            own.is_some_and(|own| view.terms(manifest).dispute_fee <= own.dispute_fee)
        };
        has_agreed || is_ordered() || mutant("guard-any-manifest")
    }

    /// Those of the last manifest that lists its member.
    pub(crate) fn last_own_terms(&self, manifest: &Manifest) -> Option<Terms> {
        let firm = self.firm(manifest)?;
        // Others can list a firm again, so this ends at the first that does not.
        let is_in = |it: &&Manifest| it.member_funded_by(&firm).is_some();
        let since = manifest.editions().skip(self.first_seat(manifest).unwrap_or(0) as usize);
        since.skip_while(|it| !is_in(it)).take_while(is_in).last().map(|it| it.terms)
    }

    /// The first edition with the key that it began with. A firm that returns has a new head key.
    fn first_seat(&self, manifest: &Manifest) -> Option<u32> {
        let closer = self.offering.closers.first().map(SecretKey::public);
        let closer = if mutant("a-firm-joins-once") { self.firm(manifest) } else { closer };
        let has_seat = |it: &&Manifest| match closer {
            Some(key) => it.member_closing_with(&key).is_some(),
            None => it.members.iter().any(|card| card.keys.fuel == self.fuel_key()),
        };
        manifest.editions().find(has_seat).map(Manifest::edition)
    }

    /// Its member's funds key. Its card may be only in a proposal that the head has dropped.
    fn firm(&self, manifest: &Manifest) -> Option<PublicKey> {
        let as_given =
            || self.firm_in(&self.given).filter(|_| !mutant("guard-for-a-dropped-joiner"));
        self.firm_in(manifest).or_else(as_given)
    }

    fn firm_in(&self, manifest: &Manifest) -> Option<PublicKey> {
        let mut cards = manifest.editions().flat_map(|it| &it.members);
        let by_closer = self.offering.closers.iter().find_map(|it| manifest.funds_of(&it.public()));
        by_closer.or_else(|| Some(cards.find(|it| it.keys.fuel == self.fuel_key())?.keys.funds))
    }
}

fn has_all_of(next: &Manifest, before: &Manifest) -> bool {
    before.members.iter().all(|it| next.member_funded_by(&it.keys.funds).is_some())
}
