//! A firm goes on in a new head, and restores its customers' balances there.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use headwater_devnet::Spec;
use headwater_format::{Address, Asset, Entry, Unit};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service};
use super::heads::{ended, in_head};
use crate::support::*;

const EUR: Asset = Asset(1);

/// Kills each run a little later than the one before, until one ends. Returns what a last run says.
fn run_with_kills(folder: &Path, command: &str) -> Value {
    let began = Instant::now();
    for kills in 0.. {
        let mut run = Command::new(BINARY);
        run.env_clear().current_dir(folder).args(command.split_whitespace());
        let mut run = run.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let end = Instant::now() + Duration::from_millis(2).mul_f64(1.6f64.powi(kills));
        while run.try_wait().unwrap().is_none() && Instant::now() < end {
            std::thread::sleep(Duration::from_millis(1));
        }
        run.kill().unwrap();
        if run.wait().unwrap().code().is_some() {
            println!("{:.1?} and {kills} kills for {command:.40}", began.elapsed());
            break;
        }
    }
    try_run_with(None, folder, command).unwrap()
}

/// The whole feed's sums by kind, asset and sub-account.
async fn income(wallet: &Service) -> BTreeMap<(String, String, u64), u64> {
    let (mut sums, mut cursor) = (BTreeMap::new(), "0".to_owned());
    loop {
        let path = format!("/v1/incoming?sub=all&all_assets=true&limit=1000&from={cursor}");
        let page =
            wallet.until(Method::GET, &path, &Value::Null, |it| it["next"].is_string()).await;
        for item in page["payments"].as_array().unwrap() {
            let (kind, asset) = (text(&item["kind"]), item["code"].as_str().unwrap_or("COIN"));
            let amount: u64 = text(&item["amount"]).parse().unwrap();
            let key = (kind.into(), asset.into(), item["sub"].as_u64().unwrap_or(0));
            *sums.entry(key).or_default() += amount;
        }
        if page["caught_up"] == true {
            return sums;
        }
        cursor = text(&page["next"]).into();
    }
}

async fn restore(customers: u32) {
    let eur = Unit { asset: EUR, code: "EUR".into(), decimals: 2 };
    let mut firm =
        Firm::prepare_in(Spec { heads: vec![2, 2], assets: vec![eur], ..spec(2) }, FUNDS).await;
    firm.config = firm.config_in(0);
    let firm = firm.started().await;
    let (net, old, folder) = (&firm.net, firm.account, firm.folder.path());
    net.deposit_in(&[EUR], &[(member(0), DEPOSIT)]).await.unwrap();
    let mut sheet = "id,to,amount\n".to_owned();
    for sub in 1..=customers {
        writeln!(sheet, "in-{sub},{},{}", old.sub_account(sub).named(firm.head(0)), 1 + sub % 3)
            .unwrap();
    }
    std::fs::write(folder.join("in.csv"), sheet).unwrap();
    let sheet = folder.join("in.csv");
    firm.run_in(0, &format!("pay --csv {} --key funds.key --timeout 600", sheet.display()))
        .unwrap();
    net.pay(member(0), Entry { amount: 900, address: old.sub_account(7), asset: EUR }.into())
        .await
        .unwrap();
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [8] })).await;
    let dated = |id: &str, created_at: Option<Time>| json!({ "id": id, "to": firm.payee, "amount": "250", "created_at": created_at });
    let (wage, late) = (dated("wage", Some(Time::now())), dated("late", Some(Time::now())));
    assert_eq!(ended(&firm, "/v1/payments", wage.clone()).await["status"], "saved");
    let hold = json!({ "id": "hold", "sub": 8, "to": firm.payee, "amount": "2", "until": 90_000 });
    assert_eq!(ended(&firm, "/v1/reservations", hold).await["status"], "saved");

    let ((new, mut config), init) = (firm.new_account_in(1), firm.init_after());
    let rows_to = |to: Address| firm.rows_to(to.named(firm.head(1)));
    assert_fails(&firm.home_with("early", &config), &init, "no final payout");
    assert_fails(folder, &rows_to(new), "no final payout");
    net.member(member(1)).kill();
    firm.close(0).await;
    assert_eq!(ended(&firm, "/v1/payments", late.clone()).await["code"], "head_settled");
    assert_fails(folder, &rows_to(old), "make a new key");

    let rows = run_with_kills(folder, &rows_to(new));
    let mut books = BTreeMap::new();
    for ((_, asset, sub), amount) in income(&firm).await {
        let paid = if sub == 0 { 250 } else { 0 };
        books.insert(("sweep".to_owned(), asset, sub), amount - paid);
    }
    let assets = rows["assets"].as_array().unwrap();
    assert_eq!(
        assets.iter().map(|it| it["rows"].as_u64().unwrap()).sum::<u64>(),
        books.len() as u64
    );
    for (number, step) in firm.steps_to_restore(1, &rows).iter().enumerate() {
        run_with_kills(folder, step);
        // As on another machine.
        try_run_with(None, folder, &format!("{step} --journal lost-{number}")).unwrap();
    }
    assert_eq!(run(folder, &rows_to(new)), rows);
    let (client, carrier) = (net.client(in_head(1)).unwrap(), Address::carrier(old.owner));
    for asset in [Asset::COIN, EUR] {
        assert_eq!(client.in_asset(asset).balance(&carrier).await.unwrap().amount, 0);
    }

    let wallet = firm.serve("next", &config, |home| _ = run_with_kills(home, &init)).await;
    assert_eq!(income(&wallet).await, books);
    let fresh = dated("fresh", Some(Time(Time::now().0 + 1)));
    assert_eq!(ended(&wallet, "/v1/payments", fresh.clone()).await["status"], "saved");

    // The date is in the book, so a journal that was told nothing has it too, and cannot shed it.
    let links = client.links(&new, &Default::default()).await.unwrap().links;
    config["disowned"] = json!([links[0].body.id()]);
    let other = firm.serve("other", &config, |home| _ = run(home, "wallet init")).await;
    for wallet in [&wallet, &other] {
        assert_eq!(ended(wallet, "/v1/payments", fresh.clone()).await["status"], "saved");
        for order in [&wage, &late, &dated("wage", None)] {
            let is_refused = |it: &Value| it["error"]["code"] == "pruned";
            wallet.until(Method::POST, "/v1/payments", order, is_refused).await;
        }
        assert_eq!(wallet.status_when(|_| true).await["unread_adoptions"], json!([]));
    }
    let key = folder.join("new.key");
    let by_hand = format!("pay {} 250 --id wage --from {new} --key {}", firm.payee, key.display());
    assert!(firm.run_in(1, &by_hand).unwrap_err().contains("--created-at"));
    assert_eq!(client.balance(&new).await.unwrap().amount, FUNDS - 500);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_balance_comes_back_once_however_often_the_steps_are_killed() {
    restore(300).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it takes minutes"]
async fn the_same_for_100_000_customers() {
    restore(100_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_balances_come_back_in_a_third_head_if_the_second_ends_after_the_deposit() {
    let firm = Firm::prepare_in(Spec { heads: vec![2; 3], ..spec(2) }, FUNDS).await;
    let (folder, (new, _)) = (firm.folder.path(), firm.new_account_in(2));
    firm.close(0).await;
    let steps_in = |head| {
        _ = std::fs::remove_dir_all(folder.join("rows"));
        firm.steps_to_restore(head, &run(folder, &firm.rows_to(new.named(firm.head(head)))))
    };
    try_run_with(None, folder, &steps_in(1)[0]).unwrap();
    firm.close(1).await;
    for step in steps_in(2) {
        try_run_with(None, folder, &format!("{step} --journal third")).unwrap();
    }
    assert_eq!(firm.net.client(in_head(2)).unwrap().balance(&new).await.unwrap().amount, FUNDS);
}
