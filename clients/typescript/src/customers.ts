/** What a wallet service says of sub-accounts. docs/wallet-openapi.yaml describes each field. */

import { z } from "zod";

import { Amount, Count, Hex32 } from "./json.js";
import { Sum } from "./trades.js";
import { Unit } from "./units.js";

const Scope = z.enum(["read", "pay"]);
export type Scope = z.output<typeof Scope>;

export const SubAccount = z.object({
  account: z.string(),
  sub: Count,
  address: z.string(),
  /** Of the coin. Only where it is looked up or listed, and a member has answered. */
  available: Amount.nullish(),
  /** The same for each other asset. */
  assets: z.array(Sum).nullish(),
  token_scope: Scope.nullable(),
  id_prefix: z.string(),
});
/** Hand `address` to those who are to pay this customer. */
export type SubAccount = z.output<typeof SubAccount>;

export const SubAccounts = z.object({ sub_accounts: z.array(SubAccount), next: Count.nullish() });

export const SubAccountToken = z.object({
  token: z.string(),
  scope: Scope,
  id_prefix: z.string(),
  account: z.string(),
  sub: Count,
});
/** The wallet shows `token` only once. Its holder's ids must start with `id_prefix`. */
export type SubAccountToken = z.output<typeof SubAccountToken>;

export const StatementPage = Unit.partial().extend({
  lines: z.array(
    z.object({
      kind: z.enum([
        "deposit",
        "received",
        "moved",
        "paid",
        "withdrawn",
        "offered",
        "returned",
        "paid_out",
      ]),
      amount: Amount,
      balance: Amount.nullable(),
      id: z.string().nullable(),
      parties: z.array(z.string()),
      reference: z.string().nullable(),
      transfer: Hex32,
      snapshot: Count,
      time: z.coerce.date(),
    }),
  ),
  balance: Amount.nullable(),
  next: z.string(),
  caught_up: z.boolean(),
});
/** Balances are null in a statement that does not begin at the head's start. */
export type StatementPage = z.output<typeof StatementPage>;
