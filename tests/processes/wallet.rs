//! `headwater wallet`, against real members.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{path::Path, sync::Mutex, time::Duration};

use anyhow::ensure;
use futures_util::future::join_all;
use headwater_client::api::{Condition, MAX_LIMIT, PaymentKind, PaymentsQuery};
use headwater_client::wallet::Wallet;
use headwater_devnet::{Process, Spec, wait_for};
use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use headwater_http::Token;
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::Instant;

use crate::api::openapi::Checker;
use crate::support::*;

const FUNDS: u64 = 500_000;

/// A wallet with one account of member 0's, which pays member 1.
struct Firm {
    process: Process,
    url: Mutex<String>,
    token: String,
    http: reqwest::Client,
    account: Address,
    payee: Address,
    folder: TempDir,
    net: Net,
}

impl Firm {
    async fn start(funds: u64) -> Self {
        Self::start_in(spec(2), funds).await
    }

    async fn start_in(spec: Spec, funds: u64) -> Self {
        let (net, folder) = (Net::funded(spec).await, tempfile::tempdir().unwrap());
        let (at, key, owner) = (folder.path(), SecretKey::generate(), net.address(member(0)).owner);
        let (account, payee) =
            (Address { owner, account: Some(key.public()) }, net.address(member(1)));
        net.pay(member(0), Output::new(funds, account)).await.unwrap();
        write_key(&at.join("desk.key"), &key).unwrap();
        let token = Token::create(&at.join("token")).unwrap().secret().to_owned();
        let file = |index, name| net.folder(member(index)).join(name);
        let members = [0, 1].map(|index| {
            json!({ "url": net.plan().member(member(index)).api_url(), "token_file": file(index, "token") })
        });
        let config = json!({
            "journal": "journal",
            "manifest": file(0, "manifest.json"),
            "api": { "listen": "127.0.0.1:0", "tokens": [{ "file": "token", "scope": "pay" }] },
            "members": members,
            "accounts": { "desk": { "key": "desk.key", "owner": owner } },
        });
        std::fs::write(at.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
        assert_fails(at, "wallet serve", "there is no journal");
        assert_eq!(run(at, "wallet init")["accounts"]["desk"], json!(account));

        let config = at.join("wallet.toml");
        let arguments = ["--json", "wallet", "serve", "--config", config.to_str().unwrap()];
        let process = background(&arguments, &at.join("log"));
        let http =
            headwater_http::client_builder("http://127.0.0.1", None).unwrap().build().unwrap();
        let firm =
            Self { process, url: Mutex::default(), token, http, account, payee, folder, net };
        firm.learn_url().await;
        firm
    }

    async fn learn_url(&self) {
        let started: Value =
            serde_json::from_str(&wait_for_log(&self.process, "accounts").await).unwrap();
        *self.url.lock().unwrap() = text(&started["url"]).into();
    }

    async fn crash(&self) {
        self.crash_and(|_| {}).await;
    }

    /// `meanwhile` gets the wallet's folder.
    async fn crash_and(&self, meanwhile: impl FnOnce(&Path)) {
        // The old port may become another program's.
        self.url.lock().unwrap().clear();
        self.process.kill();
        std::fs::remove_file(self.process.log()).unwrap();
        meanwhile(self.at());
        self.process.start().unwrap();
        self.learn_url().await;
    }

    /// Tries until it gets a reply, as a gateway does.
    async fn call(&self, method: Method, path: &str, body: &Value) -> Value {
        let attempt = || async {
            let url = format!("{}{path}", self.url.lock().unwrap());
            let request = self.http.request(method.clone(), url).bearer_auth(&self.token);
            Ok(request.json(body).send().await?.json().await?)
        };
        wait_for(None, attempt).await.unwrap()
    }

    async fn until(
        &self,
        method: Method,
        path: &str,
        body: &Value,
        is_it: impl Fn(&Value) -> bool,
    ) -> Value {
        let probe = || async {
            let reply = self.call(method.clone(), path, body).await;
            ensure!(is_it(&reply), "{path} says {reply}. {}", self.process.log_tail());
            Ok(reply)
        };
        wait_for(None, probe).await.unwrap()
    }

    fn order(&self, id: &str, amount: u64) -> Value {
        json!({ "id": id, "to": self.payee, "amount": amount.to_string(), "reference": id })
    }

    /// Returns at once.
    async fn submit(&self, id: &str, amount: u64) -> Value {
        self.call(Method::POST, "/v1/payments?wait_ms=0", &self.order(id, amount)).await
    }

    async fn pay(&self, id: &str, amount: u64) -> Value {
        self.until(Method::POST, "/v1/payments", &self.order(id, amount), |it| it["final"] == true)
            .await
    }

    async fn cancel(&self, id: &str) -> Value {
        self.call(Method::POST, &format!("/v1/payments/{id}/cancel?wait_ms=0"), &Value::Null).await
    }

    async fn status_when(&self, is_it: impl Fn(&Value) -> bool) -> Value {
        self.until(Method::GET, "/v1/status", &Value::Null, is_it).await
    }

    /// What the head says that the payee got: each reference, with its transfer. Fails on a repeat.
    async fn received(&self) -> BTreeMap<String, Value> {
        let (client, mut all) = (self.net.client(member(1)).unwrap(), BTreeMap::new());
        let mut query = PaymentsQuery { limit: Some(MAX_LIMIT), ..Default::default() };
        loop {
            let page = client.payments(&self.payee, &query).await.unwrap();
            for payment in page.payments {
                if let PaymentKind::Received { reference, .. } = payment.kind {
                    let reference = String::from_utf8(reference).unwrap();
                    assert_eq!(
                        all.insert(reference.clone(), json!(payment.id)),
                        None,
                        "{reference}"
                    );
                }
            }
            if page.caught_up {
                return all;
            }
            query.from = Some(page.next);
        }
    }

    fn at(&self) -> &Path {
        self.folder.path()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retrying_callers_are_each_paid_once_or_cancelled_through_crashes() {
    const TEAMS: usize = 24;
    const EACH: usize = 50;
    const CRASHES: usize = 8;
    let (firm, done) = (&Firm::start(FUNDS).await, &AtomicUsize::new(0));
    // Two callers send each payment, and a third cancels every fifth.
    let team = async |team: usize| {
        let mut saved = Vec::new();
        for number in 0..EACH {
            let id = format!("invoice-{team}-{number}");
            let cancelling = async {
                if number % 5 == 0 {
                    tokio::time::sleep(Duration::from_millis(team as u64 / 2)).await;
                    firm.cancel(&id).await;
                }
            };
            let (first, second, ()) = tokio::join!(firm.pay(&id, 3), firm.pay(&id, 3), cancelling);
            assert_eq!(first, second);
            match text(&first["status"]) {
                "saved" => saved.push((id, first["transfer"].clone())),
                other => assert_eq!((other, number % 5), ("cancelled", 0), "{first}"),
            }
            done.fetch_add(1, Relaxed);
        }
        saved
    };
    let crashing = async {
        for crash in 1..=CRASHES {
            while done.load(Relaxed) < crash * TEAMS * EACH / (CRASHES + 1) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            firm.crash().await;
        }
    };
    let (saved, ()) = tokio::join!(join_all((0..TEAMS).map(team)), crashing);
    let saved: BTreeMap<_, _> = saved.into_iter().flatten().collect();

    firm.crash().await;
    for (id, transfer) in saved.iter().step_by(20) {
        assert_eq!(firm.pay(id, 3).await["transfer"], *transfer);
    }
    assert_eq!(firm.received().await, saved);
    let left = (FUNDS - 3 * saved.len() as u64).to_string();
    firm.status_when(|it| it["accounts"]["desk"]["available"] == *left && it["pending"] == 0).await;
}

#[tokio::test]
async fn payments_outlast_a_wiped_member_and_fail_only_once_the_head_has_settled() {
    let firm = Firm::start(FUNDS).await;
    let (net, other) = (&firm.net, firm.net.plan().member(member(1)).api_url());
    assert_eq!(firm.pay("before", 1).await["status"], "saved");
    net.member(member(0)).kill();
    std::fs::remove_dir_all(net.data_folder(member(0))).unwrap();
    for id in ["during", "regretted"] {
        assert_eq!(firm.submit(id, 1).await["status"], "pending");
    }
    firm.status_when(|it| it["member"] == *other && it["accounts"]["desk"]["queued"] == 0).await;
    assert_eq!(firm.cancel("regretted").await["status"], "pending");
    firm.crash().await;
    net.member(member(0)).start().unwrap();
    assert_eq!(firm.pay("during", 1).await["status"], "saved");
    let is_paid = firm.pay("regretted", 1).await["status"] == "saved";
    let received = firm.received().await;
    assert_eq!(
        (received.contains_key("regretted"), received.len()),
        (is_paid, 2 + usize::from(is_paid))
    );

    let head = net.plan().manifests[0].head_id();
    for index in [0, 1] {
        net.client(member(index)).unwrap().end(head).await.unwrap();
    }
    firm.status_when(|it| it["condition"] == "closing" || it["condition"] == "settled").await;
    let late = firm.pay("late", 1).await;
    assert_eq!((text(&late["status"]), text(&late["code"])), ("failed", "head_settled"));
}

fn copy_folder(at: &Path, from: &str, to: &str) {
    let _ = std::fs::remove_dir_all(at.join(to));
    let copied = std::process::Command::new("cp").current_dir(at).args(["-a", from, to]).status();
    assert!(copied.unwrap().success());
}

fn lose_journal(at: &Path) {
    std::fs::remove_dir_all(at.join("journal")).unwrap();
    run(at, "wallet init");
}

async fn lose_history(net: &Net) {
    // A member that is rebuilt from a checkpoint has no history before it.
    let client = net.client(member(1)).unwrap();
    let past = net.send(0, 0, 1).await;
    while client.latest_snapshot().await.unwrap().header.checkpoint.number <= past {
        net.send(0, 0, 1).await;
    }
    for index in [0, 1] {
        net.member(member(index)).kill();
        std::fs::remove_dir_all(net.data_folder(member(index))).unwrap();
        net.member(member(index)).start().unwrap();
        net.wait_for_status(member(index), |it| it.condition == Condition::Saving).await;
        net.send(0, 0, 1).await;
        net.wait_for_status(member(index), |it| it.history_from > past).await;
    }
}

#[tokio::test]
async fn retries_pay_nothing_again_after_the_journal_is_restored_or_lost() {
    let firm = Firm::start(FUNDS).await;
    let orders = [("early", 5), ("later", 7), ("rest", FUNDS - 12)];
    let mut paid = Vec::new();
    for (id, amount) in orders {
        paid.push(firm.pay(id, amount).await);
        if id == "early" {
            firm.crash_and(|at| copy_folder(at, "journal", "backup")).await;
        }
    }
    firm.net.pay(member(0), Output::new(FUNDS, firm.account)).await.unwrap();
    for damage in [|at: &Path| copy_folder(at, "backup", "journal"), lose_journal] {
        firm.crash_and(damage).await;
        let altered =
            firm.call(Method::POST, "/v1/payments?wait_ms=60000", &firm.order("later", 8)).await;
        assert_eq!(altered["error"]["code"], "conflict", "{altered}");
        for ((id, amount), first) in orders.iter().zip(&paid) {
            assert_eq!(firm.pay(id, *amount).await, *first);
        }
    }
    assert_eq!(firm.pay("new", 1).await["status"], "saved");
    assert_eq!(firm.received().await.len(), 4);
}

#[tokio::test]
async fn a_gap_in_history_stops_only_an_outdated_journal_until_its_operator_accepts_it() {
    let mut spec = spec(2);
    spec.terms.checkpoint_transfers = 1;
    let firm = Firm::start_in(spec, FUNDS).await;
    let (net, paid) = (&firm.net, firm.pay("paid", 5).await);
    firm.process.pause();
    lose_history(net).await;
    firm.crash().await;
    let next = firm.pay("next", 5).await;
    assert_eq!(next["status"], "saved");

    firm.crash_and(lose_journal).await;
    firm.status_when(|it| it["accounts"]["desk"]["journal"] == "history_gap").await;
    let refused = &firm.submit("paid", 5).await["error"];
    assert!(refused["code"] == "not_ready" && text(&refused["message"]).contains("accept-gap"));
    assert_fails(firm.at(), "wallet accept-gap --none-paid", "another wallet is running");
    firm.crash_and(|at| {
        let accept = |list: &str| {
            // As Windows PowerShell saves it.
            let list = format!("\u{feff}{list}\r\n");
            let bytes: Vec<_> = list.encode_utf16().flat_map(u16::to_le_bytes).collect();
            std::fs::write(at.join("paid.txt"), bytes).unwrap();
            try_run(at, "wallet accept-gap --paid paid.txt")
        };
        let (paid, next) = (text(&paid["transfer"]), text(&next["transfer"]));
        assert!(accept("paid").unwrap_err().contains("line 1"));
        assert!(accept(&format!("paid {paid}")).unwrap_err().contains("incomplete"));
        assert_eq!(accept(&format!("paid {paid}\r\n- {next}")).unwrap()["paid"], 1);
        assert!(
            accept(&format!("paid {}", "ab".repeat(32))).unwrap_err().contains("another transfer")
        );
        copy_folder(at, "journal", "backup");
    })
    .await;
    assert_eq!(firm.pay("paid", 5).await["transfer"], paid["transfer"]);
    assert_eq!(firm.pay("next", 5).await, next);
    assert_eq!(firm.pay("new", 5).await["status"], "saved");

    // The acceptance does not cover what was paid after it.
    firm.process.pause();
    lose_history(net).await;
    firm.crash_and(|at| copy_folder(at, "backup", "journal")).await;
    firm.status_when(|it| it["accounts"]["desk"]["journal"] == "history_gap").await;
    assert_eq!(firm.submit("new", 5).await["error"]["code"], "not_ready");
    assert_eq!(net.balance(member(1)).await.unwrap(), DEPOSIT + 15);
}

#[tokio::test]
async fn a_removed_account_must_be_retired_and_its_ids_stay_paid() {
    let firm = Firm::start(FUNDS).await;
    let paid = firm.pay("paid", 5).await;
    firm.crash_and(|at| {
        write_key(&at.join("side.key"), &SecretKey::generate()).unwrap();
        let config = std::fs::read_to_string(at.join("wallet.toml")).unwrap();
        std::fs::write(at.join("wallet.toml"), config.replace("desk.key", "side.key")).unwrap();
        assert_fails(at, "wallet serve", "--retire-removed");
        assert_fails(at, "wallet accept-gap --none-paid", "--retire-removed");
        run(at, "wallet accept-gap --none-paid --retire-removed");
    })
    .await;
    assert_eq!(firm.call(Method::GET, "/v1/payments/paid", &Value::Null).await, paid);
    assert_eq!(firm.submit("paid", 5).await["error"]["code"], "conflict");
}

#[tokio::test]
async fn the_wallet_finds_new_money_merges_it_and_notices_another_spender() {
    let firm = Firm::start(10).await;
    let (net, head) = (&firm.net, firm.net.client(member(0)).unwrap());
    assert_eq!(firm.pay("early", 1400).await["code"], "insufficient_funds");
    let (key, deadline) =
        (&net.plan().member(member(0)).funds_key, Instant::now() + Duration::from_secs(120));
    let funder = Wallet::new(head.clone(), key.clone(), net.address(member(0))).unwrap();
    for _ in 0..10 {
        let crumbs =
            funder.prepare(vec![Output::new(1, firm.account); 150], deadline).await.unwrap();
        net.save(member(0), &crumbs).await.unwrap();
    }
    assert_eq!(firm.pay("early", 1400).await["status"], "failed", "an ending is for good");
    assert_eq!(firm.pay("large", 1400).await["status"], "saved");
    let status = firm.status_when(|it| it["accounts"]["desk"]["available"] == "110").await;
    assert!(status["merges"].as_u64() > Some(0) && status["conflicts"] == 0, "{status}");

    // The owner's key moves everything to a new entry, behind the wallet's back.
    let owner = Wallet::new(head, key.clone(), firm.account).unwrap();
    let sweep = owner.prepare(vec![Output::new(110, firm.account)], deadline).await.unwrap();
    net.save(member(0), &sweep).await.unwrap();
    assert_eq!(firm.pay("all", 110).await["status"], "saved");
    assert_eq!(firm.received().await.into_keys().collect::<Vec<_>>(), ["all", "large"]);
}

#[tokio::test]
async fn every_path_and_mistake_answers_as_the_openapi_file_says() {
    let firm = Firm::start(FUNDS).await;
    assert_fails(firm.at(), "wallet serve", "another wallet is running");
    assert_fails(firm.at(), "wallet init", "not empty");
    let (url, null) = (firm.url.lock().unwrap().clone(), Value::Null);
    let checker =
        Checker::of(include_str!("../../docs/wallet-openapi.yaml"), url, firm.token.clone());
    let (order, cancel) = (firm.order("a", 5), "/v1/payments/{id}/cancel");
    let paid = checker.call("/v1/payments", "/v1/payments?wait_ms=60000", &order).await;
    assert_eq!(paid["status"], "saved");
    assert_eq!(checker.call("/v1/payments/{id}", "/v1/payments/a", &null).await, paid);
    assert_eq!(checker.call(cancel, "/v1/payments/a/cancel", &null).await, paid);
    let cancelled = checker.call(cancel, "/v1/payments/b/cancel", &null).await;
    assert_eq!(cancelled["status"], "cancelled");
    assert_eq!(firm.pay("b", 5).await, cancelled);
    let failed = checker
        .call("/v1/payments", "/v1/payments?wait_ms=60000", &firm.order("c", u64::MAX))
        .await;
    assert_eq!(failed["code"], "insufficient_funds");

    let withdrawal = json!({ "id": "w", "account": "desk", "amount": "70" });
    let withdrawn =
        checker.call("/v1/withdrawals", "/v1/withdrawals?wait_ms=60000", &withdrawal).await;
    let owner = firm.net.address(member(0));
    assert_eq!((text(&withdrawn["status"]), &withdrawn["to"]), ("saved", &json!(owner)));
    let is_on_ledger = || async {
        let entries = firm.net.ledger_client().all_entries(&owner).await?;
        ensure!(entries.iter().any(|found| found.entry.amount == 70));
        Ok(())
    };
    wait_for(None, is_on_ledger).await.unwrap();
    firm.status_when(|it| it["condition"] == "saving").await;
    for path in ["/v1/status", "/healthz", "/readyz"] {
        checker.call(path, path, &null).await;
    }
    assert_eq!(checker.spec["paths"].as_object().unwrap().len(), 7, "every path is tried");

    let (bad, conflict) = ((400, "bad_request"), (409, "conflict"));
    for (field, value, expected) in [
        ("amount", json!("6"), conflict),
        ("reference", json!("other"), conflict),
        ("to", json!(owner), conflict),
        ("amount", json!("0"), bad),
        ("amount", json!(5), bad),
        ("to", json!(firm.payee.to_string()[..50]), bad),
        ("to", Value::Null, bad),
        ("id", json!("a/b"), bad),
        ("account", json!("vault"), bad),
        ("reference", json!("é".repeat(19)), bad),
        ("memo", json!("x"), bad),
    ] {
        let mut changed = order.clone();
        changed[field] = value;
        let reply =
            checker.send(Method::POST, "/v1/payments", &firm.token, changed.to_string()).await;
        assert!(expected == conflict || reply.1.contains(&format!("`{field}`")), "{reply:?}");
        checker.assert_error(reply, expected);
    }
    let reply = checker.send(Method::POST, "/v1/withdrawals", &firm.token, order.to_string()).await;
    checker.assert_error(reply, conflict);
    let reply = checker.send(Method::GET, "/v1/payments/z", &firm.token, String::new()).await;
    checker.assert_error(reply, (404, "not_found"));
    assert_eq!(firm.received().await.len(), 1);
    firm.process.stop().await.unwrap();
}
