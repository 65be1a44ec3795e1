/** A member's status. docs/openapi.yaml describes each field. */

import { z } from "zod";

import { Amount, Count, Hex32, Total } from "./json.js";
import { Unit } from "./units.js";

const [Flag, Text, Members] = [z.boolean(), z.string(), z.array(Count)];
const Debts = z.array(z.object({ member: Count, what: Text }));

export const Condition = z.enum([
  "recovering",
  "opening",
  "saving",
  "stalled",
  "halted",
  "closing",
  "settled",
  "paid_out",
]);

const LedgerStatus = z.object({
  height: Count,
  final_height: Count,
  block_ms: Count,
  lag_ms: Count,
  fuel: Amount,
  has_dispute_reserve: Flag,
  needs_fuel: Flag,
  deposits_waiting: Total,
  deposits_uncredited: Count,
  window_blocks_left: Count.nullable(),
  closes_in_blocks: Count.nullable(),
  is_lost: Flag,
  offers_fail: Flag,
  closed_on: Count.nullish(),
  exit_fuel_lacking: Total.optional(),
  is_close_stale: Flag.optional(),
  paid_height: Count.nullable(),
});

const Lane = z.object({
  member: Count,
  entries: Count,
  withdrawals: Count,
  can_add_entry: Flag,
  can_withdraw: Flag,
  records_left: Count,
});

const Amendment = z.object({
  manifest: Hex32,
  step: Text,
  waiting_for: Members,
  obstacle: Text.nullable(),
  refuses_transfers: Flag,
});

const Stay = z.object({
  lists: z.array(z.object({ stayers: Members, ordered_by: Members })),
  signed_by: Members,
  obstacle: Text.nullable(),
  height: Count.nullable(),
});

const Life = z.object({ stays: Count, id: Hex32, first_snapshot: Count, paid_out: z.array(Hex32) });

const GroupStatus = z.object({
  node: Text,
  role: Text,
  term: Count,
  has_slack: Flag,
  is_tower_out: Flag,
  pair: z.array(Text),
  nodes: z.array(
    z.object({ name: Text, role: Text, lag_rounds: Count.nullable(), trouble: Text.nullable() }),
  ),
  retired: z.array(Text),
});

const HistoryStatus = z.object({
  since_ms: Count.nullable(),
  written_through: Count,
  missing_snapshots: Count,
  bytes: Count,
  stored_bytes: Count.nullable(),
  days_until_full: z.number().nullable(),
  troubles: z.array(Text),
  may_have_lost_records: Flag,
  unerased_bytes: Count.optional(),
  are_figures_old: Flag.optional(),
});

const Spell = z.object({
  hold_up: Text,
  members: z.array(Text),
  began_ago_ms: Count,
  ended_ago_ms: Count.nullable(),
  wait_ms: z.number(),
});

const Summary = z.object({
  tone: Text,
  headline: Text,
  sentences: z.array(Text),
  countdown: z.object({ tone: Text, title: Text, note: Text }).partial().nullable(),
  situation: Text.optional(),
  awaited: Members.default([]),
  wait_ms: z.number().nullish(),
  spells: z.array(Text).default([]),
});

// Peers and file systems choose these numbers, and a wild one must not hide the status.
const Reported = z.coerce.number();

export const Status = z.object({
  head: Hex32,
  member: Count,
  members: Count,
  condition: Condition,
  halted: Text.nullable(),
  obstacle: Text.nullable(),
  waiting_for: Members,
  owed: Debts,
  peer_reports: z.array(
    z.object({
      member: Count,
      can_vote: Flag,
      owed: z.array(z.object({ member: Reported, what: Text })),
      closes_in_blocks: Reported.nullable(),
    }),
  ),
  unreachable: Members,
  lateness: z.array(z.object({ member: Count, last_percent: Count, by_us: Count })).default([]),
  slowness: z
    .object({ members: Members, delay_us: Count, first_ago_us: Count, last_ago_us: Count })
    .nullish(),
  round_us: Count.nullish(),
  spells: z.array(Spell).default([]),
  stall_ms: Count,
  signed: Count,
  certified: Count.nullable(),
  saved: Count,
  history_from: Count,
  snapshot_height: Count,
  ledger: LedgerStatus.nullable(),
  entries: Count,
  lanes: z.array(Lane).default([]),
  open_transfers: Count,
  /** Not known, and 0, while `exit_snapshot` is null. */
  exit_amount: Amount,
  exit_snapshot: Count.nullish(),
  membership: Text.optional(),
  fanout_pages: Count,
  withdrawals_in_transit: Total,
  proposes_end: Flag,
  peers_proposing_end: Members.default([]),
  fuel_address: Text.nullish(),
  edition: Count.optional(),
  release: Text.optional(),
  upgrade: z
    .object({ release: Text, waiting_for: Members, obstacle: Text.nullable() })
    .partial()
    .nullish(),
  awaited_release: Text.nullish(),
  amendment: Amendment.nullish(),
  stay: Stay.nullish(),
  life: Life.nullish(),
  close_held_by: Text.nullish(),
  unheard: z.object({ peers: Members, watchtower: Flag }).nullish(),
  has_no_snapshot: Flag.optional(),
  is_tower_out: Flag.optional(),
  close_waits_for_ledger: Flag.optional(),
  closed_by: z.array(z.object({ member: Count, why: Text })),
  group: GroupStatus.nullable(),
  version: Text,
  recent: z.object({
    saved_per_s: z.number(),
    p50_ms: z.number().nullable(),
    p99_ms: z.number().nullable(),
    read_p50_ms: z.number().nullish(),
    read_p99_ms: z.number().nullish(),
  }),
  names: z.array(Text.nullable()).default([]),
  link_bytes_sent: Count.optional(),
  stages: z.array(z.object({ stage: Text, rounds: Count, total_us: Count })).default([]),
  disk: z.object({ free_bytes: Reported, total_bytes: Reported }).nullable(),
  history: HistoryStatus,
  shares_fuel_key: Flag.optional(),
  /** The token has `accounts`, so the firm's and the head's figures are zeroed. */
  is_limited: Flag,
  is_leaderless: Flag,
  summary: Summary,
  assets: z
    .array(
      Unit.extend({ exit_amount: Amount, withdrawals_in_transit: Total, deposits_waiting: Total }),
    )
    .default([]),
});
export type Status = z.output<typeof Status>;
