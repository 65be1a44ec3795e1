//! What the driver could not read is no breach, and no pass either.

use headwater_bench::audit::audit;
use headwater_bench::history::Unread;
use serde_json::json;

use super::{RUN, partial_report, start, workload};

#[test]
fn a_head_that_ends_in_a_stall_is_not_checked_and_its_fault_has_its_true_time() {
    let folder = tempfile::tempdir().unwrap();
    let text = std::fs::read_to_string(workload("stall")).unwrap();
    let calm = text.split("[[faults]]").next().unwrap().replace("count = 2", "count = 1");
    // Only each member's last transfer is sent. The blocks are too slow for a close.
    let idle = calm.replace("[100, 100]", "[0, 0]").replace("block_s = 0.2", "block_s = 60");
    let idle = idle.replace("deposits = 3", "deposits = 0").replace("wals = 3", "wals = 0");
    let rest = "[[faults]]\nat_s = 1\nfor_s = 900\nkind = 'kill'\nmembers = [1]\n[expect]";
    let text = idle + rest + text.split("[expect]").nth(1).unwrap();
    std::fs::write(folder.path().join("w.toml"), text).unwrap();
    let report = partial_report(start(folder.path(), &["bench", "w.toml"]));
    assert_eq!(report["violations"], json!([]));
    for words in ["pending transfers' outcomes", "owners' pages"] {
        assert!(report["missed"].to_string().contains(words), "{}", report["missed"]);
    }
    assert!(report["faults"][0]["struck_s"].as_f64() >= Some(1.0));
}

#[test]
fn snapshots_that_are_missing_are_a_breach_only_if_every_member_was_heard() {
    let mut history = RUN.1.clone();
    let head = &mut history.heads[0];
    head.snapshots.truncate(head.snapshots.len() / 2);
    assert!(audit(&history).unwrap().violations.concat().contains("no certificate shows"));

    history.host.unread.push((0, Unread::Snapshots, "member 1 gave no answer".into()));
    let findings = audit(&history).unwrap();
    assert_eq!(findings.violations, [""; 0]);
    assert!(findings.missed.concat().contains("not checked: all that follows snapshot"));
}
