/** One member's HTTP API. */

import { setTimeout as sleep } from "node:timers/promises";

import { AccountReceipt } from "./accounts.js";
import { tidyAddress } from "./address.js";
import { advisedMs, call, forAllTries, leaveIfStuck, pauseMs } from "./calls.js";
import { HeadwaterError, Unreachable } from "./errors.js";
import { Nodes, type Sending } from "./nodes.js";
import { Manifest } from "./proofs.js";
import { Receipt } from "./receipt.js";
import * as replies from "./replies.js";
import { bodyId, type Transfer } from "./transfer.js";

const PAGE_ITEMS = 1000;
const NAMED_ORIGINS = 64;
const LONG_POLL_MS = 10_000;
// With several nodes, short waits show soon that one has frozen.
const FIRST_SHORT_WAIT_MS = 150;
const SHORT_POLL_MS = 1000;

/**
 * `saved` and `rejected` are final. `undecided` is not a failure: the transfer may be saved
 * already, or later, so deliver the same one again.
 */
export type Delivery =
  | Extract<replies.Answer, { final: true }>
  | { outcome: "undecided"; final: false; id: string; last: replies.Answer | HeadwaterError };

export interface ClientOptions {
  /** For one request, on top of any wait that it asks for. The default is 30,000. */
  timeoutMs?: number;
}

/** What a feed shows. By default that is the coin at one address, with no offers. */
export interface FeedOptions {
  asset?: number | "all";
  subAccounts?: boolean;
  offers?: boolean;
}

export class Client {
  readonly #nodes: Nodes;

  /** `url` may be several, in a list or with commas between them: nodes that all know the token. */
  constructor(
    url: string | readonly string[],
    token: string,
    { timeoutMs = 30_000 }: ClientOptions = {},
  ) {
    this.#nodes = new Nodes(url, token, timeoutMs);
  }

  status(): Promise<replies.Status> {
    return call(this.#nodes, replies.Status, ["status"]);
  }

  /** The head's first, as the member tells it. Compare its `headId` with one that you trust. */
  manifest(): Promise<Manifest> {
    return call(this.#nodes, Manifest, ["manifest"]);
  }

  /** With `subAccounts`, theirs counts too. */
  async balance(
    address: string,
    { asset = 0, subAccounts = false } = {},
  ): Promise<replies.Balance> {
    const path = ["addresses", tidyAddress(address), "balance"];
    return call(this.#nodes, replies.Balance, path, { query: asking({ asset, subAccounts }) });
  }

  /** In this member's last saved snapshot. It works while another firm is down. */
  async savedBalance(
    address: string,
    { asset = 0, subAccounts = false } = {},
  ): Promise<replies.SavedBalance> {
    const path = ["addresses", tidyAddress(address), "balance"];
    const query = { ...asking({ asset, subAccounts }), last_saved: "true" };
    return call(this.#nodes, replies.SavedBalance, path, { query });
  }

  /** The account's record, with its proof. `verifyAccount` gives the record. */
  async account(address: string): Promise<AccountReceipt> {
    return call(this.#nodes, AccountReceipt, ["addresses", tidyAddress(address), "account"]);
  }

  /** The book's links after the one with that id, oldest first. See `checkLinks`. */
  async *links(
    book: string,
    { after, fromSnapshot }: { after?: string; fromSnapshot?: number } = {},
  ): AsyncGenerator<replies.SavedLink, void> {
    const path = ["addresses", tidyAddress(book), "links"];
    let query = { after: after ?? null, from: fromSnapshot ?? null, limit: PAGE_ITEMS };
    for (;;) {
      const page = await call(this.#nodes, replies.Links, path, { query });
      yield* page.links;
      if (page.caught_up) return;
      const last = page.links.at(-1);
      if (last === undefined) {
        this.#nodes.moveOn();
        throw new Unreachable("the member cannot tell whether the book goes on: ask again");
      }
      query = { ...query, after: bodyId(last.body), from: null };
    }
  }

  /** All that this public key would be paid if the head ended. */
  ownerBalance(owner: string, { asset = 0 } = {}): Promise<replies.OwnerBalance> {
    return call(this.#nodes, replies.OwnerBalance, ["owners", owner, "balance"], {
      query: asking({ asset }),
    });
  }

  /** The open offers that it has made or can take, in every asset, oldest first. */
  async *offers(
    address: string,
    { subAccounts = false } = {},
  ): AsyncGenerator<replies.OpenOffer, void> {
    const path = ["addresses", tidyAddress(address), "offers"];
    const query = { after: null as string | null, limit: PAGE_ITEMS, ...asking({ subAccounts }) };
    do {
      const page = await call(this.#nodes, replies.OpenOffers, path, { query });
      yield* page.offers;
      query.after = page.next;
    } while (query.after !== null);
  }

  /** Oldest first. Each page that this reads is true of its own snapshot. */
  async *entries(address: string, { asset = 0 } = {}): AsyncGenerator<replies.Unspent, void> {
    const path = ["addresses", tidyAddress(address), "entries"];
    const query = { after: null as string | null, limit: PAGE_ITEMS, ...asking({ asset }) };
    do {
      const page = await call(this.#nodes, replies.Entries, path, { query });
      yield* page.entries;
      query.after = page.next;
    } while (query.after !== null);
  }

  /** The encoded bodies that made these entries, as far as the member still has them. */
  async *origins(address: string, entries: readonly string[]): AsyncGenerator<Uint8Array, void> {
    const path = ["addresses", tidyAddress(address), "origins"];
    for (let at = 0; at < entries.length; at += NAMED_ORIGINS) {
      const query = {
        entries: entries.slice(at, at + NAMED_ORIGINS).join(),
        before: null as number | null,
      };
      for (;;) {
        const { bodies, before } = await call(this.#nodes, replies.Origins, path, { query });
        yield* bodies;
        if (before === null || before >= (query.before ?? Infinity)) break;
        query.before = before;
      }
    }
  }

  lookup(transferId: string): Promise<replies.Answer> {
    return call(this.#nodes, replies.Answer, ["transfers", transferId], {
      isForIt: names(transferId),
    });
  }

  receipt(transferId: string): Promise<Receipt> {
    return call(this.#nodes, Receipt, ["transfers", transferId, "receipt"], {
      isForIt: names(transferId),
    });
  }

  deposit(depositId: string): Promise<replies.Progress> {
    return call(this.#nodes, replies.Progress, ["deposits", depositId]);
  }

  withdrawal(number: number): Promise<replies.Progress> {
    return call(this.#nodes, replies.Progress, ["withdrawals", number]);
  }

  /** Sends it once. An error from this does not mean that it failed: prefer `deliver`. */
  async submit(transfer: Transfer, waitMs = LONG_POLL_MS): Promise<replies.Answer> {
    const misses: HeadwaterError[] = [];
    return forAllTries(await this.#submit(transfer, { waitMs, misses }), misses);
  }

  #submit(transfer: Transfer, options: Sending): Promise<replies.Answer> {
    const sending = {
      ...options,
      body: transfer.toBytes(),
      head: transfer.head,
      isForIt: names(transfer.id),
    };
    return call(this.#nodes, replies.Answer, ["transfers"], sending);
  }

  /**
   * Sends the same bytes until the answer is final, retrying cannot help, or time is up.
   * No fault of the network or the member throws. It is safe to repeat, at any member.
   */
  async deliver(transfer: Transfer, { timeoutMs = 60_000 } = {}): Promise<Delivery> {
    const deadline = performance.now() + timeoutMs;
    let firstWaitMs = this.#nodes.areSeveral ? FIRST_SHORT_WAIT_MS : LONG_POLL_MS;
    for (let [failures, waitMs] = [0, firstWaitMs]; ; failures++) {
      const began = performance.now();
      const misses: HeadwaterError[] = [];
      const last = await this.#submit(transfer, { waitMs, deadline, misses }).catch(ownError);
      let canRetry;
      if (last instanceof HeadwaterError) canRetry = last.isTransient;
      else if (last.final && last.id === transfer.id) return last;
      else if (last.outcome === "refused") canRetry = last.can_retry;
      else canRetry = last.outcome !== "unknown" || last.code !== "history_gone";
      let leastPause = 0;
      if (!(last instanceof HeadwaterError) && last.outcome === "refused") {
        leastPause = advisedMs(last.retry_after_ms);
      }
      const pause = Math.max(leastPause, began + pauseMs(failures) - performance.now());
      if (!canRetry || performance.now() + pause >= deadline) {
        return { outcome: "undecided", final: false, id: transfer.id, last };
      }
      // Any refusal but `stalled` shows a node that is not cut off.
      const isJudged =
        !(last instanceof HeadwaterError) && last.outcome === "refused" && last.code !== "stalled";
      // The node that was given up may be only slow, and the only one that can save.
      if (misses.length > 0 && !isJudged) firstWaitMs = Math.min(2 * firstWaitMs, LONG_POLL_MS);
      if (!(last instanceof HeadwaterError) && last.outcome === "pending") {
        waitMs = Math.min(2 * waitMs, LONG_POLL_MS);
      } else {
        // This node may be cut off. The next may be frozen, so its wait is short.
        this.#nodes.moveOn();
        waitMs = firstWaitMs;
      }
      await sleep(pause);
    }
  }

  /**
   * One page of the feed. `cursor` may also be "now", or null for the head's start.
   */
  async payments(
    address: string,
    cursor: string | null,
    options: { limit?: number; waitMs?: number; signal?: AbortSignal } & FeedOptions = {},
  ): Promise<replies.Payments> {
    const { limit = PAGE_ITEMS, waitMs, signal } = options;
    const path = ["addresses", tidyAddress(address), "payments"];
    const query = { from: cursor, limit, ...asking(options) };
    const page = await call(this.#nodes, replies.Payments, path, { waitMs, signal, query });
    leaveIfStuck(this.#nodes, cursor, page);
    return page;
  }

  /**
   * Pages of the feed, across outages, until `signal` aborts. It throws if history was pruned.
   * Store each page's `next` with what you did about the page, also if the page is empty.
   * From "now", it throws if its first request fails.
   */
  async *follow(
    address: string,
    cursor: string | null,
    { signal, ...shown }: { signal?: AbortSignal } & FeedOptions = {},
  ): AsyncGenerator<replies.Payments, void> {
    // The first reply comes at once, which turns "now" into a cursor that a retry can reuse.
    let [failures, waitMs] = [0, 0];
    const pollMs = this.#nodes.areSeveral ? SHORT_POLL_MS : LONG_POLL_MS;
    for (;;) {
      const options = { ...shown, waitMs, signal };
      const page = await this.payments(address, cursor, options).catch(ownError);
      if (signal?.aborted) return;
      if (page instanceof HeadwaterError) {
        // A later "now" would skip what is saved meanwhile.
        if (!page.isTransient || cursor === "now") throw page;
        await sleep(pauseMs(failures++));
      } else {
        [cursor, failures, waitMs] = [page.next, 0, pollMs];
        yield page;
      }
    }
  }
}

/** Leaves out the defaults, which a node before 0.8.0 would refuse. */
function asking({ asset = 0, subAccounts, offers }: FeedOptions) {
  const flag = (isSet?: boolean) => (isSet ? "true" : null);
  const named = asset === "all" || asset === 0 ? null : asset;
  return {
    asset: named,
    all_assets: flag(asset === "all"),
    sub_accounts: flag(subAccounts),
    offers: flag(offers),
  };
}

function names(transferId: string) {
  return ({ id }: { id?: string }) => id === undefined || id === transferId.toLowerCase();
}

function ownError(error: unknown): HeadwaterError {
  if (error instanceof HeadwaterError) return error;
  throw error;
}
