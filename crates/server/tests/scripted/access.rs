use headwater_client::api::ErrorCode;
use headwater_client::{Client, Error};
use headwater_format::{Answer, HeadId, Refusal};
use headwater_head::{Order, Reply, Request};
use headwater_http::{Scope, Server, ServerConfig, TlsFiles};
use headwater_server::Call;

use crate::rig::{Rig, all, config, take_answers};

fn code<T>(result: Result<T, Error>) -> Option<ErrorCode> {
    result.err()?.code()
}

#[tokio::test]
async fn a_token_does_only_what_its_scope_allows() {
    let mut rig = Rig::start(|_| {}).await;
    let [read, pay, admin] = [Scope::Read, Scope::Pay, Scope::Admin].map(|it| rig.client(it));
    let stranger = Client::new(&rig.url, "not-one-of-its-tokens", None).unwrap();
    assert_eq!(code(stranger.manifest().await), Some(ErrorCode::Unauthorized));
    assert_eq!(code(stranger.stream().await), Some(ErrorCode::Unauthorized));
    assert_eq!(read.manifest().await.unwrap(), rig.head.manifest);
    assert_eq!(code(read.submit(&[1], Default::default()).await), Some(ErrorCode::Forbidden));
    let (mut sender, mut receiver) = read.stream().await.unwrap();
    sender.submit(&[(1, [1])]).await.unwrap();
    assert_eq!(code(receiver.next().await), Some(ErrorCode::Forbidden));
    let head = rig.head.id;
    for refused in [pay.close(head).await, pay.end(head).await, pay.postpone(1).await] {
        assert_eq!(code(refused), Some(ErrorCode::Forbidden));
    }
    assert_eq!(code(admin.close(HeadId([9; 32])).await), Some(ErrorCode::ConfirmationNeeded));
    assert!(rig.calls.is_empty(), "none of that reached the member");

    let closing = tokio::spawn(async move { admin.close(head).await });
    let Some(Call::Order { order: Order { request: Request::Close, .. }, reply, .. }) =
        rig.calls.recv().await
    else {
        panic!("expected a close")
    };
    reply.send(Reply::Accepted).unwrap();
    closing.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_token_over_its_rate_is_refused_and_others_are_not() {
    let mut rig = Rig::start(|config| {
        config.tokens[Scope::Read as usize].requests_per_s = 1.try_into().unwrap();
        config.tokens[Scope::Pay as usize].transfers_per_s = 3.try_into().unwrap();
    })
    .await;
    let read = rig.client(Scope::Read).failing_at_rate_limits();
    let mut codes = Vec::new();
    for _ in 0..50 {
        codes.push(code(read.manifest().await));
    }
    assert!(codes[0].is_none() && codes.contains(&Some(ErrorCode::RateLimited)));

    let (mut sender, mut receiver) = rig.client(Scope::Pay).stream().await.unwrap();
    sender.submit(&(0..100).map(|tag| (tag, [0])).collect::<Vec<_>>()).await.unwrap();
    let (taken, answers) = rig.submission().await;
    assert!((3..100).contains(&taken.len()));
    answers.send(all(&taken, Answer::Unknown)).unwrap();
    for (tag, answer) in take_answers(&mut receiver, 100).await {
        assert_eq!(answer == Answer::Refused(Refusal::Busy), tag >= taken.len() as u64);
    }
}

#[tokio::test]
async fn tls_carries_requests_and_streams_to_those_who_trust_it() {
    let tls = TlsFiles { certificate: "api.pem".into(), key: "api.key".into() };
    let mut rig = Rig::start(|config| config.tls = Some(tls)).await;
    let client = rig.client(Scope::Pay);
    assert_eq!(client.manifest().await.unwrap(), rig.head.manifest);
    let (mut sender, _receiver) = client.stream().await.unwrap();
    sender.submit(&[(1, b"over TLS")]).await.unwrap();
    assert_eq!(rig.submission().await.0[0].1, b"over TLS"[..]);

    let [certificate, key] = ["other.pem", "other.key"].map(|name| rig.folder.path().join(name));
    let other = TlsFiles { certificate, key };
    other.create_self_signed(&["127.0.0.1".into()]).unwrap();
    let token = rig.token(Scope::Read);
    let wary = Client::new(&rig.url, token.secret(), Some(&other.certificate)).unwrap();
    let error = wary.manifest().await.unwrap_err();
    assert!(!error.is_transient() && error.to_string().contains("CA file"), "{error}");
}

#[tokio::test]
async fn an_unsafe_configuration_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let good = config(&folder);
    let complaint = async |config| format!("{:#}", Server::bind(&config).await.err().unwrap());
    let open = ServerConfig { listen: "0.0.0.0:0".parse().unwrap(), ..good.clone() };
    assert!(complaint(open).await.contains("without TLS"));
    assert!(
        complaint(ServerConfig { tokens: vec![], ..good.clone() }).await.contains("api.tokens")
    );
    let tokens = vec![good.tokens[0].clone(); 2];
    assert!(complaint(ServerConfig { tokens, ..good.clone() }).await.contains("repeats"));
    std::fs::write(&good.tokens[0].file, "short\n").unwrap();
    assert!(complaint(good).await.contains("at least 16"));
}

#[tokio::test]
async fn a_path_that_takes_no_parameters_refuses_them() {
    let rig = Rig::start(|_| {}).await;
    let http = headwater_http::client_builder(&rig.url, None).unwrap().build().unwrap();
    for (query, status) in [("", 200), ("?", 200), ("?snapshot=5", 400)] {
        let request = http.get(format!("{}/v1/manifest{query}", rig.url));
        let reply = request.bearer_auth(rig.token(Scope::Read).secret()).send().await;
        assert_eq!(reply.unwrap().status(), status, "{query}");
    }
}
