//! The client API and its commands, against real members.

mod accounts;
mod addresses;
mod answers;
mod books;
mod crowds;
mod offline;
pub mod openapi;
mod orders;
mod paying;
mod replaced_keys;
mod sub_accounts;

use std::path::PathBuf;

use headwater_format::{Address, Body, EntryId, Output, SecretKey, Transfer};

use crate::support::{Net, member};

/// A member's folder, and the options that reach its node from there.
struct Shell {
    folder: PathBuf,
    node: String,
    /// The node's options, and the funds key.
    payer: String,
    ledger: String,
}

impl Shell {
    fn at(net: &Net, index: usize) -> Self {
        let (plan, folder) = (net.plan(), net.folder(member(index)));
        let url = plan.member(member(index)).api_url();
        let node = format!("--url {url} --token-file {}", folder.join("token").display());
        let payer = format!("{node} --key {}", folder.join("funds.key").display());
        Self { folder, node, payer, ledger: format!("--ledger {}", plan.ledger_url()) }
    }
}

pub fn funds_key(net: &Net, index: usize) -> &SecretKey {
    &net.plan().member(member(index)).funds_key
}

/// The one entry of a member that has only deposited.
async fn first_entry(net: &Net, index: usize) -> EntryId {
    let (client, address) = (net.client(member(index)).unwrap(), net.address(member(index)));
    client.entries(&address, Default::default()).await.unwrap().entries[0].id
}

fn spend(input: EntryId, amount: u64, to: Address, key: &SecretKey) -> Transfer {
    Body::new(vec![input], vec![Output::new(amount, to)]).sign([key])
}
