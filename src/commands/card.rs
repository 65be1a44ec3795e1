use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use headwater_files::{Readers, pretty_json, read_json, read_key, replace, write_key, write_once};
use headwater_format::{MemberCard, MemberKeys, PublicKey, SecretKey, Signature, VERSION};
use headwater_node::{GROUP_SIZE, check_name, check_peer_address};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_with::{OneOrMany, Same, serde_as};

use crate::output::Output;

/// Make the member card that a firm sends to the others. It holds no secret.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Start a card, on the node's machine. It makes head.key and fuel.key if they are missing.
    New {
        /// The card to make.
        file: PathBuf,
        /// A key that exists, in place of head.key.
        #[arg(long, value_name = "FILE")]
        head_key: Option<PathBuf>,
        /// A key that exists, in place of fuel.key.
        #[arg(long, value_name = "FILE")]
        fuel_key: Option<PathBuf>,
        /// The public key of the funds key, as `headwater keygen` printed it.
        #[arg(long, value_name = "PUBLIC_KEY")]
        funds: PublicKey,
        /// The firm's name, for the other firms' status and alerts. Not signed.
        #[arg(long)]
        name: Option<String>,
        /// Where peers will reach this member. A group gives three, with commas between.
        /// Not signed, so it can change.
        #[arg(long, value_name = "HOST:PORT", required = true, value_delimiter = ',')]
        address: Vec<String>,
    },
    /// Finish a card with the funds key. Needs no network.
    Sign {
        /// The card, which is changed in place.
        file: PathBuf,
        #[arg(long, value_name = "FILE", default_value = "funds.key")]
        funds_key: PathBuf,
    },
}

#[serde_as]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CardFile {
    version: u8,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde_as(as = "OneOrMany<Same>")]
    address: Vec<String>,
    keys: MemberKeys,
    head_proof: Signature,
    fuel_proof: Signature,
    funds_proof: Option<Signature>,
}

impl CardFile {
    fn read(path: &Path) -> Result<Self> {
        let (card, name): (Self, _) = (read_json(path)?, path.display());
        ensure!(card.version == VERSION, "{name} is from another version of headwater");
        check_addresses(&card.address).with_context(|| format!("{name}: `address`"))?;
        card.name
            .as_deref()
            .map(check_name)
            .transpose()
            .with_context(|| format!("{name}: `name`"))?;
        Ok(card)
    }

    fn proven(&self, path: &Path) -> Result<MemberCard> {
        let name = path.display();
        let funds_proof = self.funds_proof.with_context(|| {
            format!(
                "{name} lacks the funds key's signature: its firm must run `headwater card sign`"
            )
        })?;
        let proofs = [self.head_proof, self.fuel_proof, funds_proof];
        let card = MemberCard { keys: self.keys, proofs };
        ensure!(card.is_proven(), "{name} was changed after it was signed: make it again");
        Ok(card)
    }
}

pub struct FinishedCard {
    pub card: MemberCard,
    pub name: Option<String>,
    pub addresses: Vec<String>,
}

pub fn read_card(path: &Path) -> Result<FinishedCard> {
    let file = CardFile::read(path)?;
    Ok(FinishedCard { card: file.proven(path)?, name: file.name, addresses: file.address })
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (file, card, next) = match args.step {
        Step::New { file, head_key, fuel_key, funds, name, address } => {
            name.as_deref().map(check_name).transpose().context("--name")?;
            check_addresses(&address).context("--address")?;
            let key = |given: Option<PathBuf>, usual: &str| {
                // A card that exists has its keys, wherever they are.
                if given.is_none() && !Path::new(usual).exists() && !file.exists() {
                    write_key(Path::new(usual), &SecretKey::generate())?;
                    out.progress(format_args!("made {usual}: back it up"));
                }
                read_key(&given.unwrap_or(usual.into()))
            };
            let (head, fuel) = (key(head_key, "head.key")?, key(fuel_key, "fuel.key")?);
            let card = draft(&head, &fuel, funds, address)?;
            // An earlier run's card may have been signed since.
            let funds_proof = CardFile::read(&file).ok().and_then(|it| it.funds_proof);
            let card = CardFile { name, funds_proof, ..card };
            write_once(&file, pretty_json(&card), Readers::Anyone)?;
            (file, card, "Take it to the funds key, and run `headwater card sign` there.")
        }
        Step::Sign { file, funds_key } => {
            let (mut card, key) = (CardFile::read(&file)?, read_key(&funds_key)?);
            let (name, named) = (funds_key.display(), card.keys.funds);
            ensure!(key.public() == named, "{name} is not the card's funds key, {named}");
            card.funds_proof = Some(card.keys.prove(&key));
            card.proven(&file)?;
            replace(&file, pretty_json(&card), Readers::Anyone)?;
            let next = "This head key will sign for your money. Check that it is your node's, \
                        and only then send the card to the other firms.";
            (file, card, next)
        }
    };
    let (file, MemberKeys { head, fuel, funds }) = (file.display().to_string(), card.keys);
    out.result(
        &json!({ "file": file, "keys": card.keys, "signed": card.funds_proof.is_some() }),
        format_args!("card   {file}\nhead   {head}\nfuel   {fuel}\nfunds  {funds}\n{next}"),
    );
    Ok(())
}

fn draft(
    head: &SecretKey,
    fuel: &SecretKey,
    funds: PublicKey,
    address: Vec<String>,
) -> Result<CardFile> {
    let keys = MemberKeys { head: head.public(), fuel: fuel.public(), funds };
    ensure!(
        keys.head != keys.fuel && funds != keys.head && funds != keys.fuel,
        "the head, fuel and funds keys must all differ: make each with `headwater keygen`"
    );
    let (head_proof, fuel_proof) = (keys.prove(head), keys.prove(fuel));
    Ok(CardFile {
        version: VERSION,
        name: None,
        address,
        keys,
        head_proof,
        fuel_proof,
        funds_proof: None,
    })
}

fn check_addresses(addresses: &[String]) -> Result<()> {
    let is_whole = [1, GROUP_SIZE].contains(&addresses.len());
    ensure!(is_whole, "give one address, or {GROUP_SIZE} for a group");
    for (at, address) in addresses.iter().enumerate() {
        check_peer_address(address)?;
        ensure!(!addresses[..at].contains(address), "{address} is listed twice");
    }
    Ok(())
}
