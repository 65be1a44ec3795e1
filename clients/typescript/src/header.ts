/** Snapshot headers of every version, and their hashes. */

import { blake3 } from "@noble/hashes/blake3.js";
import { hex } from "@scure/base";
import * as P from "micro-packed";
import { z } from "zod";

import { Amount, fromJson, Hex32, Total, U32, U64 } from "./json.js";
import { parent, rootOfLeaves } from "./merkle.js";
import { HASH, hashOf, list, option, PAIR } from "./wire.js";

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

const AssetTotals = z.object({
  asset: U32,
  member_totals: z.array(Amount),
  other_total: Amount,
  deposited: Total,
  withdrawn: Total,
});

/** How far an amendment has come. */
const Changing = z.discriminatedUnion("step", [
  z.object({ step: z.literal("agreed"), manifest: Hex32, round: U64 }),
  z.object({ step: z.literal("announcing"), next: Hex32 }),
  z.object({ step: z.literal("turning"), next: Hex32, round: U64 }),
  z.object({ step: z.literal("retiring") }),
]);

const LaterHeader = WholeHeader.extend({
  manifest: Hex32,
  record: Hex32,
  time_fall: z.object({ number: U64, peak_ms: U64 }).optional(),
});

export const Header = z.discriminatedUnion("version", [
  WholeHeader.extend({ version: z.literal(1), manifest: z.never().optional() }),
  LaterHeader.extend({ version: z.literal(2) }),
  LaterHeader.extend({
    version: z.literal(3),
    accounts: Hex32,
    assets: z.array(AssetTotals).optional(),
    edition: U32.optional(),
    changing: Changing.optional(),
    landmarks: z.array(Hex32).optional(),
  }),
]);
export type Header = z.output<typeof Header>;

export const parseHeader = (json: string): Header => fromJson(Header, json);

/** A header of version 2 or 3 with no amounts in it. */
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
  /** From version 3 on, the salted root of the accounts' records. */
  accounts: Hex32.optional(),
  /** An amendment was under way, so the header is only as good as a member that stays. */
  changing: z.boolean().optional(),
  landmarks: Hex32.optional(),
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
const EVERY_VERSION = {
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
};
const HEADER_V1 = P.struct({ version: P.U8, ...EVERY_VERSION });
const TIME_FALL = option(P.struct({ number: P.U64LE, peak_ms: P.U64LE }));
const HIDDEN = P.struct({
  inputs: HASH,
  record: HASH,
  time_fall: TIME_FALL,
  ledger_height: P.U64LE,
  ...LAST_FIELDS,
});
const ASSET_TOTALS = P.struct({
  asset: P.U32LE,
  member_totals: list(P.U64LE),
  other_total: P.U64LE,
  deposited: P.U128LE,
  withdrawn: P.U128LE,
});
const HIDDEN_V3 = P.tuple([HIDDEN, list(ASSET_TOTALS)]);
const HIDDEN_AMENDED = P.tuple([HIDDEN, list(ASSET_TOTALS), P.U32LE, option(P.bytes(null))]);
const STEP = P.tuple([P.U8, HASH]);
const STEP_WITH_ROUND = P.tuple([P.U8, HASH, P.U64LE]);
const SUMMARY = P.struct({
  manifest: HASH,
  time_ms: P.U64LE,
  transfer_count: P.U32LE,
  transfers_root: HASH,
  totals_root: HASH,
  hidden: HASH,
});
const SUMMARY_V3 = P.tuple([SUMMARY, HASH]);
const CHANGING_SUMMARY = P.tuple([SUMMARY, option(HASH)]);
const CHAINED = P.tuple([P.U8, HASH, P.U64LE, HASH, HASH]);
const TOTAL_SALT = P.tuple([HASH, P.U32LE]);
const ASSET_SALT = P.tuple([HASH, P.U32LE, P.U32LE]);
const ASSET_ROOTS = list(P.struct({ asset: P.U32LE, root: HASH }));
const TOTAL = P.tuple([HASH, P.U64LE]);

export function readHeader(reader: P.Reader): Header {
  const read = <T>(coder: P.CoderType<T>) => coder.decodeStream(reader);
  const [version, rest] = [reader.byte(), () => read(P.struct(EVERY_VERSION))];
  if (version === 1) return { version, ...rest() };
  const later = {
    manifest: read(HASH),
    record: read(HASH),
    time_fall: read(TIME_FALL) ?? undefined,
  };
  if (version === 2) return { version, ...later, ...rest() };
  if (version !== 3) throw reader.err("no such version");
  const added = { accounts: read(HASH), assets: read(list(ASSET_TOTALS)), edition: read(P.U32LE) };
  const changing = read(P.bool) ? readStep(reader) : undefined;
  return { version, ...later, ...added, changing, landmarks: read(list(HASH)), ...rest() };
}

function readStep(reader: P.Reader): z.output<typeof Changing> {
  const [hash, round] = [() => HASH.decodeStream(reader), () => P.U64LE.decodeStream(reader)];
  switch (reader.byte()) {
    case 0:
      return { step: "agreed", manifest: hash(), round: round() };
    case 1:
      return { step: "announcing", next: hash() };
    case 2:
      return { step: "turning", next: hash(), round: round() };
    case 3:
      return { step: "retiring" };
    default:
      throw reader.err("no such step");
  }
}

export function headerHash(header: ShownHeader): string {
  if ("version" in header && header.version === 1) return hashOf("header", HEADER_V1, header);
  const shown = "version" in header ? summarize(header) : header;
  const accounts = accountsDigest(header);
  const summary = isChanging(header)
    ? hashOf("changing summary", CHANGING_SUMMARY, [shown, accounts ?? null])
    : accounts === undefined
      ? hashOf("summary", SUMMARY, shown)
      : hashOf("summary", SUMMARY_V3, [shown, accounts]);
  const digest = withLandmarks(summary, shown.landmarks);
  return chainedHash(header.head, header.number, header.previous, digest);
}

/** Whether its snapshot applied just the transfers with these ids, in this order. */
export function hasApplied(header: Header, ids: readonly string[]): boolean {
  const salts = blake3.create({ key: hex.decode(header.inputs) });
  const leaves =
    header.version === 1 ? ids : ids.map((id) => parent(hex.encode(salts.xof(32)), id));
  return ids.length === header.transfer_count && rootOfLeaves(leaves) === header.transfers_root;
}

export const landmarksHash = (landmarks: string[] = []): string | undefined =>
  landmarks.length === 0 ? undefined : hashOf("landmarks", list(HASH), landmarks);

export const withLandmarks = (rest: string, landmarks: string | undefined): string =>
  landmarks === undefined ? rest : hashOf("landmarked", PAIR, [rest, landmarks]);

export const isChanging = (header: ShownHeader): boolean =>
  "changing" in header && Boolean(header.changing);

function stepBytes(changing: z.output<typeof Changing>): Uint8Array {
  switch (changing.step) {
    case "agreed":
      return STEP_WITH_ROUND.encode([0, changing.manifest, changing.round]);
    case "announcing":
      return STEP.encode([1, changing.next]);
    case "turning":
      return STEP_WITH_ROUND.encode([2, changing.next, changing.round]);
    case "retiring":
      return Uint8Array.of(3);
  }
}

/** The salted root of the accounts' records. Undefined before version 3. */
export function accountsDigest(header: ShownHeader): string | undefined {
  if (!("version" in header)) return header.accounts;
  if (header.version !== 3) return undefined;
  return hashOf("accounts", PAIR, [hashOf("accounts salt", HASH, header.inputs), header.accounts]);
}

function totalsRoot(header: Extract<Header, { version: 2 | 3 }>): string {
  const salt = (member: number, asset: number) =>
    asset
      ? hashOf("total salt", ASSET_SALT, [header.inputs, member, asset])
      : hashOf("total salt", TOTAL_SALT, [header.inputs, member]);
  const rootOf = (asset: number, totals: bigint[]) => {
    const leaves = totals.map((total, member) =>
      hashOf("total", TOTAL, [salt(member, asset), total]),
    );
    return { asset, root: rootOfLeaves(leaves) };
  };
  const coin = rootOf(0, header.member_totals);
  const rows = header.version === 3 ? (header.assets ?? []) : [];
  const others = rows.map((row) => rootOf(row.asset, row.member_totals));
  return others.length === 0 ? coin.root : hashOf("totals", ASSET_ROOTS, [coin, ...others]);
}

function hiddenHash(header: Extract<Header, { version: 2 | 3 }>): string {
  const fields = { ...header, time_fall: header.time_fall ?? null };
  if (header.version === 2) return hashOf("hidden", HIDDEN, fields);
  const { assets = [], edition = 0, changing } = header;
  if (edition === 0 && changing === undefined) return hashOf("hidden", HIDDEN_V3, [fields, assets]);
  const step = changing === undefined ? null : stepBytes(changing);
  return hashOf("hidden", HIDDEN_AMENDED, [fields, assets, edition, step]);
}

function summarize(header: Extract<Header, { version: 2 | 3 }>) {
  const landmarks = landmarksHash(header.version === 3 ? header.landmarks : []);
  return { ...header, totals_root: totalsRoot(header), hidden: hiddenHash(header), landmarks };
}

export function chainedHash(head: string, number: bigint, previous: string, summary: string) {
  return hashOf("header", CHAINED, [2, head, number, previous, summary]);
}
