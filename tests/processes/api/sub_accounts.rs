//! Sub-accounts in balances, lists, feeds and statements. None shows unless it is asked for.

use headwater_client::Client;
use headwater_client::api::{ErrorCode, PageQuery, Payment, PaymentKind, PaymentsQuery};
use headwater_format::*;
use serde_json::Value;

use super::accounts::{account, fund, key, offer};
use super::{Shell, spend};
use crate::support::*;
use crate::upkeep::add_token;

/// Reads one item at a time, so that each cursor is used.
async fn feed(client: &Client, address: Address, sub_accounts: bool) -> Vec<Payment> {
    let mut query = PaymentsQuery { limit: Some(1), sub_accounts, ..Default::default() };
    let mut all = Vec::new();
    loop {
        let page = client.payments(&address, &query).await.unwrap();
        all.extend(page.payments);
        if page.caught_up {
            return all;
        }
        query.from = Some(page.next);
    }
}

fn amounts(payments: &[Payment]) -> Vec<u64> {
    payments.iter().map(|it| it.amount).collect()
}

#[tokio::test]
async fn reads_show_sub_accounts_only_when_asked() {
    let net = Net::funded(spec(2)).await;
    let (desk, client) = (account(&net, 1), net.client(member(0)).unwrap());
    let (ann, bob) = (desk.sub_account(1), desk.sub_account(u32::MAX));
    let anns = fund(&net, 1, ann).await;
    for (amount, to) in [(20, desk), (300, bob), (4000, account(&net, 2).sub_account(1))] {
        fund(&net, amount, to).await;
    }
    let balance = async |address| client.balance(&address).await.unwrap().amount;
    assert_eq!([balance(desk).await, balance(ann).await, balance(bob).await], [20, 1, 300]);
    let whole = async |address| client.account_balance(&address).await.unwrap().amount;
    assert_eq!([whole(desk).await, whole(bob).await], [321, 300]);
    assert_eq!(client.entries(&ann, PageQuery::default()).await.unwrap().entries[0].id, anns);
    let plain = client.accounts(&desk.owner, PageQuery::default()).await.unwrap();
    let all = client.all_accounts(&desk.owner, PageQuery::default()).await.unwrap();
    assert_eq!((plain.accounts.len(), all.accounts.len()), (2, 5));
    assert_eq!(client.owner_balance(&desk.owner).await.unwrap().amount, DEPOSIT + 4321);

    assert_eq!(amounts(&feed(&client, desk, false).await), [20]);
    assert_eq!(amounts(&feed(&client, desk, true).await), [1, 20, 300]);
    for sub_accounts in [false, true] {
        assert_eq!(amounts(&feed(&client, bob, sub_accounts).await), [300]);
        let query = PaymentsQuery { sub_accounts, ..Default::default() };
        let owners = client.owner_payments(&desk.owner, &query).await.unwrap().payments;
        assert_eq!(owners.len(), if sub_accounts { 5 } else { 2 });
    }

    // A library from before sub-accounts could not parse the payer or the payee.
    let payee = net.address(member(1));
    net.save(member(0), &spend(anns, 1, payee, &key(1))).await.unwrap();
    for (sub_accounts, shown) in [(false, desk), (true, ann)] {
        let all = feed(&client, payee, sub_accounts).await;
        let PaymentKind::Received { from, .. } = &all.last().unwrap().kind else { panic!() };
        let PaymentKind::Spent { outputs, .. } = &all[1].kind else { panic!() };
        assert_eq!((&from[..], outputs[0].address), (&[shown][..], shown));
    }
}

#[tokio::test]
async fn a_sub_accounts_token_has_neither_its_account_nor_its_neighbours() {
    let net = Net::funded(spec(2)).await;
    let (desk, payee) = (account(&net, 1), net.address(member(1)));
    let (ann, bob) = (desk.sub_account(1), desk.sub_account(2));
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{ann}']")).await;
    let missing = Ok(Answer::Refused(Refusal::Invalid(Invalid::InputMissing)));
    for other in [desk, bob] {
        let coin = fund(&net, 9, other).await;
        assert_eq!(offer(&customer, &spend(coin, 9, payee, &key(1))).await, missing);
        let refusal = customer.account_balance(&other).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::Forbidden));
    }
    let own = spend(fund(&net, 5, ann).await, 5, payee, &key(1));
    assert_eq!(customer.account_balance(&ann).await.unwrap().amount, 5);
    assert!(matches!(offer(&customer, &own).await, Ok(Answer::Saved { .. })));
    assert_eq!(amounts(&feed(&customer, ann, true).await), [5, 5]);
}

#[tokio::test]
async fn a_statement_is_of_a_sub_account_or_of_all_of_them() {
    let mut spec = spec(2);
    spec.terms.checkpoint_transfers = 200;
    let net = Net::funded(spec).await;
    let (desk, Shell { folder, node, .. }) = (account(&net, 1), Shell::at(&net, 0));
    let (ann, bob, owner) = (desk.sub_account(1), desk.sub_account(2), desk.owner);
    let trade = async || {
        let coin = fund(&net, 100, ann).await;
        let from = net.send(1, 1, 1).await;
        fund(&net, 20, desk).await;
        let outputs = vec![Output::new(3, bob), Output::new(97, ann)];
        let to = net.save(member(0), &Body::new(vec![coin], outputs).sign([&key(1)])).await;
        fund(&net, 4000, bob).await;
        format!("--from {from} --to {} {node}", to.unwrap())
    };
    let made = |whose: String, period: &str| {
        let statement = run(&folder, &format!("statement {whose} {period}"));
        std::fs::write(folder.join("made.json"), statement.to_string()).unwrap();
        run(&folder, "statement --verify made.json --manifest manifest.json");
        let number = |value: &Value| text(value).parse::<i64>().unwrap();
        let lines = statement["movements"].as_array().unwrap().iter();
        let lines: Vec<_> = lines.map(|it| number(&it["amount"])).collect();
        (number(&statement["opening"]["balance"]), lines)
    };
    // The second time, the opening balance comes from the member's present one.
    for (anns, desks, all) in [(100, 0, 100), (197, 20, 4220)] {
        let period = trade().await + if desks > 0 { " --own-member" } else { "" };
        assert_eq!(made(format!("{ann}"), &period), (anns, vec![-3]));
        assert_eq!(made(format!("{desk}"), &period), (desks, vec![20]));
        assert_eq!(made(format!("{desk} --sub-accounts"), &period), (all, vec![20, -3, 3]));
        let firm = made(format!("--owner {owner} --account {desk}"), &period);
        assert_eq!(firm, (DEPOSIT as i64 + all, vec![20, -3, 3]));
        if desks == 0 {
            lose_history(&net).await;
        }
    }
    assert_eq!(run(&folder, &format!("balance {desk} --sub-accounts {node}"))["amount"], "8240");
    for (option, lines) in [("", 2), ("--sub-accounts", 4)] {
        let firm =
            run(&folder, &format!("balance --owner {owner} --account {desk} {option} {node}"));
        assert_eq!(
            (&firm["amount"], firm["accounts"].as_array().unwrap().len()),
            (&firm["total"], lines)
        );
    }
}

#[tokio::test]
async fn a_limited_token_keeps_its_place_when_it_starts_or_stops_asking_for_sub_accounts() {
    let net = Net::funded(spec(2)).await;
    let desk = account(&net, 1);
    let reader = add_token(&net, &format!("scope = 'read'\naccounts = ['{desk}']")).await;
    let (payer, numbers) = (account(&net, 2), [7, 7, 0, 0, 7, 0]);
    let outputs = (1..).zip(numbers).map(|(amount, it)| Output::new(amount, desk.sub_account(it)));
    let body = Body::new(vec![fund(&net, 21, payer).await], outputs.collect());
    net.save(member(0), &body.sign([&key(2)])).await.unwrap();

    for was_asking in [false, true] {
        let rest = feed(&reader, desk, !was_asking).await;
        for handled in feed(&reader, desk, was_asking).await {
            let (from, sub_accounts) = (Some(handled.cursor), !was_asking);
            let query = PaymentsQuery { from, sub_accounts, ..Default::default() };
            let later = rest.iter().filter(|it| it.amount > handled.amount);
            let page = reader.payments(&desk, &query).await.unwrap();
            assert_eq!(page.payments, Vec::from_iter(later.cloned()));
        }
    }
}
