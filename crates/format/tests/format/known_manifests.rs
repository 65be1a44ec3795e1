//! Which manifest a process goes by, as its settings, the ledger and certificates tell it of them.

use headwater_format::*;

use crate::amendments::{amended, certificates};
use crate::fixture::*;

fn with_fee(previous: &Manifest, dispute_fee: u64) -> Manifest {
    let mut next = previous.amended();
    next.terms.dispute_fee = dispute_fee;
    next
}

fn editions(known: &KnownManifest) -> [u32; 4] {
    [known.in_force(), known.proven(), known.trusted(), known.newest()].map(|it| it.edition())
}

#[test]
fn an_announced_manifest_is_in_force_only_once_a_header_is_certified_under_it() {
    let mut known = KnownManifest::given(manifest());
    assert!(known.prove(&amended(), 0));
    assert_eq!(known.announced().map(|it| it.hash()), Some(amended().hash()));
    assert!(!known.on_certified(&certificates()[2].header));
    assert_eq!(editions(&known), [0, 1, 0, 1]);
    assert!(known.on_certified(&certificates()[3].header));
    assert_eq!((editions(&known), known.announced()), ([1; 4], None));
}

#[test]
fn a_given_manifest_yields_only_to_a_proven_rival() {
    let mut known = KnownManifest::given(with_fee(&manifest(), 77));
    assert!(!known.prove(&manifest(), 0));
    assert!(!known.on_certified(&certificates()[3].header));
    assert_eq!(editions(&known), [0, 0, 1, 1]);
    assert!(known.prove(&amended(), 0));
    assert_eq!((editions(&known), known.newest().hash()), ([0, 1, 0, 1], amended().hash()));
}

#[test]
fn a_proven_edition_is_never_lowered_or_replaced() {
    let mut known = KnownManifest::given(manifest());
    assert!(known.prove(&with_fee(&amended(), 77), 2));
    let before = known.clone();
    let rival = with_fee(&with_fee(&with_fee(&manifest(), 5), 6), 7);
    for other in [manifest(), amended(), with_fee(&amended(), 78), rival] {
        assert!(!known.prove(&other, other.edition()));
        assert_eq!(known, before);
    }
}
