//! Old, empty, damaged and shared journals, and history that is gone.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use headwater_format::Output;
use headwater_wallet::Time;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::firm::{FUNDS, Firm};
use crate::support::*;

fn copy_folder(at: &Path, from: &str, to: &str) {
    let _ = std::fs::remove_dir_all(at.join(to));
    let copied = std::process::Command::new("cp").current_dir(at).args(["-a", from, to]).status();
    assert!(copied.unwrap().success());
}

fn lose_journal(at: &Path) {
    std::fs::remove_dir_all(at.join("journal")).unwrap();
    run(at, "wallet init");
}

/// Flips a bit of the first batch's sequence number, which the store does not check.
fn flip_bit(at: &Path) {
    let log = std::fs::read_dir(at.join("journal/cache")).unwrap().map(|it| it.unwrap().path());
    let log = log.filter(|it| it.extension().is_some_and(|it| it == "jnl")).max().unwrap();
    let mut bytes = std::fs::read(&log).unwrap();
    bytes[8] ^= 1;
    std::fs::write(log, bytes).unwrap();
}

fn tear_last_write(at: &Path) {
    let bytes = std::fs::read(at.join("journal/orders")).unwrap();
    std::fs::write(at.join("journal/orders"), [&bytes, &bytes[..30]].concat()).unwrap();
}

#[tokio::test]
async fn retries_pay_nothing_again_after_the_journal_is_restored_lost_or_damaged() {
    let firm = Firm::start(FUNDS).await;
    let orders = [("early", 5), ("regretted", 6), ("later", 7), ("rest", FUNDS - 12)];
    let mut ended = Vec::new();
    for (id, amount) in orders {
        if id == "regretted" {
            firm.crash_and(|at| copy_folder(at, "journal", "backup")).await;
            assert_eq!(firm.cancel(id).await["status"], "pending");
        }
        ended.push(firm.pay(id, amount).await);
    }
    assert_eq!(ended[1]["status"], "cancelled");
    firm.net.pay(member(0), Output::new(FUNDS, firm.account)).await.unwrap();
    let restore = |at: &Path| copy_folder(at, "backup", "journal");
    for (damage, is_named) in [
        (flip_bit as fn(&Path), true),
        (tear_last_write, true),
        (restore, false),
        (lose_journal, false),
    ] {
        firm.crash_and(damage).await;
        let altered =
            firm.call(Method::POST, "/v1/payments?wait_ms=60000", &firm.order("later", 8)).await;
        assert_eq!(altered["error"]["code"], "conflict", "{altered}");
        for ((id, amount), first) in orders.iter().zip(&ended) {
            assert_eq!(firm.pay(id, *amount).await, *first);
        }
        let status = firm.status_when(|_| true).await;
        assert_eq!(status["journal_damage"] != json!([]), is_named, "{status}");
    }
    assert_eq!(firm.pay("new", 1).await["status"], "saved");
    assert_eq!(firm.received().await.len(), 4);
}

#[tokio::test]
async fn a_frozen_wallet_that_wakes_after_its_copy_has_paid_gives_way() {
    let firm = Firm::start(FUNDS).await;
    assert_eq!(firm.pay("first", 1).await["status"], "saved");
    firm.net.members().for_each(|(_, process)| process.kill());
    assert_eq!(firm.submit("invoice", 250).await["status"], "pending");
    firm.process.pause();
    firm.net.members().for_each(|(_, process)| process.start().unwrap());
    let copy =
        firm.serve("copy", &firm.config, |at| copy_folder(at, "../first/journal", "journal")).await;
    let is_final = |it: &Value| it["final"] == true;
    let paid = copy.until(Method::GET, "/v1/payments/invoice", &Value::Null, is_final).await;
    assert_eq!(copy.pay("more", 5).await["status"], "saved");

    firm.process.resume();
    firm.status_when(|it| it["role"] == "replaced").await;
    assert_eq!(firm.pay("invoice", 250).await, paid);
    assert_eq!(firm.pay("more", 5).await["status"], "saved");
    assert!(text(&firm.submit("new", 5).await["error"]["message"]).contains("stands by"));
    assert_eq!(copy.pay("new", 5).await["status"], "saved");
    assert_eq!(firm.received().await.len(), 4);
}

/// Stands before member 0, and says of every feed that history before a snapshot is gone.
struct Forgetter {
    url: String,
    /// That snapshot, and the time of the one before.
    start: Arc<[AtomicU64; 2]>,
}

impl Forgetter {
    async fn before(net: &Net) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, start) = (format!("http://{}", listener.local_addr().unwrap()), Arc::default());
        let node = net.plan().member(member(0)).api_url().replace("http://", "");
        let shared = Arc::clone(&start);
        tokio::spawn(async move {
            loop {
                let (near, _) = listener.accept().await.unwrap();
                tokio::spawn(relay(near, node.clone(), Arc::clone(&shared)));
            }
        });
        Self { url, start }
    }

    /// Returns the time that what is gone reaches up to.
    async fn forget_all(&self, net: &Net) -> Time {
        net.send(0, 0, 1).await;
        let header = net.client(member(0)).unwrap().latest_snapshot().await.unwrap().header;
        self.start[1].store(header.highest_time_ms(), Relaxed);
        self.start[0].store(header.number + 1, Relaxed);
        Time(header.highest_time_ms())
    }
}

async fn relay(
    mut near: TcpStream,
    node: String,
    start: Arc<[AtomicU64; 2]>,
) -> std::io::Result<()> {
    let mut far = TcpStream::connect(node).await?;
    let (mut asked, mut told) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    loop {
        tokio::select! {
            count = far.read(&mut told) => match count? {
                0 => return Ok(()),
                count => near.write_all(&told[..count]).await?,
            },
            count = near.read(&mut asked) => match count? {
                0 => return Ok(()),
                count => match refusal(&String::from_utf8_lossy(&asked[..count]), &start) {
                    Some(refusal) => near.write_all(refusal.as_bytes()).await?,
                    None => far.write_all(&asked[..count]).await?,
                },
            },
        }
    }
}

fn refusal(request: &str, start: &[AtomicU64; 2]) -> Option<String> {
    let (_, query) = request.lines().next()?.split_once("/payments?")?;
    let from = query
        .split_once("from=")
        .and_then(|(_, it)| it.split(['.', '&', ' ']).next()?.parse().ok());
    let [first, time_ms] = start.each_ref().map(|it| it.load(Relaxed));
    let error = json!({ "code": "pruned", "message": "gone", "history_from": first, "history_from_ms": time_ms });
    let body = json!({ "error": error }).to_string();
    let response = format!("HTTP/1.1 410 Gone\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    (from.unwrap_or(1) < first).then_some(response)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_that_is_gone_stops_only_old_orders_and_only_at_an_outdated_journal() {
    let mut firm = Firm::prepare(FUNDS).await;
    let forgetter = Forgetter::before(&firm.net).await;
    firm.config["members"] =
        json!([{ "url": forgetter.url, "token_file": firm.config["members"][0]["token_file"] }]);
    let firm = firm.started().await;
    let order = async |id: &str, created_at: Option<Time>| {
        let mut order = firm.order(id, 5);
        order["created_at"] = json!(created_at);
        firm.call(Method::POST, "/v1/payments?wait_ms=60000", &order).await
    };
    let long_ago = Time::now();
    assert_eq!(order("paid", Some(long_ago)).await["status"], "saved");
    firm.process.stop().await.unwrap();
    forgetter.forget_all(&firm.net).await;
    firm.crash().await;
    assert_eq!(
        order("next", None).await["status"],
        "saved",
        "its entries show that it missed nothing"
    );

    let until = forgetter.forget_all(&firm.net).await;
    firm.crash_and(lose_journal).await;
    for (id, created_at) in [("paid", Some(long_ago)), ("next", None), ("new", None)] {
        let error = &order(id, created_at).await["error"];
        assert!(
            error["code"] == "pruned" && text(&error["message"]).contains(&until.to_string()),
            "{error}"
        );
    }
    assert_eq!(firm.cancel("paid").await["error"]["code"], "pruned");
    assert_eq!(order("new", Some(Time(until.0 + 1))).await["status"], "saved");
    assert_eq!(firm.received().await.len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_pays_an_id_once_with_any_journal() {
    let net = Net::funded(spec(2)).await;
    let (folder, forgetter) = (net.folder(member(0)), Forgetter::before(&net).await);
    let payer = format!("--url {} --token-file token --key funds.key", forgetter.url);
    let pay = |rest: &str| format!("pay {} {rest} {payer}", net.address(member(1)));
    let copies = std::thread::scope(|scope| {
        let (folder, pay) = (&folder, &pay);
        let copy = |name| {
            scope.spawn(move || run(folder, &pay(&format!("10 --id rent --journal {name}"))))
        };
        ["a", "b", "c"].map(copy).map(|running| running.join().unwrap()["id"].clone())
    });
    let again = run(&folder, &pay("10 --id rent --journal d"));
    assert!(copies.iter().all(|id| *id == again["id"]) && again["resumed"] == true, "{again}");
    assert_fails(&folder, &pay("11 --id rent --journal e"), "belongs to a payment of 10");
    assert_fails(&folder, &pay(&format!("{DEPOSIT} --id large")), "nothing was paid");

    let until = forgetter.forget_all(&net).await;
    assert_fails(&folder, &pay("10 --id rent --journal f"), "--created-at");
    run(&folder, &pay(&format!("7 --id water --journal f --created-at {}", Time(until.0 + 1))));
    assert_eq!(net.balance(member(1)).await.unwrap(), DEPOSIT + 17);
}
