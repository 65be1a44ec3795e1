//! Tokens and certificates on a running node, and its word to systemd.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net as unix;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use headwater_client::api::{ErrorCode, PaymentsQuery, SnapshotsQuery};
use headwater_client::{Client, Error};
use headwater_devnet::{Signal, wait_for};
use headwater_files::{Readers, replace};
use headwater_format::{Address, Answer, Body, Output, SecretKey, encode};
use headwater_http::Token;
use tokio::net::UnixDatagram;

use crate::support::*;

const FIRST_TOKEN: &str = "[[api.tokens]]";
const REPORT: &str = "HEADWATER_RELOAD_REPORT";
const DAY: Duration = Duration::from_secs(86_400);

fn code<T>(result: Result<T, Error>) -> Option<ErrorCode> {
    result.err()?.code()
}

fn edit_config(net: &Net, edit: impl FnOnce(String) -> String) {
    let path = net.folder(member(0)).join("node.toml");
    std::fs::write(&path, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
}

/// Lists a new token at member 0, and waits until SIGHUP has brought it in.
pub async fn add_token(net: &Net, fields: &str) -> Client {
    let token = Token::create(&net.folder(member(0)).join("new.token")).unwrap();
    let table = format!("{FIRST_TOKEN}\nfile = 'new.token'\n{fields}\n{FIRST_TOKEN}");
    edit_config(net, |config| config.replace(FIRST_TOKEN, &table));
    net.member(member(0)).signal(Signal::HUP);
    let client = Client::new(&net.plan().member(member(0)).api_url(), token.secret(), None)
        .unwrap()
        .on_its_word();
    wait_for(Some(net.member(member(0))), || async { Ok(client.manifest().await?) }).await.unwrap();
    client
}

#[tokio::test]
async fn tokens_come_and_go_at_sighup_and_a_mistake_changes_nothing() {
    let net = Net::funded(spec(2)).await;
    let (node, file) = (net.member(member(0)), net.folder(member(0)).join("new.token"));
    let (mut kept, mut kept_answers) = net.client(member(0)).unwrap().stream().await.unwrap();
    let added = add_token(&net, "scope = 'read'").await;
    let (_sender, mut revoked) = added.stream().await.unwrap();

    std::fs::remove_file(&file).unwrap();
    node.signal(Signal::HUP);
    wait_for_log(node, "cannot read api.tokens again").await;
    added.manifest().await.unwrap();

    Token::create(&file).unwrap();
    node.signal(Signal::HUP);
    assert!(matches!(revoked.next().await, Err(Error::StreamBroken(_))));
    assert_eq!(code(added.manifest().await), Some(ErrorCode::Unauthorized));
    kept.submit(&[(1, b"not a transfer")]).await.unwrap();
    kept_answers.next().await.unwrap();
}

#[tokio::test]
async fn a_token_that_is_limited_to_an_account_reads_and_spends_only_there() {
    let net = Net::funded(spec(2)).await;
    let (key, firm) = (SecretKey::from_seed([9; 32]), net.address(member(0)));
    let own = Address { account: Some(key.public()), ..firm };
    net.pay(member(0), Output::new(50, own)).await.unwrap();
    let named = own.named(net.plan().manifests[0].head_id());
    let customer = add_token(&net, &format!("scope = 'pay'\naccounts = ['{named}']")).await;

    let feed = PaymentsQuery::default();
    assert_eq!(customer.payments(&own, &feed).await.unwrap().payments.len(), 1);
    assert_eq!(customer.status().await.unwrap().member.exit_amount, 0);
    let firms_payment = net.prepare(member(0), Output::new(1, own)).await.unwrap();
    for refused in [
        code(customer.balance(&firm).await),
        code(customer.entries(&firm, Default::default()).await),
        code(customer.payments(&firm, &feed).await),
        code(customer.owner_balance(&firm.owner).await),
        code(customer.owner_payments(&firm.owner, &feed).await),
        code(customer.latest_snapshot().await),
        code(customer.rounds(SnapshotsQuery::default()).await),
        code(customer.exit_kit().await),
        code(customer.stream().await),
        code(customer.submit(&encode(&firms_payment), Duration::ZERO).await),
    ] {
        assert_eq!(refused, Some(ErrorCode::Forbidden));
    }

    let entry = customer.entries(&own, Default::default()).await.unwrap().entries[0].id;
    let payment = Body::new(vec![entry], vec![Output::new(50, firm)]).sign([&key]);
    let answer = customer.deliver(&encode(&payment), tokio::time::Instant::now() + DAY).await;
    assert!(matches!(answer, Ok(Answer::Saved { .. })), "{answer:?}");
    customer.receipt(payment.id()).await.unwrap();
}

/// Writes `NAME.pem` and `NAME.key`, and returns when the certificate expires in Unix time.
fn write_certificate(folder: &Path, name: &str, not_after: SystemTime) -> u64 {
    let key = rcgen::KeyPair::generate().unwrap();
    let mut details = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    details.not_after = not_after.into();
    let certificate = details.self_signed(&key).unwrap().pem();
    std::fs::write(folder.join(format!("{name}.pem")), certificate).unwrap();
    replace(&folder.join(format!("{name}.key")), key.serialize_pem(), Readers::OwnerOnly).unwrap();
    not_after.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs()
}

#[tokio::test]
async fn a_certificates_end_is_checked_and_shown_and_a_new_one_is_taken_at_sighup() {
    let net = Net::funded(spec(2)).await;
    let (node, folder, now) = (net.member(member(0)), net.folder(member(0)), SystemTime::now());
    let tls = "[api.tls]\ncertificate = 'api.pem'\nkey = 'api.key'\n";
    edit_config(&net, |config| config + tls);
    write_certificate(&folder, "api", now - DAY);
    assert_fails(&folder, "node --check", "`api.tls.certificate` has expired");
    let first_end = write_certificate(&folder, "api", now + 9 * DAY / 2);
    assert!(text(&run(&folder, "node --check")["warnings"][0]).contains("within 5 days"));

    // Its own API also stands in for a second ledger, whose certificate it must learn by asking.
    let plan = net.plan().member(member(0));
    let url = plan.api_url().replace("http:", "https:");
    let ledger = format!("\"{}\"", net.plan().ledger_url());
    let ledgers = format!("[{ledger}, '{url}']\nledger_ca_file = 'api.pem'");
    edit_config(&net, |config| config.replace(&ledger, &ledgers));
    node.kill();
    node.start().unwrap();
    let wait_for_end = async |name: &str, end: u64| {
        let trusting = headwater_http::client_builder(&url, Some(&folder.join("api.pem")));
        let http = trusting.unwrap().build().unwrap();
        let probe = || async {
            let metrics = http.get(format!("{url}/metrics")).bearer_auth(&plan.token).send();
            let metrics = metrics.await?.text().await?;
            ensure!(metrics.contains(&format!("certificate=\"{name}\"}} {end}\n")), "{metrics}");
            Ok(())
        };
        wait_for(Some(node), probe).await.unwrap();
    };
    wait_for_end("api", first_end).await;
    wait_for_end(&url, first_end).await;
    wait_for_log(node, "the certificate of api expires within 5 days").await;

    let second_end = write_certificate(&folder, "api", now + 90 * DAY);
    node.signal(Signal::HUP);
    wait_for_end("api", second_end).await;
}

#[tokio::test]
async fn a_node_tells_systemd_that_it_has_started_and_feeds_the_watchdog() {
    let net = Net::funded(spec(2)).await;
    let path = net.root().join("notify");
    let systemd = UnixDatagram::bind(&path).unwrap();
    hears_signs_of_life(&net, &systemd, &path.display().to_string()).await;
}

#[tokio::test]
async fn a_node_reaches_systemd_at_an_abstract_socket() {
    let net = Net::funded(spec(2)).await;
    let name = net.root().display().to_string();
    let address = unix::SocketAddr::from_abstract_name(&name).unwrap();
    let socket = unix::UnixDatagram::bind_addr(&address).unwrap();
    socket.set_nonblocking(true).unwrap();
    let systemd = UnixDatagram::from_std(socket).unwrap();
    hears_signs_of_life(&net, &systemd, &format!("@{name}")).await;
}

async fn hears_signs_of_life(net: &Net, systemd: &UnixDatagram, socket: &str) {
    let variables = format!("export NOTIFY_SOCKET={socket} WATCHDOG_USEC=40000 WATCHDOG_PID=$$");
    let _member = crate::hosting::rerun_member(net, &variables, std::process::Stdio::null);
    for expected in ["READY=1\n", "WATCHDOG=1\n", "WATCHDOG=1\n"] {
        let mut message = [0; 64];
        let heard = tokio::time::timeout(Duration::from_secs(300), systemd.recv(&mut message));
        let length = heard.await.unwrap().unwrap();
        assert_eq!(&message[..length], expected.as_bytes());
    }
}

/// Runs a unit's `ExecReload` lines as systemd would. An error has what they printed.
fn systemctl_reload(unit: &str, pid: u32, report: &Path) -> Result<(), String> {
    let unit = std::fs::read_to_string(format!("deploy/headwater-{unit}@.service")).unwrap();
    let lines: Vec<_> = unit.lines().filter_map(|it| it.strip_prefix("ExecReload=")).collect();
    // Not every system that runs the tests has a `kill` beside the shell's.
    let script = lines.join(" && ").replace("$$", "$").replace("/bin/kill", "kill");
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", &script]).env("MAINPID", pid.to_string()).env(REPORT, report);
    let ran = shell.output_in_time().unwrap();
    ran.status.success().then_some(()).ok_or(String::from_utf8_lossy(&ran.stdout).into())
}

#[tokio::test]
async fn systemd_hears_whether_a_reload_worked() {
    let net = Net::funded(spec(2)).await;
    let (report, variables) = (net.root().join("reloaded"), format!("export {REPORT}="));
    let variables = format!("{variables}{}", report.display());
    let node = crate::hosting::rerun_member(&net, &variables, std::process::Stdio::null);
    crate::hosting::wait_until_saving(&net).await;
    let table = format!("{FIRST_TOKEN}\nfile = 'new.token'\nscope = 'read'\n{FIRST_TOKEN}");
    edit_config(&net, |config| config.replace(FIRST_TOKEN, &table));
    let reload = |unit| systemctl_reload(unit, node.0.id(), &report);
    for unit in ["node", "tower", "wallet"] {
        let said = reload(unit).unwrap_err();
        assert!(said.contains("api.tokens") && said.contains("new.token"), "{said}");
    }

    let token = Token::create(&net.folder(member(0)).join("new.token")).unwrap();
    assert_eq!(["node", "tower", "wallet"].map(reload), [Ok(()), Ok(()), Ok(())]);
    let url = net.plan().member(member(0)).api_url();
    Client::new(&url, token.secret(), None).unwrap().manifest().await.unwrap();
}

#[tokio::test]
async fn a_hangup_ends_no_service_that_is_still_reading_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let (pipe, log) = (folder.path().join("pipe"), folder.path().join("log"));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    for command in [
        "node PIPE",
        "wallet serve --config PIPE",
        "watch --manifest PIPE --fuel-key none --data none",
        "ledger --genesis PIPE --data none",
    ] {
        let command = command.replace("PIPE", pipe.to_str().unwrap());
        let process = background(&command.split(' ').collect::<Vec<_>>(), &log);
        // This returns once the service has opened it too.
        let writer = std::fs::File::options().write(true).open(&pipe).unwrap();
        process.signal(Signal::HUP);
        drop(writer);
        let ended = async || process.exit_status().ok_or_else(|| anyhow::anyhow!("it runs"));
        // It goes on to find the file empty.
        assert_eq!(wait_for(None, ended).await.unwrap().code(), Some(1), "{command}");
    }
}

#[tokio::test]
async fn a_wallet_names_the_changes_that_a_reload_leaves() {
    let firm = crate::wallet::firm::Firm::start(0).await;
    let mut config = firm.config.clone();
    config["accounts"]["desk"]["key"] = "../next.key".into();
    config["named_payees"] = true.into();
    firm.reload_with(&config);
    wait_for_log(&firm.process, "a change of `named_payees` needs a restart").await;
}
