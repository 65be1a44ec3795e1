//! ZIP-215's batch equation on `curve25519-dalek`, with recent keys kept decompressed.
//!
//! Without AVX-512, decompressing the key is about a fifth of a check, and `ed25519-zebra` does it
//! for every batch. The tests hold this to the same verdicts as both libraries.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use foldhash::{HashMap, HashMapExt};
use quick_cache::sync::Cache;
use sha2::{Digest, Sha512};

use crate::{Claim, PublicKey};

/// About 60 MiB once it is full. It grows only with the keys that sign.
const KEPT_KEYS: usize = 1 << 18;

static KEYS: LazyLock<Cache<PublicKey, EdwardsPoint>> = LazyLock::new(|| Cache::new(KEPT_KEYS));

pub fn all_valid(claims: &[Claim]) -> bool {
    weighted_sum(claims).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// The sum of z(R + hA - sB), with a fresh random z for each claim so that errors cannot cancel.
/// None if a point or a scalar is badly encoded.
fn weighted_sum(claims: &[Claim]) -> Option<EdwardsPoint> {
    let mut terms = Vec::with_capacity(2 * claims.len() + 1);
    let (mut base_weight, mut key_weights) =
        (Scalar::ZERO, HashMap::<_, Scalar>::with_capacity(claims.len()));
    for claim in claims {
        let (r, s) = (claim.signature.0.first_chunk()?, claim.signature.0.last_chunk()?);
        let s = Scalar::from_canonical_bytes(*s).into_option()?;
        let hash = Sha512::new_with_prefix(r).chain_update(claim.key.0);
        let hash = hash.chain_update(claim.message()).finalize();
        let weight = Scalar::from(rand::random::<u128>());
        base_weight -= weight * s;
        *key_weights.entry(claim.key).or_default() +=
            weight * Scalar::from_bytes_mod_order_wide(&hash.into());
        terms.push((weight, CompressedEdwardsY(*r).decompress()?));
    }
    for (key, weight) in key_weights {
        terms.push((weight, point_of(key)?));
    }
    terms.push((base_weight, ED25519_BASEPOINT_POINT));
    let (weights, points) = (terms.iter().map(|term| &term.0), terms.iter().map(|term| &term.1));
    Some(EdwardsPoint::vartime_multiscalar_mul(weights, points))
}

fn point_of(key: PublicKey) -> Option<EdwardsPoint> {
    let decompress = || CompressedEdwardsY(key.0).decompress();
    KEYS.get(&key).or_else(|| decompress().inspect(|point| KEYS.insert(key, *point)))
}
