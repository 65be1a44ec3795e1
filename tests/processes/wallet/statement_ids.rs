//! A wallet names the payments in a statement.

use headwater_files::{Readers, write_new};

use super::firm::{FUNDS, Firm};
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_takes_no_payment_ids_from_another_heads_wallet() {
    let two_heads = headwater_devnet::Spec { heads: vec![2, 2], ..spec(2) };
    let firm = Firm::prepare_in(two_heads, FUNDS).await.started().await;
    let other = headwater_devnet::MemberId { head: 1, member: 0 };
    let (address, url) = (firm.net.head_address(other), firm.net.plan().member(other).api_url());
    let token = firm.home.join("statement.token");
    write_new(&token, &firm.token, Readers::OwnerOnly).unwrap();
    let wallet =
        format!("--wallet {} --wallet-token-file {}", firm.url.lock().unwrap(), token.display());
    let statement = format!("statement {address} --url {url} --token-file token {wallet}");
    assert_fails(&firm.net.folder(other), &statement, "cannot name this head's payments");
}
