//! A staged program is not trusted before it has shown that it can start, and go on guarding.

use std::process::Command;

use rustix::process::Signal;

use super::*;

const TRIES: &str = "headwater-release.tries";

async fn go_over(net: &Net, nodes: &[Node<'_>]) -> String {
    let release = build_next(net);
    nodes.iter().for_each(|node| node.stage(net));
    for node in nodes {
        node.runs(&release).await;
    }
    release
}

/// The system lets nobody write to a file from which it runs a program.
fn overwrite(program: &Path) -> std::io::Result<()> {
    std::fs::write(program, "lost with the disk")
}

#[tokio::test]
async fn a_staged_program_needs_its_file_no_more_once_it_runs() {
    let net = Net::funded(spec(2)).await;
    let nodes = nodes(&net);
    let release = go_over(&net, &nodes).await;
    // As release 0.8.0 runs it.
    nodes[1].process.kill();
    let arguments = vec!["node".into(), nodes[1].folder.join("node.toml").into()];
    let by_file =
        Process::new(&programs_in(&nodes[1].data())[0], arguments, net.root().join("log"));
    by_file.start().unwrap();
    let runs = || async { Ok(nodes[1].client.status().await?.release) };
    assert_eq!(wait_for(Some(&by_file), runs).await.unwrap(), release);

    nodes.iter().for_each(|node| overwrite(&programs_in(&node.data())[0]).unwrap());
    net.send(0, 1, 1).await;
}

#[tokio::test]
async fn starts_are_counted_until_the_new_release_has_guarded_an_open_head() {
    let net = Net::funded(spec(2)).await;
    let nodes = nodes(&net);
    let (release, node) = (go_over(&net, &nodes).await, &nodes[1]);
    net.ledger().unwrap().pause();
    for starts in 1..=2 {
        node.restart(|| ());
        node.runs(&release).await;
        assert_eq!(node.data().join(TRIES).metadata().unwrap().len(), starts);
    }
    net.ledger().unwrap().resume();
    node.until(|_| !node.data().join(TRIES).exists()).await;
}

#[tokio::test]
async fn a_process_whose_start_would_fail_holds_the_switch_up_and_runs_on() {
    let (net, tower) = with_watchtower(spec(2)).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    let stage = format!("upgrade stage {}/next tower --fuel-key tower.key", net.root().display());
    run(&nodes[1].folder, &stage);
    nodes[1].stage(&net);
    nodes[1].waits_for(&[0], "").await;

    let aside = nodes[1].folder.join("aside");
    for name in ["tower.key", "head.key"] {
        std::fs::rename(nodes[1].folder.join(name), &aside).unwrap();
        nodes[1].waits_for(&[0, 1], name).await;
        std::fs::rename(&aside, nodes[1].folder.join(name)).unwrap();
        nodes[1].waits_for(&[0], "").await;
    }

    // The question that release 0.8.0 puts to it.
    let mut trial = Command::new(&programs_in(&nodes[1].data())[0]);
    trial.current_dir(&nodes[1].folder).args(["--json", "node", "node.toml", "--help"]);
    assert!(trial.output_in_time().unwrap().status.success());
    std::fs::rename(nodes[1].folder.join("head.key"), &aside).unwrap();
    assert!(!trial.output_in_time().unwrap().status.success());

    // Its last yes may still stand.
    nodes[0].stage(&net);
    nodes[1].waits_for(&[1], "head.key").await;
    std::fs::rename(&aside, nodes[1].folder.join("head.key")).unwrap();
    nodes[1].runs(&release).await;
    wait_for_log(&tower, "goes over to it").await;
}

#[tokio::test]
async fn a_stop_in_the_middle_of_the_switch_ends_the_node() {
    let net = Net::funded(spec(2)).await;
    let (_, nodes) = (build_next(&net), nodes(&net));
    // Nobody reads the pipe, so the old release takes its full time to stop.
    let pipe = nodes[1].folder.join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    std::fs::rename(pipe, nodes[1].data().join("lease")).unwrap();
    nodes.iter().for_each(|node| node.stage(&net));
    wait_for_log(nodes[1].process, "stopping").await;
    nodes[1].process.signal(Signal::TERM);
    let has_ended =
        || async { nodes[1].process.exit_status().ok_or(anyhow::anyhow!("it runs on")) };
    assert!(wait_for(None, has_ended).await.unwrap().success());
}
