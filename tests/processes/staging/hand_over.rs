//! A node is killed at each step of the switch. The test runs it in slices, and looks at it between them.

use std::os::unix::fs::MetadataExt;

use super::*;

const SLICE: Duration = Duration::from_micros(100);
const PATIENCE: Duration = Duration::from_secs(120);
const INHERITED: &str = "took over the state";

#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    Staged,
    Packing,
    Agreed,
    Starting,
    Loading,
    Loaded,
}

fn step_of(node: &Node, pid: u32) -> Step {
    let is_in_memory = |link: PathBuf, name: &str| {
        link.read_link().is_ok_and(|it| it.to_string_lossy().starts_with(&format!("/memfd:{name}")))
    };
    let own = PathBuf::from(format!("/proc/{pid}"));
    let mut files = own.join("fd").read_dir().unwrap().flatten();
    let has_state = files.any(|file| is_in_memory(file.path(), "headwater-state"));
    match (is_in_memory(own.join("exe"), "headwater"), has_state) {
        (true, _) if is_in_memory(own.join("fd/0"), "headwater-state") => Step::Starting,
        (true, true) => Step::Loading,
        (true, false) => Step::Loaded,
        (false, _) if node.data().join(AGREEMENT).exists() => Step::Agreed,
        (false, true) => Step::Packing,
        (false, false) => Step::Staged,
    }
}

/// The processes that have locked the node's data folder, as a guard does.
fn guards_of(node: &Node) -> Vec<u32> {
    let inode = format!(":{}", node.data().metadata().unwrap().ino());
    let locks = std::fs::read_to_string("/proc/locks").unwrap();
    let holder = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "FLOCK", _, _, pid, file, ..] if file.ends_with(&inode) => pid.parse().ok(),
        _ => None,
    };
    locks.lines().filter_map(holder).collect()
}

/// Member 0 has paid member 1 five coins since its stale kit.
async fn staged_pair() -> (Net, String) {
    let net = Net::funded(spec(2)).await;
    let (release, nodes) = (build_next(&net), nodes(&net));
    nodes[0].client.exit_kit().await.unwrap().write(&net.root().join("stale.json")).unwrap();
    net.send(0, 1, 5).await;
    nodes[1].stage(&net);
    nodes[1].waits_for(&[0], "").await;
    nodes[1].process.pause();
    nodes[0].stage(&net);
    (net, release)
}

fn kill_at(step: Step, node: &Node) {
    let (pid, began) = (node.process.pid().unwrap(), Instant::now());
    while step_of(node, pid) < step {
        assert!(began.elapsed() < PATIENCE, "it stays at {:?}", step_of(node, pid));
        assert!(guards_of(node).iter().all(|guard| *guard == pid));
        node.process.resume();
        std::thread::sleep(SLICE);
        node.process.pause();
    }
    println!("killed at {:?}", step_of(node, pid));
    assert_eq!(node.process.exit_status(), None);
    node.process.kill();
    assert!(guards_of(node).is_empty());
}

async fn goes_on_from_its_disk(step: Step) {
    let (net, release) = staged_pair().await;
    let nodes = nodes(&net);
    kill_at(step, &nodes[1]);
    let log_since =
        |start: usize| std::fs::read_to_string(nodes[1].process.log()).unwrap().split_off(start);
    let killed_at = log_since(0).len();
    nodes[1].process.start().unwrap();
    for node in &nodes {
        node.runs(&release).await;
    }
    net.wait_until_all_saving().await.unwrap();
    net.send(1, 0, 2).await;
    assert_eq!(net.balance(member(1)).await.unwrap(), DEPOSIT + 3);
    assert_eq!(guards_of(&nodes[1]), [nodes[1].process.pid().unwrap()]);
    // One that was killed before the agreement may have packed again.
    let log = log_since(killed_at);
    assert!(log.contains("packed round") || !log.contains(INHERITED), "{log}");
}

async fn contests_with_no_peer(step: Step) {
    let (net, _) = staged_pair().await;
    let nodes = nodes(&net);
    kill_at(step, &nodes[1]);
    nodes[0].process.kill();
    nodes[1].process.start().unwrap();
    close_with_stale_kit(&net, 5).await;
}

macro_rules! killed_at {
    ($($name:ident: $step:ident,)*) => {$(
        mod $name {
            #[tokio::test]
            async fn it_goes_on_from_its_disk() {
                super::goes_on_from_its_disk(super::Step::$step).await;
            }

            #[tokio::test]
            async fn it_contests_with_no_peer() {
                super::contests_with_no_peer(super::Step::$step).await;
            }
        }
    )*};
}

killed_at! {
    killed_while_it_packs: Packing,
    killed_once_it_has_agreed: Agreed,
    killed_as_the_new_program_starts: Starting,
    killed_while_that_loads: Loading,
    killed_once_that_has_loaded: Loaded,
}

#[tokio::test]
async fn the_new_program_takes_over_the_state_and_frees_its_copy() {
    let (net, release) = staged_pair().await;
    let nodes = nodes(&net);
    nodes[1].process.resume();
    for node in &nodes {
        node.runs(&release).await;
        wait_for_log(node.process, INHERITED).await;
        let step = || step_of(node, node.process.pid().unwrap());
        let is_freed = || async {
            anyhow::ensure!(step() == Step::Loaded);
            Ok(())
        };
        wait_for(None, is_freed).await.unwrap();
    }
    net.send(1, 0, 2).await;
    assert_eq!(net.balance(member(1)).await.unwrap(), DEPOSIT + 3);
}

/// The moment is too short to hit, so this looks at what would let it through.
#[tokio::test]
async fn no_thread_can_die_of_a_broken_pipe_during_the_exec() {
    let net = Net::funded(spec(2)).await;
    let threads = format!("/proc/{}/task", net.member(member(0)).pid().unwrap());
    let statuses = Path::new(&threads).read_dir().unwrap().flatten();
    let statuses = statuses.flat_map(|it| std::fs::read_to_string(it.path().join("status")));
    let blocks_it = |status: String| {
        let mask = status.lines().find_map(|it| it.strip_prefix("SigBlk:\t")).unwrap();
        u64::from_str_radix(mask, 16).unwrap() >> (headwater_devnet::Signal::PIPE.as_raw() - 1) & 1
    };
    let blocked = Vec::from_iter(statuses.map(blocks_it));
    assert!(blocked.len() > 1 && !blocked.contains(&0), "{blocked:?}");
}
