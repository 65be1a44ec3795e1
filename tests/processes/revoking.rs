//! A token that is taken away learns nothing more.

use headwater_client::api::{ErrorCode, PaymentsQuery};
use headwater_devnet::{Signal, wait_for};
use headwater_http::Token;

use crate::support::*;
use crate::upkeep::add_token;

#[tokio::test]
async fn a_removed_tokens_long_poll_shows_no_later_payment() {
    let net = Net::funded(spec(2)).await;
    let (node, payee) = (net.member(member(0)), net.address(member(1)));
    let reader = add_token(&net, "scope = 'read'").await;
    let from = Some((reader.barrier().await.unwrap() + 1).to_string());
    let query = PaymentsQuery { from, wait_ms: Some(60_000), ..Default::default() };
    let remove_and_pay = async {
        net.send(0, 0, 1).await;
        let file = net.folder(member(0)).join("new.token");
        std::fs::remove_file(&file).unwrap();
        Token::create(&file).unwrap();
        node.signal(Signal::HUP);
        let is_refused = || async {
            anyhow::ensure!(reader.manifest().await.is_err(), "the token still works");
            Ok(())
        };
        wait_for(Some(node), is_refused).await.unwrap();
        net.send(0, 1, 5).await;
    };
    let (page, ()) = tokio::join!(reader.payments(&payee, &query), remove_and_pay);
    let code = page.unwrap_err().code();
    assert!(matches!(code, Some(ErrorCode::Busy | ErrorCode::Unauthorized)), "{code:?}");
}
