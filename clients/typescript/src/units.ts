/** What an asset is called, and how people write its amounts. */

import { z } from "zod";

import { ensure } from "./errors.js";
import { U32, U8 } from "./json.js";
import { MAX_AMOUNT } from "./wire.js";

export const Unit = z.object({ asset: U32, code: z.string(), decimals: U8 });
/** Amounts count its smallest part everywhere but in text for people. */
export type Unit = z.output<typeof Unit>;

export const COIN: Unit = { asset: 0, code: "COIN", decimals: 0 };

/** Such as `12.50 EUR`. The coin's amounts are bare numbers, and replies leave its unit out. */
export function showAmount(amount: bigint, { asset, code, decimals = 0 }: Partial<Unit>): string {
  const digits = String(amount < 0n ? -amount : amount).padStart(decimals + 1, "0");
  const point = digits.length - decimals;
  const number = `${amount < 0n ? "-" : ""}${digits.slice(0, point)}${decimals ? "." : ""}${digits.slice(point)}`;
  return asset ? `${number} ${code ?? `of asset ${asset}`}` : number;
}

/** Reads a number that a person wrote. Throws `Invalid` if it could mean two amounts. */
export function parseAmount(text: string, unit: Unit): bigint {
  const [number, whole = "", fraction = ""] =
    /^([0-9]{1,40})(?:\.([0-9]+))?$/.exec(text.trim()) ?? [];
  ensure(
    number !== undefined,
    "Amount",
    "write the amount in digits, with no sign, comma or space",
  );
  ensure(fraction.length <= unit.decimals, "Amount", `${unit.code} has ${unit.decimals} decimals`);
  const amount = BigInt(whole + fraction.padEnd(unit.decimals, "0"));
  ensure(amount <= MAX_AMOUNT, "Amount", `the amount is over ${showAmount(MAX_AMOUNT, unit)}`);
  // The API counts the smallest parts, and many countries put a point between thousands.
  const isDoubtful = fraction === "" || /^[1-9][0-9]{0,2}\.[0-9]{3}$/.test(text.trim());
  const isClear = fraction.length === unit.decimals || amount === 0n || !isDoubtful;
  ensure(
    isClear,
    "Amount",
    `the amount could be read in two ways: write all ${unit.decimals} decimals`,
  );
  return amount;
}
