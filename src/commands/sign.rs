use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use headwater_files::{fingerprint, read_key};
use headwater_format::{Address, Body, Entry, PublicKey, Rekey, Unit, Venue, check_shape};
use serde_json::json;

use super::prepared::{Prepared, Purpose, Revocation, add_witness};
use crate::output::Output;

/// Show what a prepared deposit, payment or change of key does, and sign it. Needs no network.
#[derive(clap::Args)]
pub struct Args {
    /// What `deposit --prepare`, `ledger pay --prepare` or `rekey --prepare` wrote. It is changed in place.
    file: PathBuf,
    /// The secret key that signs.
    #[arg(long, env = "HEADWATER_KEY_FILE", value_name = "FILE")]
    key: PathBuf,
    /// Do not ask for confirmation.
    #[arg(long)]
    yes: bool,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (mut prepared, key) = (Prepared::read(&args.file)?, read_key(&args.key)?);
    let (name, from) = (args.key.display(), prepared.from);
    ensure!(from.is_spendable_by(&key.public()), "{name} cannot spend from {from}");
    if !matches!(prepared.purpose()?, Purpose::Deposit { .. }) {
        ensure!(from.owner == key.public(), "{name} is not the account's owner key");
    }
    let (effect, venue) = describe(&prepared, key.public())?;
    let revocation = prepared.revocation().map(|it| it.transfer.id());
    for transfer in &mut prepared.transfers {
        add_witness(transfer, &key);
        let is_revocation = Some(transfer.id()) == revocation;
        check_shape(transfer, if is_revocation { Venue::MainLedger } else { venue })?;
    }
    if !args.yes {
        ensure!(out.is_confirmed(&effect, "sign")?, "not confirmed: nothing was signed");
    }
    prepared.replace(&args.file)?;
    let file = args.file.display().to_string();
    out.result(
        &json!({ "file": file, "signed": effect }),
        format_args!("{effect}\nsigned {file}: take it back, and run `headwater send`"),
    );
    Ok(())
}

/// The machine that prepared the file may be a thief's, so this names every key that gets money.
fn describe(prepared: &Prepared, signer: PublicKey) -> Result<(String, Venue)> {
    let whose = |key| if key == signer { "this key" } else { "ANOTHER key" };
    let keys = |address: Address| {
        let owner = address.owner;
        let account = address.account.map_or(String::new(), |key| {
            format!("\n  account key {key} ({}, which can spend it too)", whose(key))
        });
        format!("{address}\n  owner key   {owner} ({}){account}", whose(owner))
    };
    let revokes = |Revocation { ledger, .. }| {
        format!("on the main ledger {ledger}, let only its owner ever spend from {}", prepared.from)
    };
    let fee_and_term = |body: &Body| {
        let last = body.valid_until.map_or("for ever".into(), |at| format!("until block {at}"));
        format!("pay a fee of {}; it can be sent {last}", body.fee)
    };
    match prepared.purpose()? {
        Purpose::Payment { ledger, id, transfer } => {
            let mut text = format!("on the main ledger {ledger}, once for the id {id:?}\n");
            let outputs = &transfer.body.outputs;
            for same in outputs.chunk_by(|a, b| (a.address, a.asset) == (b.address, b.asset)) {
                let sum: u128 = same.iter().map(|it| u128::from(it.amount)).sum();
                let (amount, to) = (Unit::unnamed(same[0].asset).show(sum), same[0].address);
                let verb = if to == prepared.from { "pay change of" } else { "pay" };
                writeln!(text, "{verb} {amount} to {}", keys(to))?;
            }
            Ok((text + &fee_and_term(&transfer.body), Venue::MainLedger))
        }
        Purpose::Revocation(revocation) => Ok((revokes(revocation), Venue::MainLedger)),
        Purpose::Rekey { rekey: Rekey { account, key, book }, link, revocation, .. } => {
            let mut text = format!("in the head {}, give {account}\n", fingerprint(prepared.head));
            match key {
                Some(key) => write!(
                    text,
                    "the key {key} ({}, which can then spend all that it has)",
                    whose(key)
                )?,
                None => text += "no key, so that only its owner can spend",
            }
            if let Some(book) = book {
                write!(text, "\nkeep its ids in the book of {}", keys(book))?;
            }
            if link.is_some() {
                text += "\nbefore that, give it a book of its own, unless it has one by then";
            }
            if let Some(revocation) = revocation {
                write!(text, "\n{}", revokes(revocation))?;
            }
            Ok((text, Venue::Head))
        }
        Purpose::Deposit { deposit, id, entry, transfer } => {
            let (body, life) = (&transfer.body, fingerprint(deposit.head));
            let head = match prepared.manifest_of_life(deposit.head) {
                Some(it) if !it.is_of_first_life() => {
                    let head = fingerprint(it.head_id());
                    format!("{head}, after the stay whose manifest has the fingerprint {life}")
                }
                _ => life,
            };
            let show = |it: Entry| prepared.unit(deposit.head, it.asset).show(it.amount);
            let mut text = format!("deposit {} into the head {head}\n", show(entry));
            writeln!(text, "credit it to {}", keys(entry.address))?;
            match id {
                Some(id) => writeln!(text, "once for the id {id:?} of {}", keys(prepared.from))?,
                None => writeln!(text, "this signs NO id, so it can add to any earlier deposit")?,
            }
            for change in &body.outputs {
                writeln!(
                    text,
                    "pay change of {} to {}",
                    show(change.entry()),
                    keys(change.address)
                )?;
            }
            let (deadline, refund) = (deposit.deadline, keys(deposit.refund));
            writeln!(text, "if it is not taken by block {deadline}, refund it to {refund}")?;
            Ok((text + &fee_and_term(body), Venue::MainLedger))
        }
    }
}
