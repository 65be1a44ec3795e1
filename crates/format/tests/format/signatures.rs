//! Both libraries give the same verdicts, alone and in batches, also where Ed25519 libraries differ.

use std::collections::BTreeSet;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use headwater_format::*;
use proptest::prelude::*;
use sha2::{Digest, Sha512};

use crate::fixture::*;

const VERIFIERS: [Verifier; 3] = [Verifier::Commonware, Verifier::Zebra, Verifier::CachedZebra];
pub const DOMAINS: [Domain; 6] = [
    Domain::Transfer,
    Domain::Header,
    Domain::Seal,
    Domain::Hold,
    Domain::Possession,
    Domain::Link,
];

pub fn honest(seed: u8, domain: Domain, hash: Hash) -> Claim {
    let key = key(seed);
    Claim { domain, hash, key: key.public(), signature: key.sign(domain, &hash) }
}

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].concat().try_into().unwrap())
}

/// The encodings of y from p up to 2^255 - 1, which stand for 0 to 18.
fn unreduced_encodings() -> impl Iterator<Item = [u8; 32]> {
    (0xed..=0xff).map(|low| std::array::from_fn(|at| [low, 0xff, 0x7f][at.div_ceil(30)]))
}

fn with_both_signs(y: [u8; 32]) -> [[u8; 32]; 2] {
    [0, 0x80]
        .map(|sign| std::array::from_fn(|at| if at == 31 { y[at] & 0x7f | sign } else { y[at] }))
}

/// Worked out with curve arithmetic, not taken from the table under test.
pub fn small_order_encodings() -> BTreeSet<PublicKey> {
    let candidates =
        EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced_encodings());
    let is_small =
        |bytes: &_| CompressedEdwardsY(*bytes).decompress().is_some_and(|p| p.is_small_order());
    candidates.flat_map(with_both_signs).filter(is_small).map(PublicKey).collect()
}

/// A signature whose key and nonce are each shifted by a point of small order.
fn with_torsion(key_shift: EdwardsPoint, nonce_shift: EdwardsPoint) -> Claim {
    let (secret, nonce) = (Scalar::from(1234u64), Scalar::from(5678u64));
    let r = (EdwardsPoint::mul_base(&nonce) + nonce_shift).compress().0;
    by_hand(EdwardsPoint::mul_base(&secret) + key_shift, secret, r, nonce)
}

/// Signs with `secret` and `nonce`, whether or not they belong to `key` and `r`.
fn by_hand(key: EdwardsPoint, secret: Scalar, r: [u8; 32], nonce: Scalar) -> Claim {
    let key = PublicKey(key.compress().0);
    let claim = Claim { key, ..honest(1, Domain::Transfer, Hash([1; 32])) };
    let digest = Sha512::digest([&r[..], &key.0, &claim.message()].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
    Claim { signature: signature(r, (nonce + challenge * secret).to_bytes()), ..claim }
}

/// Adds the order of the group to `s`, which leaves the equation true.
fn add_group_order(claim: &mut Claim) {
    let mut carry = 1;
    for (byte, order_less_one) in claim.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes())
    {
        let sum = u16::from(*byte) + u16::from(order_less_one) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
}

fn by_small_order(key: PublicKey, r: PublicKey) -> Claim {
    Claim { key, signature: signature(r.0, [0; 32]), domain: Domain::Transfer, hash: Hash([1; 32]) }
}

/// No point has y = 2.
const OFF_CURVE: [u8; 32] = {
    let mut y = [0; 32];
    y[0] = 2;
    y
};

pub fn edge_cases() -> Vec<Case<Claim, ()>> {
    let valid = |name, value| Case { name, value, expected: Ok(()) };
    let invalid =
        |name, change| Case::new(name, honest(1, Domain::Transfer, Hash([1; 32])), Err(()), change);
    let (none, order_eight) = (EdwardsPoint::identity(), EIGHT_TORSION[1]);
    let zero = PublicKey::default();
    let [unreduced_one, negative_zero_x] =
        with_both_signs(unreduced_encodings().nth(1).unwrap()).map(PublicKey);
    vec![
        valid("a key of mixed order", with_torsion(order_eight, none)),
        valid("an R of mixed order", with_torsion(none, order_eight)),
        valid("a key and an R of small order", by_small_order(zero, zero)),
        valid("an unreduced key", by_small_order(unreduced_one, zero)),
        valid("an unreduced R with a negative zero x", by_small_order(zero, negative_zero_x)),
        invalid("s plus the group's order", add_group_order),
        invalid("s with its top bit set", |claim| claim.signature.0[63] |= 0x80),
        invalid("a key off the curve", |claim| claim.key.0 = OFF_CURVE),
        invalid("an R off the curve", |claim| claim.signature.0[..32].copy_from_slice(&OFF_CURVE)),
        invalid("R negated", |claim| claim.signature.0[31] ^= 0x80),
        invalid("all zeros", |claim| claim.signature = Signature::default()),
        invalid("another domain", |claim| claim.domain = Domain::Hold),
        invalid("another hash", |claim| claim.hash.0[0] ^= 1),
    ]
}

fn honest_claims(count: usize, keys: usize) -> Vec<Claim> {
    (0..count).map(|n| honest((n % keys) as u8, DOMAINS[n % 6], hash_of("n", &n))).collect()
}

/// Checks the claim alone, and among enough true ones to make a batch.
fn assert_verdict(claim: Claim, is_true: bool, name: &str) {
    let mut batch = honest_claims(16, 4);
    batch.insert(5, claim);
    for verifier in VERIFIERS {
        assert_eq!(verifier.is_valid(&claim), is_true, "{name}, by {verifier:?}");
        assert_eq!(verifier.all_valid(&batch), is_true, "{name}, in a batch by {verifier:?}");
    }
}

#[test]
fn edge_cases_follow_zip_215() {
    for Case { name, value, expected } in edge_cases() {
        assert_verdict(value, expected.is_ok(), name);
    }
    for (key_shift, nonce_shift) in
        EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.map(|r| (*a, r)))
    {
        assert_verdict(with_torsion(key_shift, nonce_shift), true, "mixed order");
    }
    for key in small_order_encodings() {
        for r in small_order_encodings() {
            assert_verdict(by_small_order(key, r), true, "small order");
        }
    }
}

#[test]
fn the_keys_of_small_order_are_exactly_the_known_fourteen() {
    let small = small_order_encodings();
    assert_eq!(small.len(), 14);
    let neighbours = small.iter().flat_map(|key| {
        (0..256)
            .map(|bit| std::array::from_fn(|at| key.0[at] ^ (u8::from(at == bit / 8) << (bit % 8))))
    });
    for key in neighbours.chain(unreduced_encodings().flat_map(with_both_signs)).map(PublicKey) {
        assert_eq!(key.has_small_order(), small.contains(&key), "{key}");
    }
    assert!(small.iter().all(PublicKey::has_small_order));
}

#[test]
fn errors_that_cancel_out_do_not_pass_a_batch() {
    let mut claims = honest_claims(32, 1);
    for (claim, error) in claims.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let s = Scalar::from_bytes_mod_order(claim.signature.0[32..].try_into().unwrap());
        claim.signature.0[32..].copy_from_slice((s + error).as_bytes());
    }
    for verifier in VERIFIERS {
        assert_eq!(verifier.invalid_claims(&claims), [0, 1]);
    }
}

#[test]
fn no_two_places_in_a_batch_share_a_weight() {
    let claims = honest_claims(130, 3);
    for far in 1..claims.len() {
        let mut claims = claims.clone();
        for (at, error) in [(0, Scalar::ONE), (far, -Scalar::ONE)] {
            let s = &mut claims[at].signature.0[32..];
            let wrong = Scalar::from_bytes_mod_order((&*s).try_into().unwrap()) + error;
            s.copy_from_slice(wrong.as_bytes());
        }
        assert!(!Verifier::CachedZebra.all_valid(&claims), "places 0 and {far}");
    }
}

/// With a key of small order the challenge drops out, so only a real key shows what was hashed.
#[test]
fn the_challenge_hashes_r_as_it_was_sent() {
    let secret = Scalar::from(1234u64);
    for PublicKey(r) in small_order_encodings() {
        let canonical = CompressedEdwardsY(r).decompress().unwrap().compress().0;
        for hashed in [r, canonical] {
            let mut claim = by_hand(EdwardsPoint::mul_base(&secret), secret, hashed, Scalar::ZERO);
            claim.signature.0[..32].copy_from_slice(&r);
            assert_verdict(claim, hashed == r, "an R of small order");
        }
    }
}

#[test]
fn a_cached_key_does_not_stand_in_for_its_negation() {
    let secret = Scalar::from(4321u64);
    let (key, r) = (EdwardsPoint::mul_base(&secret), EdwardsPoint::mul_base(&Scalar::ONE));
    let (negated, sign) = (-key, |key, secret| by_hand(key, secret, r.compress().0, Scalar::ONE));
    assert_verdict(sign(key, secret), true, "the key");
    assert_verdict(sign(negated, secret), false, "its negation, with the key's secret");
    assert_verdict(sign(negated, -secret), true, "its negation");
}

/// Large sums take another algorithm than small ones.
#[test]
fn edge_cases_get_the_same_verdicts_together_in_a_large_batch() {
    let (mut claims, mut invalid) = (honest_claims(600, 50), Vec::new());
    claims.extend(EIGHT_TORSION.iter().flat_map(|a| EIGHT_TORSION.map(|r| with_torsion(*a, r))));
    let small = small_order_encodings();
    claims.extend(small.iter().flat_map(|key| small.iter().map(|r| by_small_order(*key, *r))));
    for case in edge_cases() {
        if case.expected.is_ok() { claims.push(case.value) } else { invalid.push(case) }
    }
    for verifier in VERIFIERS {
        assert!(verifier.all_valid(&claims), "{verifier:?}");
        for Case { name, value, .. } in &invalid {
            assert!(
                !verifier.all_valid(&[&claims[..], &[*value]].concat()),
                "{name}, by {verifier:?}"
            );
        }
    }
}

#[test]
fn batches_of_every_size_pass_and_notice_their_last_claim() {
    let claims = honest_claims(5_100, 200);
    for verifier in VERIFIERS {
        assert!(verifier.all_valid(&[]));
        for size in (1..=40).chain([127, 513, 2_100, 5_100]) {
            let mut batch = claims[..size].to_vec();
            assert!(verifier.all_valid(&batch));
            batch[size - 1].hash.0[0] ^= 1;
            assert_eq!(verifier.invalid_claims(&batch), [size - 1]);
        }
    }
}

#[test]
fn sorting_a_large_batch_by_key_finds_the_same_claims() {
    let honest = honest_claims(1_300, 90);
    for one_in in [1, 7, 650, 1_299, 2_000] {
        let (mut claims, damaged) = (honest.clone(), Vec::from_iter((0..1_300).step_by(one_in)));
        damaged.iter().for_each(|&at| claims[at].hash.0[0] ^= 1);
        for verifier in VERIFIERS {
            assert_eq!(verifier.sift_claims(&claims), damaged);
        }
        assert_eq!(invalid_claims(&claims), damaged);
    }
    assert!(sift_claims(&honest).is_empty());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn both_libraries_make_the_same_keys_and_signatures(seed: [u8; 32], hash: [u8; 32]) {
        let (ours, theirs) = (SecretKey::from_seed(seed), ed25519_zebra::SigningKey::from(seed));
        prop_assert_eq!(ours.seed(), seed);
        prop_assert_eq!(ours.public().0, <[u8; 32]>::from(theirs.verification_key()));
        let message = [&[14][..], b"headwater/seal", &hash].concat();
        prop_assert_eq!(ours.sign(Domain::Seal, &Hash(hash)).0, theirs.sign(&message).to_bytes());
    }

    #[test]
    fn exactly_the_damaged_claims_are_found(
        count in 1..300usize,
        keys in 1..40usize,
        damage in prop::collection::btree_map(0..300usize, 0..1024usize, 0..120),
    ) {
        let mut claims = honest_claims(count, keys);
        for (&position, &bit) in damage.range(..count) {
            let Claim { key, hash, signature, .. } = &mut claims[position];
            let mut bytes = key.0.iter_mut().chain(&mut hash.0).chain(&mut signature.0);
            *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        }
        let damaged: Vec<_> = damage.range(..count).map(|(position, _)| *position).collect();
        for verifier in VERIFIERS {
            prop_assert_eq!(&verifier.invalid_claims(&claims), &damaged);
        }
    }
}
