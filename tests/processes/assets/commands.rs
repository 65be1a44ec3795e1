//! The commands, in another asset than the coin.

use std::process::Command;

use headwater_client::api::{Condition, PaymentsQuery};
use headwater_format::{Address, SecretKey};
use serde_json::json;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_asset_is_deposited_paid_and_withdrawn_and_old_programs_see_none_of_it() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    let ([own, payee], ledger) =
        ([0, 1].map(|at| net.address(member(at))), net.plan().ledger_url());
    let admin =
        format!("--url {ledger} --admin-token-file {}/ledger/admin.token", net.root().display());
    assert_eq!(run(folder, &format!("ledger issue gold --decimals 3 {admin}"))["asset"], 3);
    run(folder, &format!("ledger faucet {own} 20.00 --asset EUR {admin}"));
    for (command, why) in [
        (format!("pay {payee} 1250 --asset EUR"), "1250.00 EUR or 12.50 EUR"),
        (format!("pay {payee} 12.50"), "--asset"),
        (format!("pay {payee} 12.505 --asset EUR"), "2 decimals"),
        (format!("pay {payee} 99999.00 --asset EUR"), "has 10000.00 EUR, and needs 99999.00 EUR"),
        (format!("pay {payee} 99999.00 --asset EUR --id much"), "has 10000.00 EUR"),
        ("deposit 1.000 --asset GOLD".into(), "use one of COIN, EUR, BOND"),
        ("deposit 20.01 --asset EUR".into(), "has 20.00 EUR on the main ledger"),
    ] {
        let error = market.pay(&command).unwrap_err();
        assert!(error.contains(why), "{command}: {error}");
    }

    let deposited = market.pay("deposit 5.00 --asset eur").unwrap();
    assert_eq!((text(&deposited["amount"]), text(&deposited["code"])), ("500", "EUR"));
    market.pay(&format!("deposit 2.00 --asset EUR --from {own} --prepare cold.json")).unwrap();
    let signed = run(folder, "sign cold.json --key funds.key --yes");
    assert!(text(&signed["signed"]).contains("deposit 2.00 EUR"), "{signed}");
    run(folder, &format!("send cold.json {node} --ledger {ledger}"));
    market.pay(&format!("pay {payee} 12.5 --asset EUR")).unwrap();
    market.pay("withdraw 0.07 --asset EUR").unwrap();
    assert_eq!(market.balances(0).await, [DEPOSIT, DEPOSIT + 700 - 1250 - 7, DEPOSIT]);
    assert_eq!(market.balances(1).await, [DEPOSIT, DEPOSIT + 1250, DEPOSIT]);
    let on_ledger =
        run(folder, &format!("balance {own} --on-ledger --asset EUR --ledger {ledger}"));
    assert_eq!(on_ledger["amount"], "1307");

    let lines =
        ["deposit 1000000 0", "deposit 500 0", "deposit 200 0", "paid -1250 0", "withdrawal -7 0"];
    assert_eq!(market.statement(&format!("--owner {} --asset EUR", own.owner)), lines);
    assert_eq!(market.statement(&format!("--owner {}", own.owner)), lines[..1]);
    let arguments = format!("statement {payee} --asset EUR {node} --manifest manifest.json");
    let sheet =
        Command::new(BINARY).current_dir(folder).args(arguments.split(' ')).output_in_time();
    let sheet = String::from_utf8(sheet.unwrap().stdout).unwrap();
    assert!(sheet.contains(",12.50,10012.50,") && sheet.ends_with(",EUR\n"), "{sheet}");
    let feed =
        net.client(member(1)).unwrap().payments(&payee, &PaymentsQuery::default()).await.unwrap();
    assert_eq!(feed.payments.iter().map(|it| it.amount).collect::<Vec<_>>(), [DEPOSIT]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_exits_alone_with_every_asset_and_so_does_an_outside_owner() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    let (outsider, ledger) = (SecretKey::generate().public(), net.plan().ledger_url());
    let payee = Address::owner_only(outsider);
    for amount in ["3", "0.05 --asset EUR", "7 --asset BOND"] {
        market.pay(&format!("pay {payee} {amount}")).unwrap();
    }
    let sums = |euros: u64, bonds: u64| {
        json!([
            { "amount": euros.to_string(), "asset": 1, "code": "EUR", "decimals": 2 },
            { "amount": bonds.to_string(), "asset": 2, "code": "BOND", "decimals": 0 },
        ])
    };
    let client = net.client(member(0)).unwrap();
    let due = sums(DEPOSIT - 5, DEPOSIT - 7);
    assert_eq!(json!(client.status().await.unwrap().member.other_exit_amounts()), due);
    std::fs::write(folder.join("kit.json"), json!(client.exit_kit().await.unwrap()).to_string())
        .unwrap();
    net.members().for_each(|(_, process)| process.kill());

    let exit = format!(
        "exit kit.json --key head.key --fuel-key fuel.key --ledger {ledger} --yes --least-snapshot 0"
    );
    assert_eq!(run(folder, &exit)["assets"], due);
    let claim = format!("claim --key funds.key --owner {outsider} --data data --ledger {ledger}");
    assert_eq!(run(folder, &claim)["assets"], sums(5, 7));
    for (address, code, amount) in
        [(payee, "COIN", 3), (payee, "EUR", 5), (net.address(member(0)), "BOND", DEPOSIT - 7)]
    {
        let found = run(folder, &format!("ledger balance {address} --asset {code} --url {ledger}"));
        assert_eq!(found["amount"], amount.to_string());
    }

    net.start_members().unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    let is_written = async || try_run(folder, "payout data").map_err(anyhow::Error::msg);
    headwater_devnet::wait_for(None, is_written).await.unwrap();
    assert_eq!(
        run(folder, "payout data --asset EUR")["total"]["amount"],
        (DEPOSIT - 5).to_string()
    );
    assert_eq!(run(folder, &format!("status {node}"))["assets"][0]["code"], "EUR");
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_swap_and_capture_once_however_often_they_run() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    let taker = net.address(member(1));
    let as_taker = |command: String| {
        let key = net.folder(member(1)).join("funds.key");
        try_run(
            folder,
            &format!(
                "trade {command} {}",
                market.payer.replace("funds.key", key.to_str().unwrap())
            ),
        )
    };
    let make = |command: String| text(&market.pay(&command).unwrap()["offer"]["entry"]).to_owned();
    let terms = |price| format!("5 --asset BOND --price {price} --price-asset EUR");
    let [offer, again] =
        [(); 2].map(|()| make(format!("trade offer {taker} {} --id sell", terms("9.00"))));
    assert_eq!(offer, again);
    let held = make(format!("trade reserve {taker} 1.00 --asset EUR --until 999999 --id hold"));
    assert_eq!(run(folder, &format!("trade list {taker} {node}"))["offers"][1]["entry"], held);
    let spare = make(format!("trade offer {taker} {} --id spare", terms("9.00")));
    let error = market.pay(&format!("trade retract {held} --id early")).unwrap_err();
    assert!(error.contains("binds you until"), "{error}");
    for (command, why) in [
        (format!("accept {offer} {} --id buy", terms("8.00")), "5 BOND for 9.00 EUR"),
        (format!("capture {offer} --id buy"), "accept or decline"),
        (format!("retract {offer} --id buy"), "can do that"),
        (format!("capture {held} 1.01 --id bill"), "at most"),
    ] {
        let error = as_taker(command).unwrap_err();
        assert!(error.contains(why), "{error}");
    }
    for command in [
        format!("accept {offer} {} --id buy", terms("9.00")),
        format!("capture {held} 0.60 --id bill"),
    ] {
        assert_eq!(as_taker(command.clone()).unwrap(), as_taker(command).unwrap());
    }
    for command in [
        format!("accept {offer} {} --id buy", terms("8.00")),
        format!("accept {spare} {} --id buy", terms("8.00")),
        format!("accept {spare} {} --id buy", terms("9.00")),
        format!("capture {held} 0.50 --id bill"),
    ] {
        let error = as_taker(command).unwrap_err();
        assert!(error.contains("belongs to") && !error.contains("nothing was paid"), "{error}");
    }
    as_taker(format!("decline {spare} --id no")).unwrap();
    assert!(as_taker(format!("decline {offer} --id late")).unwrap_err().contains("no such open"));
    market.pay(&format!("pay {taker} 0.05 --asset EUR --id tip")).unwrap();
    assert_eq!(market.balances(0).await, [DEPOSIT, DEPOSIT + 900 - 65, DEPOSIT - 5]);
    assert_eq!(market.balances(1).await, [DEPOSIT, DEPOSIT - 900 + 65, DEPOSIT + 5]);
}
