/** A firm's wallet service, which holds the keys and pays each id once: docs/build/wallet.md. */

import { createHmac, timingSafeEqual } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { base64 } from "@scure/base";
import { z } from "zod";

import { note, openBatches, requestFor, resultOf, type Row, rowsOf, setAside } from "./batches.js";
import { type Call, call, leaveIfStuck, pauseMs, unlessCircular } from "./calls.js";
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
import { Count, fromJson } from "./json.js";
import { GRACE_MS, Nodes } from "./nodes.js";
import { OneHead } from "./one-head.js";
import {
  BatchReport,
  Incoming,
  IncomingPage,
  type Order,
  type Refused,
  Report,
  Reports,
  textOf,
} from "./orders.js";
import { Balances, type Decision, Offers, type Sum, type Terms } from "./trades.js";
import { WalletStatus } from "./wallet-status.js";

const PAGE_ITEMS = 1000;
const BATCH_SUB_ACCOUNTS = 10_000;
const WAIT_MS = 2000;
const WEBHOOK_TOLERANCE_S = 300;

/** Unless asked, a list has only the coin, and no offers. */
interface Lens {
  allAssets?: boolean;
  offers?: boolean;
}

/** It may be left out if the token can use only one. */
interface InAccount {
  account?: string;
}

const Post = z.object({ data: Incoming });
const AnyPost = z.union([Post, z.object({ events: z.array(Post) })]);
type PostHeaders = Headers | Record<string, string | string[] | undefined>;

const Status = z.object({ ledger_height: Count.nullable() });
const BookStatus = z.object({ book_snapshot: Count.optional() });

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
    const seen = new Set();
    do {
      const page = await this.#call(Offers, ["offers"], { query });
      yield* page.offers;
      query.from = unlessCircular(seen, page.next);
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
   * As `pay`, in batches. There is one result for each order, in the same order.
   * It throws only if it has done nothing. If it is cut short, an order of which it has no report
   * is `unknown`.
   *
   * With `whole` they go as one batch, of which the wallet takes all or none. It then throws if it
   * has no reports, and with `insufficient_funds` only if no wallet may have taken a try.
   */
  async payAll(
    orders: readonly Order[],
    timeoutMs = 600_000,
    { whole = false } = {},
  ): Promise<(Report | Refused)[]> {
    const rows = rowsOf(orders);
    const within = new OneHead(this.#nodes, this.#head);
    const holders = new Holders();
    let cause: HeadwaterError | undefined;
    const send = async (batch: Row[], deadline: number) => {
      const { payments } = await holders.noting((misses) =>
        call(this.#nodes, BatchReport, ["batches"], {
          head: within.head,
          body: requestFor(batch, whole),
          isForIt: (it) =>
            it.payments.length === batch.length &&
            batch.every(({ id }, index) => it.payments[index]?.id === id),
          waitMs: WAIT_MS,
          deadline,
          misses,
        }),
      );
      holders.isInDoubt = true;
      // What is paid is noted first, as a doubt about an unpaid id holds for no other.
      for (const wanted of [false, true]) {
        for (const [index, row] of batch.entries()) {
          const result = payments[index];
          if (result === undefined || isUnpaid(result) !== wanted) continue;
          note(row, "error" in result ? result : await noted(within, result, deadline));
        }
      }
    };
    const sendOpen = async (deadline: number) => {
      const batches = openBatches(rows, whole);
      for (let batch; (batch = batches.shift()) && performance.now() < deadline + GRACE_MS;) {
        try {
          await send(batch, deadline);
          cause = undefined;
        } catch (error) {
          cause = error instanceof HeadwaterError ? error : undefined;
          if (whole) throw error;
          batches.unshift(...setAside(batch, error));
          cause = undefined;
        }
      }
      return rows.every((row) => row.hasEnded);
    };
    try {
      await this.#repeat(sendOpen, (haveEnded) => haveEnded, timeoutMs);
    } catch (error) {
      const hasDoneAny = rows.some((row) => row.result) || (holders.isInDoubt && !whole);
      if (!(error instanceof HeadwaterError && hasDoneAny)) throw error;
    }
    return rows.map((row) => resultOf(row, cause));
  }

  /** The ids that have ended, oldest first. */
  async *payments(fromSnapshot = 0, lens: Lens = {}): AsyncGenerator<Report, void> {
    for (let cursor = String(fromSnapshot); ;) {
      const page = await this.paymentsPage(cursor, lens);
      yield* page.payments;
      if (page.caught_up) return;
      cursor = page.next;
    }
  }

  /** One page of `payments`. Its `next` goes on just after it. */
  async paymentsPage(cursor = "0", { allAssets, offers }: Lens = {}): Promise<Reports> {
    const query = { from: cursor, limit: PAGE_ITEMS, all_assets: allAssets, offers };
    const page = await this.#call(Reports, ["payments"], { query });
    leaveIfStuck(this.#nodes, cursor, page);
    return page;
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
      allAssets,
      offers,
    }: InAccount & Lens & { sub?: number | "all"; waitMs?: number } = {},
  ): Promise<IncomingPage> {
    const query = { account, sub, from: cursor, limit: PAGE_ITEMS, all_assets: allAssets, offers };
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

  /** With each account's addresses and balances. */
  status(): Promise<WalletStatus> {
    return this.#call(WalletStatus, ["status"]);
  }

  /** From which to work out an order's `valid_until`. Null until the wallet knows it. */
  async ledgerHeight(): Promise<number | null> {
    return (await this.#call(Status, ["status"])).ledger_height;
  }

  /**
   * You choose the numbers, from 1. Those that are open already stay as they are.
   * An error's `done` says how many of them, from the first, it has opened.
   */
  async openSubAccounts(
    subs: readonly number[],
    { account }: InAccount = {},
  ): Promise<SubAccount[]> {
    const bad = subs.findIndex((sub) => !(Number.isInteger(sub) && sub > 0 && sub < 2 ** 32));
    const complaint = `number ${bad} is not from 1 to 2^32 - 1, so none was opened`;
    ensure(bad < 0, "Number", `${complaint}: ${String(subs[bad])}`);
    const opened = [];
    for (let at = 0; at < subs.length; at += BATCH_SUB_ACCOUNTS) {
      const some = subs.slice(at, at + BATCH_SUB_ACCOUNTS);
      const body = encoded({ account, subs: some });
      const isForIt = ({ sub_accounts }: z.output<typeof SubAccounts>) =>
        sub_accounts.length === some.length &&
        sub_accounts.every((it, index) => isOf(account, some[index])(it));
      try {
        const reply = await this.#call(SubAccounts, ["sub-accounts"], { body, isForIt });
        opened.push(...reply.sub_accounts);
      } catch (error) {
        if (error instanceof HeadwaterError && at > 0) {
          error.done = at;
          error.message = `the first ${at} are open, and then: ${error.message}`;
        }
        throw error;
      }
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
    const seen = new Set();
    do {
      const page = await this.#call(SubAccounts, ["sub-accounts"], { query });
      yield* page.sub_accounts;
      query.from = unlessCircular(seen, page.next ?? null);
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
    return this.#repeat(send, (report) => report.final, timeoutMs);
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

function isOf(account: string | undefined, sub: number | undefined) {
  return (it: { account: string; sub: number }) =>
    it.sub === sub && (account ?? it.account) === it.account;
}

function encoded(value: object): Uint8Array<ArrayBuffer> {
  return new TextEncoder().encode(textOf(value));
}

function locate(order: Order | Decision | string): { id: string; query: Call["query"] } {
  const { id, created_at } =
    typeof order === "string" ? { id: order, created_at: undefined } : order;
  return { id, query: { created_at: created_at?.toISOString() ?? null } };
}

async function noted(within: OneHead, report: Report, deadline?: number): Promise<Report> {
  within.head ??= report.head;
  if (report.id !== undefined && isUnpaid(report)) {
    await within.requireAllInIt(report.id, report.code === "head_settled", deadline);
  }
  return report;
}

function isUnpaid(result: Report | Refused): boolean {
  return "status" in result && result.final && result.status !== "saved";
}
