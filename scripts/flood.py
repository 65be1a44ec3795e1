#!/usr/bin/env python3
"""Runs the main job while new tokens flood its busiest member with junk, and prints each p99.

scripts/flood.py target/release/headwater
"""

import hashlib
import os
import select
import signal
import socket
import struct
import sys
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from trial import LEAD_S, RAMP_S, bench, workload

# The number of inputs, and whether the signature is true. No input exists.
KINDS = {"forged": (1, False), "wide-forged": (128, False), "missing": (1, True)}
KINDS["wide-missing"] = (128, True)
SPANS = ["calm", "forged", "missing", "calm", "wide-forged", "wide-missing", "calm"]
SPAN_S = 4
FRAME_BYTES = 900_000
FRAME_TRANSFERS = 4096
# With 1 as both the secret and the nonce, the key and R are the base point, and need no library.
BASE_POINT = bytes.fromhex("58" + "66" * 31)
ORDER = 2**252 + 27742317777372353535851937790883648493


def in_domain(domain: bytes, data: bytes) -> bytes:
    return bytes([len(domain)]) + domain + data


def transfer(inputs: int, is_true: bool) -> bytes:
    output = struct.pack("<QB", 1, 0) + BASE_POINT + bytes(1 + 4 + 1)
    body = struct.pack("<BI", 1, inputs) + os.urandom(32 * inputs) + struct.pack("<I", 1) + output
    body += bytes(8 + 3)
    digest = hashlib.sha256(in_domain(b"transfer", body)).digest()
    challenge = hashlib.sha512(2 * BASE_POINT + in_domain(b"headwater/transfer", digest)).digest()
    scalar = (int.from_bytes(challenge, "little") + is_true) % ORDER
    return body + struct.pack("<I", 1) + 2 * BASE_POINT + scalar.to_bytes(32, "little")


def frame(kind: str) -> bytes:
    length = len(transfer(*KINDS[kind]))
    count = min(FRAME_TRANSFERS, FRAME_BYTES // (length + 12))
    items = (struct.pack("<QI", tag, length) + transfer(*KINDS[kind]) for tag in range(count))
    payload = struct.pack("<BI", 0, count) + b"".join(items)
    # A final binary frame, with a mask of zeros.
    return struct.pack(">BBQI", 0x82, 0xFF, len(payload), 0) + payload


def add_tokens(pid: int) -> tuple[tuple[str, int], dict[str, str]]:
    """Returns the member's address, and a token for each kind."""
    config = Path(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[-2])
    tokens, text = {kind: os.urandom(32).hex() for kind in KINDS}, config.read_text()
    for kind, token in tokens.items():
        config.with_name(f"{kind}.token").touch(0o600)
        config.with_name(f"{kind}.token").write_text(token)
        text += f'\n[[api.tokens]]\nfile = "{kind}.token"\nscope = "pay"\n'
    config.write_text(text)
    os.kill(pid, signal.SIGHUP)
    host, port = tomllib.loads(text)["api"]["listen"].split(":")
    return (host, int(port)), tokens


def flood(address: tuple[str, int], token: str, frames: bytes) -> None:
    with socket.create_connection(address) as link:
        link.sendall(
            f"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
            "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
        )
        assert b" 101 " in link.recv(4096), "the member did not take the token"
        threading.Thread(target=send_for_ever, args=(link, frames), daemon=True).start()
        answered, until = 0, time.monotonic() + SPAN_S
        while (left_s := until - time.monotonic()) > 0:
            if select.select([link], [], [], left_s)[0]:
                answered += len(link.recv(1 << 16))
        assert answered, "the member answered none of the junk"
        # A reset, so that the member does not go on reading what its buffers hold.
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.shutdown(socket.SHUT_RDWR)


def send_for_ever(link: socket.socket, frames: bytes) -> None:
    with suppress(OSError):
        while True:
            link.sendall(frames)


def main() -> None:
    frames = {kind: b"".join(frame(kind) for _ in range(8)) for kind in KINDS}

    def disturb(_: Path, members: list[int]) -> None:
        zero = time.monotonic() + LEAD_S + RAMP_S
        address, tokens = add_tokens(min(members))
        for at, kind in enumerate(SPANS):
            if kind in KINDS:
                # A little late, so that all of the flood's start falls in its own span.
                time.sleep(max(0, zero + at * SPAN_S + 0.2 - time.monotonic()))
                flood(address, tokens[kind], frames[kind])

    with bench(sys.argv[1], workload([SPAN_S] * len(SPANS)), disturb) as (report, _):
        phases, firsts = report["phases"][1:], report["seconds"][RAMP_S::SPAN_S]
        print("p99 (first second)", end="")
        for kind, phase, first in zip(SPANS, phases, firsts, strict=False):
            print(f" {kind} {phase['p99_ms']:.1f} ({first['p99_ms']:.0f})", end="")
        print()


if __name__ == "__main__":
    main()
