//! What `configure` writes for a watchtower and wallets, with nothing running.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use headwater_devnet::Plan;
use tempfile::TempDir;

use super::{CARDS, sign_card, start_card};
use crate::support::*;

const PARTS: &str = "--api node.example:7400 --tower [2001:db8::1]:7402 \
                     --wallet one.example:7403,192.0.2.7:7403 --account desk,payroll";

/// The first firm's folder, and its command with no options. No ledger runs at the plan's port.
pub fn ready(address: &str) -> ((TempDir, Plan), PathBuf, String) {
    let (root, plan) = (folder_for_processes(), Plan::new(spec(2)).unwrap());
    let [folder, other] = [0, 1].map(|firm| start_card(root.path(), firm, address));
    [&folder, &other].into_iter().for_each(|it| sign_card(it));
    run(&folder, &format!("manifest new {CARDS} --ledger {}", plan.ledger_id));
    let command = format!("configure {CARDS} --ledger {}", plan.ledger_url());
    ((root, plan), folder, command)
}

#[track_caller]
pub fn edit(file: &Path, old: &str, new: &str) {
    let text = fs::read_to_string(file).unwrap();
    assert!(text.contains(old), "{text} lacks {old}");
    fs::write(file, text.replacen(old, new, 1)).unwrap();
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = folder.read_dir().unwrap().map(|it| it.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

#[test]
fn each_folder_has_only_its_own_secrets_and_they_are_private() {
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &format!("{configure} {PARTS}"));
    run(&folder, "node --check");
    let mut holders: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (path, contents) in files_in(&folder) {
        if path.extension().is_some_and(|it| it == "key" || it == "token") {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{path:?}");
            let name = path.strip_prefix(&folder).unwrap().display().to_string();
            holders.entry(contents).or_default().push(name);
        }
    }
    let shared = holders.into_values().filter(|it| it.len() > 1).map(|it| it.join(" "));
    let mut shared = Vec::from_iter(shared);
    shared.sort();
    assert_eq!(
        shared,
        [
            "standby/accounts/desk.key wallet/accounts/desk.key",
            "standby/accounts/payroll.key wallet/accounts/payroll.key",
            "standby/gateway.token wallet/gateway.token",
            "standby/monitor.token wallet/monitor.token",
            "standby/node.token standby.token",
            "standby/partner.token wallet/partner.token",
            "standby/wallet-tls.key wallet/wallet-tls.key",
            "tower/tower.token tower.token",
            "wallet/node.token wallet.token",
        ]
    );
    for (file, listen) in [
        ("node.toml", "0.0.0.0:7400"),
        ("tower/tower.toml", "[2001:db8::1]:7402"),
        ("standby/wallet.toml", "192.0.2.7:7403"),
    ] {
        let text = fs::read_to_string(folder.join(file)).unwrap();
        assert!(text.contains(&format!("listen = \"{listen}\"\ntls = ")), "{text}");
    }
}

#[test]
fn a_rerun_finishes_the_work_and_replaces_nothing() {
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &configure);
    let (plain, full) = (files_in(&folder), format!("{configure} {PARTS}"));
    assert_fails(&folder, &full, "node.toml exists already");
    assert_eq!(files_in(&folder), plain);
    fs::remove_file(folder.join("node.toml")).unwrap();
    let (first, whole) = (run(&folder, &full), files_in(&folder));
    assert_eq!(whole[&folder.join("pay.token")], plain[&folder.join("pay.token")]);
    assert_eq!((run(&folder, &full), files_in(&folder)), (first.clone(), whole.clone()));

    // As if it was killed between the wallets' key and their certificate.
    for unwritten in "node.toml wallet.token standby.token wallet/wallet.toml standby/wallet.toml \
                      wallet/wallet.pem standby/wallet.pem standby/wallet-tls.key"
        .split(' ')
    {
        fs::remove_file(folder.join(unwritten)).unwrap();
    }
    assert_eq!(run(&folder, &full), first);
    let again = files_in(&folder);
    let is_kept = |(path, contents): (&PathBuf, &Vec<u8>)| again[path] == *contents;
    assert!(whole.iter().filter(|it| !it.0.ends_with("wallet.pem")).all(is_kept));

    // A key that is lost, or that has gone to its machine, gets no other in its place.
    fs::remove_file(folder.join("tower/tower-fuel.key")).unwrap();
    assert_fails(&folder, &full, "tower-fuel.key is missing");
    for moved in ["tower", "wallet"] {
        fs::remove_dir_all(folder.join(moved)).unwrap();
    }
    let left = files_in(&folder);
    assert!(run(&folder, &full)["tower"].is_null());
    assert_eq!(files_in(&folder), left);

    fs::remove_file(folder.join("node.toml")).unwrap();
    let elsewhere = full.replace("node.example", "other.example");
    assert_fails(&folder, &elsewhere, "api.pem does not name other.example");
    fs::remove_file(folder.join("standby.token")).unwrap();
    assert_fails(&folder, &full, "a standby needs the keys");
}

#[test]
fn an_account_keeps_its_address_with_a_new_key_and_no_journal() {
    let (_held, folder, configure) = ready("node.example:7401");
    let full = format!("{configure} {PARTS}");
    let first = run(&folder, &full);
    let address = || {
        let wallet = headwater_wallet::Setup::load(&folder.join("wallet/wallet.toml"));
        wallet.unwrap().addresses()["desk"]
    };
    let before = address();
    run(&folder, "keygen new.key");
    for wallet in ["wallet", "standby"] {
        fs::copy(folder.join("new.key"), folder.join(wallet).join("accounts/desk.key")).unwrap();
    }
    assert_eq!(address(), before);
    fs::remove_file(folder.join("wallet/wallet.toml")).unwrap();
    assert_eq!((run(&folder, &full), address()), (first, before));
}

#[test]
fn parts_that_could_not_reach_each_other_are_refused() {
    let (_held, folder, configure) = ready("a.example:7401,b.example:7401,c.example:7401");
    let before = files_in(&folder);
    for (options, complaint) in [
        ("--tower 127.0.0.1:7402", "cannot all reach a loopback"),
        ("--tower 0.0.0.0:7402", "nobody can call"),
        ("--tower b.example:7404", "given to two servers"),
        ("--tower https://t.example:7402", "not a host and port"),
        ("--wallet w.example:7403", "give the node's host in --api"),
        ("--wallet a.example:7403,127.0.0.1:7403", "its partner's loopback"),
        ("--wallet a.example:7403,b.example:7403,c.example:7403", "a second for a standby"),
        ("--wallet a.example:7403 --account desk,desk", "given twice"),
        ("--wallet a.example:7403 --account ../desk", "letters, digits"),
        ("--account desk", "--wallet"),
    ] {
        let mut command = std::process::Command::new(BINARY);
        command.current_dir(&folder).args(format!("{configure} {options}").split(' '));
        let output = command.output_in_time().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(complaint), "{options}: {said}");
    }
    assert_eq!(files_in(&folder), before);
}

#[test]
fn a_card_whose_key_has_gone_gets_no_new_one() {
    let root = tempfile::tempdir().unwrap();
    let (folder, funds) = (root.path(), run(root.path(), "keygen funds.key")["public_key"].take());
    let card = format!("card new card.json --funds {} --address localhost:7401", text(&funds));
    assert_fails(folder, &format!("{card} --head-key mistyped.key"), "mistyped.key");
    assert_eq!(run(folder, &card), run(folder, &card));
    fs::remove_file(folder.join("head.key")).unwrap();
    assert_fails(folder, &card, "head.key");
    assert!(!folder.join("head.key").exists() && !folder.join("mistyped.key").exists());
}
