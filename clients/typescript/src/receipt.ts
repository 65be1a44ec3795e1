/** Proof that a transfer was saved, which verifies offline. */

import * as P from "micro-packed";
import { z } from "zod";

import { signsHold } from "./beat.js";
import { Descent, SignedHeader, verifyDescent } from "./descent.js";
import { ensure } from "./errors.js";
import {
  accountsDigest,
  chainedHash,
  type Header,
  headerHash,
  isChanging,
  ShownHeader,
} from "./header.js";
import { fromJson, Hex32, HoldSignature, toJson, U32, U64 } from "./json.js";
import { merkleRoot, parent } from "./merkle.js";
import {
  checkManifest,
  ensurePresent,
  everyPair,
  headId,
  type Manifest,
  manifestsOf,
  speaksFor,
  verifySigned,
} from "./proofs.js";
import { Body, bodyId } from "./transfer.js";
import { HASH, hashOf } from "./wire.js";

/** No member seals a round until the one this far before it is saved. */
const MAX_OPEN_ROUNDS = 64n;
const NO_CHAIN = "its headers do not form a chain";
const HOLD_V1 = P.tuple([HASH, P.U64LE]);
const HOLD = P.tuple([HASH, P.U64LE, HASH]);

/** A bare hash is the digest of a header's summary. The link before gives the rest. */
const HeaderLink = z.union([ShownHeader, Hex32]);
type HeaderLink = z.output<typeof HeaderLink>;

/** The part of a receipt which shows that a snapshot is saved. */
export const SavedHeader = z.object({
  links: z.array(HeaderLink),
  certificate: SignedHeader,
  descent: Descent.optional(),
  later: z.array(HeaderLink).optional(),
  holds: z.array(z.object({ number: U64, header: Hex32.optional(), signature: HoldSignature })),
});
type SavedHeader = z.output<typeof SavedHeader>;

/** The longest chains and the largest transfer fit in this. */
export const RECEIPT_BYTES = 1 << 20;

export const signedHeaders = ({ certificate, descent }: SavedHeader): ShownHeader[] =>
  descent ? [certificate.header, descent.certificate.header] : [certificate.header];

export const Receipt = SavedHeader.extend({
  id: Hex32,
  transfer: Body.optional(),
  index: U32,
  salt: Hex32.optional(),
  proof: z.array(Hex32),
});
/** Once it is verified, `transfer` shows what was paid, and to whom. */
export type Receipt = z.output<typeof Receipt>;

export const parseReceipt = (json: string): Receipt => fromJson(Receipt, json);
export const receiptToJson = (receipt: Receipt): string => toJson(Receipt, receipt);

/**
 * Returns the snapshot that saved that transfer, or throws `Invalid`. It needs no network.
 *
 * `manifest` must be one that you trust. `settled` is the header that the head finally settled
 * on, if you have seen that on the main ledger. For version 1, its number will do.
 */
export function verifyReceipt(
  receipt: Receipt,
  manifest: Manifest,
  transferId: string,
  settled?: Header | number,
): number {
  const { id, transfer, salt } = receipt;
  ensure(id === transferId.toLowerCase(), "OtherTransfer", "it is for another transfer");
  const own = verifyChain(receipt, manifest, settled);
  const isIts = transfer === undefined || bodyId(transfer) === id;
  ensure(isIts, "Transfer", "the transfer that it shows does not have its id");
  const leaf = salt === undefined ? id : parent(salt, id);
  const root = merkleRoot(leaf, receipt.index, own.transfer_count, receipt.proof);
  const isIn = root === own.transfers_root && isV1(own) === (salt === undefined);
  ensure(isIn, "Proof", "the transfer is not in that snapshot");
  verifySaved(receipt, own, manifest, settled);
  return Number(own.number);
}

/** Whether its links lead through that header, as they do to a certificate after a stay. */
function passes({ links: [first, ...rest] }: SavedHeader, settled?: Header | number): boolean {
  if (typeof settled !== "object" || typeof first !== "object") return false;
  const last = headerHash(settled);
  return follow(first, rest).some(({ hash }) => hash === last);
}

/** Returns the snapshot's header, which a certificate or the settlement vouches for. */
export function verifyChain(
  receipt: SavedHeader,
  manifest: Manifest,
  settled?: Header | number,
): ShownHeader {
  checkManifest(manifest);
  const certified = receipt.certificate.header;
  if (!passes(receipt, settled)) verifySigned(certified, receipt.certificate.signatures, manifest);
  const [own, ...rest] = [...receipt.links, certified];
  ensure(typeof own === "object", "Links", NO_CHAIN);
  follow(own, rest);
  return own;
}

export function verifySaved(
  receipt: SavedHeader,
  own: ShownHeader,
  manifest: Manifest,
  settled?: Header | number,
): void {
  if (passes(receipt, settled)) {
    ensure(own.head === headId(manifest), "OtherHead", "it is from another head");
    return;
  }
  let signers = savers(receipt, own, manifest, settled);
  // Former members can go on signing under their manifest.
  if (receipt.descent !== undefined && !speaksFor(signers, manifest)) {
    signers = verifyDescent(receipt.descent, manifest, receipt.certificate.header);
  }
  ensurePresent(signers, manifest);
}

/** Throws `Invalid` unless it is saved. Returns the last manifest that has signed for it. */
function savers(
  { certificate, later = [], holds }: SavedHeader,
  own: ShownHeader,
  manifest: Manifest,
  settled?: Header | number,
): Manifest {
  const certified = certificate.header;
  const [signers, next] = manifestsOf(certified, manifest);
  // A certificate alone may be one that a liar hid from the other members. And every head starts
  // with snapshot 0.
  if (certified.number - own.number >= MAX_OPEN_ROUNDS || own.number === 0n) return signers;
  const chain = follow(certified, later);
  const isCovered = (number: bigint, hash?: string) =>
    isV1(certified)
      ? number >= certified.number
      : chain.some((place) => place.number === number && place.hash === hash);
  const last = typeof settled === "object" ? settled : undefined;
  if (last?.head === certified.head && isCovered(last.number, headerHash(last))) return signers;
  if (typeof settled === "number" && isCovered(BigInt(settled))) return signers;
  ensure(holds.length > 0, "NeedsSettlement", "it has no holds: give the settled header");
  const areBy = ({ members }: Manifest) =>
    everyPair(members, holds, (card, { number, header, signature }) => {
      const covers = isCovered(number, header);
      const digest =
        header === undefined
          ? hashOf("hold", HOLD_V1, [certified.head, number])
          : hashOf("hold", HOLD, [certified.head, number, header]);
      return covers && signsHold(signature, card.keys.head, certified.head, digest);
    });
  // Any edition's holds can show a version 1 header saved. But they match it only by number, so
  // their signers have not vouched for what it says.
  if (isV1(certified) && [manifest, ...(manifest.earlier ?? [])].some(areBy)) return signers;
  // The last snapshots of one manifest may be held by the members of the next.
  if (isChanging(certified) && next !== undefined && areBy(next)) return next;
  ensure(areBy(signers), "Holds", "not every member has a valid hold for that snapshot");
  return signers;
}

const isV1 = (header: ShownHeader): boolean => header.manifest === undefined;

function placeOf(header: ShownHeader) {
  const version = isV1(header) ? 1 : accountsDigest(header) === undefined ? 2 : 3;
  return { head: header.head, number: header.number, hash: headerHash(header), version };
}

function follow(first: ShownHeader, links: HeaderLink[]) {
  let last = placeOf(first);
  const chain = [last];
  for (const link of links) {
    const { head, hash: previous, version } = last;
    if (typeof link === "string") {
      const number = last.number + 1n;
      ensure(number < 2n ** 64n, "Links", NO_CHAIN);
      const hash = chainedHash(head, number, previous, link);
      last = { head, number, hash, version: Math.max(version, 2) };
    } else {
      last = placeOf(link);
      ensure(link.previous === previous && last.version >= version, "Links", NO_CHAIN);
    }
    chain.push(last);
  }
  return chain;
}
