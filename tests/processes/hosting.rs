//! What a process does with its machine: cores, core dumps and standard error.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use headwater_client::api::{Condition, ServerFrame};
use headwater_devnet::wait_for;
use headwater_format::{Answer, Body, EntryId, Output, encode};
use rustix::process::{Pid, Resource, Signal, getrlimit, kill_process};

use crate::support::*;

/// Killed when a test fails.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// Runs member 0 anew, through a shell that first runs `prelude`.
pub fn rerun_member(net: &Net, prelude: &str, output: impl Fn() -> Stdio) -> Running {
    net.member(member(0)).kill();
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{prelude}; exec \"$0\" node node.toml"), BINARY]);
    command.current_dir(net.folder(member(0))).stdout(output()).stderr(output());
    Running(command.spawn().unwrap())
}

pub async fn wait_until_saving(net: &Net) {
    let client = net.client(member(0)).unwrap();
    let probe = || async {
        anyhow::ensure!(client.status().await?.member.condition == Condition::Saving);
        Ok(())
    };
    wait_for(None, probe).await.unwrap();
}

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
}

#[tokio::test]
async fn a_member_whose_log_nobody_reads_saves_and_counts_the_lost_lines() {
    let net = Net::funded(spec(2)).await;
    let (reader, writer) = full_pipe();
    let pipe = || writer.try_clone().unwrap().into();
    let _member = rerun_member(&net, "export HEADWATER_LOG=debug", pipe);
    wait_until_saving(&net).await;
    // Each broken request is a line of about 100 bytes, and the queue holds a mebibyte.
    let api = format!("127.0.0.1:{}", net.plan().member(member(0)).api_port);
    for _ in 0..15_000 {
        let mut socket = std::net::TcpStream::connect(&api).unwrap();
        socket.write_all(b"\0").unwrap();
        let _ = std::io::copy(&mut socket, &mut std::io::sink());
    }
    net.send(1, 0, 5).await;

    let (found, search) = std::sync::mpsc::channel();
    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    std::thread::spawn(move || found.send(lines.find(|line| line.contains("lines are missing"))));
    let line = search.recv_timeout(Duration::from_secs(120)).unwrap().unwrap();
    assert!(line.contains("dropped="), "{line}");
}

#[tokio::test]
async fn a_crash_leaves_no_core_dump() {
    let net = Net::funded(spec(2)).await;
    // The limit counts in blocks. Where it is 0, only a collector on a pipe would get a dump.
    let limit = getrlimit(Resource::Core).maximum.map(|bytes| (bytes / 1024).to_string());
    let allow_dumps = format!("ulimit -c {}", limit.as_deref().unwrap_or("unlimited"));
    let mut member = rerun_member(&net, &allow_dumps, Stdio::null);
    wait_until_saving(&net).await;
    kill_process(Pid::from_child(&member.0), Signal::ABORT).unwrap();
    let status = member.0.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::ABORT.as_raw()), false));
}

/// With 6 cores or more, links and clients have threads of their own.
#[tokio::test]
async fn members_with_many_cores_save_chained_transfers_in_order_across_a_crash() {
    const TRANSFERS: usize = 3000;
    let mut spec = spec(3);
    spec.cores = Some(8);
    let net = Net::funded(spec).await;
    let chain = async |from: usize| {
        let (client, address) = (net.client(member(from)).unwrap(), net.address(member(from)));
        let mut entry = client.entries(&address, Default::default()).await.unwrap().entries[0].id;
        let link = |tag| {
            let body = Body::new(vec![entry], vec![Output::new(DEPOSIT, address)]);
            entry = EntryId::of_output(body.id(), 0);
            (tag, encode(&body.sign([&net.plan().member(member(from)).funds_key])))
        };
        let transfers: Vec<_> = (0..TRANSFERS as u64).map(link).collect();
        let (mut sender, mut receiver) = client.stream().await.unwrap();
        let sending = async {
            for frame in transfers.chunks(50) {
                sender.submit(frame).await.unwrap();
            }
        };
        let mut saved = Vec::new();
        let receiving = async {
            while saved.len() < TRANSFERS {
                let ServerFrame::Answers(answers) = receiver.next().await.unwrap() else {
                    panic!()
                };
                for (tag, answer) in answers.into_iter().filter(|it| it.1 != Answer::Pending) {
                    let Answer::Saved { snapshot } = answer else { panic!("{tag}: {answer:?}") };
                    saved.push((tag, snapshot));
                }
            }
        };
        tokio::join!(sending, receiving);
        saved.sort();
        assert!(saved.is_sorted_by_key(|(_, snapshot)| *snapshot));
    };
    tokio::join!(chain(0), chain(1), chain(2));
    net.member(member(2)).kill();
    net.member(member(2)).start().unwrap();
    net.wait_until_all_saving().await.unwrap();
    tokio::join!(chain(0), chain(1), chain(2));

    assert!(thread_names(&net).iter().filter(|name| *name == "network").count() >= 4);
}

/// Linux usually has 32,768 process ids, and a mass exit is tried with 3,000 nodes.
#[tokio::test]
async fn an_idle_node_keeps_six_threads_besides_those_of_its_network() {
    let net = Net::funded(spec(2)).await;
    net.send(0, 1, 5).await;
    let few_threads = || async {
        let mut names = thread_names(&net);
        names.retain(|name| name != "network" && !name.starts_with("iou-"));
        anyhow::ensure!(names.len() <= 6, "it has {names:?}");
        Ok(())
    };
    wait_for(None, few_threads).await.unwrap();
}

fn thread_names(net: &Net) -> Vec<String> {
    let threads = std::fs::read_dir(format!("/proc/{}/task", net.member(member(0)).pid().unwrap()));
    let name = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("comm")).ok();
    threads.unwrap().flatten().filter_map(name).map(|name| name.trim().to_owned()).collect()
}
