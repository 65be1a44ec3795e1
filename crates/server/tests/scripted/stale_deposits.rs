//! A node that is cut off from its group cannot tell that a deposit is not credited yet.

use headwater_client::api::{DepositStage, ErrorCode};
use headwater_format::{Round, RoundInputs, RoundResults};
use headwater_head::{GroupStatus, NodeRole, Reply};
use headwater_http::Scope;
use headwater_server::Call;
use headwater_store::Record;

use crate::outages::new_member;
use crate::rig::Rig;
use crate::withdrawals::{include, ledger_by_hand};

#[tokio::test]
async fn a_cut_off_node_sends_the_caller_on_and_a_lone_one_answers() {
    let (_folder, ledger, admin) = ledger_by_hand().await;
    let mut rig = Rig::start_with(|_| {}, |backend| backend.ledger = ledger.clone()).await;
    include(&ledger, &admin, rig.head.open()).await;
    let own = rig.head.certify();
    let inputs = RoundInputs { number: 1, parcels: vec![], events: vec![], forged: vec![] };
    let round = Round { header: own.header.clone(), inputs, results: RoundResults::default() };
    rig.log.append(&[Record::Round(round.into()), Record::Certified(own.into())]).unwrap();
    rig.saved.send_replace(1);
    let deposit = include(&ledger, &admin, rig.head.deposit(0, 1000, 100)).await;
    include(&ledger, &admin, rig.head.absorb(&[deposit])).await;
    admin.mine(30).await.unwrap();

    let (client, lone) = (rig.client(Scope::Read), new_member(&rig.head).status());
    let mut stage_with = async |group: Option<GroupStatus>| {
        let status = headwater_head::Status { group, ..lone.clone() };
        let member = async {
            while let Some(Call::Request { reply, .. }) = rig.calls.recv().await {
                let _ = reply.send(Reply::Status(status.clone().into()));
            }
        };
        tokio::select! { told = client.deposit(deposit) => told, () = member => panic!() }
            .map(|it| it.stage)
            .map_err(|it| it.code())
    };
    assert_eq!(stage_with(None).await, Ok(DepositStage::Absorbed));
    let cut_off = GroupStatus {
        node: "a".into(),
        role: NodeRole::Joining,
        term: 2,
        has_slack: false,
        is_tower_out: false,
        pair: Vec::new(),
        nodes: Vec::new(),
        retired: Vec::new(),
    };
    assert_eq!(stage_with(Some(cut_off)).await, Err(Some(ErrorCode::NotReady)));
}
