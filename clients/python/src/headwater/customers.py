"""What a wallet service says of sub-accounts. docs/wallet-openapi.yaml describes each field."""

from typing import Literal

from pydantic import AwareDatetime

from .model import Amount, Hex32, Model, VouchedAddress
from .trades import Sum
from .units import Unit

Scope = Literal["read", "pay"]


class SubAccount(Model):
    """Hand `address` to those who are to pay this customer."""

    account: str
    sub: int
    address: VouchedAddress
    available: Amount | None = None
    """Of the coin. Only where it is looked up or listed, and a member has answered."""
    assets: tuple[Sum, ...] | None = None
    """The same for each other asset."""
    token_scope: Scope | None
    id_prefix: str

    def is_of(self, account: str | None, sub: int) -> bool:
        return self.sub == sub and account in (None, self.account)


class SubAccounts(Model):
    sub_accounts: tuple[SubAccount, ...]
    next: int | None = None

    def are(self, account: str | None, subs: list[int]) -> bool:
        pairs = zip(self.sub_accounts, subs, strict=True)
        return len(self.sub_accounts) == len(subs) and all(
            it.is_of(account, sub) for it, sub in pairs
        )


class SubAccountToken(Model):
    """The wallet shows `token` only once. Its holder's ids must start with `id_prefix`."""

    token: str
    scope: Scope
    id_prefix: str
    account: str
    sub: int

    def is_of(self, account: str | None, sub: int) -> bool:
        return self.sub == sub and account in (None, self.account)


class StatementLine(Model):
    kind: Literal[
        "deposit", "received", "moved", "paid", "withdrawn", "offered", "returned", "paid_out"
    ]
    amount: Amount
    balance: Amount | None
    id: str | None
    parties: tuple[VouchedAddress, ...]
    reference: str | None
    transfer: Hex32
    snapshot: int
    time: AwareDatetime


class StatementPage(Unit):
    """Balances are None in a statement that does not begin at the head's start."""

    lines: tuple[StatementLine, ...]
    balance: Amount | None
    next: str
    caught_up: bool
