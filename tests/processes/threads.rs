//! A time in which the system lets no thread be started costs no process its life.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use headwater_devnet::{Process, Spec, wait_for};
use headwater_files::{KIT_FILE, UNREAD_KIT_FILE};
use rustix::process::{Resource, getrlimit, getuid};

use crate::support::*;

/// In blocks. It does not end until the test mines them.
const LONG_WINDOW: u64 = 900;

/// For `setpriv`. The limit does not bind root, so then it is another user, who may use root's files.
fn as_limited_user() -> &'static [&'static str] {
    match getuid().is_root() {
        true => &["--reuid=65534", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"],
        false => &[],
    }
}

fn limit_threads(process: &Process, most: Option<u64>) {
    let pid = process.pid().expect("it is running").to_string();
    let limit = format!("--nproc={}:", most.map_or("unlimited".into(), |it| it.to_string()));
    let mut command = Command::new("setpriv");
    command.args(as_limited_user()).args(["prlimit", "--pid", &pid, &limit]);
    assert!(command.status().unwrap().success());
}

#[tokio::test]
async fn a_node_its_watchtower_and_the_ledger_go_on_working_with_no_new_thread() {
    let net = Net::funded(Spec { towers: true, ..spec(2) }).await;
    let limited = [net.ledger().unwrap(), &net.towers()[0], net.member(member(0))].map(|it| {
        it.kill();
        it.through("setpriv", as_limited_user())
    });
    limited.iter().for_each(|it| it.start().unwrap());
    net.wait_until_all_saving().await.unwrap();
    net.send(0, 1, 1).await;
    // Threads that are not kept have ended by then.
    tokio::time::sleep(Duration::from_secs(1)).await;

    limited.iter().for_each(|it| limit_threads(it, Some(1)));
    for _ in 0..15 {
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert!(limited.iter().all(|it| it.pid().is_some()));
        net.send(0, 1, 1).await;
    }
    limited.iter().for_each(|it| limit_threads(it, getrlimit(Resource::Nproc).current));
    net.send(0, 1, 1).await;
}

/// An exit from a head whose nodes are gone. One file beside the kit is damaged, so it is read again and again.
async fn head_and_exit() -> (Net, Process) {
    let mut spec = spec(2);
    spec.terms.window_blocks = LONG_WINDOW;
    let net = Net::funded(spec).await;
    let (folder, data) = (net.folder(member(0)), net.data_folder(member(0)));
    let kit = net.client(member(0)).unwrap().exit_kit().await.unwrap();
    net.members().for_each(|(_, node)| node.kill());
    kit.write(&data.join(KIT_FILE)).unwrap();
    std::fs::write(data.join(UNREAD_KIT_FILE), "damaged").unwrap();
    let (at, ledger) = (folder.display(), net.plan().ledger_url());
    let arguments = format!(
        "exit {} --key {at}/funds.key --fuel-key {at}/fuel.key --ledger {ledger} --yes --least-snapshot 0",
        data.join(KIT_FILE).display()
    );
    let arguments = arguments.split(' ').map(Into::into).collect();
    (net, Process::new(BINARY.as_ref(), arguments, folder.join("exit.log")))
}

#[tokio::test]
async fn an_exit_goes_on_to_its_payout_with_no_new_thread() {
    let (net, exit) = head_and_exit().await;
    let exit = exit.through("setpriv", as_limited_user());
    exit.start().unwrap();
    wait_for_log(&exit, "the head is").await;
    limit_threads(&exit, Some(1));
    // Long enough for some more reads of the folder.
    tokio::time::sleep(Duration::from_secs(3)).await;
    net.ledger_admin().unwrap().mine(LONG_WINDOW).await.unwrap();
    let status = wait_for(None, || async { exit.exit_status().context("it runs on") }).await;
    let log = std::fs::read_to_string(exit.log()).unwrap();
    assert!(status.unwrap().success() && !log.contains("panicked"), "{log}");
    assert!(log.contains("The payout is final"), "{log}");
}

#[tokio::test]
async fn an_exit_that_can_start_no_thread_at_all_says_so() {
    let (_net, exit) = head_and_exit().await;
    let exit = exit.through("prlimit", &["--nproc=1"]).through("setpriv", as_limited_user());
    exit.start().unwrap();
    let status = wait_for(None, || async { exit.exit_status().context("it runs on") }).await;
    let log = std::fs::read_to_string(exit.log()).unwrap();
    assert!(status.unwrap().code() == Some(1) && log.contains("limit on processes"), "{log}");
}

fn files_that_say(text: &str, path: &Path) -> Vec<String> {
    match path.read_dir() {
        Ok(all) => all.flatten().flat_map(|it| files_that_say(text, &it.path())).collect(),
        Err(_) if path.ends_with("tests.rs") || path.extension() != Some("rs".as_ref()) => {
            Vec::new()
        }
        Err(_) => {
            let code = std::fs::read_to_string(path).unwrap();
            let has_it = code.split("#[cfg(test)]\nmod tests {").next().unwrap().contains(text);
            Vec::from_iter(has_it.then(|| path.display().to_string()))
        }
    }
}

/// These panic if no thread can be started. Only a runtime with kept threads may use Tokio's pool.
#[test]
fn the_code_of_guards_has_no_call_that_needs_a_new_thread() {
    let with_kept_threads =
        ["history/bucket.rs", "history/offsite/mod.rs", "net/src/server.rs", "net/src/threads.rs"];
    let parts = "files head http ledger-net node release server state store tower";
    for call in ["spawn_blocking", "tokio::fs", "lookup_host", "thread::spawn(", "scope.spawn("] {
        let folders = parts.split(' ').map(|it| format!("crates/{it}/src"));
        let folders =
            folders.chain(["exit", "node.rs", "watch.rs"].map(|it| format!("src/commands/{it}")));
        let mut found = Vec::from_iter(folders.flat_map(|it| files_that_say(call, it.as_ref())));
        let may = |file: &str| with_kept_threads.iter().any(|it| file.ends_with(it));
        found.retain(|file| call != "spawn_blocking" || !may(file));
        assert!(found.is_empty(), "{call} is in {found:?}: use `headwater_threads`");
    }
}
