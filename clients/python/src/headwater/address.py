"""Who may spend an entry, and who is paid for it when a head ends."""

from typing import Self

from bech32m import codecs

from . import wire
from .errors import Invalid, require
from .keys import has_small_order

_PREFIX = "hw"
_FOREIGN = "not a Headwater address: those start with hw1"


class Address(str):
    """A checked address, which is also its own text. Either key can spend; the owner is paid."""

    owner: str
    account: str | None

    def __new__(cls, text: str) -> Self:
        text = text.strip()
        require(text.lower().startswith(f"{_PREFIX}1"), "Foreign", _FOREIGN)
        prefix, data = _from_bech32m(text)
        require(prefix == _PREFIX, "Foreign", _FOREIGN)
        try:
            fields = wire.decode(wire.ADDRESS, data, "address")
        except Invalid:
            raise Invalid("Foreign", _FOREIGN) from None
        keys = [key for key in (fields.owner, fields.account) if key is not None]
        is_weak = any(map(has_small_order, keys))
        require(not is_weak, "SmallOrder", "the address has a key that anyone could sign for")
        address = super().__new__(cls, text.lower())
        address.owner, address.account = fields.owner, fields.account
        return address

    @classmethod
    def of(cls, owner: str, account: str | None = None) -> Self:
        """From public keys in hex."""
        keys = [key for key in (owner, account) if key is not None]
        require(all(len(key) == 64 for key in keys), "Key", "a public key is 64 hex digits")
        words = codecs.convertbits(wire.ADDRESS.build({"owner": owner, "account": account}), 8, 5)
        return cls(codecs.bech32_encode(_PREFIX, bytes(words), codecs.Encoding.BECH32M))


def _from_bech32m(text: str) -> tuple[str, bytes]:
    # The library's whole decoder stops at 90 characters, so this uses its parts.
    prefix, _, letters = text.lower().rpartition("1")
    try:
        words = bytes(codecs.CHARSET.index(letter) for letter in letters)
        is_true = codecs.bech32_verify_checksum(prefix, words) == codecs.Encoding.BECH32M
        if is_true and text.isascii() and text in (text.lower(), text.upper()):
            return prefix, bytes(codecs.convertbits(words[:-6], 5, 8, pad=False))
    except ValueError:
        pass
    raise Invalid("Checksum", "the address fails its checksum: it was mistyped or cut short")
