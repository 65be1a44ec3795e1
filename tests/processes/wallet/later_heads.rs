//! What was true of an account in one head is not forgotten in the next, or in the one after.

use std::path::Path;

use headwater_client::api::HeadMark;
use headwater_devnet::Spec;
use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::feeds::{listed, names};
use super::firm::{FUNDS, Firm, Service, dead_url, init};
use super::liar::{Liar, Lie};
use super::next_heads::{NEXT, firm_of_two_heads, send_dated, settle};
use crate::support::*;

pub async fn firm_with_heads(count: usize) -> Firm {
    Firm::prepare_in(Spec { heads: vec![2; count], ..spec(2) }, FUNDS).await.started().await
}

/// For a reader that has not read the head before, and wants only this one's payments.
pub async fn start_of_head(wallet: &Service) -> String {
    let status = wallet.status_when(|it| it["head"].is_string()).await;
    format!("0.{}", HeadMark::of(text(&status["head"]).parse().unwrap()).put_on(0))
}

pub fn new_key(firm: &Firm, name: &str) -> SecretKey {
    let key = SecretKey::generate();
    write_key(&firm.folder.path().join(name), &key).unwrap();
    key
}

/// It has replaced its account's key, and its first head has settled.
pub async fn rekeyed_firm(heads: usize) -> Firm {
    let mut firm = firm_with_heads(heads).await;
    let key = new_key(&firm, "new.key").public();
    firm.run_in(0, &format!("rekey {} --new-key {key} --key {}", firm.account, firm.owner_key()))
        .unwrap();
    firm.config["accounts"]["desk"] = json!({ "key": "../new.key", "address": firm.account });
    firm.restart_with(&firm.config).await;
    firm.pay("wage", 1).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    firm
}

#[tokio::test]
async fn a_replaced_key_has_nothing_credited_that_it_took_back_before_the_move() {
    let firm = rekeyed_firm(2).await;
    firm.net.pay(NEXT, Output::new(1000, firm.account)).await.unwrap();
    let thief =
        format!("--from {} --key {}", firm.account, firm.folder.path().join("desk.key").display());
    firm.run_in(1, &format!("pay {} 1000 {thief} --own-member", firm.payee)).unwrap();
    let (mut config, command) = (firm.config_in(1), firm.move_from(0, "first"));
    let refusal = try_run(&firm.home_with("refused", &config), &command).unwrap_err();
    assert_fails(
        &firm.home_with("ids", &config),
        "wallet init --after ../first/journal",
        "feed_from",
    );
    config["accounts"]["desk"]["feed_from"] = json!(refusal.split('"').nth(1).unwrap());
    let wallet = firm.serve("next", &config, |home: &Path| _ = run(home, &command)).await;
    let standby = firm.home_with("standby", &firm.config_in(1));
    assert_fails(&standby, "wallet init --after ../first/journal", "feed_from");
    // The journal keeps what the file has lost.
    wallet.restart_with(&firm.config_in(1)).await;
    assert_eq!(
        names(&listed(&wallet, &mut start_of_head(&wallet).await).await),
        [format!("moved from head {:.16}", firm.head(0).to_string())]
    );
}

#[tokio::test]
async fn a_move_that_stopped_once_it_had_made_its_journal_is_taken_up_by_the_next() {
    let firm = rekeyed_firm(3).await;
    let (second, mut config) = (firm.net.plan().member(NEXT).api_url(), firm.config_in(1));
    // The member stops proving anything once the journal is there.
    let made = firm.folder.path().join("second/journal/orders");
    let url = crate::relay::relay(second.to_string(), move |_, _, reply| {
        if made.exists() {
            *reply = json!({});
        }
    });
    config["members"][0]["url"] = json!(url.await);
    let (home, command) = (firm.home_with("second", &config), firm.move_from(0, "first"));
    tokio::task::spawn_blocking(move || try_run(&home, &command)).await.unwrap().unwrap_err();
    firm.close(1).await;
    run(&firm.home_with("third", &firm.config_in(2)), &firm.move_from(1, "second"));
    assert_eq!(firm.owned_in(2).await, FUNDS - 1);
    let thief =
        format!("--from {} --key {}", firm.account, firm.folder.path().join("desk.key").display());
    let theft = firm.run_in(2, &format!("pay {} 1 {thief}", firm.payee)).unwrap_err();
    assert!(theft.contains("key"), "{theft}");
}

/// In the next head, a thief has run a wallet at the firm's former address, and has then paid in there.
async fn firm_with_a_stolen_former_address() -> Firm {
    let mut firm = firm_with_heads(2).await;
    let (old, new) = (firm.account, Address::owner_only(new_key(&firm, "new.key").public()));
    let hand_on = format!("rekey {old} --book {new} --key {}", firm.owner_key());
    let thiefs = firm.serve("thiefs", &firm.config_in(1), init).await;
    for (head, wallet) in [(0, &*firm), (1, &thiefs)] {
        wallet.pay("any", 1).await;
        wallet.process.stop().await.unwrap();
        firm.run_in(head, &hand_on).unwrap();
    }
    firm.net.pay(NEXT, Output::new(1000, old)).await.unwrap();
    firm.config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    firm.restart_with(&firm.config).await;
    firm.status_when(|it| it["role"] == "paying").await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    firm
}

#[tokio::test]
async fn an_old_former_address_has_no_feed_in_a_journal_made_without_the_old_one() {
    let firm = firm_with_a_stolen_former_address().await;
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let lost = firm.serve("next", &firm.config_in(1), after).await;
    lost.status_when(|it| it["role"] == "paying").await;
    lost.process.stop().await.unwrap();
    let wallet = firm.serve("bare", &firm.config_in(1), |home| _ = run(home, "wallet init")).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    let items = listed(&wallet, &mut start_of_head(&wallet).await).await;
    assert_eq!(items, [] as [Value; 0]);
}

#[tokio::test]
async fn an_old_former_address_has_no_feed_if_it_is_listed_again_late() {
    let firm = firm_with_a_stolen_former_address().await;
    let mut config = firm.config_in(1);
    config["accounts"]["desk"]["former"] = json!([]);
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let wallet = firm.serve("next", &config, after).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    wallet.restart_with(&firm.config_in(1)).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    assert_eq!(listed(&wallet, &mut start_of_head(&wallet).await).await, [] as [Value; 0]);
}

/// The file of a wallet in the next head whose member never answers.
pub async fn config_with_no_member(firm: &Firm) -> Value {
    let mut config = firm.config_in(1);
    config["members"][0]["url"] = json!(dead_url().await);
    config
}

/// Returns the wallet's folder.
pub async fn kill_init_before_its_adoption(firm: &Firm) -> std::path::PathBuf {
    let home = firm.home_with("unheard", &config_with_no_member(firm).await);
    let mut init = std::process::Command::new(BINARY);
    init.args(["wallet", "init", "--after", "../first/journal"]).current_dir(&home);
    let mut init = init.spawn().unwrap();
    let is_written = || async {
        anyhow::ensure!(home.join("journal/orders").exists());
        Ok(())
    };
    headwater_devnet::wait_for(None, is_written).await.unwrap();
    init.kill().unwrap();
    init.wait().unwrap();
    home
}

/// Serves a journal for the next head whose book has adopted nothing, as releases up to 0.9.0 could
/// make one, less the parts that are `lost`.
async fn serve_unadopted(firm: &Firm, lost: &[&str]) -> Service {
    std::fs::remove_file(kill_init_before_its_adoption(firm).await.join("journal/unbound"))
        .unwrap();
    let damage = |home: &Path| {
        std::fs::rename(home.join("../unheard/journal"), home.join("journal")).unwrap();
        for part in lost {
            std::fs::rename(home.join("journal").join(part), home.join(part)).unwrap();
        }
    };
    firm.serve("next", &firm.config_in(1), damage).await
}

/// The file that a journal of release 0.8.0 lacks.
const NOT_IN_0_8: &str = "earlier-heads";

#[tokio::test]
async fn an_old_former_address_has_no_feed_in_a_journal_that_release_0_8_has_made() {
    let firm = firm_with_a_stolen_former_address().await;
    let wallet = serve_unadopted(&firm, &[NOT_IN_0_8]).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    assert_eq!(listed(&wallet, &mut start_of_head(&wallet).await).await, [] as [Value; 0]);
}

#[tokio::test]
async fn an_address_that_was_former_before_the_move_has_no_feed_after_it() {
    let firm = firm_with_a_stolen_former_address().await;
    for name in ["next", "standby"] {
        let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
        let wallet = firm.serve(name, &firm.config_in(1), after).await;
        wallet.status_when(|it| it["role"] == "paying").await;
        assert_eq!(listed(&wallet, &mut start_of_head(&wallet).await).await, [] as [Value; 0]);
    }
}

#[tokio::test]
async fn a_second_move_keeps_the_doubt_about_an_account_that_joined_late() {
    let mut firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let moving = |home: &Path| _ = run(home, &firm.move_from(0, "first"));
    let second = firm.serve("second", &firm.config_in(1), moving).await;
    new_key(&firm, "till.key");
    firm.config["accounts"]["till"] = json!({ "key": "../till.key", "owner": firm.account.owner });
    second.restart_with(&firm.config_in(1)).await;
    second.status_when(|it| it["role"] == "paying").await;
    let mut order = firm.order("late", 1);
    (order["account"], order["created_at"]) = (json!("till"), json!(Time::now()));
    firm.close(1).await;
    super::moves::ended(&second, "/v1/payments", order.clone()).await;
    second.process.stop().await.unwrap();
    let moving = |home: &Path| _ = run(home, &firm.move_from(1, "second"));
    let third = firm.serve("third", &firm.config_in(2), moving).await;
    (order["id"], order["created_at"]) = (json!("invoice"), json!(Time(1)));
    let is_answer = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
    let answer = third.until(Method::POST, "/v1/payments", &order, is_answer).await;
    assert_eq!(answer["error"]["code"], "pruned", "{answer}");
}

#[tokio::test]
async fn a_cache_that_is_lost_before_the_adoption_pays_no_old_id_again() {
    pays_no_old_id_without(&["cache"]).await;
}

#[tokio::test]
async fn a_journal_of_release_0_8_that_has_lost_its_cache_pays_no_old_id_again() {
    pays_no_old_id_without(&["cache", NOT_IN_0_8]).await;
}

async fn pays_no_old_id_without(lost: &[&str]) {
    let (made, (firm, ..)) = (Time::now(), firm_of_two_heads().await);
    settle(&firm).await;
    firm.stop_at_the_end().await;
    let wallet = serve_unadopted(&firm, lost).await;
    for id in ["wage", "not-in-the-file-of-orders"] {
        let mut order = firm.order(id, 250);
        order["created_at"] = json!(made);
        let is_answer = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
        let answer = wallet.until(Method::POST, "/v1/payments", &order, is_answer).await;
        assert!(answer["error"]["code"] == "pruned" || answer["status"] == "stopped", "{answer}");
    }
    assert_eq!(send_dated(&wallet, "new", Some(Time::now())).await["status"], "saved");
}

/// The next head's feed at a member that hides its one payment. `change` gets the wallet's folder.
async fn feed_with_an_old_since(change: impl FnOnce(&Path)) -> Vec<Value> {
    let (firm, mut config, _) = firm_of_two_heads().await;
    let since = firm.net.pay(NEXT, Output::new(1, firm.payee)).await.unwrap();
    settle(&firm).await;
    firm.stop_at_the_end().await;
    config["accounts"]["desk"]["since"] = json!(since);
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let wallet = firm.serve("next", &config, after).await;
    let liar = Liar::before(firm.net.client(NEXT).unwrap()).await;
    liar.tell(Lie::Hides(0..since));
    config["members"][0]["url"] = json!(liar.url);
    wallet.process.kill();
    change(&wallet.home);
    wallet.restart_with(&config).await;
    listed(&wallet, &mut start_of_head(&wallet).await).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_since_of_the_old_head_lets_no_member_hide_income_in_the_next() {
    assert_eq!(names(&feed_with_an_old_since(|_| {}).await), ["received"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_since_hides_no_income_from_a_journal_that_release_0_8_has_made() {
    let as_of_0_8 =
        |home: &Path| std::fs::remove_file(home.join("journal").join(NOT_IN_0_8)).unwrap();
    let items = feed_with_an_old_since(as_of_0_8).await;
    assert_eq!(names(&items), ["received"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_since_hides_no_income_from_a_journal_made_without_the_old_one() {
    let make_again = |home: &Path| {
        std::fs::remove_dir_all(home.join("journal")).unwrap();
        run(home, "wallet init");
    };
    assert_eq!(names(&feed_with_an_old_since(make_again).await), ["received"]);
}

#[tokio::test]
async fn no_journal_follows_a_head_from_which_its_account_has_moved_elsewhere() {
    let firm = firm_with_heads(3).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let moving = |home: &Path| _ = run(home, &firm.move_from(0, "first"));
    let second = firm.serve("second", &firm.config_in(1), moving).await;
    let home = firm.home_with("third", &firm.config_in(2));
    assert_fails(&home, "wallet init --after ../first/journal", "has moved from head");
    firm.close(1).await;
    second.status_when(|it| it["condition"] == "settled").await;
    second.process.stop().await.unwrap();
    let after = |wallet| format!("wallet init --after ../{wallet}/journal --credited desk");
    assert_fails(&home, &after("first"), "has moved from head");
    let archive = firm.folder.path().join("archive");
    firm.run_in(1, &format!("archive save {}", archive.display())).unwrap();
    run(&home, &format!("{} --after ../archive", after("second")));
}

#[tokio::test]
async fn new_money_is_received_from_an_address_that_was_former_before_the_move() {
    let mut firm = firm_with_heads(2).await;
    let (old, new) = (firm.account, Address::owner_only(new_key(&firm, "new.key").public()));
    firm.pay("any", 1).await;
    firm.process.stop().await.unwrap();
    firm.run_in(0, &format!("rekey {old} --book {new} --key {}", firm.owner_key())).unwrap();
    firm.config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    firm.restart_with(&firm.config).await;
    firm.status_when(|it| it["role"] == "paying").await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let wallet = firm.serve("next", &firm.config_in(1), after).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    firm.net.pay(NEXT, Output::new(500, old)).await.unwrap();
    let pay_on = format!("pay {new} 500 --from {old} --key {} --own-member", firm.owner_key());
    firm.run_in(1, &pay_on).unwrap();
    let has_it = |it: &Value| it["payments"][0]["amount"] == "500";
    let feed = format!("/v1/incoming?from={}", start_of_head(&wallet).await);
    wallet.until(Method::GET, &feed, &Value::Null, has_it).await;
    assert_eq!(names(&listed(&wallet, &mut start_of_head(&wallet).await).await), ["received"]);
}

/// As in a book that release 0.8.0 has begun.
#[tokio::test]
async fn an_old_former_address_has_no_feed_though_no_fact_in_the_book_names_it() {
    let mut firm = firm_with_heads(2).await;
    let (old, mut config) =
        (Address::owner_only(new_key(&firm, "old.key").public()), firm.config_in(1));
    config["accounts"]["desk"] = json!({ "key": "../old.key" });
    let thiefs = firm.serve("thiefs", &config, init).await;
    thiefs.pay("any", 1).await;
    thiefs.process.stop().await.unwrap();
    let key = firm.folder.path().join("old.key");
    firm.run_in(1, &format!("rekey {old} --book {} --key {}", firm.account, key.display()))
        .unwrap();
    firm.net.pay(NEXT, Output::new(1000, old)).await.unwrap();
    firm.close(0).await;
    firm.stop_at_the_end().await;
    firm.config["accounts"]["desk"]["former"] = json!([old]);
    let first = serve_unadopted(&firm, &[NOT_IN_0_8]).await;
    first.status_when(|it| it["role"] == "paying").await;
    let bare = firm.serve("bare", &firm.config_in(1), |home| _ = run(home, "wallet init")).await;
    bare.status_when(|it| it["role"] == "paying").await;
    for wallet in [first, bare] {
        assert_eq!(listed(&wallet, &mut start_of_head(&wallet).await).await, [] as [Value; 0]);
    }
}

#[tokio::test]
async fn an_address_that_is_given_up_after_the_move_keeps_its_feed_until_then() {
    let firm = firm_with_heads(2).await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let (old, new) = (firm.account, Address::owner_only(new_key(&firm, "new.key").public()));
    let mut config = firm.config_in(1);
    let after = |home: &Path| _ = run(home, "wallet init --after ../first/journal");
    let wallet = firm.serve("next", &config, after).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    firm.net.pay(NEXT, Output::new(500, old)).await.unwrap();
    firm.run_in(1, &format!("rekey {old} --book {new} --key {}", firm.owner_key())).unwrap();
    config["accounts"]["desk"] = json!({ "key": "../new.key", "former": [old] });
    wallet.restart_with(&config).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    let bare = firm.serve("bare", &config, |home| _ = run(home, "wallet init")).await;
    bare.status_when(|it| it["role"] == "paying").await;
    for wallet in [wallet, bare] {
        assert_eq!(names(&listed(&wallet, &mut start_of_head(&wallet).await).await), ["received"]);
    }
}
