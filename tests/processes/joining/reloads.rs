//! The files of `configure` are edited under running programs. No ledger runs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use headwater_devnet::{Ports, Process, Signal, wait_for};
use headwater_http::{TlsFiles, Token};

use super::parts::{edit, ready};
use crate::support::*;

struct Service {
    process: Process,
    report: PathBuf,
}

impl Service {
    async fn start(command: &str, file: &Path, started: &str) -> Self {
        let (report, log) = (file.with_extension("reloaded"), file.with_extension("log"));
        let process = Process::new(BINARY.as_ref(), vec![command.into(), file.into()], log);
        let process = process.with_variables(&[("HEADWATER_RELOAD_REPORT", report.clone().into())]);
        process.start().unwrap();
        wait_for_log(&process, started).await;
        Self { process, report }
    }

    /// Returns what it has kept as before.
    async fn reload(&self) -> String {
        let _ = fs::remove_file(&self.report);
        self.process.signal(Signal::HUP);
        let read = || async { Ok(fs::read_to_string(&self.report)?) };
        wait_for(Some(&self.process), read).await.unwrap()
    }
}

/// Makes `new.pem` and `new.key`, and names them in place of the old ones.
fn name_new_certificate(file: &Path, old: [&str; 2]) -> PathBuf {
    let [certificate, key] = ["new.pem", "new.key"].map(|it| file.with_file_name(it));
    let tls = TlsFiles { certificate, key };
    tls.create_self_signed(&["127.0.0.1".into()]).unwrap();
    edit(file, &format!("certificate = \"{}\"", old[0]), "certificate = \"new.pem\"");
    edit(file, old[1], "new.key");
    tls.certificate
}

async fn wait_for_answer(place: &str, ca_file: &Path, token: &Token, wanted: u16) {
    let url = format!("https://{place}/v1/status");
    let probe = async || -> Result<()> {
        let http = headwater_http::client_builder(&url, Some(ca_file))?.build()?;
        let status = http.get(&url).bearer_auth(token.secret()).send().await?.status();
        ensure!(status == wanted, "it says {status}");
        Ok(())
    };
    wait_for(None, probe).await.unwrap();
}

#[tokio::test]
async fn a_reload_takes_newly_named_files_and_names_each_change_that_it_leaves() {
    let mut ports = Ports::new(None);
    let [peers, api, tower_at] =
        [(); 3].map(|()| format!("127.0.0.1:{}", ports.take(0).unwrap().1));
    let (_held, folder, configure) = ready(&peers);
    let configure = configure.replace("http:", "https:");
    let ca = TlsFiles { certificate: folder.join("ca.pem"), key: folder.join("ca.key") };
    ca.create_self_signed(&["127.0.0.1".into()]).unwrap();
    let options = format!("--ledger-ca-file ca.pem --tls --api {api} --tower {tower_at}");
    run(&folder, &format!("{configure} {options}"));
    let (node_file, tower_file) = (folder.join("node.toml"), folder.join("tower/tower.toml"));

    let tower = Service::start("watch", &tower_file, "watching head").await;
    let old_token = Token::read(&folder.join("tower.token")).unwrap();
    let new_token = Token::create(&folder.join("tower/new.token")).unwrap();
    edit(&tower_file, "\"tower.token\"", "\"new.token\"");
    let certificate = name_new_certificate(&tower_file, ["tower.pem", "tower-tls.key"]);
    assert_eq!(tower.reload().await, "");
    wait_for_answer(&tower_at, &certificate, &new_token, 200).await;
    wait_for_answer(&tower_at, &certificate, &old_token, 401).await;

    // The node reaches its watchtower only with both of the new files.
    let node = Service::start("node", &node_file, "starting").await;
    edit(&node_file, "\"tower.token\"", "\"tower/new.token\"");
    edit(&node_file, "\"tower.pem\"", "\"tower/new.pem\"");
    let certificate = name_new_certificate(&node_file, ["api.pem", "api.key"]);
    assert_eq!(node.reload().await, "");
    wait_for_log(&node.process, "the watchtower is not ready").await;
    let token = Token::read(&folder.join("read.token")).unwrap();
    wait_for_answer(&api, &certificate, &token, 200).await;

    for (service, file, ca) in [(&node, &node_file, "ca.pem"), (&tower, &tower_file, "ledger.pem")]
    {
        let good = fs::read_to_string(file).unwrap();
        for (old, new, kept) in [
            (ca, "next-ca.pem", "next-ca.pem"),
            ("data = \"data\"", "data = \"other\"", "a change of `data` needs a restart"),
            ("\ntls = ", "\n# tls = ", "turning TLS on or off needs a restart"),
            (
                "ledger = \"https://127.0.0.1",
                "ledger = \"https://localhost",
                "a change of `ledger`",
            ),
        ] {
            edit(file, old, new);
            let report = service.reload().await;
            assert!(report.contains(kept) && report.lines().count() == 1, "{new}: {report}");
            fs::write(file, &good).unwrap();
        }
        fs::rename(file.with_file_name(ca), file.with_file_name("next-ca.pem")).unwrap();
        edit(file, ca, "next-ca.pem");
        assert_eq!(service.reload().await, "");
        // The old URL is still in use, and must keep its own authority.
        edit(file, "next-ca.pem", "new.pem");
        edit(file, "ledger = \"https://127.0.0.1", "ledger = \"https://localhost");
        assert!(service.reload().await.contains("a CA file for another URL needs a restart"));
    }
}

#[test]
fn an_option_that_a_file_would_override_is_refused() {
    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &format!("{configure} --tower 127.0.0.1:7402"));
    // A watchtower that took the option would not get far.
    fs::remove_file(folder.join("tower/manifest.json")).unwrap();
    for (command, option) in [
        ("watch tower/tower.toml", "--ledger"),
        ("watch tower/tower.toml", "--ledger-ca-file"),
        ("upgrade stage missing node.toml", "--fuel-key"),
    ] {
        let mut program = std::process::Command::new(BINARY);
        program.current_dir(&folder).args(command.split(' ')).args([option, "given"]);
        let output = program.output_in_time().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(option), "{command}: {said}");
    }
}

#[test]
fn a_tls_key_that_is_open_to_others_is_refused() {
    use std::os::unix::fs::PermissionsExt;

    let (_held, folder, configure) = ready("node.example:7401");
    run(&folder, &format!("{configure} --tls"));
    let set = |mode| fs::set_permissions(folder.join("api.key"), fs::Permissions::from_mode(mode));
    for mode in [0o604, 0o620] {
        set(mode).unwrap();
        assert_fails(&folder, "node --check", "api.key holds a secret");
    }
    set(0o440).unwrap();
    run(&folder, "node --check");
}
