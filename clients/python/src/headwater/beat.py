"""A beat is one signature for a member's seal, header and hold. Each part verifies by itself."""

from . import wire
from .keys import is_signed

_SIGNATURE_DIGITS, _HASH_DIGITS = 128, 64


def signs_header(signed: str, key: str, head: str, header: str, *, in_beat: bool) -> bool:
    signature, rest = signed[:_SIGNATURE_DIGITS], signed[_SIGNATURE_DIGITS:]
    if not rest:
        return not in_beat and is_signed("headwater/header", header, key, signature)
    digest = wire.hash_of("beat", wire.BEAT, [head, header, rest])
    return in_beat and is_signed("headwater/beat", digest, key, signature)


def signs_hold(signed: str, key: str, head: str, hold: str) -> bool:
    signature, beside = signed[:_SIGNATURE_DIGITS], signed[_SIGNATURE_DIGITS:]
    if not beside:
        return is_signed("headwater/hold", hold, key, signature)
    header, seal = beside[:_HASH_DIGITS], beside[_HASH_DIGITS:]
    rest = wire.hash_of("beat-rest", wire.NODE, [seal, hold])
    return signs_header(signature + rest, key, head, header, in_beat=True)
