//! What `exit` says when its certificate may be, or is, older than what was saved.

use std::process::Command;

use headwater_format::Header;
use tokio::sync::watch;

use super::*;
use crate::support::BINARY;
use crate::support::InTime;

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
    let output = tokio::task::spawn_blocking(move || command.output_in_time()).await??;
    Ok((output.status.code(), serde_json::from_slice(&output.stdout)?))
}

/// Gives the option that asks it.
async fn source_of(kit: ExitKit) -> Result<String> {
    source_that(move || kit.clone()).await
}

async fn source_that(
    shows: impl Fn() -> ExitKit + Clone + Send + Sync + 'static,
) -> Result<String> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let ask = format!("--ask-node http://{},token", listener.local_addr()?);
    let answer = axum::routing::get(async move || axum::Json(shows()));
    let source = axum::Router::new().route("/v1/exit-kit", answer);
    tokio::spawn(axum::serve(listener, source).into_future());
    Ok(ask)
}

/// As if every member had signed `header` under that number.
fn kit_of(stage: &Stage, header: &Header, number: u64) -> Result<ExitKit> {
    let (plan, header) = (stage.devnet.plan(), Header { number, ..header.clone() });
    let signer = |member| &plan.member(MemberId { head: 0, member }).head_key;
    let signatures = (0..3).map(|member| header.signed_by(signer(member))).collect();
    let certificate = Certificate { header, signatures, unpaid: Vec::new() };
    ExitKit::of(&plan.manifests[0], certificate).context("no kit")
}

/// The cheat has closed with that kit's certificate, in the newest of the blocks made by hand.
async fn close_by_hand(stage: &Stage, kit: &str) -> Result<()> {
    let (net, admin) = (&stage.devnet, stage.devnet.ledger_admin()?);
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    net.close_with(CHEAT, ExitKit::read(&net.folder(HONEST).join(kit))?.certificate).await?;
    admin.mine(1).await?;
    Ok(())
}

/// Returns once it has followed the head for a block.
async fn start_exit(stage: &Stage, arguments: &str) -> Process {
    let (folder, ledger) = (stage.devnet.folder(HONEST), stage.devnet.plan().ledger_url());
    let at = folder.display();
    let exit = format!(
        "exit {at}/old.json --key {at}/head.key --fuel-key {at}/fuel.key --ledger {ledger} {arguments}"
    );
    let exit = background(&Vec::from_iter(exit.split_whitespace()), &folder.join("exit.log"));
    wait_for_log(&exit, "blocks to go").await;
    exit
}

#[tokio::test]
async fn a_source_that_shows_nothing_newer_takes_no_warning_away() -> Result<()> {
    let (stage, _) = paid_between_two_kits().await?;
    let kit = ExitKit::read(&stage.devnet.folder(HONEST).join("old.json"))?;
    let ask = source_of(kit).await?;

    let dry_run = format!("exit old.json {EXIT} --dry-run");
    let alone = stage.result_of(&dry_run).await?;
    assert!(alone["warnings"].to_string().contains("are lost"), "{alone}");
    assert_eq!(stage.result_of(&format!("{dry_run} {ask}")).await?["warnings"], alone["warnings"]);
    let exit = format!("exit old.json {EXIT} --yes --least-snapshot 0 {ask}");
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
    assert!(stage.complaint_of(&exit).await?.contains("loses any later payments"));
    stage.result_of(&format!("exit new.json {EXIT} {least} --dry-run")).await?;
    stage.wait_for_head(|head| head.blocks_left.is_none()).await?;

    let reckless = format!("{exit} --least-snapshot 0");
    tokio::try_join!(stage.result_of(&reckless), stage.see_dispute_through(0))?;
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

#[tokio::test]
async fn an_erased_close_lets_no_exit_close_below_its_least_snapshot() -> Result<()> {
    let (stage, saved) = paid_between_two_kits().await?;
    let (ledger, admin) = (stage.devnet.ledger_client(), stage.devnet.ledger_admin()?);
    close_by_hand(&stage, "old.json").await?;
    let exit = start_exit(&stage, &format!("--yes --least-snapshot {saved}")).await;
    admin.roll_back(Rollback::new(1, Erased::Drop)).await?;
    wait_for_log(&exit, "the head is open").await;
    for _ in 0..3 {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!(ledger.info().await?.queued, 0, "it has offered a close");
        admin.mine(1).await?;
    }
    wait_for_log(&exit, "below --least-snapshot").await;
    Ok(())
}

#[tokio::test]
async fn an_exit_keeps_a_certificate_that_a_rollback_takes_off_the_ledger() -> Result<()> {
    let (stage, _) = paid_between_two_kits().await?;
    let admin = stage.devnet.ledger_admin()?;
    close_by_hand(&stage, "new.json").await?;
    let exit = start_exit(&stage, "").await;
    admin.roll_back(Rollback::new(1, Erased::Drop)).await?;
    close_by_hand(&stage, "old.json").await?;
    admin.set_block_ms(stage.devnet.plan().spec.ledger.block_ms).await?;
    stage.see_dispute_through(0).await?;
    let ended = wait_for(None, || async { exit.exit_status().context("it still runs") }).await?;
    assert_eq!(stage.payouts(stage.devnet.address(HONEST)).await?, [PAYMENT], "{ended}");
    Ok(())
}

#[tokio::test]
async fn a_decoy_does_not_take_the_second_of_the_two_fees_that_an_exit_asks_for() -> Result<()> {
    let (stage, _) = paid_between_two_kits().await?;
    let (net, folder, fuel) = (&stage.devnet, stage.devnet.folder(HONEST), SecretKey::generate());
    std::fs::remove_file(folder.join("fuel.key"))?;
    write_key(&folder.join("fuel.key"), &fuel)?;
    let fees = 2 * net.plan().spec.terms.dispute_fee;
    net.ledger_admin()?.faucet(&[Entry::new(fees, Address::owner_only(fuel.public()))]).await?;
    let (old, new) = (ExitKit::read(&folder.join("old.json"))?, folder.join("new.json"));
    let decoy = kit_of(&stage, &old.certificate.header, 1000)?;
    let paying = kit_of(&stage, &ExitKit::read(&new)?.certificate.header, 2000)?;

    let (shown, asked) = (watch::Sender::new(old), watch::Sender::new(0));
    let (kit, count) = (shown.clone(), asked.clone());
    let ask = source_that(move || {
        count.send_modify(|it| *it += 1);
        kit.borrow().clone()
    });
    let ask = ask.await?.replace(",token", &format!(",{}/token", folder.display()));
    let exit = start_exit(&stage, &format!("--yes --least-snapshot 0 {ask}")).await;
    stage.wait_for_dispute(0).await?;
    for kit in [decoy, paying] {
        shown.send_replace(kit);
        let enough = *asked.borrow() + 10;
        asked.subscribe().wait_for(|it| *it >= enough).await?;
    }
    stage.wait_for_contest_in_the_run(2000).await?;
    wait_for_log(&exit, "keeps that fee").await;
    Ok(())
}

/// The member once signed another chain, and lost its disk. The ledger no longer takes that chain.
/// `arguments` gets the options that ask a source of that chain, and one of `new.json`.
async fn is_paid_despite_a_rival(arguments: fn(&str, &str) -> String) -> Result<()> {
    let (stage, _) = paid_between_two_kits().await?;
    let folder = stage.devnet.folder(HONEST);
    let rival = kit_of(&stage, &Header::first(&stage.devnet.plan().manifests[0]), 1_000_000)?;
    rival.write(&folder.join("rival.json"))?;
    let of_new = source_of(ExitKit::read(&folder.join("new.json"))?).await?;
    let arguments = arguments(&source_of(rival).await?, &of_new);
    stage.devnet.close_with(CHEAT, ExitKit::read(&folder.join("old.json"))?.certificate).await?;
    stage.wait_for_dispute(0).await?;

    let exit = format!("exit {arguments} {EXIT}");
    let forecast = stage.result_of(&format!("{exit} --dry-run")).await?;
    let hurry = async {
        let blocks_left = |head: &HeadStatus| head.blocks_left.is_some_and(|it| it < 880);
        stage.wait_for_head(blocks_left).await?;
        stage.see_dispute_through(0).await
    };
    let ((_, paid), ()) = tokio::try_join!(outcome_of(&stage, &exit), hurry)?;
    assert_eq!(paid["amount"], PAYMENT.to_string());
    assert_eq!(forecast["forecast"]["amount"], paid["amount"]);
    Ok(())
}

#[tokio::test]
async fn a_source_hides_no_kit_behind_a_rival_that_the_ledger_refuses() -> Result<()> {
    is_paid_despite_a_rival(|of_rival, _| format!("new.json {of_rival}")).await
}

#[tokio::test]
async fn a_source_hides_no_other_source_behind_a_rival_that_the_ledger_refuses() -> Result<()> {
    is_paid_despite_a_rival(|of_rival, of_new| format!("old.json {of_rival} {of_new}")).await
}

#[tokio::test]
async fn a_kit_hides_no_other_kit_behind_a_rival_that_the_ledger_refuses() -> Result<()> {
    is_paid_despite_a_rival(|_, _| "rival.json new.json".into()).await
}
