//! Old, empty, damaged and shared journals, and history that is gone.

use std::path::Path;

use headwater_devnet::Spec;
use headwater_format::Output;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, init};
use crate::support::*;

fn copy_folder(at: &Path, from: &str, to: &str) {
    let _ = std::fs::remove_dir_all(at.join(to));
    let copied = std::process::Command::new("cp").current_dir(at).args(["-a", from, to]).status();
    assert!(copied.unwrap().success());
}

fn lose_journal(at: &Path) {
    std::fs::remove_dir_all(at.join("journal")).unwrap();
    run(at, "wallet init");
}

/// In the first write of the cache's log.
fn flip_bit(at: &Path) {
    let log = at.join("journal/cache/rows/0.log");
    let mut bytes = std::fs::read(&log).unwrap();
    bytes[40] ^= 1;
    std::fs::write(log, bytes).unwrap();
}

fn tear_last_write(at: &Path) {
    let bytes = std::fs::read(at.join("journal/orders")).unwrap();
    std::fs::write(at.join("journal/orders"), [&bytes, &bytes[..30]].concat()).unwrap();
}

#[tokio::test]
async fn retries_pay_nothing_again_after_the_journal_is_restored_lost_or_damaged() {
    let firm = Firm::start(FUNDS).await;
    let orders = [("early", 5), ("regretted", 6), ("later", 7), ("rest", FUNDS - 12)];
    let mut ended = Vec::new();
    for (id, amount) in orders {
        if id == "regretted" {
            firm.crash_and(|at| copy_folder(at, "journal", "backup")).await;
            assert_eq!(firm.cancel(id).await["status"], "pending");
        }
        ended.push(firm.pay(id, amount).await);
    }
    assert_eq!(ended[1]["status"], "cancelled");
    firm.net.pay(member(0), Output::new(FUNDS, firm.account)).await.unwrap();
    let restore = |at: &Path| copy_folder(at, "backup", "journal");
    for (damage, is_named) in [
        (flip_bit as fn(&Path), true),
        (tear_last_write, true),
        (restore, false),
        (lose_journal, false),
    ] {
        firm.crash_and(damage).await;
        let altered =
            firm.call(Method::POST, "/v1/payments?wait_ms=60000", &firm.order("later", 8)).await;
        assert_eq!(altered["error"]["code"], "conflict", "{altered}");
        for ((id, amount), first) in orders.iter().zip(&ended) {
            assert_eq!(firm.pay(id, *amount).await, *first);
        }
        let status = firm.status_when(|_| true).await;
        assert_eq!(status["journal_damage"] != json!([]), is_named, "{status}");
    }
    assert_eq!(firm.pay("new", 1).await["status"], "saved");
    assert_eq!(firm.received().await.len(), 4);
}

#[tokio::test]
async fn a_frozen_wallet_that_wakes_after_its_copy_has_paid_pays_nothing_again() {
    let firm = Firm::start(FUNDS).await;
    assert_eq!(firm.pay("first", 1).await["status"], "saved");
    firm.net.members().for_each(|(_, process)| process.kill());
    assert_eq!(firm.submit("invoice", 250).await["status"], "pending");
    firm.process.pause();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    let copy =
        firm.serve("copy", &firm.config, |at| copy_folder(at, "../first/journal", "journal")).await;
    let is_final = |it: &Value| it["final"] == true;
    let paid = copy.until(Method::GET, "/v1/payments/invoice", &Value::Null, is_final).await;
    assert_eq!(copy.pay("more", 5).await["status"], "saved");

    firm.process.resume();
    assert_eq!(firm.pay("invoice", 250).await, paid);
    assert_eq!(firm.pay("more", 5).await["status"], "saved");
    for id in (0..20).map(|number| format!("new-{number}")) {
        let (here, there) = tokio::join!(firm.pay(&id, 5), copy.pay(&id, 5));
        assert!(here["status"] == "saved" && here == there, "{here} and {there}");
    }
    assert_eq!(firm.received().await.len(), 23);
}

#[tokio::test]
async fn history_that_is_gone_stops_only_old_orders_and_only_at_an_outdated_journal() {
    let firm = Firm::prepare_in(forgetful(), FUNDS).await.started().await;
    let order = async |id: &str, created_at: Option<Time>| {
        let mut order = firm.order(id, 5);
        order["created_at"] = json!(created_at);
        let is_decided = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
        firm.until(Method::POST, "/v1/payments", &order, is_decided).await
    };
    let long_ago = Time::now();
    assert_eq!(order("paid", Some(long_ago)).await["status"], "saved");
    firm.process.stop().await.unwrap();
    lose_history(&firm.net).await;
    firm.crash().await;
    let next = order("next", None).await;
    assert_eq!(next["status"], "saved", "its book's record shows that it missed nothing");

    firm.process.pause();
    lose_history(&firm.net).await;
    firm.crash_and(|at| {
        std::fs::remove_dir_all(at.join("journal")).unwrap();
        assert_fails(at, "wallet init", "first links are gone");
        run(at, "wallet init --first");
    })
    .await;
    let until = firm.status_when(|it| it["role"] == "paying").await["history_gone_until"].clone();
    for (id, created_at) in [("paid", Some(long_ago)), ("next", None), ("new", None)] {
        let refused = order(id, created_at).await;
        assert!(text(&refused["error"]["message"]).contains(text(&until)), "{refused}");
    }
    firm.cancel("paid").await;
    assert_eq!(order("paid", Some(long_ago)).await["status"], "stopped");
    let Time(until_ms) = text(&until).parse().unwrap();
    assert_eq!(order("new", Some(Time(until_ms + 1))).await["status"], "saved");
    assert_eq!(firm.net.balance(member(1)).await.unwrap(), DEPOSIT + 15);
}

#[tokio::test]
async fn a_new_id_is_advised_only_once_no_other_wallet_can_pay_the_old_one() {
    let firm = Firm::prepare_in(forgetful(), FUNDS).await.started().await;
    assert_eq!(firm.pay("first", 1).await["status"], "saved");
    firm.process.stop().await.unwrap();
    lose_history(&firm.net).await;
    firm.net.members().for_each(|(_, process)| process.kill());
    firm.crash().await;
    assert_eq!(firm.submit("invoice", 100).await["status"], "pending");
    firm.process.stop().await.unwrap();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());

    let new = firm.serve("new", &firm.config, init).await;
    let is_pruned = |it: &Value| it["error"]["code"] == "pruned";
    let refused =
        new.until(Method::POST, "/v1/payments", &new.order("invoice", 100), is_pruned).await;
    assert!(!text(&refused["error"]["message"]).contains("new id"), "{refused}");
    new.cancel("invoice").await;
    let stopped = new.pay("invoice", 100).await;
    assert!(stopped["status"] == "stopped" && text(&stopped["message"]).contains("new id"));
    new.process.stop().await.unwrap();

    firm.crash().await;
    assert_eq!(firm.pay("invoice", 100).await["status"], "stopped");
    assert_eq!(firm.net.balance(member(1)).await.unwrap(), DEPOSIT + 1);
}

#[tokio::test]
async fn an_id_that_has_ended_is_not_pending_while_a_damaged_cache_is_filled_again() {
    let firm = Firm::start(FUNDS).await;
    let paid = firm.pay("invoice", 5).await;
    firm.net.members().for_each(|(_, process)| process.kill());
    // The second start finds nothing wrong with the new, empty cache.
    for damage in [flip_bit as fn(&Path), |_| {}] {
        firm.crash_and(damage).await;
        let look = firm.call(Method::GET, "/v1/payments/invoice", &Value::Null).await;
        for reply in [look, firm.submit("invoice", 6).await] {
            assert_eq!(reply["error"]["code"], "not_ready", "{reply}");
        }
    }
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    assert_eq!(firm.pay("invoice", 5).await, paid);
}

fn forgetful() -> Spec {
    let mut spec = spec(2);
    spec.terms.checkpoint_transfers = 1;
    spec
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_pays_an_id_once_with_any_journal() {
    let net = Net::funded(forgetful()).await;
    let (folder, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let payer = format!("--url {url} --token-file token --key funds.key {}", net.naming());
    let pay = |rest: &str| format!("pay {} {rest} {payer}", net.address(member(1)));
    let copies = std::thread::scope(|scope| {
        let (folder, pay) = (&folder, &pay);
        let copy = |name| {
            scope.spawn(move || run(folder, &pay(&format!("10 --id rent --journal {name}"))))
        };
        ["a", "b", "c"].map(copy).map(|running| running.join().unwrap()["id"].clone())
    });
    let again = run(&folder, &pay("10 --id rent --journal d"));
    assert!(copies.iter().all(|id| *id == again["id"]) && again["resumed"] == true, "{again}");
    assert_fails(&folder, &pay("11 --id rent --journal e"), "belongs to a payment of 10");
    assert_fails(&folder, &pay(&format!("{DEPOSIT} --id large")), "nothing was paid");

    let leaving = run(&folder, &format!("withdraw 30 --id out --no-wait {payer}"));
    assert_eq!(leaving["final"], leaving["withdrawal"]["final"]);
    let follow = format!(
        "withdraw --follow {} --url {url} --token-file token",
        leaving["withdrawal"]["number"]
    );
    assert_eq!(run(&folder, &follow)["withdrawal"]["final"], true);

    lose_history(&net).await;
    let withdraw = format!("withdraw 30 --id out {payer}");
    assert_fails(&folder, &withdraw, "--ledger");
    let again = run(&folder, &format!("{withdraw} --ledger {}", net.plan().ledger_url()));
    assert_eq!((&again["id"], &again["final"]), (&leaving["id"], &json!(true)));
    assert_fails(&folder, &pay("10 --id rent --journal f"), "--created-at");
    let water = pay(&format!("7 --id water --journal f --created-at {}", Time::now()));
    run(&folder, &water);
    assert_eq!(net.balance(member(1)).await.unwrap(), DEPOSIT + 17);
}

#[tokio::test]
async fn no_small_file_of_the_journal_stops_a_start_or_changes_an_address() {
    let firm = Firm::start(FUNDS).await;
    let paid = firm.pay("invoice", 5).await;
    firm.change_key();
    std::fs::rename(firm.folder.path().join("new.key"), firm.folder.path().join("desk.key"))
        .unwrap();
    for place in [2, 3] {
        firm.crash_and(|home| {
            let files = home.join("journal").read_dir().unwrap().map(|it| it.unwrap().path());
            for file in files.filter(|it| it.is_file()) {
                let mut bytes = std::fs::read(&file).unwrap();
                let at = bytes.len() / place;
                bytes[at] ^= 0x80;
                std::fs::write(file, bytes).unwrap();
            }
        })
        .await;
        assert_eq!(firm.pay(&format!("new-{place}"), 5).await["from"], paid["from"]);
    }
}
