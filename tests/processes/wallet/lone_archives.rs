//! What is given of one head says nothing of another, of which there is only an archive.

use headwater_format::Output;

use super::firm::Firm;
use super::later_heads::{firm_with_heads, new_key};
use super::next_heads::NEXT;
use super::unread_income::{first_page, read_to_the_end};
use crate::support::*;

/// It has read all of its first head.
async fn firm_that_has_read_all() -> Firm {
    let firm = firm_with_heads(3).await;
    firm.pay("wage", 1).await;
    firm.close(0).await;
    firm.pay_old("late", 1).await;
    read_to_the_end(&firm, "&sub=all&all_assets=true").await;
    firm.process.stop().await.unwrap();
    firm
}

fn archive(firm: &Firm, head: usize) -> String {
    let folder = firm.folder.path().join(format!("archive-{head}"));
    firm.run_in(head, &format!("archive save {}", folder.display())).unwrap();
    format!("--after {}", folder.display())
}

#[tokio::test]
async fn an_older_journal_hides_no_gap_in_a_head_where_no_wallet_ran() {
    let firm = firm_that_has_read_all().await;
    firm.net.pay(NEXT, Output::new(777, firm.account)).await.unwrap();
    firm.close(1).await;
    let init = format!("wallet init --after ../first/journal {}", archive(&firm, 1));
    let wallet = firm.serve("third", &firm.config_in(2), |home| _ = run(home, &init)).await;
    assert_eq!(first_page(&wallet, "").await["error"]["code"], "pruned");
}

#[tokio::test]
async fn an_older_journal_hides_no_change_of_key() {
    let firm = firm_that_has_read_all().await;
    let (key, owner) = (new_key(&firm, "new.key").public(), firm.owner_key());
    firm.run_in(1, &format!("rekey {} --new-key {key} --only head --key {owner}", firm.account))
        .unwrap();
    firm.close(1).await;
    let init =
        format!("wallet init --after ../first/journal {} --credited desk", archive(&firm, 1));
    assert_fails(&firm.home_with("third", &firm.config_in(2)), &init, "which was replaced");
}

#[tokio::test]
async fn an_archive_with_no_book_does_not_speak_for_anothers_readers() {
    let firm = firm_that_has_read_all().await;
    firm.net.pay(NEXT, Output::new(1, firm.payee)).await.unwrap();
    firm.close(1).await;
    let init = format!("wallet init {} {}", archive(&firm, 0), archive(&firm, 1));
    assert_fails(&firm.home_with("third", &firm.config_in(2)), &init, "--credited desk");
}
