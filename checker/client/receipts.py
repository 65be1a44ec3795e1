"""Receipts of every version, by the rules of docs/format.md."""

from .codec import Json, digest, raw, signed_by, u64
from .headers import header_hash, landmarks_hash, outer_hash
from .merkle import parent, proves
from .proofs import beat_signed_by, editions_from, head_id, head_keys, signatures_flaw
from .transfers import transfer_id

OPEN_ROUNDS = 64


def receipt_header(receipt: Json) -> Json:
    header: Json = receipt["links"][0] if receipt["links"] else receipt["certificate"]["header"]
    return header


def chain_of(receipt: Json) -> dict[int, str] | None:
    """The hash of each header in the receipt, by number. None if the chain is broken."""
    first = receipt_header(receipt)
    if isinstance(first, str):
        return None
    hashes, previous = {}, first["previous"]
    links = [*receipt["links"], receipt["certificate"]["header"], *receipt.get("later", [])]
    for number, link in enumerate(links, first["number"]):
        if isinstance(link, str):
            previous = outer_hash(first["head"], number, previous, link)
        elif (link["number"], link["previous"]) == (number, previous):
            previous = header_hash(link)
        else:
            return None
        hashes[number] = previous
    return hashes


def _is_valid_hold(key: str, hold: Json, certified: Json, chain: dict[int, str]) -> bool:
    named = hold.get("header")
    hashed = digest("hold", raw(certified["head"]) + u64(hold["number"]) + raw(named or ""))
    is_on_chain = certified.get("version") == 1 or (named is not None and chain.get(hold["number"]) == named)
    signature, header, seal = hold["signature"][:128], hold["signature"][128:192], hold["signature"][192:]
    if header:
        is_signed = beat_signed_by(key, certified["head"] + header + digest("beat-rest", raw(seal + hashed)), signature)
    else:
        is_signed = signed_by(key, "headwater/hold", hashed, signature)
    return hold["number"] >= certified["number"] and is_on_chain and is_signed


def _leads_to(descent: Json, header: Json) -> bool:
    later = descent["certificate"]["header"]
    number, hashed = later["number"], header_hash(later)
    for ancestor in descent["ancestors"]:
        previous, landmarks = ancestor["previous"], ancestor["landmarks"]
        if outer_hash(later["head"], number, previous, ancestor["rest"], landmarks_hash(landmarks)) != hashed:
            return False
        named = [((number - 1) // 16**level * 16**level, it) for level, it in enumerate([previous, *landmarks])]
        number, hashed = min((it for it in named if it[0] >= header["number"]), default=named[0])
    return hashed == header_hash(header)


def receipt_flaw(manifest: Json, receipt: Json, settled: Json | None) -> str | None:
    """`settled` is the head's final header, if the verifier has seen it settle."""
    own, certified = receipt_header(receipt), receipt["certificate"]["header"]
    if (chain := chain_of(receipt)) is None:
        return "its links are broken"
    # After a stay, the links may lead through the final header of the verifier's life.
    passes_end = (
        settled is not None
        and settled["number"] < certified["number"]
        and (settled["head"], chain.get(settled["number"])) == (head_id(manifest), header_hash(settled))
    )
    if not passes_end and (flaw := signatures_flaw(manifest, receipt["certificate"])):
        return flaw
    if receipt.get("transfer") and transfer_id(receipt["transfer"]) != receipt["id"]:
        return "its transfer has another id"
    leaf = receipt["id"] if own.get("version") == 1 else parent(receipt.get("salt") or "", receipt["id"])
    if not proves(leaf, receipt["index"], own["transfer_count"], receipt["proof"], own["transfers_root"]):
        return "its proof does not lead to the root"
    if passes_end:
        return None
    its, *later = map(head_keys, editions_from(manifest, certified))
    # The last snapshots before a turn may be saved by the next manifest's members.
    holders = [
        keys
        for keys in [its, *later[: bool(certified.get("changing"))]]
        if len(keys) == len(receipt["holds"])
        and all(_is_valid_hold(*each, certified, chain) for each in zip(keys, receipt["holds"], strict=True))
    ]
    is_settled = (
        settled
        and settled["number"] >= certified["number"]
        and (certified.get("version") == 1 or chain.get(settled["number"]) == header_hash(settled))
    )
    if not (holders or is_settled or certified["number"] >= own["number"] + OPEN_ROUNDS):
        return "a member's hold is missing, too low, false, or for another header"
    vouchers = [its, *holders]
    if descent := receipt.get("descent"):
        if signatures_flaw(manifest, descent["certificate"]) or not _leads_to(descent, certified):
            return "its descent is false"
        vouchers.append(head_keys(editions_from(manifest, descent["certificate"]["header"])[0]))
    is_vouched = is_settled or any({*head_keys(manifest)} <= {*keys} for keys in vouchers)
    return None if is_vouched else "only former members vouch for it"
