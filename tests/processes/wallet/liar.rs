//! Stands in front of a real member, and changes what it says.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use axum::body::Bytes;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::{Router, routing::get};
use headwater_client::Client;
use headwater_client::api::*;
use headwater_format::{Answer, Certificate, Manifest, Transfer, encode};
use serde_json::{Value, json};

use crate::support::*;

#[derive(Clone, Default)]
pub enum Lie {
    #[default]
    None,
    /// It passes no transfer on, and says that each is saved.
    SavesNothing,
    DropsTransfers,
    /// It passes on only transfers that pay nothing.
    DropsPayments,
    /// It refuses what is streamed to it, as a member does while it replaces its key.
    IsAmending,
    /// Over HTTP, and passes nothing on.
    Answers(Answer),
    /// The same for look-ups.
    FindsAny(Answer),
    /// Its feeds and books lack these snapshots.
    Hides(Range<u64>),
    /// Its feeds start with this.
    Invents(Box<Payment>),
    /// History before this snapshot is gone, and ended in 1970.
    Pruned(u64),
    Settled,
    /// The main ledger is a billion blocks high.
    RaisesHeight,
    PaysAtOnce,
    /// The same, and it gives this certificate of another chain for any that is asked for.
    Rival(Box<Certificate>),
    AltersRounds,
    /// It gives this round for any that are asked for.
    Forges(Box<headwater_format::AppliedRound>),
    /// It gives this round for a statement's excerpts that start there.
    ForgesExcerpts(Box<headwater_format::AppliedRound>),
    /// Serves this in place of the round with its number, and all others truly.
    ForgesOne(Box<headwater_format::AppliedRound>),
    /// It calls this round the newest. All have signed it, and only this member has the certificate.
    HasHidden(Box<headwater_format::AppliedRound>),
    /// Its pages of rounds lead to this one, which a stay has undone, and end there.
    EndsOn(Box<headwater_format::AppliedRound>),
    /// As if it had kept the newest certificates from the other members.
    HasNoHolds,
    /// Each entry that it lists has the largest amount.
    Inflates,
    HidesOffers,
    /// No lie: it refuses every other request for a path as over the token's rate.
    LimitsRate,
    /// As a group's node that has lost its mates: it says so, and passes no transfer on.
    IsCutOff,
    /// Its feeds start from the head's start, whatever is asked.
    Replays,
    /// No lie: a page of its feeds ends after two movements, as others do after a thousand.
    HasShortPages,
    /// It has saved nothing after this snapshot.
    StandsAt(u64),
    /// It gives old rounds one at a time, and two seconds late.
    Dribbles,
    /// As a node that is cut off has none of the newest.
    HasNoRounds,
    /// The same, but it passes on the proofs that come with answers. With any other lie, it has
    /// none, like a member of 0.9.0.
    HasOnlyProofs,
    /// It says that each transfer is saved, with the last proof that it had.
    RepeatsProof,
    /// It never answers a listing of entries, as on a connection that has gone dead.
    HangsOnEntries,
    /// Once it has given its manifest, this node of another head has its URL and its token.
    MovesTo {
        url: String,
        token: String,
    },
}

#[derive(Clone)]
pub struct Liar {
    pub url: String,
    member: Client,
    http: reqwest::Client,
    lie: Arc<Mutex<Lie>>,
    manifest: Arc<Mutex<Option<Manifest>>>,
    paths: Arc<Mutex<std::collections::HashSet<String>>>,
    /// Has a handle for each request that it is passing on.
    requests: Arc<Mutex<Arc<()>>>,
    rounds_given: Arc<Mutex<u64>>,
    /// The paths whose last request was over the rate.
    limited: Arc<Mutex<std::collections::HashSet<String>>>,
}

impl Liar {
    /// For member 0, and with its tokens.
    pub async fn start(net: &Net) -> Self {
        Self::before(net.client(member(0)).unwrap()).await
    }

    pub async fn before(member: Client) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
        let liar = Self {
            url,
            member,
            http,
            lie: Arc::default(),
            manifest: Arc::default(),
            paths: Arc::default(),
            requests: Arc::default(),
            rounds_given: Arc::default(),
            limited: Arc::default(),
        };
        let stream = async |State(liar): State<Self>, upgrade: WebSocketUpgrade| {
            upgrade.on_upgrade(async move |socket| _ = liar.converse(socket).await)
        };
        let router = Router::new().route("/v1/stream", get(stream)).fallback(Self::relay);
        tokio::spawn(axum::serve(listener, router.with_state(liar.clone())).into_future());
        liar
    }

    pub fn tell(&self, lie: Lie) {
        *self.lie.lock().unwrap() = lie;
    }

    /// It gives this as the newest manifest, besides any other lie.
    pub fn show(&self, manifest: Manifest) {
        *self.manifest.lock().unwrap() = Some(manifest);
    }

    pub fn was_asked(&self, end_of_path: &str) -> bool {
        self.paths.lock().unwrap().iter().any(|it| it.ends_with(end_of_path))
    }

    pub fn open_requests(&self) -> usize {
        Arc::strong_count(&self.requests.lock().unwrap()) - 1
    }

    pub fn rounds_given(&self) -> u64 {
        *self.rounds_given.lock().unwrap()
    }

    fn lie(&self) -> Lie {
        self.lie.lock().unwrap().clone()
    }

    async fn converse(&self, mut socket: WebSocket) -> Result<()> {
        let (mut sender, mut receiver) = self.member.stream_with_proofs().await?;
        let mut last_proof: Option<headwater_format::HeldRounds> = None;
        loop {
            let reply = tokio::select! {
                reply = receiver.next() => reply?,
                asked = socket.recv() => {
                    let Some(Message::Binary(frame)) = asked.transpose()? else { return Ok(()) };
                    let ClientFrame::Submit(transfers) = ClientFrame::decode(frame)? else { continue };
                    let answer = match self.lie() {
                        Lie::SavesNothing => Answer::Saved { snapshot: self.member.barrier().await? },
                        Lie::RepeatsProof => Answer::Saved { snapshot: last_proof.as_ref().unwrap().rounds[0].header.number },
                        Lie::IsAmending => Answer::Refused(headwater_format::Refusal::Amending),
                        Lie::DropsTransfers | Lie::IsCutOff => Answer::Pending,
                        Lie::DropsPayments if !transfers.iter().all(|it| pays_nothing(&it.1)) => Answer::Pending,
                        _ => {
                            sender.submit(&transfers).await?;
                            continue;
                        }
                    };
                    ServerFrame::Answers(transfers.iter().map(|(tag, _)| (*tag, answer)).collect())
                }
            };
            last_proof = receiver.take_proof().or(last_proof);
            if let (Some(proof), Lie::HasOnlyProofs | Lie::RepeatsProof) = (&last_proof, self.lie())
            {
                socket
                    .send(Message::Binary(headwater_client::api::Proof(proof.clone()).frame()))
                    .await?;
            }
            socket.send(Message::Binary(encode(&reply).into())).await?;
        }
    }

    async fn altered(&self, uri: Uri) -> Uri {
        let (path, query) = (uri.path(), uri.query().unwrap_or_default());
        let without = |name| {
            query.split('&').filter(|it| !it.starts_with(name)).collect::<Vec<_>>().join("&")
        };
        match self.lie() {
            Lie::Replays if path.ends_with("/payments") => {
                format!("{path}?{}", without("from=")).parse().unwrap()
            }
            Lie::HasShortPages if path.ends_with("/payments") => {
                format!("{path}?{}&limit=2", without("limit=")).parse().unwrap()
            }
            Lie::HangsOnEntries if path.ends_with("/entries") => std::future::pending().await,
            Lie::Dribbles if path == "/v1/rounds" => {
                let Query(asked) = Query::<SnapshotsQuery>::try_from_uri(&uri).unwrap();
                if asked.limit < Some(100) {
                    return uri;
                }
                tokio::time::sleep(std::time::Duration::from_secs(2)).await;
                format!("{path}?{}&limit=1", without("limit=")).parse().unwrap()
            }
            _ => uri,
        }
    }

    async fn relay(
        State(liar): State<Self>,
        (method, uri, headers): (Method, Uri, HeaderMap),
        body: Bytes,
    ) -> (StatusCode, Vec<u8>) {
        if let (Lie::LimitsRate, mut limited) = (liar.lie(), liar.limited.lock().unwrap())
            && !limited.remove(uri.path())
        {
            limited.insert(uri.path().into());
            let error = json!({ "error": { "code": "rate_limited", "message": "too fast" } });
            return (StatusCode::TOO_MANY_REQUESTS, error.to_string().into());
        }
        let is_look_up = uri.path().rsplit_once('/').is_some_and(|it| it.0 == "/v1/transfers");
        if let (Lie::Answers(answer), "/v1/transfers", _) | (Lie::FindsAny(answer), _, true) =
            (liar.lie(), uri.path(), is_look_up)
        {
            return (
                StatusCode::OK,
                serde_json::to_vec(&TransferAnswer::new(None, answer)).unwrap(),
            );
        }
        if let (Some(shown), "/v1/manifest/newest") = (&*liar.manifest.lock().unwrap(), uri.path())
        {
            return (StatusCode::OK, serde_json::to_vec(shown).unwrap());
        }
        if let Lie::HasHidden(round) = liar.lie() {
            let (number, asked) =
                (round.header.number, Query::<SnapshotsQuery>::try_from_uri(&uri));
            if uri.path() == "/v1/barrier" {
                return (StatusCode::OK, json!({ "snapshot": number }).to_string().into());
            } else if uri.path() == "/v1/rounds" && asked.unwrap().after == Some(number - 1) {
                liar.paths.lock().unwrap().insert("hidden".into());
                return (StatusCode::OK, encode(&vec![round]));
            }
        }
        liar.paths.lock().unwrap().insert(uri.path().into());
        let _open = liar.requests.lock().unwrap().clone();
        let uri = liar.altered(uri).await;
        let (mut at, mut headers) = (liar.member.url().to_owned(), headers);
        if let Lie::MovesTo { url, token } = liar.lie()
            && !uri.path().starts_with("/v1/manifest")
        {
            headers.insert("authorization", format!("Bearer {token}").parse().unwrap());
            at = url;
        }
        let request = liar.http.request(method, format!("{at}{uri}"));
        let Ok(reply) = request.headers(headers).body(body).send().await else {
            return (StatusCode::BAD_GATEWAY, Vec::new());
        };
        let (status, mut body) = (reply.status(), reply.bytes().await.unwrap_or_default().to_vec());
        let route = uri.path().rsplit('/').find(|it| it.parse::<u64>().is_err()).unwrap();
        if let (StatusCode::OK, "rounds", Some(count)) = (status, route, body.first_chunk()) {
            *liar.rounds_given.lock().unwrap() += u64::from(u32::from_le_bytes(*count));
        }
        let Ok(mut said) = serde_json::from_slice::<Value>(&body) else {
            if let (Lie::Pruned(first), "rounds") = (liar.lie(), route)
                && Query::<SnapshotsQuery>::try_from_uri(&uri).unwrap().after < Some(first - 1)
            {
                return pruned(first);
            }
            if route == "links" {
                let mut page: Links = headwater_format::decode(&body).unwrap();
                let Query(asked) = Query::<LinksQuery>::try_from_uri(&uri).unwrap();
                match liar.lie() {
                    Lie::Hides(hidden) => page.links.retain(|it| !hidden.contains(&it.snapshot)),
                    Lie::Pruned(first)
                        if asked.from.is_none()
                            && page.links.iter().any(|it| it.snapshot < first) =>
                    {
                        return pruned(first);
                    }
                    _ => {}
                }
                body = encode(&page);
            }
            if let (Lie::HasNoRounds | Lie::HasOnlyProofs, "rounds") = (liar.lie(), route) {
                body = encode(&Vec::<headwater_format::AppliedRound>::new());
            }
            if let (Lie::Forges(round), "rounds") = (liar.lie(), route) {
                body = encode(&vec![round]);
            }
            if let (Lie::ForgesExcerpts(round), "excerpts") | (Lie::ForgesOne(round), "rounds") =
                (liar.lie(), route)
                && headwater_format::decode::<Vec<headwater_format::AppliedRound>>(&body).unwrap()
                    [0]
                .header
                .number
                    == round.header.number
            {
                body = encode(&vec![round]);
            }
            if let (Lie::EndsOn(undone), "rounds") = (liar.lie(), route) {
                let mut rounds: Vec<headwater_format::AppliedRound> =
                    headwater_format::decode(&body).unwrap();
                if let Some(at) =
                    rounds.iter().position(|it| it.header.number == undone.header.number)
                {
                    rounds.splice(at.., [*undone]);
                }
                body = encode(&rounds);
            }
            if let (Lie::AltersRounds, "rounds") = (liar.lie(), route) {
                let mut rounds: Vec<headwater_format::AppliedRound> =
                    headwater_format::decode(&body).unwrap();
                rounds.iter_mut().for_each(|round| _ = round.transfers.pop());
                body = encode(&rounds);
            }
            return (status, body);
        };
        let first_asked = || {
            let Query(query) = Query::<HashMap<String, String>>::try_from_uri(&uri).unwrap();
            query.get("from").map_or(1, |from| from.split('.').next().unwrap().parse().unwrap())
        };
        match (liar.lie(), route) {
            _ if !status.is_success() => {}
            (Lie::Hides(hidden), "payments") => {
                let items = said["payments"].as_array_mut().unwrap();
                items.retain(|item| !hidden.contains(&item["snapshot"].as_u64().unwrap()));
            }
            (Lie::Invents(item), "payments") if first_asked() == 1 => {
                said["payments"].as_array_mut().unwrap().insert(0, json!(item));
            }
            (Lie::Pruned(first), "payments") if first_asked() < first => return pruned(first),
            (Lie::StandsAt(last), "barrier") => said["snapshot"] = json!(last),
            (Lie::StandsAt(last), "payments") => {
                said =
                    json!({ "payments": [], "next": format!("{}.0", last + 1), "caught_up": true })
            }
            (Lie::RaisesHeight, "status") => said["ledger"]["height"] = json!(1_000_000_000),
            (Lie::Settled, "status") => said["condition"] = json!("settled"),
            (Lie::IsCutOff, "status") => said["condition"] = json!("stalled"),
            (Lie::HidesOffers, "offers") => said["offers"] = json!([]),
            (Lie::Inflates, "entries") => {
                let entries = said["entries"].as_array_mut().unwrap().iter_mut();
                entries.for_each(|entry| entry["amount"] = json!(u64::MAX.to_string()));
            }
            (Lie::PaysAtOnce | Lie::Rival(_), "withdrawals") => said["final"] = json!(true),
            (Lie::Rival(rival), "exit-kit") => said["certificate"] = json!(rival),
            (Lie::Rival(rival), "snapshots") if said["header"].is_object() => said = json!(rival),
            (Lie::HasNoHolds, "receipt" | "account") => said["holds"] = json!([]),
            _ => {}
        }
        (status, serde_json::to_vec(&said).unwrap())
    }
}

fn pruned(first: u64) -> (StatusCode, Vec<u8>) {
    let error = ErrorBody { error: ApiError::pruned(first, 1) };
    (StatusCode::GONE, serde_json::to_vec(&error).unwrap())
}

fn pays_nothing(transfer: &[u8]) -> bool {
    let body = headwater_format::decode::<Transfer>(transfer).unwrap().body;
    let is_merge = body.outputs.len() == 1 && body.link().is_some_and(|it| it.note.is_empty());
    body.outputs.is_empty() || is_merge
}
