//! Whoever lists the offers also says whether the head has settled. In a group that is the leader.

use headwater_client::api::Horizon;
use headwater_format::{Address, Entry, Offer, SecretKey};
use headwater_head::{ReadValue, Reply, Request};
use headwater_http::Scope;
use headwater_server::Call;
use headwater_state::OpenOffer;

use crate::rig::Rig;

pub fn maker() -> Address {
    Address::owner_only(SecretKey::from_seed([1; 32]).public())
}

pub async fn list_after_settlement(rig: &mut Rig) {
    let offer = Offer { taker: maker(), price: None, until: None };
    let open = OpenOffer { id: Default::default(), entry: Entry::new(7, maker()), offer };
    while let Some(Call::Request { request, reply }) = rig.calls.recv().await {
        let value = ReadValue::Offers { offers: vec![open], next: None };
        let _ = reply.send(match request {
            Request::Horizon { .. } => Reply::Horizon(Horizon {
                snapshot: 5,
                complete_until_ms: 0,
                words: Vec::new(),
                is_settled: true,
            }),
            Request::Certificate => Reply::Certificate(None),
            _ => Reply::Read { snapshot: 5, value },
        });
    }
}

#[tokio::test]
async fn a_node_that_has_not_seen_the_settlement_lists_no_offer_as_open() {
    let mut rig = Rig::start_with(|_| {}, |_| {}).await;
    let (client, maker) = (rig.client(Scope::Read), maker());
    let leader = list_after_settlement(&mut rig);
    let page = tokio::select! { it = client.all_offers(&maker, false) => it.unwrap(), () = leader => panic!() };
    assert_eq!((page.offers.len(), page.returned.len()), (0, 1));
}
