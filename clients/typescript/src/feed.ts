/** Proof of a feed's page. Its items must be just those that follow from the snapshots it names. */

import { addressIn, parseAddress, subAccount } from "./address.js";
import { ensure, HeadwaterError, Invalid, Unproven } from "./errors.js";
import { toJson } from "./json.js";
import type { Nodes } from "./nodes.js";
import { Payment, type Payments } from "./replies.js";
import { type Applied, type Debit, moneyInputs, type Round, savedRound } from "./rounds.js";
import { MAX_LISTED, type Offer, type Output } from "./transfer.js";
import { OR_OWN, type Trust } from "./trust.js";
import { entryId, sum } from "./wire.js";

/** A page ends with the snapshot whose proof passes this time. */
const PAGE_MS = 2000;
/** Where items stand in a snapshot: see "Items" in docs/format.md. */
const [STEP, SECOND_PART, ENDED_OFFER] = [1000, 500, 900];

/** What a feed shows. By default that is the coin at one address, with no offers. */
export interface FeedOptions {
  asset?: number | "all";
  subAccounts?: boolean;
  offers?: boolean;
}

type Without<T, Names extends string> = T extends unknown ? Omit<T, Names> : never;
type Fields = Without<Payment, "cursor" | "snapshot" | "time_ms">;
/** With its position. */
type Item = [number, Fields];
type Entry = Pick<Debit, "amount" | "asset" | "address">;

/** What a reader has asked for. */
export class Feed {
  readonly #address: string;
  readonly #isExact: boolean;
  readonly #isWhole: boolean;
  readonly #asset: number | "all";
  readonly #offers: boolean;

  constructor(address: string, { asset = 0, subAccounts = false, offers = false }: FeedOptions) {
    const { number, head = "" } = parseAddress(address);
    this.#address = addressIn(address, head);
    this.#isExact = subAccounts || number !== undefined;
    this.#isWhole = subAccounts && number === undefined;
    this.#asset = asset;
    this.#offers = offers;
  }

  /**
   * The page, or its start if that took long or a request has failed for now.
   * Throws `Unproven` for any false item.
   */
  async proven(nodes: Nodes, trust: Trust, cursor: string | null, page: Payments) {
    // Another node may be asked for the proof.
    const source = nodes.lastUsed;
    try {
      return await this.#proven(nodes, trust, cursor, page);
    } catch (cause) {
      nodes.moveOn(source);
      if (!(cause instanceof Invalid)) throw cause;
      throw new Unproven(`the member has not proven its feed: ${cause.message}`, { cause });
    }
  }

  async #proven(nodes: Nodes, trust: Trust, cursor: string | null, page: Payments) {
    const [deadline, payments] = [performance.now() + PAGE_MS, [] as Payment[]];
    const [first, end] = [placeOf(cursor === "now" ? null : cursor), placeOf(page.next)];
    const places = [first, ...page.payments.map((it) => placeOf(it.cursor)), end];
    const isRising = places.every((it, at) => it >= (places[at - 1] ?? it));
    ensure(isRising, "Proof", "its cursors go back, which would repeat payments");
    const textOf = (it: Payment) => toJson(Payment, { ...it, cursor: String(placeOf(it.cursor)) });
    for (const number of new Set(page.payments.map((it) => it.snapshot))) {
      const last = payments.at(-1);
      const start = last && { payments, next: last.cursor, caught_up: false };
      if (start && performance.now() > deadline) return start;
      let round;
      try {
        round = await savedRound(nodes, trust, number);
      } catch (error) {
        if (start && error instanceof HeadwaterError && error.isTransient) return start;
        throw error;
      }
      const listed = page.payments.filter((it) => it.snapshot === number);
      const real = this.#payments(round).filter(
        (it) => first < placeOf(it.cursor) && placeOf(it.cursor) <= end,
      );
      const isTrue = listed.map(textOf).join() === real.map(textOf).join();
      ensure(isTrue, "Proof", `those are not the payments of snapshot ${number}`);
      payments.push(...listed);
    }
    return page;
  }

  #payments(round: Round): Payment[] {
    const [snapshot, time_ms] = [Number(round.header.number), Number(round.header.time_ms)];
    const items = [...this.#items(round)].filter(([, it]) => this.#isAsked(it));
    return items
      .sort(([one], [other]) => one - other)
      .map(([position, it]) => {
        const { code, decimals } =
          round.manifest.assets?.find((one) => one.asset === it.asset) ?? {};
        return { ...it, code, decimals, cursor: `${snapshot}.${position + 1}`, snapshot, time_ms };
      });
  }

  #isAsked({ asset = 0 }: Entry): boolean {
    return this.#asset === "all" || this.#asset === asset;
  }

  #has(address: string): boolean {
    return (this.#isWhole ? subAccount(address, 0) : address) === this.#address;
  }

  /** Others' sub-accounts show as their accounts, unless they were asked for. */
  #shown(address: string): string {
    return this.#isExact ? address : subAccount(address, 0);
  }

  *#items({ header, events, transfers }: Round): Generator<Item> {
    for (const [step, deposit] of events.entries()) {
      // A deposit that the header does not count was not credited.
      if (deposit === undefined || deposit.number >= header.deposits.count) continue;
      const [id, number] = [deposit.id, Number(deposit.number)];
      for (const [index, it] of deposit.entries.entries()) {
        const item = { ...it, kind: "deposit", id, number, entry: entryId(1, id, index) } as const;
        if (this.#has(it.address)) yield [step * STEP + index, item];
      }
    }
    let number = Number(header.withdrawals.count);
    for (const { body } of transfers) number -= withdrawalNumbers(body);
    for (const applied of transfers) {
      const step = events.length + applied.position;
      for (const [at, item] of this.#ofTransfer(applied, number)) yield [step * STEP + at, item];
      number += withdrawalNumbers(applied.body);
    }
  }

  *#ofTransfer({ id, body, debits }: Applied, number: number): Generator<Item> {
    const [parts, by] = [ownParts(debits, body.outputs), body.operation?.link?.from];
    for (const [at, { ended, ...debit }] of debits.entries()) {
      if (ended) {
        const [{ entry, offer }, maker] = [ended, debit.address];
        const returned = sum(parts.map((it) => it.returned));
        const terms = { ...debit, id, entry, maker, offer, by: by ?? maker, returned };
        yield* this.#sides({ ...terms, kind: "offer_ended" }, at, ENDED_OFFER);
      } else if (this.#has(debit.address)) {
        const outputs = body.outputs
          .filter((it) => this.#isAsked(it) && (this.#offers || !it.offer))
          .map((it) => ({ ...it, address: this.#shown(it.address) }));
        yield [at, { ...debit, id, kind: "spent", inputs: moneyInputs(body), outputs }];
      }
    }
    const [inList, offer_entry] = [isList(body), debits.find((it) => it.ended)?.ended?.entry];
    for (const [index, { output, returned, change }] of parts.entries()) {
      const [at, second] = [debits.length + index, SECOND_PART + index];
      const { to_main_ledger, offer, ...paid } = output;
      const payers = payersOf(by, debits, output);
      const from = () => [...new Set(payers.map((it) => this.#shown(it)))];
      const made = () => ({ ...paid, id, entry: entryId(0, id, index) });
      if (to_main_ledger) {
        if ([...payers, paid.address].some((it) => this.#has(it))) {
          const place = inList ? index : undefined;
          yield [at, { ...paid, id, kind: "withdrawal", number, place, from: from() }];
        }
        if (!inList) number++;
      } else if (offer) {
        yield* this.#sides({ ...made(), kind: "offered", maker: paid.address, offer }, at, second);
      } else if (this.#has(paid.address)) {
        const all: Fields[] = [
          { ...made(), kind: "received", amount: paid.amount - returned - change, from: from() },
          { ...made(), kind: "change", amount: change },
          this.#offers && offer_entry
            ? { ...made(), kind: "returned", amount: returned, offer_entry }
            : { ...made(), kind: "change", amount: returned },
        ];
        const [one, other] = all.filter((it) => it.amount > 0n);
        if (one) yield [at, one];
        if (other) yield [second, other];
      }
    }
  }

  /** An offer's maker and its taker each have an item. */
  *#sides(item: Fields & { offer: Offer }, makers: number, takers: number): Generator<Item> {
    if (!this.#offers) return;
    if (this.#has(item.address)) yield [makers, item];
    if (this.#has(item.offer.taker)) yield [takers, { ...item, address: item.offer.taker }];
  }
}

/** One number that rises with the cursor. A position's high bits only mark its head. */
function placeOf(cursor: string | null): bigint {
  const [, snapshot, position = 0] = /^(\d{1,20})(?:\.(\d{1,39}))?$/.exec(cursor ?? "0") ?? [];
  const complaint =
    "a token with `accounts`, and its cursors, get no proofs: use a token with none";
  ensure(snapshot !== undefined, "Proof", `${complaint}, or give the client ${OR_OWN}`);
  return (BigInt(snapshot) << 64n) + BigInt.asUintN(64, BigInt(position));
}

function isList({ operation, outputs }: Applied["body"]): boolean {
  const areAlike = outputs.every((it) => it.to_main_ledger && it.asset === outputs[0]?.asset);
  return operation !== undefined && outputs.length >= 2 && outputs.length <= MAX_LISTED && areAlike;
}

const withdrawalNumbers = (body: Applied["body"]): number =>
  isList(body) ? 1 : body.outputs.filter((it) => it.to_main_ledger).length;

/** What a taker does with an offer is its own payment. Only the taker is paid by the maker. */
function payersOf(sender: string | undefined, debits: Debit[], output: Output): string[] {
  const payers = debits.filter((it) => it.asset === output.asset).map((it) => it.address);
  if (sender === undefined) return payers;
  if (sender !== output.address || output.to_main_ledger) return [sender];
  return [payers.find((it) => it !== sender) ?? sender];
}

/** How much of each output is an offer's return, and how much is change. */
function ownParts(debits: Debit[], outputs: Output[]) {
  const parts = outputs.map((output) => ({ output, returned: 0n, change: 0n }));
  for (const { amount, asset, address, ended } of debits) {
    let left = amount;
    for (const part of [...parts].reverse()) {
      const { output } = part;
      if (output.address !== address || output.asset !== asset || output.to_main_ledger) continue;
      const room = output.amount - part.returned - part.change;
      const taken = left < room ? left : room;
      part[ended ? "returned" : "change"] += taken;
      left -= taken;
    }
  }
  return parts;
}
