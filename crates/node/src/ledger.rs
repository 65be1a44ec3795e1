//! Passes the main ledger's answers to the core, which judges them.

use headwater_head::Event;
use headwater_ledger_net::{LeaseFile, Polls};

use crate::driver::Inputs;

pub async fn follow(mut polls: Polls, mut lease_file: LeaseFile, inputs: Inputs) {
    while let Some(mut sighting) = polls.next().await {
        lease_file.pass(&mut sighting);
        if inputs.send(Event::Ledger(Box::new(sighting)).into()).await.is_err() {
            return;
        }
    }
}
