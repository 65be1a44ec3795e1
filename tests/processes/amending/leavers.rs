//! A firm that has left still shows what it saved before the agreement, and nothing later.

use super::*;

#[tokio::test]
async fn a_firm_that_has_left_shows_its_history_up_to_the_agreement() {
    let net = Net::funded(spec(3)).await;
    let before = net.prepare(member(0), Output::new(5, net.address(member(1)))).await.unwrap();
    let leaver = net.client(member(1)).unwrap();
    let answer = leaver.submit(&encode(&before), Duration::from_secs(30)).await.unwrap();
    let Answer::Saved { snapshot } = answer else { panic!("{answer:?}") };
    let approve = propose(&net, "next.json", "--leave 1");
    at(&net, 1, &format!("{approve} --most-owned {}", 2 * DEPOSIT)).unwrap();
    at(&net, 2, &approve).unwrap();
    let paid = finish(&net, &approve, 0, 1).await;
    let stayer = net.client(member(0)).unwrap();
    let mut later = Vec::new();
    for id in paid {
        let Answer::Saved { snapshot } = stayer.lookup(id).await.unwrap() else { panic!() };
        let header = stayer.snapshot(snapshot).await.unwrap().header;
        later.extend(header.next().map(|_| (id, snapshot)));
    }
    net.members().for_each(|(_, process)| process.kill());
    net.member(member(1)).start().unwrap();
    net.wait_for_status(member(1), |it| it.halted.is_some() && it.saved >= snapshot).await;

    assert_eq!(leaver.lookup(before.id()).await.unwrap(), answer);
    leaver.snapshot(snapshot).await.unwrap();
    let first = leaver.manifest().await.unwrap().first().clone();
    assert_eq!(leaver.receipt(before.id()).await.unwrap().verify(&first, None), Ok(snapshot));
    let payee = net.address(member(1));
    let feed = leaver.payments(&payee, &Default::default()).await.unwrap();
    assert!(!feed.payments.is_empty() && !feed.caught_up);

    assert_refused(at(&net, 1, "archive save archive"), "ends where all agreed");
    let archived = run(net.root(), &format!("archive verify archive {}", net.naming()))["last"]
        .as_u64()
        .unwrap();
    assert!((snapshot..later[0].1).contains(&archived));
    let statement = format!("statement --owner {} --to {snapshot} --archive archive", payee.owner);
    run(net.root(), &format!("{statement} {}", net.naming()));

    let (id, snapshot) = later[0];
    assert!(feed.payments.iter().all(|it| it.snapshot < snapshot));
    let refusals = [
        leaver.lookup(id).await.err(),
        leaver.receipt(id).await.err(),
        leaver.snapshot(snapshot).await.err(),
        leaver.barrier().await.err(),
    ];
    for refusal in refusals {
        assert!(
            refusal.as_ref().is_some_and(|it| it.to_string().contains("vouches")),
            "{refusal:?}"
        );
    }
}

#[tokio::test]
async fn a_leaver_on_a_backup_from_before_the_agreement_says_that_its_records_stop_short() {
    let net = Net::funded(spec(3)).await;
    let (node, data) = (net.member(member(1)), net.data_folder(member(1)));
    let backup = net.root().join("backup");
    node.stop().await.unwrap();
    let copied = std::process::Command::new("cp").arg("-a").args([&data, &backup]).status();
    assert!(copied.unwrap().success());
    node.start().unwrap();
    net.wait_until_all_saving().await.unwrap();
    net.send(0, 1, 7).await;
    let approve = propose(&net, "next.json", "--leave 1");
    at(&net, 1, &format!("{approve} --most-owned {}", 2 * DEPOSIT)).unwrap();
    at(&net, 2, &approve).unwrap();
    finish(&net, &approve, 0, 1).await;
    let is_called_short = async || {
        let has_left = headwater_client::api::Membership::Left;
        net.wait_for_status(member(1), |it| it.membership == has_left && it.saved > 0).await;
        let history = || async {
            let history = net.client(member(1))?.status().await?.history;
            anyhow::ensure!(!history.are_figures_old);
            Ok(history)
        };
        let troubles = wait_for(Some(node), history).await.unwrap().troubles;
        troubles.iter().any(|it| it.contains("stop short"))
    };
    assert!(!is_called_short().await);

    node.kill();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(backup, data).unwrap();
    node.start().unwrap();
    let is_short = is_called_short().await;
    assert_refused(at(&net, 1, "archive save archive"), "stop short");
    assert!(is_short);
}

#[tokio::test]
async fn old_receipts_verify_while_a_firm_with_new_keys_is_leaving() {
    let net = Net::funded(spec(3)).await;
    let paid = net.prepare(member(0), Output::new(5, net.address(member(1)))).await.unwrap();
    let snapshot = net.save(member(0), &paid).await.unwrap();
    let folder = net.folder(member(1));
    let card = card(&folder, "new-", &net.plan().member(member(1)).peer_address());
    let approve = propose(&net, "keys.json", &format!("--card {}", card.display()));
    let next_keys = "next_head_key = \"new-head.key\"\nnext_fuel_key = \"new-fuel.key\"\n";
    edit_settings(&net, 1, |settings| format!("{next_keys}{settings}"));
    fuel(&net, &folder.join("new-fuel.key")).await;
    [1, 2].into_iter().for_each(|index| _ = at(&net, index, &approve).unwrap());
    finish(&net, &approve, 0, 1).await;

    let client = net.client(member(0)).unwrap();
    let in_force = async || client.newest_manifest().await.unwrap().on_its_word();
    let (manifest, approve) = (in_force().await, propose(&net, "leave.json", "--leave 1"));
    at(&net, 1, &format!("{approve} --most-owned {}", 2 * DEPOSIT)).unwrap();
    [0, 2].into_iter().for_each(|index| _ = at(&net, index, &approve).unwrap());
    while let receipt = client.receipt(paid.id()).await
        && in_force().await == manifest
    {
        assert_eq!(receipt.unwrap().verify(&manifest, None), Ok(snapshot));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
