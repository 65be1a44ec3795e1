//! A password in a URL is sent, and never shown.

use anyhow::Result;
use headwater_devnet::wait_for;

use crate::support::{BINARY, InTime, Limit, Net, member, spec, wait_for_log};

const WORD: &str = "made,up-password";

#[tokio::test]
async fn a_node_shows_its_ledgers_url_without_the_password() -> Result<()> {
    let net = Net::funded(spec(2)).await;
    let (node, file) = (net.member(member(0)), net.folder(member(0)).join("node.toml"));
    let plain = net.plan().ledger_url();
    let url = plain.replace("//", &format!("//acme:{WORD}@"));
    node.stop().await?;
    std::fs::write(&file, std::fs::read_to_string(&file)?.replace(&plain, &url))?;
    node.start()?;
    net.wait_until_all_saving().await?;
    net.send(0, 1, 5).await;

    net.ledger().unwrap().kill();
    wait_for_log(node, &format!("the main ledger at {plain}")).await;
    let client = net.client(member(0))?;
    let fails = || async {
        let error = client.deposit(Default::default()).await.err();
        error.ok_or_else(|| anyhow::anyhow!("the ledger still answers"))
    };
    let mut shown = wait_for(Some(node), fails).await?.to_string();
    shown += &std::fs::read_to_string(node.log())?;
    for arguments in [&["ledger", "info"][..], &["ledger", "info", "--help"]] {
        let mut command = tokio::process::Command::new(BINARY);
        let _limit = Limit::of(format!("{arguments:?}"));
        let output = command.args(arguments).env("HEADWATER_LEDGER_URL", &url).output().await?;
        shown += &String::from_utf8([output.stdout, output.stderr].concat())?;
    }
    assert!(!shown.contains("up-password") && !shown.contains("acme"), "{shown}");
    Ok(())
}

#[test]
fn a_url_that_is_given_without_its_option_is_refused_without_its_password() {
    let folder = tempfile::tempdir().unwrap();
    for (line, code) in [
        ("URL", 2),
        ("status URL", 2),
        ("help URL", 2),
        ("status --json=URL", 2),
        ("status --urlURL", 2),
        ("statement --from URL", 2),
        ("bench --hosts URL", 2),
        ("node URL", 1),
        ("--json payout URL", 1),
    ] {
        for start in ["https://", ""] {
            let line = line.replace("URL", &format!("{start}acme:{WORD}@127.0.0.1/x?key=hunter"));
            let mut command = std::process::Command::new(BINARY);
            let output =
                command.args(line.split(' ')).current_dir(&folder).output_in_time().unwrap();
            let shown = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert_eq!(output.status.code(), Some(code), "{line}: {shown}");
            let is_hidden = |secret| !shown.contains(secret);
            assert!(["acme", "made", "up-password", "hunter"].iter().all(is_hidden), "{shown}");
        }
    }
}
