//! Makes a long chain quickly, to measure and test an old ledger.

use anyhow::Result;
use headwater_format::Transfer;
use headwater_ledger::Candidate;

use crate::ServerOptions;
use crate::service::Service;

/// Offers each list and mines a block, as the server would, but checks no signature.
pub fn generate_chain(
    options: &ServerOptions,
    blocks: impl IntoIterator<Item = Vec<Transfer>>,
) -> Result<()> {
    let service = Service::open(options)?;
    for transfers in blocks {
        for transfer in transfers {
            service.admit(Candidate::new(transfer)?.verified_before(), &[])??;
        }
        service.mine_on_time()?;
        service.snapshot_if_due()?;
    }
    Ok(())
}
