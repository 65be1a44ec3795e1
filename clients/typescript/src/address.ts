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

/** Public keys in hex. Either can spend; the owner is paid. */
export interface AddressKeys {
  owner: string;
  account: string | null;
}

export function addressOf(owner: string, account: string | null = null): string {
  const areKeys = [owner, account ?? owner].every((key) => /^[0-9a-f]{64}$/i.test(key));
  ensure(areKeys, "Key", "a public key is 64 hex digits");
  refuseWeakKeys({ owner, account });
  return bech32m.encode(PREFIX, bech32m.toWords(KEYS.encode({ owner, account })), NO_LENGTH_LIMIT);
}

/** Throws `Invalid` for a mistyped address. */
export function parseAddress(text: string): AddressKeys {
  ensure(text.trim().toLowerCase().startsWith(`${PREFIX}1`), "Foreign", FOREIGN);
  const checked = bech32m.decodeUnsafe(text.trim(), NO_LENGTH_LIMIT);
  if (!checked) {
    throw new Invalid("Checksum", "the address fails its checksum: it was mistyped or cut short");
  }
  ensure(checked.prefix === PREFIX, "Foreign", FOREIGN);
  let keys: AddressKeys;
  try {
    const { owner, account = null } = KEYS.decode(bech32m.fromWords(checked.words));
    keys = { owner, account };
  } catch {
    throw new Invalid("Foreign", FOREIGN);
  }
  refuseWeakKeys(keys);
  return keys;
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
