//! A child process that can be paused, killed and started again, and never outlives its parent.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{self as system, Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions};

const PARENT_VARIABLE: &str = "HEADWATER_PARENT_PID";
const STOP_PATIENCE: Duration = Duration::from_secs(30);
const STUCK_PAUSE: Duration = Duration::from_millis(250);
const LOG_TAIL_LINES: usize = 15;

/// Call first in `main`. If a [`Process`] started this program, it now dies when its parent does.
pub fn die_with_parent() {
    let Some(parent) = std::env::var(PARENT_VARIABLE).ok().and_then(|pid| pid.parse().ok()) else {
        return;
    };
    let armed = system::set_parent_process_death_signal(Some(Signal::KILL)).is_ok();
    if armed && system::getppid() != Pid::from_raw(parent) {
        std::process::exit(1);
    }
}

pub(crate) fn raise_open_file_limit() {
    let maximum = system::getrlimit(Resource::Nofile).maximum;
    // If this fails, running out of files gives its own error.
    let _ = system::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

pub struct Process {
    binary: PathBuf,
    arguments: Vec<OsString>,
    variables: Vec<(&'static str, OsString)>,
    log: PathBuf,
    /// Added to this process's own.
    niceness: i32,
    child: Mutex<Option<Child>>,
}

impl Process {
    /// Not yet started. Its output is appended to `log`.
    pub fn new(binary: &Path, arguments: Vec<OsString>, log: PathBuf) -> Self {
        Self {
            binary: binary.to_owned(),
            arguments,
            variables: Vec::new(),
            log,
            niceness: 0,
            child: Mutex::new(None),
        }
    }

    /// A second process like this one, with these variables too. Not yet started.
    pub fn with_variables(&self, variables: &[(&'static str, OsString)]) -> Self {
        let mut like = Self::new(&self.binary, self.arguments.clone(), self.log.clone());
        like.variables = variables.to_vec();
        like
    }

    /// A second process like this one, which that program runs after its own arguments. Not yet started.
    pub fn through(&self, program: &str, arguments: &[&str]) -> Self {
        let own = arguments.iter().map(OsString::from).chain([self.binary.clone().into()]);
        Self::new(program.as_ref(), own.chain(self.arguments.clone()).collect(), self.log.clone())
    }

    /// Makes it give way when the cores are all busy.
    pub(crate) fn set_niceness(&mut self, niceness: i32) {
        self.niceness = niceness;
    }

    /// Also starts it again after it has ended.
    pub fn start(&self) -> Result<()> {
        ensure!(self.pid().is_none(), "the process of {} is running", self.log.display());
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot write {}", self.log.display()))?;
        let mut command = Command::new(&self.binary);
        command.args(&self.arguments).env(PARENT_VARIABLE, std::process::id().to_string());
        command.envs(self.variables.clone());
        // Its own group, so that Ctrl-C reaches only the parent, which then stops it.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child =
            spawn(command).with_context(|| format!("cannot run {}", self.binary.display()))?;
        if let Ok(own) = system::getpriority_process(None) {
            // By group, to reach all its threads. If this fails, it only keeps its priority.
            let _ = system::setpriority_pgrp(Some(Pid::from_child(&child)), own + self.niceness);
        }
        *self.child() = Some(child);
        Ok(())
    }

    /// None unless it is running or paused.
    pub fn pid(&self) -> Option<u32> {
        let mut child = self.child();
        let child = child.as_mut()?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    /// How it ended, if it did so by itself and has not been started or killed since.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child().as_mut()?.try_wait().ok()?
    }

    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Does nothing if it has ended.
    pub fn signal(&self, signal: Signal) {
        // Only `try_wait` under this lock frees the id, so it cannot be another process's.
        if let Some(child) = self.child().as_mut()
            && matches!(child.try_wait(), Ok(None))
        {
            let pid = Pid::from_child(child);
            let _ = system::kill_process(pid, signal);
            if signal == Signal::STOP {
                wait_until_stopped(pid);
            }
        }
    }

    /// Sends SIGKILL, and blocks until it is gone.
    pub fn kill(&self) {
        if let Some(mut child) = self.child().take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Sends SIGTERM, and fails unless it then ends cleanly.
    pub async fn stop(&self) -> Result<()> {
        self.signal(Signal::TERM);
        self.resume();
        let ended = async {
            while self.pid().is_some() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let _ = tokio::time::timeout(STOP_PATIENCE, ended).await;
        let status = self.exit_status();
        self.kill();
        ensure!(
            status.is_some_and(|status| status.success()),
            "it did not stop cleanly ({status:?}). {}",
            self.log_tail()
        );
        Ok(())
    }

    pub fn log(&self) -> &Path {
        &self.log
    }

    /// For error messages.
    pub fn log_tail(&self) -> String {
        let bytes = std::fs::read(&self.log).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n");
        format!("{} ends:\n{tail}", self.log.display())
    }

    fn child(&self) -> MutexGuard<'_, Option<Child>> {
        self.child.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Threads go on until the one that takes the signal has had a turn.
fn wait_until_stopped(pid: Pid) {
    let look = WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
    let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | look;
    let mut began = Instant::now();
    while matches!(system::waitid(WaitId::Pid(pid), until), Ok(None)) {
        // A thread that ends waits for its io_uring workers. It cannot stop or end if they have stopped.
        if began.elapsed() > STUCK_PAUSE {
            let _ = system::kill_process(pid, Signal::CONT);
            began = Instant::now();
        }
        std::thread::sleep(Duration::from_micros(100));
        // If an `exec` ends the thread that took the signal, the signal is lost.
        let _ = system::kill_process(pid, Signal::STOP);
    }
}

/// Linux kills a child when the *thread* that started it ends, so one lasting thread starts all.
fn spawn(command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (sender, orders) = mpsc::channel::<Order>();
        std::thread::spawn(move || {
            for (mut command, reply) in orders {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });
    let (reply, child) = mpsc::channel();
    SPAWNER.send((command, reply)).map_err(io::Error::other)?;
    child.recv().map_err(io::Error::other)?
}
