//! `wallet move`. See `journal/decisions/a-successor.md`.

mod arrears;
mod binding;
mod carrier;
mod estate;
mod marks;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use headwater_files::read_key;
use headwater_format::{Address, Amounts, Asset, Entry, HeadId, PublicKey, Rekey, SecretKey, Sum};
use headwater_ledger_net::Views;
use headwater_wallet::{Outlook, Setup};
use serde_json::json;
use tokio::time::Instant;

use super::client::{HEAD_TIMEOUT, LEDGER_TIMEOUT, Member, journal_beside, within};
use super::revocation::{self, Revoking};
use super::{deposit, rekey};
use crate::output::Output;
use arrears::Arrears;
use carrier::Carrier;
use estate::Estate;
use marks::Marks;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("old_head").required(true).multiple(true).args(["data", "archive"])))]
pub struct Args {
    /// The secret key of the accounts' owner, which the old head has paid.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE")]
    key: PathBuf,
    /// A member's data folder in the old head, or a copy. Nothing there is changed.
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// An archive of the old head that starts at snapshot 1, or where --data ends.
    #[arg(long, value_name = "FOLDER")]
    archive: Option<PathBuf>,
    /// The wallet's journal in the old head. Give it once for each copy of the wallet.
    #[arg(long, value_name = "FOLDER", required_unless_present = "archive")]
    after: Vec<PathBuf>,
    /// All that this account got in the old head is credited, though no journal shows that. Give it once for each.
    #[arg(long, value_name = "ACCOUNT")]
    credited: Vec<String>,
    /// Release 0.8.0 has not moved these accounts out of the old head, so do not search the main ledger for that.
    #[arg(long)]
    first_move: bool,
    /// An earlier run was for this other head, but no wallet or command has used the accounts there, or will.
    #[arg(long, value_name = "HEAD_ID")]
    unused: Vec<HeadId>,
    /// What to do about balances that an earlier move never brought into the old head.
    #[arg(long, value_name = "CHOICE")]
    arrears: Option<Arrears>,
    /// Where this command keeps what it has signed [default: the key file's name, with .journal added].
    #[arg(long, env = "HEADWATER_JOURNAL", value_name = "FOLDER")]
    journal: Option<PathBuf>,
    /// Stop each wait for the main ledger after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = LEDGER_TIMEOUT.as_secs() as u32)]
    timeout: u32,
}

pub async fn run(args: Args, setup: &Setup, out: Output) -> Result<()> {
    let key = read_key(&args.key)?;
    let owner = key.public();
    let (own, others): (Vec<_>, Vec<_>) =
        setup.addresses().into_iter().partition(|it| it.1.owner == owner);
    let accounts: Vec<_> = own.iter().map(|it| it.1).collect();
    ensure!(!accounts.is_empty(), "--key is the owner key of none of the wallet's accounts");
    let sources = (args.data.as_deref(), args.archive.as_deref());
    let mut estate = Estate::read(sources, setup, out).await?;
    let ledger = setup.verifier.ledger()?;
    estate.add_arrears((&args.after, sources.1), (owner, args.arrears), ledger).await?;
    let (old_head, member) = (estate.head(), Member::of_wallet(setup).await?);
    for (asset, _) in total(&estate.balances(|it| accounts.contains(it))).iter() {
        let unit = estate.manifest.unit(asset);
        ensure!(
            member.verifier.manifest().units().contains(&unit),
            "the accounts have {}, which the new head lacks: add it with `headwater amend`",
            unit.code
        );
    }
    // A load that was begun is finished, also if one of its accounts has left the file.
    let begun = setup.loads_to_move(Vec::new())?.into_iter().flatten();
    let mut leaving =
        Vec::from_iter(begun.filter(|it| it.owner == owner && !accounts.contains(it)));
    leaving.extend(&accounts);
    let marks_of = |owner, accounts: &[Address]| {
        let (departures, unused) = (estate.departures(accounts), &args.unused[..]);
        Marks { ledger, owner, old_head, target: setup.head, departures, unused }
    };
    let marks = marks_of(owner, &leaving).check(args.first_move, out).await?;
    // The wallet's ids have gone wherever any of its accounts has.
    for (_, account) in &others {
        marks_of(account.owner, &[*account]).check(true, out).await?;
    }
    let folders = [args.after, Vec::from_iter(args.archive)].concat();
    let balances = estate.balances(|it| it.owner == owner);
    let pockets = balances.iter().map(|it| (it.address, it.asset)).collect();
    let mut unaccounted = accounts.clone();
    unaccounted.retain(|it| {
        let is_owed = estate.unfinished.iter().any(|debt| debt.accounts.contains(it));
        !is_owed && args.arrears != Some(Arrears::Drop)
    });
    let outlook = setup
        .follow(
            (old_head, &estate.records, &pockets),
            (&folders, estate.due_to(setup.addresses().into_values())),
            (&args.credited, &args.unused),
            &unaccounted,
        )
        .await?;
    let set_signposts = async |account| {
        for signpost in estate.signposts(account) {
            first_rekey(&member, &key, (signpost, None), out).await?;
        }
        anyhow::Ok(())
    };
    let (mut unmoved, mut replaced) = (Vec::new(), Vec::new());
    for &account in &accounts {
        // Until then its first key is good again, though that may have been stolen.
        let last = estate.last_key(account);
        let present = first_rekey(&member, &key, (account, last), out).await?;
        let asking = member.verifier.has_moved(&member.client, account.named(old_head));
        let has_moved = within(HEAD_TIMEOUT, asking).await?;
        if last != account.account || present != account.account {
            replaced.push((Rekey { account, key: present, book: None }, has_moved));
        }
        if present.is_none() && revocation::has_own_key(account) {
            out.progress(format_args!(
                "{account} has no key: set one with `headwater rekey` after the move"
            ));
        }
        if has_moved {
            set_signposts(account).await?;
            continue;
        }
        for signpost in estate.signposts(account) {
            let asking = member.verifier.record(&member.client, signpost);
            ensure!(
                within(HEAD_TIMEOUT, asking).await?.record.rekeys == 0,
                "{account} has been moved here already, from an earlier head, so its balances would \
                 count twice: compare both heads' statements, and pay the differences yourself"
            );
        }
        // Neither head says which of two keys is the newer.
        ensure!(
            present.is_none() || present == last,
            "the key of {account} in the new head is not its last one in the old head, where it may \
             have been replaced. Run `headwater rekey {account} --no-key`, then this command, and \
             then give the account its key"
        );
        unmoved.push(account);
    }
    for (change, has_moved) in &replaced {
        setup.check_or_hold_feed(change.account, *has_moved).await?;
    }
    let mut checked = accounts.clone();
    for &(_, account) in &others {
        let asking = member.verifier.has_moved(&member.client, account.named(old_head));
        let has_moved = within(HEAD_TIMEOUT, asking).await?;
        // A feed waits for its owner's move only if the old head knew of the change. That move may
        // have had another journal than this.
        let is_due = if estate.last_key(account) == account.account {
            let asking = member.verifier.record(&member.client, account);
            within(HEAD_TIMEOUT, asking).await?.record.key != account.account
        } else {
            has_moved
        };
        if is_due {
            setup.check_or_hold_feed(account, has_moved).await?;
        }
        checked.extend((is_due || has_moved).then_some(account));
    }
    setup.open_feeds(&checked)?;
    if !unmoved.is_empty() {
        binding::require_others_keys(setup, &member, owner).await?;
    }

    let journal = args.journal.map_or_else(|| journal_beside(&args.key), Ok)?;
    // The marks say whether ids that were tried in another head may be used in this one.
    let journal = journal.join(format!("move-into-{}", setup.head));
    let ledger_patience = Duration::from_secs(args.timeout.into());
    let carrier = Carrier {
        member: &member,
        key: &key,
        old_head,
        journal,
        ledger_patience,
        out: out.for_step(),
    };
    let mut loads = setup.loads_to_move(unmoved.clone())?;
    loads.retain(|load| load[0].owner == owner);
    let is_done = |it: &Address| accounts.contains(it) && !unmoved.contains(it);
    let open = loads.iter().filter(|load| !load.iter().all(is_done));
    let debts = Vec::from_iter(open.map(|load| estate.debt_to(load)));
    carrier.require_funds(debts.iter().map(|it| &it.balances[..]), marks.missing).await?;
    debts.iter().try_for_each(|it| it.note(&setup.journal))?;
    let placing = marks.place(&key, Views::new(ledger, &member.verifier.manifest(), owner), out);
    deposit::in_time(Instant::now() + ledger_patience, placing).await?;
    setup.note_marks()?;
    let funded = debts.iter().flat_map(|it| &it.accounts).filter(|it| unmoved.contains(it));
    binding::bind_to_old_ids(setup, (&member, &key), funded.copied().collect()).await?;
    for debt in debts {
        carrier.carry(debt.balances).await?;
        for account in debt.accounts {
            set_signposts(account).await?;
        }
    }
    // Releases before 0.9.0 replaced a key only in its head.
    replaced.retain(|(it, _)| estate.last_key(it.account) != it.account.account);
    for (change, _) in replaced.into_iter().filter(|it| revocation::is_due(it.0)) {
        let manifest = member.verifier.manifest();
        let revoking = Revoking::by_owner(
            (&key, None),
            change.account,
            manifest.ledger,
            manifest.terms.dispute_fee,
        );
        if let Err(why) = revoking.finish_at(Ok(ledger.clone()), Some(ledger_patience), out).await {
            tracing::warn!("{why:#}");
        }
    }
    let names = [own, others].map(|it| Vec::from_iter(it.into_iter().map(|it| it.0)));
    report(&estate, &[accounts, loads.concat()].concat(), names, outlook, out);
    Ok(())
}

fn total(balances: &[Entry]) -> Amounts {
    balances.iter().map(Entry::value).collect()
}

fn report(
    estate: &Estate,
    moved: &[Address],
    [own, others]: [Vec<String>; 2],
    outlook: Outlook,
    out: Output,
) {
    let [carried, rest] = [true, false]
        .map(|is| estate.balances(|it| it.owner == moved[0].owner && moved.contains(it) == is));
    let [(amount, assets), (rest_amount, rest_assets)] = [total(&carried), total(&rest)]
        .map(|sums| (sums.of(Asset::COIN), estate.manifest.other_sums(&sums)));
    let (count, snapshot, all) = (carried.len(), estate.snapshot, Sum::list(amount, &assets));
    let mut text = format!(
        "the new head has {count} balances of the old head's snapshot {snapshot}, {all} in all"
    );
    if !rest.is_empty() {
        let rest = Sum::list(rest_amount, &rest_assets);
        text +=
            &format!("\nthe owner's other addresses had {rest}, which this wallet does not move");
    }
    if rest.iter().any(|it| it.address.account() == Address::carrier(it.address.owner)) {
        text += "\nof that, an UNFINISHED earlier move had yet to pay some back. Only the journal that it \
                 made, given as --after, says to whom. For a move by release 0.8.0 that paid nothing back, \
                 move from the head before instead, with --first-move";
    }
    if !others.is_empty() {
        text +=
            &format!("\nNOT moved, as they need their own owner's --key: {}", others.join(", "));
    }
    let value = json!({
        "earlier_head": estate.head(), "snapshot": snapshot, "accounts": own, "not_moved": others,
        "balances": count, "amount": amount.to_string(), "assets": assets,
        "at_other_addresses": { "amount": rest_amount.to_string(), "assets": rest_assets },
        "old_journal_is_stale": outlook.is_stale,
    });
    out.result(&value, format_args!("{text}{outlook}"));
}

/// Returns the key in force. One that the owner has set in this head stays, as it may be newer.
async fn first_rekey(
    member: &Member,
    owner: &SecretKey,
    (account, key): (Address, Option<PublicKey>),
    out: Output,
) -> Result<Option<PublicKey>> {
    let Member { client, verifier, .. } = member;
    let record = within(HEAD_TIMEOUT, verifier.record(client, account)).await?.record;
    if record.rekeys > 0 || record.key == key {
        return Ok(record.key);
    }
    let change = Rekey { account, key, book: None };
    let transfer = change.into_body(verifier.head(), 0).sign([owner]);
    let deadline = Instant::now() + HEAD_TIMEOUT;
    ensure!(
        rekey::is_saved((client, &verifier.manifest()), &transfer, deadline).await?,
        "the key of {account} has just been changed in another way: run the same command again"
    );
    key.iter().for_each(|key| out.progress(format_args!("{account} has the key {key} again")));
    Ok(key)
}
