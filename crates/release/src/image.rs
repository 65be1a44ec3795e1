//! A staged program's bytes in memory, which is where it is checked and run.
//!
//! Linux reads a program's code from its file when that is first needed, or needed again. One that
//! ran from the data folder would die with that disk, just when it must guard.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_files::in_force;
use headwater_format::SecretKey;
use headwater_threads::blocking;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use tokio::time::timeout;

use crate::{PartingState, Program, Release};

const LEGACY_VARIABLE: &str = "HEADWATER_LEGACY";
const HEARD_VARIABLE: &str = "HEADWATER_HEARD";
/// The release of the program that the process began with. A release before 0.11.0 does not leave it.
const INSTALLED_VARIABLE: &str = "HEADWATER_INSTALLED";
const CHECK_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone)]
pub struct Image {
    /// Of its file.
    path: PathBuf,
    /// None if the system forbids programs in memory.
    memory: Option<Arc<File>>,
    heard: Option<u64>,
    may_run_file: bool,
    legacy: Option<(u64, u64)>,
    state: Option<PartingState>,
    keeps_settings: bool,
}

/// A child has the same variables, and another id.
fn left_in(variable: &str) -> Option<String> {
    let text = std::env::var(variable).ok()?;
    text.strip_prefix(&format!("{} ", std::process::id())).map(str::to_owned)
}

fn pair_left_in(variable: &str) -> Option<(u64, u64)> {
    let text = left_in(variable)?;
    let (first, second) = text.split_once(' ')?;
    first.parse().ok().zip(second.parse().ok())
}

fn installed_release() -> Option<String> {
    match Program::started_as() {
        Some(_) => left_in(INSTALLED_VARIABLE),
        None => Some(env!("CARGO_PKG_VERSION").into()),
    }
}

impl Image {
    /// Fails unless the bytes that it has read have the mark of one of these keys.
    pub(crate) async fn load(program: &Program, fuel_keys: &[SecretKey]) -> Result<Self> {
        let (program, fuel_keys) = (program.clone(), fuel_keys.to_vec());
        let load = move || {
            let bytes = program.read()?;
            program.mark(&bytes, &fuel_keys)?;
            Ok(Self { memory: sealed(&bytes).ok(), ..Self::of_file(program.path) })
        };
        blocking(load).await
    }

    pub(crate) fn of_file(path: PathBuf) -> Self {
        Self {
            path,
            memory: None,
            heard: None,
            may_run_file: true,
            legacy: None,
            state: None,
            keeps_settings: false,
        }
    }

    /// The program that is running, with the settings that it has, whatever has become of their files.
    pub fn own() -> Self {
        let memory = File::open("/proc/self/exe").ok().map(Arc::new);
        let path = std::env::args_os().next().unwrap_or_default().into();
        Self { memory, keeps_settings: true, ..Self::of_file(path) }
    }

    pub fn keeps_settings(&self) -> bool {
        self.keeps_settings
    }

    /// Takes up those that this same program has left, if it has started itself again.
    pub fn inherit_settings() {
        PartingState::inherited_settings().inspect(|packed| in_force::unpack(packed));
    }

    /// If this process runs a file in a data folder, has `take_over` run the same bytes from
    /// memory. It fails only if they are damaged.
    pub fn leave_data_disk(
        fuel_key: impl FnOnce() -> Result<SecretKey>,
        take_over: impl FnOnce(&Self) -> anyhow::Error,
    ) -> Result<()> {
        let Some(program) = std::env::current_exe().ok().and_then(Program::at) else {
            return Ok(());
        };
        let bytes = program.read();
        // An operator may also have installed a link to it, for nodes with other keys.
        if let (Ok(bytes), Some(_)) = (&bytes, Program::started_as()) {
            program.mark(bytes, &[fuel_key()?]).context("this staged program cannot be used")?;
        }
        let why = match bytes.and_then(|bytes| Ok(sealed(&bytes)?)) {
            Ok(memory) => take_over(&Self {
                path: program.path,
                memory: Some(memory),
                heard: Self::heard(),
                may_run_file: false,
                legacy: Self::inherited(),
                state: None,
                keeps_settings: false,
            }),
            Err(why) => why,
        };
        tracing::warn!(
            "this program cannot run from memory, and would end if the data disk failed: install \
             it, and restart: {why:#}"
        );
        Ok(())
    }

    /// Has it told how far a group's node had got, by a way that no backup can have.
    pub fn leaving(self, legacy: Option<(u64, u64)>) -> Self {
        Self { legacy, ..self }
    }

    pub fn starting_from(self, state: Option<PartingState>) -> Self {
        Self { state, ..self }
    }

    /// What the program before it in this process has left it.
    pub fn inherited() -> Option<(u64, u64)> {
        pair_left_in(LEGACY_VARIABLE)
    }

    /// Has it told, in the same way, the first snapshot of a life whose stayers this node has heard.
    pub fn having_heard(self, heard: Option<u64>) -> Self {
        Self { heard, ..self }
    }

    pub fn heard() -> Option<u64> {
        left_in(HEARD_VARIABLE)?.parse().ok()
    }

    /// Whether a release before 0.11.0 has started this process, and so would guard if this program failed.
    pub fn predates_stays() -> bool {
        installed_release().is_none()
    }

    /// Takes this process's place, with its id and arguments. Returns only if that fails.
    pub fn take_over(&self) -> anyhow::Error {
        let pair = |(first, second)| format!("{first} {second}");
        let left = [
            (LEGACY_VARIABLE, self.legacy.map(pair)),
            (HEARD_VARIABLE, self.heard.map(|it| it.to_string())),
            (INSTALLED_VARIABLE, installed_release()),
        ];
        let settings = self.keeps_settings.then(|| PartingState::of_settings(in_force::pack()));
        let settings = settings.transpose().unwrap_or_else(|why| {
            tracing::warn!("cannot pass its settings on, so it reads their files again: {why}");
            None
        });
        let input = self.state.as_ref().or(settings.as_ref());
        let Err(error) = self.start(|mut command| {
            command.args(std::env::args_os().skip(1));
            for (variable, text) in &left {
                match text {
                    Some(text) => command.env(variable, format!("{} {text}", std::process::id())),
                    None => command.env_remove(variable),
                };
            }
            if let Some(input) = input.and_then(|it| it.0.try_clone().ok()) {
                command.stdin(input);
            }
            Err::<std::convert::Infallible, _>(command.exec())
        });
        anyhow::Error::new(error).context(format!("cannot run {}", self.path.display()))
    }

    /// Fails unless it could start with this process's command line. A staged program takes
    /// `--help` after that for this question.
    pub(crate) async fn check_start(&self) -> Result<()> {
        let arguments = std::env::args_os().skip(1).chain(["--help".into()]);
        self.output_of(&Vec::from_iter(arguments)).await.map(drop)
    }

    /// Has it check a node's settings or a watchtower's folder, with the data, and name its release.
    pub(crate) async fn check_data(&self, target: &Path) -> Result<Release> {
        let said = self.output_of(&["upgrade".into(), "check".into(), target.into()]).await?;
        let release =
            said.strip_prefix("release ").and_then(|it| it.split(' ').next()?.parse().ok());
        release.context("it does not name a release of Headwater")
    }

    async fn output_of(&self, arguments: &[std::ffi::OsString]) -> Result<String> {
        let child = self.start(|mut command| {
            // It must not speak to the supervisor in this process's name, nor take that for its parent.
            command.args(arguments).env_remove("NOTIFY_SOCKET").env_remove("HEADWATER_PARENT_PID");
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
            tokio::process::Command::from(command).kill_on_drop(true).spawn()
        });
        let running = child.context("it cannot be run from the data folder")?.wait_with_output();
        let output = timeout(CHECK_PATIENCE, running).await.context("its check does not end")??;
        let (status, complaint) = (output.status, String::from_utf8_lossy(&output.stderr));
        ensure!(status.success(), "it fails its check ({status}): {}", complaint.trim());
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// A security policy may refuse to run memory, and shows that only here.
    fn start<T>(&self, run: impl Fn(Command) -> io::Result<T>) -> io::Result<T> {
        let run_from = |path: &Path| {
            let mut command = Command::new(path);
            command.arg0(&self.path);
            run(command)
        };
        let in_memory = self.memory.as_ref().map(|it| format!("/proc/self/fd/{}", it.as_raw_fd()));
        match in_memory.map(|path| run_from(path.as_ref())) {
            Some(result) if result.is_ok() || !self.may_run_file => result,
            _ => run_from(&self.path),
        }
    }
}

fn sealed(bytes: &[u8]) -> io::Result<Arc<File>> {
    let mut flags = MemfdFlags::ALLOW_SEALING;
    // A script's interpreter opens it again.
    flags.set(MemfdFlags::CLOEXEC, !bytes.starts_with(b"#!"));
    // Linux before 6.3 does not know the flag, and needs none.
    let memory = memfd_create("headwater", flags | MemfdFlags::EXEC)
        .or_else(|_| memfd_create("headwater", flags))?;
    let mut file = File::from(memory);
    file.write_all(bytes)?;
    fcntl_add_seals(&file, SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW)?;
    Ok(file.into())
}
