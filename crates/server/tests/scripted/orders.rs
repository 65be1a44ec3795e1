//! What the answer to an order says.

use headwater_head::{Reply, Request};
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
