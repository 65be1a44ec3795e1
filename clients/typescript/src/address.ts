/** Who may spend an entry, and who is paid for it when a head ends. Addresses travel as text. */

import { bech32m } from "@scure/base";
import * as P from "micro-packed";

import { ensure, Invalid } from "./errors.js";
import { hasSmallOrder } from "./keys.js";
import { hashOf, KEY, option } from "./wire.js";

const PREFIX = "hw";
const FOREIGN = "not a Headwater address: those start with hw1";
const NO_LENGTH_LIMIT = false;
/** An address's kind is the sum of those that apply. */
const [NAMED_KIND, SUB_ACCOUNT_KIND] = [1, 2];
const TAG_BYTES = 8;
const KEYS = P.struct({ owner: KEY, account: option(KEY) });
const HEX_32 = /^[0-9a-f]{64}$/i;

/** Public keys in hex. The owner can spend, and is paid. */
export interface AddressKeys {
  owner: string;
  /** The account's first key, which can spend until a Rekey replaces it. */
  account: string | null;
  /** Of a sub-account. */
  number?: number;
  /** If it names a head, the start of that head's id. It can then be paid in no other. */
  head?: string;
}

export const ADDRESS_FIELDS = P.wrap<AddressKeys>({
  encodeStream(writer, { owner, account, number, head }) {
    writer.byte((number ? SUB_ACCOUNT_KIND : 0) + (head === undefined ? 0 : NAMED_KIND));
    KEYS.encodeStream(writer, { owner, account });
    if (number) P.U32LE.encodeStream(writer, number);
    if (head !== undefined) P.hex(TAG_BYTES).encodeStream(writer, head);
  },
  decodeStream(reader) {
    const kind = reader.byte();
    const { owner, account = null } = KEYS.decodeStream(reader);
    const keys: AddressKeys = { owner, account };
    if (kind & SUB_ACCOUNT_KIND) keys.number = P.U32LE.decodeStream(reader);
    if (kind & NAMED_KIND) keys.head = P.hex(TAG_BYTES).decodeStream(reader);
    if (kind > NAMED_KIND + SUB_ACCOUNT_KIND || keys.number === 0) throw reader.err("no such kind");
    return keys;
  },
});

/** With a head's id, the address can be paid only in that head. */
export function addressOf(owner: string, account: string | null = null, head?: string): string {
  const areKeys = [owner, account ?? owner, head ?? owner].every((it) => HEX_32.test(it));
  ensure(areKeys, "Key", "a public key or a head's id is 64 hex digits");
  return textOf({ owner, account, head: head?.slice(0, 2 * TAG_BYTES) });
}

/** The same keys and head with another number. 0 gives the account itself. */
export function subAccount(address: string, number: number): string {
  const fits = Number.isInteger(number) && number >= 0 && number < 2 ** 32;
  ensure(fits, "Number", "a sub-account's number is a whole number below 2^32");
  return textOf({ ...parseAddress(address), number });
}

function textOf(keys: AddressKeys): string {
  refuseWeakKeys(keys);
  return bech32m.encode(PREFIX, bech32m.toWords(ADDRESS_FIELDS.encode(keys)), NO_LENGTH_LIMIT);
}

/** Throws `Invalid` for a mistyped address. */
export function parseAddress(text: string): AddressKeys {
  ensure(text.trim().toLowerCase().startsWith(`${PREFIX}1`), "Foreign", FOREIGN);
  const checked = bech32m.decodeUnsafe(text.trim(), NO_LENGTH_LIMIT);
  const bytes = checked && bech32m.fromWordsUnsafe(checked.words);
  if (!checked || !bytes) {
    throw new Invalid("Checksum", "the address fails its checksum: it was mistyped or cut short");
  }
  ensure(checked.prefix === PREFIX, "Foreign", FOREIGN);
  let keys: AddressKeys;
  try {
    keys = ADDRESS_FIELDS.decode(bytes);
  } catch {
    throw new Invalid("Foreign", FOREIGN);
  }
  refuseWeakKeys(keys);
  return keys;
}

/** The plain address to pay in the head with that id. Throws `Invalid` for another head's. */
export function addressIn(text: string, head: string): string {
  const { head: named = "", ...keys } = parseAddress(text);
  const isHere = head.toLowerCase().startsWith(named);
  ensure(isHere, "OtherHead", `the address is for head ${named}..., not for ${head}`);
  return textOf(keys);
}

/** A Rekey of the result says that this account has moved here from that head. */
export function signpost(address: string, head: string): string {
  const key = hashOf("signpost", ADDRESS, subAccount(address, 0)).slice(2 * TAG_BYTES);
  return addressOf(parseAddress(address).owner, head.slice(0, 2 * TAG_BYTES) + key);
}

/** Checks an address, and returns its usual spelling. */
export function tidyAddress(text: string): string {
  parseAddress(text);
  return text.trim().toLowerCase();
}

function refuseWeakKeys({ owner, account }: AddressKeys): void {
  const isWeak = hasSmallOrder(owner) || (account !== null && hasSmallOrder(account));
  ensure(!isWeak, "SmallOrder", "the address has a key that anyone could sign for");
}

/** In a transfer, an address never names a head. */
export const ADDRESS = P.wrap<string>({
  encodeStream(writer, text) {
    ADDRESS_FIELDS.encodeStream(writer, { ...parseAddress(text), head: undefined });
  },
  decodeStream(reader) {
    const keys = ADDRESS_FIELDS.decodeStream(reader);
    if (keys.head !== undefined) throw reader.err("no such kind");
    return textOf(keys);
  },
});
