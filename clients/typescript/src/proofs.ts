/** Manifests and certificates, and their offline checks. */

import * as P from "micro-packed";
import { z } from "zod";

import { ADDRESS } from "./address.js";
import { signsHeader } from "./beat.js";
import { ensure, Invalid } from "./errors.js";
import { accountsDigest, Header, headerHash, type ShownHeader } from "./header.js";
import {
  Amount,
  fromJson,
  HeaderSignature,
  Hex32,
  Signature,
  Total,
  U32,
  U8,
  U64,
} from "./json.js";
import { hasSmallOrder, isSigned } from "./keys.js";
import { MAX_WITHDRAWALS } from "./transfer.js";
import { COIN, Unit } from "./units.js";
import {
  ASSET,
  HASH,
  hashOf,
  KEY,
  list,
  MAX_AMOUNT,
  option,
  SIGNATURE,
  sum,
  VERSION,
} from "./wire.js";

const [MAX_ASSETS, MAX_DECIMALS] = [8, 18];

/** A stay ends one life of a head, and begins the next. */
const Life = z.union([
  z.strictObject({
    begins: z.object({
      /** The header on which the life before was settled. */
      after: z.object({ number: U64, hash: Hex32 }),
      refunds: U64,
      refunded: z.record(z.string().regex(/^(0|[1-9][0-9]{0,8})$/), Total),
    }),
  }),
  z.strictObject({ continues: Hex32 }),
]);

const Edition = z.object({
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
  /** Besides the coin. */
  assets: z.array(Unit.extend({ min_deposit: Amount })).optional(),
  amends: z
    .object({
      head: Hex32,
      previous: Hex32,
      edition: U32,
      founders: z.array(Hex32),
      life: Life.optional(),
    })
    .optional(),
});

export const Manifest = Edition.extend({
  /** The head's manifests before this one, from the first. */
  earlier: z.array(Edition).optional(),
});
export type Manifest = z.output<typeof Manifest>;

export const Certificate = z.object({
  header: Header,
  signatures: z.array(HeaderSignature),
  unpaid: z.array(z.object({ amount: Amount, asset: U32.optional(), address: z.string() })),
});
export type Certificate = z.output<typeof Certificate>;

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
const HEAD_ASSET = P.struct({
  asset: P.U32LE,
  code: P.string(P.U32LE),
  decimals: P.U8,
  min_deposit: P.U64LE,
});
const AMENDS = P.struct({ head: HASH, previous: HASH, edition: P.U32LE, founders: list(KEY) });
const MANIFEST_V2 = P.struct({ first: MANIFEST, amends: option(AMENDS), assets: list(HEAD_ASSET) });
const MANIFEST_V3 = P.tuple([MANIFEST_V2, P.bytes(null)]);
const BEGINS = P.tuple([P.U8, P.U64LE, HASH, P.U64LE, list(P.tuple([P.U32LE, P.U128LE]))]);
const CONTINUES = P.tuple([P.U8, HASH]);
const ENTRIES = list(P.struct({ amount: P.U64LE, asset: ASSET, address: ADDRESS }));

const TERM_RANGES = [
  ["window_blocks", 44n, 1_000_000n],
  ["dispute_fee", 1n, 2n ** 32n - 1n],
  ["stall_limit_blocks", 1n, 1_000_000n],
  ["min_deposit", 1n, MAX_AMOUNT],
  ["max_entries", 1n, 2n ** 30n],
  ["checkpoint_transfers", 1n, 2n ** 30n],
] as const;

export const parseManifest = (json: string): Manifest => fromJson(Manifest, json);

/** What headers name. Its first 40 digits are the fingerprint. */
export function manifestHash(manifest: Manifest): string {
  const { version, assets = [], amends = null } = manifest;
  if (version <= VERSION && assets.length === 0 && !amends)
    return hashOf("head", MANIFEST, manifest);
  const fields = { first: manifest, amends, assets };
  if (amends?.life === undefined) return hashOf("head", MANIFEST_V2, fields);
  return hashOf("head", MANIFEST_V3, [fields, lifeBytes(amends.life)]);
}

function lifeBytes(life: z.output<typeof Life>): Uint8Array {
  if ("continues" in life) return CONTINUES.encode([2, life.continues]);
  const { after, refunds, refunded } = life.begins;
  // An object lists keys that are numbers in rising order.
  const sums = Object.entries(refunded).map(([asset, sum]): [number, bigint] => [+asset, sum]);
  return BEGINS.encode([1, after.number, after.hash, refunds, sums]);
}

/** Undefined unless a stay made this manifest. */
export const beginningOf = ({ amends }: Manifest) =>
  amends?.life && "begins" in amends.life ? amends.life.begins : undefined;

/** It vouches only for a first manifest: anyone can write an amended one for any head. */
export const headId = (manifest: Manifest): string =>
  manifest.amends?.head ?? manifestHash(manifest);

/** The header's own manifest, and the one after it. Throws `Invalid` if it is unknown. */
export function manifestsOf(
  header: ShownHeader,
  newest: Manifest,
): [Manifest, Manifest | undefined] {
  const editions = [...(newest.earlier ?? []), newest];
  const at = editions.findIndex((it) => manifestHash(it) === (header.manifest ?? header.head));
  const own = header.head === headId(newest) ? editions[at] : undefined;
  ensure(
    own !== undefined,
    "OtherHead",
    "the certificate is from another head, or a later manifest",
  );
  return [own, editions[at + 1]];
}

/** The head's asset with this code. Its `asset` is the number that calls take. */
export function unitOf({ assets = [] }: Manifest, code: string): Unit {
  const units = [COIN, ...assets];
  const found = units.find((unit) => unit.code === code.toUpperCase());
  if (found !== undefined) return found;
  throw new Invalid("Asset", `this head has only ${units.map((unit) => unit.code).join(", ")}`);
}

function checkAssets(assets: NonNullable<Manifest["assets"]>): void {
  const units = [COIN, ...assets];
  ensure(units.length <= MAX_ASSETS, "AssetCount", `a head has at most ${MAX_ASSETS} assets`);
  const differIn = (field: keyof Unit) =>
    new Set(units.map((it) => it[field])).size === units.length;
  for (const { code, decimals, min_deposit } of assets) {
    const isSound = /^[A-Z][A-Z0-9]{1,11}$/.test(code) && decimals <= MAX_DECIMALS;
    ensure(
      isSound && differIn("asset") && differIn("code"),
      "Unit",
      "an asset is malformed, or listed twice",
    );
    ensure(min_deposit > 0n, "Term", "min_deposit must be above 0");
  }
}

/** Throws `Invalid` unless the main ledger would open this head. */
export function checkManifest(manifest: Manifest): void {
  const { version, terms, members, amends, assets = [], earlier = [] } = manifest;
  const before = [undefined, ...earlier.map(manifestHash)];
  const isLine = [...earlier, manifest].every((it, at) => it.amends?.previous === before[at]);
  ensure(isLine, "Earlier", "its earlier manifests are not those that it follows");
  ensure(
    version ===
      VERSION + Number(assets.length > 0 || amends !== undefined) + Number(!!amends?.life),
    "Version",
    "the manifest's version does not fit its fields",
  );
  ensure(members.length >= 2 && members.length <= 16, "MemberCount", "a head has 2 to 16 members");
  checkAssets(assets);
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
export function verifyCertificate(certificate: Certificate, newest: Manifest): void {
  const { header, signatures, unpaid } = certificate;
  const [manifest] = manifestsOf(header, newest);
  const { withdrawals, member_totals } = header;
  verifySigned(header, signatures, newest);
  ensurePresent(manifest, newest);
  const fits = member_totals.length === manifest.members.length;
  ensure(fits, "MemberCount", "it needs one total for each member");
  const isListed =
    unpaid.length <= MAX_WITHDRAWALS &&
    BigInt(unpaid.length) === withdrawals.count - withdrawals.first_unpaid &&
    hashOf("unpaid", ENTRIES, unpaid) === withdrawals.unpaid;
  ensure(isListed, "Unpaid", "its withdrawals were changed");
  const held = sum(member_totals) + header.other_owners.total + withdrawals.total;
  ensure(held === header.deposits.total, "Unbalanced", "its totals do not add up");
  for (const row of header.version === 3 ? (header.assets ?? []) : []) {
    const addsUp = sum(row.member_totals) + row.other_total + row.withdrawn === row.deposited;
    const isNamed = manifest.assets?.some(({ asset }) => asset === row.asset) ?? false;
    ensure(addsUp && isNamed, "Unbalanced", "an asset does not add up");
  }
}

/** Whether all members of `later` sign under `signers` too, with the same head keys. */
export const speaksFor = (signers: Manifest, later: Manifest): boolean =>
  later.members.every(({ keys }) => signers.members.some((it) => it.keys.head === keys.head));

export function ensurePresent(signers: Manifest, manifest: Manifest): void {
  ensure(
    speaksFor(signers, manifest),
    "FormerMembers",
    "it is from before a firm joined or replaced its keys: get it again from a member, " +
      "or check it with the manifest of its time if you trust those keys",
  );
}

export function verifySigned(header: ShownHeader, signatures: string[], newest: Manifest): void {
  const [[manifest], { head }] = [manifestsOf(header, newest), header];
  // A later life uses the numbers above the header on which this one has ended.
  const editions = [...(newest.earlier ?? []), newest];
  const later = editions.slice(editions.indexOf(manifest) + 1);
  const last = later.map(beginningOf).find((it) => it !== undefined)?.after;
  const isKept = !last || header.number < last.number || headerHash(header) === last.hash;
  ensure(isKept, "Undone", "a stay has settled the head on an earlier snapshot");
  const fits = signatures.length === manifest.members.length;
  ensure(fits, "MemberCount", "it needs one signature for each member");
  const [hash, inBeat] = [headerHash(header), accountsDigest(header) !== undefined];
  const areValid = everyPair(manifest.members, signatures, (card, signature) =>
    signsHeader(signature, card.keys.head, head, hash, inBeat),
  );
  ensure(areValid, "Signature", "a member's signature is wrong");
}

export function everyPair<A, B>(
  lefts: A[],
  rights: B[],
  holds: (left: A, right: B) => boolean,
): boolean {
  return lefts.length === rights.length && lefts.every((left, i) => holds(left, rights[i] as B));
}
