//! What a limited token is told of a transfer is never surer than what the member said.

use headwater_client::api::ErrorCode;
use headwater_format::{Address, Answer, Refusal, Rejection, SecretKey, TransferId};
use headwater_head::{Reply, Request};
use headwater_http::Scope;
use headwater_server::Call;

use crate::rig::Rig;

const OWN: TransferId = TransferId([1; 32]);
const SETTLED: Answer = Answer::Rejected(Rejection::Settled);

#[tokio::test]
async fn a_payment_that_may_be_saved_never_looks_up_as_rejected() {
    let not_here_yet = Answer::Refused(Refusal::NotHereYet);
    for (truth, told, code) in [
        (Answer::Forgotten, Answer::Forgotten, ErrorCode::Pruned),
        (not_here_yet, not_here_yet, ErrorCode::NotHereYet),
        // The head settled between the two questions.
        (Answer::Unknown, Answer::Unknown, ErrorCode::NotSaved),
        (Answer::Rejected(Rejection::Unbalanced), SETTLED, ErrorCode::NotSaved),
    ] {
        let own = Address::owner_only(SecretKey::from_seed([9; 32]).public());
        let accounts = Some(vec![own.to_string().parse().unwrap()]);
        let mut rig = Rig::start(|it| it.tokens[Scope::Read as usize].accounts = accounts).await;
        let client = rig.client(Scope::Read);
        let member = async {
            while let Some(Call::Request { request, reply }) = rig.calls.recv().await {
                let _ = reply.send(match request {
                    Request::Receipt { .. } => Reply::Receipt(Err(truth)),
                    Request::Lookup { id: OWN } => Reply::Lookup(truth),
                    _ => Reply::Lookup(SETTLED),
                });
            }
        };
        let customer = async { (client.lookup(OWN).await, client.receipt(OWN).await) };
        let (lookup, receipt) = tokio::select! { both = customer => both, () = member => panic!() };
        assert_eq!((lookup.unwrap(), receipt.unwrap_err().code()), (told, Some(code)));
    }
}
