//! A wallet goes by its book's owner: a stayer, a member that is left out, or an outside owner.

use headwater_format::limits::MAX_UNPAID;
use headwater_format::{Account, AppliedRound, HeadId, Output, decode};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::json;

use super::*;
use crate::amending::{at, finish, propose};
use crate::wallet::customers::{ask, customer};
use crate::wallet::feeds::{Shop, listed, names, pay_in};
use crate::wallet::firm::{FUNDS, Firm, Service, init};
use crate::wallet::liar::{Liar, Lie};
use crate::wallet::partners::fixed_url;

pub async fn ended(wallet: &Service, path: &str, order: &Value) -> Value {
    wallet.until(Method::POST, path, order, |it| it["final"] == true).await
}

/// Its status, or why it has failed.
pub fn ending(report: &Value) -> &str {
    report["code"].as_str().unwrap_or(text(&report["status"]))
}

async fn look(wallet: &Service, id: &str) -> Value {
    let path = format!("/v1/payments/{id}");
    wallet.until(Method::GET, &path, &Value::Null, |it| it["final"] == true).await
}

pub fn dated(wallet: &Service, id: &str) -> Value {
    let mut order = wallet.order(id, 5);
    (order["account"], order["created_at"]) = (json!("desk"), json!(Time::now()));
    order
}

async fn leave_pending(wallet: &Service, order: &Value) {
    let is_pending = |it: &Value| it["status"] == "pending";
    wallet.until(Method::POST, "/v1/payments?wait_ms=0", order, is_pending).await;
}

pub fn members(net: &Net, indexes: &[usize]) -> Value {
    let entry = |it: &usize| {
        let (url, folder) = (net.plan().member(member(*it)).api_url(), net.folder(member(*it)));
        json!({ "url": url, "token_file": folder.join("token") })
    };
    indexes.iter().map(entry).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stayers_callers_see_a_stall_and_only_orders_with_paid_out_money_fail() -> Result<()> {
    let mut firm = Firm::prepare_in(spec(3), FUNDS).await;
    let shop = Shop::of(&mut firm).await;
    let (lost, folder) = (firm.net.address(member(LOST)), firm.net.folder(member(LOST)));
    firm.config["members"] = members(&firm.net, &[LOST, 0]);
    let firm = firm.started().await;
    let mut config = firm.config_of_copy();
    let copy = firm.serve("copy", &config, |home| _ = run(home, "wallet init --first")).await;
    config["accounts"]["desk"] = json!({ "key": folder.join("funds.key") });
    let theirs = firm.serve("theirs", &config, init).await;

    let (before, mut cursor) = (firm.pay("before", 5).await, "0".to_owned());
    pay_in(&firm, firm.account, "early").await;
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["received", "early"]);
    let hold = |id, to: Address| json!({ "id": id, "to": to, "amount": "9", "until": 90_000 });
    let ours = ended(&firm, "/v1/reservations", &hold("for-them", lost)).await;
    let for_us = ended(&theirs, "/v1/reservations", &hold("for-us", firm.account)).await;
    let for_stayer = ended(&firm, "/v1/reservations", &hold("for-1", firm.payee)).await;
    theirs.process.kill();

    firm.net.member(member(LOST)).kill();
    let to_lost = |id: &str| json!({ "id": id, "to": lost, "amount": "5" });
    let batch = json!({ "whole": true, "payments": [firm.order("a", 5), to_lost("b"), firm.order("c", 5)] });
    for order in [to_lost("gone"), firm.order("waiting", 5)] {
        leave_pending(&firm, &order).await;
    }
    let capture = json!({ "id": "capture", "offer": for_us["offer"], "amount": "9" });
    firm.call(Method::POST, "/v1/reservations/capture?wait_ms=0", &capture).await;
    firm.call(Method::POST, "/v1/batches?wait_ms=0", &batch).await;
    firm.net.stay(&[LOST]).await?;
    // Its node is back, and is the first that the wallet lists.
    firm.net.member(member(LOST)).start()?;

    assert_eq!(
        [ending(&look(&firm, "gone").await), ending(&look(&firm, "waiting").await)],
        ["payee_left", "saved"]
    );
    assert_eq!(ending(&look(&firm, "capture").await), "offer_gone");
    let is_final = |it: &Value| {
        it["payments"].as_array().is_some_and(|it| it.iter().all(|it| it["final"] == true))
    };
    let batch = firm.until(Method::POST, "/v1/batches", &batch, is_final).await;
    assert_eq!(
        [0, 1, 2].map(|at| ending(&batch["payments"][at])),
        ["saved", "payee_left", "saved"]
    );
    assert_eq!(ending(&ended(&firm, "/v1/reservations", &hold("again", lost)).await), "payee_left");
    assert_eq!(ending(&ended(&firm, "/v1/withdrawals", &to_lost("owed")).await), "saved");
    let offers = firm.call(Method::GET, "/v1/offers", &Value::Null).await;
    assert_eq!(offers["offers"], json!([ours["offer"], for_stayer["offer"]]));

    pay_in(&firm, firm.account, "late").await;
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["late"]);
    assert_eq!(
        names(shop.until("late").await.iter().map(|it| &it["data"])),
        ["received", "early", "late"]
    );
    firm.crash().await;
    let fresh =
        firm.serve("fresh", &firm.config_of_copy(), |home| _ = run(home, "wallet init")).await;
    for wallet in [&*firm, &copy, &fresh] {
        assert_eq!(wallet.pay("before", 5).await["transfer"], before["transfer"]);
        assert_eq!(ending(&ended(wallet, "/v1/payments", &to_lost("gone")).await), "payee_left");
    }
    assert_eq!(ending(&fresh.pay("after", 5).await), "saved");
    assert_eq!(
        Vec::from_iter(firm.received().await.into_keys()),
        ["a", "after", "before", "c", "waiting"]
    );
    Ok(())
}

impl Firm {
    /// With only the second member, and no webhook.
    fn config_of_copy(&self) -> Value {
        let mut config = self.config.clone();
        config["members"] = members(&self.net, &[1]);
        config.as_object_mut().unwrap().remove("webhook");
        config
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_certified_round_that_a_stay_undoes_is_never_income() -> Result<()> {
    let mut firm = Firm::prepare_in(spec(3), FUNDS).await;
    let (shop, liar) = (Shop::of(&mut firm).await, Liar::start(&firm.net).await);
    firm.config["members"] = members(&firm.net, &[0]);
    firm.config["members"][0]["url"] = json!(liar.url);
    let (firm, mut cursor) = (firm.started().await, "0".to_owned());
    let (net, paid_in) = (&firm.net, pay_in(&firm, firm.account, "real").await);
    let client = net.client(member(0))?;
    shop.until("real").await;
    net.ledger_admin()?.set_block_ms(BY_HAND_BLOCK_MS).await?;
    net.ledger_admin()?.mine(1).await?;
    net.member(member(LOST)).kill();
    let last = client.exit_kit().await?.certificate;

    let mut rounds = headwater_reconcile::fetch_rounds(&client, paid_in - 1, Some(1), true).await?;
    // It has the same payment again, as that is the simplest round to pass every check.
    let AppliedRound { mut header, transfers, .. } = rounds.remove(0);
    (header.number, header.previous) = (last.header.number + 1, last.header.hash());
    let signatures = net.plan().members().map(|it| header.signed_by(&it.head_key)).collect();
    let certificate = Some(Certificate { header: header.clone(), signatures, unpaid: Vec::new() });
    let undone = Box::new(AppliedRound { header, certificate, events: Vec::new(), transfers });
    headwater_reconcile::Chain::new(&net.plan().manifests[0], last.header.number)
        .extend(&[*undone.clone()])?;
    liar.tell(Lie::HasHidden(undone.clone()));
    net.ledger_admin()?.set_block_ms(net.plan().spec.ledger.block_ms).await?;
    headwater_devnet::wait_for(None, || async {
        let page = firm.call(Method::GET, "/v1/incoming?from=0", &Value::Null).await;
        anyhow::ensure!(liar.was_asked("hidden"), "{page}");
        Ok(())
    })
    .await?;
    liar.tell(Lie::None);

    net.stay(&[LOST]).await?;
    pay_in(&firm, firm.account, "late").await;
    assert_eq!(shop.until("late").await.len(), 3);
    assert_eq!(names(&listed(&firm, &mut cursor).await), ["received", "real", "late"]);
    let statement =
        firm.until(Method::GET, "/v1/statement", &Value::Null, |it| it["caught_up"] == true).await;
    assert_eq!(statement["balance"], (FUNDS + 14).to_string());

    // Its number is now that of a saved snapshot.
    liar.tell(Lie::EndsOn(undone.clone()));
    let (number, desk) = (undone.header.number, Desk::of(net, 0));
    let path = format!("/v1/incoming?from={number}");
    firm.crash().await;
    firm.until(Method::GET, &path, &Value::Null, |it| {
        it["error"]["message"].as_str().is_some_and(|it| it.contains("false"))
    })
    .await;
    desk.run("amend fetch next.json").unwrap();
    let at_liar = format!("--url {} --token-file token --manifest next.json", liar.url);
    let run = |command: String| tokio::task::block_in_place(|| desk.run(&command));
    let (account, from) = (firm.account, number - 1);
    assert_says(run(format!("statement {account} {at_liar}")), "is undone");
    // An archive that ends with the old life is offered that round as its next.
    assert_says(run(format!("archive save books {}", desk.node)), "amend fetch");
    assert_says(run(format!("archive save books {at_liar}")), "is undone");
    assert_eq!(
        try_run(&desk.folder, "archive verify books --manifest manifest.json").unwrap()["last"],
        from
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_wallets_of_a_member_that_is_left_out_end_its_orders_at_any_node() -> Result<()> {
    let firm = Firm::prepare_in(spec(3), FUNDS).await.started().await;
    let (net, before) = (&firm.net, dated(&firm, "before"));
    let paid = ended(&firm, "/v1/payments", &before).await;
    net.member(member(0)).kill();
    let waiting = dated(&firm, "waiting");
    leave_pending(&firm, &waiting).await;
    net.stay(&[0]).await?;
    net.pay(member(1), Output::new(5, net.address(member(2)))).await?;
    // It has no node of its own, so it reads every round.
    assert_eq!(ending(&look(&firm, "waiting").await), "head_settled");
    let fresh =
        firm.serve("fresh", &firm.config_of_copy(), |home| _ = run(home, "wallet init")).await;

    net.member(member(0)).start()?;
    let mut config = firm.config.clone();
    config["members"] = members(net, &[0]);
    config["members"][0]["own"] = json!(true);
    let at_home = firm.serve("at-home", &config, init).await;
    for wallet in [&*firm, &fresh, &at_home] {
        assert_eq!(ended(wallet, "/v1/payments", &before).await["transfer"], paid["transfer"]);
        assert_eq!(ending(&ended(wallet, "/v1/payments", &waiting).await), "head_settled");
        assert_eq!(names(&listed(wallet, &mut "0".into()).await), ["received"]);
        wallet.status_when(|it| it["condition"] == "paid_out").await;
    }
    let statement = at_home
        .until(Method::GET, "/v1/statement", &Value::Null, |it| it["caught_up"] == true)
        .await;
    assert_eq!(statement["balance"], (FUNDS - 5).to_string());

    let (key, created_at) = (firm.folder.path().join("desk.key"), text(&waiting["created_at"]));
    let by_hand = format!(
        "pay {} 5 --reference waiting --id waiting --created-at {created_at} --from {} --key {}",
        firm.payee,
        firm.account,
        key.display()
    );
    for node in [0, 1] {
        assert_says(Desk::of(net, node).ask(&by_hand), "nothing was paid");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outside_owners_wallet_waits_until_its_file_names_the_new_life() -> Result<()> {
    let mut firm = Firm::prepare_in(spec(3), 0).await;
    firm.config["accounts"]["desk"] = json!({ "key": "../desk.key" });
    firm.account = Address::owner_only(firm.account.account.unwrap());
    firm.net.pay(member(0), Output::new(FUNDS, firm.account)).await?;
    let firm = firm.started().await;
    let (net, paid) = (&firm.net, firm.pay("before", 5).await);
    net.member(member(LOST)).kill();
    leave_pending(&firm, &firm.order("waiting", 100)).await;
    net.stay(&[LOST]).await?;
    pay_in(&firm, firm.account, "late").await;

    for _ in 0..2 {
        let is_barred = |it: &Value| {
            it["error"]["message"].as_str().is_some_and(|it| it.contains("amend fetch"))
        };
        firm.until(Method::POST, "/v1/payments?wait_ms=0", &firm.order("waiting", 100), |it| {
            it["status"] == "pending" && text(&it["message"]).contains("amend fetch")
        })
        .await;
        firm.until(Method::POST, "/v1/payments", &firm.order("new", 5), is_barred).await;
        assert_eq!(firm.pay("before", 5).await, paid);
        let feed = firm
            .until(Method::GET, "/v1/incoming?from=0", &Value::Null, |it| it["next"].is_string())
            .await;
        assert_eq!(
            (names(feed["payments"].as_array().unwrap()), &feed["caught_up"]),
            (vec!["received"], &json!(false))
        );
        firm.crash().await;
    }

    let (desk, mut config) = (Desk::of(net, 0), firm.config.clone());
    desk.run("amend fetch next.json").unwrap();
    config["manifest"] = json!(desk.folder.join("next.json"));
    firm.restart_with(&config).await;
    assert_eq!(ending(&look(&firm, "waiting").await), "insufficient_funds");
    assert_eq!(firm.pay("before", 5).await, paid);
    assert_eq!(ending(&firm.pay("new", 5).await), "saved");
    assert_eq!(names(&listed(&firm, &mut "0".into()).await), ["received", "late"]);
    let statement =
        firm.until(Method::GET, "/v1/statement", &Value::Null, |it| it["caught_up"] == true).await;
    let lines = statement["lines"].as_array().unwrap().iter();
    let lines =
        Vec::from_iter(lines.map(|it| format!("{} {}", text(&it["kind"]), text(&it["balance"]))));
    assert_eq!(lines, ["received 500000", "paid 499995", "paid_out 0", "received 7", "paid 2"]);
    let refusal = firm
        .until(Method::GET, "/v1/statement?from=2", &Value::Null, |it| it["caught_up"] == false)
        .await;
    let path = format!("/v1/statement?from={}", text(&refusal["next"]));
    let refusal =
        firm.until(Method::GET, &path, &Value::Null, |it| it["error"]["code"] == "conflict").await;
    let path = format!("/v1/statement?from={}", text(&refusal["error"]["resume_from"]));
    firm.until(Method::GET, &path, &Value::Null, |it| it["balance"] == "2").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_with_several_owners_and_its_standby_go_by_the_books() -> Result<()> {
    let mut firm = Firm::prepare_in(spec(3), FUNDS).await;
    let key = firm.net.folder(member(LOST)).join("funds.key");
    firm.config["accounts"]["theirs"] = json!({ "key": key });
    let urls = [fixed_url().await, fixed_url().await];
    let serve = async |name, own: usize| {
        let mut config = firm.config.clone();
        config["partner"] = json!({ "url": urls[1 - own].0, "token_file": "../token" });
        let service = firm.serve(name, &config, init).await;
        urls[own].1.send_replace(service.url.lock().unwrap().clone());
        service
    };
    let from = |account: &str, id: &str| json!({ "id": id, "account": account, "to": firm.net.address(member(1)), "amount": "5", "reference": id });
    let first = serve("first", 0).await;
    assert_eq!(ending(&ended(&first, "/v1/payments", &from("theirs", "before")).await), "saved");
    let second = serve("second", 1).await;
    look(&second, "before").await;
    firm.net.member(member(LOST)).kill();
    let orders = [(from("theirs", "lost"), "insufficient_funds"), (from("desk", "kept"), "saved")];
    for (order, _) in &orders {
        first.call(Method::POST, "/v1/payments?wait_ms=0", order).await;
    }
    firm.net.stay(&[LOST]).await?;
    first.process.kill();
    for (order, end) in &orders {
        assert_eq!(ending(&ended(&second, "/v1/payments", order).await), *end);
    }
    assert_eq!(Vec::from_iter(firm.received().await.into_keys()), ["before", "kept"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_list_of_withdrawals_drains_and_a_refunded_deposit_is_no_income() -> Result<()> {
    let firm = Firm::prepare_in(spec(3), FUNDS).await.started().await;
    let (net, admin, payee) = (&firm.net, firm.net.ledger_admin()?, SecretKey::generate().public());
    let (head, ledger) = (net.plan().manifests[0].head_id(), net.ledger_client());
    firm.pay("first", 5).await;
    let absorbed = ledger.head(head).await?.context("it is open")?.absorbed;
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    let (desk, to) = (Desk::of(net, 1), firm.account);
    let deposit = desk
        .in_background(&format!("deposit 5000 --to {to} --key funds.key --fee 1 {}", desk.node));
    headwater_devnet::wait_for(None, || async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        admin.mine(1).await?;
        anyhow::ensure!(ledger.head(head).await?.unwrap().absorbed > absorbed);
        Ok(())
    })
    .await?;
    let order = |at| json!({ "id": format!("out-{at}"), "to": Address::owner_only(payee), "amount": "100" });
    let orders = Vec::from_iter((0..MAX_UNPAID + 6).map(order));
    for order in &orders {
        firm.call(Method::POST, "/v1/withdrawals?wait_ms=0", order).await;
    }
    firm.status_when(|it| it["waiting"].as_u64() > Some(0) && it["waiting"] == it["pending"]).await;

    let next = stay(net, &[LOST]).await?;
    assert_eq!(next.beginning().context("a stay made it")?.refunds, 1);
    assert_says(deposit.await, "still on the main ledger");
    for order in &orders {
        assert_eq!(ending(&ended(&firm, "/v1/withdrawals", order).await), "saved");
    }
    assert_eq!(on_ledger(net, payee, Asset::COIN).await?, 100 * orders.len() as u64);
    assert_eq!(names(&listed(&firm, &mut "0".into()).await), ["received"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_customers_token_and_cursor_go_through_amendments_and_two_stays() -> Result<()> {
    let firm = Firm::prepare_in(spec(4), FUNDS).await.started().await;
    let (net, (token, prefix)) = (&firm.net, customer(&firm).await);
    let (mut cursor, mut edition) = ("0".to_owned(), 0);
    for (members, gone) in [(4, &[3][..]), (3, &[LOST, 3])] {
        let approve =
            propose(net, &format!("{members}.json"), &format!("--term min-deposit={members}"));
        (0..members).filter(|it| *it != 1).for_each(|it| _ = at(net, it, &approve).unwrap());
        finish(net, &approve, 1, edition + 1).await;
        net.member(member(members - 1)).kill();
        // The wallet runs through the first stay, and misses the second.
        if members == 3 {
            firm.process.kill();
        }
        net.stay(gone).await?;
        if members == 3 {
            firm.crash().await;
        }
        edition += 2;

        let reference = format!("in-{edition}");
        pay_in(&firm, firm.account.sub_account(7), &reference).await;
        let (path, order) =
            (format!("/v1/incoming?from={cursor}"), firm.order(&format!("{prefix}{edition}"), 7));
        let page = headwater_devnet::wait_for(None, || async {
            let paid = ask(&firm, &token, Method::POST, "/v1/payments", &order).await;
            let page = ask(&firm, &token, Method::GET, &path, &Value::Null).await;
            anyhow::ensure!(
                paid["status"] == "saved" && page["caught_up"] == true,
                "{paid} {page}"
            );
            Ok(page)
        })
        .await?;
        assert_eq!(names(page["payments"].as_array().unwrap()), [reference]);
        cursor = text(&page["next"]).into();
    }
    Ok(())
}

/// Member 0 is left out while the wallet is down, with the order "waiting" pending. It then starts
/// with a member whose history begins at that snapshot.
async fn miss_the_stay(firm: &Firm, first_kept: u64) -> Liar {
    leave_pending(firm, &dated(firm, "waiting")).await;
    firm.process.stop().await.unwrap();
    firm.net.stay(&[0]).await.unwrap();
    let liar = Liar::before(firm.net.client(member(1)).unwrap()).await;
    liar.tell(Lie::Pruned(first_kept));
    let mut config = firm.config_of_copy();
    config["members"][0]["url"] = json!(liar.url);
    firm.restart_with(&config).await;
    liar
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_left_out_members_order_ends_after_a_restart_although_history_is_gone() {
    let firm = Firm::prepare_in(spec(3), FUNDS).await.started().await;
    let (net, before) = (&firm.net, dated(&firm, "before"));
    let paid = ended(&firm, "/v1/payments", &before).await;
    let first_kept = net.send(1, 2, 1).await;
    // A start proves its records, as a running wallet does each minute.
    firm.crash().await;
    let later = ended(&firm, "/v1/payments", &dated(&firm, "later")).await;
    let last = net.send(1, 2, 1).await;
    net.member(member(0)).kill();
    let liar = miss_the_stay(&firm, first_kept).await;
    assert_eq!(ending(&look(&firm, "waiting").await), "head_settled");

    firm.process.stop().await.unwrap();
    liar.tell(Lie::Pruned(last + 1));
    firm.crash().await;
    assert_eq!(ending(&firm.pay_old("after", 5).await), "head_settled");
    for (id, report) in [("before", paid), ("later", later)] {
        assert_eq!(look(&firm, id).await["transfer"], report["transfer"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_wallet_renews_and_keeps_the_record_of_an_idle_account() {
    let mut firm = Firm::prepare_in(spec(3), FUNDS).await;
    let idle = SecretKey::generate();
    write_key(&firm.folder.path().join("idle.key"), &idle).unwrap();
    let accounts = [firm.account, Address { account: Some(idle.public()), ..firm.account }];
    firm.config["accounts"]["idle"] = json!({ "key": "../idle.key", "owner": firm.account.owner });
    let firm = firm.started().await;
    ended(&firm, "/v1/payments", &dated(&firm, "before")).await;
    let (net, file) = (&firm.net, firm.home.join("journal/records"));
    net.send(1, 2, 1).await;
    let first_kept = net.send(1, 2, 1).await;
    ended(&firm, "/v1/payments", &dated(&firm, "later")).await;
    let is_renewed = || async {
        // It has its content twice, each after a checksum.
        let bytes = std::fs::read(&file)?;
        let (_, all): (HeadId, Vec<(u64, Address, Account)>) = decode(&bytes[8..bytes.len() / 2])?;
        // On a slow machine it can have kept a third record.
        let has_both = accounts.iter().all(|account| all.iter().any(|it| it.1 == *account));
        anyhow::ensure!(has_both && all.iter().all(|it| it.0 >= first_kept), "{all:?}");
        Ok(())
    };
    headwater_devnet::wait_for(None, is_renewed).await.unwrap();
    net.member(member(0)).kill();
    let _liar = miss_the_stay(&firm, first_kept).await;
    assert_eq!(ending(&look(&firm, "waiting").await), "head_settled");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: with history gone, a left-out firm's order stays pending")]
async fn it_also_ends_if_the_wallet_was_away_for_longer_than_history_is_kept() {
    let firm = Firm::prepare_in(spec(3), FUNDS).await.started().await;
    ended(&firm, "/v1/payments", &dated(&firm, "before")).await;
    firm.process.pause();
    firm.net.send(1, 2, 1).await;
    let first_kept = firm.net.send(1, 2, 1).await + 1;
    firm.net.member(member(0)).kill();
    firm.process.resume();
    let liar = miss_the_stay(&firm, first_kept).await;
    let report = firm.call(Method::GET, "/v1/payments/waiting?wait_ms=5000", &Value::Null).await;
    liar.tell(Lie::None);
    assert_eq!(ending(&look(&firm, "waiting").await), "head_settled");
    assert!(
        report["final"] == true,
        "known issue: with history gone, a left-out firm's order stays pending"
    );
}
