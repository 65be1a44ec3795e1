//! A member that lies to the paying commands, and to the wallet service.

use std::time::{Duration, SystemTime};

use headwater_client::Journal;
use headwater_client::api::{Condition, Payment, PaymentKind};
use headwater_files::read_key;
use headwater_format::{Answer, Body, EntryId, Output, Rejection, TransferId};
use headwater_wallet::Time;
use headwater_wallet::engine::{IdHash, old::Memo};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::firm::{FUNDS, Firm, dead_url};
use super::liar::{Liar, Lie};
use crate::support::*;

const CAUGHT: &str = "the member has sent something false";

/// Its wallet, which is not started yet, lists the liar first and then an honest member.
pub async fn firm_with_liar() -> (Firm, Liar) {
    let mut firm = Firm::prepare(FUNDS).await;
    let liar = Liar::start(&firm.net).await;
    firm.config["members"][0]["url"] = json!(liar.url);
    (firm, liar)
}

/// Runs a command for the firm's account, at the liar.
pub fn command(firm: &Firm, liar: &Liar, command: &str) -> Result<Value, String> {
    let (token, from) = (firm.net.folder(member(0)).join("token"), firm.account);
    let node = format!("--url {} --token-file {}", liar.url, token.display());
    let line = format!("{command} --key desk.key --from {from} {node} {}", firm.net.naming());
    block_in_place(|| try_run(firm.folder.path(), &line))
}

pub fn pay(firm: &Firm, liar: &Liar, id: &str, more: &str) -> Result<Value, String> {
    let payee = firm.net.address(member(1));
    command(firm, liar, &format!("pay {payee} 7 --id {id} --reference {id} {more}"))
}

pub async fn newest(firm: &Firm) -> u64 {
    firm.net.client(member(0)).unwrap().barrier().await.unwrap()
}

#[track_caller]
fn assert_refused(outcome: Result<Value, String>, with: &str) {
    assert!(outcome.as_ref().is_err_and(|error| error.contains(with)), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_says_paid_only_with_proof() {
    let (firm, liar) = firm_with_liar().await;
    for lie in [Lie::SavesNothing, Lie::AltersRounds] {
        liar.tell(lie);
        assert_refused(pay(&firm, &liar, "rent", ""), CAUGHT);
    }
    liar.tell(Lie::HasNoHolds);
    assert_refused(pay(&firm, &liar, "rent", "--timeout 3"), "no outcome yet");
    assert!(firm.received().await.is_empty());

    liar.tell(Lie::None);
    let paid = pay(&firm, &liar, "rent", "").unwrap();
    assert_eq!(firm.received().await["rent"], paid["id"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_part_of_a_book_can_be_left_out_to_have_an_id_paid_again() {
    let (firm, liar) = firm_with_liar().await;
    let funded = newest(&firm).await;
    let paid = pay(&firm, &liar, "rent", "").unwrap();
    let snapshot = paid["snapshot"].as_u64().unwrap();
    pay(&firm, &liar, "later", "").unwrap();
    let now = newest(&firm).await;
    let hidden = [snapshot..snapshot + 1, 0..now + 1, funded + 1..now + 1, 0..u64::MAX];
    for (journal, hidden) in hidden.into_iter().enumerate() {
        liar.tell(Lie::Hides(hidden));
        for own in ["", "--own-member"] {
            let more = format!("--journal j{journal}{own} {own} --timeout 2");
            let again = pay(&firm, &liar, "rent", &more);
            assert!(again.as_ref().ok().is_none_or(|it| it["id"] == paid["id"]), "{again:?}");
        }
    }
    liar.tell(Lie::None);
    assert_eq!(pay(&firm, &liar, "rent", "--journal j0").unwrap()["id"], paid["id"]);
    assert_eq!(firm.received().await.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_that_is_said_to_be_gone_is_dated_by_a_certificate() {
    let (firm, liar) = firm_with_liar().await;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let created = format!("--created-at {}", Time(now_ms));
    pay(&firm, &liar, "rent", &created).unwrap();
    let first = firm.net.send(0, 0, 1).await;
    for (journal, first) in [first, first + 1].into_iter().enumerate() {
        liar.tell(Lie::Pruned(first));
        let again = pay(&firm, &liar, "rent", &format!("{created} --journal j{journal}"));
        assert_refused(again, "history is gone");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_with_no_memo_is_signed_again_only_once_history_shows_it_dead() {
    let (firm, liar) = firm_with_liar().await;
    let (net, payee, from) = (&firm.net, firm.net.address(member(1)), firm.account);
    let entries = net.client(member(0)).unwrap().entries(&from, Default::default()).await.unwrap();
    let head = net.plan().manifests[0].head_id();
    // As release 0.4.0 left them. Both spend the account's one entry.
    let [saved, _] = ["saved", "dead"].map(|id| {
        let payment = Output { reference: id.into(), ..Output::new(7, payee) };
        let body =
            Body::new(vec![entries.entries[0].id], vec![payment, Output::new(FUNDS - 7, from)]);
        let transfer = body.sign([&net.plan().member(member(0)).funds_key]);
        let details =
            format!("pay 7 to {payee} with reference '{id}', from {from}, in head {head}");
        let folder = firm.folder.path().join("desk.key.journal");
        let journal = Journal::open(&folder, Some(id.into()), details, Duration::MAX).unwrap();
        journal.record(&transfer.clone().into()).unwrap();
        transfer
    });
    let expired = Lie::Answers(Answer::Rejected(Rejection::Expired));
    liar.tell(expired.clone());
    assert_refused(pay(&firm, &liar, "saved", ""), "does not show why");
    let snapshot = net.save(member(0), &saved).await.unwrap();
    for (id, lie) in [("saved", expired), ("dead", Lie::Answers(Answer::Saved { snapshot }))] {
        liar.tell(lie);
        assert_refused(pay(&firm, &liar, id, ""), CAUGHT);
    }
    liar.tell(Lie::FindsAny(Answer::Saved { snapshot }));
    let rows = format!("id,to,amount,reference\ndead,{payee},7,dead\n");
    std::fs::write(firm.folder.path().join("rows.csv"), rows).unwrap();
    assert_refused(command(&firm, &liar, "pay --csv rows.csv --check"), CAUGHT);
    liar.tell(Lie::None);
    for id in ["saved", "dead"] {
        let paid = pay(&firm, &liar, id, "").unwrap();
        assert_eq!(firm.received().await[id], paid["id"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_made_up_item_ends_no_id_and_is_credited_to_nobody() {
    let (firm, liar) = firm_with_liar().await;
    let (address, snapshot, entry) = (firm.account, newest(&firm).await, EntryId([1; 32]));
    let made_up = |kind| {
        let (cursor, id) = (format!("{snapshot}.1"), TransferId([2; 32]));
        Lie::Invents(
            Payment { unit: None, cursor, snapshot, time_ms: 1, id, address, amount: 5, kind }
                .into(),
        )
    };
    let reference = Memo::Cancelled(IdHash::of("rent")).reference([0; 7]);
    let outputs = vec![Output { reference, ..Output::new(5, address) }];
    liar.tell(made_up(PaymentKind::Spent { inputs: vec![entry], outputs }));
    let paid = pay(&firm, &liar, "rent", "").unwrap();
    assert_eq!(firm.received().await["rent"], paid["id"]);

    liar.tell(Lie::None);
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying" && it["member"] == liar.url).await;
    liar.tell(made_up(PaymentKind::Received { entry, reference: Vec::new(), from: vec![address] }));
    let incoming = firm.call(Method::GET, "/v1/incoming", &Value::Null).await;
    let amounts: Vec<_> =
        incoming["payments"].as_array().unwrap().iter().map(|it| text(&it["amount"])).collect();
    assert_eq!(amounts, [FUNDS.to_string()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_proof_that_comes_with_an_answer_is_enough_and_shows_no_other_transfer() {
    let (firm, liar) = firm_with_liar().await;
    let firm = firm.started().await;
    firm.pay("first", 7).await;
    for (id, lie, is_kept) in [("a", Lie::HasOnlyProofs, true), ("b", Lie::RepeatsProof, false)] {
        liar.tell(lie);
        let paid = firm.pay(id, 7).await;
        assert_eq!(firm.received().await.get(id), Some(&paid["transfer"]), "{paid}");
        let status = firm.status_when(|it| it["member"].is_string()).await;
        assert_eq!(status["member"] == liar.url, is_kept);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_service_leaves_a_liar_and_pays_through_the_next_member() {
    let (firm, liar) = firm_with_liar().await;
    let firm = firm.started().await;
    let lies = [("a", Lie::SavesNothing), ("b", Lie::DropsTransfers), ("c", Lie::Settled)];
    for (id, lie) in lies {
        liar.tell(Lie::None);
        firm.crash().await;
        firm.status_when(|it| it["role"] == "paying" && it["member"] == liar.url).await;
        let is_settled = matches!(lie, Lie::Settled);
        liar.tell(lie);
        if is_settled {
            firm.status_when(|it| it["condition"] == "settled" || it["member"] != liar.url).await;
        }
        let paid = firm.pay(id, 7).await;
        assert_eq!(firm.received().await.get(id), Some(&paid["transfer"]), "{paid}");
        firm.status_when(|it| it["member"].is_string() && it["member"] != liar.url).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withdrawal_is_final_on_the_ledgers_word() {
    let (firm, liar) = firm_with_liar().await;
    // So that it cannot be final in truth.
    firm.net.ledger_admin().unwrap().set_block_ms(60_000).await.unwrap();
    liar.tell(Lie::PaysAtOnce);
    let withdraw = format!("withdraw 7 --id out --ledger {}", firm.net.plan().ledger_url());
    assert_refused(command(&firm, &liar, &withdraw), "the main ledger does not");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withdrawal_is_not_final_because_a_rival_chain_has_paid_its_number() {
    let (firm, liar) = firm_with_liar().await;
    let ledger = firm.net.ledger_admin().unwrap();
    ledger.set_block_ms(60_000).await.unwrap();
    let mut rival = firm.net.client(member(0)).unwrap().exit_kit().await.unwrap().certificate;
    (rival.header.withdrawals.count, rival.header.withdrawals.first_unpaid) = (1, 1);
    for (at, signature) in rival.signatures.iter_mut().enumerate() {
        let key = read_key(&firm.net.folder(member(at as _)).join("head.key")).unwrap();
        *signature = rival.header.signed_by(&key);
    }
    liar.tell(Lie::Rival(rival.into()));
    assert_eq!(command(&firm, &liar, "withdraw 7 --id out --no-wait").unwrap()["final"], false);

    let (firm, order) = (firm.started().await, json!({ "id": "out", "amount": "7" }));
    let path = "/v1/withdrawals?wait_ms=2000";
    for _ in 0..4 {
        let saved = firm.until(Method::POST, path, &order, |it| it["status"] == "saved").await;
        assert_eq!(saved["final"], false);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    ledger.set_block_ms(50).await.unwrap();
    firm.until(Method::POST, path, &order, |it| it["final"] == true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_ledger_tells_a_command_that_a_withdrawal_in_lost_history_is_final() {
    let (firm, liar) = firm_with_liar().await;
    assert_eq!(command(&firm, &liar, "withdraw 7 --id out").unwrap()["final"], true);
    pay(&firm, &liar, "rent", "").unwrap();
    let first = pay(&firm, &liar, "power", "").unwrap()["snapshot"].as_u64().unwrap();
    liar.tell(Lie::Pruned(first));
    assert_refused(command(&firm, &liar, "withdraw 7 --id out"), "--ledger");
    let withdraw = format!("withdraw 7 --id out --ledger {}", firm.net.plan().ledger_url());
    assert_eq!(command(&firm, &liar, &withdraw).unwrap()["final"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_ledger_a_withdrawal_is_final_only_in_a_certificate() {
    let (mut firm, liar) = firm_with_liar().await;
    firm.config["ledger"] = json!(dead_url().await);
    firm.config["members"][0]["own"] = json!(true);
    let ledger = firm.net.ledger_admin().unwrap();
    ledger.set_block_ms(60_000).await.unwrap();
    liar.tell(Lie::PaysAtOnce);
    assert_eq!(command(&firm, &liar, "withdraw 7 --id out --no-wait").unwrap()["final"], false);
    assert_refused(command(&firm, &liar, "withdraw 7 --id out --timeout 3"), "not final yet");

    let (firm, order) = (firm.started().await, json!({ "id": "out", "amount": "7" }));
    let path = "/v1/withdrawals?wait_ms=2000";
    let saved = firm.until(Method::POST, path, &order, |it| it["status"] == "saved").await;
    assert_eq!(saved["final"], false);
    ledger.set_block_ms(50).await.unwrap();
    firm.until(Method::POST, path, &order, |it| it["final"] == true).await;
    assert_eq!(command(&firm, &liar, "withdraw 7 --id out").unwrap()["final"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_ledger_no_id_fails_on_a_members_word() {
    let (mut firm, liar) = firm_with_liar().await;
    let paid = pay(&firm, &liar, "before", "").unwrap();
    liar.tell(Lie::Settled);
    assert_refused(pay(&firm, &liar, "rent", ""), "--ledger");
    assert_eq!(pay(&firm, &liar, "before", "--journal new").unwrap()["id"], paid["id"]);

    firm.config["members"].as_array_mut().unwrap().pop();
    firm.config["ledger"] = json!(dead_url().await);
    firm.config["members"][0]["own"] = json!(true);
    // A new journal takes no order until a link of its own is saved.
    liar.tell(Lie::None);
    let firm = firm.started().await;
    firm.status_when(|it| it["role"] == "paying").await;
    firm.process.stop().await.unwrap();
    firm.crash_and(|_| liar.tell(Lie::Settled)).await;
    assert_eq!(firm.submit("rent", 7).await["status"], "pending");
    wait_for_log(&firm.process, "cannot use this member").await;
    assert_eq!(firm.submit("rent", 7).await["status"], "pending");
    liar.tell(Lie::None);
    assert_eq!(firm.pay("rent", 7).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_one_members_close_an_id_fails_once_the_ledger_is_given() {
    let (firm, honest) = firm_with_liar().await;
    let before = Time::now();
    let (net, manifest) = (&firm.net, &firm.net.plan().manifests[0]);
    net.client(member(1)).unwrap().close(manifest.head_id()).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Closing).await;
    net.ledger_admin().unwrap().mine(manifest.terms.window_blocks).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    assert_refused(pay(&firm, &honest, "rent", ""), "--ledger");
    let ledger = format!("--ledger {}", net.plan().ledger_url());
    assert_refused(pay(&firm, &honest, "rent", &ledger), "the next one may pay it");
    let dated = format!("{ledger} --created-at {before}");
    assert_refused(pay(&firm, &honest, "rent", &dated), "nothing was paid");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_leaves_a_member_that_refuses_transfers_for_an_amendment() {
    let (mut firm, liar) = firm_with_liar().await;
    // With no other member, no lack of progress makes it leave.
    firm.config["members"].as_array_mut().unwrap().pop();
    let firm = firm.started().await;
    firm.pay("before", 1).await;
    liar.tell(Lie::IsAmending);
    assert_eq!(firm.submit("rent", 1).await["status"], "pending");
    wait_for_log(&firm.process, "not through this connection").await;
    liar.tell(Lie::None);
    assert_eq!(firm.pay("rent", 1).await["status"], "saved");
}
