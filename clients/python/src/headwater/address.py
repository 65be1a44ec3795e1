"""Who may spend an entry, and who is paid for it when a head ends."""

from functools import lru_cache
from typing import TYPE_CHECKING, Any, Self

from bech32m import codecs

from . import wire
from .errors import Invalid, require
from .keys import has_small_order

_PREFIX = "hw"
# Added to the kind of an address that names its head.
_NAMED = 1
_TAG_BYTES = 8
_FOREIGN = "not a Headwater address: those start with hw1"


class Address(str):
    """A checked address, which is also its own text. The owner can spend, and is paid."""

    owner: str
    account: str | None
    """The account's first key, which can spend until a `Rekey` replaces it."""
    number: int
    """Of a sub-account, or else 0."""
    head: str | None
    """If it names a head, the start of that head's id. It can then be paid in no other."""

    def __new__(cls, text: str) -> Self:
        address = super().__new__(cls, text.strip().lower())
        address.owner, address.account, address.number, address.head = _parse(text.strip())
        return address

    @classmethod
    def vouched(cls, text: str) -> Self:
        """Text that a firm's own wallet wrote. It is parsed only if its parts are asked for."""
        return str.__new__(cls, text)

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> object:
            if name not in ("owner", "account", "number", "head"):
                raise AttributeError(name)
            self.owner, self.account, self.number, self.head = _parse(str(self))
            return getattr(self, name)

    @classmethod
    def of(
        cls, owner: str, account: str | None = None, head: str | None = None, number: int = 0
    ) -> Self:
        """From public keys in hex. With a head's id, it can be paid only in that head."""
        keys = [key for key in (owner, account) if key is not None]
        require(all(len(key) == 64 for key in keys), "Key", "a public key is 64 hex digits")
        require(head is None or len(head) == 64, "Key", "a head's id is 64 hex digits")
        return cls._write(owner, account, number, head)

    @classmethod
    def _write(cls, owner: str, account: str | None, number: int, head: str | None) -> Self:
        fits = type(number) is int and 0 <= number < 2**32
        require(fits, "Number", "a sub-account's number is a whole number below 2^32")
        data = wire.ADDRESS.build({"owner": owner, "account": account, "number": number})
        if head is not None:
            data = bytes([data[0] + _NAMED]) + data[1:] + bytes.fromhex(head)[:_TAG_BYTES]
        words = codecs.convertbits(data, 8, 5)
        return cls(codecs.bech32_encode(_PREFIX, bytes(words), codecs.Encoding.BECH32M))

    def in_head(self, head: str) -> Self:
        """The plain address to pay in the head with that id. Raises `Invalid` for another's."""
        is_here = self.head is None or head.lower().startswith(self.head)
        require(is_here, "OtherHead", f"the address is for head {self.head}..., not for {head}")
        return self.of(self.owner, self.account, number=self.number)

    def signpost(self, head: str) -> Self:
        """A `Rekey` of the result says that this account has moved here from that head."""
        key = wire.hash_of("signpost", wire.ADDRESS, self.sub_account(0).fields)
        return self.of(self.owner, head[: 2 * _TAG_BYTES] + key[2 * _TAG_BYTES :])

    def sub_account(self, number: int) -> Self:
        """The same keys and head with another number. 0 gives the account itself."""
        return self._write(self.owner, self.account, number, self.head)

    @property
    def fields(self) -> dict[str, Any]:
        """As the Borsh layouts take it."""
        return {"owner": self.owner, "account": self.account, "number": self.number}


# Parsing costs far more than all else in a reply, and replies repeat the same few addresses.
@lru_cache(maxsize=4096)
def _parse(text: str) -> tuple[str, str | None, int, str | None]:
    """The owner, the account key, the number and the head."""
    require(text.lower().startswith(f"{_PREFIX}1"), "Foreign", _FOREIGN)
    prefix, data = _from_bech32m(text)
    require(prefix == _PREFIX, "Foreign", _FOREIGN)
    head = None
    if data and data[0] & _NAMED:
        data, head = bytes([data[0] - _NAMED]) + data[1:-_TAG_BYTES], data[-_TAG_BYTES:].hex()
    try:
        fields = wire.decode(wire.ADDRESS, data, "address")
    except Invalid:
        raise Invalid("Foreign", _FOREIGN) from None
    keys = [key for key in (fields.owner, fields.account) if key is not None]
    is_weak = any(map(has_small_order, keys))
    require(not is_weak, "SmallOrder", "the address has a key that anyone could sign for")
    return fields.owner, fields.account, fields.number, head


def _from_bech32m(text: str) -> tuple[str, bytes]:
    # The library's whole decoder stops at 90 characters, so this uses its parts.
    prefix, _, letters = text.lower().rpartition("1")
    try:
        words = bytes(codecs.CHARSET.index(letter) for letter in letters)
        is_valid = codecs.bech32_verify_checksum(prefix, words) == codecs.Encoding.BECH32M
        if is_valid and text.isascii() and text in (text.lower(), text.upper()):
            return prefix, bytes(codecs.convertbits(words[:-6], 5, 8, pad=False))
    except ValueError:
        pass
    raise Invalid("Checksum", "the address fails its checksum: it was mistyped or cut short")
