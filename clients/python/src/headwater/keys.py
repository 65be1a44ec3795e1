"""Ed25519 keys, with signatures checked by ZIP-215 as the members and the ledger check them."""

import os
import secrets
from pathlib import Path
from typing import Self

import ed25519_zebra

from .errors import Invalid, require
from .wire import in_domain

_PRIME = 2**255 - 19
_ORDER_8_Y = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
_SMALL_ORDER_YS = {0, 1, _PRIME - 1, _ORDER_8_Y, _PRIME - _ORDER_8_Y}


class SecretKey:
    """`public` is the public key, in hex."""

    def __init__(self, seed: bytes) -> None:
        require(len(seed) == 32, "Key", "a key's seed is 32 bytes")
        self._seed = seed
        self.public: str = ed25519_zebra.ed_public_from_secret(seed).hex()

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a file made by `headwater keygen`. Errors never quote it."""
        path = Path(path)
        is_private = os.name != "posix" or path.stat().st_mode & 0o037 == 0
        require(is_private, "Key", f"others can read {path}: run `chmod 600` on it")
        match path.read_text("utf-8-sig", errors="replace").split():
            case ["headwater-secret-key", "v1", seed, public] if _is_hex_32(seed):
                if (key := cls(bytes.fromhex(seed))).public == public:
                    return key
        raise Invalid("Key", f"{path} is damaged, or not a key file from `headwater keygen`")

    def sign(self, domain: str, digest: str) -> str:
        signature: bytes = ed25519_zebra.ed_sign(self._seed, _message(domain, digest))
        return signature.hex()

    def __repr__(self) -> str:
        return f"SecretKey(public={self.public})"


def is_signed(domain: str, digest: str, key: str, signature: str) -> bool:
    raw_key = bytes.fromhex(key)
    # The library panics on a key that is off the curve.
    return _is_on_curve(raw_key) and bool(
        ed25519_zebra.ed_verify(bytes.fromhex(signature), _message(domain, digest), raw_key)
    )


def has_small_order(key: str) -> bool:
    """Anyone can sign for such a key."""
    return _y_of(bytes.fromhex(key)) in _SMALL_ORDER_YS


def _y_of(point: bytes) -> int:
    return int.from_bytes(point, "little") % 2**255 % _PRIME


def _is_on_curve(point: bytes) -> bool:
    # x² = (y² - 1) / (d·y² + 1) with d = -121665/121666 must be a square: Euler's criterion.
    yy = _y_of(point) ** 2
    return pow(121666 * (yy - 1) * (121666 - 121665 * yy), (_PRIME - 1) // 2, _PRIME) <= 1


def _message(domain: str, digest: str) -> bytes:
    return in_domain(domain, bytes.fromhex(digest))


def _is_hex_32(text: str) -> bool:
    return len(text) == 64 and set(text) <= set("0123456789abcdef")
