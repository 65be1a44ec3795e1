//! A thief with the book's key ends an id again, where a wallet cannot see the first ending.

use std::path::Path;

use headwater_client::api::ErrorCode;
use headwater_client::service::{Order, OrderStatus, WalletService};
use headwater_devnet::MemberId;
use headwater_files::read_key;
use headwater_format::{Address, Link, Output, Rekey, SecretKey};
use headwater_http::Token;
use headwater_wallet::Time;
use headwater_wallet::engine::{IdHash, Note, Scope, Unpaid, Vouches};
use reqwest::Method;
use serde_json::{Value, json};

use super::firm::{FUNDS, Firm, Service, init};
use super::heads::{NEXT, firm_of_two_heads, send_dated, settle};
use super::liar::Lie;
use super::lies::{firm_with_liar, pay};
use crate::support::*;

/// A payment takes the account's smallest entry.
pub async fn link_as_thief(firm: &Firm, at: MemberId, note: Note) {
    let (net, book) = (&firm.net, firm.account);
    let client = net.client(at).unwrap();
    let (mut inputs, mut outputs) = (vec![], vec![]);
    if matches!(note, Note::Paid(_)) {
        net.pay(at, Output::new(1, book)).await.unwrap();
        let entries = client.entries(&book, Default::default()).await.unwrap().entries;
        inputs.push(entries.iter().find(|it| it.amount == 1).unwrap().id);
        outputs.push(Output::new(1, net.address(at)));
    }
    let last = client.account(&book).await.unwrap().account.record.map(|it| it.last);
    let head = net.plan().manifests[at.head].head_id();
    let link = Link::new(book, book, note.bytes());
    let link = link.into_body(head, last.unwrap_or_default(), inputs, outputs);
    let stolen = read_key(&firm.folder.path().join("desk.key")).unwrap();
    net.save(at, &link.sign([&stolen])).await.unwrap();
}

/// The code or status that a `GET` ends with.
async fn look(wallet: &Service, id: &str, created_at: Option<Time>) -> String {
    let query = created_at.map(|it| format!("?created_at={it}")).unwrap_or_default();
    let is_over = |it: &Value| it["final"] == true || it["error"]["code"] == "pruned";
    let path = format!("/v1/payments/{id}{query}");
    let it = wallet.until(Method::GET, &path, &Value::Null, is_over).await;
    [&it["error"]["code"], &it["code"], &it["status"]]
        .iter()
        .find_map(|it| it.as_str())
        .unwrap()
        .into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_payment_behind_a_gap_is_saved_only_for_a_later_date() {
    let (firm, liar) = firm_with_liar().await;
    let firm = firm.started().await;
    firm.cancel("rent").await;
    assert_eq!(firm.pay("rent", 7).await["status"], "cancelled");
    let first_kept = firm.net.send(0, 0, 1).await;
    link_as_thief(&firm, member(0), Note::Paid(IdHash::of("rent"))).await;
    let now = Time::now();
    let since = Some(now);
    let wage = send_dated(&firm, "wage", since).await;
    assert_eq!(send_dated(&firm, "water", since).await["status"], "saved");
    firm.process.stop().await.unwrap();

    liar.tell(Lie::Pruned(first_kept));
    let mut config = firm.config.clone();
    config["members"].as_array_mut().unwrap().pop();
    let new = firm.serve("new", &config, init).await;
    for id in ["rent", "wage", "water"] {
        assert_eq!(look(&new, id, None).await, "pruned");
    }
    // A thief may have copied an order that was cancelled in the gap.
    assert_eq!(send_dated(&new, "wage", None).await["error"]["code"], "pruned");
    assert_eq!(send_dated(&new, "wage", since).await, wage);
    let (url, head) = (new.url.lock().unwrap().clone(), firm.net.plan().manifests[0].head_id());
    let client = WalletService::new(&url, &new.token, None, head).unwrap();
    let mut water = Order::new("water", 7, firm.payee);
    assert_eq!(client.report(&water).await.unwrap_err().code(), Some(ErrorCode::Pruned));
    water.created_at = since.map(|it| it.to_string());
    assert_eq!(client.report(&water).await.unwrap().status, OrderStatus::Saved);
    assert_eq!(send_dated(&new, "rent", None).await["error"]["code"], "pruned");
    let stop = new.cancel("rent").await;
    assert!(stop["status"] == "stopped" && stop["other_payments"][0].is_string(), "{stop}");
    for (id, status) in [("rent", "stopped"), ("wage", "saved"), ("water", "saved")] {
        assert_eq!(look(&new, id, None).await, status);
    }
    assert_eq!(
        pay(&firm, &liar, "wage", &format!("--created-at {now}")).unwrap()["id"],
        wage["transfer"]
    );
    assert!(pay(&firm, &liar, "rent", "").unwrap_err().contains("--created-at"));

    let thiefs = text(&stop["other_payments"][0]);
    let stopped = pay(&firm, &liar, "rent", &format!("--created-at {}", Time(1))).unwrap_err();
    assert!(stopped.contains(thiefs), "{stopped}");

    liar.tell(Lie::None);
    new.process.stop().await.unwrap();
    new.crash().await;
    assert_eq!(look(&new, "rent", None).await, "cancelled");
    let cancelled = pay(&firm, &liar, "rent", "").unwrap_err();
    assert!(cancelled.contains("nothing was paid") && cancelled.contains(thiefs), "{cancelled}");
}

/// What a new journal says of an order that was made after all that is gone, and has the first link since.
async fn status_of_first_order_after_a_gap(is_own: bool) -> Value {
    let (firm, liar) = firm_with_liar().await;
    let firm = firm.started().await;
    firm.pay("first", 1).await;
    let first_kept = firm.net.send(0, 0, 1).await;
    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    let since = Some(Time::now());
    assert_eq!(send_dated(&firm, "wage", since).await["status"], "saved");
    firm.process.stop().await.unwrap();

    liar.tell(Lie::Pruned(first_kept));
    let mut config = firm.config.clone();
    config["members"].as_array_mut().unwrap().pop();
    config["members"][0]["own"] = json!(is_own);
    send_dated(&firm.serve("new", &config, init).await, "wage", since).await["status"].take()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_payment_after_a_gap_is_saved_at_any_member() {
    for is_own in [true, false] {
        assert_eq!(status_of_first_order_after_a_gap(is_own).await, "saved");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_partner_decides_an_id_that_has_read_stopped_behind_a_gap() {
    let (firm, liar) = firm_with_liar().await;
    let (firm, before) = (firm.started().await, Some(Time(1)));
    firm.pay("first", 1).await;
    firm.cancel("rent").await;
    assert_eq!(firm.pay("rent", 7).await["status"], "cancelled");
    let first_kept = firm.net.send(0, 0, 1).await;
    link_as_thief(&firm, member(0), Note::Paid(IdHash::of("rent"))).await;
    let wage = send_dated(&firm, "wage", before).await;

    liar.tell(Lie::Pruned(first_kept));
    let mut config = firm.config.clone();
    config["members"].as_array_mut().unwrap().pop();
    let standby = firm.serve("standby", &config, init).await;
    for id in ["rent", "wage"] {
        assert_eq!(send_dated(&standby, id, before).await["status"], "stopped");
    }
    config["partner"] = json!({ "url": *firm.url.lock().unwrap(), "token_file": "../token" });
    firm.process.pause();
    standby.restart_with(&config).await;
    assert_eq!(look(&standby, "wage", None).await, "stopped");
    // A reader of the list gets the id only once, and may come before the partner's answer.
    let from = format!("/v1/payments?from={}", wage["snapshot"]);
    let has_any = |it: &Value| it["payments"][0].is_object();
    let (page, ()) =
        tokio::join!(standby.until(Method::GET, &from, &Value::Null, has_any), async {
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            firm.process.resume();
        });
    assert_eq!(page["payments"][0], wage);
    assert_eq!(look(&standby, "wage", None).await, "saved");
    assert_eq!(look(&standby, "rent", None).await, "stopped");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_thief_in_the_next_head_gives_no_other_ending_to_an_id_that_has_failed() {
    let ((firm, mut config, _), before) = (firm_of_two_heads().await, Some(Time::now()));
    settle(&firm).await;
    for id in ["rent", "water"] {
        assert_eq!(send_dated(&firm, id, before).await["code"], "head_settled");
    }
    link_as_thief(&firm, NEXT, Note::Paid(IdHash::of("rent"))).await;
    link_as_thief(&firm, NEXT, Note::Unpaid(IdHash::of("water"), Unpaid::Cancelled)).await;

    let strangers = [
        json!({ "file": "../reader", "scope": "read" }),
        json!({ "file": "../shop", "scope": "pay", "accounts": [firm.account], "id_prefix": "shop:" }),
    ];
    config["api"]["tokens"].as_array_mut().unwrap().extend(strangers);
    let token = |name| Token::create(&firm.folder.path().join(name)).unwrap();
    let strangers = ["reader", "shop"].map(token);
    let mut next = firm.serve_next(&config).await;
    assert_eq!(look(&next, "rent", None).await, "pruned");
    // Neither a date nor an order counts that comes with a token which could not have made the id.
    let (own, now) = (next.token.clone(), Time::now());
    for stranger in strangers {
        next.token = stranger.secret().into();
        let old = format!("/v1/payments/rent?created_at={}", before.unwrap());
        next.call(Method::GET, &old, &Value::Null).await;
        let loot = json!({ "id": "rent", "to": firm.net.address(NEXT), "amount": "1" });
        next.call(Method::POST, "/v1/payments", &loot).await;
        for (method, path) in [(Method::GET, "rent"), (Method::POST, "rent/cancel")] {
            next.call(method, &format!("/v1/payments/{path}?created_at={now}"), &Value::Null).await;
        }
    }
    next.token = own;
    for id in ["rent", "water"] {
        assert_eq!(look(&next, id, None).await, "pruned");
        assert_eq!(send_dated(&next, id, None).await["error"]["code"], "pruned");
        assert_eq!(look(&next, id, before).await, "stopped");
        assert_eq!(send_dated(&next, id, before).await["status"], "stopped");
        assert_eq!(look(&next, id, None).await, "stopped");
    }

    // A standby needs no date for what its partner has paid.
    assert_eq!(send_dated(&next, "new", Some(Time::now())).await["status"], "saved");
    config["partner"] = json!({ "url": *next.url.lock().unwrap(), "token_file": "../token" });
    let standby = firm.serve("standby", &config, |home| _ = run(home, &firm.init_after())).await;
    standby
        .until(Method::GET, "/v1/payments/new", &Value::Null, |it| it["status"] == "saved")
        .await;
    assert_eq!(look(&standby, "rent", before).await, "stopped");
}

/// The firm pays `rent`, which a book of `owner`'s has cancelled before. That book then joins.
async fn after_a_join(firm: Firm, owner: &SecretKey) -> (Firm, Service) {
    let (firm, key) = (firm.started().await, SecretKey::generate());
    let (head, book) = (firm.head(0), Address::new(owner.public(), Some(key.public())));
    let (of, mut last) = (Scope { head, account: book }, Default::default());
    for note in [
        Note::Memos { of, heir: None, digest: None, vouches: Vouches::ALL },
        Note::Unpaid(IdHash::of("rent"), Unpaid::Cancelled),
    ] {
        let link = Link::new(book, book, note.bytes()).into_body(head, last, vec![], vec![]);
        last = link.id();
        firm.net.save(member(0), &link.sign([&key])).await.unwrap();
    }
    assert_eq!(firm.pay("rent", 7).await["status"], "saved");
    let join = Rekey { account: book, key: None, book: Some(firm.account) };
    firm.net.save(member(0), &join.into_body(head, 0).sign([owner])).await.unwrap();
    link_as_thief(&firm, member(0), Note::Book { of, last: None }).await;
    let new = firm.serve("new", &firm.config, |home| _ = run(home, "wallet init")).await;
    (firm, new)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_ending_stays_when_a_thief_joins_a_book_of_its_own() {
    let (_firm, new) = after_a_join(Firm::prepare(FUNDS).await, &SecretKey::generate()).await;
    assert_eq!(look(&new, "rent", None).await, "saved");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_journal_has_no_status_for_an_id_that_two_of_the_firms_books_have_ended() {
    let firm = Firm::prepare(FUNDS).await;
    let owner = read_key(Path::new(&firm.owner_key())).unwrap();
    let (firm, new) = after_a_join(firm, &owner).await;
    let paid = firm.pay("rent", 7).await;
    assert_eq!(
        (look(&new, "rent", None).await, &paid["status"]),
        ("pruned".into(), &json!("saved"))
    );
    for reply in [new.submit("rent", 7).await, new.cancel("rent").await] {
        assert!(text(&reply["error"]["message"]).contains(text(&paid["transfer"])), "{reply}");
    }
    assert_eq!(firm.received().await.len(), 1);
}
