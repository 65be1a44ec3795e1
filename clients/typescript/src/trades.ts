/** Offers and reservations as a wallet service has them. See docs/build/assets.md. */

import { z } from "zod";

import { Amount, Hex32 } from "./json.js";
import { Unit } from "./units.js";

export const Sum = Unit.extend({ amount: Amount });
export type Sum = z.output<typeof Sum>;

export const Terms = Sum.extend({
  entry: Hex32,
  maker: z.string(),
  taker: z.string(),
  price: Sum.nullable(),
  /** The last height of the main ledger at which its taker can end it. */
  until: Amount.nullable(),
});
/** An offer, or with no price a reservation. Keep it whole: a `Decision` names all of it. */
export type Terms = z.output<typeof Terms>;

/** An order that ends an offer or a reservation. */
export interface Decision {
  id: string;
  offer: Terms;
  /** Only for a capture of a part. */
  amount?: bigint;
  reference?: string;
  valid_until?: number;
  created_at?: Date;
}

export const Offers = z.object({ offers: z.array(Terms), next: z.string().nullable() });
export const Balances = z.object({ balances: z.array(Sum) });
