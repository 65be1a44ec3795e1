//! Builds, signs and delivers payments from one address.
//!
//! Only `Saved` and `Rejected` are final. After any other answer, or any error, a transfer may yet
//! be saved: send the same bytes again, or a [`Wallet::cancellation`], and never a new payment.

mod coins;
mod deliver;
mod origins;

use std::collections::HashSet;

use headwater_api::{MAX_LIMIT, PageQuery, Status, Unspent, explain};
use headwater_format::limits::MAX_INPUTS;
use headwater_format::{
    Account, Address, Answer, Body, EntryId, Invalid, Output, Rejection, SecretKey, Transfer,
    Venue, check_shape, encode,
};
use tokio::time::Instant;

pub use coins::{select_coins, total};

use crate::{Client, Error};

/// How long a transfer stays valid, past the ledger's final height. Expiry is what makes a lost
/// one provably `Rejected`.
pub const VALID_BLOCKS: u64 = 180;
const NONCE_BYTES: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum WalletError {
    #[error("the key is neither the owner key nor the account key of {0}")]
    WrongKey(Box<Address>),
    #[error("{address} has {has}, and needs {needs}: deposit more, or pay less")]
    TooLittle { address: Box<Address>, has: u128, needs: u128 },
    /// Nobody was paid. Try another member, or see [`Wallet::at_own_member`].
    #[error(
        "the member has not shown that the entries it lists are at {0}: its history or its main ledger is away, or it lies"
    )]
    Unproven(Box<Address>),
    #[error("the entries for the payment had to be merged or split first, and that failed: {}", explain(*.0))]
    Merge(Answer),
    #[error("an output is not of this wallet's asset: use a client from `Client::in_asset`")]
    OtherAsset,
    #[error("no head would take that transfer: {0}")]
    Invalid(#[from] Invalid),
    #[error(transparent)]
    Client(#[from] Error),
}

/// It pays in its client's asset: see [`Client::in_asset`].
pub struct Wallet {
    client: Client,
    key: SecretKey,
    address: Address,
    is_own_member: bool,
}

impl Wallet {
    /// Spends from `address`, and sends change back to it. The key must be one of those in the
    /// address: for one that a `Rekey` has set, use [`Self::open`].
    pub fn new(client: Client, key: SecretKey, address: Address) -> Result<Self, WalletError> {
        if !address.is_spendable_by(&key.public()) {
            return Err(WalletError::WrongKey(address.into()));
        }
        Ok(Self { client, key, address, is_own_member: false })
    }

    /// As [`Self::new`], but asks the member whose key it is. So a key that a `Rekey` has set is
    /// taken, and one that it has replaced is not.
    pub async fn open(
        client: Client,
        key: SecretKey,
        address: Address,
    ) -> Result<Self, WalletError> {
        // The owner's key is never replaced.
        if key.public() != address.owner {
            let record = client.account(&address).await?.account.record;
            if !record.unwrap_or(Account::initial(&address)).can_spend(&address, &key.public()) {
                return Err(WalletError::WrongKey(address.into()));
            }
        }
        Ok(Self { client, key, address, is_own_member: false })
    }

    /// The firm's own member is believed when it lists entries. Any other must show what made each.
    /// The wallet's client and its clones then ask that member for no proof either.
    pub fn at_own_member(self, is_own_member: bool) -> Self {
        if is_own_member {
            self.client.trust.believe();
        }
        Self { is_own_member, ..self }
    }

    /// Signs a transfer with just these outputs, and does not send it. Keep it on disk before
    /// calling [`Client::deliver`]. A receipt shows every output, so this first saves an entry of
    /// the exact sum, until `deadline`.
    pub async fn prepare(
        &self,
        outputs: Vec<Output>,
        deadline: Instant,
    ) -> Result<Transfer, WalletError> {
        let needs = self.needs(&outputs)?;
        if needs == 0 {
            return self.prepare_with_change(outputs, deadline).await;
        }
        loop {
            let (coins, status) = self.gather_few(needs, deadline).await?;
            let rest = u64::try_from(total(&coins) - needs).map_err(|_| Invalid::Unbalanced)?;
            if rest == 0 && !lacks_nonce(&coins, &outputs) {
                return self.sign(&coins, outputs, &status);
            }
            // The change goes first, so that the next payment takes that and not this one's entry.
            let change = (rest > 0).then(|| self.back(rest)).into_iter().collect();
            match self.merge(&coins, change, &status, deadline).await {
                Err(WalletError::Merge(Answer::Rejected(Rejection::Spent { .. }))) => {}
                exact => return self.sign(&[exact?], outputs, &status),
            }
        }
    }

    /// As [`Self::prepare`], but with the change as a last output, which saves a round. It is for
    /// payees who may see the change.
    pub async fn prepare_with_change(
        &self,
        outputs: Vec<Output>,
        deadline: Instant,
    ) -> Result<Transfer, WalletError> {
        let (mut coins, status) = self.gather_few(self.needs(&outputs)?, deadline).await?;
        if lacks_nonce(&coins, &outputs) {
            coins = vec![self.merge(&coins, Vec::new(), &status, deadline).await?];
        }
        self.sign(&coins, outputs, &status)
    }

    fn needs(&self, outputs: &[Output]) -> Result<u128, WalletError> {
        let are_its_own = outputs.iter().all(|it| it.asset == self.client.asset());
        are_its_own.then(|| sum(outputs)).ok_or(WalletError::OtherAsset)
    }

    fn back(&self, amount: u64) -> Output {
        Output { asset: self.client.asset(), ..Output::new(amount, self.address) }
    }

    /// Merges entries until one transfer can hold enough of them.
    async fn gather_few(
        &self,
        needs: u128,
        deadline: Instant,
    ) -> Result<(Vec<Unspent>, Status), WalletError> {
        loop {
            let reading = async {
                Ok::<_, WalletError>((
                    self.gather(needs).await?,
                    self.client.status().await?.member,
                ))
            };
            let (coins, status) = self.client.nodes.until(deadline, reading).await?;
            if coins.len() <= MAX_INPUTS {
                return Ok((coins, status));
            }
            for group in coins.chunks(MAX_INPUTS) {
                self.merge(group, Vec::new(), &status, deadline).await?;
            }
        }
    }

    /// Signs a split that makes an entry of just the amount, and the payment that spends it. So the
    /// payee's receipt shows no change. Keep both on disk before [`Client::deliver_after`].
    pub async fn prepare_with_split(
        &self,
        output: Output,
        deadline: Instant,
    ) -> Result<(Transfer, Transfer), WalletError> {
        let exact = vec![Output { asset: output.asset, ..self.back(output.amount) }];
        let split = self.prepare_with_change(exact, deadline).await?;
        let inputs = vec![EntryId::of_output(split.id(), 0)];
        let payment =
            Body { inputs, outputs: vec![output], ..split.body.clone() }.sign([&self.key]);
        check_shape(&payment, Venue::Head)?;
        Ok((split, payment))
    }

    /// Saves what `others` leave of `coins` as one entry. It pays only this address, so neither a
    /// lie nor losing track of it costs anything.
    async fn merge(
        &self,
        coins: &[Unspent],
        others: Vec<Output>,
        status: &Status,
        deadline: Instant,
    ) -> Result<Unspent, WalletError> {
        let last = others.len();
        let merge = self.sign(coins, others, status)?;
        let (id, amount) = (EntryId::of_output(merge.id(), last), merge.body.outputs[last].amount);
        match self.client.on_its_word().deliver(&encode(&merge), deadline).await? {
            Answer::Saved { .. } => Ok(Unspent { id, amount }),
            other => Err(WalletError::Merge(other)),
        }
    }

    /// A transfer that returns `coins` to this address. Given an input of a payment that is still
    /// open, at most one of the two is saved.
    pub async fn cancellation(&self, coins: &[Unspent]) -> Result<Transfer, WalletError> {
        self.sign(coins, Vec::new(), &self.client.status().await?.member)
    }

    /// Reads no more pages than it must, and passes over entries that are not proven.
    async fn gather(&self, needs: u128) -> Result<Vec<Unspent>, WalletError> {
        let (mut coins, mut after, mut has) = (Vec::new(), None, 0);
        let (mut proven, mut pages) = (HashSet::new(), headwater_http::Pages::begin());
        loop {
            let query = PageQuery { after, limit: Some(MAX_LIMIT) };
            let page = self.client.entries(&self.address, query).await?;
            has += total(&page.entries);
            after = pages
                .turn(page.entries.len(), page.next)
                .map_err(|it| Error::BadReply(it.to_string()))?;
            coins.extend(page.entries);
            let mut has_missed = false;
            while total(&coins) > needs || after.is_none() {
                let address = self.address.into();
                let chosen = match select_coins(coins.clone(), needs) {
                    Some(chosen) => chosen,
                    None if has < needs => Err(WalletError::TooLittle { address, has, needs })?,
                    None => Err(WalletError::Unproven(address))?,
                };
                if self.is_own_member {
                    return Ok(chosen);
                }
                // Where one has no proof many may have none, so the rest are asked for together.
                let mut open = if has_missed { coins.clone() } else { chosen.clone() };
                open.retain(|it| !proven.contains(&(it.id, it.amount)));
                proven.extend(origins::proven(&self.client, self.address, &open).await?);
                let is_proven = |it: &Unspent| proven.contains(&(it.id, it.amount));
                if chosen.iter().all(is_proven) {
                    return Ok(chosen);
                }
                coins.retain(|it| is_proven(it) || !open.contains(it));
                has_missed = true;
            }
        }
    }

    fn sign(
        &self,
        coins: &[Unspent],
        outputs: Vec<Output>,
        status: &Status,
    ) -> Result<Transfer, WalletError> {
        let mut body = payment_body(coins, outputs, self.address, status)?;
        // The change is the only output that may not have it yet.
        body.outputs.iter_mut().for_each(|it| it.asset = self.client.asset());
        let transfer = body.sign([&self.key]);
        check_shape(&transfer, Venue::Head)?;
        Ok(transfer)
    }
}

fn sum(outputs: &[Output]) -> u128 {
    outputs.iter().map(|output| u128::from(output.amount)).sum()
}

/// Whether this payment has no place for random bytes, so that a like one would share its id.
/// It must then spend an entry made for it alone, by a merge.
pub fn lacks_nonce(coins: &[Unspent], outputs: &[Output]) -> bool {
    total(coins) == sum(outputs) && outputs.last().is_some_and(|last| !last.reference.is_empty())
}

/// Spends `coins` on `outputs`, with the rest to `change`, valid from now for [`VALID_BLOCKS`].
pub fn payment_body(
    coins: &[Unspent],
    outputs: Vec<Output>,
    change: Address,
    status: &Status,
) -> Result<Body, Invalid> {
    let (from, until) = valid_heights(status);
    let body = body_with_change(coins, outputs, 0, change)?;
    Ok(Body { valid_from: Some(from), valid_until: Some(until), ..body })
}

/// The first and the last height for a transfer that is signed now.
pub fn valid_heights(status: &Status) -> (u64, u64) {
    // An idle head's own height may be far behind the ledger's.
    let final_height = status.ledger.as_ref().map_or(0, |ledger| ledger.final_height);
    (status.snapshot_height, final_height.max(status.snapshot_height).saturating_add(VALID_BLOCKS))
}

/// `kept_back` is for a fee or a deposit, which the caller adds.
pub fn body_with_change(
    coins: &[Unspent],
    mut outputs: Vec<Output>,
    kept_back: u128,
    change: Address,
) -> Result<Body, Invalid> {
    let rest =
        total(coins).checked_sub(sum(&outputs) + kept_back).and_then(|rest| rest.try_into().ok());
    match rest.ok_or(Invalid::Unbalanced)? {
        0 => {}
        rest => outputs.push(Output::new(rest, change)),
    }
    // Two like payments built from the same coins would share an id: both would be told `saved`,
    // and only one be paid.
    if let Some(last) = outputs.last_mut().filter(|last| last.reference.is_empty()) {
        last.reference = rand::random::<[u8; NONCE_BYTES]>().into();
    }
    Ok(Body::new(coins.iter().map(|coin| coin.id).collect(), outputs))
}
