//! Checks and places each account's [`MoveMark`] on the main ledger. Of two marks, the earlier counts.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use headwater_client::api::Unspent;
use headwater_client::wallet::{body_with_change, select_coins};
use headwater_files::fingerprint;
use headwater_format::{
    self as format, Address, Asset, Hash, HeadId, HeadView, Operation, PublicKey, SecretKey,
    Transfer,
};
use headwater_ledger_net::{LedgerClient, Views};
use headwater_wallet::{MarkReader, MoveMark};

use crate::commands::deposit::{bid, is_given_back};
use crate::output::Output;

pub const MARK_AMOUNT: u64 = 1;
/// So many fit in one transaction.
pub const MARKS_AT_ONCE: usize = 64;

/// An account, and a head that it moves from.
pub type Departure = (HeadId, Address);

pub struct Marks<'a> {
    pub ledger: &'a LedgerClient,
    pub owner: PublicKey,
    pub old_head: HeadId,
    pub target: HeadId,
    pub departures: Vec<Departure>,
    /// The heads in which the operator says that the accounts have paid no id.
    pub unused: &'a [HeadId],
}

/// Marks that [`Marks::check`] has found no obstacle to, and the heads that their accounts never reached.
pub struct Checked<'a> {
    marks: Marks<'a>,
    void: BTreeSet<HeadId>,
    /// How many the ledger lacks.
    pub missing: usize,
}

/// What the ledger has for one departure.
struct Found {
    departure: Departure,
    /// The other heads that were named first.
    rivals: Vec<HeadId>,
    /// Of the mark that names the target.
    height: Option<u64>,
}

/// The heads that the owner's moves have named or paid into since the old head settled.
#[derive(Default)]
struct Traces {
    marked: BTreeSet<HeadId>,
    funded: BTreeSet<HeadId>,
    /// Funded before any mark named them.
    unmarked: BTreeSet<HeadId>,
}

impl<'a> Marks<'a> {
    /// Fails if an account's balances may have gone to another head. Release 0.8.0 left no marks, so
    /// any deposit of its moves counts, unless the operator says that this one `is_first`.
    pub async fn check(self, is_first: bool, out: Output) -> Result<Checked<'a>> {
        let found = self.read().await?;
        let missing = found.iter().filter(|it| it.height.is_none()).count();
        let is_unexplored = missing > 0 && !is_first;
        let mut traces = Traces::default();
        if is_unexplored || found.iter().any(|it| !it.rivals.is_empty()) {
            out.progress("looking for earlier moves on the main ledger");
            traces = self.traces().await?;
        }
        let mut void = BTreeSet::new();
        for Found { departure, rivals, .. } in found {
            for head in rivals {
                let last = self.ledger.settled_header(head).await?;
                let last = last.filter(|_| !traces.funded.contains(&head));
                let last = last.with_context(|| moved_elsewhere(departure, head))?;
                // An account needs no deposit of the move's to pay ids there, but it needs a record.
                let has_records = last.accounts_root().is_some_and(|it| it != Hash::default());
                ensure!(
                    !has_records || self.unused.contains(&head),
                    "{}. Only if no wallet or command has used these accounts there, you can add \
                     --unused {head} instead",
                    moved_elsewhere(departure, head)
                );
                void.insert(head);
            }
        }
        let mut unmarked = traces.unmarked.iter();
        if let Some(head) = unmarked.find(|it| is_unexplored && **it != self.target) {
            bail!(
                "since the old head settled, release 0.8.0 has moved accounts of this owner into another \
                 head, {}. If it moved these, go on from that head once it has settled. If it moved \
                 only others, add --first-move",
                fingerprint(*head)
            );
        }
        Ok(Checked { marks: self, void, missing })
    }

    /// A move that was cut short can go on from either of two heads, under different ids.
    fn mark(&self) -> MoveMark {
        MoveMark::new(self.old_head, self.target)
    }

    async fn read(&self) -> Result<Vec<Found>> {
        let (mut all, mut reader) = (Vec::new(), MarkReader::new(self.ledger));
        for &departure @ (from, account) in &self.departures {
            let mut found = Found { departure, rivals: Vec::new(), height: None };
            for (height, mark) in reader.marks(from, account).await? {
                if mark.target == self.target {
                    ensure!(
                        mark == self.mark(),
                        "a move of {account} into this head was begun with another head's data, so its \
                         balances would count twice: run that command again to finish it"
                    );
                    found.height = Some(height);
                    break;
                }
                // This move goes on from the heads that it departs from.
                if !self.departures.contains(&(mark.target, account)) {
                    found.rivals.push(mark.target);
                }
            }
            all.push(found);
        }
        Ok(all)
    }

    async fn traces(&self) -> Result<Traces> {
        let tip = self.ledger.info().await?.height;
        let mut next = tip;
        for head in BTreeSet::from_iter(self.departures.iter().map(|it| it.0)) {
            let settled = self.ledger.head(head).await?.and_then(|it| it.settled_height);
            next = next.min(settled.context("the old head has not settled")?);
        }
        let mut traces = Traces::default();
        while next <= tip {
            let blocks = self.ledger.blocks(next).await?;
            let Some(last) = blocks.last() else { break };
            next = last.height + 1;
            let all = blocks.iter().flat_map(|it| &it.transactions).map(|it| &it.transfer);
            for body in all.filter(|it| it.is_witnessed_by(&self.owner)).map(|it| &it.body) {
                traces.marked.extend(
                    body.outputs.iter().filter_map(MoveMark::in_output).map(|it| it.target),
                );
                if let Some(Operation::Deposit(deposit)) = body.operation.as_deref()
                    && deposit
                        .entries
                        .iter()
                        .any(|it| it.address.account() == Address::carrier(self.owner))
                    && !is_given_back(self.ledger, deposit.head, body.id()).await?
                {
                    traces.funded.insert(deposit.head);
                    traces
                        .unmarked
                        .extend(Some(deposit.head).filter(|it| !traces.marked.contains(it)));
                }
            }
        }
        Ok(traces)
    }

    async fn draft(
        &self,
        key: &SecretKey,
        missing: &[Departure],
        view: &HeadView,
    ) -> Result<Transfer> {
        let mark = |&(from, account): &Departure| format::Output {
            reference: self.mark().reference(),
            ..format::Output::new(MARK_AMOUNT, account.mark_of_move(from))
        };
        let outputs = Vec::from_iter(missing.iter().take(MARKS_AT_ONCE).map(mark));
        let target =
            self.ledger.head(self.target).await?.context("the new head is not open yet")?;
        let (payer, fee) =
            (Address::owner_only(self.owner), bid(view, target.manifest.terms.dispute_fee));
        let entries = self.ledger.all_entries(&payer, Asset::COIN).await?;
        let coins = entries.iter().map(|it| Unspent { id: it.id, amount: it.entry.amount });
        let needs = u128::from(fee) + u128::from(MARK_AMOUNT) * outputs.len() as u128;
        let coins = select_coins(coins.collect(), needs)
            .with_context(|| format!("{payer} needs {needs} on the main ledger"))?;
        let body = body_with_change(&coins, outputs, fee.into(), payer)?;
        Ok(format::Body { fee, ..body }.sign([key]))
    }
}

impl Checked<'_> {
    /// Returns once every mark is final, with no new rival before it. A mark made twice does no harm.
    pub async fn place(&self, key: &SecretKey, mut views: Views, out: Output) -> Result<()> {
        let (marks, mut view, mut told) = (&self.marks, views.look().await?, String::new());
        loop {
            let note = match marks.read().await {
                Ok(found) => {
                    for Found { departure, rivals, .. } in &found {
                        if let Some(head) = rivals.iter().find(|it| !self.void.contains(it)) {
                            bail!(moved_elsewhere(*departure, *head));
                        }
                    }
                    if found
                        .iter()
                        .all(|it| it.height.is_some_and(|it| it <= view.last_final.height))
                    {
                        return Ok(());
                    }
                    let missing = Vec::from_iter(
                        found.iter().filter(|it| it.height.is_none()).map(|it| it.departure),
                    );
                    let offering = async {
                        if !missing.is_empty() {
                            marks.ledger.offer(&marks.draft(key, &missing, &view).await?).await?;
                        }
                        Ok(())
                    };
                    offering.await
                }
                Err(error) => Err(error),
            };
            let note = note.map_or_else(
                |error: anyhow::Error| format!("still trying: {error:#}"),
                |()| "marking the move on the main ledger".into(),
            );
            if note != told {
                out.progress(&note);
                told = note;
            }
            view = views.next().await;
        }
    }
}

fn moved_elsewhere((from, account): Departure, to: HeadId) -> String {
    let [from, to] = [from, to].map(fingerprint);
    format!(
        "the main ledger shows that {account} has moved from head {from} into another head, {to}. Its \
         balances or ids may be there: once that head has settled, move from it, with its data and the \
         journal that was made for it"
    )
}
