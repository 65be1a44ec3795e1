//! Swaps and reservations, as their two sides see them.

use std::time::Duration;

use headwater_client::api::{OffersQuery, PageQuery, PaymentsQuery};
use headwater_format::*;
use serde_json::json;

use super::*;

impl Market {
    fn output(&self, to: usize, amount: u64, asset: Asset) -> Output {
        Entry { amount, address: self.net.address(member(to)), asset }.into()
    }

    /// Sends a link that spends `offer`, and all that the member has of `asset`. It adds the change.
    async fn link(
        &self,
        at: usize,
        (offer, asset): (Option<Offered>, Option<Asset>),
        mut body: Body,
    ) -> (TransferId, Answer) {
        let (client, from) = (self.net.client(member(at)).unwrap(), self.net.address(member(at)));
        body.inputs.extend(offer.map(|it| it.entry));
        if let Some(asset) = asset {
            let own =
                client.in_asset(asset).entries(&from, PageQuery::default()).await.unwrap().entries;
            let paid: u64 =
                body.outputs.iter().filter(|it| it.asset == asset).map(|it| it.amount).sum();
            body.outputs.push(self.output(
                at,
                own.iter().map(|it| it.amount).sum::<u64>() - paid,
                asset,
            ));
            body.inputs.extend(own.iter().map(|it| it.id));
        }
        let last = client
            .account(&from)
            .await
            .unwrap()
            .account
            .record
            .map(|it| it.last)
            .unwrap_or_default();
        let Body { inputs, outputs, valid_until, .. } = body;
        let head = self.net.plan().manifests[0].head_id();
        let link =
            Link::new(from, from, Vec::new()).taking(offer).into_body(head, last, inputs, outputs);
        let link =
            Body { valid_until, ..link }.sign([&self.net.plan().member(member(at)).funds_key]);
        let deadline = tokio::time::Instant::now() + Duration::from_secs(120);
        (link.id(), client.deliver(&encode(&link), deadline).await.unwrap())
    }

    /// From member 0 to member 1.
    async fn offer(&self, amount: u64, asset: Asset, price: Option<Price>) -> Offered {
        let offer = Offer { taker: self.net.address(member(1)), price, until: Some(UNTIL) };
        let output = Output { offer: Some(offer.into()), ..self.output(0, amount, asset) };
        let (id, answer) = self.link(0, (None, Some(asset)), paying([output.clone()])).await;
        assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
        Offered::new(EntryId::of_output(id, 0), output.entry(), offer)
    }

    /// Each item's kind and amount, after the deposit. They must add up to the balance.
    async fn feed(&self, at: usize, asset: Asset, offers: bool) -> Vec<String> {
        let (client, address) =
            (self.net.client(member(at)).unwrap().in_asset(asset), self.net.address(member(at)));
        let items = client
            .payments(&address, &PaymentsQuery { offers, ..Default::default() })
            .await
            .unwrap()
            .payments;
        let balance = client.balance(&address).await.unwrap().amount;
        assert_eq!(items.iter().map(|it| it.change()).sum::<i128>(), i128::from(balance));
        items[1..].iter().map(|it| format!("{} {}", text(&json!(it)["kind"]), it.amount)).collect()
    }
}

const UNTIL: u64 = 1_000_000;

fn paying(outputs: impl Into<Vec<Output>>) -> Body {
    Body { valid_until: Some(UNTIL), ..Body::new(Vec::new(), outputs.into()) }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_swap_has_both_legs_in_one_transfer_and_is_taken_once() {
    let market = Market::new().await;
    let [maker, taker] = [0, 1].map(|at| market.net.address(member(at)));
    let offer = market.offer(5, BOND, Some(Price { asset: EUR, amount: 900 })).await;
    let client = market.net.client(member(1)).unwrap();
    let open = async || client.offers(&taker, OffersQuery::default()).await.unwrap().offers;
    assert_eq!(open().await.iter().map(|it| it.offered()).collect::<Vec<_>>(), [offer]);
    let named =
        async |by| client.named_offers(&by, &[EntryId([1; 32]), offer.entry]).await.unwrap();
    assert_eq!(named(taker).await.offers, open().await);
    assert_eq!(named(taker.sub_account(1)).await.offers, [], "it is neither side");
    assert_eq!(market.balances(0).await, [DEPOSIT, DEPOSIT, DEPOSIT - 5]);
    let owned = run(
        &market.folder,
        &format!("balance --owner {} --asset BOND {}", maker.owner, market.node),
    );
    assert_eq!((text(&owned["offered"]), text(&owned["total"])), ("5", "1000000"));

    let take = async |price| {
        let legs = [market.output(0, price, EUR), market.output(1, 5, BOND)];
        market.link(1, (Some(offer), Some(EUR)), paying(legs)).await
    };
    assert_eq!(take(899).await.1, Answer::for_invalid(Invalid::WrongPrice));
    let by = take(900).await.0;
    assert_eq!(take(900).await.1, Answer::Rejected(Rejection::Spent { by }));
    assert_eq!(open().await, []);
    assert_eq!(market.balances(0).await, [DEPOSIT, DEPOSIT + 900, DEPOSIT - 5]);
    assert_eq!(market.balances(1).await, [DEPOSIT, DEPOSIT - 900, DEPOSIT + 5]);

    assert_eq!(market.feed(1, BOND, true).await, ["offered 5", "received 5", "offer_ended 5"]);
    assert_eq!(market.feed(1, BOND, false).await, ["received 5"]);
    assert_eq!(
        market.feed(0, BOND, true).await,
        ["spent 1000000", "offered 5", "change 999995", "offer_ended 5"]
    );
    assert_eq!(market.statement(&format!("{taker} --asset EUR"))[1..], ["paid -900 0"]);
    assert_eq!(market.statement(&format!("{taker} --asset BOND"))[1..], ["received 5 0"]);
    let owners = market.statement(&format!("--owner {} --asset BOND", maker.owner));
    assert_eq!(owners[1..], ["offered -5 0", "others_offered 0 5", "others_offer_ended 0 -5"]);

    run(&market.folder, &format!("archive save kept {}", market.node));
    assert_eq!(
        run(&market.folder, "archive verify kept --manifest manifest.json")["replayed"],
        true
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_reservation_gives_back_is_never_new_money() {
    let (market, coin) = (Market::new().await, Asset::COIN);
    let offer = market.offer(100, coin, None).await;
    let capture = paying([market.output(1, 60, coin), market.output(0, 40, coin)]);
    market.link(1, (Some(offer), None), capture).await;
    let made = ["spent 1000000", "offered 100", "change 999900", "offer_ended 100", "returned 40"];
    assert_eq!(market.feed(0, coin, true).await, made);
    assert_eq!(market.feed(0, coin, false).await, ["spent 1000000", "change 999900", "change 40"]);

    // The taker releases one, and adds money of its own in the same asset.
    let offer = market.offer(10, coin, None).await;
    let (client, taker) = (market.net.client(member(1)).unwrap(), market.net.address(member(1)));
    let own = client.entries(&taker, PageQuery::default()).await.unwrap().entries[1];
    let more = Body {
        inputs: vec![own.id],
        ..paying([market.output(0, 15, coin), market.output(1, 55, coin)])
    };
    market.link(1, (Some(offer), None), more).await;
    let lines =
        ["offered -100 0", "returned 40 0", "offered -10 0", "received 5 0", "returned 10 0"];
    assert_eq!(market.statement(&market.net.address(member(0)).to_string())[1..], lines);
    assert_eq!(
        market.statement(&format!("--owner {}", taker.owner))[1..],
        ["received 60 0", "paid -5 0"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_settlement_gives_open_offers_back_in_the_payout_the_list_and_statements() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    market.offer(100, Asset::COIN, None).await;
    market.offer(5, BOND, Some(Price { asset: EUR, amount: 900 })).await;
    let before = headwater_wallet::Time(headwater_wallet::Time::now().0 + 1);
    run(folder, &format!("close --yes {node}"));
    let is_written = async || try_run(folder, "payout data").map_err(anyhow::Error::msg);
    headwater_devnet::wait_for(None, is_written).await.unwrap();
    for option in ["", "--asset BOND"] {
        let accounts = &run(folder, &format!("payout data {option}"))["accounts"];
        assert_eq!(json!([accounts[0]["amount"], accounts[1]]), json!([DEPOSIT.to_string(), null]));
    }
    let [maker, taker] = [0, 1].map(|at| net.address(member(at)));
    assert_eq!(run(folder, &format!("trade list {taker} {node}"))["offers"], json!([]));
    let ledger = format!("--ledger {}", net.plan().ledger_url());
    run(folder, &format!("archive save kept {node} {ledger}"));
    for source in ["", "--archive kept"] {
        let lines = |whose: String| market.statement(&format!("{whose} {source}"));
        assert_eq!(lines(maker.to_string())[1..], ["offered -100 0", "returned 100 0"]);
        assert_eq!(lines(taker.to_string()).len(), 1);
        assert_eq!(
            lines(format!("--owner {} --asset BOND", maker.owner))[3..],
            ["others_offer_ended 0 -5", "returned 5 0"]
        );
    }
    // Periods that meet have it once, in that of the settlement.
    let after = headwater_wallet::Time::now();
    assert_eq!(market.statement(&format!("{maker} --to {before}"))[1..], ["offered -100 0"]);
    let during = format!("{maker} --from {before} --to {after}");
    assert_eq!(market.statement(&during), ["returned 100 0"]);
    let source = format!("{node} --ledger {}", market.net.plan().ledger_url());
    let later = run(folder, &format!("statement {maker} --from {after} --out later.json {source}"));
    assert_eq!((text(&later["opening"]), &later["movements"]), ("1000000", &json!(0)));
}
