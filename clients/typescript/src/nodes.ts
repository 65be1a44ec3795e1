/** Carries each request to the first of a member's nodes that answers it. */

import http from "node:http";
import https from "node:https";

import { Connections } from "./connections.js";
import { ApiError, HeadwaterError, NotConnected, Unreachable } from "./errors.js";

const FIRST_PATIENCE_MS = 250;
/** A try that is given up must send all its bytes again, so a long request gets time for them. */
const SLOW_BYTES_PER_MS = 125;
/** A reply that comes slower than this earns no time, so that no server can hold a call with a drip. */
const SLOWEST_BYTES_PER_MS = 16;
/** Lets an answer arrive that a node gives at the caller's deadline. */
export const GRACE_MS = 1000;
/** Once one node lacks some history, a slow one gets this long. It may be asking its object store. */
const HISTORY_PATIENCE_MS = 6000;
/** But for a round, the longest honest reply is a page of a feed, which is under a third of this. */
const MOST_REPLY_BYTES = 16 << 20;

/** Of several nodes' errors, the highest is thrown. No node would mend a request's own. */
const Rank = { elsewhere: -1, connection: 0, server: 1, gone: 2, coming: 3, request: 4 };

export interface Sending {
  waitMs?: number;
  method?: "DELETE";
  body?: Uint8Array<ArrayBuffer>;
  signal?: AbortSignal;
  /** The only head that may answer. */
  head?: string;
  /** A change of token replaces none from after this snapshot. */
  asOf?: number;
  /** By `performance.now()`. */
  deadline?: number;
  /** Each try that fails adds to this. */
  misses?: HeadwaterError[];
  mostBytes?: number;
  /** What it asks for is proven to exist, so no refusal counts while another node is sending it. */
  mustExist?: boolean;
  /** A list's cursor may be good only at the member that gave it, so one refusal says nothing. */
  continuesList?: boolean;
}

export interface Reply {
  ok: boolean;
  status: number;
  bytes: Buffer;
}

/** The time that a reply's body has earned by arriving. It may use none of that after `cutoff`. */
interface Progress {
  until: number;
  cutoff: number;
}

/** A node that fails a request or is slow is left for the next. */
export class Nodes {
  /** The one that answered last comes first. */
  #urls: string[];
  #used = "";
  /** Unlike `areSeveral`, this holds for the copies from `each` too. */
  #othersWait: boolean;
  readonly #connections = new Connections();
  readonly #token: string;
  readonly timeoutMs: number;

  constructor(urls: string | readonly string[], token: string, timeoutMs: number) {
    this.#urls = (typeof urls === "string" ? urls.split(",") : urls).map(checked);
    if (this.#urls.length === 0) throw new TypeError("give at least one URL");
    // The HTTP library might quote a bad header, and so the secret, in its error.
    if (!/^[!-~]+$/.test(token.trim())) {
      throw new TypeError("a token is one word: the contents of its file");
    }
    this.#token = token.trim();
    this.timeoutMs = timeoutMs;
    this.#othersWait = this.areSeveral;
  }

  get areSeveral(): boolean {
    return this.#urls.length > 1;
  }

  /**
   * The node of the request that has just ended. Ask before waiting for anything else, as another
   * request may end meanwhile.
   */
  get lastUsed(): string {
    return this.#used;
  }

  /** Leaves that node and its connection. */
  moveOn(url = this.#used): void {
    this.#connections.renew(url);
    // Other calls may have left it already.
    if (this.#urls[0] === url) this.#startAt(1);
  }

  /** Every node by itself. */
  each(timeoutMs: number): Nodes[] {
    return this.#urls.map((url) => {
      const one = new Nodes([url], this.#token, timeoutMs);
      one.#othersWait = this.#othersWait;
      return one;
    });
  }

  /**
   * For a request whose slow copy could undo a later one. It goes to the next node only after a
   * node's own refusal, which shows that copy to be over.
   */
  async oneAtATime<T>(ask: (one: Nodes) => Promise<T>): Promise<T> {
    const refusals: ApiError[] = [];
    for (const one of this.each(this.timeoutMs)) {
      try {
        return await ask(one);
      } catch (error) {
        if (!(error instanceof ApiError) || rank(error) >= Rank.request) throw error;
        refusals.push(error);
      }
    }
    throw refusals.reduce((best, it) => (rank(it) > rank(best) ? it : best));
  }

  /**
   * Patience doubles while nodes are slow. An error is thrown only if none does better.
   *
   * A reply that keeps arriving outlasts its patience only if no other node waits for its turn.
   * Otherwise it earns all nodes another try, so a long reply passes in the end.
   */
  async request<T>(target: string, sending: Sending, read: (reply: Reply) => T): Promise<T> {
    const { waitMs = 0, signal } = sending;
    const began = performance.now();
    const deadline = Math.max(sending.deadline ?? Infinity, began) + GRACE_MS;
    const sendingMs = (sending.body?.length ?? 0) / SLOW_BYTES_PER_MS;
    let patienceMs = this.areSeveral ? FIRST_PATIENCE_MS + sendingMs : this.timeoutMs;
    const late = new Unreachable(`no reply from ${this.#urls.join(", ")} in time`);
    let failure: HeadwaterError = late;
    const first = this.#urls[0];
    const stayAt = (url: string) => {
      this.#used = url;
      // A late reply of the first node must not bring other calls back to it.
      if (url !== first) this.#startAt(this.#urls.indexOf(url));
    };
    const arriving = new Set<string>();
    for (let order = this.#urls; ; patienceMs *= 2) {
      const slow: string[] = [];
      for (const url of order) {
        const leftMs = deadline - performance.now();
        if (leftMs <= 0) throw failure;
        const progress = { until: 0, cutoff: this.#othersWait ? 0 : deadline };
        try {
          const timeoutMs = Math.min(waitMs + patienceMs, leftMs);
          const reply = read(await this.#send(url, target, sending, timeoutMs, progress));
          stayAt(url);
          return reply;
        } catch (error) {
          if (!(error instanceof HeadwaterError)) throw error;
          sending.misses?.push(error);
          arriving.delete(url);
          if (error.cause instanceof Error && error.cause.name === "AbortError") {
            slow.push(url);
            if (progress.until > performance.now()) arriving.add(url);
          }
          if (failure === late || rank(error, sending) >= rank(failure, sending)) failure = error;
          if (rank(error, sending) >= Rank.request && !(sending.mustExist && arriving.size > 0)) {
            stayAt(url);
            throw error;
          }
          this.#used = url;
          this.#connections.renew(url);
        }
      }
      const inAllMs = rank(failure, sending) >= Rank.gone ? HISTORY_PATIENCE_MS : this.timeoutMs;
      if (slow.length === 0 || !this.areSeveral || signal?.aborted) throw failure;
      if (arriving.size === 0 && performance.now() >= began + waitMs + inAllMs) throw failure;
      order = [...order.filter((url) => !slow.includes(url)), ...slow];
    }
  }

  #startAt(index: number): void {
    this.#urls = [...this.#urls.slice(index), ...this.#urls.slice(0, index)];
  }

  async #send(
    url: string,
    target: string,
    { body, head, asOf, signal, method, mostBytes = MOST_REPLY_BYTES }: Sending,
    timeoutMs: number,
    progress: Progress,
  ): Promise<Reply> {
    // Node 20 may collect an AbortSignal.timeout inside AbortSignal.any before it fires.
    const request = new AbortController();
    const abort = () => {
      request.abort();
    };
    const noteProgress = (bytes: number) => {
      const now = performance.now();
      const earned = Math.max(progress.until, now) + bytes / SLOWEST_BYTES_PER_MS;
      progress.until = Math.min(earned, now + this.timeoutMs);
    };
    const abortUnlessMoving = () => {
      const leftMs = Math.min(progress.until, progress.cutoff) - performance.now();
      if (leftMs >= 1) timer = setTimeout(abortUnlessMoving, leftMs);
      else abort();
    };
    let timer = setTimeout(abortUnlessMoving, signal?.aborted ? 0 : timeoutMs);
    signal?.addEventListener("abort", abort);
    const socket = { hasConnected: false };
    try {
      const headers = {
        authorization: `Bearer ${this.#token}`,
        ...(body && { "content-type": "application/octet-stream" }),
        ...(head && { "headwater-head": head }),
        ...(asOf !== undefined && { "headwater-as-of": String(asOf) }),
      };
      // fetch takes several times as long for each request.
      const { request: open } = url.startsWith("https:") ? https : http;
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        const options = {
          method: method ?? (body ? "POST" : "GET"),
          headers,
          agent: this.#connections.to(url),
          signal: request.signal,
        };
        // After a 101 the connection is closed with neither a response nor an error.
        const closed = () => {
          reject(new Error("the connection was closed"));
        };
        open(url + target, options, resolve)
          .on("socket", (it) => {
            if (it.connecting) it.once("connect", () => (socket.hasConnected = true));
            else socket.hasConnected = true;
          })
          .on("error", reject)
          .on("close", closed)
          .end(body);
      });
      const status = response.statusCode ?? 0;
      return {
        ok: status >= 200 && status < 300,
        status,
        bytes: await bytesOf(response, mostBytes, noteProgress),
      };
    } catch (error) {
      // In mid-reply, an abort shows as a broken connection.
      const cause: unknown = request.signal.aborted ? request.signal.reason : error;
      throw new (socket.hasConnected ? Unreachable : NotConnected)(`no reply from ${url}`, {
        cause,
      });
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
}

async function bytesOf(
  response: AsyncIterable<Buffer>,
  most: number,
  noteProgress: (bytes: number) => void,
): Promise<Buffer> {
  const pieces = [];
  let bytes = 0;
  for await (const piece of response) {
    if ((bytes += piece.length) > most) throw new Error("the reply is too long");
    pieces.push(piece);
    noteProgress(piece.length);
  }
  return Buffer.concat(pieces);
}

function rank(error: HeadwaterError, { continuesList }: Sending = {}): number {
  if (!(error instanceof ApiError)) return Rank.connection;
  if (error.head !== undefined) return Rank.elsewhere;
  if (continuesList && error.code === "bad_request") return Rank.elsewhere;
  if (error.code === "pruned") return Rank.gone;
  if (error.code === "not_here_yet") return Rank.coming;
  return error.status >= 500 ? Rank.server : Rank.request;
}

function checked(text: string): string {
  const url = text.trim();
  if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
    throw new TypeError(`${url} is not a member's URL: start it with http:// or https://`);
  }
  const { protocol, hostname } = new URL(url);
  if (protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname)) {
    throw new TypeError(`${url} would send the token unencrypted: use https`);
  }
  return url.replace(/\/$/, "");
}
