//! What a member says that its head's manifest now is. See `journal/bugs/a-made-up-manifest.md`.

use headwater_format::{Certificate, HeadId, Manifest};

/// Anyone can write a later manifest that keeps the head's id, with keys and assets of their choice.
/// So this gives one out only for a stated reason.
#[derive(Debug, Clone)]
pub struct ShownManifest(pub(crate) Manifest);

impl From<Manifest> for ShownManifest {
    fn from(shown: Manifest) -> Self {
        Self(shown)
    }
}

impl ShownManifest {
    pub fn head_id(&self) -> HeadId {
        self.0.head_id()
    }

    pub fn edition(&self) -> u32 {
        self.0.edition()
    }

    /// Whether it has no later edition than `known`, and no life that this lacks.
    pub fn is_within(&self, known: &Manifest) -> bool {
        self.edition() <= known.edition() && self.0.stays().all(|(it, _)| known.includes(it))
    }

    /// The head's id vouches for it.
    pub fn first(&self) -> Manifest {
        self.0.first().clone()
    }

    /// The newest edition to which `certificates` lead from `trusted`. Each step takes a header that
    /// names the later manifest, signed by every head key of the earlier one. None leads past a stay.
    pub fn proven_by<'a>(
        &self,
        trusted: &Manifest,
        certificates: impl IntoIterator<Item = &'a Certificate>,
    ) -> Manifest {
        let (shown, mut proven) = (&self.0.within_life_of(trusted), trusted.edition());
        if !shown.includes(trusted) {
            return trusted.clone();
        }
        for certificate in certificates {
            let signers = shown.at(certificate.header.edition());
            let next = certificate.header.next().and_then(|hash| shown.with_hash(hash));
            let named = next.unwrap_or(signers).edition();
            if named > proven
                && signers.speaks_for(shown.at(proven))
                && certificate.verify_in_its_edition(shown).is_ok()
            {
                proven = named;
            }
        }
        shown.through(proven)
    }

    /// For the firm's own member, which enters only a life that its firm has agreed to: the first
    /// manifest of its newest, if that is later than `trusted`.
    pub fn life_on_its_word(self, trusted: &Manifest) -> Manifest {
        let first = self.0.stays().next_back().map_or(0, |(it, _)| it.edition());
        let is_later = first > trusted.edition() && self.0.includes(trusted);
        if is_later { self.0.through(first) } else { trusted.clone() }
    }

    /// For a reader that nothing ties to a head, or that believes the rest of the member's answer too.
    pub fn on_its_word(self) -> Manifest {
        self.0
    }
}
