//! Whether a new journal is given all the ids that its accounts had in an earlier head. It calls
//! every other id from that time `failed`, so a missing book would have it deny payments.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use headwater_book::Signer;
use headwater_format::{Account, Address};

use crate::Setup;

/// What a head had for its accounts when it settled.
pub type Records = BTreeMap<Address, Account>;

/// What is given of one earlier head.
pub(crate) struct Given<'a> {
    /// Each with the accounts that its wallet had.
    pub journals: Vec<(&'a Path, &'a BTreeSet<Address>)>,
    /// An archive has every book, but only those of listed addresses are read.
    pub has_archive: bool,
}

impl Given<'_> {
    fn has_journal_of(&self, address: &Address) -> bool {
        self.journals.iter().any(|it| it.1.contains(address))
    }

    pub fn knows(&self, signer: &Signer) -> bool {
        signer.formers.iter().chain([&signer.address]).any(|it| self.has_journal_of(it))
    }
}

impl Setup {
    /// A journal speaks only for its own accounts. Of any other, only `records` show where its ids are.
    pub(crate) fn require_all_ids(&self, given: &Given, records: Option<&Records>) -> Result<()> {
        let listed = self.listed();
        for (folder, accounts) in &given.journals {
            if let Some(other) = accounts.first()
                && !listed.iter().any(|it| accounts.contains(it))
            {
                bail!(
                    "--after {} is the journal of another wallet, with the account {other}: give the \
                     one in which this wallet kept its ids. If that account is this wallet's, give \
                     that as its `address`, or list it as `former`",
                    folder.display()
                );
            }
        }
        let mut unknown = self.signers.iter().filter(|it| !given.knows(it.1));
        let is_blank = given.journals.iter().all(|it| it.1.is_empty());
        let Some(records) = records else {
            // Journals that have read nothing leave every id in doubt.
            let Some((name, _)) = unknown.next().filter(|_| !is_blank) else { return Ok(()) };
            bail!(
                "no journal that is given had `accounts.{name}`, so its ids may be in another: add \
                 that journal or the head's archive as --after. If the account is new, put it into \
                 the file after this command"
            );
        };
        let unlisted = || records.iter().filter(|it| !listed.contains(it.0));
        for (name, signer) in unknown.filter(|it| !records.contains_key(&it.1.address)) {
            if let Some((meant, _)) = unlisted().find(|it| it.1.key == Some(signer.key.public())) {
                bail!(
                    "the key of `accounts.{name}` was that of {meant} in the old head: give that as \
                     its `address`"
                );
            }
        }
        let books: Vec<_> = listed.iter().filter_map(|it| records.get(it)?.book).collect();
        for book in &books {
            ensure!(
                given.has_journal_of(book) || (given.has_archive && listed.contains(book)),
                "in the old head, this wallet kept its ids in the book of {book}: give that wallet's \
                 journal as --after, or list that `address` and give an archive"
            );
        }
        let may_be_meant = |(address, record): &(&Address, &Account)| {
            record.book == Some(**address)
                && **address != Address::carrier(address.owner)
                && listed.iter().any(|it| it.owner == address.owner)
        };
        match unlisted().find(may_be_meant).filter(|_| books.is_empty() && is_blank) {
            Some((book, _)) => bail!(
                "none of these accounts had a book in the old head, but their owner's {book} had: \
                 give that as its `address`, or list it as `former`"
            ),
            None => Ok(()),
        }
    }
}
