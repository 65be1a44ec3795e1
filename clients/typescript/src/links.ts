/** Builds the transfers that change an account's record: a Rekey, and a book's next link. */

import * as P from "micro-packed";

import { ADDRESS, addressIn, subAccount } from "./address.js";
import { ensure } from "./errors.js";
import { type Body, bodyId, type Link, type Output, type Rekey } from "./transfer.js";
import { HASH, hashOf, VERSION } from "./wire.js";

/** The `last` of a book that has no link yet. */
export const NO_LINK = "00".repeat(32);
const [KEY_ENTRY_TAG, TIP_TAG] = [7, 8];
const KEY_ENTRY = P.tuple([P.U8, HASH, ADDRESS, P.U32LE]);
const TIP = P.tuple([P.U8, HASH, ADDRESS, HASH]);
const PLAIN = { version: VERSION, fee: 0n, valid_from: null, valid_until: null };

/** The input of the account's next Rekey. */
export const keyEntryId = (head: string, account: string, rekeys: number): string =>
  hashOf("entry", KEY_ENTRY, [KEY_ENTRY_TAG, head, subAccount(account, 0), rekeys]);

/** The first input of the link that follows `last`. */
export const tipId = (head: string, book: string, last: string): string =>
  hashOf("entry", TIP, [TIP_TAG, head, subAccount(book, 0), last]);

/** `rekeys` is the count in the account's record, so that it can be used only once. */
export function rekeyBody(
  { account, key, book = null }: Omit<Rekey, "book"> & Partial<Rekey>,
  head: string,
  rekeys: number,
): Body {
  const rekey = { account: addressIn(account, head), key, book: book && addressIn(book, head) };
  const inputs = [keyEntryId(head, rekey.account, rekeys)];
  return { ...PLAIN, inputs, outputs: [], operation: { rekey } };
}

/** `last` is the book's newest link. All `inputs` must be at `from`, or offered to it. */
export function linkBody(
  { book, from, note = new Uint8Array(), takes }: Omit<Link, "note"> & Partial<Link>,
  head: string,
  last: string,
  inputs: readonly string[] = [],
  outputs: readonly Output[] = [],
): Body {
  const link = {
    book: addressIn(book, head),
    from: addressIn(from, head),
    note,
    ...(takes && { takes }),
  };
  const tip = tipId(head, link.book, last);
  return { ...PLAIN, inputs: [tip, ...inputs], outputs: [...outputs], operation: { link } };
}

/**
 * Throws `Invalid` unless these links follow `after` with no gap. Returns the last one's id.
 * If that is the `last` of a verified record, they are all saved, and the book has no more.
 */
export function checkLinks(
  head: string,
  book: string,
  bodies: Iterable<Body>,
  after = NO_LINK,
): string {
  const plain = addressIn(book, head);
  for (const body of bodies) {
    const isNext =
      body.operation?.link?.book === plain && body.inputs[0] === tipId(head, plain, after);
    ensure(isNext, "Book", `transfer ${bodyId(body)} is not the link after ${after}`);
    after = bodyId(body);
  }
  return after;
}
