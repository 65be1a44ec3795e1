#!/usr/bin/env python3
"""Times payments through the Python and TypeScript clients and the wallet service, on a devnet.

`scripts/speed-table clients` runs it, with the binary and the wallet's `load` example.
"""

import json
import os
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from headwater import Address, Client, Order, Output, Saved, SecretKey, Wallet, WalletService
from headwater.service import Report

BINARY, LOAD = sys.argv[1:]
MEMBERS = 3
PAYMENTS = 200
CALLERS = 16
BATCH = 10_000


@contextmanager
def serving(*arguments: str) -> Iterator[Any]:
    """Runs a command of `headwater`, and gives what it prints once it is ready."""
    command = [BINARY, "--json", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            assert process.stdout
            yield json.loads(process.stdout.readline())
        finally:
            process.terminate()


def median_ms(call: Callable[[], object], count: int = PAYMENTS) -> str:
    def timed() -> float:
        began = time.perf_counter()
        call()
        return time.perf_counter() - began

    return f"{statistics.median(timed() for _ in range(count)) * 1e3:.1f}"


def time_python(member: Any, payee: Address, service: WalletService) -> str:
    client = Client(member["url"], Path(member["token_file"]).read_text())

    def pay(wallet: Wallet, amount: int = 1, address: Address = payee) -> None:
        transfer = wallet.prepare(Output(amount=amount, address=address))
        assert isinstance(client.deliver(transfer), Saved)

    def order() -> Order:
        return Order(id=secrets.token_hex(16), to=payee, amount=1)

    wallet = Wallet(client, SecretKey.from_file(member["key_file"]))
    one = median_ms(lambda: pay(wallet))
    callers = [Wallet(client, SecretKey.generate()) for _ in range(CALLERS)]
    for caller in callers:
        pay(wallet, PAYMENTS, caller.address)
    began = time.perf_counter()
    with ThreadPoolExecutor(CALLERS) as pool:
        list(pool.map(lambda it: median_ms(lambda: pay(it), PAYMENTS // 4), callers))
    many = CALLERS * PAYMENTS // 4 / (time.perf_counter() - began)

    served = median_ms(lambda: service.pay(order()))
    began = time.perf_counter()
    reports = service.pay_all([order() for _ in range(BATCH)])
    batch = BATCH / (time.perf_counter() - began)
    assert all(isinstance(report, Report) and report.status == "saved" for report in reports)
    return f"{one} ms, {many:.0f}/s; by the service {served} ms, {batch:.0f}/s"


def main() -> None:
    with tempfile.TemporaryDirectory() as name, serving("devnet", f"--members={MEMBERS}") as net:
        payer, desk, _ = net["members"]
        payee, config = Address.of(SecretKey.generate().public), Path(name, "wallet.toml")
        files = {key: json.dumps(value) for key, value in desk.items()}
        files["ledger"] = json.dumps(net["ledger_url"])
        config.write_text(
            'journal = "journal"\nmanifest = {manifest_file}\naccounts.desk.key = {key_file}\n'
            "members = [{{ url = {url}, token_file = {token_file} }}]\n"
            'ledger = {ledger}\napi.listen = "127.0.0.1:0"\n'
            'api.tokens = [{{ file = {token_file}, scope = "pay" }}]\n'.format_map(files)
        )
        init = [BINARY, "wallet", "init", "--first", f"--config={config}"]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        with serving("wallet", "serve", f"--config={config}") as wallet:
            url, token_file = wallet["url"], desk["token_file"]
            service = WalletService(url, Path(token_file).read_text())
            print("python", time_python(payer, payee, service), flush=True)

            sizes = {"payments": PAYMENTS, "callers": CALLERS, "batch": BATCH}
            trial = {"member": payer, "payee": payee, "url": url, "tokenFile": token_file} | sizes
            script = Path(__file__).with_suffix(".js")
            subprocess.run(
                ["node", script], env=os.environ | {"TRIAL": json.dumps(trial)}, check=True
            )

            for per_s, connections in [(5000, 512), (20_000, 2048)]:
                print("wallet", end=" ", flush=True)
                load = [
                    f"--url={url}",
                    f"--token-file={token_file}",
                    f"--to={payee}",
                    "--seconds=4",
                ]
                load += [f"--per-s={per_s}", f"--connections={connections}"]
                subprocess.run([LOAD, *load], check=True)


if __name__ == "__main__":
    main()
