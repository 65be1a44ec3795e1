//! A name whose first address leads to a gateway that fails, and whose second works.

use std::path::Path;
use std::process::Command;

use axum::http::StatusCode;
use headwater_devnet::Process;
use headwater_files::{Readers, write_new};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::firm::{FUNDS, Firm, dead_url};
use super::liar::{Liar, Lie};
use crate::support::*;

const NAME_SERVER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    static int asked;
    typeof(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
    if (getenv("ONE_AT_A_TIME")) return real(asked++ % 2 ? "127.0.0.2" : "127.0.0.1", port, hints, found);
    return real("127.0.0.1", port, hints, found) || real("127.0.0.2", port, hints, &(*found)->ai_next);
}
"#;

/// The arguments with which `env` runs the program under that name server.
fn with_name_server(folder: &Path) -> Vec<String> {
    std::fs::write(folder.join("shim.c"), NAME_SERVER).unwrap();
    let options = ["-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"];
    assert!(Command::new("cc").current_dir(folder).args(options).status().unwrap().success());
    vec![format!("LD_PRELOAD={}", folder.join("shim.so").display()), BINARY.into()]
}

/// A URL with a name that leads to `bad`, and then to `good`.
pub async fn name_for(bad: &str, good: &str) -> String {
    let (port, good) = (bad.rsplit(':').next().unwrap(), good.replace("http://", ""));
    let listener = TcpListener::bind(format!("127.0.0.2:{port}")).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let Ok(mut far) = TcpStream::connect(&good).await else { continue };
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    format!("http://localhost:{port}")
}

async fn serve(router: axum::Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

async fn bad_gateway() -> String {
    serve(axum::Router::new().fallback(async || StatusCode::BAD_GATEWAY)).await
}

/// Takes the place of the firm's wallet.
pub async fn restart_under_name_server(firm: &Firm, config: &Value) -> Process {
    firm.process.kill();
    let file = firm.home.join("wallet.toml");
    std::fs::write(&file, toml::to_string(config).unwrap()).unwrap();
    let serve = ["--json", "wallet", "serve", "--config", file.to_str().unwrap()].map(String::from);
    let arguments = with_name_server(&firm.home).into_iter().chain(serve).map(Into::into);
    let process = Process::new(Path::new("env"), arguments.collect(), firm.home.join("new.log"));
    process.start().unwrap();
    let started: Value =
        serde_json::from_str(&wait_for_log(&process, "\"accounts\":").await).unwrap();
    *firm.url.lock().unwrap() = text(&started["url"]).into();
    process
}

/// Gives what it printed as errors, if it failed.
async fn failure_under_name_server(folder: &Path, setting: &str, line: &str) -> Option<String> {
    let mut command = tokio::process::Command::new("env");
    command.current_dir(folder).args(setting.split_whitespace()).args(with_name_server(folder));
    let _limit = Limit::of(format!("{line:?}"));
    let output = command.args(line.split_whitespace()).output().await.unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_leaves_an_address_of_its_only_member_that_answers_and_saves_nothing() {
    let firm = Firm::start(FUNDS).await;
    let (liar, mut config) = (Liar::start(&firm.net).await, firm.config.clone());
    liar.tell(Lie::DropsTransfers);
    config["members"].as_array_mut().unwrap().truncate(1);
    config["members"][0]["url"] =
        name_for(&liar.url, text(&firm.config["members"][0]["url"])).await.into();
    let _wallet = restart_under_name_server(&firm, &config).await;
    assert_eq!(firm.pay("rent", 5).await["status"], "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_webhook_is_posted_past_a_failing_address() {
    let (posts, mut seen) = watch::channel(0);
    let receive = async move || posts.send_modify(|count| *count += 1);
    let good = serve(axum::Router::new().route("/paid", axum::routing::post(receive))).await;
    let url = format!("{}/paid?team=a,b", name_for(&bad_gateway().await, &good).await);
    let firm = Firm::start(FUNDS).await;
    write_new(&firm.home.join("secret"), "A".repeat(32), Readers::OwnerOnly).unwrap();
    let mut config = firm.config.clone();
    config["webhook"] = json!({ "url": url, "secret_file": "secret" });
    let wallet = restart_under_name_server(&firm, &config).await;
    let is_posted =
        || async { anyhow::Context::context((*seen.borrow() > 0).then_some(()), "no post") };
    headwater_devnet::wait_for(Some(&wallet), is_posted).await.unwrap();
    assert_eq!(*seen.borrow_and_update(), 1);
}

/// A wallet calls its partner with the same client.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_reaches_a_wallet_past_a_failing_address_and_shows_no_password() {
    let firm = Firm::start(FUNDS).await;
    firm.pay("rent", 5).await;
    let (at, good) = (firm.net.folder(member(0)), firm.url.lock().unwrap().clone());
    let statement = |wallet: &str| {
        format!(
            "statement {} --url {} --token-file token --out s.csv --wallet {wallet} \
             --manifest manifest.json --wallet-token-file {}/token",
            firm.account,
            firm.net.plan().member(member(0)).api_url(),
            firm.folder.path().display()
        )
    };
    let name = name_for(&bad_gateway().await, &good).await;
    assert_eq!(failure_under_name_server(&at, "", &statement(&name)).await, None);
    assert_eq!(std::fs::read_to_string(at.join("s.csv")).unwrap().matches(",rent").count(), 2);

    // With its slash, this password parses as a port and a path.
    let odd = format!("{}/made-up@wallet.example", dead_url().await);
    let failure = failure_under_name_server(&at, "", &statement(&odd)).await.unwrap();
    assert!(!failure.contains("made-up"), "{failure}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_finds_the_good_gateway_of_a_name_that_shows_one_at_a_time() {
    let net = Net::funded(spec(2)).await;
    let name = name_for(&bad_gateway().await, &net.plan().ledger_url()).await;
    let (at, line) =
        (net.folder(member(0)), format!("balance --on-ledger --key funds.key --ledger {name}"));
    assert_eq!(failure_under_name_server(&at, "", &line).await, None);
    let failure = failure_under_name_server(&at, "ONE_AT_A_TIME=1", &line).await;
    assert_eq!(failure, None);
}
