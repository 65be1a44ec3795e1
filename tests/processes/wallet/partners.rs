//! Two wallets that stand by for each other.

use std::time::Duration;

use anyhow::bail;
use headwater_devnet::wait_for;
use headwater_files::write_key;
use headwater_format::SecretKey;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::firm::{FUNDS, Firm, Service, init};
use crate::support::wait_for_log;

/// A URL that is known before the wallet behind it has chosen its port.
pub async fn fixed_url() -> (String, watch::Sender<String>) {
    let (listener, (target, watched)) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::channel(String::new()));
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let address = watched.borrow().replace("http://", "");
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut near, &mut TcpStream::connect(address).await?)
                    .await
            });
        }
    });
    (url, target)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_takes_over_by_itself_and_is_handed_what_its_partner_had_taken() {
    let (firm, urls) = (Firm::prepare(FUNDS).await, [fixed_url().await, fixed_url().await]);
    let serve = async |name, own: usize| {
        let mut config = firm.config.clone();
        config["partner"] = json!({ "url": urls[1 - own].0, "token_file": "../token" });
        let service = firm.serve(name, &config, init).await;
        urls[own].1.send_replace(service.url.lock().unwrap().clone());
        service
    };
    let ended = async |at: &Service, id| {
        at.until(Method::GET, &format!("/v1/payments/{id}"), &Value::Null, |it| it["final"] == true)
            .await
    };
    let first = serve("first", 0).await;
    let paid = first.pay("early", 5).await;
    let second = serve("second", 1).await;
    // Before any caller names it there, which would tell it the id.
    second.until(Method::GET, "/v1/payments", &Value::Null, |it| it["payments"][0] == paid).await;
    assert_eq!(ended(&second, "early").await, paid);

    // The first takes two orders that it cannot send, and freezes.
    let is_paying = async |it: &Service| it.status_when(|_| true).await["role"] == "paying";
    let probe = || async {
        match (is_paying(&first).await, is_paying(&second).await) {
            (true, false) => Ok((&first, &second)),
            // On a slow machine it may have taken over already.
            (false, true) => Ok((&second, &first)),
            both => bail!("whether they pay: {both:?}"),
        }
    };
    let (first, second) = wait_for(None, probe).await.unwrap();
    firm.net.members().for_each(|(_, process)| process.kill());
    for id in ["orphan", "regretted"] {
        assert_eq!(first.submit(id, 5).await["status"], "pending");
    }
    assert_eq!(first.cancel("regretted").await["status"], "pending");
    first.process.pause();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    assert_eq!(second.pay("during", 5).await["status"], "saved");

    first.process.resume();
    first.status_when(|it| it["role"] == "standby").await;
    assert_eq!(ended(second, "orphan").await["status"], "saved");
    assert_eq!(ended(first, "regretted").await["status"], "cancelled");
    second.process.kill();
    assert_eq!(first.pay("late", 5).await["status"], "saved");
    assert_eq!(firm.received().await.len(), 4);
}

#[tokio::test]
async fn a_standby_takes_over_only_if_it_has_its_partners_book() {
    let firm = Firm::start(FUNDS).await;
    write_key(&firm.folder.path().join("side.key"), &SecretKey::generate()).unwrap();
    firm.pay("invoice", 5).await;
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../side.key" });
    config["partner"] =
        json!({ "url": firm.url.lock().unwrap().clone(), "token_file": "../token" });
    let second = firm.serve("second", &config, init).await;
    wait_for_log(&second.process, "will not take over").await;
    firm.process.stop().await.unwrap();
    // Twice as long as a standby waits.
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(second.submit("invoice", 5).await["error"]["code"], "not_ready");
}
