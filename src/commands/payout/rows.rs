//! The files by which `pay --csv` restores an owner's balances. The same data gives the same rows.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_claim::{final_state, holdings};
use headwater_files::{
    Draft, ExitKit, KIT_FILE, Readers, Replaces, fingerprint, first_bytes, read_manifest,
};
use headwater_format::{
    Address, Amounts, Asset, Hash, HeadAddress, Header, Manifest, PublicKey, Sum, Unit, hash_of,
};
use headwater_ledger_net::{LedgerClient, Stamp};
use headwater_reconcile::Archive;
use serde_json::json;

use crate::commands::client::LedgerArgs;
use crate::commands::pay::MAX_ROWS;
use crate::commands::revocation::has_own_key;
use crate::output::Output;

const COLUMNS: &str = "id,to,amount,reference";
const ID_START: &str = "restore-";

#[derive(clap::Args)]
#[group(id = "rows")]
pub struct Args {
    /// Write files for `pay --csv` into this folder, with a row for each address and asset. It needs the main ledger.
    #[arg(long, value_name = "FOLDER", requires = "to")]
    pub csv: Option<PathBuf>,
    /// An old account, and the one that replaces it. Each sub-account keeps its number. Give it once for each.
    #[arg(long, value_name = "OLD=NEW", value_parser = pair, requires = "csv")]
    to: Vec<(HeadAddress, HeadAddress)>,
    /// For an owner that was paid out more than once: the manifest of the life that is meant [default: the last].
    #[arg(long, value_name = "FILE", requires = "csv")]
    life: Option<PathBuf>,
    #[command(flatten)]
    ledger: LedgerArgs,
}

fn pair(text: &str) -> Result<(HeadAddress, HeadAddress)> {
    let (old, new) = text.split_once('=').context("put = between the two addresses")?;
    let (old, new): (HeadAddress, HeadAddress) = (old.parse()?, new.parse()?);
    ensure!(
        !old.plain().is_sub_account() && !new.plain().is_sub_account(),
        "give accounts, as their sub-accounts go with them"
    );
    ensure!(
        new != new.plain().into(),
        "give the new account as `headwater address` prints it, so that it names its head"
    );
    Ok((old, new))
}

pub async fn write(source: &Path, folder: &Path, args: &Args, out: Output) -> Result<()> {
    let kit = source.join(KIT_FILE);
    let archive = (!kit.exists()).then(|| Archive::open_after_gaps(source)).transpose();
    let archive = archive.context("it is neither a data folder nor an archive")?;
    let known = match &archive {
        Some(archive) => archive.manifest().clone(),
        None => ExitKit::read(&kit)?.manifest,
    };
    let (head, (owner, carrier, payees)) = (known.head_id(), payees(args, &known)?);
    let ledger = args.ledger.client()?.expecting(Stamp::known_from(&known, None));
    let (manifest, last) = payout_of(&ledger, &known, &owner, args.life.as_deref()).await?;

    out.progress(format_args!("rebuilding snapshot {} of the old head", last.number));
    let data = archive.is_none().then_some(source);
    let state = final_state(&manifest, &last, data, archive.as_ref())?;
    let sums = holdings(&state, &manifest, &owner);
    for new in payees.values().filter(|it| it.in_head(head).is_err() && has_own_key(it.plain())) {
        ensure!(
            state.record(&new.plain()).is_none() && !payees.contains_key(&new.plain()),
            "{new} was an account in the old head too, and a key that was replaced there would work \
             again in the new one: make a new key"
        );
    }
    let (mut rows, mut unlisted) = (BTreeMap::<Asset, Vec<_>>::new(), Amounts::default());
    for (&(address, asset), &amount) in &sums {
        match payees.get(&address.account()) {
            Some(&new) => rows.entry(asset).or_default().push((address, new, amount)),
            None => unlisted.add(asset, amount),
        }
    }
    let (mut written, mut text) = (Vec::new(), String::new());
    for (asset, rows) in rows {
        let (unit, total) =
            (manifest.unit(asset), rows.iter().map(|it| u128::from(it.2)).sum::<u128>());
        let files = rows.chunks(MAX_ROWS).zip(1..).map(|(rows, number)| {
            let file = folder.join(format!("{}-{number}.csv", unit.code));
            write_file(&file, &last, &unit, rows).map(|()| file.display().to_string())
        });
        let files = files.collect::<Result<Vec<_>>>()?;
        let id =
            name(hash_of("restore deposit", &(last.hash(), Vec::from_iter(payees.keys()), asset)));
        let (code, amount) = (&unit.code, unit.number(total));
        write!(
            text,
            "{} rows, of {} in all. To restore them, run these with the new owner's key and the new head's manifest:\n  \
             headwater deposit {amount} --asset {code} --to {carrier} --id {id}\n",
            rows.len(),
            unit.show(total)
        )?;
        for file in &files {
            writeln!(text, "  headwater pay --csv {file} --asset {code} --from {carrier}")?;
        }
        written.push(json!({
            "code": code, "rows": rows.len(), "total": total.to_string(), "amount": amount,
            "deposit_id": id, "files": files,
        }));
    }
    let (coins, others) = (unlisted.of(Asset::COIN), manifest.other_sums(&unlisted));
    write!(text, "{} was in accounts that --to does not name", Sum::list(coins, &others))?;
    let report = json!({
        "head": head, "snapshot": last.number, "carrier": carrier, "assets": written,
        "unlisted": { "amount": coins.to_string(), "assets": others },
    });
    out.result(&report, text);
    Ok(())
}

/// The old owner, the new owner's carrier, and each old account's new one.
fn payees(
    args: &Args,
    old: &Manifest,
) -> Result<(PublicKey, HeadAddress, BTreeMap<Address, HeadAddress>)> {
    let &(first_old, first_new) = args.to.first().context("give --to")?;
    let carrier_of = |it: HeadAddress| it.beside(Address::carrier(it.plain().owner));
    let (owner, carrier) = (first_old.plain().owner, carrier_of(first_new));
    let (mut payees, mut taken) = (BTreeMap::new(), BTreeSet::new());
    for &(account, new) in &args.to {
        let account = account.in_head(old.head_id()).context("--to")?;
        ensure!(
            account.owner == owner && carrier_of(new) == carrier,
            "one run is for one old owner, and one new owner in one head"
        );
        ensure!(
            payees.insert(account, new).is_none() && taken.insert(new.plain()),
            "--to names {account} or {new} twice"
        );
    }
    Ok((owner, carrier, payees))
}

/// The head's newest manifest, and the header by which a final block has paid the owner out.
async fn payout_of(
    ledger: &LedgerClient,
    known: &Manifest,
    owner: &PublicKey,
    life: Option<&Path>,
) -> Result<(Manifest, Header)> {
    let head = known.head_id();
    let unpaid = || {
        format!(
            "the main ledger shows no final payout of that owner from head {}",
            fingerprint(head)
        )
    };
    let manifest = ledger.newest_life(head).await?.with_context(unpaid)?.newest_manifest();
    let passed = ledger.reached(&manifest, &[]).await?.with_context(unpaid)?.passed;
    let has_seat = |edition| manifest.at(edition).member_funded_by(owner).is_some();
    let by_stays = passed.into_iter().filter(|it| !has_seat(it.next.header.edition()));
    let all = by_stays.map(|it| it.last).chain(ledger.settled_header(head).await?);
    // A member that was left out can own nothing later.
    let mut all = all.filter(|it| !manifest.through(it.edition()).has_paid_out(owner));
    let last = match life.map(read_manifest).transpose().context("--life")? {
        Some(meant) => all.find(|it| manifest.at(it.edition()).life() == meant.life()),
        None => all.next_back(),
    };
    let last = last.with_context(unpaid)?;
    Ok((manifest, last))
}

fn name(hash: Hash) -> String {
    format!("{ID_START}{}", &hash.to_string()[..32])
}

fn write_file(
    path: &Path,
    last: &Header,
    unit: &Unit,
    rows: &[(Address, HeadAddress, u64)],
) -> Result<()> {
    // So that no run pays them in another asset.
    let [column, cell] = match unit.is_coin() {
        true => [String::new(), String::new()],
        false => [",asset".into(), format!(",{}", unit.code)],
    };
    let (mut text, snapshot, last) = (format!("{COLUMNS}{column}\n"), last.number, last.hash());
    for &(old, new, amount) in rows {
        let id = name(hash_of("restore", &(last, old, unit.asset)));
        let to = new.beside(new.plain().sub_account(old.number));
        // With the snapshot, so that the same balance after another stay does not look like a repeat.
        let reference = format!("balance {} at {snapshot}", old.number);
        writeln!(text, "{id},{to},{},{reference}{cell}", unit.number(amount))?;
    }
    let draft = Draft::new(path, Readers::OwnerOnly, Replaces::Earlier(is_own_file))?;
    draft.file().write_all(text.as_bytes())?;
    draft.finish()
}

fn is_own_file(file: File) -> bool {
    let start = String::from_utf8_lossy(&first_bytes(&file)).into_owned();
    start.starts_with(COLUMNS) && start.lines().nth(1).is_some_and(|it| it.starts_with(ID_START))
}
