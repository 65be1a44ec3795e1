/** All that a saved snapshot applied. Unlike a receipt, that shows deposits, and who paid. */

import { blake3 } from "@noble/hashes/blake3.js";
import { hex } from "@scure/base";
import * as P from "micro-packed";

import { ADDRESS_FIELDS } from "./address.js";
import { call, callForProven } from "./calls.js";
import { ensure, Invalid } from "./errors.js";
import { hasApplied, type Header, headerHash, readHeader } from "./header.js";
import type { Nodes } from "./nodes.js";
import { type Manifest, manifestsOf } from "./proofs.js";
import { RECEIPT_BYTES, SavedHeader, signedHeaders, verifyChain, verifySaved } from "./receipt.js";
import { BODY, ENTRY, OFFER } from "./transfer.js";
import type { Trust } from "./trust.js";
import { ASSET, HASH, hashOf, list, option } from "./wire.js";

/** 16 full parcels and their debits, with room for the headers that follow. */
const MOST_BYTES = 128 << 20;
/** The largest transfer with its debits. */
const BYTES_FOR_EACH = 36 << 10;
/** Its header, its certificate and the main ledger's events. */
const BYTES_BESIDE = 2 << 20;
/** The headers up to a certificate, which are not parsed. */
const BYTES_AFTER = 16 << 20;
const [ABSORBED_TAG, WITHDRAWALS_PAID_TAG] = [0, 1];
const DEPOSIT = P.struct({ number: P.U64LE, id: HASH, entries: list(ENTRY) });
const ENDED = P.struct({ zero: P.U64LE, entry: HASH, offer: OFFER });

/** All that a transfer took of one asset from one address, or an offer that it `ended`. */
export interface Debit {
  amount: bigint;
  asset?: number;
  address: string;
  ended?: P.UnwrapCoder<typeof ENDED>;
}

export interface Applied {
  /** Among all of the round's transfers, skipped ones too. */
  position: number;
  id: string;
  body: P.UnwrapCoder<typeof BODY>;
  debits: Debit[];
}

export interface Round {
  header: Header;
  manifest: Manifest;
  /** The main ledger's events. Those that are no deposits are undefined. */
  events: (P.UnwrapCoder<typeof DEPOSIT> | undefined)[];
  transfers: Applied[];
}

/** Throws `Invalid` unless the member proves all of it. */
export async function savedRound(nodes: Nodes, trust: Trust, number: number): Promise<Round> {
  const [head, path] = [trust.headId(), ["snapshots", number, "receipt"]];
  const receipt = await call(nodes, SavedHeader, path, { head, mostBytes: RECEIPT_BYTES });
  const { saved, manifest } = await trust.check((known) => {
    const own = verifyChain(receipt, known, trust.settled);
    verifySaved(receipt, own, known, trust.settled);
    return { saved: own, manifest: manifestsOf(own, known)[0] };
  }, signedHeaders(receipt));
  ensure(saved.number === BigInt(number), "Proof", `that is not snapshot ${number}`);
  // Nothing in it can be checked until all is parsed, so the proven header bounds its size.
  const ownBytes = BYTES_BESIDE + saved.transfer_count * BYTES_FOR_EACH;
  const mostBytes = Math.min(MOST_BYTES, ownBytes + BYTES_AFTER);
  return callForProven(nodes, `/v1/excerpts?snapshots=${number}`, { head, mostBytes }, (bytes) =>
    checked(bytes.subarray(0, ownBytes), number, headerHash(saved), manifest),
  );
}

function checked(bytes: Buffer, number: number, hash: string, manifest: Manifest): Round {
  const { header, events, transfers, record } = decoded(bytes, number);
  ensure(headerHash(header) === hash, "Proof", `that is not snapshot ${number}`);
  ensure(header.version !== 1, "Version", "a header of version 1 does not show who paid");
  // The hash has the debits as one list, so this is what ties each to its transfer.
  const isShaped = transfers.every(
    ({ position, body, debits }, at) =>
      position > (transfers[at - 1]?.position ?? -1) &&
      debits.length > 0 === moneyInputs(body).length > 0,
  );
  const ids = transfers.map(({ id }) => id);
  const isWhole = isShaped && hasApplied(header, ids) && header.record === record;
  ensure(isWhole, "Proof", `that is not what snapshot ${number} applied`);
  return { header, manifest, events, transfers };
}

/** Without a link's tip or a Rekey's key entry. */
export const moneyInputs = (body: Applied["body"]): string[] =>
  body.inputs.slice(body.operation ? 1 : 0);

const reading = <T>(decodeStream: (reader: P.Reader) => T) =>
  P.wrap<T>({
    encodeStream() {
      throw new TypeError("rounds are only read");
    },
    decodeStream,
  });

const EVENTS = list(
  reading((reader) => {
    P.U64LE.decodeStream(reader);
    const tag = reader.byte();
    if (tag === ABSORBED_TAG) return DEPOSIT.decodeStream(reader);
    reader.bytes(tag === WITHDRAWALS_PAID_TAG ? 8 : 32);
    return undefined;
  }),
);
/** An entry that stands for a list has a hash in place of a key, so it is no address. */
const UNPAID = list(P.tuple([P.U64LE, ASSET, ADDRESS_FIELDS]));
const CERTIFICATE = reading((reader) => {
  list(P.bytes(readHeader(reader).version < 3 ? 64 : 96)).decodeStream(reader);
  return UNPAID.decodeStream(reader);
});
const WITNESSES = list(P.bytes(96));
const DEBIT = reading<Debit>((reader) => {
  const hasOffer = reader.bytes(8, true).every((it) => it === 0);
  const ended = hasOffer ? ENDED.decodeStream(reader) : undefined;
  return { ...ENTRY.decodeStream(reader), ended };
});

/** The first round of an excerpt, and the hash that its header must have as its `record`. */
function decoded(bytes: Uint8Array, number: number) {
  const withBytes = <T>(coder: P.CoderType<T>) =>
    reading((reader) => {
      const [start, value] = [reader.pos, coder.decodeStream(reader)];
      return { value, bytes: bytes.subarray(start, reader.pos) };
    });
  const applied = P.struct({
    position: P.U32LE,
    body: withBytes(BODY),
    witnesses: withBytes(WITNESSES),
    debits: list(withBytes(DEBIT)),
  });
  const layout = P.struct({
    count: P.U32LE,
    header: reading(readHeader),
    certificate: option(CERTIFICATE),
    events: withBytes(EVENTS),
    transfers: list(applied),
  });
  let shown;
  try {
    shown = layout.decode(bytes, { allowUnreadBytes: true });
  } catch {
    throw new Invalid("Undecodable", `snapshot ${number} is garbled`);
  }
  const record = blake3.create().update(shown.events.bytes);
  record.update(P.U32LE.encode(shown.transfers.flatMap((it) => it.debits).length));
  for (const { position, debits } of shown.transfers) {
    for (const it of debits) record.update(P.U32LE.encode(position)).update(it.bytes);
  }
  for (const it of shown.transfers) record.update(it.witnesses.bytes);
  const transfers = shown.transfers.map(({ position, body, debits }) => ({
    position,
    id: hashOf("transfer", P.bytes(null), body.bytes),
    body: body.value,
    debits: debits.map((it) => it.value),
  }));
  const { header, events } = shown;
  return { header, events: events.value, transfers, record: hex.encode(record.digest()) };
}
