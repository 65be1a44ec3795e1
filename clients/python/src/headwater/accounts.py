"""An account's record in a head, and the proof of it, which verifies offline."""

from pydantic import Field

from . import merkle, wire
from .address import Address
from .errors import require
from .header import Header, PublicHeader
from .model import U32, AddressField, Hex32, Model
from .proofs import Manifest
from .receipt import SavedHeader
from .transfer import NO_LINK

_PATH_BITS = 256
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


class Neighbour(Model):
    path: Hex32
    record: Hex32


class AccountProof(Model):
    record: Account | None
    neighbour: Neighbour | None = Field(default=None, exclude_if=lambda it: it is None)
    siblings: tuple[Hex32, ...]
    salt: Hex32

    def verify(self, header: Header | PublicHeader, address: str) -> Account:
        """The record under a header that you trust. Raises `Invalid` unless it is proven."""
        account = Address(address).in_head(header.head).sub_account(0)
        proven = header.accounts_digest if isinstance(header, Header) else header.accounts
        if proven is None:
            require(self.record is None, "BadAccountProof", _NOT_PROVEN)
        else:
            path = wire.hash_of("account", wire.ACCOUNT_PATH, [header.head, account.fields])
            digest = wire.hash_of("accounts", wire.NODE, [self.salt, self._root(path)])
            require(digest == proven, "BadAccountProof", _NOT_PROVEN)
        return self.record or Account.initial(account)

    def _root(self, path: str) -> str:
        depth = len(self.siblings)
        require(
            depth <= _PATH_BITS and not (self.record and self.neighbour),
            "BadAccountProof",
            _NOT_PROVEN,
        )
        turns, node = int(path, 16) >> _PATH_BITS - depth, merkle.EMPTY
        if self.record is not None:
            # The hash does not cover a head that an address names.
            book = self.record.book
            require(book is None or book.head is None, "BadAccountProof", _NOT_PROVEN)
            record = wire.hash_of("account record", wire.ACCOUNT, self.record.model_dump())
            node = wire.hash_of("account leaf", wire.NODE, [path, record])
        elif other := self.neighbour:
            is_beside = other.path != path and int(other.path, 16) >> _PATH_BITS - depth == turns
            require(is_beside, "BadAccountProof", _NOT_PROVEN)
            node = wire.hash_of("account leaf", wire.NODE, [other.path, other.record])
        for height, sibling in enumerate(self.siblings):
            is_right = turns >> height & 1
            node = merkle.parent(sibling, node) if is_right else merkle.parent(node, sibling)
        return node


class AccountReceipt(SavedHeader):
    """An account's record in a saved snapshot, or that it has none."""

    account: AccountProof

    def verify(
        self, manifest: Manifest, address: str, settled: Header | None = None
    ) -> tuple[int, Account]:
        """Returns the snapshot and the record, or raises `Invalid`. See `Receipt.verify`."""
        own = self._verify_chain(manifest)
        record = self.account.verify(own, address)
        self._verify_saved(own, manifest, settled)
        return own.number, record
