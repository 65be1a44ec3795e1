/** What a member answers. docs/openapi.yaml describes each field. */

import { z } from "zod";

import { Amount, Count, Hex32, Reference, Total, U64 } from "./json.js";
import { Body, Offer, Output } from "./transfer.js";
import { Unit } from "./units.js";

/** The coin's amounts come with no unit. */
const Sum = Unit.partial().extend({ amount: Amount });

const answer = { id: Hex32.optional(), message: z.string() };
const final = { ...answer, final: z.literal(true) };
const open = { ...answer, final: z.literal(false) };

export const Answer = z.discriminatedUnion("outcome", [
  z.object({ ...final, outcome: z.literal("saved"), snapshot: Count }),
  z.object({
    ...final,
    outcome: z.literal("rejected"),
    code: z.string(),
    spent_by: Hex32.optional(),
  }),
  z.object({
    ...open,
    outcome: z.literal("refused"),
    code: z.string(),
    can_retry: z.boolean(),
    retry_after_ms: Count.optional(),
  }),
  z.object({ ...open, outcome: z.enum(["pending", "unknown"]), code: z.string().optional() }),
]);
/** Only `saved` and `rejected` are final. After any other, the transfer may yet be saved. */
export type Answer = z.output<typeof Answer>;

/** What an account or a sub-account lacks for its part of a whole batch. */
const Shortfall = z.object({
  account: z.string(),
  sub: Count.optional(),
  /** Left out for the coin. */
  unit: Unit.optional(),
  has: Total,
  needs: Total,
});

const Problem = z.object({
  code: z.string(),
  head: Hex32.optional(),
  message: z.string(),
  waiting_for: z.array(Count).optional(),
  history_from: Count.optional(),
  history_from_ms: z.coerce.number().optional(),
  /** The member's word, with no proof. */
  answer: Answer.optional(),
  resume_from: z.string().optional(),
  /** The place of the order that it is about, in the caller's list. */
  index: Count.optional(),
  short: z.array(Shortfall).optional(),
});
export type Problem = z.output<typeof Problem>;

export const ErrorBody = z.object({ error: Problem });

const SumAt = Sum.extend({ snapshot: Count });

export const OwnerBalance = SumAt.extend({ owner: Hex32 });
export type OwnerBalance = z.output<typeof OwnerBalance>;

export const Balance = SumAt.extend({
  address: z.string(),
  entries: Count,
  /** After the settlement: its open offers, which were paid out with `amount`. */
  returned: Amount.optional(),
});
export type Balance = z.output<typeof Balance>;

export const SavedBalance = SumAt.extend({ may_be_outdated: z.boolean() });
export type SavedBalance = z.output<typeof SavedBalance>;

const Unspent = z.object({ id: Hex32, amount: Amount });
export type Unspent = z.output<typeof Unspent>;

export const Entries = z.object({
  snapshot: Count,
  entries: z.array(Unspent),
  next: z.string().nullable(),
});
export type Entries = z.output<typeof Entries>;

export const Origins = z.object({ bodies: z.array(Reference), before: Count.nullable() });

const OpenOffer = Sum.extend({ entry: Hex32, maker: z.string(), offer: Offer });
/** One that nobody has spent. It may have lapsed. */
export type OpenOffer = z.output<typeof OpenOffer>;

export const OpenOffers = z.object({
  snapshot: Count,
  offers: z.array(OpenOffer),
  /** Once the head has settled none is open, and these went back to their makers. */
  returned: z.array(OpenOffer).default([]),
  returned_ms: Count.optional(),
  next: z.string().nullable(),
});
export type OpenOffers = z.output<typeof OpenOffers>;

const Movement = Sum.extend({
  cursor: z.string(),
  snapshot: Count,
  // The members' clocks set this, and a wild one must not stop the feed.
  time_ms: z.coerce.number(),
  id: Hex32,
  address: z.string(),
});
const offered = { entry: Hex32, maker: z.string(), offer: Offer };
const paid = { reference: Reference, from: z.array(z.string()) };

export const Payment = z.discriminatedUnion("kind", [
  Movement.extend({ kind: z.literal("deposit"), number: Count, entry: Hex32 }),
  Movement.extend({ kind: z.literal("received"), entry: Hex32, ...paid }),
  Movement.extend({ kind: z.literal("change"), entry: Hex32, reference: Reference }),
  Movement.extend({ kind: z.literal("spent"), inputs: z.array(Hex32), outputs: z.array(Output) }),
  Movement.extend({
    kind: z.literal("withdrawal"),
    number: Count,
    place: Count.optional(),
    ...paid,
  }),
  Movement.extend({ kind: z.literal("offered"), ...offered, reference: Reference }),
  Movement.extend({ kind: z.literal("offer_ended"), ...offered, by: z.string(), returned: Amount }),
  Movement.extend({
    kind: z.literal("returned"),
    entry: Hex32,
    reference: Reference,
    offer_entry: Hex32,
  }),
]);
/** One movement. Only `received` and `deposit` are new money. */
export type Payment = z.output<typeof Payment>;

export const Payments = z.object({
  payments: z.array(Payment),
  next: z.string(),
  caught_up: z.boolean(),
});
export type Payments = z.output<typeof Payments>;

const SavedLink = z.object({
  snapshot: Count,
  time_ms: z.coerce.number(),
  first_withdrawal: Count.nullable(),
  body: Body,
});
/** `checkLinks` ties `body` to its book. The rest is the member's word. */
export type SavedLink = z.output<typeof SavedLink>;

export const Links = z.object({ links: z.array(SavedLink), caught_up: z.boolean() });

export const Progress = z.object({
  final: z.boolean(),
  stage: z.enum(["not_on_ledger", "locked", "absorbed", "credited", "refunded"]).optional(),
  paid: z.boolean().optional(),
  id: Hex32.optional(),
  deadline: U64.nullish(),
  number: Count.optional(),
  entry: Hex32.optional(),
});
/** Of a deposit, which has a `stage`, or of a withdrawal, which has `paid`. */
export type Progress = z.output<typeof Progress>;
