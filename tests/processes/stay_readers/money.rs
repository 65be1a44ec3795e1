//! Deposits, withdrawals and changes of key, across a stay and after it.

use anyhow::{Result, ensure};
use headwater_devnet::wait_for;
use headwater_ledger_net::DepositState;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_stayers_commands_need_no_new_manifest_and_repeat_nothing() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, payee) = (Desk::of(&net, 0), net.address(member(1)));
    let commands = [
        "deposit 5000 --id in".to_owned(),
        "withdraw 300 --id out".to_owned(),
        format!("pay {payee} 20 --id rent"),
    ];
    let run_all = |suffix: &str| {
        let run = |it: &String| desk.ask(&format!("{it}{suffix} --key funds.key")).unwrap();
        commands.iter().map(run).map(|it| it["id"].clone()).collect::<Vec<_>>()
    };
    let before = run_all("");
    stay(&net, &[LOST]).await?;
    assert_eq!(run_all(""), before);
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 4680);
    assert_ne!(run_all("-2"), before);
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 2 * 4680);

    let (own, lost) = (net.head_address(member(0)), net.address(member(LOST)));
    assert_says(desk.ask(&format!("deposit 5000 --to {lost} --key funds.key")), "paid that");
    net.ledger_admin()?.faucet(&[Entry { asset: EUR, ..Entry::new(150, own.plain()) }]).await?;
    desk.ask(&format!("deposit 1.50 --asset EUR --from {own} --prepare cold.json")).unwrap();
    try_run(&desk.folder, "sign cold.json --key funds.key --yes").unwrap();
    assert_eq!(desk.ask("send cold.json").unwrap()["stage"], "credited");
    assert_eq!(net.balance_in(member(0), EUR).await?, DEPOSIT + 150);

    let account = Address::new(own.plain().owner, Some(SecretKey::generate().public()));
    let new_key = SecretKey::generate().public();
    desk.ask(&format!("rekey {account} --new-key {new_key} --key funds.key")).unwrap();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_else_enters_the_new_life_until_its_operator_names_it() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, payee) = (Desk::of(&net, 0), net.address(member(1)));
    funded_key(&net, "own.key").await?;
    std::fs::copy(net.folder(member(LOST)).join("funds.key"), desk.folder.join("lost.key"))?;
    let next = stay(&net, &[LOST]).await?;

    let commands = ["deposit 5000".to_owned(), format!("pay {payee} 20 --id rent")];
    for command in &commands {
        assert_says(desk.ask(&format!("{command} --key own.key")), "amend fetch");
    }
    desk.run("amend fetch next.json").unwrap();
    assert_eq!(headwater_files::read_manifest(&desk.folder.join("next.json"))?, next);
    for command in &commands {
        desk.ask(&format!("{command} --key own.key --manifest next.json")).unwrap();
    }
    for manifest in ["manifest.json", "next.json"] {
        assert_says(
            desk.ask(&format!("deposit 5000 --key lost.key --manifest {manifest}")),
            "a stay",
        );
    }
    // Signatures alone lead into no life, even for a stayer.
    let unled = format!("pay {payee} 20 --id unled --key funds.key {}", desk.node);
    assert_says(try_run(&desk.folder, &unled), "main ledger's URL");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_the_stay_refunds_is_never_called_credited() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, admin, ledger) = (Desk::of(&net, 0), net.ledger_admin()?, net.ledger_client());
    let (head, owner) = (net.plan().manifests[0].head_id(), net.address(member(0)).owner);
    let (before, absorbed) =
        (on_ledger(&net, owner, Asset::COIN).await?, ledger.head(head).await?.unwrap().absorbed);
    admin.set_block_ms(BY_HAND_BLOCK_MS).await?;
    let command = format!("deposit 5000 --id top-up --key funds.key --fee 1 {}", desk.node);
    let deposit = desk.in_background(&command);
    let is_absorbed = || async {
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
        admin.mine(1).await?;
        ensure!(ledger.head(head).await?.unwrap().absorbed > absorbed);
        Ok(())
    };
    wait_for(None, is_absorbed).await?;
    let next = stay(&net, &[LOST]).await?;
    assert_eq!(next.beginning().unwrap().refunds, 1);
    assert_says(deposit.await, "still on the main ledger");
    assert_eq!(on_ledger(&net, owner, Asset::COIN).await?, before - 1);
    assert_eq!(net.balance(member(0)).await?, DEPOSIT);

    assert_eq!(desk.run(&command).unwrap()["stage"], "credited");
    assert_eq!(net.balance(member(0)).await?, DEPOSIT + 5000);
    let (client, address) = (net.client(member(0))?, net.address(member(0)));
    let feed = client.payments(&address, &Default::default()).await?.payments;
    assert_eq!(Vec::from_iter(feed.iter().map(|it| it.amount)), [DEPOSIT, 5000]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_the_old_life_never_took_comes_back_before_its_deadline() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, ledger) = (Desk::of(&net, 0), net.ledger_client());
    let own = net.head_address(member(0));
    desk.ask(&format!("deposit 5000 --from {own} --prepare cold.json")).unwrap();
    try_run(&desk.folder, "sign cold.json --key funds.key --yes").unwrap();
    stay(&net, &[LOST]).await?;

    // The new life's members never see it, so only its payer takes it back.
    let id = {
        assert_says(desk.ask("send cold.json --timeout 3"), "still under way");
        let file: Value = headwater_files::read_json(&desk.folder.join("cold.json"))?;
        serde_json::from_value::<headwater_format::Transfer>(file["transfers"][0].clone())?.id()
    };
    assert_eq!(
        desk.run(&format!("deposit --recover {id} --key funds.key")).unwrap()["stage"],
        "refunded"
    );
    let found = ledger.deposit(id).await?.unwrap();
    assert!(found.state == DepositState::Recovered && found.height < found.deposit.deadline);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_firms_lists_are_paid_in_the_next_life_unless_the_stay_undid_them() -> Result<()> {
    let net = with_money(with_euros(3)).await?;
    let (desk, payees) = (Desk::of(&net, LOST), [(); 4].map(|()| SecretKey::generate().public()));
    net.ledger_admin()?.set_block_ms(BY_HAND_BLOCK_MS).await?;
    let withdraw = |desk: &Desk, name: &str, payees: &[PublicKey]| {
        let row = |it: &PublicKey| format!("{it},{},10\n", Address::owner_only(*it));
        let rows: String = payees.iter().map(row).collect();
        std::fs::write(desk.folder.join("rows.csv"), format!("id,to,amount\n{rows}")).unwrap();
        let reports = desk.ask("withdraw --csv rows.csv --no-wait --key funds.key").unwrap();
        std::fs::write(desk.folder.join(name), reports.to_string()).unwrap();
    };
    withdraw(&desk, "kept.json", &payees[..2]);
    let last = net.client(member(0))?.latest_snapshot().await?;
    net.members().for_each(|(_, process)| process.kill());
    land_stay(&net, &last, &[LOST]).await?;
    make_final(&net).await?;

    let claim =
        |name| desk.run(&format!("claim --lists {name} --key funds.key --manifest manifest.json"));
    assert_eq!(claim("kept.json").unwrap()["lists"], serde_json::json!([0]));
    for payee in &payees[..2] {
        assert_eq!(on_ledger(&net, *payee, Asset::COIN).await?, 10);
    }

    // Reports of a list that a stay has undone, whose number another list then took.
    let undone = std::fs::read_to_string(desk.folder.join("kept.json"))?;
    let next = newest_manifest(&net).await?;
    [0, 1].iter().try_for_each(|&it| net.member(member(it)).start())?;
    wait_for_life(&net, &next).await?;
    let stayer = Desk::of(&net, 0);
    withdraw(&stayer, "own.json", &payees[2..]);
    stayer.ask("withdraw --follow 1 --key funds.key").unwrap();
    let mut reports: Value = serde_json::from_str(&undone)?;
    for report in reports["payments"].as_array_mut().unwrap() {
        (report["payout"]["number"], report["payout"]["entry"]) = (1.into(), Value::Null);
    }
    std::fs::write(desk.folder.join("undone.json"), reports.to_string())?;
    assert_says(claim("undone.json"), "stay unpaid");
    Ok(())
}
