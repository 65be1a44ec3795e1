"""Floods a trial's first member with junk from a token of its own, for `trial.py --flood`."""

import hashlib
import os
import re
import signal
import socket
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

# The number of inputs, and whether the signature is true. No input exists.
KINDS = {"forged": (1, False), "wide-forged": (128, False), "missing": (1, True)}
KINDS["wide-missing"] = (128, True)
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


def add_token(pid: int) -> tuple[int, str]:
    """Returns the member's port, and the token."""
    config = Path(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[-2])
    token, text = os.urandom(32).hex(), config.read_text()
    config.with_name("flood.token").touch(0o600)
    config.with_name("flood.token").write_text(token)
    config.write_text(text + '\n[[api.tokens]]\nfile = "flood.token"\nscope = "pay"\n')
    os.kill(pid, signal.SIGHUP)
    return int(re.findall(r'\[api\]\nlisten = ".*:(\d+)"', text)[0]), token


def flood(pid: int, kind: str, delay_s: float) -> None:
    """Runs until the member stops."""
    (port, token), frames = add_token(pid), [frame(kind) for _ in range(8)]
    time.sleep(delay_s)
    with socket.create_connection(("127.0.0.1", port)) as link, suppress(OSError):
        link.sendall(
            f"GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
            "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {'A' * 22}==\r\n\r\n".encode()
        )
        assert b" 101 " in link.recv(4096), "the member did not take the token"
        threading.Thread(target=read_answers, args=(link,), daemon=True).start()
        while True:
            link.sendall(b"".join(frames))


def read_answers(link: socket.socket) -> None:
    with suppress(OSError):
        print("first answer to the junk:", link.recv(1 << 16)[:24].hex())
        while link.recv(1 << 16):
            pass
