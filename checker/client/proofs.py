"""Manifests and certificates, in their JSON form."""

from .codec import Json, Reader, counted, digest, entry_bytes, raw, signed_by, u8, u64
from .headers import header_bytes, header_hash, read_header


def head_id(manifest: Json) -> str:
    terms = ("window_blocks", "dispute_fee", "stall_limit_blocks", "min_deposit", "max_entries", "checkpoint_transfers")
    data = u8(manifest["version"]) + raw(manifest["ledger"] + manifest["nonce"])
    data += b"".join(u64(manifest["terms"][term]) for term in terms)
    data += counted(
        raw("".join([*(card["keys"][role] for role in ("head", "fuel", "funds")), *card["proofs"]]))
        for card in manifest["members"]
    )
    return digest("head", data)


def beat_signed_by(key: str, parts: str, signature: str) -> bool:
    """`parts` are the head's id, a header's hash, and the digest of the rest."""
    return signed_by(key, "headwater/beat", digest("beat", raw(parts)), signature)


def certificate_bytes(certificate: Json) -> bytes:
    signatures = counted(map(raw, certificate["signatures"]))
    return header_bytes(certificate["header"]) + signatures + counted(map(entry_bytes, certificate["unpaid"]))


def skim_certificate(reader: Reader) -> tuple[int, str]:
    """Reads past one binary certificate, and gives its number and its header's hash."""
    header = read_header(reader)
    reader.take((96 if header["version"] >= 3 else 64) * reader.number(4))
    for _ in range(reader.number(4)):
        reader.take(8 + 1 + 32)
        reader.take(32 * reader.number(1))
    return header["number"], header_hash(header)


def head_keys(manifest: Json) -> list[str]:
    return [card["keys"]["head"] for card in manifest["members"]]


def signatures_flaw(manifest: Json, certificate: Json) -> str | None:
    """The header may be a public one."""
    header, keys = certificate["header"], head_keys(manifest)
    if {header["head"], header.get("manifest", header["head"])} != {head_id(manifest)}:
        return "it is of another head"
    if len(keys) != len(certificate["signatures"]):
        return "it lacks one signature for each member"
    hashed = header_hash(header)
    for key, signature in zip(keys, certificate["signatures"], strict=True):
        if "accounts" in header:
            is_signed = beat_signed_by(key, header["head"] + hashed + signature[128:], signature[:128])
        else:
            is_signed = signed_by(key, "headwater/header", hashed, signature)
        if not is_signed:
            return "a signature is false"
    return None


def certificate_flaw(manifest: Json, certificate: Json) -> str | None:
    header, unpaid = certificate["header"], certificate["unpaid"]
    withdrawals = header["withdrawals"]
    if header["version"] not in (1, 2, 3) or len(header["member_totals"]) != len(manifest["members"]):
        return "it is of another version, or lacks one total for each member"
    if len(unpaid) > 64 or len(unpaid) != withdrawals["count"] - withdrawals["first_unpaid"]:
        return "its unpaid list has the wrong length"
    if digest("unpaid", counted(map(entry_bytes, unpaid))) != withdrawals["unpaid"]:
        return "its unpaid list is not the header's"
    held = sum(map(int, header["member_totals"])) + int(header["other_owners"]["total"])
    if held + int(withdrawals["total"]) != int(header["deposits"]["total"]):
        return "its sums do not add up"
    return signatures_flaw(manifest, certificate)
