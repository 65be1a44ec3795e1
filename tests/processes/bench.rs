//! The workload driver on real processes, and its audit on histories that were tampered with.

mod small_copies;
mod stays;
mod unread;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use headwater_bench::audit::audit;
use headwater_bench::files::{read_history, write_history};
use headwater_bench::history::{
    Fate, HeadHistory, Heard, History, NEVER, PaidFor, Payout, Verdict,
};
use headwater_bench::plan::Kind;
use headwater_format::Asset;
use serde_json::{Value, json};

use crate::support::{BINARY, assert_fails};

fn workload(name: &str) -> String {
    format!("{}/tests/processes/workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"))
}

fn start(folder: &Path, arguments: &[&str]) -> Child {
    let mut command = Command::new(BINARY);
    command.current_dir(folder).arg("--json").args(arguments).stdout(Stdio::piped());
    command.stderr(Stdio::piped()).spawn().unwrap()
}

/// Limits depend on the machine's speed, so a run may miss them. The rules do not, so all must be checked.
fn report(child: Child) -> Value {
    let report = partial_report(child);
    assert!(!report["missed"].to_string().contains("not checked"), "{}", report["missed"]);
    report
}

fn partial_report(child: Child) -> Value {
    let output = child.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("no report: {}", String::from_utf8_lossy(&output.stderr)));
    let passed = report["violations"] == json!([]) && report["missed"] == json!([]);
    assert_eq!(output.status.success(), passed);
    report
}

static RUN: LazyLock<(Value, History)> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let arguments = ["bench", &workload("stale-close"), "--history", "history"];
    let report = report(start(folder.path(), &arguments));
    (report, read_history(&folder.path().join("history")).unwrap().unwrap())
});

/// Runs `headwater audit` on a copy of the real history.
fn audit_file(change: impl FnOnce(&mut History)) -> Value {
    let (folder, mut history) = (tempfile::tempdir().unwrap(), RUN.1.clone());
    change(&mut history);
    write_history(std::fs::File::create(folder.path().join("h")).unwrap(), &history).unwrap();
    report(start(folder.path(), &["audit", "h"]))
}

#[track_caller]
fn assert_breaks(rule: u8, words: &str, change: impl FnOnce(&mut HeadHistory)) {
    let mut history = RUN.1.clone();
    change(&mut history.heads[0]);
    let violations = audit(&history).unwrap().violations;
    let is_it = |line: &String| line.starts_with(&format!("rule {rule},")) && line.contains(words);
    assert!(violations.iter().any(is_it), "no rule {rule} with {words:?} in {violations:#?}");
}

fn saved(head: &HeadHistory, kind: Kind) -> usize {
    head.plan.steps_of(kind).find(|&step| head.traces[step].is_saved()).unwrap()
}

fn payout(head: &mut HeadHistory, reason: PaidFor) -> &mut Payout {
    head.ledger.payouts.iter_mut().find(|payout| payout.reason == reason).unwrap()
}

#[test]
fn a_stale_close_passes_the_audit_and_its_history_gives_the_same_report() {
    let (report, history) = &*RUN;
    assert_eq!(report["violations"], json!([]));
    assert!(report["exit_blocks"].as_u64().unwrap() >= 44);
    assert!(history.host.blocks.iter().any(|block| block.operations.contains_key("contest")));
    assert_eq!(audit_file(|_| {}), *report);
    // The busiest member sends each of its transfers, which take over 200 bytes, to every peer.
    assert!(report["busiest_upload_bytes_per_transfer"].as_f64().unwrap() > 200.0);
    assert!(report["member_disk_bytes_per_transfer"].is_number());
    let one_host_of_two = audit_file(|history| history.run.hosts = 2);
    assert!(one_host_of_two["member_cpu_us_per_transfer"].is_null());
    assert!(one_host_of_two["member_cores"].as_f64().unwrap() > 0.0);
}

#[test]
fn the_report_has_each_members_stages_and_a_history_of_version_1_keeps_their_means() {
    let (report, history) = &*RUN;
    let members = report["member_stages_ms"].as_array().unwrap();
    assert_eq!(members[0][0], "head 0 member 0");
    assert!(members.len() > 1 && members[0][1] != members[1][1], "{members:?}");

    let (folder, mut old, mut bytes) = (tempfile::tempdir().unwrap(), history.clone(), Vec::new());
    old.host.unnamed_stages = old.host.node_stages.drain(..).flat_map(|it| it.1).collect();
    (old.host.unread, old.host.strikes) = Default::default();
    write_history(&mut bytes, &old).unwrap();
    let magic = b"headwater history 1\n";
    let bytes = [magic, &bytes[magic.len()..bytes.len() - 12]].concat();
    std::fs::write(folder.path().join("h"), bytes).unwrap();
    let of_old = self::report(start(folder.path(), &["audit", "h"]));
    assert_eq!(of_old["stages_ms"], report["stages_ms"]);
}

#[test]
fn only_the_members_whose_disks_a_fault_strikes_get_the_test_disk() {
    let folder = tempfile::tempdir().unwrap();
    let text = std::fs::read_to_string(workload("stall")).unwrap();
    let fault = "[[faults]]\nat_s = 1\nfor_s = 1\nkind = 'slow_disk'\nvalue = 5\nmembers = [1]\n";
    std::fs::write(folder.path().join("w.toml"), text + fault).unwrap();
    let report = report(start(folder.path(), &["bench", "w.toml", "--dir", "run"]));
    assert_eq!(report["violations"], json!([]));
    for (head, member) in [(0, 0), (0, 1), (1, 1)] {
        let file = folder.path().join(format!("run/head-{head}/member-{member}/node.toml"));
        let has_it = std::fs::read_to_string(file).unwrap().contains("[testing]");
        assert_eq!(has_it, (head, member) == (0, 1), "head {head} member {member}");
    }
}

#[test]
fn more_heads_than_fit_a_block_are_all_paid_through_floods_and_a_rollback() {
    let folder = tempfile::tempdir().unwrap();
    let report = report(start(folder.path(), &["bench", &workload("mass-exit")]));
    assert_eq!(report["violations"], json!([]));
    assert_eq!(report["missed"], json!([]));
    assert_eq!(report["unpaid_pages"], 0);
    let blocks = report["blocks"].as_array().unwrap();
    let total = |operation: &str| -> u64 {
        blocks.iter().filter_map(|block| block["operations"][operation].as_u64()).sum()
    };
    assert_eq!((total("close"), total("settle"), total("fanout")), (8, 8, 16));
}

#[test]
fn rule_1_catches_a_saved_answer_with_no_certificate_behind_it() {
    assert_breaks(1, "no certificate shows", |head| {
        let step = saved(head, Kind::Payment);
        head.traces[step].snapshot += 1;
    });
    assert_breaks(1, "false signature", |head| {
        head.snapshots[2].certificate.signatures[1].signature.0[9] ^= 1
    });
    assert_breaks(1, "does not cover", |head| head.snapshots[0].ids.push(head.ids[1]));
}

#[test]
fn rule_2_catches_a_fork() {
    assert_breaks(2, "shows another snapshot", |head| head.sightings[0].header_hash.0[0] ^= 1);
    assert_breaks(2, "does not follow", |head| head.snapshots[1].certificate.header.time_ms += 1);
}

#[test]
fn rule_3_catches_a_stale_read_and_a_stream_that_repeats() {
    assert_breaks(3, "read 0", |head| {
        head.probes.iter_mut().find_map(|probe| probe.read.as_mut()).unwrap().snapshot = 0;
    });
    assert_breaks(3, "streamed", |head| head.probes[0].followed.extend([7, 7]));
}

#[test]
fn rule_4_catches_double_spends_and_false_rejections() {
    let append = |head: &mut HeadHistory, step: usize| {
        head.snapshots.last_mut().unwrap().ids.push(head.ids[step]);
    };
    assert_breaks(4, "took effect before", |head| append(head, saved(head, Kind::Payment)));
    assert_breaks(4, "is spent", |head| append(head, saved(head, Kind::Contested) + 1));
    assert_breaks(4, "is not valid", |head| {
        let step = head.plan.steps_of(Kind::WrongKey).next().unwrap();
        append(head, step);
    });
    assert_breaks(4, "and its rival, 2 were saved", |head| {
        let step = head.plan.steps_of(Kind::Contested).next().unwrap();
        head.traces[step..=step + 1].iter_mut().for_each(|trace| trace.saved_us = 1);
        // The audit shows only a rule's first breaches, and each resend of the loser would be one.
        head.heard.retain(|it| !(step..=step + 1).contains(&(it.step as usize)));
    });
    assert_breaks(4, "it was saved", |head| {
        let step = saved(head, Kind::Payment) as u32;
        head.heard.push(Heard { at_us: 0, step, member: 0, verdict: Verdict::Spent });
    });
}

#[test]
fn rule_4_catches_a_rival_pair_that_was_sent_and_has_no_winner() {
    assert_breaks(4, "and its rival, 0 were saved", |head| {
        let step = head.plan.steps_of(Kind::Contested).next().unwrap();
        for trace in &mut head.traces[step..=step + 1] {
            (trace.sent_us, trace.saved_us) = (1, NEVER);
        }
    });
}

#[test]
fn a_rival_pair_that_was_never_sent_only_misses_a_limit() {
    let report = audit_file(|history| {
        let head = &mut history.heads[0];
        let step = head.plan.steps_of(Kind::Contested).next().unwrap();
        for trace in &mut head.traces[step..=step + 1] {
            (trace.sent_us, trace.saved_us) = (NEVER, NEVER);
        }
    });
    assert!(!report["violations"].to_string().contains("and its rival"), "{report}");
    assert!(report["missed"].to_string().contains("1 valid transfers due before"), "{report}");
}

#[test]
fn rule_5_catches_a_pending_transfer_with_no_outcome() {
    assert_breaks(5, "gave no outcome", |head| {
        let step = head.plan.steps_of(Kind::Overspend).next().unwrap() as u32;
        head.heard.push(Heard { at_us: NEVER, step, member: 0, verdict: Verdict::Pending });
    });
}

#[test]
fn rule_5_never_takes_unknown_for_an_outcome() {
    for kind in [Kind::UnknownInput, Kind::Overspend] {
        assert_breaks(5, "gave no outcome", move |head| {
            let step = head.plan.steps_of(kind).next().unwrap() as u32;
            let heard = |verdict| Heard { at_us: NEVER, step, member: 0, verdict };
            head.heard.extend([Verdict::Pending, Verdict::Unknown].map(heard));
        });
    }
}

#[test]
fn historys_size_counts_only_what_the_traffic_added() {
    let mut history = RUN.1.clone();
    let head = &mut history.heads[0];
    let (last, before) = (head.snapshots.len(), head.snapshots.len() / 2);
    let transfers: usize = head.snapshots[before..].iter().map(|it| it.ids.len()).sum();
    let sizes = [(0, 0), (before, 9000), (last, 9000 + 200 * transfers)];
    head.probes.iter_mut().for_each(|probe| probe.history = None);
    for (probe, (through, bytes)) in head.probes.iter_mut().filter(|it| it.member == 0).zip(sizes) {
        probe.history = Some((through as u64, bytes as u64));
    }
    assert_eq!(audit(&history).unwrap().heads[0].history_bytes_per_transfer, Some(200.0));
}

#[test]
fn rule_6_catches_money_that_moved_or_went_missing() {
    assert_breaks(6, "is held", |head| head.ledger.head.balance.add(Asset::COIN, 1u64));
    assert_breaks(6, "member 2 was paid", |head| {
        payout(head, PaidFor::Member { member: 0 }).entry.amount += 1;
        payout(head, PaidFor::Member { member: 2 }).entry.amount -= 1;
    });
    assert_breaks(6, "gets", |head| head.pages[0].owners[0].total += 1);
    assert_breaks(6, "a read of", |head| {
        head.probes.iter_mut().find_map(|probe| probe.read.as_mut()).unwrap().amount += 1;
    });
}

#[test]
fn rule_7_catches_deposits_and_withdrawals_that_count_twice_or_never() {
    assert_breaks(7, "did not absorb", |head| head.ledger.deposits[0].fate = Fate::Dropped);
    assert_breaks(7, "neither", |head| {
        head.ledger.deposits[0].fate = Fate::Locked { recoverable: false };
    });
    assert_breaks(7, "not due", |head| {
        let reason = PaidFor::Refund { deposit: head.ids[0] };
        head.ledger.payouts.push(Payout { reason, ..head.ledger.payouts[0] });
    });
    assert_breaks(7, "paid twice", |head| {
        let again = *payout(head, PaidFor::Withdrawal { number: 0 });
        head.ledger.payouts.push(again);
    });
}

#[test]
fn rule_8_catches_a_stale_settlement() {
    assert_breaks(8, "settled on snapshot 3", |head| {
        head.ledger.head.certificate = head.snapshots[2].certificate.clone();
    });
}

#[test]
fn rule_9_catches_a_payout_that_its_member_cannot_spend() {
    let first = PaidFor::Member { member: 0 };
    assert_breaks(9, "not spendable", |head| payout(head, first).is_spendable = false);
    assert_breaks(9, "cannot spend", |head| payout(head, first).entry.address = head.addresses[1]);
}

#[test]
fn rule_10_catches_an_overfull_block() {
    let report = audit_file(|history| history.host.blocks[0].outside_tx = 301);
    assert!(report["violations"][0].as_str().unwrap().starts_with("rule 10,"), "{report}");
}

#[test]
fn limits_are_checked_against_the_recorded_times() {
    let report = audit_file(|history| {
        let text = &mut history.run.workload;
        *text = text.replace("p99_ms = 0", "p99_ms = 0.001");
        *text = text.replace("max_exit_blocks = 1000", "max_exit_blocks = 43");
        *text = text.replace("max_funding_blocks = 1000", "max_funding_blocks = 5");
        *text = text.replace("value = 8", "value = 8\nrecover_ms = 100");
        let head = &mut history.heads[0];
        let is_in_fault = |&step: &usize| head.plan.steps[step].due_us > 1_500_000;
        let step = head.plan.steps_of(Kind::Payment).find(is_in_fault).unwrap();
        head.traces[step].saved_us = NEVER;
    });
    let missed = report["missed"].to_string();
    for words in ["a p99 of", "the exit took", "over 5 blocks", "were unsaved", "were not saved"] {
        assert!(missed.contains(words), "no {words:?} in {missed}");
    }
}

#[test]
fn bad_files_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let file: PathBuf = folder.path().join("h");
    let mut history = RUN.1.clone();
    history.heads[0].traces.pop();
    write_history(std::fs::File::create(&file).unwrap(), &history).unwrap();
    assert_fails(folder.path(), "audit h", "damaged");
    std::fs::File::options().write(true).open(&file).unwrap().set_len(5000).unwrap();
    assert_fails(folder.path(), "audit h", "cut short");
    assert_fails(folder.path(), &format!("audit {}", workload("mishaps")), "is not from");
    assert_fails(folder.path(), &format!("bench {} --dir .", workload("mishaps")), "not empty");
}

/// Starts of port ranges that are free now, and below those that the system hands out. Tests that
/// run at once take different `lane`s.
fn free_port_ranges(count: usize, lane: u16) -> Vec<u16> {
    const WIDTH: u16 = 10;
    let is_free = |port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    let first = 20_000 + lane * 4000 + (std::process::id() % 100) as u16 * 3 * WIDTH;
    let starts = (first..32_000).step_by(WIDTH.into());
    starts.filter(|&start| (start..start + WIDTH).all(is_free)).take(count).collect()
}

/// Leaves each host's findings in a file that is named by its number, and returns them merged.
fn run_on_three_hosts(folder: &Path, name: &str, lane: u16, options: &[&str]) -> Value {
    let ports = free_port_ranges(3, lane);
    let hosts: Vec<_> = ports.iter().map(|at| format!("127.0.0.1:{at}")).collect();
    let (hosts, file, secret) = (hosts.join(","), workload(name), format!("{folder:?}"));
    let children = ["0", "1", "2"].map(|index| {
        let place = ["--hosts", &hosts, "--host-index", index, "--secret", &secret];
        start(folder, &[&["bench", &file, "--findings", index], &place[..], options].concat())
    });
    children.into_iter().for_each(|child| drop(report(child)));
    report(start(folder, &["audit", "0", "1", "2"]))
}

#[test]
fn groups_across_three_hosts_survive_every_fault_and_one_answers_a_stale_close_on_two_nodes() {
    let folder = tempfile::tempdir().unwrap();
    let merged = run_on_three_hosts(folder.path(), "groups", 1, &["--share-first-host"]);
    assert_eq!(merged["violations"], json!([]));
    assert_eq!(merged["heads"][0]["unpaid_pages"], 0, "{merged}");
    assert!(merged["notes"].to_string().contains("struck head 0 member"), "{merged}");
}

#[test]
fn three_hosts_share_a_run_with_every_survivable_fault() {
    let folder = tempfile::tempdir().unwrap();
    let merged = run_on_three_hosts(folder.path(), "mishaps", 0, &[]);
    assert_eq!(merged["violations"], json!([]));
    assert_eq!(merged["missed"], json!([]));
    assert_eq!(merged["heads"].as_array().unwrap().len(), 2);
    assert!(merged["peak_member_rss_mib"].as_f64().unwrap() > 0.0);
    let without_clients = report(start(folder.path(), &["audit", "1", "2"]));
    assert!(without_clients["missed"].to_string().contains("only 0 of 2 heads"));
}

#[test]
fn clients_beside_their_members_wait_for_each_others_inputs_and_are_audited_as_one() {
    let folder = tempfile::tempdir().unwrap();
    let options = ["--spread", "clients", "--share-first-host"];
    let merged = run_on_three_hosts(folder.path(), "stall", 2, &options);
    assert_eq!(merged["violations"], json!([]));
    assert_eq!(merged["missed"], json!([]));
    let phase = &merged["phases"][0];
    assert_eq!(phase["unsaved"], 0);
    // Transfers due late in the pause spend what others, on any host, made early in it.
    assert!(phase["send_delay_p99_ms"].as_f64().unwrap() > 1000.0, "{phase}");
    let without_home = report(start(folder.path(), &["audit", "1", "2"]));
    assert!(without_home["missed"].to_string().contains("only 0 of 2 heads"));
}

#[test]
fn a_stale_close_in_three_assets_conserves_each_by_itself() {
    let folder = tempfile::tempdir().unwrap();
    let text = std::fs::read_to_string(workload("stale-close")).unwrap();
    let text = text.replace("[[heads]]", "[[heads]]\nassets = 3");
    std::fs::write(folder.path().join("three.toml"), text).unwrap();
    let found = report(start(folder.path(), &["bench", "three.toml", "--history", "history"]));
    assert_eq!(found["violations"], json!([]));
    let mut history = read_history(&folder.path().join("history")).unwrap().unwrap();
    let payouts = &mut history.heads[0].ledger.payouts;
    payouts.iter_mut().find(|it| it.entry.asset.0 == 2).unwrap().entry.asset.0 = 1;
    let violations = audit(&history).unwrap().violations;
    assert!(violations.iter().any(|it| it.contains("went in")), "{violations:#?}");
}

#[test]
fn orders_through_wallets_pass_the_audit_through_a_kill_and_a_stale_close() {
    let folder = tempfile::tempdir().unwrap();
    let report = report(start(folder.path(), &["bench", &workload("wallets")]));
    assert_eq!(report["violations"], json!([]));
    let phase = &report["heads"][0]["wallets"]["phases"][0];
    assert!(["saved_per_s", "posted_per_s"].iter().all(|it| phase[it].as_f64() > Some(0.0)));
    assert!(report["heads"][0]["wallets"]["statement_lines"].as_u64() > Some(0));
}

#[test]
fn the_audit_follows_a_head_whose_members_keys_and_release_change() {
    let folder = tempfile::tempdir().unwrap();
    let report = report(start(folder.path(), &["bench", &workload("changes")]));
    assert_eq!(report["violations"], json!([]));
    // A slow machine may not get to the later changes, which the clearing day's small copy waits for.
    assert!(report["notes"].to_string().contains("the leave at 1 s was done"), "{report}");
}
