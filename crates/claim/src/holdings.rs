//! What an owner had when it was paid out.

use std::collections::BTreeMap;

use headwater_format::{Address, Asset, Manifest, PublicKey};
use headwater_state::State;

/// For each address and asset. An open offer counts as its maker's.
pub fn holdings(
    state: &State,
    manifest: &Manifest,
    owner: &PublicKey,
) -> BTreeMap<(Address, Asset), u64> {
    let offers = state.offers_made_by(owner, None, usize::MAX).0;
    let in_asset = |asset| state.addresses(owner, asset, None, usize::MAX).0;
    let spendable = manifest.units().into_iter().flat_map(|unit| in_asset(unit.asset));
    let mut sums = BTreeMap::new();
    for entry in spendable.chain(offers.iter().map(|it| it.entry)) {
        *sums.entry((entry.address, entry.asset)).or_default() += entry.amount;
    }
    sums
}
