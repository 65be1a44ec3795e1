//! `configure` runs again over files that an operator has edited.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

use headwater_devnet::wait_for;

use super::parts::{edit, files_in, ready};
use crate::support::*;

const PAY_TOKEN: &str = "  { file = \"pay.token\", scope = \"pay\" },\n";

#[test]
fn a_later_part_is_added_and_nothing_that_was_removed_or_replaced_comes_back() {
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &configure);
    let (file, aside) = (folder.join("node.toml"), folder.join("node.old"));
    edit(&file, PAY_TOKEN, "");
    edit(&file, "# [history]\n# keep_days", "[history]\nkeep_days");
    for name in ["head.key", "fuel.key", "manifest.json"] {
        fs::rename(folder.join(name), folder.join(format!("next-{name}"))).unwrap();
        edit(&file, &format!("\"{name}\""), &format!("\"next-{name}\""));
    }
    let edited = fs::read_to_string(&file).unwrap();

    let with_tower = format!("{configure} --tower tower.example:7402");
    assert_eq!(run(&folder, &with_tower), run(&folder, &with_tower));
    let text = fs::read_to_string(&file).unwrap();
    assert!(text.strip_prefix(&edited).unwrap().starts_with("\n[tower]\n"), "{text}");
    assert_fails(&folder, &with_tower.replace("7402", "7409"), "does not fit --tower");

    let with_wallet = format!("{configure} --wallet 127.0.0.1:7403");
    run(&folder, &with_wallet);
    let added = PAY_TOKEN.replace("pay.token", "wallet.token");
    assert_eq!(fs::read_to_string(&file).unwrap().replace(&added, ""), text);
    run(&folder, "node --check");

    // Nor do the parts themselves come back.
    fs::write(&file, &edited).unwrap();
    let before = files_in(&folder);
    run(&folder, &with_wallet);
    assert_fails(&folder, &with_tower, "no longer has the watchtower");
    assert_eq!(files_in(&folder), before);

    for name in ["head.key", "fuel.key", "manifest.json"] {
        fs::copy(folder.join(format!("next-{name}")), folder.join(name)).unwrap();
    }
    for (lost, command) in
        [("node", &with_tower), ("tower/tower", &with_tower), ("wallet/wallet", &with_wallet)]
    {
        let lost = folder.join(format!("{lost}.toml"));
        fs::rename(&lost, &aside).unwrap();
        assert_fails(&folder, command, "A new one would undo your edits");
        fs::rename(&aside, &lost).unwrap();
    }
}

#[test]
fn a_token_is_added_to_a_list_of_tables_too() {
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &configure);
    let file = folder.join("node.toml");
    let table: toml::Table = headwater_files::read_toml(&file).unwrap();
    fs::write(&file, table.to_string()).unwrap();
    assert!(table.to_string().contains("[[api.tokens]]"));
    run(&folder, &format!("{configure} --wallet 127.0.0.1:7403"));
    let tokens = headwater_node::check(&file).unwrap().config.api.tokens;
    assert!(tokens.len() == 4 && tokens[3].file.ends_with("wallet.token"));
}

#[test]
fn a_later_standby_gets_no_token_that_its_partner_has_dropped() {
    let (_held, folder, configure) = ready("node.example:7401");
    let alone = format!("{configure} --wallet 127.0.0.1:7403");
    let (pair, file) = (format!("{alone},127.0.0.1:7404"), folder.join("wallet/wallet.toml"));
    run(&folder, &alone);
    edit(&file, "gateway.token", "next.token");
    let before = files_in(&folder);
    assert_fails(&folder, &pair, "has its own `api.tokens`");
    assert_fails(&folder, &format!("{alone} --account main,desk"), "does not fit --account");
    assert_eq!(files_in(&folder), before);

    edit(&file, "next.token", "gateway.token");
    edit(&file, "# named_payees", "named_payees");
    assert_eq!(run(&folder, &pair), run(&folder, &pair));
    for wallet in ["wallet", "standby"] {
        let file = folder.join(wallet).join("wallet.toml");
        headwater_wallet::Setup::load(&file).unwrap();
        let text = fs::read_to_string(file).unwrap();
        let wanted = ["\n[partner]", "file = \"partner.token\", scope", "\nnamed_payees"];
        assert!(wanted.iter().all(|it| text.contains(it)), "{text}");
    }
    assert_eq!(
        headwater_node::check(&folder.join("node.toml")).unwrap().config.api.tokens.len(),
        5
    );
}

#[tokio::test]
async fn the_watchtowers_unit_runs_the_files_as_they_were_written() {
    let (_held, folder, configure) = ready("node.example:7401");
    let mut ports = headwater_devnet::Ports::new(None);
    let place = format!("127.0.0.1:{}", ports.take(0).unwrap().1);
    run(&folder, &format!("{configure} --tower {place}"));
    let unit = include_str!("../../../deploy/headwater-tower@.service");
    assert!(!unit.contains("\nEnvironmentFile="));
    let command = unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/headwater"));
    let script = format!("cd '{}/tower' && exec '{BINARY}' {}", folder.display(), command.unwrap());
    let arguments = vec!["-c".into(), script.into()];
    let tower = headwater_devnet::Process::new("sh".as_ref(), arguments, folder.join("log"));
    tower.start().unwrap();

    let token = headwater_http::Token::read(&folder.join("tower.token")).unwrap();
    let url = format!("http://{place}/v1/status");
    let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
    let ask = async || Ok(http.get(&url).bearer_auth(token.secret()).send().await?.status());
    assert_eq!(wait_for(Some(&tower), ask).await.unwrap(), 200);
}

#[tokio::test]
async fn a_backup_from_before_a_change_of_keys_is_refused() {
    let net = Net::funded(spec(2)).await;
    let backup = net.root().join("backup");
    fs::create_dir(&backup).unwrap();
    for name in ["head.key", "fuel.key", "manifest.json"] {
        fs::copy(net.folder(member(1)).join(name), backup.join(name)).unwrap();
    }
    crate::amending::replace_keys_of_member_1(&net).await;
    let configure = format!("configure card.json --ledger {}", net.plan().ledger_url());
    // A ledger that is slow to answer draws only a warning.
    let is_refused = async || {
        let error = try_run(&backup, &configure).unwrap_err();
        anyhow::ensure!(error.contains("an amendment has replaced head.key"), "{error}");
        Ok(())
    };
    wait_for(None, is_refused).await.unwrap();
}

#[test]
fn a_file_that_is_added_to_keeps_its_owner_its_mode_and_any_link_to_it() {
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &configure);
    let (link, file) = (folder.join("node.toml"), folder.join("managed.toml"));
    fs::rename(&link, &file).unwrap();
    symlink("managed.toml", &link).unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
    // Only root can give a file away.
    let _ = chown(&file, Some(1), Some(2));
    let access = || link.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();

    run(&folder, &format!("{configure} --tower tower.example:7402"));
    assert_eq!(access(), before);
    assert!(link.is_symlink() && fs::read_to_string(file).unwrap().contains("\n[tower]\n"));
}

/// Moves a part's folder away, names its token anew, and runs the same command again.
fn is_made_again_after_a_new_token(part: &str) -> bool {
    let (_held, folder, configure) = ready("node.example:7401");
    let (command, token) =
        (format!("{configure} --{part} 127.0.0.1:7402"), format!("{part}.token"));
    run(&folder, &command);
    fs::remove_dir_all(folder.join(part)).unwrap();
    fs::rename(folder.join(&token), folder.join("next.token")).unwrap();
    edit(&folder.join("node.toml"), &token, "next.token");
    let before = files_in(&folder);
    let _ = try_run(&folder, &command);
    files_in(&folder) != before
}

#[test]
fn a_watchtower_whose_token_has_another_name_is_not_made_again() {
    assert!(!is_made_again_after_a_new_token("tower"));
}

#[test]
#[should_panic(expected = "known issue: a wallet whose token has another name is made again")]
fn nor_is_such_a_wallet() {
    assert!(
        !is_made_again_after_a_new_token("wallet"),
        "known issue: a wallet whose token has another name is made again"
    );
}
