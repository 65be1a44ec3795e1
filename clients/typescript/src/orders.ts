/** Orders to a wallet service, what becomes of them, and new money. */

import { z } from "zod";

import { ensure } from "./errors.js";
import { Amount, Count, Hex32 } from "./json.js";
import { ErrorBody } from "./replies.js";
import { Terms } from "./trades.js";
import { Unit } from "./units.js";

/** Keep `created_at` with the order, as every resend must have the same. */
export interface Order {
  id: string;
  amount: bigint;
  /** Its code. With none, the coin. */
  asset?: string;
  to?: string;
  reference?: string;
  account?: string;
  /** Pays from that sub-account. */
  sub?: number;
  created_at?: Date;
  /** A height of the main ledger. If it passes first, the order fails with `expired`. */
  valid_until?: number;
  price?: { amount: bigint; asset: string };
  /** For an offer or a reservation: the last height at which `to` can take it. */
  until?: number;
  /** For a withdrawal: it may share a list with others. */
  bulk?: boolean;
  /** In a batch, unless it is a payment. For example, `withdrawal`. */
  kind?: string;
}

export function textOf(value: object): string {
  // JSON has null for NaN, infinities and invalid dates, and a wallet reads null as "not given".
  function checked(this: Record<string, unknown>, name: string, field: unknown) {
    const given = this[name];
    const isLost =
      (typeof given === "number" || given instanceof Date) && !Number.isFinite(Number(given));
    ensure(!isLost, "NotANumber", `\`${name}\` is not a valid number or date`);
    // A wallet would take that for bad JSON, and could not say whose it is.
    const isCut = typeof field === "string" && /\p{Surrogate}/u.test(field);
    ensure(!isCut, "Text", `\`${name}\` has half of a character, as when \`slice\` cuts an emoji`);
    return typeof field === "bigint" ? String(field) : field;
  }
  return JSON.stringify(value, checked);
}

export const Report = z.object({
  id: z.string().optional(),
  head: Hex32.optional(),
  earlier_head: Hex32.optional(),
  /** `unknown` is no wallet's: a call for many orders has had no report of this one. */
  status: z.enum(["pending", "saved", "cancelled", "failed", "stopped", "unknown"]),
  final: z.boolean(),
  message: z.string(),
  from: z.string().optional(),
  sub: Count.optional(),
  to: z.string().optional(),
  amount: Amount.optional(),
  /** Left out for the coin. */
  unit: Unit.optional(),
  offer: Terms.optional(),
  reference: z.string().optional(),
  kind: z.string().optional(),
  withdrawal: z.boolean().optional(),
  transfer: Hex32.optional(),
  snapshot: Count.optional(),
  payout: z
    .object({
      final: z.boolean(),
      number: Count.optional(),
      /** In its list, if it is in one. */
      place: Count.optional(),
      entry: Hex32.optional(),
    })
    .optional(),
  code: z.string().optional(),
  /** Transfers by which another holder of the keys has paid under this id. */
  other_payments: z.array(Hex32).optional(),
});
/** Until it is `final`, send the same order again, and never pay another way. */
export type Report = z.output<typeof Report>;

export const Refused = ErrorBody.extend({ id: z.string() });
/** The error that one order of a batch would have thrown alone. */
export type Refused = z.output<typeof Refused>;

export const Incoming = Unit.partial().extend({
  entry: Hex32,
  account: z.string(),
  sub: Count.optional(),
  kind: z.enum(["received", "deposit", "sweep", "gap", "offered", "offer_ended"]),
  offer: Terms.optional(),
  outcome: z
    .enum(["accepted", "declined", "captured", "released", "retracted", "lapsed"])
    .optional(),
  returned: Amount.optional(),
  amount: Amount,
  from: z.array(z.string()),
  /** Null if it is empty or is not text. */
  reference: z.string().nullable(),
  reference_hex: z.string(),
  transfer: Hex32,
  snapshot: Count,
  time: z.coerce.date(),
  cursor: z.string(),
});
/** Credit each `entry` once, if its `kind` is `received` or `deposit`. */
export type Incoming = z.output<typeof Incoming>;

const Page = z.object({ next: z.string(), caught_up: z.boolean() });
export const Reports = Page.extend({ payments: z.array(Report) });
export type Reports = z.output<typeof Reports>;

export const IncomingPage = Page.extend({
  payments: z.array(Incoming),
  left_out: z.array(z.string()).default([]),
});
export type IncomingPage = z.output<typeof IncomingPage>;

export const BatchReport = z.object({ payments: z.array(z.union([Report, Refused])) });
