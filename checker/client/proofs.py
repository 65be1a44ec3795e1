"""Headers, certificates and receipts, in their JSON form."""

from .codec import ZERO_HASH, Json, Reader, counted, digest, entry_bytes, raw, signed_by, u8, u32, u64, u128


def head_id(manifest: Json) -> str:
    terms = ("window_blocks", "dispute_fee", "stall_limit_blocks", "min_deposit", "max_entries", "checkpoint_transfers")
    data = u8(manifest["version"]) + raw(manifest["ledger"] + manifest["nonce"])
    data += b"".join(u64(manifest["terms"][term]) for term in terms)
    data += counted(
        raw("".join([*(card["keys"][role] for role in ("head", "fuel", "funds")), *card["proofs"]]))
        for card in manifest["members"]
    )
    return digest("head", data)


def header_bytes(header: Json) -> bytes:
    others, deposits, withdrawals = header["other_owners"], header["deposits"], header["withdrawals"]
    fields = [
        u8(header["version"]) + raw(header["head"]) + u64(header["number"]),
        raw(header["previous"] + header["inputs"]) + u32(header["transfer_count"]) + raw(header["transfers_root"]),
        u64(header["ledger_height"]) + u64(header["time_ms"]) + counted(map(u64, header["member_totals"])),
        u64(others["total"]) + u64(others["count"]) + raw(others["root"]),
        u64(deposits["count"]) + u128(deposits["total"]) + raw(deposits["approved"]),
        u64(withdrawals["count"]) + u128(withdrawals["total"]),
        u64(withdrawals["first_unpaid"]) + raw(withdrawals["unpaid"]),
        u64(header["checkpoint"]["number"]) + raw(header["checkpoint"]["digest"]) + u8(header["last"]),
    ]
    return b"".join(fields)


def header_hash(header: Json) -> str:
    return digest("header", header_bytes(header))


def certificate_bytes(certificate: Json) -> bytes:
    signatures = counted(map(raw, certificate["signatures"]))
    return header_bytes(certificate["header"]) + signatures + counted(map(entry_bytes, certificate["unpaid"]))


def skim_certificate(reader: Reader) -> tuple[int, str]:
    """Reads past one binary certificate, and gives its number and its header's hash."""
    start = reader.at
    reader.take(1 + 32)
    number = reader.number(8)
    reader.take(32 + 32 + 4 + 32 + 8 + 8)
    reader.take(8 * reader.number(4))
    reader.take(48 + 56 + 64 + 40 + 1)
    hashed = digest("header", reader.data[start : reader.at])
    reader.take(64 * reader.number(4))
    for _ in range(reader.number(4)):
        reader.take(8 + 1 + 32)
        reader.take(32 * reader.number(1))
    return number, hashed


def _node(left: str, right: str) -> str:
    return digest("node", raw(left + right))


def merkle_root(level: list[str]) -> str:
    while len(level) > 1:
        level = [_node(*level[at : at + 2]) if at + 1 < len(level) else level[at] for at in range(0, len(level), 2)]
    return level[0] if level else ZERO_HASH


def proves(leaf: str, index: int, count: int, proof: list[str], root: str) -> bool:
    if index >= count:
        return False
    siblings = proof[::-1]
    while count > 1:
        if index % 2 or index + 1 < count:
            if not siblings:
                return False
            leaf = _node(siblings.pop(), leaf) if index % 2 else _node(leaf, siblings.pop())
        index, count = index // 2, (count + 1) // 2
    return not siblings and leaf == root


def _head_keys(manifest: Json) -> list[str]:
    return [card["keys"]["head"] for card in manifest["members"]]


def certificate_flaw(manifest: Json, certificate: Json) -> str | None:
    header, keys, unpaid = certificate["header"], _head_keys(manifest), certificate["unpaid"]
    withdrawals = header["withdrawals"]
    if header["version"] != 1 or header["head"] != head_id(manifest):
        return "it is of another version or head"
    if not len(keys) == len(header["member_totals"]) == len(certificate["signatures"]):
        return "it lacks one total and one signature for each member"
    if len(unpaid) > 64 or len(unpaid) != withdrawals["count"] - withdrawals["first_unpaid"]:
        return "its unpaid list has the wrong length"
    if digest("unpaid", counted(map(entry_bytes, unpaid))) != withdrawals["unpaid"]:
        return "its unpaid list is not the header's"
    held = sum(map(int, header["member_totals"])) + int(header["other_owners"]["total"])
    if held + int(withdrawals["total"]) != int(header["deposits"]["total"]):
        return "its sums do not add up"
    hashed = header_hash(header)
    for key, signature in zip(keys, certificate["signatures"], strict=True):
        if not signed_by(key, "headwater/header", hashed, signature):
            return "a signature is false"
    return None


def receipt_header(receipt: Json) -> Json:
    header: Json = receipt["links"][0] if receipt["links"] else receipt["certificate"]["header"]
    return header


def receipt_flaw(manifest: Json, receipt: Json, settled: int | None) -> str | None:
    """`settled` is the head's final number, if the verifier has seen it settle."""
    if flaw := certificate_flaw(manifest, receipt["certificate"]):
        return flaw
    certified, keys, holds = receipt["certificate"]["header"], _head_keys(manifest), receipt["holds"]
    headers = [*receipt["links"], certified]
    if any(header_hash(link) != headers[at + 1]["previous"] for at, link in enumerate(receipt["links"])):
        return "its links are broken"
    own = receipt_header(receipt)
    if not proves(receipt["id"], receipt["index"], own["transfer_count"], receipt["proof"], own["transfers_root"]):
        return "its proof does not lead to the root"
    if settled is not None and settled >= certified["number"]:
        return None
    if len(holds) != len(keys):
        return "it lacks one hold for each member"
    for key, hold in zip(keys, holds, strict=True):
        hashed = digest("hold", raw(certified["head"]) + u64(hold["number"]))
        if hold["number"] < certified["number"] or not signed_by(key, "headwater/hold", hashed, hold["signature"]):
            return "a hold is too low or false"
    return None
