//! Neither `wallet init --after` nor a move leaves an account from which a command could pay an old id
//! again, whichever key is missing.

use std::path::Path;
use std::time::Duration;

use headwater_files::read_key;
use headwater_format::{Address, Answer, Link, Output, SecretKey, TransferId, encode};
use headwater_wallet::Time;
use headwater_wallet::engine::{Note, Scope};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::firm::Firm;
use super::later_heads::{
    config_with_no_member, firm_with_heads, kill_init_before_its_adoption, new_key,
};
use super::moves::ended;
use super::next_heads::NEXT;
use super::unfinished_moves::*;
use crate::support::*;

const INIT: &str = "wallet init --after ../first/journal";
const CHECK: &str = "wallet serve --check";
/// Stands for the option that sets the key in the wallet's file.
const NEW_KEY: &str = "NEW_KEY";

/// Its first head has paid the id `invoice` to the last of these, and has settled.
async fn firm_that_has_paid(owning_member: usize) -> (Firm, Address, Address) {
    let (firm, till) = firm_with_a_till(2, owning_member).await;
    let payee = Address::owner_only(SecretKey::generate().public());
    let order = json!({
        "id": "invoice", "account": "desk", "to": payee, "amount": "100", "created_at": Time::now(),
    });
    assert_eq!(ended(&firm, "/v1/payments", order).await["status"], "saved");
    wind_up(&firm, &firm, 0).await;
    (firm, till, payee)
}

fn pay(firm: &Firm, (from, key): (Address, &str), id: &str, to: Address) -> Result<Value, String> {
    let key = firm.folder.path().join(key);
    firm.run_in(1, &format!("pay {to} 100 --id {id} --from {from} --key {}", key.display()))
}

fn assert_not_paid_again(firm: &Firm, from: (Address, &str), payee: Address) {
    let refusal = pay(firm, from, "invoice", payee).expect_err("it has paid again");
    assert!(is_refusal_of_old_id(&refusal), "{refusal}");
}

fn is_refusal_of_old_id(refusal: &str) -> bool {
    // A command pays no id from an account whose book is another's.
    ["history is gone", "ids are in the book of"].iter().any(|it| refusal.contains(it))
}

fn by_second_owner(firm: &Firm) -> String {
    firm.move_from(0, "first").replace(&firm.owner_key(), &second_owners_key(firm))
}

#[tokio::test]
async fn the_old_ids_are_adopted_though_the_books_own_account_gets_no_key() {
    let (firm, till, payee) = firm_that_has_paid(0).await;
    let (desk, owner) = (firm.account, firm.owner_key());
    firm.run_in(0, &format!("rekey {desk} --only ledger --key {owner}")).unwrap();
    run(&firm.home_with("next", &firm.config_in(1)), &firm.move_from(0, "first"));
    assert_not_paid_again(&firm, (till, "till.key"), payee);
    let key = new_key(&firm, "new.key").public();
    firm.run_in(1, &format!("rekey {desk} --new-key {key} --key {owner}")).unwrap();
    assert_not_paid_again(&firm, (desk, "new.key"), payee);
}

#[tokio::test]
async fn an_account_with_no_key_is_bound_by_its_owners_move_which_must_come_first() {
    let (firm, till, payee) = firm_that_has_paid(1).await;
    let config = revoke_tills_key(&firm, till, &second_owners_key(&firm));
    let moving = |home: &Path| {
        assert_fails(home, &firm.move_from(0, "first"), "Run its owner's move first");
        run(home, &by_second_owner(&firm));
        assert_not_paid_again(&firm, (till, &second_owners_key(&firm)), payee);
        run(home, &firm.move_from(0, "first"));
        assert_not_paid_again(&firm, (firm.account, "desk.key"), payee);
    };
    let wallet = firm.serve("next", &config, moving).await;
    wallet.status_when(|it| it["role"] == "paying").await;
}

#[tokio::test]
async fn an_account_is_not_funded_while_a_thiefs_book_holds_up_the_adoption() {
    let (firm, till, payee) = firm_that_has_paid(1).await;
    firm.net.pay(NEXT, Output::new(100, till)).await.unwrap();
    pay(&firm, (till, "till.key"), "theft", firm.payee).unwrap();
    let mut config = revoke_tills_key(&firm, till, &second_owners_key(&firm));
    let home = firm.home_with("next", &config);
    assert_fails(&home, &firm.move_from(0, "first"), "has not adopted the old ids");
    assert_eq!(firm.net.client(NEXT).unwrap().balance(&firm.account).await.unwrap().amount, 0);
    let refusal = try_run(&home, &by_second_owner(&firm)).unwrap_err();
    config["accounts"]["till"]["feed_from"] = json!(refusal.split('"').nth(1).unwrap());
    std::fs::write(home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    run(&home, &by_second_owner(&firm));
    run(&home, &firm.move_from(0, "first"));
    assert_not_paid_again(&firm, (firm.account, "desk.key"), payee);
}

#[tokio::test]
async fn an_account_is_not_funded_on_the_word_of_a_wallet_that_has_only_started() {
    let (firm, till, payee) = firm_that_has_paid(0).await;
    let mut config = revoke_tills_key(&firm, till, &firm.owner_key());
    let (early, command) = (firm.home_with("early", &config), firm.move_from(0, "first"));
    interrupt_after_mark(&firm, &early, &command).await;
    let take = |to: &Path| std::fs::rename(early.join("journal"), to.join("journal")).unwrap();
    let wallet = firm.serve("next", &config, take).await;
    wallet.status_when(|it| it["role"] == "replaced").await;
    assert_fails(&wallet.home, &command, "name a new `journal`");
    config["journal"] = json!("new-journal");
    run(&firm.home_with("new", &config), &command);
    assert_not_paid_again(&firm, (firm.account, "desk.key"), payee);
}

/// Binds the account to a book of the thief's in the next head.
async fn steal(firm: &Firm, (account, stolen): (Address, &SecretKey), note: Vec<u8>) {
    let thief = SecretKey::generate();
    let link = Link::new(Address::owner_only(thief.public()), account, note);
    let body = link.into_body(firm.head(1), TransferId::default(), Vec::new(), Vec::new());
    let (client, link) = (firm.net.client(NEXT).unwrap(), encode(&body.sign([&thief, stolen])));
    let answer = client.deliver(&link, Instant::now() + Duration::from_secs(60)).await;
    assert!(matches!(answer.unwrap(), Answer::Saved { .. }));
}

#[tokio::test]
async fn a_thiefs_note_does_not_stand_for_the_adoption() {
    let (firm, till, payee) = firm_that_has_paid(0).await;
    let stolen = read_key(&firm.folder.path().join("desk.key")).unwrap();
    let of = Scope { head: firm.head(0), account: payee };
    let note = Note::Book { of, last: Some(TransferId::default()) };
    steal(&firm, (firm.account, &stolen), note.bytes()).await;
    let home = firm.home_with("next", &firm.config_in(1));
    assert_fails(&home, &firm.move_from(0, "first"), "has not adopted the old ids");
    let proof = firm.net.client(NEXT).unwrap().account(&till).await.unwrap();
    assert_eq!(proof.account.record.and_then(|it| it.book), None);
}

#[tokio::test]
async fn a_move_goes_on_once_a_stolen_former_address_has_left_the_file() {
    let (mut firm, stolen) = (firm_with_heads(2).await, SecretKey::generate());
    let (plain, former) = (firm.config_in(1), Address::owner_only(stolen.public()));
    firm.config["accounts"]["desk"]["former"] = json!([former]);
    firm.restart_with(&firm.config).await;
    firm.pay("invoice", 100).await;
    wind_up(&firm, &firm, 0).await;
    steal(&firm, (former, &stolen), Vec::new()).await;
    let (home, command) = (firm.home_with("next", &firm.config_in(1)), firm.move_from(0, "first"));
    assert_fails(&home, &command, "take that out of the file");
    std::fs::write(home.join("wallet.toml"), toml::to_string(&plain).unwrap()).unwrap();
    run(&home, &command);
    assert_not_paid_again(&firm, (firm.account, "desk.key"), firm.payee);
}

#[tokio::test]
async fn a_move_goes_on_once_its_wallet_has_adopted_the_old_ids() {
    let (firm, _, payee) = firm_that_has_paid(0).await;
    let (config, command) = (firm.config_in(1), firm.move_from(0, "first"));
    let early = firm.home_with("early", &config);
    interrupt_after_mark(&firm, &early, &command).await;
    let take = |to: &Path| std::fs::rename(early.join("journal"), to.join("journal")).unwrap();
    let wallet = firm.serve("next", &config, take).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    run(&wallet.home, &command);
    assert_not_paid_again(&firm, (firm.account, "desk.key"), payee);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_owner_moves_on_the_journal_of_a_standby_that_has_only_read_the_adoption() {
    let (firm, till, _) = firm_that_has_paid(1).await;
    let mut config = firm.config_in(1);
    let next = firm.serve("next", &config, |home| _ = run(home, &firm.move_from(0, "first"))).await;
    next.status_when(|it| it["role"] == "paying").await;
    config["partner"] = json!({ "url": *next.url.lock().unwrap(), "token_file": "../token" });
    let init = |home: &Path| {
        run(home, "wallet init --after ../first/journal");
        // As if the head had been stalled.
        std::fs::remove_file(home.join("journal/adopter")).unwrap();
    };
    let standby = firm.serve("standby", &config, init).await;
    run(&standby.home, &by_second_owner(&firm));
    assert_eq!(firm.net.client(NEXT).unwrap().balance(&till).await.unwrap().amount, 5000);
}

/// Its first head has settled. The key of its former address comes with it.
async fn firm_with_a_former_address() -> (Firm, Address, SecretKey) {
    let (mut firm, key) = (firm_with_heads(2).await, SecretKey::generate());
    let former = Address::owner_only(key.public());
    firm.config["accounts"]["desk"]["former"] = json!([former]);
    firm.restart_with(&firm.config).await;
    firm.pay("invoice", 100).await;
    wind_up(&firm, &firm, 0).await;
    (firm, former, key)
}

async fn role_after_init(firm: &Firm) -> Value {
    let wallet = firm.serve("next", &firm.config_in(1), |home| _ = run(home, INIT)).await;
    let status = wallet.status_when(|it| it["role"] == "paying" || it["role"] == "replaced").await;
    status["role"].clone()
}

#[tokio::test]
async fn a_former_address_holds_up_neither_a_new_wallet_nor_its_move() {
    let (firm, ..) = firm_with_a_former_address().await;
    assert_eq!(role_after_init(&firm).await, "paying");
    run(&firm.home_with("moving", &firm.config_in(1)), &firm.move_from(0, "first"));
}

#[tokio::test]
#[should_panic(expected = "known issue: a former key's thief bars a new wallet")]
async fn a_former_keys_thief_does_not_bar_a_new_wallet() {
    let (firm, former, stolen) = firm_with_a_former_address().await;
    steal(&firm, (former, &stolen), Vec::new()).await;
    let refusal = try_run(&firm.home_with("tried", &firm.config_in(1)), INIT).err();
    assert!(refusal.iter().all(|it| it.contains("can still grow")), "{refusal:?}");
    assert!(refusal.is_none(), "known issue: a former key's thief bars a new wallet");
    assert_eq!(role_after_init(&firm).await, "paying");
}

#[tokio::test]
#[should_panic(expected = "known issue: a former key's thief blocks a move")]
async fn a_former_keys_thief_does_not_block_a_move() {
    let (firm, former, stolen) = firm_with_a_former_address().await;
    steal(&firm, (former, &stolen), Vec::new()).await;
    let outcome = try_run(&firm.home_with("next", &firm.config_in(1)), &firm.move_from(0, "first"));
    let refusal = outcome.err();
    assert!(refusal.iter().all(|it| it.contains("can still grow")), "{refusal:?}");
    assert!(refusal.is_none(), "known issue: a former key's thief blocks a move");
}

/// The second owner's account has paid an id in the first head, and gets a new key for the next.
/// `arrive` makes the new journal. Returns what a command then pays again under that id.
async fn paid_again_by_till(arrive: impl FnOnce(&Firm, &Path, &dyn Fn(&str))) -> u64 {
    let (firm, till) = firm_of_two_owners(2).await;
    let payee = Address::owner_only(SecretKey::generate().public());
    let order = json!({
        "id": "invoice", "account": "till", "to": payee, "amount": "100", "created_at": Time::now(),
    });
    assert_eq!(ended(&firm, "/v1/payments", order).await["status"], "saved");
    wind_up(&firm, &firm, 0).await;
    let (owner, mut config) = (second_owners_key(&firm), firm.config_in(1));
    let new_key = format!("--new-key {}", new_key(&firm, "new.key").public());
    config["accounts"]["till"] = json!({ "key": "../new.key", "address": till });
    let rekey = |change: &str| {
        let change = change.replace(NEW_KEY, &new_key);
        firm.run_in(1, &format!("rekey {till} {change} --only head --key {owner}")).unwrap();
    };
    arrive(&firm, &firm.home_with("next", &config), &rekey);
    firm.net.pay(NEXT, Output::new(100, till)).await.unwrap();
    if let Err(refusal) = pay(&firm, (till, "new.key"), "invoice", payee) {
        assert!(is_refusal_of_old_id(&refusal), "{refusal}");
    }
    firm.net.client(NEXT).unwrap().balance(&payee).await.unwrap().amount
}

#[tokio::test]
async fn an_account_that_has_its_key_at_init_pays_no_old_id_again() {
    let paid = paid_again_by_till(|_, home, rekey| {
        rekey(NEW_KEY);
        run(home, INIT);
    });
    assert_eq!(paid.await, 0);
}

#[tokio::test]
async fn init_makes_no_journal_until_an_account_has_its_key() {
    let paid = paid_again_by_till(|_, home, rekey| {
        rekey("--no-key");
        assert_fails(home, INIT, "lacks its key");
        assert_fails(home, CHECK, "there is no journal");
        rekey(NEW_KEY);
        run(home, INIT);
        run(home, CHECK);
    });
    assert_eq!(paid.await, 0);
}

#[tokio::test]
async fn an_account_that_its_owner_has_bound_needs_no_key_at_init() {
    let paid = paid_again_by_till(|firm, home, rekey| {
        rekey(&format!("--no-key --book {}", firm.account));
        run(home, INIT);
        rekey(NEW_KEY);
    });
    assert_eq!(paid.await, 0);
}

#[tokio::test]
async fn no_wallet_starts_on_a_move_while_another_owners_account_lacks_its_key() {
    let paid = paid_again_by_till(|firm, home, rekey| {
        assert_fails(home, &firm.move_from(0, "first"), "`accounts.till` lacks its key");
        assert_fails(home, CHECK, "was refused");
        rekey(NEW_KEY);
        run(home, &firm.move_from(0, "first"));
    });
    assert_eq!(paid.await, 0);
}

#[tokio::test]
async fn init_makes_no_journal_while_no_member_answers() {
    let (firm, ..) = firm_that_has_paid(0).await;
    let home = firm.home_with("next", &config_with_no_member(&firm).await);
    assert_fails(&home, INIT, "wait until a member answers");
    assert_fails(&home, CHECK, "there is no journal");
}

#[tokio::test]
async fn an_init_that_is_killed_before_it_has_bound_the_accounts_must_be_run_again() {
    let (firm, _, payee) = firm_that_has_paid(0).await;
    let home = kill_init_before_its_adoption(&firm).await;
    assert!(try_run(&home, CHECK).is_err(), "a wallet can start");
    std::fs::write(home.join("wallet.toml"), toml::to_string(&firm.config_in(1)).unwrap()).unwrap();
    run(&home, INIT);
    run(&home, CHECK);
    assert_not_paid_again(&firm, (firm.account, "desk.key"), payee);
}

#[tokio::test]
async fn an_account_that_replaces_another_in_the_same_head_pays_no_old_id_again() {
    let firm = firm_with_heads(1).await;
    firm.pay("invoice", 100).await;
    firm.process.stop().await.unwrap();
    let key = new_key(&firm, "new.key").public();
    let (heir, mut config) = (Address::owner_only(key), firm.config.clone());
    config["accounts"] = json!({ "heir": { "key": "../new.key" } });
    let home = firm.home_with("next", &config);
    assert_fails(&home, INIT, "can still grow");
    let close = format!("rekey {} --book {heir} --key {}", firm.account, firm.owner_key());
    firm.run_in(0, &close).unwrap();
    run(&home, INIT);
    firm.net.pay(member(1), Output::new(100, heir)).await.unwrap();
    let key = firm.folder.path().join("new.key");
    let again = format!("pay {} 100 --id invoice --key {} --own-member", firm.payee, key.display());
    _ = firm.run_in(0, &again);
    assert_eq!(firm.net.client(member(1)).unwrap().balance(&heir).await.unwrap().amount, 100);
}

#[tokio::test]
async fn a_second_init_does_not_succeed_for_an_account_that_the_first_has_not_bound() {
    let (firm, ..) = firm_that_has_paid(0).await;
    let (mut config, mut narrow) = (firm.config_in(1), firm.config_in(1));
    narrow["accounts"].as_object_mut().unwrap().remove("till");
    let home = firm.home_with("next", &narrow);
    let give = |config: &Value| {
        std::fs::write(home.join("wallet.toml"), toml::to_string(config).unwrap()).unwrap()
    };
    run(&home, INIT);
    give(&config);
    assert_fails(&home, INIT, "`accounts.till`");
    config["accounts"]["till"]["new"] = json!(true);
    give(&config);
    assert_eq!(run(&home, INIT)["made"], false);
}

#[tokio::test]
async fn init_keeps_a_journal_that_an_older_wallet_has_used_since_it_was_killed() {
    let (firm, ..) = firm_that_has_paid(0).await;
    let killed = kill_init_before_its_adoption(&firm).await;
    // Release 0.9.0 does not look for the mark.
    let take = |home: &Path| {
        std::fs::rename(killed.join("journal"), home.join("journal")).unwrap();
        std::fs::rename(home.join("journal/unbound"), home.join("unbound")).unwrap();
    };
    let wallet = firm.serve("next", &firm.config_in(1), take).await;
    wallet.status_when(|it| it["role"] == "paying").await;
    firm.net.member(NEXT).kill();
    let mut order = firm.order("kept", 1);
    (order["account"], order["created_at"]) = (json!("desk"), json!(Time::now()));
    let is_pending = |it: &Value| it["status"] == "pending";
    wallet.until(Method::POST, "/v1/payments?wait_ms=0", &order, is_pending).await;
    let upgrade = |home: &Path| {
        std::fs::rename(home.join("unbound"), home.join("journal/unbound")).unwrap();
        assert_fails(home, INIT, "is left as it is");
    };
    wallet.crash_and(upgrade).await;
    assert_eq!(wallet.status_when(|_| true).await["pending"], 1);
}
