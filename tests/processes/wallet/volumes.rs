//! A journal at the top of a volume, which a container sets up before each start.

use std::fs;
use std::path::Path;

use super::firm::{FUNDS, Firm};
use super::heads::firm_of_two_heads;
use crate::support::*;

#[tokio::test]
async fn init_takes_a_new_volume_and_can_be_run_before_each_start() {
    let firm = Firm::prepare(FUNDS).await;
    let prepare = |home: &Path| {
        fs::create_dir_all(home.join("journal/lost+found")).unwrap();
        fs::write(home.join("journal/notes"), "").unwrap();
        assert_fails(home, "wallet init --first", "not empty");
        fs::remove_file(home.join("journal/notes")).unwrap();
        for is_made in [true, false] {
            assert_eq!(run(home, "wallet init --first")["made"], is_made);
        }
    };
    let wallet = firm.serve("first", &firm.config, prepare).await;
    wallet.pay("paid", 1).await;
    assert_eq!(run(&wallet.home, "wallet init")["made"], false);
    firm.net.member(member(1)).kill();
    assert_eq!(wallet.submit("kept", 1).await["status"], "pending");
    wallet.crash_and(|home| assert_eq!(run(home, "wallet init --first")["made"], false)).await;
    assert_eq!(wallet.status_when(|_| true).await["pending"], 1);
}

#[tokio::test]
async fn a_second_init_succeeds_only_for_a_journal_that_has_what_it_asks_for() {
    let (firm, config, _) = firm_of_two_heads().await;
    firm.close(0).await;
    let prepare = |home: &Path| {
        for is_made in [true, false] {
            assert_eq!(run(home, &firm.init_after())["made"], is_made);
        }
        assert_fails(home, &format!("wallet init --after-head {}", firm.head(1)), "nothing shows");
    };
    firm.serve("next", &config, prepare).await;
    fs::write(firm.home.join("wallet.toml"), toml::to_string(&config).unwrap()).unwrap();
    assert_fails(&firm.home, "wallet init --first", "a journal of head");
}

#[tokio::test]
async fn init_takes_a_journal_whose_orders_are_lost_as_a_start_does() {
    let firm = Firm::start(FUNDS).await;
    let paid = firm.pay("paid", 1).await;
    firm.crash_and(|home| {
        fs::write(home.join("journal/orders"), [0; 4096]).unwrap();
        assert_eq!(run(home, "wallet init --first")["made"], false);
    })
    .await;
    assert_eq!(firm.pay("paid", 1).await["transfer"], paid["transfer"]);
}
