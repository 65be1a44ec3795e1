"""An account's record in a head, and the proof of it, which verifies offline."""

from pydantic import Field

from . import merkle, wire
from .address import Address
from .errors import Invalid, require
from .header import Header, PublicHeader
from .model import U32, AddressField, Hex32, Model
from .proofs import Manifest
from .receipt import SavedHeader
from .transfer import NO_LINK

_LEAF_PARTS = 65
_NOT_PROVEN = "that snapshot does not have that record for the account"


class Account(Model):
    """`key` spends besides the owner. `last` is the newest link, if this account is a book."""

    key: Hex32 | None
    rekeys: U32
    book: AddressField | None
    last: Hex32

    @classmethod
    def initial(cls, address: str) -> "Account":
        """What holds for as long as the head has no record."""
        return cls(key=Address(address).account, rekeys=0, book=None, last=NO_LINK)


class Opening(Model):
    """One part of a leaf: its record, or a mark that tells its account from another."""

    index: U32
    salt: Hex32
    proof: tuple[Hex32, ...]


class Fork(Model):
    salt: Hex32
    sibling: Hex32


def _goes_right(salt: str, account: Address) -> bool:
    return wire.hash_of("account side", wire.ACCOUNT_SIDE, [salt, account.fields]) >= "8"


class AccountProof(Model):
    record: Account | None
    leaf: Opening | None = Field(default=None, exclude_if=lambda it: it is None)
    forks: tuple[Fork, ...]
    salt: Hex32

    def verify(self, header: Header | PublicHeader, address: str) -> Account:
        """The record under a header that you trust. Raises `Invalid` unless it is proven."""
        account = Address(address).in_head(header.head).sub_account(0)
        proven = header.accounts_digest if isinstance(header, Header) else header.accounts
        if proven is None:
            require(self.record is None, "BadAccountProof", _NOT_PROVEN)
        else:
            digest = wire.hash_of("accounts", wire.NODE, [self.salt, self._root(account)])
            require(digest == proven, "BadAccountProof", _NOT_PROVEN)
        return self.record or Account.initial(account)

    def _root(self, account: Address) -> str:
        node = self._end(account)
        for fork in self.forks:
            is_right = _goes_right(fork.salt, account)
            sides = [fork.sibling, node] if is_right else [node, fork.sibling]
            node = wire.hash_of("account fork", wire.ACCOUNT_FORK, [fork.salt, *sides])
        return node

    def _end(self, account: Address) -> str:
        leaf, record = self.leaf, self.record
        if leaf is None:
            require(record is None, "BadAccountProof", _NOT_PROVEN)
            return merkle.EMPTY
        if record is None:
            other_side = not _goes_right(leaf.salt, account)
            part = wire.hash_of("account mark", wire.ACCOUNT_MARK, [leaf.salt, other_side])
        else:
            # The hash does not cover a head that an address names.
            require(record.book is None or record.book.head is None, "BadAccountProof", _NOT_PROVEN)
            fields = [leaf.salt, account.fields, record.model_dump()]
            part = wire.hash_of("account record", wire.ACCOUNT_RECORD, fields)
        end = merkle.root_from_proof(part, leaf.index, _LEAF_PARTS, leaf.proof)
        if end is None:
            raise Invalid("BadAccountProof", _NOT_PROVEN)
        return end


class AccountReceipt(SavedHeader):
    """An account's record in a saved snapshot, or that it has none."""

    account: AccountProof

    def verify(
        self, manifest: Manifest, address: str, settled: Header | None = None
    ) -> tuple[int, Account]:
        """Returns the snapshot and the record, or raises `Invalid`. See `Receipt.verify`."""
        own = self._verify_chain(manifest, settled)
        record = self.account.verify(own, address)
        self._verify_saved(own, manifest, settled)
        return own.number, record
