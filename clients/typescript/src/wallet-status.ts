/** A wallet service's status. docs/wallet-openapi.yaml describes each field. */

import { z } from "zod";

import { Amount, Count, Hex32 } from "./json.js";
import { Condition } from "./status.js";
import { Sum } from "./trades.js";

const Text = z.string();
const Texts = z.record(Text, Text).default({});

const AccountStatus = z.object({
  address: Text,
  /** The one to give to payers. */
  head_address: Text,
  /** Of the coin. `assets` has the others. Null if no member answers. */
  available: Amount.nullable(),
  assets: z.array(Sum).nullish(),
  key: Text.nullish(),
  sub_accounts: Count.optional(),
  free_entries: Count.nullable(),
  queued: Count,
  journal: Text,
  feed_lag_ms: Count.nullish(),
  webhook_lag_ms: Count.nullish(),
  webhook_batch_size: Count.nullish(),
  webhook_cursor: Text.nullable(),
  sub_accounts_cursor: Text.nullish(),
  former_cursors: Texts,
  unlisted_formers: z.array(Text).default([]),
});

const Waits = z.object({
  count: Count,
  sum_ms: Count,
  buckets: z.array(z.object({ up_to_ms: Count, count: Count })),
});

export const WalletStatus = z.object({
  head: Hex32,
  role: Text,
  instance: Text.optional(),
  journal_id: Text.optional(),
  term: Count.optional(),
  book: Text.nullish(),
  book_snapshot: Count.optional(),
  webhook_errors: Texts,
  webhook_places: Texts,
  ledger_height: Count.nullish(),
  member: Text.nullable(),
  condition: Condition.nullable(),
  pending: Count,
  saved: Count,
  cancelled: Count,
  failed: Count,
  waiting: Count.optional(),
  oldest_pending_ms: Count.nullish(),
  waits: Waits.optional(),
  conflicts: Count,
  merges: Count,
  history_gone_until: z.coerce.date().nullable(),
  unread_adoptions: z.array(Hex32).default([]),
  journal_damage: z.array(Text),
  accounts: z.record(Text, AccountStatus),
});
export type WalletStatus = z.output<typeof WalletStatus>;
