//! What a head knows of an account, and the two operations that change it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{hex::Hex, serde_as};

use crate::{
    Address, Body, BodyView, EntryId, HeadId, LedgerId, LinkView, Offered, Operation, Output,
    OutputView, PublicKey, TransferId, hash_of,
};

/// An account's record in one head. Its sub-accounts share it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Account {
    /// Who can spend besides the owner.
    pub key: Option<PublicKey>,
    pub rekeys: u32,
    /// The only book whose links may name this account.
    pub book: Option<Address>,
    /// The newest link of this account's own book. Zeros if it has none.
    pub last: TransferId,
}

impl Account {
    /// What holds for an account that has no record.
    pub fn initial(address: &Address) -> Self {
        Self { key: address.account, rekeys: 0, book: None, last: TransferId::default() }
    }

    /// This must be the record of `address`.
    pub fn can_spend(&self, address: &Address, key: &PublicKey) -> bool {
        address.owner == *key || self.key.as_ref() == Some(key)
    }

    /// Where the main ledger is to pay `address`, whose record this must be. A key that has been
    /// replaced here may not be revoked there yet.
    pub fn payable(&self, address: Address) -> Address {
        if self.key == address.account { address } else { Address::owner_only(address.owner) }
    }
}

/// The owner's word on who else can spend from an account, in one head.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Rekey {
    pub account: Address,
    /// With none, only the owner can spend.
    pub key: Option<PublicKey>,
    /// With none, the account stays bound as it is.
    pub book: Option<Address>,
}

impl Rekey {
    /// For an account that has had so many `rekeys`.
    pub fn into_body(self, head: HeadId, rekeys: u32) -> Body {
        let inputs = vec![EntryId::of_key(head, &self.account, rekeys)];
        Body { operation: Some(Box::new(Operation::Rekey(self))), ..Body::new(inputs, Vec::new()) }
    }

    /// Ends the key in the account's address on the main ledger, for good. It has no fee, which
    /// further inputs may add.
    pub fn revocation(ledger: LedgerId, account: Address) -> Body {
        Self { account, key: None, book: None }.into_body(HeadId::of_ledger(ledger), 0)
    }

    /// Whether it is of the one kind that the main ledger takes.
    pub(crate) fn only_revokes(&self) -> bool {
        let Self { account, key, book } = self;
        key.is_none()
            && book.is_none()
            && account.account.is_some()
            && !account.is_sub_account()
            && !account.has_small_order_key()
    }
}

impl HeadId {
    /// Stands for the main ledger in the id of a key entry. No manifest has this hash.
    pub fn of_ledger(ledger: LedgerId) -> Self {
        Self(hash_of("ledger keys", &ledger).0)
    }
}

/// Makes a transfer the next in a book's chain.
#[serde_as]
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub book: Address,
    /// Where all of its money comes from.
    pub from: Address,
    /// For the book's wallets. The head does not read it.
    #[serde_as(as = "Hex")]
    #[serde(default)]
    pub note: Vec<u8>,
    /// The offer among its inputs. The head checks these terms, so its signer need not trust whoever
    /// told it of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub takes: Option<Box<Offered>>,
}

impl Link {
    /// One that spends no offer.
    pub fn new(book: Address, from: Address, note: Vec<u8>) -> Self {
        Self { book, from, note, takes: None }
    }

    /// The first link of a book that has nothing: it only binds the account to itself. Anyone can
    /// work out its id.
    pub fn empty_first(head: HeadId, account: Address) -> Body {
        let link = Self::new(account, account, Vec::new());
        link.into_body(head, TransferId::default(), Vec::new(), Vec::new())
    }

    pub fn taking(self, offered: Option<Offered>) -> Self {
        Self { takes: offered.map(Box::new), ..self }
    }

    /// For a book whose newest link is `last`.
    pub fn into_body(
        self,
        head: HeadId,
        last: TransferId,
        mut inputs: Vec<EntryId>,
        outputs: Vec<Output>,
    ) -> Body {
        inputs.insert(0, EntryId::of_tip(head, &self.book, last));
        Body { operation: Some(Box::new(Operation::Link(self))), ..Body::new(inputs, outputs) }
    }
}

/// Those that [`BodyView`] has too are described there.
impl Body {
    pub fn link(&self) -> Option<&Link> {
        match self.operation.as_deref() {
            Some(Operation::Link(link)) => Some(link),
            _ => None,
        }
    }

    pub fn rekey(&self) -> Option<&Rekey> {
        match self.operation.as_deref() {
            Some(Operation::Rekey(rekey)) => Some(rekey),
            _ => None,
        }
    }

    pub fn money_inputs(&self) -> &[EntryId] {
        self.view().money_inputs()
    }

    pub fn follows(&self, head: HeadId, last: TransferId) -> bool {
        self.view().follows(head, last)
    }

    pub fn chained_account(&self) -> Option<Address> {
        self.view().chained_account()
    }

    pub fn accounts(&self) -> impl Iterator<Item = Address> + use<> {
        self.view().accounts()
    }

    pub fn needs_version_3(&self) -> bool {
        self.view().needs_version_3()
    }
}

impl<'a> BodyView<'a> {
    /// The inputs after a link's tip or a `Rekey`'s key entry, which have no value.
    #[inline]
    pub fn money_inputs(&self) -> &'a [EntryId] {
        self.inputs.get(usize::from(self.chained_account().is_some())..).unwrap_or_default()
    }

    /// Whether it is a link that comes right after `last` in its book.
    pub fn follows(&self, head: HeadId, last: TransferId) -> bool {
        self.link()
            .is_some_and(|it| self.inputs.starts_with(&[EntryId::of_tip(head, &it.book, last)]))
    }

    /// The account whose key entry or tip is the first input.
    #[inline]
    pub fn chained_account(&self) -> Option<Address> {
        self.rekey().map(|rekey| rekey.account).or_else(|| self.link().map(|link| link.book))
    }

    /// The accounts whose records it changes, each once.
    #[inline]
    pub fn accounts(&self) -> impl Iterator<Item = Address> + use<> {
        let (first, from) = (self.chained_account(), self.link().map(|link| link.from.account()));
        first.into_iter().chain(from.filter(|_| from != first))
    }

    /// What the transfer with this `id` makes of the record of one of its [`Self::accounts`].
    pub fn record_after(&self, id: TransferId, account: &Address, before: Account) -> Account {
        if let Some(Rekey { key, book, .. }) = self.rekey() {
            // The key entry's check has ruled out the highest count.
            let rekeys = before.rekeys.saturating_add(1);
            return Account { key, rekeys, book: book.or(before.book), ..before };
        }
        let Some(LinkView { book, .. }) = self.link() else { return before };
        let last = if *account == book { id } else { before.last };
        Account { book: Some(book), last, ..before }
    }

    /// What later transfers can spend once the transfer with this `id` is applied, but for the next
    /// key entry. The ids of withdrawals are among them, though they never exist.
    pub fn made_entries(
        &self,
        head: HeadId,
        id: TransferId,
    ) -> impl Iterator<Item = EntryId> + use<> {
        let tip = self.link().map(|link| EntryId::of_tip(head, &link.book, id));
        (0..self.outputs.len()).map(move |index| EntryId::of_output(id, index)).chain(tip)
    }

    /// Whether it has bytes that rounds before version 3 cannot read.
    pub fn needs_version_3(&self) -> bool {
        let is_new = |it: OutputView| it.address.is_sub_account() || !it.asset.is_coin();
        self.chained_account().is_some() || self.outputs.iter().any(is_new)
    }
}
