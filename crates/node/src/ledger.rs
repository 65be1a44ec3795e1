//! Passes the main ledger's answers to the core, which judges them.

use headwater_format::Phase;
use headwater_head::Event;
use headwater_ledger_net::{LeaseFile, Polls};
use tokio::sync::watch;

use crate::driver::Inputs;

/// Ends with the driver. Given `saved`, it keeps a lease only once a snapshot is saved, or at the
/// end. So an idle group writes nothing, and a node that is killed then has mates with leases.
pub async fn follow(
    mut polls: Polls,
    mut lease_file: LeaseFile,
    mut saved: Option<watch::Receiver<u64>>,
    window: watch::Sender<()>,
    inputs: Inputs,
) {
    loop {
        let is_worth_keeping = async {
            if let Some(saved) = &mut saved {
                let _ = saved.changed().await;
            }
        };
        tokio::select! {
            mut sighting = polls.next() => {
                lease_file.note(&mut sighting);
                if let Some(Phase::Closed { blocks_left: 1.., .. }) = sighting.view.phase() {
                    window.send_replace(());
                }
                let _ = inputs.send(Event::Ledger(Box::new(sighting)).into()).await;
            }
            () = is_worth_keeping, if lease_file.is_behind() => lease_file.keep(),
            () = inputs.closed() => break,
        }
    }
    lease_file.finish().await;
}
