//! Runs the commands of `docs/operate/join.md` as they stand there. Only hosts and placeholders are replaced.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use headwater_devnet::{Plan, Ports, Process, wait_for};
use regex::{Captures, Regex};
use serde_json::Value;

use crate::support::*;

const MANUAL: &str = include_str!("../../../docs/operate/join.md");
const MOST_COMMANDS: usize = 12;

/// Those from one heading up to another.
fn commands(from: &str, to: &str) -> Vec<String> {
    let section = &MANUAL[MANUAL.find(from).unwrap()..MANUAL.find(to).unwrap()];
    let blocks = section.split("```sh\n").skip(1).map(|it| it.split("```").next().unwrap());
    let lines = blocks.collect::<String>().replace("\\\n", "");
    assert!(!lines.contains([';', '&', '|']), "a line must be one command, or the count is false");
    lines.lines().map(Into::into).collect()
}

struct Firm {
    name: &'static str,
    folder: PathBuf,
    /// Sets the variables that the manual takes for granted.
    profile: String,
    /// What stands in the manual, and what this firm types in its place.
    words: BTreeMap<String, String>,
    ports: Ports,
    services: Vec<Process>,
}

impl Firm {
    fn new(name: &'static str, net: &Net) -> Self {
        let folder = net.root().join(name).join("node");
        fs::create_dir_all(&folder).unwrap();
        let profile = format!(
            "export PATH='{}':$PATH no_proxy='*' HEADWATER_LEDGER_URL={} HEADWATER_LEDGER_TOKEN_FILE='{}'",
            Path::new(BINARY).parent().unwrap().display(),
            net.plan().ledger_url(),
            net.root().join("ledger/admin.token").display()
        );
        let (words, services) = Default::default();
        Self { name, folder, profile, words, ports: Ports::new(None), services }
    }

    /// A program that has a folder of its own runs where there is nothing else.
    fn script(&mut self, command: &str) -> String {
        let word = Regex::new(r"[a-z]+\.acme\.example:[0-9]+|[A-Z]+_[A-Z_]+").unwrap();
        let mut typed = word
            .replace_all(command, |found: &Captures| {
                let free = || {
                    assert!(found[0].contains(':'), "nothing has printed {}", &found[0]);
                    format!("127.0.0.1:{}", self.ports.take(0).unwrap().1)
                };
                self.words.entry(found[0].into()).or_insert_with(free).clone()
            })
            .into_owned();
        if command.starts_with("headwater card") {
            typed = typed.replace("acme.json", &format!("{}.json", self.name));
        }
        let mut apart = ["tower", "wallet", "standby"].into_iter();
        let machine = apart.find(|it| command.contains(&format!(" {it}/"))).unwrap_or("node");
        let folder = self.folder.with_file_name(machine);
        format!("{}; cd '{}' && exec {typed}", self.profile, folder.display())
    }

    fn try_run(&mut self, command: &str) -> Result<String> {
        let output = Command::new("bash").args(["-c", &self.script(command)]).output_in_time()?;
        ensure!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Notes the word that ends the line with this start.
    fn note(&mut self, word: &str, printed: &str, start: &str) {
        let line = printed.lines().find(|it| it.starts_with(start)).expect(printed);
        self.words.insert(word.into(), line.rsplit(' ').next().unwrap().into());
    }

    fn take_step(&mut self, command: &str) {
        let kind = command.split(' ').nth(1).unwrap();
        if ["watch", "node", "wallet"].contains(&kind) {
            let arguments = vec!["-c".into(), self.script(command).into()];
            let log = self.folder.with_file_name(format!("{}.log", self.services.len()));
            self.services.push(Process::new("bash".as_ref(), arguments, log));
            return self.services.last().unwrap().start().unwrap();
        }
        let printed = self.try_run(command).unwrap();
        if kind == "keygen" {
            self.note("FUNDS_PUBLIC_KEY", &printed, "public key");
            self.note("FUNDS_ADDRESS", &printed, "address");
        } else if kind == "configure" {
            assert!(!self.folder.join("funds.key").exists(), "it would go to every node");
            self.note("NODE_FUEL_ADDRESS", &printed, "  node");
            self.note("TOWER_FUEL_ADDRESS", &printed, "  watchtower");
            self.note("ACCOUNT_ADDRESS", &printed, "The account main");
            for line in printed.lines().filter(|it| it.starts_with("  headwater")) {
                assert!(MANUAL.contains(&line.trim().replace("./", "")), "{line}");
            }
            for part in ["tower", "wallet", "standby"] {
                let (from, machine) = (self.folder.join(part), self.folder.with_file_name(part));
                if from.exists() {
                    fs::create_dir(&machine).unwrap();
                    fs::rename(from, machine.join(part)).unwrap();
                }
            }
        }
    }

    fn send(&self, file: &str, to: &Self) {
        fs::copy(self.folder.join(file), to.folder.join(file)).unwrap();
    }

    /// Tries each command in turn, until one prints `wanted`.
    async fn repeat(&mut self, commands: &[String], wanted: &str) -> String {
        let (firm, turns) = (std::cell::RefCell::new(self), std::cell::Cell::new(0));
        let probe = || async {
            let (mut firm, turn) = (firm.borrow_mut(), turns.replace(turns.get() + 1));
            assert!(firm.services.iter().all(|it| it.pid().is_some()), "a program has ended");
            let printed = firm.try_run(&commands[turn % commands.len()])?;
            ensure!(printed.contains(wanted), "{printed}");
            Ok(printed)
        };
        wait_for(None, probe).await.unwrap()
    }
}

#[tokio::test]
async fn twelve_commands_and_no_edits_set_up_a_firm_with_tls_a_watchtower_and_wallets() {
    let (lone, last) = (commands("## 1.", "## 6."), commands("## 6.", "## A group and"));
    let group = commands("## A group and", "## More about");
    assert!(lone.len() + last.len() <= MOST_COMMANDS && group.len() <= MOST_COMMANDS);

    // The devnet lends only its ledger.
    let net = Net::lay_out(Plan::new(spec(2)).unwrap());
    net.start_ledger().await.unwrap();
    let (mut acme, mut bolt) = (Firm::new("acme", &net), Firm::new("bolt", &net));
    let manifest = lone.iter().position(|it| it.starts_with("headwater manifest new")).unwrap();
    assert_eq!(group[manifest], lone[manifest]);
    group[..manifest].iter().for_each(|it| acme.take_step(it));
    lone[..manifest].iter().for_each(|it| bolt.take_step(it));
    for firm in [&mut acme, &mut bolt] {
        firm.take_step("headwater ledger faucet FUNDS_ADDRESS 5000000");
    }
    acme.send("acme.json", &bolt);
    bolt.send("bolt.json", &acme);
    // These blocks come 100 times as fast as usual, and a slow machine must not close the head.
    acme.take_step(&format!("{} --stall-limit-blocks 10000", group[manifest]));
    acme.send("manifest.json", &bolt);
    bolt.take_step("headwater manifest show");
    group[manifest + 1..].iter().for_each(|it| acme.take_step(it));
    lone[manifest + 1..].iter().for_each(|it| bolt.take_step(it));
    assert_eq!((acme.services.len(), bolt.services.len()), (6, 3));

    let [status, deposit, pay] = &last[..] else { panic!("step 6 has changed") };
    let payees = [&bolt, &acme].map(|it| it.words["ACCOUNT_ADDRESS"].clone());
    let at_either = |command: &str| [command.into(), command.replace("//wallet.", "//standby.")];
    let mut transfers = Vec::new();
    for ((firm, wallets), payee) in [(&mut acme, 2), (&mut bolt, 1)].into_iter().zip(payees) {
        firm.words.insert("BOLTS_ACCOUNT_ADDRESS".into(), payee);
        firm.repeat(&[status.replace("headwater", "headwater --json")], r#""condition":"saving""#)
            .await;
        firm.take_step(deposit);
        let report = firm.repeat(&at_either(pay)[..wallets], r#""status":"saved""#).await;
        transfers.push(serde_json::from_str::<Value>(&report).unwrap()["transfer"].take());
    }

    // A feed shows a payer by its plain address, and a refund goes there.
    let feed = format!("{}/v1/incoming", pay.split_once("/v1/").unwrap().0);
    let feed: Value = serde_json::from_str(&bolt.repeat(&[feed], "\"received\"").await).unwrap();
    let received = feed["payments"].as_array().unwrap().iter().find(|it| it["kind"] == "received");
    let refund = pay.replace("BOLTS_ACCOUNT_ADDRESS", text(&received.unwrap()["from"][0]));
    let refund = refund.replace("invoice-1", "refund-1").replace("250", "50");
    bolt.repeat(&[refund], r#""status":"saved""#).await;

    // Each of the two wallets knows the payment, and pays with no other wallet and one node gone.
    for command in at_either(pay) {
        acme.repeat(&[command], text(&transfers[0])).await;
    }
    for service in [4, 1] {
        acme.services.remove(service).kill();
    }
    let [_, at_standby] = at_either(&pay.replace("invoice-1", "invoice-2"));
    acme.repeat(&[at_standby], r#""status":"saved""#).await;
    // The command that made a wallet's journal also starts it again.
    bolt.services.pop().unwrap().kill();
    bolt.take_step(lone.last().unwrap());
    bolt.repeat(std::slice::from_ref(pay), text(&transfers[1])).await;
    let balances = format!("{}/v1/balances", pay.split_once("/v1/").unwrap().0);
    bolt.repeat(&[balances], "\"20200\"").await;
    for firm in [&acme, &bolt] {
        let kit = firm.folder.with_file_name("tower").join("tower/data/exit-kit.json");
        wait_for(None, || async { headwater_files::ExitKit::read(&kit) }).await.unwrap();
    }
}
