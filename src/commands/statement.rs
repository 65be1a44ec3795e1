use std::collections::BTreeSet;
use std::io::{BufWriter, Write, stdout};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use headwater_files::{Draft, Readers, Replaces, read_manifest};
use headwater_format::{Address, HeadAddress, HeadId, PublicKey};
use headwater_http::ServiceUrl;
use headwater_reconcile::{
    Archive, Bound, Format, Given, Holder, Sheet, Signed, Source, Statement, Totals, Trust,
    Unproven, Written, is_statement,
};
use headwater_wallet::RemoteWallet;
use serde_json::json;

use super::client::{AssetArg, HEAD_TIMEOUT, LedgerArgs, NodeArgs, up_to_stay};
use super::listed::{self, OwnAccounts};
use crate::output::Output;

/// Write statements: opening balance, movements, closing balance, and their proofs.
///
/// They are CSV, a workbook if --out ends in .xlsx, camt.053 if it ends in .xml, or one line of JSON each with --json.
#[derive(clap::Args)]
pub struct Args {
    /// The accounts, as their exact addresses.
    #[arg(value_name = "ADDRESS", required_unless_present_any = ["addresses_file", "owner", "verify"])]
    addresses: Vec<HeadAddress>,
    /// A file of more such addresses, one on each line.
    #[arg(long, value_name = "FILE")]
    addresses_file: Option<PathBuf>,
    /// Count each account's sub-accounts in its statement.
    #[arg(long)]
    sub_accounts: bool,
    /// This public key's plain address and its --account addresses, as one statement. It can be repeated.
    #[arg(long, value_name = "PUBLIC_KEY")]
    owner: Vec<PublicKey>,
    #[command(flatten)]
    accounts: OwnAccounts,
    #[command(flatten)]
    asset: AssetArg,
    /// Open just after this snapshot, or at this UTC date or RFC 3339 time [default: the oldest].
    #[arg(long, value_name = "SNAPSHOT|TIME")]
    from: Option<Bound>,
    /// Close there, likewise [default: the newest].
    #[arg(long, value_name = "SNAPSHOT|TIME")]
    to: Option<Bound>,
    /// Read this archive, and ask no member.
    #[arg(long, value_name = "FOLDER")]
    archive: Option<PathBuf>,
    /// The balance at --from, for a history that does not start at snapshot 1.
    #[arg(long, value_name = "AMOUNT")]
    opening_balance: Option<String>,
    /// Likewise what others could spend at --from, for an --owner that is not a member.
    #[arg(long, value_name = "AMOUNT", requires_all = ["owner", "opening_balance"])]
    opening_others_balance: Option<String>,
    /// Write to this file, whole or not at all. It replaces only an earlier statement [default: standard output].
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Have the wallet service at this URL name its payments, in the column payment_id.
    #[arg(long, value_name = "URL", requires = "wallet_token_file")]
    wallet: Option<ServiceUrl>,
    /// A file with one of that wallet's tokens.
    #[arg(long, value_name = "FILE", requires = "wallet")]
    wallet_token_file: Option<PathBuf>,
    /// For an https wallet: the PEM certificate to trust, instead of the system's.
    #[arg(long, value_name = "FILE", requires = "wallet")]
    wallet_ca_file: Option<PathBuf>,
    /// Instead, check the statements in this JSON file, offline.
    #[arg(long, value_name = "FILE", requires = "manifest", conflicts_with_all = ["addresses", "addresses_file", "owner"])]
    verify: Option<PathBuf>,
    /// The head's manifest, from a source that you trust. With --own-member, an address that names the head will do.
    #[arg(long, env = "HEADWATER_MANIFEST", value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// The member is your firm's own, so read only the snapshots that it names, and take its word for old balances. With --archive: your firm saved it, so its settlement and the time of that need no ledger.
    #[arg(long, env = "HEADWATER_OWN_MEMBER", value_parser = clap::builder::BoolishValueParser::new())]
    own_member: bool,
    #[command(flatten)]
    ledger: LedgerArgs,
    #[command(flatten)]
    node: NodeArgs,
    /// The file may be a pipe, which can be read only once.
    #[arg(skip)]
    listed: OnceLock<Vec<Address>>,
}

impl Args {
    fn addresses(&self, head: HeadId) -> Result<&[Address]> {
        if let Some(all) = self.listed.get() {
            return Ok(all);
        }
        let all = listed::addresses(&self.addresses, self.addresses_file.as_deref(), head)?;
        Ok(self.listed.get_or_init(|| all))
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if let (Some(file), Some(manifest)) = (&args.verify, &args.manifest) {
        return verify(file, manifest, out);
    }
    super::block_on(async {
        let Some(path) = &args.out else {
            let format = if out.json { Format::Json } else { Format::Csv };
            return write(&args, format, stdout(), out).await.map(drop);
        };
        let format = match path.extension() {
            Some(ending) if ending.eq_ignore_ascii_case("xlsx") => Format::Xlsx,
            Some(ending) if ending.eq_ignore_ascii_case("xml") => Format::Camt,
            _ if out.json => Format::Json,
            _ => Format::CsvFile,
        };
        let draft = Draft::new(path, Readers::OwnerOnly, Replaces::Earlier(is_statement))?;
        let all = write(&args, format, draft.file(), out).await?;
        draft.finish()?;
        for totals @ Totals { from, to, opening, closing, movements, unit, .. } in &all {
            let unit = unit.clone().unwrap_or_default();
            let [opening, closing] = [opening, closing].map(|it| unit.show(it.unsigned_abs()));
            let text = format!(
                "wrote {}: {opening} at snapshot {from}, {movements} movements, {closing} at \
                 snapshot {to}",
                path.display()
            );
            out.result(totals, text);
        }
        Ok(())
    })
}

async fn source(args: &Args) -> Result<Source> {
    let ledger = args.ledger.client_if_given()?;
    let trust = |manifest| Trust { manifest, ledger, is_own_member: args.own_member };
    if let Some(folder) = &args.archive {
        let (mut archive, given) =
            (Archive::open(folder)?, args.manifest.as_deref().map(read_manifest).transpose()?);
        let its = archive.manifest();
        ensure!(
            given.as_ref().is_none_or(|it| it.includes(its) || its.includes(it)),
            "the archive is not of the head that --manifest or HEADWATER_MANIFEST names"
        );
        let given = match given {
            Some(it) if its.within_life_of(&it) != *its && args.ledger.is_given() => {
                let ledger = args.ledger.for_owner(only_owner(args, it.head_id())?);
                let newest = ledger.confirm(it, HEAD_TIMEOUT).await?;
                Some(newest.through(its.edition()))
            }
            given => given,
        };
        given.iter().try_for_each(|it| archive.prove_manifest(it))?;
        archive.require_ends_with_keys_of(given.as_ref().unwrap_or(archive.manifest()))?;
        let trust = trust(archive.manifest().clone());
        return Ok(Source::Archive(archive.into(), trust));
    }
    let client = args.node.client()?;
    let shown = client.newest_manifest().await?;
    let (head, first) = (shown.head_id(), shown.first());
    let mut trusted = match &args.manifest {
        Some(file) => {
            let (given, name) = (read_manifest(file)?, file.display());
            ensure!(given.head_id() == head, "the member is in head {head}, not {name}'s");
            given
        }
        None => {
            ensure!(
                args.own_member && args.addresses.iter().any(|it| *it != it.plain().into()),
                "a statement needs its head named: set --manifest or HEADWATER_MANIFEST"
            );
            first
        }
    };
    if args.own_member {
        trusted = shown.clone().life_on_its_word(&trusted);
    }
    let ledger = args.ledger.for_owner(only_owner(args, head)?);
    let manifest = match shown.is_within(&trusted) {
        true => trusted,
        false => ledger.follow_amendments(&client, trusted).await.or_else(up_to_stay)?,
    };
    let manifest = match args.own_member {
        true => manifest,
        false => ledger.confirm(manifest, HEAD_TIMEOUT).await?,
    };
    Ok(Source::Member(client.for_head(manifest.head_id()), trust(manifest)))
}

/// That of all the statements, if they have one. The head is followed for as long as it stays.
fn only_owner(args: &Args, head: HeadId) -> Result<Option<PublicKey>> {
    let owners = args.addresses(head)?.iter().map(|it| it.owner);
    let mut owners = owners.chain(args.owner.iter().copied());
    let first = owners.next();
    Ok(first.filter(|first| owners.all(|it| it == *first)))
}

async fn write(
    args: &Args,
    format: Format,
    file: impl Write + Send,
    out: Output,
) -> Result<Vec<Totals>> {
    let statement = Statement::new(source(args).await?, args.from, args.to).await?;
    let unit = args.asset.among(&statement.units())?;
    let statement = statement.in_unit(unit.clone());
    let head = statement.head();
    let holder = if args.sub_accounts { Holder::account } else { Holder::address };
    let addresses = args.addresses(head)?.iter().copied().map(holder);
    let holders: Vec<_> = addresses.chain(args.accounts.holders(&args.owner, head)?).collect();
    ensure!(!holders.is_empty(), "--addresses-file has no address");
    let read = |text: &Option<String>| {
        text.as_ref().map(|it| unit.parse(it)).transpose().context("the opening balance")
    };
    let given =
        Given { own: read(&args.opening_balance)?, others: read(&args.opening_others_balance)? };
    ensure!(holders.len() == 1 || given.own.is_none(), "--opening-balance fits only one account");
    if let Some(doubtful) = statement.doubtful_times() {
        out.progress(format_args!(
            "the members' clocks were wrong within snapshots {} to {}. Those may belong to this \
             period, so they are in it, and may be in another too. To choose, give snapshot numbers",
            doubtful.start(),
            doubtful.end()
        ));
    }
    let payment_ids = match args.wallet.as_ref().zip(args.wallet_token_file.as_ref()) {
        Some((url, token_file)) => {
            let wallet = RemoteWallet::new(url, token_file, args.wallet_ca_file.as_deref())?;
            let ids = wallet.in_head(head).payment_ids(statement.snapshots()).await;
            ids.context("--wallet cannot name this head's payments")?
        }
        None => Default::default(),
    };
    let (mut sheet, mut all) =
        (Sheet::new(format, unit.clone(), payment_ids, BufWriter::new(file))?, Vec::new());
    for holder in &holders {
        all.extend(statement.write(holder, given, &mut sheet).await?);
    }
    if statement.ends_with_stay() {
        out.progress(
            "this ends with a stay. For anything after that, give the manifest that `headwater \
             amend fetch` writes",
        );
    }
    let others: i128 = all.iter().map(|it| it.others_closing).sum();
    if others > 0 {
        out.progress(format_args!(
            "{} more is in accounts that you did not list, or in offers, so it shows apart, as money \
             that others can spend. Name the accounts whose keys you hold with --account",
            unit.show(others.unsigned_abs())
        ));
    }
    if sheet.unknown_ids() > 0 {
        out.progress(format_args!(
            "{} lines have \"?\" as their payment_id, as this wallet was never told those ids. Ask \
             the wallet that paid them, or have callers look each id up at this one",
            sheet.unknown_ids()
        ));
    }
    sheet.finish().map(|()| all)
}

fn verify(file: &Path, manifest: &Path, out: Output) -> Result<()> {
    let unreadable = || format!("cannot read statements in JSON from {}", file.display());
    let (manifest, bytes) =
        (read_manifest(manifest)?, std::fs::read(file).with_context(unreadable)?);
    let (mut all, mut unproven) = (Vec::new(), BTreeSet::new());
    for written in serde_json::Deserializer::from_slice(&bytes).into_iter::<Written>() {
        let written = written.with_context(unreadable)?;
        let signed = written.verify(&manifest).context("the statement is NOT valid")?;
        all.push(signed);
        unproven.extend(written.unproven(signed));
    }
    let signed = all.into_iter().min().with_context(unreadable)?;
    let mut text = String::from(match signed {
        Signed::Balance => {
            "it adds up, and every member signed its opening and closing totals, with what others \
             can spend"
        }
        Signed::Snapshot => "it adds up, and every member signed its snapshots and their times",
    });
    for part in &unproven {
        text += "\nnot proven: ";
        text += match part {
            Unproven::Balances => "its balances, as the members sign no account's",
            Unproven::Lines => "its lines. A receipt proves each payment",
            Unproven::Saved => "that its last snapshot was saved. A receipt proves that too",
            Unproven::Payout => "its payout, which only the main ledger shows",
        };
    }
    out.result(&json!({ "valid": true, "signed": signed, "unproven": unproven }), text);
    Ok(())
}
