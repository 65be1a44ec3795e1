//! Which sub-accounts are open, and their tokens. The head needs to know neither.
//!
//! Callers choose the numbers, and the later change to a token stands. So two wallets' lists join
//! in any order, and a lost list cannot give one customer another's address. A list can be
//! out of date, so the book has the last word on whether a token was taken away.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_book::order_log::{Damage, Item};
use headwater_book::{Action, Request, short_hash};
use headwater_files::{Readers, replace};
use headwater_format::{Address, HeadId};
use headwater_http::access::Grant;
use headwater_http::{Scope, TokenConfig, TokenId};
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::cursors::tag;
use crate::journal::Log;

const FILE: &str = "sub-accounts";
pub const MAX_AT_ONCE: usize = 10_000;
/// Each holds a token's allowances. They are all made afresh once there are this many.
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
    /// Of the last change to its token.
    changed_ms: u64,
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

#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Change {
    account: Address,
    subs: Vec<(u32, SubAccount)>,
}

impl Item for Change {}

pub struct SubAccounts {
    /// Held through a whole change, so that `known` never waits for the disk.
    log: Mutex<Log>,
    known: Mutex<Known>,
}

/// An index into [`Known::accounts`], and a number.
type Key = (u32, u32);

#[derive(Default)]
struct Known {
    accounts: Vec<(Address, BTreeMap<u32, SubAccount>)>,
    by_token: HashMap<TokenId, Key>,
    grants: HashMap<TokenId, Arc<Grant>>,
    /// All that were read or changed since the start, in that order, for the partner to follow.
    changed: Vec<Key>,
}

impl SubAccount {
    pub fn token_scope(&self) -> Option<Scope> {
        self.token.map(|it| if it.may_pay { Scope::Pay } else { Scope::Read })
    }

    /// About the id that is cancelled to take its token away. That cannot precede the token.
    pub fn revocation(&self, action: Action) -> Option<Request> {
        let name = u128::from_be_bytes(short_hash("revoked token", &self.token?.hash));
        let created_at_ms = (action == Action::Look).then_some(self.changed_ms);
        Some(Request { created_at_ms, ..Request::new(format!("token.{name:032x}"), action) })
    }
}

/// A sub-account's token creates only ids that start with this, so that it takes nobody else's.
pub fn id_prefix(sub_account: Address) -> String {
    format!("sub.{:08x}.{}:", tag(&sub_account.account()), sub_account.number)
}

impl SubAccounts {
    /// Customers keep their numbers and tokens in the journal that follows.
    pub fn copy(from: &Path, to: &Path) -> Result<()> {
        let (from, to) = (from.join(FILE), to.join(FILE));
        if from.exists() {
            replace(&to, std::fs::read(from)?, Readers::OwnerOnly)?;
        }
        Ok(())
    }

    /// Adds to `damage` if the file is bad.
    pub fn read(journal: &Path, head: HeadId, damage: &mut Vec<String>) -> Result<Self> {
        let (path, mut known) = (journal.join(FILE), Known::default());
        let mut found = Log::read::<Change>(&path)?;
        if found.damage == Some(Damage::Lost) && path.exists() {
            // What is lost may have taken one away.
            found.tasks.iter_mut().flat_map(|it| &mut it.subs).for_each(|it| it.1 = <_>::default());
            damage.push(
                "its list of sub-accounts has lost some: open them again, and make new tokens"
                    .into(),
            );
        } else if found.damage.is_some() && path.exists() {
            damage.push("its list of sub-accounts had a bad part, which was not needed".into());
        }
        found.tasks.into_iter().for_each(|change| known.apply(change));
        let all = known.accounts.iter().map(|(account, subs)| Change {
            account: *account,
            subs: subs.iter().map(|(number, sub)| (*number, *sub)).collect(),
        });
        let log = Log::write(&path, head, &all.collect::<Vec<_>>())?;
        Ok(Self { log: log.into(), known: known.into() })
    }

    pub fn get(&self, address: Address) -> Option<SubAccount> {
        self.known().of(address.account())?.get(&address.number).copied()
    }

    pub fn count(&self, account: Address) -> usize {
        self.known().of(account).map_or(0, BTreeMap::len)
    }

    pub fn numbers(&self, account: Address, first: u32, limit: usize) -> Vec<u32> {
        let known = self.known();
        known
            .of(account)
            .into_iter()
            .flat_map(|it| it.range(first..))
            .take(limit)
            .map(|it| *it.0)
            .collect()
    }

    /// This and the next two are durable on return.
    pub fn open(&self, account: Address, numbers: &[u32]) -> Result<()> {
        let subs = numbers.iter().map(|number| (*number, SubAccount::default())).collect();
        self.join(vec![Change { account, subs }])
    }

    /// Returns what it was before.
    pub fn set_token(
        &self,
        address: Address,
        token: Option<(TokenId, Scope)>,
    ) -> Result<SubAccount> {
        let mut log = self.log.lock().expect("nothing panics under the lock");
        let before = self.get(address).unwrap_or_default();
        let changed_ms = Time::now().0.max(before.changed_ms.saturating_add(1));
        let token =
            token.map(|(id, scope)| Issued { hash: id.to_bytes(), may_pay: scope >= Scope::Pay });
        let subs = vec![(address.number, SubAccount { changed_ms, token })];
        self.write(&mut log, vec![Change { account: address.account(), subs }]).map(|()| before)
    }

    pub fn join(&self, changes: Vec<Change>) -> Result<()> {
        self.write(&mut self.log.lock().expect("nothing panics under the lock"), changes)
    }

    fn write(&self, log: &mut Log, mut changes: Vec<Change>) -> Result<()> {
        changes.retain_mut(|Change { account, subs }| {
            subs.retain(|&(number, sub)| Some(sub) > self.get(account.sub_account(number)));
            !subs.is_empty()
        });
        log.append(&changes)?;
        changes.into_iter().for_each(|change| self.known().apply(change));
        Ok(())
    }

    /// Some of those after the first `count`, and the count to go on with.
    pub fn changes(&self, count: usize) -> (Vec<Change>, usize) {
        let known = self.known();
        let rest = known.changed.get(count..).unwrap_or_default();
        let page = &rest[..rest.len().min(MAX_AT_ONCE)];
        let change = |keys: &[Key]| {
            let (account, subs) = &known.accounts[keys[0].0 as usize];
            Change { account: *account, subs: keys.iter().map(|it| (it.1, subs[&it.1])).collect() }
        };
        (page.chunk_by(|a, b| a.0 == b.0).map(change).collect(), count + page.len())
    }

    pub fn of_token(&self, token: TokenId) -> Option<SubAccount> {
        let known = self.known();
        let (index, number) = *known.by_token.get(&token)?;
        Some(known.accounts[index as usize].1[&number])
    }

    pub fn grant(&self, token: TokenId) -> Option<Arc<Grant>> {
        let mut known = self.known();
        let (index, number) = *known.by_token.get(&token)?;
        let (account, subs) = &known.accounts[index as usize];
        let (address, scope) = (account.sub_account(number), subs[&number].token_scope()?);
        if known.grants.len() >= MAX_GRANTS {
            known.grants.clear();
        }
        let grant = known.grants.entry(token).or_insert_with(|| {
            let (accounts, id_prefix) = (Some(vec![address.into()]), Some(id_prefix(address)));
            Grant::new(token, TokenConfig { accounts, id_prefix, ..TokenConfig::new("", scope) })
                .into()
        });
        Some(grant.clone())
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under the lock")
    }
}

impl Known {
    fn of(&self, account: Address) -> Option<&BTreeMap<u32, SubAccount>> {
        self.accounts.iter().find(|it| it.0 == account).map(|it| &it.1)
    }

    fn apply(&mut self, Change { account, subs }: Change) {
        let index = self.accounts.iter().position(|it| it.0 == account).unwrap_or_else(|| {
            self.accounts.push((account, BTreeMap::new()));
            self.accounts.len() - 1
        });
        let (known, id) = (&mut self.accounts[index].1, |it: Issued| TokenId::from_bytes(it.hash));
        for (number, sub) in subs {
            if Some(&sub) > known.get(&number) {
                let key = (index as u32, number);
                known.insert(number, sub).and_then(|old| self.by_token.remove(&id(old.token?)));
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
        own.set_token(customer, Some((old, Scope::Pay))).unwrap();
        partner.join(own.changes(0).0).unwrap();
        let before = std::fs::read(here.path().join(FILE)).unwrap().len();
        own.set_token(customer, Some((new, Scope::Read))).unwrap();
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
}
