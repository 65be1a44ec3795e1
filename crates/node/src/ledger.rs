//! Passes the main ledger's answers to the core, which judges them.

use headwater_head::Event;
use headwater_ledger_net::Polls;

use crate::driver::Inputs;

pub async fn follow(mut polls: Polls, inputs: Inputs) {
    while let Some(sighting) = polls.next().await
        && inputs.send(Event::Ledger(Box::new(sighting)).into()).await.is_ok()
    {}
}
