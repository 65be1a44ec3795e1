"""A wallet service's status. docs/wallet-openapi.yaml describes each field."""

from pydantic import AwareDatetime, Field

from .model import Amount, Hex32, Model, VouchedAddress
from .status import Condition
from .trades import Sum


class AccountStatus(Model):
    address: VouchedAddress
    head_address: VouchedAddress
    """The one to give to payers."""
    available: Amount | None
    """Of the coin. `assets` has the others. None if no member answers."""
    assets: tuple[Sum, ...] | None = None
    key: str | None = None
    sub_accounts: int | None = None
    free_entries: int | None
    queued: int
    journal: str
    feed_lag_ms: int | None = None
    webhook_lag_ms: int | None = None
    webhook_batch_size: int | None = None
    webhook_cursor: str | None
    sub_accounts_cursor: str | None = None
    former_cursors: dict[str, str] = Field(default_factory=dict)
    unlisted_formers: tuple[VouchedAddress, ...] = ()


class WaitBucket(Model):
    up_to_ms: int
    count: int


class Waits(Model):
    count: int
    sum_ms: int
    buckets: tuple[WaitBucket, ...]


class WalletStatus(Model):
    head: Hex32
    role: str
    instance: str | None = None
    journal_id: str | None = None
    term: int | None = None
    book: str | None = None
    book_snapshot: int | None = None
    webhook_errors: dict[str, str] = Field(default_factory=dict)
    webhook_places: dict[str, str] = Field(default_factory=dict)
    ledger_height: int | None = None
    member: str | None
    condition: Condition | None
    pending: int
    saved: int
    cancelled: int
    failed: int
    waiting: int | None = None
    oldest_pending_ms: int | None = None
    waits: Waits | None = None
    conflicts: int
    merges: int
    history_gone_until: AwareDatetime | None
    unread_adoptions: tuple[Hex32, ...] = ()
    journal_damage: tuple[str, ...]
    accounts: dict[str, AccountStatus]
