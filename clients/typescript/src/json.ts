/** The field types that the API's JSON shares. No number is ever rounded. */

import { hex } from "@scure/base";
import { isInteger, parse, stringify } from "lossless-json";
import { z } from "zod";

import { Invalid } from "./errors.js";

const bits = (count: bigint) =>
  z
    .bigint()
    .min(0n)
    .max(2n ** count - 1n);

const decimal = (count: bigint) =>
  z.codec(z.string().regex(/^[0-9]{1,39}$/), bits(count), { decode: BigInt, encode: String });

const hexOf = (bytes: number) =>
  z
    .hex()
    .length(2 * bytes)
    .toLowerCase();

export const U8 = z.int().min(0).max(255);
export const U32 = z.uint32();
/** For what is signed, where a member may have put any 64-bit number. */
export const U64 = z.codec(z.union([z.int(), z.bigint()]), bits(64n), {
  decode: BigInt,
  encode: (value) => value,
});
export const Count = z.int().min(0);
export const Amount = decimal(64n);
export const Total = decimal(128n);
export const Hex32 = hexOf(32);
export const Signature = hexOf(64);
/** From version 3 on, these are followed by the digests of the other parts of their beat. */
export const HeaderSignature = z.union([Signature, hexOf(96)]);
export const HoldSignature = z.union([Signature, hexOf(128)]);
export const Reference = z.codec(z.string().regex(/^([0-9a-fA-F]{2})*$/), z.custom<Uint8Array>(), {
  decode: (text) => hex.decode(text),
  encode: (bytes) => hex.encode(bytes),
});

function exactNumber(text: string): number | bigint {
  const number = Number(text);
  return isInteger(text) && !Number.isSafeInteger(number) ? BigInt(text) : number;
}

const parseExactly = (text: string) => parse(text, undefined, exactNumber);

/** The built-in parser is many times quicker, and rounds no integer of up to 15 digits. */
export const parseQuickly = (text: string): unknown =>
  /[:,[]\s*-?\d{16}/.test(text) ? parseExactly(text) : JSON.parse(text);

export function fromJson<S extends z.ZodType>(
  schema: S,
  text: string,
  read: (text: string) => unknown = parseExactly,
): z.output<S> {
  try {
    return schema.parse(read(text));
  } catch (error) {
    const why = error instanceof z.ZodError ? z.prettifyError(error) : String(error);
    throw new Invalid("Undecodable", `that is not the JSON expected: ${why}`);
  }
}

export function toJson<S extends z.ZodType>(schema: S, value: z.output<S>): string {
  return stringify(z.encode(schema, value)) ?? "null";
}
