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

const TOKENS: &str = "read.token pay.token admin.token";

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

pub fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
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
    assert_fails(&folder, &full, "node.toml is missing");
    TOKENS.split(' ').for_each(|it| fs::remove_file(folder.join(it)).unwrap());
    let (first, whole) = (run(&folder, &full), files_in(&folder));
    assert_eq!((run(&folder, &full), files_in(&folder)), (first.clone(), whole.clone()));

    // As if it was killed between the wallets' key and their certificate.
    let unwritten = "node.toml tower/tower.toml tower.token wallet.token standby.token wallet/wallet.toml \
                     standby/wallet.toml wallet/wallet.pem standby/wallet.pem standby/wallet-tls.key";
    for unwritten in unwritten.split(' ').chain(TOKENS.split(' ')) {
        fs::remove_file(folder.join(unwritten)).unwrap();
    }
    assert_eq!(run(&folder, &full), first);
    let again = files_in(&folder);
    let is_kept = |(path, contents): (&PathBuf, &Vec<u8>)| again[path] == *contents;
    let is_new = |path: &Path| TOKENS.split(' ').chain(["wallet.pem"]).any(|it| path.ends_with(it));
    assert!(whole.iter().filter(|it| !is_new(it.0)).all(is_kept));

    // As if it was killed after the node's file.
    for unwritten in ["tower/tower.toml", "tower.token", "standby/wallet.toml", "standby.token"] {
        fs::remove_file(folder.join(unwritten)).unwrap();
    }
    assert_eq!((run(&folder, &full), files_in(&folder)), (first.clone(), again));

    // A key that is lost, or that has gone to its machine, gets no other in its place.
    fs::remove_file(folder.join("tower/tower-fuel.key")).unwrap();
    assert_fails(&folder, &full, "tower-fuel.key is missing");
    for moved in ["tower", "wallet"] {
        fs::remove_dir_all(folder.join(moved)).unwrap();
    }
    let left = files_in(&folder);
    assert!(run(&folder, &full)["tower"].is_null());
    assert_eq!(files_in(&folder), left);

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
    for unwritten in ["wallet/wallet.toml", "wallet.token"] {
        fs::remove_file(folder.join(unwritten)).unwrap();
    }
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
fn a_group_on_several_machines_is_not_set_up_beside_the_funds_key() {
    let (_held, folder, configure) = ready("a.example:7401,b.example:7401,c.example:7401");
    let before = files_in(&folder);
    assert_fails(&folder, &configure, "offline/funds.key is the funds key");
    assert_eq!(files_in(&folder), before);
    fs::rename(folder.join("offline/funds.key"), folder.join("cold")).unwrap();
    assert_fails(&folder, &configure, "cold is the funds key");
    fs::remove_file(folder.join("cold")).unwrap();
    run(&folder, &configure);
}

#[test]
fn a_private_address_is_not_widened() {
    let (_held, folder, configure) = ready("10.0.0.1:7401,[fd00::2]:7401,192.0.2.3:7401");
    fs::remove_dir_all(folder.join("offline")).unwrap();
    run(&folder, &format!("{configure} --group 192.0.2.1:7404,[2001:db8::2]:7404,c.example:7404"));
    for (node, wanted) in [
        ("a", "10.0.0.1:7401 192.0.2.1:7404"),
        ("b", "[fd00::2]:7401 [2001:db8::2]:7404"),
        ("c", "0.0.0.0:7401 0.0.0.0:7404"),
    ] {
        let config =
            headwater_node::check(&folder.join(format!("node-{node}.toml"))).unwrap().config;
        assert_eq!(format!("{} {}", config.listen, config.group.unwrap().listen), wanted);
    }
}

#[test]
fn a_key_in_the_path_of_the_ledgers_url_is_not_for_all_to_read() {
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &format!("{configure}/gateway-key"));
    assert_eq!(folder.join("node.toml").metadata().unwrap().permissions().mode() & 0o077, 0);
}

/// Python's `ssl` is OpenSSL, as in curl and Node.js.
#[test]
fn openssl_trusts_all_the_certificates_from_one_file() {
    const HANDSHAKES: &str = "
import ssl
stems = {'api.pem': 'api.key', 'tower/tower.pem': 'tower/tower-tls.key', 'wallet/wallet.pem': 'wallet/wallet-tls.key'}
trusting = ssl.create_default_context(cadata=''.join(open(it).read() for it in stems))
for files in stems.items():
    serving, there, back = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.MemoryBIO(), ssl.MemoryBIO()
    serving.load_cert_chain(*files)
    client, server = trusting.wrap_bio(back, there, server_hostname='127.0.0.1'), serving.wrap_bio(there, back, True)
    for side in [client, server] * 3:
        try: side.do_handshake()
        except ssl.SSLWantReadError: pass
    client.do_handshake()
";
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &format!("{configure} --tls --tower 127.0.0.1:7402 --wallet 127.0.0.1:7403"));
    let mut python = std::process::Command::new("python3");
    let output = python.current_dir(&folder).args(["-c", HANDSHAKES]).output_in_time().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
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
