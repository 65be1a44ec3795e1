//! Heads with seeded keys, for tests. Anyone can derive these keys.

mod amending;
mod bidder;
mod staying;

use headwater_format::limits::{MIN_WINDOW_BLOCKS, PAGE_OWNERS};
use headwater_format::{
    Address, Asset, AssetTotals, Body, Certificate, Deposit, DepositId, Entry, HeadAsset, HeadId,
    Header, LedgerId, Manifest, Operation, OtherOwners, Output, OwnerTotal, Page, RoundInputs,
    SecretKey, Terms, Transfer, approved_hash, hash_of, merkle, unpaid_hash,
};

pub use self::bidder::{Bidder, Move};
use crate::{Config, Ledger};

pub const LEDGER_ID: LedgerId = LedgerId([7; 32]);

/// The same label and index always give the same key.
pub fn key(label: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(hash_of("test key", &(label, index)).0)
}

pub fn address(key: &SecretKey) -> Address {
    Address::owner_only(key.public())
}

/// An empty ledger with the id [`LEDGER_ID`].
pub fn ledger(config: Config) -> Ledger {
    Ledger::new(LEDGER_ID, config).expect("valid settings")
}

/// The default terms, with the shortest window.
pub fn terms() -> Terms {
    Terms { window_blocks: MIN_WINDOW_BLOCKS, ..Terms::default() }
}

/// An unsigned transfer that carries `operation`, paid for by a new grant to `payer`.
pub fn funded_body(ledger: &mut Ledger, payer: &SecretKey, fee: u64, operation: Operation) -> Body {
    let (change, address) = (1, address(payer));
    let mut needs = operation.locked_value();
    needs.add(Asset::COIN, fee + change);
    let grant = |(asset, amount)| Entry {
        amount: u64::try_from(amount).expect("a small deposit"),
        address,
        asset,
    };
    let inputs =
        ledger.faucet(&needs.iter().map(grant).collect::<Vec<_>>()).expect("a valid grant");
    let outputs = vec![Output::new(change, address)];
    Body { fee, operation: Some(Box::new(operation)), ..Body::new(inputs, outputs) }
}

/// [`funded_body`], signed. For a `Close`, `payer` should be the key that it names.
pub fn funded(ledger: &mut Ledger, payer: &SecretKey, fee: u64, operation: Operation) -> Transfer {
    funded_body(ledger, payer, fee, operation).sign([payer])
}

/// The header's summary of these other owners, and all of their pages.
pub fn pages(owners: &[OwnerTotal]) -> (OtherOwners, Vec<Page>) {
    let page_root = |page: &[OwnerTotal]| merkle::root(page.iter().map(OwnerTotal::leaf).collect());
    let roots: Vec<_> = owners.chunks(PAGE_OWNERS).map(page_root).collect();
    let pages = owners.chunks(PAGE_OWNERS).enumerate().map(|(index, owners)| Page {
        index: index as u64,
        owners: owners.to_vec(),
        proof: merkle::proof(roots.clone(), index),
    });
    let coins = owners.iter().filter(|owner| owner.asset.is_coin());
    let (pages, total) = (pages.collect(), coins.map(|owner| owner.total).sum());
    (OtherOwners { total, count: owners.len() as u64, root: merkle::root(roots) }, pages)
}

#[derive(Debug, Clone)]
pub struct TestMember {
    pub head: SecretKey,
    pub fuel: SecretKey,
    pub funds: SecretKey,
}

/// A manifest with all of its secret keys, and a header that the caller moves on as it likes.
#[derive(Debug, Clone)]
pub struct TestHead {
    /// Its present life's.
    pub id: HeadId,
    pub manifest: Manifest,
    pub members: Vec<TestMember>,
    /// What [`Self::certify`] signs next, but for the number and the two lists' hashes.
    pub header: Header,
    pub approved: Vec<DepositId>,
    pub unpaid: Vec<Entry>,
}

impl TestHead {
    /// `seed` fixes the keys and the nonce.
    pub fn new(ledger: LedgerId, seed: u64, member_count: usize, terms: Terms) -> Self {
        let members: Vec<_> = (0..member_count).map(|it| TestMember::new(it, seed)).collect();
        let cards = members.iter().map(TestMember::card);
        let nonce = hash_of("test nonce", &seed);
        let manifest = Manifest::new(ledger, nonce, terms, cards.collect());
        Self::of(manifest, members)
    }

    pub fn of(manifest: Manifest, members: Vec<TestMember>) -> Self {
        let (id, header) = (manifest.head_id(), Header::first(&manifest));
        Self { id, manifest, members, header, approved: Vec::new(), unpaid: Vec::new() }
    }

    /// Issues this many assets besides the coin, and names them in the manifest.
    pub fn with_assets(self, ledger: &mut Ledger, count: usize) -> Self {
        let issue = |at| ledger.issue(&format!("ASSET{at:07}"), 2).expect("a valid code");
        let assets = (1..=count).map(issue).map(|unit| HeadAsset { unit, min_deposit: 1 });
        let mut head = Self::of(self.manifest.with_assets(assets), self.members);
        let (parcels, events, forged) = Default::default();
        head.header.begin_round(&RoundInputs { number: 1, parcels, events, forged }, 3);
        head
    }

    /// Has every member sign `header`, whatever it says.
    pub fn sign(&self, header: Header, unpaid: Vec<Entry>) -> Certificate {
        let signatures = self.members.iter().map(|keys| header.signed_by(&keys.head));
        Certificate { signatures: signatures.collect(), header, unpaid }
    }

    /// Signs the next snapshot.
    pub fn certify(&mut self) -> Certificate {
        self.header.previous = self.header.hash();
        self.header.number += 1;
        self.header.deposits.approved = approved_hash(&self.approved);
        let withdrawals = &mut self.header.withdrawals;
        withdrawals.first_unpaid = withdrawals.count - self.unpaid.len() as u64;
        withdrawals.unpaid = unpaid_hash(&self.unpaid);
        self.sign(self.header.clone(), self.unpaid.clone())
    }

    /// Credits the next absorbed deposit, of `amount`, to `member`.
    pub fn credit(&mut self, member: usize, amount: u64) {
        self.credit_in(member, (Asset::COIN, amount));
    }

    pub fn credit_in(&mut self, member: usize, (asset, amount): (Asset, u64)) {
        self.header.deposits.count += 1;
        self.edit(asset, |totals| {
            totals.deposited += u128::from(amount);
            totals.member_totals[member] += amount;
        });
    }

    /// Changes the header's sums in one asset.
    pub fn edit(&mut self, asset: Asset, change: impl FnOnce(&mut AssetTotals)) {
        if !asset.is_coin() {
            return change(self.header.asset_mut(asset));
        }
        let (mut totals, header) = (self.header.totals(asset), &mut self.header);
        change(&mut totals);
        (header.deposits.total, header.withdrawals.total) = (totals.deposited, totals.withdrawn);
        (header.member_totals, header.other_owners.total) =
            (totals.member_totals, totals.other_total);
    }

    pub fn pay(&mut self, from: usize, to: usize, amount: u64) {
        self.header.member_totals[from] -= amount;
        self.header.member_totals[to] += amount;
    }

    pub fn withdraw(&mut self, member: usize, entry: Entry) {
        self.header.withdrawals.count += 1;
        self.edit(entry.asset, |totals| {
            totals.withdrawn += u128::from(entry.amount);
            totals.member_totals[member] -= entry.amount;
        });
        self.unpaid.push(entry);
    }

    /// Makes these the other owners, at `member`'s expense, and returns their pages.
    pub fn set_owners(&mut self, member: usize, owners: &[OwnerTotal]) -> Vec<Page> {
        let (all, pages) = pages(owners);
        for AssetTotals { asset, .. } in self.header.clone().all_totals() {
            let total = owners.iter().filter(|it| it.asset == asset).map(|it| it.total).sum();
            self.edit(asset, |totals| {
                totals.member_totals[member] += std::mem::replace(&mut totals.other_total, total);
                totals.member_totals[member] -= total;
            });
        }
        self.header.other_owners = all;
        pages
    }

    pub fn open(&self) -> Operation {
        let certificate = self.sign(Header::first(&self.manifest), Vec::new());
        Operation::Open { manifest: self.manifest.clone(), certificate }
    }

    /// A deposit of one entry for `member`, refunded to it too.
    pub fn deposit(&self, member: usize, amount: u64, deadline: u64) -> Operation {
        let address = address(&self.members[member].funds);
        let entries = vec![Entry::new(amount, address)];
        Operation::Deposit(Deposit { head: self.id, entries, refund: address, deadline })
    }

    /// Approves exactly these deposits in a new snapshot, and absorbs them all.
    pub fn absorb(&mut self, deposits: &[DepositId]) -> Operation {
        self.approved = deposits.to_vec();
        let absorb = (0..deposits.len() as u8).collect();
        Operation::Sync { certificate: self.certify(), approved: deposits.to_vec(), absorb }
    }

    /// To be witnessed by `member`'s head key.
    pub fn close(&self, member: usize, certificate: Option<Certificate>) -> Operation {
        Operation::Close { head: self.id, by: self.members[member].head.public(), certificate }
    }
}
