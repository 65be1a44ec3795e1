//! The file that is prepared online, signed on a machine with no network, and sent online.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use headwater_files::{Readers, pretty_json, read_text_up_to, replace, write_new};
use headwater_format::{
    Address, Asset, Body, Deposit, Entry, HeadId, LedgerId, LifeId, Link, Manifest, Operation,
    PublicKey, Rekey, SecretKey, Transfer, Unit, VERSION, Witness,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::deposit::tag_of_id;
use super::ledger_payment::mark_of_id;
use super::rekey::is_body_of;
use crate::output::Output;

const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Prepared {
    version: u8,
    /// No signature covers these two: they only guide the sender. A payment's head is all zeros.
    pub head: HeadId,
    pub from: Address,
    pub transfers: Vec<Transfer>,
    /// Each former address of a deposit's payer, with the tag that the deposit's id has there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_tags: Vec<(Address, PublicKey)>,
    /// For a `Rekey`: how many came before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rekeys: Option<u32>,
    /// For a payment, or a revocation, which is the last transfer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ledger: Option<LedgerId>,
    /// For a payment, or a deposit that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    /// For a deposit of another asset than the coin, or after a stay. It has the code and the
    /// decimals, and names the head.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub manifest: Option<Manifest>,
}

/// What a file does, taken only from what is signed.
pub enum Purpose<'a> {
    Rekey {
        rekey: Rekey,
        rekeys: u32,
        /// Goes first, if the book changes and the account had none.
        link: Option<&'a Transfer>,
        transfer: &'a Transfer,
        revocation: Option<Revocation<'a>>,
    },
    Revocation(Revocation<'a>),
    Deposit {
        deposit: &'a Deposit,
        /// None unless the signature covers its tag.
        id: Option<&'a str>,
        entry: Entry,
        transfer: &'a Transfer,
    },
    /// On the main ledger. Its mark vouches for the ledger and the id.
    Payment {
        ledger: LedgerId,
        id: &'a str,
        transfer: &'a Transfer,
    },
}

/// Of the key in the file's `from`.
#[derive(Clone, Copy)]
pub struct Revocation<'a> {
    pub ledger: LedgerId,
    pub transfer: &'a Transfer,
}

impl Prepared {
    pub fn new(head: HeadId, from: Address, transfers: Vec<Transfer>) -> Self {
        Self {
            version: VERSION,
            head,
            from,
            transfers,
            former_tags: Vec::new(),
            rekeys: None,
            ledger: None,
            id: None,
            manifest: None,
        }
    }

    pub fn paying((ledger, from, id): (LedgerId, Address, &str), transfer: Transfer) -> Self {
        let plain = Self::new(HeadId::default(), from, vec![transfer]);
        Self { ledger: Some(ledger), id: Some(id.into()), ..plain }
    }

    pub fn under_id(self, id: Option<&str>) -> Self {
        Self { id: id.map(Into::into), ..self }
    }

    pub fn after_rekeys(self, rekeys: u32) -> Self {
        Self { rekeys: Some(rekeys), ..self }
    }

    pub fn revoking_on(mut self, ledger: LedgerId) -> Self {
        self.transfers.push(Rekey::revocation(ledger, self.from).sign([]));
        Self { ledger: Some(ledger), ..self }
    }

    pub fn read(path: &Path) -> Result<Self> {
        let (text, name) = (read_text_up_to(path, MAX_FILE_BYTES)?, path.display());
        let file: Self = serde_json::from_str(&text)
            .with_context(|| format!("{name} is not a file that --prepare wrote"))?;
        ensure!(file.version == VERSION, "{name} is from another version of headwater");
        Ok(file)
    }

    pub fn replace(&self, path: &Path) -> Result<()> {
        replace(path, pretty_json(self), Readers::Anyone)
    }

    /// Writes the file, unless it has these transfers already, and says what to do with it.
    pub fn hand_over(&self, path: &Path, out: Output) -> Result<()> {
        match Self::read(path).ok().filter(|earlier| earlier.bodies().eq(self.bodies())) {
            Some(it) if it.former_tags == self.former_tags && it.id == self.id => {}
            Some(earlier) => {
                let (former_tags, id) = (self.former_tags.clone(), self.id.clone());
                Self { former_tags, id, ..earlier }.replace(path)?
            }
            None => write_new(path, pretty_json(self), Readers::Anyone)?,
        }
        let file = path.display().to_string();
        out.result(
            &json!({ "file": file, "transfers": self.transfers.len() }),
            format_args!(
                "wrote {file}\nTake it to the key, and run `headwater sign` there. \
                 Then bring it back, and run `headwater send`."
            ),
        );
        Ok(())
    }

    /// Refuses all else, so that nothing is signed that was not shown.
    pub fn purpose(&self) -> Result<Purpose<'_>> {
        if let [transfer] = &self.transfers[..]
            && let Some(Operation::Deposit(deposit)) = transfer.body.operation.as_deref()
            && let [entry] = deposit.entries[..]
            && transfer.body.outputs.len() <= 1 + usize::from(!entry.asset.is_coin())
        {
            let id = self.id_of_deposit(deposit, transfer)?;
            return Ok(Purpose::Deposit { deposit, id, entry, transfer });
        }
        // With no fee a head could take it, and another reference could pass for the mark of a move.
        // Another address of the same key would give the id another mark.
        if let ([transfer], Some(ledger), Some(id)) = (&self.transfers[..], self.ledger, &self.id)
            && self.from == Address::owner_only(self.from.owner)
            && transfer.payment_tag() == Some(mark_of_id(ledger, self.from, id).tag())
            && transfer.body.fee > 0
            && let [others @ .., _] = &transfer.body.outputs[..]
            && let is_named = transfer.named_ledger() == Some(ledger)
            && others.iter().skip(is_named.into()).all(|it| it.reference.is_empty())
            // Once it is signed, nobody can change its ledger.
            && (is_named || self.is_signed())
        {
            return Ok(Purpose::Payment { ledger, id, transfer });
        }
        let revocation = self.revocation();
        let others = &self.transfers[..self.transfers.len() - usize::from(revocation.is_some())];
        if let ([], Some(revocation)) = (others, revocation) {
            return Ok(Purpose::Revocation(revocation));
        }
        let link = others.first().filter(|it| it.body == Link::empty_first(self.head, self.from));
        if let ([transfer], Some(rekeys)) = (&others[usize::from(link.is_some())..], self.rekeys)
            && let Some(&rekey) = transfer.body.rekey()
            && rekey.account == self.from
            && is_body_of(&transfer.body, rekey, self.head, rekeys)
        {
            return Ok(Purpose::Rekey { rekey, rekeys, link, transfer, revocation });
        }
        bail!(
            "the file is neither one deposit nor one change of key, nor one payment: prepare it again"
        )
    }

    /// Fails if the deposit is signed under another tag than that of the file's id.
    fn id_of_deposit(&self, deposit: &Deposit, transfer: &Transfer) -> Result<Option<&str>> {
        let Some((id, tag)) = self.id.as_deref().zip(transfer.named_tag()) else { return Ok(None) };
        let head = self.manifest_of_life(deposit.head).map_or(deposit.head, Manifest::head_id);
        // The ledger looks for a twin under the refund's address.
        ensure!(
            tag == tag_of_id(head, self.from, id)
                && deposit.refund == Address::owner_only(self.from.owner),
            "the deposit is not the one for the file's id: prepare it again"
        );
        Ok(Some(id))
    }

    pub fn revocation(&self) -> Option<Revocation<'_>> {
        let last = self.ledger.zip(self.transfers.last());
        last.filter(|(ledger, it)| it.body == Rekey::revocation(*ledger, self.from))
            .map(|(ledger, transfer)| Revocation { ledger, transfer })
    }

    /// The first of that life, for which the life's id vouches.
    pub fn manifest_of_life(&self, life: LifeId) -> Option<&Manifest> {
        self.manifest.as_ref().filter(|it| it.hash().0 == life.0 && it.check().is_ok())
    }

    /// A false code would mislead the signer, so it counts only if the signed `life` vouches for it.
    pub fn unit(&self, life: LifeId, asset: Asset) -> Unit {
        let vouched_for = self.manifest_of_life(life);
        vouched_for.map_or_else(|| Unit::unnamed(asset), |manifest| manifest.unit(asset))
    }

    pub fn is_signed(&self) -> bool {
        let is_spender = |witness: &Witness| self.from.is_spendable_by(&witness.key);
        self.transfers.iter().all(|transfer| transfer.witnesses.iter().any(is_spender))
    }

    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        self.transfers.iter().map(|transfer| &transfer.body)
    }
}

/// In front, as a deposit's last witness tells its copies apart.
pub fn add_witness(transfer: &mut Transfer, key: &SecretKey) {
    if !transfer.is_witnessed_by(&key.public()) {
        transfer.witnesses.insert(0, Witness::new(key, transfer.id()));
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::{EntryId, Output};

    use super::*;

    #[test]
    fn a_payments_id_is_marked_only_under_the_keys_own_address() {
        let own = Address::owner_only(SecretKey::generate().public());
        let other = Address { account: Some(SecretKey::generate().public()), ..own };
        let is_payment = |from| {
            let reference = mark_of_id(LedgerId::default(), from, "id").reference();
            let mut outputs =
                vec![Output::new(5, own), Output { reference, ..Output::new(5, own) }];
            outputs[0].name_ledger(LedgerId::default());
            let body = Body { fee: 1, ..Body::new(vec![EntryId::default()], outputs) };
            Prepared::paying((LedgerId::default(), from, "id"), body.sign([])).purpose().is_ok()
        };
        assert_eq!([own, other].map(is_payment), [true, false]);
    }
}
