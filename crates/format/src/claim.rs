//! Checking signatures by ZIP-215 rules, under which single checks, batches and both libraries agree.
//!
//! `journal/decisions/signatures.md` has the measurements behind the choice of library and the batch sizes.

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::keys::from_array;
use crate::{Domain, Hash, PublicKey, Signature};

/// How many claims are checked together again after a larger batch fails.
const RETRY_BATCH: usize = 16;
/// The most that one false claim has checked again, where some are expected.
const SIFTED_BATCH: usize = 512;
/// The points of a larger batch do not fit in a core's own cache.
const LARGEST_BATCH: usize = 5000;

/// A signature to check: the claim that `key` signed `hash` for `domain`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Claim {
    pub domain: Domain,
    pub hash: Hash,
    pub key: PublicKey,
    pub signature: Signature,
}

impl Claim {
    pub fn is_valid(&self) -> bool {
        Verifier::fastest().is_valid(self)
    }

    /// The bytes that Ed25519 signs: the domain's length, the domain, and the hash.
    pub fn message(&self) -> Vec<u8> {
        let domain = self.domain.text().as_bytes();
        [&[domain.len() as u8], domain, &self.hash.0].concat()
    }

    fn for_commonware(&self) -> (signing::VerifyingKey, signing::Signature) {
        (from_array(&self.key.0), from_array(&self.signature.0))
    }

    fn for_zebra(&self) -> ed25519_zebra::batch::Item {
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature.0);
        (self.key.0.into(), signature, &self.message()).into()
    }
}

/// Checks all the claims at once, which costs a fraction of checking each.
pub fn all_valid(claims: &[Claim]) -> bool {
    Verifier::fastest().all_valid(claims)
}

/// The positions of the invalid claims, in order.
pub fn invalid_claims(claims: &[Claim]) -> Vec<usize> {
    Verifier::fastest().invalid_claims(claims)
}

/// As [`invalid_claims`], and cheaper for thousands of claims of which a few may be false.
pub fn sift_claims(claims: &[Claim]) -> Vec<usize> {
    Verifier::fastest().sift_claims(claims)
}

/// A library that checks signatures. Each works on every processor, and they differ only in speed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verifier {
    /// Has AVX-512 and NEON code, but none for AVX2.
    Commonware,
    /// Has AVX2 code.
    Zebra,
    /// Zebra's arithmetic, with a cache of keys for batches.
    CachedZebra,
}

impl Verifier {
    pub fn fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !(is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl")) {
            return Self::CachedZebra;
        }
        Self::Commonware
    }

    pub fn is_valid(self, claim: &Claim) -> bool {
        match self {
            Self::Commonware => {
                let (key, signature) = claim.for_commonware();
                key.verify(claim.domain.text().as_bytes(), &claim.hash.0, &signature)
            }
            Self::Zebra | Self::CachedZebra => claim.for_zebra().verify_single().is_ok(),
        }
    }

    pub fn all_valid(self, claims: &[Claim]) -> bool {
        if claims.len() < self.smallest_batch() {
            return claims.iter().all(|claim| self.is_valid(claim));
        }
        match self {
            Self::Commonware => commonware_batch(claims),
            Self::Zebra => zebra_batch(claims),
            Self::CachedZebra => crate::claim_batch::all_valid(claims),
        }
    }

    /// A large batch is cheap mainly because it handles each key once. Small batches in the order of
    /// the keys do that too, and a false claim spoils only its own.
    pub fn sift_claims(self, claims: &[Claim]) -> Vec<usize> {
        if claims.len() <= SIFTED_BATCH {
            return self.invalid_claims(claims);
        }
        self.in_batches(claims, SIFTED_BATCH)
    }

    fn in_batches(self, claims: &[Claim], most: usize) -> Vec<usize> {
        let mut invalid = Vec::new();
        for (positions, batch) in split_by_key(claims, most) {
            invalid.extend(self.invalid_claims(&batch).into_iter().map(|at| positions[at]));
        }
        invalid.sort_unstable();
        invalid
    }

    /// However many are invalid, this costs little more than two batches and one check of each.
    pub fn invalid_claims(self, claims: &[Claim]) -> Vec<usize> {
        if claims.len() > LARGEST_BATCH {
            return self.in_batches(claims, LARGEST_BATCH);
        }
        let is_batch = |claims: &[Claim]| claims.len() >= self.smallest_batch();
        let mut positions = Vec::new();
        if is_batch(claims) && self.all_valid(claims) {
            return positions;
        }
        if claims.len() > SIFTED_BATCH {
            return self.sift_claims(claims);
        }
        let (mut passed, mut failed) = (0, 0);
        for (group, start) in claims.chunks(RETRY_BATCH).zip((0..).step_by(RETRY_BATCH)) {
            // Smaller batches pay only while at least one in three passes.
            if group.len() < claims.len() && is_batch(group) && failed < 2 * (passed + 1) {
                if self.all_valid(group) {
                    passed += 1;
                    continue;
                }
                failed += 1;
            }
            let invalid = (start..).zip(group).filter(|(_, claim)| !self.is_valid(claim));
            positions.extend(invalid.map(|(position, _)| position));
        }
        positions
    }

    /// About how many take a thread 20 to 40 ms. Larger batches are a little cheaper, but an overloaded
    /// member admits only 400 ms of work, which must still make enough jobs for all its cores.
    pub fn longest_job(self) -> usize {
        match self {
            Self::Commonware => 4096,
            Self::Zebra | Self::CachedZebra => 2048,
        }
    }

    /// Below this many signatures, single checks are cheaper than a batch.
    fn smallest_batch(self) -> usize {
        match self {
            Self::Commonware => 6,
            Self::Zebra | Self::CachedZebra => 2,
        }
    }
}

/// Equal batches of at `most` so many, with their positions. A key's claims stay together.
fn split_by_key(claims: &[Claim], most: usize) -> impl Iterator<Item = (Vec<usize>, Vec<Claim>)> {
    let start_of =
        |claim: &Claim| claim.key.0.first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
    let mut order: Vec<_> = claims.iter().map(start_of).zip(0u32..).collect();
    order.sort_unstable_by_key(|it| it.0);
    let batches = claims.len().div_ceil(most);
    (0..batches).map(move |batch| {
        let own = &order[batch * order.len() / batches..(batch + 1) * order.len() / batches];
        own.iter().map(|&(_, at)| (at as usize, claims[at as usize])).unzip()
    })
}

fn commonware_batch(claims: &[Claim]) -> bool {
    let parsed: Vec<_> = claims.iter().map(|claim| (claim, claim.for_commonware())).collect();
    signing::VerifyingKey::verify_batch(
        &mut rand::rng(),
        &parsed,
        |_, (claim, (public_key, signature))| BatchEntry {
            namespace: claim.domain.text().as_bytes(),
            message: &claim.hash.0,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn zebra_batch(claims: &[Claim]) -> bool {
    let mut batch = ed25519_zebra::batch::Verifier::new();
    claims.iter().for_each(|claim| batch.queue(claim.for_zebra()));
    batch.verify(rand::rng()).is_ok()
}
