//! Which sub-accounts are open, and their tokens. The head needs to know neither.
//!
//! Callers choose the numbers, and the later change to a token stands. So two wallets' lists join
//! in any order, and a lost list cannot give one customer another's address. A list can be
//! out of date, so the book has the last word on whether a token was taken away.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_book::order_log::{Damage, Item};
use headwater_book::{Refusal, SeriesId};
use headwater_format::{Address, HeadId};
use headwater_http::access::Grant;
use headwater_http::{Scope, TokenConfig, TokenId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::Time;
use crate::core::Wallet;
use crate::cursors::tag;
use crate::journal::Log;

const FILE: &str = "sub-accounts";
pub const MAX_AT_ONCE: usize = 10_000;
/// Each holds a token's allowances. Those that are not in use are made afresh once there are this many.
const MAX_GRANTS: usize = 50_000;

#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct SubAccount {
    /// Of the link that last changed its token.
    snapshot: u64,
    number: u64,
    /// The token was taken away here, ahead of the link that says so.
    is_dropped: bool,
    token: Option<Issued>,
}

#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
struct Issued {
    hash: [u8; 32],
    may_pay: bool,
}

impl SubAccount {
    fn dropped_token(&self, address: Address) -> Option<SeriesId> {
        (self.is_dropped && self.token.is_some()).then(|| SeriesId::new(&address, self.number))
    }
}

#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Change {
    account: Address,
    subs: Vec<(u32, SubAccount)>,
}

impl Item for Change {}

impl Change {
    pub fn dropped(&self) -> impl Iterator<Item = Address> {
        self.subs.iter().filter(|it| it.1.is_dropped).map(|it| self.account.sub_account(it.0))
    }
}

pub struct SubAccounts {
    /// Held through a whole change, so that `known` never waits for the disk.
    log: Mutex<Log>,
    known: Mutex<Known>,
    /// Why a write has failed. A commit behind that one would make the file read as damaged.
    failure: watch::Sender<Option<String>>,
}

/// An index into [`Known::accounts`], and a number.
type Key = (u32, u32);

/// One account's. There may be millions, and most have never had a token.
#[derive(Default)]
struct List {
    numbers: BTreeSet<u32>,
    changed: HashMap<u32, SubAccount>,
}

impl List {
    fn get(&self, number: u32) -> Option<SubAccount> {
        self.numbers.contains(&number).then(|| self.of_open(number).1)
    }

    fn of_open(&self, number: u32) -> (u32, SubAccount) {
        (number, self.changed.get(&number).copied().unwrap_or_default())
    }

    fn all(&self) -> impl Iterator<Item = (u32, SubAccount)> {
        self.numbers.iter().map(|number| self.of_open(*number))
    }

    /// Returns the token that it had. `sub` must be later than what it replaces.
    fn set(&mut self, number: u32, sub: SubAccount) -> Option<Issued> {
        self.numbers.insert(number);
        (sub != SubAccount::default()).then(|| self.changed.insert(number, sub))??.token
    }
}

#[derive(Default)]
struct Known {
    accounts: Vec<(Address, List)>,
    by_token: HashMap<TokenId, Key>,
    grants: HashMap<TokenId, (Arc<Grant>, TokenChange)>,
    /// All that were read or changed since the start, in that order, for the partner to follow.
    changed: Vec<Key>,
}

/// The making of a token, or its removal.
#[derive(Clone, Copy)]
pub struct TokenChange {
    pub address: Address,
    number: u64,
}

impl TokenChange {
    /// See [`Wallet::begin_change`].
    pub fn begin(wallet: &mut Wallet, address: Address) -> Self {
        Self {
            address,
            number: wallet.begin_change(&address, Time::now().0, rand::random()).number,
        }
    }

    pub fn time_ms(self) -> u64 {
        self.id().time_ms()
    }

    pub fn id(self) -> SeriesId {
        SeriesId::new(&self.address, self.number)
    }

    pub fn is_newest(self, wallet: &Wallet) -> std::io::Result<Result<bool, Refusal>> {
        wallet.is_newest(self.id())
    }
}

/// A sub-account's token creates only ids that start with this, so that it takes nobody else's.
pub fn id_prefix(sub_account: Address) -> String {
    format!("sub.{:08x}.{}:", tag(&sub_account.account()), sub_account.number)
}

/// Adds to `damage` if the file is bad. Another head's file gives no tokens.
fn load(journal: &Path, head: HeadId, damage: &mut Vec<String>) -> Result<Vec<Change>> {
    let path = journal.join(FILE);
    let mut found = Log::read::<Change>(&path)?;
    let has_lost = found.damage == Some(Damage::Lost);
    // What is lost may have dropped one.
    if has_lost || found.head != Some(head) {
        found.tasks.iter_mut().flat_map(|it| &mut it.subs).for_each(|it| it.1 = <_>::default());
    }
    if let Some(found) = found.damage
        && crate::journal::exists(&path)?
    {
        damage.push(String::from(match found {
            Damage::Lost => {
                "its list of sub-accounts has lost some: open them again, and make new tokens"
            }
            Damage::TornEnd => {
                "its list of sub-accounts ends in a torn write, as after a crash. If there was \
                 none, open the newest sub-accounts and make the newest tokens again"
            }
            Damage::Mended => "its list of sub-accounts had a bad part, which was not needed",
        }));
    }
    Ok(found.tasks)
}

impl SubAccounts {
    /// Adds to `damage` if the file is bad.
    pub fn read(journal: &Path, head: HeadId, damage: &mut Vec<String>) -> Result<Self> {
        let (path, mut known) = (journal.join(FILE), Known::default());
        load(journal, head, damage)?.into_iter().for_each(|change| known.apply(change));
        let all = known
            .accounts
            .iter()
            .map(|(account, subs)| Change { account: *account, subs: subs.all().collect() });
        let log = Log::write(&path, head, &all.collect::<Vec<_>>())?;
        Ok(Self { log: log.into(), known: known.into(), failure: watch::Sender::default() })
    }

    pub fn get(&self, address: Address) -> Option<SubAccount> {
        self.known().of(address.account())?.get(address.number)
    }

    /// Its newest token, if that is refused ahead of the link that says so.
    pub fn dropped_token(&self, address: Address) -> Option<SeriesId> {
        self.get(address)?.dropped_token(address)
    }

    /// Each [`Self::dropped_token`].
    pub fn dropped_tokens(&self) -> Vec<SeriesId> {
        let known = self.known();
        let subs = known.accounts.iter().flat_map(|(account, list)| {
            list.changed.iter().map(|(number, sub)| (account.sub_account(*number), sub))
        });
        subs.filter_map(|(address, sub)| sub.dropped_token(address)).collect()
    }

    pub fn count(&self, account: Address) -> usize {
        self.known().of(account).map_or(0, |it| it.numbers.len())
    }

    pub fn numbers(&self, account: Address, first: u32, limit: usize) -> Vec<u32> {
        let known = self.known();
        known
            .of(account)
            .into_iter()
            .flat_map(|it| it.numbers.range(first..))
            .take(limit)
            .copied()
            .collect()
    }

    /// This and the next three are durable on return.
    pub fn open(&self, account: Address, numbers: &[u32]) -> Result<()> {
        let subs = numbers.iter().map(|number| (*number, SubAccount::default())).collect();
        self.join(vec![Change { account, subs }])
    }

    /// It leaves one that was made after the snapshot `as_of`.
    pub fn drop_token(&self, address: Address, as_of: Option<u64>) -> Result<()> {
        match self.get(address).unwrap_or_default() {
            known if as_of.is_some_and(|snapshot| known.snapshot > snapshot) => Ok(()),
            known => self.set(address, SubAccount { is_dropped: true, ..known }),
        }
    }

    /// For an address that is a former one. No later change of a customer's token would reach these.
    pub fn drop_all_tokens(&self, account: Address) -> Result<()> {
        let mut subs = Vec::from_iter(self.known().of(account).into_iter().flat_map(List::all));
        subs.retain(|(_, sub)| sub.token.is_some());
        subs.iter_mut().for_each(|(_, sub)| sub.is_dropped = true);
        self.join(vec![Change { account, subs }])
    }

    /// The book has the change in that snapshot.
    pub fn set_token(
        &self,
        TokenChange { address, number }: TokenChange,
        snapshot: u64,
        token: Option<(TokenId, Scope)>,
    ) -> Result<()> {
        let token =
            token.map(|(id, scope)| Issued { hash: id.to_bytes(), may_pay: scope >= Scope::Pay });
        self.set(address, SubAccount { snapshot, number, is_dropped: false, token })
    }

    pub fn join(&self, mut changes: Vec<Change>) -> Result<()> {
        let mut log = self.log.lock().expect("nothing panics under the lock");
        changes.retain_mut(|Change { account, subs }| {
            subs.retain(|&(number, sub)| Some(sub) > self.get(account.sub_account(number)));
            !subs.is_empty()
        });
        ensure!(self.failure.borrow().is_none(), "an earlier write has failed");
        let written = log.append(&changes);
        written.inspect_err(|why| _ = self.failure.send_replace(Some(format!("{why:#}"))))?;
        changes.into_iter().for_each(|change| self.known().apply(change));
        Ok(())
    }

    /// Completes once a write has failed. The wallet must then end.
    pub async fn failure(&self) -> anyhow::Error {
        let mut failure = self.failure.subscribe();
        let why = failure.wait_for(Option::is_some).await.ok().and_then(|why| why.clone());
        anyhow!("{}", why.unwrap_or_default())
            .context("the wallet cannot write its journal: check the disk, and start it again")
    }

    fn set(&self, address: Address, sub: SubAccount) -> Result<()> {
        self.join(vec![Change { account: address.account(), subs: vec![(address.number, sub)] }])
    }

    /// Some of those after the first `count`, and the count to go on with.
    pub fn changes(&self, count: usize) -> (Vec<Change>, usize) {
        let known = self.known();
        let rest = known.changed.get(count..).unwrap_or_default();
        let page = &rest[..rest.len().min(MAX_AT_ONCE)];
        let change = |keys: &[Key]| {
            let (account, subs) = &known.accounts[keys[0].0 as usize];
            Change { account: *account, subs: keys.iter().map(|it| subs.of_open(it.1)).collect() }
        };
        (page.chunk_by(|a, b| a.0 == b.0).map(change).collect(), count + page.len())
    }

    /// The last that this wallet knows of. Another may have replaced it.
    pub fn token(&self, address: Address) -> Option<(TokenChange, Scope)> {
        self.known().token(address)
    }

    /// How a token was made, if [`Self::grant`] has given this grant for it.
    pub fn origin(&self, grant: &Grant) -> Option<TokenChange> {
        self.known().grants.get(&grant.token()).map(|it| it.1)
    }

    pub fn grant(&self, token: TokenId) -> Option<Arc<Grant>> {
        let mut known = self.known();
        let (index, number) = *known.by_token.get(&token)?;
        let address = known.accounts[index as usize].0.sub_account(number);
        let (made, scope) = known.token(address)?;
        if known.grants.len() >= MAX_GRANTS {
            known.grants.retain(|_, it| Arc::strong_count(&it.0) > 1);
        }
        let grant = known.grants.entry(token).or_insert_with(|| {
            let (accounts, id_prefix) = (Some(vec![address.into()]), Some(id_prefix(address)));
            let config = TokenConfig { accounts, id_prefix, ..TokenConfig::new("", scope) };
            (Grant::new(token, config).into(), made)
        });
        Some(grant.0.clone())
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under the lock")
    }
}

impl Known {
    fn of(&self, account: Address) -> Option<&List> {
        self.accounts.iter().find(|it| it.0 == account).map(|it| &it.1)
    }

    fn token(&self, address: Address) -> Option<(TokenChange, Scope)> {
        let sub = self.of(address.account())?.get(address.number).filter(|it| !it.is_dropped)?;
        let scope = if sub.token?.may_pay { Scope::Pay } else { Scope::Read };
        Some((TokenChange { address, number: sub.number }, scope))
    }

    fn apply(&mut self, Change { account, subs }: Change) {
        let index = self.accounts.iter().position(|it| it.0 == account).unwrap_or_else(|| {
            self.accounts.push((account, List::default()));
            self.accounts.len() - 1
        });
        let (known, id) = (&mut self.accounts[index].1, |it: Issued| TokenId::from_bytes(it.hash));
        for (number, sub) in subs {
            if Some(sub) > known.get(number) {
                let key = (index as u32, number);
                known.set(number, sub).and_then(|old| self.by_token.remove(&id(old)));
                self.by_token.extend(sub.token.map(|token| (id(token), key)));
                self.changed.push(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;
    use headwater_http::Token;

    use super::*;

    fn read(folder: &Path) -> (SubAccounts, Vec<String>) {
        let mut damage = Vec::new();
        (SubAccounts::read(folder, HeadId([1; 32]), &mut damage).unwrap(), damage)
    }

    #[test]
    fn a_token_that_was_replaced_comes_back_neither_from_a_partner_nor_through_damage() {
        let [here, there] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (own, partner) = (read(here.path()).0, read(there.path()).0);
        let customer = Address::owner_only(SecretKey::generate().public()).sub_account(7);
        let [old, new] = [(); 2].map(|()| Token::generate().id());
        own.set_token(
            TokenChange { address: customer, number: rand::random() },
            1,
            Some((old, Scope::Pay)),
        )
        .unwrap();
        partner.join(own.changes(0).0).unwrap();
        let before = std::fs::read(here.path().join(FILE)).unwrap().len();
        own.set_token(
            TokenChange { address: customer, number: rand::random() },
            2,
            Some((new, Scope::Read)),
        )
        .unwrap();
        let after = std::fs::read(here.path().join(FILE)).unwrap().len();
        own.open(customer.account(), &[7, 8]).unwrap();
        own.join(partner.changes(0).0).unwrap();
        partner.join(own.changes(0).0).unwrap();
        for list in [&own, &partner, &read(there.path()).0] {
            assert_eq!([old, new].map(|it| list.grant(it).is_some()), [false, true]);
            assert_eq!(list.numbers(customer.account(), 1, 10), [7, 8]);
        }

        let mut bytes = std::fs::read(here.path().join(FILE)).unwrap();
        bytes[before..after].fill(0);
        std::fs::write(here.path().join(FILE), bytes).unwrap();
        let (damaged, damage) = read(here.path());
        assert!(damaged.grant(old).is_none() && damage[0].contains("new tokens"));
    }

    #[test]
    fn a_torn_end_is_not_called_harmless() {
        let folder = tempfile::tempdir().unwrap();
        let (list, path) = (read(folder.path()).0, folder.path().join(FILE));
        let before = std::fs::read(&path).unwrap().len();
        list.open(Address::owner_only(SecretKey::generate().public()), &[7]).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[before..].fill(0);
        std::fs::write(&path, bytes).unwrap();
        assert!(read(folder.path()).1[0].contains("open the newest sub-accounts"));
    }

    #[tokio::test]
    async fn nothing_is_written_behind_a_write_that_has_failed() {
        let folder = tempfile::tempdir().unwrap();
        let (list, token) = (read(folder.path()).0, Token::generate().id());
        let customer = Address::owner_only(SecretKey::generate().public()).sub_account(7);
        list.set_token(
            TokenChange { address: customer, number: rand::random() },
            1,
            Some((token, Scope::Pay)),
        )
        .unwrap();
        let mut read_only = std::fs::File::open(folder.path().join(FILE)).unwrap();
        for _ in 0..2 {
            std::mem::swap(list.log.lock().unwrap().file(), &mut read_only);
            assert!(list.open(customer.account(), &[8]).is_err());
        }
        list.failure().await;
        assert!(read(folder.path()).0.grant(token).is_some());
    }
}
