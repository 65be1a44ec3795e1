/** An account's record in a head, and the proof of it, which verifies offline. */

import * as P from "micro-packed";
import { z } from "zod";

import { ADDRESS, addressIn, parseAddress, subAccount, tidyAddress } from "./address.js";
import { ensure } from "./errors.js";
import { accountsDigest, type Header, type ShownHeader } from "./header.js";
import { fromJson, Hex32, toJson, U32 } from "./json.js";
import { NO_LINK } from "./links.js";
import { EMPTY, merkleRoot } from "./merkle.js";
import type { Manifest } from "./proofs.js";
import { SavedHeader, verifyChain, verifySaved } from "./receipt.js";
import { HASH, hashOf, KEY, option, PAIR } from "./wire.js";

const LEAF_PARTS = 65;
const NOT_PROVEN = "that snapshot does not have that record for the account";
const ACCOUNT = P.struct({ key: option(KEY), rekeys: P.U32LE, book: option(ADDRESS), last: HASH });
const SIDE = P.tuple([HASH, ADDRESS]);
const MARK = P.tuple([HASH, P.bool]);
const RECORD = P.tuple([HASH, ADDRESS, ACCOUNT]);
const FORK = P.tuple([HASH, HASH, HASH]);

const Account = z.object({
  key: Hex32.nullable(),
  rekeys: U32,
  book: z.string().nullable(),
  last: Hex32,
});
/** `key` spends besides the owner. `last` is the newest link, if this account is a book. */
export type Account = z.output<typeof Account>;

export const AccountProof = z.object({
  record: Account.nullable(),
  leaf: z.object({ index: U32, salt: Hex32, proof: z.array(Hex32) }).optional(),
  forks: z.array(z.object({ salt: Hex32, sibling: Hex32 })),
  salt: Hex32,
});
export type AccountProof = z.output<typeof AccountProof>;

export const AccountReceipt = SavedHeader.extend({ account: AccountProof });
/** An account's record in a saved snapshot, or that it has none. */
export type AccountReceipt = z.output<typeof AccountReceipt>;

export const parseAccountReceipt = (json: string): AccountReceipt => fromJson(AccountReceipt, json);
export const accountReceiptToJson = (it: AccountReceipt): string => toJson(AccountReceipt, it);

/** Returns the snapshot and the record, or throws `Invalid`. See `verifyReceipt`. */
export function verifyAccount(
  receipt: AccountReceipt,
  manifest: Manifest,
  address: string,
  settled?: Header,
): { snapshot: number; record: Account } {
  const own = verifyChain(receipt, manifest, settled);
  const record = verifyAccountProof(receipt.account, own, address);
  verifySaved(receipt, own, manifest, settled);
  return { snapshot: Number(own.number), record };
}

/** The record under a header that you trust. Throws `Invalid` unless it is proven. */
export function verifyAccountProof(
  proof: AccountProof,
  header: ShownHeader,
  address: string,
): Account {
  const account = subAccount(addressIn(address, header.head), 0);
  const proven = accountsDigest(header);
  if (proven === undefined) {
    ensure(proof.record === null, "BadAccountProof", NOT_PROVEN);
  } else {
    const root = rootOf(proof, account);
    ensure(hashOf("accounts", PAIR, [proof.salt, root]) === proven, "BadAccountProof", NOT_PROVEN);
  }
  // This holds for as long as the head has no record.
  const initial = { key: parseAddress(account).account, rekeys: 0, book: null, last: NO_LINK };
  const record = proof.record ?? initial;
  return { ...record, book: record.book && tidyAddress(record.book) };
}

const goesRight = (salt: string, account: string): boolean =>
  hashOf("account side", SIDE, [salt, account]) >= "8";

function rootOf(proof: AccountProof, account: string): string {
  let node = endOf(proof, account);
  for (const { salt, sibling } of proof.forks) {
    const [left, right] = goesRight(salt, account) ? [sibling, node] : [node, sibling];
    node = hashOf("account fork", FORK, [salt, left, right]);
  }
  return node;
}

function endOf({ record, leaf }: AccountProof, account: string): string {
  if (leaf === undefined) {
    ensure(record === null, "BadAccountProof", NOT_PROVEN);
    return EMPTY;
  }
  // The hash does not cover a head that an address names.
  const isPlain = !record?.book || parseAddress(record.book).head === undefined;
  ensure(isPlain, "BadAccountProof", NOT_PROVEN);
  const part = record
    ? hashOf("account record", RECORD, [leaf.salt, account, record])
    : hashOf("account mark", MARK, [leaf.salt, !goesRight(leaf.salt, account)]);
  const end = merkleRoot(part, leaf.index, LEAF_PARTS, leaf.proof);
  ensure(end !== undefined, "BadAccountProof", NOT_PROVEN);
  return end;
}
