//! Old files that need no node.

use anyhow::Result;
use headwater_files::read_json;
use headwater_format::Asset;
use serde_json::{Value, json};

use super::fixture::{FIRMS, Files, Release, lay_out, plan_for};
use crate::support::run;

async fn the_ledger_replays_its_old_journal_to_the_same_chain(release: Release) -> Result<()> {
    for name in ["open", "closed", "settled"] {
        let files = Files::unpack(release)?;
        let mut plan = plan_for(&files)?;
        plan.spec.ledger.block_ms = 3_600_000;
        let net = lay_out(&files, plan, name)?;
        net.start_ledger().await?;
        let (ledger, old) = (net.ledger_client(), &files.facts.ledgers[name]);
        let info = ledger.info().await?;
        let head = ledger.head(net.plan().manifests[0].head_id()).await?.unwrap();
        assert_eq!(json!([info.height, info.hash]), json!([old["height"], old["hash"]]));
        assert_eq!(json!(ledger.supply(Asset::COIN).await?), old["supply"]);
        assert_eq!(head.certificate.number(), old["snapshot"]);
        assert_eq!(json!(head.blocks_left), old["blocks_left"]);
        assert_eq!(json!(head.settled_height), old["settled_height"]);
    }
    Ok(())
}

async fn old_configurations_receipts_and_archives_still_hold(release: Release) -> Result<()> {
    let files = Files::unpack(release)?;
    let root = files.root();
    let of_acme = if files.facts.has_group { &["-a", "-b", "-c"][..] } else { &[""] };
    for (firm, suffixes) in FIRMS.into_iter().zip([of_acme, &[""], &[""]]) {
        for suffix in suffixes {
            run(root, &format!("node --check {firm}/node{suffix}.toml"));
        }
    }
    let verify = "receipt verify receipt.json --manifest manifest.json --transfer transfer.json";
    assert_eq!(run(root, verify)["outputs"][0]["amount"], "5000");
    run(root, "archive verify archive --manifest manifest.json");

    let old: Value = read_json(&files.path("statement.json"))?;
    assert_eq!(
        run(root, "statement --verify statement.json --manifest manifest.json")["valid"],
        true
    );
    let (bolt, to) = (files.facts.addresses["bolt"], &old["closing"]["snapshot"]);
    run(root, &format!("statement {bolt} --archive archive --to {to} --out new.json"));
    let new: Value = read_json(&files.path("new.json"))?;
    assert_eq!(lines(&new), lines(&old));
    let shows_totals = |it: &Value| it.to_string().contains("member_totals");
    assert_eq!((shows_totals(&old), shows_totals(&new)), (release == Release::Format1, false));
    assert_eq!(new["closing"]["balance"], old["closing"]["balance"]);
    Ok(())
}

pub fn lines(statement: &Value) -> Vec<[&Value; 6]> {
    let fields = ["snapshot", "time", "kind", "id", "amount", "balance"];
    let movements = statement["movements"].as_array().unwrap();
    movements.iter().map(|line| fields.map(|field| &line[field])).collect()
}

for_each_release!(
    the_ledger_replays_its_old_journal_to_the_same_chain,
    old_configurations_receipts_and_archives_still_hold,
);
