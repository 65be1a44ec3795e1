//! Reading a book's links from a node.

use headwater_client::Client;
use headwater_client::api::{ErrorCode, Links, LinksQuery};
use headwater_devnet::{Signal, Spec};
use headwater_format::*;
use serde_json::Value;

use super::accounts::{account, fund, key, manifest, offer, proven};
use super::openapi::Checker;
use crate::support::*;
use crate::upkeep::add_token;

/// The book of the account with key 1.
struct Book<'a> {
    net: &'a Net,
    address: Address,
    ids: Vec<TransferId>,
}

impl<'a> Book<'a> {
    fn new(net: &'a Net) -> Self {
        Self { net, address: account(net, 1), ids: Vec::new() }
    }

    fn next(&self, from: Address, inputs: Vec<EntryId>, outputs: Vec<Output>) -> Body {
        let (link, last) = (Link::new(self.address, from, vec![7]), self.ids.last());
        link.into_body(
            manifest(self.net).head_id(),
            last.copied().unwrap_or_default(),
            inputs,
            outputs,
        )
    }

    async fn save(&mut self, link: Transfer) -> u64 {
        self.ids.push(link.id());
        self.net.save(member(1), &link).await.unwrap()
    }

    /// A link with no money.
    async fn extend(&mut self) -> u64 {
        self.save(self.next(self.address, vec![], vec![]).sign([&key(1)])).await
    }

    async fn read(&self, client: &Client, query: LinksQuery) -> Result<Links, Option<ErrorCode>> {
        client.links(&self.address, &query).await.map_err(|error| error.code())
    }

    fn after(&self, index: usize) -> LinksQuery {
        LinksQuery { after: Some(self.ids[index]), ..LinksQuery::default() }
    }
}

fn ids(page: Result<Links, Option<ErrorCode>>) -> (Vec<TransferId>, bool) {
    let Links { links, caught_up } = page.unwrap();
    (links.iter().map(|link| link.body.id()).collect(), caught_up)
}

#[tokio::test]
async fn a_book_is_read_from_any_link_at_any_node() {
    let net = Net::funded(Spec { groups: [member(0)].into(), ..spec(2) }).await;
    let (mut book, lone) = (Book::new(&net), net.client(member(1)).unwrap());
    assert_eq!(ids(book.read(&lone, LinksQuery::default()).await), (vec![], true));
    book.extend().await;
    let (customer, payee) = (book.address.sub_account(7), net.address(member(1)));
    let out = |amount| Output { to_main_ledger: true, ..Output::new(amount, payee) };
    net.pay(member(1), out(1)).await.unwrap();
    let coin = fund(&net, 50, customer).await;
    let withdrawal = book.next(customer, vec![coin], vec![out(20), out(30)]).sign([&key(1)]);
    let snapshot = book.save(withdrawal).await;
    book.extend().await;

    let machines = (0..3).map(|at| net.machine_client(member(0).machine(at)).unwrap());
    for client in machines.chain([lone.clone()]) {
        let whole = book.read(&client, LinksQuery::default()).await;
        let found = &whole.as_ref().unwrap().links;
        assert!(found.iter().map(|it| it.first_withdrawal).eq([None, Some(1), None]));
        assert_eq!(found[1].snapshot, snapshot);
        assert_eq!(ids(whole), (book.ids.clone(), true));
        assert_eq!(proven(&net, &client, book.address).await.unwrap().last, book.ids[2]);
        let one = LinksQuery { limit: Some(1), ..book.after(0) };
        assert_eq!(ids(book.read(&client, one).await), (vec![book.ids[1]], false));
        assert_eq!(ids(book.read(&client, book.after(2)).await), (vec![], true));
    }
    let stray = LinksQuery { after: Some(TransferId([1; 32])), ..LinksQuery::default() };
    assert_eq!(book.read(&lone, stray).await, Err(Some(ErrorCode::NotFound)));
    let limits = [0, 10_001].map(|limit| LinksQuery { limit: Some(limit), ..book.after(0) });
    for bad in limits.into_iter().chain([LinksQuery { from: Some(1), ..book.after(0) }]) {
        assert_eq!(book.read(&lone, bad).await, Err(Some(ErrorCode::BadRequest)));
    }
    let path = format!("/v1/addresses/{}/links", book.address);
    Checker::new(&net).call("/v1/addresses/{address}/links", &path, &Value::Null).await;

    let (address, waiting) = (book.address, LinksQuery { wait_ms: Some(60_000), ..book.after(2) });
    let (page, _) = tokio::join!(lone.links(&address, &waiting), book.extend());
    assert_eq!(page.unwrap().links[0].body.id(), book.ids[3]);
}

#[tokio::test]
async fn in_a_stall_a_node_serves_the_links_that_it_has_and_does_not_call_them_all() {
    let net = Net::funded(spec(2)).await;
    let (mut book, client) = (Book::new(&net), net.client(member(1)).unwrap());
    book.extend().await;
    net.member(member(0)).signal(Signal::STOP);
    assert_eq!(ids(book.read(&client, LinksQuery::default()).await), (book.ids.clone(), false));
    assert_eq!(ids(book.read(&client, book.after(0)).await), (vec![], false));
}

#[tokio::test]
async fn links_that_are_gone_are_never_passed_over() {
    let mut spec = spec(2);
    spec.terms.checkpoint_transfers = 1;
    let net = Net::funded(spec).await;
    let (mut book, client) = (Book::new(&net), net.client(member(0)).unwrap());
    book.extend().await;
    book.extend().await;
    lose_history(&net).await;
    // A reader that has kept up needs none of it.
    assert_eq!(ids(book.read(&client, book.after(1)).await), (vec![], true));
    assert_eq!(proven(&net, &client, book.address).await.unwrap().last, book.ids[1]);
    book.extend().await;
    assert_eq!(ids(book.read(&client, book.after(1)).await), (vec![book.ids[2]], true));

    assert_eq!(book.read(&client, book.after(0)).await, Err(Some(ErrorCode::Pruned)));
    let whole = client.links(&book.address, &LinksQuery::default()).await;
    let Err(headwater_client::Error::Api(gone)) = whole else { panic!("{whole:?}") };
    assert!(gone.history_from.is_some() && gone.history_from_ms.is_some());
    let kept = LinksQuery { from: gone.history_from, ..LinksQuery::default() };
    assert_eq!(ids(book.read(&client, kept).await), (vec![book.ids[2]], true));
}

#[tokio::test]
async fn a_books_token_sees_no_link_from_another_account() {
    let net = Net::funded(spec(2)).await;
    let (mut book, other) = (Book::new(&net), account(&net, 2));
    let customer =
        add_token(&net, &format!("scope = 'pay'\naccounts = ['{}']", book.address)).await;
    let own = book.next(book.address.sub_account(7), vec![], vec![]).sign([&key(1)]);
    assert!(matches!(offer(&customer, &own).await, Ok(Answer::Saved { .. })));
    book.ids.push(own.id());
    assert_eq!(customer.receipt(own.id()).await.unwrap().id, own.id());
    assert_eq!(ids(book.read(&customer, LinksQuery::default()).await), (book.ids.clone(), true));

    let (forbidden, coin) = (Some(ErrorCode::Forbidden), fund(&net, 50, other).await);
    let wage = book.next(other, vec![coin], vec![Output::new(50, net.address(member(1)))]);
    let wage = wage.sign([&key(1), &key(2)]);
    let late = book.next(book.address, vec![], vec![]).sign([&key(1)]);
    assert_eq!(offer(&customer, &wage).await, Err(forbidden));
    book.save(wage).await;
    assert_eq!(book.read(&customer, book.after(0)).await, Err(forbidden));
    assert_eq!(customer.receipt(book.ids[1]).await.unwrap_err().code(), forbidden);
    let missing = Answer::Refused(Refusal::Invalid(Invalid::InputMissing));
    assert_eq!(offer(&customer, &late).await, Ok(missing));
}
