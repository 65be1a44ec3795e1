//! How far each address's payments have been posted. If that is lost, they are posted again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result};
use headwater_client::api::HeadMark;
use headwater_files::{Found, Readers, make_way, read_json, replace};
use headwater_format::{Address, Hash, hash_of};
use headwater_http::retry::Retry;
use headwater_store::{Cursor, Lens};
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::postings::Postings;
use super::{INTERVAL, LONGEST_PAUSE};
use crate::cursors::read_through;
use crate::incoming::{Incoming, Part};

const FILE: &str = "webhook.json";
const SUB_ACCOUNTS: &str = "/sub-accounts";

/// An address's own payments, or its sub-accounts'.
type Stream = (Address, Part);

/// See [`Incoming::sort`]. Each has a place of its own, so one that is asked for later begins at
/// its first item. A journal of 0.8.0 has only the coin's, and does not say what else was posted.
type Sort = (bool, bool);
const COIN: Sort = (false, false);
const SORTS: [Sort; 4] = [(true, true), (true, false), (false, true), COIN];

/// By address, as an account's name can pass to another.
type Cursors = BTreeMap<String, String>;

pub struct Delivered {
    path: PathBuf,
    cursors: Mutex<Cursors>,
    pub posted: AtomicU64,
    pub failures: AtomicU64,
    pub postings: Postings,
}

impl Delivered {
    /// Adds to `damage` if the file is bad.
    pub fn read(journal: &Path, damage: &mut Vec<String>) -> Result<Self> {
        let path = journal.join(FILE);
        let cursors = match Found::of(read(&path))? {
            Found::Is(cursors) => cursors,
            Found::Missing => Cursors::new(),
            Found::Damaged(why) => {
                damage.push(format!(
                    "{FILE} is bad ({why:#}), so every incoming payment is posted again"
                ));
                Cursors::new()
            }
        };
        Ok(Self {
            path,
            cursors: cursors.into(),
            posted: 0.into(),
            failures: 0.into(),
            postings: <_>::default(),
        })
    }

    /// Release 0.5.0 kept cursors by name, and not which address had the name. So the addresses that
    /// its journal has `known` go on from the earliest.
    pub fn upgrade(
        &self,
        accounts: &BTreeMap<String, Address>,
        known: impl Iterator<Item = Address>,
    ) -> Result<()> {
        let mut cursors = self.all();
        let by_name: Cursors = cursors
            .extract_if(.., |key, _| {
                key.split('/').next().is_none_or(|it| it.parse::<Address>().is_err())
            })
            .collect();
        let Some(through) = by_name.values().map(|it| read_through(it).unwrap_or(0)).min() else {
            return Ok(());
        };
        for address in known {
            if accounts.iter().all(|(name, it)| *it != address || by_name.contains_key(name)) {
                cursors.insert(address.to_string(), (through + 1).to_string());
            }
        }
        write(&self.path, &cursors)
    }

    pub fn get(&self, stream: Stream) -> Option<String> {
        self.all().get(&key(stream)).cloned()
    }

    pub fn set(&self, stream: Stream, cursor: String) {
        self.all().insert(key(stream), cursor);
    }

    /// Where its posts of the coin go on.
    #[cfg(test)]
    fn place(&self, stream: Stream) -> Option<Cursor> {
        self.place_of(stream, COIN)
    }

    fn place_of(&self, stream: Stream, sort: Sort) -> Option<Cursor> {
        let all = self.all();
        let text = all.get(&key_of(stream, sort))?;
        // Release 0.6.0 kept what its node gave it.
        HeadMark::take_off_cursor(text).1.parse().ok()
    }

    /// All that the lens shows is posted up to here.
    pub fn least(&self, stream: Stream, lens: Lens) -> Option<Cursor> {
        let shown = SORTS.into_iter().filter(|sort| shows(lens, *sort));
        shown.map(|sort| self.place_of(stream, sort)).min().flatten()
    }

    pub(super) fn has(&self, item: &Incoming) -> bool {
        let part = if item.address.is_sub_account() { Part::SubAccounts } else { Part::Own };
        Some(item.at) < self.place_of((item.address.account(), part), item.sort())
    }

    /// No address goes past its last snapshot in the feed.
    pub(super) fn advance(
        &self,
        sources: &[(Address, u64)],
        parts: &[Part],
        lens: Lens,
        to: Cursor,
    ) {
        for &(address, last) in sources {
            let to = to.min(Cursor::start_of(last.saturating_add(1)));
            for stream in parts.iter().map(|part| (address, *part)) {
                for sort in SORTS {
                    let key = key_of(stream, sort);
                    if shows(lens, sort) {
                        let to = to.max(self.place_of(stream, sort).unwrap_or_default());
                        self.all().insert(key, to.to_string());
                    } else {
                        self.all().entry(key).or_insert_with(|| Cursor::default().to_string());
                    }
                }
            }
        }
    }

    /// For the partner, which gives them to [`Self::follow`].
    pub fn places(&self) -> Cursors {
        self.all().clone()
    }

    pub fn follow(&self, places: &Cursors) {
        self.all().extend(places.clone());
    }

    fn all(&self) -> MutexGuard<'_, Cursors> {
        self.cursors.lock().expect("nothing panics under the lock")
    }

    pub(super) async fn keep_saving(&self) {
        let (mut saved, mut retry) = (self.all().clone(), Retry::new(FILE, LONGEST_PAUSE));
        loop {
            sleep(INTERVAL).await;
            let (cursors, path) = (self.all().clone(), self.path.clone());
            if cursors != saved {
                let writing = spawn_blocking(move || write(&path, &cursors).map(|()| cursors));
                saved = retry.check(async { writing.await? }.await).await.unwrap_or(saved);
            }
        }
    }
}

fn key((address, part): Stream) -> String {
    format!("{address}{}", if part == Part::SubAccounts { SUB_ACCOUNTS } else { "" })
}

fn key_of(stream: Stream, (assets, offers): Sort) -> String {
    key(stream) + if assets { "/assets" } else { "" } + if offers { "/offers" } else { "" }
}

fn shows(lens: Lens, (assets, offers): Sort) -> bool {
    (!assets || lens.asset.is_none()) && (!offers || lens.offers)
}

fn read(path: &Path) -> Result<Cursors> {
    let (cursors, sum) = read_json(path)?;
    (checksum(&cursors) == sum).then_some(cursors).context("it fails its checksum")
}

fn write(path: &Path, cursors: &Cursors) -> Result<()> {
    make_way(path, || read(path).is_ok())?;
    replace(path, json!((cursors, checksum(cursors))).to_string(), Readers::OwnerOnly)
}

fn checksum(cursors: &Cursors) -> Hash {
    hash_of("webhook cursors", cursors)
}

#[cfg(test)]
mod tests {
    use headwater_format::SecretKey;

    use super::*;

    #[test]
    fn an_address_goes_on_from_no_other_place_than_its_own() {
        let journal = tempfile::tempdir().unwrap();
        let [old, new] = [(); 2].map(|()| Address::owner_only(SecretKey::generate().public()));
        let position = HeadMark::of(headwater_format::HeadId([1; 32])).put_on(3000);
        write(&journal.path().join(FILE), &[(new.to_string(), format!("90.{position}"))].into())
            .unwrap();
        let delivered = Delivered::read(journal.path(), &mut Vec::new()).unwrap();
        assert_eq!(
            [old, new].map(|it| delivered.place((it, Part::Own))),
            [None, Some(Cursor { snapshot: 90, position: 3000 })]
        );
    }

    #[test]
    fn a_webhook_that_gets_all_assets_at_the_upgrade_posts_those_that_it_had_passed() {
        let journal = tempfile::tempdir().unwrap();
        let address = Address::owner_only(SecretKey::generate().public());
        // What 0.8.0 kept for a webhook that posted only the coin.
        let cursor = format!("90.{}", HeadMark::of(headwater_format::HeadId([1; 32])).put_on(0));
        write(&journal.path().join(FILE), &[(address.to_string(), cursor)].into()).unwrap();
        let delivered = Delivered::read(journal.path(), &mut Vec::new()).unwrap();
        let [coin, assets] =
            [COIN, (true, false)].map(|sort| delivered.place_of((address, Part::Own), sort));
        assert_eq!(coin, Some(Cursor::start_of(90)));
        assert_eq!(assets.unwrap_or_default(), Cursor::default());
    }

    #[test]
    fn cursors_by_name_pass_only_to_addresses_that_were_posted_before() {
        let journal = tempfile::tempdir().unwrap();
        let all @ [old, new, till, silent] =
            [(); 4].map(|()| Address::owner_only(SecretKey::generate().public()));
        let by_name = [("desk", "90"), ("till", "70.512")].map(|(a, b)| (a.into(), b.into()));
        write(&journal.path().join(FILE), &by_name.into()).unwrap();
        let accounts = [("desk", new), ("till", till), ("silent", silent)];
        let accounts = accounts.map(|(name, address)| (name.into(), address)).into();
        // By the second start, the journal knows the new address too.
        for known in [&[old, till, silent][..], &all] {
            let delivered = Delivered::read(journal.path(), &mut Vec::new()).unwrap();
            delivered.upgrade(&accounts, known.iter().copied()).unwrap();
            let earliest = || Some("70".to_owned());
            assert_eq!(
                all.map(|it| delivered.get((it, Part::Own))),
                [earliest(), None, earliest(), None]
            );
        }
    }
}
