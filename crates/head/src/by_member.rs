//! Logged facts about members. They outlive a manifest, so they name each member by its funds key.

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Manifest, PublicKey, decode, encode};

/// `facts` go by places in `manifest`. The funds keys that those stand for follow them.
pub(crate) fn write(facts: &impl BorshSerialize, manifest: &Manifest) -> Vec<u8> {
    encode(&(facts, manifest.funds_keys()))
}

/// The facts, and for each place in them, the place that its member has in `manifest`.
pub(crate) fn read<T: BorshDeserialize + Default>(
    logged: Option<&[u8]>,
    manifest: &Manifest,
) -> (T, Vec<Option<usize>>) {
    let bytes = logged.unwrap_or_default();
    // Releases up to 0.7 wrote no keys, and knew only first manifests.
    let released = |_| decode(bytes).map(|facts| (facts, manifest.founders()));
    let (facts, keys): (T, Vec<PublicKey>) = decode(bytes).or_else(released).unwrap_or_default();
    (facts, keys.iter().map(|key| manifest.member_funded_by(key)).collect())
}

/// If not, [`read`] gives no facts.
pub(crate) fn decodes<T: BorshDeserialize>(bytes: &[u8]) -> bool {
    decode::<(T, Vec<PublicKey>)>(bytes).is_ok() || decode::<T>(bytes).is_ok()
}

#[cfg(test)]
mod tests {
    use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};

    use super::*;

    #[test]
    fn facts_follow_their_members_through_amendments() {
        let first = TestHead::new(LEDGER_ID, 0, 3, testkit::terms()).manifest;
        let mut second = first.amended();
        second.members.remove(0);
        let mut third = second.amended();
        third.members.reverse();
        let places = |bytes: Vec<u8>| read::<u8>(Some(&bytes), &third);
        assert_eq!(places(write(&7u8, &second)), (7, vec![Some(1), Some(0)]));
        assert_eq!(places(write(&7u8, &first)), (7, vec![None, Some(1), Some(0)]));
        assert_eq!(places(encode(&7u8)), (7, vec![None, Some(1), Some(0)]));
    }
}
