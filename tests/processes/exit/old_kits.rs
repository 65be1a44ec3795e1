//! What `exit` says when its certificate may be, or is, older than what was saved.

use std::process::Command;

use super::*;
use crate::support::BINARY;

const EXIT: &str = "--key head.key --fuel-key fuel.key";

/// The honest member was paid after `old.json`, and before `new.json`. Returns that snapshot too.
async fn paid_between_two_kits() -> Result<(Stage, u64)> {
    let stage = Stage::start(Stage::plan()?).await?;
    stage.save_kit("old.json").await?;
    let (_, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.save_kit("new.json").await?;
    stage.kill_nodes();
    Ok((stage, saved))
}

/// The exit status and the result, which a failure has too.
async fn outcome_of(stage: &Stage, arguments: &str) -> Result<(Option<i32>, Value)> {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).current_dir(stage.devnet.folder(HONEST));
    command.args(["--json", "--ledger", &stage.devnet.plan().ledger_url()]);
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    Ok((output.status.code(), serde_json::from_slice(&output.stdout)?))
}

#[tokio::test]
async fn a_source_that_shows_nothing_newer_takes_no_warning_away() -> Result<()> {
    let (stage, _) = paid_between_two_kits().await?;
    let kit = ExitKit::read(&stage.devnet.folder(HONEST).join("old.json"))?;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let ask = format!("--ask-node http://{},token", listener.local_addr()?);
    let answer = axum::routing::get(async move || axum::Json(kit.clone()));
    let source = axum::Router::new().route("/v1/exit-kit", answer);
    tokio::spawn(axum::serve(listener, source).into_future());

    let dry_run = format!("exit old.json {EXIT} --dry-run");
    let alone = stage.result_of(&dry_run).await?;
    assert!(alone["warnings"].to_string().contains("are lost"), "{alone}");
    assert_eq!(stage.result_of(&format!("{dry_run} {ask}")).await?["warnings"], alone["warnings"]);
    let exit = format!("exit old.json {EXIT} --yes {ask}");
    let (paid, ()) = tokio::try_join!(stage.result_of(&exit), stage.see_dispute_through(0))?;
    assert!(paid["warnings"].to_string().contains("are lost"), "{paid}");
    assert_eq!((text(&paid["amount"]), &paid["passed_over"]), ("0", &Value::Null));
    Ok(())
}

#[tokio::test]
async fn an_exit_fails_if_it_knows_that_the_head_settled_too_low() -> Result<()> {
    let (stage, saved) = paid_between_two_kits().await?;
    let (exit, least) =
        (format!("exit old.json {EXIT} --yes"), format!("--least-snapshot {saved}"));
    for refused in [format!("{exit} {least}"), format!("{exit} {least} --dry-run")] {
        assert!(stage.complaint_of(&refused).await?.contains("below --least-snapshot"));
    }
    stage.result_of(&format!("exit new.json {EXIT} {least} --dry-run")).await?;
    stage.wait_for_head(|head| head.blocks_left.is_none()).await?;

    tokio::try_join!(stage.result_of(&exit), stage.see_dispute_through(0))?;
    let newest = ExitKit::read(&stage.devnet.folder(HONEST).join("new.json"))?.certificate;
    for (arguments, number) in
        [(format!("exit new.json {EXIT}"), newest.number()), (format!("{exit} {least}"), saved)]
    {
        let (status, paid) = outcome_of(&stage, &arguments).await?;
        assert_eq!((status, text(&paid["amount"])), (Some(1), "0"));
        assert_eq!(paid["passed_over"], number);
    }
    Ok(())
}
