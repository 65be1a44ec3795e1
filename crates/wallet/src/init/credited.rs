//! A feed has only its own head's payments, so income that is left behind unread is never credited.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use headwater_book::Signer;
use headwater_format::{Address, Asset, HeadId};
use headwater_store::{Cursor, Lens};

use super::{Legacy, OldJournal};
use crate::incoming::Part;
use crate::readers::{self, Backlog, Facts};
use crate::sub_accounts::SubAccounts;
use crate::webhook::Delivered;
use crate::{EarlierHeads, Setup, keys};

/// Where money may have come in.
pub type Pockets = BTreeSet<(Address, Asset)>;

const PARTS: [Part; 2] = [Part::Own, Part::SubAccounts];

/// What the old journals show of the firm's webhook and readers.
struct Evidence<'a> {
    settled: u64,
    posted: Vec<Posted<'a>>,
    readers: Facts,
    /// Of the head before theirs.
    earlier: Vec<EarlierHeads>,
}

/// What one journal's webhook has posted.
struct Posted<'a> {
    accounts: &'a BTreeSet<Address>,
    facts: Facts,
    places: Delivered,
}

impl<'a> Posted<'a> {
    fn by(OldJournal { folder, accounts, .. }: &'a OldJournal) -> Result<Self> {
        let places = Delivered::read(folder, &mut Vec::new())?;
        Ok(Self { accounts, facts: Facts::of([folder.as_path()])?, places })
    }

    /// Partners go on from each other's places, whatever their URLs.
    fn stands_for(&self, other: &Self) -> bool {
        self.facts.receivers() == other.facts.receivers()
            || readers::are_partners(&self.facts, &other.facts)
    }
}

fn addresses(signer: &Signer) -> impl Iterator<Item = Address> {
    [signer.address].into_iter().chain(signer.formers.iter().copied())
}

impl Setup {
    /// Accounts that are `under_way` have begun to move, so only what is known to be unread holds them up.
    pub(crate) fn require_all_credited(
        &self,
        (legacy, pockets): (&Legacy, &Pockets),
        under_way: &[Address],
    ) -> Result<()> {
        if let Some(name) = legacy.credited.iter().find(|it| !self.signers.contains_key(*it)) {
            bail!("--credited {name}: the wallet's file has no account of that name");
        }
        let of_journals = legacy.journals.last().zip(legacy.settled);
        let of_journals =
            of_journals.map(|(it, last)| (it.contents.head, last, &legacy.journals[..]));
        let lone = legacy.lone_archives().map(|it| (it.head, it.settled.number, &[][..]));
        let mut ends = of_journals.into_iter().chain(lone);
        ends.try_for_each(|end| self.require_credited_in(end, (legacy, pockets), under_way))
    }

    /// Only the `journals` of a head speak for its readers.
    fn require_credited_in(
        &self,
        (head, settled, journals): (HeadId, u64, &[OldJournal]),
        (legacy, pockets): (&Legacy, &Pockets),
        under_way: &[Address],
    ) -> Result<()> {
        let (credited, folders) = (&legacy.credited, journals.iter().map(|it| it.folder.as_path()));
        let evidence = Evidence {
            settled,
            posted: journals.iter().map(Posted::by).collect::<Result<_>>()?,
            earlier: folders.clone().map(EarlierHeads::read).collect::<Result<_>>()?,
            readers: Facts::of(folders)?,
        };
        let unvouched = || self.signers.iter().filter(|it| !credited.contains(it.0));
        for (name, signer) in unvouched() {
            let why = self.unposted(&evidence, signer).or_else(|| evidence.unread(signer));
            let unasked = || {
                evidence.unasked(signer, pockets).filter(|_| !under_way.contains(&signer.address))
            };
            if let Some(why) = why.or_else(unasked) {
                bail!(
                    "this head's feeds never show what `accounts.{name}` got in the old head, and {why}. \
                     If you cannot, credit that from a statement, and add --credited {name}"
                );
            }
        }
        let is_exempt =
            |it: Address| under_way.contains(&it) || legacy.bookless.contains(&(head, it));
        for (name, signer) in unvouched().filter(|it| !is_exempt(it.1.address)) {
            if let Some(why) = why_readers_are_unknown(journals, signer)? {
                bail!(
                    "nothing shows that your programs have read all that `accounts.{name}` got in the \
                     old head, as {why}. This head's feeds never show that: make sure that all of it \
                     is credited, if need be from a statement, and add --credited {name}"
                );
            }
        }
        Ok(())
    }

    fn unposted(&self, evidence: &Evidence, signer: &Signer) -> Option<String> {
        let (webhook, settled) = (self.remotes.webhook.as_ref(), evidence.settled);
        let lens = webhook.map_or(Lens::of(Asset::COIN), |it| it.lens);
        let next = PARTS.into_iter().find_map(|part| {
            let is_wanted = webhook.is_some_and(|it| it.parts().contains(&part));
            let place = addresses(signer).find_map(|it| evidence.place_of(it, part, lens));
            // No place can be past a settlement on another ledger, so there only the file counts.
            let place = place.filter(|_| is_wanted || settled < u64::MAX);
            place.map(|it| it.snapshot).or(is_wanted.then_some(1)).filter(|it| *it <= settled)
        });
        let next = next.or_else(|| evidence.unposted_to_one_receiver(signer))?;
        Some(format!(
            "the webhook may not have posted that from snapshot {next} on: run the wallet there until \
             it has, and give its journal as --after"
        ))
    }

    /// For when the old head's balances are not at hand: each open address, in each of its assets.
    pub(super) async fn possible_pockets(&self, legacy: &Legacy) -> Result<Pockets> {
        let Some(last) = legacy.journals.last().filter(|_| legacy.settled.is_some()) else {
            return Ok(Pockets::new());
        };
        let (head, mut addresses) = (last.contents.head, self.listed());
        for journal in &legacy.journals {
            addresses.extend(SubAccounts::opened_in(&journal.folder, head)?);
        }
        let on_ledger = self.verifier.ledger()?.head(head).await?;
        let assets = on_ledger.iter().flat_map(|it| it.manifest.units()).map(|it| it.asset);
        let at_each = |asset| addresses.iter().map(move |address| (*address, asset));
        Ok(assets.flat_map(at_each).collect())
    }
}

impl Legacy {
    /// Notes what each receiver has had up to the settlement.
    pub(super) fn note_posts(&self, backlog: &mut Backlog, accounts: &[Address]) -> Result<()> {
        let Some(settled) = self.settled else { return Ok(()) };
        let posted = self.journals.iter().map(Posted::by).collect::<Result<Vec<_>>>()?;
        let kinds = PARTS.map(|part| [(part, Some(Asset::COIN)), (part, None)]);
        for (copy, &account) in posted.iter().flat_map(|it| accounts.iter().map(move |at| (it, at)))
        {
            for &(part, asset) in kinds.as_flattened() {
                let same = posted.iter().filter(|it| it.stands_for(copy));
                let lens = Lens { asset, offers: false };
                let mut places = same.filter_map(|it| it.places.least((account, part), lens));
                if places.any(|it| it.snapshot > settled) {
                    for receiver in copy.facts.receivers() {
                        backlog.note_posted(receiver, account, (part, asset));
                    }
                }
            }
        }
        Ok(())
    }
}

impl Evidence<'_> {
    fn place_of(&self, account: Address, part: Part, lens: Lens) -> Option<Cursor> {
        self.posted.iter().filter_map(|it| it.places.least((account, part), lens)).max()
    }

    /// The first snapshot that some copy's receiver may lack, however far the others have got.
    fn unposted_to_one_receiver(&self, signer: &Signer) -> Option<u64> {
        let posts = |it: &&Posted| self.settled < u64::MAX && !it.facts.receivers().is_empty();
        self.posted.iter().filter(posts).find_map(|copy| {
            let account = addresses(signer).find(|it| copy.accounts.contains(it))?;
            PARTS.into_iter().find_map(|part| {
                let same = self.posted.iter().filter(|it| it.stands_for(copy));
                let places =
                    same.filter_map(|it| it.places.least((account, part), Lens::of(Asset::COIN)));
                let next = places.max().map(|it| it.snapshot).or((part == Part::Own).then_some(1));
                next.filter(|it| *it <= self.settled)
            })
        })
    }

    fn unread(&self, signer: &Signer) -> Option<String> {
        let reader = addresses(signer).find_map(|it| self.readers.unfinished_reader_of(it))?;
        Some(format!(
            "a reader of /v1/incoming ({reader}) may not have seen all of that: run the wallet there \
             until the reader has had an empty page that is caught up"
        ))
    }

    /// An account that credits from its feeds may have money of a kind for which it never asked.
    fn unasked(&self, signer: &Signer, pockets: &Pockets) -> Option<String> {
        let (account, coin) = (signer.address, Lens::of(Asset::COIN));
        // The head may have ended before the reader of the one before had asked there.
        let was_read = |it| self.earlier.iter().any(|earlier| earlier.backlog.was_read(it));
        if !self.readers.has_reader_of(account)
            && !addresses(signer).any(was_read)
            && self.place_of(account, Part::Own, coin).is_none()
        {
            return None;
        }
        let is_posted = |address: Address, asset: Asset| {
            let part = if address.is_sub_account() { Part::SubAccounts } else { Part::Own };
            let lens = Lens { asset: asset.is_coin().then_some(asset), offers: false };
            self.place_of(account, part, lens).is_some_and(|it| it.snapshot > self.settled)
        };
        let (address, asset) = pockets.iter().find(|&&(address, asset)| {
            address.account() == account
                && !is_posted(address, asset)
                && !self.readers.is_read(address, asset)
        })?;
        Some(format!(
            "neither the webhook nor a reader has asked for asset {} at {address}: run the wallet there \
             until one has had that, with `sub_accounts` or `all_assets`",
            asset.0
        ))
    }
}

fn why_readers_are_unknown(
    journals: &[OldJournal],
    signer: &Signer,
) -> Result<Option<&'static str>> {
    let (mut folders, mut is_whole, mut has_run) = (Vec::new(), false, false);
    let mut in_book = None;
    for journal in journals {
        let has_account = addresses(signer).any(|it| journal.accounts.contains(&it));
        if has_account || journal.accounts.is_empty() {
            folders.push(journal.folder.as_path());
            is_whole |= journal.is_whole;
            if let Some(readers) = journal.contents.cache.readers()?.filter(|_| journal.is_whole) {
                in_book.get_or_insert_with(BTreeSet::new).extend(readers);
            }
            has_run |= keys::has_run(&journal.folder)?;
        }
    }
    Ok(if folders.is_empty() {
        Some("no journal that had it is given")
    } else if has_run && !is_whole {
        Some("its journal ends before the settlement, which a run of the wallet there would mend")
    } else {
        let facts = Facts::of(folders)?;
        readers::why_unknown(&facts).or(match in_book {
                None if has_run => Some("its journal lacks a part of the book, which notes them"),
                Some(all) if !all.is_subset(&facts.in_book()) => Some(
                    "the book notes a reader or webhook that no journal given as --after has had. Another copy \
                     of the wallet may have, unless a journal's disk was rolled back",
                ),
                _ => None,
            })
    })
}
