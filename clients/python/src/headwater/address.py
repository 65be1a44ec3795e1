"""Who may spend an entry, and who is paid for it when a head ends."""

from functools import lru_cache
from typing import Self

from bech32m import codecs

from . import wire
from .errors import Invalid, require
from .keys import has_small_order

_PREFIX = "hw"
_NAMED_KIND = b"\x01"
_TAG_BYTES = 8
_FOREIGN = "not a Headwater address: those start with hw1"


class Address(str):
    """A checked address, which is also its own text. Either key can spend; the owner is paid."""

    owner: str
    account: str | None
    head: str | None
    """If it names a head, the start of that head's id. It can then be paid in no other."""

    def __new__(cls, text: str) -> Self:
        address = super().__new__(cls, text.strip().lower())
        address.owner, address.account, address.head = _parse(text.strip())
        return address

    @classmethod
    def of(cls, owner: str, account: str | None = None, head: str | None = None) -> Self:
        """From public keys in hex. With a head's id, it can be paid only in that head."""
        keys = [key for key in (owner, account) if key is not None]
        require(all(len(key) == 64 for key in keys), "Key", "a public key is 64 hex digits")
        data = wire.ADDRESS.build({"owner": owner, "account": account})
        if head is not None:
            require(len(head) == 64, "Key", "a head's id is 64 hex digits")
            data = _NAMED_KIND + data[1:] + bytes.fromhex(head)[:_TAG_BYTES]
        words = codecs.convertbits(data, 8, 5)
        return cls(codecs.bech32_encode(_PREFIX, bytes(words), codecs.Encoding.BECH32M))

    def in_head(self, head: str) -> Self:
        """The plain address to pay in the head with that id. Raises `Invalid` for another's."""
        is_here = self.head is None or head.lower().startswith(self.head)
        require(is_here, "OtherHead", f"the address is for head {self.head}..., not for {head}")
        return self.of(self.owner, self.account)


# Parsing costs far more than all else in a reply, and replies repeat the same few addresses.
@lru_cache(maxsize=4096)
def _parse(text: str) -> tuple[str, str | None, str | None]:
    """The owner, the account key and the head."""
    require(text.lower().startswith(f"{_PREFIX}1"), "Foreign", _FOREIGN)
    prefix, data = _from_bech32m(text)
    require(prefix == _PREFIX, "Foreign", _FOREIGN)
    head = None
    if data.startswith(_NAMED_KIND):
        data, head = b"\0" + data[1:-_TAG_BYTES], data[-_TAG_BYTES:].hex()
    try:
        fields = wire.decode(wire.ADDRESS, data, "address")
    except Invalid:
        raise Invalid("Foreign", _FOREIGN) from None
    keys = [key for key in (fields.owner, fields.account) if key is not None]
    is_weak = any(map(has_small_order, keys))
    require(not is_weak, "SmallOrder", "the address has a key that anyone could sign for")
    return fields.owner, fields.account, head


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
