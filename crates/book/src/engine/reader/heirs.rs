//! Addresses that a note calls former ones. Whoever has the book's key can write any note, so only
//! an operator's listing makes an address the firm's.

use std::collections::{BTreeMap, BTreeSet};

use headwater_format::Address;
use headwater_mutants::mutant;

use super::Reader;
use super::reading::Adoption;
use crate::*;

/// A thief can name any number.
const MAX_SHOWN: usize = 64;

impl<R: Rows> Reader<R> {
    /// The addresses that the book calls former ones of this account, and that no operator has listed.
    pub fn unlisted_formers(&self, account: Address) -> Vec<Address> {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        for (&former, heirs) in
            self.accounts.named_heirs.iter().filter(|it| self.is_unlisted(*it.0))
        {
            heirs
                .iter()
                .for_each(|heir| named.entry(self.present(*heir)).or_default().push(former));
        }
        let (mut found, mut unseen) = (BTreeSet::new(), vec![account]);
        while let Some(heir) = unseen.pop() {
            unseen.extend(named.remove(&heir).into_iter().flatten().filter(|it| found.insert(*it)));
        }
        let counts = |it: &Address| self.counts(Source::Memos(self.scope(*it)));
        found.into_iter().filter(counts).take(MAX_SHOWN).collect()
    }

    pub(super) fn is_unlisted(&self, address: Address) -> bool {
        self.accounts.named_heirs.contains_key(&address.account())
            && !self.owns(self.present(address))
    }

    /// Whether it is a withdrawal to the owner of an unlisted address, who is no owner of the wallet's.
    /// That may be the firm's earlier owner key, or a thief's.
    pub(super) fn pays_unlisted_owner(&self, record: &Record) -> bool {
        let is_it = |Order { from, output, .. }: &Order| {
            self.is_unlisted(*from)
                && output.address == Address::owner_only(from.owner)
                && self.accounts.signers.iter().all(|it| it.address.owner != from.owner)
        };
        record.is_withdrawn() && record.order.as_ref().is_some_and(is_it)
    }

    /// Whether the heir that the book names for this address is the one that the operator lists.
    pub(super) fn has_true_heir(&self, of: Scope) -> bool {
        let memos = |account| self.sources.get(Source::Memos(Scope { account, ..of }));
        let Some((progress, heir)) = memos(of.account).and_then(|it| Some((it, it.heir?))) else {
            return false;
        };
        // Only a thief would hand the account back to an address that was given up before.
        let ends = progress.replaced_in.zip(memos(heir).and_then(|it| it.replaced_in));
        let goes_back = !self.owns(heir) && ends.is_some_and(|(own, heirs)| heirs <= own);
        (heir != of.account && self.present(heir) == self.present(of.account) && !goes_back)
            || mutant("wallet-takes-the-first-heir")
    }

    pub(super) fn note_heir(&mut self, Adoption { by, link, snapshot, note, .. }: Adoption) {
        let Some(Note::Memos { of, heir, .. }) = note else { return };
        // An heir from an older release's journal must not pass for one that the book names.
        let progress = self.sources.edit(Source::Memos(of));
        let is_unnamed = of.head == self.memory.head && progress.replaced_in.is_none();
        if is_unnamed
            && progress.listed_heir.is_some()
            && !mutant("wallet-keeps-its-heir-to-itself")
        {
            progress.heir = None;
        }
        let (is_known, is_disowned) = (self.has_true_heir(of), self.is_disowned(link));
        let (is_here, is_own) =
            (of.head == by.head, heir.is_some_and(|it| self.owns(self.present(it))));
        let had_own =
            self.sources[Source::Memos(of)].heir.is_some_and(|it| self.owns(self.present(it)));
        let is_account = self.owns(of.account) || mutant("wallet-believes-a-former-was-in-use");
        let progress = self.sources.edit(Source::Memos(of));
        let Some(heir) = heir else {
            // History that is gone may have the sweep that gave the address up.
            let can_be_checked = is_account || progress.gone_until_ms.is_none();
            progress.was_account |=
                can_be_checked && is_here && !is_disowned && progress.replaced_in.is_none();
            return;
        };
        // The address may yet be listed, and the first likely note is then the one to go by.
        let is_better = is_own && (progress.is_listed || !had_own);
        if progress.heir.is_none() || (!is_known && is_better) {
            progress.heir = Some(heir);
            progress.replaced_in = is_here.then_some(snapshot);
        }
        self.accounts.named_heirs.entry(of.account).or_default().insert(heir);
        if mutant("wallet-believes-any-heir") {
            self.accounts.heirs.entry(of.account).or_insert(heir);
        }
    }
}
