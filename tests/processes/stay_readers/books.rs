//! Statements, archives and receipts across a stay.

use std::time::Duration;

use anyhow::Result;
use headwater_client::api::Condition;
use headwater_format::Output;
use headwater_wallet::Time;
use serde_json::json;

use super::*;

impl Desk {
    /// Each statement's opening balance, its lines' amounts, its closing balance and any payout.
    fn statements(&self, options: &str) -> Result<Vec<String>, String> {
        let source = if options.contains("--archive") { "" } else { &self.node };
        self.run(&format!("statement {options} {source} --out statement.json"))?;
        let newest = self.folder.join("next.json").exists().then_some("next.json");
        let manifest = newest.unwrap_or("manifest.json");
        try_run(&self.folder, &format!("statement --verify statement.json --manifest {manifest}"))?;
        let outline = |it: Value| {
            let amounts = it["movements"].as_array().unwrap().iter().map(|it| text(&it["amount"]));
            let [opening, closing] = ["opening", "closing"].map(|end| text(&it[end]["balance"]));
            let payout = it["paid_out"]["kind"].as_str().unwrap_or_default();
            format!("{opening} {:?} {closing} {payout}", Vec::from_iter(amounts)).replace('"', "")
        };
        Ok(self.written().into_iter().map(outline).map(|it| it.trim().to_owned()).collect())
    }

    fn written(&self) -> Vec<Value> {
        let written = std::fs::read_to_string(self.folder.join("statement.json")).unwrap();
        written.lines().map(|it| serde_json::from_str(it).unwrap()).collect()
    }

    fn fetch_manifest(&self) {
        let _ = std::fs::remove_file(self.folder.join("next.json"));
        self.run("amend fetch next.json").unwrap();
    }
}

/// Some time after the last snapshot, and before any block to come.
async fn a_moment() -> Time {
    tokio::time::sleep(Duration::from_millis(20)).await;
    let now = Time::now();
    tokio::time::sleep(Duration::from_millis(20)).await;
    now
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_by_date_have_each_payout_once_across_two_stays_in_every_asset() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, outsider) = (Desk::of(&net, 0), Address::owner_only(SecretKey::generate().public()));
    let pay = async |amount| {
        for asset in [Asset::COIN, EUR] {
            net.pay(member(0), Output { asset, ..Output::new(amount, outsider) }).await?;
        }
        anyhow::Ok(())
    };
    pay(40).await?;
    let last = net.client(member(0))?.latest_snapshot().await?;
    net.member(member(LOST)).kill();
    let stalled = a_moment().await;
    let next = land_stay(&net, &last, &[LOST]).await?;
    make_final(&net).await?;
    wait_for_life(&net, &next).await?;
    let between = a_moment().await;
    pay(7).await?;
    stay(&net, &[]).await?;
    pay(2).await?;

    for asset in ["COIN", "EUR"] {
        let of = |whose: Address, more: &str| {
            desk.statements(&format!("{whose} --asset {asset} {more}"))
        };
        let _ = std::fs::remove_file(desk.folder.join("next.json"));
        assert_eq!(of(outsider, "").unwrap(), ["0 [40] 40 claimable"]);
        desk.fetch_manifest();
        let stayer = of(net.address(member(0)), "").unwrap();
        assert_eq!(stayer, [format!("0 [{DEPOSIT}, -40, -7, -2] {}", DEPOSIT - 49)]);
        let lost = of(net.address(member(LOST)), "").unwrap();
        assert_eq!(lost, [format!("0 [{DEPOSIT}] {DEPOSIT} paid_out")]);

        for trust in ["--manifest next.json", "--own-member"] {
            let all = of(outsider, trust).unwrap();
            assert_eq!(all, ["0 [40] 40 claimable", "0 [7] 7 claimable", "0 [2] 2"]);
            let payouts = desk.written();
            assert_ne!(payouts[0]["paid_out"]["id"], payouts[1]["paid_out"]["id"]);
            let periods = [
                (format!("--to {stalled}"), vec!["0 [40] 40"]),
                (format!("--from {stalled} --to {between}"), vec!["40 [] 40 claimable", "0 [] 0"]),
                (format!("--from {between}"), vec!["0 [7] 7 claimable", "0 [2] 2"]),
            ];
            for (period, expected) in periods {
                assert_eq!(of(outsider, &format!("{trust} {period}")).unwrap(), expected);
            }
        }
    }
    let undated =
        format!("statement {outsider} --manifest next.json --from {stalled} {}", desk.node);
    assert_says(try_run(&desk.folder, &undated), "only the main ledger shows");
    let both = format!("{outsider} {}", net.address(member(0)));
    assert_says(desk.statements(&both).map(Value::from), "with this owner in it");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_goes_past_a_stay_only_on_its_firms_word_and_then_runs_again() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, outsider) = (Desk::of(&net, 0), Address::owner_only(SecretKey::generate().public()));
    net.pay(member(0), Output::new(40, outsider)).await?;
    desk.ask("archive save own").unwrap();
    net.send(0, 1, 5).await;
    let last = stay(&net, &[LOST]).await?.beginning().unwrap().after.number;
    let newest = net.pay(member(0), Output::new(3, outsider)).await?;

    assert_says(desk.ask("archive save other"), "amend fetch");
    let verify = |name, manifest| {
        try_run(&desk.folder, &format!("archive verify {name} --manifest {manifest}"))
    };
    assert_eq!(verify("other", "manifest.json").unwrap()["last"], last);
    let stopped = desk.statements(&format!("{outsider} --archive other --manifest manifest.json"));
    assert_eq!(stopped.unwrap(), ["0 [40] 40 claimable"]);

    desk.fetch_manifest();
    desk.ask("archive save own --own-member").unwrap();
    desk.ask("archive save other --manifest next.json").unwrap();
    for name in ["own", "other"] {
        assert_says(verify(name, "manifest.json"), "amend fetch");
        let verified = verify(name, "next.json").unwrap();
        assert!(verified["last"].as_u64() >= Some(newest) && verified["replayed"] == true);
    }
    let of = |whose: Address, manifest| {
        desk.statements(&format!("{whose} --archive own --manifest {manifest}"))
    };
    assert_eq!(of(outsider, "next.json").unwrap(), ["0 [40] 40 claimable", "0 [3] 3"]);
    assert_says(of(outsider, "manifest.json").map(Value::from), "amend fetch");
    let stayer = of(net.address(member(1)), "manifest.json").unwrap();
    assert_eq!(stayer, [format!("0 [{DEPOSIT}, 5] {}", DEPOSIT + 5)]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lost_firms_books_end_with_its_payout_and_its_receipts_need_no_new_manifest()
-> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, stayer, own) = (Desk::of(&net, LOST), Desk::of(&net, 0), net.address(member(LOST)));
    let payment = net.prepare(member(LOST), Output::new(9, net.address(member(0)))).await?;
    net.save(member(LOST), &payment).await?;
    stay(&net, &[LOST]).await?;

    try_run(&stayer.folder, &format!("receipt get {} --out r.json {}", payment.id(), stayer.node))
        .unwrap();
    let verify = "receipt verify r.json --manifest manifest.json";
    assert_says(try_run(&stayer.folder, verify), "amend fetch");
    assert_eq!(stayer.run(verify).unwrap()["valid"], json!(true));

    net.member(member(LOST)).start()?;
    net.wait_for_status(member(LOST), |it| it.condition == Condition::PaidOut).await;
    desk.ask("archive save books").unwrap();
    let expected = [format!("0 [{DEPOSIT}, -9] {} paid_out", DEPOSIT - 9)];
    for source in ["", "--own-member", "--archive books --manifest manifest.json"] {
        assert_eq!(desk.statements(&format!("{own} {source}")).unwrap(), expected, "{source}");
    }
    let with_no_ledger = |whose| {
        let options = "--archive books --manifest manifest.json --own-member --out alone.json";
        try_run(&desk.folder, &format!("statement {whose} {options}"))
    };
    with_no_ledger(own).unwrap();
    assert_says(with_no_ledger(net.address(member(0))), "with this owner in it");
    Ok(())
}
