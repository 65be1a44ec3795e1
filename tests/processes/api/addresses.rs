//! Addresses that name their head.

use headwater_format::HeadId;
use serde_json::{Value, json};

use super::{Shell, first_entry, funds_key, spend};
use crate::support::{DEPOSIT, Net, assert_fails, member, run, spec, text};

const ELSEWHERE: HeadId = HeadId([7; 32]);
const REFUSAL: &str = "the address is for head 0707070707070707";

#[tokio::test]
async fn the_commands_print_named_addresses_and_refuse_another_heads() {
    let net = Net::funded(spec(2)).await;
    let Shell { folder, node, payer, ledger } = Shell::at(&net, 0);
    let run = |command: String| run(&folder, &command);
    let (own, payee) = (net.address(member(0)), net.address(member(1)));
    let (named, foreign) = (net.head_address(member(1)), payee.named(ELSEWHERE));
    for source in ["--manifest manifest.json", &node] {
        let printed = run(format!("address {} {source}", payee.owner));
        assert_eq!((&printed["head_address"], &printed["address"]), (&json!(named), &json!(payee)));
    }
    assert_fails(&folder, &format!("address {}", payee.owner), "give --manifest, or --plain");
    assert_eq!(run(format!("address {} --plain", payee.owner))["address"], json!(payee));
    for command in [
        format!("pay {foreign} 5 {payer}"),
        format!("pay {payee} 5 --from {} {payer}", own.named(ELSEWHERE)),
        format!("withdraw 5 --to {foreign} {payer}"),
        format!("deposit 5 --to {foreign} {payer} {ledger}"),
        format!("balance {foreign} {node}"),
    ] {
        assert_fails(&folder, &command, REFUSAL);
    }
    let payment = run(format!("pay {named} 5 --from {} {payer}", net.head_address(member(0))));
    run(format!("deposit 20 --to {named} {payer} {ledger}"));
    assert_eq!(run(format!("balance {named} {node}"))["amount"], (DEPOSIT + 25).to_string());

    run(format!("receipt get {} --out receipt.json {node}", text(&payment["id"])));
    let paid = &run("receipt verify receipt.json --manifest manifest.json".into())["outputs"][0];
    assert_eq!((&paid["amount"], &paid["address"]), (&json!("5"), &json!(payee)));
    let receipt = std::fs::read_to_string(folder.join("receipt.json")).unwrap();
    assert!(
        !receipt.contains(&format!("\"{}\"", DEPOSIT + 5)) && !receipt.contains("member_totals")
    );
}

#[tokio::test]
async fn the_api_takes_its_own_heads_addresses_and_refuses_anothers() {
    let net = Net::funded(spec(2)).await;
    let (plan, http) = (net.plan().member(member(0)), reqwest::Client::new());
    let token = std::fs::read_to_string(net.folder(member(0)).join("token")).unwrap();
    let call = async |request: reqwest::RequestBuilder| {
        let reply = request.bearer_auth(token.trim()).send().await.unwrap();
        (reply.status().as_u16(), reply.json::<Value>().await.unwrap())
    };
    let payee = net.address(member(1));
    let mut transfer = json!(spend(first_entry(&net, 0).await, DEPOSIT, payee, funds_key(&net, 0)));
    for (address, status) in [(payee.named(ELSEWHERE), 400), (net.head_address(member(1)), 200)] {
        transfer["body"]["outputs"][0]["address"] = json!(address);
        let url = plan.api_url();
        let reads = ["balance", "entries", "payments"];
        let reads = reads.map(|read| http.get(format!("{url}/v1/addresses/{address}/{read}")));
        for request in
            reads.into_iter().chain([http.post(format!("{url}/v1/transfers")).json(&transfer)])
        {
            let (found, reply) = call(request).await;
            assert_eq!(
                (found, reply.to_string().contains(REFUSAL)),
                (status, status == 400),
                "{reply}"
            );
        }
    }
    assert_eq!(net.balance(member(1)).await.unwrap(), 2 * DEPOSIT);
}
