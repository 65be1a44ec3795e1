use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{ExitKit, KIT_FILE, read_key};
use headwater_format::SecretKey;
use headwater_node::{Setup, release};
use headwater_release::{Folder, Image, Program};
use serde_json::json;

use crate::arguments::WrongUsage;
use crate::output::Output;
use crate::signals::Signals;

/// Stage a new release. The head goes over to it by itself, once every member has staged it.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Check a new program against a node's or a watchtower's files, and copy it into the data folder.
    Stage {
        /// The new release's program.
        binary: PathBuf,
        #[command(flatten)]
        target: Target,
        /// For a watchtower: its fuel key, which marks the program as yours.
        #[arg(long, value_name = "FILE")]
        fuel_key: Option<PathBuf>,
    },
    /// Remove the staged program, unless every member has staged it. It takes 15 s.
    TakeBack(Target),
    /// Only check that this program could run with those files. It is safe beside the running process.
    Check(Target),
}

#[derive(clap::Args)]
struct Target {
    /// A node's TOML file, or a watchtower's data folder.
    #[arg(value_name = "NODE_FILE|TOWER_FOLDER", default_value = "node.toml")]
    path: PathBuf,
}

impl Target {
    fn folder(&self) -> Result<Folder> {
        Ok(Folder(if self.path.is_dir() {
            self.path.clone()
        } else {
            Setup::load(&self.path)?.config.data
        }))
    }

    fn check(&self) -> Result<()> {
        if !self.path.is_dir() {
            return headwater_node::check_with_data(&self.path);
        }
        let kit =
            ExitKit::read(&self.path.join(KIT_FILE)).context("as a watchtower's data folder")?;
        headwater_tower::stored_certificate(&self.path, &kit.manifest).map(drop)
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (release, text) = match args.step {
        // Earlier releases read the first two words.
        Step::Check(target) => target.check().map(|()| (release(), "can run with these files"))?,
        Step::Stage { binary, target, fuel_key } => {
            let fuel = match target.path.is_dir() {
                true => read_key(&fuel_key.context("give the watchtower's --fuel-key")?)?,
                false if fuel_key.is_some() => {
                    bail!(WrongUsage("--fuel-key is for a watchtower: a node's file names its own"))
                }
                false => Setup::load(&target.path)?.fuel_key,
            };
            let staged =
                super::block_on(target.folder()?.stage(&binary, &target.path, &release(), &fuel));
            let text = "is staged; `headwater status` shows whom it waits for";
            (staged.context("nothing was staged")?.release, text)
        }
        Step::TakeBack(target) => {
            let mut removed = super::block_on(target.folder()?.take_back())?;
            ensure!(!removed.is_empty(), "no release is staged, or every member has agreed on it");
            (removed.remove(0).release, "is no longer staged")
        }
    };
    out.result(&json!({ "release": release.to_string() }), format!("release {release} {text}"));
    Ok(())
}

/// Runs a node or a watchtower, which may name a program to take its place.
pub fn run_guard(
    out: Output,
    fuel_key: impl FnOnce() -> Result<SecretKey>,
    run: impl FnOnce() -> Result<Option<Image>>,
) -> Result<()> {
    let signals = Signals::take()?;
    headwater_threads::start()?;
    out.start_logging();
    Image::leave_data_disk(fuel_key, |image| signals.give_way(image))?;
    if Program::started_as().is_some() {
        // The system names a program in memory after its file descriptor.
        rustix::thread::set_name(c"headwater")?;
    }
    run()?.map_or(Ok(()), |successor| Err(signals.give_way(&successor)))
}
