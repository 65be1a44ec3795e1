//! No command replaces a file that it did not write.

use std::os::unix::fs::{FileTypeExt, symlink};
use std::process::Command;

use crate::support::*;

#[tokio::test]
async fn a_statement_replaces_only_a_statement() {
    let net = Net::funded(spec(2)).await;
    let (at, url) = (net.folder(member(0)), net.plan().member(member(0)).api_url());
    let write = |out: &str| {
        let whose = net.address(member(0));
        let arguments = format!(
            "statement {whose} --url {url} --token-file token --manifest manifest.json --out {out}"
        );
        let output =
            Command::new(BINARY).current_dir(&at).args(arguments.split(' ')).output_in_time();
        output.unwrap().status.success()
    };
    // As `mktemp` leaves it.
    std::fs::write(at.join("empty"), "").unwrap();
    for out in ["s.csv", "s.xlsx", "s.json --json", "s.json", "empty"] {
        assert!(write(out) && write(out), "{out}");
    }
    std::fs::write(at.join("wages.csv"), "id,to,amount\n").unwrap();
    std::fs::copy(at.join("funds.key"), at.join("budget.xlsx")).unwrap();
    symlink("funds.key", at.join("link")).unwrap();
    let statement = std::fs::read_to_string(at.join("s.csv")).unwrap();
    std::fs::write(at.join("noted.csv"), statement.replace('\n', ",checked\n")).unwrap();
    let others = ["funds.key", "manifest.json", "token", "wages.csv", "budget.xlsx", "link"];
    for out in others.into_iter().chain(["noted.csv"]) {
        let before = std::fs::read(at.join(out)).unwrap();
        assert!(!write(out), "{out}");
        assert_eq!(std::fs::read(at.join(out)).unwrap(), before, "{out}");
    }
    assert!(Command::new("mkfifo").arg(at.join("pipe")).status().unwrap().success());
    assert!(!write("pipe"));
    assert!(at.join("pipe").metadata().unwrap().file_type().is_fifo());
}

#[test]
fn a_benchmark_leaves_other_files_alone() {
    let folder = tempfile::tempdir().unwrap();
    run(folder.path(), "keygen desk.key");
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/workloads/smoke.toml");
    for option in ["--history", "--findings"] {
        assert_fails(folder.path(), &format!("bench {workload} {option} desk.key"), "exists");
        run(folder.path(), "keygen desk.key --show");
    }
    let held = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let across_hosts =
        format!("--hosts {} --host-index 0 --secret made-up", held.local_addr().unwrap());
    assert_fails(folder.path(), &format!("bench {workload} --dir . {across_hosts}"), "not empty");
}

#[tokio::test]
async fn a_file_in_a_data_folder_that_has_one_of_the_programs_names_is_kept() {
    let net = Net::funded(spec(2)).await;
    let (node, data) = (net.member(member(0)), net.data_folder(member(0)));
    let names = [
        "exit-kit.json",
        "identity",
        "lease",
        "rested-at",
        "saved-through",
        "upgraded-at",
        "scratch",
    ];
    node.stop().await.unwrap();
    for name in names {
        std::fs::write(data.join(name), format!("my own {name}")).unwrap();
    }
    node.start().unwrap();
    net.wait_until_all_saving().await.unwrap();
    net.send(0, 1, 5).await;
    node.stop().await.unwrap();
    let files = data.read_dir().unwrap();
    let texts: Vec<_> = files.flat_map(|it| std::fs::read_to_string(it.unwrap().path())).collect();
    for name in names {
        assert!(texts.contains(&format!("my own {name}")), "{name} was taken for damage");
    }
    headwater_files::ExitKit::read(&data.join("exit-kit.json")).unwrap();
}
