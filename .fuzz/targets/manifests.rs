//! No manifest causes a panic, and no changed certificate or receipt of an amended head verifies.
#![no_main]

use std::sync::LazyLock;

use headwater_format::{Certificate, Manifest, Receipt};
use headwater_fuzz::{AMENDMENTS, TRADES, edit, edited, listed};

/// An amended one, and one with assets.
static MANIFESTS: LazyLock<[Manifest; 2]> = LazyLock::new(|| {
    [
        listed(AMENDMENTS, "manifest", "").remove(0),
        listed(TRADES, "manifests", "/manifest").remove(0),
    ]
});
static CERTIFICATES: LazyLock<Vec<Certificate>> =
    LazyLock::new(|| listed(AMENDMENTS, "certificates", ""));
static RECEIPTS: LazyLock<Vec<Receipt>> =
    LazyLock::new(|| listed(AMENDMENTS, "receipts", "/receipt"));

fn check(manifest: Manifest) {
    let _ = (manifest.check_alone(), manifest.may_replace(MANIFESTS[0].first()));
    if manifest.check().is_ok() {
        assert_eq!(manifest.editions().count(), manifest.edition() as usize + 1);
        assert_eq!(manifest.head_id(), manifest.first().head_id());
        let _ = CERTIFICATES[0].verify(&manifest);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((&choice, edits)) = bytes.split_first() else { return };
    let (choice, amended) = (usize::from(choice), &MANIFESTS[0]);
    let manifest = &MANIFESTS[choice % 2];
    let mut json = serde_json::to_vec(manifest).unwrap();
    edit(&mut json, edits);
    edited(manifest, edits).into_iter().chain(serde_json::from_slice(&json)).for_each(check);

    let certificate = &CERTIFICATES[choice % CERTIFICATES.len()];
    if let Some(changed) = edited(certificate, edits).filter(|it| it != certificate) {
        assert!(changed.verify(amended).is_err());
    }
    let receipt = &RECEIPTS[choice % RECEIPTS.len()];
    if let Some(changed) = edited(receipt, edits).filter(|it| it.verify(amended, None).is_ok()) {
        assert_eq!(
            (changed.verify(amended, None), changed.id),
            (receipt.verify(amended, None), receipt.id)
        );
    }
});
