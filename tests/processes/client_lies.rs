//! The Rust client, at a real member behind a relay that may answer falsely.

use std::time::Duration;

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use headwater_client::api::{Condition, History};
use headwater_client::wallet::Wallet;
use headwater_client::{Client, Error};
use headwater_format::{
    Answer, Body, EntryId, Hash, Manifest, Output, Rejection, Transfer, TransferId, decode, encode,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::support::*;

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
        client.with_manifest(self.manifest())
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
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let answer = move |method: Method, uri: Uri, headers: HeaderMap, _: Bytes| async move {
            self.answer(method, &uri.to_string(), headers).await
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        url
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
        let http = headwater_http::client_builder(to, None).unwrap().build().unwrap();
        let reply = http.request(method, format!("{to}{asked}")).headers(headers);
        let reply = reply.send().await.unwrap();
        let (status, bytes) = (reply.status(), reply.bytes().await.unwrap());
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
            Some(lie) if path.starts_with("/v1/history") && !path.ends_with("limit=1") => {
                let mut page: History = decode(&bytes).unwrap();
                page.rounds.retain(|it| lie != "hides_snapshot" || !it.transfers.contains(id));
                for round in page.rounds.iter_mut().filter(|_| lie == "hides_id") {
                    round.transfers.retain(|it| it != id);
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
    let client = head.wary(&head.url()).with_manifest(other);
    let (mut sender, _) = client.stream().await.unwrap();
    for outcome in [
        deliver(&client.for_head(head.manifest().head_id()), &paid).await.map(drop),
        deliver(&client, &paid).await.map(drop),
        client.payments(&address, &Default::default()).await.map(drop),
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
    assert_eq!(deliver(&head.wary(&head.url()), &paid).await.unwrap(), Answer::Saved { snapshot });
}
