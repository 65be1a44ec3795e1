/** One member's HTTP API. */

import { setTimeout as sleep } from "node:timers/promises";

import type { z } from "zod";

import { tidyAddress } from "./address.js";
import { ApiError, HeadwaterError, Invalid, Unreachable } from "./errors.js";
import { fromJson } from "./json.js";
import { Manifest } from "./proofs.js";
import { Receipt } from "./receipt.js";
import * as replies from "./replies.js";
import type { Transfer } from "./transfer.js";

const PAGE_ITEMS = 1000;
const LONG_POLL_MS = 10_000;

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

interface Call {
  query?: Record<string, string | number | null>;
  waitMs?: number;
  body?: Uint8Array<ArrayBuffer>;
  signal?: AbortSignal;
}

export class Client {
  readonly #url: string;
  readonly #token: string;
  readonly #timeoutMs: number;

  constructor(url: string, token: string, { timeoutMs = 30_000 }: ClientOptions = {}) {
    checkUrl(url);
    // fetch would quote a bad header, and so the secret, in its error.
    if (!/^[!-~]+$/.test(token.trim())) {
      throw new TypeError("a token is one word: the contents of its file");
    }
    this.#url = url.replace(/\/$/, "");
    this.#token = token.trim();
    this.#timeoutMs = timeoutMs;
  }

  status(): Promise<replies.Status> {
    return this.#call(replies.Status, ["status"]);
  }

  /** As the member tells it. Compare its `headId` with one that you trust. */
  manifest(): Promise<Manifest> {
    return this.#call(Manifest, ["manifest"]);
  }

  async balance(address: string): Promise<replies.Balance> {
    return this.#call(replies.Balance, ["addresses", tidyAddress(address), "balance"]);
  }

  /** All that this public key would be paid if the head ended. */
  ownerBalance(owner: string): Promise<replies.OwnerBalance> {
    return this.#call(replies.OwnerBalance, ["owners", owner, "balance"]);
  }

  /** Oldest first. Each page that this reads is true of its own snapshot. */
  async *entries(address: string): AsyncGenerator<replies.Unspent, void> {
    const path = ["addresses", tidyAddress(address), "entries"];
    const query = { after: null as string | null, limit: PAGE_ITEMS };
    do {
      const page = await this.#call(replies.Entries, path, { query });
      yield* page.entries;
      query.after = page.next;
    } while (query.after !== null);
  }

  lookup(transferId: string): Promise<replies.Answer> {
    return this.#call(replies.Answer, ["transfers", transferId]);
  }

  receipt(transferId: string): Promise<Receipt> {
    return this.#call(Receipt, ["transfers", transferId, "receipt"]);
  }

  deposit(depositId: string): Promise<replies.Progress> {
    return this.#call(replies.Progress, ["deposits", depositId]);
  }

  withdrawal(number: number): Promise<replies.Progress> {
    return this.#call(replies.Progress, ["withdrawals", number]);
  }

  /** Sends it once. An error from this does not mean that it failed: prefer `deliver`. */
  submit(transfer: Transfer, waitMs = LONG_POLL_MS): Promise<replies.Answer> {
    return this.#call(replies.Answer, ["transfers"], { waitMs, body: transfer.toBytes() });
  }

  /**
   * Sends the same bytes until the answer is final, retrying cannot help, or time is up.
   * No fault of the network or the member throws. It is safe to repeat, at any member.
   */
  async deliver(transfer: Transfer, { timeoutMs = 60_000 } = {}): Promise<Delivery> {
    const deadline = performance.now() + timeoutMs;
    for (let failures = 0; ; failures++) {
      const waitMs = Math.max(0, Math.min(LONG_POLL_MS, Math.floor(deadline - performance.now())));
      const last = await this.submit(transfer, waitMs).catch(ownError);
      let canRetry;
      if (last instanceof HeadwaterError) canRetry = last.isTransient;
      else if (last.final && last.id === transfer.id) return last;
      else canRetry = last.outcome !== "refused" || last.can_retry;
      const pause = pauseMs(failures);
      if (!canRetry || performance.now() + pause >= deadline) {
        return { outcome: "undecided", final: false, id: transfer.id, last };
      }
      await sleep(pause);
    }
  }

  /** One page of the feed. `cursor` may also be "now", or null for the head's start. */
  async payments(
    address: string,
    cursor: string | null,
    options: { limit?: number; waitMs?: number; signal?: AbortSignal } = {},
  ): Promise<replies.Payments> {
    const { limit = PAGE_ITEMS, ...call } = options;
    const path = ["addresses", tidyAddress(address), "payments"];
    return this.#call(replies.Payments, path, { ...call, query: { from: cursor, limit } });
  }

  /**
   * Pages of the feed, across outages, until `signal` aborts. It throws if history was pruned.
   * Store each page's `next` with what you did about the page, also if the page is empty.
   */
  async *follow(
    address: string,
    cursor: string | null,
    { signal }: { signal?: AbortSignal } = {},
  ): AsyncGenerator<replies.Payments, void> {
    // The first reply comes at once, which turns "now" into a cursor that a retry can reuse.
    let [failures, waitMs] = [0, 0];
    for (;;) {
      const page = await this.payments(address, cursor, { waitMs, signal }).catch(ownError);
      if (signal?.aborted) return;
      if (page instanceof HeadwaterError) {
        if (!page.isTransient) throw page;
        await sleep(pauseMs(failures++));
      } else {
        [cursor, failures, waitMs] = [page.next, 0, LONG_POLL_MS];
        yield page;
      }
    }
  }

  async #call<S extends z.ZodType>(
    reply: S,
    path: (string | number)[],
    call: Call = {},
  ): Promise<z.output<S>> {
    const url = new URL(`${this.#url}/v1/${path.map(encodeURIComponent).join("/")}`);
    for (const [name, value] of Object.entries({ ...call.query, wait_ms: call.waitMs ?? null })) {
      if (value !== null) url.searchParams.set(name, String(value));
    }
    const { ok, status, text } = await this.#fetch(url, call);
    try {
      if (ok) return fromJson(reply, text);
      throw new ApiError(status, fromJson(replies.ErrorBody, text).error);
    } catch (cause) {
      if (!(cause instanceof Invalid)) throw cause;
      throw new Unreachable(`the reply (HTTP ${status}) is not a member's: check the URL`, {
        cause,
      });
    }
  }

  async #fetch(url: URL, { body, waitMs = 0, signal }: Call) {
    // Node 20 may collect an AbortSignal.timeout inside AbortSignal.any before it fires.
    const request = new AbortController();
    const abort = () => {
      request.abort();
    };
    const timer = setTimeout(abort, signal?.aborted ? 0 : this.#timeoutMs + waitMs);
    signal?.addEventListener("abort", abort);
    try {
      const response = await fetch(url, {
        method: body ? "POST" : "GET",
        headers: {
          authorization: `Bearer ${this.#token}`,
          ...(body && { "content-type": "application/octet-stream" }),
        },
        body,
        redirect: "error",
        signal: request.signal,
      });
      return { ok: response.ok, status: response.status, text: await response.text() };
    } catch (cause) {
      throw new Unreachable(`no reply from ${this.#url}`, { cause });
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
}

function checkUrl(url: string): void {
  if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
    throw new TypeError(`${url} is not a member's URL: start it with http:// or https://`);
  }
  const { protocol, hostname } = new URL(url);
  if (protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname)) {
    throw new TypeError(`${url} would send the token unencrypted: use https`);
  }
}

function ownError(error: unknown): HeadwaterError {
  if (error instanceof HeadwaterError) return error;
  throw error;
}

function pauseMs(failures: number): number {
  return Math.min(50 * 2 ** failures, 2000) * (0.5 + Math.random() / 2);
}
