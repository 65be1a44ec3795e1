use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use headwater_client::Client;
use headwater_files::{ExitKit, read_key};
use headwater_format::{Certificate, Manifest};
use headwater_guard::supersedes;
use headwater_http::Token;
use headwater_node::logged_certificate;
use headwater_tower::{Best, Exit, Forecast, Step, TowerClient, stored_certificate};
use serde_json::json;
use tokio::sync::watch;

use super::client::LedgerArgs;
use crate::output::Output;

const ASK_TIMEOUT: Duration = Duration::from_secs(5);
/// Blocks between reports while nothing else happens.
const REPORT_BLOCKS: u64 = 10;

/// Get a member's money out of a head with no node running: close, contest, settle, and wait
/// until the payout is final.
///
/// This ends the head for every member. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// An exit-kit.json, from the data folder of a node or watchtower. The data beside it is read
    /// too, and the newest certificate of all is used.
    #[arg(required = true, value_name = "KIT")]
    kits: Vec<PathBuf>,
    /// The member's head key or funds key. The funds key is paid either way.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A key with money on the main ledger for the fees. [default: the same as --key]
    #[arg(long, value_name = "FILE")]
    fuel_key: Option<PathBuf>,
    /// A node to ask for a newer certificate. May be repeated.
    #[arg(long, value_name = "URL,TOKEN_FILE[,CA_FILE]")]
    ask_node: Vec<Contact>,
    /// A watchtower to ask for a newer certificate. May be repeated.
    #[arg(long, value_name = "URL,TOKEN_FILE[,CA_FILE]")]
    ask_tower: Vec<Contact>,
    /// Send nothing: show the snapshot, the amount and the blocks to wait.
    #[arg(long)]
    dry_run: bool,
    /// Confirms the close of a head that is still open.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    ledger: LedgerArgs,
}

#[derive(Clone)]
struct Contact {
    url: String,
    token_file: PathBuf,
    ca_file: Option<PathBuf>,
}

impl FromStr for Contact {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (url, files) =
            text.split_once(',').ok_or("put a comma and the token file after the URL")?;
        let (token_file, ca_file) =
            files.split_once(',').map_or((files, None), |(token, ca)| (token, Some(ca)));
        Ok(Self {
            url: url.into(),
            token_file: token_file.into(),
            ca_file: ca_file.map(PathBuf::from),
        })
    }
}

enum Source {
    Node(Client),
    Tower(TowerClient),
}

impl Source {
    async fn best(&self) -> Result<Certificate> {
        match self {
            Self::Node(node) => Ok(node.exit_kit().await?.certificate),
            Self::Tower(tower) => tower.best().await?.context("it has no certificate"),
        }
    }
}

/// The highest certificate so far, and whom to ask for a higher one.
struct Search {
    manifest: Manifest,
    sources: Vec<(String, Source)>,
    best: watch::Sender<Best>,
}

impl Search {
    fn new(args: &Args) -> Result<Self> {
        let mut sources = Vec::new();
        for (contacts, is_tower) in [(&args.ask_node, false), (&args.ask_tower, true)] {
            for Contact { url, token_file, ca_file } in contacts {
                let (token, ca_file) = (Token::read(token_file)?, ca_file.as_deref());
                let source = if is_tower {
                    Source::Tower(TowerClient::new(url, token.secret(), ca_file)?)
                } else {
                    Source::Node(Client::new(url, token.secret(), ca_file)?)
                };
                sources.push((url.clone(), source));
            }
        }
        let kits = args.kits.iter().map(|path| ExitKit::read(path)).collect::<Result<Vec<_>>>();
        let kits =
            kits.context("no usable exit kit (nodes and watchtowers keep one as exit-kit.json)")?;
        let search =
            Self { manifest: kits[0].manifest.clone(), sources, best: watch::Sender::new(None) };
        for (kit, path) in kits.into_iter().zip(&args.kits) {
            search.consider(kit.certificate).with_context(|| path.display().to_string())?;
        }
        Ok(search)
    }

    fn best(&self) -> Arc<Certificate> {
        self.best.borrow().clone().expect("there is at least one kit")
    }

    fn consider(&self, certificate: Certificate) -> Result<()> {
        if supersedes(&certificate, self.best.borrow().as_deref(), &self.manifest)? {
            self.best.send_replace(Some(Arc::new(certificate)));
        }
        Ok(())
    }

    /// A kit lags the node or watchtower in whose folder it lies. Returns what went wrong.
    fn read_beside(&self, kit: &Path) -> Option<String> {
        let read = || -> Result<()> {
            let kit = kit.canonicalize()?;
            let folder = kit.parent().context("it is in no folder")?;
            let consider = |found: Result<Option<_>>| found?.map_or(Ok(()), |it| self.consider(it));
            let of_node = consider(logged_certificate(folder, &self.manifest));
            consider(stored_certificate(folder, &self.manifest)).and(of_node)
        };
        // A kit may come through a pipe.
        let error = kit.is_file().then(read)?.err()?;
        let kit = kit.display();
        Some(format!(
            "the folder of {kit} may have a newer certificate, but cannot be used: {error:#}"
        ))
    }

    /// Asks every source at once, and returns what went wrong.
    async fn ask(&self) -> Vec<String> {
        let ask = async |source: &Source| {
            let answer = tokio::time::timeout(ASK_TIMEOUT, source.best()).await;
            self.consider(answer.context("no answer in time")??)
        };
        let answers = join_all(self.sources.iter().map(|(_, source)| ask(source))).await;
        let failures = answers.into_iter().zip(&self.sources);
        failures
            .filter_map(|(answer, (url, _))| {
                Some(format!("could not use {url}: {:#}", answer.err()?))
            })
            .collect()
    }

    /// A certificate that turns up during the window still counts.
    async fn keep_asking(&self, block_ms: u64) -> ! {
        loop {
            tokio::time::sleep(Duration::from_millis(block_ms)).await;
            self.ask().await;
        }
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    out.start_logging();
    let search = Search::new(&args)?;
    let unread: Vec<_> = args.kits.iter().filter_map(|kit| search.read_beside(kit)).collect();
    let key = read_key(&args.key)?;
    let fuel_key = args.fuel_key.as_deref().map_or(Ok(key.clone()), read_key)?;
    let exit = Exit::new(args.ledger.client()?, search.manifest.clone(), key, fuel_key)?;
    super::block_on(async {
        let failures = search.ask().await;
        let forecast = exit.forecast(&search.best()).await?;
        let warnings = [unread, warnings(&forecast, &search, failures)].concat();
        let plan = plan(&forecast, &warnings);
        if args.dry_run {
            out.result(&json!({ "forecast": forecast, "warnings": warnings }), plan);
            return Ok(());
        }
        out.progress(plan);
        if forecast.steps.contains(&Step::Close) {
            ensure!(forecast.fuel >= forecast.fees, "{}", fuel_advice(&forecast));
            ensure!(
                args.yes,
                "this closes the head for every member, for good: add --yes to go ahead"
            );
        }
        let mut reported = None;
        let report = |now: &Forecast| {
            let news =
                (now.phase.clone(), now.blocks_until_final / REPORT_BLOCKS, now.fuel < now.fees);
            if reported.replace(news.clone()) != Some(news) {
                out.progress(format_args!(
                    "the head is {}; {} blocks to go",
                    now.phase, now.blocks_until_final
                ));
                if now.fuel < now.fees {
                    out.progress(format_args!("warning: {}", fuel_advice(now)));
                }
            }
        };
        let paid = tokio::select! {
            paid = exit.run(search.best.subscribe(), report) => paid?,
            never = search.keep_asking(forecast.block_ms) => never,
        };
        print_payout(&paid, search.best().number(), out);
        Ok(())
    })
}

fn warnings(forecast: &Forecast, search: &Search, mut warnings: Vec<String>) -> Vec<String> {
    let (snapshot, best) = (forecast.snapshot, search.best().number());
    if best > snapshot {
        warnings.push(format!("snapshot {best} cannot be used: the window is over, or the main ledger has a rival chain"));
    }
    if forecast.can_be_contested && warnings.len() == search.sources.len() {
        warnings.push(format!(
            "a certificate newer than {snapshot} may exist: a kit or a copied folder may be old, and no node or watchtower \
             has confirmed it. Payments after it are lost unless somebody contests in the window. \
             Add --ask-node, --ask-tower or a newer kit if you can"
        ));
    } else if forecast.can_be_contested && forecast.steps.contains(&Step::Close) {
        warnings.push(
            "a newer certificate may exist by the time of the close, if the head is still saving"
                .into(),
        );
    }
    if forecast.fuel < forecast.fees {
        warnings.push(fuel_advice(forecast));
    }
    warnings
}

fn fuel_advice(forecast: &Forecast) -> String {
    let Forecast { fuel, fees, .. } = forecast;
    format!(
        "the fees come to {fees}, and the fuel key has {fuel} on the main ledger: fund it, or give another with --fuel-key"
    )
}

fn plan(forecast: &Forecast, warnings: &[String]) -> String {
    let Forecast { head, member, phase, snapshot, amount, paid_to, fees, fuel, .. } = forecast;
    let Forecast { blocks_until_paid: paid, blocks_until_final: until_final, block_ms, .. } =
        forecast;
    let minutes = until_final.saturating_mul(*block_ms).div_ceil(60_000);
    let warnings: String = warnings.iter().map(|warning| format!("\nwarning: {warning}")).collect();
    format!(
        "head      {head}, {phase}\n\
         snapshot  {snapshot}\n\
         amount    {amount}, to member {member} at {paid_to}\n\
         wait      {paid} blocks until paid, {until_final} until final (about {minutes} min)\n\
         fees      {fees}, of {fuel} in fuel{warnings}"
    )
}

fn print_payout(paid: &Forecast, best: u64, out: Output) {
    let Forecast { head, member, snapshot, amount, paid_to, pages_unpaid, .. } = paid;
    if best > *snapshot {
        out.progress(format_args!(
            "warning: the head settled on snapshot {snapshot}, before {best} could be used"
        ));
    }
    if *pages_unpaid > 0 {
        out.progress(format_args!("{pages_unpaid} pages of other owners are unpaid: any member's node pays them, and so does `headwater claim --all`"));
    }
    out.result(
        &json!({
            "head": head, "member": member, "snapshot": snapshot, "amount": amount.to_string(),
            "paid_to": paid_to, "pages_unpaid": pages_unpaid,
        }),
        format_args!("paid {amount} to {paid_to}, by snapshot {snapshot}. The payout is final."),
    );
}
