//! A file of payments is paid whole or not begun, and never again under other ids.

use std::path::PathBuf;

use headwater_devnet::MemberId;
use headwater_format::Output;
use serde_json::Value;

use crate::support::*;

/// Member 0 pays member 1.
struct Payroll {
    net: Net,
    folder: PathBuf,
    payer: String,
}

impl Payroll {
    async fn new() -> Self {
        let net = Net::funded(spec(2)).await;
        let url = net.plan().member(member(0)).api_url();
        let payer = format!("--url {url} --token-file token --key funds.key {}", net.naming());
        Self { folder: net.folder(member(0)), net, payer }
    }

    fn run(&self, rows: &[(&str, u64)], options: &str) -> Result<Value, String> {
        let payee = self.net.address(member(1));
        let rows: String =
            rows.iter().map(|(id, amount)| format!("{id},{payee},{amount}\n")).collect();
        std::fs::write(self.folder.join("file.csv"), format!("id,to,amount\n{rows}")).unwrap();
        try_run(&self.folder, format!("pay --csv file.csv {} {options}", self.payer).as_str())
    }

    #[track_caller]
    fn assert_refused(&self, rows: &[(&str, u64)], options: &str, with: &str) {
        for check in ["--check", ""] {
            let error = self.run(rows, &format!("{options} {check}")).unwrap_err();
            assert!(error.contains(with), "{error}");
        }
    }

    async fn paid(&self) -> u64 {
        self.net.balance(member(1)).await.unwrap() - DEPOSIT
    }
}

#[tokio::test]
async fn rows_are_not_paid_again_once_their_ids_have_changed() {
    let payroll = Payroll::new().await;
    let (first, edited) = ([("0041", 100), ("0042", 200)], [("41", 100), ("42", 200), ("43", 5)]);
    payroll.assert_refused(&first, "", "line 2: a spreadsheet would save the id \"0041\"");
    payroll.run(&first, "--literal-ids").unwrap();
    for journal in ["", "--journal empty"] {
        payroll.assert_refused(&edited, journal, "2 of its 3 unpaid rows repeat");
    }
    assert_eq!(payroll.paid().await, 300);

    // A row that is added beside its like is no repeat.
    payroll.run(&[first[0], first[1], ("0043", 100)], "--literal-ids").unwrap();
    assert_eq!(payroll.paid().await, 400);
    payroll.run(&edited, "--allow-repeats").unwrap();
    payroll.run(&edited, "").unwrap();
    assert_eq!(payroll.paid().await, 705);
}

#[tokio::test]
async fn a_row_whose_id_became_a_date_is_not_paid_again_in_the_next_head() {
    let mut spec = spec(2);
    spec.heads.push(2);
    let net = Net::funded(spec).await;
    let (at, payee) = (net.folder(member(0)), net.address(member(1)));
    let next = MemberId { head: 1, member: 0 };
    net.pay(next, Output::new(500, net.address(member(0)))).await.unwrap();
    let pay = |through: MemberId, id: &str, options: &str| {
        std::fs::write(at.join("file.csv"), format!("id,to,amount\n{id},{payee},100\n")).unwrap();
        let (url, folder) = (net.plan().member(through).api_url(), net.folder(through));
        let member = format!(
            "--url {url} --token-file {0}/token --manifest {0}/manifest.json",
            folder.display()
        );
        let ledger = net.plan().ledger_url();
        try_run(
            &at,
            &format!("pay --csv file.csv --key funds.key {member} --ledger {ledger} {options}"),
        )
    };
    pay(member(0), "october-27", "").unwrap();
    for id in ["Oct-27", "Okt 27"] {
        assert!(pay(member(0), id, "").unwrap_err().contains("would save the id"));
        let error = pay(next, id, "").unwrap_err();
        assert!(error.contains("line 2: a spreadsheet would save the id"), "{error}");
    }
    pay(next, "inv-27", "--literal-ids").unwrap();
    // What is paid needs no vouching.
    pay(next, "inv-27", "").unwrap();
    pay(member(0), "october-27", "").unwrap();
}

#[tokio::test]
async fn a_file_is_good_only_if_all_that_is_unpaid_can_be_paid() {
    let payroll = Payroll::new().await;
    let (a, b) = (("a", 600_000), ("b", 400_000));
    payroll.assert_refused(&[a, b, ("c", 1)], "", "the account has 1000000: pay in 1 more");
    assert_eq!(payroll.run(&[a, b], "--check").unwrap()["due"], "1000000");
    assert_eq!(payroll.paid().await, 0);

    payroll.run(&[a], "").unwrap();
    payroll.assert_refused(
        &[b, ("a", 7)],
        "",
        "line 3: this run paid nothing: the id a belongs to",
    );
    let checked = payroll.run(&[a, b], "--check").unwrap();
    assert_eq!((text(&checked["due"]), text(&checked["available"])), ("400000", "400000"));
    for _ in 0..2 {
        assert_eq!(payroll.run(&[a, b], "").unwrap()["paid"], 2);
    }
    assert_eq!(payroll.paid().await, DEPOSIT);
}

#[tokio::test]
async fn a_row_whose_id_was_used_alone_is_checked_before_any_is_paid() {
    let payroll = Payroll::new().await;
    let payee = payroll.net.address(member(1));
    run(&payroll.folder, &format!("pay {payee} 100 --id a {}", payroll.payer));
    payroll.assert_refused(&[("b", 100), ("a", 5000)], "", "line 3: that id was used for another");
    assert_eq!(payroll.paid().await, 100);

    assert_eq!(payroll.run(&[("b", 7), ("a", 100)], "--check").unwrap()["due"], "7");
    assert_eq!(payroll.run(&[("b", 7), ("a", 100)], "").unwrap()["paid"], 2);
    assert_eq!(payroll.paid().await, 107);
}

#[test]
fn an_empty_id_is_wrong_usage() {
    for id in ["", " "] {
        let mut command = std::process::Command::new(BINARY);
        let output =
            command.args(["withdraw", "5", "--key", "none", "--id", id]).output_in_time().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains("an id cannot be empty"));
    }
}

#[test]
fn a_fraction_of_the_coin_is_wrong_usage() {
    for verb in ["withdraw", "deposit"] {
        let output = std::process::Command::new(BINARY)
            .args([verb, "1.5", "--key", "none"])
            .output_in_time();
        assert_eq!(output.unwrap().status.code(), Some(2));
    }
}
