/** Who may spend an entry, and who is paid for it when a head ends. Addresses travel as text. */

import { bech32m } from "@scure/base";
import * as P from "micro-packed";

import { ensure, Invalid } from "./errors.js";
import { hasSmallOrder } from "./keys.js";
import { KEY, option } from "./wire.js";

const PREFIX = "hw";
const FOREIGN = "not a Headwater address: those start with hw1";
const NO_LENGTH_LIMIT = false;
const KEYS = P.struct({ kind: P.magic(P.U8, 0), owner: KEY, account: option(KEY) });
const NAMED_KIND = 1;
const TAG_BYTES = 8;
const NAMED = P.struct({
  kind: P.magic(P.U8, NAMED_KIND),
  owner: KEY,
  account: option(KEY),
  head: P.hex(TAG_BYTES),
});
const HEX_32 = /^[0-9a-f]{64}$/i;

/** Public keys in hex. Either can spend; the owner is paid. */
export interface AddressKeys {
  owner: string;
  account: string | null;
  /** If it names a head, the start of that head's id. It can then be paid in no other. */
  head?: string;
}

/** With a head's id, the address can be paid only in that head. */
export function addressOf(owner: string, account: string | null = null, head?: string): string {
  const areKeys = [owner, account ?? owner, head ?? owner].every((it) => HEX_32.test(it));
  ensure(areKeys, "Key", "a public key or a head's id is 64 hex digits");
  refuseWeakKeys({ owner, account });
  const bytes =
    head === undefined
      ? KEYS.encode({ owner, account })
      : NAMED.encode({ owner, account, head: head.slice(0, 2 * TAG_BYTES) });
  return bech32m.encode(PREFIX, bech32m.toWords(bytes), NO_LENGTH_LIMIT);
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
    const named = bytes[0] === NAMED_KIND ? NAMED.decode(bytes) : undefined;
    const { owner, account = null } = named ?? KEYS.decode(bytes);
    keys = { owner, account, ...(named && { head: named.head }) };
  } catch {
    throw new Invalid("Foreign", FOREIGN);
  }
  refuseWeakKeys(keys);
  return keys;
}

/** The plain address to pay in the head with that id. Throws `Invalid` for another head's. */
export function addressIn(text: string, head: string): string {
  const { owner, account, head: named = "" } = parseAddress(text);
  const isHere = head.toLowerCase().startsWith(named);
  ensure(isHere, "OtherHead", `the address is for head ${named}..., not for ${head}`);
  return addressOf(owner, account);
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

export const ADDRESS = P.wrap<string>({
  encodeStream(writer, text) {
    KEYS.encodeStream(writer, parseAddress(text));
  },
  decodeStream(reader) {
    const { owner, account } = KEYS.decodeStream(reader);
    return addressOf(owner, account);
  },
});
