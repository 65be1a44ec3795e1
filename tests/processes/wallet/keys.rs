//! An account gets a new key. Its address, money, feed and ids stay, and the old key can do nothing.

use std::time::Duration;

use headwater_files::{read_key, write_key};
use headwater_format::{
    Address, Answer, Body, Invalid, Link, Output, PublicKey, SecretKey, encode,
};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::desk::Desk;
use super::feeds::{Shop, listed, names, pay_in};
use super::firm::{FUNDS, Firm, Service, init};
use super::liar::{Liar, Lie};
use super::partners::fixed_url;
use crate::support::*;

impl Firm {
    pub fn new_key(&self, name: &str) -> PublicKey {
        let key = SecretKey::generate();
        write_key(&self.folder.path().join(format!("{name}.key")), &key).unwrap();
        key.public()
    }

    /// Runs `rekey` with the owner's key.
    pub fn as_owner(&self, arguments: &str) -> Result<Value, String> {
        let owner = self.net.folder(member(0)).join("funds.key");
        Desk::new(&self.net, self.folder.path())
            .run(&format!("rekey {arguments} --only head --key {}", owner.display()))
    }

    /// Gives the account the key `new.key`, and returns the configuration with that.
    pub fn change_key(&self) -> Value {
        self.as_owner(&format!("{} --new-key {}", self.account, self.new_key("new"))).unwrap();
        let mut config = self.config.clone();
        config["accounts"]["desk"] = json!({ "key": "../new.key", "address": self.account });
        config
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_wallet_takes_up_a_new_key_and_keeps_its_address_ids_and_feed() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (shop, mut cursor) = (Shop::of(&mut firm).await, "0".into());
    let firm = firm.started().await;
    let paid = firm.pay("before", 5).await;
    pay_in(&firm, firm.account, "early").await;
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["received", "early"]);

    let key = firm.new_key("new");
    firm.as_owner(&format!("{} --new-key {key}", firm.account)).unwrap();
    firm.status_when(|it| it["role"] == "replaced").await;
    assert!(text(&firm.submit("after", 5).await["error"]["message"]).contains("another key"));
    pay_in(&firm, firm.account, "between").await;
    // The file is all that the operator changes.
    std::fs::rename(firm.folder.path().join("new.key"), firm.folder.path().join("desk.key"))
        .unwrap();
    assert_eq!(firm.pay("after", 5).await["from"], paid["from"]);
    assert_eq!(firm.status_when(|_| true).await["accounts"]["desk"]["key"], json!(key));

    firm.crash().await;
    assert_eq!(firm.pay("before", 5).await, paid);
    assert_eq!(firm.pay("later", 5).await["from"], paid["from"]);
    pay_in(&firm, firm.account, "late").await;
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["between", "late"]);
    let posts = shop.until("late").await;
    let mut posted = names(posts.iter().map(|it| &it["data"]));
    posted.sort();
    posted.dedup();
    assert_eq!(posted, ["between", "early", "late", "received"]);
    assert_eq!(firm.received().await.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_account_with_a_new_key_gets_no_other_address_by_a_new_name_or_a_start_without_it() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (without, owner) = (firm.config.clone(), firm.account.owner);
    let shop = headwater_format::Address::new(owner, Some(firm.new_key("shop")));
    firm.config["accounts"]["shop"] = json!({ "key": "../shop.key", "owner": owner });
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying").await;
    firm.as_owner(&format!("{shop} --new-key {}", firm.new_key("new"))).unwrap();
    let with = |name: &str| {
        let mut config = without.clone();
        config["accounts"][name] = json!({ "key": "../new.key", "owner": owner });
        config
    };
    firm.restart_with(&without).await;
    firm.restart_with(&with("shop")).await;
    assert_eq!(firm.status_when(|_| true).await["accounts"]["shop"]["address"], json!(shop));
    std::fs::write(firm.home.join("wallet.toml"), toml::to_string(&with("store")).unwrap())
        .unwrap();
    block_in_place(|| assert_fails(&firm.home, "wallet serve --check", &shop.to_string()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_account_does_not_get_the_address_of_a_dropped_one_with_its_name() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (without, owner) = (firm.config.clone(), firm.account.owner);
    firm.new_key("shop");
    firm.config["accounts"]["shop"] = json!({ "key": "../shop.key", "owner": owner });
    let firm = firm.started().await;
    firm.restart_with(&without).await;
    let (new, mut config) = (Address::new(owner, Some(firm.new_key("new"))), without);
    config["accounts"]["shop"] = json!({ "key": "../new.key", "owner": owner });
    std::fs::write(firm.home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    block_in_place(|| assert_fails(&firm.home, "wallet serve --check", &new.to_string()));
    config["accounts"]["shop"]["address"] = json!(new);
    firm.restart_with(&config).await;
    config["accounts"]["shop"].as_object_mut().unwrap().remove("address");
    firm.restart_with(&config).await;
    assert_eq!(firm.status_when(|_| true).await["accounts"]["shop"]["address"], json!(new));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_key_with_a_new_journal_pays_nothing_again_and_loses_no_post() {
    let mut firm = Firm::prepare(FUNDS).await;
    let shop = Shop::of(&mut firm).await;
    let firm = firm.started().await;
    let (paid, failed) = (firm.pay("invoice", 5).await, firm.pay("wage", 2 * FUNDS).await);
    firm.process.stop().await.unwrap();
    pay_in(&firm, firm.account, "unposted").await;
    let config = firm.change_key();
    firm.net.pay(member(1), Output::new(FUNDS + 5, firm.account)).await.unwrap();

    let mut forgetful = config.clone();
    forgetful["accounts"]["desk"] = json!({ "key": "../new.key", "owner": firm.account.owner });
    let wallet = firm
        .serve("second", &config, |home| {
            let file = home.join("forgetful.toml");
            std::fs::write(file, toml::to_string(&forgetful).unwrap()).unwrap();
            assert_fails(
                home,
                "wallet init --config forgetful.toml",
                "give that account's `address`",
            );
            run(home, "wallet init");
        })
        .await;
    assert_eq!(wallet.pay("invoice", 5).await, paid);
    assert_eq!(wallet.pay("wage", 2 * FUNDS).await["code"], failed["code"]);
    assert!(shop.until("unposted").await.iter().all(|it| it["type"] == "payment.incoming"));
    assert_eq!(firm.received().await.len(), 1);
}

#[tokio::test]
async fn a_stolen_key_can_spend_nothing_and_end_no_id() {
    let firm = Firm::start(FUNDS).await;
    let (desk, from) = (Desk::new(&firm.net, firm.folder.path()), firm.account);
    let first = firm.pay("first", 5).await;
    firm.process.stop().await.unwrap();
    let config = firm.change_key();
    pay_in(&firm, from, "after").await;

    let (client, stolen) = (
        firm.net.client(member(0)).unwrap(),
        read_key(&firm.folder.path().join("desk.key")).unwrap(),
    );
    let coin = *client.entries(&from, Default::default()).await.unwrap().entries.last().unwrap();
    let theft =
        Body::new(vec![coin.id], vec![Output::new(coin.amount, firm.payee)]).sign([&stolen]);
    let answer = client.submit(&encode(&theft), Duration::from_secs(30)).await.unwrap();
    assert!(matches!(answer, Answer::Refused(_)), "{answer:?}");
    // Nor can it write into the book, which needs no money.
    let head = firm.net.plan().manifests[0].head_id();
    let last = text(&first["transfer"]).parse().unwrap();
    let link = Link::new(from, from, Vec::new()).into_body(head, last, vec![], vec![]);
    let answer = client.submit(&encode(&link.sign([&stolen])), Duration::from_secs(30)).await;
    assert_eq!(answer.unwrap(), Answer::for_invalid(Invalid::BadWitness));
    let pay = format!("pay {} 1 --key desk.key --from {from}", firm.payee);
    desk.fails(&pay, "nothing was paid");
    desk.fails(&format!("{pay} --id wage"), "another key");
    desk.fails(&format!("rekey {from} --new-key {} --key desk.key", stolen.public()), "owner key");

    assert_eq!(firm.serve("second", &config, init).await.pay("wage", 9).await["status"], "saved");
    assert_eq!(firm.received().await.into_keys().collect::<Vec<_>>(), ["first", "wage"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_with_the_old_key_pays_nothing_again_although_history_is_gone() {
    let (firm, (url, _nobody)) = (Firm::prepare(FUNDS).await, fixed_url().await);
    let mut stale = firm.config.clone();
    let forgetful = Liar::start(&firm.net).await;
    stale["members"] =
        json!([{ "url": forgetful.url, "token_file": stale["members"][0]["token_file"] }]);
    stale["partner"] = json!({ "url": url, "token_file": "../token" });
    let standby = firm.serve("standby", &stale, init).await;
    standby.pay("first", 1).await;
    standby.process.stop().await.unwrap();

    let wallet = firm.serve("second", &firm.change_key(), init).await;
    let mut order = wallet.order("wage", 20);
    order["created_at"] = json!(headwater_wallet::Time::now());
    wallet.until(Method::POST, "/v1/payments", &order, |it| it["status"] == "saved").await;
    wallet.process.kill();
    forgetful.tell(Lie::Pruned(pay_in(&firm, firm.account, "customer").await));
    standby.crash().await;
    standby.status_when(|it| it["role"] == "replaced").await;
    assert_eq!(
        standby.call(Method::POST, "/v1/payments", &order).await["error"]["code"],
        "not_ready"
    );
    assert_eq!(firm.received().await.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_takes_over_after_a_change_of_key_posts_the_rest_and_pays_nothing_again() {
    let mut firm = Firm::prepare(FUNDS).await;
    let shop = Shop::of(&mut firm).await;
    let firm = firm.started().await;
    let (paid, mut config) = (firm.pay("invoice", 5).await, firm.config.clone());
    config["partner"] =
        json!({ "url": firm.url.lock().unwrap().clone(), "token_file": "../token" });
    let standby = firm.serve("second", &config, init).await;
    standby.status_when(|it| it["accounts"]["desk"]["webhook_cursor"].is_string()).await;
    firm.process.kill();
    firm.change_key();
    pay_in(&firm, firm.account, "after").await;
    std::fs::rename(firm.folder.path().join("new.key"), firm.folder.path().join("desk.key"))
        .unwrap();
    assert_eq!(standby.pay("invoice", 5).await, paid);
    assert_eq!(standby.pay("water", 5).await["status"], "saved");
    assert_eq!(
        names(shop.until("after").await.iter().map(|it| &it["data"])),
        ["received", "after"]
    );
}

#[tokio::test]
async fn commands_report_what_they_paid_and_withdrew_under_the_old_key() {
    let firm = Firm::prepare(FUNDS).await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    let orders =
        [format!("pay {payee} 5 --id a"), "withdraw 7 --id b --no-wait --timeout 20".into()];
    let run = |order: &str, rest: &str| {
        desk.run(&format!("{order} --from {} {rest}", firm.account)).unwrap()
    };
    let paid = orders.each_ref().map(|order| run(order, "--key desk.key --journal j"));
    desk.sheet(&[("a", 5), ("c", 100)]);
    run("pay --csv wages.csv", "--key desk.key --journal j");
    firm.change_key();

    desk.sheet(&[("a", 5), ("c", 100), ("d", 1)]);
    for journal in ["j", "empty"] {
        let payer = format!("--key new.key --journal {journal}");
        for (order, first) in orders.iter().zip(&paid) {
            let again = run(order, &payer);
            assert_eq!(again["id"], first["id"]);
            assert_eq!(again["withdrawal"]["number"], first["withdrawal"]["number"]);
        }
        assert_eq!(run("pay --csv wages.csv", &payer)["paid"], 3);
    }
    for scope in firm.folder.path().join("j").read_dir().unwrap() {
        let _ = std::fs::write(scope.unwrap().path().join("cache/damage"), "a flipped bit");
    }
    assert_eq!(run("pay --csv wages.csv", "--key new.key --journal j")["paid"], 3);
    assert_eq!(desk.paid().await, 106);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unfinished_payment_with_no_id_is_finished_under_the_new_key() {
    let firm = Firm::prepare(FUNDS).await;
    let (net, desk) = (&firm.net, Desk::new(&firm.net, firm.folder.path()));
    let pay = format!("pay {} 10 --from {} --journal j", net.address(member(1)), firm.account);
    let (slow, mut earlier) = (Liar::start(net).await, Desk::new(net, firm.folder.path()));
    slow.tell(Lie::Answers(Answer::Pending));
    earlier.node = earlier.node.replace(&net.plan().member(member(0)).api_url(), &slow.url);
    block_in_place(|| {
        earlier.fails(&format!("{pay} --key desk.key --timeout 1"), "run the same command again")
    });
    firm.change_key();
    assert_eq!(desk.run(&format!("{pay} --key new.key --resume")).unwrap()["resumed"], true);
    assert_eq!(desk.paid().await, 10);
}

#[tokio::test]
async fn accounts_with_a_new_owner_take_over_the_old_book_once_it_is_closed() {
    let firm = Firm::start(FUNDS).await;
    let (desk, old) = (Desk::new(&firm.net, firm.folder.path()), firm.account);
    let paid = firm.pay("invoice", 5).await;
    let (path, order) =
        ("/v1/withdrawals?wait_ms=100", |id: &str| json!({ "id": id, "amount": "7" }));
    let has_ended = |it: &Value| it["status"].as_str().is_some_and(|it| it != "pending");
    let withdrawn = firm.until(Method::POST, path, &order("a"), has_ended).await;
    firm.process.stop().await.unwrap();
    firm.net.members().for_each(|(_, process)| process.kill());
    firm.crash().await;
    assert_eq!(firm.call(Method::POST, path, &order("b")).await["status"], "pending");
    firm.process.stop().await.unwrap();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    firm.net.wait_until_all_saving().await.unwrap();
    let new: Address = desk.account("new", 100).await;
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    let wallet = &*firm;
    wallet.restart_with(&config).await;
    let asks_to_close = |it: &Value| it.to_string().contains("rekey --book");
    wallet.until(Method::POST, "/v1/payments", &wallet.order("water", 5), asks_to_close).await;
    firm.as_owner(&format!("{old} --no-key --book {new}")).unwrap();
    assert_eq!(wallet.pay("water", 5).await["from"], json!(new));
    assert_eq!(wallet.pay("invoice", 5).await, paid);
    // No withdrawal goes to the replaced owner, and one that did is still the same order.
    assert_eq!(
        wallet.until(Method::POST, path, &order("b"), has_ended).await["status"],
        "cancelled"
    );
    let again = wallet.until(Method::POST, path, &order("a"), has_ended).await;
    let old_owner = json!(Address::owner_only(old.owner));
    assert_eq!((&again["transfer"], &again["to"]), (&withdrawn["transfer"], &old_owner));
    let named = json!({ "id": "a", "amount": "7", "to": new });
    assert_eq!(wallet.call(Method::POST, path, &named).await["error"]["code"], "conflict");
    assert_eq!(wallet.until(Method::POST, path, &order("c"), has_ended).await["to"], json!(new));
    // The book now says all that the file and the old journal did.
    config["accounts"]["desk"] = json!({ "key": "../new.key" });
    let third = firm.serve("third", &config, |home| _ = run(home, "wallet init")).await;
    assert_eq!(third.pay("invoice", 5).await, paid);
    assert_eq!(desk.paid().await, 10);
}

#[tokio::test]
async fn a_reader_of_ended_ids_is_sent_back_only_for_an_address_that_ended_some_behind_it() {
    let firm = Firm::prepare(FUNDS).await;
    let (desk, payee) = (Desk::new(&firm.net, firm.folder.path()), firm.net.address(member(1)));
    let old = desk.account("old", 100).await;
    let paid = desk.run(&format!("pay {payee} 5 --id a --key old.key")).unwrap();
    let mut config = firm.config.clone();
    let wallet = firm.serve("first", &config, init).await;
    let read = async |wallet: &Service, from: &str| {
        let has_read = |it: &Value| it["caught_up"] == true || it["error"]["code"] == "conflict";
        let path = format!("/v1/payments?from={from}");
        wallet.until(Method::GET, &path, &Value::Null, has_read).await
    };
    wallet.pay("b", 5).await;
    let first = read(&wallet, "0").await;
    assert_eq!(first["payments"].as_array().unwrap().len(), 1);

    // An account that has ended nothing yet brings in no id.
    desk.account("till", 0).await;
    config["accounts"]["till"] = json!({ "key": "../till.key" });
    wallet.restart_with(&config).await;
    let idle = read(&wallet, text(&first["next"])).await;
    assert_eq!(idle["payments"], json!([]));

    desk.run(&format!("rekey {old} --book {} --key old.key", firm.account)).unwrap();
    config["accounts"]["desk"]["former"] = json!([old]);
    wallet.restart_with(&config).await;
    for wallet in [&wallet, &firm.serve("second", &config, init).await] {
        let refusal = read(wallet, text(&idle["next"])).await;
        assert_eq!(refusal["error"]["code"], "conflict", "{refusal}");
        let from = text(&refusal["error"]["message"]).split(['=', ',']).nth(1).unwrap();
        let again = read(wallet, from).await;
        assert_eq!(again["payments"][0]["transfer"], paid["id"]);
        assert_eq!(read(wallet, text(&again["next"])).await["payments"], json!([]));
    }
}

#[tokio::test]
async fn a_stranger_cannot_take_a_new_accounts_ids() {
    let firm = Firm::prepare(FUNDS).await;
    let (desk, own) = (Desk::new(&firm.net, firm.folder.path()), firm.account);
    let stranger = desk.account("stranger", 10).await;
    desk.run(&format!("pay {own} 9 --id invoice --key stranger.key")).unwrap();
    desk.run(&format!("rekey {stranger} --book {own} --key stranger.key")).unwrap();
    let firm = firm.started().await;
    assert_eq!(firm.pay("invoice", 100).await["from"], json!(own));
    assert_eq!(firm.received().await.len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_address_loses_none_of_the_old_ones_payments_and_credits_none_of_its_later_ones() {
    let mut firm = Firm::prepare(FUNDS).await;
    let (shop, mut cursor) = (Shop::of(&mut firm).await, "0".into());
    let firm = firm.started().await;
    firm.pay("invoice", 5).await;
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["received"]);
    firm.process.stop().await.unwrap();
    pay_in(&firm, firm.account, "unread").await;
    let (desk, customer) = (Desk::new(&firm.net, firm.folder.path()), firm.account.sub_account(7));
    pay_in(&firm, customer, "ann").await;
    let new = desk.account("new", 0).await;
    desk.run(&format!("pay {} 7 --from {customer} --key desk.key", new.sub_account(7))).unwrap();
    firm.as_owner(&format!("{} --no-key --book {new}", firm.account)).unwrap();
    let mut config = firm.config.clone();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [firm.account] });
    firm.restart_with(&config).await;
    firm.status_when(|it| it["role"] == "paying").await;
    pay_in(&firm, firm.account, "thief's").await;
    pay_in(&firm, new, "late").await;
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["unread", "late"]);
    let posts = shop.until("late").await;
    assert!(names(posts.iter().map(|it| &it["data"])).ends_with(&["unread", "late"]));

    config["accounts"]["desk"] = json!({ "key": "../new.key" });
    let second = firm.serve("second", &config, init).await;
    second.status_when(|it| it["role"] == "paying").await;
    assert_eq!(names(&listed(&second, &mut "0".into()).await), ["late"]);
    second
        .status_when(|it| it["accounts"]["desk"]["unlisted_formers"] == json!([firm.account]))
        .await;
    config["accounts"]["desk"]["former"] = json!([firm.account]);
    second.restart_with(&config).await;
    second.status_when(|it| it["role"] == "paying").await;
    assert_eq!(names(&listed(&second, &mut "0".into()).await), ["received", "unread", "late"]);

    // A customer's money is credited when it comes in, and not again when it is moved.
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7] })).await;
    let path = "/v1/incoming?sub=7";
    let page = firm.until(Method::GET, path, &Value::Null, |it| it["caught_up"] == true).await;
    assert_eq!(names(page["payments"].as_array().unwrap()), ["ann", "sweep"]);
}
