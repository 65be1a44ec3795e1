/** Transfers inside a head: building, signing, encoding and the checks that need no state. */

import * as P from "micro-packed";
import { z } from "zod";

import { ADDRESS, type AddressKeys, parseAddress, tidyAddress } from "./address.js";
import { ensure, Invalid } from "./errors.js";
import { Amount, Hex32, Reference, U32, U8, U64 } from "./json.js";
import { hasSmallOrder, isSigned, type SecretKey } from "./keys.js";
import * as wire from "./wire.js";

export const MAX_INPUTS = 128;
export const MAX_WITHDRAWALS = 64;
export const MAX_LISTED = 100;
const MAX_OUTPUTS = 300;
const MAX_REFERENCE_BYTES = 36;
const MAX_TRANSFER_BYTES = 16_384;
const MAX_NOTE_BYTES = 2048;
/** Over a year of blocks. A height that is further off is a time or a date. */
export const MAX_BLOCKS_AHEAD = 2_000_000;
/** With no height to go by, only these tell a Unix time, or a date such as 20270131, from one. */
const [LEAST_UNIX_TIME, LEAST_DATE, THIS_CENTURY] = [10n ** 9n, 10n ** 7n, /^20\d{6}$/];
const DOMAIN = "headwater/transfer";

export const Offer = z.object({
  taker: z.string(),
  price: z.object({ asset: U32.optional(), amount: Amount }).nullable(),
  /** The last height at which the taker can spend it. The maker can only do so afterwards. */
  until: U64.nullable(),
});
/** Sets a link's output aside for `taker`. With a price it is a swap, and else a reservation. */
export type Offer = z.output<typeof Offer>;

const Offered = z.object({
  entry: Hex32,
  maker: z.string(),
  asset: U32.optional(),
  amount: Amount,
  offer: Offer,
});
/** An entry that carries an offer, with all of its terms. */
export type Offered = z.output<typeof Offered>;

export const Output = z.object({
  amount: Amount,
  /** Left out for the coin. */
  asset: U32.optional(),
  address: z.string(),
  reference: Reference,
  to_main_ledger: z.boolean(),
  offer: Offer.optional(),
});
export type Output = z.output<typeof Output>;

const Rekey = z.object({ account: z.string(), key: Hex32.nullable(), book: z.string().nullable() });
/** Gives an account another key in one head, or none. Only the owner can sign it. */
export type Rekey = z.output<typeof Rekey>;

const Link = z.object({
  book: z.string(),
  from: z.string(),
  note: Reference,
  /** The offer among its inputs. The head checks these terms. */
  takes: Offered.optional(),
});
/** Makes a transfer the next in a book. It needs the keys of `book` and of `from`. */
export type Link = z.output<typeof Link>;

const Operation = z.union([
  z.object({ rekey: Rekey, link: z.never().optional() }),
  z.object({ link: Link, rekey: z.never().optional() }),
]);
type Operation = z.output<typeof Operation>;

export const Body = z.object({
  version: U8,
  inputs: z.array(Hex32),
  outputs: z.array(Output),
  fee: Amount,
  valid_from: U64.nullable(),
  valid_until: U64.nullable(),
  operation: Operation.optional(),
});
/** All that a transfer's id covers. Heights are the main ledger's, and both ends count. */
export type Body = z.output<typeof Body>;

export interface Witness {
  key: string;
  signature: string;
}

const [REKEY_TAG, LINK_TAG] = [8, 9];
const REKEY = P.struct({
  account: ADDRESS,
  key: wire.option(wire.KEY),
  book: wire.option(ADDRESS),
});
const OFFER_FIELDS = P.struct({
  taker: ADDRESS,
  price: wire.option(P.struct({ asset: P.U32LE, amount: P.U64LE })),
  until: wire.option(P.U64LE),
});
export const OFFER = P.wrap<Offer>({
  encodeStream(writer, { price, ...offer }) {
    OFFER_FIELDS.encodeStream(writer, {
      ...offer,
      price: price && { ...price, asset: price.asset ?? 0 },
    });
  },
  decodeStream(reader) {
    const { taker, price = null, until = null } = OFFER_FIELDS.decodeStream(reader);
    const shown = price && { amount: price.amount, ...(price.asset && { asset: price.asset }) };
    return { taker, price: shown, until };
  },
});
const LINK = P.struct({
  book: ADDRESS,
  from: ADDRESS,
  note: P.bytes(P.U32LE),
  takes: wire.option(
    P.struct({ entry: wire.HASH, maker: ADDRESS, asset: P.U32LE, amount: P.U64LE, offer: OFFER }),
  ),
});
const OPERATION = P.wrap<Operation | undefined>({
  encodeStream(writer, operation) {
    P.bool.encodeStream(writer, operation !== undefined);
    if (operation === undefined) return;
    writer.byte(operation.rekey ? REKEY_TAG : LINK_TAG);
    if (operation.rekey) REKEY.encodeStream(writer, operation.rekey);
    else {
      const { takes, ...link } = operation.link;
      LINK.encodeStream(writer, {
        ...link,
        takes: takes ? { ...takes, asset: takes.asset ?? 0 } : null,
      });
    }
  },
  decodeStream(reader) {
    if (!P.bool.decodeStream(reader)) return undefined;
    const tag = reader.byte();
    if (tag === LINK_TAG) {
      const { takes, ...link } = LINK.decodeStream(reader);
      return { link: { ...link, ...(takes && { takes }) } };
    }
    if (tag !== REKEY_TAG) throw reader.err("only the main ledger takes that operation");
    const { account, key = null, book = null } = REKEY.decodeStream(reader);
    return { rekey: { account, key, book } };
  },
});
export const ENTRY = P.struct({ amount: P.U64LE, asset: wire.ASSET, address: ADDRESS });
const [WITHDRAWAL_FLAG, OFFER_FLAG] = [1, 2];
const OUTPUT_START = P.struct({
  amount: P.U64LE,
  asset: wire.ASSET,
  address: ADDRESS,
  reference: P.bytes(P.U32LE),
  flags: P.U8,
});
const OUTPUT = P.wrap<Output>({
  encodeStream(writer, { to_main_ledger, offer, ...start }) {
    const flags = (to_main_ledger ? WITHDRAWAL_FLAG : 0) + (offer ? OFFER_FLAG : 0);
    OUTPUT_START.encodeStream(writer, { ...start, flags });
    if (offer) OFFER.encodeStream(writer, offer);
  },
  decodeStream(reader) {
    const { asset, flags, ...start } = OUTPUT_START.decodeStream(reader);
    if (flags > WITHDRAWAL_FLAG + OFFER_FLAG) throw reader.err("unknown kind of output");
    const output = {
      ...start,
      ...(asset && { asset }),
      to_main_ledger: (flags & WITHDRAWAL_FLAG) > 0,
    };
    return flags < OFFER_FLAG ? output : { ...output, offer: OFFER.decodeStream(reader) };
  },
});
export const BODY_START = {
  version: P.U8,
  inputs: wire.list(wire.HASH),
  outputs: wire.list(OUTPUT),
  fee: P.U64LE,
  valid_from: wire.option(P.U64LE),
  valid_until: wire.option(P.U64LE),
};
export const BODY = P.struct({ ...BODY_START, operation: OPERATION });
const TRANSFER = P.struct({
  body: BODY,
  witnesses: wire.list(P.struct({ key: wire.KEY, signature: wire.SIGNATURE })),
});

export const bodyId = (body: P.UnwrapCoder<typeof BODY>): string =>
  wire.hashOf("transfer", BODY, body);

/** Signed and encoded once, so that every resend has the same bytes. */
export class Transfer {
  readonly id: string;
  readonly body: Readonly<Body>;
  readonly witnesses: readonly Witness[];
  readonly #bytes: Uint8Array;
  readonly #head: string | undefined;

  private constructor(bytes: Uint8Array, head?: string) {
    this.#head = head;
    this.#bytes = Uint8Array.from(bytes);
    const { body, witnesses } = TRANSFER.decode(this.toBytes());
    this.id = bodyId(body);
    const {
      version,
      inputs,
      outputs,
      fee,
      valid_from = null,
      valid_until = null,
      operation,
    } = body;
    const plain = { version, inputs, outputs, fee, valid_from, valid_until };
    this.body = { ...plain, ...(operation && { operation }) };
    this.witnesses = witnesses;
  }

  /** Throws `Invalid` if no head would take the result, or a height cannot be meant. */
  static sign(body: Body, ...keys: SecretKey[]): Transfer {
    checkBody(body);
    const id = bodyId(body);
    const witnesses = keys.map((key) => ({ key: key.public, signature: key.sign(DOMAIN, id) }));
    const transfer = new Transfer(TRANSFER.encode({ body, witnesses }));
    transfer.#checkSize();
    checkHeights(transfer.body);
    return transfer;
  }

  static fromBytes(bytes: Uint8Array): Transfer {
    try {
      return new Transfer(bytes);
    } catch (error) {
      throw new Invalid("Undecodable", `the bytes are not a transfer for a head: ${String(error)}`);
    }
  }

  /** The head that it was made for, if that is known. It is no part of the transfer's bytes. */
  get head(): string | undefined {
    return this.#head;
  }

  /** The same transfer, which a member of any other head will refuse to answer for. */
  forHead(head: string | undefined): Transfer {
    ensure(
      head === undefined || /^[0-9a-f]{64}$/i.test(head),
      "Head",
      "a head's id is 64 hex digits",
    );
    return new Transfer(this.#bytes, head);
  }

  /** What to keep on disk before sending. */
  toBytes(): Uint8Array<ArrayBuffer> {
    return Uint8Array.from(this.#bytes);
  }

  /** The id of the entry that output `index` becomes. */
  outputId(index: number): string {
    return wire.entryId(0, this.id, index);
  }

  /** Throws `Invalid` unless the shape and the signatures are right. */
  check(): void {
    checkBody(this.body);
    this.#checkSize();
    const areTrue = this.witnesses.every((one) =>
      isSigned(DOMAIN, this.id, one.key, one.signature),
    );
    ensure(areTrue, "BadWitness", "a signature is false");
  }

  #checkSize(): void {
    const fits = isCount(this.witnesses, this.body.inputs.length + 1);
    ensure(fits, "BadWitness", "sign with at least one key, and at most one for each input");
    const complaint = `it is over ${MAX_TRANSFER_BYTES} bytes: use fewer outputs`;
    ensure(this.#bytes.length <= MAX_TRANSFER_BYTES, "TooLarge", complaint);
  }
}

function checkHeights(body: Body): void {
  const advice =
    "give a height of the main ledger, such as the status's `final_height` + 180, " +
    "and its `snapshot_height` as `valid_from`";
  const first = body.valid_from ?? 0n;
  // Whoever ends an offer must fit in with its maker's height, however wild that is. And where no
  // money moves, a far height does no harm, and serves as a nonce.
  const areFree = body.outputs.length > 0 && !body.operation?.link?.takes;
  for (const name of areFree ? (["valid_from", "valid_until"] as const) : []) {
    const height = body[name] ?? 0n;
    const isDate = height > first + BigInt(MAX_BLOCKS_AHEAD) && THIS_CENTURY.test(String(height));
    ensure(
      height < LEAST_UNIX_TIME && !isDate,
      "Height",
      `\`${name}\` is a time, ${height}: ${advice}`,
    );
  }
  const last = first > 0n ? first + BigInt(MAX_BLOCKS_AHEAD) : LEAST_DATE - 1n;
  for (const until of body.outputs.flatMap(({ offer }) => offer?.until ?? [])) {
    const complaint = `an offer's \`until\` is from ${first} to ${last}, and not ${until}: ${advice}`;
    ensure(first <= until && until <= last, "Height", complaint);
  }
}

export function checkBody(body: Body): void {
  const { version, inputs, outputs, fee, valid_from, valid_until, operation } = body;
  ensure(version === wire.VERSION, "Version", "the version must be 1");
  ensure(isCount(inputs, MAX_INPUTS), "InputCount", `give 1 to ${MAX_INPUTS} inputs`);
  ensure(new Set(inputs).size === inputs.length, "RepeatedInput", "an input is listed twice");
  if (operation === undefined || outputs.length > 0) checkOutputs(outputs, operation !== undefined);
  const isEmpty = valid_until !== null && (valid_from ?? 0n) > valid_until;
  ensure(!isEmpty, "EmptyInterval", "valid_from is above valid_until");
  ensure(fee === 0n, "NotForHead", "a transfer in a head has no fee");
  for (const output of outputs) checkOffer(output, operation?.link);
  if (operation?.link) checkLink(operation.link);
  if (operation?.rekey) {
    checkRekey(operation.rekey);
    ensure(inputs.length === 1 && outputs.length === 0, "Rekey", "a Rekey moves no money");
  }
}

function checkRekey({ account, key, book }: Rekey): void {
  const areAccounts = [account, book ?? account].every((it) => !plainAddress(it).number);
  ensure(key === null || !hasSmallOrder(key), "SmallOrderKey", "anyone could sign for that key");
  ensure(areAccounts, "Rekey", "a Rekey names accounts, not sub-accounts");
}

function checkOffer({ offer, address, to_main_ledger }: Output, link?: Link): void {
  if (offer === undefined) return;
  plainAddress(offer.taker);
  const maker = tidyAddress(address);
  const isPlaced =
    link !== undefined && tidyAddress(link.from) === maker && tidyAddress(offer.taker) !== maker;
  ensure(
    isPlaced && !to_main_ledger,
    "Offer",
    "an offer is a link's output to its own `from`, for another address",
  );
  const hasTerms = offer.price ? offer.price.amount > 0n : offer.until !== null;
  ensure(hasTerms, "Offer", "an offer needs a price above 0, or an `until`");
}

function checkLink({ book, from, note }: Link): void {
  plainAddress(from);
  ensure(!plainAddress(book).number, "Link", "a book is an account, not a sub-account");
  const fits = note instanceof Uint8Array && note.length <= MAX_NOTE_BYTES;
  ensure(fits, "Link", `a note is a Uint8Array of at most ${MAX_NOTE_BYTES}`);
}

function plainAddress(text: string): AddressKeys {
  const keys = parseAddress(text);
  const complaint = "the address names a head: check it with `addressIn`";
  ensure(keys.head === undefined, "NamesHead", complaint);
  return keys;
}

export function checkOutputs(outputs: readonly Output[], isLink = false): void {
  ensure(isCount(outputs, MAX_OUTPUTS), "OutputCount", `give 1 to ${MAX_OUTPUTS} outputs`);
  for (const { amount, address, reference, to_main_ledger } of outputs) {
    // Callers in plain JavaScript get no help from the types.
    ensure(typeof amount === "bigint", "Amount", "an amount is a bigint, such as 250n");
    ensure(typeof to_main_ledger === "boolean", "Output", "to_main_ledger is true or false");
    ensure(amount > 0n, "ZeroAmount", "each amount must be above 0");
    const isPayable = !(parseAddress(address).number && to_main_ledger);
    ensure(isPayable, "WithdrawalToSubAccount", "the main ledger has no sub-accounts");
    const complaint =
      "an address that names a head is watched only there: pay it in the head, or ask the payee " +
      "for a plain address to withdraw to";
    ensure(!to_main_ledger || parseAddress(address).head === undefined, "NamesHead", complaint);
    plainAddress(address);
    const fits = reference instanceof Uint8Array && reference.length <= MAX_REFERENCE_BYTES;
    ensure(fits, "LongReference", `a reference is a Uint8Array of at most ${MAX_REFERENCE_BYTES}`);
  }
  for (const asset of new Set(outputs.map((output) => output.asset ?? 0))) {
    const total = totalOf(outputs.filter((output) => (output.asset ?? 0) === asset));
    ensure(total <= wire.MAX_AMOUNT, "Overflow", "the amounts add up to over 2^64 - 1");
  }
  const leaving = outputs.filter((output) => output.to_main_ledger).map(({ asset }) => asset ?? 0);
  const isList = isLink && leaving.length === outputs.length && new Set(leaving).size === 1;
  const fits = leaving.length <= (isList ? MAX_LISTED : MAX_WITHDRAWALS);
  ensure(fits, "TooManyWithdrawals", `give at most ${MAX_WITHDRAWALS} withdrawals`);
}

export function totalOf(items: readonly { amount: bigint }[]): bigint {
  return wire.sum(items.map((item) => item.amount));
}

function isCount(items: readonly unknown[], most: number): boolean {
  return items.length >= 1 && items.length <= most;
}
