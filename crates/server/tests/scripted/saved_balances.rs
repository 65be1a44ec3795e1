use std::time::Duration;

use headwater_format::{Address, Hash};
use headwater_head::{ReadValue, Reply, Request};
use headwater_http::Scope;
use headwater_server::Call;
use tokio::time::timeout;

use crate::rig::Rig;

#[tokio::test]
async fn a_balance_of_a_round_that_was_replaced_is_read_again() {
    let mut rig = Rig::start(|_| {}).await;
    rig.log_round(true);
    rig.saved.send_replace(1);
    let client = rig.client(Scope::Read);
    let address = Address::owner_only(rig.head.manifest.members[0].keys.funds);
    let member = async {
        for (amount, is_replaced) in [(100, true), (0, false)] {
            let Some(Call::Request { request: Request::ExecutedBalance { .. }, reply }) =
                rig.calls.recv().await
            else {
                panic!("expected a read")
            };
            if is_replaced {
                rig.log_round(true);
                rig.saved.send_replace(2);
            }
            let saved = rig.db.header(2).unwrap().unwrap().hash();
            let header = if is_replaced { Hash([1; 32]) } else { saved };
            let value = ReadValue::Executed { amount, header };
            reply.send(Reply::Executed { round: 2, value }).unwrap();
        }
        std::future::pending().await
    };
    let balance = tokio::select! {
        balance = timeout(Duration::from_secs(60), client.saved_balance(&address, false)) => balance,
        () = member => unreachable!(),
    };
    let balance = balance.unwrap().unwrap();
    assert_eq!((balance.snapshot, balance.amount), (2, 0));
}
