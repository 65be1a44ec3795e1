//! `wallet move` brings a firm's customers into the next head.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use headwater_devnet::{MemberId, Spec, wait_for};
use headwater_files::write_key;
use headwater_format::{Address, Asset, Entry, HeadId, Output, SecretKey, Unit};
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};

use super::feeds::{Shop, pay_in};
use super::firm::{FUNDS, Firm, Service, dead_url, init};
use super::later_heads::start_of_head;
use crate::support::*;

const EUR: Asset = Asset(1);

pub(super) fn in_head(head: usize) -> MemberId {
    MemberId { head, member: 0 }
}

impl Firm {
    pub(super) fn head(&self, head: usize) -> HeadId {
        self.net.plan().manifests[head].head_id()
    }

    pub(super) fn config_in(&self, head: usize) -> Value {
        let (mut config, folder) = (self.config.clone(), self.net.folder(in_head(head)));
        let url = self.net.plan().member(in_head(head)).api_url();
        config["manifest"] = json!(folder.join("manifest.json"));
        config["members"] = json!([{ "url": url, "token_file": folder.join("token") }]);
        config
    }

    pub(super) fn home_with(&self, name: &str, config: &Value) -> PathBuf {
        let home = self.folder.path().join(name);
        std::fs::create_dir(&home).unwrap();
        std::fs::write(home.join("wallet.toml"), toml::to_string(config).unwrap()).unwrap();
        home
    }

    /// The command that moves the wallet in the folder `wallet` out of that head.
    pub(super) fn move_from(&self, head: usize, wallet: &str) -> String {
        let (key, data) = (self.owner_key(), self.net.data_folder(in_head(head)));
        format!("wallet move --key {key} --data {} --after ../{wallet}/journal", data.display())
    }

    pub(super) fn interrupt_after_deposit(&self, home: &Path, command: &str) {
        let mut moving = Command::new(BINARY);
        moving.current_dir(home).args(command.split_whitespace()).stderr(Stdio::piped());
        let mut moving = moving.spawn().unwrap();
        let mut lines = BufReader::new(moving.stderr.take().unwrap()).lines();
        assert!(lines.any(|it| it.unwrap().starts_with("its fee is")));
        moving.kill().unwrap();
        moving.wait().unwrap();
    }

    pub(super) fn owner_key(&self) -> String {
        self.net.folder(member(0)).join("funds.key").display().to_string()
    }

    /// Runs a command as the first member of that head.
    pub(super) fn run_in(&self, head: usize, command: &str) -> Result<Value, String> {
        let url = self.net.plan().member(in_head(head)).api_url();
        try_run(
            &self.net.folder(in_head(head)),
            &format!(
                "{command} --url {url} --token-file token --ledger {}",
                self.net.plan().ledger_url()
            ),
        )
    }

    /// Says in that head of `site`'s that the account's first key is to be good there.
    pub(super) fn keep_first_key(&self, site: &Self, head: usize) {
        let (account, key) = (self.account, self.account.account.unwrap());
        site.run_in(head, &format!("rekey {account} --new-key {key} --key {}", self.owner_key()))
            .unwrap();
    }

    pub(super) async fn close(&self, head: usize) {
        self.net.client(in_head(head)).unwrap().close(self.head(head)).await.unwrap();
        self.wait_until_settled(head).await;
    }

    pub(super) async fn wait_until_settled(&self, head: usize) {
        let is_settled = || async {
            let header = self.net.ledger_client().settled_header(self.head(head)).await?;
            header.ok_or(anyhow::anyhow!("the head has not settled"))
        };
        wait_for(None, is_settled).await.unwrap();
    }

    /// By asset and sub-account.
    async fn balances_in(&self, head: usize) -> BTreeMap<(Asset, u32), u64> {
        let (client, mut all) = (self.net.client(in_head(head)).unwrap(), BTreeMap::new());
        for unit in self.net.plan().manifests[head].units() {
            for sub in [0, 7, 8] {
                let (client, address) =
                    (client.in_asset(unit.asset), self.account.sub_account(sub));
                all.insert((unit.asset, sub), client.balance(&address).await.unwrap().amount);
            }
        }
        all
    }

    pub(super) async fn owned_in(&self, head: usize) -> u64 {
        let client = self.net.client(in_head(head)).unwrap();
        client.owner_balance(&self.account.owner).await.unwrap().amount
    }
}

pub(super) async fn ended(wallet: &Service, path: &str, order: Value) -> Value {
    wallet.until(Method::POST, path, &order, |it| it["final"] == true).await
}

#[tokio::test]
async fn customers_keep_their_balances_addresses_and_ids_once_a_member_is_gone() {
    let eur = Unit { asset: EUR, code: "EUR".into(), decimals: 2 };
    let spec = Spec { heads: vec![2, 2], assets: vec![eur], ..spec(2) };
    let mut firm = Firm::prepare_in(spec, FUNDS).await;
    firm.config = firm.config_in(0);
    let (firm, newest) = (firm.started().await, SecretKey::generate());
    let (net, account, folder) = (&firm.net, firm.account, firm.folder.path());
    net.deposit_in(&[EUR], &[(member(0), DEPOSIT)]).await.unwrap();
    for (asset, sub, amount) in [(Asset::COIN, 7, 70), (Asset::COIN, 8, 80), (EUR, 7, 900)] {
        let address = account.sub_account(sub);
        net.pay(member(0), Entry { amount, address, asset }.into()).await.unwrap();
    }
    let spare = SecretKey::generate();
    write_key(&folder.join("spare.key"), &spare).unwrap();
    net.pay(member(0), Output::new(6, Address::new(account.owner, Some(spare.public()))))
        .await
        .unwrap();
    let strangers = Address::new(account.owner, Some(SecretKey::generate().public()));
    net.pay(member(1), Output::new(5, strangers)).await.unwrap();
    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7, 8] })).await;
    let (wage, before) = (firm.pay("wage", 250).await, firm.balances_in(0).await);
    let hold = json!({ "id": "hold", "sub": 8, "to": firm.payee, "amount": "80", "until": 90_000 });
    assert_eq!(ended(&firm, "/v1/reservations", hold).await["status"], "saved");
    write_key(&folder.join("newest.key"), &newest).unwrap();
    let rekey = format!("rekey {account} --new-key {} --key {}", newest.public(), firm.owner_key());
    firm.run_in(0, &rekey).unwrap();

    let mut config = firm.config_in(1);
    config["accounts"]["desk"] = json!({ "key": net.folder(in_head(1)).join("funds.key") });
    let payer = firm.serve("payer", &config, init).await;
    config["accounts"]["desk"] = json!({ "key": "../newest.key", "address": account });
    let (command, old_address) =
        (firm.move_from(0, "first"), account.sub_account(7).named(firm.head(0)));
    assert_fails(&firm.home_with("early", &config), &command, "no final settlement");
    assert_fails(&firm.home, &command, "are of one head");
    net.member(member(1)).kill();
    firm.close(0).await;
    assert_eq!(firm.pay_old("late", 7).await["code"], "head_settled");
    firm.process.stop().await.unwrap();
    let rent = json!({ "id": "rent", "to": old_address, "amount": "3" });
    let refusal = payer.call(Method::POST, "/v1/payments", &rent).await;
    assert!(text(&refusal["error"]["message"]).contains("is for head"), "{refusal}");
    let forgetful = firm.home_with("forgetful", &config);
    run(&forgetful, "wallet init --first");
    assert_fails(&forgetful, &command, "was not made to follow");

    let mut other = firm.config_in(0);
    other["accounts"] = json!({ "till": { "key": "../spare.key" } });
    run(&firm.home_with("other", &other), "wallet init --first");
    assert_fails(&firm.home_with("misled", &config), &firm.move_from(0, "other"), "kept its ids");
    other = config.clone();
    other["accounts"] = json!({ "renamed": { "key": "../newest.key", "owner": account.owner } });
    assert_fails(&firm.home_with("unaddressed", &other), &command, "give that as its `address`");

    let moving = |home: &Path| {
        // As a run leaves it that is killed while it makes the journal.
        std::fs::create_dir_all(home.join("journal/new-cache/half")).unwrap();
        assert_fails(home, &format!("{command} --timeout 0"), "run the same command again");
        firm.interrupt_after_deposit(home, &command);
        // An account that was forgotten is added while the first deposits are under way.
        let mut config = config.clone();
        config["accounts"]["spare"] = json!({ "key": "../spare.key", "owner": account.owner });
        std::fs::write(home.join("both.toml"), toml::to_string(&config).unwrap()).unwrap();
        let moved = run(home, &format!("{command} --config both.toml"));
        assert_eq!(
            (&moved["balances"], &moved["accounts"]),
            (&json!(5), &json!(["desk", "spare"]))
        );
    };
    let wallet = firm.serve("next", &config, moving).await;
    run(&wallet.home, &format!("{command} --journal lost"));
    assert_eq!(firm.balances_in(1).await, before);
    assert_eq!(firm.owned_in(1).await, FUNDS - 250 + 70 + 80 + 6);

    let thief = format!("--from {account} --key {}", folder.join("desk.key").display());
    let theft = firm.run_in(1, &format!("pay {} 1 {thief}", firm.payee)).unwrap_err();
    assert!(theft.contains("key"), "{theft}");
    assert_eq!(wallet.pay("wage", 250).await["transfer"], wage["transfer"]);
    let mut resend = firm.order("wage", 250);
    resend["to"] = json!(firm.payee.named(firm.head(0)));
    let report = wallet.call(Method::POST, "/v1/payments", &resend).await;
    assert_eq!(report["transfer"], wage["transfer"], "{report}");
    assert_eq!(wallet.pay("late", 7).await["code"], "head_settled");
    let refund = json!({ "id": "new", "sub": 8, "to": firm.payee, "amount": "80", "created_at": Time::now() });
    assert_eq!(ended(&wallet, "/v1/payments", refund).await["status"], "saved");
    assert_eq!(ended(&payer, "/v1/payments", rent).await["status"], "saved");
    firm.run_in(1, &format!("pay {old_address} 4 --key funds.key")).unwrap();
    let unmoved =
        firm.run_in(1, &format!("pay {} 4 --key funds.key", strangers.named(firm.head(0))));
    assert!(unmoved.unwrap_err().contains("is for head"));

    let has_all = |it: &Value| it["payments"].as_array().is_some_and(|it| it.len() == 3);
    let path = format!("/v1/incoming?sub=7&from={}", start_of_head(&wallet).await);
    let feed = wallet.until(Method::GET, &path, &Value::Null, has_all).await;
    let kinds = [0, 1, 2].map(|at| text(&feed["payments"][at]["kind"]));
    assert_eq!(kinds, ["sweep", "received", "received"]);
    let page = wallet.call(Method::GET, "/v1/statement?sub=7", &Value::Null).await;
    let printed = firm
        .run_in(1, &format!("statement {} --manifest manifest.json", account.sub_account(7)))
        .unwrap();
    for lines in [&page["lines"], &printed["movements"]] {
        assert_eq!([0, 1].map(|at| text(&lines[at]["kind"])), ["moved", "received"]);
    }
}

#[tokio::test]
async fn a_second_move_keeps_the_first_heads_addresses_and_undoes_no_newer_key() {
    let mut spec = Spec { heads: vec![2, 2, 2], ..spec(2) };
    spec.terms.min_deposit = FUNDS + 9;
    let firm = Firm::prepare_in(spec, FUNDS).await.started().await;
    firm.close(0).await;
    firm.stop_at_the_end().await;
    let (second, command) =
        (firm.home_with("second", &firm.config_in(1)), firm.move_from(0, "first"));
    run(&second, &command);
    let client = firm.net.client(in_head(1)).unwrap();
    assert_eq!(client.balance(&firm.net.address(member(0))).await.unwrap().amount, 9);
    assert_fails(&firm.home_with("rival", &firm.config_in(2)), &command, "another");
    assert_eq!(firm.owned_in(2).await, 0);

    let rekey = format!("rekey {} --no-key --key {}", firm.account, firm.owner_key());
    firm.run_in(1, &rekey).unwrap();
    run(&second, &command);
    firm.close(1).await;
    firm.run_in(0, &format!("archive save {}", firm.folder.path().join("books").display()))
        .unwrap();
    let slip = format!(
        "wallet move --key {} --archive ../books --after ../second/journal --journal lost",
        firm.owner_key()
    );
    assert_fails(&firm.home_with("outdated", &firm.config_in(2)), &slip, "into another head");
    assert_fails(
        &firm.home_with("mixed", &firm.config_in(2)),
        &firm.move_from(1, "first"),
        "wallet's last head",
    );
    run(&firm.home_with("third", &firm.config_in(2)), &firm.move_from(1, "second"));
    let record = firm.net.client(in_head(2)).unwrap().account(&firm.account).await.unwrap();
    assert_eq!(record.account.record.unwrap().key, None);
    for head in [0, 1] {
        let to = firm.account.named(firm.head(head));
        firm.run_in(2, &format!("pay {to} 1 --key funds.key")).unwrap();
    }
    assert_eq!(firm.balances_in(2).await[&(Asset::COIN, 0)], FUNDS + 2);
}

#[tokio::test]
async fn no_money_moves_while_a_replaced_key_could_spend_it() {
    let (firm, ..) = settled_firm().await;
    let (mut config, key) = (firm.config_in(1), firm.owner_key());
    config["accounts"]["till"]["key"] = json!("../newest.key");
    let till = text(&config["accounts"]["till"]["address"]);
    let (home, command) = (firm.home_with("next", &config), firm.move_from(0, "first"));
    // This counts as a change in the new head, but keeps the first key.
    firm.run_in(1, &format!("rekey {till} --book {} --key {key}", firm.account)).unwrap();
    assert_fails(&home, &command, "may have been replaced");
    assert_eq!(firm.owned_in(1).await, 0);

    firm.run_in(1, &format!("rekey {till} --no-key --key {key}")).unwrap();
    assert_eq!(run(&home, &command)["balances"], 2);
}

/// Its wallet has the accounts `desk`, whose book it is, and `till`, which has paid "wage" and got a
/// new key. Another wallet has the account `spare`. Both saw the settlement, but `behind` did not.
pub(super) async fn settled_firm() -> (Firm, Value, Value) {
    let mut firm = Firm::prepare_in(Spec { heads: vec![2, 2], ..spec(2) }, FUNDS).await;
    let (owner, folder) = (firm.account.owner, firm.folder.path().to_owned());
    let [till, _, newest, _] = ["till", "spare", "newest", "unused"].map(|name| {
        let key = SecretKey::generate();
        write_key(&folder.join(format!("{name}.key")), &key).unwrap();
        key.public()
    });
    let till = Address::new(owner, Some(till));
    firm.net.pay(member(0), Output::new(300, till)).await.unwrap();
    let mut other = firm.config.clone();
    other["accounts"] = json!({ "desk": { "key": "../spare.key", "owner": owner } });
    firm.config["accounts"]["till"] = json!({ "key": "../till.key", "address": till });
    let firm = firm.started().await;
    firm.serve("behind", &firm.config, init).await.process.stop().await.unwrap();
    let (other, mut order) = (firm.serve("other", &other, init).await, firm.order("wage", 250));
    assert_eq!(other.pay("own", 1).await["code"], "insufficient_funds");
    (order["account"], order["created_at"]) = (json!("till"), json!(Time::now()));
    let paid = ended(&firm, "/v1/payments", order.clone()).await;
    firm.run_in(0, &format!("rekey {till} --new-key {newest} --key {}", firm.owner_key())).unwrap();
    firm.end().await;
    let mut late = firm.order("late", 7);
    (late["account"], late["created_at"]) = (json!("desk"), json!(Time(1)));
    for wallet in [&*firm, &other] {
        wallet.status_when(|it| it["condition"] == "settled").await;
        assert_eq!(ended(wallet, "/v1/payments", late.clone()).await["code"], "head_settled");
        wallet.process.stop().await.unwrap();
    }
    firm.wait_until_settled(0).await;
    firm.run_in(0, &format!("archive save {}", folder.join("archive").display())).unwrap();
    (firm, order, paid)
}

#[tokio::test]
async fn no_journal_is_made_that_would_call_a_paid_id_failed() {
    let (firm, order, paid) = settled_firm().await;
    let account =
        |key: &str| json!({ "key": format!("../{key}.key"), "owner": firm.account.owner });
    let slips = [
        (json!({ "till": account("till") }), "other/journal", "journal of another wallet"),
        (json!({ "till": account("till"), "x": account("spare") }), "other/journal", "its ids"),
        (json!({ "till": account("till") }), "archive", "kept its ids in the book of"),
        (json!({ "till": account("newest") }), "archive", "give that as its `address`"),
        (json!({ "till": account("unused") }), "archive", "none of these accounts had a book"),
    ];
    let (mut config, command) = (firm.config_in(1), firm.move_from(0, "first"));
    for (number, (accounts, after, refusal)) in slips.into_iter().enumerate() {
        config["accounts"] = accounts;
        let home = firm.home_with(&format!("slip-{number}"), &config);
        assert_fails(&home, &format!("wallet init --after ../{after}"), refusal);
        assert_fails(&home, &command.replace("first/journal", after), refusal);
    }

    // The archive shows that the added account had no ids.
    let mut config = firm.config_in(1);
    config["accounts"]["new"] = account("unused");
    config["accounts"]["till"]["key"] = json!("../newest.key");
    let after = |home: &Path| {
        let init = "wallet init --after ../first/journal --after ../archive";
        assert_fails(home, init, "the first key of `accounts.till`, which was replaced");
        let till = text(&config["accounts"]["till"]["address"]);
        let newest = headwater_files::read_key(&home.join("../newest.key")).unwrap().public();
        firm.run_in(1, &format!("rekey {till} --new-key {newest} --key {}", firm.owner_key()))
            .unwrap();
        run(home, init);
    };
    let wallet = firm.serve("next", &config, after).await;
    assert_eq!(ended(&wallet, "/v1/payments", order).await["transfer"], paid["transfer"]);
}

#[tokio::test]
async fn a_stale_journal_is_named_and_a_second_run_takes_a_better_one() {
    let (firm, order, paid) = settled_firm().await;
    let mut config = firm.config_in(1);
    config["accounts"]["till"]["key"] = json!("../newest.key");
    let moving = |home: &Path| {
        for (journal, is_stale) in [("behind", true), ("behind", true), ("first", false)] {
            let vouching = if is_stale { " --credited desk --credited till" } else { "" };
            assert_eq!(
                run(home, &(firm.move_from(0, journal) + vouching))["old_journal_is_stale"],
                is_stale
            );
        }
    };
    let wallet = firm.serve("next", &config, moving).await;
    assert_eq!(ended(&wallet, "/v1/payments", order).await["transfer"], paid["transfer"]);
    let with_more = format!("{} --archive ../archive", firm.move_from(0, "first"));
    assert_fails(&wallet.home, &with_more, "a wallet has run on it");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_payment_is_left_behind_unposted() {
    let mut firm = Firm::prepare_in(Spec { heads: vec![2, 2], ..spec(2) }, FUNDS).await;
    let shop = Shop::of(&mut firm).await;
    let (mut deaf, firm) = (firm.config.clone(), firm.started().await);
    pay_in(&firm, firm.account, "early").await;
    shop.until("early").await;
    let has_place = || async { Ok(std::fs::metadata(firm.home.join("journal/webhook.json"))?) };
    wait_for(None, has_place).await.unwrap();
    deaf["webhook"]["url"] = json!(dead_url().await);
    firm.restart_with(&deaf).await;
    pay_in(&firm, firm.account, "late").await;
    firm.end().await;
    firm.wait_until_settled(0).await;
    firm.process.stop().await.unwrap();
    let (home, command) = (firm.home_with("next", &firm.config_in(1)), firm.move_from(0, "first"));
    for command in [&command, "wallet init --after ../first/journal"] {
        assert_fails(&home, command, "may not have posted");
    }
    let mut config = firm.config_in(1);
    config.as_object_mut().unwrap().remove("webhook");
    assert_fails(&firm.home_with("hookless", &config), &command, "may not have posted");

    firm.restart_with(&firm.config).await;
    shop.until("late").await;
    let last = firm.net.ledger_client().settled_header(firm.head(0)).await.unwrap().unwrap().number;
    let is_noted = || async {
        let places = std::fs::read_to_string(firm.home.join("journal/webhook.json"))?;
        anyhow::ensure!(places.contains(&format!("\"{}.", last + 1)), "{places}");
        Ok(())
    };
    wait_for(None, is_noted).await.unwrap();
    firm.process.stop().await.unwrap();
    write_key(&firm.folder.path().join("till.key"), &SecretKey::generate()).unwrap();
    let mut config = firm.config_in(1);
    config["accounts"]["till"] = json!({ "key": "../till.key", "owner": firm.account.owner });
    assert_fails(&firm.home_with("wider", &config), &command, "--credited till");
    run(&home, &command);
}

#[tokio::test]
async fn one_wallets_whole_journal_does_not_hide_that_anothers_is_stale() {
    let (firm, mut config, _) = super::next_heads::firm_of_two_heads().await;
    write_key(&firm.folder.path().join("till.key"), &SecretKey::generate()).unwrap();
    let (mut other, till) = (firm.config.clone(), json!({ "key": "../till.key" }));
    other["accounts"] = json!({ "till": till });
    let other = firm.serve("other", &other, |home| _ = run(home, "wallet init --first")).await;
    other.pay("own", 1).await;
    other.process.stop().await.unwrap();
    firm.close(0).await;
    firm.stop_at_the_end().await;
    config["accounts"]["till"] = till;
    let init = "wallet init --after ../first/journal --after ../other/journal --credited till";
    assert_eq!(run(&firm.home_with("next", &config), init)["old_journal_is_stale"], true);
}
