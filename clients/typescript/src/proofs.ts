/** Manifests, certificates and receipts, and their offline checks. */

import * as P from "micro-packed";
import { z } from "zod";

import { ADDRESS } from "./address.js";
import { ensure } from "./errors.js";
import { Amount, fromJson, Hex32, Signature, toJson, Total, U8, U32, U64 } from "./json.js";
import { hasSmallOrder, isSigned } from "./keys.js";
import { MAX_WITHDRAWALS } from "./transfer.js";
import { HASH, hashOf, KEY, list, MAX_AMOUNT, SIGNATURE, sum, VERSION } from "./wire.js";

export const Manifest = z.object({
  version: U8,
  ledger: Hex32,
  nonce: Hex32,
  terms: z.object({
    window_blocks: U64,
    dispute_fee: Amount,
    stall_limit_blocks: U64,
    min_deposit: Amount,
    max_entries: U64,
    checkpoint_transfers: U64,
  }),
  members: z.array(
    z.object({
      keys: z.object({ head: Hex32, fuel: Hex32, funds: Hex32 }),
      proofs: z.array(Signature).length(3),
    }),
  ),
});
export type Manifest = z.output<typeof Manifest>;

export const Header = z.object({
  version: U8,
  head: Hex32,
  number: U64,
  previous: Hex32,
  inputs: Hex32,
  transfer_count: U32,
  transfers_root: Hex32,
  ledger_height: U64,
  time_ms: U64,
  member_totals: z.array(Amount),
  other_owners: z.object({ total: Amount, count: U64, root: Hex32 }),
  deposits: z.object({ count: U64, total: Total, approved: Hex32 }),
  withdrawals: z.object({ count: U64, total: Total, first_unpaid: U64, unpaid: Hex32 }),
  checkpoint: z.object({ number: U64, digest: Hex32 }),
  last: z.boolean(),
});
export type Header = z.output<typeof Header>;

export const Certificate = z.object({
  header: Header,
  signatures: z.array(Signature),
  unpaid: z.array(z.object({ amount: Amount, address: z.string() })),
});
export type Certificate = z.output<typeof Certificate>;

export const Receipt = z.object({
  id: Hex32,
  index: U32,
  proof: z.array(Hex32),
  links: z.array(Header),
  certificate: Certificate,
  holds: z.array(z.object({ number: U64, signature: Signature })),
});
export type Receipt = z.output<typeof Receipt>;

const MEMBER_KEYS = P.struct({ head: KEY, fuel: KEY, funds: KEY });
const MANIFEST = P.struct({
  version: P.U8,
  ledger: HASH,
  nonce: HASH,
  terms: P.struct({
    window_blocks: P.U64LE,
    dispute_fee: P.U64LE,
    stall_limit_blocks: P.U64LE,
    min_deposit: P.U64LE,
    max_entries: P.U64LE,
    checkpoint_transfers: P.U64LE,
  }),
  members: list(P.struct({ keys: MEMBER_KEYS, proofs: P.array(3, SIGNATURE) })),
});
const HEADER = P.struct({
  version: P.U8,
  head: HASH,
  number: P.U64LE,
  previous: HASH,
  inputs: HASH,
  transfer_count: P.U32LE,
  transfers_root: HASH,
  ledger_height: P.U64LE,
  time_ms: P.U64LE,
  member_totals: list(P.U64LE),
  other_owners: P.struct({ total: P.U64LE, count: P.U64LE, root: HASH }),
  deposits: P.struct({ count: P.U64LE, total: P.U128LE, approved: HASH }),
  withdrawals: P.struct({ count: P.U64LE, total: P.U128LE, first_unpaid: P.U64LE, unpaid: HASH }),
  checkpoint: P.struct({ number: P.U64LE, digest: HASH }),
  last: P.bool,
});
const ENTRIES = list(P.struct({ amount: P.U64LE, address: ADDRESS }));
const HOLD = P.struct({ head: HASH, number: P.U64LE });
const NODE = P.array(2, HASH);

const TERM_RANGES = [
  ["window_blocks", 44n, 1_000_000n],
  ["dispute_fee", 1n, 2n ** 32n - 1n],
  ["stall_limit_blocks", 1n, 1_000_000n],
  ["min_deposit", 1n, MAX_AMOUNT],
  ["max_entries", 1n, 2n ** 30n],
  ["checkpoint_transfers", 1n, 2n ** 30n],
] as const;

export const parseManifest = (json: string): Manifest => fromJson(Manifest, json);
export const parseReceipt = (json: string): Receipt => fromJson(Receipt, json);
export const receiptToJson = (receipt: Receipt): string => toJson(Receipt, receipt);
export const headId = (manifest: Manifest): string => hashOf("head", MANIFEST, manifest);
export const headerHash = (header: Header): string => hashOf("header", HEADER, header);

/** Throws `Invalid` unless the main ledger would open this head. */
export function checkManifest({ version, terms, members }: Manifest): void {
  ensure(version === VERSION, "Version", "the manifest's version must be 1");
  ensure(members.length >= 2 && members.length <= 16, "MemberCount", "a head has 2 to 16 members");
  for (const [name, least, most] of TERM_RANGES) {
    const fits = terms[name] >= least && terms[name] <= most;
    ensure(fits, "Term", `${name} must be from ${least} to ${most}`);
  }
  const seen = new Set<string>();
  for (const [member, card] of members.entries()) {
    const keys = [card.keys.head, card.keys.fuel, card.keys.funds];
    for (const key of keys) seen.add(key);
    const areSound = seen.size === 3 * (member + 1) && !keys.some(hasSmallOrder);
    ensure(areSound, "Key", `member ${member} has a repeated or small-order key`);
    const digest = hashOf("member", MEMBER_KEYS, card.keys);
    const isProven = everyPair(keys, card.proofs, (key, proof) =>
      isSigned("headwater/possession", digest, key, proof),
    );
    ensure(isProven, "Proof", `member ${member}'s keys did not all sign its card`);
  }
}

/** Throws `Invalid` unless every member signed. That alone does not prove it saved. */
export function verifyCertificate(certificate: Certificate, manifest: Manifest): void {
  const { header, signatures, unpaid } = certificate;
  const { withdrawals, member_totals } = header;
  const isOurs = header.version === VERSION && header.head === headId(manifest);
  ensure(isOurs, "OtherHead", "the certificate is from another head");
  const fits = [signatures, member_totals].every((all) => all.length === manifest.members.length);
  ensure(fits, "MemberCount", "it needs one signature and one total for each member");
  const isListed =
    unpaid.length <= MAX_WITHDRAWALS &&
    BigInt(unpaid.length) === withdrawals.count - withdrawals.first_unpaid &&
    hashOf("unpaid", ENTRIES, unpaid) === withdrawals.unpaid;
  ensure(isListed, "Unpaid", "its withdrawals were changed");
  const held = sum(member_totals) + header.other_owners.total + withdrawals.total;
  ensure(held === header.deposits.total, "Unbalanced", "its totals do not add up");
  const hash = headerHash(header);
  const areTrue = everyPair(manifest.members, signatures, (card, signature) =>
    isSigned("headwater/header", hash, card.keys.head, signature),
  );
  ensure(areTrue, "Signature", "a member's signature is false");
}

/**
 * Returns the snapshot that saved that transfer, or throws `Invalid`. It needs no network.
 *
 * `manifest` must be one that you trust. `settled` is the number that the head finally settled
 * on, if you have seen that on the main ledger.
 */
export function verifyReceipt(
  receipt: Receipt,
  manifest: Manifest,
  transferId: string,
  settled?: number,
): number {
  ensure(receipt.id === transferId.toLowerCase(), "OtherTransfer", "it is for another transfer");
  checkManifest(manifest);
  verifyCertificate(receipt.certificate, manifest);
  const certified = receipt.certificate.header;
  let header = certified;
  for (const link of receipt.links.toReversed()) {
    ensure(headerHash(link) === header.previous, "Links", "its headers do not form a chain");
    header = link;
  }
  const root = merkleRoot(receipt.id, receipt.index, header.transfer_count, receipt.proof);
  ensure(root === header.transfers_root, "Proof", "the transfer is not in that snapshot");
  if (settled !== undefined && settled >= certified.number) return Number(header.number);
  ensure(receipt.holds.length > 0, "NeedsSettlement", "it has no holds, so it needs `settled`");
  // A certificate alone may be one that a liar hid from the other members.
  const areHeld = everyPair(manifest.members, receipt.holds, (card, { number, signature }) => {
    const digest = hashOf("hold", HOLD, { head: certified.head, number });
    return (
      number >= certified.number && isSigned("headwater/hold", digest, card.keys.head, signature)
    );
  });
  ensure(areHeld, "Holds", "not every member has a valid hold for that snapshot");
  return Number(header.number);
}

/** Undefined if the proof does not fit that place in a tree of `count` leaves. */
export function merkleRoot(
  leaf: string,
  index: number,
  count: number,
  proof: readonly string[],
): string | undefined {
  if (index >= count) return undefined;
  let node = leaf;
  const siblings = [...proof];
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    const isRight = index % 2 === 1;
    if (!isRight && index + 1 === count) continue;
    const sibling = siblings.shift();
    if (sibling === undefined) return undefined;
    node = hashOf("node", NODE, isRight ? [sibling, node] : [node, sibling]);
  }
  return siblings.length === 0 ? node : undefined;
}

function everyPair<A, B>(lefts: A[], rights: B[], holds: (left: A, right: B) => boolean): boolean {
  return lefts.length === rights.length && lefts.every((left, i) => holds(left, rights[i] as B));
}
