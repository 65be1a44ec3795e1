//! The pending orders of a token that is taken out of the wallet's file.

use headwater_http::Token;
use reqwest::Method;
use serde_json::{Value, json};

use super::liar::Lie;
use super::lies::firm_with_liar;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: an order outlives a token of the file")]
async fn an_order_ends_with_a_limited_token_of_the_file() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["members"].as_array_mut().unwrap().pop();
    let without = firm.config.clone();
    let shop = Token::create(&firm.folder.path().join("shop")).unwrap();
    let grant = json!({ "file": "../shop", "scope": "pay", "accounts": [firm.account], "id_prefix": "shop:" });
    firm.config["api"]["tokens"].as_array_mut().unwrap().push(grant);
    let mut wallet = firm.serve("first", &firm.config, super::firm::init).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    liar.tell(Lie::DropsTransfers);
    let own = std::mem::replace(&mut wallet.token, shop.secret().into());
    assert_eq!(wallet.submit("shop:a", 900).await["status"], "pending");
    wallet.token = own;
    wallet.restart_with(&without).await;
    liar.tell(Lie::None);
    let ended = wallet
        .until(Method::GET, "/v1/payments/shop:a", &Value::Null, |it| it["final"] == true)
        .await;
    assert!(ended["status"] == "cancelled", "known issue: an order outlives a token of the file");
}
