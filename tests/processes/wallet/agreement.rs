//! On random orders, every record of an address tells the same story: the node's feed, the wallet's
//! feed, both statements, camt.053, receipts and balances.

use std::collections::BTreeMap;
use std::time::Duration;

use headwater_client::api::PaymentsQuery;
use headwater_client::service::*;
use headwater_devnet::Spec;
use headwater_format::{Asset, Entry, Output, Unit};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::firm::{FUNDS, Firm, Service, init};
use super::heads::in_head;
use crate::support::*;

/// What each transfer added to the balance, by its id.
type Changes = BTreeMap<String, i128>;

fn changes(parts: impl IntoIterator<Item = (String, i128)>) -> Changes {
    let mut sums = Changes::new();
    parts.into_iter().for_each(|(id, amount)| *sums.entry(id).or_default() += amount);
    sums.retain(|_, sum| *sum != 0);
    sums
}

fn units() -> [Unit; 2] {
    [Unit::coin(), Unit { asset: Asset(1), code: "BOND".into(), decimals: 0 }]
}

fn number(value: &Value) -> i128 {
    text(value).parse().unwrap()
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    text.split_once(start).unwrap().1.split_once(end).unwrap().0
}

impl Firm {
    fn client_of(&self, service: &Service, head: usize) -> WalletService {
        let url = service.url.lock().unwrap();
        WalletService::new(&*url, &service.token, None, self.head(head)).unwrap()
    }

    /// Returns its balance, and its income.
    async fn assert_records_agree(
        &self,
        head: usize,
        wallet: &WalletService,
        unit: &Unit,
    ) -> [i128; 2] {
        let (account, code) = (self.account.named(self.head(head)), &unit.code);
        let [statement, camt] = ["json", "xml"].map(|format| {
            let file = format!("statement.{format}");
            self.run_in(head, &format!("statement {account} --asset {code} --out {file}")).unwrap();
            std::fs::read_to_string(self.net.folder(in_head(head)).join(file)).unwrap()
        });
        let folder = self.net.folder(in_head(head));
        run(&folder, "statement --verify statement.json --manifest manifest.json");
        let statement: Value = serde_json::from_str(&statement).unwrap();
        let lines = statement["movements"].as_array().unwrap();
        let part = |line: &Value| (text(&line["id"]).to_owned(), number(&line["amount"]));
        let stated = changes(lines.iter().map(part));
        let income = changes(lines.iter().filter(|it| it["kind"] == "received").map(part));

        let booked = camt.split("<Ntry>").skip(1).map(|entry| {
            let amount: i128 = between(entry, ">", "<").parse().unwrap();
            let sign = if between(entry, "<CdtDbtInd>", "<") == "CRDT" { 1 } else { -1 };
            (between(entry, "<AddtlNtryInf>", " ").to_owned(), sign * amount)
        });
        assert_eq!(changes(booked), stated, "camt.053");

        let node = self.net.client(in_head(head)).unwrap().in_asset(unit.asset);
        let query = PaymentsQuery { from: Some("1".into()), limit: Some(1000), ..<_>::default() };
        let feed = node.payments(&self.account, &query).await.unwrap();
        assert!(feed.caught_up);
        let fed = feed.payments.iter().map(|it| (it.id.to_string(), it.change()));
        assert_eq!(changes(fed), stated, "the node's feed");
        let balance = node.balance(&self.account).await.unwrap().amount.into();
        assert_eq!(stated.values().sum::<i128>(), balance);

        let own = wallets_lines(wallet, code).await;
        let signed = |it: &StatementLine| {
            let is_out =
                matches!(it.kind, LineKind::Paid | LineKind::Withdrawn | LineKind::Offered);
            (it.transfer.to_string(), i128::from(it.amount) * if is_out { -1 } else { 1 })
        };
        assert_eq!(changes(own.iter().map(signed)), stated, "the wallet's statement");
        let received = own.iter().filter(|it| it.kind == LineKind::Received);
        assert_eq!(changes(received.map(signed)), income, "the wallet's statement");
        assert_eq!(own.last().unwrap().balance, Some(balance));
        let paid_out = own.iter().filter(|it| it.kind == LineKind::Withdrawn);
        let withdrawals = lines.iter().filter(|it| it["kind"] == "withdrawal");
        assert_eq!(
            Vec::from_iter(paid_out.map(|it| json!(it.parties))),
            Vec::from_iter(withdrawals.map(|it| it["counterparties"].clone()))
        );

        let items = wallets_feed(wallet).await;
        let is_income =
            |it: &&Incoming| it.kind == IncomingKind::Received && it.unit == unit.unless_coin();
        let credited =
            items.iter().filter(is_income).map(|it| (it.transfer.to_string(), it.amount.into()));
        assert_eq!(changes(credited), income, "the wallet's feed");

        let mut proven = Vec::new();
        for line in own.iter().filter(|it| it.id.is_none() && it.kind != LineKind::Moved) {
            let receipt = json!(node.receipt(line.transfer).await.unwrap());
            std::fs::write(folder.join("receipt.json"), receipt.to_string()).unwrap();
            let mut shown = run(&folder, "receipt verify receipt.json --manifest manifest.json");
            let outputs: Vec<Output> = serde_json::from_value(shown["outputs"].take()).unwrap();
            let paid =
                outputs.iter().filter(|it| (it.address, it.asset) == (self.account, unit.asset));
            let id = line.transfer.to_string();
            proven.push((
                income.get(&id).copied().unwrap_or(0),
                paid.map(|it| i128::from(it.amount)).sum(),
            ));
        }
        assert!(
            proven.iter().all(|(stated, shown): &(i128, i128)| stated == shown),
            "others' receipts: {proven:?}"
        );
        [balance, income.values().sum()]
    }
}

async fn wallets_lines(wallet: &WalletService, code: &str) -> Vec<StatementLine> {
    // Short pages start inside transfers.
    let mut query = StatementQuery { asset: Some(code.into()), limit: Some(3), ..<_>::default() };
    let mut lines = Vec::new();
    loop {
        let page = wallet.statement(&query).await.unwrap();
        lines.extend(page.items);
        if page.caught_up {
            return lines;
        }
        query.from = Some(page.next);
    }
}

async fn wallets_feed(wallet: &WalletService) -> Vec<Incoming> {
    let mut query = IncomingQuery { all_assets: true, offers: true, ..<_>::default() };
    let mut items = Vec::new();
    loop {
        let page = wallet.incoming(&query).await.unwrap();
        items.extend(page.items);
        if page.caught_up {
            return items;
        }
        query.from = Some(page.next);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_records_of_random_orders_agree_also_in_a_new_head() {
    let spec = Spec { heads: vec![2; 2], assets: units()[1..].into(), ..spec(2) };
    let mut firm = Firm::prepare_in(spec, FUNDS).await.started().await;
    let (net, mut config, asset) = (&firm.net, firm.config.clone(), Asset(1));
    net.deposit_in(&[asset], &[0, 1].map(|at| (member(at), DEPOSIT))).await.unwrap();
    net.pay(member(0), Entry { amount: FUNDS, address: firm.account, asset }.into()).await.unwrap();
    config["accounts"]["desk"] = json!({ "key": net.folder(member(1)).join("funds.key") });
    let other = firm.serve("other", &config, init).await;
    let sides = [(firm.client_of(&firm, 0), firm.account), (firm.client_of(&other, 0), firm.payee)];

    let (mut dice, by) = (StdRng::seed_from_u64(15), Instant::now() + Duration::from_secs(900));
    for step in 0..36 {
        let (side, at) = (step % 2, dice.random_range(0..2));
        let ((maker, _), (taker, to)) = (&sides[side], &sides[1 - side]);
        let (amount, to) = (dice.random_range(2..900), to.named(firm.head(0)));
        let [asset, price_asset] = [at, 1 - at].map(|at| units()[at].code.clone());
        let order = Order { asset: Some(asset), ..Order::new(format!("order-{step}"), amount, to) };
        let reservation = Order { until: Some(1_000_000), ..order.clone() };
        let price = Some(Price { amount: dice.random_range(1..900), asset: price_asset });
        let swap = Order { price, ..reservation.clone() };
        let withdrawal = Order { to: Some(to.plain().into()), ..order.clone() };
        let on = |made: Result<Report, _>| {
            Decision::new(format!("end-{step}"), made.unwrap().offer.unwrap())
        };
        let report = match step / 2 % 9 {
            0 => maker.pay(&order, by).await,
            1 => maker.withdraw(&withdrawal, by).await,
            2 => {
                let bulk = |id| Order {
                    id: format!("{id}-{step}"),
                    bulk: Some(true),
                    ..withdrawal.clone()
                };
                let (one, two) = (bulk("one"), bulk("two"));
                let (first, second) =
                    tokio::join!(maker.withdraw(&one, by), maker.withdraw(&two, by));
                first.and(second)
            }
            3 => taker.accept(&on(maker.offer(&swap, by).await), by).await,
            4 => taker.decline(&on(maker.offer(&swap, by).await), by).await,
            5 => {
                maker.retract(&on(maker.offer(&Order { until: None, ..swap }, by).await), by).await
            }
            6 => {
                let whole = on(maker.reserve(&reservation, by).await);
                taker
                    .capture(&Decision { amount: Some(dice.random_range(1..=amount)), ..whole }, by)
                    .await
            }
            7 => taker.release(&on(maker.reserve(&reservation, by).await), by).await,
            _ => maker.reserve(&reservation, by).await,
        };
        assert_eq!(report.unwrap().status, OrderStatus::Saved);
    }
    let (wallet, mut owned) = (&sides[0].0, Vec::new());
    let open = wallet.offers(None, None, None).await.unwrap().offers;
    for unit in units() {
        let [balance, income] = firm.assert_records_agree(0, wallet, &unit).await;
        assert!(income > FUNDS.into());
        let own = open.iter().filter(|it| it.maker == firm.account && it.sum.unit == unit);
        owned.push(balance + own.map(|it| it.sum.amount as i128).sum::<i128>());
    }

    firm.close(0).await;
    firm.process.stop().await.unwrap();
    let (new, config) = firm.new_account_in(1);
    let rows = run(firm.folder.path(), &firm.rows_to(new.named(firm.head(1))));
    for step in firm.steps_to_restore(1, &rows) {
        try_run_with(None, firm.folder.path(), &step).unwrap();
    }
    firm.account = new;
    let next = firm.serve_next(&config).await;
    for (unit, owned) in units().iter().zip(owned) {
        assert_eq!(firm.assert_records_agree(1, &firm.client_of(&next, 1), unit).await, [owned, 0]);
    }
}
