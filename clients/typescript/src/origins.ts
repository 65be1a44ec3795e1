/** Which entries a body makes. Their ids are hashes of it, so no member can misplace them. */

import * as P from "micro-packed";

import { ADDRESS, parseAddress } from "./address.js";
import { Invalid } from "./errors.js";
import type { Unspent } from "./replies.js";
import { BODY, BODY_START, ENTRY, type Output } from "./transfer.js";
import * as wire from "./wire.js";

const [OUTPUT_TAG, DEPOSIT_TAG] = [0, 1];
const DEPOSIT_BODY = P.struct({
  ...BODY_START,
  operation: P.magicBytes(Uint8Array.of(1, 1)),
  head: wire.HASH,
  entries: wire.list(ENTRY),
  refund: ADDRESS,
  deadline: P.U64LE,
});

/** The entries that this transfer or deposit gives `address` to spend. */
export function entriesMade(body: Uint8Array, address: string, asset: number): Unspent[] {
  const [[tag, made], source, own] = [
    decoded(body),
    wire.hashOf("transfer", P.bytes(null), body),
    parseAddress(address),
  ];
  return made.flatMap((it, index) => {
    const { owner, account, number } = parseAddress(it.address);
    const isOwn = owner === own.owner && account === own.account && number === own.number;
    const isWanted = isOwn && (it.asset ?? 0) === asset && !it.offer && !it.to_main_ledger;
    return isWanted ? [{ id: wire.entryId(tag, source, index), amount: it.amount }] : [];
  });
}

function decoded(
  body: Uint8Array,
): [number, (Pick<Output, "amount" | "address"> & Partial<Output>)[]] {
  try {
    return [OUTPUT_TAG, BODY.decode(body).outputs];
  } catch {
    try {
      return [DEPOSIT_TAG, DEPOSIT_BODY.decode(body).entries];
    } catch {
      throw new Invalid("Undecodable", "the bytes are not one transfer's or deposit's body");
    }
  }
}
