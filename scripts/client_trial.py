#!/usr/bin/env python3
"""Times the Python and TypeScript clients and the commands, on a devnet.

`scripts/speed-table clients` runs it, with the binary.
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
from itertools import pairwise
from pathlib import Path
from typing import Any

from headwater import (
    Address,
    Client,
    Order,
    Output,
    Report,
    Saved,
    SecretKey,
    Wallet,
    WalletService,
)

BINARY = sys.argv[1]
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
    client = Client(member["url"], Path(member["token_file"]).read_text(), own_member=True)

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


def time_customers(service: WalletService) -> str:
    """Each has an address of its own, so no cache of parsed addresses helps."""
    cursor, marks = service.incoming("now").next, [time.perf_counter()]
    subs = service.open_sub_accounts(range(1, BATCH + 1))
    marks.append(time.perf_counter())
    reports = service.pay_all([Order(id=f"py-{it.sub}", to=it.address, amount=1) for it in subs])
    assert all(isinstance(it, Report) and it.status == "saved" for it in reports)
    marks.append(time.perf_counter())
    unseen = {it.sub for it in subs}
    while unseen:
        page = service.incoming(cursor, sub="all")
        unseen -= {it.sub for it in page.payments if it.sub}
        cursor = page.next
    marks.append(time.perf_counter())
    rates = (BATCH / (end - start) for start, end in pairwise(marks))
    return "customers opened {:.0f}/s, paid {:.0f}/s, credited {:.0f}/s".format(*rates)


def time_commands(member: Any, ledger: str, folder: Path) -> str:
    node = [f"--url={member['url']}", f"--token-file={member['token_file']}"]
    payer = [f"--key={member['key_file']}", f"--manifest={member['manifest_file']}"]
    payer += [f"--ledger={ledger}"]
    payee, own = Address.of(SecretKey.generate().public), member["address"]

    def run(*arguments: str) -> None:
        subprocess.run([BINARY, *arguments, *node], check=True, capture_output=True, cwd=folder)

    def pay_with_id() -> None:
        run("pay", payee, "1", f"--id={secrets.token_hex(16)}", *payer)

    rows = (f"wage-{it},{payee.sub_account(it)},{it % 9 + 1}\n" for it in range(1, BATCH + 1))
    (folder / "wages.csv").write_text("id,to,amount\n" + "".join(rows))
    waits = {
        "balance": median_ms(lambda: run("balance", own), 9),
        "pay": median_ms(lambda: run("pay", payee, "1", *payer), 9),
        "pay --id": median_ms(pay_with_id, 9),
        "pay --csv": median_ms(lambda: run("pay", "--csv=wages.csv", *payer), 1),
        "pay --id after it": median_ms(pay_with_id, 9),
        "statement": median_ms(lambda: run("statement", own, "--own-member", *payer[1:]), 3),
    }
    return ", ".join(f"{name} {wait} ms" for name, wait in waits.items())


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
            print("python", time_customers(service), flush=True)

            sizes = {"payments": PAYMENTS, "callers": CALLERS, "batch": BATCH}
            trial = {"member": payer, "payee": payee, "url": url, "tokenFile": token_file} | sizes
            script = Path(__file__).with_suffix(".js")
            subprocess.run(
                ["node", script], env=os.environ | {"TRIAL": json.dumps(trial)}, check=True
            )
        print("commands", time_commands(payer, net["ledger_url"], Path(name)))


if __name__ == "__main__":
    main()
