"""A member's status. docs/openapi.yaml describes each field."""

from typing import Literal

from .model import Amount, Hex32, Model, Total
from .units import Unit

Condition = Literal[
    "recovering", "opening", "saving", "stalled", "halted", "closing", "settled", "paid_out"
]


class LedgerStatus(Model):
    height: int
    final_height: int
    block_ms: int
    lag_ms: int
    fuel: Amount
    has_dispute_reserve: bool
    needs_fuel: bool
    deposits_waiting: Total
    deposits_uncredited: int
    window_blocks_left: int | None
    closes_in_blocks: int | None
    is_lost: bool
    offers_fail: bool
    closed_on: int | None = None
    exit_fuel_lacking: Total | None = None
    is_close_stale: bool | None = None
    paid_height: int | None


class AssetStatus(Unit):
    exit_amount: Amount
    withdrawals_in_transit: Total
    deposits_waiting: Total


class Debt(Model):
    member: int
    what: str


class PeerReport(Model):
    member: int
    can_vote: bool
    owed: tuple[Debt, ...]
    closes_in_blocks: int | None


class Lateness(Model):
    member: int
    last_percent: int
    by_us: int


class Slowness(Model):
    members: tuple[int, ...]
    delay_us: int
    first_ago_us: int
    last_ago_us: int


class Spell(Model):
    hold_up: str
    members: tuple[str, ...]
    began_ago_ms: int
    ended_ago_ms: int | None
    wait_ms: float


class Lane(Model):
    member: int
    entries: int
    withdrawals: int
    can_add_entry: bool
    can_withdraw: bool
    records_left: int


class Upgrade(Model):
    release: str | None = None
    waiting_for: tuple[int, ...] = ()
    obstacle: str | None = None


class Amendment(Model):
    manifest: Hex32
    step: str
    waiting_for: tuple[int, ...]
    obstacle: str | None
    refuses_transfers: bool


class StayList(Model):
    stayers: tuple[int, ...]
    ordered_by: tuple[int, ...]


class Stay(Model):
    lists: tuple[StayList, ...]
    signed_by: tuple[int, ...]
    obstacle: str | None
    height: int | None


class Life(Model):
    stays: int
    id: Hex32
    first_snapshot: int
    paid_out: tuple[Hex32, ...]


class Unheard(Model):
    peers: tuple[int, ...]
    watchtower: bool


class Closer(Model):
    member: int
    why: str


class GroupNode(Model):
    name: str
    role: str
    lag_rounds: int | None
    trouble: str | None


class GroupStatus(Model):
    node: str
    role: str
    term: int
    has_slack: bool
    is_tower_out: bool
    pair: tuple[str, ...]
    nodes: tuple[GroupNode, ...]
    retired: tuple[str, ...]


class Recent(Model):
    saved_per_s: float
    p50_ms: float | None
    p99_ms: float | None
    read_p50_ms: float | None = None
    read_p99_ms: float | None = None


class Stage(Model):
    stage: str
    rounds: int
    total_us: int


class DiskSpace(Model):
    free_bytes: int
    total_bytes: int


class HistoryStatus(Model):
    since_ms: int | None
    written_through: int
    missing_snapshots: int
    bytes: int
    stored_bytes: int | None
    days_until_full: float | None
    troubles: tuple[str, ...]
    may_have_lost_records: bool
    unerased_bytes: int | None = None
    are_figures_old: bool | None = None


class Countdown(Model):
    tone: str | None = None
    title: str | None = None
    note: str | None = None


class Summary(Model):
    tone: str
    headline: str
    sentences: tuple[str, ...]
    countdown: Countdown | None
    situation: str | None = None
    awaited: tuple[int, ...] = ()
    wait_ms: float | None = None
    spells: tuple[str, ...] = ()


class Status(Model):
    head: Hex32
    member: int
    members: int
    condition: Condition
    halted: str | None
    obstacle: str | None
    waiting_for: tuple[int, ...]
    owed: tuple[Debt, ...]
    peer_reports: tuple[PeerReport, ...]
    unreachable: tuple[int, ...]
    lateness: tuple[Lateness, ...] = ()
    slowness: Slowness | None = None
    round_us: int | None = None
    spells: tuple[Spell, ...] = ()
    stall_ms: int
    signed: int
    certified: int | None
    saved: int
    history_from: int
    snapshot_height: int
    ledger: LedgerStatus | None
    entries: int
    lanes: tuple[Lane, ...] = ()
    open_transfers: int
    exit_amount: Amount
    """Not known, and 0, while `exit_snapshot` is None."""
    exit_snapshot: int | None = None
    membership: str | None = None
    fanout_pages: int
    withdrawals_in_transit: Total
    proposes_end: bool
    peers_proposing_end: tuple[int, ...] = ()
    fuel_address: str | None = None
    edition: int | None = None
    release: str | None = None
    upgrade: Upgrade | None = None
    awaited_release: str | None = None
    amendment: Amendment | None = None
    stay: Stay | None = None
    life: Life | None = None
    close_held_by: str | None = None
    unheard: Unheard | None = None
    has_no_snapshot: bool | None = None
    is_tower_out: bool | None = None
    close_waits_for_ledger: bool | None = None
    closed_by: tuple[Closer, ...]
    group: GroupStatus | None
    version: str
    recent: Recent
    names: tuple[str | None, ...] = ()
    link_bytes_sent: int | None = None
    stages: tuple[Stage, ...] = ()
    disk: DiskSpace | None
    history: HistoryStatus
    shares_fuel_key: bool | None = None
    is_limited: bool
    """The token has `accounts`, so the firm's and the head's figures are zeroed."""
    is_leaderless: bool
    summary: Summary
    assets: tuple[AssetStatus, ...] = ()
