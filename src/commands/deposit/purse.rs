//! Making a deposit on the main ledger, and following it to its end.

use anyhow::{Context, Result, anyhow, bail, ensure};
use headwater_client::api::{ApiError, DepositStage, ErrorCode, Unspent};
use headwater_client::wallet::{body_with_change, select_coins, total};
use headwater_client::{Client, Error, Journal};
use headwater_format::{
    Address, Amounts, Asset, Body, Certificate, Deposit, DepositId, Entry, EntryId, HeadId,
    HeadView, Header, Invalid, LifeId, Manifest, Operation, PublicKey, SecretKey, Terms, Transfer,
    Unit, Venue, Witness, check_shape, hash_of,
};
use headwater_ledger_net::LedgerError::Refused;
use headwater_ledger_net::{
    DepositState, DepositStatus, LedgerClient, LedgerError, OfferError, Offered, Views,
};
use headwater_wallet::Verifier;
use tokio::time::{Duration, sleep};

use crate::commands::ledger_payment::require_no_head;
use crate::commands::prepared::add_witness;
use crate::output::Output;

/// Long enough to outlast the deepest rollback, and short enough to prove a lost transfer dead.
pub const VALID_BLOCKS: u64 = 30;
/// Unasked, a refund bids less than its value over this.
const REFUND_FEE_SHARE: u64 = 10;
pub const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A deposit that this command makes, and the member that is asked when it is spendable.
#[derive(Clone, Copy)]
pub struct Own<'a> {
    pub transfer: &'a Transfer,
    pub client: &'a Client,
    pub verifier: &'a Verifier,
    pub payee: Address,
}

/// One address's money on a head's main ledger.
pub struct Purse {
    views: Views,
    /// None if it is offline.
    key: Option<SecretKey>,
    address: Address,
    fee: Option<u64>,
    /// Each former address, with the tag that this deposit's id has there.
    pub former_tags: Vec<(Address, PublicKey)>,
    /// Its tag at this address, which a former address's deposit does not show.
    own_tag: Option<PublicKey>,
    /// Entries that other transactions have been found to spend, since the last block.
    taken: Vec<EntryId>,
}

impl Purse {
    pub fn new(views: Views, key: Option<SecretKey>, address: Address, fee: Option<u64>) -> Self {
        Self { views, key, address, fee, former_tags: Vec::new(), own_tag: None, taken: Vec::new() }
    }

    pub fn note_id(&mut self, head: HeadId, formers: &[Address], id: &str) {
        self.own_tag = Some(Self::tag(head, self.address, id).public());
        self.former_tags =
            formers.iter().map(|&it| (it, Self::tag(head, it, id).public())).collect();
    }

    /// The same for a prepared deposit, whose file has only tags.
    pub fn note_tags(&mut self, transfer: &Transfer, former_tags: &[(Address, PublicKey)]) {
        (self.own_tag, self.former_tags) = (self.tag_on(transfer), former_tags.to_vec());
    }

    /// Later drafts leave these transfers' inputs alone.
    pub fn spare(&mut self, others: &[Transfer]) {
        self.taken = others.iter().flat_map(|it| &it.body.inputs).copied().collect();
    }

    fn tag_on(&self, transfer: &Transfer) -> Option<PublicKey> {
        transfer.deposit_tag().filter(|key| !self.address.is_spendable_by(key))
    }

    /// The deposits that the ledger has under `tag`, and under the same id from former addresses.
    async fn tagged(&self, tag: PublicKey) -> Result<Vec<Transfer>> {
        let mut found = Vec::new();
        for (payer, tag) in self.former_tags.iter().chain([&(self.address, tag)]) {
            let tagged = self.ledger().tagged_deposits(payer, *tag).await;
            found.extend(tagged.context("cannot check whether that id was used before")?);
        }
        Ok(found)
    }

    pub async fn look(&self) -> Result<HeadView> {
        Ok(self.views.look().await?)
    }

    pub fn ledger(&self) -> &LedgerClient {
        self.views.client()
    }

    /// A new deposit, still unsigned, which a block can take up to `valid_until`.
    pub async fn draft(
        &self,
        manifest: &Manifest,
        entry: Entry,
        (valid_until, deadline): (u64, u64),
        id: Option<&str>,
        view: &HeadView,
    ) -> Result<Transfer> {
        let (head, unit) = (manifest.head_id(), manifest.unit(entry.asset));
        let least = manifest.min_deposit(entry.asset).context("this head lacks that asset")?;
        ensure!(entry.amount >= least, "this head takes no deposit below {}", unit.show(least));
        ensure!(view.head.is_some(), "the head is not open yet: see `headwater status`");
        ensure!(
            view.ending().is_none(),
            "a stay has settled the head as your manifest has it. If it goes on with you, wait until \
             that is final, and give the manifest that `headwater amend fetch` writes"
        );
        ensure!(!view.shows_close(), "the head has closed");
        ensure!(
            !manifest.has_paid_out(&entry.address.owner),
            "a stay has paid that address's owner out, and the head takes no deposit for it"
        );
        self.require_no_fuel().await?;
        // The account's key may be replaced by then, and would still spend on the main ledger.
        let refund = Address::owner_only(self.address.owner);
        let deposit = Deposit { head: manifest.life(), entries: vec![entry], refund, deadline };
        let most = manifest.terms.dispute_fee;
        let worth = if entry.asset.is_coin() { entry.amount } else { most };
        let fee = match self.fee {
            Some(fee) => sane_fee(fee, worth.into(), view)?,
            None => bid(view, worth.min(most)),
        };
        let mut body = self.body(Operation::Deposit(deposit), fee, valid_until, view).await?;
        // With no tag of its own, a stranger's copy of it could bear that of any id.
        let tag = id.map_or_else(SecretKey::generate, |id| Self::tag(head, self.address, id));
        if let Some(change) = body.outputs.last_mut() {
            change.name_tag(tag.public());
        }
        let mut transfer = body.sign([]);
        // The ledger keeps one copy, and a witness by a key made for the purpose shows whose.
        transfer.witnesses.push(Witness::new(&tag, transfer.id()));
        Ok(transfer)
    }

    async fn require_no_fuel(&self) -> Result<()> {
        if self.address == Address::owner_only(self.address.owner) {
            require_no_head(self.ledger(), self.address.owner).await?;
        }
        Ok(())
    }

    /// Only for the first offer, as a fee that a crowd called for must do after it has gone.
    pub async fn check_recovery(&self, deposit: &Deposit, view: &HeadView) -> Result<()> {
        self.require_no_fuel().await?;
        let Some(fee) = self.fee else { return Ok(()) };
        let worth = if deposit.asset().is_coin() {
            deposit.value()
        } else {
            let head = self.ledger().head(deposit.head).await?;
            head.map_or_else(Terms::default, |it| it.manifest.terms).dispute_fee.into()
        };
        sane_fee(fee, worth, view).map(drop)
    }

    /// A key that only names a deposit, so that the ledger can find it if the journal is lost.
    pub fn tag(head: HeadId, payer: Address, id: &str) -> SecretKey {
        SecretKey::from_seed(hash_of("deposit tag", &(head, payer, id)).0)
    }

    /// The deposit that the ledger has under `id`, from this address or a former one, unless it can never be credited.
    pub async fn made_under(
        &self,
        id: &str,
        (manifest, entry): (&Manifest, Entry),
        view: &HeadView,
    ) -> Result<Option<Transfer>> {
        for earlier in self.tagged(Self::tag(manifest.head_id(), self.address, id).public()).await?
        {
            if !self.is_dead(&earlier, view).await? {
                check_same_order(&earlier, (manifest, entry))?;
                return Ok(Some(earlier));
            }
        }
        Ok(None)
    }

    /// The ledger's deposits under this transfer's id, itself among them if it is there.
    async fn namesakes(&self, transfer: &Transfer) -> Result<Vec<Transfer>> {
        match self.own_tag.or(self.tag_on(transfer)) {
            Some(tag) => self.tagged(tag).await,
            None => Ok(Vec::new()),
        }
    }

    /// Another deposit under this transfer's id, which may be credited.
    pub async fn rival_of(&self, transfer: &Transfer) -> Result<Option<Transfer>> {
        for other in self.namesakes(transfer).await? {
            if other.id() != transfer.id() && !self.is_dead(&other, &self.look().await?).await? {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Fails if the ledger lacks this transfer, and has another that may be credited under its id.
    pub async fn check_id_unused(&self, transfer: &Transfer) -> Result<()> {
        if self.namesakes(transfer).await?.iter().all(|other| other.id() != transfer.id())
            && let Some(other) = self.rival_of(transfer).await?
        {
            bail!("its id has been used since, by the deposit {}", other.id());
        }
        Ok(())
    }

    pub fn pays_for(&self, transfer: &Transfer) -> bool {
        let operation = transfer.body.operation.as_deref();
        let refunds = [self.address, Address::owner_only(self.address.owner)];
        matches!(operation, Some(Operation::Deposit(it)) if refunds.contains(&it.refund))
            && !self.former_tags.iter().any(|(_, tag)| transfer.deposit_tag() == Some(*tag))
    }

    /// Unchanged if the key is offline, or the deposit is a former address's.
    pub fn signed(&self, mut transfer: Transfer) -> Transfer {
        if let Some(key) = self.key.as_ref().filter(|_| self.pays_for(&transfer)) {
            add_witness(&mut transfer, key);
        }
        transfer
    }

    pub async fn offer(&self, deposit: &Transfer) -> Result<Offered, LedgerError> {
        let all = self.own_tag.map(|it| (self.address, it)).into_iter();
        let all = all.chain(self.former_tags.iter().copied());
        let operation = deposit.body.operation.as_deref();
        let is_shown = |(payer, tag): &(Address, PublicKey)| {
            deposit.is_witnessed_by(tag)
                && matches!(operation, Some(Operation::Deposit(it)) if it.refund == *payer)
        };
        let others: Vec<_> = all.filter(|it| !is_shown(it)).collect();
        self.ledger().offer_unless_tagged(deposit, &others).await
    }

    /// Journals and offers a new deposit. False if another transaction took one of its inputs first:
    /// draft it again.
    pub async fn lock(&mut self, transfer: &Transfer, journal: &Journal) -> Result<bool> {
        journal.record(&transfer.clone().into())?;
        let refused = match self.offer(transfer).await {
            Err(Refused(
                OfferError::Outbid { .. }
                | OfferError::InputInDispute
                | OfferError::Invalid(Invalid::InputMissing),
            )) => Ok(false),
            Err(refusal @ Refused(_)) => Err(refusal.into()),
            Ok(Offered::AlreadyQueued | Offered::AlreadyIncluded { .. })
                if may_share_id(transfer) && self.is_kept_for_another(transfer).await =>
            {
                // It spends all that is left, so only the change of other transactions can help.
                match self.taken.is_empty() {
                    true => Err(lost_to_like_deposit(transfer.id())),
                    false => Ok(false),
                }
            }
            // Any other error leaves open whether the ledger has it.
            _ => return Ok(true),
        };
        journal.forget()?;
        self.taken.extend(&transfer.body.inputs);
        refused
    }

    /// The ledger's copy may be this one, which another gateway has passed on. Its tag tells. If that
    /// cannot be read now, [`Self::is_own_copy`] tells in the end.
    async fn is_kept_for_another(&self, transfer: &Transfer) -> bool {
        let tagged = self.namesakes(transfer).await;
        tagged.is_ok_and(|all| all.iter().all(|it| it.id() != transfer.id()))
    }

    /// The view for a new try: at once while untried entries remain, or else after the next block,
    /// which brings the others' change.
    pub async fn view_for_retry(&mut self, needs: Amounts) -> Result<HeadView> {
        for (asset, amount) in needs.iter() {
            if total(&self.coins(self.address, asset).await?) < amount {
                self.taken.clear();
                return Ok(self.views.next().await);
            }
        }
        self.look().await
    }

    async fn coins(&self, address: Address, asset: Asset) -> Result<Vec<Unspent>> {
        let entries = self.ledger().all_entries(&address, asset).await?.into_iter();
        let free = entries.filter(|it| !self.taken.contains(&it.id));
        Ok(free.map(|it| Unspent { id: it.id, amount: it.entry.amount }).collect())
    }

    pub async fn has_lost_input(&self, transfer: &Transfer) -> Result<bool> {
        Ok(self.ledger().entries_by_id(&transfer.body.inputs).await?.iter().any(Option::is_none))
    }

    /// Whether the ledger has this deposit, in whatever state.
    pub async fn is_made(&self, id: DepositId) -> Result<bool> {
        Ok(self.find(id).await?.is_some())
    }

    /// Whether it is proven that the deposit will never be credited.
    pub async fn is_dead(&self, transfer: &Transfer, view: &HeadView) -> Result<bool> {
        Ok(match self.find(transfer.id()).await? {
            None => has_expired(transfer, view),
            Some(found) if !found.is_final => false,
            Some(found) => {
                matches!(found.state, DepositState::Recovered | DepositState::Refunded { .. })
                    || !self.is_own_copy(transfer).await
            }
        })
    }

    async fn find(&self, id: DepositId) -> Result<Option<DepositStatus>> {
        Ok(self.ledger().deposit(id).await?.filter(|found| found.state != DepositState::Dropped))
    }

    /// Whether the ledger has this final deposit under this run's tag. Its block may show another,
    /// which a stranger has put there. Outlasts outages.
    pub async fn is_own_copy(&self, transfer: &Transfer) -> bool {
        let is_listed = async || {
            let mut listed = self.namesakes(transfer).await?;
            // A journal's may be of a former address that this run was not told of.
            if let Some((payer, tag)) = payer_of(transfer).zip(transfer.deposit_tag()) {
                listed.extend(self.ledger().tagged_deposits(&payer, tag).await?);
            }
            anyhow::Ok(listed.iter().any(|it| it.id() == transfer.id()))
        };
        while may_share_id(transfer) {
            match is_listed().await {
                Ok(is_listed) => return is_listed,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
        true
    }

    async fn body(
        &self,
        operation: Operation,
        fee: u64,
        valid_until: u64,
        view: &HeadView,
    ) -> Result<Body> {
        let (address, mut needed) = (self.address, operation.locked_value());
        let owner = Address::owner_only(address.owner);
        // An offline key is taken to be the owner's once the head has replaced the other.
        let is_owner = match &self.key {
            Some(key) => key.public() == address.owner,
            None => matches!(&operation, Operation::Deposit(it) if it.refund == owner),
        };
        // So all that an address has can be moved away from a stolen key.
        let owner_pays = is_owner
            && address != owner
            && total(&self.coins(address, Asset::COIN).await?)
                < needed.of(Asset::COIN) + u128::from(fee);
        if !owner_pays {
            needed.add(Asset::COIN, fee);
        }
        let own_parts = needed.iter().map(|(asset, needs)| (address, asset, needs));
        let parts =
            Vec::from_iter(own_parts.chain(owner_pays.then_some((owner, Asset::COIN, fee.into()))));
        let mut body = Body {
            fee,
            valid_from: Some(view.last_final.height),
            valid_until: Some(valid_until),
            operation: Some(operation.into()),
            ..Body::new(Vec::new(), Vec::new())
        };
        for (address, asset, needs) in parts {
            let coins = self.coins(address, asset).await?;
            let has = total(&coins);
            let Some(coins) = select_coins(coins, needs) else {
                ensure!(
                    !asset.is_coin(),
                    "{address} has {has} on the main ledger, and needs {needs} with the fee"
                );
                let unit = Unit::find(&self.ledger().units().await?, &asset.0.to_string())?;
                bail!(
                    "{address} has {} on the main ledger, and needs {}",
                    unit.show(has),
                    unit.show(needs)
                );
            };
            let part = body_with_change(&coins, Vec::new(), needs, address)?;
            body.inputs.extend(part.inputs);
            body.outputs.extend(
                part.outputs.into_iter().map(|change| headwater_format::Output { asset, ..change }),
            );
        }
        // The shape is the same whichever key signs.
        let sample = body.sign([&SecretKey::generate()]);
        check_shape(&sample, Venue::MainLedger).context("try a smaller amount")?;
        Ok(sample.body)
    }

    /// Returns the fee that it bid. Unless the user names one, that is small beside the deposit: a
    /// refund has no deadline.
    pub async fn offer_recovery(
        &self,
        deposit: DepositId,
        terms: &Deposit,
        fee: Option<u64>,
        view: &HeadView,
    ) -> Result<u64> {
        let key = self.key.as_ref().with_context(|| {
            format!(
                "it is too late for the head: `headwater deposit --recover {deposit}` refunds it"
            )
        })?;
        let (value, least) = (worth_in_fees(terms), view.min_fee);
        ensure!(
            fee.is_some() || least < value,
            "its refund would cost {least}: `headwater deposit --recover {deposit} --fee {least}` pays that"
        );
        let head = self.ledger().head(terms.head).await?;
        let dispute_fee = head.map_or(u64::MAX, |head| head.manifest.terms.dispute_fee);
        let fee = fee.unwrap_or(bid(view, (value / REFUND_FEE_SHARE).min(dispute_fee)));
        let valid_until = view.tip.height + VALID_BLOCKS;
        let body = self.body(Operation::Recover { deposit }, fee, valid_until, view).await?;
        match self.ledger().offer(&body.sign([key])).await {
            // A member, or this command a block ago, was first.
            Err(Refused(why)) if why.is_competition() => Ok(fee),
            offered => Ok(offered.map(|_| fee)?),
        }
    }

    /// Looks once a block until the deposit's stage is final, through rollbacks and outages.
    pub async fn follow(
        &mut self,
        id: DepositId,
        own: Option<Own<'_>>,
        out: Output,
    ) -> DepositStage {
        let mut last_note = String::new();
        loop {
            let view = self.views.next().await;
            let note = match self.step(id, own, &view).await {
                Ok(Step::Ends(stage)) => return stage,
                Ok(Step::Waits(stage)) => describe(stage).to_owned(),
                Ok(Step::Recovers { fee }) => format!("taking it back, for a fee of {fee}"),
                Err(error) => format!("still trying: {error:#}"),
            };
            if note != last_note {
                out.progress(&note);
                last_note = note;
            }
        }
    }

    /// Does what the deposit needs next.
    async fn step(&self, id: DepositId, own: Option<Own<'_>>, view: &HeadView) -> Result<Step> {
        let Some(found) = self.find(id).await? else {
            match own {
                Some(own) if has_expired(own.transfer, view) => {
                    return Ok(Step::Ends(DepositStage::NotOnLedger));
                }
                Some(own) => {
                    self.check_id_unused(own.transfer).await?;
                    self.offer(own.transfer).await?;
                }
                None => {}
            }
            return Ok(Step::Waits(DepositStage::NotOnLedger));
        };
        Ok(match (found.state, own) {
            (DepositState::Absorbed { number }, Some(own)) if found.is_final => {
                let life = found.deposit.head;
                match stayed_on(view, life) {
                    // A later life counts it too, if it was refunded.
                    Some(last) if number < last.deposits.count => {
                        Step::Ends(DepositStage::Credited)
                    }
                    Some(_) => Step::Waits(DepositStage::Refunded),
                    None => {
                        let is_its = life == own.verifier.manifest().life();
                        ensure!(is_its, "it is another head's deposit");
                        once_absorbed(id, number, own, view).await?
                    }
                }
            }
            (DepositState::Absorbed { .. }, _) => Step::Waits(DepositStage::Absorbed),
            (DepositState::Open | DepositState::Dropped, Some(_))
                if view.tip.height <= found.deposit.deadline
                    && stayed_on(view, found.deposit.head).is_none() =>
            {
                Step::Waits(DepositStage::Locked)
            }
            (DepositState::Open | DepositState::Dropped, _) => {
                // A fee that was named for a deposit was not named for its refund.
                let fee = self.fee.filter(|_| own.is_none());
                Step::Recovers { fee: self.offer_recovery(id, &found.deposit, fee, view).await? }
            }
            _ if found.is_final => Step::Ends(DepositStage::Refunded),
            _ => Step::Waits(DepositStage::Refunded),
        })
    }
}

enum Step {
    Ends(DepositStage),
    Waits(DepositStage),
    Recovers { fee: u64 },
}

/// The member may lie, so only a certificate shows that the deposit is credited.
async fn once_absorbed(id: DepositId, number: u64, own: Own<'_>, view: &HeadView) -> Result<Step> {
    let credits = |certificate: &Certificate| number < certificate.header.deposits.count;
    let (credited, waits) =
        (Step::Ends(DepositStage::Credited), Step::Waits(DepositStage::Absorbed));
    if view.final_certificate().is_some_and(credits) {
        return Ok(credited);
    }
    if own.client.deposit(id).await?.stage != DepositStage::Credited {
        return Ok(waits);
    }
    let certificate = match own.client.latest_snapshot().await {
        // A token for some accounts sees no certificate, so this is all that it can ever prove.
        Err(Error::Api(ApiError { code: ErrorCode::Forbidden, .. })) => {
            return Ok(Step::Ends(DepositStage::Absorbed));
        }
        certificate => certificate?,
    };
    let header = own.verifier.certified(own.client, certificate).await?;
    if header.deposits.count <= number {
        return Ok(waits);
    }
    own.verifier.require_saved_through(own.client, header.number, own.payee).await?;
    Ok(credited)
}

fn has_life(manifest: &Manifest, life: LifeId) -> bool {
    manifest.editions().any(|it| it.life() == life)
}

/// The header on which a final stay has ended that life.
fn stayed_on(view: &HeadView, life: LifeId) -> Option<&Header> {
    let ended = view.lives.as_ref()?.ending_of(life)?;
    (ended.height <= view.last_final.height).then_some(&ended.last)
}

/// For a deposit that has the id of the order for `entry`.
pub fn check_same_order(made: &Transfer, (manifest, entry): (&Manifest, Entry)) -> Result<()> {
    let operation = made.body.operation.as_deref();
    // Whoever has the account's key can put any deposit under a tag.
    ensure!(
        matches!(operation, Some(Operation::Deposit(it)) if has_life(manifest, it.head)),
        "that id was used for a deposit into another head, {}. No command makes one so: \
         the account's key may be stolen. Use a new id",
        made.id()
    );
    ensure!(
        matches!(operation, Some(Operation::Deposit(terms)) if terms.entries == [entry]),
        "that id was used for another deposit, {}. Use a new id only if this one is owed as well",
        made.id()
    );
    Ok(())
}

/// Nothing prices another asset in the coin, so its amount sets no limit to a fee.
fn worth_in_fees(deposit: &Deposit) -> u64 {
    u64::try_from(deposit.value()).ok().filter(|_| deposit.asset().is_coin()).unwrap_or(u64::MAX)
}

/// What the last block needed, if that is below `limit`. A bid that would lose anyway is the least.
pub fn bid(view: &HeadView, limit: u64) -> u64 {
    let outbid = view.crowded_out_fee.saturating_add(1);
    if outbid < limit { outbid.max(view.min_fee) } else { view.min_fee }
}

/// A fee that was given may be a slip, unless it is within what the transfer is `worth` or what a
/// place in a block takes.
pub fn sane_fee(fee: u64, worth: u128, view: &HeadView) -> Result<u64> {
    let needed = view.crowded_out_fee.saturating_add(1).max(view.min_fee);
    let most = worth.max(2 * u128::from(needed));
    ensure!(
        u128::from(fee) <= most,
        "--fee may be at most {most}: a fee of {fee} is out of proportion to the amount, and the \
         last block needed {needed}"
    );
    Ok(fee)
}

pub fn has_expired(transfer: &Transfer, view: &HeadView) -> bool {
    transfer.body.valid_until.is_some_and(|last| last <= view.last_final.height)
}

/// An address under which the ledger lists a signed deposit.
fn payer_of(transfer: &Transfer) -> Option<Address> {
    let Operation::Deposit(Deposit { refund, .. }) = transfer.body.operation.as_deref()? else {
        return None;
    };
    let has_signed = transfer.witnesses.iter().any(|it| refund.is_spendable_by(&it.key));
    let signer = transfer.witnesses.first().map(|it| it.key);
    Some(if has_signed { *refund } else { Address::new(refund.owner, signer) })
}

/// With no change there is no place for random bytes, so a like deposit has the same id.
fn may_share_id(transfer: &Transfer) -> bool {
    transfer.body.outputs.is_empty()
}

pub fn lost_to_like_deposit(id: DepositId) -> anyhow::Error {
    anyhow!("a like deposit, {id}, already spends all this money")
}

pub fn describe(stage: DepositStage) -> &'static str {
    match stage {
        DepositStage::NotOnLedger => "not in a block of the main ledger",
        DepositStage::Locked => "locked on the main ledger",
        DepositStage::Absorbed => "taken by the head; spendable once that block is final",
        DepositStage::Credited => "spendable in the head",
        DepositStage::Refunded => "refunded on the main ledger",
    }
}
