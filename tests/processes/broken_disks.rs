//! A node that starts on a disk which is readable, and broken in some other way.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use headwater_client::api::{Condition, ErrorCode};
use headwater_devnet::{Process, wait_for};
use headwater_files::KIT_FILE;
use headwater_format::encode;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::support::*;

/// Both members are down, and member 0 has no exit kit. Returns the snapshot that they saved last.
async fn stopped_pair() -> (Net, u64) {
    let (net, saved) = stopped_pair_with_kits().await;
    fs::remove_file(net.data_folder(member(0)).join(KIT_FILE)).unwrap();
    (net, saved)
}

async fn stopped_pair_with_kits() -> (Net, u64) {
    let net = Net::funded(spec(2)).await;
    let saved = net.send(0, 1, 5).await;
    for (_, process) in net.members() {
        process.stop().await.unwrap();
    }
    (net, saved)
}

async fn certified(net: &Net, node: &Process) -> Option<u64> {
    let client = net.client(member(0)).unwrap();
    wait_for(Some(node), || async { Ok(client.status().await?.member.certified) }).await.unwrap()
}

#[tokio::test]
async fn a_node_that_cannot_write_its_folder_has_the_certificate_of_its_log_and_goes_on_once_it_can()
 {
    let (net, saved) = stopped_pair().await;
    let set_mode = |mode| {
        let done =
            Command::new("chmod").args(["-R", mode]).arg(net.data_folder(member(0))).status();
        assert!(done.unwrap().success());
    };
    set_mode("a-w");
    let config = net.folder(member(0)).join("node.toml");
    let mut command: Vec<OsString> = vec![BINARY.into(), "node".into(), config.into()];
    if rustix::process::geteuid().is_root() {
        command.splice(..0, ["setpriv".into(), "--bounding-set=-dac_override".into()]);
    }
    let node = Process::new(Path::new(&command[0]), command[1..].into(), net.root().join("log"));
    node.start().unwrap();
    let found = certified(&net, &node).await;
    wait_for_log(&node, "the disk cannot be written").await;
    set_mode("u+w");
    assert!(found >= Some(saved), "{found:?}");

    net.member(member(1)).start().unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Saving).await;
    assert!(net.send(0, 1, 2).await > saved);
}

/// A limit on the size of its files makes the kernel itself fail a write, also one that io_uring has.
#[tokio::test]
async fn a_write_that_the_kernel_fails_backs_no_signature_and_is_made_again() {
    let (net, _) = stopped_pair().await;
    let config = net.folder(member(0)).join("node.toml");
    let script = format!("trap '' XFSZ; exec {BINARY} node {} &> >(cat)", config.display());
    let node =
        Process::new(Path::new("bash"), vec!["-c".into(), script.into()], net.root().join("log"));
    let limit_files = |current| {
        let pid = Pid::from_raw(node.pid().unwrap() as i32);
        prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    };
    node.start().unwrap();
    net.member(member(1)).start().unwrap();
    certified(&net, &node).await;
    net.wait_until_saving(member(1)).await.unwrap();
    let saved = net.send(1, 0, 2).await;
    let payment = headwater_format::Output::new(1, net.address(member(0)));
    let transfer = net.prepare(member(1), payment).await.unwrap();
    // Had the closing frame failed, the next append would go to the log's thread.
    let (data, since) = (net.data_folder(member(0)), SystemTime::now());
    let has_rested = || async {
        anyhow::ensure!(fs::metadata(data.join("rested-at"))?.modified()? > since, "not yet");
        Ok(())
    };
    wait_for(Some(&node), has_rested).await.unwrap();

    limit_files(Some(0));
    let peer = net.client(member(1)).unwrap();
    let answer = peer.submit(&encode(&transfer), Duration::from_secs(2)).await.unwrap();
    assert_eq!(answer, headwater_format::Answer::Pending);
    wait_for_log(&node, "File too large").await;

    limit_files(None);
    let mended = wait_for(Some(&node), || net.save(member(1), &transfer)).await.unwrap();
    assert!(mended > saved);
    net.member(member(1)).kill();
    node.kill();
    let _ = fs::remove_file(data.join(KIT_FILE));
    node.start().unwrap();
    assert!(certified(&net, &node).await >= Some(mended));
}

/// The folder may have an open round that the peer has lost, and would seal anew.
#[tokio::test]
async fn a_peer_waits_for_a_node_whose_folder_does_not_open_and_both_go_on_once_it_does() {
    for testing in ["", "\n[testing]\nsync_delay_file = \"delay\"\n"] {
        let (net, saved) = stopped_pair().await;
        let skipped = net.data_folder(member(0)).join("skipped");
        std::os::unix::fs::symlink(&skipped, &skipped).unwrap();
        let file = net.folder(member(0)).join("node.toml");
        fs::write(&file, fs::read_to_string(&file).unwrap() + testing).unwrap();
        net.start_members().unwrap();
        wait_for_log(net.member(member(0)), "this node waits until it can read").await;
        let balance = net.balance(member(1)).await;
        assert!(balance.is_err(), "{balance:?}");

        fs::remove_file(skipped).unwrap();
        net.wait_until_all_saving().await.unwrap();
        assert!(certified(&net, net.member(member(0))).await >= Some(saved));
    }
}

/// The newest segment that has these bytes, all of its own, and where they are.
fn logged(data: &Path, wanted: &[u8]) -> (PathBuf, Vec<u8>, usize) {
    let mut paths: Vec<_> = fs::read_dir(data).unwrap().map(|it| it.unwrap().path()).collect();
    paths.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with("log-"));
    paths.sort();
    let find = |path: PathBuf| {
        let bytes = fs::read(&path).unwrap();
        bytes.windows(wanted.len()).rposition(|it| it == wanted).map(|at| (path, bytes, at))
    };
    paths.into_iter().rev().find_map(find).unwrap()
}

#[tokio::test]
async fn a_broken_last_record_is_damage_or_else_a_possible_loss() {
    for has_closing_frame in [true, false] {
        let net = Net::funded(spec(2)).await;
        let (node, client) = (net.member(member(0)), net.client(member(0)).unwrap());
        let payment = headwater_format::Output::new(1, net.address(member(1)));
        let transfer = encode(&net.prepare(member(0), payment).await.unwrap());
        net.member(member(1)).stop().await.unwrap();
        let is_pending = || async {
            let answer = client.submit(&transfer, Duration::from_secs(3)).await?;
            anyhow::ensure!(answer == headwater_format::Answer::Pending, "{answer:?}");
            Ok(())
        };
        wait_for(Some(node), is_pending).await.unwrap();
        node.stop().await.unwrap();

        let (path, mut bytes, at) = logged(&net.data_folder(member(0)), &transfer);
        bytes[at + transfer.len() / 2] ^= 1;
        if !has_closing_frame {
            // As after a power cut just after the sync.
            bytes[at + transfer.len()..].fill(0);
            fs::remove_file(net.data_folder(member(0)).join("rested-at")).unwrap();
        }
        fs::write(path, bytes).unwrap();
        node.start().unwrap();
        if has_closing_frame {
            wait_for_log(node, "is damaged at byte").await;
            continue;
        }
        for _ in 0..2 {
            wait_for_history(&net, 0, |history| history.may_have_lost_records).await;
            node.stop().await.unwrap();
            node.start().unwrap();
        }
        net.member(member(1)).start().unwrap();
        net.wait_for_status(member(0), |it| it.condition == Condition::Saving).await;
        net.send(0, 1, 2).await;
        wait_for_history(&net, 0, |history| !history.may_have_lost_records).await;
    }
}

/// Gives each segment's path, and where it is meanwhile.
fn make_log_unreadable(data: &Path, aside: &Path) -> Vec<(PathBuf, PathBuf)> {
    let files = data.read_dir().unwrap().map(Result::unwrap);
    let segments = files.filter(|it| it.file_name().to_string_lossy().starts_with("log-"));
    let moves = Vec::from_iter(segments.map(|it| (it.path(), aside.join(it.file_name()))));
    for (segment, away) in &moves {
        fs::rename(segment, away).unwrap();
        // A link to itself fails every read, even root's.
        std::os::unix::fs::symlink(segment, segment).unwrap();
    }
    moves
}

/// Returns once member 0 answers, with the moves of [`make_log_unreadable`].
async fn start_on_unreadable_log(net: &Net) -> Vec<(PathBuf, PathBuf)> {
    let moves = make_log_unreadable(&net.data_folder(member(0)), net.root());
    let (node, client) = (net.member(member(0)), net.client(member(0)).unwrap());
    node.start().unwrap();
    let answers = || async {
        match client.status().await {
            Ok(_) | Err(headwater_client::Error::Api(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    };
    wait_for(Some(node), answers).await.unwrap();
    moves
}

#[tokio::test]
async fn a_node_that_cannot_read_its_newest_segment_says_so_and_goes_on_once_it_can() {
    let (net, saved) = stopped_pair().await;
    let moves = start_on_unreadable_log(&net).await;
    let error = net.client(member(0)).unwrap().status().await.unwrap_err().to_string();
    assert!(error.contains("data folder") && error.contains("headwater exit"), "{error}");
    for (segment, away) in moves {
        fs::rename(away, segment).unwrap();
    }
    assert!(certified(&net, net.member(member(0))).await >= Some(saved));
}

/// Returns the status of member 0, once that has read its kit and heard from the ledger.
async fn status_without_log(net: &Net, saved: u64) -> headwater_client::api::Status {
    let client = net.client(member(0)).unwrap();
    let status = || async {
        let status = client.status().await?.member;
        anyhow::ensure!(status.certified >= Some(saved) && status.ledger.is_some());
        Ok(status)
    };
    wait_for(Some(net.member(member(0))), status).await.unwrap()
}

#[tokio::test]
async fn a_node_that_cannot_read_its_newest_segment_gives_its_status_and_closes_on_an_order() {
    let (net, saved) = stopped_pair_with_kits().await;
    start_on_unreadable_log(&net).await;
    let (status, client) = (status_without_log(&net, saved).await, net.client(member(0)).unwrap());
    assert_eq!(status.condition, Condition::Halted);
    assert!(status.halted.as_ref().is_some_and(|it| it.contains("data folder")), "{status:?}");
    assert!(status.waiting_for.is_empty() && status.unreachable.is_empty(), "{status:?}");
    assert_eq!(client.status().await.unwrap().history.missing_snapshots, 0);
    let code = |error: headwater_client::Error| error.code();
    assert_eq!(code(client.manifest().await.unwrap_err()), Some(ErrorCode::NotReady));
    let (head, best) = (status.head, status.certified.unwrap());
    assert_eq!(code(client.close(head).await.unwrap_err()), Some(ErrorCode::ConfirmationNeeded));
    assert_eq!(
        code(client.close_from(head, best + 1).await.unwrap_err()),
        Some(ErrorCode::Conflict)
    );
    client.close_from(head, best).await.unwrap();
    let settled = || async {
        net.ledger_admin()?.mine(1).await?;
        anyhow::Context::context(net.ledger_client().settled_header(head).await?, "not settled")
    };
    assert_eq!(wait_for(Some(net.member(member(0))), settled).await.unwrap().number, best);
    net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_read_its_log_closes_the_life_that_a_stay_has_begun() {
    let net = Net::funded(spec(2)).await;
    net.stay(&[]).await.unwrap();
    let saved = net.send(0, 1, 5).await;
    for (_, process) in net.members() {
        process.stop().await.unwrap();
    }
    start_on_unreadable_log(&net).await;
    let is_in_life = |it: &headwater_client::api::Status| it.edition == 1 && it.ledger.is_some();
    status_without_log(&net, saved).await;
    let status = net.wait_for_status(member(0), is_in_life).await;
    assert_eq!(status.condition, Condition::Halted);
    net.client(member(0)).unwrap().close_from(status.head, saved).await.unwrap();
    let status = net.wait_for_status(member(0), |it| it.condition == Condition::Settled).await;
    assert_eq!(status.exit_amount, DEPOSIT - 5);
}

#[tokio::test]
async fn an_order_that_it_could_not_send_yet_outlasts_the_opening_of_the_log() {
    let (net, saved) = stopped_pair_with_kits().await;
    let moves = start_on_unreadable_log(&net).await;
    let head = status_without_log(&net, saved).await.head;
    net.ledger().unwrap().stop().await.unwrap();
    let client = net.client(member(0)).unwrap();
    client.close_from(head, saved).await.unwrap();
    for (segment, away) in moves {
        fs::rename(away, segment).unwrap();
    }
    wait_for(Some(net.member(member(0))), || async { Ok(client.manifest().await?) }).await.unwrap();
    net.wait_for_status(member(0), |it| it.condition == Condition::Closing).await;
}

#[tokio::test]
async fn a_node_that_cannot_read_its_log_shows_no_lower_snapshot_as_saved() {
    let (net, saved) = stopped_pair_with_kits().await;
    start_on_unreadable_log(&net).await;
    let shown = status_without_log(&net, saved).await.saved;
    assert!(shown >= saved, "{shown} < {saved}");
}

#[tokio::test]
async fn with_no_note_of_it_either_a_node_shows_as_saved_what_its_certificate_proves() {
    use headwater_format::limits::MAX_OPEN_ROUNDS;
    let net = Net::funded(spec(2)).await;
    while net.send(0, 1, 1).await < 2 * MAX_OPEN_ROUNDS {}
    let saved = net.send(0, 1, 1).await;
    net.member(member(0)).stop().await.unwrap();
    net.member(member(1)).kill();
    fs::remove_file(net.data_folder(member(0)).join("saved-through")).unwrap();
    start_on_unreadable_log(&net).await;
    let status = status_without_log(&net, saved).await;
    assert_eq!(status.saved, status.certified.unwrap() - MAX_OPEN_ROUNDS);
    assert!(status.halted.unwrap().contains("More may be saved"));
}

#[tokio::test]
async fn a_group_with_no_readable_log_takes_an_order_and_leaves_the_status_to_a_node_that_opens() {
    let mut spec = spec(2);
    spec.groups.insert(member(0));
    let net = Net::funded(spec).await;
    let saved = net.send(0, 1, 5).await;
    net.wait_for_status(member(0), |it| it.saved >= saved).await;
    net.member(member(1)).kill();
    let (machines, mut moves) = ([0, 1, 2].map(|number| member(0).machine(number)), Vec::new());
    for id in machines {
        net.machine(id).stop().await.unwrap();
        moves = make_log_unreadable(&net.machine_data_folder(id), &net.machine_folder(id));
    }
    machines.into_iter().for_each(|id| net.machine(id).start().unwrap());
    let (status, client) = (status_without_log(&net, saved).await, net.client(member(0)).unwrap());
    assert!(status.group.as_ref().is_some_and(|it| it.is_leaderless() && !it.has_slack));
    let refusal = client.close(status.head).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::ConfirmationNeeded));
    client.close_from(status.head, saved).await.unwrap();
    let settled = || async {
        net.ledger_admin()?.mine(1).await?;
        let header = net.ledger_client().settled_header(status.head).await?;
        anyhow::Context::context(header, "not settled")
    };
    assert!(wait_for(Some(net.member(member(0))), settled).await.unwrap().number >= saved);

    for (segment, away) in moves {
        fs::rename(away, segment).unwrap();
    }
    let refuses = || async {
        let code = net.machine_client(machines[0])?.status().await.err().and_then(|it| it.code());
        anyhow::ensure!(code == Some(ErrorCode::NotReady));
        Ok(net.machine_client(machines[2])?.status().await?)
    };
    wait_for(Some(net.member(member(0))), refuses).await.unwrap();
}

#[tokio::test]
async fn a_group_gives_a_status_although_none_of_its_nodes_can_read_its_log() {
    let mut spec = spec(2);
    spec.groups.insert(member(0));
    let net = Net::funded(spec).await;
    let machines = [0, 1, 2].map(|number| member(0).machine(number));
    for id in machines {
        net.machine(id).kill();
        let moves = make_log_unreadable(&net.machine_data_folder(id), &net.machine_folder(id));
        assert!(!moves.is_empty());
    }
    machines.into_iter().for_each(|id| net.machine(id).start().unwrap());
    for id in machines {
        wait_for_log(net.machine(id), "this node waits until it can read").await;
    }
    let clients = machines.map(|id| net.machine_client(id).unwrap());
    // Twice as long as a lone node refuses.
    for _ in 0..40 {
        for client in &clients {
            match client.status().await {
                Ok(status) => return assert_eq!(status.member.condition, Condition::Halted),
                Err(error) => assert!(error.code().is_none_or(|it| it == ErrorCode::NotReady)),
            }
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let answer = || async {
        match clients[0].status().await {
            Err(error) if !error.to_string().contains("data folder") => Err(error.into()),
            answer => Ok(answer),
        }
    };
    let answer = wait_for(Some(net.machine(machines[0])), answer).await.unwrap();
    assert_eq!(answer.unwrap().member.condition, Condition::Halted);
}
