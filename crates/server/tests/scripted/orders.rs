//! What the answer to an order says.

use headwater_client::Client;
use headwater_head::{Failure, Reply, Request};
use headwater_http::Scope;
use headwater_server::Call;

use crate::rig::Rig;

#[tokio::test]
async fn only_an_order_that_is_durable_gets_200() {
    for (answer, code) in [(Reply::Accepted, 200), (Reply::AcceptedForNow, 202)] {
        let mut rig = Rig::start(|_| {}).await;
        let http = headwater_http::client_builder(&rig.url, None).unwrap().build().unwrap();
        let order = http
            .post(format!("{}/v1/head/close", rig.url))
            .bearer_auth(rig.token(Scope::Admin).secret());
        let closing =
            tokio::spawn(order.json(&serde_json::json!({ "confirm": rig.head.id })).send());
        let Some(Call::Request { request: Request::Close, reply }) = rig.calls.recv().await else {
            panic!("expected a close")
        };
        reply.send(answer).unwrap();
        assert_eq!(closing.await.unwrap().unwrap().status(), code);
    }
}

#[tokio::test]
async fn one_nodes_refusal_of_a_close_does_not_speak_for_a_node_that_is_in_doubt() {
    let mut first = Rig::start(|_| {}).await;
    let token_file = first.folder.path().join("Admin");
    let mut second = Rig::start(|config| config.tokens[2].file = token_file).await;
    let (urls, head) = (format!("{},{}", first.url, second.url), first.head.id);
    let client = Client::new(&urls, first.token(Scope::Admin).secret(), None).unwrap();
    let answer = async |rig: &mut Rig, failure: Failure| {
        while let Some(Call::Request { reply, .. }) = rig.calls.recv().await {
            let _ = reply.send(Reply::Failed(failure.clone()));
        }
    };
    let refusal = tokio::select! {
        closed = client.close(head) => closed.unwrap_err().to_string(),
        () = answer(&mut first, Failure::CloseInDoubt { best: 1 }) => panic!(),
        () = answer(&mut second, Failure::Unvouched { best: 1 }) => panic!(),
    };
    assert!(refusal.contains("may still carry it out"), "{refusal}");
}
