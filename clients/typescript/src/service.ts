/** A firm's wallet service, which holds the keys and pays each id once. See docs/wallet.md. */

import { createHmac, timingSafeEqual } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { base64 } from "@scure/base";
import { z } from "zod";

import { type Call, call, leaveIfStuck, pauseMs } from "./calls.js";
import type { ClientOptions } from "./client.js";
import {
  type Scope,
  StatementPage,
  SubAccount,
  SubAccounts,
  SubAccountToken,
} from "./customers.js";
import { ensure, HeadwaterError } from "./errors.js";
import { Holders, isUncovered } from "./holders.js";
import { Amount, Count, fromJson, Hex32 } from "./json.js";
import { Nodes } from "./nodes.js";
import { OneHead } from "./one-head.js";
import { ErrorBody } from "./replies.js";
import { Balances, type Decision, Offers, type Sum, Terms } from "./trades.js";
import { Unit } from "./units.js";

const PAGE_ITEMS = 1000;
const BATCH_ORDERS = 1000;
const BATCH_SUB_ACCOUNTS = 10_000;
const WAIT_MS = 2000;
const WEBHOOK_TOLERANCE_S = 300;
const PASSING_CODES = ["busy", "not_ready", "rate_limited"];

/** Keep `created_at` with the order, as every resend must have the same. */
export interface Order {
  id: string;
  amount: bigint;
  /** Its code. With none, the coin. */
  asset?: string;
  to?: string;
  reference?: string;
  account?: string;
  /** Pays from that sub-account. */
  sub?: number;
  created_at?: Date;
  /** A height of the main ledger. If it passes first, the order fails with `expired`. */
  valid_until?: number;
  price?: { amount: bigint; asset: string };
  /** For an offer or a reservation: the last height at which `to` can take it. */
  until?: number;
  /** For a withdrawal: it may share a list with others. */
  bulk?: boolean;
  /** In a batch, unless it is a payment. For example, `withdrawal`. */
  kind?: string;
}

/** Unless asked, a list has only the coin, and no offers. */
interface Lens {
  allAssets?: boolean;
  offers?: boolean;
}

/** It may be left out if the token can use only one. */
interface InAccount {
  account?: string;
}

const Report = z.object({
  id: z.string().optional(),
  head: Hex32.optional(),
  earlier_head: Hex32.optional(),
  status: z.enum(["pending", "saved", "cancelled", "failed", "stopped"]),
  final: z.boolean(),
  message: z.string(),
  from: z.string().optional(),
  sub: Count.optional(),
  to: z.string().optional(),
  amount: Amount.optional(),
  /** Left out for the coin. */
  unit: Unit.optional(),
  offer: Terms.optional(),
  reference: z.string().optional(),
  transfer: Hex32.optional(),
  snapshot: Count.optional(),
  payout: z
    .object({
      final: z.boolean(),
      number: Count.optional(),
      /** In its list, if it is in one. */
      place: Count.optional(),
      entry: Hex32.optional(),
    })
    .optional(),
  code: z.string().optional(),
  /** Transfers by which another holder of the keys has paid under this id. */
  other_payments: z.array(Hex32).optional(),
});
/** Until it is `final`, send the same order again, and never pay another way. */
export type Report = z.output<typeof Report>;

const Refused = ErrorBody.extend({ id: z.string() });
/** The error that one order of a batch would have thrown alone. */
export type Refused = z.output<typeof Refused>;

const Incoming = Unit.partial().extend({
  entry: Hex32,
  account: z.string(),
  sub: Count.optional(),
  kind: z.enum(["received", "deposit", "sweep", "gap", "offered", "offer_ended"]),
  offer: Terms.optional(),
  outcome: z
    .enum(["accepted", "declined", "captured", "released", "retracted", "lapsed"])
    .optional(),
  returned: Amount.optional(),
  amount: Amount,
  from: z.array(z.string()),
  reference: z.string().nullable(),
  transfer: Hex32,
  snapshot: Count,
  time: z.coerce.date(),
  cursor: z.string(),
});
/** Credit each `entry` once, if its `kind` is `received` or `deposit`. */
export type Incoming = z.output<typeof Incoming>;

const Post = z.object({ data: Incoming });
const AnyPost = z.union([Post, z.object({ events: z.array(Post) })]);
type PostHeaders = Headers | Record<string, string | string[] | undefined>;

const Page = z.object({ next: z.string(), caught_up: z.boolean() });
const Reports = Page.extend({ payments: z.array(Report) });
const IncomingPage = Page.extend({
  payments: z.array(Incoming),
  left_out: z.array(z.string()).default([]),
});
export type IncomingPage = z.output<typeof IncomingPage>;
const Status = z.object({ ledger_height: Count.nullable() });
const BookStatus = z.object({ book_snapshot: Count.optional() });
const BatchReport = z.object({ payments: z.array(z.union([Report, Refused])) });

/** No error means that a payment failed, and every call is safe to repeat. */
export class WalletService {
  readonly #nodes: Nodes;
  readonly #head: string | undefined;

  /** `url` may be two: a wallet and its partner. With `head`, none in another is used. */
  constructor(
    url: string | readonly string[],
    token: string,
    { timeoutMs = 30_000, head }: ClientOptions & { head?: string } = {},
  ) {
    this.#nodes = new Nodes(url, token, timeoutMs);
    this.#head = head;
  }

  /** Sends the order until its report is final, or time is up. */
  async pay(order: Order, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["payments"], { body: encoded(order) }, timeoutMs);
  }

  /** As `pay`. It is final only once the main ledger has paid it for good. */
  async withdraw(order: Order, timeoutMs = 3_600_000): Promise<Report> {
    return this.#settle(order.id, ["withdrawals"], { body: encoded(order) }, timeoutMs);
  }

  /** As `withdraw`, in lists of up to 100. The results are in the same order. */
  withdrawAll(orders: readonly Order[], timeoutMs = 7_200_000): Promise<(Report | Refused)[]> {
    const inBulk = orders.map((order) => ({ ...order, kind: "withdrawal", bulk: true }));
    return this.payAll(inBulk, timeoutMs);
  }

  /** The order needs a `price`. Once it is saved, its report has the `offer`. */
  async offer(order: Order, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["offers"], { body: encoded(order) }, timeoutMs);
  }

  /** Likewise, with an `until` and no price. */
  async reserve(order: Order, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["reservations"], { body: encoded(order) }, timeoutMs);
  }

  /** Pays the offer's price and gets its amount, in one transfer. */
  async accept(order: Decision, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["offers", "accept"], { body: encoded(order) }, timeoutMs);
  }

  /** Gives the offer back to its maker. */
  async decline(order: Decision, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["offers", "decline"], { body: encoded(order) }, timeoutMs);
  }

  /** Takes back your own. It is refused while its `until` binds you. */
  async retract(order: Decision, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["offers", "retract"], { body: encoded(order) }, timeoutMs);
  }

  /** Takes `amount` of a reservation, or all. The rest goes back. */
  async capture(order: Decision, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["reservations", "capture"], { body: encoded(order) }, timeoutMs);
  }

  /** Gives the reservation back to its maker. */
  async release(order: Decision, timeoutMs = 60_000): Promise<Report> {
    return this.#settle(order.id, ["reservations", "release"], { body: encoded(order) }, timeoutMs);
  }

  /** The open offers and reservations that the address has made or can take. */
  async *offers({ account, sub }: InAccount & { sub?: number | "all" } = {}): AsyncGenerator<
    Terms,
    void
  > {
    const query = { account, sub, from: null as string | null, limit: PAGE_ITEMS };
    do {
      const page = await this.#call(Offers, ["offers"], { query });
      yield* page.offers;
      query.from = page.next;
    } while (query.from !== null);
  }

  /** By code, without what is offered or reserved. */
  async balances({ account, sub }: InAccount & { sub?: number } = {}): Promise<
    Record<string, Sum>
  > {
    const { balances } = await this.#call(Balances, ["balances"], { query: { account, sub } });
    return Object.fromEntries(balances.map((it) => [it.code, it]));
  }

  /** Takes an order or its id. The final report is `saved` if the payment won. */
  async cancel(order: Order | Decision | string, timeoutMs = 60_000): Promise<Report> {
    const { id, query } = locate(order);
    return this.#settle(id, ["payments", id, "cancel"], { query, body: encoded({}) }, timeoutMs);
  }

  async report(order: Order | Decision | string): Promise<Report> {
    const { id, query } = locate(order);
    const report = await this.#call(Report, ["payments", id], {
      query,
      isForIt: (it) => it.id === id,
    });
    return noted(new OneHead(this.#nodes, this.#head), report);
  }

  /**
   * As `pay`, in batches. The results are in the same order.
   * With `whole` they go as one batch, of which the wallet takes all or none. It throws
   * `insufficient_funds` if the account cannot cover them, and no wallet may have taken a try of
   * this call.
   */
  payAll(
    orders: readonly Order[],
    timeoutMs = 600_000,
    { whole = false } = {},
  ): Promise<(Report | Refused)[]> {
    const results = new Map<string | undefined, Report | Refused>();
    const within = new OneHead(this.#nodes, this.#head);
    const holders = new Holders();
    const sendOpen = async (deadline: number) => {
      ensure(
        new Set(orders.map(({ id }) => id)).size === orders.length,
        "RepeatedId",
        "two have the same id",
      );
      const left = orders.filter(({ id }) => whole || !isOver(results.get(id)));
      const size = whole ? left.length : BATCH_ORDERS;
      for (let at = 0; at < left.length; at += size) {
        const payments = left.slice(at, at + size);
        const body = encoded({ payments, ...(whole && { whole }) });
        const reply = await holders.noting((misses) =>
          call(this.#nodes, BatchReport, ["batches"], {
            head: within.head,
            body,
            isForIt: (it) =>
              it.payments.length === payments.length &&
              payments.every(({ id }, index) => it.payments[index]?.id === id),
            waitMs: WAIT_MS,
            deadline,
            misses,
          }),
        );
        for (const result of reply.payments) {
          results.set(
            result.id,
            "error" in result ? result : await noted(within, result, deadline),
          );
        }
      }
      return orders.flatMap(({ id }) => results.get(id) ?? []);
    };
    return this.#repeat(sendOpen, (all) => all.every(isOver), timeoutMs);
  }

  /** The ids that have ended, oldest first. */
  async *payments(fromSnapshot = 0, lens: Lens = {}): AsyncGenerator<Report, void> {
    for (let from = String(fromSnapshot); ;) {
      const page = await this.#call(Reports, ["payments"], {
        query: { from, limit: PAGE_ITEMS, ...flags(lens) },
      });
      yield* page.payments;
      if (page.caught_up) return;
      leaveIfStuck(this.#nodes, from, page);
      from = page.next;
    }
  }

  /**
   * One page of new money. Store its `next` with what you did about it, also if it is empty.
   * `sub` names one sub-account, or is "all" for the account together with all of them.
   */
  async incoming(
    cursor: string | null,
    {
      account,
      sub,
      waitMs,
      ...lens
    }: InAccount & Lens & { sub?: number | "all"; waitMs?: number } = {},
  ): Promise<IncomingPage> {
    const query = { account, sub, from: cursor, limit: PAGE_ITEMS, ...flags(lens) };
    const page = await this.#call(IncomingPage, ["incoming"], { query, waitMs });
    leaveIfStuck(this.#nodes, cursor, page);
    return page;
  }

  /** One page of all that came in and went out. Go on from `next` until it is caught up. */
  async statement(
    cursor: string | null = null,
    { account, sub, asset }: InAccount & { sub?: number; asset?: string } = {},
  ): Promise<StatementPage> {
    const query = { account, sub, asset, from: cursor, limit: PAGE_ITEMS };
    const page = await this.#call(StatementPage, ["statement"], { query });
    leaveIfStuck(this.#nodes, cursor, page);
    return page;
  }

  /** From which to work out an order's `valid_until`. Null until the wallet knows it. */
  async ledgerHeight(): Promise<number | null> {
    return (await this.#call(Status, ["status"])).ledger_height;
  }

  /** You choose the numbers, from 1. Those that are open already stay as they are. */
  async openSubAccounts(
    subs: readonly number[],
    { account }: InAccount = {},
  ): Promise<SubAccount[]> {
    const opened = [];
    for (let at = 0; at < subs.length; at += BATCH_SUB_ACCOUNTS) {
      const some = subs.slice(at, at + BATCH_SUB_ACCOUNTS);
      const body = encoded({ account, subs: some });
      const isForIt = ({ sub_accounts }: z.output<typeof SubAccounts>) =>
        sub_accounts.length === some.length &&
        sub_accounts.every((it, index) => isOf(account, some[index])(it));
      opened.push(
        ...(await this.#call(SubAccounts, ["sub-accounts"], { body, isForIt })).sub_accounts,
      );
    }
    return opened;
  }

  subAccount(sub: number, { account }: InAccount = {}): Promise<SubAccount> {
    return this.#call(SubAccount, ["sub-accounts", sub], {
      query: { account },
      isForIt: isOf(account, sub),
    });
  }

  /** The open ones, by number. */
  async *subAccounts({ account }: InAccount = {}): AsyncGenerator<SubAccount, void> {
    const query = { account, from: null as number | null, limit: PAGE_ITEMS };
    do {
      const page = await this.#call(SubAccounts, ["sub-accounts"], { query });
      yield* page.sub_accounts;
      query.from = page.next ?? null;
    } while (query.from !== null);
  }

  /** A token for just that sub-account. It replaces the one before. */
  issueToken(sub: number, scope: Scope, { account }: InAccount = {}): Promise<SubAccountToken> {
    const body = encoded({ account, scope });
    return this.#changeToken(SubAccountToken, sub, {
      body,
      isForIt: isOf(account, sub),
    });
  }

  revokeToken(sub: number, { account }: InAccount = {}): Promise<SubAccount> {
    return this.#changeToken(SubAccount, sub, {
      method: "DELETE",
      query: { account },
      isForIt: isOf(account, sub),
    });
  }

  async #changeToken<S extends z.ZodType>(reply: S, sub: number, options: Call<z.output<S>>) {
    // This finds a wallet that answers. With its snapshot, a late copy ends no later token.
    const asOf = (await this.#call(BookStatus, ["status"])).book_snapshot;
    return this.#nodes.oneAtATime((one) =>
      call(one, reply, ["sub-accounts", sub, "token"], { ...options, asOf, head: this.#head }),
    );
  }

  #call<S extends z.ZodType>(reply: S, path: (string | number)[], options: Call<z.output<S>> = {}) {
    return call(this.#nodes, reply, path, { ...options, head: this.#head });
  }

  #settle(id: string, path: string[], options: Call, timeoutMs: number): Promise<Report> {
    const within = new OneHead(this.#nodes, this.#head);
    const send = async (deadline: number) => {
      const isForIt = (it: Report) => it.id === id;
      const sending = { ...options, isForIt, waitMs: WAIT_MS, head: within.head, deadline };
      return noted(within, await call(this.#nodes, Report, path, sending), deadline);
    };
    return this.#repeat(send, isOver, timeoutMs);
  }

  /** Until it is done or time is up. It throws a passing error only if no try worked. */
  async #repeat<T>(
    attempt: (deadline: number) => Promise<T>,
    isDone: (result: T) => boolean,
    timeoutMs: number,
  ): Promise<T> {
    const deadline = performance.now() + timeoutMs;
    let last: T | undefined;
    for (let failures = 0; ; failures++) {
      try {
        last = await attempt(deadline);
        if (isDone(last)) return last;
        // A wallet that was replaced or cut off still reports, and only its partner can pay.
        this.#nodes.moveOn();
      } catch (error) {
        // The wallet that has taken a whole batch may come back, and pay it.
        const isTaken = last !== undefined && isUncovered(error);
        const mayPass = isTaken || (error instanceof HeadwaterError && error.isTransient);
        if (!mayPass || (performance.now() >= deadline && last === undefined)) throw error;
      }
      if (last !== undefined && performance.now() >= deadline) return last;
      await sleep(Math.max(0, Math.min(pauseMs(failures), deadline - performance.now())));
    }
  }
}

/** Throws `Invalid` unless the wallet signed this very body within the last five minutes. */
export function verifyWebhook(secret: string, headers: PostHeaders, body: Uint8Array): Incoming {
  return fromJson(Post, signedText(secret, headers, body)).data;
}

/** As `verifyWebhook`, for a post with one payment or many. They are in order. */
export function verifyWebhookBatch(
  secret: string,
  headers: PostHeaders,
  body: Uint8Array,
): Incoming[] {
  const post = fromJson(AnyPost, signedText(secret, headers, body));
  return ("events" in post ? post.events : [post]).map(({ data }) => data);
}

function signedText(secret: string, headers: PostHeaders, body: Uint8Array): string {
  const header = (name: string) =>
    String((headers instanceof Headers ? headers.get(name) : headers[name]) ?? "");
  const [key, seconds] = [
    base64.decode(secret.replace(/\s/g, "").replace(/^whsec_/, "")),
    header("webhook-timestamp"),
  ];
  ensure(key.length > 0, "BadSecret", "the secret is empty");
  const signer = createHmac("sha256", key)
    .update(`${header("webhook-id")}.${seconds}.`)
    .update(body);
  const expected = Buffer.from(`v1,${signer.digest("base64")}`);
  const signatures = header("webhook-signature")
    .split(" ")
    .map((text) => Buffer.from(text));
  const isSigned = signatures.some(
    (it) => it.length === expected.length && timingSafeEqual(it, expected),
  );
  ensure(isSigned, "BadSignature", "the wallet did not sign this request");
  ensure(
    Math.abs(Date.now() / 1000 - Number(seconds)) <= WEBHOOK_TOLERANCE_S,
    "Stale",
    "the request is old",
  );
  return new TextDecoder().decode(body);
}

function flags({ allAssets, offers }: Lens): Call["query"] {
  return { all_assets: allAssets ? "true" : null, offers: offers ? "true" : null };
}

/** A wallet before 0.9.0 names nobody beside a token. */
function isOf(account: string | undefined, sub: number | undefined) {
  return (it: { account?: string; sub?: number }) =>
    it.sub === undefined || (it.sub === sub && (account ?? it.account) === it.account);
}

function encoded(value: object): Uint8Array<ArrayBuffer> {
  // JSON has null for NaN, infinities and invalid dates, and a wallet reads null as "not given".
  function checked(this: Record<string, unknown>, name: string, field: unknown) {
    const given = this[name];
    const isLost =
      (typeof given === "number" || given instanceof Date) && !Number.isFinite(Number(given));
    ensure(!isLost, "NotANumber", `\`${name}\` is not a valid number or date`);
    return typeof field === "bigint" ? String(field) : field;
  }
  return new TextEncoder().encode(JSON.stringify(value, checked));
}

function locate(order: Order | Decision | string): { id: string; query: Call["query"] } {
  const { id, created_at } =
    typeof order === "string" ? { id: order, created_at: undefined } : order;
  return { id, query: { created_at: created_at?.toISOString() ?? null } };
}

async function noted(within: OneHead, report: Report, deadline?: number): Promise<Report> {
  within.head ??= report.head;
  if (report.id !== undefined && report.final && report.status !== "saved") {
    await within.requireAllInIt(report.id, report.code === "head_settled", deadline);
  }
  return report;
}

function isOver(result: Report | Refused | undefined): boolean {
  if (result === undefined) return false;
  return "error" in result ? !PASSING_CODES.includes(result.error.code) : result.final;
}
