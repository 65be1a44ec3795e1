/** Carries each request to the first of a member's nodes that answers it. */

import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";

import { Unreachable } from "./errors.js";

const FIRST_PATIENCE_MS = 250;

export interface Sending {
  waitMs?: number;
  body?: Uint8Array<ArrayBuffer>;
  signal?: AbortSignal;
}

interface Reply {
  ok: boolean;
  status: number;
  text: string;
}

/** Every request is safe to repeat, so a node that fails it or is slow is left for the next. */
export class Nodes {
  /** The one that answered last comes first. */
  #urls: string[];
  readonly #token: string;
  readonly #timeoutMs: number;

  constructor(urls: string | readonly string[], token: string, timeoutMs: number) {
    this.#urls = (typeof urls === "string" ? urls.split(",") : urls).map(checked);
    if (this.#urls.length === 0) throw new TypeError("give at least one URL");
    // The HTTP library might quote a bad header, and so the secret, in its error.
    if (!/^[!-~]+$/.test(token.trim())) {
      throw new TypeError("a token is one word: the contents of its file");
    }
    this.#token = token.trim();
    this.#timeoutMs = timeoutMs;
  }

  get areSeveral(): boolean {
    return this.#urls.length > 1;
  }

  /** Starts the next request at another node. */
  moveOn(): void {
    this.#startAt(1);
  }

  /** Patience doubles while nodes are slow. A server's error is given only if all fail. */
  async request(target: string, sending: Sending): Promise<Reply> {
    const { waitMs = 0, signal } = sending;
    const deadline = performance.now() + waitMs + this.#timeoutMs;
    let patienceMs = this.areSeveral ? FIRST_PATIENCE_MS : this.#timeoutMs;
    let [order, failure, cause]: [string[], Reply?, unknown?] = [this.#urls];
    for (; ; patienceMs *= 2) {
      const slow: string[] = [];
      for (const url of order) {
        try {
          const reply = await this.#send(url + target, sending, waitMs + patienceMs);
          if (reply.status < 500) {
            this.#startAt(this.#urls.indexOf(url));
            return reply;
          }
          failure = reply;
        } catch (error) {
          cause = error;
          if (error instanceof Error && error.name === "AbortError") slow.push(url);
        }
      }
      if (slow.length === 0 || !this.areSeveral || signal?.aborted) break;
      if (performance.now() >= deadline) break;
      order = [...order.filter((url) => !slow.includes(url)), ...slow];
    }
    if (failure) return failure;
    throw new Unreachable(`no reply from ${this.#urls.join(", ")}`, { cause });
  }

  #startAt(index: number): void {
    this.#urls = [...this.#urls.slice(index), ...this.#urls.slice(0, index)];
  }

  async #send(url: string, { body, signal }: Sending, timeoutMs: number): Promise<Reply> {
    // Node 20 may collect an AbortSignal.timeout inside AbortSignal.any before it fires.
    const request = new AbortController();
    const abort = () => {
      request.abort();
    };
    const timer = setTimeout(abort, signal?.aborted ? 0 : timeoutMs);
    signal?.addEventListener("abort", abort);
    try {
      const headers = {
        authorization: `Bearer ${this.#token}`,
        ...(body && { "content-type": "application/octet-stream" }),
      };
      // fetch takes several times as long for each request.
      const { request: open } = url.startsWith("https:") ? https : http;
      const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
        const options = { method: body ? "POST" : "GET", headers, signal: request.signal };
        open(url, options, resolve).on("error", reject).end(body);
      });
      const status = response.statusCode ?? 0;
      return { ok: status >= 200 && status < 300, status, text: await text(response) };
    } catch (error) {
      // In mid-reply, an abort shows as a broken connection.
      request.signal.throwIfAborted();
      throw error;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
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
