//! Runs the program, as a command or in the background.

use std::path::Path;
use std::process::{Command, Stdio};

use headwater_devnet::{Process, wait_for};
use serde_json::Value;

use super::{BINARY, Limit, met_an_election};

/// Starts the program in the background, with its output in `log`.
pub fn background(arguments: &[&str], log: &Path) -> Process {
    let arguments = arguments.iter().map(Into::into).collect();
    let process = Process::new(Path::new(BINARY), arguments, log.to_owned());
    process.start().unwrap();
    process
}

/// Returns the first line of the process's output that has `text`.
pub async fn wait_for_log(process: &Process, text: &str) -> String {
    let probe = || async {
        let log = std::fs::read_to_string(process.log())?;
        let line = log.split_inclusive('\n').find(|it| it.contains(text) && it.ends_with('\n'));
        line.map(str::to_owned).ok_or_else(|| anyhow::anyhow!("the log lacks {text:?}"))
    };
    wait_for(Some(process), probe).await.unwrap()
}

/// Runs the program in `folder` with `--json`, and returns its last result or its error.
///
/// As in a firm's own shell, `HEADWATER_MANIFEST` names the manifest beside the token, if there is one.
pub fn try_run(folder: &Path, arguments: &str) -> Result<Value, String> {
    let token = arguments.split_whitespace().skip_while(|it| *it != "--token-file").nth(1);
    let manifest = token.map(|it| folder.join(it).with_file_name("manifest.json"));
    try_run_with(manifest.as_deref().filter(|it| it.exists()), folder, arguments)
}

pub fn try_run_with(
    manifest: Option<&Path>,
    folder: &Path,
    arguments: &str,
) -> Result<Value, String> {
    let _limit = Limit::of(arguments);
    loop {
        match run_once(manifest, folder, arguments) {
            Err(error) if met_an_election(&error) => continue,
            outcome => return outcome,
        }
    }
}

fn run_once(manifest: Option<&Path>, folder: &Path, arguments: &str) -> Result<Value, String> {
    let mut command = Command::new(BINARY);
    command.env_clear().envs(manifest.map(|it| ("HEADWATER_MANIFEST", it)));
    command.current_dir(folder).arg("--json").args(arguments.split_whitespace());
    let output = command.stdin(Stdio::null()).output().unwrap();
    let printed = if output.status.success() { &output.stdout } else { &output.stderr };
    let printed = String::from_utf8_lossy(printed);
    let last: Value = serde_json::from_str(printed.lines().last().unwrap_or_default())
        .unwrap_or_else(|_| panic!("`{arguments}` printed no JSON: {output:?}"));
    if output.status.success() { Ok(last) } else { Err(last["error"].as_str().unwrap().to_owned()) }
}

#[track_caller]
pub fn run(folder: &Path, arguments: &str) -> Value {
    try_run(folder, arguments).unwrap()
}

#[track_caller]
pub fn assert_fails(folder: &Path, arguments: &str, with: &str) {
    let error = try_run(folder, arguments).unwrap_err();
    assert!(error.contains(with), "`{arguments}` said {error:?}, without {with:?}");
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}
