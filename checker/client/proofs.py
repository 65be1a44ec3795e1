"""Manifests and certificates, in their JSON form."""

from itertools import dropwhile

from .codec import Json, Reader, counted, digest, entry_bytes, optional, raw, signed_by, sized, u8, u32, u64, u128
from .headers import header_bytes, header_hash, read_header, totals_of


def manifest_hash(manifest: Json) -> str:
    terms = ("window_blocks", "dispute_fee", "stall_limit_blocks", "min_deposit", "max_entries", "checkpoint_transfers")
    data = u8(manifest["version"]) + raw(manifest["ledger"] + manifest["nonce"])
    data += b"".join(u64(manifest["terms"][term]) for term in terms)
    data += counted(
        raw("".join([*(card["keys"][role] for role in ("head", "fuel", "funds")), *card["proofs"]]))
        for card in manifest["members"]
    )
    if manifest["version"] > 1:
        data += optional(_amends_bytes(manifest["amends"]) if "amends" in manifest else None)
        data += counted(
            u32(each["asset"]) + sized(each["code"].encode()) + u8(each["decimals"]) + u64(each["min_deposit"])
            for each in manifest.get("assets", [])
        )
    if manifest["version"] > 2:
        data += _life_bytes(manifest["amends"]["life"])
    return digest("head", data)


def _life_bytes(life: Json) -> bytes:
    if "continues" in life:
        return u8(2) + raw(life["continues"])
    after, refunded = life["begins"]["after"], sorted((int(k), v) for k, v in life["begins"]["refunded"].items())
    data = u8(1) + u64(after["number"]) + raw(after["hash"]) + u64(life["begins"]["refunds"])
    return data + counted(u32(asset) + u128(total) for asset, total in refunded)


def beginning(manifest: Json) -> Json | None:
    """None unless a stay made it."""
    begins: Json | None = manifest.get("amends", {}).get("life", {}).get("begins")
    return begins


def life_id(manifest: Json) -> str:
    life: Json = manifest.get("amends", {}).get("life", {})
    return manifest_hash(manifest) if "begins" in life else life.get("continues") or head_id(manifest)


def _amends_bytes(amends: Json) -> bytes:
    return raw(amends["head"] + amends["previous"]) + u32(amends["edition"]) + counted(map(raw, amends["founders"]))


def editions(manifest: Json) -> list[Json]:
    return [*manifest.get("earlier", []), manifest]


def head_id(manifest: Json) -> str:
    return manifest_hash(editions(manifest)[0])


def editions_from(manifest: Json, header: Json) -> list[Json]:
    """The one that the header names, and those after it. The header may be a public one."""
    named = header.get("manifest", header["head"])
    return list(dropwhile(lambda edition: manifest_hash(edition) != named, editions(manifest)))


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
        reader.take(8)
        if (kind := reader.number(1)) == 4:
            kind = reader.take(4 + 1)[-1]
        reader.take(32)
        # A list of withdrawals has the form of a sub-account.
        reader.take(32 * reader.number(1) + 4 * (kind == 2))
    return header["number"], header_hash(header)


def head_keys(manifest: Json) -> list[str]:
    return [card["keys"]["head"] for card in manifest["members"]]


def funds_keys(manifest: Json) -> list[str]:
    return [card["keys"]["funds"] for card in manifest["members"]]


def signatures_flaw(manifest: Json, certificate: Json) -> str | None:
    """The header may be a public one."""
    header = certificate["header"]
    if header["head"] != head_id(manifest) or not (since := editions_from(manifest, header)):
        return "it is of another head"
    last = next((begins["after"] for begins in map(beginning, since[1:]) if begins), None)
    if last and header["number"] >= last["number"] and header_hash(header) != last["hash"]:
        return "a stay has undone it"
    keys = head_keys(since[0])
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
    if header["version"] not in (1, 2, 3) or len(header["member_totals"]) != len(certificate["signatures"]):
        return "it is of another version, or lacks one total for each member"
    if len(unpaid) > 64 or len(unpaid) != withdrawals["count"] - withdrawals["first_unpaid"]:
        return "its unpaid list has the wrong length"
    if digest("unpaid", counted(map(entry_bytes, unpaid))) != withdrawals["unpaid"]:
        return "its unpaid list is not the header's"
    if any(sum(row.members) + row.others + row.withdrawn != row.deposited for row in totals_of(header).values()):
        return "its sums do not add up"
    return signatures_flaw(manifest, certificate)
