//! The Rust client of the wallet service.

use std::time::Duration;

use headwater_client::Error;
use headwater_client::api::ErrorCode;
use headwater_client::service::*;
use headwater_format::HeadId;
use tokio::time::Instant;

use super::firm::{FUNDS, Firm};
use crate::support::{member, run, text};

fn client_in(firm: &Firm, token: &str, head: HeadId) -> WalletService {
    WalletService::new(&*firm.url.lock().unwrap(), token, None, head).unwrap()
}

fn client(firm: &Firm, token: &str) -> WalletService {
    client_in(firm, token, firm.net.plan().manifests[0].head_id())
}

fn deadline() -> Instant {
    Instant::now() + Duration::from_secs(120)
}

fn code<T>(result: Result<T, Error>) -> Option<ErrorCode> {
    result.err()?.code()
}

fn is_saved(item: &BatchItem) -> bool {
    matches!(item, BatchItem::Report(report) if report.status == OrderStatus::Saved)
}

#[tokio::test]
async fn it_pays_each_id_once_in_its_own_head() {
    let firm = Firm::start(FUNDS).await;
    let (wallet, order) =
        (client(&firm, &firm.token), |id: &str, sum| Order::new(id, sum, firm.payee));
    let rent = order("rent", 250);
    let paid = wallet.pay(&rent, deadline()).await.unwrap();
    assert_eq!(
        (paid.status, paid.amount, paid.to),
        (OrderStatus::Saved, Some(250), Some(firm.payee))
    );
    assert_eq!(wallet.cancel(&rent, deadline()).await.unwrap(), paid);
    assert_eq!(wallet.report(&rent).await.unwrap(), paid);
    assert_eq!(wallet.payments("0").await.unwrap().items, [paid]);
    let elsewhere = client_in(&firm, &firm.token, HeadId([7; 32]));
    assert_eq!(code(elsewhere.pay(&rent, deadline()).await), Some(ErrorCode::Conflict));
    assert!(matches!(wallet.report(&order("../status", 1)).await, Err(Error::Setup(_))));

    let wages: Vec<_> = (0..1200).map(|number| order(&format!("wage-{number}"), 1)).collect();
    let too_much = [&wages[..], &[order("bonus", FUNDS)]].concat();
    assert_eq!(
        code(wallet.pay_whole(&too_much, deadline()).await),
        Some(ErrorCode::InsufficientFunds)
    );
    assert_eq!(code(wallet.report(&wages[0]).await), Some(ErrorCode::NotFound));
    assert!(wallet.pay_whole(&wages[..100], deadline()).await.unwrap().iter().all(is_saved));
    let results =
        wallet.pay_all(&[&wages[..], &[order("rent", 1)]].concat(), deadline()).await.unwrap();
    assert!(results[..1200].iter().all(is_saved));
    assert!(
        matches!(&results[1200], BatchItem::Refused { error, .. } if error.code == ErrorCode::Conflict)
    );

    let late = Order { valid_until: Some(1), ..order("late", 1) };
    assert_eq!(wallet.pay(&late, deadline()).await.unwrap().code.as_deref(), Some("expired"));
    let valid_until = Some(wallet.ledger_height().await.unwrap().unwrap() + 100_000);
    let out = Order { id: "out".into(), amount: 70, valid_until, ..Order::default() };
    assert!(wallet.withdraw(&out, deadline()).await.unwrap().payout.unwrap().is_final);
}

#[tokio::test]
async fn it_opens_a_sub_account_and_reads_it_with_its_own_token() {
    let firm = Firm::start(FUNDS).await;
    let wallet = client(&firm, &firm.token);
    // Its first report shows that it is paying.
    wallet.pay(&Order::new("first", 1, firm.payee), deadline()).await.unwrap();
    let ann = wallet.open_sub_accounts(None, &[7, 8]).await.unwrap().remove(0);
    assert_eq!(ann.address.plain(), firm.account.sub_account(7));
    assert_eq!(wallet.sub_accounts(Some("desk"), None).await.unwrap().sub_accounts.len(), 2);
    wallet.pay(&Order::new("top-up", 40, ann.address), deadline()).await.unwrap();
    for (sub, amounts) in [(Subs::All, &[FUNDS, 40][..]), (Subs::One(7), &[40])] {
        let page = wallet.incoming(&IncomingQuery { sub: Some(sub), ..Default::default() }).await;
        assert!(page.unwrap().items.iter().map(|it| &it.amount).eq(amounts));
    }

    let issued = wallet.issue_token(None, 7, Scope::Pay).await.unwrap();
    let (anns, rent) =
        (client(&firm, &issued.token), Order::new(issued.id_prefix + "rent", 15, firm.payee));
    assert_eq!(anns.pay(&rent, deadline()).await.unwrap().sub, Some(7));
    let lines = anns.statement(&StatementQuery::default()).await.unwrap().items;
    let lines = lines.iter().map(|it| (it.kind, it.amount, it.balance));
    assert!(lines.eq([(LineKind::Received, 40, Some(40)), (LineKind::Paid, 15, Some(25))]));
    assert_eq!(wallet.sub_account(None, 7).await.unwrap().available, Some(25));
    assert_eq!(wallet.status().await.unwrap().role, "paying");
    assert_eq!(wallet.revoke_token(None, 7).await.unwrap().token_scope, None);
    assert_eq!(code(anns.report(&rent).await), Some(ErrorCode::Unauthorized));
}

#[tokio::test]
async fn a_statement_names_the_payments_of_a_sub_account() {
    let firm = Firm::start(FUNDS).await;
    let (wallet, ann) = (client(&firm, &firm.token), firm.account.sub_account(7));
    wallet.pay(&Order::new("top-up", 40, ann), deadline()).await.unwrap();
    wallet.open_sub_accounts(None, &[7]).await.unwrap();
    let rent = Order { sub: Some(7), ..Order::new("rent", 15, firm.payee) };
    wallet.pay(&rent, deadline()).await.unwrap();
    let (url, token) = (firm.url.lock().unwrap().clone(), firm.folder.path().join("token"));
    let node = format!("--url {} --token-file token", firm.net.plan().member(member(0)).api_url());
    let command =
        format!("statement {ann} {node} --wallet {url} --wallet-token-file {}", token.display());
    let statement = run(&firm.net.folder(member(0)), &command);
    let lines = statement["movements"].as_array().unwrap().iter();
    let lines = lines.map(|it| (text(&it["amount"]), text(&it["payment_id"])));
    assert!(lines.eq([("40", "top-up"), ("-15", "rent")]), "{statement}");
}
