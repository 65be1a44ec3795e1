//! The Rust client, at a real member behind a relay that may answer falsely.

use std::time::Duration;

use axum::body::Bytes;
use axum::handler::Handler;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use headwater_client::api::{Condition, History, Payment, PaymentsQuery};
use headwater_client::wallet::Wallet;
use headwater_client::{Client, Error};
use headwater_format::{
    Address, Answer, Body, EntryId, Hash, Link, Manifest, Offer, Output, Rejection, SecretKey,
    Transfer, TransferId, decode, encode,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::support::*;

const LATE: u64 = 999_999;

struct Head(Net);

impl Head {
    async fn start() -> Self {
        Self(Net::funded(spec(2)).await)
    }

    fn own(&self) -> Client {
        self.0.client(member(0)).unwrap()
    }

    fn url(&self) -> String {
        self.0.plan().member(member(0)).api_url()
    }

    fn manifest(&self) -> Manifest {
        self.0.plan().manifests[0].clone()
    }

    fn wary(&self, urls: &str) -> Client {
        let client = Client::new(urls, &self.0.plan().member(member(0)).token, None).unwrap();
        client.with_manifest(self.manifest()).for_head(self.manifest().head_id())
    }

    /// A payment that is valid for so many more blocks.
    async fn prepare(&self, blocks: u64, change: impl FnOnce(&mut Body)) -> Transfer {
        let output = Output::new(1, self.0.address(member(1)));
        let mut body = self.0.prepare(member(0), output).await.unwrap().body;
        let height = self.own().status().await.unwrap().member.ledger.unwrap().final_height;
        body.valid_until = Some(height + blocks);
        change(&mut body);
        body.sign([&self.0.plan().member(member(0)).funds_key])
    }

    async fn pay(&self, blocks: u64) -> (Transfer, u64) {
        loop {
            let transfer = self.prepare(blocks, |_| {}).await;
            if let Answer::Saved { snapshot } = deliver(&self.own(), &transfer).await.unwrap() {
                return (transfer, snapshot);
            }
        }
    }

    async fn outlast(&self, transfer: &Transfer) {
        let last = transfer.body.valid_until.unwrap();
        while self.own().status().await.unwrap().member.snapshot_height <= last {
            sleep(Duration::from_millis(200)).await;
            self.0.send(1, 1, 1).await;
        }
    }
}

async fn deliver(client: &Client, transfer: &Transfer) -> Result<Answer, Error> {
    client.deliver(&encode(transfer), Instant::now() + Duration::from_secs(60)).await
}

async fn serve<T: 'static>(answer: impl Handler<T, ()>) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    url
}

async fn pass_on(to: &str, method: Method, path: &str, headers: HeaderMap) -> (StatusCode, Bytes) {
    let http = headwater_http::client_builder(to, None).unwrap().build().unwrap();
    let reply = http.request(method, format!("{to}{path}")).headers(headers).send().await.unwrap();
    (reply.status(), reply.bytes().await.unwrap())
}

#[derive(Clone)]
struct Liar {
    to: String,
    case: Value,
    id: TransferId,
    stranger: TransferId,
    /// Of the payment that is saved.
    snapshot: u64,
}

impl Liar {
    async fn start(self) -> String {
        serve(move |method: Method, uri: Uri, headers: HeaderMap, _: Bytes| async move {
            self.answer(method, &uri.to_string(), headers).await
        })
        .await
    }

    async fn answer(&self, method: Method, path: &str, headers: HeaderMap) -> (StatusCode, Bytes) {
        let Self { to, case, id, stranger, snapshot } = self;
        let is_receipt = path.ends_with("/receipt");
        if path.starts_with("/v1/transfers") && !is_receipt {
            let mut says = case["says"].clone();
            (says["id"], says["final"], says["message"]) = (json!(id), json!(true), json!(""));
            says["spent_by"] = match says["spent_by"].as_str() {
                Some("itself") => json!(id),
                Some("stranger") => json!(stranger),
                named => json!(named.map(|_| TransferId([0x11; 32]))),
            };
            return (StatusCode::OK, says.to_string().into());
        }
        let swaps = is_receipt && case["receipt"] == "stranger";
        let asked = if swaps { format!("/v1/transfers/{stranger}/receipt") } else { path.into() };
        let (status, bytes) = pass_on(to, method, &asked, headers).await;
        let with = |name: &str, value| {
            let mut said: Value = serde_json::from_slice(&bytes).unwrap();
            said[name] = value;
            said.to_string().into()
        };
        let told = match case["history"].as_str() {
            _ if swaps => with("id", json!(id)),
            Some("starts_late") if path == "/v1/status" => {
                with("history_from", json!(snapshot + 1))
            }
            Some(lie) if path == "/v1/status" && lie.starts_with("fakes") => {
                with("snapshot_height", json!(LATE))
            }
            Some(lie) if path.starts_with("/v1/history") && !path.ends_with("limit=1") => {
                let mut page: History = decode(&bytes).unwrap();
                page.rounds.retain(|it| lie != "hides_snapshot" || !it.transfers.contains(id));
                for round in page.rounds.iter_mut().filter(|_| lie == "hides_id") {
                    round.transfers.retain(|it| it != id);
                }
                if let Some(last) = page.rounds.last_mut().filter(|_| lie.starts_with("fakes")) {
                    last.header.ledger_height = LATE;
                    if lie == "fakes_certificate" {
                        last.certificate.as_mut().unwrap().header = last.header.clone();
                    }
                }
                encode(&page).into()
            }
            _ => bytes,
        };
        (status, told)
    }
}

#[tokio::test]
async fn a_false_answer_is_never_final() {
    let head = Head::start().await;
    let ((paid, snapshot), (stranger, _)) = (head.pay(30).await, head.pay(100_000).await);
    head.outlast(&paid).await;
    let cases = include_str!("../../clients/cases/lies.json");
    for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
        let transfer = match case["is_paid"] == true {
            true => paid.clone(),
            false => head.prepare(100_000, |_| {}).await,
        };
        let (id, name) = (transfer.id(), case["name"].clone());
        let url =
            Liar { to: head.url(), case, id, stranger: stranger.id(), snapshot }.start().await;
        let client = head.wary(&url);
        let submitted = client.submit(&encode(&transfer), Duration::ZERO).await;
        for outcome in [deliver(&client, &transfer).await, submitted, client.lookup(id).await] {
            assert!(matches!(outcome, Err(Error::Unproven(_))), "{name}: {outcome:?}");
        }
        let outcome = deliver(&head.wary(&format!("{url},{}", head.url())), &transfer).await;
        assert!(matches!(outcome, Ok(Answer::Saved { .. })), "{name}: {outcome:?}");
    }
}

#[tokio::test]
async fn true_rejections_are_proven() {
    let head = Head::start().await;
    let client = head.wary(&head.url());
    let why = async |client: &Client, transfer: &Transfer| match deliver(client, transfer).await {
        Ok(Answer::Rejected(why)) => why,
        other => panic!("{other:?}"),
    };
    let late = head.prepare(20, |it| it.inputs = vec![EntryId([7; 32])]).await;
    head.outlast(&late).await;
    assert_eq!(why(&client, &late).await, Rejection::Expired);
    let beaten = head.prepare(100_000, |_| {}).await;
    let (winner, _) = head.pay(100_000).await;
    assert_eq!(why(&client, &beaten).await, Rejection::Spent { by: winner.id() });
    let empty = head.prepare(100_000, |it| it.inputs.clear()).await;
    assert!(matches!(why(&client, &empty).await, Rejection::Malformed(_)));

    let (left, id) = (head.prepare(100_000, |_| {}).await, head.manifest().head_id());
    for index in 0..2 {
        head.0.client(member(index)).unwrap().end(id).await.unwrap();
    }
    while head.own().status().await.unwrap().member.condition != Condition::Settled {
        sleep(Duration::from_millis(100)).await;
    }
    assert!(deliver(&client, &left).await.unwrap_err().to_string().contains("`settled` header"));
    let settled = head.0.ledger_client().settled_header(id).await.unwrap().unwrap();
    assert_eq!(why(&client.with_settled(settled), &left).await, Rejection::Settled);
}

#[tokio::test]
async fn only_the_caller_says_whom_to_believe() {
    let head = Head::start().await;
    let ((paid, snapshot), address) = (head.pay(100_000).await, head.0.address(member(0)));
    let other = Manifest { nonce: Hash([7; 32]), ..head.manifest() };
    let token = &head.0.plan().member(member(0)).token;
    let client = Client::new(head.url().as_str(), token, None).unwrap().with_manifest(other);
    let elsewhere = deliver(&client, &paid).await.unwrap_err();
    assert_eq!(elsewhere.code(), Some(headwater_client::api::ErrorCode::Conflict));
    let (mut sender, _) = client.stream().await.unwrap();
    for outcome in [
        deliver(&client.for_head(head.manifest().head_id()), &paid).await.map(drop),
        client.lookup(paid.id()).await.map(drop),
        client.deposit(Default::default()).await.map(drop),
        client.withdrawal(0).await.map(drop),
        sender.submit(&[(0, encode(&paid))]).await,
    ] {
        assert!(matches!(outcome, Err(Error::Unproven(_))), "{outcome:?}");
    }
    let key = head.0.plan().member(member(0)).funds_key.clone();
    Wallet::new(client.clone(), key, address).unwrap().at_own_member(true);
    assert_eq!(deliver(&client, &paid).await.unwrap(), Answer::Saved { snapshot });
}

#[tokio::test]
async fn a_later_manifest_is_followed_if_the_known_keys_sign_it() {
    let head = Head::start().await;
    let mut manifest = head.manifest().amended();
    manifest.terms.min_deposit += 1;
    let approval = serde_json::from_value(json!({ "manifest": manifest })).unwrap();
    for index in 0..2 {
        head.0.client(member(index)).unwrap().approve(&approval).await.unwrap();
    }
    while head.own().latest_snapshot().await.unwrap().header.edition() == 0 {
        sleep(Duration::from_millis(100)).await;
    }
    let (paid, snapshot) = head.pay(100_000).await;
    let (client, payee) = (head.wary(&head.url()), head.0.address(member(1)));
    assert_eq!(deliver(&client, &paid).await.unwrap(), Answer::Saved { snapshot });
    assert_eq!(feed_of(&client, payee).await, feed_of(&head.own(), payee).await);
}

#[tokio::test]
async fn a_time_or_a_date_as_a_height_is_not_sent() {
    let head = Head::start().await;
    let (id, own) = (head.manifest().head_id(), head.0.address(member(0)));
    let reserve = |until| {
        let offer = Offer { taker: head.0.address(member(1)), price: None, until: Some(until) };
        move |body: &mut Body| {
            body.outputs[0].address = own;
            body.outputs[0].offer = Some(offer.into());
            let link = Link { book: own, from: own, note: Vec::new(), takes: None };
            *body = link.into_body(
                id,
                TransferId::default(),
                body.inputs.clone(),
                body.outputs.clone(),
            );
        }
    };
    for wild in
        [head.prepare(9, reserve(20_270_131)).await, head.prepare(1_800_000_000, |_| {}).await]
    {
        let submitted = head.own().submit(&encode(&wild), Duration::from_secs(9)).await;
        for outcome in [submitted, deliver(&head.own(), &wild).await] {
            assert!(matches!(outcome, Err(Error::FarHeight { .. })), "{outcome:?}");
        }
    }
    let far = head.prepare(9, reserve(2_000_001)).await;
    assert!(matches!(deliver(&head.own(), &far).await, Ok(Answer::Saved { .. })));

    // As an earlier release would have sent it.
    let sent = head.prepare(1_800_000_000, |_| {}).await;
    let (mut sender, _answers) = head.own().stream().await.unwrap();
    let refused = sender.submit(&[(0, encode(&sent))]).await;
    assert!(matches!(refused, Err(Error::FarHeight { .. })), "{refused:?}");
    sender.submit_with_any_heights(&[(0, encode(&sent))]).await.unwrap();
    while head.own().lookup(sent.id()).await.unwrap() == Answer::Unknown {
        sleep(Duration::from_millis(50)).await;
    }
    assert!(matches!(deliver(&head.own(), &sent).await, Ok(Answer::Saved { .. })));
}

async fn feed_of(client: &Client, address: Address) -> Vec<Payment> {
    let (mut query, mut found) = (PaymentsQuery::default(), Vec::new());
    loop {
        let page = client.payments(&address, &query).await.unwrap();
        found.extend(page.payments);
        if page.caught_up {
            return found;
        }
        query.from = Some(page.next);
    }
}

/// Gives `page` for any feed, and replaces some bytes in rounds.
async fn feed_liar(
    to: String,
    page: Value,
    forgery: Option<[Vec<u8>; 2]>,
    is_held: bool,
) -> String {
    serve(move |method: Method, uri: Uri, headers: HeaderMap| async move {
        if uri.path().ends_with("/payments") {
            return (StatusCode::OK, page.to_string().into());
        }
        let (status, bytes) = pass_on(&to, method, &uri.to_string(), headers).await;
        let mut bytes = bytes.to_vec();
        if !is_held && uri.path().ends_with("/receipt") {
            let mut receipt: Value = serde_json::from_slice(&bytes).unwrap();
            receipt["holds"] = json!([]);
            bytes = receipt.to_string().into();
        }
        if let Some([real, forged]) = forgery.filter(|_| uri.path() == "/v1/excerpts") {
            while let Some(at) = bytes.windows(real.len()).position(|it| it == real) {
                bytes[at..at + real.len()].copy_from_slice(&forged);
            }
        }
        (status, bytes)
    })
    .await
}

#[tokio::test]
async fn a_false_page_is_never_given() {
    let head = Head::start().await;
    let [address, payer] = [0, 1].map(|it| head.0.address(member(it)));
    let (honest, forged) = (b"invoice 7".to_vec(), b"invoice 8".to_vec());
    head.pay(100_000).await;
    let output = Output { reference: honest.clone(), ..Output::new(30, address) };
    let mut paid = head.0.prepare(member(1), output).await.unwrap();
    deliver(&head.own(), &paid).await.unwrap();
    paid.body.outputs[0].reference = forged.clone();
    let feed = feed_of(&head.wary(&head.url()), address).await;
    assert_eq!(feed, feed_of(&head.own(), address).await);

    let stranger = Address { owner: SecretKey::generate().public(), ..payer };
    let cases = include_str!("../../clients/cases/feed-lies.json");
    for case in serde_json::from_str::<Vec<Value>>(cases).unwrap() {
        let real = feed.iter().rfind(|it| json!(it)["kind"] == case["of"]).unwrap();
        let mut query = PaymentsQuery { from: Some(real.snapshot.to_string()), ..<_>::default() };
        let whose = if case["page"] == "of_another" { payer } else { address };
        let page = head.own().payments(&whose, &query).await.unwrap();
        let (mut next, mut items) = (page.next, Vec::new());
        for item in page.payments.iter().filter(|it| it.snapshot == real.snapshot) {
            let mut told = json!(item);
            for (name, value) in
                case["sets"].as_object().filter(|_| item == real).into_iter().flatten()
            {
                told[name] = match value.as_str() {
                    Some("forged") => {
                        json!(String::from_iter(forged.iter().map(|it| format!("{it:02x}"))))
                    }
                    Some("stranger") => json!([stranger]),
                    _ => value.clone(),
                };
            }
            if item == real && case["forges"] == "reference" {
                let id = paid.id();
                (told["id"], told["entry"]) = (json!(id), json!(EntryId::of_output(id, 0)));
            }
            items.push(told);
        }
        match case["page"].as_str() {
            Some("repeats") => items.extend(items.clone()),
            Some("drops") => items.retain(|it| *it != json!(real)),
            Some("goes_back") => (next, items) = ("1".into(), Vec::new()),
            Some("ignores_cursor") => query.from = Some(real.cursor.clone()),
            _ => {}
        }
        let forgery = case["forges"].as_str().map(|it| match it {
            "reference" => [honest.clone(), forged.clone()],
            "payer" => [encode(&payer), encode(&stranger)],
            _ => [encode(&real.time_ms), encode(&7u64)],
        });
        let page = json!({ "payments": items, "next": next, "caught_up": true });
        let url = feed_liar(head.url(), page, forgery, case["page"] != "unheld").await;
        let outcome = head.wary(&url).payments(&address, &query).await;
        assert!(matches!(outcome, Err(Error::Unproven(_))), "{}: {outcome:?}", case["name"]);
    }
}

/// A manifest's author can make a second one whose hash starts with the same 8 bytes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_command_takes_the_members_manifest_by_an_address() {
    let head = Head::start().await;
    let named = head.0.address(member(0)).named(head.manifest().head_id());
    let (at, payee) = (head.0.folder(member(0)), head.0.address(member(1)));
    let (at, ledger) = (at.display(), head.0.plan().ledger_url());
    let node = format!("--url {} --token-file {at}/token --ledger {ledger}", head.url());
    let run = |command: &str| try_run_with(None, head.0.root(), &format!("{command} {node}"));
    let payer = format!("--from {named} --key {at}/funds.key");
    let (statement, pay) = (format!("statement {named}"), format!("pay {payee} 5 {payer}"));
    for command in [
        &statement,
        &pay,
        &format!("withdraw 5 {payer}"),
        &format!("deposit 5000 {payer}"),
        &format!("rekey {named} --no-key --key {at}/funds.key"),
    ] {
        let error = run(command).expect_err(command);
        assert!(error.contains("--manifest"), "{error}");
    }
    for command in [statement, pay] {
        run(&format!("{command} --own-member")).unwrap();
    }
}
