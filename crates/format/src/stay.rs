//! A stay: who goes on after a settlement, their consent, and the manifest and headers that follow
//! from it. See `journal/decisions/the-stay.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_mutants::mutant;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_EDITIONS;
use crate::{
    Amends, Amounts, Asset, BadCertificate, Beginning, Certificate, Claim, Domain, Hash,
    HeadOnLedger, Header, HeaderRef, HeaderVersion, Life, LifeId, Manifest, OtherOwners,
    RoundInputs, SecretKey, Signature, all_valid, approved_hash, hash_of, record_hash_of,
};

/// Rising places in the manifest of the life that ends.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Stayers(pub Vec<u8>);

/// Settles a life whose window is over, and begins the next with these members' money.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stay {
    /// The one that ends.
    pub life: LifeId,
    pub stayers: Stayers,
    /// Each stayer's [`Stayers::consent`].
    pub consents: Vec<Signature>,
    /// The first of the next life. Its manifest names the header that the life before is settled on.
    pub certificate: Certificate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum BadStay {
    #[error("the stayers must be places in the manifest, in rising order")]
    Places,
    #[error("over half of the members must stay")]
    Minority,
    #[error("all members have agreed to end the head")]
    Last,
    #[error("an amendment has been announced, and the ledger has no header under its manifest")]
    Amending,
    #[error("the head has no edition or snapshot number left for another life")]
    Exhausted,
    #[error("the stay does not follow from the header and the deposits that the ledger has")]
    OtherHeader,
    #[error("a stayer's funds key has not consented to this list under this manifest")]
    Consent,
    #[error(transparent)]
    Certificate(#[from] BadCertificate),
}

impl Stayers {
    /// All of `manifest`'s members but those at these places.
    pub fn without(manifest: &Manifest, gone: &[usize]) -> Self {
        let places = (0..manifest.members.len()).filter(|place| !gone.contains(place));
        Self(places.map(|place| place as u8).collect())
    }

    pub fn places(&self) -> impl Iterator<Item = usize> + '_ {
        self.0.iter().map(|&place| place.into())
    }

    pub fn has(&self, place: usize) -> bool {
        self.places().any(|it| it == place)
    }

    /// A minority must not take the head's id, or the others' payments could never end.
    pub fn check(&self, manifest: &Manifest) -> Result<(), BadStay> {
        let members = manifest.members.len();
        if !self.0.is_sorted_by(|a, b| a < b) || self.places().any(|place| place >= members) {
            return Err(BadStay::Places);
        }
        let is_majority = 2 * self.0.len() > members || mutant("a-minority-stays");
        if is_majority { Ok(()) } else { Err(BadStay::Minority) }
    }

    /// By a stayer's funds key, or the thief of a head key would need only half of the members to
    /// take that firm's money. It names no header, so it can be signed ahead.
    pub fn consent(&self, manifest: &Manifest, funds: &SecretKey) -> Signature {
        funds.sign(Domain::Stay, &self.digest(manifest))
    }

    /// That `signature` is the consent of the member at `place`, which must be in `manifest`.
    pub fn claim(&self, manifest: &Manifest, place: usize, signature: Signature) -> Claim {
        let (hash, key) = (self.digest(manifest), manifest.members[place].keys.funds);
        Claim { domain: Domain::Stay, hash, key, signature }
    }

    fn digest(&self, manifest: &Manifest) -> Hash {
        let manifest = (!mutant("consent-outlives-its-manifest")).then(|| manifest.hash());
        let list = if mutant("consent-to-any-list") { &[][..] } else { &self.0 };
        hash_of("stay", &(manifest.unwrap_or_default(), list))
    }
}

/// What the main ledger has of a life when its window is over.
#[derive(Clone, Copy)]
pub struct Closed<'a> {
    /// That of `header`.
    pub manifest: &'a Manifest,
    pub header: &'a Header,
    pub has_announced: bool,
    pub absorbed: u64,
    pub balance: &'a Amounts,
}

impl Closed<'_> {
    /// The first manifest of the life in which `stayers` go on, without [`Manifest::earlier`].
    pub fn next_manifest(&self, stayers: &Stayers) -> Result<Manifest, BadStay> {
        let Self { manifest, header, .. } = *self;
        stayers.check(manifest)?;
        if header.last && !mutant("stay-after-last") {
            return Err(BadStay::Last);
        }
        // Some nodes may have the announced manifest in force, and the stay's has its edition.
        if self.has_announced && !mutant("stay-while-announced") {
            return Err(BadStay::Amending);
        }
        let after = match mutant("manifest-names-no-header") {
            true => HeaderRef { number: header.number, hash: Hash::default() },
            false => header.reference(),
        };
        let (refunds, refunded) = self.uncredited().ok_or(BadStay::OtherHeader)?;
        let beginning = Beginning { after, refunds, refunded };
        if beginning.first_signed() == u64::MAX || manifest.edition() + 1 >= MAX_EDITIONS {
            return Err(BadStay::Exhausted);
        }
        let amends = Amends { life: Life::Begins(beginning), ..manifest.next_amends() };
        let members = stayers.places().map(|place| manifest.members[place].clone()).collect();
        Ok(Manifest { version: 3, amends: Some(amends.into()), members, ..manifest.alone() })
    }

    fn uncredited(&self) -> Option<(u64, Amounts)> {
        if mutant("refunds-not-counted") {
            return Some(Default::default());
        }
        let mut value = self.balance.clone();
        value.extend(self.header.withdrawn().iter());
        self.header.deposited().iter().try_for_each(|(asset, sum)| value.take(asset, sum))?;
        Some((self.absorbed.checked_sub(self.header.deposits.count)?, value))
    }
}

impl HeadOnLedger {
    /// The manifest and the header with which `stayers` would go on, if the life were settled as it
    /// stands. `manifest` is that of the ledger's header, or a later one.
    pub fn next_life(
        &self,
        manifest: &Manifest,
        stayers: &Stayers,
    ) -> Result<(Manifest, Header), BadStay> {
        let header = &self.certificate.header;
        let old = &manifest.through(header.edition());
        if old.hash() != header.manifest_hash() {
            return Err(BadStay::OtherHeader);
        }
        let newest = self.amended.as_ref().map_or(0, |it| it.manifest.edition());
        let (has_announced, Self { absorbed, balance, .. }) = (newest > old.edition(), self);
        let closed = Closed { manifest: old, header, has_announced, absorbed: *absorbed, balance };
        let new = closed.next_manifest(stayers)?;
        let first = header.first_of_life(old, &new);
        Ok((new.after(old), first))
    }
}

impl RoundInputs {
    /// Those of a round that nobody seals, as it follows from a stay.
    pub fn derived(number: u64) -> Self {
        Self { number, parcels: Vec::new(), events: Vec::new(), forged: Vec::new() }
    }
}

impl Header {
    /// The first that is signed under `new`, which begins a life after this header of `old`.
    pub fn first_of_life(&self, old: &Manifest, new: &Manifest) -> Self {
        let (mut header, last) = (self.clone(), new.beginning().map_or(0, Beginning::first_signed));
        for number in self.number..last {
            header.begin_round(&RoundInputs::derived(number + 1), 3);
            header.end_derived(old, new);
        }
        header
    }

    /// Finishes a header that has begun one of the derived rounds with which `new` follows `old`.
    pub fn end_derived(&mut self, old: &Manifest, new: &Manifest) {
        self.transfer_count = 0;
        self.set_roots(self.root_over(Vec::new()), record_hash_of(&[], &[], &[]));
        if let Some(beginning) = new.beginning().filter(|_| self.edition() < new.edition()) {
            self.turn(old, new);
            self.pay_out(beginning);
        }
    }

    /// Whatever the members who are left do not own counts as withdrawn. A refunded deposit counts
    /// as deposited too, because the ledger has given it a number.
    fn pay_out(&mut self, Beginning { refunds, refunded, .. }: &Beginning) {
        let kept = |totals: &[u64]| totals.iter().map(|&it| u128::from(it)).sum::<u128>();
        for (asset, _) in refunded.without_coin().iter() {
            self.asset_mut(asset);
        }
        self.deposits.count = self.deposits.count.saturating_add(*refunds);
        self.deposits.total = self.deposits.total.saturating_add(refunded.of(Asset::COIN));
        self.deposits.approved = approved_hash(&[]);
        self.withdrawals.total = self.deposits.total.saturating_sub(kept(&self.member_totals));
        self.other_owners = OtherOwners::default();
        if let HeaderVersion::V3 { assets, changing, .. } = &mut self.version {
            *changing = None;
            for row in assets {
                row.deposited = row.deposited.saturating_add(refunded.of(row.asset));
                row.withdrawn = row.deposited.saturating_sub(kept(&row.member_totals));
                row.other_total = 0;
            }
        }
    }
}

impl Stay {
    /// `new` is what [`Closed::next_manifest`] gives for `last`, a header of `old`. Each names the
    /// one before by its hash, so the verdict holds on every fork.
    pub fn verify(&self, last: &Header, old: &Manifest, new: &Manifest) -> Result<(), BadStay> {
        self.stayers.check(old)?;
        let consents = self.stayers.places().zip(&self.consents);
        let consents = consents.map(|(place, it)| self.stayers.claim(old, place, *it));
        let has_consent =
            self.consents.len() == self.stayers.0.len() && all_valid(&Vec::from_iter(consents));
        if !has_consent && !mutant("stay-by-head-keys") {
            return Err(BadStay::Consent);
        }
        let signatures = self.certificate.claims(last.head, new)?;
        if !all_valid(&signatures) && !mutant("stay-by-funds-keys") {
            return Err(BadCertificate::Signature.into());
        }
        // Last, as it hashes every derived header.
        let follows = self.certificate.header == last.first_of_life(old, new);
        if follows || mutant("any-first-header") { Ok(()) } else { Err(BadStay::OtherHeader) }
    }
}
