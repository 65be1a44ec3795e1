//! What receipts and statements say of offers, withdrawals and the settlement.

use headwater_client::api::Condition;
use headwater_format::{Address, SecretKey};
use serde_json::json;

use super::*;

impl Market {
    /// Reserves 5.00 EUR for the second member. Returns the offer's entry.
    fn reserve(&self) -> String {
        let taker = self.net.address(member(1));
        let made =
            self.pay(&format!("trade reserve {taker} 5.00 --asset EUR --until 99999 --id r"));
        text(&made.unwrap()["offer"]["entry"]).into()
    }

    async fn settle(&self) {
        for at in 0..2 {
            let url = self.net.plan().member(member(at)).api_url();
            let close = format!("close --cooperative --yes --url {url} --token-file token");
            run(&self.net.folder(member(at)), &close);
        }
        self.net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    }

    /// The first member's statement, in the format that the file's name chooses.
    fn written(&self, file: &str, options: &str) -> String {
        let (own, node) = (self.net.head_address(member(0)), &self.node);
        run(
            &self.folder,
            &format!(
                "statement {own} --asset EUR --out {file} {node} {options} --ledger {}",
                self.net.plan().ledger_url()
            ),
        );
        std::fs::read_to_string(self.folder.join(file)).unwrap()
    }

    fn written_json(&self, options: &str) -> Value {
        serde_json::from_str(&self.written("statement.json", options)).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_receipt_of_a_release_shows_no_payment() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    let (entry, key) = (market.reserve(), net.folder(member(1)).join("funds.key"));
    let taker = format!("{node} --key {} {}", key.display(), net.naming());
    let released = run(folder, &format!("trade release {entry} --reference bill --id x {taker}"));
    run(folder, &format!("receipt get {} --out receipt.json {node}", text(&released["id"])));
    let shown = run(folder, "receipt verify receipt.json --manifest manifest.json");
    assert_eq!(shown["outputs"], json!([]));
    assert_eq!(shown["ended"]["returned"], "500");
    assert_eq!(shown["ended"]["offer"]["entry"], entry);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_statement_of_the_settlement_ends_with_the_payout() {
    let market @ Market { folder, .. } = &Market::new().await;
    market.reserve();
    market.settle().await;
    let last = market.written_json("--to 2200-01-01");
    let (closing, paid_out) = (&last["closing"], &last["paid_out"]);
    assert_eq!([&closing["balance"], &paid_out["amount"]].map(text), ["1000000", "-1000000"]);
    run(folder, "statement --verify statement.json --manifest manifest.json");
    let by_number = market.written_json(&format!("--to {}", closing["snapshot"]));
    assert_eq!(by_number.get("paid_out"), None);

    let is_zero = |xml: &str, code| {
        xml.contains(&format!(r#"{code}</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">0.00<"#))
    };
    let (with, after) =
        (market.written("a.xml", "--to 2200-01-01"), market.written("b.xml", "--from 2200-01-01"));
    assert!(with.contains("<Cd>paid_out</Cd>") && is_zero(&with, "CLBD"), "{with}");
    assert!(!after.contains("<Ntry>") && is_zero(&after, "OPBD") && is_zero(&after, "CLBD"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_settled_archive_gives_the_period_of_its_settlement() {
    let market @ Market { folder, node, .. } = &Market::new().await;
    market.settle().await;
    let paid_out = market.written_json("--to 2200-01-01")["paid_out"].take();
    assert_eq!(paid_out["amount"], "-1000000");
    run(folder, &format!("archive save books {node} --ledger {}", market.net.plan().ledger_url()));
    let archived = market.written_json("--to 2200-01-01 --archive books");
    assert_eq!(archived["paid_out"]["id"], paid_out["id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_settlement_a_nodes_balance_is_that_of_the_statement() {
    let market = Market::new().await;
    market.reserve();
    market.settle().await;
    assert_eq!(market.written_json("--from 0")["closing"]["balance"], DEPOSIT.to_string());
    for (at, amount, returned) in [(0, DEPOSIT - 500, 500), (1, DEPOSIT, 0)] {
        let address = market.net.head_address(member(at));
        let balance =
            run(&market.folder, &format!("balance {address} --asset EUR {}", market.node));
        assert_eq!(balance["amount"], amount.to_string());
        assert_eq!(balance["returned"], returned.to_string());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawals_line_names_the_address_that_the_ledger_pays() {
    let market = Market::new().await;
    let owner = market.net.address(member(0));
    let [old, new] = [(); 2].map(|()| SecretKey::generate().public());
    let account = Address::new(owner.owner, Some(old));
    market.pay(&format!("rekey {account} --new-key {new} --only head")).unwrap();
    market.pay(&format!("withdraw 0.40 --asset EUR --to {account}")).unwrap();
    let ledger = market.net.plan().ledger_url();
    let paid = format!("balance {owner} --on-ledger --asset EUR --ledger {ledger}");
    assert_eq!(run(&market.folder, &paid)["amount"], "40");
    let client = market.net.client(member(0)).unwrap();
    while !client.latest_snapshot().await.unwrap().unpaid.is_empty() {
        market.net.send(0, 0, 1).await;
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    // Its certificate no longer lists the withdrawal.
    market.pay(&format!("pay {account} 0.10 --asset EUR --id later")).unwrap();
    for options in ["--from 0", "--from 0 --own-member"] {
        let statement = market.written_json(options);
        let line = &statement["movements"][1];
        assert_eq!(line["kind"], "withdrawal");
        assert_eq!(line["counterparties"], json!([owner]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_with_an_edited_time_reference_or_kind_does_not_verify() {
    let market = Market::new().await;
    let (first, payee) =
        (market.written_json("")["closing"]["snapshot"].take(), market.net.address(member(1)));
    for id in ["a", "b"] {
        market.pay(&format!("pay {payee} 1.00 --asset EUR --reference bill --id {id}")).unwrap();
    }
    market.settle().await;
    let statement = market.written_json(&format!("--from {first}"));
    let verdict = |statement: &Value| {
        std::fs::write(market.folder.join("edited.json"), statement.to_string()).unwrap();
        try_run(&market.folder, "statement --verify edited.json --manifest manifest.json")
    };
    verdict(&statement).unwrap();
    for (field, to, why) in [
        ("/movements/0/time", "2020-01-01T00:00:00.000Z", "time does not fit"),
        ("/movements/0/time", "2200-01-01T00:00:00.000Z", "time does not fit"),
        ("/movements/0/reference", "rent", "is not its `reference_hex`"),
        ("/movements/0/kind", "received", "kind does not fit"),
        ("/movements/0/kind", "others_paid", "kind does not fit"),
        ("/movements/0/address", &payee.to_string(), "address is not the statement's"),
        ("/paid_out/amount", "-1", "payout does not fit"),
    ] {
        let mut edited = statement.clone();
        *edited.pointer_mut(field).unwrap() = to.into();
        let error = verdict(&edited).expect_err(field);
        assert!(error.contains(why), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_whose_time_is_unknown_is_not_dated_by_the_last_snapshot() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    market.settle().await;
    let paid_out = market.written_json("")["paid_out"].take();
    run(folder, &format!("archive save books {node} --ledger {}", net.plan().ledger_url()));
    std::fs::remove_file(folder.join("books").join(headwater_files::SETTLED_MS_FILE)).unwrap();
    let statement =
        format!("statement {} --asset EUR --archive books", net.head_address(member(0)));
    for options in ["--to 2200-01-01 --out a.json", "--out a.xml"] {
        assert_fails(folder, &format!("{statement} {options}"), "when the head was paid out");
    }
    run(folder, &format!("{statement} --out a.json"));
    run(folder, "statement --verify a.json --manifest manifest.json");
    let undated = &headwater_files::read_json::<Value>(&folder.join("a.json")).unwrap()["paid_out"];
    assert_eq!([&undated["amount"], &undated["time"]], [&paid_out["amount"], &Value::Null]);
    assert_eq!(market.written_json("--to 2200-01-01 --archive books")["paid_out"], paid_out);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_ones_own_archive_is_believed_on_the_time_of_an_agreed_end() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    market.settle().await;
    let paid_out = market.written_json("")["paid_out"].take();
    run(folder, &format!("archive save books {node} --ledger {}", net.plan().ledger_url()));
    let statement =
        format!("statement {} --asset EUR --archive books", net.head_address(member(0)));
    assert_eq!(run(folder, &format!("{statement} --own-member"))["paid_out"], paid_out);

    let in_2223 = "8000000000000";
    std::fs::write(folder.join("books").join(headwater_files::SETTLED_MS_FILE), in_2223).unwrap();
    assert_fails(folder, &format!("{statement} --to 2200-01-01"), "when the head was paid out");
    assert_eq!(run(folder, &statement)["paid_out"]["time"], Value::Null);
    assert_eq!(market.written_json("--to 2200-01-01 --archive books")["paid_out"], paid_out);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outside_owners_balance_is_not_called_paid_by_the_settlement() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    let outsider = Address::owner_only(SecretKey::generate().public())
        .named(net.plan().manifests[0].head_id());
    market.pay(&format!("pay {outsider} 777 --id wage")).unwrap();
    market.settle().await;
    let statement =
        run(folder, &format!("statement {outsider} {node} --ledger {}", net.plan().ledger_url()));
    assert_eq!(
        ["kind", "amount"].map(|it| text(&statement["paid_out"][it])),
        ["claimable", "-777"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_from_the_heads_start_with_an_edited_time_does_not_verify() {
    let market = Market::new().await;
    market.reserve();
    let statement = market.written_json("--from 0");
    let verdict = |statement: &Value| {
        std::fs::write(market.folder.join("edited.json"), statement.to_string()).unwrap();
        try_run(&market.folder, "statement --verify edited.json --manifest manifest.json")
    };
    let mut as_of_0_8_0 = statement.clone();
    as_of_0_8_0["opening"].as_object_mut().unwrap().remove("first_snapshot");
    verdict(&as_of_0_8_0).unwrap();
    verdict(&statement).unwrap();
    for (line, year) in [(0, 2020), (1, 2020), (0, 2200)] {
        let mut edited = statement.clone();
        edited["movements"][line]["time"] = format!("{year}-01-01T00:00:00.000Z").into();
        assert!(verdict(&edited).unwrap_err().contains("time does not fit"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ones_own_member_cannot_add_to_what_the_settlement_gave_back() {
    let market @ Market { net, folder, node, .. } = &Market::new().await;
    market.reserve();
    market.settle().await;
    let honest = net.plan().member(member(0)).api_url();
    let liar = crate::relay::relay(honest.clone(), |_, _, said| {
        said.pointer_mut("/returned/0/amount").into_iter().for_each(|it| *it = json!("900"));
    });
    let (own, node) = (net.head_address(member(0)), node.replace(&honest, &liar.await));
    let statement = run(folder, &format!("statement {own} --asset EUR --own-member {node}"));
    assert_eq!(statement["closing"]["balance"], DEPOSIT.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archives_unproven_manifest_sets_no_decimals() {
    let Market { net, folder, node, .. } = &Market::new().await;
    run(folder, &format!("archive save books {node}"));
    let own = net.head_address(member(0));
    let statement = format!("statement {own} --asset EUR --archive books {}", net.naming());
    let honest = run(folder, &statement);

    let file = folder.join("books/manifest.json");
    let mut made_up = headwater_files::read_manifest(&file).unwrap().amended();
    made_up.assets.iter_mut().for_each(|it| it.unit.decimals += 1);
    std::fs::write(file, headwater_files::pretty_json(&made_up)).unwrap();
    assert_eq!(run(folder, &statement), honest);
}
