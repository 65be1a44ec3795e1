//! Two firms' wallets trade.

use std::time::Duration;

use headwater_client::api::ErrorCode;
use headwater_client::service::*;
use headwater_format::{Entry, EntryId};
use reqwest::Method;
use serde_json::json;
use tokio::time::Instant;

use super::*;
use crate::api::openapi::Checker;
use crate::wallet::api::OPENAPI;
use crate::wallet::firm::{Firm, Service, init};

const STOCK: u64 = 10_000;
const FAR: Option<u64> = Some(1_000_000);

/// The maker has [`STOCK`] of each asset, and the taker [`DEPOSIT`].
struct Pair {
    maker: WalletService,
    taker: WalletService,
    takers: Service,
    firm: Firm,
}

fn soon() -> Instant {
    Instant::now() + Duration::from_secs(120)
}

fn ending(report: Result<Report, headwater_client::Error>) -> String {
    let report = report.unwrap();
    report.code.unwrap_or(format!("{:?}", report.status))
}

impl Pair {
    async fn new() -> Self {
        let firm = Firm::prepare_in(with_assets(), STOCK).await.started().await;
        let (net, mut config) = (&firm.net, firm.config.clone());
        net.deposit_in(&[EUR, BOND], &[0, 1].map(|at| (member(at), DEPOSIT))).await.unwrap();
        for asset in [EUR, BOND] {
            net.pay(member(0), Entry { amount: STOCK, address: firm.account, asset }.into())
                .await
                .unwrap();
        }
        config["accounts"]["desk"] = json!({ "key": net.folder(member(1)).join("funds.key") });
        let takers = firm.serve("taker", &config, init).await;
        let head = net.plan().manifests[0].head_id();
        let client = |it: &Service| {
            WalletService::new(&*it.url.lock().unwrap(), &it.token, None, head).unwrap()
        };
        Self { maker: client(&firm), taker: client(&takers), takers, firm }
    }

    fn order(&self, id: &str, amount: u64, code: &str, until: Option<u64>) -> Order {
        Order { asset: Some(code.into()), until, ..Order::new(id, amount, self.firm.payee) }
    }

    /// Of 5 BOND for 9.00 EUR.
    async fn offer(&self, id: &str, until: Option<u64>) -> Offer {
        let price = Some(Price { amount: 900, asset: "EUR".into() });
        let order = Order { price, ..self.order(id, 5, "BOND", until) };
        self.maker.offer(&order, soon()).await.unwrap().offer.unwrap()
    }

    /// 1.00 EUR.
    async fn reserve(&self, id: &str, until: Option<u64>) -> Offer {
        self.maker.reserve(&self.order(id, 100, "EUR", until), soon()).await.unwrap().offer.unwrap()
    }

    async fn assert_maker_gained(&self, gains: [i128; 3]) {
        for (wallet, had, sign) in [(&self.maker, STOCK, 1), (&self.taker, DEPOSIT, -1)] {
            let now = wallet.balances(None, None).await.unwrap().into_iter();
            assert_eq!(
                Vec::from_iter(now.map(|it| sign * (it.amount as i128 - i128::from(had)))),
                gains
            );
        }
    }
}

/// After the first money in each asset.
async fn feed(wallet: &WalletService, all: bool) -> Vec<Incoming> {
    let (mut query, mut items) =
        (IncomingQuery { all_assets: all, offers: all, ..<_>::default() }, Vec::new());
    loop {
        let page = wallet.incoming(&query).await.unwrap();
        items.extend(page.items);
        if page.caught_up {
            return items.split_off(if all { 3 } else { 1 });
        }
        query.from = Some(page.next);
    }
}

/// Likewise, a line at a time, so that pages start inside transfers. Its balance must be the head's.
async fn statement(wallet: &WalletService, code: &str) -> Vec<String> {
    let (mut query, mut lines) =
        (StatementQuery { asset: Some(code.into()), limit: Some(1), ..<_>::default() }, Vec::new());
    loop {
        let page = wallet.statement(&query).await.unwrap();
        lines.extend(page.items);
        query.from = Some(page.next);
        if page.caught_up {
            break;
        }
    }
    let balance =
        wallet.balances(None, None).await.unwrap().into_iter().find(|it| it.unit.code == code);
    assert_eq!(lines.last().unwrap().balance, balance.map(|it| it.amount as i128));
    lines[1..]
        .iter()
        .map(|it| format!("{:?} {} {}", it.kind, it.amount, it.id.as_deref().unwrap_or("-")))
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_swap_is_offered_seen_and_accepted_once_also_by_a_wallet_with_no_journal() {
    let pair @ Pair { maker, taker, firm, takers } = &Pair::new().await;
    let offer = pair.offer("sell", FAR).await;
    assert_eq!(pair.offer("sell", FAR).await, offer);
    assert_eq!(taker.offers(None, None, None).await.unwrap().offers, std::slice::from_ref(&offer));
    let seen = feed(taker, true).await.remove(0);
    assert_eq!(
        (seen.kind, seen.amount, seen.offer.as_ref()),
        (IncomingKind::Offered, 0, Some(&offer))
    );

    let (mut cheaper, buy) = (offer.clone(), Decision::new("buy", offer.clone()));
    cheaper.price.as_mut().unwrap().amount -= 1;
    assert_eq!(
        ending(taker.accept(&Decision::new("haggle", cheaper), soon()).await),
        "other_terms"
    );
    let bought = taker.accept(&buy, soon()).await.unwrap();
    assert_eq!(
        (bought.status, &taker.accept(&buy, soon()).await.unwrap()),
        (OrderStatus::Saved, &bought)
    );
    assert_eq!(taker.decline(&buy, soon()).await.unwrap_err().code(), Some(ErrorCode::Conflict));
    for (id, entry) in [("twice", offer.entry), ("made-up", EntryId([7; 32]))] {
        let decision = Decision::new(id, Offer { entry, ..offer.clone() });
        assert_eq!(ending(taker.accept(&decision, soon()).await), "offer_gone");
    }
    assert_eq!(
        ending(taker.decline(&Decision::new("no", pair.offer("b", FAR).await), soon()).await),
        "Saved"
    );
    assert_eq!(
        ending(maker.retract(&Decision::new("undo", pair.offer("c", None).await), soon()).await),
        "Saved"
    );

    pair.assert_maker_gained([0, 900, -5]).await;
    for wallet in [maker, taker] {
        let outcomes = Vec::from_iter(feed(wallet, true).await.iter().filter_map(|it| it.outcome));
        assert_eq!(outcomes, [Outcome::Accepted, Outcome::Declined, Outcome::Retracted]);
        assert_eq!(feed(wallet, false).await, [], "an older program sees only the coin");
        assert_eq!(wallet.payments("0").await.unwrap().items, []);
    }
    assert_eq!(statement(taker, "EUR").await, ["Paid 900 buy"]);
    assert_eq!(statement(taker, "BOND").await, ["Received 5 buy"]);
    assert_eq!(
        statement(maker, "BOND").await,
        ["Offered 5 sell", "Offered 5 b", "Returned 5 -", "Offered 5 c", "Returned 5 undo"]
    );

    takers.crash_and(|home| std::fs::remove_dir_all(home.join("journal/cache")).unwrap()).await;
    let again = takers
        .until(Method::POST, "/v1/offers/accept", &json!(buy), |it| it["final"] == true)
        .await;
    assert_eq!(again["transfer"], json!(bought.transfer));
    for (path, body, why) in [
        (
            "payments",
            json!({ "to": firm.payee, "amount": "1", "asset": "GOLD" }),
            "COIN, EUR, BOND",
        ),
        (
            "payments",
            json!({ "to": firm.payee, "amount": "1", "price": { "amount": "1" } }),
            "no such `price`",
        ),
        (
            "offers",
            json!({ "to": firm.payee, "amount": "1", "price": { "amount": "1" } }),
            "another asset",
        ),
        ("reservations", json!({ "to": firm.payee, "amount": "1" }), "needs `until`"),
        ("offers/retract", json!({ "offer": offer }), "binds its maker"),
        ("offers/accept", json!({ "offer": offer }), "its taker is no account"),
    ] {
        let mut body = body;
        body["id"] = json!("bad");
        let reply = firm.call(Method::POST, &format!("/v1/{path}"), &body).await;
        assert!(reply["error"]["message"].to_string().contains(why), "{reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reservation_is_captured_or_released_or_comes_back_by_itself() {
    let pair @ Pair { maker, taker, .. } = &Pair::new().await;
    let lapsing = pair.reserve("a", maker.ledger_height().await.unwrap().map(|it| it + 30)).await;
    let part = Decision { amount: Some(60), ..Decision::new("part", pair.reserve("b", FAR).await) };
    assert_eq!(ending(taker.capture(&part, soon()).await), "Saved");
    assert_eq!(
        ending(taker.capture(&Decision::new("all", pair.reserve("c", FAR).await), soon()).await),
        "Saved"
    );
    assert_eq!(
        ending(taker.release(&Decision::new("none", pair.reserve("d", FAR).await), soon()).await),
        "Saved"
    );
    assert_eq!(
        ending(maker.reserve(&pair.order("past", 1, "EUR", Some(1)), soon()).await),
        "expired"
    );
    assert_eq!(
        ending(maker.pay(&pair.order("much", STOCK, "EUR", None), soon()).await),
        "insufficient_funds"
    );
    let is_back = async || {
        anyhow::ensure!(maker.offers(None, None, None).await?.offers.is_empty());
        Ok(())
    };
    headwater_devnet::wait_for(None, is_back).await.unwrap();
    // The taker's wallet may hear of that height after the maker's.
    let probe = Order { valid_until: lapsing.until, ..pair.order("probe", 1, "EUR", None) };
    assert_eq!(ending(taker.pay(&probe, soon()).await), "expired");
    assert_eq!(ending(taker.capture(&Decision::new("late", lapsing), soon()).await), "expired");
    pair.assert_maker_gained([0, -160, 0]).await;
    let mut ends = Vec::from_iter(
        feed(maker, true)
            .await
            .iter()
            .map(|it| format!("{:?} {}", it.outcome.unwrap(), it.returned.unwrap())),
    );
    ends.sort();
    assert_eq!(ends, ["Captured 0", "Captured 40", "Lapsed 100", "Released 100"]);
    assert_eq!(statement(taker, "EUR").await, ["Received 60 part", "Received 100 all"]);
    assert_eq!(statement(maker, "EUR").await.len(), 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_settlement_ends_open_offers_and_returns_them_in_the_statement() {
    let pair @ Pair { maker, taker, firm, takers } = &Pair::new().await;
    for id in ["a", "b"] {
        pair.offer(id, FAR).await;
    }
    pair.reserve("c", FAR).await;
    maker.reserve(&pair.order("d", 60, "COIN", FAR), soon()).await.unwrap();
    firm.end().await;
    for (wallet, service) in [(maker, &**firm), (taker, takers)] {
        service.status_when(|it| it["condition"] == "settled").await;
        assert_eq!(service.pay_old("later", 1).await["code"], "head_settled");
        assert_eq!(wallet.offers(None, None, None).await.unwrap().offers, []);
    }
    let lines = ["Offered 5 a", "Offered 5 b", "Returned 5 -", "Returned 5 -"];
    assert_eq!(statement(maker, "BOND").await, lines);
    assert_eq!(statement(maker, "EUR").await, ["Offered 100 c", "Returned 100 -"]);
    firm.status_when(|it| it["accounts"]["desk"]["available"] == json!(STOCK.to_string())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn trades_are_as_both_openapi_files_say() {
    let Pair { firm, takers, .. } = &Pair::new().await;
    let checker =
        |it: &Service| Checker::of(OPENAPI, it.url.lock().unwrap().clone(), it.token.clone());
    let ([maker, taker], node, null) =
        ([&**firm, takers].map(checker), Checker::new(&firm.net), Value::Null);
    let post = async |at: &Checker, path: &str, body: Value| {
        let report = at.call(path, &format!("{path}?wait_ms=60000"), &body).await;
        assert_eq!(report["status"], "saved");
        report["offer"].clone()
    };
    let get = async |template: &str, query: &str| {
        node.call(
            template,
            &(template.replace("{address}", &firm.payee.to_string()) + query),
            &null,
        )
        .await
    };
    let (price, until) =
        (("price", json!({ "amount": "9", "asset": "EUR" })), ("until", json!(FAR)));
    for (path, (field, value), endings) in [
        ("/v1/offers", price, &[("accept", &taker), ("decline", &taker), ("retract", &maker)][..]),
        ("/v1/reservations", until, &[("capture", &taker), ("release", &taker)]),
    ] {
        for (verb, by) in endings {
            let order = json!({ "id": format!("to-{verb}"), "to": firm.payee, "amount": "5", "asset": "BOND", field: value });
            let offer = post(&maker, path, order).await;
            assert_eq!(
                taker.call("/v1/offers", "/v1/offers", &null).await["offers"],
                json!([offer])
            );
            get("/v1/addresses/{address}/offers", "").await;
            post(by, &format!("{path}/{verb}"), json!({ "id": verb, "offer": offer })).await;
        }
    }
    let all = "?all_assets=true&offers=true";
    for (path, query) in [
        ("/v1/incoming", all),
        ("/v1/payments", all),
        ("/v1/statement", "?asset=BOND"),
        ("/v1/balances", ""),
    ] {
        for wallet in [&maker, &taker] {
            wallet.call(path, &format!("{path}{query}"), &null).await;
        }
    }
    get("/v1/payments", all).await;
    get("/v1/addresses/{address}/balance", "?asset=EUR").await;
    for path in
        ["/v1/status", "/v1/manifest", "/v1/snapshots/latest", "/v1/addresses/{address}/links"]
    {
        get(path, "").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_webhook_that_asks_gets_assets_and_offers_under_types_of_their_own() {
    let pair @ Pair { maker, taker, firm, .. } = &Pair::new().await;
    let order = Order { to: Some(firm.account.into()), ..pair.order("hold", 9, "EUR", FAR) };
    let held = taker.reserve(&order, soon()).await.unwrap().offer.unwrap();
    assert_eq!(ending(maker.capture(&Decision::new("bill", held), soon()).await), "Saved");
    let (types, mut posted) = tokio::sync::mpsc::unbounded_channel();
    let receive = async move |body: axum::Json<Value>| _ = types.send(body["type"].clone());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, mut config) =
        (format!("http://{}/", listener.local_addr().unwrap()), firm.config.clone());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(receive)).into_future());
    let secret = firm.folder.path().join("secret");
    headwater_files::write_new(&secret, "A".repeat(32), headwater_files::Readers::OwnerOnly)
        .unwrap();
    config["webhook"] =
        json!({ "url": url, "secret_file": secret, "all_assets": true, "offers": true });
    firm.restart_with(&config).await;
    let asset = "asset.incoming";
    for expected in ["payment.incoming", asset, asset, "offer.made", asset, "offer.ended"] {
        assert_eq!(
            tokio::time::timeout_at(soon(), posted.recv()).await.unwrap().unwrap(),
            expected
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_hands_its_pending_trades_to_its_partner_unchanged() {
    let pair @ Pair { firm, takers, .. } = &Pair::new().await;
    let price = Some(Price { amount: 3, asset: "COIN".into() });
    let sale = Order { to: Some(firm.account.into()), price, ..pair.order("sell", 2, "EUR", FAR) };
    let part = Decision { amount: Some(60), ..Decision::new("part", pair.reserve("a", FAR).await) };
    let orders = [
        ("/v1/offers", json!(sale)),
        ("/v1/reservations/capture", json!(part)),
        ("/v1/offers/accept", json!(Decision::new("buy", pair.offer("b", FAR).await))),
    ];
    takers.status_when(|it| it["role"] == "paying").await;
    firm.net.members().for_each(|(_, process)| process.kill());
    for (path, order) in &orders {
        let report = takers.call(Method::POST, &format!("{path}?wait_ms=0"), order).await;
        assert_eq!(report["status"], "pending");
    }
    takers.process.stop().await.unwrap();
    firm.net.start_members().unwrap();
    let file = std::fs::read_to_string(takers.home.join("wallet.toml")).unwrap();
    let mut config: Value = toml::from_str(&file).unwrap();
    let partner = firm.serve("partner", &config, init).await;
    partner.status_when(|it| it["role"] == "paying" && it["condition"] == "saving").await;
    config["partner"] = json!({ "url": *partner.url.lock().unwrap(), "token_file": "../token" });
    takers.restart_with(&config).await;
    partner.status_when(|it| it["saved"] == orders.len()).await;
    for (path, order) in &orders {
        assert_eq!(partner.call(Method::POST, path, order).await["status"], "saved");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallets_status_metrics_and_sub_accounts_show_every_asset() {
    let Pair { firm, .. } = &Pair::new().await;
    let sums = |it: &serde_json::Value| {
        let all = it["assets"].as_array().unwrap().iter();
        Vec::from_iter(all.map(|it| format!("{} {}", text(&it["amount"]), text(&it["code"]))))
    };
    let status = firm.status_when(|it| it["accounts"]["desk"]["assets"].is_array()).await;
    assert_eq!(
        sums(&status["accounts"]["desk"]),
        [format!("{STOCK} EUR"), format!("{STOCK} BOND")]
    );

    firm.call(Method::POST, "/v1/sub-accounts", &json!({ "subs": [7, 8] })).await;
    let bonds = Entry { amount: 5, address: firm.account.sub_account(8), asset: BOND };
    firm.net.pay(member(0), bonds.into()).await.unwrap();
    let has_all =
        |it: &serde_json::Value| (0..2).all(|at| it["sub_accounts"][at]["assets"].is_array());
    let list = firm.until(Method::GET, "/v1/sub-accounts", &json!(null), has_all).await;
    assert_eq!(
        [0, 1].map(|at| sums(&list["sub_accounts"][at])),
        [["0 EUR", "0 BOND"], ["0 EUR", "5 BOND"]]
    );

    let scrape = || async {
        let url = format!("{}/metrics", firm.url.lock().unwrap());
        let metrics =
            reqwest::Client::new().get(url).bearer_auth(&firm.token).send().await?.text().await?;
        anyhow::ensure!(
            metrics.contains(&format!(r#"account="desk",asset="EUR"}} {STOCK}"#)),
            "{metrics}"
        );
        Ok(())
    };
    headwater_devnet::wait_for(None, scrape).await.unwrap();
}
