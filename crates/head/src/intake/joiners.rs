//! Keeps a joiner's accounts under their first keys until it is a member. Its node could not tell
//! another key from a theft, so it would sign nothing, and the head would close.

use headwater_format::{Address, PublicKey};
use headwater_state::Checked;

/// The account of one of these firms to which the transfer gives another key.
pub(super) fn rekeyed_by(checked: &Checked, joiners: &[PublicKey]) -> Option<Address> {
    if joiners.is_empty() {
        return None;
    }
    let transfer = checked.transfer()?;
    let rekey = transfer.body.rekey().filter(|it| joiners.contains(&it.account.owner))?;
    (rekey.key.is_some() && rekey.key != rekey.account.account).then_some(rekey.account)
}
