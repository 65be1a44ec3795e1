"""Headers of every version: their bytes, their JSON form and their hashes."""

from typing import NamedTuple

from blake3 import blake3

from .codec import COIN, Json, Reader, counted, digest, optional, raw, u8, u32, u64, u128
from .merkle import merkle_root, parent

# An amendment's steps in the order of their tags, each with its fields.
STEPS = {"agreed": ["manifest", "round"], "announcing": ["next"], "turning": ["next", "round"], "retiring": []}


class Totals(NamedTuple):
    members: list[int]
    others: int
    deposited: int
    withdrawn: int


def totals_of(header: Json) -> dict[int, Totals]:
    sums = [header[part]["total"] for part in ("other_owners", "deposits", "withdrawals")]
    rows = {COIN: (header["member_totals"], sums)}
    for row in header.get("assets", []):
        rows[row["asset"]] = (row["member_totals"], [row["other_total"], row["deposited"], row["withdrawn"]])
    return {asset: Totals(list(map(int, members)), *map(int, sums)) for asset, (members, sums) in rows.items()}


def _sums_bytes(header: Json) -> bytes:
    others, deposits, withdrawals = header["other_owners"], header["deposits"], header["withdrawals"]
    fields = [
        u64(others["total"]) + u64(others["count"]) + raw(others["root"]),
        u64(deposits["count"]) + u128(deposits["total"]) + raw(deposits["approved"]),
        u64(withdrawals["count"]) + u128(withdrawals["total"]),
        u64(withdrawals["first_unpaid"]) + raw(withdrawals["unpaid"]),
        u64(header["checkpoint"]["number"]) + raw(header["checkpoint"]["digest"]) + u8(header["last"]),
    ]
    return b"".join(fields)


def _time_fall_bytes(header: Json) -> bytes:
    fall = header.get("time_fall")
    return optional(u64(fall["number"]) + u64(fall["peak_ms"]) if fall else None)


def _assets_bytes(header: Json) -> bytes:
    return counted(
        u32(each["asset"])
        + counted(map(u64, each["member_totals"]))
        + u64(each["other_total"])
        + u128(each["deposited"])
        + u128(each["withdrawn"])
        for each in header.get("assets", [])
    )


def _amendment_bytes(header: Json) -> bytes:
    if not (changing := header.get("changing")):
        return u32(header.get("edition", 0)) + optional(None)
    fields = (u64(changing[name]) if name == "round" else raw(changing[name]) for name in STEPS[changing["step"]])
    return u32(header.get("edition", 0)) + optional(u8(list(STEPS).index(changing["step"])) + b"".join(fields))


def _version_bytes(header: Json) -> bytes:
    if header["version"] == 1:
        return b""
    rest = b""
    if header["version"] == 3:
        rest = raw(header["accounts"]) + _assets_bytes(header) + _amendment_bytes(header)
        rest += counted(map(raw, header.get("landmarks", [])))
    return raw(header["manifest"] + header["record"]) + _time_fall_bytes(header) + rest


def header_bytes(header: Json) -> bytes:
    fields = [
        u8(header["version"]) + _version_bytes(header),
        raw(header["head"]) + u64(header["number"]),
        raw(header["previous"] + header["inputs"]) + u32(header["transfer_count"]) + raw(header["transfers_root"]),
        u64(header["ledger_height"]) + u64(header["time_ms"]) + counted(map(u64, header["member_totals"])),
    ]
    return b"".join(fields) + _sums_bytes(header)


def _read_asset(reader: Reader) -> Json:
    number = reader.number
    asset, totals = number(4), [number(8) for _ in range(number(4))]
    return {
        "asset": asset,
        "member_totals": totals,
        "other_total": number(8),
        "deposited": number(16),
        "withdrawn": number(16),
    }


def read_header(reader: Reader) -> Json:
    number, hashed = reader.number, reader.hash
    header: Json = {"version": number(1)}
    if header["version"] > 1:
        header |= {"manifest": hashed(), "record": hashed()}
        header["time_fall"] = {"number": number(8), "peak_ms": number(8)} if number(1) else None
    if header["version"] == 3:
        header |= {"accounts": hashed(), "assets": [_read_asset(reader) for _ in range(number(4))]}
        header["edition"] = number(4)
        if number(1):
            step = list(STEPS)[number(1)]
            fields = {name: number(8) if name == "round" else hashed() for name in STEPS[step]}
            header["changing"] = {"step": step, **fields}
        header["landmarks"] = [hashed() for _ in range(number(4))]
    return header | {
        "head": hashed(),
        "number": number(8),
        "previous": hashed(),
        "inputs": hashed(),
        "transfer_count": number(4),
        "transfers_root": hashed(),
        "ledger_height": number(8),
        "time_ms": number(8),
        "member_totals": [number(8) for _ in range(number(4))],
        "other_owners": {"total": number(8), "count": number(8), "root": hashed()},
        "deposits": {"count": number(8), "total": number(16), "approved": hashed()},
        "withdrawals": {"count": number(8), "total": number(16), "first_unpaid": number(8), "unpaid": hashed()},
        "checkpoint": {"number": number(8), "digest": hashed()},
        "last": bool(number(1)),
    }


def _totals_root(header: Json) -> str:
    def root(totals: list[int], asset: bytes) -> str:
        salts = (digest("total salt", raw(header["inputs"]) + u32(at) + asset) for at in range(len(totals)))
        return merkle_root([digest("total", raw(salt) + u64(it)) for salt, it in zip(salts, totals, strict=True)])

    coin = root(header["member_totals"], b"")
    others = [u32(it["asset"]) + raw(root(it["member_totals"], u32(it["asset"]))) for it in header.get("assets", [])]
    return digest("totals", counted([u32(0) + raw(coin), *others])) if others else coin


def landmarks_hash(landmarks: list[str]) -> str:
    return digest("landmarks", counted(map(raw, landmarks))) if landmarks else ""


def public_header(header: Json) -> Json:
    """What a receipt shows of a whole header of version 2 or 3."""
    inputs = raw(header["inputs"])
    hidden = inputs + raw(header["record"]) + _time_fall_bytes(header) + u64(header["ledger_height"])
    hidden += _sums_bytes(header) + (_assets_bytes(header) if header["version"] == 3 else b"")
    hidden += _amendment_bytes(header) if header.get("edition") or header.get("changing") else b""
    shown = ("head", "number", "previous", "manifest", "time_ms", "transfer_count", "transfers_root")
    layers = {"totals_root": _totals_root(header), "hidden": digest("hidden", hidden)}
    if header["version"] == 3:
        layers["accounts"] = digest("accounts", raw(digest("accounts salt", inputs) + header["accounts"]))
    if landmarks := header.get("landmarks"):
        layers["landmarks"] = landmarks_hash(landmarks)
    return {field: header[field] for field in shown} | layers | ({"changing": True} if header.get("changing") else {})


def outer_hash(head: str, number: int, previous: str, summary: str, landmarks: str = "") -> str:
    summary = digest("landmarked", raw(summary + landmarks)) if landmarks else summary
    return digest("header", u8(2) + raw(head) + u64(number) + raw(previous + summary))


def header_hash(header: Json) -> str:
    """Of a whole header, or a public one."""
    if header.get("version") == 1:
        return digest("header", header_bytes(header))
    public = header if "hidden" in header else public_header(header)
    summary = raw(public["manifest"]) + u64(public["time_ms"]) + u32(public["transfer_count"])
    summary += raw(public["transfers_root"] + public["totals_root"] + public["hidden"])
    accounts = raw(public.get("accounts", ""))
    if public.get("changing"):
        hashed = digest("changing summary", summary + optional(accounts or None))
    else:
        hashed = digest("summary", summary + accounts)
    return outer_hash(public["head"], public["number"], public["previous"], hashed, public.get("landmarks", ""))


def salts(header: Json, count: int) -> list[str]:
    stream = blake3(key=raw(header["inputs"])).digest(length=32 * count)
    return [stream[at : at + 32].hex() for at in range(0, len(stream), 32)]


def transfers_root(header: Json, transfers: list[str]) -> str:
    if header["version"] == 1:
        return merkle_root(transfers)
    return merkle_root(list(map(parent, salts(header, len(transfers)), transfers)))
