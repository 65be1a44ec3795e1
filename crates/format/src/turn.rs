//! How a head turns from one manifest to the next: from its rounds' seals and ledger events to
//! its headers' `changing` and manifest. See `journal/decisions/amendments.md`.

use headwater_mutants::mutant;

use crate::limits::MAX_OPEN_ROUNDS;
use crate::{
    AmendProposal, Asset, Changing, EventKind, Hash, Header, HeaderVersion, Manifest, RoundInputs,
};

impl Header {
    /// Whether only rounds stand before an amendment's next step, so that an idle head must run
    /// empty ones.
    pub fn wants_rounds(&self) -> bool {
        matches!(self.changing(), Some(Changing::Agreed { .. } | Changing::Turning { .. }))
    }

    /// The new manifest's hash, if this is the last header of the old one.
    pub fn turns_to(&self) -> Option<Hash> {
        self.due_at(self.number.saturating_add(1))
    }

    /// The same, for a header that has been begun and has yet to [`Self::turn`].
    pub fn due_manifest(&self) -> Option<Hash> {
        self.due_at(self.number)
    }

    /// The edition of the round after it.
    pub fn edition_after(&self) -> u32 {
        self.edition() + u32::from(self.turns_to().is_some())
    }

    fn due_at(&self, number: u64) -> Option<Hash> {
        match self.changing()? {
            Changing::Turning { next, round } if round <= number => Some(next),
            _ => None,
        }
    }

    /// Makes this the start of the first header under `new`. The totals follow their members: a
    /// joiner's are zero, and a leaver's are for the caller to put elsewhere.
    pub fn turn(&mut self, old: &Manifest, new: &Manifest) {
        let reseat = |totals: &mut Vec<u64>| {
            let total_of = |key| old.member_funded_by(key).map_or(0, |place| totals[place]);
            *totals = new.funds_keys().iter().map(total_of).collect();
        };
        reseat(&mut self.member_totals);
        if let HeaderVersion::V3 { manifest, edition, changing, assets, .. } = &mut self.version {
            (*manifest, *edition) = (new.hash(), new.edition());
            *changing = Some(Box::new(Changing::Retiring));
            assets.iter_mut().for_each(|row| reseat(&mut row.member_totals));
        }
    }

    /// Takes the step of an amendment that this round brings, if any. The header must have the
    /// round's number, and the totals that it ends with.
    pub fn advance_amendment(&mut self, inputs: &RoundInputs) {
        let takes_in = |kind| inputs.events.iter().any(|event| event.kind == kind);
        // A member that lost its data may have signed rivals of the open rounds, which liars
        // hide. None of those has a number as high as this.
        let past_hidden = |is_hasty| self.number + if is_hasty { 1 } else { MAX_OPEN_ROUNDS };
        let step = match self.changing() {
            None => self.agreed(inputs).map(|manifest| Changing::Agreed {
                manifest,
                round: past_hidden(mutant("name-next-at-once")),
            }),
            Some(Changing::Agreed { manifest, round }) if round <= self.number => {
                Some(Changing::Announcing { next: manifest })
            }
            Some(Changing::Announcing { next })
                if takes_in(EventKind::Announced { manifest: next })
                    || mutant("turn-unannounced") =>
            {
                Some(Changing::Turning { next, round: past_hidden(mutant("turn-at-once")) })
            }
            Some(Changing::Retiring)
                if takes_in(EventKind::Turned { manifest: self.manifest_hash() })
                    || mutant("retire-at-once") =>
            {
                None
            }
            same => same,
        };
        if let HeaderVersion::V3 { changing, .. } = &mut self.version {
            *changing = step.map(Box::new);
        }
    }

    fn agreed(&self, inputs: &RoundInputs) -> Option<Hash> {
        let mut proposed = inputs.parcels.iter().enumerate().map(|(member, parcel)| {
            let proposal = parcel.seal.proposals.amend.as_deref()?;
            let counts = self.is_within(member, proposal) || mutant("leaver-without-limit");
            counts.then_some(proposal.manifest)
        });
        let first = proposed.next()??;
        let is_possible = !self.last && first != self.manifest_hash();
        (is_possible && (proposed.all(|it| it == Some(first)) || mutant("amend-by-one")))
            .then_some(first)
    }

    /// Whether that member owns no more than its proposal allows.
    pub fn is_within(
        &self,
        member: usize,
        AmendProposal { most_owned, .. }: &AmendProposal,
    ) -> bool {
        let most = |asset| most_owned.iter().find(|it| it.0 == asset).map_or(0, |it| it.1);
        let others = self.assets().iter().map(|it| (it.asset, &it.member_totals));
        let mut all = others.chain([(Asset::COIN, &self.member_totals)]);
        most_owned.is_empty() || all.all(|(asset, totals)| totals.get(member) <= Some(&most(asset)))
    }
}
