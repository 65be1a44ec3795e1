/** One member's HTTP API. */

import { setTimeout as sleep } from "node:timers/promises";

import { AccountReceipt } from "./accounts.js";
import { tidyAddress } from "./address.js";
import {
  advisedMs,
  call,
  ensureTime,
  forAllTries,
  leaveIfStuck,
  pauseMs,
  unlessCircular,
} from "./calls.js";
import { HeadwaterError, Unproven, Unreachable } from "./errors.js";
import { Feed, type FeedOptions } from "./feed.js";
import { Nodes, type Sending } from "./nodes.js";
import { Evidence } from "./outcomes.js";
import { Manifest } from "./proofs.js";
import { Receipt } from "./receipt.js";
import * as replies from "./replies.js";
import { Status } from "./status.js";
import { bodyId, type Transfer } from "./transfer.js";
import { Trust, type TrustOptions } from "./trust.js";

const DELIVERY_MS = 60_000;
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

/** What a wallet needs of its client, and users do not. */
export interface Inside {
  trust: Trust;
  deliverOnItsWord(transfer: Transfer, deadline: number): Promise<Delivery>;
  entries(address: string, asset: number, deadline: number): AsyncGenerator<replies.Unspent, void>;
  origins(address: string, entries: string[], deadline: number): AsyncGenerator<Uint8Array, void>;
}
export let insideOf: (client: Client) => Inside;

/** A final answer is given only with proof, unless the member is your own. */
export class Client {
  readonly #nodes: Nodes;
  readonly #trust: Trust;
  readonly #timeoutMs: number;

  static {
    insideOf = (client) => ({
      trust: client.#trust,
      deliverOnItsWord: (transfer, deadline) =>
        client.#deliver(transfer, Math.min(DELIVERY_MS, deadline - performance.now()), false),
      entries: (...given) => client.#entries(...given),
      origins: (...given) => client.#origins(...given),
    });
  }

  /** `url` may be several, in a list or with commas between them: nodes that all know the token. */
  constructor(
    url: string | readonly string[],
    token: string,
    { timeoutMs = 30_000, ...trust }: ClientOptions & TrustOptions = {},
  ) {
    this.#nodes = new Nodes(url, token, timeoutMs);
    this.#trust = new Trust(this.#nodes, trust);
    this.#timeoutMs = timeoutMs;
  }

  status(): Promise<Status> {
    return call(this.#nodes, Status, ["status"]);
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
    return call(this.#nodes, replies.Balance, path, {
      query: { asset, sub_accounts: subAccounts },
    });
  }

  /** In this member's last saved snapshot. It works while another firm is down. */
  async savedBalance(
    address: string,
    { asset = 0, subAccounts = false } = {},
  ): Promise<replies.SavedBalance> {
    const path = ["addresses", tidyAddress(address), "balance"];
    const query = { asset, sub_accounts: subAccounts, last_saved: true };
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
      query: { asset },
    });
  }

  /** The open offers that it has made or can take, in every asset, oldest first. */
  async *offers(
    address: string,
    { subAccounts = false } = {},
  ): AsyncGenerator<replies.OpenOffer, void> {
    let after: string | null = null;
    const seen = new Set();
    do {
      const page: replies.OpenOffers = await this.offersPage(address, after, { subAccounts });
      yield* page.offers;
      after = unlessCircular(seen, page.next);
    } while (after !== null);
  }

  /** One page of `offers`. After the settlement, it has those that were `returned`. */
  async offersPage(
    address: string,
    after: string | null = null,
    { subAccounts = false } = {},
  ): Promise<replies.OpenOffers> {
    const path = ["addresses", tidyAddress(address), "offers"];
    const query = { after, limit: PAGE_ITEMS, sub_accounts: subAccounts };
    return call(this.#nodes, replies.OpenOffers, path, { query });
  }

  /** Oldest first. Each page that this reads is true of its own snapshot. */
  entries(address: string, { asset = 0 } = {}): AsyncGenerator<replies.Unspent, void> {
    return this.#entries(address, asset, Infinity);
  }

  async *#entries(
    address: string,
    asset: number,
    deadline: number,
  ): AsyncGenerator<replies.Unspent, void> {
    let after: string | null = null;
    const seen = new Set();
    do {
      ensureTime(deadline, "the member's list of entries has not ended");
      const page: replies.Entries = await this.#entriesPage(address, after, asset, deadline);
      yield* page.entries;
      after = unlessCircular(seen, page.next);
    } while (after !== null);
  }

  async entriesPage(
    address: string,
    after: string | null = null,
    { asset = 0 } = {},
  ): Promise<replies.Entries> {
    return this.#entriesPage(address, after, asset, Infinity);
  }

  #entriesPage(address: string, after: string | null, asset: number, deadline: number) {
    const [path, query] = [
      ["addresses", tidyAddress(address), "entries"],
      { after, limit: PAGE_ITEMS, asset },
    ];
    return call(this.#nodes, replies.Entries, path, { query, deadline });
  }

  /** The encoded bodies that made these entries, as far as the member still has them. */
  origins(address: string, entries: readonly string[]): AsyncGenerator<Uint8Array, void> {
    return this.#origins(address, entries, Infinity);
  }

  async *#origins(
    address: string,
    entries: readonly string[],
    deadline: number,
  ): AsyncGenerator<Uint8Array, void> {
    const path = ["addresses", tidyAddress(address), "origins"];
    for (let at = 0; at < entries.length; at += NAMED_ORIGINS) {
      const query = {
        entries: entries.slice(at, at + NAMED_ORIGINS).join(),
        before: null as number | null,
      };
      for (;;) {
        ensureTime(deadline, "the member has not shown what made its entries");
        const { bodies, before } = await call(this.#nodes, replies.Origins, path, {
          query,
          deadline,
        });
        yield* bodies;
        if (before === null || before >= (query.before ?? Infinity)) break;
        query.before = before;
      }
    }
  }

  /** A final answer with no proof is `unknown`. An id alone proves no rejection. */
  async lookup(transferId: string): Promise<replies.Answer> {
    const answer = await call(this.#nodes, replies.Answer, ["transfers", transferId], {
      isForIt: names(transferId),
    });
    return this.#ifProven(answer, transferId.toLowerCase());
  }

  /** It shows nothing until you verify it. */
  receipt(transferId: string): Promise<Receipt> {
    return call(this.#nodes, Receipt, ["transfers", transferId, "receipt"], {
      isForIt: names(transferId),
    });
  }

  /** Only at your own member. */
  async deposit(depositId: string): Promise<replies.Progress> {
    this.#trust.ensureOwnMember("a deposit's progress");
    return call(this.#nodes, replies.Progress, ["deposits", depositId]);
  }

  /** Only at your own member. */
  async withdrawal(number: number): Promise<replies.Progress> {
    this.#trust.ensureOwnMember("a withdrawal's progress");
    return call(this.#nodes, replies.Progress, ["withdrawals", number]);
  }

  /** Sends it once. An error from this does not mean that it failed: prefer `deliver`. */
  async submit(transfer: Transfer, waitMs = LONG_POLL_MS): Promise<replies.Answer> {
    const misses: HeadwaterError[] = [];
    const answer = forAllTries(await this.#submit(transfer, { waitMs, misses }), misses);
    return this.#ifProven(answer, transfer.id, transfer);
  }

  #ifProven(answer: replies.Answer, id: string, transfer?: Transfer): Promise<replies.Answer> {
    const [deadline, source] = [performance.now() + this.#timeoutMs, this.#nodes.lastUsed];
    return this.#proven(answer, id, transfer, deadline).catch((error: unknown) => {
      this.#nodes.moveOn(source);
      const { message } = ownError(error);
      return { id, outcome: "unknown", final: false, code: "unproven", message };
    });
  }

  async #proven(
    answer: replies.Answer,
    id: string,
    transfer: Transfer | undefined,
    deadline: number,
  ): Promise<replies.Answer> {
    if (this.#trust.isOwnMember || !answer.final) return answer;
    let evidence;
    try {
      evidence = new Evidence(this.#nodes, this.#trust, transfer?.head, deadline);
      await evidence.prove(answer, id, transfer);
      return answer;
    } catch (thrown) {
      // A made-up proof can fail in an encoder too.
      const cause = thrown instanceof HeadwaterError ? thrown : new Unproven(String(thrown));
      const said = answer.outcome === "saved" ? "saved" : `rejected (${answer.code})`;
      const message = `the member says ${said}, which is not proven: ${cause.message}`;
      const error = new Unproven(message, { cause });
      // Another node may do better, but none makes up for a missing manifest.
      error.isTransient = cause.isTransient || (evidence !== undefined && this.#nodes.areSeveral);
      throw error;
    }
  }

  /** In any other head than the manifest's a transfer could be saved, and never be proven. */
  #provableHead(): string | undefined {
    try {
      return this.#trust.isOwnMember ? undefined : this.#trust.headId();
    } catch (error) {
      if (error instanceof Unproven) return undefined;
      throw error;
    }
  }

  #submit(transfer: Transfer, options: Sending): Promise<replies.Answer> {
    const sending = {
      ...options,
      body: transfer.toBytes(),
      head: transfer.head ?? this.#provableHead(),
      isForIt: names(transfer.id),
    };
    return call(this.#nodes, replies.Answer, ["transfers"], sending);
  }

  /**
   * Sends the same bytes until an outcome is proven, retrying cannot help, or time is up.
   * No fault of the network or the member throws. It is safe to repeat, at any member.
   */
  deliver(transfer: Transfer, { timeoutMs = DELIVERY_MS } = {}): Promise<Delivery> {
    return this.#deliver(transfer, timeoutMs, true);
  }

  async #deliver(transfer: Transfer, timeoutMs: number, needsProof: boolean): Promise<Delivery> {
    const deadline = performance.now() + timeoutMs;
    let firstWaitMs = this.#nodes.areSeveral ? FIRST_SHORT_WAIT_MS : LONG_POLL_MS;
    for (let [failures, waitMs] = [0, firstWaitMs]; ; failures++) {
      const began = performance.now();
      const misses: HeadwaterError[] = [];
      let source: string | undefined;
      const last = await this.#submit(transfer, { waitMs, deadline, misses })
        .then((it) => {
          // Another node may be asked for the proof.
          source = this.#nodes.lastUsed;
          return needsProof ? this.#proven(it, transfer.id, transfer, deadline) : it;
        })
        .catch(ownError);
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
        // The next call must not spend its time at the same node.
        this.#nodes.moveOn(source);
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
        this.#nodes.moveOn(source);
        waitMs = firstWaitMs;
      }
      await sleep(pause);
    }
  }

  /**
   * One page of the feed. `cursor` may also be "now", or null for the head's start.
   * Another firm's member must prove each item.
   */
  async payments(
    address: string,
    cursor: string | null,
    options: { limit?: number; waitMs?: number; signal?: AbortSignal } & FeedOptions = {},
  ): Promise<replies.Payments> {
    const head = this.#trust.isOwnMember ? undefined : this.#trust.headId();
    const { limit = PAGE_ITEMS, waitMs, signal, asset, subAccounts, offers } = options;
    const path = ["addresses", tidyAddress(address), "payments"];
    const assets = asset === "all" ? { all_assets: true } : { asset };
    const query = { from: cursor, limit, ...assets, sub_accounts: subAccounts, offers };
    const page = await call(this.#nodes, replies.Payments, path, { waitMs, signal, query, head });
    leaveIfStuck(this.#nodes, cursor, page);
    if (head === undefined) return page;
    return new Feed(address, options).proven(this.#nodes, this.#trust, cursor, page);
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

function names(transferId: string) {
  return ({ id }: { id?: string }) => id === undefined || id === transferId.toLowerCase();
}

function ownError(error: unknown): HeadwaterError {
  if (error instanceof HeadwaterError) return error;
  throw error;
}
