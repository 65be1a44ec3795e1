"""Borsh, hashes, keys and addresses, as docs/format.md defines them. Hashes and keys are hex."""

import hashlib
from collections.abc import Iterable
from functools import cache
from typing import Any

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

Json = dict[str, Any]
ZERO_HASH = "00" * 32
BECH32_ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
BECH32M_CONSTANT = 0x2BC830A3
COIN = 0
raw = bytes.fromhex


def u8(value: int) -> bytes:
    return bytes([value])


def u32(value: int) -> bytes:
    return value.to_bytes(4, "little")


def u64(value: int | str) -> bytes:
    return int(value).to_bytes(8, "little")


def u128(value: int | str) -> bytes:
    return int(value).to_bytes(16, "little")


def counted(items: Iterable[bytes]) -> bytes:
    listed = list(items)
    return u32(len(listed)) + b"".join(listed)


def sized(data: bytes) -> bytes:
    return u32(len(data)) + data


def optional(data: bytes | None) -> bytes:
    return b"\0" if data is None else b"\1" + data


def _in_domain(domain: str, data: bytes) -> bytes:
    return u8(len(domain)) + domain.encode() + data


def digest(domain: str, data: bytes) -> str:
    return hashlib.sha256(_in_domain(domain, data)).hexdigest()


class Reader:
    """Takes Borsh values from the front of some bytes."""

    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, size: int) -> bytes:
        self.at += size
        if self.at > len(self.data):
            raise ValueError("the bytes end too early")
        return self.data[self.at - size : self.at]

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def hash(self) -> str:
        return self.take(32).hex()


class Key:
    def __init__(self, seed: bytes) -> None:
        self._secret = SigningKey(seed)
        self.public = bytes(self._secret.verify_key).hex()
        self.address = address_of(self.public)

    def sign(self, domain: str, hashed: str) -> str:
        return self._secret.sign(_in_domain(domain, raw(hashed))).signature.hex()


def signed_by(key: str, domain: str, hashed: str, signature: str) -> bool:
    """Stricter than ZIP-215, which makes no difference to signatures by unmodified members."""
    try:
        VerifyKey(raw(key)).verify(_in_domain(domain, raw(hashed)), raw(signature))
    except (BadSignatureError, ValueError):
        return False
    return True


def _bech32_residue(groups: list[int]) -> int:
    residue = 1
    for group in [*(c >> 5 for c in b"hw"), 0, *(c & 31 for c in b"hw"), *groups]:
        top, residue = residue >> 25, (residue & 0x1FFFFFF) << 5 ^ group
        for bit, term in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            residue ^= term * (top >> bit & 1)
    return residue


@cache
def address_of(owner: str, account: str | None = None) -> str:
    return _address_text(u8(0) + raw(owner) + optional(raw(account) if account else None))


def sub_account(account: str, number: int) -> str:
    return _address_text(u8(2) + address_bytes(account)[1:] + u32(number))


def _address_text(data: bytes) -> str:
    bits = "".join(f"{byte:08b}" for byte in data)
    groups = [int(bits[at : at + 5].ljust(5, "0"), 2) for at in range(0, len(bits), 5)]
    checksum = _bech32_residue(groups + [0] * 6) ^ BECH32M_CONSTANT
    groups += [checksum >> shift & 31 for shift in range(25, -1, -5)]
    return "hw1" + "".join(BECH32_ALPHABET[group] for group in groups)


@cache
def address_bytes(address: str) -> bytes:
    groups = [BECH32_ALPHABET.index(letter) for letter in address.removeprefix("hw1")]
    if _bech32_residue(groups) != BECH32M_CONSTANT:
        raise ValueError(f"{address} fails its checksum")
    bits = "".join(f"{group:05b}" for group in groups[:-6])
    return bytes(int(bits[at : at + 8], 2) for at in range(0, len(bits) - 7, 8))


def owner_of(address: str) -> str:
    return address_bytes(address)[1:33].hex()


def first_key_of(account: str) -> str:
    """The account key in the address, or else the owner's."""
    return address_bytes(account)[34:66].hex() or owner_of(account)


def is_sub_account(address: str) -> bool:
    return address_bytes(address)[0] == 2


def is_within(address: str, account: str) -> bool:
    """Whether it is that account, or one of its sub-accounts."""
    return address_bytes(address)[1:].startswith(address_bytes(account)[1:])


def asset_of(money: Json) -> int:
    return int(money.get("asset", COIN))


def entry_bytes(entry: Json) -> bytes:
    asset = u8(4) + u32(asset_of(entry)) if asset_of(entry) != COIN else b""
    return u64(entry["amount"]) + asset + address_bytes(entry["address"])
