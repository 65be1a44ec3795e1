/** The Borsh layouts and hashes of docs/format.md. Hashes, keys and signatures are hex here. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import * as P from "micro-packed";

export const VERSION = 1;
export const MAX_AMOUNT = 2n ** 64n - 1n;

export const list = <T>(item: P.CoderType<T>) => P.array(P.U32LE, item);

export const option = <T>(item: P.CoderType<T>) =>
  P.wrap<T | null>({
    encodeStream(writer, value) {
      P.bool.encodeStream(writer, value !== null);
      if (value !== null) item.encodeStream(writer, value);
    },
    decodeStream: (reader) => (P.bool.decodeStream(reader) ? item.decodeStream(reader) : null),
  });

export const HASH = P.hex(32);
export const KEY = P.hex(32);
export const SIGNATURE = P.hex(64);
export const PAIR = P.tuple([HASH, HASH]);

const ASSET_TAG = 4;

/** The coin, which is 0, takes no bytes. */
export const ASSET = P.wrap<number | undefined>({
  encodeStream(writer, asset) {
    if (!asset) return;
    P.U8.encodeStream(writer, ASSET_TAG);
    P.U32LE.encodeStream(writer, asset);
  },
  decodeStream(reader) {
    if (reader.byte(true) !== ASSET_TAG) return undefined;
    reader.byte();
    const asset = P.U32LE.decodeStream(reader);
    if (asset === 0) throw reader.err("the coin is written with no number");
    return asset;
  },
});

export function inDomain(domain: string, data: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(domain.length), utf8ToBytes(domain), data);
}

export function hashOf<T>(domain: string, layout: P.CoderType<T>, value: T): string {
  return hex.encode(sha256(inDomain(domain, layout.encode(value))));
}

const ENTRY_SOURCE = P.struct({ tag: P.U8, source: HASH, index: P.U64LE });

export function entryId(tag: number, source: string, index: number | bigint): string {
  return hashOf("entry", ENTRY_SOURCE, { tag, source, index: BigInt(index) });
}

export function sum(amounts: readonly bigint[]): bigint {
  return amounts.reduce((total, amount) => total + amount, 0n);
}
