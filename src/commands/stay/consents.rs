//! A funds key's consents to stays, made where that key is and perhaps long before they are needed.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use headwater_client::api::StayOrder;
use headwater_files::{Readers, pretty_json, read_json, write_once};
use headwater_format::{Manifest, SecretKey, Stayers};

/// For the whole manifest, and for each list that lacks one other member and is still a majority.
pub fn usual_lists(manifest: &Manifest, own: usize) -> Vec<Stayers> {
    let others = (0..manifest.members.len()).filter(|&it| it != own);
    let lists = others.map(|it| Stayers::without(manifest, &[it]));
    let lists = [Stayers::without(manifest, &[])].into_iter().chain(lists);
    lists.filter(|it| it.check(manifest).is_ok()).collect()
}

/// Only its owner may read it, as the thief of a head key could use it.
pub fn write(path: &Path, manifest: &Manifest, lists: &[Stayers], key: &SecretKey) -> Result<()> {
    let orders = Vec::from_iter(lists.iter().map(|it| StayOrder::new(manifest, it.clone(), key)));
    write_once(path, pretty_json(&orders), Readers::OwnerOnly)
}

pub fn find(path: &Path, manifest: &Manifest, stayers: &Stayers) -> Result<StayOrder> {
    let (mut orders, name): (Vec<StayOrder>, _) = (read_json(path)?, path.display());
    orders.retain(|it| it.manifest == manifest.hash());
    ensure!(
        !orders.is_empty(),
        "{name} is for another manifest than the one in force, {}: sign again",
        manifest.hash().fingerprint()
    );
    let found = orders.into_iter().find(|it| it.stayers == *stayers);
    found.with_context(|| {
        format!(
            "{name} has no consent to this list: sign one with --sign-ahead and the same --without"
        )
    })
}
