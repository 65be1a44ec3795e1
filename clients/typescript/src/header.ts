/** Snapshot headers of both versions, and their hashes. */

import * as P from "micro-packed";
import { z } from "zod";

import { Amount, fromJson, Hex32, Total, U32, U64 } from "./json.js";
import { rootOfLeaves } from "./merkle.js";
import { HASH, hashOf, list, option } from "./wire.js";

const WholeHeader = z.object({
  head: Hex32,
  number: U64,
  previous: Hex32,
  inputs: Hex32,
  transfer_count: U32,
  transfers_root: Hex32,
  ledger_height: U64,
  time_ms: U64,
  member_totals: z.array(Amount),
  other_owners: z.object({ total: Amount, count: U64, root: Hex32 }),
  deposits: z.object({ count: U64, total: Total, approved: Hex32 }),
  withdrawals: z.object({ count: U64, total: Total, first_unpaid: U64, unpaid: Hex32 }),
  checkpoint: z.object({ number: U64, digest: Hex32 }),
  last: z.boolean(),
});

export const Header = z.discriminatedUnion("version", [
  WholeHeader.extend({ version: z.literal(1), manifest: z.never().optional() }),
  WholeHeader.extend({
    version: z.literal(2),
    manifest: Hex32,
    record: Hex32,
    time_fall: z.object({ number: U64, peak_ms: U64 }).optional(),
  }),
]);
export type Header = z.output<typeof Header>;

export const parseHeader = (json: string): Header => fromJson(Header, json);

/** A version 2 header with no amounts in it. */
const PublicHeader = z.object({
  head: Hex32,
  number: U64,
  previous: Hex32,
  manifest: Hex32,
  time_ms: U64,
  transfer_count: U32,
  transfers_root: Hex32,
  totals_root: Hex32,
  hidden: Hex32,
});

export const ShownHeader = z.union([Header, PublicHeader]);
export type ShownHeader = z.output<typeof ShownHeader>;

const LAST_FIELDS = {
  other_owners: P.struct({ total: P.U64LE, count: P.U64LE, root: HASH }),
  deposits: P.struct({ count: P.U64LE, total: P.U128LE, approved: HASH }),
  withdrawals: P.struct({ count: P.U64LE, total: P.U128LE, first_unpaid: P.U64LE, unpaid: HASH }),
  checkpoint: P.struct({ number: P.U64LE, digest: HASH }),
  last: P.bool,
};
const HEADER_V1 = P.struct({
  version: P.U8,
  head: HASH,
  number: P.U64LE,
  previous: HASH,
  inputs: HASH,
  transfer_count: P.U32LE,
  transfers_root: HASH,
  ledger_height: P.U64LE,
  time_ms: P.U64LE,
  member_totals: list(P.U64LE),
  ...LAST_FIELDS,
});
const HIDDEN = P.struct({
  inputs: HASH,
  record: HASH,
  time_fall: option(P.struct({ number: P.U64LE, peak_ms: P.U64LE })),
  ledger_height: P.U64LE,
  ...LAST_FIELDS,
});
const SUMMARY = P.struct({
  manifest: HASH,
  time_ms: P.U64LE,
  transfer_count: P.U32LE,
  transfers_root: HASH,
  totals_root: HASH,
  hidden: HASH,
});
const CHAINED = P.tuple([P.U8, HASH, P.U64LE, HASH, HASH]);
const TOTAL_SALT = P.tuple([HASH, P.U32LE]);
const TOTAL = P.tuple([HASH, P.U64LE]);

export function headerHash(header: ShownHeader): string {
  if ("version" in header && header.version === 1) return hashOf("header", HEADER_V1, header);
  const summary = hashOf("summary", SUMMARY, "version" in header ? summarize(header) : header);
  return chainedHash(header.head, header.number, header.previous, summary);
}

function summarize(header: Extract<Header, { version: 2 }>) {
  const leaves = header.member_totals.map((total, member) =>
    hashOf("total", TOTAL, [hashOf("total salt", TOTAL_SALT, [header.inputs, member]), total]),
  );
  const hidden = hashOf("hidden", HIDDEN, { ...header, time_fall: header.time_fall ?? null });
  return { ...header, totals_root: rootOfLeaves(leaves), hidden };
}

export function chainedHash(head: string, number: bigint, previous: string, summary: string) {
  return hashOf("header", CHAINED, [2, head, number, previous, summary]);
}
