//! 400 `exit` commands leave a real ledger in waves. Each has a source that lies: it shows a higher
//! certificate whenever it is asked. `docs/operate/mass-exit.md` has the figures.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use axum::extract::{Path, State};
use headwater_devnet::{Plan, Spec, wait_for};
use headwater_files::{ExitKit, write_key};
use headwater_format::{Entry, Header, Operation, ViewQuery, encode};
use headwater_guard::{fuel_plan, pay_for};
use headwater_ledger::testkit::{TestHead, address};
use tokio::net::TcpListener;

use crate::support::{Net, background};

const HEADS: usize = 400;
const WINDOW: u64 = 60;

async fn open(net: &Net, seed: usize) -> Result<TestHead> {
    let (ledger, first) = (net.ledger_client(), &net.plan().manifests[0]);
    let head = TestHead::new(first.ledger, seed as u64, 2, first.terms);
    let (keys, folder) = (&head.members[0], net.root());
    let fuel = fuel_plan(&first.terms).into_iter().map(|it| Entry::new(it, address(&keys.fuel)));
    net.ledger_admin()?.faucet(&Vec::from_iter(fuel)).await?;
    write_key(&folder.join(format!("{seed}.key")), &keys.head)?;
    write_key(&folder.join(format!("{seed}.fuel")), &keys.fuel)?;
    let certificate = head.sign(Header::first(&head.manifest), Vec::new());
    ExitKit { manifest: head.manifest.clone(), certificate }
        .write(&folder.join(format!("{seed}.json")))?;

    let fuel = keys.fuel.public();
    let query = ViewQuery { head: head.id, fuel, events_after: u64::MAX, known_final: None };
    let entries = || async {
        let entries = ledger.view(&query, None).await?.fuel;
        ensure!(!entries.is_empty(), "it has no fuel yet");
        Ok(entries)
    };
    let body = pay_for(head.open(), 1, &wait_for(net.ledger(), entries).await?);
    ledger.offer(&body.expect("it has fuel").sign([&keys.fuel])).await?;
    Ok(head)
}

/// Returns the URL of the first head's source, less its number.
async fn serve_lies(heads: Vec<TestHead>) -> Result<String> {
    type Heads = Arc<Mutex<Vec<TestHead>>>;
    let higher = async |Path(head): Path<usize>, State(all): State<Heads>| {
        encode(&all.lock().unwrap()[head].certify())
    };
    let routes = axum::Router::new().route("/{head}/v1/certificate", axum::routing::get(higher));
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}/", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, routes.with_state(Heads::new(heads.into()))).into_future());
    Ok(url)
}

/// The blocks past the window that the slowest head takes, from its command's start to its `Settle`.
async fn blocks_past_window(late: usize, lag: u64) -> Result<u64> {
    let mut spec = Spec::new(vec![2]);
    (spec.terms.window_blocks, spec.ledger.block_ms) = (WINDOW, 2_000);
    let net = Net::lay_out(Plan::new(spec)?);
    net.start_ledger().await?;
    let heads = futures_util::future::try_join_all((0..HEADS).map(|it| open(&net, it))).await?;
    let (ledger, ids) = (net.ledger_client(), Vec::from_iter(heads.iter().map(|it| it.id)));
    let (source, at, url) = (serve_lies(heads).await?, net.root().display(), ledger.url());
    let token = net.folder(crate::support::member(0)).join("token");

    let mut tip = net.ledger_admin()?.mine(20).await?;
    let (first, mut started, mut exits) = (tip.height + 1, BTreeMap::new(), Vec::new());
    for (wave, height) in [(0..HEADS - late, first), (HEADS - late..HEADS, first + lag)] {
        while tip.height < height {
            tip = ledger.info_past(tip.tip()).await?;
        }
        for head in wave {
            let line = format!(
                "exit {at}/{head}.json --key {at}/{head}.key --fuel-key {at}/{head}.fuel --yes --least-snapshot 0 \
                 --ledger {url} --ask-tower {source}{head},{}",
                token.display()
            );
            let log = net.root().join(format!("{head}.log"));
            started.insert(ids[head], ledger.info().await?.height);
            exits.push(background(&Vec::from_iter(line.split(' ')), &log));
        }
    }

    let (mut next, mut contests, mut slowest) = (first, 0, 0);
    while !started.is_empty() {
        tip = ledger.info_past(tip.tip()).await?;
        ensure!(tip.height < first + lag + 3 * WINDOW, "{}", exits[0].log_tail());
        for block in ledger.blocks(next).await? {
            next = block.height + 1;
            for it in &block.transactions {
                match it.transfer.body.operation.as_deref() {
                    Some(Operation::Contest { .. }) => contests += 1,
                    Some(Operation::Settle { head, .. }) => {
                        slowest = slowest.max(block.height - started.remove(head).unwrap());
                    }
                    _ => {}
                }
            }
        }
    }
    println!("{late} heads {lag} blocks late: W + {}, {contests} contests", slowest - WINDOW);
    assert!((3 * HEADS..=4 * HEADS).contains(&contests), "{contests} contests");
    Ok(slowest - WINDOW)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it runs 400 processes for four minutes"]
async fn the_worst_two_waves_with_liars_keep_the_bound() -> Result<()> {
    assert!(blocks_past_window(100, 2).await? <= 32);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it runs 400 processes for three minutes"]
async fn one_wave_with_liars_keeps_the_bound() -> Result<()> {
    assert!(blocks_past_window(0, 0).await? <= 10);
    Ok(())
}
