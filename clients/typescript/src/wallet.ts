/** Builds and signs payments from one address. */

import { setTimeout as sleep } from "node:timers/promises";

import { randomBytes } from "@noble/hashes/utils.js";

import { verifyAccount } from "./accounts.js";
import { addressIn, addressOf, parseAddress, signpost, tidyAddress } from "./address.js";
import { pauseMs } from "./calls.js";
import { type Client, insideOf, type Inside } from "./client.js";
import { ApiError, ensure, HeadwaterError, TooLittle, Unproven } from "./errors.js";
import type { SecretKey } from "./keys.js";
import { entriesMade } from "./origins.js";
import { signedHeaders } from "./receipt.js";
import type { Unspent } from "./replies.js";
import {
  checkOutputs,
  MAX_BLOCKS_AHEAD,
  MAX_INPUTS,
  type Output,
  totalOf,
  Transfer,
} from "./transfer.js";
import { VERSION } from "./wire.js";

const VALID_BLOCKS = 180;
const PREPARE_MS = 600_000;
/** Of a longer list only the largest are kept, as any member can list without end. */
const KEPT_ENTRIES = 5000;
const NONCE_BYTES = 16;
/** Heights are asked for again after this long, or a block if that is shorter. */
const HEIGHTS_LAST_MS = 1000;

/** An output, where only the amount and the address must be given. */
export type Payout = Pick<Output, "amount" | "address"> & Partial<Omit<Output, "offer">>;

/**
 * Spends one `asset` from `address`: by default the coin, from the key's owner-only one.
 * It reserves nothing: of two open payments that chose the same entry, one is rejected.
 * One key signs for many addresses, so it spends an entry only once the member has shown what
 * made it. `ownMember` tells the client that its member's word is enough. Any other client
 * needs the manifest, which says which head this is. `timeoutMs` is for each `prepare`.
 */
export class Wallet {
  readonly address: string;
  readonly asset: number;
  readonly #client: Client;
  readonly #key: SecretKey;
  readonly #validBlocks: number;
  readonly #timeoutMs: number;
  readonly #inside: Inside;
  #isKeyChecked: boolean;
  #heights = { staleAt: -Infinity, head: "", valid_from: 0n, valid_until: 0n };

  constructor(
    client: Client,
    key: SecretKey,
    {
      address = addressOf(key.public),
      asset = 0,
      validBlocks = VALID_BLOCKS,
      ownMember = false,
      timeoutMs = PREPARE_MS,
    } = {},
  ) {
    const fits =
      Number.isInteger(validBlocks) && validBlocks > 0 && validBlocks <= MAX_BLOCKS_AHEAD;
    ensure(fits, "Height", `validBlocks is a count of blocks, from 1 to ${MAX_BLOCKS_AHEAD}`);
    this.#isKeyChecked = Object.values(parseAddress(address)).includes(key.public);
    this.address = tidyAddress(address);
    this.asset = asset;
    this.#client = client;
    this.#key = key;
    this.#inside = insideOf(client);
    this.#inside.trust.isOwnMember ||= ownMember;
    this.#timeoutMs = timeoutMs;
    this.#validBlocks = validBlocks;
  }

  /**
   * Signs a payment and does not send it. Keep its bytes on disk, then `deliver` it.
   * A receipt shows every output, so this first saves an entry of the exact sum, with transfers
   * to the wallet's own address. If time runs out, the next call goes on from there.
   */
  async prepare(...payouts: Payout[]): Promise<Transfer> {
    const outputs = await this.#inThisHead(payouts.map(outputOf));
    checkOutputs(outputs);
    this.#checkAsset(outputs);
    const deadline = performance.now() + this.#timeoutMs;
    await this.#payee(this.address, (await this.#validHeights()).head);
    await this.#checkKey();
    for (let failures = 0; ;) {
      const coins = await this.#gather(totalOf(outputs), deadline);
      const rest = totalOf(coins) - totalOf(outputs);
      if (coins.length > MAX_INPUTS) {
        if (await this.#merge(coins.slice(0, MAX_INPUTS), deadline)) continue;
      } else if (rest === 0n && outputs.at(-1)?.reference.length === 0) {
        return this.#sign(idsOf(coins), outputs);
      } else {
        // With no place for random bytes, only an entry made for it keeps this payment apart.
        const exact = await this.#merge(coins, deadline, rest);
        if (exact !== undefined) return this.#sign([exact], outputs);
      }
      await sleep(Math.max(0, Math.min(pauseMs(failures++), deadline - performance.now())));
    }
  }

  /** Returns a prepared payment's inputs to this address. At most one of the two is saved. */
  async cancellation({ body, head }: Transfer): Promise<Transfer> {
    this.#checkAsset(body.outputs);
    return (await this.#sign(body.inputs, [this.#back(totalOf(body.outputs))])).forHead(head);
  }

  #checkAsset(outputs: readonly Output[]): void {
    const areItsOwn = outputs.every(({ asset = 0 }) => asset === this.asset);
    ensure(areItsOwn, "Asset", `this wallet pays only outputs with asset: ${this.asset}`);
  }

  /** Only the head knows a key that a Rekey has set. */
  async #checkKey(): Promise<void> {
    this.#isKeyChecked ||=
      (await this.#client.account(this.address)).account.record?.key === this.#key.public;
    ensure(this.#isKeyChecked, "Key", `the key cannot spend from ${this.address}`);
  }

  /** Saves all but `change` as one entry. Undefined if another payment took one of the coins. */
  async #merge(coins: Unspent[], deadline: number, change = 0n): Promise<string | undefined> {
    // The change goes first, so that the next payment takes that and not this one's entry.
    const amounts = [change, totalOf(coins) - change].filter((amount) => amount > 0n);
    const outputs = amounts.map((amount) => this.#back(amount));
    // It pays only this address, so neither a lie nor losing track of it costs anything.
    const merge = await this.#sign(idsOf(coins), outputs);
    const merged = await this.#inside.deliverOnItsWord(merge, deadline);
    if (merged.outcome === "rejected" && merged.spent_by !== undefined) return undefined;
    if (merged.outcome !== "saved") {
      const message = "merging or splitting entries failed; nothing was paid";
      throw new HeadwaterError(message, { cause: merged });
    }
    return merge.outputId(outputs.length - 1);
  }

  /** Entries that cover `needs`, largest first, or else enough for a merge. */
  async #gather(needs: bigint, deadline: number): Promise<Unspent[]> {
    const coins: Unspent[] = [];
    const unchecked: Unspent[] = [];
    let [has, listed] = [0n, 0n];
    for await (const coin of this.#inside.entries(this.address, this.asset, deadline)) {
      unchecked.push(coin);
      [has, listed] = [has + coin.amount, listed + coin.amount];
      if (unchecked.length >= 2 * KEPT_ENTRIES) unchecked.sort(largestFirst).length = KEPT_ENTRIES;
      if (has < needs) continue;
      for (const it of await this.#proven(unchecked.splice(0), deadline)) coins.push(it);
      has = totalOf(coins);
      if (has >= needs || coins.length > MAX_INPUTS) break;
    }
    if (listed < needs) throw new TooLittle(this.address, listed, needs);
    if (has < needs && coins.length <= MAX_INPUTS) {
      throw new Unproven(
        `the member has not shown that the entries it lists are at ${this.address}, so nobody ` +
          "was paid: its history or its main ledger is away, or it lies. Use another, or " +
          "ownMember: true if it is your own",
      );
    }
    coins.sort(largestFirst);
    let missing = needs;
    const last = coins.findIndex((coin) => (missing -= coin.amount) <= 0n);
    return last < 0 ? coins : coins.slice(0, last + 1);
  }

  async #proven(coins: Unspent[], deadline: number): Promise<Unspent[]> {
    if (this.#inside.trust.isOwnMember) return coins;
    const [unshown, made] = [new Set(idsOf(coins)), new Map<string, bigint>()];
    for await (const body of this.#inside.origins(this.address, idsOf(coins), deadline)) {
      for (const { id, amount } of entriesMade(body, this.address, this.asset)) {
        if (unshown.delete(id)) made.set(id, amount);
      }
      if (unshown.size === 0) break;
    }
    return coins.filter(({ id, amount }) => made.get(id) === amount);
  }

  #back(amount: bigint): Output {
    return outputOf({ amount, asset: this.asset, address: this.address });
  }

  async #inThisHead(outputs: Output[]): Promise<Output[]> {
    // A withdrawal keeps its address, which is refused if it names a head.
    const isAsGiven = (it: Output) => it.to_main_ledger || !parseAddress(it.address).head;
    if (outputs.every(isAsGiven)) return outputs;
    const { head } = await this.#validHeights();
    return Promise.all(
      outputs.map(async (it) =>
        isAsGiven(it) ? it : { ...it, address: await this.#payee(it.address, head) },
      ),
    );
  }

  /** One that names an earlier head is good once its owner has moved it here. */
  async #payee(address: string, head: string): Promise<string> {
    const named = parseAddress(address).head ?? head;
    const hasMoved = !head.startsWith(named) && (await this.#wasRekeyed(signpost(address, named)));
    return addressIn(address, hasMoved ? named : head);
  }

  async #wasRekeyed(address: string): Promise<boolean> {
    try {
      const [shown, { trust }] = [await this.#client.account(address), this.#inside];
      if (!shown.account.record?.rekeys) return false;
      if (!trust.isOwnMember)
        await trust.check((it) => verifyAccount(shown, it, address), signedHeaders(shown));
      return true;
    } catch (error) {
      if (error instanceof ApiError && error.code === "forbidden") return false;
      throw error;
    }
  }

  async #sign(inputs: string[], given: Output[]): Promise<Transfer> {
    const outputs = await this.#inThisHead(given);
    // Two like payments from the same entries would share an id: both would be told `saved`.
    const last = outputs.at(-1);
    if (last?.reference.length === 0) last.reference = randomBytes(NONCE_BYTES);
    const { head, valid_from, valid_until } = await this.#validHeights();
    const body = { version: VERSION, inputs, outputs, fee: 0n, valid_from, valid_until };
    return Transfer.sign(body, this.#key).forHead(head);
  }

  async #validHeights(): Promise<{ head: string; valid_from: bigint; valid_until: bigint }> {
    const now = performance.now();
    if (now < this.#heights.staleAt) return this.#heights;
    const [meant, status] = [this.#inside.trust.meantHead(), await this.#client.status()];
    if (meant !== undefined && meant !== status.head) {
      throw new Unproven(`the member is in head ${status.head}, and the manifest is of ${meant}`);
    }
    // An idle head's own height may be far behind the ledger's.
    const height = Math.max(status.snapshot_height, status.ledger?.final_height ?? 0);
    const valid_from = BigInt(status.snapshot_height);
    const valid_until = BigInt(height + this.#validBlocks);
    const staleAt = now + Math.min(HEIGHTS_LAST_MS, status.ledger?.block_ms ?? 0);
    this.#heights = { staleAt, head: status.head, valid_from, valid_until };
    return this.#heights;
  }
}

const largestFirst = (one: Unspent, other: Unspent) => Number(other.amount - one.amount);

function idsOf(coins: Unspent[]): string[] {
  return coins.map((coin) => coin.id);
}

function outputOf(payout: Payout): Output {
  const {
    amount,
    asset,
    address,
    reference = new Uint8Array(),
    to_main_ledger = false,
    ...rest
  } = payout;
  // A misspelt `to_main_ledger` or `reference` must not be dropped silently.
  const unknown = Object.keys(rest).join(", ");
  ensure(unknown === "", "Output", `an output has no field ${unknown}`);
  return { amount, asset, address, reference, to_main_ledger };
}
